//! Asking the masters of a launch about it. A worker's credentials are enough for that, and a master's answer,
//! unlike the head's, is backed by credentials that only trusted machines have.

use std::{
    io::{self, ErrorKind},
    net::SocketAddr,
    time::Duration,
};

use reshuffle_plan::JobId;
use reshuffle_shell::{
    operator,
    security::{Security, SecurityError},
};
use reshuffle_wire::{
    control::{EndWhen, JoiningId, LaunchId, Order, ToMaster},
    message::DecodeError,
    status::LaunchReport,
    version::OtherVersion,
};

use super::rendezvous::protocol::LastLaunch;

pub const ASK_WITHIN: Duration = Duration::from_secs(5);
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
}

/// Asks each master about a job's launch.
pub fn call(
    masters: &[SocketAddr],
    launch: (JobId, LaunchId),
    asker: Asker,
    security: &Security,
) -> Vec<Reply> {
    call_within(masters, launch, asker, security, ASK_WITHIN)
}

fn call_within(
    masters: &[SocketAddr],
    (job, launch): (JobId, LaunchId),
    Asker { worker, joining, has_ended }: Asker,
    security: &Security,
    timeout: Duration,
) -> Vec<Reply> {
    let request = ToMaster::AskLaunch { launch, worker, joining, has_ended };
    let masters: Vec<_> = masters.iter().map(SocketAddr::to_string).collect();
    let answers = operator::ask_all(&masters, &request, security, timeout);
    let replies = answers.into_iter().map(|answer| match answer {
        Ok(Order::Launch(report)) if report.launch == launch && report.job.is_none_or(|it| it == job) => {
            Reply::Report(report)
        }
        Ok(Order::Launch(_)) => Reply::Gone,
        Err(error) if error.kind() == ErrorKind::ConnectionRefused => Reply::Gone,
        Err(error) if error.kind() == ErrorKind::WouldBlock => Reply::Mute,
        Err(error) if SecurityError::within(&error).is_some() => Reply::Locked,
        Err(error) => other_version_in(error).map_or(Reply::Unknown, Reply::OtherVersion),
        Ok(_) => Reply::Unknown,
    });
    replies.collect()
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

    /// The reports of those that answer.
    pub fn ask_masters(&self, security: &Security, asker: Asker) -> Vec<LaunchReport> {
        self.call_masters(security, asker).iter().filter_map(Reply::report).cloned().collect()
    }

    /// One reply for each master.
    pub fn call_masters(&self, security: &Security, asker: Asker) -> Vec<Reply> {
        call(&self.masters, (self.job.id, self.id), asker, security)
    }

    /// Likewise, in nobody's name.
    pub fn probe_masters(&self, security: &Security, timeout: Duration) -> Vec<Reply> {
        call_within(&self.masters, (self.job.id, self.id), Asker::default(), security, timeout)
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
        operator::ask_all(&addresses(false), &request, security, ASK_WITHIN);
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
