//! What the machines of a launch say to its head, and it to them. As on every link, each side sends how things
//! stand, so a link that breaks is simply made again.

use std::{
    collections::{BTreeMap, BTreeSet},
    net::{IpAddr, SocketAddr},
    sync::Arc,
    time::Duration,
};

use reshuffle_agreement::{BallotNumber, FolderMark, Voters};
use reshuffle_corpus::{Edition, StorePace, StoreRequest};
pub use reshuffle_master::identity::{Job, Origin};
use reshuffle_plan::{DiskLimit, Epoch, Membership};
use reshuffle_wire::{
    access::Role,
    claim::{Handovers, LaunchClaim},
    control::{JoiningId, LaunchId},
    message::{DecodeError, Message, read_control, write_control},
    status::{Indexing, LaunchReport},
};
use serde::{Deserialize, Serialize};

use super::{
    bulletin::Amendment,
    parcel::{HeldRecord, Parcel, ParcelId},
    runs,
};
pub use crate::last_launch::{EarlierJob, LastLaunch, Recipe, Share};
use crate::{
    place::{JobMarks, MachineCount},
    room::JobSize,
    survey::{Room, Survey},
};

#[derive(Serialize, Deserialize)]
pub enum ToHead {
    /// The first message on a link, with the launch that the machine is already in, if any.
    Arrive(Box<Arrival>, Option<LaunchId>),
    /// Also the heartbeat.
    Report(Stage),
    /// No command runs on this machine, and this `run` will start none. [`Stage::Left`] and [`Stage::Broken`] may come sooner.
    Finished,
    /// This launch's job has all drops of the machine's record.
    HasShownDrops(LaunchId),
    /// From the head's own machine: what the masters say of the other machines.
    Outsiders(Outsiders),
    /// Whether the leading master says that this machine is broken, and holds the job up. Only for a head that
    /// [lets machines leave](Start::lets_machines_leave).
    AsksToLeave(bool),
    /// How fast the store serves this machine while it indexes. Only for a head that [takes
    /// progress](Preparation::takes_progress).
    Pace(StorePace),
    /// A later [probe](Arrival::reads_the_store) has passed.
    HasReadTheStore,
    /// From the first sender's machine: the manifest that it has settled on, and offers. It may still be staging its share.
    Edition(Edition),
    /// Answers [`FromHead::Show`].
    Parcel(Parcel),
}

#[derive(Clone, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct Outsiders {
    /// The workers that are no longer members, by the master that leads.
    pub all: BTreeSet<String>,
    /// The workers among them that no operator has removed.
    pub evicted: Vec<String>,
    /// The members whose workers no master hears, each with the time since one did. Absent if no master that has
    /// workers answers.
    pub unheard: Option<BTreeMap<String, Duration>>,
    /// The members whose `run` has stopped asking any master that answers.
    pub silent: BTreeSet<String>,
}

