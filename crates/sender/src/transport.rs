//! The boundary between a sender and the network that carries its bursts to the workers.
//!
//! The sender decides what is sent, to whom and in which order. A transport decides by which way and how fast,
//! and brings back the workers' requests. It knows nothing of schemes, epochs or the corpus.

use bytes::Bytes;
use reshuffle_node::{LinkId, Outbox, Time};
use reshuffle_wire::{
    control::{LinkSettings, Order, ToMaster},
    frame::BlockId,
    multicast::Announcement,
    numbering::Numbering,
    relay::{Address, FetchList, Receivers},
    repair::RepairRequest,
    voucher::{Claim, Verdict, VoucherKey},
};

use super::one_pass::OnePass;

/// Frames of one block, and the workers that should hear them.
pub struct Burst {
    pub to: Receivers,
    /// One whole message of frames.
    pub frames: Bytes,
    /// How much of that is packets, as against headers.
    pub payload_bytes: u32,
    /// Present if these are all the frames of a block that was cut for datagrams.
    pub announcement: Option<Announcement>,
}

/// Names a run of segments that the master has assigned. Ids are never reused, so work for an abandoned chunk
/// is recognised whenever it turns up.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct ChunkId(pub u64);

/// A worker's fetch. Its answer leaves by the link that brought it, so that its end cannot overtake its samples.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct FetchId {
    pub link: LinkId,
    pub ticket: u64,
}

/// A worker that has asked for a repair, and the link that brought the request.
#[derive(Clone, Copy, Debug)]
pub struct Asker {
    pub link: LinkId,
    pub address: Address,
}

pub enum Event {
    /// A burst of the stream has crossed the shared link.
    Crossed(ChunkId),
    /// A burst of the stream may not have crossed, and is handed back.
    Returned(ChunkId, Burst),
    /// A worker wants samples plain. It waits until [`Transport::end_fetch`].
    Fetch { id: FetchId, from: Address, wanted: FetchList },
    /// A read has come to wait for this fetch.
    Hurry(FetchId),
    /// The worker holds these samples of this fetch by now.
    Holds(FetchId, Vec<reshuffle_plan::SampleId>),
    /// A worker has lost frames. It waits until [`Transport::end_repair`].
    Repair { asker: Asker, request: RepairRequest },
    /// A worker's peers have said this. It waits until [`Transport::send_verdict`].
    CheckLabels { id: FetchId, claims: Vec<Claim> },
}

/// Whether the answer to a fetch can be sent now.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Room {
    Free,
    Full,
    /// The worker's link has gone, and the worker will ask again.
    Closed,
}

/// How the stream's next batch is to leave.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Departure {
    /// As bursts, through [`Transport::send_stream`].
    Queued,
    /// The batch's encoder sends it.
    InOnePass,
    /// The batch's encoder will send it, but not yet.
    Later,
}

pub trait Transport {
    /// A master has welcomed this sender.
    fn welcomed(&mut self, _now: Time, _link: &LinkSettings) {}

    /// Comes with each welcome, and hangs up as the [rules](reshuffle_wire::numbering) say.
    fn follow_numbering(&mut self, now: Time, numbering: &Numbering, out: &mut Outbox);

    /// Comes with each welcome, since the job may have added a source.
    fn vouch_with(&mut self, _key: &VoucherKey) {}

    /// Takes an order of the master's that is not for the sender itself.
    fn obey(&mut self, order: Order, out: &mut Outbox);

    /// Takes a message from any link but the master's.
    fn receive(&mut self, now: Time, link: LinkId, body: &[u8], out: &mut Outbox);

    fn closed(&mut self, now: Time, link: LinkId);

    /// Opens links, and gives up dead ones.
    fn poll(&mut self, now: Time, out: &mut Outbox);

    /// When it must be polled again, if that is urgent.
    fn due_at(&mut self, _now: Time) -> Option<Time> {
        None
    }

    /// What it has to tell the master.
    fn take_report(&mut self, _now: Time) -> Option<ToMaster> {
        None
    }

    /// Closes all its links, since another transport takes its place.
    fn shut_down(&mut self, out: &mut Outbox);

    /// What workers have acknowledged so far, where a stream may go in file order.
    fn delivered_bytes(&self) -> u64 {
        0
    }

    /// Whether it has lately sent as fast as its share of the cap allows, if it has one.
    fn uses_its_rate(&self) -> bool {
        false
    }

    /// Where workers dial this sender, if they do.
    fn address(&self) -> Option<String> {
        None
    }

    /// What each frame of the stream must fit, if it travels as a datagram.
    fn mtu(&self) -> Option<u16> {
        None
    }

    /// What has happened, oldest first.
    fn next_event(&mut self) -> Option<Event>;

    /// Whether there is any way to the workers. The master gives no segments to a sender without one.
    fn is_connected(&self) -> bool;

    /// Whether a burst of so many bytes can be sent now.
    fn has_room_for_stream(&self, bytes: usize) -> bool;

    /// Comes after each round of sending, with the length of the stream's next burst if one has found no room.
    fn ask_for_room(&mut self, _now: Time, _bytes: Option<usize>, _out: &mut Outbox) {}

    /// Sends a burst for which there is room, and counts it towards the release with this `serial`.
    /// It ends in one [`Event::Crossed`] or [`Event::Returned`], unless it is withdrawn.
    fn send_stream(&mut self, now: Time, chunk: ChunkId, burst: Burst, serial: u64, out: &mut Outbox);

    /// For a batch whose blocks have receivers like these.
    fn departure_for(&mut self, _now: Time, _to: &Receivers) -> Departure {
        Departure::Queued
    }

    /// After [`Departure::InOnePass`]. Takes each block's receivers and likely bytes, and `serial` as [`Self::send_stream`] does.
    fn begin_one_pass(&mut self, _now: Time, _blocks: &[(&Receivers, u64)], _serial: u64) -> Option<OnePass> {
        None
    }

    /// Counts what the encoder has sent, and announces the blocks that it has checked. Those have then crossed the link.
    fn end_one_pass(&mut self, _now: Time, _pass: OnePass, _out: &mut Outbox) {}

    /// Drops the bursts of the stream that have yet to cross.
    fn withdraw_stream(&mut self, out: &mut Outbox);

    fn room_for_fetch(&self, fetch: FetchId) -> Room;

    /// Sends a burst for which there is room.
    fn send_fetched(&mut self, now: Time, fetch: FetchId, burst: Burst, out: &mut Outbox);

    /// Tells the worker, behind the fetch's bursts, that no more will come.
    fn end_fetch(&mut self, fetch: FetchId, out: &mut Outbox);

    /// Answers an [`Event::CheckLabels`], if this transport has any.
    fn send_verdict(&mut self, _asked: FetchId, _verdict: Option<Verdict>, _out: &mut Outbox) {}

    /// Sends a burst ahead of all others. It needs no room, since a worker's whole block waits for it.
    fn send_repair(&mut self, asker: Asker, burst: Burst, out: &mut Outbox);

    /// Tells the worker, behind the repair's frames, that no more will come.
    fn end_repair(&mut self, asker: Asker, block: BlockId, out: &mut Outbox);
}
