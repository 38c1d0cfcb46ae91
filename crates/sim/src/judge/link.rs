//! The bytes that go towards the workers, counted apart from the relays' own tallies.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use reshuffle_node::Time;
use reshuffle_wire::{
    block::Header,
    control::Release,
    frame::{BlockId, Frame, Incarnation, frames},
    message::{self, LENGTH_BYTES},
    multicast::{CONNECTION_MTU, connection_wire_bytes, datagram_wire_bytes},
    pool::Pool,
    relay::{FromRelay, Purpose, ToRelay},
    repair::Assembler,
};

use super::{Verdict, ensure, legs::LegWatch, peers::PeerWatch, slices::Slices};
use crate::{
    network::{End, Host},
    scenario::{FaultMix, Scenario},
};

/// By how much senders may run ahead of the cap: what they catch up, and a turn for each.
const AHEAD_OF_THE_CAP: Duration = Duration::from_millis(100);

pub struct LinkWatch {
    is_faultless: bool,
    /// Absent if each epoch is one pass, in one leg.
    pub legs: Option<LegWatch>,
    has_peers: bool,
    /// The stream brings every record, and no read can come before it.
    needs_no_fetch: bool,
    most_bytes_fetched_early: u64,
    last: Option<Release>,
    /// A release whose period has not ended, since it was early and its slices are not whole.
    pub open: Option<Release>,
    /// Since the last period ended.
    link_bytes: u64,
    /// In all, up to each release.
    pub payload_by_release: Vec<u64>,
    pub payload_bytes: u64,
    /// What senders sent straight to workers, by the serial of the coming release as each last heard it.
    pub payload_by_serial: BTreeMap<u64, u64>,
    pub serials: BTreeMap<Host, u64>,
    /// The serial that each sender has last named to each relay, and that of the last period that has ended.
    counted_towards: BTreeMap<End, u64>,
    closed_serial: u64,
    /// Of the payload and the link's bytes since that: what has run on into the period after the open one.
    pub run_on_bytes: (u64, u64),
    /// How many blocks have carried those.
    pub blocks: u64,
    /// What lost datagrams took on the wire as they were sent again over a connection, once for each worker.
    pub resent_bytes: u64,
    resent: BTreeSet<(Host, BlockId, u16)>,
    /// The process that last gave out a key on each host. Frames for datagrams do not name it.
    senders: BTreeMap<Host, Incarnation>,
    /// Makes blocks of the frames that senders send straight to workers. Between peers each worker has its own,
    /// since a block for two crosses twice.
    assemblers: BTreeMap<Option<Host>, Assembler>,
    /// Absent if faults may let two masters hand it out.
    cap_bits_per_second: Option<u64>,
    /// When all that senders have sent straight to workers would have crossed at that rate.
    free_at: Time,
}

impl LinkWatch {
    pub fn new(scenario: &Scenario) -> Self {
        let (last, link_bytes, payload_by_release, payload_bytes, assemblers, free_at) = Default::default();
        let is_faultless = scenario.fault_mix == FaultMix::None;
        let cap_bits_per_second = scenario.link.bits_per_second.filter(|_| is_faultless);
        Self {
            is_faultless,
            legs: (is_faultless && !scenario.is_one_pass()).then(LegWatch::default),
            has_peers: scenario.link.peers.is_some(),
            needs_no_fetch: is_faultless
                && scenario.spec.grid.is_some()
                && scenario.is_one_pass()
                && scenario.most_bytes_fetched_early() == 0
                && scenario.spec.sizes.validation_ids().is_empty(),
            most_bytes_fetched_early: scenario.most_bytes_fetched_early(),
            last,
            open: None,
            link_bytes,
            payload_by_release,
            payload_bytes,
            payload_by_serial: BTreeMap::new(),
            serials: BTreeMap::new(),
            counted_towards: BTreeMap::new(),
            closed_serial: 0,
            run_on_bytes: (0, 0),
            blocks: 0,
            resent_bytes: 0,
            resent: BTreeSet::new(),
            senders: BTreeMap::new(),
            assemblers,
            cap_bits_per_second,
            free_at,
        }
    }

    /// A burst counts once, as it leaves its sender.
    pub fn sent(&mut self, now: Time, from: End, body: &[u8]) -> Verdict {
        let counts = match (from.host, from.peer) {
            (Host::Master(_), Host::Worker(_)) => true,
            (Host::Relay(_), Host::Worker(_)) => {
                !matches!(message::decode_head(body), Ok((FromRelay::Frames, _)))
            }
            (Host::Sender(_), Host::Worker(_)) => {
                let sender = self.senders.entry(from.host).or_default();
                if let Ok((FromRelay::Key { sender: named, .. }, _)) = message::decode_head(body) {
                    *sender = named;
                } else if let Ok((FromRelay::Frames, tail)) = message::decode_head(body) {
                    let sender = *sender;
                    let mut resent_bytes = 0;
                    for frame in frames(tail).flatten() {
                        if !frame.sharding.is_for_datagrams() {
                            let (serial, before) =
                                (self.serials.get(&from.host).copied(), self.payload_bytes);
                            self.count_payload(frame, self.has_peers.then_some(from.peer));
                            *self.payload_by_serial.entry(serial.unwrap_or(0)).or_default() +=
                                self.payload_bytes - before;
                        } else if self.resent.insert((from.peer, frame.sent_by(sender).block, frame.shard)) {
                            resent_bytes += frame.bytes.len();
                        }
                    }
                    if resent_bytes > 0 {
                        self.resent_bytes += connection_wire_bytes(resent_bytes, CONNECTION_MTU);
                    }
                    self.hold_to_the_cap(now, body.len() as u64)?;
                }
                true
            }
            (Host::Sender(_), Host::Relay(_)) => match message::decode_head(body) {
                Ok((ToRelay::Burst(envelope), _)) => {
                    self.payload_bytes += u64::from(envelope.payload_bytes);
                    self.blocks += 1;
                    let has_run_on = self.counted_towards.get(&from) > Some(&(self.closed_serial + 1));
                    if has_run_on && envelope.purpose == Purpose::Stream {
                        self.run_on_bytes.0 += u64::from(envelope.payload_bytes);
                        self.run_on_bytes.1 += (LENGTH_BYTES + body.len()) as u64;
                    }
                    ensure!(
                        !(self.needs_no_fetch && envelope.purpose == Purpose::Fetch),
                        "a worker fetches though there was no fault, so the stream has not brought what it uses"
                    );
                    true
                }
                Ok((ToRelay::CountTowards { serial }, _)) => {
                    self.counted_towards.insert(from, serial);
                    false
                }
                _ => false,
            },
            _ => false,
        };
        self.link_bytes += if counts { (LENGTH_BYTES + body.len()) as u64 } else { 0 };
        Ok(())
    }

