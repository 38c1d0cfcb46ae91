//! A machine: its folder, and a scripted `run` around the real [`HeadLink`].

use std::{
    sync::mpsc::{self, Receiver, Sender},
    time::Duration,
};

use bytes::Bytes;
use reshuffle_node::{LinkId, Machine, Outbox, Time};
use reshuffle_wire::control::LaunchId;

use crate::rendezvous::{
    SILENT_AFTER,
    fit::tests::survey,
    head_link::HeadLink,
    parcel::{Parcel, ParcelId},
    protocol::{Arrival, FromHead, LastLaunch, NodeKind, Preparation, Share, Stage, Start, ToHead},
    tests::{JOB, edition as edition_of},
};

/// As in `session`.
const LEAVES_AFTER_A_FAILURE: Duration = Duration::from_secs(3);
const INDEXES_FOR: Duration = Duration::from_secs(3);
/// Stands for `--launch-timeout`, and outlasts every cut.
const GIVES_UP_AFTER: Duration = Duration::from_secs(70);

#[derive(Default)]
pub struct Host {
    pub last: Option<LastLaunch>,
    pub waited_for: Option<LaunchId>,
    pub rank: Option<u32>,
    pub run: Option<Run>,
    /// When a scheduler runs the line here, unless it runs already.
    pub starts_at: Option<Time>,
    /// The end of its last cut.
    pub healed_at: Time,
    /// When it is switched off for good, if the scheduler has given it up.
    pub retires_at: Option<Time>,
    pub has_succeeded: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Command {
    NotBegun,
    Running,
    Succeeded,
    Failed,
}

pub struct Run {
    pub incarnation: u64,
    pub began_at: Time,
    pub start: Option<Box<Start>>,
    pub command: Command,
    /// When it was last told its part, or its command last began or ended.
    pub changed_at: Time,
    /// The records that it has, or was sent.
    pub records: Vec<ParcelId>,
    pub last_roll: Option<FromHead>,
    /// The share in its folder's note, and the ones that heads have dealt it since.
    pub noted_share: Option<(LaunchId, Share)>,
    pub shares: Vec<(Option<u64>, Option<Share>)>,
    /// Its probe has passed. Half of those that fail do so again.
    pub reads_the_store: bool,
    /// When its indexing ends, and what it then reports.
    prepared: Option<(Time, Stage)>,
    pub link: HeadLink,
    pub out: Outbox,
    reports: Sender<ToHead>,
    news: Receiver<FromHead>,
    heard_at: Time,
    was_refused_at: Time,
}

pub enum Exit {
    Success,
    Failure,
    StartOver,
}

impl Host {
    pub fn is_cut(&self, now: Time) -> bool {
        now < self.healed_at
    }

    pub fn receive(&mut self, now: Time, incarnation: u64, link: LinkId, body: Option<Bytes>) {
        let Some(run) = self.run.as_mut().filter(|it| it.incarnation == incarnation) else { return };
        match body {
            Some(body) => run.link.receive(now, link, body, &mut run.out),
            None => {
                run.was_refused_at = now;
                run.link.closed(now, link, &mut run.out)
            }
        }
    }

    /// Its start, if it is in this launch.
    pub fn part_in(&self, head: u64) -> Option<(&Run, &Start)> {
        self.run.as_ref().and_then(|run| Some((run, run.start.as_deref().filter(|it| it.head == head)?)))
    }

