//! Repairs lost frames. Only a block's own receivers ask, and only for that block.
//!
//! Receivers lose different frames, so resending pays for the sum of their losses. Any parity frame
//! stands in for any lost one, so parity pays only for the worst receiver's.

mod assembler;
#[cfg(target_arch = "x86_64")]
mod gfni;
mod parity;
mod sent;
#[cfg(test)]
mod tests;

use serde::{Deserialize, Serialize};

pub use self::{
    assembler::Assembler,
    sent::{ParityTask, RepairRecipients, SentBlock},
};
use crate::{
    frame::{BlockId, MAX_ORIGINALS},
    message::at_most,
};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum RepairMode {
    #[default]
    Parity,
    Resend,
}

/// As a request's `parity_from`, it asks for the lost frames themselves.
pub const NO_PARITY: u16 = u16::MAX;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RepairRequest {
    pub block: BlockId,
    /// As many lost original shards as the receiver is short of. Any parity shard can replace any of them.
    #[serde(deserialize_with = "at_most::<_, _, MAX_ORIGINALS>")]
    pub missing: Vec<u16>,
    /// Parity shards before this one have been received or given up for lost. Naming a range, not a
    /// count, lets the sender merge the requests of several receivers without waiting for them all.
    pub parity_from: u16,
}
