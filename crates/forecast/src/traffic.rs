//! What a broadcast costs on the link: its packets, labels and frames, and the repair that it can expect.

use std::sync::Arc;

use std::{iter::Sum, ops::Add};

use reshuffle_plan::{Broadcast, Epoch, Label, Leg, Mask, SampleId, Stream, WorkerIx, bits};
use reshuffle_wire::{
    ballot::ToHolder,
    block::Header,
    control::{
        BallotNumber, Directive, EarlyStart, FromMaster, Goal, GoalId, MasterId, Order, Release, RunId, Term,
    },
    frame::{Incarnation, Sharding},
    message,
    patch::Patch,
    record::{Decisions, JobRecord, seat_of},
    relay::{Address, AddressBook, Envelope, Purpose, Receivers, frames_head},
    voucher::Voucher,
};
use rustc_hash::FxHashMap;

use crate::{
    job::{Job, KeyBytes},
    multicast::MulticastMeter,
    network::Transport,
};

/// About what a peer's answer spends on the length of each block.
const BLOCK_LENGTH_BYTES: usize = 3;
/// About what a sender spends on naming the sample that a voucher is for.
const SAMPLE_ID_BYTES: usize = 3;

/// Bytes, as expected values.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Traffic {
    pub link: f64,
    pub payload: f64,
    pub repair: f64,
    /// On the port of an average worker.
    pub port: f64,
    /// What relays cut out for the takers of halves, for all of them together.
    pub cut: f64,
    /// What senders read from the corpus.
    pub read_samples: f64,
    pub read_bytes: f64,
}

impl Traffic {
    pub fn times(self, factor: f64) -> Self {
        Self {
            link: self.link * factor,
            payload: self.payload * factor,
            repair: self.repair * factor,
            port: self.port * factor,
            cut: self.cut * factor,
            read_samples: self.read_samples * factor,
            read_bytes: self.read_bytes * factor,
        }
    }
}

impl Add for Traffic {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        let (link, payload) = (self.link + other.link, self.payload + other.payload);
        Self {
            link,
            payload,
            repair: self.repair + other.repair,
            port: self.port + other.port,
            cut: self.cut + other.cut,
            read_samples: self.read_samples + other.read_samples,
            read_bytes: self.read_bytes + other.read_bytes,
        }
    }
}

impl Sum for Traffic {
    fn sum<I: Iterator<Item = Self>>(parts: I) -> Self {
        parts.fold(Self::default(), Add::add)
    }
}

/// The master's orders in an epoch that is over before any heartbeat. Before the first epoch each worker is
/// also told of the job and of every member.
pub(crate) fn orders(job: &Job, epoch: Epoch) -> Traffic {
    let goal = Some(goal(epoch, Leg::default()));
    let spec = job.spec.clone();
    let origin =
        JobRecord::origin(RunId(u128::MAX), Decisions::first(None, spec.clone(), job.members.clone()));
    let number = BallotNumber { term: Term(1), master: MasterId(u32::MAX), ..BallotNumber::default() };
    let seats =
        (0..).zip(job.members.names()).map(|(folder, name)| (name.clone(), seat_of(folder, Incarnation(0))));
    let founded = JobRecord { number, voters: Arc::new(seats.collect()), ..origin };
    let mut released = founded.clone();
    released.payload.release =
        Some(Release { serial: 1, epoch, checkpoint: None, members: job.members.clone() });
    let ballot = |base, record: &JobRecord, goal| {
        let proposal = JobRecord { is_committed: false, ..record.clone() };
        let commit = Directive {
            record: Some(Patch::between(Some(&proposal), record).into()),
            goal,
            checkpoint: None,
        };
        [
            Order::Ballot(ToHolder::Ask(record.run, number)),
            Order::Ballot(ToHolder::Propose(Patch::between(base, &proposal).into())),
            Order::Direct(commit.into()),
        ]
    };
    let mut orders = vec![Order::StreamOver { goal: GoalId(1) }];
    orders.extend(ballot(Some(&founded), &released, goal));
    if epoch == 0 {
        orders.extend(ballot(None, &founded, None));
        orders.push(Order::Welcome {
            job: None,
            run: Default::default(),
            spec: spec.into(),
            link: Default::default(),
        });
    }
    to_each_worker(job, orders)
}

