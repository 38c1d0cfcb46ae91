//! What a master may decide, given what it has been told. A worker's word counts only while the
//! connection that it came on is open: whatever calls next may have another disk.

use std::collections::{BTreeMap, BTreeSet};

use reshuffle_plan::{Checkpoint, Membership, Needs, Portion};
use reshuffle_wire::{
    control::{
        BallotNumber, Course, Directive, EarlyStart, Goal, GoalId, Order, Release, RoleInfo, Term, ToMaster,
        WorkerReport,
    },
    record::{JobRecord, RecordLabel},
};

use super::{Verdict, ensure, records::Records};
use crate::network::{End, Host};

#[derive(Default)]
pub struct MasterWatch {
    /// By the master's end.
    conversations: BTreeMap<End, Conversation>,
    /// The last report on each connection that has closed.
    last_words: BTreeMap<End, WorkerReport>,
    /// The releases for which each master has seen the barrier met since it last began a save, and whether only for an
    /// early start.
    due: BTreeMap<Host, Vec<(Release, bool)>>,
    /// The release that each master last directed as filling, in which term.
    filling: BTreeMap<Host, (Term, Release)>,
}

#[derive(Default)]
struct Conversation {
    remembered: Option<RecordLabel>,
    remembered_course: Course,
    /// The record that it was last directed by, and that one's serial.
    record: Option<BallotNumber>,
    serial: u64,
    members: Option<Membership>,
    goal: Option<Goal>,
    coming: Option<Portion>,
    report: WorkerReport,
    /// The last for each goal.
    needs: BTreeMap<GoalId, Needs>,
}

impl Conversation {
    fn vouches(&self, goal: GoalId, needs: &Needs) -> bool {
        self.needs.get(&goal) == Some(needs)
    }

    fn has_acknowledged(&self, release: &Release) -> bool {
        let ready = self.report.progress.filter(|progress| progress.ready.is_some());
        self.goal.is_some_and(|goal| Some(goal.id) == ready.map(|progress| progress.goal))
            && self.coming == Some(release.portion())
            && self.members.as_ref() == Some(&release.members)
    }
}

impl MasterWatch {
    pub fn heard(&mut self, at: End, message: ToMaster) {
        let conversation = self.conversations.entry(at).or_default();
        match message {
            ToMaster::Hello { role, .. } => {
                if let RoleInfo::Worker(info) = *role {
                    (conversation.remembered, conversation.remembered_course) =
                        (info.holder.record, info.course);
                }
            }
            ToMaster::Worker(report) => conversation.report = report,
            ToMaster::Needs { goal, needs } => drop(conversation.needs.insert(goal, needs)),
            _ => {}
        }
    }

    pub fn closed(&mut self, at: End) {
        self.last_words.extend(self.conversations.remove(&at).map(|talk| (at, talk.report)));
    }

    pub fn ordered(&mut self, from: End, order: &Order) -> Verdict {
        match order {
            Order::StartGoal { goal, members, .. } => {
                let conversation = self.conversations.entry(from).or_default();
                (conversation.goal, conversation.members) = (Some(*goal), Some(members.clone()));
            }
            Order::WorkerNeeds { worker, needs } => {
                let Some(Conversation { goal: Some(goal), members: Some(members), .. }) =
                    self.conversations.get(&from)
                else {
                    return Err(format!("{} was given a map before any goal", from.peer));
                };
                let name = &members.names()[*worker as usize];
                let vouches = |talk: &Conversation| talk.vouches(goal.id, needs);
                ensure!(
                    *needs == Needs::NOTHING || self.with(from.host, name).any(vouches),
                    "promise 3: {} has senders code against a map that {name} does not vouch for",
                    from.host
                );
            }
            _ => {}
        }
        Ok(())
    }

    /// The record that a directive goes by.
    pub fn record_of(&self, from: End, directive: &Directive) -> Option<BallotNumber> {
        directive
            .record
            .as_ref()
            .map(|patch| patch.number())
            .or_else(|| self.conversations.get(&from)?.record)
    }

    /// Returns whether the job is filling.
    pub fn directed(
        &mut self,
        from: End,
        term: Term,
        directive: &Directive,
        record: &JobRecord,
        records: &Records,
    ) -> Result<bool, String> {
        ensure!(
            directive.goal.is_none_or(|goal| goal.is_reachable()),
            "stuck: {} names a goal that no stream leads to, {:?}",
            from.host,
            directive.goal
        );
        let is_filling = directive.goal.is_some_and(|goal| goal.early_start == Some(EarlyStart::Released));
        self.check_filling(from.host, term, record, is_filling)?;
        let (talk, worker) = (self.conversations.entry(from).or_default(), from.peer);
        // A worker that holds a proposal knows of the committed record that it follows.
        // A founding of another run, in which nothing is decided, gives way whatever its number.
        let binds = |label: &&RecordLabel| label.run == record.run || !label.is_unfinished_founding();
        let known = talk.remembered.as_ref().filter(binds).and_then(|label| match label.is_committed {
            true => Some(label.number),
            false => Some(records.line(label.number).skip(1).find(|it| it.is_committed)?.record.number),
        });
        let known = known.max(talk.record.replace(record.number));
        ensure!(
            known <= talk.record,
            "promise 4: {worker} is told of {:?}, but knows of {known:?}",
            record.number
        );
        (talk.goal, talk.coming) = (directive.goal, directive.coming());
        (talk.serial, talk.members) = (record.payload.serial(), Some(record.payload.roster.members.clone()));
        Ok(is_filling)
    }

