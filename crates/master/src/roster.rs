//! Joining and leaving. A change touches only epochs that are not yet released.
//!
//! Any master makes an operator's change, since it may be just what gives it a quorum. The operator hears of success
//! only when a master that leads has signed the roster off, and a quorum of the workers has saved that. Every later
//! master then hears of it, and no roster from before can outbid it.

use std::{collections::BTreeSet, time::Duration};

use reshuffle_node::{Outbox, Time, names::some_of};
use reshuffle_plan::Membership;
use reshuffle_wire::{
    control::{CONFIRM_WITHIN, JobState, Order, Roster, Term},
    status::EventKind,
};

use super::{
    Master,
    callers::WorkerSlot,
    quorum::{Electorate, Witness},
};

const REMEMBERED_REMOVALS: usize = 1024;
/// Each worker saves these names, and has them twice as it does, within its 256 KiB for bookkeeping.
const REMEMBERED_NAMES_BYTES: usize = 64 << 10;
const AWAIT_THE_ADDED_FOR: Duration = Duration::from_secs(2);

/// A change of the roster that is made, but whose operator has no answer yet.
pub struct PendingChange {
    made_at: Time,
    added: Vec<String>,
    removed: Vec<String>,
    is_forced: bool,
    /// The last term in which it was signed off, and whether that called for a new generation.
    signed_off: Option<(Term, bool)>,
}

impl PendingChange {
    pub fn new(made_at: Time, added: Vec<String>, removed: Vec<String>, is_forced: bool) -> Self {
        Self { made_at, added, removed, is_forced, signed_off: None }
    }

    /// Not if the roster has since been restored from a worker, or changed back.
    fn is_part_of(&self, roster: &Roster) -> bool {
        let is_removed = |name: &String| !roster.members.contains(name) && !roster.evicted.contains(name);
        self.removed.iter().all(is_removed)
            && self.added.iter().all(|name| roster.members.contains(name) || self.removed.contains(name))
    }
}

impl Master {
    /// Changes the roster as an operator asks, or says why not.
    /// Asking for what is already so succeeds, so that a request can be repeated.
    pub(super) fn change_members(
        &mut self,
        now: Time,
        add: &[String],
        remove: &[String],
        force: bool,
        out: &mut Outbox,
    ) -> Result<(), String> {
        if let Some(awaited) = self.awaited_by_launch(now) {
            return Err(format!("the job waits for {awaited}; to go on without them, launch it again"));
        }
        let old = &self.record.state.roster;
        for name in add.iter().chain(remove) {
            Membership::check_name(name).map_err(|error| error.to_string())?;
        }
        let is_known = |name: &String| {
            old.members.contains(name) || old.removed.contains(name) || old.evicted.contains(name)
        };
        if let Some(name) = remove.iter().find(|name| !is_known(name)) {
            return Err(format!("{name} is not a member; `reshuffle status` lists those that are"));
        }
        let mut roster = self.changed_roster(add, remove)?;
        roster.evicted.retain(|name| !remove.contains(name));
        if (&roster.members, &roster.evicted) != (&old.members, &old.evicted) {
            let after = Electorate::of(&JobState { roster: roster.clone(), ..self.record.state.clone() });
            let mut heard = after.required().iter().map(|name| self.hears(now, name));
            let may_come_to_lead = if force { heard.any(|it| it) } else { heard.all(|it| it) };
            if self.is_superseded() && !may_come_to_lead {
                return Err(format!("this master does not lead: {}", self.advice_without_quorum(now)));
            }
            let takes_votes = after.required() != self.electorate.required();
            let may_split =
                takes_votes && after.kept_against_half().is_le() && self.witness() == Witness::Workers;
            if may_split
                && !force
                && !self.hears_quorum(now)
                && let Some(doubt) = self.doubt_about_other_masters(now)
            {
                return Err(format!(
                    "that leaves no majority, and {doubt}, so the job may go on there; once the other masters or \
                     the workers that you remove are stopped, repeat this with --force"
                ));
            }
            // The few that an operator has left are a quorum by themselves. Whoever is added to them would let those
            // who were removed be another. Even the only master cannot tell, since its record may be an old one.
            if self.electorate.kept_against_half().is_le()
                && !after.required().is_subset(self.electorate.required())
                && self.witness() == Witness::Workers
            {
                if self.hears_quorum(now) {
                    // Heartbeats may be old, so the few have yet to show that they are here.
                    if !force && self.record.first_to_save.is_empty() {
                        self.record.first_to_save = self.electorate.required().iter().cloned().collect();
                    }
                } else if force {
                    roster.awaits_generation = true;
                } else {
                    return Err(format!(
                        "the job may have gone on with {}; ask the master that they follow, or bring them here; \
                         or, once they are stopped for good, repeat this with --force",
                        some_of(self.electorate.required().iter())
                    ));
                }
            }
            // Those who were removed still elect nobody without one of the few, and none of those is elsewhere.
            let stays_confirmed = self.record.is_minority_confirmed()
                && (self.hears_quorum(now) || after.required().is_superset(self.electorate.required()));
            if takes_votes {
                self.clear_workers(false);
            }
            self.note_removal(remove);
            self.adopt_roster(now, roster, "an operator", out);
            if stays_confirmed {
                self.record.confirm_minority();
                self.save(out);
            }
            self.withdraw_outdated_proposal();
        }
        if force {
            if !std::mem::take(&mut self.record.first_to_save).is_empty() {
                let roster = &mut self.record.state.roster;
                (roster.version, roster.awaits_generation) = (roster.version + 1, true);
                self.save(out);
            }
            self.go_on_from_the_copy();
            // The word is for masters that are stopped. Those that run must still hear of processes that were replaced.
            if !self.hears_quorum(now) {
                self.void_earlier_votes(now, out);
            }
            self.clear_workers(true);
            self.awaits_standbys &= self.master_ahead(now).is_some();
        }
        Ok(())
    }