/// What the master says beyond [`orders`], for a leg that is not its epoch's first. With rounds, trainers read by then.
pub(crate) fn orders_of_a_later_leg(job: &Job, epoch: Epoch, leg: Leg) -> Traffic {
    let early_start = (job.spec.rounds() > 1).then_some(EarlyStart::Released);
    let directive =
        Directive { goal: Some(Goal { early_start, ..goal(epoch, leg) }), ..Directive::default() };
    to_each_worker(job, vec![Order::Direct(directive.into()), Order::StreamOver { goal: GoalId(1) }])
}

fn goal(epoch: Epoch, leg: Leg) -> Goal {
    Goal {
        id: GoalId(1),
        epoch,
        stream: Stream::Step,
        leg,
        pace: Default::default(),
        yields_room: false,
        first_step: None,
        by_files: None,
        early_start: None,
    }
}

fn to_each_worker(job: &Job, orders: Vec<Order>) -> Traffic {
    let each: usize =
        orders.into_iter().map(|order| message::encode(&FromMaster { term: Term(1), order }).len()).sum();
    Traffic { link: each as f64 * f64::from(job.members.count()), port: each as f64, ..Traffic::default() }
}

/// Counts the bytes of blocks without making them.
pub(crate) struct TrafficMeter<'a> {
    job: &'a Job<'a>,
    /// A real header, reused. Its keys are empty, and are counted by their means instead.
    header: Header,
    written: Vec<u8>,
    addresses: AddressBook,
    message_head_bytes: usize,
    multicast: Option<MulticastMeter>,
    /// By a block's frames and receivers.
    repair_frames: FxHashMap<(u16, usize), f64>,
}

impl<'a> TrafficMeter<'a> {
    pub fn new(job: &'a Job<'a>) -> Self {
        let header = Header::new(Vec::new(), Default::default(), 0);
        Self {
            job,
            header,
            written: Vec::new(),
            addresses: AddressBook::new(&job.members),
            message_head_bytes: frames_head(0).len(),
            multicast: job.transport.multicast().map(|multicast| MulticastMeter::new(job, multicast)),
            repair_frames: FxHashMap::default(),
        }
    }

    pub fn broadcast(&mut self, broadcast: &Broadcast) -> Traffic {
        let (Broadcast { samples, packets, receivers, .. }, to) =
            (broadcast, self.addresses.receivers_of(broadcast));
        let traffic = self.group_traffic(samples, packets, receivers.len(), to, Purpose::Stream);
        let workers = f64::from(self.job.members.count());
        let addressed = receivers.len() as f64 / workers;
        let port_share = self.multicast.as_ref().map_or(addressed, |meter| meter.port_share(receivers));
        Traffic { port: traffic.link * port_share - traffic.cut / workers, ..traffic }
    }

    /// One sample that a worker asks for by itself. It goes to the asker's whole address.
    pub fn fetch(&mut self, sample: SampleId) -> Traffic {
        let traffic = self.group_traffic(
            &[sample],
            &[1],
            1,
            Receivers::These([Address::MAX][..].into()),
            Purpose::Fetch,
        );
        Traffic { repair: traffic.link, port: traffic.link / f64::from(self.job.members.count()), ..traffic }
    }

    /// Under multicast, the packet that begins a leg's announcements to each worker. It is not shared with the last leg's.
    pub fn first_announcements(&self) -> Traffic {
        let each = self.multicast.as_ref().map_or(0.0, MulticastMeter::empty_packet_bytes);
        Traffic { link: each * f64::from(self.job.members.count()), port: each, ..Traffic::default() }
    }

