//! What a machine has heard from the head. Its link has a thread of its own, so that the machine is heard while it indexes.

use std::{
    io::ErrorKind,
    net::{SocketAddr, TcpStream},
    sync::mpsc::{self, Receiver, Sender},
    thread,
    time::{Duration, Instant},
};

use anyhow::Result;
use reshuffle_corpus::{Edition, StorePace};
use reshuffle_node::Time;
use reshuffle_shell::{Network, security::Security};
use reshuffle_wire::control::LaunchId;

use super::{
    SILENT_AFTER, TICK,
    awake::AwakeClock,
    head_link::HeadLink,
    parcel::Parcel,
    protocol::{Arrival, FromHead, Outsiders, Roll, Stage, ToHead},
};

const PROBE_WITHIN: Duration = Duration::from_millis(500);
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
    last_heads_command: Option<Vec<u64>>,
}

impl Attendee {
    /// `record` is the one that the arrival names.
    pub fn start(
        head: SocketAddr,
        arrival: Arrival,
        record: Option<Parcel>,
        security: Security,
    ) -> Result<Self> {
        let ((reports, new_reports), (pass_on, news)) = (mpsc::channel(), mpsc::channel());
        let last_launch = arrival.last.as_ref().map(|last| last.id);
        let mut network = Network::new(security)?;
        let last_heads_command = arrival.last_heads_command.clone();
        let mut link = HeadLink::new(head, arrival, record, new_reports, pass_on.clone());
        reshuffle_threads::spawn(move || {
            // It ends early on credentials that the head does not accept.
            let line = network.run(&mut link).map_or_else(|error| error.to_string(), |exit| exit.to_string());
            _ = pass_on.send(FromHead::Abort(line));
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
            last_heads_command,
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

    pub fn report_shown_drops(&self, launch: LaunchId) {
        _ = self.reports.send(ToHead::HasShownDrops(launch));
    }

    pub fn report_pace(&self, pace: StorePace) {
        _ = self.reports.send(ToHead::Pace(pace));
    }

    pub fn report_having_read_the_store(&self) {
        _ = self.reports.send(ToHead::HasReadTheStore);
    }

    pub fn report_edition(&self, edition: Edition) {
        _ = self.reports.send(ToHead::Edition(edition));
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
        if let FromHead::Spare(vigil) = &news {
            self.last_heads_command = Some(vigil.command.clone());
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

    /// As in [`Arrival`].
    pub fn last_heads_command(&self) -> Option<Vec<u64>> {
        self.last_heads_command.clone()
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