    /// Each process of a sender has its own `key`.
    pub fn multicast(
        &mut self,
        now: Time,
        key: [u8; 20],
        datagram_bytes: usize,
        plaintext: &[u8],
    ) -> Verdict {
        let sender = Incarnation(u32::from_le_bytes([key[0], key[1], key[2], key[3]]));
        self.link_bytes += datagram_bytes as u64;
        for frame in frames(plaintext).flatten() {
            self.count_payload(frame.sent_by(sender), None);
        }
        self.hold_to_the_cap(now, datagram_wire_bytes(datagram_bytes))
    }

    fn hold_to_the_cap(&mut self, now: Time, bytes: u64) -> Verdict {
        if let Some(cap) = self.cap_bits_per_second {
            let takes = Duration::from_secs_f64(8.0 * bytes as f64 / cap as f64);
            self.free_at = self.free_at.max(now) + takes;
            ensure!(self.free_at <= now + AHEAD_OF_THE_CAP, "the senders together exceed the cap");
        }
        Ok(())
    }

    /// A block's packets count with its last frame.
    fn count_payload(&mut self, frame: Frame<'_>, to: Option<Host>) {
        if let Some(block) =
            self.assemblers.entry(to).or_default().accept(Time::ZERO, frame, &Pool::default())
            && let Ok((_, header_bytes)) = Header::parse(&block)
        {
            self.payload_bytes += (block.len() - header_bytes) as u64;
            self.blocks += 1;
        }
    }

    pub fn released(&mut self, release: Release) {
        self.open = Some(release);
    }

    pub fn close_period(&mut self, peers: &mut PeerWatch, slices: &mut Slices) -> Verdict {
        let Some(release) = self.open.take() else { return Ok(()) };
        let peer_bytes = peers.close_period();
        let (run_on_payload_bytes, run_on_link_bytes) = std::mem::take(&mut self.run_on_bytes);
        let all_payload_bytes = self.payload_bytes - run_on_payload_bytes;
        let payload_bytes = all_payload_bytes - self.payload_by_release.last().unwrap_or(&0);
        self.payload_by_release.push(all_payload_bytes);
        let link_bytes = std::mem::replace(&mut self.link_bytes, run_on_link_bytes) - run_on_link_bytes;
        self.closed_serial = release.serial;
        let last = self.last.replace(release.clone());
        if !self.is_faultless {
            return Ok(());
        }
        if let Some(legs) = &mut self.legs {
            return legs.check(
                &release,
                all_payload_bytes,
                self.most_bytes_fetched_early,
                self.has_peers,
                slices,
            );
        }
        let Some(last) = last else {
            let corpus_bytes = slices.spec.sizes.all_bytes();
            ensure!(
                (corpus_bytes..=corpus_bytes + self.most_bytes_fetched_early).contains(&payload_bytes),
                "the first epoch took {payload_bytes} bytes of packets, for a corpus of {corpus_bytes}"
            );
            self.most_bytes_fetched_early -= payload_bytes - corpus_bytes;
            return Ok(());
        };
        // The last of those fetches may be answered after the stream has made the slices whole.
        let payload_bytes = payload_bytes.saturating_sub(std::mem::take(&mut self.most_bytes_fetched_early));
        let mut moved_bytes = 0;
        for name in release.members.names() {
            let before = slices.of(&last.portion(), &last.members, name)?;
            let now = slices.of(&release.portion(), &release.members, name)?;
            moved_bytes += slices.corpus.bytes_of(now.iter().filter(|sample| !before.contains(sample)));
        }
        if self.has_peers {
            let epoch = release.epoch;
            ensure!(
                payload_bytes == 0,
                "peers: senders sent {payload_bytes} bytes of samples for epoch {epoch}"
            );
            // It can be less, since a sample may come back to a worker that has not yet needed its room.
            ensure!(
                peer_bytes <= moved_bytes + moved_bytes / 20,
                "peers: {moved_bytes} bytes changed owner for epoch {epoch}, and workers sent {peer_bytes}"
            );
        }
        ensure!(
            link_bytes * 2 <= moved_bytes,
            "promise 5: epoch {} took {link_bytes} link bytes, and uncoded would take {moved_bytes}",
            release.epoch
        );
        Ok(())
    }
}
