//! A worker works out its own slice, takes from the broadcast what it needs, checks that it has it all, and
//! hands it to the trainers on its machine. It tells the master of nothing that it has not hashed and synced.
//!
//! The [`Worker`] is an event loop that only keeps accounts and exchanges messages. All that can take long, on
//! the disk or in planning, it hands to a [`DiskPool`] as a [`Task`]. Tasks end in any order, and may fail.
//!
//! ```text
//! master ──orders──> epoch ──plan──┐                 ┌──> needs ──> master
//!                                  v                 │
//! blocks ──────────> receive ──> cache: decode, write, sync, check ──> trainers
//! ```
//!
//! The table is ordered from the parts that know least to those that know most, but imports run both ways: `tasks` runs
//! code of `cache`, `epoch` and `receive`, and `tasks`, `epoch` and `job_record` hold types of `trainers`.
//!
//! | module | knows |
//! |---|---|
//! | `throttle` | how often the loop may pass over all samples |
//! | `config` | what the operator and the process decide |
//! | `tasks` | the work that runs beside the loop |
//! | `cache` | the samples: from a block to a durable, verified copy, within the disk budget |
//! | `storage` | whether the cache is open yet |
//! | `epoch` | what the master's orders mean: which slice trainers may read, and which comes next |
//! | `job_record` | this worker's copy of the job record, and its votes |
//! | `receive` | the transports, the end of a stream, and fetching what the stream did not bring |
//! | `serve` | passing samples on to other workers |
//! | `needs` | when the master is told what this worker lacks, and how far the stream may go |
//! | `trainers` | the local trainers: the barrier, and the answers to their requests |
//! | `event_loop` | the order in which all of these take their turn, the report to the master, and running on before a release |
//!
//! One epoch goes like this. The master names a *goal*, the epoch to work towards. The worker plans it, frees
//! what it no longer needs, and sends its needs. Blocks arrive, and are decoded, hashed, written and synced,
//! while older samples of the coming slice are read back. What is missing at the end is fetched plain. Then the
//! worker reports that it is *ready*. Once all members are, and all trainers have asked, the master *releases* the epoch.

mod cache;
mod config;
mod epoch;
mod event_loop;
mod heritage;
mod job_record;
mod needs;
mod receive;
mod reputation;
mod sample_table;
mod serve;
mod storage;
mod tasks;
#[cfg(test)]
mod tests;
mod throttle;
mod trainers;

pub use self::{
    config::{TrainerFiles, WorkerConfig},
    event_loop::Worker,
    job_record::WorkerRecord,
    tasks::{DiskPool, Done, InlinePool, LaneDisk, MOST_WIDTH, Task},
};
pub use heritage::{bequeath, settings_to_bequeath};
