//! A machine's link to the head. It has a thread of its own, so that the machine is heard while it indexes.

use std::{
    io::ErrorKind,
    net::{SocketAddr, TcpStream},
    sync::mpsc::{self, Receiver, Sender, TryRecvError},
    thread,
    time::{Duration, Instant},
};

use anyhow::Result;
use bytes::Bytes;
use reshuffle_corpus::StorePace;
use reshuffle_node::{LinkId, Machine, Outbox, Time};
use reshuffle_shell::{Network, security::Security};
use reshuffle_wire::{
    access::Role,
    control::LaunchId,
    message::{self, DecodeError},
};

use super::{
    ANOTHER_LAUNCH, HEARTBEAT_EVERY, SILENT_AFTER, TICK,
    awake::AwakeClock,
    protocol::{Arrival, FromHead, Outsiders, Roll, Stage, ToHead},
};

const REDIAL_AFTER: Duration = Duration::from_millis(200);
const PROBE_WITHIN: Duration = Duration::from_millis(500);
const LONGEST_LINE: usize = 4000;
const LAST_REPORT_WITHIN: Duration = Duration::from_secs(1);

pub struct Attendee {
    head: SocketAddr,
    probed_at: Instant,
    reports: Sender<ToHead>,
    news: Receiver<FromHead>,
    began_at: Instant,
    clock: AwakeClock,
    /// By that clock.
    heard_at: Time,
    looked_at: Time,
    roll: Roll,
    is_dismissed: bool,
    ends_everywhere: bool,
    is_to_start_over: bool,
    last_launch: Option<LaunchId>,
    may_be_early: bool,
}

impl Attendee {
    pub fn start(head: SocketAddr, arrival: Arrival, security: Security) -> Result<Self> {
        let ((reports, new_reports), (pass_on, news)) = (mpsc::channel(), mpsc::channel());
        let last_launch = arrival.last.as_ref().map(|last| last.id);
        let mut network = Network::new(security)?;
        let mut link = HeadLink {
            head,
            arrival,
            launch: None,
            needs_the_head: true,
            stage: Stage::Waiting,
            outsiders: None,
            asks_to_leave: None,
            has_finished: false,
            pace: None,
            new_reports,
            pass_on,
            link: None,
            answered_link: None,
            deadline: Time::ZERO,
            heartbeat_at: Time::ZERO,
        };
        reshuffle_threads::spawn(move || {
            // It ends early on credentials that the head does not accept.
            let line = network.run(&mut link).map_or_else(|error| error.to_string(), |exit| exit.to_string());
            _ = link.pass_on.send(FromHead::Abort(line));
        });
        Ok(Self {
            head,
            probed_at: Instant::now(),
            reports,
            news,
            began_at: Instant::now(),
            clock: AwakeClock::default(),
            heard_at: Time::ZERO,
            looked_at: Time::ZERO,
            roll: Roll::default(),
            is_dismissed: false,
            ends_everywhere: false,
            is_to_start_over: false,
            last_launch,
            may_be_early: false,
        })
    }

    pub fn head(&self) -> SocketAddr {
        self.head
    }

    /// The time by a clock that stands still while this process does.
    pub fn now(&self) -> Time {
        self.looked_at
    }

    pub fn report(&self, stage: Stage) {
        _ = self.reports.send(ToHead::Report(stage));
    }

    pub fn report_finished(&self) {
        _ = self.reports.send(ToHead::Finished);
    }

    pub fn report_pace(&self, pace: StorePace) {
        _ = self.reports.send(ToHead::Pace(pace));
    }

    /// Only for the head's own machine.
    pub fn report_outsiders(&self, workers: Outsiders) {
        _ = self.reports.send(ToHead::Outsiders(workers));
    }

    /// Only for a head that lets machines leave.
    pub fn set_asks_to_leave(&self, asks: bool) {
        _ = self.reports.send(ToHead::AsksToLeave(asks));
    }

    /// Waits a moment for the head's next word.
    pub fn next(&mut self) -> Option<FromHead> {
        self.looked_at = self.clock.read(self.began_at.elapsed());
        let mut news = self.news.try_recv().inspect_err(|_| thread::sleep(TICK)).ok()?;
        self.heard_at = self.looked_at;
        if news == FromHead::StartOver {
            self.is_to_start_over = true;
            news = FromHead::Abort("a machine was lost as the launch began".into());
        }
        if let FromHead::Roll(roll) = &news {
            self.roll.clone_from(roll);
        }
        if let FromHead::Start(start) = &news {
            let is_back = start.began_with_replace && self.last_launch == Some(start.launch);
            self.may_be_early = start.is_late() && !is_back;
        }
        self.is_dismissed |= matches!(news, FromHead::Over | FromHead::Abort(_));
        self.ends_everywhere |= news == FromHead::EndsEverywhere;
        Some(news)
    }

