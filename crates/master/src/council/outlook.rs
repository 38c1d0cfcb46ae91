//! Whether the holders that are present would be a quorum, and what may be served without one.

use std::sync::Arc;

use reshuffle_agreement::{Attendance, Grounds, Quorum, Word};
use reshuffle_marks::mark;
use reshuffle_node::{LinkId, Outbox, Time};
use reshuffle_plan::Membership;
use reshuffle_wire::{ballot::ToHolder, patch::Patch, record::RecordLabel};

use super::{
    Council,
    peers::{PeerKind, Peers},
    remote::Remote,
};

impl Council {
    /// The address of a listed master whose ledger is not to be had, and whether that is because it leads.
    pub fn missing_master(&self) -> Option<(&String, bool)> {
        self.peers.answers().find_map(|(address, answer)| match answer {
            Some((_, PeerKind::Alias | PeerKind::Foreign)) => None,
            Some((link, PeerKind::Ledger | PeerKind::Standby))
                if self.remotes.get(&link).is_some_and(|it| it.is_present) =>
            {
                None
            }
            _ => Some((address, answer.is_some_and(|(_, kind)| kind == PeerKind::Leader))),
        })
    }

    /// The address of a listed master that has another job or run.
    pub fn foreign_master(&self) -> Option<&String> {
        self.other_ledgers()?.rival()
    }

    /// For each ledger that answers, whether it has a record of this run.
    fn ledgers_with_record(&self) -> impl Iterator<Item = bool> {
        let run = self.run();
        let links = self.other_ledgers().into_iter().flat_map(Peers::links);
        let peers = links.map(move |link| self.remotes.get(&link).is_some_and(|it| it.has_record_of(run)));
        peers.chain([self.ledger.record().is_some_and(|record| record.run == run)])
    }

    /// Whether a ledger shows that `init` has given this run the master's `--job`. A record from before that can still
    /// outrank the named ones, if it was forced.
    pub fn has_a_ledger_with_the_name(&self) -> bool {
        let Some((job, latest)) = self.config.job.as_ref().zip(self.latest()) else { return false };
        let others =
            self.remotes.values().filter(|it| it.is_ledger()).filter_map(|it| it.summary.record.as_ref());
        let own = self.ledger.record().map(|it| (it.run, &it.payload.name));
        others
            .map(|it| (it.run, &it.name))
            .chain(own)
            .any(|(run, name)| run == latest.run && name.as_ref() == Some(job))
    }

    pub fn has_blank_ledger(&self) -> bool {
        self.other_ledgers().is_some_and(Peers::has_foreign) || !self.ledgers_with_record().all(|it| it)
    }

