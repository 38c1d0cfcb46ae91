//! What a master may decide, given what it has been told. A worker's word counts only while the
//! connection that it came on is open: whatever calls next may have another disk.

use std::collections::{BTreeMap, BTreeSet};

use reshuffle_plan::{Checkpoint, Membership, Needs, Portion, PortionId};
use reshuffle_wire::{
    control::{
        Directive, Goal, GoalId, JobState, LaunchId, Order, Release, RoleInfo, Term, ToMaster, WorkerReport,
    },
    election::Poll,
};

use super::{Verdict, ensure};
use crate::network::{End, Host};

#[derive(Default)]
pub struct MasterWatch {
    /// By the master's end.
    conversations: BTreeMap<End, Conversation>,
    /// All that a master has put to the vote when every member was ready for it.
    proposed: Vec<Release>,
    /// All that any record has held.
    releases: Vec<Release>,
    /// The release that each master last saved as filling, in which term.
    filling: BTreeMap<Host, (Term, Release)>,
    /// Each serial that a record has held, with each portion that was to follow.
    courses: BTreeSet<(u64, Option<PortionId>)>,
}

#[derive(Default)]
struct Conversation {
    remembered: Option<Release>,
    remembered_launch: LaunchId,
    remembers_filling: bool,
    serial: u64,
    members: Option<Membership>,
    goal: Option<Goal>,
    coming: Option<Portion>,
    report: WorkerReport,
    needs: Option<(GoalId, Needs)>,
}

