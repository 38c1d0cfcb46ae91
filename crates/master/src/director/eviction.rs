//! Which workers are heard, and which members have been silent for too long.
//!
//! A member may be silent for `--evict-after`, or only for seconds if the other members' trainers have left it out.
//!
//! A master cannot tell silent workers from its own loss of the network. So silence counts only while it has a quorum.

use std::{collections::BTreeMap, mem, ops::Range, time::Duration};

use reshuffle_node::{LinkId, Time, master_link::SETTLED_AFTER, names::some_of};
use reshuffle_plan::Membership;
use reshuffle_wire::{
    cadence::{Cadence, HEARTBEAT},
    record::JobRecord,
    roster::{Roster, WorkerState},
};

use super::{
    Director,
    callers::{NODE_GONE_AFTER, WorkerSlot},
};
use crate::{council::Council, wording::removal_command};

/// A lull lasts until a worker has surely dialled anew, and so much longer for a queue to drain and a handshake.
const LULL_OUTLASTS_A_CALL_BY: Duration = Duration::from_secs(4);

/// How long a member may be silent once the trainers of all the others wait for a membership without it.
const LEFT_OUT_AFTER: Duration = Duration::from_secs(3);

pub struct Eviction {
    /// `--evict-after`, or [`Duration::MAX`] if that is `never`.
    pub after: Duration,
    /// When silence was last counted.
    had_quorum: bool,
    /// As of then.
    pub is_in_a_lull: bool,
    /// The silences that call for a lull. An eviction is due at their end.
    lull: Range<Duration>,
    /// The silence of each voter that is no member, in a record that was found uncommitted. Its master may have left them
    /// out after seconds, and they have no slots here.
    outgoing_voters: BTreeMap<String, Duration>,
}

impl Eviction {
    pub fn new(after: Option<Duration>) -> Self {
        let after = after.unwrap_or(Duration::MAX);
        Self {
            after,
            had_quorum: false,
            is_in_a_lull: false,
            lull: after..after,
            outgoing_voters: BTreeMap::new(),
        }
    }

    /// For each new current record.
    pub(super) fn note_outgoing_voters(&mut self, record: &JobRecord) {
        let voters = record.earlier_voters.iter().flat_map(|list| list.keys());
        let outgoing = voters.filter(|name| !record.payload.roster.members.contains(name));
        self.outgoing_voters = outgoing.map(|name| (name.clone(), Duration::ZERO)).collect();
    }

    pub fn is_on(&self) -> bool {
        self.after != Duration::MAX
    }

    /// Whether a member has been silent for `--evict-after`.
    fn is_overdue(&self, now: Time, slot: &WorkerSlot) -> bool {
        slot.silence >= self.lull.end && !slot.is_live(now)
    }
}

/// The members that a master is to evict.
#[derive(Default)]
pub struct Evictions {
    pub names: Vec<String>,
    /// Some have been silent for less than `--evict-after`, and go because trainers have left them out.
    pub are_early: bool,
}

impl Director {
    pub fn hears(&self, now: Time, name: &str) -> bool {
        self.workers.get(name).is_some_and(|slot| slot.is_live(now))
    }

    /// The members that are not heard, each with the time since it was.
    pub fn unheard_members(&self, now: Time) -> Vec<(String, Duration)> {
        let unheard = self.members().filter(|(_, slot)| !slot.is_live(now));
        unheard.map(|(name, slot)| (name.clone(), now.saturating_sub(slot.heard_at))).collect()
    }

    pub fn link_of(&self, name: &str) -> Option<LinkId> {
        self.workers.get(name)?.link
    }

    /// With when each was last heard.
    pub fn connected_workers(&self) -> impl Iterator<Item = (&String, Time)> {
        self.workers.iter().filter_map(|(name, slot)| slot.link.map(|_| (name, slot.heard_at)))
    }

    pub fn has_workers(&self) -> bool {
        self.connected_workers().next().is_some()
    }

    pub fn hears_most_members(&self, now: Time) -> bool {
        self.members().filter(|(_, slot)| slot.is_live(now)).count() * 2
            > self.state.roster.members.names().len()
    }

    /// Whether some of these have stayed for longer than they would if they could reach a better master.
    pub fn has_settled_workers(&self, now: Time, needed: &Membership) -> bool {
        let is_settled = |slot: &WorkerSlot| slot.is_live(now) && now >= slot.told.hello_at + SETTLED_AFTER;
        self.workers.iter().any(|(name, slot)| is_settled(slot) && needed.contains(name))
    }

    pub fn has_had_all_members_for(&self, now: Time, duration: Duration) -> bool {
        self.members().all(|(_, slot)| slot.is_live(now) && now >= slot.told.hello_at + duration)
    }

