//! The messages of [a ballot](reshuffle_agreement), and those by which nodes choose among masters.

use std::sync::Arc;

use reshuffle_agreement::{BallotNumber, MasterId, RunId, Term};
use reshuffle_plan::JobId;
use serde::{Deserialize, Serialize};

use crate::{
    cadence::Cadence,
    patch::Patch,
    record::{HolderSummary, JobName, JobRecord},
};

/// From a master to a worker, or to another master's ledger. A holder that refuses hangs up, and says what it has
/// promised when the two next meet.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum ToHolder {
    /// Answered by `Record`.
    Fetch,
    /// Answered by `Promised`, once that is saved.
    Ask(RunId, BallotNumber),
    /// Answered by `Saved`.
    Propose(Arc<Patch>),
    /// To a ledger that has saved the proposal, or a worker whose name is taken. Other workers learn of a commit from
    /// their next directive.
    Commit(Arc<Patch>),
    /// To a worker. Answered by `Present` at once, which shows that it has not gone on to another master.
    RollCall,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum FromHolder {
    /// The whole of it.
    Record(Arc<Patch>),
    /// With the number of its record of that run, if it has one.
    Promised {
        ballot: BallotNumber,
        record: Option<BallotNumber>,
    },
    Saved(BallotNumber),
    Present,
}

impl FromHolder {
    pub fn whole(record: &JobRecord) -> Self {
        Self::Record(Patch::between(None, record).into())
    }
}

/// What a master tells another of its ledger.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct LedgerReport {
    pub master: MasterId,
    pub holder: HolderSummary,
    /// The master's flags or its record are those of another job or run than the asker's, so it takes no part.
    pub is_foreign: bool,
    /// Workers have brought it another run than the asker's, whatever its ledger holds.
    #[serde(default)]
    pub follows_another_run: bool,
    /// A master that has a warm quorum promises nothing.
    pub has_warm_quorum: bool,
    /// The whole of a committed record that the master has been shown, and that both its ledger and the asker lack.
    /// The record is apart from `holder`, or a wiped ledger would pass for an intact one in a quorum.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub shown: Option<Arc<Patch>>,
    /// The run of the master's latest record, if a worker that is connected there has a record of it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub run_of_its_workers: Option<RunId>,
}

/// How a master stands, so that nodes can choose between several.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Standing {
    pub name: Option<JobName>,
    /// Absent while none of its holders has a record, and until its launch, which takes workers of any run, has taken effect.
    pub run: Option<(JobId, RunId)>,
    pub has_quorum: bool,
    /// A save of its ledger is overdue.
    pub is_stalled: bool,
    /// Some members have stayed with it for longer than they would if they could reach a better one.
    pub has_settled_workers: bool,
    /// The number of the latest record that it knows.
    pub record: BallotNumber,
    /// The master has been given `init`, and has yet to carry that out.
    pub has_the_word: bool,
    pub is_listed_first: bool,
    pub term: Term,
    pub master: MasterId,
    /// For its workers to keep to.
    #[serde(default, skip_serializing_if = "Cadence::is_default")]
    pub cadence: Cadence,
}

impl Standing {
    /// All nodes prefer the master with the greater rank, so they gather at one even if none has a quorum yet.
    pub fn rank(&self) -> impl Ord + use<> {
        (self.has_quorum, !self.is_stalled, self.has_the_word, self.record, self.is_listed_first, self.master)
    }
}