impl Conversation {
    fn vouches(&self, goal: GoalId, needs: &Needs) -> bool {
        self.needs.as_ref().is_some_and(|(id, said)| *id == goal && said == needs)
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
                if let RoleInfo::Worker { remembered: Some(state), .. } = *role {
                    conversation.remembers_filling = state.is_filling;
                    (conversation.remembered, conversation.remembered_launch) =
                        (state.release, state.roster.launch.id);
                }
            }
            ToMaster::Worker(report) => conversation.report = report,
            ToMaster::Needs { goal, needs } => conversation.needs = Some((goal, needs)),
            _ => {}
        }
    }

    pub fn closed(&mut self, at: End) {
        self.conversations.remove(&at);
    }

    pub fn ordered(&mut self, from: End, order: &Order) -> Verdict {
        match order {
            Order::Direct(directive) => return self.directed(from, directive),
            Order::Poll(Poll { proposal: Some((serial, Some(release))), .. }) => {
                let roster = self.conversations.get(&from).and_then(|talk| talk.members.clone());
                let members = release.members.clone().or(roster).ok_or("a poll came before any roster")?;
                let (epoch, checkpoint) = (release.epoch, release.checkpoint.clone());
                let proposed = Release { serial: *serial, epoch, checkpoint, members };
                return self.proposes(from.host, proposed, release.is_early);
            }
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

    fn directed(&mut self, from: End, directive: &Directive) -> Verdict {
        let Directive { roster, release, goal, .. } = directive;
        let (conversation, worker) = (self.conversations.entry(from).or_default(), from.peer);
        let is_first = conversation.members.is_none();
        (conversation.goal, conversation.coming) = (*goal, directive.coming());
        conversation.serial = release.as_ref().map_or(conversation.serial, |(serial, ..)| *serial);
        ensure!(
            directive.coming().is_none_or(|it| self.courses.contains(&(conversation.serial, Some(it.id())))),
            "promise 4: {worker} is turned to {goal:?}, which a new master would not know of"
        );
        if let Some(roster) = roster {
            conversation.members = Some(roster.members.clone());
            conversation.remembered.take_if(|_| conversation.remembered_launch < roster.launch.id);
        }
        let known = conversation.remembered.as_ref().filter(|_| is_first);
        let Some((serial, Portion { epoch, checkpoint }, members)) = release.clone() else {
            ensure!(known.is_none(), "promise 4: {worker} is told of no release, but knows of {known:?}");
            return Ok(());
        };
        let members = members.or(conversation.members.clone()).ok_or("a release came before any roster")?;
        let release = Release { serial, epoch, checkpoint, members };
        ensure!(self.releases.contains(&release), "promise 4: {worker} is told of unsaved {release:?}");
        ensure!(
            known.is_none_or(|known| known.serial <= serial),
            "promise 4: {worker} is told of {release:?}, but knows of {known:?}"
        );
        Ok(())
    }

    /// Returns the release if it is a new one.
    pub fn saved(
        &mut self,
        master: Host,
        before: Option<Release>,
        state: &JobState,
        history_is_lost: bool,
    ) -> Result<Option<Release>, String> {
        self.courses.insert((state.serial(), state.coming().map(|coming| coming.id())));
        if before == state.release {
            return Ok(None);
        }
        let mut heard = self.conversations.iter().filter(|(end, _)| end.host == master);
        let is_restored = heard.any(|(_, talk)| talk.remembered == state.release);
        // Only a job that has begun anew, or been launched again, has two histories, between which a master may change.
        if is_restored && history_is_lost {
            return Ok(None);
        }
        let serial = before.as_ref().map_or(0, |before| before.serial);
        let Some(release) = state.release.clone().filter(|release| release.serial > serial) else {
            return Err(format!("promise 4: the record went from {before:?} to {:?}", state.release));
        };
        if is_restored {
            return Ok(None);
        }
        ensure!(release.serial == serial + 1, "promise 4: {release:?} follows {before:?}");
        ensure!(self.proposed.contains(&release), "barrier: {release:?} was never put to the vote");
        self.releases.push(release.clone());
        Ok(Some(release))
    }

    pub fn started(&mut self, master: Host) {
        self.filling.remove(&master);
    }

    /// After an early release the barrier's other half is met later: the period runs until every member has
    /// acknowledged its slice, unless the members change or all ask for something else.
    pub fn saved_filling(&mut self, master: Host, term: Term, state: &JobState) -> Verdict {
        let was_filling = self.filling.remove(&master);
        let Some(release) = &state.release else { return Ok(()) };
        if state.is_filling {
            self.filling.insert(master, (term, release.clone()));
        } else if was_filling == Some((term, release.clone())) && release.members == state.roster.members {
            let all = |test: &dyn Fn(&Conversation) -> bool| {
                release.members.names().iter().all(|name| self.with(master, name).any(test))
            };
            let has_ended_elsewhere = self.conversations.iter().any(|(end, talk)| {
                end.host == master && talk.remembered == state.release && !talk.remembers_filling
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

    /// The barrier is met when a release is first proposed. From then on any master may complete it.
    fn proposes(&mut self, master: Host, release: Release, is_early: bool) -> Verdict {
        if self.proposed.contains(&release) {
            return Ok(());
        }
        let serial = release.serial - 1;
        for name in release.members.names() {
            let knows_better =
                |talk: &Conversation| talk.remembered.as_ref().is_some_and(|it| it.serial > serial);
            ensure!(!self.with(master, name).any(knows_better), "promise 4: {name} knows past {release:?}");
            let asks = |talk: &&Conversation| {
                (talk.report.asking, talk.report.release_serial) == (Some(release.epoch), serial)
                    && talk.report.resuming == release.checkpoint.as_ref().map(Checkpoint::id)
            };
            let holds = |talk: &Conversation| talk.has_acknowledged(&release);
            let mut asking = self.with(master, name).filter(asks).peekable();
            ensure!(asking.peek().is_some(), "barrier: {name} has not asked for {release:?}");
            if is_early {
                ensure!(
                    asking.any(|talk| talk.report.asks_early),
                    "barrier: {name} did not ask to start early"
                );
            } else {
                ensure!(asking.any(holds), "barrier: {name} has not acknowledged its slice of {release:?}");
            }
        }
        self.proposed.push(release);
        Ok(())
    }

    fn with(&self, master: Host, worker: &str) -> impl Iterator<Item = &Conversation> {
        let is_theirs = move |end: &End| end.host == master && end.peer.to_string() == worker;
        self.conversations.iter().filter(move |(end, _)| is_theirs(end)).map(|(_, talk)| talk)
    }
}
