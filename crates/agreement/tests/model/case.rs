//! What one search covers: the job, its faults, and the rule that is weakened, if any.

/// A budget of faults that is never used up.
pub const ANY: u8 = u8::MAX;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Masters {
    One,
    /// Each has a folder, and knows of the other.
    Two,
    /// Two that share one ledger.
    Etcd,
    /// A blank master has replaced the only one, which still runs. Neither knows of the other.
    Replaced,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fault {
    Restart,
    Wipe,
    /// A worker restarts on an earlier copy of its folder.
    OldDisk,
    /// A new machine takes a worker's name, and the old process runs on.
    Replacement,
    LedgerWipe,
    OldLedger,
    /// A worker hears of any committed record, however late.
    LateNews,
}

/// A rule that is switched off, by what the model tells the real code.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Weakness {
    NamesCountAsFolders,
    FoldersCountAsProcesses,
    OwnLedgerIsEnough,
    BlankLedgerVouches,
    OnlyLatestVotersCount,
    PromisesAreNotSaved,
    OwnLedgerCommits,
    LatecomersAreAsked,
    StandbysAreNotAsked,
    /// A master reports only its ledger, and not a later record that a guest has shown it.
    ShownRecordsAreNotReported,
    /// A proposal outranks a committed record that it does not descend from.
    ProposalsNameNoAncestors,
    FoldersVouchAsEtcdDoes,
    /// A launch needs the other ledger only if none of its workers has run throughout.
    AWorkerVouchesForALaunch,
    FailedSavesCount,
    /// Under etcd, a majority of names goes on without the rest.
    MostNamesAreEnough,
    /// Under etcd, a silent standby is passed over if every voter is there with its folder.
    AllFoldersStandForAStandby,
    /// A master that was once given `init` founds the job though the other is silent.
    AnOldInitFounds,
    /// An upgrade takes the vote of the third worker, which the old version had evicted and still counted.
    TheEvictedLoseTheirVote,
    /// A worker gives its record up when the master of another run misses its name.
    WorkersYieldToAnotherRun,
}

#[derive(Clone, Debug)]
pub struct Case {
    pub workers: usize,
    pub masters: Masters,
    /// After the one that founded the job.
    pub ballots: u8,
    /// Each kind, and how often it may strike.
    pub faults: Vec<(Fault, u8)>,
    /// The most faults of all kinds together.
    pub most_faults: u8,
    /// Whether every message is a step, so that ballots and faults interleave. Otherwise they take turns.
    pub interleaves: bool,
    /// The job was founded by a release whose records list only names.
    pub is_converted: bool,
    /// A master with a blank folder may say that it belongs to another job, and save nothing.
    pub has_foreigners: bool,
    /// Under etcd, each master has a copy of what it last saved there, and only a warm quorum goes without the other's.
    /// Without this, it is as if both had lost their copies and always answered.
    pub has_copies: bool,
    /// A guest, which no fault strikes and no ballot asks, has every committed record. It shows the latest to the
    /// second master, whose ledger does not get it.
    pub has_a_guest: bool,
    /// No record lists fewer voters.
    pub least_voters: usize,
    /// An operator adds `--force`. Without it, one may still remove whoever has not answered a ballot.
    pub is_forced: bool,
    /// Both masters were given `init` before the job was founded.
    pub has_old_inits: bool,
    /// Both masters were started for one launch of all the workers, which has yet to take effect.
    pub is_launched: bool,
    pub weakness: Option<Weakness>,
}

impl Case {
    pub fn new(masters: Masters, faults: &[(Fault, u8)]) -> Self {
        Self {
            workers: 3,
            masters,
            ballots: 3,
            faults: faults.into(),
            most_faults: ANY,
            interleaves: false,
            is_converted: false,
            has_foreigners: false,
            has_copies: false,
            has_a_guest: false,
            least_voters: 1,
            is_forced: false,
            has_old_inits: false,
            is_launched: false,
            weakness: None,
        }
    }

    pub fn master_count(&self) -> usize {
        if self.masters == Masters::One { 1 } else { 2 }
    }

    pub fn ledger_count(&self) -> usize {
        if matches!(self.masters, Masters::One | Masters::Etcd) { 1 } else { 2 }
    }

    pub fn is_weak(&self, weakness: Weakness) -> bool {
        self.weakness == Some(weakness)
    }
}
