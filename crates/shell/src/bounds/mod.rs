//! Bounds on the memory and descriptors that peers can hold, over all of a node's links. Each bound only
//! names the links to cut.

mod handshakes;
mod unfinished;
mod unsent;

pub use self::{handshakes::HandshakeBound, unfinished::UnfinishedBound, unsent::UnsentBound};