    pub fn has_missed_a_member_for(&self, now: Time, duration: Duration) -> bool {
        self.members().any(|(_, slot)| !slot.is_live(now) && now.saturating_sub(slot.heard_at) >= duration)
    }

    pub fn forgive_silence(&mut self, now: Time, name: &str) {
        if let Some(slot) = self.workers.get_mut(name) {
            slot.forgive_silence(now);
        }
    }

    /// Counts the time since the last call against every worker, if there was a quorum then and is now.
    pub fn count_silence(&mut self, now: Time, elapsed: Duration, has_quorum: bool) {
        // A member that has only just come back may have been missing from the quorum for much of a long gap.
        let may_have_lapsed =
            elapsed > HEARTBEAT && self.members().any(|(_, slot)| slot.backlog_until.is_some());
        if mem::replace(&mut self.eviction.had_quorum, has_quorum) && has_quorum && !may_have_lapsed {
            for slot in self.workers.values_mut() {
                slot.silence += elapsed.min(now.saturating_sub(slot.heard_at.max(slot.silent_since)));
            }
            self.eviction.outgoing_voters.values_mut().for_each(|silence| *silence += elapsed);
        }
        for (name, silence) in &mut self.eviction.outgoing_voters {
            if self.workers.get(name).is_some_and(|slot| slot.is_live(now)) {
                *silence = Duration::ZERO;
            }
        }
        let lull = self.lull();
        self.eviction.is_in_a_lull = has_quorum
            && !lull.is_empty()
            && self.members().any(|(_, slot)| lull.contains(&slot.silence) && slot.is_gone(now));
        self.eviction.lull = lull;
    }

    /// Multicast all but stops before a member is evicted. Datagrams do not yield, so they may have kept its port too
    /// full for any connection. The eviction waits for a whole lull, however short `--evict-after` is.
    fn lull(&self) -> Range<Duration> {
        let after = self.eviction.after;
        if self.log.link.multicast.is_none() || !self.eviction.is_on() {
            return after..after;
        }
        let call = Cadence::from(self.state.roster.members.count()).give_up_after(u32::MAX);
        let lasts = call + LULL_OUTLASTS_A_CALL_BY;
        let start = after.saturating_sub(lasts).max(NODE_GONE_AFTER);
        start..start + lasts
    }

    /// Whether each member and voter is present, overdue, or removed from the `proposed` roster by an operator. An eviction that has
    /// yet to be committed excuses no absence, since the trainers' word is no reason for a late quorum. After this master's
    /// own pause a member may count as live though ballots find it silent, so the council says who is present.
    pub fn are_the_absent_overdue(&self, now: Time, proposed: &Roster, council: &Council) -> bool {
        let is_removed = |name: &str| {
            proposed.workers().get(name).is_some_and(|it| matches!(it.state, WorkerState::Removed(_)))
        };
        let is_excused = |name: &str| self.hears(now, name) && council.is_present(name) || is_removed(name);
        let mut outgoing = self.eviction.outgoing_voters.iter();
        self.members().all(|(name, slot)| is_excused(name) || self.eviction.is_overdue(now, slot))
            && outgoing.all(|(name, silence)| is_excused(name) || *silence >= self.eviction.lull.end)
    }

    /// The members whose waiting trainers name one membership, if that is exactly those members. Each of the others
    /// is left out. A worker can only vouch for a membership that it is in, so one that lies adds nobody's voice.
    pub(super) fn trainers_group(&self, now: Time) -> Option<Membership> {
        let heard = self.members().filter(|(_, slot)| !slot.is_gone(now));
        let named = heard.filter_map(|(name, slot)| Some((name, slot.report.as_ref()?.named_members?)));
        let (_, digest) = named.clone().next()?;
        named.clone().all(|(_, other)| other == digest).then_some(())?;
        Membership::new(named.map(|(name, _)| name)).ok().filter(|group| group.digest() == digest)
    }

    /// Whether the trainers' word makes all the members outside their group due. One that is heard stays, or else a
    /// launch would add it back at once. So does one that was added and has yet to start. The record's voters show who
    /// has started under an earlier master.
    fn may_evict_all_but(&self, now: Time, group: &Membership, council: &Council) -> bool {
        let has_started = |name: &str, slot: &WorkerSlot| {
            slot.incarnation.is_some() || council.current().is_some_and(|it| it.voters.contains_key(name))
        };
        let is_lost = |name, slot: &WorkerSlot| {
            slot.silence >= LEFT_OUT_AFTER && slot.is_gone(now) && has_started(name, slot)
        };
        self.eviction.is_on()
            && self.members().all(|(name, slot)| {
                group.contains(name) || is_lost(name, slot) || self.eviction.is_overdue(now, slot)
            })
    }

