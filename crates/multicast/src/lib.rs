//! The parts of IP multicast that need no socket.
//!
//! A datagram is meant for a handful of workers, and is narrowed down to them in two steps. The switch copies
//! it to the members of one of the [`groups`], about a third of all workers. There the kernel drops it unless
//! the [`datagram`] lists that worker. See journal/multicast.md.

pub mod datagram;
pub mod framing;
pub mod groups;
