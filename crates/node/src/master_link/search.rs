//! Looking for a better master than the present one.
//!
//! The node keeps its link meanwhile. If nodes took turns at every address, no master might ever hear all
//! of them at once.

use std::{collections::BTreeMap, time::Duration};

use reshuffle_wire::{
    control::{Term, ToMaster},
    election::{RollCall, Standing, Voided},
};

use crate::{LinkId, Outbox, Time, machine::ms};

const PROBE_EVERY: Duration = ms(1000);
/// Even a master with a quorum may be the wrong one: a blank standby takes wiped workers for a new job.
const PROBE_WITH_QUORUM_EVERY: Duration = ms(10_000);
/// By then the nodes of a master that has a quorum have asked every other that they list.
const NODES_CALL_WITHIN: Duration = ms(13_000);
const ANSWER_WITHIN: Duration = ms(4000);
/// An answer says how a master stands for so long, which allows for one probe that is slow.
const ANSWER_HOLDS_FOR: Duration = ms(2500);
/// An address may have come to lead to another master. Every node asks, so not while an election may still do.
const PROBE_OWN_ADDRESS_AFTER: Duration = ms(5000);
/// By then every node that can reach the highest-ranked master has moved there.
const GATHERED_AFTER: Duration = ms(10_000);
/// How long a node stays with a lower-ranked master that it has chosen to try.
const TRY_FOR: Duration = ms(5000);
/// Longer than that, or nodes would take each other's trials for a reason to start their own.
pub const SETTLED_AFTER: Duration = ms(8000);

#[derive(Default)]
pub struct Search {
    /// The node's name, while it is a worker that has no job.
    pub blank_worker: Option<String>,
    /// Unanswered probes: the index of the address, and when it was dialled.
    probes: BTreeMap<LinkId, (usize, Time)>,
    probed_at: Option<Time>,
    /// By the index of the address: how it last stood, and when.
    answers: BTreeMap<usize, (Standing, Time)>,
    /// Of the present master, and since when it has had a quorum or lacked one.
    present: Option<(Standing, Time)>,
    trial_ends: Time,
    /// The last master's note, that it is about to begin the job, for which the node has gone there.
    followed_note: Option<Voided>,
}

impl Search {
    pub fn is(&self, link: LinkId) -> bool {
        self.probes.contains_key(&link)
    }

    pub fn lacks_quorum(&self) -> bool {
        self.present.is_some_and(|(standing, _)| !standing.has_quorum)
    }

    pub fn has_quorum_since(&self) -> Option<Time> {
        self.present.filter(|(standing, _)| standing.has_quorum).map(|(_, since)| since)
    }

    pub fn is_unproven(&self) -> bool {
        self.present.is_some_and(|(standing, _)| standing.is_unproven)
    }

    /// Notes what the present master says of itself.
    pub fn set_standing(&mut self, now: Time, standing: Standing) {
        let unchanged = self.present.filter(|(last, _)| last.has_quorum == standing.has_quorum);
        // Whatever has just cost it its quorum may have cut the other masters off too.
        if unchanged.is_none() && !standing.has_quorum {
            self.answers.clear();
            self.probed_at = None;
        }
        if self.present.is_some_and(|(last, _)| last.voided != standing.voided) {
            self.probed_at = None;
            // It is about to begin the job. Once the first master has saved that, it lets no other.
            if standing.voided.is_some_and(|(voided, _)| voided.1 == 0) {
                self.trial_ends = now + TRY_FOR;
            }
        }
        self.present = Some((standing, unchanged.map_or(now, |(_, since)| since)));
    }

    /// Notes a release by the present master, which does not send its standing again for that.
    pub fn set_serial(&mut self, serial: u64) {
        if let Some((standing, _)) = &mut self.present {
            standing.progress.serial = serial;
        }
    }

