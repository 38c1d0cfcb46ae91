//! Every byte that passes between reshuffle's processes. Nothing here panics on a peer's bytes, and
//! nothing allocates more than a small multiple of what the peer actually sent.

pub mod local;
pub mod message;
