//! What the machines of a launch say to its head, and it to them. As on every link, each side sends how things
//! stand, so a link that breaks is simply made again.

use std::{
    collections::BTreeSet,
    net::{IpAddr, SocketAddr},
};

use reshuffle_plan::{DiskLimit, JobId, Membership, SchemeKind};
use reshuffle_wire::{
    access::Role,
    control::LaunchId,
    message::{DecodeError, Message, read_control, write_control},
};
use serde::{Deserialize, Serialize};

use crate::place::{JobMarks, MachineCount};

#[derive(Serialize, Deserialize)]
pub enum ToHead {
    /// The first message on a link, with the launch that the machine is already in, if any.
    Arrive(Box<Arrival>, Option<LaunchId>),
    /// Also the heartbeat.
    Report(Stage),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum FromHead {
    Alive,
    /// Completes "waiting for ...".
    Wait(String),
    /// All machines have come. Answered by [`Stage::Prepared`] from those that read the corpus, and else by
    /// [`Stage::Ready`].
    Prepare(Preparation),
    Start(Box<Start>),
    /// In full only to the machines that have a master, which act as the operator.
    Roll(Roll),
    /// Nobody needs this machine any more.
    Over,
    /// Comes before the last word, if no machine can go on after that.
    EndsEverywhere,
    /// The launch cannot go on, for this reason.
    Abort(String),
    /// A machine was lost before any command had started, and the others are enough. They are to meet anew.
    StartOver,
    /// This head is not that of the machine's launch, and its own launch does not take that one's place.
    Stranger,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Preparation {
    pub roles: Roles,
    pub earlier_jobs: Vec<EarlierJob>,
    /// How many have come, and a number that stands for which. The job follows from what they remember.
    #[serde(default)]
    pub machines: usize,
    #[serde(default)]
    pub round: u64,
    /// Of all those machines, for the one that has the first master.
    #[serde(default)]
    pub disks: Vec<DiskLimit>,
    /// Likewise: the launches that they answer for.
    #[serde(default)]
    pub known_launches: BTreeSet<LaunchId>,
    /// Of the machine's last launch.
    #[serde(default)]
    pub outlook: Outlook,
}

/// Whether a launch can go on without the machines that have come to a later one, by what those remember.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub enum Outlook {
    /// It does not evict, is over, or was ruled out before.
    #[default]
    Settled,
    /// Half of its members have come, and so has its head. Nobody can give their places to others.
    Headless,
    /// Half of its members have come. It goes on only if its head gives their places to others.
    NeedsNewcomers,
    MayGoOn,
}

/// One `reshuffle run`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Arrival {
    /// Random, to tell this process from another on the same machine.
    pub incarnation: u64,
    pub host: String,
    pub rank: Option<u32>,
    pub settings: Settings,
    pub marks: JobMarks,
    /// Its own address on the way to the head, and the head's as it has looked that up.
    pub address: IpAddr,
    pub head_address: IpAddr,
    /// The nodes, besides a worker, for which it has credentials. A master takes the operator's as well.
    pub may_run: Vec<NodeKind>,
    pub last: Option<LastLaunch>,
    /// It is not ready until that launch is out of the way.
    #[serde(default)]
    pub answers_for_last: bool,
    #[serde(default)]
    pub disk: DiskLimit,
    #[serde(default)]
    pub standing: Option<Standing>,
    #[serde(default)]
    pub released: Option<Released>,
    #[serde(default)]
    pub rivals: Vec<Rival>,
}

/// A launch of the job in another of a machine's folders, which ran beside the last one and has come at least as far.
/// It may have been a trial, or the job itself, launched again beside a leftover.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Rival {
    /// The one that the machine has taken, and the rival's.
    pub folders: [String; 2],
    pub members: Membership,
}

/// The last release in a machine's worker's record. Its members need not be those that the launch began with.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Released {
    /// That made it, unless a later one has taken effect since.
    pub launch: Option<LaunchId>,
    pub serial: u64,
    pub members: Membership,
}

/// By etcd, the job's last launch, and its last membership of as many machines as have come.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Recorded {
    pub launch: LaunchId,
    pub members: Membership,
}

/// How far a machine's last launch had come, by its worker's record.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Standing {
    /// The roster's generation, the last release's serial, and the roster's version.
    pub progress: [u64; 3],
    /// Who voted then, and who would after the next release.
    pub electorates: [Membership; 2],
}

/// What all machines of a launch must agree on.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Settings {
    pub machines: MachineCount,
    pub masters: usize,
    pub senders: usize,
    pub relays: usize,
    /// The corpus and the job's flags.
    pub job: Vec<String>,
}

/// The nodes that only some machines run.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum NodeKind {
    Master,
    Sender,
    Relay,
}

impl NodeKind {
    pub const ALL: [Self; 3] = [Self::Master, Self::Sender, Self::Relay];

    pub fn role(self) -> Role {
        match self {
            Self::Master => Role::Master,
            Self::Sender => Role::Sender,
            Self::Relay => Role::Relay,
        }
    }
}

/// The nodes that one machine runs besides its worker, each with its number among those of its kind.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Roles(pub Vec<(NodeKind, usize)>);

