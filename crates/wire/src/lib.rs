//! Every byte that passes between reshuffle's processes. Nothing here panics on a peer's bytes, and
//! nothing allocates more than a small multiple of what the peer actually sent.
//!
//! Payload goes through three layers: a group's packets are cut into [`block`]s, a block into
//! [`frame`]s, and frames that were lost are made good by [`repair`]. A relay may pass on only [`half`] of a block.
//!
//! Each kind of link has a module of messages: [`control`] to and from the master, with [`ballot`] and
//! [`status`]; [`relay`], with [`multicast`]; [`peer`], between workers; and [`local`], between trainer and worker. [`message`] encodes them, [`version`]
//! names their versions, and [`access`] says which role may send which.
//!
//! The job [`record`] crosses links as a [`patch`]. [`stored`] says how it is saved and how to add a field, and [`legacy`]
//! reads what earlier releases saved.

pub mod access;
mod address;
pub mod ballot;
pub mod block;
pub mod bounds;
pub mod cadence;
pub mod claim;
pub mod control;
pub mod erasure;
pub mod file_order;
pub mod frame;
mod frame_runs;
pub mod framed_block;
pub mod half;
mod job_state;
pub mod key;
pub mod legacy;
pub mod local;
pub mod message;
pub mod multicast;
pub mod numbering;
pub mod patch;
pub mod peer;
pub mod pool;
pub mod record;
pub mod relay;
pub mod repair;
pub mod roster;
mod shared_link;
pub mod status;
pub mod stored;
pub mod version;
pub mod voucher;
pub mod xor;
