//! Answers single workers' fetches, with plain samples, in the order of asking. Those that reads wait for overtake
//! the rest.

use std::collections::{BTreeMap, BTreeSet};

use reshuffle_marks::mark;
use reshuffle_node::{Outbox, Time};
use reshuffle_plan::{MAX_GROUP_SAMPLES, SampleId, SizeProfile};
use reshuffle_wire::relay::{Address, FetchList, MAX_FETCH_SAMPLES, Receivers};
use smallvec::smallvec;

use super::{
    batch::{Batch, BatchKind, Item},
    fair_queue::FairQueue,
    pool::TaskPool,
    queue::SendQueue,
    repair::RepairCache,
    transport::{Burst, FetchId, Room, Transport},
};

/// Room for four of the longest fetches from each of 2,000 workers.
const MAX_BACKLOG_BYTES: usize = 32 << 20;
/// With strict priority, workers whose every read waits for an urgent fetch would starve the ordinary fetches.
const URGENT_IN_A_ROW: usize = 8;

pub struct FetchServer {
    /// All that have been accepted and not ended, wherever they are.
    open: BTreeMap<FetchId, OpenFetch>,
    /// Fetches that wait for the pool. They are kept as they were asked, at four bytes a sample, since a batch
    /// takes thirty times that.
    backlog: FairQueue<Fetch>,
    backlog_bytes: usize,
    queue: SendQueue<(FetchId, Answer)>,
}

pub struct Fetch {
    pub id: FetchId,
    pub from: Address,
    pub wanted: FetchList,
}

struct OpenFetch {
    is_urgent: bool,
    /// The samples that its worker has withdrawn since it asked.
    held: BTreeSet<SampleId>,
}

enum Answer {
    /// With the first of them. Only labels come several at a time.
    Samples(SampleId, Burst),
    End,
}

impl Fetch {
    fn memory_bytes(&self) -> usize {
        size_of::<Self>() + self.wanted.samples.capacity() * size_of::<SampleId>()
    }

    fn into_batch(self, can_send: impl Fn(SampleId) -> bool) -> Batch {
        let (packets, together) =
            if self.wanted.is_for_labels() { (smallvec![], MAX_GROUP_SAMPLES) } else { (smallvec![1], 1) };
        let Self { id, from, wanted: FetchList { mut samples, span, .. } } = self;
        let item = |samples: &[SampleId]| Item {
            samples: samples.into(),
            packets: packets.clone(),
            to: Receivers::These(smallvec![from]),
            span: span.clone(),
        };
        samples.retain(|&sample| can_send(sample));
        let items = samples.chunks(together).map(item).collect();
        Batch::new(BatchKind::Fetch(id), items)
    }
}

impl Batch {
    pub fn is_fetch(&self) -> bool {
        matches!(self.kind, BatchKind::Fetch(_))
    }
}

impl FetchServer {
    pub fn new() -> Self {
        Self {
            open: BTreeMap::new(),
            backlog: FairQueue::new(URGENT_IN_A_ROW),
            backlog_bytes: 0,
            queue: SendQueue::new(FairQueue::with_flows(
                URGENT_IN_A_ROW,
                |((one, _), _), ((other, _), _)| one == other,
            )),
        }
    }

    /// Adds a fetch to the backlog. If that is full the fetch ends at once, and its worker will ask again.
    pub fn accept(&mut self, fetch: Fetch, transport: &mut dyn Transport, out: &mut Outbox) {
        if self.backlog_bytes + fetch.memory_bytes() > MAX_BACKLOG_BYTES {
            tracing::debug!(from = fetch.from, "turned a fetch away, as the backlog is full");
            return transport.end_fetch(fetch.id, out);
        }
        self.backlog_bytes += fetch.memory_bytes();
        let is_urgent = fetch.wanted.is_urgent;
        self.open.insert(fetch.id, OpenFetch { is_urgent, held: BTreeSet::new() });
        self.backlog.push(fetch, is_urgent);
    }

    pub fn hurry(&mut self, id: FetchId) {
        if self.open.get_mut(&id).is_some_and(|open| !std::mem::replace(&mut open.is_urgent, true)) {
            self.backlog.hurry(|fetch| fetch.id == id);
            self.queue.hurry(|&(of, _)| of == id);
        }
    }

