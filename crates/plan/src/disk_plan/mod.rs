//! A worker's disk policy on the way to one epoch. It only keeps accounts: the caller stores and removes
//! samples as it is told.
//!
//! | module | decides |
//! |---|---|
//! | `plan` | nothing: it holds [`DiskPlan`] itself, to which the next ones add their methods |
//! | `wants` | what to await from the stream, and what to fetch plain |
//! | `braids` | what to report and to decode where packets never change |
//! | `room` | what to give up when room is short |
//! | `keepsakes` | which heavy samples to keep beyond the layout |
//! | `resends` | what to have sent again, on a disk far below the layout |
//! | `stripes` | which side information to do without, so that large samples have room in any order |
//! | `segment_limit` | how far the stream may run ahead of the trainers |
//! | `pins` | what trainers may read, and how long to keep what they have discarded |
//! | `rounds` | what trainers may pin, where their slice is larger than the disk |
//! | `leeway` | how much further, at the cost of copies, to keep up with trainers that discard |
//! | `exchange` | what to keep for other workers, where they pass samples on |
//! | `validation` | what the worker's part of the validation split takes |
//! | `accounts`, with `entry`, `packed`, `totals` and `victim` | nothing: they know each record, the sums over all, and what goes first |
//! | `arrivals` | nothing: it lists what the stream brings |
//! | `budget`, `limits` | how much the disk may hold |
//! | `cohorts` | which samples should lie side by side |

mod accounts;
mod arrivals;
mod braids;
mod budget;
mod cohorts;
mod entry;
mod exchange;
mod keepsakes;
mod leeway;
mod limits;
mod packed;
mod pins;
mod plan;
mod record_map;
mod resends;
mod room;
mod rounds;
mod segment_limit;
mod share;
mod stripes;
#[cfg(test)]
mod tests;
mod totals;
mod validation;
mod victim;
mod wants;

pub use self::{
    budget::{Budget, DiskLimit},
    cohorts::{Cohort, Departure},
    exchange::SLACK_DIVISOR,
    pins::Discard,
    plan::DiskPlan,
    share::Share,
};
