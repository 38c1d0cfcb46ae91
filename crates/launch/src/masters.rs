//! Asking the masters of a launch about it. A worker's credentials are enough for that, and a master's answer,
//! unlike the head's, is backed by credentials that only trusted machines have.

use std::{
    io::{self, ErrorKind},
    net::SocketAddr,
    sync::mpsc,
    time::{Duration, Instant},
};

use reshuffle_plan::JobId;
use reshuffle_shell::{
    operator,
    security::{Security, SecurityError},
};
use reshuffle_wire::{
    control::{EndWhen, JoiningId, LaunchId, Order, ToMaster},
    message::DecodeError,
    patch::Patch,
    record::JobRecord,
    status::LaunchReport,
    version::OtherVersion,
};

use super::{keeper::Signals, rendezvous::protocol::LastLaunch};

pub const ASK_WITHIN: Duration = Duration::from_secs(5);
/// How long the other masters are given once the one that matters has answered. One of them may be lost.
const OTHERS_ANSWER_WITHIN: Duration = Duration::from_millis(300);
/// Each question costs a master a handshake, and all machines may be asking.
const PAUSE_FOR_EACH_MACHINE: Duration = Duration::from_millis(4);

/// What comes of a call to the address of one of a launch's masters.
pub enum Reply {
    Report(Box<LaunchReport>),
    /// The call is taken and not answered, as by a master that is paused or slow.
    Mute,
    /// The machine answers that nothing listens there, or has a master of another launch.
    Gone,
    /// What listens there has other credentials. It may be of any job.
    Locked,
    /// What listens there has these credentials and another version, so it can be neither asked nor stopped.
    OtherVersion(OtherVersion),
    Unknown,
}

impl Reply {
    pub fn shows_life(&self) -> bool {
        matches!(self, Self::Report(_) | Self::Mute)
    }

    pub fn report(&self) -> Option<&LaunchReport> {
        if let Self::Report(report) = self { Some(report) } else { None }
    }

    pub fn other_version(&self) -> Option<OtherVersion> {
        if let Self::OtherVersion(other) = self { Some(*other) } else { None }
    }
}

/// What the `run` of a worker's machine tells the masters as it asks.
#[derive(Default)]
pub struct Asker {
    pub worker: String,
    pub joining: Option<JoiningId>,
    pub has_ended: bool,
    pub is_head: bool,
}

/// Asks each master about a job's launch.
pub fn call(
    masters: &[SocketAddr],
    launch: (JobId, LaunchId),
    asker: Asker,
    security: &Security,
) -> Vec<Reply> {
    call_within(masters, launch, asker, security, ASK_WITHIN, |_| false)
}

/// Stops waiting soon after a report that `is_enough`.
fn call_within(
    masters: &[SocketAddr],
    (job, launch): (JobId, LaunchId),
    Asker { worker, joining, has_ended, is_head }: Asker,
    security: &Security,
    timeout: Duration,
    is_enough: impl Fn(&LaunchReport) -> bool,
) -> Vec<Reply> {
    let request = ToMaster::AskLaunch { launch, worker, joining, has_ended, is_head };
    let masters: Vec<_> = masters.iter().map(SocketAddr::to_string).collect();
    let is_ours = |report: &LaunchReport| report.launch == launch && report.job.is_none_or(|it| it == job);
    let ends_the_wait = |order: &Order| matches!(order, Order::Launch(it) if is_ours(it) && is_enough(it));
    let answers = ask_until(&masters, &request, security, timeout, ends_the_wait);
    let replies = answers.into_iter().map(|answer| match answer {
        Ok(Order::Launch(report)) if is_ours(&report) => Reply::Report(report),
        Ok(Order::Launch(_)) => Reply::Gone,
        Err(error) if error.kind() == ErrorKind::ConnectionRefused => Reply::Gone,
        Err(error) if error.kind() == ErrorKind::WouldBlock => Reply::Mute,
        Err(error) if SecurityError::within(&error).is_some() => Reply::Locked,
        Err(error) => other_version_in(error).map_or(Reply::Unknown, Reply::OtherVersion),
        Ok(_) => Reply::Unknown,
    });
    replies.collect()
}

/// As [`operator::ask_all`], but a master that has not answered soon after an answer that `ends_the_wait` counts as
/// timed out. Its question goes on in the background.
fn ask_until(
    masters: &[String],
    request: &ToMaster,
    security: &Security,
    timeout: Duration,
    ends_the_wait: impl Fn(&Order) -> bool,
) -> Vec<io::Result<Order>> {
    let (send, arrivals) = mpsc::channel();
    for (number, master) in masters.iter().cloned().enumerate() {
        let (send, request, security) = (send.clone(), request.clone(), security.clone());
        let ask = move || _ = send.send((number, operator::ask_all(&[master], &request, &security, timeout)));
        Signals::kept_from_threads(|| reshuffle_threads::spawn(ask));
    }
    drop(send);
    let mut answers = Vec::from_iter(masters.iter().map(|_| Err(ErrorKind::TimedOut.into())));
    let mut deadline: Option<Instant> = None;
    while let Some((number, mut answer)) = match deadline {
        Some(at) => arrivals.recv_timeout(at.saturating_duration_since(Instant::now())).ok(),
        None => arrivals.recv().ok(),
    } {
        answers[number] = answer.remove(0);
        if answers[number].as_ref().is_ok_and(&ends_the_wait) {
            deadline.get_or_insert(Instant::now() + OTHERS_ANSWER_WITHIN);
        }
    }
    answers
}