    /// The next version of the roster.
    pub(super) fn changed_roster(&self, add: &[String], remove: &[String]) -> Result<Roster, String> {
        let old = &self.record.state.roster;
        let names: BTreeSet<_> =
            old.members.names().iter().chain(add).filter(|name| !remove.contains(name)).collect();
        let members = Membership::new(names).map_err(|error| error.to_string())?;
        let gone = |name: &&String| !members.contains(name);
        let mut removed: Vec<_> =
            old.removed.iter().chain(old.members.names()).filter(gone).cloned().collect();
        forget_the_oldest(&mut removed);
        let is_remembered =
            |name: &&String| self.electorate.voters().contains(*name) || removed.contains(name);
        let evicted = old.evicted.iter().filter(gone).filter(is_remembered).cloned().collect();
        let first_members = old.first_members.as_ref().unwrap_or(&old.members);
        let first_members = self.record.state.release_since_launch().is_none().then(|| first_members.clone());
        Ok(Roster { version: old.version + 1, members, removed, evicted, first_members, ..*old })
    }

    /// Makes the roster later than any that another master has made so far, or makes without leading.
    pub(super) fn sign_off(&self, roster: &mut Roster) {
        (roster.term, roster.sign_offs) = (self.record.term, roster.sign_offs + 1);
    }

    /// Signs the roster off for operators who wait, once this master leads. Even for a change that was so
    /// already: another master may have been asked for the opposite.
    pub(super) fn sign_off_changes(&mut self, now: Time, out: &mut Outbox) {
        if !self.election.is_won() || self.unconfirmed.is_empty() {
            return;
        }
        // A minority, or workers that may have forgotten releases, go on only by the operator's word. Whoever was
        // left behind must not overrule them with more releases.
        let (live, witness) = (self.workers.values().filter(|slot| slot.is_live(now)), self.witness());
        let leaves_some_behind = self.unconfirmed.values().any(|it| it.is_forced || !it.removed.is_empty());
        let rests_on_the_word = self.electorate.leaves_a_few()
            || leaves_some_behind && !self.electorate.is_majority(live.clone(), Witness::Workers);
        let begins_generation = rests_on_the_word
            && self.electorate.is_quorum(live.filter(|slot| slot.rights.is_required), witness);
        let signature = Some((self.record.term, begins_generation));
        if self.unconfirmed.values().all(|change| change.signed_off >= signature) {
            return;
        }
        for change in self.unconfirmed.values_mut() {
            change.signed_off = signature;
        }
        let mut roster = self.record.state.roster.clone();
        self.sign_off(&mut roster);
        roster.awaits_generation |= begins_generation;
        self.record.state.roster = roster;
        self.save(out);
        if begins_generation {
            self.election.call_for_a_round();
        }
    }

    /// A generation overrules every release that this master does not know of, and heartbeats may be old. So it
    /// begins only once those who are left have voted, knowing that it is due. If they have gone on to another master
    /// since, that one has begun it too, and its releases stay the later ones.
    pub(super) fn begin_generation_if_voted(&mut self, now: Time, out: &mut Outbox) {
        if self.record.state.roster.awaits_generation && self.is_upheld_by_the_required(now) {
            self.begin_generation_if_due();
            self.save(out);
        }
    }

    /// The caller has the votes for it, and saves the record.
    pub(super) fn begin_generation_if_due(&mut self) {
        if self.record.state.roster.awaits_generation && self.election.is_won() {
            let mut roster = self.record.state.roster.clone();
            self.sign_off(&mut roster);
            (roster.generation, roster.awaits_generation) = (roster.generation + 1, false);
            self.record.state.roster = roster;
        }
    }

    pub(super) fn adopt_roster(&mut self, now: Time, roster: Roster, by: &str, out: &mut Outbox) {
        let (new, old) =
            (roster.members.clone(), std::mem::replace(&mut self.record.state.roster, roster).members);
        for (verb, these, those) in [("added", &new, &old), ("removed", &old, &new)] {
            let names = these.names().iter().filter(|name| !those.contains(name));
            if names.clone().next().is_some() {
                self.record.note_as(EventKind::Membership, now, format!("{by} {verb} {}", some_of(names)));
            }
        }
        self.update_slots(now);
        self.save(out);
    }

