//! The kinds of fault, and the state of their injection. Each fault ends by itself.

use std::collections::BTreeMap;

use bytes::Bytes;
use reshuffle_node::Time;
use reshuffle_plan::Epoch;
use reshuffle_store::Snapshot;
use reshuffle_wire::{
    control::{FromMaster, Order, Term},
    message,
};

use crate::{
    breakdowns::Breakdown,
    impostor::Impostor,
    network::{End, Host},
    regroup::Regrouping,
};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Fault {
    Kill,
    KillMaster,
    KillTrainer,
    PowerCut,
    /// Every machine at once.
    Blackout,
    Pause,
    Stall,
    Reset,
    Partition,
    OneWayPartition,
    /// A partition that outlasts `--evict-after`, with workers that change sides.
    Split,
    Wipe,
    OlderDisk,
    OtherWorkersDisk,
    FlipBytes,
    /// Half the time, reads fail too.
    FailWrites,
    FailSyncs,
    FullDisk,
    /// A power cut in the middle of one of the store's calls.
    DyingDisk,
    LoseLease,
    PauseMaster,
    /// An order of an earlier term turns up on a node's link.
    StaleOrder,
    FailSaves,
    LoseRecord,
    OlderRecord,
    CorpusOutage,
    Join,
    Leave,
    /// Only in a job that was itself launched, and so not among [`Self::ALL`].
    Launch,
    /// The next release is made, and its master cut off before it can tell anybody. Only in jobs that are aimed at it.
    UnheardRelease,
    /// Somebody with a worker's key makes up a release, a vote or a term. Only in jobs that are aimed at it.
    Forgery,
    /// Most workers are replaced, while their old processes are only frozen. Only in jobs that are aimed at it.
    Replace,
    /// Those processes call a master.
    WakeReplaced,
    /// A ledger's saves do not end. This and the next are only in jobs that are aimed at ledgers.
    HangSaves,
    /// An operator forces a master to go on with the members that it hears.
    Force,
    /// All workers are wiped and most ledgers lost, just after a backup. Only in jobs that are aimed at it.
    LoseEverything,
    /// Every node restarts on the state that an earlier release would have left. Only in jobs that are aimed at it.
    Upgrade,
    /// A worker restarts with stored XORs that were made wrongly. Only in jobs with readers.
    WrongXors,
    /// An operator drops samples or adds a source. Only in jobs that are aimed at it.
    ChangeCorpus,
    /// A partition on any side of which an operator uses force. This and the next are only in jobs that are aimed at forks.
    ForcedSplit,
    /// Many ledgers and workers are wiped or put back at once.
    Amnesia,
    /// Trainers make a new process group without some machines. Only in jobs that are aimed at it.
    Regroup,
    /// The same, and every master and worker restarts as the eviction is proposed. Only in jobs that are aimed at it.
    RegroupAndRestart,
    /// Workers cannot write, or reach only the masters, for minutes. Only in jobs that are aimed at it.
    Breakdown,
    /// A sample is taken down beside the manifest. This and the next are only in jobs that are aimed at takedowns.
    TakeDown,
    /// The manifest's store fails or hangs, for the masters alone.
    ManifestOutage,
}

impl Fault {
    #[rustfmt::skip]
    pub const ALL: [Self; 28] = [
        Self::Kill, Self::KillMaster, Self::KillTrainer, Self::PowerCut, Self::Blackout, Self::Pause,
        Self::Stall, Self::Reset, Self::Partition, Self::OneWayPartition, Self::Split, Self::Wipe,
        Self::OlderDisk, Self::OtherWorkersDisk, Self::FlipBytes, Self::FailWrites, Self::FailSyncs, Self::FullDisk,
        Self::DyingDisk, Self::LoseLease, Self::PauseMaster, Self::StaleOrder, Self::FailSaves,
        Self::LoseRecord, Self::OlderRecord, Self::CorpusOutage, Self::Join, Self::Leave,
    ];
}

/// What ends a fault, or carries it on.
#[derive(Clone, Copy, Debug)]
pub enum Repair {
    Disk(usize),
    DeadDisk(usize),
    Impostor(Host),
    Corpus,
    StepDown(Host),
    ChangeSides(usize),
    StaleLaunches,
    Force(Host),
    Regrouping,
    RestartAll,
}

/// The faults so far, and what later ones need to know of the past.
#[derive(Default)]
pub struct Injection {
    pub is_over: bool,
    pub was_upgraded: bool,
    /// When the last fault so far will have ended.
    pub repaired_at: Time,
    pub counts: BTreeMap<Fault, u64>,
    pub split: Split,
    pub breakdown: Breakdown,
    /// In a job with one loss: the worker, and the epoch that had been released.
    pub loss: Option<(usize, Epoch)>,
    pub regrouping: Option<Regrouping>,
    /// When the last one ended.
    pub regrouped_at: Time,
    pub forced_split_until: Time,
    /// How many more messages until a fault. Timing by messages finds the short, busy moments.
    pub messages_until_fault: Option<u64>,
    pub old_disks: BTreeMap<usize, Snapshot>,
    /// The serial of the last release that any master has sent, and whether the next is to go unheard.
    pub last_release: u64,
    pub awaits_release: bool,
    /// The processes that were replaced, with how many releases there had been.
    pub frozen: Vec<(u64, Impostor)>,
    /// How many have been started.
    pub impostors: usize,
    pub first_welcome: Option<(Term, Bytes)>,
}

impl Injection {
    pub fn overhear(&mut self, from: End, body: &Bytes) {
        self.messages_until_fault = self.messages_until_fault.map(|messages| messages.saturating_sub(1));
        if let (Host::Master(_), None) = (from.host, &self.first_welcome)
            && let Ok(FromMaster { term, order: Order::Welcome { .. } }) = message::decode(body)
        {
            self.first_welcome = Some((term, body.clone()));
        }
    }
}

/// The sides of the present or last [`Fault::Split`].
#[derive(Default)]
pub struct Split {
    pub until: Time,
    pub sides: BTreeMap<Host, bool>,
    /// The workers' disks as the split began.
    pub old_disks: Vec<Snapshot>,
}

/// How a bad peer serves the others, for the whole of a job.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Misconduct {
    WrongBytes,
    /// With a hash that fits them.
    WrongBytesAndHash,
    WrongKey,
    SendsTwice,
    Garbles,
    AlwaysBusy,
    NeverAnswers,
    /// Each answer takes seconds.
    Trickles,
    /// It says that it needs no receipts, and then stalls for want of them.
    RefusesReceipts,
}

impl Misconduct {
    #[rustfmt::skip]
    pub const ALL: [Self; 9] = [
        Self::WrongBytes, Self::WrongBytesAndHash, Self::WrongKey, Self::SendsTwice, Self::Garbles,
        Self::AlwaysBusy, Self::NeverAnswers, Self::Trickles, Self::RefusesReceipts,
    ];
}
