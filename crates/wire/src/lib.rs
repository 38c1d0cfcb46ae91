//! Every byte that passes between reshuffle's processes. Nothing here panics on a peer's bytes, and
//! nothing allocates more than a small multiple of what the peer actually sent.
//!
//! Payload goes through three layers: a group's packets are cut into [`block`]s, a block into
//! [`frame`]s, and frames that were lost are made good by [`repair`]. The other modules hold the
//! messages of each kind of link.

pub mod access;
mod address;
pub mod block;
pub mod control;
pub mod election;
pub mod frame;
pub mod key;
pub mod local;
pub mod message;
pub mod pool;
pub mod relay;
pub mod repair;
pub mod status;
pub mod version;
