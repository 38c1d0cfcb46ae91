//! Asking the masters of a launch about it. A worker's credentials are enough for that, and a master's answer,
//! unlike the head's, is backed by credentials that only trusted machines have.

use std::{
    io::ErrorKind,
    net::{SocketAddr, TcpStream},
    time::Duration,
};

use reshuffle_shell::{operator, security::Security};
use reshuffle_wire::{
    control::{Order, ToMaster},
    status::LaunchReport,
};

use super::rendezvous::protocol::LastLaunch;

pub const ASK_WITHIN: Duration = Duration::from_secs(5);
/// Each question costs a master a handshake, and all machines may be asking.
const PAUSE_FOR_EACH_MACHINE: Duration = Duration::from_millis(4);

impl LastLaunch {
    /// The pause between two questions: the one that is `wanted`, or a longer one in a large launch.
    pub fn pause(&self, wanted: Duration) -> Duration {
        wanted.max(PAUSE_FOR_EACH_MACHINE * self.members.count())
    }

    pub fn master_addresses(&self) -> Vec<String> {
        self.masters.iter().map(SocketAddr::to_string).collect()
    }

    /// The reports of those that answer. Another launch may have a master at one of the addresses by now.
    pub fn ask_masters(&self, security: &Security, has_ended: bool) -> Vec<LaunchReport> {
        let request = ToMaster::AskLaunch { launch: self.id, worker: self.worker.clone(), has_ended };
        let answers = operator::ask_all(&self.master_addresses(), &request, security, ASK_WITHIN);
        let ours = answers.into_iter().filter_map(|answer| match answer {
            Order::Launch(report) if (report.job, report.launch) == (self.job.id, self.id) => Some(*report),
            _ => None,
        });
        ours.collect()
    }

    /// Whether each master's machine answers that nothing listens there, or has a master of another launch.
    pub fn are_masters_gone(&self, security: &Security) -> bool {
        let request = ToMaster::AskLaunch { launch: self.id, worker: self.worker.clone(), has_ended: false };
        let is_anothers =
            |answer: &Order| matches!(answer, Order::Launch(report) if report.launch != self.id);
        self.masters.iter().all(|master| match TcpStream::connect_timeout(master, ASK_WITHIN) {
            Ok(_) => operator::ask_all(&[master.to_string()], &request, security, ASK_WITHIN)
                .iter()
                .any(is_anothers),
            Err(error) => error.kind() == ErrorKind::ConnectionRefused,
        })
    }

    /// Has the launch end itself, which takes the operator's credentials.
    pub fn ask_to_end(&self, security: &Security) {
        let request = ToMaster::EndLaunch { launch: self.id };
        operator::ask_all(&self.master_addresses(), &request, security, ASK_WITHIN);
    }
}
