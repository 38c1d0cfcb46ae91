//! The messages to and from a relay: with senders on one side, and with workers on the other.
//! Under multicast and peers there is no relay, and workers exchange the same messages with each sender.

use bytes::Bytes;
use reshuffle_plan::{Membership, SampleId, SizeProfile};
use serde::{Deserialize, Serialize};

pub use crate::address::{Address, AddressBook, Receivers, address_of, aliases};
use crate::{
    bounds,
    control::BallotNumber,
    frame::{BlockId, Incarnation},
    message::{
        DecodeError, LENGTH_BYTES, Malformed, Message, at_most, encode_head, read_compact, write_compact,
    },
    multicast::Announcement,
    numbering::Numbering,
    repair::RepairRequest,
    version::{self, HEADER_MARK},
    voucher::{Claim, MAX_CLAIMS, Verdict, Voucher},
};

pub const MAX_FETCH_SAMPLES: usize = 1024;
pub const MAX_ANNOUNCEMENTS: usize = 256;
/// A worker says `Consumed` after so many bytes.
pub const ACK_BYTES: u64 = 256 << 10;
/// It also says so after each message of this length, by which a relay times its deliveries.
pub const ACK_AT_ONCE_BYTES: u64 = 64 << 10;

/// A sender with more than this still to cross, repairs aside, may begin no further burst.
pub const MAX_UNCONFIRMED_BYTES: u64 = 64 << 20;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum ToRelay {
    /// The first message on a link, and the only one with a version. It must stay the first variant, with
    /// `version` as its first field: that makes its first two bytes the usual [header](crate::version).
    Hello { version: u8, numbering: Numbering, caller: Caller },
    /// From a sender. Its tail is one whole [`FromRelay::Frames`] message, to be passed on as it is.
    Burst(Envelope),
    /// From a sender: all the bursts for this fetch have gone before.
    Fetched { ticket: u64 },
    /// Answered like a hello: to a sender by `Forwarded`, to a worker by `Probed` with number 0.
    Ping,

    /// From a worker: how many bytes of frames it has dealt with so far.
    Consumed { bytes: u64 },
    /// From a worker: answered behind all frames that are queued for it. One that `awaits_stream` is answered
    /// only once no burst of the stream is left waiting at the relay, which is never while the stream runs.
    Probe { number: u64, awaits_stream: bool },
    /// From a worker. Always answered by `Repaired` or `SenderGone`, whether or not frames came.
    Repair(RepairRequest),
    /// From a worker: send these plain. Always answered by `Fetched`, whether or not they came.
    Fetch { number: u64, wanted: FetchList },

    /// From a sender: its stream bursts so far are for a goal that was abandoned, and need not cross.
    Withdraw,
    /// From a sender: all the frames that this worker's request called for have gone before.
    Repaired { asker: Address, block: BlockId },
    /// From a sender: what follows leads up to the release with this serial. The master says so too, but
    /// the next stream can overtake its word.
    CountTowards { serial: u64 },

    /// From a worker, a few times a second while it does not read because its disk has fallen behind.
    DiskIsBusy,

    /// From a worker to a sender: what its peers have said. Always answered by `LabelsChecked`.
    CheckLabels {
        number: u64,
        #[serde(deserialize_with = "at_most::<_, _, MAX_CLAIMS>")]
        claims: Vec<Claim>,
    },

    /// From a worker: a read now waits for this `Fetch`, so it has become urgent.
    Hurry { number: u64 },

    /// From a sender: whether it has a burst that needs a credit. This ends its earlier offer, and any credit for that.
    Offer(Option<Offer>),

    /// From a worker, a few times a second while it has yet to turn to the stream that the link has run on into. That
    /// stream is in no hurry, so it pauses rather than overflow this worker's queue.
    AwaitsItsTurn,

    /// From a worker: it holds these samples of this `Fetch` by now, or no longer asks for them.
    Holds {
        number: u64,
        #[serde(deserialize_with = "at_most::<_, _, MAX_FETCH_SAMPLES>")]
        samples: Vec<SampleId>,
    },
}

