//! A machine's link to the head: it dials again and again, and each time says how things stand.

use std::{
    collections::BTreeMap,
    net::SocketAddr,
    sync::{
        Arc,
        mpsc::{Receiver, Sender, TryRecvError},
    },
    time::Duration,
};

use bytes::Bytes;
use reshuffle_corpus::{Edition, StorePace};
use reshuffle_node::{LinkId, Machine, Outbox, Time};
use reshuffle_wire::{
    access::Role,
    control::LaunchId,
    message::{self, DecodeError},
};

use super::{
    ANOTHER_LAUNCH, HEARTBEAT_EVERY, SILENT_AFTER, TICK,
    parcel::{Lists, Parcel, ParcelId},
    protocol::{Arrival, FromHead, Losses, Outsiders, Roll, Stage, ToHead},
};

const REDIAL_AFTER: Duration = Duration::from_millis(200);
const LONGEST_LINE: usize = 4000;

pub struct HeadLink {
    head: SocketAddr,
    arrival: Arrival,
    /// Those that the arrival names.
    parcels: BTreeMap<ParcelId, Parcel>,
    /// Those of the last roll.
    losses: Arc<Losses>,
    launch: Option<LaunchId>,
    /// If not, a stranger at the head's address counts as silence.
    needs_the_head: bool,
    stage: Stage,
    outsiders: Option<Outsiders>,
    asks_to_leave: Option<bool>,
    has_begun: bool,
    has_finished: bool,
    has_shown_drops_to: Option<LaunchId>,
    has_read_the_store: bool,
    edition: Option<Edition>,
    /// The latest, until it is sent.
    pace: Option<StorePace>,
    new_reports: Receiver<ToHead>,
    pass_on: Sender<FromHead>,
    link: Option<LinkId>,
    /// The last link on which the head answered. It stays open until another has an answer, since the head takes a
    /// machine whose link has closed for one whose `run` has ended.
    answered_link: Option<LinkId>,
    /// When to dial, and to give up the link if there is one.
    deadline: Time,
    heartbeat_at: Time,
}

impl HeadLink {
    /// `record` is the one that the arrival names.
    pub fn new(
        head: SocketAddr,
        mut arrival: Arrival,
        record: Option<Parcel>,
        new_reports: Receiver<ToHead>,
        pass_on: Sender<FromHead>,
    ) -> Self {
        let lists = Lists::take_from(&mut arrival);
        let named = [arrival.lists.zip(lists), arrival.record.as_ref().map(|it| it.parcel).zip(record)];
        Self {
            head,
            arrival,
            parcels: named.into_iter().flatten().collect(),
            losses: Arc::default(),
            launch: None,
            needs_the_head: true,
            stage: Stage::Waiting,
            outsiders: None,
            asks_to_leave: None,
            has_begun: false,
            has_finished: false,
            has_shown_drops_to: None,
            has_read_the_store: false,
            edition: None,
            pace: None,
            new_reports,
            pass_on,
            link: None,
            answered_link: None,
            deadline: Time::ZERO,
            heartbeat_at: Time::ZERO,
        }
    }

    /// Whether this word from another launch's head shows that the machine has missed [`FromHead::StartOver`].
    fn is_to_start_over(&self, word: &FromHead) -> bool {
        let is_of_another =
            *word == FromHead::Stranger || matches!(word, FromHead::Abort(line) if line == ANOTHER_LAUNCH);
        is_of_another && !self.has_begun && !self.arrival.settings.machines.is_fixed()
    }
}

/// Any machine can have a part in the head's lines, and must not steer the others' terminals.
fn printable(line: &str) -> String {
    line.chars().take(LONGEST_LINE).map(|it| if it.is_control() { ' ' } else { it }).collect()
}

