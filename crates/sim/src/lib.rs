//! The real master, senders, relays and workers on a simulated clock, network and disk.
//!
//! A seed fixes a small job and a mix of faults. A judge checks the promises at every step; then the
//! faults end, and the job must go on. Nothing else has a say, so a seed replays exactly:
//!
//! ```text
//! cargo run --profile sim -p reshuffle-sim -- sweep --seeds 100000
//! cargo run --profile sim -p reshuffle-sim -- replay 1234
//! cargo run --profile sim -p reshuffle-sim -- find --from 1234 "members differ over an early start"
//! ```
//!
//! Seeds from 1000000000 on run over multicast, from 2000000000 on between peers, and the others through relays.
//! The second half of each of those ranges, such as from 500000000 on, has launches as by `reshuffle run`.
//! From 3000000000 on, each billion is aimed at one kind of fault. `scenario.rs` lists them.
//! Any of those seeds plus 100000000000 is that kind of job with readers. Its multiples add more: see `readers.rs`, `mixes.rs` and `takedowns.rs`.

mod bad_peer;
mod breakdowns;
mod clients;
mod corpus;
mod datagrams;
mod fabric;
mod faults;
mod forgery;
mod forks;
pub mod fuzz;
mod halves;
mod impostor;
mod inject;
mod judge;
mod launcher;
mod launches;
mod ledger;
pub mod limits;
mod lists;
pub mod long_waits;
pub mod lost_rack;
mod masters;
mod mixes;
mod network;
mod operator;
mod pool;
mod processes;
pub mod races;
mod random;
mod readers;
mod recording;
mod regroup;
mod relaunch;
mod replaced;
mod run;
mod scenario;
mod shards;
pub mod silent_nodes;
mod slow_relays;
mod split;
pub mod stragglers;
mod takedowns;
mod trace;
mod upgrade;
mod validator;
mod world;

pub use self::{
    faults::Fault,
    halves::FIRST_HALVES_SEED,
    mixes::FIRST_MIXES_SEED,
    readers::{
        FIRST_CHANGES_IN_LEGS_SEED, FIRST_CHANGES_SEED, FIRST_MIXTURE_SEED, FIRST_READERS_SEED,
        FIRST_ROUNDS_SEED,
    },
    run::{Outcome, Sweep, breach_in_other_courses, find, replay, run, sweep},
    scenario::{
        FIRST_BACKUP_SEED, FIRST_BREAKDOWN_SEED, FIRST_CAPPED_PEERS_SEED, FIRST_DAMAGE_SEED,
        FIRST_FORGERY_SEED, FIRST_LARGE_BURSTS_SEED, FIRST_LAUNCH_SEED, FIRST_LEDGER_SEED,
        FIRST_MULTICAST_SEED, FIRST_NEWCOMER_SEED, FIRST_OPEN_EVICTION_SEED, FIRST_OPERATOR_SEED,
        FIRST_PEERS_SEED, FIRST_REFILL_SEED, FIRST_REGROUPING_SEED, FIRST_REPLACEMENT_SEED,
        FIRST_SLOW_OWNER_SEED, FIRST_SLOW_RELAY_SEED, FIRST_SLOW_SENDER_SEED, FIRST_STALL_SEED,
        FIRST_UNHEARD_RELEASE_SEED, FIRST_UPGRADE_SEED, FIRST_VALIDATION_SEED,
    },
    shards::FIRST_FILE_ORDER_SEED,
    stragglers::{FIRST_FULL_QUEUES_SEED, FIRST_STRAGGLERS_SEED},
    takedowns::FIRST_TAKEDOWNS_SEED,
};