/// A sender asks to send one burst of the stream, of about so many bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Offer {
    pub number: u64,
    pub bytes: u32,
}

/// On what terms a relay takes a burst of the stream.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Terms {
    /// Whenever the sender's window has room.
    #[default]
    Window,
    /// One that is larger than that window needs a credit.
    CreditIfLarge,
    Credit,
    /// It takes none, and what waits there would arrive sooner through another relay.
    Closed,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Caller {
    Sender {
        incarnation: Incarnation,
    },
    Worker {
        #[serde(deserialize_with = "worker_name")]
        name: String,
        /// The last committed ballot that lists this process. Of two with one name, the later has the higher.
        listed_by: Option<BallotNumber>,
    },
}

/// The name is kept for as long as the link is, and goes into logs.
fn worker_name<'de, D: serde::Deserializer<'de>>(deserializer: D) -> Result<String, D::Error> {
    let name = <&str>::deserialize(deserializer)?;
    Membership::check_name(name).map(|()| name.into()).map_err(serde::de::Error::custom)
}

impl ToRelay {
    pub fn hello_sender(numbering: Numbering, incarnation: Incarnation) -> Self {
        Self::Hello { version: version::NODES.version, numbering, caller: Caller::Sender { incarnation } }
    }

    pub fn hello_worker(numbering: Numbering, name: String, listed_by: Option<BallotNumber>) -> Self {
        Self::Hello { version: version::NODES.version, numbering, caller: Caller::Worker { name, listed_by } }
    }
}

impl Message for ToRelay {
    fn write(&self, out: &mut Vec<u8>) {
        write_compact(self, out);
    }

    fn read(body: &[u8]) -> Result<(Self, &[u8]), DecodeError> {
        let is_hello = body.first() == Some(&HEADER_MARK);
        if is_hello {
            version::NODES.strip_header(body)?;
        }
        match read_compact(body)? {
            // postcard also reads a tag that is padded to two bytes, which would get round the check.
            (Self::Hello { .. }, _) if !is_hello => Err(Malformed("hello").into()),
            read => bounds::check(body, read),
        }
    }
}

/// What a relay must know about a burst, which is one message of frames.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Envelope {
    pub to: Receivers,
    pub purpose: Purpose,
    /// How much of the burst is packets, as against headers.
    pub payload_bytes: u32,
}

impl Envelope {
    /// The length of its [`burst_head`], which crosses the link with the frames.
    pub fn link_bytes(&self) -> usize {
        const TAG_BYTES: usize = 1;
        let counted = postcard::serialize_with_flavor(self, postcard::ser_flavors::Size::default());
        LENGTH_BYTES + TAG_BYTES + counted.expect("counting cannot fail")
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Purpose {
    Stream,
    Fetch,
    /// Goes ahead of the rest, and outside the sender's window.
    Repair,
}

/// The samples that a fetch asks for.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct FetchList {
    #[serde(deserialize_with = "at_most::<_, _, MAX_FETCH_SAMPLES>")]
    pub samples: Vec<SampleId>,
    /// Only the stripes that overlap these bytes, for a huge sample of which the rest has come.
    pub span: Option<std::ops::Range<u64>>,
    /// A read waits for it, so it goes ahead of other fetches.
    #[serde(default)]
    pub is_urgent: bool,
    /// So many of the samples are no repair, since no peer was to keep them.
    #[serde(default)]
    pub planned: u32,
}

impl FetchList {
    /// About what a label adds to an answer.
    pub const LABEL_BYTES: u64 = 100;

    /// Asks for none of the samples' bytes.
    pub fn labels(samples: Vec<SampleId>) -> Self {
        Self { samples, span: Some(0..0), is_urgent: true, planned: 0 }
    }

    pub fn planned_share(&self) -> f64 {
        (f64::from(self.planned) / self.samples.len().max(1) as f64).min(1.0)
    }

