//! The thin shell around each node: sockets, threads, the clock and the ledger. It decides nothing.

mod connection;
mod incoming;
pub mod ledger;
pub mod multicast;
mod network;
pub mod operator;
pub mod probe;
mod resolver;
pub mod security;
mod sender_threads;
mod socket;
mod unfinished;
mod unsent;

pub use network::Network;
pub use sender_threads::SenderThreads;