impl Outsiders {
    /// Takes in the reports of all masters that have answered.
    pub fn update(&mut self, reports: &[LaunchReport]) {
        if let Some(leader) = reports.iter().find(|report| report.leads) {
            self.all = leader.outsiders.iter().cloned().collect();
            self.evicted.clone_from(&leader.evicted);
        }
        let unheard = reports.iter().filter_map(|it| Some(BTreeMap::from_iter(it.unheard.clone()?)));
        self.unheard = unheard.reduce(|one, other| {
            let in_both = |(name, time): (String, Duration)| other.get(&name).map(|&it| (name, time.min(it)));
            one.into_iter().filter_map(in_both).collect()
        });
        let silent = reports.iter().map(|it| BTreeSet::from_iter(it.silent.clone()));
        self.silent = silent.reduce(|one, other| &one & &other).unwrap_or_default();
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum FromHead {
    Alive,
    /// Completes "waiting for ...".
    Wait(String),
    /// The machine is to send a parcel that its arrival names.
    Show(ParcelId),
    /// One of the next preparation's [records](Preparation::records), which is not the machine's own.
    Record(Parcel),
    /// The launch is elastic and has the most machines that it may. This one may wait for a place however long that
    /// takes. Answered by [`Stage::Spare`], and followed by [`Self::Over`] if the launch succeeds without it.
    Spare(Vigil),
    /// The launch has no place for this machine, whose record may have drops that no other has. It is to show them to
    /// these masters before it waits. Answered by [`ToHead::HasShownDrops`].
    ShowDrops(LaunchId, Vec<SocketAddr>),
    /// All machines have come. Answered by [`Stage::Prepared`] from those that [judge the corpus](Settings::judges), by
    /// [`Stage::Holds`] from other senders, and else by [`Stage::Ready`].
    Prepare(Preparation),
    Start(Box<Start>),
    /// The machines that have a master, and act as the operator, get all of it. The others get only its losses.
    Roll(Roll),
    /// The launch can do without this machine, which has asked to leave.
    MayLeave,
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

/// What a spare waits for.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Vigil {
    /// Absent until that has started.
    pub launch: Option<LaunchId>,
    /// The head's [command](Arrival::command).
    pub command: Vec<u64>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct Preparation {
    pub roles: Roles,
    pub earlier_jobs: Vec<EarlierJob>,
    /// For a machine that judges the corpus: the latest record that the machines have of each run of those jobs.
    pub records: Vec<ParcelId>,
    /// How many have come, and a number that stands for which. The job follows from what they remember.
    pub machines: usize,
    pub round: u64,
    /// The disks of all those machines, for the one that has the first master.
    pub disks: Vec<DiskLimit>,
    /// Likewise: the launches that they answer for.
    pub known_launches: BTreeSet<LaunchId>,
    /// For a machine that judges the corpus: where machines answer that have kept their jobs' manifests.
    pub manifests_at: Vec<SocketAddr>,
    /// Likewise: all that the machines have in [`LastLaunch::given_up`].
    pub given_up: BTreeSet<LaunchId>,
    /// Another machine has kept the job's manifests, so this one may answer with [`Stage::LacksManifest`].
    pub has_a_stand_in: bool,
    /// The jobs that such a machine has held to their manifests, and that the line gives up.
    pub checked: Vec<Job>,
    /// The machine's last launch could release epochs without the machines that have come to this one.
    pub last_may_go_on: bool,
    /// The machines have found different corpora. A file may have come between their listings.
    pub lists_again: bool,
    /// For a machine that judges the corpus: a host in [`Stage::WaitsForTheStore`].
    pub waits_for_the_store: Option<(String, StoreRequest)>,
    /// As in [`Start`].
    pub senders: Vec<SocketAddr>,
    pub share: Option<Share>,
    /// The head understands [`Stage::Indexing`].
    pub takes_progress: bool,
    /// The machine is to read nothing yet, and to answer with [`Stage::Surveyed`].
    pub surveys: bool,
    /// A machine that could not read the store is to try again at once.
    pub probes: bool,
    /// The shares are dealt, so it need try no more.
    pub is_dealt: bool,
    /// For an automatic sender: the first sender's manifest, once that has settled on one.
    pub edition: Option<Edition>,
    /// No machine's last launch had that manifest.
    pub is_edition_new: bool,
    /// The machine has lost its automatic sender for this launch, and is to delete its copies. Nothing else says so.
    pub is_dismissed: bool,
    /// The machine gets no automatic sender for want of room.
    pub lacks_room: bool,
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
    /// The machine's own address on the way to the head, and the head's as it has looked that up.
    pub address: IpAddr,
    pub head_address: IpAddr,
    /// Those two addresses in IPv6, if the head's name has one to which this machine has a route.
    pub over_ipv6: Option<(IpAddr, IpAddr)>,
    /// The nodes, besides a worker, for which it has credentials. A master takes the operator's as well.
    pub may_run: Vec<NodeKind>,
    pub last: Option<LastLaunch>,
    /// Its folder's copy of that job's record.
    pub record: Option<HeldRecord>,
    /// Present while the other fields have placeholders for their [lists](super::parcel::Lists), as they do on a link.
    pub lists: Option<ParcelId>,
    /// The machine's folder has the manifests of that job.
    pub has_manifest: bool,
    /// The machine is not ready until that launch is out of the way.
    pub answers_for_last: bool,
    /// `--new-job`
    pub wants_a_new_job: bool,
    /// `--replace`
    pub replaces: bool,
    pub disk: DiskLimit,
    pub vote: Option<Vote>,
    pub released: Option<Released>,
    pub rivals: Vec<Rival>,
    /// Where it answers for a share of the corpus, and passes manifests on.
    pub share_port: Option<u16>,
    /// The share that a head has last given this very `run`.
    pub share: Option<Share>,
    /// The machine has just read from the corpus's store, and so may take a share that it has not held.
    #[serde(default)]
    pub reads_the_store: bool,
    /// The machine's room for a share, under `--senders auto`.
    #[serde(default)]
    pub room: Room,
    /// The machine understands [`FromHead::Spare`].
    #[serde(default)]
    pub may_be_a_spare: bool,
    /// The last launch in which the machine was a spare, unless it has been in one since.
    pub waited_for: Option<LaunchId>,
    /// A hash of each word of its command.
    pub command: Vec<u64>,
    /// That of the last head to tell this very `run` that it is a spare.
    pub last_heads_command: Option<Vec<u64>>,
}

/// A launch of the job in another of a machine's folders, which ran beside the last one.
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
    pub epoch: Epoch,
    pub members: Membership,
}

/// By etcd, the job's last launch, and its last membership of as many machines as have come.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Recorded {
    pub launch: LaunchId,
    pub members: Membership,
}

/// What etcd knows of the job's earlier launches.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Predecessor {
    pub claim: Option<LaunchClaim>,
    /// The launch that last wrote the job's record.
    pub writer: Option<LaunchId>,
}