    /// Asks the other masters how they stand, from time to time. Returns when next.
    pub fn poll(&mut self, now: Time, addresses: &[String], present: usize, out: &mut Outbox) -> Time {
        let Some((ours, since)) = self.present else { return Time::MAX };
        let every = if self.lacks_quorum() { PROBE_EVERY } else { PROBE_WITH_QUORUM_EVERY };
        if let Some(due) = self.probed_at.map(|at| at + every).filter(|&due| now < due) {
            return due;
        }
        self.probed_at = Some(now);
        for (link, _) in self.probes.extract_if(.., |_, (_, since)| now >= *since + ANSWER_WITHIN) {
            out.close(link);
        }
        let may_have_moved = self.lacks_quorum() && now >= since + PROBE_OWN_ADDRESS_AFTER;
        for (index, address) in addresses.iter().enumerate() {
            if (index != present || may_have_moved) && !self.is_asking(index) {
                let link = out.dial_master(address);
                let voided = ours.voided.map(|(voided, seal)| (ours.job, voided, seal));
                let (follows, worker) = (Some((ours.job, ours.ballot.term)), self.blank_worker.clone());
                out.send(link, &ToMaster::AskStanding { voided, follows, worker });
                self.probes.insert(link, (index, now));
            }
        }
        now + every
    }

    fn is_asking(&self, address: usize) -> bool {
        self.probes.values().any(|(probed, _)| *probed == address)
    }

    /// The probe was answered, or its link broke. Returns the index of its address.
    pub fn end(&mut self, link: LinkId) -> Option<usize> {
        self.probes.remove(&link).map(|(index, _)| index)
    }

    pub fn note_answer(&mut self, now: Time, address: usize, standing: Standing) {
        self.answers.insert(address, (standing, now));
        if let Some((present, _)) = &mut self.present
            && present.ballot.master == standing.ballot.master
        {
            present.waits_with_most = standing.waits_with_most;
        }
    }

    /// Absent unless there are other addresses than the present one, its master lacks a quorum, and the others
    /// have had their chance to answer.
    pub fn roll_call(&self, now: Time, addresses: &[String], present: usize) -> Option<RollCall> {
        let (ours, since) = self.present.filter(|_| self.lacks_quorum() && addresses.len() > 1)?;
        let (masters, is_first) = (addresses.len() as u32, present == 0 && !ours.has_heard_of_another);
        let mut call = RollCall { masters, is_first, voided: Some(Term::MAX), ..RollCall::default() };
        for (index, address) in addresses.iter().enumerate().filter(|&(index, _)| index != present) {
            match self.answers.get(&index).filter(|(_, at)| now < *at + ANSWER_HOLDS_FOR) {
                None if now < since + ANSWER_HOLDS_FOR && self.is_asking(index) => return None,
                None => call.silent = Some(address.clone()),
                Some((other, _)) if may_have_missed_the_job(&ours, other) => {
                    if !seems_a_stranger(&ours, index, other) {
                        (call.ahead, call.is_other_job_ahead) = (Some(address.clone()), true);
                    } else if now < since + NODES_CALL_WITHIN {
                        return None;
                    }
                }
                Some((other, _)) if other.is_unrelated_to(&ours) => {}
                Some((other, _)) => {
                    if other.has_quorum || other.knowledge() > ours.knowledge() {
                        (call.ahead, call.is_other_job_ahead) = (Some(address.clone()), false);
                    }
                    call.is_first |= index == 0 && !other.has_heard_of_another;
                    let voided = match (ours.voided, other.voided) {
                        (Some((ours, _)), Some((Voided(run, term), _))) if run == ours.0 => Some(term),
                        _ => None,
                    };
                    call.term = call.term.max(other.ballot.term).max(voided.unwrap_or(0));
                    call.voided = call.voided.min(voided);
                }
            }
        }
        Some(call)
    }