    /// The latest. The head sends each only once, and perhaps before the nodes have started.
    pub fn roll(&self) -> &Roll {
        &self.roll
    }

    /// Whether the head has said its last word.
    pub fn is_dismissed(&self) -> bool {
        self.is_dismissed
    }

    /// Whether it is known that no machine can go on with the launch.
    pub fn ends_everywhere(&self) -> bool {
        self.ends_everywhere
    }

    /// Whether the last word was [`FromHead::StartOver`], which `next` gives as an abort.
    pub fn is_to_start_over(&self) -> bool {
        self.is_to_start_over
    }

    /// Whether the head has given this machine a place in a launch that had started, while its line may be meant for the
    /// next. One that is back with the line and the folder that it had is not.
    pub fn may_be_early(&self) -> bool {
        self.may_be_early
    }

    /// Reports a last stage, and gives the head a moment to hear of it.
    pub fn leave(&mut self, stage: Stage) {
        self.report(stage);
        let deadline = Instant::now() + LAST_REPORT_WITHIN;
        while !self.is_dismissed && Instant::now() < deadline {
            self.next();
        }
    }

    /// For a launch that needs its head: whether that machine answers that nothing listens there, which shows that
    /// its `run` has ended. It is asked only now and then, and only while it is silent.
    pub fn is_head_gone(&mut self) -> bool {
        if self.silence() < SILENT_AFTER || self.probed_at.elapsed() < SILENT_AFTER {
            return false;
        }
        self.probed_at = Instant::now();
        let is_gone = TcpStream::connect_timeout(&self.head, PROBE_WITHIN)
            .is_err_and(|error| error.kind() == ErrorKind::ConnectionRefused);
        self.ends_everywhere |= is_gone;
        is_gone
    }

    /// For how long the head has said nothing while this machine listened.
    pub fn silence(&self) -> Duration {
        self.looked_at - self.heard_at
    }
}

struct HeadLink {
    head: SocketAddr,
    arrival: Arrival,
    launch: Option<LaunchId>,
    /// If not, a stranger at the head's address counts as silence.
    needs_the_head: bool,
    stage: Stage,
    outsiders: Option<Outsiders>,
    asks_to_leave: Option<bool>,
    has_finished: bool,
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
            Ok(FromHead::Stranger) | Err(DecodeError::OtherVersion(_)) if !self.needs_the_head => {
                out.close(link);
                (self.link, self.answered_link, self.deadline) = (None, None, now + SILENT_AFTER);
                return;
            }
            Ok(FromHead::Stranger) => FromHead::Abort(ANOTHER_LAUNCH.into()),
            Ok(FromHead::Wait(line)) => FromHead::Wait(printable(&line)),
            Ok(FromHead::Abort(line)) => FromHead::Abort(printable(&line)),
            Ok(news) => news,
            Err(DecodeError::OtherVersion(other)) => FromHead::Abort(other.to_string()),
            Err(DecodeError::Malformed(_)) => return,
        };
        self.deadline = now + SILENT_AFTER;
        match &news {
            FromHead::Start(start) => {
                (self.launch, self.needs_the_head) = (Some(start.launch), start.needs_the_head)
            }
            FromHead::Spare(launch @ Some(_)) => self.arrival.waited_for = *launch,
            FromHead::Over | FromHead::StartOver | FromHead::Abort(_) => {
                out.close(link);
                (self.link, self.answered_link, self.deadline) = (None, None, Time::MAX);
            }
            _ => {}
        }
        _ = self.pass_on.send(news);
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
                Ok(ToHead::Report(stage)) => (self.stage, self.heartbeat_at) = (stage, now),
                Ok(ToHead::Pace(pace)) => {
                    self.pace = Some(pace);
                    continue;
                }
                Ok(ToHead::Finished) => {
                    self.has_finished = true;
                    continue;
                }
                Ok(ToHead::Outsiders(workers)) => self.outsiders = Some(workers),
                Ok(ToHead::AsksToLeave(asks)) => self.asks_to_leave = Some(asks),
                Err(TryRecvError::Disconnected) => out.fail("this machine has left"),
                Ok(ToHead::Arrive(..)) | Err(TryRecvError::Empty) => {}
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
            if let Some(pace) = self.pace.take() {
                out.send(link, &ToHead::Pace(pace));
            }
            out.send(link, &ToHead::Report(self.stage.clone()));
            self.heartbeat_at = now + HEARTBEAT_EVERY;
        }
        now + TICK
    }
}