impl Predecessor {
    pub fn latest(&self) -> Option<LaunchId> {
        self.claim.as_ref().map(|it| it.launch).max(self.writer)
    }
}

/// A machine's part in the ballots of its last launch, by its worker's record.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Vote {
    pub folder: FolderMark,
    /// Of two records, the one with the greater rank says more.
    pub rank: (BallotNumber, bool),
    /// The next ballot needs a quorum of each list.
    pub voters: Vec<Voters>,
}

/// What all machines of a launch must agree on.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Settings {
    pub machines: MachineCount,
    pub masters: usize,
    /// The senders that the launch needs.
    pub senders: usize,
    /// How many more may run, on machines that can read the store. The launch does without any that fails.
    #[serde(default)]
    pub automatic_senders: usize,
    pub relays: usize,
    /// `--members`
    #[serde(with = "runs::optional")]
    pub members: Option<Membership>,
    /// The job's name, corpus and flags.
    pub job: Vec<String>,
}

impl Settings {
    pub fn most_senders(&self) -> usize {
        self.senders + self.automatic_senders
    }

    /// These settings without their `--mix` flags, and those flags.
    pub fn apart_from_mixes(&self) -> (Self, String) {
        let (mixes, job): (Vec<_>, _) = self.job.iter().cloned().partition(|word| word.starts_with("--mix="));
        (Self { job, ..self.clone() }, mixes.join(" "))
    }

    /// These roles without any automatic sender.
    pub fn needed_of(&self, roles: &Roles) -> Roles {
        let is_needed = |&(kind, number): &(_, usize)| kind != NodeKind::Sender || number < self.senders;
        Roles(roles.0.iter().copied().filter(is_needed).collect())
    }

    /// Whether a machine with these roles lists the corpus, and works out the job for itself.
    pub fn judges(&self, roles: &Roles) -> bool {
        self.needed_of(roles).reads_the_corpus()
    }

    pub fn has_an_automatic_sender(&self, roles: &Roles) -> bool {
        roles.number_of(NodeKind::Sender).is_some_and(|number| number >= self.senders)
    }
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

    pub fn number_of(&self, kind: NodeKind) -> Option<usize> {
        self.0.iter().find(|(own, _)| *own == kind).map(|(_, number)| *number)
    }

    pub fn reads_the_corpus(&self) -> bool {
        self.has(NodeKind::Master) || self.has(NodeKind::Sender)
    }

    pub fn has_first_sender(&self) -> bool {
        self.0.contains(&(NodeKind::Sender, 0))
    }

