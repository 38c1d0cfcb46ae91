//! Giving a worker its slot. If another process holds the name, it decides whether the newcomer is a
//! restart or a mistake.

use std::time::Duration;

use reshuffle_node::{LinkId, Outbox, Time, machine::ms};
use reshuffle_wire::{
    control::{Order, WorkerInfo},
    frame::Incarnation,
    status::EventKind,
};

use super::{
    Director, Movement,
    callers::{Applicant, Caller, Told, WorkerSlot},
};
use crate::{council::MOST_MASTERS, wording::clipped};

/// Several times as long as a worker takes to try again.
const CONTESTED_FOR: Duration = ms(3000);
/// Time enough for a supervisor to restart a worker.
const NAME_IS_KEPT_FOR: Duration = ms(10_000);
pub const CONTESTED: &str =
    "a second process, whose disk has served this job, claims this name; stop the wrong one";

impl Director {
    /// Admits the worker, unless another process holds its name: then that one is asked to show that it lives.
    ///
    /// A holder that was once turned away has only stood in, so it makes way for one that has served the job. So
    /// does any holder for the folder that the name is [kept for](WorkerSlot::kept_for).
    pub fn admit_or_challenge(
        &mut self,
        now: Time,
        link: LinkId,
        name: String,
        incarnation: Incarnation,
        info: WorkerInfo,
        out: &mut Outbox,
    ) {
        let mut applicant = Applicant { name, incarnation, info, heard_at: now };
        let Some(slot) = self.workers.get(&applicant.name) else {
            return self.admit(now, link, applicant, out);
        };
        let is_holder = slot.incarnation == Some(applicant.incarnation)
            && slot.folder_secret == Some(applicant.info.folder_secret);
        let comes_back = slot.kept_for.is_some_and(|(secret, _)| secret == applicant.info.folder_secret)
            || applicant.info.holder.record.is_some()
                && !applicant.info.was_turned_away
                && slot.was_turned_away;
        if is_holder || comes_back || slot.link.is_none() {
            return self.admit(now, link, applicant, out);
        }
        self.limit_course(&mut applicant.info);
        self.challenge(&applicant.name, link, out);
        self.callers.insert(link, Caller::Challenger);
        self.challengers.insert(link, applicant);
        self.on_challenger_message(now, link);
    }

    /// For a caller that has no member's slot. To forget a course only wastes what was sent for it.
    fn limit_course(&self, info: &mut WorkerInfo) {
        let Some(checkpoint) = info.course.jump.as_mut().and_then(|it| it.checkpoint.as_mut()) else {
            return;
        };
        match self.guests_copy_of(checkpoint) {
            Some(copy) => *checkpoint = copy,
            None => info.course = Default::default(),
        }
    }

    /// Asks the process that has the name to show that it lives.
    fn challenge(&mut self, name: &str, challenger: LinkId, out: &mut Outbox) {
        let Some(slot) = self.workers.get_mut(name) else { return };
        let Some(holder) = slot.link else { return };
        slot.told.unanswered_challenge = Some(challenger);
        self.order(holder, Order::Ping { number: challenger.0 }, out);
    }

    /// A process that waits to take the place of a silent one shows that the machine is there.
    pub(super) fn on_challenger_message(&mut self, now: Time, link: LinkId) {
        let Some(applicant) = self.challengers.get_mut(&link) else { return };
        applicant.heard_at = now;
        if let Some(slot) = self.workers.get_mut(&applicant.name) {
            slot.forgive_silence(now);
        }
    }

