//! The master decides, and touches no payload. It has two halves:
//!
//! - the [`Council`] agrees with workers and other masters on the job record: the members and the last release;
//! - the [`Director`] runs the job by that record: which epoch the link works towards, and which sender takes which
//!   segments. All that it knows is rebuilt from the nodes' reports.
//!
//! Messages only update what the two know. [`Master::decide`] then acts on it.
//!
//! | modules | their part |
//! |---|---|
//! | `config`, `logbook` | what a master is given, and what it saves |
//! | [`identity`] | which job a command line means, also for `run` and `up` |
//! | `admission`, `requests`, `launch` | what nodes, operators and `reshuffle run` ask of it |
//! | `motions`, `roster` | what is put to a ballot |
//! | `home` | where the job's manifest is |
//! | `change_keeping` | when the change files are read and written |
//! | `epoch_notes` | when a release waits for its note beside the manifest |
//! | `takedown_watch` | when the manifest's takedowns are looked for, and what waits for that |
//! | `advice`, `turned_away` | how it stands, and what an operator can do |
//! | `wish`, `seals` | what an operator asks for; whether a master made a record |
//! | `courier`, `wording` | sending one order to many nodes; text that several parts use |
//! | `standby` | what it answers while another master has etcd's lease |

mod admission;
mod advice;
mod change_keeping;
mod config;
mod council;
mod courier;
mod director;
mod epoch_notes;
mod home;
pub mod identity;
mod launch;
mod logbook;
mod motions;
mod requests;
mod roster;
mod seals;
mod standby;
mod takedown_watch;
mod turned_away;
mod wish;
mod wording;

use std::{collections::BTreeMap, mem, time::Duration};

use bytes::Bytes;
use reshuffle_node::{Action, Exit, LinkId, Machine, Outbox, Time, Vitals, machine::ms};
use reshuffle_plan::{DiskLimit, Epoch, JobSpec, Membership};
use reshuffle_wire::{
    ballot::Standing,
    control::{FromMaster, Order, ToMaster},
    message::{self, DecodeError},
    record::JobRecord,
    status::Indexing,
    version,
};

use self::{
    change_keeping::ChangeKeeping,
    council::{Council, News},
    director::{Director, Movement},
    epoch_notes::EpochNotes,
    home::Home,
    launch::LaunchNotes,
    motions::Purpose,
    requests::Request,
    takedown_watch::TakedownWatch,
    turned_away::TurnedAway,
};
pub use self::{
    change_keeping::Errand,
    config::{Expected, LinkFor, MasterConfig, difference},
    council::Ledger,
    epoch_notes::NotedRelease,
    logbook::{Logbook, Saved},
    seals::Sealer,
    standby::Standby,
    takedown_watch::{Departure, LEASE, Look, LookFailure, needs_readers},
};

/// Deciding takes time in proportion to the workers, and so does the pause before the next time. So its share of a
/// core does not grow with the job, however many reports come.
const DECIDE_EVERY: Duration = ms(2);
const LATER_FOR_EACH_WORKER: Duration = Duration::from_micros(10);
/// With no news it decides this often, or in a large job after so many of those pauses.
const IDLE_TICK: Duration = ms(100);
const IDLE_PAUSES: u32 = 24;
const LONGEST_IDLE_TICK: Duration = ms(1000);
const HEARTBEAT_EVERY: Duration = ms(500);
const YIELD_AFTER: Duration = ms(10_000);

pub struct Master {
    config: MasterConfig,
    council: Council,
    director: Director,
    /// By the operator's link.
    requests: BTreeMap<LinkId, Request>,
    launch: LaunchNotes,
    turned_away: TurnedAway,
    /// What the corpus and the flags come to, once the corpus is indexed.
    settings_to_found: Option<JobSpec>,
    /// Says how far that indexing has come.
    indexing: fn() -> Option<Indexing>,
    home: Home,
    keeping: ChangeKeeping,
    notes: EpochNotes,
    watch: TakedownWatch,
    /// What the ballot under way is for, once it has a proposal.
    proposed: Option<Purpose>,
    /// Some worker has it first in its `--master`.
    is_listed_first: bool,
    /// The record that it started with was made under another version of the protocol, or other credentials.
    began_with_an_upgrade: bool,
    /// What `status` gives as the epoch while the ledger is blank. A restart would not lose it.
    saved_epoch: Option<Epoch>,
    was_leading: bool,
    /// As of the last decision. Every node of another master may ask for it.
    standing: Standing,
    /// A save has failed, so it is silent for good.
    is_deposed: bool,
    has_news: bool,
    decided_at: Time,
    heartbeat_at: Time,
    /// When it last went on after a pause, in which another may have taken over.
    woke_at: Time,
    heard_most_members_at: Time,
    /// Until then another master counts as leading, since it has said so.
    stands_by_until: Time,
    /// Another master has said that it leads since this one last had a worker.
    has_made_way: bool,
}