    pub fn has_first_master(&self) -> bool {
        self.0.contains(&(NodeKind::Master, 0))
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Stage {
    Waiting,
    /// The machine has been told that it is a spare.
    Spare,
    /// The machine's last launch is out of the way.
    Ready,
    /// The machine cannot read the corpus as the job does. Only machines that have kept the manifests are to.
    LacksManifest,
    /// The machine's indexing has come so far. Only for a head that [takes this](Preparation::takes_progress).
    Indexing(Indexing),
    /// The machine has sized the senders' shares, or has failed to.
    Surveyed(Option<Box<Survey>>),
    /// The machine of an automatic sender has this manifest, and has staged this share.
    Holds(Edition, Share),
    /// The machine cannot do an automatic sender's part, and is to be given no such sender.
    Withdrawn,
    /// The machine's indexing waits out what looks like an outage.
    WaitsForTheStore(StoreRequest),
    /// The machine is ready, has indexed the corpus, and has a port if it is to run a master.
    Prepared {
        job: Job,
        master_port: Option<u16>,
        round: u64,
        recorded: Option<Recorded>,
        predecessor: Option<Box<Predecessor>>,
        recipe: Option<Recipe>,
        /// The subset of the machines' jobs that the line gives up.
        given_up: Vec<Job>,
        /// The true sizes, from the first sender's machine under `--senders auto`.
        #[serde(default)]
        survey: Option<Box<Survey>>,
    },
    /// The machine's nodes run. A machine that came late may have been unable to start a master or sender that it
    /// was given.
    Started {
        has_master: bool,
        has_sender: bool,
    },
    /// The machine's command has started.
    Running,
    /// The machine's command has been told to stop, and may be saving a checkpoint.
    Stopping,
    /// The command has obeyed.
    Stopped,
    /// The machine's command has ended with code 0.
    Succeeded,
    /// The machine's command has ended otherwise.
    Failed,
    /// The machine was stopped by a signal, or has failed to rejoin, and takes its nodes with it.
    Left,
    /// The machine cannot do its part, for this reason, and takes its nodes with it.
    Broken(String),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Start {
    pub launch: LaunchId,
    pub job: Job,
    pub recipe: Option<Recipe>,
    /// Present under `--senders auto`.
    #[serde(default)]
    pub job_size: Option<JobSize>,
    #[serde(with = "runs")]
    pub members: Membership,
    pub masters: Vec<SocketAddr>,
    /// Where the senders answer each other, by their shares. Empty unless they share the corpus. A share that has no sender
    /// has port 0.
    #[serde(default)]
    pub senders: Vec<SocketAddr>,
    /// The machine's own among those.
    pub share: Option<Share>,
    /// For a machine that has come late: where machines answer that have the job's manifest.
    #[serde(default)]
    pub manifests_at: Vec<SocketAddr>,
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
    /// See [`LastLaunch::given_up`].
    #[serde(default)]
    pub given_up: Vec<LaunchId>,
    /// Machines hold the job, and none under a name that has taken effect.
    #[serde(default)]
    pub was_unnamed: bool,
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
    /// Present if it has come after the start. Any master among its roles is that of the machine whose place it takes.
    pub joining: Option<JoiningId>,
    /// The machine takes the place of a machine whose worker may still run.
    #[serde(default)]
    pub succeeds_another: bool,
    /// The machine has been a member in this elastic launch, so it stays out if an operator has removed it.
    #[serde(default)]
    pub returns: bool,
    /// The launch is elastic, and its head understands [`ToHead::AsksToLeave`].
    #[serde(default)]
    pub lets_machines_leave: bool,
    /// The head's line has `--replace`.
    #[serde(default)]
    pub began_with_replace: bool,
    /// The size of the largest earlier launch whose commands may still run, if etcd fences them.
    pub takes_over_from: Option<u32>,
    /// The launch that had the job's claim in etcd when the first master's machine looked.
    pub claims_from: Option<LaunchId>,
    /// How often the worker's name has been taken from a machine in this launch.
    #[serde(default)]
    pub handovers: u32,
}

impl Start {
    pub fn is_late(&self) -> bool {
        self.joining.is_some()
    }
}

/// A machine that has come after the start.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Joining {
    pub id: JoiningId,
    pub worker: String,
    /// As in [`Start`].
    pub returns: bool,
}

/// What has become of the machines since the start, by their workers' names.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Roll {
    /// The machines that came later and have yet to begin, as they do once they are members.
    pub joined: Vec<Joining>,
    /// Their commands have ended, and the launcher puts no others in their place.
    pub ended: Vec<String>,
    /// The head does not hear their `run`, and so would not hear that their commands have ended.
    pub silent: Vec<String>,
    /// Their commands have been told to stop, and may be saving.
    pub stopping: Vec<String>,
    /// These machines have asked to leave, have left, and have no successor.
    #[serde(default)]
    pub left_broken: Vec<String>,
    /// The masters whose machines' places were taken by machines that do not run them, by their numbers.
    pub lost_masters: Vec<usize>,
    /// Where other machines reach the head, once any has.
    pub head_address: Option<IpAddr>,
    #[serde(default)]
    pub losses: Arc<Losses>,
    /// Present only on a link, if `losses` are not all of them.
    pub amendment: Option<Amendment>,
    pub handovers: Handovers,
    /// As in [`LaunchClaim`]. It is set only in the roll that comes before the head's last word.
    pub is_clean: bool,
}

/// The machines whose ranks a collective call would miss. Waiting ranks read this as JSON.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct Losses {
    /// Workers whose machines' commands have ended before the launch has, or whose places were given away. Each comes
    /// with the incarnation of its `run`, since a later machine may have the same name.
    pub ended: Vec<(String, u64)>,
    /// Workers whose machines neither the head nor a master has heard for longer than any pause that must be outlasted.
    /// Each comes with the seconds of that silence.
    pub silent: BTreeMap<String, u64>,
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