    pub fn started(&mut self, master: Host) {
        self.filling.remove(&master);
        self.due.remove(&master);
    }

    /// After an early release the barrier's other half is met later: the period runs until every member has
    /// acknowledged its slice, unless the members change or all ask for something else.
    fn check_filling(&mut self, master: Host, term: Term, record: &JobRecord, is_filling: bool) -> Verdict {
        let was_filling = self.filling.remove(&master);
        let Some(release) = &record.payload.release else { return Ok(()) };
        if is_filling {
            self.filling.insert(master, (term, release.clone()));
        } else if was_filling == Some((term, release.clone()))
            && release.members == record.payload.roster.members
        {
            let all = |test: &dyn Fn(&Conversation) -> bool| {
                release.members.names().iter().all(|name| self.with(master, name).any(test))
            };
            let has_ended_elsewhere = self.conversations.iter().any(|(end, talk)| {
                let course = &talk.remembered_course;
                end.host == master && course.serial == release.serial && !course.is_filling
            });
            ensure!(
                has_ended_elsewhere
                    || all(&|talk| talk.has_acknowledged(release))
                    || all(&|talk| talk.report.asking.is_some()),
                "early start: the period of {release:?} has ended before its slices were acknowledged"
            );
        }
        Ok(())
    }

    /// Notes the release for which the barrier is met at this moment, if any. The master may propose it now, and the
    /// proposal shows only when its next save begins.
    pub fn look_at_barrier(&mut self, master: Host) {
        let mut talks = self.conversations.iter().filter(|(end, _)| end.host == master);
        let wanted = talks.find_map(|(_, talk)| {
            let (Portion { epoch, checkpoint }, members) = (talk.coming.clone()?, talk.members.clone()?);
            Some(Release { serial: talk.serial + 1, epoch, checkpoint, members })
                .filter(|it| asks_for(&talk.report, it))
        });
        let Some(release) = wanted else { return };
        for is_early in [false, true] {
            let is_ready = |talk: &Conversation| {
                asks_for(&talk.report, &release)
                    && if is_early { talk.report.asks_early } else { talk.has_acknowledged(&release) }
            };
            if release.members.names().iter().all(|name| self.with(master, name).any(is_ready)) {
                self.due.entry(master).or_default().push((release.clone(), is_early));
            }
        }
    }

    pub fn save_has_begun(&mut self, master: Host) {
        self.due.remove(&master);
        self.look_at_barrier(master);
    }

    /// The barrier is met when a release is first proposed. From then on any master may complete it.
    pub fn proposes(&self, master: Host, before: Option<&Release>, proposal: &JobRecord) -> Verdict {
        let serial = before.map_or(0, |before| before.serial) + 1;
        let Some(release) = proposal.payload.release.clone().filter(|release| release.serial == serial)
        else {
            return Err(format!(
                "promise 4: the record goes from {before:?} to {:?}",
                proposal.payload.release
            ));
        };
        let release = (release, proposal.payload.is_early);
        // With rounds a release is early even if all have acknowledged, since that is only of the first round.
        let is_it = |due: &(Release, bool)| {
            *due == release || due.0 == release.0 && proposal.payload.spec.rounds() > 1
        };
        ensure!(
            self.due.get(&master).is_some_and(|due| due.iter().any(is_it)),
            "barrier: not every member has asked for {release:?}, and acknowledged its slice or asked to start early"
        );
        ensure!(
            release.0.members == proposal.payload.roster.members,
            "promise 1: {release:?} is not for the members"
        );
        Ok(())
    }

    /// A master commits a release of its own only if every member has saved it, and none has taken its request back.
    pub fn commits(&self, master: Host, release: &Release, savers: &BTreeSet<End>) -> Verdict {
        for name in release.members.names() {
            let Some(end) = savers.iter().rfind(|end| end.peer.to_string() == *name) else {
                return Err(format!("barrier: {master} makes {release:?} without the vote of {name}"));
            };
            let reports = self.with(master, name).map(|talk| &talk.report);
            ensure!(
                reports.chain(self.last_words.get(end)).any(|report| asks_for(report, release)),
                "barrier: {name} has taken its request for {release:?} back"
            );
        }
        Ok(())
    }

    fn with(&self, master: Host, worker: &str) -> impl Iterator<Item = &Conversation> {
        let is_theirs = move |end: &End| end.host == master && end.peer.to_string() == worker;
        self.conversations.iter().filter(move |(end, _)| is_theirs(end)).map(|(_, talk)| talk)
    }
}

fn asks_for(report: &WorkerReport, release: &Release) -> bool {
    (report.asking, report.release_serial) == (Some(release.epoch), release.serial - 1)
        && report.resuming == release.checkpoint.as_ref().map(Checkpoint::id)
}
