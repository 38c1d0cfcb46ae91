//! What must hold of the head's words, whatever befalls the machines.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use reshuffle_node::Time;

use super::{
    World,
    host::{Command, Host},
    shares::Seats,
};
use crate::rendezvous::{
    ANOTHER_LAUNCH, PLACE_WAS_TAKEN,
    protocol::{FromHead, NodeKind, Roll, Start},
};

/// Longer than any word takes to arrive.
const A_MOMENT: Duration = Duration::from_secs(1);
/// A survivor that is started so soon after the head must not find a spare in its place.
const STARTED_TOGETHER: Duration = Duration::from_secs(4);

#[derive(Default)]
pub struct Judge {
    /// Each head's, with a worker's name and its count of handovers.
    seats: BTreeSet<(u64, String, u32)>,
    pub seats_of_senders: Seats,
    /// The heads that have called their launches clean.
    clean: BTreeSet<u64>,
    /// How often each kind of event has happened, to show that the draws reach it.
    pub counts: BTreeMap<&'static str, u64>,
}

impl Judge {
    pub fn count(&mut self, event: &'static str) {
        *self.counts.entry(event).or_default() += 1;
    }
}

impl World {
    /// `before` is the machine's folder as it was before this word.
    pub(super) fn judge(&mut self, at: usize, word: &FromHead, before: &Host) -> Result<(), String> {
        let host = &self.hosts[at];
        let run = host.run.as_ref().expect("it has listened");
        match word {
            FromHead::Start(start) => {
                self.judge_seat(at, start)?;
                if start.is_late() {
                    return Ok(());
                }
                self.judge_shares(at, start)?;
                self.judge_choice(at, start, before)
            }
            FromHead::Prepare(it) => {
                check(it.records.iter().all(|id| run.records.contains(id)), || {
                    format!("machine {at} lacks a record")
                })?;
                self.judge_preparation(at, it)
            }
            // A launch may end before a machine is told its part.
            FromHead::Roll(roll) => {
                run.start.as_ref().map(|it| it.head).map_or(Ok(()), |head| self.judge_roll(head, roll))
            }
            FromHead::Abort(line) if line == PLACE_WAS_TAKEN => {
                let was_cut = host.healed_at.max(self.hosts[0].healed_at) > run.began_at;
                self.judge.count("a machine hears that it was replaced");
                check(was_cut || run.command == Command::Failed, || {
                    format!("machine {at} was heard all along, and lost its place")
                })
            }
            FromHead::Abort(line) if line == ANOTHER_LAUNCH => {
                check(run.command != Command::NotBegun || !self.is_elastic(), || {
                    format!("machine {at} never began, and does not start over")
                })
            }
            _ => Ok(()),
        }
    }

    fn judge_seat(&mut self, at: usize, start: &Start) -> Result<(), String> {
        self.judge.count(if start.is_late() {
            "a machine comes late"
        } else {
            "a machine is in from the start"
        });
        let is_new = self.judge.seats.insert((start.head, start.worker.clone(), start.handovers));
        check(is_new, || format!("two machines have had {} under one permit", start.worker))?;
        let rank = self.hosts[at].rank.filter(|_| !self.is_elastic());
        check(rank.is_none_or(|it| it as usize == start.rank), || {
            format!("machine {at} has rank {rank:?}, and is given {}", start.rank)
        })?;
        check(start.rank < start.machines && start.machines <= self.most, || {
            format!("rank {} of {}", start.rank, start.machines)
        })
    }

    /// No blank machine keeps out one that has the job's folder.
    fn judge_choice(&mut self, at: usize, start: &Start, before: &Host) -> Result<(), String> {
        let Some(head) = self.head.as_ref().filter(|it| it.incarnation == start.head && at != 0) else {
            return Ok(());
        };
        let own = before.last.as_ref().map(|it| it.id);
        // A cut delays the word, and leaves the time of the choice unknown.
        let is_undisturbed = |host: &Host| {
            host.healed_at.max(self.hosts[0].healed_at) + Duration::from_secs(6) < head.began_at
        };
        if !is_undisturbed(&self.hosts[at]) {
            return Ok(());
        }
        let in_time = (self.now - A_MOMENT)
            .max(before.waited_for.map_or(Time::ZERO, |_| head.began_at + STARTED_TOGETHER));
        let is_kept_out = |host: &Host| {
            let comes_at =
                host.run.as_ref().map_or(host.starts_at, |it| it.start.is_none().then_some(it.began_at));
            let has_more = host.last.as_ref().is_some_and(|it| Some(it.id) > own && it.id < start.launch);
            has_more
                && host.retires_at.is_none()
                && is_undisturbed(host)
                && comes_at.is_some_and(|it| it <= in_time)
                && (self.is_elastic() || host.rank.is_none())
        };
        let kept_out = self.hosts.iter().position(is_kept_out);
        if before.waited_for.is_some() {
            self.judge.count("a spare is in the next launch");
        }
        check(kept_out.is_none(), || format!("machine {at} keeps out {kept_out:?}, which has a later folder"))
    }

    fn judge_roll(&mut self, head: u64, roll: &Roll) -> Result<(), String> {
        if roll.is_clean {
            self.judge.clean.insert(head);
            self.judge.count("a launch ends cleanly");
        }
        let is_heard =
            |host: &&Host| host.healed_at.max(self.hosts[0].healed_at) + Duration::from_secs(10) < self.now;
        for (run, start) in self.hosts.iter().filter(is_heard).filter_map(|it| it.part_in(head)) {
            let number =
                start.roles.number_of(NodeKind::Master).filter(|_| run.changed_at + A_MOMENT < self.now);
            check(number.is_none_or(|it| !roll.lost_masters.contains(&it)), || {
                format!("master {number:?} lives, and is called lost")
            })?;
        }
        Ok(())
    }

    pub(super) fn judge_commands(&self) -> Result<(), String> {
        let mut running =
            self.hosts.iter().flat_map(|it| &it.run).filter(|it| it.command == Command::Running);
        let is_stray =
            running.any(|it| it.start.as_ref().is_some_and(|it| self.judge.clean.contains(&it.head)));
        check(!is_stray, || "a command runs after its launch was called clean".into())
    }

    /// Once faults have stopped, every place is filled that a machine can be found for, and no name or rank twice.
    pub(super) fn judge_places(&self) -> Result<(), String> {
        let head = self.head.as_ref().ok_or("no head runs")?.incarnation;
        let parts = self.hosts.iter().filter_map(|it| it.part_in(head));
        let starts =
            Vec::from_iter(parts.filter(|(run, _)| run.command == Command::Running).map(|(_, start)| start));
        let names = BTreeSet::from_iter(starts.iter().map(|it| &it.worker)).len();
        let ranks = BTreeSet::from_iter(starts.iter().map(|it| it.rank)).len();
        let counts = [starts.len(), names, ranks];
        // A machine that stays for its master is not started again.
        let staying =
            self.hosts.iter().flat_map(|it| &it.run).filter(|it| it.command == Command::Failed).count();
        let places = self.most.min(self.in_service().len() - staying);
        check(counts == [places; 3], || format!("{counts:?} commands, names and ranks fill {places} places"))
    }
}

pub fn check(holds: bool, line: impl Fn() -> String) -> Result<(), String> {
    if holds { Ok(()) } else { Err(line()) }
}
