//! What master, sender, relay and worker share. Each is a [`Machine`]: messages and the time go in, messages come
//! out. The same code runs on real sockets in `reshuffle-shell` and on simulated ones in `reshuffle-sim`.

pub mod backlog;
pub mod fan_out;
pub mod fruitless;
pub mod listener;
pub mod machine;
pub mod master_link;
mod memory;
pub mod names;
pub mod needs_pages;
pub mod pacer;
pub mod relay_links;
pub mod speedometer;
mod vitals;
pub mod window_estimator;

pub use machine::{
    Action, Exit, Identity, LinkId, Machine, MulticastSocket, Outbox, Prepare, Prepared, Suspect, Time,
};
pub use memory::Memory;
pub use reshuffle_wire::cadence::HEARTBEAT;
pub use vitals::{Follower, Vitals};
