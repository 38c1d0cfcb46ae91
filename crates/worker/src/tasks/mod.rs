//! The work that runs beside the event loop.
//!
//! A worker has at most [`Task::MOST_AT_ONCE`] tasks under way, so a pool needs no bound of its own.
//!
//! | task | at once |
//! |---|---|
//! | decode | up to [`DiskPool::width`] |
//! | serve another worker | up to [`MOST_SERVES`] |
//! | open, write, grow or shrink | 1 |
//! | check | 1 urgent, and as many as decodes in the background |
//! | list | for each of two slices and two validation parts, 1 that trainers wait for and up to [`MOST_SWEEP_READS`] more |
//! | sync; recall the released slice, plan, or turn to a plan; foresee the next slice; find holders; save the record; write the lease | 1 of each |

mod braid;
mod decode;
mod foresight;
mod holders;
mod keepers;
mod list;
mod plan;
mod preview;
mod serve;
mod task;
mod tiles;
mod watchdog;
mod whole_cache;

pub use self::{
    braid::BraidToDecode,
    decode::{Arrived, ArrivedBlock, BlockToDecode, DecodeTask, Decoded, DecodedBlock, GroupToDecode, Piece},
    foresight::{ForeseeTask, Foreseen},
    holders::{Candidates, Deal, HoldersTask, RefillPlan},
    list::{ListCause, ListSource, ListTask, Listed, ListedCopies},
    plan::{
        Begun, ComingSlice, EpochPlan, ExchangePlan, PlanOutcome, PlanTask, Planner, SlicePlan, Source,
        Target, ValidationPart,
    },
    preview::{Preview, PreviewTask},
    serve::{ServeTask, Served},
    task::{
        CacheDone, DiskPool, Done, InlinePool, LaneDisk, MOST_SERVES, MOST_SWEEP_READS, MOST_WIDTH, Priority,
        Task,
    },
    watchdog::Watchdog,
    whole_cache::{OpenTask, TurnTask},
};