    /// What the block of one sample weighs beside the sample, as it goes from one worker to another.
    pub fn peer_header_bytes(&mut self, sample: SampleId) -> f64 {
        self.describe(&[sample], &[1]);
        self.written.clear();
        self.header.write(&mut self.written);
        (self.written.len() + BLOCK_LENGTH_BYTES + size_of::<Voucher>()) as f64 + self.job.key_bytes.first
    }

    /// One sample, plain, for so many receivers on average.
    pub fn plain(&mut self, sample: SampleId, receivers: f64) -> Traffic {
        if self.multicast.is_some() {
            let mut for_whole = |count: f64| {
                let some = Vec::from_iter(0..count as WorkerIx);
                self.group_traffic(
                    &[sample],
                    &[1],
                    some.len(),
                    self.addresses.receivers(&some),
                    Purpose::Stream,
                )
            };
            let (fewer, more) = (for_whole(receivers.floor()), for_whole(receivers.ceil()));
            return fewer.times(1.0 - receivers.fract()) + more.times(receivers.fract());
        }
        let unaddressed =
            self.group_traffic(&[sample], &[1], 1, Receivers::These(Default::default()), Purpose::Stream);
        Traffic { link: unaddressed.link + self.address_bytes(receivers), ..unaddressed }
    }

    /// What a relay's list of so many receivers takes on average.
    fn address_bytes(&self, receivers: f64) -> f64 {
        let all = Vec::from_iter(0..self.job.members.count());
        if receivers == all.len() as f64 {
            return self.addresses.receivers(&all).link_bytes() as f64;
        }
        let each = all.chunks(1).map(|worker| self.addresses.receivers(worker).link_bytes());
        receivers * each.sum::<usize>() as f64 / all.len() as f64
    }

    fn group_traffic(
        &mut self,
        samples: &[SampleId],
        packets: &[Mask],
        receivers: usize,
        to: Receivers,
        purpose: Purpose,
    ) -> Traffic {
        self.describe(samples, packets);
        let read =
            || bits(packets.iter().fold(0, |all, packet| all | packet)).map(|it| self.header.labels[it].size);
        let (read_samples, read_bytes) = (read().count() as f64, read().sum::<u64>() as f64);
        let sent = (0..self.header.stripes())
            .map(|stripe| self.stripe_traffic(stripe, receivers, to.clone(), purpose));
        Traffic { read_samples, read_bytes, ..sent.sum() }
    }

    /// Makes the header that of this group.
    fn describe(&mut self, samples: &[SampleId], packets: &[Mask]) {
        let label = |&sample| Label { sample, size: self.job.size(sample), hash: [0; 32], key: Vec::new() };
        let mut labels = std::mem::take(&mut self.header.labels);
        labels.clear();
        labels.extend(samples.iter().map(label));
        self.header = Header::new(labels, packets.into(), 0);
    }

