//! Messages on a link that no node has been admitted on: a hello, or a question from an operator or another master.

use std::time::Duration;

use reshuffle_marks::mark;
use reshuffle_node::{LinkId, Outbox, Time};
use reshuffle_plan::Membership;
use reshuffle_wire::{
    control::{Order, RoleInfo, ToMaster},
    record::JobName,
};

use crate::{Master, wish::Wish};

/// A leader asks for the other masters' ledgers several times within this.
const LEADER_ASKS_WITHIN: Duration = Duration::from_secs(2);

impl Master {
    pub(crate) fn on_first_message(&mut self, now: Time, link: LinkId, message: ToMaster, out: &mut Outbox) {
        match message {
            ToMaster::Hello { job, term_seen, name, incarnation, role } => {
                if let Some(answer) = self.objection_to(now, job.as_ref(), &name, &role) {
                    if let (RoleInfo::Worker(_), Order::WrongJob(line)) = (&*role, &answer)
                        && job.as_ref().is_none_or(|job| Some(job) == self.council.job_name())
                    {
                        self.note_turned_away(now, name, line);
                    }
                    return self.director.answer_and_close(now, link, answer, out);
                }
                match *role {
                    // It would refuse every order. But it lives, and will call again.
                    RoleInfo::Worker(_) if !self.council.hear_claimed_term(Some(&name), term_seen) => {
                        mark!("a master hangs up on a worker whose term it has yet to reach");
                        self.director.forgive_silence(now, &name);
                        out.close(link)
                    }
                    RoleInfo::Worker(mut info) => {
                        if self.director.link_of(&name).is_some() {
                            self.council.update_namesake(link, &mut info.holder.record, out);
                        }
                        self.is_listed_first |= info.dialled == 0;
                        self.director.admit_or_challenge(now, link, name, incarnation, info, out)
                    }
                    role => self.director.admit_node(now, link, name, incarnation, (role, term_seen), out),
                }
            }
            ToMaster::ChangeMembers { add, remove, force } => self.take_request(
                now,
                link,
                Wish::Change { add, remove, is_forced: force, is_automatic: false },
                out,
            ),
            ToMaster::LetGo(remove) => {
                let wish = Wish::Change { add: Vec::new(), remove, is_forced: false, is_automatic: true };
                self.take_request(now, link, wish, out)
            }
            ToMaster::TakeIn { joining, returning } => {
                self.take_request(now, link, Wish::TakeIn { joining, returning }, out)
            }
            ToMaster::ChangeCorpus(change) => self.take_request(now, link, Wish::Corpus(change), out),
            ToMaster::Init => self.take_request(now, link, Wish::Init, out),
            ToMaster::AskCorpus { job, name, selection, problem }
                if self.council.objection_to_name(job.as_ref(), None).is_none() =>
            {
                // An idle standby's settings are only those that it would found a job with.
                let spec = self.council.current().map(|record| &record.payload.spec);
                self.director.answer_waiting_sender(now, link, (name, problem), &selection, spec, out)
            }
            ToMaster::AskStatus => self.tell_status(now, link, out),
            ToMaster::AskStanding => {
                self.director.answer_and_close(now, link, Order::Standing(self.standing.clone()), out)
            }
            ToMaster::AskLedger { job, record, listed_at_leader } => {
                if !listed_at_leader.is_empty() {
                    self.stands_by_until = now + LEADER_ASKS_WITHIN;
                    self.director.note_listed_masters(listed_at_leader);
                }
                self.council.report_on_ledger(link, job, record.as_deref(), out)
            }
            ToMaster::Ballot(request) => {
                self.council.serve_peer(link, request, out).unwrap_or_else(|_| out.close(link))
            }
            ToMaster::AskLaunch { launch, worker, joining, has_ended, is_head } => {
                let report = self.report_on_launch(now, launch, worker, joining, has_ended, is_head);
                self.director.answer_and_close(now, link, Order::Launch(Box::new(report)), out)
            }
            ToMaster::ShowDrops { launch, record } => {
                let answer = self.answer_to_drops(now, launch, &record);
                self.director.answer_and_close(now, link, answer, out)
            }
            ToMaster::ExcuseLedgers { launch, masters } => {
                if self.config.launch == Some(launch) {
                    self.council.excuse_ledgers(masters);
                }
                self.director.answer_and_close(now, link, Order::Alive, out)
            }
            ToMaster::VouchForUnsealed { launch } => {
                if self.config.launch == Some(launch) {
                    self.council.expect_unsealed_records();
                }
                self.director.answer_and_close(now, link, Order::Alive, out)
            }
            ToMaster::EndLaunch { launch, when } => {
                if self.config.launch == Some(launch) {
                    self.launch.note_replaced(now, when);
                }
                self.director.answer_and_close(now, link, Order::Alive, out)
            }
            _ => out.close(link),
        }
    }

    /// Whether the worker is a member, is to be one by the launch, or was one before a change that was cut short.
    pub(crate) fn needs(&self, worker: &str) -> bool {
        let mut lists = self.council.latest().into_iter().flat_map(|record| record.open_lists());
        self.director.roster().members.contains(worker)
            || self.council.is_launch_pending() && self.config.members.contains(worker)
            || lists.any(|list| list.contains_key(worker))
    }

    pub(crate) fn note_turned_away(&mut self, now: Time, worker: String, line: &str) {
        if self.needs(&worker) {
            self.turned_away.note(now, worker, line.into());
        }
    }

    /// The answer for a node that cannot be admitted. A node of another job may be right and this master wrong, so it
    /// is not made to exit.
    fn objection_to(
        &mut self,
        now: Time,
        job: Option<&JobName>,
        name: &str,
        role: &RoleInfo,
    ) -> Option<Order> {
        if let Err(error) = Membership::check_name(name) {
            return Some(Order::Refused(error.to_string()));
        }
        let RoleInfo::Worker(info) = role else {
            return self.council.objection_to_name(job, None).map(Order::WrongJob);
        };
        let label = info.holder.record.as_ref();
        (self.council.objection_to_name(job, label))
            .or_else(|| self.council.objection_to_record(now, name, label?))
            .map(Order::WrongJob)
            .or_else(|| self.objection_to_launch(now, name, info))
    }
}
