//! Runs a node's state machine on real sockets, threads, files and time. It takes no decision about the job.
//!
//! [`Network`] is the event loop, and the place to start. Under it, `links` holds every `connection` and
//! keeps the `bounds`. A connection is a `stream`, which [`security`] may wrap in TLS, with its `incoming`
//! and `outgoing` bytes. While payload flows fast, `socket_threads` move those, and a worker's tasks send by `lanes`.
//! A master's record is kept by a [`ledger`].

pub mod addresses;
mod bounds;
mod connection;
mod disk_threads;
mod incoming;
pub mod inspector;
mod lanes;
pub mod ledger;
mod links;
mod loop_load;
pub mod multicast;
mod network;
pub mod operator;
mod outgoing;
mod packet_sizes;
mod porter;
mod reader;
mod resolver;
pub mod security;
mod sender_threads;
mod socket;
mod socket_threads;
mod stream;
mod unix_stream;
pub mod uptime;

pub use disk_threads::DiskThreads;
pub use lanes::Lanes;
pub use network::{InterfaceOptions, Network};
pub use porter::Porter;
pub use sender_threads::SenderThreads;

/// A panic on any thread ends the node, so a poisoned lock needs no care.
fn lock<T: ?Sized>(mutex: &std::sync::Mutex<T>) -> std::sync::MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(std::sync::PoisonError::into_inner)
}