    fn stripe_traffic(&mut self, stripe: u32, receivers: usize, to: Receivers, purpose: Purpose) -> Traffic {
        self.header.stripe = stripe;
        self.written.clear();
        self.header.write(&mut self.written);
        let KeyBytes { first, later } = self.job.key_bytes;
        let key_bytes = first + later * (self.header.labels.len() - 1) as f64;
        let payload = self.header.payload_bytes();
        let block_bytes = self.written.len() + key_bytes as usize + payload;
        let sharding = if self.job.loss > 0.0 {
            Sharding::of(block_bytes)
        } else {
            Sharding::for_lossless_link(block_bytes, block_bytes - payload)
        };
        let envelope =
            Envelope { to: to.for_block(sharding, payload), purpose, payload_bytes: payload as u32 };
        if let Some(multicast) = &self.multicast {
            let (sent, repair) = if envelope.purpose == Purpose::Fetch {
                let message_bytes = self.message_head_bytes + sharding.framed_bytes();
                (multicast.connection_bytes(message_bytes), 0.0)
            } else {
                let sharding = multicast.sharding(block_bytes, &envelope.to);
                let frames = self.repair_frames.entry((sharding.originals, receivers));
                let parity = *frames.or_insert_with(|| repair_frames(sharding, receivers, self.job.loss));
                multicast.block_bytes(sharding, receivers, self.job.loss, parity)
            };
            return Traffic {
                link: sent + key_bytes.fract() + repair,
                payload: payload as f64,
                repair,
                ..Traffic::default()
            };
        }
        let envelope_bytes = self.message_head_bytes
            + match self.job.transport {
                Transport::Peers => self.header.labels.len() * (SAMPLE_ID_BYTES + size_of::<Voucher>()),
                _ => envelope.link_bytes(),
            };
        let sent = (envelope_bytes + sharding.framed_bytes()) as f64 + key_bytes.fract();
        let loss = self.job.loss;
        let mut repair = 0.0;
        if loss > 0.0 {
            let frames = self.repair_frames.entry((sharding.originals, receivers));
            let frames = *frames.or_insert_with(|| repair_frames(sharding, receivers, loss));
            // A receiver that loses every frame never hears of the block, and later asks for its samples.
            let unheard = loss.powi(sharding.originals.into());
            repair = frames * (envelope_bytes + sharding.header_bytes() + sharding.shard_bytes) as f64
                + receivers as f64 * unheard / (1.0 - unheard) * sent;
        }
        let halves = (0..receivers).filter_map(|place| envelope.to.half_for(place));
        let cut = halves.map(|half| (payload - self.header.packet_ranges()[half].len()) as f64).sum();
        Traffic { link: sent + repair, payload: payload as f64, repair, cut, ..Traffic::default() }
    }
}

/// The frames that a block can expect to need beyond its own. Any parity frame stands in for any lost
/// one, so parity pays for the unluckiest receiver alone. Once it runs out, each is served by itself.
fn repair_frames(sharding: Sharding, receivers: usize, loss: f64) -> f64 {
    if sharding.is_anonymous() {
        return 0.0;
    }
    // The frames that one receiver loses before it has enough follow a negative binomial law.
    let (needed, receivers) = (f64::from(sharding.originals), receivers as f64);
    let (mut exactly, mut at_most) = ((1.0 - loss).powf(needed), 0.0);
    let (mut parity, mut left_to_each) = (0.0, needed * loss / (1.0 - loss));
    for lost in (0..sharding.parities()).map(f64::from) {
        at_most += exactly;
        parity += 1.0 - f64::powf(at_most, receivers);
        left_to_each -= 1.0 - at_most;
        exactly *= loss * (needed + lost) / (lost + 1.0);
    }
    parity + receivers * left_to_each.max(0.0)
}

#[cfg(test)]
mod tests {
    use reshuffle_plan::RandomKey;

    use super::*;

    #[test]
    fn expected_repair_matches_drawn_losses() {
        for (block_bytes, receivers, percent) in [(250_000, 6, 1), (2_000_000, 6, 1), (125_000, 1, 5)] {
            let (sharding, key, mut draws) = (Sharding::of(block_bytes), RandomKey::new(0, "loss"), 0..);
            let mut lost_before_enough = || {
                let heard = draws.by_ref().map(|draw| key.draw_below(draw, 100) >= percent);
                let last =
                    heard.enumerate().filter(|(_, heard)| *heard).nth(usize::from(sharding.originals) - 1);
                last.unwrap().0 + 1 - usize::from(sharding.originals)
            };
            let drawn: usize =
                (0..20_000).map(|_| (0..receivers).map(|_| lost_before_enough()).max().unwrap()).sum();
            let expected = repair_frames(sharding, receivers, f64::from(percent) / 100.0);
            assert!((drawn as f64 / 20_000.0 / expected - 1.0).abs() < 0.02, "{drawn} against {expected}");
        }
    }
}