    /// Acts on the head's words, and returns them for the judges.
    pub fn listen(&mut self, now: Time) -> (Vec<FromHead>, Option<Exit>) {
        let Some(run) = &mut self.run else { return (Vec::new(), None) };
        let (words, mut exit) = (Vec::from_iter(run.news.try_iter()), None);
        for word in &words {
            run.heard_at = now;
            match word {
                FromHead::Spare(vigil) => {
                    self.waited_for = vigil.launch.or(self.waited_for);
                    run.report(Stage::Spare);
                }
                FromHead::Record(parcel) => run.records.push(parcel.id()),
                FromHead::Roll(_) => run.last_roll = Some(word.clone()),
                FromHead::Prepare(it) => run.prepare(now, it),
                FromHead::Start(start) => {
                    let bare =
                        LastLaunch::new(start.launch, JOB, start.worker.clone(), start.members.clone());
                    let share = start.share.or(run.noted_share.map(|it| it.1).filter(|_| start.is_late()));
                    let (follows, joining, came_late) =
                        (start.follows.clone(), start.joining, start.is_late());
                    self.last = Some(LastLaunch { follows, joining, came_late, share, ..bare });
                    run.prepared = None;
                    let (has_master, has_sender) =
                        (start.roles.has(NodeKind::Master), start.roles.has(NodeKind::Sender));
                    run.report(Stage::Started { has_master, has_sender });
                    (self.waited_for, run.start, run.changed_at) = (None, Some(start.clone()), now);
                }
                FromHead::Over if run.start.is_none() || run.command == Command::Succeeded => {
                    exit = Some(Exit::Success)
                }
                FromHead::StartOver if run.command == Command::NotBegun => exit = Some(Exit::StartOver),
                FromHead::Over | FromHead::StartOver | FromHead::Abort(_) => exit = Some(Exit::Failure),
                _ => {}
            }
        }
        if let Some((_, stage)) = run.prepared.take_if(|(at, _)| now >= *at) {
            run.tell(ToHead::Edition(edition_of(1)));
            run.report(stage);
        }
        let silence = now - run.heard_at;
        let gives_up = run.start.as_ref().is_some_and(|start| {
            run.command == Command::Failed && silence >= LEAVES_AFTER_A_FAILURE
                || start.needs_the_head && silence >= SILENT_AFTER && run.was_refused_at == now
                || silence >= GIVES_UP_AFTER
        });
        (words, exit.or(gives_up.then_some(Exit::Failure)))
    }
}

impl Run {
    pub fn new(now: Time, arrival: Arrival, record: Option<Parcel>) -> Self {
        let ((reports, new_reports), (pass_on, news)) = (mpsc::channel(), mpsc::channel());
        Self {
            incarnation: arrival.incarnation,
            began_at: now,
            start: None,
            command: Command::NotBegun,
            changed_at: now,
            records: arrival.record.iter().map(|it| it.parcel).collect(),
            last_roll: None,
            noted_share: arrival.last.as_ref().and_then(|it| Some((it.id, it.share?))),
            shares: Vec::new(),
            reads_the_store: arrival.reads_the_store,
            prepared: None,
            link: HeadLink::new(([127, 0, 0, 1], 7399).into(), arrival, record, new_reports, pass_on),
            out: Outbox::default(),
            reports,
            news,
            heard_at: now,
            was_refused_at: Time::ZERO,
        }
    }

    fn prepare(&mut self, now: Time, told: &Preparation) {
        if told.probes && !self.reads_the_store && self.incarnation.is_multiple_of(2) {
            self.reads_the_store = true;
            self.tell(ToHead::HasReadTheStore);
        }
        let prepared = Stage::Prepared {
            job: JOB,
            master_port: Some(7400),
            round: told.round,
            recorded: None,
            predecessor: None,
            recipe: None,
            given_up: Vec::new(),
            survey: None,
        };
        let judges = told.roles.has(NodeKind::Master) || told.roles.has_first_sender();
        self.prepared = None;
        let stage = match told.edition.zip(told.share) {
            _ if !told.roles.reads_the_corpus() => Stage::Ready,
            _ if told.surveys => Stage::Surveyed(Some(survey(0, 0, 1).into())),
            Some((edition, share)) => Stage::Holds(edition, share),
            // Senders that share a corpus take long enough over it for faults to come meanwhile.
            None if judges && !told.senders.is_empty() => {
                self.prepared = Some((now + INDEXES_FOR, prepared));
                Stage::Waiting
            }
            None if judges => prepared,
            None => Stage::Waiting,
        };
        self.report(stage);
    }

    pub fn tell(&self, message: ToHead) {
        self.reports.send(message).expect("the link lives as long");
    }

    fn report(&self, stage: Stage) {
        self.tell(ToHead::Report(stage));
    }

    pub fn set_command(&mut self, now: Time, command: Command) {
        (self.command, self.changed_at) = (command, now);
        if command != Command::Running {
            self.tell(ToHead::Finished);
        }
        self.report(match command {
            Command::NotBegun | Command::Running => Stage::Running,
            Command::Succeeded => Stage::Succeeded,
            Command::Failed => Stage::Failed,
        });
    }
}