    /// Whether to leave the present master for the one at this index, which stands like this.
    pub fn prefers(&mut self, now: Time, address: usize, other: &Standing, has_a_job: bool) -> bool {
        let Some((present, since)) = self.present else { return false };
        // A node that no master has welcomed cannot tell which job is its own. It takes the one that has run at its
        // first address. At a later one, a job must run and miss it, and the present one have too few to be meant.
        if present.job != other.job {
            let is_likelier = match address {
                0 => other.has_quorum || !other.is_standby && other.progress.serial > 0,
                _ => other.has_quorum && !other.does_without_the_asker && !present.waits_with_most,
            };
            // Until then the present one could not have begun its own.
            let since =
                if seems_a_stranger(&present, address, other) { since + NODES_CALL_WITHIN } else { since };
            return !has_a_job && is_likelier && present.is_unused() && now >= since + GATHERED_AFTER;
        }
        if other.is_standby || other.ballot.master == present.ballot.master {
            return false;
        }
        // The node has left that one just as it was about to begin the job, which no other may now. The rest are still there.
        if let (None, Some((note @ Voided(_, 0), _))) = (present.voided, other.voided)
            && present.is_unused()
            && other.is_unused()
            && !other.has_heard_of_another
            && self.followed_note.replace(note) != Some(note)
        {
            self.trial_ends = now + TRY_FOR;
            return true;
        }
        // A master of another run would turn this one's workers away, however far it has got.
        if other.rank() > present.rank() && (other.has_quorum || !other.is_unrelated_to(&present)) {
            return other.has_quorum || now >= self.trial_ends;
        }
        // Its workers evidently cannot come here, so a quorum can form only there.
        let is_worth_a_try =
            !present.has_quorum && other.has_settled_workers && now >= since + GATHERED_AFTER;
        if is_worth_a_try {
            self.trial_ends = now + TRY_FOR;
        }
        is_worth_a_try
    }

    /// The node has left the present master.
    pub fn stop(&mut self, out: &mut Outbox) {
        (self.present, self.probed_at) = (None, None);
        self.answers.clear();
        for link in std::mem::take(&mut self.probes).into_keys() {
            out.close(link);
        }
    }
}

/// Whether the present master may have only guessed at its job, and the other have the right one.
fn may_have_missed_the_job(ours: &Standing, other: &Standing) -> bool {
    other.job != ours.job && ours.is_unused() && ours.progress.launch == 0 && other.progress.serial > 0
}

/// A later address may have passed to a job that runs with nodes of its own, which do not list our master.
fn seems_a_stranger(ours: &Standing, address: usize, other: &Standing) -> bool {
    other.has_quorum && other.progress.serial > 0 && address > 0 && !ours.has_heard_of_another
}

#[cfg(test)]
pub(super) mod tests {
    use reshuffle_plan::JobId;

    use super::*;

    pub fn standing(has_quorum: bool) -> Standing {
        let (progress, signed_off, voided, ballot) = Default::default();
        let (job, run, is_standby, has_settled_workers) = (JobId([0; 16]), None, false, false);
        Standing {
            job,
            run,
            is_standby,
            has_quorum,
            has_settled_workers,
            waits_with_most: false,
            is_unproven: false,
            does_without_the_asker: false,
            has_heard_of_another: false,
            progress,
            signed_off,
            voided,
            ballot,
        }
    }

    fn addresses() -> [String; 2] {
        ["m0".into(), "m1".into()]
    }

    /// It follows m0, and has asked m1.
    fn probing(has_quorum: bool) -> Search {
        let mut search = Search::default();
        search.set_standing(ms(0), standing(has_quorum));
        search.poll(ms(0), &addresses(), 0, &mut Outbox::default());
        search
    }

    #[test]
    fn a_master_counts_as_silent_only_once_it_has_hung_up_or_had_time_to_answer() {
        let mut search = probing(false);
        let silent =
            |search: &Search, now| search.roll_call(now, &addresses(), 0).and_then(|call| call.silent);
        assert_eq!([silent(&search, ms(1)), silent(&search, ANSWER_HOLDS_FOR)], [None, Some("m1".into())]);
        search.end(*search.probes.keys().next().unwrap());
        assert_eq!(silent(&search, ms(1)), Some("m1".into()));
    }

    #[test]
    fn an_answer_from_before_the_quorum_was_lost_counts_for_nothing() {
        let mut search = probing(true);
        search.note_answer(ms(1), 1, standing(false));
        search.set_standing(ms(1000), standing(false));
        assert!(search.roll_call(ms(1001), &addresses(), 0).is_none_or(|call| call.silent.is_some()));
    }

