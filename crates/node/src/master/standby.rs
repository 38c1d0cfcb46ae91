//! A master that waits for etcd to elect it.

use std::{collections::BTreeMap, time::Duration};

use bytes::Bytes;
use reshuffle_wire::{
    control::{FromMaster, Order, RoleInfo, ToMaster},
    election::{Ballot, Standing},
    message,
};

use super::{MasterConfig, Record};
use crate::{LinkId, Machine, Outbox, Time};

/// How long most workers must have called in vain. An election takes far less.
const FIRST_PATIENCE: Duration = Duration::from_secs(10);
const MOST_PATIENCE: Duration = Duration::from_secs(80);
/// A worker that finds no leader calls more often, even if the other addresses are silent.
const CALLS_AGAIN_WITHIN: Duration = Duration::from_secs(10);
/// More than restarts account for.
const FEWEST_CALLS: u32 = 5;

/// Hangs up on every caller, so that it tries another master at once. But it does say how far its own copy of
/// the record has got, since the elected master must know whether etcd has gone back.
pub struct Standby<F, G> {
    pub standing: F,
    /// Is told of each node that has said hello.
    pub on_hello: G,
}

/// The members that keep calling a standby, which they do only while the leader does not take them.
pub struct Stranded {
    /// The first and the last of each one's calls in a row, and their number.
    calls: BTreeMap<String, (Time, Time, u32)>,
    are_most: bool,
    patience: Duration,
}

impl Default for Stranded {
    fn default() -> Self {
        Self { calls: BTreeMap::new(), are_most: false, patience: FIRST_PATIENCE }
    }
}

impl Stranded {
    /// `copy` is the standby's copy of the record.
    pub fn note_hello(&mut self, now: Time, name: String, role: &RoleInfo, copy: &Record) {
        let RoleInfo::Worker { remembered, launch, .. } = role else { return };
        let roster = &copy.state.roster;
        let is_ours = roster.members.contains(&name)
            && remembered.as_ref().is_none_or(|it| it.roster.run == roster.run)
            && launch.is_none_or(|id| id >= roster.launch.id);
        if !is_ours {
            return;
        }
        self.calls.retain(|_, (_, last, _)| now < *last + CALLS_AGAIN_WITHIN);
        let (_, last, count) = self.calls.entry(name).or_insert((now, now, 0));
        (*last, *count) = (now, count.saturating_add(1));
        let has_waited = |(first, last, count): &&(Time, Time, u32)| {
            *count >= FEWEST_CALLS && *last >= *first + self.patience
        };
        self.are_most = self.calls.values().filter(has_waited).count() * 2 > roster.members.names().len();
    }

    /// Whether the standby should take the lead. If so it waits longer next time, since it may turn them away too.
    pub fn call_for_another_leader(&mut self) -> bool {
        let is_due = self.are_most;
        if is_due {
            self.patience = MOST_PATIENCE.min(self.patience * 2);
            self.forget();
        }
        is_due
    }

    /// Calls under one leader say nothing of the next.
    pub fn forget(&mut self) {
        self.calls.clear();
        self.are_most = false;
    }
}

impl MasterConfig {
    /// How this master stands while it is a standby with this copy of the record.
    pub fn standing_by(&self, copy: Option<&Record>) -> Standing {
        Standing {
            job: self.spec.id(),
            run: copy.and_then(|copy| copy.state.run()).filter(|_| self.launch.is_none()),
            is_standby: true,
            has_quorum: false,
            has_settled_workers: false,
            waits_with_most: false,
            is_unproven: false,
            does_without_the_asker: false,
            has_heard_of_another: false,
            progress: copy.map(|copy| copy.state.progress()).unwrap_or_default(),
            signed_off: copy.map(|copy| copy.state.roster.signed_off()).unwrap_or_default(),
            voided: None,
            ballot: Ballot { term: 0, master: self.incarnation },
        }
    }
}

impl<F: Fn() -> Standing, G: FnMut(Time, String, &RoleInfo)> Machine for Standby<F, G> {
    fn receive(&mut self, now: Time, link: LinkId, body: Bytes, out: &mut Outbox) {
        match message::decode(&body) {
            Ok(ToMaster::AskStanding { .. }) => {
                out.send(link, &FromMaster { term: 0, order: Order::Standing((self.standing)()) });
            }
            Ok(ToMaster::Hello { name, role, .. }) => (self.on_hello)(now, name, &role),
            _ => {}
        }
        out.close(link);
    }

    fn closed(&mut self, _: Time, _: LinkId, _: &mut Outbox) {}

    fn poll(&mut self, _: Time, _: &mut Outbox) -> Time {
        Time::MAX
    }
}

#[cfg(test)]
mod tests {
    use reshuffle_plan::{DiskLimit, JobSpec, Membership, SchemeKind, SizeProfile};
    use reshuffle_wire::control::{JobState, Roster};

    use super::*;

    #[test]
    fn a_standby_takes_the_lead_only_for_most_of_its_own_members_that_keep_calling() {
        let spec = JobSpec::of_sizes(SchemeKind::Ring, 0.5, SizeProfile::of(4, |_| 1));
        let of_run = |run| {
            JobState::new(
                spec.clone(),
                Roster { run, ..Roster::first(Membership::numbered(3).unwrap()) },
                None,
            )
        };
        for (names, run, every_s, until_s, is_due) in [
            (["w0", "w1"], 1, 1, 10, true),
            (["w0", "w1"], 1, 1, 9, false),
            (["w0", "w1"], 1, 11, 110, false),
            (["w0", "w1"], 2, 1, 60, false),
            (["w0", "w3"], 1, 1, 60, false),
        ] {
            let (mut stranded, copy) = (Stranded::default(), Record::new(1, of_run(1)));
            let (disk, remembered) = (DiskLimit::JobSpare, Some(of_run(run)));
            let role = RoleInfo::Worker { disk, remembered, seal: None, launch: None };
            for now in (0..=until_s).step_by(every_s).map(Duration::from_secs) {
                names.iter().for_each(|&name| stranded.note_hello(now, name.into(), &role, &copy));
            }
            assert_eq!(stranded.call_for_another_leader(), is_due);
        }
    }
}
