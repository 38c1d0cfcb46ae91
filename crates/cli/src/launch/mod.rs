//! One machine's part of a launch by `reshuffle run`. [`Launch::run`] has the steps.
//!
//! | module | its part |
//! |---|---|
//! | `flags` | what the user has asked for |
//! | `place` | how many machines the launcher names, and where they meet |
//! | `folder` | where this machine keeps its worker's name and samples |
//! | `rendezvous`, `prepare` | meeting the others, and agreeing on the job, the names and who runs what |
//! | `session` | running the command, and staying for as long as other machines need this one |
//! | `nodes` | starting the nodes, and restarting them |
//! | `keeper` | the command: its signals, its exit code, and that it leaves nothing behind |
//! | `witness` | whether the command has had a signal already |
//! | `operator` | adding machines that join later, and noticing that the job can never finish |
//!
//! What a launch means to the job is in the master's own module of that name.

mod flags;
mod folder;
pub mod keeper;
mod nodes;
mod operator;
mod place;
mod prepare;
mod rendezvous;
mod session;
mod witness;

use std::{
    env,
    net::{IpAddr, Ipv4Addr, Ipv6Addr},
    path::Path,
    time::{Duration, Instant},
};

use anyhow::Result;

pub use self::{flags::LaunchFlags, folder::MachineFolder};
use self::{
    place::Place,
    rendezvous::protocol::{LastLaunch, Stage, Start},
    session::Session,
};
use crate::{corpus::CorpusSpec, host};

const HEAD_ENDS_WITHIN: Duration = Duration::from_secs(3);

/// Writes the page for `--report`, given the master's folder and the page's path.
type WriteReport<'a> = &'a dyn Fn(&Path, &Path) -> Result<()>;

pub struct Launch {
    args: LaunchFlags,
    place: Place,
    folder: MachineFolder,
}

impl Launch {
    pub fn new(args: LaunchFlags) -> Result<Self> {
        host::outlive_warnings()?;
        host::allow_many_files();
        // A mistake in these is better found before the wait for the others.
        args.master_args()?;
        let place = Place::find(&args.place, &args.command, &|name| env::var_os(name))?;
        if let Some(dir) = &args.dir {
            args.corpus.refuse_path_inside("--dir", dir)?;
        }
        let folder = MachineFolder::claim(args.dir.as_deref(), place.rank)?;
        Ok(Self { args, place, folder })
    }

    /// Returns the command's exit code.
    pub fn run(&self, write_report: WriteReport) -> Result<u8> {
        let (mut attendee, head) = self.attend()?;
        let outcome = self.await_start(&mut attendee).and_then(|start| {
            self.folder.begin(&self.record_of(&start))?;
            Session::start(self, &start, &mut attendee)?.run(write_report)
        });
        attendee.leave(
            outcome.as_ref().map_or_else(|error| Stage::Broken(format!("{error:#}")), |_| Stage::Left),
        );
        // The head's last word must reach the others.
        let deadline = Instant::now() + HEAD_ENDS_WITHIN;
        while head.as_ref().is_some_and(|head| !head.is_finished()) && Instant::now() < deadline {
            attendee.next();
        }
        outcome
    }

    /// What the folder keeps for the next launch.
    fn record_of(&self, start: &Start) -> LastLaunch {
        let Start { launch: id, job, worker, members, .. } = start.clone();
        LastLaunch { id, job, worker, members, rank: self.place.rank }
    }

    fn corpus(&self) -> CorpusSpec {
        self.args.selection.of(&self.args.corpus)
    }
}

/// The address that stands for all of this machine's, in the same family.
fn any_address_like(address: IpAddr) -> IpAddr {
    if address.is_ipv4() { Ipv4Addr::UNSPECIFIED.into() } else { Ipv6Addr::UNSPECIFIED.into() }
}
