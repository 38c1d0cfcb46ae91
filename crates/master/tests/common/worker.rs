//! A worker with a real holder and no samples. Its slice is always ready.

use std::{collections::VecDeque, sync::Arc};

use reshuffle_agreement::Refused;
use reshuffle_node::LinkId;
use reshuffle_plan::{Epoch, JobSpec};
use reshuffle_wire::{
    ballot::{FromHolder, ToHolder},
    control::{Goal, GoalProgress, Order, Release, RoleInfo, ToMaster, WorkerInfo, WorkerReport},
    frame::Incarnation,
    patch::Patch,
    record::{Decisions, HolderSummary, JobHolder, JobName, seat_of, unfinished_founding},
};

#[derive(Clone, Default)]
pub struct Worker {
    pub name: String,
    pub job: Option<JobName>,
    pub incarnation: Incarnation,
    pub info: WorkerInfo,
    pub holder: JobHolder,
    /// The master that it calls. It is down, or cut off from all, if there is none.
    pub master: Option<usize>,
    /// It keeps its link, and neither reads nor sends.
    /// What it reports of its disk.
    pub disk: WorkerReport,
    pub is_paused: bool,
    /// The worker pauses as the next proposal reaches it.
    pub pauses_at_a_proposal: bool,
    /// The worker reports, but no save of a proposal ends.
    pub has_hung_disk: bool,
    /// The worker reports, but no save succeeds, so it neither promises nor accepts.
    pub has_failing_disk: bool,
    pub asking: Option<Epoch>,
    /// From the last welcome.
    pub welcomed_with: Option<JobSpec>,
    /// From the last directive.
    pub told: Option<Decisions>,
    /// The number in the last `RecordIsLatest`.
    pub confirmed_check: u64,
    /// The last `Refused` or `WrongJob`.
    pub turned_away: Option<Order>,
    pub(super) link: Option<(usize, LinkId)>,
    pub inbox: VecDeque<Order>,
    pub progress: Option<GoalProgress>,
}

/// A holder's part in an order. Returns its vote, if one is due.
pub fn obey(holder: &mut JobHolder, order: &Order) -> Result<Option<FromHolder>, Refused> {
    Ok(match order {
        Order::Ballot(ToHolder::Fetch) => {
            Some(FromHolder::Record(Arc::new(Patch::between(None, holder.record().ok_or(Refused)?))))
        }
        &Order::Ballot(ToHolder::Ask(run, ballot)) => {
            let abandoned = unfinished_founding(holder).map(|it| it.run);
            Some(FromHolder::Promised { ballot, record: holder.promise_over(abandoned, run, ballot)? })
        }
        Order::Ballot(ToHolder::Propose(patch)) => {
            holder.accept(patch.apply(holder.record()).ok_or(Refused)?)?;
            Some(FromHolder::Saved(patch.number()))
        }
        Order::Ballot(ToHolder::Commit(patch)) => {
            holder.learn(patch.apply(holder.record()).ok_or(Refused)?);
            None
        }
        Order::Ballot(ToHolder::RollCall) => Some(FromHolder::Present),
        Order::Direct(directive) => {
            if let Some(patch) = &directive.record {
                holder.learn(patch.apply(holder.record()).ok_or(Refused)?);
            }
            None
        }
        _ => None,
    })
}

impl Worker {
    pub fn release(&self) -> Option<&Release> {
        self.told.as_ref()?.release.as_ref()
    }

    pub fn epoch(&self) -> Option<Epoch> {
        Some(self.release()?.epoch)
    }

    /// Whether it has a committed record that lists this very process.
    pub fn has_vote(&self) -> bool {
        let seat = seat_of(self.info.folder_secret, self.incarnation);
        self.holder.record().is_some_and(|it| it.is_committed && it.voters.get(&self.name) == Some(&seat))
    }

    pub fn was_told(&self, words: &str) -> bool {
        matches!(&self.turned_away, Some(Order::WrongJob(line)) if line.contains(words))
    }

    pub fn drop_unread(&mut self) {
        self.inbox.clear();
    }

    pub(super) fn hello(&mut self, master: usize) -> ToMaster {
        (self.inbox, self.progress) = Default::default();
        let info = WorkerInfo {
            holder: HolderSummary::of(&self.holder),
            dialled: master as u32,
            ..self.info.clone()
        };
        let (job, name, role) = (self.job.clone(), self.name.clone(), RoleInfo::Worker(info).into());
        ToMaster::Hello {
            job,
            term_seen: self.holder.promised().term,
            name,
            incarnation: self.incarnation,
            role,
        }
    }

    pub(super) fn report(&self) -> ToMaster {
        let (release_serial, roster_version) =
            self.told.as_ref().map_or((0, 0), |it| (it.serial(), it.roster.version));
        let (asking, progress) = (self.asking.filter(|_| self.asking != self.epoch()), self.progress);
        ToMaster::Worker(WorkerReport {
            release_serial,
            roster_version,
            asking,
            progress,
            ..self.disk.clone()
        })
    }

    /// Returns its answers. If it refuses, it hangs up.
    pub(super) fn read(&mut self) -> Result<Vec<ToMaster>, Refused> {
        let mut answers = Vec::new();
        while let Some(order) = self.inbox.front() {
            let is_proposal = matches!(order, Order::Ballot(ToHolder::Propose(_)));
            self.is_paused |= is_proposal && std::mem::take(&mut self.pauses_at_a_proposal);
            if self.is_paused {
                break;
            }
            match order {
                Order::Direct(directive) => {
                    let record =
                        directive.record.as_ref().and_then(|patch| patch.apply(self.holder.record()));
                    self.told = record.map(|record| record.payload).or(self.told.take());
                    self.progress = directive.goal.filter(Goal::is_reachable).map(|it| GoalProgress {
                        goal: it.id,
                        ready: Some(0),
                        ..Default::default()
                    });
                }
                Order::Welcome { spec, .. } => self.welcomed_with = Some((**spec).clone()),
                &Order::RecordIsLatest { number } => self.confirmed_check = number,
                &Order::Ping { number } => answers.push(ToMaster::Pong { number }),
                Order::Refused(_) | Order::WrongJob(_) => self.turned_away = Some(order.clone()),
                _ => {}
            }
            let vote = obey(&mut self.holder, order)?.filter(|vote| match vote {
                FromHolder::Saved(_) => !self.has_hung_disk && !self.has_failing_disk,
                FromHolder::Promised { .. } => !self.has_failing_disk,
                FromHolder::Record(_) | FromHolder::Present => true,
            });
            answers.extend(vote.map(ToMaster::Vote));
            self.inbox.pop_front();
        }
        Ok(answers)
    }
}
