//! Copying frames to the workers that are connected. A relay does this, and so does a sender that has no relay.

mod counters;
mod lag;
mod loss;
mod workers;

pub use self::{
    counters::Counters,
    loss::LossyPath,
    workers::{Links, Workers},
};