impl Roles {
    /// Whether the machine runs only its worker.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn has(&self, kind: NodeKind) -> bool {
        self.0.iter().any(|(own, _)| *own == kind)
    }

    pub fn reads_the_corpus(&self) -> bool {
        self.has(NodeKind::Master) || self.has(NodeKind::Sender)
    }

    pub fn has_first_master(&self) -> bool {
        self.0.contains(&(NodeKind::Master, 0))
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Job {
    pub id: JobId,
    pub scheme: SchemeKind,
}

/// What the user typed to get a job. If that now gives another, the corpus has changed.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Origin {
    pub seed: u64,
    pub spare: f64,
    /// Its location and selection. Of the folders of 0.1.0, only a master's says.
    pub corpus: Option<String>,
    /// The same with no link followed, since one may lead to another corpus by now. No folder of 0.1.0 says.
    #[serde(default)]
    pub typed: Option<String>,
}

/// A job that the folders of so many machines hold, and one of the lines that it was launched with.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct EarlierJob {
    pub job: Job,
    pub origin: Option<Origin>,
    pub machines: usize,
}

/// What a machine's folder remembers.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LastLaunch {
    pub id: LaunchId,
    pub job: Job,
    pub worker: String,
    pub members: Membership,
    pub rank: Option<u32>,
    #[serde(default)]
    pub origin: Option<Origin>,
    #[serde(default)]
    pub masters: Vec<SocketAddr>,
    /// Another launch of the job was running under the same `--dir`, so this one counts as a trial.
    #[serde(default)]
    pub began_beside_another: bool,
    /// This folder's `run` was its head.
    #[serde(default)]
    pub was_head: bool,
    /// Whether it goes on without a machine that is lost.
    #[serde(default)]
    pub evicts: bool,
    /// It evicts, has a master on another machine, and is not known to have ended.
    #[serde(default)]
    pub may_go_on: bool,
    #[serde(default)]
    pub has_etcd: bool,
    /// `--etcd-job`
    #[serde(default)]
    pub etcd_job: Option<String>,
    /// The latest of the job's launches that had been ruled out when it began.
    #[serde(default)]
    pub follows: Vec<LaunchId>,
    /// [`Roll::handovers`], as far as this machine has heard.
    #[serde(default)]
    pub handovers: Vec<String>,
    /// How many of those there had been when this folder's worker was given the vote. Zero until it has been.
    #[serde(default)]
    pub voted_after: usize,
}

impl LastLaunch {
    /// Ids are times in milliseconds, so none comes near this.
    const MAX_ID: LaunchId = 1 << 60;

    /// Whether the two are one launch, or one has taken over from the other.
    pub fn is_in_line_with(&self, other: &Self) -> bool {
        self.id == other.id || self.follows.contains(&other.id) || other.follows.contains(&self.id)
    }

    pub fn is_sound(&self) -> bool {
        self.id < Self::MAX_ID && Membership::check_name(&self.worker).is_ok()
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Stage {
    Waiting,
    /// Its last launch is out of the way.
    Ready,
    /// It is ready, has indexed the corpus, and has a port if it is to run a master.
    Prepared {
        job: Job,
        master_port: Option<u16>,
        round: u64,
        #[serde(default)]
        recorded: Option<Recorded>,
    },
    /// Its command has started.
    Running,
    /// Its command has ended with code 0.
    Succeeded,
    /// Its command has ended otherwise.
    Failed,
    /// It was stopped by a signal, and takes its nodes with it.
    Left,
    /// It cannot do its part, for this reason, and takes its nodes with it.
    Broken(String),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Start {
    pub launch: LaunchId,
    pub job: Job,
    pub members: Membership,
    pub masters: Vec<SocketAddr>,
    /// The workers of the masters' machines.
    #[serde(default)]
    pub beside_masters: Vec<String>,
    /// The job cannot outlive the head, which has every master.
    pub needs_the_head: bool,
    /// The head's incarnation. Launches that know nothing of each other may have one id, but not one head.
    #[serde(default)]
    pub head: u64,
    /// See [`LastLaunch::follows`].
    #[serde(default)]
    pub follows: Vec<LaunchId>,
    /// See [`Roll::handovers`].
    #[serde(default)]
    pub handovers: Vec<String>,
    /// How many machines there are, this one included.
    #[serde(default)]
    pub machines: usize,
    /// These are the machine's own. Its rank is below `machines`, and is the launcher's if that gives one to all.
    #[serde(default)]
    pub rank: usize,
    pub worker: String,
    pub address: IpAddr,
    pub roles: Roles,
    #[serde(default)]
    pub is_head: bool,
    /// It has come after the start. Any master among its roles is that of the machine whose place it takes.
    #[serde(default)]
    pub is_late: bool,
    /// It takes the place of a machine that is only silent, and whose worker may still run.
    #[serde(default)]
    pub succeeds_another: bool,
}

/// What has become of the machines since the start, by their workers' names.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Roll {
    /// Those that came later and have yet to begin, as they do once they are members. With their incarnations.
    pub joined: Vec<(u64, String)>,
    /// Their commands have ended, and the launcher puts no others in their place.
    pub ended: Vec<String>,
    /// The head does not hear their `run`, and so would not hear that their commands have ended.
    #[serde(default)]
    pub silent: Vec<String>,
    /// The names that the head has given to another folder than had them, in that order.
    #[serde(default)]
    pub handovers: Vec<String>,
}

macro_rules! versioned_message {
    ($type:ty) => {
        impl Message for $type {
            fn write(&self, out: &mut Vec<u8>) {
                write_control(self, out);
            }

            fn read(body: &[u8]) -> Result<(Self, &[u8]), DecodeError> {
                read_control(body)
            }
        }
    };
}

versioned_message!(ToHead);
versioned_message!(FromHead);
