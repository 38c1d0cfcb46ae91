//! The messages between two workers, under `--transport peers`. The one that wants samples dials their last owner.
//!
//! ```text
//! Hello ->        <- Welcome, or Busy
//! Send  ->        <- Blocks
//! Receipt ->
//! ```
//!
//! Neither trusts the other. A block is used only once a sender has [checked its label](crate::voucher).

use reshuffle_agreement::newtype;
use reshuffle_plan::SampleId;
use serde::{Deserialize, Serialize};

use crate::{
    bounds,
    message::{DecodeError, Message, at_most, read_compact, write_compact},
    numbering::NumberingId,
    version,
    voucher::Voucher,
};

pub const MAX_REQUEST_SAMPLES: usize = 1024;
/// A worker turns further callers away.
pub const MAX_CALLERS: usize = 32;
/// A caller may have so many `Send`s unanswered.
pub const MAX_OPEN_REQUESTS: usize = 4;
/// A `Send` names samples of at most so many bytes together, or else just one.
pub const MAX_REQUEST_BYTES: u64 = 1 << 20;

/// The operator's choices, which the master passes on.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PeerSettings {
    /// The cap on what each worker sends to the others, and on what it receives from them.
    pub bits_per_second: Option<u64>,
}

newtype! {
    /// A hash of the last release, the goal's epoch and its members. Workers with the same agree on who owes what.
    ExchangeId(u64)
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum ToPeer {
    /// The first message. It is welcomed once the owner has come to the same exchange. A hello with no
    /// exchange is for a refill: it is welcomed at once, and the caller's receipts and waivers free nothing.
    /// It names the run by its [first numbering](crate::numbering::Numbering::first_id). Additions need not agree, since a
    /// sender checks the labels.
    Hello { run: NumberingId, exchange: Option<ExchangeId> },
    /// Asks for this stripe of each sample. Answered by `Blocks`, in the order of asking.
    Send {
        #[serde(deserialize_with = "at_most::<_, _, MAX_REQUEST_SAMPLES>")]
        samples: Vec<SampleId>,
        stripe: u32,
    },
    /// The caller holds these durably, unless the owner's answer lacked them or was damaged.
    Receipt(#[serde(deserialize_with = "at_most::<_, _, MAX_REQUEST_SAMPLES>")] Vec<SampleId>),
    /// The caller has found the owner far slower than others, and has turned to a sender for help.
    TooSlow,
    /// The caller has left these to the senders, and will not ask for them. It does not hold them yet.
    Waiver(#[serde(deserialize_with = "at_most::<_, _, MAX_REQUEST_SAMPLES>")] Vec<SampleId>),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum FromPeer {
    /// An owner with room for both of its slices needs no receipts. One `is_slow` if other callers have found it so.
    /// It divides its speed among so many `callers`, and holds so many hundredths of its own coming slice.
    Welcome { needs_receipts: bool, is_slow: bool, callers: u8, percent_held: u8 },
    /// The owner has too many callers, and hangs up.
    Busy,
    /// The message's tail is plain [blocks](crate::block) of these lengths and with these vouchers. Samples that
    /// the owner lacks are left out.
    Blocks(#[serde(deserialize_with = "at_most::<_, _, MAX_REQUEST_SAMPLES>")] Vec<(u32, Voucher)>),
    /// The owner sends all that the job's cap allows, so what one caller gets says nothing of its speed. It says so behind an
    /// answer, and twice a second to a caller whose request waits for the cap.
    AtItsCap,
}

/// The only kind of message on a node's link to its own listener: where workers can dial it, or why they cannot.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Listening(pub Result<String, String>);

impl Message for ToPeer {
    fn write(&self, out: &mut Vec<u8>) {
        out.extend(version::NODES.header());
        write_compact(self, out);
    }

    fn read(body: &[u8]) -> Result<(Self, &[u8]), DecodeError> {
        bounds::check(body, read_compact(version::NODES.strip_header(body)?)?)
    }
}

impl Message for FromPeer {
    fn write(&self, out: &mut Vec<u8>) {
        write_compact(self, out);
    }

    fn read(body: &[u8]) -> Result<(Self, &[u8]), DecodeError> {
        bounds::check(body, read_compact(body)?)
    }
}

impl Message for Listening {
    fn write(&self, out: &mut Vec<u8>) {
        write_compact(self, out);
    }

    fn read(body: &[u8]) -> Result<(Self, &[u8]), DecodeError> {
        read_compact(body)
    }
}