    #[test]
    fn the_first_master_lets_another_begin_the_job_unless_it_has_heard_of_one() {
        for has_heard_of_another in [false, true] {
            let mut search = probing(false);
            search.note_answer(ms(1), 0, Standing { has_heard_of_another, ..standing(false) });
            assert_eq!(search.roll_call(ms(2), &addresses(), 1).unwrap().is_first, !has_heard_of_another);

            search.set_standing(ms(2), Standing { has_heard_of_another, ..standing(false) });
            assert_eq!(search.roll_call(ms(3000), &addresses(), 0).unwrap().is_first, !has_heard_of_another);
        }
    }

    #[test]
    fn a_node_with_no_job_leaves_a_master_that_gets_no_quorum_for_one_of_another_job_that_has_one() {
        let other = |has_quorum| Standing { job: JobId([1; 16]), ..standing(has_quorum) };
        let prefers =
            |now, has_quorum, has_a_job| probing(false).prefers(now, 1, &other(has_quorum), has_a_job);
        assert!(prefers(GATHERED_AFTER, true, false));
        assert!(!prefers(ms(1000), true, false));
        assert!(!prefers(GATHERED_AFTER, false, false));
        assert!(!prefers(GATHERED_AFTER, true, true));

        // One that has a history is no mistake, and only waits for its workers.
        let (mut search, mut own) = (probing(false), standing(false));
        own.progress.serial = 3;
        search.set_standing(ms(1), own);
        assert!(!search.prefers(GATHERED_AFTER, 1, &other(true), false));
    }

    #[test]
    fn an_unused_master_is_behind_one_of_another_job_that_has_a_release() {
        for (has_quorum, serial, is_ahead) in [(false, 3, true), (false, 0, false), (true, 3, false)] {
            let (mut search, mut other) = (probing(false), standing(has_quorum));
            (other.job, other.progress.serial) = (JobId([1; 16]), serial);
            search.note_answer(ms(1), 1, other);
            assert_eq!(
                search.roll_call(ms(2), &addresses(), 0).and_then(|call| call.ahead).is_some(),
                is_ahead
            );
            assert_eq!(search.prefers(GATHERED_AFTER, 0, &other, false), serial > 0);
            assert_eq!(search.prefers(ms(30_000), 1, &other, false), has_quorum);

            // Even one that runs, if it is listed first or its nodes have called.
            for (present, has_heard_of_another) in [(1, false), (0, true)] {
                search.set_standing(ms(3), Standing { has_heard_of_another, ..standing(false) });
                search.note_answer(ms(3), 1 - present, other);
                assert_eq!(
                    search.roll_call(ms(4), &addresses(), present).unwrap().ahead.is_some(),
                    serial > 0
                );
            }
        }
    }

    #[test]
    fn a_master_that_runs_another_job_is_a_stranger_only_once_its_nodes_have_had_time_to_call() {
        let (mut search, mut other) = (probing(false), Standing { job: JobId([1; 16]), ..standing(true) });
        other.progress.serial = 3;
        for (now, is_settled) in [(ms(1), false), (PROBE_WITH_QUORUM_EVERY, false), (ms(15_000), true)] {
            search.note_answer(now, 1, other);
            assert_eq!(
                search.roll_call(now, &addresses(), 0).map(|call| call.ahead),
                is_settled.then_some(None)
            );
            assert!(!search.prefers(now, 1, &other, false));
        }
        assert!(search.prefers(ms(30_000), 1, &other, false));
    }

    #[test]
    fn an_unused_master_is_behind_one_of_another_job_that_has_yet_to_be_elected_by_etcd() {
        let mut other = Standing { job: JobId([1; 16]), is_standby: true, ..standing(false) };
        other.progress.serial = 3;
        let mut search = probing(false);
        search.note_answer(ms(1), 0, other);
        assert!(search.roll_call(ms(2), &addresses(), 1).unwrap().ahead.is_some());
        assert!(!search.prefers(GATHERED_AFTER, 0, &other, false));
    }

