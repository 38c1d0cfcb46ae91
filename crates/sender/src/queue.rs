//! A bounded pipeline from batches to what can be sent. The stream has one, and the fetches another.
//!
//! ```text
//! waiting -> with the pool -> ready
//! ```

use std::{collections::VecDeque, time::Duration};

use reshuffle_node::{Time, machine::ms};
use reshuffle_plan::SizeProfile;
use reshuffle_wire::file_order::RANGE_BYTES;

use super::{
    batch::Batch,
    fair_queue::FairQueue,
    planner::Appetite,
    pool::{Task, TaskPool},
    throughput::Throughput,
};

/// Encoding pauses while this much is ready, unless the lead is longer.
const READY_BYTES: u64 = 16 << 20;
/// The queue runs so far ahead of the link. That keeps the encoders busy while the event loop waits for a core.
const LEAD: Duration = ms(15);
/// Where reads are slow to come.
const REMOTE_LEAD: Duration = ms(200);
/// A range of a shard may take a quarter of a second to come. With a shorter lead the rate could not grow.
const RANGES_LEAD: Duration = ms(500);
/// All that has been read ahead is read again if the sender loses its work, so the lead is no longer than it must be.
const LEAST_RANGES_LEAD_BYTES: u64 = 3 * RANGE_BYTES;
const MAX_LEAD_BYTES: u64 = 768 << 20;

pub struct SendQueue<T> {
    waiting: VecDeque<Batch>,
    /// The batches that the pool has, and their weight.
    encoding: usize,
    encoding_bytes: u64,
    /// Each with the memory that it takes.
    ready: FairQueue<(T, u64)>,
    ready_bytes: u64,
    sent: Throughput,
}

impl<T> SendQueue<T> {
    /// `ready` is empty, and sets the order of sending.
    pub fn new(ready: FairQueue<(T, u64)>) -> Self {
        Self {
            waiting: VecDeque::new(),
            encoding: 0,
            encoding_bytes: 0,
            ready,
            ready_bytes: 0,
            sent: Throughput::default(),
        }
    }

    pub fn add(&mut self, batches: impl IntoIterator<Item = Batch>) {
        self.waiting.extend(batches);
    }

    /// Puts a batch that is only partly encoded first in line again.
    pub fn resume(&mut self, batch: Batch) {
        self.waiting.push_front(batch);
    }

    /// Whether fewer batches wait than the pool has, or should have.
    pub fn is_running_low(&self, pool: &dyn TaskPool) -> bool {
        self.waiting.len() < pool.width().max(self.encoding)
    }

    /// How many batches the pool has yet to be given.
    pub fn waiting(&self) -> usize {
        self.waiting.len()
    }

    pub fn appetite(&self) -> Appetite {
        Appetite { batches: self.encoding, batch_bytes: self.sent.batch_bytes() }
    }

    pub fn is_encoding(&self) -> bool {
        self.encoding > 0
    }

    /// Whether the pool should be given another batch.
    pub fn has_room(&self, pool: &dyn TaskPool) -> bool {
        if self.waiting.front().is_some_and(Batch::is_a_range) {
            let lead_bytes = self.sent.bytes_in(RANGES_LEAD).clamp(LEAST_RANGES_LEAD_BYTES, MAX_LEAD_BYTES);
            // A batch that has been read already would otherwise hold its bytes and wait.
            let has_been_read = self.waiting.front().is_some_and(Batch::has_read_ahead);
            return has_been_read || self.ready_bytes + self.encoding_bytes < lead_bytes;
        }
        let lead = if pool.lead_bytes() == 0 { LEAD } else { REMOTE_LEAD };
        let lead_bytes = self.sent.bytes_in(lead).min(MAX_LEAD_BYTES).max(pool.lead_bytes());
        (self.ready_bytes < READY_BYTES && self.encoding < pool.width())
            || self.ready_bytes + self.encoding_bytes < lead_bytes
    }

    /// Gives the pool as many of the waiting batches as there is room for.
    pub fn submit(&mut self, pool: &mut dyn TaskPool, sizes: &SizeProfile) {
        self.submit_while(pool, sizes, |_, _| true);
    }

    /// Submits batches, until `may_go` refuses one. That is also told how many the pool has.
    pub fn submit_while(
        &mut self,
        pool: &mut dyn TaskPool,
        sizes: &SizeProfile,
        mut may_go: impl FnMut(&mut Batch, usize) -> bool,
    ) {
        while self.has_room(pool)
            && let Some(mut batch) = self.waiting.pop_front_if(|batch| may_go(batch, self.encoding))
        {
            batch.weigh(sizes);
            self.encoding += 1;
            self.encoding_bytes += batch.weight_bytes;
            pool.submit(Task::Encode(Box::new(batch)));
        }
    }

    /// Frees the room of a batch that is back from the pool.
    pub fn take_back(&mut self, batch: &Batch) {
        assert!(self.encoding > 0, "a batch came back that had not been submitted");
        self.encoding -= 1;
        self.encoding_bytes -= batch.weight_bytes;
    }

    /// Counts bytes that left without having been ready here.
    pub fn count_sent(&mut self, now: Time, bytes: u64) {
        self.sent.count(now, bytes);
    }

    /// Adds something to send. It counts for more than its frames, so that empty answers cannot pile up.
    pub fn push_ready(&mut self, item: T, frame_bytes: usize, is_urgent: bool) {
        let bytes = (size_of::<(T, u64)>() + frame_bytes) as u64;
        self.ready_bytes += bytes;
        self.ready.push((item, bytes), is_urgent);
    }

    /// Makes the chosen ones of the ready items urgent.
    pub fn hurry(&mut self, is_chosen: impl Fn(&T) -> bool) {
        self.ready.hurry(|(item, _)| is_chosen(item));
    }

    pub fn first_ready(&self) -> Option<&T> {
        self.ready.peek().map(|(item, _)| item)
    }

    pub fn urgent_is_next(&self) -> bool {
        self.ready.urgent_is_next()
    }

    pub fn pop_ready(&mut self, now: Time) -> Option<T> {
        let (item, bytes) = self.ready.pop()?;
        self.ready_bytes -= bytes;
        self.sent.count(now, bytes);
        Some(item)
    }

    /// See [`FairQueue::pop_free`].
    pub fn pop_free(&mut self, is_free: impl Fn(&T) -> bool) -> Option<T> {
        let (item, bytes) = self.ready.pop_free(|(item, _)| is_free(item))?;
        self.ready_bytes -= bytes;
        Some(item)
    }

    /// Drops all that is waiting or ready. What the pool has is still counted, since it will come back.
    pub fn clear(&mut self) {
        self.waiting.clear();
        self.ready.clear();
        self.ready_bytes = 0;
    }
}