    fn grounds<'a>(&self, is_late: bool, word: Option<&'a Word>) -> Grounds<'a> {
        Grounds {
            has_every_ledger: self.missing_master().is_none(),
            has_blank_ledger: self.has_blank_ledger(),
            has_etcd: self.has_etcd(),
            is_late,
            word,
        }
    }

    /// Whether the worker has been examined, and heard lately.
    pub fn is_present(&self, worker: &str) -> bool {
        self.attendance.has(worker)
    }

    pub fn has_warm_quorum(&self) -> bool {
        self.attendance.quorum(Grounds::default()).is_some()
    }

    /// Whether the workers would be a warm quorum if these left. One that is only stalled for a moment counts.
    pub fn has_warm_quorum_without(&self, leavers: &[String]) -> bool {
        let mut rest = self.in_reach.clone();
        leavers.iter().for_each(|name| rest.leave(name));
        rest.quorum(Grounds::default()).is_some()
    }

    /// Whether a ballot would pass with no operator. `is_late` says that the absent are overdue for eviction.
    pub fn has_quorum(&self, is_late: bool) -> bool {
        self.attendance.quorum(self.grounds(is_late, None)).is_some()
            && !self.is_launch_pending()
            && !self.is_in_doubt()
            && !self.awaits_a_guest()
            && !self.may_be_left_over()
    }

    /// How a ballot that leaves these members would pass, if it would. It may first have to wait for a guest.
    pub fn quorum_for(&self, members: &Membership, is_late: bool, word: Option<&Word>) -> Option<Quorum> {
        let quorum = match word {
            _ if self.is_in_doubt() => return None,
            Some(Word::Launch { .. }) if self.missing_master().is_some() => {
                mark!("a launch waits for a silent master");
                return None;
            }
            Some(Word::Found { names } | Word::Launch { names }) => {
                return (!names.is_empty() && names.iter().all(|name| self.in_reach.has(name)))
                    .then_some(Quorum::ByWord);
            }
            _ => {
                let count =
                    |workers: &Attendance| workers.succession(members.names(), self.grounds(is_late, word));
                // A silent majority may have gone on to another master, and a ballot here would only disturb that one.
                let with_the_stalled = || count(&self.in_reach).filter(|(_, quorum)| *quorum != Quorum::Warm);
                count(&self.attendance).or_else(with_the_stalled)?.1
            }
        };
        (matches!(word, Some(Word::Keep { .. })) || !self.may_be_left_over()).then_some(quorum)
    }

    /// Whether a later launch has begun, or a holder that matters may know of a later record.
    fn is_in_doubt(&self) -> bool {
        let matters = |remote: &Remote| remote.takes_part() || self.latest().is_none();
        self.config.launch.is_some_and(|own| own < self.numbering.highest().launch)
            || self.doubt().is_some()
            || !self.is_leading()
                && self.remotes.values().any(|remote| !remote.is_examined && matters(remote))
    }

    /// Whether the record is known only from a few workers' folders. With no name to tell them by, those may be left
    /// from an earlier job.
    pub fn may_be_left_over(&self) -> bool {
        self.latest().is_some_and(|record| record.payload.name.is_none())
            && self.config.launch.is_none()
            && !self.ledgers_with_record().any(|it| it)
            && !self.has_warm_quorum()
            && 2 * self.workers_with_the_run().count() < self.config.members.names().len()
    }

    pub fn workers_with_the_run(&self) -> impl Iterator<Item = &String> {
        let brings_it = |it: &&Remote| it.has_record_of(self.run()) || it.place.has_listed_folder;
        self.remotes.values().filter(brings_it).filter_map(Remote::name)
    }

    /// Whether every listed master has said what it holds. A founding can do without those that do not run.
    pub fn has_heard_the_other_masters(&self, now: Time) -> bool {
        self.other_ledgers().is_none_or(|peers| peers.have_had_their_chance(now))
    }

    /// Whether the current record is surely the job's last, so that nodes may work by it.
    pub fn may_direct(&self) -> bool {
        let is_ours = self.current().is_some_and(|record| {
            record.is_committed
                && record.payload.name.as_ref() == self.job_name()
                && self.config.launch.is_none_or(|own| own == record.payload.roster.launch.id)
        });
        let is_vouched_for = || {
            self.attendance.has_most_folders()
                && self.missing_master().is_none()
                && !self.is_in_doubt()
                && !self.awaits_a_guest()
                && !self.may_be_left_over()
        };
        is_ours && !self.records.is_current_outdated() && (self.is_leading() || is_vouched_for())
    }

    /// Whether a quorum or every ledger has answered since then. Heartbeats would not do, since those that a master
    /// reads after a pause may be old.
    pub fn is_confirmed_since(&self, time: Time) -> bool {
        self.last_commit
            .map(|(_, proposed_at)| proposed_at)
            .max(self.other_ledgers().map_or(Some(Time::MAX), Peers::all_answered_since))
            >= Some(time)
    }

    /// Whether a worker may be told the current record. A process that is not listed there may have forgotten a later one.
    pub fn may_tell(&self, link: LinkId) -> bool {
        let is_listed = |remote: &Remote| self.current().is_some_and(|record| remote.is_listed_in(record));
        // It would not save a record that ranks below the one which it has of another run.
        let is_in_the_way = |held: &RecordLabel| {
            self.current().is_some_and(|ours| held.run != ours.run && held.number > ours.number)
        };
        let remote = self
            .remotes
            .get(&link)
            .filter(|it| it.is_examined && !it.summary.record.as_ref().is_some_and(is_in_the_way));
        remote.is_some_and(|it| is_listed(it) || self.is_confirmed_since(it.came_at))
            && !self.is_about_to_change_the_settings()
    }

    /// Whether this master has yet to lead, and hears no worker that has run since the latest record.
    pub fn is_starting_anew(&self) -> bool {
        self.led_in().is_none() && self.remotes.values().all(|remote| !remote.place.is_listed_process)
    }

    fn is_about_to_change_the_settings(&self) -> bool {
        let other_order =
            self.current().and_then(|it| self.config.expected.other_order_than(&it.payload.spec));
        self.led_in().is_none() && (other_order.is_some() || self.complete_settings().is_some())
    }

    /// Tells the current record to a process whose name another has. If it was replaced, it then knows that it has no vote,
    /// also at a master that has lost its ledger.
    pub fn update_namesake(&mut self, link: LinkId, held: &mut Option<RecordLabel>, out: &mut Outbox) {
        let is_behind = held.as_ref().zip(self.current()).is_some_and(|(held, ours)| {
            held.run == ours.run && held.number < ours.number && ours.is_committed
        });
        if is_behind && let Some(patch) = self.records.patch_to_current(held) {
            self.send(link, ToHolder::Commit(patch), out);
        }
    }

    /// The current record, for the worker on this link.
    pub fn patch_for(&mut self, link: LinkId) -> Option<Arc<Patch>> {
        self.records.patch_to_current(&mut self.remotes.get_mut(&link)?.summary.record)
    }
}