impl Master {
    /// Starts a master, which may write to `ledger`. `found` is what the ledger held, if anything.
    pub fn new(
        config: MasterConfig,
        found: Option<Saved>,
        ledger: Box<dyn Ledger>,
        now: Time,
    ) -> Result<Self, Exit> {
        let found = found.unwrap_or_default();
        config.check(&found)?;
        let began_with_an_upgrade = found.holder.record().is_some_and(|record| {
            found.logbook.protocol != Some(version::NODES.version) || !config.sealer.could_have_made(record)
        });
        let mut master = Self {
            home: Home::found_in(&found),
            council: Council::new(config.clone(), found.holder, ledger),
            director: Director::new(&config, found.logbook, now),
            config,
            requests: BTreeMap::new(),
            launch: LaunchNotes::default(),
            turned_away: TurnedAway::default(),
            settings_to_found: None,
            indexing: || None,
            keeping: ChangeKeeping::default(),
            notes: EpochNotes::default(),
            watch: TakedownWatch::default(),
            proposed: None,
            is_listed_first: false,
            began_with_an_upgrade,
            saved_epoch: None,
            was_leading: false,
            standing: Standing::default(),
            is_deposed: false,
            has_news: true,
            decided_at: now,
            heartbeat_at: now,
            woke_at: Time::ZERO,
            heard_most_members_at: now,
            stands_by_until: Time::ZERO,
            has_made_way: false,
        };
        for spec in mem::take(&mut master.config.expected.changed) {
            master.council.take_kept_changes(master.config.job.clone(), spec).map_err(Exit::Fatal)?;
        }
        master.saved_epoch = master.director.logbook().found_epoch;
        master.exchange_news(now, &mut Outbox::default());
        master.note_the_home();
        master.standing = master.work_out_standing(now);
        Ok(master)
    }

    /// Gives a master whose etcd is blank the last record that it saw there. The ledger stays blank, so this adds to no
    /// quorum. But the job is not begun again, and an operator can go on from it if the workers have lost theirs too.
    pub fn recall(&mut self, now: Time, record: JobRecord) {
        self.council.recall(record);
        self.note_found_epoch(now);
        self.saved_epoch = self.director.logbook().found_epoch;
        self.exchange_news(now, &mut Outbox::default());
    }

    /// Takes in the changes of the corpus from a record in etcd that the master does not start from. Fails if the job
    /// cannot have them.
    pub fn take_changes_in_etcd(&mut self, record: &JobRecord) -> Result<(), String> {
        self.council.take_changes_in_etcd(record)
    }

    /// Gives it the settings with which to found the job. It uses them only if no holder has a record.
    pub fn offer_settings(&mut self, spec: JobSpec) {
        if self.council.current().is_none() {
            self.director.set_link_for(&spec);
        }
        (self.settings_to_found, self.has_news) = (Some(spec), true);
        self.council.review_changes_again();
    }

    /// Gives it the digest of its corpus, for it to recognize the workers' unnamed job by, and to found none.
    pub fn recognize_by(&mut self, corpus: [u8; 32]) {
        if self.doubts_the_unnamed_job() && self.spec().is_some_and(|it| it.corpus == corpus) {
            (self.config.expected.corpus, self.has_news) = (Some(corpus), true);
        }
    }

    /// Whether it would found the job now, or give an unnamed one its name, if it had the settings.
    pub fn needs_settings(&self) -> bool {
        let would_found = self.council.latest().is_none() && self.hears_all_it_was_given(self.decided_at);
        self.settings_to_found.is_none() && self.may_found() && (would_found || self.doubts_the_unnamed_job())
    }

    /// The job's settings or, while there is no record, those that it would found the job with.
    pub fn spec(&self) -> Option<&JobSpec> {
        self.council.latest().map(|record| &record.payload.spec).or(self.settings_to_found.as_ref())
    }

    /// The members and their disks, once each has said what it has.
    pub fn member_disks(&self) -> Option<(Membership, Vec<DiskLimit>)> {
        self.director.member_disks()
    }

    /// The least that a sender multicasts with.
    pub fn senders_mtu(&self) -> Option<u16> {
        self.director.senders_mtu()
    }

    /// Whether it should leave etcd's lease to another master, which the workers may be able to reach.
    pub fn should_yield(&self, now: Time) -> bool {
        now >= self.heard_most_members_at + YIELD_AFTER && self.requests.is_empty()
    }

    /// Whether silent members may only await their own upgrade or new credentials. The first ballot ends that, since
    /// it needs every member that no operator has removed.
    fn is_upgrade_under_way(&self) -> bool {
        self.began_with_an_upgrade && !self.council.has_accepted()
    }