    pub fn leave_out(&mut self, id: FetchId, samples: Vec<SampleId>) {
        if let Some(OpenFetch { held, .. }) = self.open.get_mut(&id) {
            let room = MAX_FETCH_SAMPLES - held.len();
            held.extend(samples.into_iter().take(room));
        }
    }

    pub fn is_idle(&self) -> bool {
        self.open.is_empty()
    }

    /// Ends all fetches at once. Workers ask again for what they still want.
    pub fn end_all(&mut self, transport: &mut dyn Transport, out: &mut Outbox) {
        while let Some((&id, _)) = self.open.first_key_value() {
            self.end(id, transport, out);
        }
        self.backlog.clear();
        self.backlog_bytes = 0;
        self.queue.clear();
    }

    /// Gives the pool as many fetches as there is room for, without the samples that are withheld.
    pub fn submit(
        &mut self,
        pool: &mut dyn TaskPool,
        sizes: &SizeProfile,
        is_lossless: bool,
        is_withheld: impl Fn(SampleId) -> bool,
    ) {
        self.queue.submit(pool, sizes);
        while self.queue.has_room(pool)
            && let Some(fetch) = self.backlog.pop()
        {
            self.backlog_bytes -= fetch.memory_bytes();
            let batch = fetch.into_batch(|sample| !is_withheld(sample));
            self.queue.add([Batch { is_lossless, ..batch }]);
            self.queue.submit(pool, sizes);
        }
    }

    /// Queues the bursts of a batch that is back from the pool, and then the fetch's end or the batch again.
    pub fn encoded(
        &mut self,
        id: FetchId,
        mut batch: Batch,
        repairs: &mut RepairCache,
        transport: &dyn Transport,
    ) {
        self.queue.take_back(&batch);
        let Some(&OpenFetch { is_urgent, .. }) =
            self.open.get(&id).filter(|_| transport.room_for_fetch(id) != Room::Closed)
        else {
            self.open.remove(&id);
            return;
        };
        for block in &batch.encoded {
            let burst = block.burst();
            let bytes = burst.frames.len();
            self.queue.push_ready((id, Answer::Samples(block.item.samples[0], burst)), bytes, is_urgent);
        }
        repairs.keep(std::mem::take(&mut batch.encoded));
        if batch.is_done() {
            self.queue.push_ready((id, Answer::End), 0, is_urgent);
        } else {
            self.queue.resume(batch);
        }
    }

    pub fn urgent_is_next(&self) -> bool {
        self.queue.urgent_is_next()
    }

    pub fn is_encoding(&self) -> bool {
        self.queue.is_encoding()
    }

    /// Sends the first answer, or drops it if its link has gone, and returns the bytes of frames that were sent.
    /// Returns `None` if there is no answer, or no room for it.
    pub fn send_next(&mut self, now: Time, transport: &mut dyn Transport, out: &mut Outbox) -> Option<usize> {
        let room = transport.room_for_fetch(self.queue.first_ready()?.0);
        if room == Room::Full {
            return None;
        }
        let mut bytes = 0;
        match self.queue.pop_ready(now)? {
            (id, Answer::End) => self.end(id, transport, out),
            _ if room == Room::Closed => {}
            (id, Answer::Samples(sample, _))
                if self.open.get(&id).is_some_and(|it| it.held.contains(&sample)) =>
            {
                mark!("a fetch leaves out what the stream has brought");
            }
            (id, Answer::Samples(_, burst)) => {
                bytes = burst.frames.len();
                transport.send_fetched(now, id, burst, out);
            }
        }
        // An end needs no room and no turn. Until it comes, a worker that has lost the samples cannot ask again.
        while let Some((id, _)) = self.queue.pop_free(|(_, answer)| matches!(answer, Answer::End)) {
            self.end(id, transport, out);
        }
        Some(bytes)
    }

    fn end(&mut self, id: FetchId, transport: &mut dyn Transport, out: &mut Outbox) {
        if self.open.remove(&id).is_some() && transport.room_for_fetch(id) != Room::Closed {
            transport.end_fetch(id, out);
        }
    }
}
