//! The four kinds of node, each a [`Machine`]: messages and the time go in, messages come out. The same
//! code runs on real sockets in `reshuffle-shell` and on simulated ones in `reshuffle-sim`.

mod fruitless;
mod listener;
mod machine;
pub mod master;
mod master_link;
mod memory;
mod names;
mod needs_pages;
mod pacer;
pub mod relay;
mod relay_links;
pub mod sender;
mod vitals;
mod window_estimator;
pub mod worker;

pub use machine::{Action, Exit, Identity, LinkId, Machine, MulticastSocket, Outbox, Time};
pub use master_link::HEARTBEAT;
pub use memory::Memory;
pub use vitals::{Follower, Vitals};