/// Shows a record of an earlier launch to this one's masters. Returns what to wait for, until the job has its drops.
pub fn show_drops(
    masters: &[SocketAddr],
    launch: LaunchId,
    record: &JobRecord,
    security: &Security,
) -> anyhow::Result<Option<String>> {
    let request = ToMaster::ShowDrops { launch, record: Patch::between(None, record).into() };
    let masters = Vec::from_iter(masters.iter().map(SocketAddr::to_string));
    let answers = ask_until(&masters, &request, security, ASK_WITHIN, |it| *it == Order::Alive);
    let is_final = |it: &Order| (*it == Order::Alive, matches!(it, Order::Refused(_)));
    let awaited = match answers.into_iter().flatten().max_by_key(is_final) {
        Some(Order::Alive) => return Ok(None),
        Some(Order::Refused(line)) => anyhow::bail!(line),
        Some(Order::Unconfirmed(awaited)) => awaited,
        _ => format!("a master to answer, at {}", masters.join(",")),
    };
    Ok(Some(format!("the job to take this machine's drops; it waits for {awaited}")))
}

fn other_version_in(error: io::Error) -> Option<OtherVersion> {
    if let Ok(DecodeError::OtherVersion(other)) = error.downcast() { Some(other) } else { None }
}

/// The pause between two questions: the one that is `wanted`, or a longer one in a large launch.
pub fn pause_among(machines: u32, wanted: Duration) -> Duration {
    wanted.max(PAUSE_FOR_EACH_MACHINE * machines)
}

impl LastLaunch {
    pub fn pause(&self, wanted: Duration) -> Duration {
        pause_among(self.members.count(), wanted)
    }

    pub fn master_addresses(&self) -> Vec<String> {
        self.masters.iter().map(SocketAddr::to_string).collect()
    }

    /// This machine, with nothing to tell.
    pub fn asker(&self) -> Asker {
        Asker { worker: self.worker.clone(), ..Asker::default() }
    }

    /// The reports of the masters that answer, as in [`Self::call_until_led`].
    pub fn ask_masters(&self, security: &Security, asker: Asker) -> Vec<LaunchReport> {
        self.call_until_led(security, asker).iter().filter_map(Reply::report).cloned().collect()
    }

    /// One reply for each master.
    pub fn call_masters(&self, security: &Security, asker: Asker) -> Vec<Reply> {
        call(&self.masters, (self.job.id, self.id), asker, security)
    }

    /// One reply for each master, without a long wait for the others once the leader has answered.
    pub fn call_until_led(&self, security: &Security, asker: Asker) -> Vec<Reply> {
        call_within(&self.masters, (self.job.id, self.id), asker, security, ASK_WITHIN, |report| report.leads)
    }

    /// One reply for each master, to a question in nobody's name.
    pub fn probe_masters(&self, security: &Security, timeout: Duration) -> Vec<Reply> {
        call_within(&self.masters, (self.job.id, self.id), Asker::default(), security, timeout, |_| false)
    }

    /// Tells the others that the masters with these numbers are gone for good, which takes the operator's credentials.
    pub fn excuse_masters(&self, security: &Security, lost: &[usize]) {
        let addresses = |is_lost: bool| {
            let numbered = self.master_addresses().into_iter().enumerate();
            numbered
                .filter(|(number, _)| lost.contains(number) == is_lost)
                .map(|(_, it)| it)
                .collect::<Vec<_>>()
        };
        let request = ToMaster::ExcuseLedgers { launch: self.id, masters: addresses(true) };
        ask_until(&addresses(false), &request, security, ASK_WITHIN, |_| true);
    }

    /// Lets the masters believe records that have no seal, which takes the operator's credentials.
    pub fn vouch_for_unsealed(&self, security: &Security) {
        let request = ToMaster::VouchForUnsealed { launch: self.id };
        ask_until(&self.master_addresses(), &request, security, ASK_WITHIN, |_| true);
    }

    /// Has the launch end itself, which takes the operator's credentials. Says so if its version keeps it from obeying.
    pub fn ask_to_end(&self, security: &Security) -> Option<OtherVersion> {
        self.ask_to_end_if(security, EndWhen::Now)
    }

    pub fn ask_to_end_if(&self, security: &Security, when: EndWhen) -> Option<OtherVersion> {
        let request = ToMaster::EndLaunch { launch: self.id, when };
        let answers = operator::ask_all(&self.master_addresses(), &request, security, ASK_WITHIN);
        answers.into_iter().find_map(|answer| other_version_in(answer.err()?))
    }
}