    /// Whether this master leads, and a quorum has saved its roster.
    fn is_roster_safe(&self) -> bool {
        let roster = &self.record.state.roster;
        let digest = roster.digest();
        let savers = self.workers.values().filter(|slot| has_saved(slot, digest));
        self.election.is_won()
            && !roster.awaits_generation
            && self.electorate.is_quorum(savers, self.witness())
    }

    /// Whether this holds for one of the few who are to save the roster first, or nobody is.
    pub(super) fn has_one_of_the_first(&self, counts: impl Fn(&WorkerSlot) -> bool) -> bool {
        let first = &self.record.first_to_save;
        first.is_empty() || first.iter().filter_map(|name| self.workers.get(name)).any(counts)
    }

    /// One is enough, since the few are a quorum only all together.
    pub(super) fn publish_roster_if_saved(&mut self, out: &mut Outbox) {
        if self.record.first_to_save.is_empty() {
            return;
        }
        let digest = self.record.state.roster.digest();
        if self.has_one_of_the_first(|slot| has_saved(slot, digest)) {
            self.record.first_to_save.clear();
            self.save(out);
        }
    }

    /// Whichever master made the removal, since those who were removed may be switched off at any time.
    pub(super) fn confirm_minority(&mut self, out: &mut Outbox) {
        let is_open = !self.electorate.is_whole() && self.electorate.leaves_a_few();
        if is_open && !self.record.is_minority_confirmed() && self.is_roster_safe() {
            self.record.confirm_minority();
            self.save(out);
        }
    }

    /// Answers operators whose changes a quorum has saved, or has had long enough to.
    pub(super) fn confirm_changes(&mut self, now: Time, out: &mut Outbox) {
        if self.unconfirmed.is_empty() {
            return;
        }
        let (roster, is_safe) = (&self.record.state.roster, self.is_roster_safe());
        // A worker that was added back turns its trainers away until it knows.
        let lags =
            |slot: &WorkerSlot| slot.report.as_ref().is_some_and(|it| it.roster_version != roster.version);
        let is_unaware = |name: &String| self.workers.get(name).is_some_and(lags);
        let mut answers = Vec::new();
        for (&link, change) in &self.unconfirmed {
            let is_awaited =
                now < change.made_at + AWAIT_THE_ADDED_FOR && change.added.iter().any(is_unaware);
            if !change.is_part_of(roster) {
                answers.push((link, Some("a later record or change has replaced it".into())));
            } else if is_safe
                && change.signed_off.is_some_and(|(term, _)| term == self.record.term)
                && !is_awaited
            {
                answers.push((link, None));
            } else if now >= change.made_at + CONFIRM_WITHIN && self.hears_quorum(now) {
                answers.push((link, Some("too few workers have saved it".into())));
            } else if now >= change.made_at + CONFIRM_WITHIN {
                answers.push((link, Some(self.advice_without_quorum(now))));
            }
        }
        for (link, failure) in answers {
            self.unconfirmed.remove(&link);
            match failure {
                Some(cause) => self.order(link, Order::Unconfirmed(cause), out),
                None => {
                    // Those that are left need the others no longer, since a quorum knows of their removal.
                    self.clear_workers(true);
                    self.send_status(now, link, out);
                }
            }
        }
    }

    /// Brings the slots in line with the roster.
    pub(super) fn update_slots(&mut self, now: Time) {
        let members = &self.record.state.roster.members;
        for name in members.names() {
            self.workers.entry(name.clone()).or_insert_with(|| WorkerSlot::new(now));
        }
        self.workers.retain(|name, slot| {
            if slot.index.is_none() {
                slot.forgive_silence(now);
            }
            (slot.index, slot.needs) = (members.index_of(name), None);
            slot.index.is_some() || slot.link.is_some()
        });
        // Needs are addressed by place in the roster, so none of the old goal's may be passed on.
        for node in self.nodes.values_mut() {
            node.told.directive = None;
        }
        self.update_electorate();
    }

    /// Brings the electorate in line with the release and the roster.
    pub(super) fn update_electorate(&mut self) {
        self.electorate = Electorate::of(&self.record.state);
        for (name, slot) in &mut self.workers {
            slot.rights = self.electorate.rights(name);
        }
    }
}

/// A worker that is challenged may have come back already, with another disk than the one that it saved on.
fn has_saved(slot: &WorkerSlot, digest: u64) -> bool {
    slot.report.as_ref().is_some_and(|it| it.saved_roster == digest)
        && slot.told.unanswered_challenge.is_none()
}

fn forget_the_oldest(removed: &mut Vec<String>) {
    let mut bytes = 0;
    let fitting = removed.iter().rev().take(REMEMBERED_REMOVALS).take_while(|name| {
        bytes += name.len();
        bytes <= REMEMBERED_NAMES_BYTES
    });
    removed.drain(..removed.len() - fitting.count());
}
