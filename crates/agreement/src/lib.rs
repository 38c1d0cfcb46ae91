//! How a job's masters and workers agree on one line of records. It is Paxos in which each record lists its own
//! voters. This crate has no I/O and no clock, and does not look inside a record's payload.
//!
//! Every worker and every *ledger* (a master's folder, or etcd) is a [`Holder`]. A master changes the [`Record`] by
//! a [`Ballot`]:
//!
//! 1. It takes a number from its [`Numbering`], and asks holders to [promise](Holder::promise) it.
//! 2. It [proposes](Ballot::propose) a successor of the latest record, if the answers are a [`Quorum`].
//! 3. Its own ledger [accepts](Holder::accept) the proposal first, and then all others that answered.
//! 4. Once all of them have [saved](Ballot::saved) it, the record is committed.
//!
//! `docs/promises.md` states which faults this survives.

mod ancestors;
mod ballot;
mod holder;
mod newtype;
mod number;
mod quorum;
mod record;

pub use ancestors::Ancestors;
pub use ballot::{Ballot, Circumstances, Party};
pub use holder::{Holder, Refused};
pub use number::{BallotNumber, Generation, LaunchId, MasterId, Numbering, Term};
pub use quorum::{Attendance, Attendee, Grounds, Quorum, Word};
pub use record::{FolderMark, ProcessMark, Record, RunId, Seal, Seat, Voters};