impl Machine for HeadLink {
    fn receive(&mut self, now: Time, link: LinkId, body: Bytes, out: &mut Outbox) {
        if self.link != Some(link) {
            return;
        }
        if let Some(silent) = self.answered_link.replace(link).filter(|&it| it != link) {
            out.close(silent);
        }
        let news = match message::decode(&body) {
            Ok(word) if self.is_to_start_over(&word) => FromHead::StartOver,
            Ok(FromHead::Stranger) | Err(DecodeError::OtherVersion(_)) if !self.needs_the_head => {
                out.close(link);
                (self.link, self.answered_link, self.deadline) = (None, None, now + SILENT_AFTER);
                return;
            }
            Ok(FromHead::Stranger) => FromHead::Abort(ANOTHER_LAUNCH.into()),
            Ok(FromHead::Wait(line)) => FromHead::Wait(printable(&line)),
            Ok(FromHead::Abort(line)) => FromHead::Abort(printable(&line)),
            Ok(FromHead::Show(id)) => {
                if let Some(parcel) = self.parcels.get(&id) {
                    out.send(link, &ToHead::Parcel(parcel.clone()));
                }
                FromHead::Alive
            }
            Ok(FromHead::Roll(roll)) => {
                let amended = roll.amendment.as_ref().map(|it| it.apply(&self.losses, &roll.losses).into());
                self.losses = amended.unwrap_or(roll.losses);
                FromHead::Roll(Roll { losses: self.losses.clone(), amendment: None, ..roll })
            }
            Ok(news) => news,
            Err(DecodeError::OtherVersion(other)) => FromHead::Abort(other.to_string()),
            Err(DecodeError::Malformed(_)) => return,
        };
        self.deadline = now + SILENT_AFTER;
        match &news {
            FromHead::Start(start) => {
                (self.launch, self.needs_the_head) = (Some(start.launch), start.needs_the_head);
                (self.has_read_the_store, self.edition) = (false, None);
            }
            // A new head is to deal as this one has.
            FromHead::Prepare(it) if it.is_dismissed => {
                (self.arrival.share, self.arrival.share_port) = (None, None)
            }
            FromHead::Prepare(it) if it.is_dealt => self.arrival.share = it.share,
            FromHead::Spare(vigil) => {
                self.arrival.waited_for = vigil.launch.or(self.arrival.waited_for);
                self.arrival.last_heads_command = Some(vigil.command.clone());
            }
            FromHead::Over | FromHead::StartOver | FromHead::Abort(_) => {
                out.close(link);
                (self.link, self.answered_link, self.deadline) = (None, None, Time::MAX);
            }
            _ => {}
        }
        _ = self.pass_on.send(news);
    }

    fn receive_part(&mut self, now: Time, link: LinkId, _: usize, _: &mut Outbox) {
        if self.link == Some(link) && self.answered_link == Some(link) {
            self.deadline = now + SILENT_AFTER;
            _ = self.pass_on.send(FromHead::Alive);
        }
    }

    fn closed(&mut self, now: Time, link: LinkId, _: &mut Outbox) {
        self.answered_link.take_if(|it| *it == link);
        if self.link == Some(link) {
            (self.link, self.deadline) = (None, now + REDIAL_AFTER);
        }
    }

    fn poll(&mut self, now: Time, out: &mut Outbox) -> Time {
        // The head must see each new stage, so at most one is taken at each turn. Repeats are passed over.
        loop {
            match self.new_reports.try_recv() {
                Ok(ToHead::Report(stage)) if stage == self.stage => continue,
                Ok(ToHead::Report(stage)) => {
                    self.has_begun |= stage == Stage::Running;
                    (self.stage, self.heartbeat_at) = (stage, now);
                }
                Ok(ToHead::Pace(pace)) => {
                    self.pace = Some(pace);
                    continue;
                }
                Ok(ToHead::HasReadTheStore) => (self.has_read_the_store, self.heartbeat_at) = (true, now),
                Ok(ToHead::Edition(edition)) => {
                    if self.edition.replace(edition) != Some(edition) {
                        self.heartbeat_at = now;
                    }
                    continue;
                }
                Ok(ToHead::Finished) => {
                    self.has_finished = true;
                    continue;
                }
                Ok(ToHead::HasShownDrops(launch)) => {
                    (self.has_shown_drops_to, self.heartbeat_at) = (Some(launch), now)
                }
                Ok(ToHead::Outsiders(workers)) => self.outsiders = Some(workers),
                Ok(ToHead::AsksToLeave(asks)) => self.asks_to_leave = Some(asks),
                Err(TryRecvError::Disconnected) => out.fail("this machine has left"),
                Ok(ToHead::Arrive(..) | ToHead::Parcel(_)) | Err(TryRecvError::Empty) => {}
            }
            break;
        }
        if now >= self.deadline {
            let link = out.dial(Role::Worker, &self.head.to_string());
            if let Some(unanswered) = self.link.replace(link).filter(|&it| Some(it) != self.answered_link) {
                out.close(unanswered);
            }
            out.send(link, &ToHead::Arrive(Box::new(self.arrival.clone()), self.launch));
            (self.deadline, self.heartbeat_at) = (now + SILENT_AFTER, now);
        }
        if let Some(link) = self.link.filter(|_| now >= self.heartbeat_at) {
            if let Some(workers) = &self.outsiders {
                out.send(link, &ToHead::Outsiders(workers.clone()));
            }
            if let Some(asks) = self.asks_to_leave {
                out.send(link, &ToHead::AsksToLeave(asks));
            }
            if self.has_finished {
                out.send(link, &ToHead::Finished);
            }
            if let Some(launch) = self.has_shown_drops_to {
                out.send(link, &ToHead::HasShownDrops(launch));
            }
            if self.has_read_the_store {
                out.send(link, &ToHead::HasReadTheStore);
            }
            if let Some(edition) = self.edition {
                out.send(link, &ToHead::Edition(edition));
            }
            if let Some(pace) = self.pace.take() {
                out.send(link, &ToHead::Pace(pace));
            }
            out.send(link, &ToHead::Report(self.stage.clone()));
            self.heartbeat_at = now + HEARTBEAT_EVERY;
        }
        now + TICK
    }
}
