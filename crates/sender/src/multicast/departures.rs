//! The datagrams that the shell's threads have yet to seal and send, and what must wait until they have.

use std::{collections::VecDeque, mem, net::Ipv4Addr, time::Duration};

use reshuffle_multicast::datagram::UnsealedBurst;
use reshuffle_node::{Action, LinkId, Outbox, machine::ms};

use crate::throughput::Throughput;

/// So much is under way, which keeps the threads busy while the event loop is not. A repair waits behind it.
const WINDOW: Duration = ms(8);
const MIN_WINDOW_BYTES: u64 = 1 << 20;
const MAX_WINDOW_BYTES: u64 = 96 << 20;

/// Batches go in any order. A `Sequel` comes back once all datagrams that were added before it have gone.
pub struct Departures<Sequel> {
    socket_link: LinkId,
    gathered: Vec<(Ipv4Addr, UnsealedBurst)>,
    gathered_bytes: u64,
    /// The bytes of each batch from `first_batch` on. Zero if it has gone.
    batch_bytes: VecDeque<u64>,
    first_batch: u64,
    bytes: u64,
    /// Each with the first batch that it does not wait for.
    sequels: VecDeque<(u64, Sequel)>,
}

impl<Sequel> Departures<Sequel> {
    pub fn new(socket_link: LinkId) -> Self {
        let (gathered, batch_bytes, sequels) = Default::default();
        Self { socket_link, gathered, gathered_bytes: 0, batch_bytes, first_batch: 0, bytes: 0, sequels }
    }

    pub fn has_room(&self, throughput: &Throughput) -> bool {
        self.bytes < throughput.bytes_in(WINDOW).clamp(MIN_WINDOW_BYTES, MAX_WINDOW_BYTES)
    }

    pub fn add(&mut self, group: Ipv4Addr, burst: UnsealedBurst, throughput: &Throughput, out: &mut Outbox) {
        let bytes = burst.sealed_bytes() as u64;
        self.bytes += bytes;
        self.gathered_bytes += bytes;
        self.gathered.push((group, burst));
        if self.gathered_bytes >= throughput.batch_bytes() {
            self.flush(out);
        }
    }

    pub fn add_sequel(&mut self, sequel: Sequel) {
        self.sequels.push_back((self.next_batch() + u64::from(!self.gathered.is_empty()), sequel));
    }

    /// As in Nagle's algorithm, a short batch waits while others are under way.
    pub fn flush_unless_busy(&mut self, throughput: &Throughput, out: &mut Outbox) {
        if self.bytes - self.gathered_bytes < throughput.batch_bytes() {
            self.flush(out);
        }
    }

    fn flush(&mut self, out: &mut Outbox) {
        if !self.gathered.is_empty() {
            let (batch, bursts) = (self.next_batch(), self.gathered.drain(..).collect());
            self.batch_bytes.push_back(mem::take(&mut self.gathered_bytes));
            out.actions.push(Action::Multicast { link: self.socket_link, batch, bursts });
        }
    }

    pub fn sent(&mut self, batch: u64) {
        let bytes = batch.checked_sub(self.first_batch).and_then(|at| self.batch_bytes.get_mut(at as usize));
        self.bytes -= bytes.map_or(0, mem::take);
        while self.batch_bytes.pop_front_if(|bytes| *bytes == 0).is_some() {
            self.first_batch += 1;
        }
    }

    /// The sockets have been opened anew, so no word will come of the batches that the old ones had.
    pub fn count_all_as_sent(&mut self) {
        (self.first_batch..self.next_batch()).for_each(|batch| self.sent(batch));
    }

    pub fn next_sequel(&mut self) -> Option<Sequel> {
        self.sequels.pop_front_if(|(batch, _)| *batch <= self.first_batch).map(|(_, sequel)| sequel)
    }

    fn next_batch(&self) -> u64 {
        self.first_batch + self.batch_bytes.len() as u64
    }
}

#[cfg(test)]
mod tests {
    use reshuffle_multicast::datagram::Sealer;

    use super::*;

    #[test]
    fn a_batch_frees_its_room_at_once_but_its_sequel_waits_for_all_before_it() {
        let (mut departures, mut sealer) = (Departures::new(LinkId(1)), Sealer::new([1; 20]));
        for sequel in 0..3 {
            let burst =
                sealer.prepare(&[], vec![0; Throughput::default().batch_bytes() as usize].into(), 1000);
            departures.add(Ipv4Addr::LOCALHOST, burst, &Throughput::default(), &mut Outbox::default());
            departures.add_sequel(sequel);
        }
        let mut after = |batch| {
            departures.sent(batch);
            let sequels = Vec::from_iter(std::iter::from_fn(|| departures.next_sequel()));
            (departures.has_room(&Throughput::default()), sequels)
        };
        assert_eq!(
            [2, 9, 1, 0].map(&mut after),
            [(false, vec![]), (false, vec![]), (true, vec![]), (true, vec![0, 1, 2])]
        );
    }
}