    /// The standby of an earlier job, left running at a new one's address, looks the same.
    #[test]
    #[ignore = "a known issue"]
    fn nodes_leave_a_first_master_that_has_guessed_for_a_later_one_that_awaits_them() {
        let mut other = Standing { job: JobId([1; 16]), ..standing(false) };
        other.progress.serial = 3;
        assert!(probing(false).prefers(GATHERED_AFTER, 1, &other, false));
    }

    /// The job has grown. The workers of a new one, beside an earlier job that misses their names, look the same.
    #[test]
    #[ignore = "a known issue"]
    fn wiped_first_members_leave_a_master_that_has_guessed_for_the_one_that_leads_their_job() {
        let (mut search, mut other) = (probing(false), Standing { job: JobId([1; 16]), ..standing(true) });
        (other.progress.serial, other.ballot.master) = (3, 1);
        search.note_answer(PROBE_OWN_ADDRESS_AFTER, 0, Standing { waits_with_most: true, ..standing(false) });
        assert!(search.prefers(ms(30_000), 1, &other, false));
    }

    #[test]
    fn a_new_jobs_workers_do_not_go_to_an_earlier_job_unless_they_are_few_and_it_misses_them() {
        for (waits_with_most, does_without_the_asker) in [(false, false), (false, true), (true, false)] {
            let mut search = probing(false);
            let mut other = Standing { job: JobId([1; 16]), does_without_the_asker, ..standing(true) };
            (other.progress.serial, other.ballot.master) = (3, 1);
            search.note_answer(PROBE_OWN_ADDRESS_AFTER, 0, Standing { waits_with_most, ..standing(false) });
            let leaves = search.prefers(ms(30_000), 1, &other, false);
            assert_eq!(leaves, !waits_with_most && !does_without_the_asker);
        }
    }

    /// Most of the new workers are late, and the earlier job misses one of this name. Its own, wiped, looks the same.
    #[test]
    #[ignore = "a known issue"]
    fn a_new_jobs_nodes_stay_with_its_master_though_an_earlier_job_runs_at_their_other_address() {
        let (mut search, mut other) = (probing(false), Standing { job: JobId([1; 16]), ..standing(true) });
        other.progress.serial = 3;
        search.set_standing(ms(1), Standing { has_heard_of_another: true, ..standing(false) });
        assert!(!search.prefers(GATHERED_AFTER, 1, &other, false));
    }

    #[test]
    fn nodes_stay_for_a_while_with_a_master_that_is_about_to_begin_the_job() {
        let (mut search, mut higher) = (probing(false), standing(false));
        higher.ballot.master = 1;
        search.set_standing(ms(1), Standing { voided: Some((Voided(1, 0), None)), ..standing(false) });
        assert_eq!([ms(2), ms(2) + TRY_FOR].map(|now| search.prefers(now, 1, &higher, true)), [false, true]);
    }

    #[test]
    fn nodes_go_back_once_to_a_master_that_they_left_as_it_was_about_to_begin_the_job() {
        let (mut search, mut higher) = (Search::default(), standing(false));
        higher.ballot.master = 1;
        let noted = Standing { voided: Some((Voided(1, 0), None)), ..standing(false) };
        search.set_standing(ms(0), higher);
        assert!(!search.prefers(ms(1), 1, &Standing { has_heard_of_another: true, ..noted }, true));
        assert!(search.prefers(ms(1), 1, &noted, true));
        search.stop(&mut Outbox::default());
        search.set_standing(ms(2), noted);
        assert_eq!([ms(3), ms(3) + TRY_FOR].map(|now| search.prefers(now, 0, &higher, true)), [false, true]);
        search.set_standing(ms(4) + TRY_FOR, higher);
        assert!(!search.prefers(ms(5) + TRY_FOR, 1, &noted, true), "some may be unable to reach it");
    }

    #[test]
    fn a_standby_that_knows_of_a_later_change_of_membership_is_further() {
        let mut search = probing(false);
        search.note_answer(ms(1), 1, Standing { is_standby: true, signed_off: (1, 1), ..standing(false) });
        assert_eq!(search.roll_call(ms(2), &addresses(), 0).unwrap().ahead, Some("m1".into()));
    }
}
