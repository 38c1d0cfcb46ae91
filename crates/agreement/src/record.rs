//! What is agreed on, and who votes on its successor.

use std::{collections::BTreeMap, fmt, num::ParseIntError, sync::Arc};

use serde::{Deserialize, Serialize};

use crate::{Ancestors, BallotNumber};

/// Random, and made when a job is founded. It tells apart two jobs with the same name and settings.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct RunId(pub u128);

impl fmt::Display for RunId {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{:032x}", self.0)
    }
}

impl From<RunId> for String {
    fn from(run: RunId) -> Self {
        run.to_string()
    }
}

impl TryFrom<String> for RunId {
    type Error = ParseIntError;

    fn try_from(text: String) -> Result<Self, ParseIntError> {
        u128::from_str_radix(&text, 16).map(Self)
    }
}

/// A hash of the identity of a worker's folder. A wiped or new disk has another.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct FolderMark(pub u64);

/// A hash of the identity of a worker's process. Each start has another.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ProcessMark(pub u32);

/// The folder and the process that take part under a worker's name.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(from = "(FolderMark, ProcessMark)", into = "(FolderMark, ProcessMark)")]
pub struct Seat {
    pub folder: FolderMark,
    pub process: ProcessMark,
}

impl Seat {
    /// For records of releases that listed only names. It matches no process, and any folder that has a record of
    /// the run.
    pub const UNRECORDED: Self = Self { folder: FolderMark(0), process: ProcessMark(0) };
}

impl From<(FolderMark, ProcessMark)> for Seat {
    fn from((folder, process): (FolderMark, ProcessMark)) -> Self {
        Self { folder, process }
    }
}

impl From<Seat> for (FolderMark, ProcessMark) {
    fn from(seat: Seat) -> Self {
        (seat.folder, seat.process)
    }
}

/// For each member that has ever come, the seat that last took part under its name.
pub type Voters = Arc<BTreeMap<String, Seat>>;

/// Proves to one master that another made a record. Workers keep it, and cannot make one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Seal(pub [u64; 2]);

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Record<P> {
    pub run: RunId,
    /// The number of the ballot that proposed it.
    pub number: BallotNumber,
    pub voters: Voters,
    /// Until it is committed: the other lists of voters that its ancestors had, back to the last committed one.
    pub earlier_voters: Vec<Voters>,
    /// Empty once it is committed, and in the records of releases up to 0.5.0.
    #[serde(default, skip_serializing_if = "Ancestors::is_empty")]
    pub ancestors: Ancestors,
    /// False also if it was committed, and whoever has this copy was not told.
    pub is_committed: bool,
    pub payload: P,
    /// Covers all of the above. A job without credentials has none.
    pub seal: Option<Seal>,
}

impl<P> Record<P> {
    /// The base of a job's first ballot. Nobody holds it, and it has no voters, so only a founding or a
    /// launch passes on it.
    pub fn origin(run: RunId, payload: P) -> Self {
        let (number, voters, earlier_voters, ancestors) = Default::default();
        Self { run, number, voters, earlier_voters, ancestors, is_committed: true, payload, seal: None }
    }

    /// Of two copies, the one with the greater rank says more.
    pub fn rank(&self) -> (BallotNumber, bool) {
        (self.number, self.is_committed)
    }

    /// Whether this is a proposal that must give way to a committed record, though it outranks that. See [`Ancestors`].
    pub fn passes_over(&self, other: &Self) -> bool {
        other.is_committed && other.run == self.run && self.ancestors.pass_over(self.number, other.number)
    }

    /// A successor needs a quorum of each of these.
    pub fn open_lists(&self) -> impl Iterator<Item = &Voters> {
        [&self.voters].into_iter().chain(&self.earlier_voters)
    }

    /// This record once its ballot has passed. It must be sealed anew.
    pub fn committed(self) -> Self {
        Self {
            earlier_voters: Vec::new(),
            ancestors: Ancestors::default(),
            is_committed: true,
            seal: None,
            ..self
        }
    }
}