    /// About what its answer weighs, with the labels.
    pub fn estimate_bytes(&self, sizes: &SizeProfile) -> u64 {
        let most = self.span.as_ref().map_or(u64::MAX, |span| span.end.saturating_sub(span.start));
        let bytes = self
            .samples
            .iter()
            .map(|&sample| sizes.estimate(sample).min(most).saturating_add(Self::LABEL_BYTES));
        bytes.fold(0, u64::saturating_add)
    }

    pub fn is_for_labels(&self) -> bool {
        self.span == Some(0..0)
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum FromRelay {
    /// To a worker. Its tail is frames, end to end.
    Frames,
    /// To a worker: the answer to its `Probe`.
    Probed { number: u64 },
    /// To a worker, behind whatever was sent for its `Fetch`.
    Fetched { number: u64 },

    /// To a sender: the bytes of its bursts' tails that have crossed the link or were withdrawn, repairs
    /// aside, and how many more it should have waiting. A sender that is far away needs more than that.
    Forwarded { bytes: u64, window_bytes: u64 },
    /// To the sender of a block: a worker's request for its lost frames.
    Repair { from: Address, request: RepairRequest },
    /// To a sender: a worker's fetch. Answered by `Fetched` with the same ticket.
    Fetch { from: Address, ticket: u64, wanted: FetchList },

    /// To a worker, behind whatever was sent for its request.
    Repaired { block: BlockId },
    /// To all workers: the requests that this sender had will not be answered.
    SenderGone { sender: Incarnation },

    /// From a multicast sender, in answer to a worker's hello: what opens its datagrams, and how long they may be.
    /// It comes again, with the same key, when that length changes.
    Key { sender: Incarnation, key: [u8; 20], mtu: u16 },
    /// From a multicast sender: blocks that it has sent to this worker. Their bytes count towards `Consumed`.
    Announced(#[serde(deserialize_with = "at_most::<_, _, MAX_ANNOUNCEMENTS>")] Vec<Announcement>),

    /// From a sender, with no verdict if it is too busy.
    LabelsChecked { number: u64, verdict: Option<Verdict> },
    /// From a sender under peers, for samples that it has sent to this worker.
    Vouchers(#[serde(deserialize_with = "at_most::<_, _, MAX_CLAIMS>")] Vec<(SampleId, Voucher)>),

    /// To a sender: this `Fetch` has become urgent.
    Hurry { ticket: u64 },
    /// To a sender, whenever it changes.
    Terms(Terms),
    /// To a sender: its [`Offer`] is granted. It sends any one burst of the stream at once, or gives the credit up.
    Credit { number: u64 },
    /// To a sender: these samples of this `Fetch` need not be sent.
    Holds {
        ticket: u64,
        #[serde(deserialize_with = "at_most::<_, _, MAX_FETCH_SAMPLES>")]
        samples: Vec<SampleId>,
    },
}

impl Message for FromRelay {
    fn write(&self, out: &mut Vec<u8>) {
        write_compact(self, out);
    }

    fn read(body: &[u8]) -> Result<(Self, &[u8]), DecodeError> {
        bounds::check(body, read_compact(body)?)
    }
}

/// The start of a [`FromRelay::Frames`] message.
pub fn frames_head(frame_bytes: usize) -> Vec<u8> {
    encode_head(&FromRelay::Frames, frame_bytes)
}

/// What goes before `message` to make it a burst.
pub fn burst_head(envelope: Envelope, message: &Bytes) -> Bytes {
    encode_head(&ToRelay::Burst(envelope), message.len()).into()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_envelope_is_charged_what_it_takes() {
        for to in [Receivers::Everybody, Receivers::These([0, 128, Address::MAX][..].into())] {
            let envelope = Envelope { to, purpose: Purpose::Repair, payload_bytes: 70_000 };
            assert_eq!(envelope.link_bytes(), burst_head(envelope, &Bytes::new()).len());
        }
    }
}