    fn has_stood_still(&self, now: Time) -> bool {
        now > self.decided_at + self.standing.cadence.silent_after()
    }

    /// Tells each half what has happened in the other.
    fn exchange_news(&mut self, now: Time, out: &mut Outbox) {
        for news in self.council.take_news() {
            match news {
                News::Record { is_from_a_worker } => match self.council.current() {
                    Some(record) => self.director.take_found_record(now, record, is_from_a_worker, out),
                    None => self.director.forget_record(now, self.config.members.clone(), out),
                },
                News::Dismissed(link, Some(line)) => {
                    if let Some(name) = self.director.worker_on(link).cloned() {
                        self.note_turned_away(now, name, &line);
                    }
                    self.director.answer_and_close(now, link, Order::WrongJob(line), out)
                }
                News::Dismissed(link, None) => self.director.hang_up(now, link, out),
            }
        }
        for movement in self.director.take_movements() {
            match movement {
                Movement::WorkerCame { link, name, incarnation, heard_at, info } => {
                    self.council.add_worker(now, link, name, incarnation, *info);
                    self.council.note_heard(heard_at, link);
                    self.keeping.look_again();
                }
                Movement::WorkerLeft(link) => self.council.closed(link),
                Movement::NodeCame { link, term_seen } => {
                    self.keeping.look_again();
                    if !self.council.approach_term(term_seen) {
                        self.director.hang_up(now, link, out);
                    }
                }
            }
        }
        let term = self.council.term();
        self.director.set_term(term);
        self.director.count_control_bytes(self.council.take_control_bytes());
        let is_leading = self.council.is_leading();
        if is_leading && !self.was_leading {
            self.keeping.look_again();
        }
        if let (true, false, Some(own)) =
            (mem::replace(&mut self.was_leading, is_leading), is_leading, self.council.led_in())
        {
            let line =
                format!("a master of term {term} has superseded this one, of term {own}, which stepped down");
            self.director.note(now, line);
        }
    }

    /// Has `status` show how far the corpus is indexed, for as long as the master knows no job.
    pub fn report_indexing_by(&mut self, latest: fn() -> Option<Indexing>) {
        self.indexing = latest;
    }

    fn decide(&mut self, now: Time, out: &mut Outbox) {
        // A master that was itself paused must not blame the silence on everybody else.
        let elapsed = now.saturating_sub(self.decided_at);
        if self.has_stood_still(now) {
            self.director.discount_own_pause(now, elapsed);
            self.woke_at = now;
        }
        self.director.watch_for_silence(now, out);
        self.has_made_way = (self.has_made_way || now < self.stands_by_until) && !self.director.has_workers();
        self.director.measure_the_fill(now);
        let corpus = self.spec().map(|spec| spec.corpus);
        let is_sure_of_the_job = self.has_quorum(now);
        self.director.check_new_nodes(now, corpus, is_sure_of_the_job, out);
        self.exchange_news(now, out);
        self.conclude_ballot(now, out);
        self.council.review(now, self.standing.cadence.silent_after(), &self.director.logbook().masters, out);
        if !self.council.is_leading() && self.may_found() && self.hears_all_it_was_given(now) {
            self.council.forget_unheld_record();
        }
        self.council.review_changes(self.settings_to_found.as_ref());
        self.exchange_news(now, out);
        if !self.has_stood_still(now) {
            self.director.count_silence(now, elapsed, self.could_evict());
            self.director.count_holdups(now, elapsed);
            if self.director.count_breakdowns(now, elapsed, &self.dispensable_broken_members(now)) {
                // Each worker saves its promise for the ballot that follows, and pings its senders or relays.
                self.council.give_up();
            }
        }
        (self.decided_at, self.has_news) = (now, false);
        if self.has_named_record() {
            self.director.set_has_init(false);
        } else if self.council.has_a_ledger_with_the_name() {
            self.director.set_has_init(true);
        }
        self.note_found_epoch(now);
        if self.has_quorum(now) || self.director.hears_most_members(now) && !self.awaits_init() {
            self.heard_most_members_at = now;
        }
        if !self.council.is_proposing() {
            self.proposed = None;
            self.director.note_no_release_proposed();
        }

        let is_heartbeat_due = now >= self.heartbeat_at;
        self.standing = self.work_out_standing(now);
        self.director.announce_standing(self.standing.clone(), out);
        self.council.hold_questions_after(self.last_question_past_takedowns(now));
        self.director.direct_the_job(now, &mut self.council, is_heartbeat_due, out);
        self.has_news |= self.director.take_need_for_another_turn();
        self.watch_for_takedowns(now, out);
        self.advance_ballot(now, out);
        self.note_the_home();
        if is_heartbeat_due || self.has_quorum(now) {
            self.review_obstacle(now);
        }
        self.answer_requests(now, out);
        if is_heartbeat_due {
            self.heartbeat_at = now + HEARTBEAT_EVERY;
            self.director.send_heartbeats(now, self.waiting_for(now), out);
        }
    }

