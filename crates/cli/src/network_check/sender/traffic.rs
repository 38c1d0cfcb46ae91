//! All that the sender multicasts.

use std::{
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, Result};
use reshuffle_multicast::{
    datagram::{ReceiverId, Sealer, overhead_bytes},
    groups::{EVERYBODY, GroupIx, GroupTable, Groups},
};
use reshuffle_shell::multicast::{ETHERNET_HEADER_BYTES, IP_UDP_HEADER_BYTES, MulticastSender};

use crate::network_check::{cpu_time, pacer::Pacer, probe::Probe};

/// Small datagrams fill a receive buffer by their number, long before their bytes would.
const REACH_PROBE_EVERY: Duration = Duration::from_micros(100);
/// The MTUs of Ethernet, of common tunnels and of the large clouds.
const COMMON_MTUS: [usize; 14] =
    [576, 1280, 1400, 1420, 1450, 1460, 1500, 2044, 4000, 4092, 8500, 8896, 8950, 9000];
/// As under `ring`: most blocks have six receivers, and a tenth have nine.
const RECEIVERS_IN_TURN: [usize; 10] = [6, 6, 6, 6, 6, 6, 6, 6, 6, 9];

pub struct Traffic {
    pub socket: MulticastSender,
    pub sealer: Sealer,
    pub groups: Groups,
    pub bits_per_second: u64,
    /// The bytes of probes and stream together, with all headers.
    pub wire_bytes: u64,
}

/// What a stream held.
pub struct Stream {
    pub mtu: usize,
    pub datagrams_by_worker: Vec<u64>,
    pub wire_bytes_by_group: Vec<u64>,
    pub took: Duration,
    pub cpu: Duration,
}

impl Traffic {
    /// One small datagram to each group.
    pub fn probe_groups(&mut self) -> Result<()> {
        let mut pacer = Pacer::new(self.bits_per_second, Instant::now());
        for group in 0..self.groups.count() {
            let bytes = self.send(group, &[], &Probe::Reach(group).plaintext(Probe::MIN_BYTES), 1)?;
            thread::sleep(pacer.delay_after(bytes, Instant::now()).max(REACH_PROBE_EVERY));
        }
        Ok(())
    }

    /// One packet of each common size below `largest`, and one of that size, to everybody.
    pub fn probe_sizes(&mut self, largest: usize) -> Result<()> {
        let mut pacer = Pacer::new(self.bits_per_second, Instant::now());
        for mtu in COMMON_MTUS.into_iter().filter(|&mtu| mtu < largest).chain([largest]) {
            let bytes = self.send(EVERYBODY, &[], &Probe::Size.plaintext(plaintext_bytes(mtu, 0)), 1)?;
            thread::sleep(pacer.delay_after(bytes, Instant::now()));
        }
        Ok(())
    }

    /// Full bursts at the full rate, each for a few workers drawn at random, as a job's blocks are.
    pub fn stream(
        &mut self,
        table: &GroupTable,
        workers: usize,
        mtu: usize,
        duration: Duration,
    ) -> Result<Stream> {
        let (mut datagrams_by_worker, mut wire_bytes_by_group) =
            (vec![0; workers], vec![0; self.groups.count().into()]);
        let datagrams = MulticastSender::burst_datagrams(mtu - IP_UDP_HEADER_BYTES);
        let (mut random, began, cpu_before) = (fastrand::Rng::with_seed(0), Instant::now(), cpu_time());
        let mut pacer = Pacer::new(self.bits_per_second, began);
        for count in RECEIVERS_IN_TURN.into_iter().cycle() {
            // Among a few workers, bursts for all of them would not show whether the switch prunes.
            let receivers = draw_receivers(&mut random, count.min(workers.div_ceil(2)), workers);
            let group = table.smallest_with(&receivers);
            let plaintext = Probe::Stream.plaintext(plaintext_bytes(mtu, receivers.len()));
            let bytes = self.send(group, &receivers, &plaintext, datagrams)?;
            wire_bytes_by_group[usize::from(group)] += bytes;
            for receiver in receivers {
                datagrams_by_worker[usize::from(receiver)] += datagrams as u64;
            }
            thread::sleep(pacer.delay_after(bytes, Instant::now()));
            if began.elapsed() >= duration {
                break;
            }
        }
        let (took, cpu) = (began.elapsed(), cpu_time() - cpu_before);
        Ok(Stream { mtu, datagrams_by_worker, wire_bytes_by_group, took, cpu })
    }

    /// Sends one burst, and returns its bytes on the wire.
    fn send(
        &mut self,
        group: GroupIx,
        receivers: &[ReceiverId],
        plaintext: &[u8],
        datagrams: usize,
    ) -> Result<u64> {
        let datagram_bytes = plaintext.len() + overhead_bytes(receivers.len());
        let mut burst = Vec::with_capacity(datagrams * datagram_bytes);
        for _ in 0..datagrams {
            self.sealer.seal(receivers, plaintext, &mut burst);
        }
        let address = self.groups.address(group);
        self.socket
            .send(address, &burst, datagram_bytes)
            .with_context(|| format!("cannot send to {address}"))?;
        let wire_bytes = (datagrams * (datagram_bytes + IP_UDP_HEADER_BYTES + ETHERNET_HEADER_BYTES)) as u64;
        self.wire_bytes += wire_bytes;
        Ok(wire_bytes)
    }
}

impl Stream {
    pub fn wire_bytes(&self) -> u64 {
        self.wire_bytes_by_group.iter().sum()
    }
}

fn plaintext_bytes(mtu: usize, receivers: usize) -> usize {
    mtu - IP_UDP_HEADER_BYTES - overhead_bytes(receivers)
}

fn draw_receivers(random: &mut fastrand::Rng, count: usize, workers: usize) -> Vec<ReceiverId> {
    let mut receivers = Vec::with_capacity(count);
    while receivers.len() < count {
        let receiver = random.usize(..workers) as ReceiverId;
        if !receivers.contains(&receiver) {
            receivers.push(receiver);
        }
    }
    receivers
}