    /// The members that have been silent for too long, or why they must stay. Only the trainers' word evicts one that
    /// `is_exempt`.
    pub fn members_to_evict(
        &self,
        now: Time,
        council: &Council,
        is_exempt: impl Fn(&str) -> bool,
    ) -> Result<Evictions, String> {
        let group = self.trainers_group(now).filter(|group| self.may_evict_all_but(now, group, council));
        let is_due = |name: &str, slot| {
            self.eviction.is_overdue(now, slot) || group.as_ref().is_some_and(|group| !group.contains(name))
        };
        let overdue =
            self.members().filter(|(name, slot)| is_due(name, slot) && (group.is_some() || !is_exempt(name)));
        let are_early = overdue.clone().any(|(_, slot)| !self.eviction.is_overdue(now, slot));
        let overdue: Vec<_> = overdue.map(|(name, _)| name.clone()).collect();
        // Nothing is known of a member's disk until it has come and looked. If it never comes, it will be overdue too.
        let is_known = |(name, slot): (&String, _)| {
            is_due(name, slot)
                || slot.report.as_ref().is_some_and(|it| !it.is_capacity_to_come || it.problem.is_some())
        };
        match self.lack_of_members(&overdue).or_else(|| self.lack_of_disk(&overdue)) {
            Some(lack) => Err(format!(
                "cannot evict {}: {lack}; or, to go on regardless, run {}",
                some_of(overdue.iter()),
                removal_command(overdue.iter(), ""),
            )),
            None if overdue.is_empty() || self.members().all(is_known) => {
                Ok(Evictions { names: overdue, are_early })
            }
            None => Ok(Evictions::default()),
        }
    }

    /// Why too few would be left, if so. Evictions count together until the next release, so that workers which die
    /// one by one leave no minority.
    pub(super) fn lack_of_members(&self, overdue: &[String]) -> Option<String> {
        overdue.first()?;
        let roster = &self.state.roster;
        let release = self.state.release.as_ref().filter(|it| it.serial > roster.launch.after_serial);
        let took_part = |name: &&String| release.is_none_or(|release| release.members.contains(name));
        let lost = overdue.iter().chain(&roster.evicted()).filter(took_part).count();
        let left = roster.members.names().len() - overdue.len();
        (left <= lost).then(|| {
            format!(
                "{lost} of {} workers would be lost within one epoch; bring them back, or add workers",
                lost + left
            )
        })
    }

    /// Why the other members could not hold the corpus, if so.
    /// If the rest could not go on anyway, the overdue had better stay members: then their return is enough.
    pub(super) fn lack_of_disk(&self, overdue: &[String]) -> Option<String> {
        overdue.first()?;
        let rest = self.members().filter(|(name, _)| overdue.binary_search(name).is_err());
        let needed = self.spec().ample_disk(rest.clone().count() as u32);
        let of_one = rest.clone().find_map(|(name, slot)| {
            let capacity = slot.report.as_ref().and_then(|report| report.disk_capacity_bytes);
            match (slot.disk.fixed_bytes(), capacity) {
                (Some(bytes), _) if bytes < needed => Some((name, "--disk", bytes)),
                (_, Some(bytes)) if bytes < needed => Some((name, "room on the file system", bytes)),
                _ => None,
            }
        });
        let (name, what, bytes) = of_one.or_else(|| {
            let (name, bytes) = shares_of_file_systems(rest).find(|&(_, bytes)| bytes < needed)?;
            Some((name, "share of the file system", bytes))
        })?;
        Some(format!(
            "slices may need {needed} bytes, and the {what} of {name} is {bytes}; \
             bring back what is lost, add workers, or give them more"
        ))
    }
}

/// For each file system, one of its workers, and what each could have of their files and the free room together.
/// The workers on overlays also count on each disk that may lie below those.
fn shares_of_file_systems<'a>(
    workers: impl Iterator<Item = (&'a String, &'a WorkerSlot)>,
) -> impl Iterator<Item = (&'a String, u64)> {
    let mut sharing = BTreeMap::<_, Vec<_>>::new();
    for (name, report) in workers.filter_map(|(name, slot)| Some((name, slot.report.as_ref()?))) {
        if let Some((file, capacity)) = report.data_file.zip(report.disk_capacity_bytes) {
            sharing.entry(file.file_system).or_default().push((name, file, capacity));
        }
    }
    let shares = sharing.iter().map(|(&id, on_it)| {
        let (name, file, _) = on_it[0];
        let on_overlays =
            sharing.get(&file.file_system_of_overlays).filter(|_| file.file_system_of_overlays != id);
        let workers = on_it.iter().chain(on_overlays.into_iter().flatten());
        let free = workers.clone().map(|(_, file, capacity)| capacity.saturating_sub(file.bytes)).max();
        let all = workers.clone().map(|(_, file, _)| file.bytes).fold(free.unwrap_or(0), u64::saturating_add);
        (name, all / workers.count() as u64)
    });
    Vec::from_iter(shares).into_iter()
}