    fn on_peer_message(&mut self, now: Time, link: LinkId, body: &[u8], out: &mut Outbox) {
        match message::decode(body).map(|FromMaster { order, .. }| order) {
            Ok(Order::Ledger(report)) => self.council.take_ledger_report(now, link, *report, out),
            Ok(Order::Vote(vote)) => self.council.take_vote(now, link, vote, out),
            _ => {
                out.close(link);
                self.council.closed(link);
            }
        }
    }

    /// Takes the outcome of a save if there is one, and begins the next.
    fn save(&mut self, now: Time, out: &mut Outbox) {
        while !self.is_deposed {
            if self.council.has_accepted() {
                self.director.note_own_protocol();
            }
            let has_changed = self.director.take_need_to_save();
            self.council.begin_save_if_due(now, self.director.logbook(), has_changed);
            match self.council.finish_save(now, out) {
                Ok(true) => self.has_news = true,
                Ok(false) => break,
                Err(cause) => {
                    self.is_deposed = true;
                    out.actions.push(Action::Exit(Exit::Deposed(cause)));
                }
            }
        }
        if !self.is_deposed && self.council.has_saved_all() {
            self.saved_epoch = self.director.logbook().found_epoch;
        }
    }

    /// A ledger stays blank until a ballot, so the logbook keeps the epoch meanwhile. That is void if all members come
    /// without a record.
    fn note_found_epoch(&mut self, now: Time) {
        let found = self.council.current().map(|record| &record.payload);
        if found.is_some() || self.hears_all_it_was_given(now) {
            let epoch = found.and_then(|it| it.release.as_ref()?.epoch.checked_sub(it.spec.epoch_offset()));
            self.director.set_found_epoch(epoch.filter(|_| !self.council.has_saved_a_record()));
        }
    }

    fn decide_at(&self) -> Time {
        let pause = DECIDE_EVERY.max(LATER_FOR_EACH_WORKER * self.director.roster().members.count());
        self.decided_at
            + if self.has_news { pause } else { (IDLE_PAUSES * pause).clamp(IDLE_TICK, LONGEST_IDLE_TICK) }
    }
}

impl Machine for Master {
    fn receive(&mut self, now: Time, link: LinkId, body: Bytes, out: &mut Outbox) {
        if self.is_deposed {
            return;
        }
        let had_news = mem::replace(&mut self.has_news, true);
        self.council.note_heard(now, link);
        if self.council.is_peer(link) {
            self.on_peer_message(now, link, &body, out);
        } else {
            let is_admitted = self.director.note_heard(now, link);
            match message::decode(&body) {
                Ok(message) if !is_admitted => {
                    let is_a_question = matches!(
                        message,
                        ToMaster::AskStatus | ToMaster::AskStanding | ToMaster::AskLaunch { .. }
                    );
                    self.has_news = had_news || !is_a_question;
                    self.on_first_message(now, link, message, out)
                }
                Ok(ToMaster::Vote(vote)) => self.council.take_vote(now, link, vote, out),
                Ok(ToMaster::CheckRecord { number }) => self.council.take_record_check(link, number),
                Ok(ToMaster::Leaving { term }) => _ = self.council.hear_claimed_term(None, term),
                Ok(message) => {
                    self.has_news = had_news || !self.director.is_mere_heartbeat(link, &message);
                    self.director.on_message(now, link, message, out)
                }
                // A node of another version can read our version from any message.
                Err(DecodeError::OtherVersion(other)) => {
                    self.director.answer_and_close(now, link, Order::WrongJob(other.to_string()), out)
                }
                Err(DecodeError::Malformed(_)) => self.director.hang_up(now, link, out),
            }
        }
        self.exchange_news(now, out);
    }

    fn closed(&mut self, now: Time, link: LinkId, out: &mut Outbox) {
        self.has_news |= self.requests.remove(&link).is_some()
            || self.council.is_peer(link)
            || self.director.has_admitted(link);
        self.council.closed(link);
        self.director.forget(now, link);
        self.exchange_news(now, out);
    }

    fn poll(&mut self, now: Time, out: &mut Outbox) -> Time {
        self.save(now, out);
        if !self.is_deposed && now >= self.decide_at() {
            self.decide(now, out);
            self.director.note_read_wait();
            self.save(now, out);
        }
        self.decide_at().max(now + ms(1))
    }

    fn vitals(&self, now: Time) -> Option<Vitals> {
        Some(Vitals::Leader(Box::new(self.status(now))))
    }
}