    fn admit(&mut self, now: Time, link: LinkId, applicant: Applicant, out: &mut Outbox) {
        let Applicant { name, incarnation, mut info, heard_at } = applicant;
        let is_member = self.workers.get(&name).is_some_and(|slot| slot.index.is_some());
        if !is_member {
            self.limit_course(&mut info);
        }
        let WorkerInfo { folder_secret, disk, was_turned_away, .. } = info;
        // Members are missed only from now on at a master that no worker has been with, such as a standby.
        if !self.has_workers() {
            for slot in self.workers.values_mut().filter(|slot| slot.incarnation.is_none()) {
                slot.heard_at = now;
            }
        }
        // Commands dial these, so a guest may not replace them.
        if info.masters.len() > 1 && (is_member || self.log.masters.is_empty()) {
            self.log.masters = info.masters.iter().take(MOST_MASTERS).cloned().map(clipped).collect();
            self.log.masters.sort_unstable();
        }
        // All workers have one key, so a newcomer may be an impostor that is quicker than a restart.
        if let Some(slot) = self.workers.get_mut(&name).filter(|_| self.has_credentials) {
            let until = slot.heard_at + NAME_IS_KEPT_FOR.min(self.eviction.after);
            let last = slot.folder_secret.filter(|_| slot.link.is_none()).map(|secret| (secret, until));
            slot.kept_for = slot.kept_for.or(last).filter(|(secret, _)| *secret != folder_secret);
        }
        if let Some(old) = self.workers.get(&name).and_then(|slot| slot.link) {
            self.hang_up(now, old, out);
        }
        let slot = self.workers.entry(name.clone()).or_insert_with(|| WorkerSlot::new(now));
        if slot.incarnation.replace(incarnation).is_some_and(|old| old != incarnation) {
            self.log.note_as(&self.state, EventKind::Recovery, now, format!("worker {name} restarted"));
        }
        (slot.link, slot.disk, slot.heard_at) = (Some(link), disk, heard_at);
        (slot.folder_secret, slot.contested_until) = (Some(folder_secret), Time::ZERO);
        (slot.told, slot.was_turned_away, slot.course) =
            (Told::nothing(now), was_turned_away, Some(info.course.clone()));
        slot.is_heir = info.is_heir;
        slot.forgive_silence(now);
        let rivals = self.challengers.iter().filter(|(_, it)| it.name == name);
        for rival in rivals.map(|(&rival, _)| rival).collect::<Vec<_>>() {
            self.challenge(&name, rival, out);
        }
        self.callers.insert(link, Caller::Worker(name.clone()));
        self.movements.push(Movement::WorkerCame { link, name, incarnation, heard_at, info: Box::new(info) });
    }

    /// Refuses the second of two processes with one name.
    /// The first has answered since the second came. Heartbeats would not prove that it lives, as a dead
    /// process's can arrive late.
    ///
    /// One that has served the job, or that a launch has given the name, may be the real one, so it is not made to exit.
    pub(super) fn refuse_challenger(&mut self, now: Time, link: LinkId, name: &str, out: &mut Outbox) {
        let Some(applicant) = self.challengers.get(&link) else { return };
        let Some(slot) = self.workers.get_mut(name).filter(|_| applicant.name == name) else { return };
        if applicant.info.holder.record.is_none() && applicant.info.launch.is_none() {
            let line = format!("a worker named {name} is already running; give this one another --name");
            return self.answer_and_close(now, link, Order::Refused(line), out);
        }
        if std::mem::replace(&mut slot.contested_until, now + CONTESTED_FOR) <= now {
            self.log.note(&self.state, now, format!("worker {name}: {CONTESTED}"));
        }
        let line = format!("another process has the name {name} there; stop the wrong one");
        self.order(link, Order::NameIsTaken, out);
        self.answer_and_close(now, link, Order::WrongJob(line), out);
    }

    /// Admits challengers whose namesake is gone or has fallen silent.
    pub(super) fn admit_challengers(&mut self, now: Time, out: &mut Outbox) {
        for link in Vec::from_iter(self.challengers.keys().copied()) {
            let Some(applicant) = self.challengers.get(&link) else { continue };
            let holder = self.workers.get(&applicant.name).filter(|slot| slot.link.is_some());
            if holder.is_none_or(|holder| holder.is_gone(now))
                && let Some(applicant) = self.challengers.remove(&link)
            {
                self.admit(now, link, applicant, out);
            }
        }
    }
}
