use std::time::Duration;

use reshuffle_plan::{Budget, Holding, Share, SizeProfile, Stream};
use reshuffle_store::MemoryDisk;
use reshuffle_wire::{message::LENGTH_BYTES, pool::Pool, relay::frames_head, repair::SentBlock};

use super::{
    super::{leg::Bearing, shelf::tests::*},
    *,
};
use crate::{Action, machine::ms};

#[test]
fn a_stripe_that_comes_after_the_streams_end_is_mended() {
    let (mut inlet, mut shelf) = (Inlet::new(), shelf_wanting_sample_0(&MemoryDisk::new(), 5 << 20));
    inlet.stream_is_over();
    inlet.watch_end_of_stream(Time::ZERO, &mut shelf, &mut Outbox::default());
    deliver(&mut shelf, 0, 5 << 20, 1);
    inlet.watch_end_of_stream(Time::ZERO, &mut shelf, &mut Outbox::default());
    assert!(!shelf.is_ready() && shelf.intake.to_fetch().is_empty());
    assert_eq!(inlet.next_gap(&shelf).map(|wanted| wanted.samples), Some(vec![0]));
}

#[test]
fn fetches_grow_while_the_round_trip_is_the_limit() {
    const MIB: usize = 1 << 20;
    let store = store_on(&MemoryDisk::new());
    let (mut inlet, mut shelf) = (Inlet::new(), shelf_wanting_a_slice(store, 100, MIB, u64::MAX));
    inlet.list(
        Time::ZERO,
        vec![RelayAddress { address: "r0".into(), incarnation: 3 }],
        &mut Outbox::default(),
    );
    inlet.poll(Time::ZERO, || ToRelay::Ping, &mut shelf, &mut Outbox::default());
    inlet.stream_is_over();
    let (mut now, mut each_round_trip) = (Time::ZERO, Vec::new());
    let mut answers = vec![FromRelay::Probed { number: 0 }];
    while !answers.is_empty() {
        let (out, mut samples) = (&mut Outbox::default(), 0);
        for answer in answers.drain(..) {
            inlet.receive(now, RELAY, &message::encode(&answer)[LENGTH_BYTES..], &mut shelf, out);
        }
        inlet.poll(now, || ToRelay::Ping, &mut shelf, out);
        for action in &out.actions {
            if let Action::Send { head, .. } = action
                && let Ok(ToRelay::Fetch { number, wanted }) = message::decode(&head[LENGTH_BYTES..])
            {
                samples += wanted.samples.len();
                wanted.samples.into_iter().for_each(|sample| deliver(&mut shelf, sample, MIB, 0));
                answers.push(FromRelay::Fetched { number });
            }
        }
        each_round_trip.push(samples);
        now += ms(150);
    }
    assert_eq!(each_round_trip, [4, 8, 16, 32, 32, 8, 0]);
}

/// A worker that has heard all but the first frame of a block.
struct Asker {
    inlet: Inlet,
    shelf: Shelf,
    now: Time,
}

const RELAY: LinkId = LinkId(1);
const BLOCK: BlockId = BlockId { sender: 1, number: 2 };

impl Asker {
    fn new() -> Self {
        let shelf = shelf_wanting_sample_0(&MemoryDisk::new(), 5 << 20);
        let (mut asker, out) = (Self { inlet: Inlet::new(), shelf, now: Time::ZERO }, &mut Outbox::default());
        asker.inlet.list(Time::ZERO, vec![RelayAddress { address: "r0".into(), incarnation: 3 }], out);
        asker.requests_after(Duration::ZERO);
        let sent = SentBlock::new(BLOCK, &[5; 10_000], &Pool::default());
        let (_, tail) = message::decode_head::<FromRelay>(&sent.message()[LENGTH_BYTES..]).unwrap();
        let last = frames(tail).last().unwrap().unwrap().bytes;
        asker.hear(&[&frames_head(last.len()), last].concat());
        assert_eq!(asker.requests_after(Duration::ZERO), 1);
        asker
    }

    fn hear(&mut self, message: &[u8]) {
        let (body, out) = (&message[LENGTH_BYTES..], &mut Outbox::default());
        assert!(self.inlet.receive(self.now, RELAY, body, &mut self.shelf, out));
    }

    fn requests_after(&mut self, time: Duration) -> usize {
        self.now += time;
        let mut out = Outbox::default();
        self.inlet.poll(self.now, || ToRelay::Ping, &mut self.shelf, &mut out);
        let is_request = |action: &&Action| {
            matches!(action, Action::Send { head, .. }
                    if matches!(message::decode(&head[LENGTH_BYTES..]), Ok(ToRelay::Repair(_))))
        };
        out.actions.iter().filter(is_request).count()
    }

    fn requests_on(&mut self, message: &FromRelay) -> usize {
        self.hear(&message::encode(message));
        self.requests_after(Duration::ZERO)
    }
}

#[test]
fn a_request_for_repair_is_repeated_once_it_is_answered_and_not_before() {
    let mut asker = Asker::new();
    for _ in 0..20 {
        assert_eq!(asker.requests_after(ms(1500)), 0);
        assert_eq!(asker.requests_on(&FromRelay::Probed { number: 0 }), 0);
    }
    assert_eq!(asker.requests_on(&FromRelay::Repaired { block: BlockId { number: 3, ..BLOCK } }), 0);
    assert_eq!(asker.requests_on(&FromRelay::Repaired { block: BLOCK }), 1);
    assert_eq!(asker.requests_on(&FromRelay::SenderGone { sender: 2 }), 0);
    assert_eq!(asker.requests_on(&FromRelay::SenderGone { sender: BLOCK.sender }), 1);
}

#[test]
fn a_block_is_given_up_when_answers_bring_nothing() {
    let mut asker = Asker::new();
    let repeats: usize = (0..20).map(|_| asker.requests_on(&FromRelay::Repaired { block: BLOCK })).sum();
    assert_eq!(repeats, 5);
    assert!(asker.inlet.relays.confirmed().all(|link| !link.state.assembler.is_repairing_since(Time::MAX)));
}

const OTHER_RELAY: LinkId = LinkId(2);

/// A worker that awaits sample 0 from the stream, and has heard from two relays.
struct Listener {
    inlet: Inlet,
    shelf: Shelf,
    out: Outbox,
}

impl Listener {
    fn new() -> Self {
        let mut shelf = Shelf::new(store_on(&MemoryDisk::new()), SizeProfile::of(1, |_| 100));
        let holdings = vec![Holding { sample: 0, due: Some(0) }];
        let share = Share { stream: Stream::Fill, holdings, ..Share::NONE };
        shelf.aim(Time::ZERO, Bearing::first(share, Budget::Fixed(100)));
        let mut listener = Self { inlet: Inlet::new(), shelf, out: Outbox::default() };
        listener.is_told_of(Time::ZERO, &["r0", "r1"]);
        assert!(listener.hears(RELAY) && listener.hears(OTHER_RELAY));
        listener.out.actions.clear();
        listener
    }

    fn is_told_of(&mut self, now: Time, relays: &[&str]) {
        let listed = relays.iter().map(|&address| RelayAddress { address: address.into(), incarnation: 3 });
        self.inlet.list(now, listed.collect(), &mut self.out);
        self.poll(now);
    }

    fn poll(&mut self, now: Time) {
        self.inlet.poll(now, || ToRelay::Ping, &mut self.shelf, &mut self.out);
    }

    fn hears(&mut self, link: LinkId) -> bool {
        let body = message::encode(&FromRelay::Probed { number: 0 }).slice(LENGTH_BYTES..);
        self.inlet.receive(Time::ZERO, link, &body, &mut self.shelf, &mut self.out)
    }

    fn fetches_through(&self) -> Vec<LinkId> {
        self.links_told(|it| matches!(it, ToRelay::Fetch { .. }))
    }

    fn links_told(&self, is_meant: impl Fn(ToRelay) -> bool) -> Vec<LinkId> {
        let link_of = |action: &Action| match action {
            Action::Send { link, head, .. } => {
                message::decode(&head[LENGTH_BYTES..]).is_ok_and(&is_meant).then_some(*link)
            }
            _ => None,
        };
        self.out.actions.iter().filter_map(link_of).collect()
    }
}

#[test]
fn a_relay_that_is_slow_to_find_a_new_master_is_heard_throughout() {
    let mut listener = Listener::new();
    listener.is_told_of(ms(0), &["r1"]);
    assert!(listener.hears(RELAY));
    listener.is_told_of(ms(5000), &["r1", "r0"]);
    listener.poll(ms(60_000));
    assert!(listener.inlet.hears_all_relays() && listener.out.actions.is_empty());
}

#[test]
fn a_relay_that_stays_unlisted_is_not_waited_for_and_in_the_end_is_hung_up_on() {
    let mut listener = Listener::new();
    listener.is_told_of(ms(0), &["r1"]);
    listener.inlet.stream_is_over();
    listener.poll(ms(0));
    assert!(matches!(listener.out.actions[..], [Action::Send { link: OTHER_RELAY, .. }]));

    let mut listener = Listener::new();
    listener.is_told_of(ms(0), &["r1"]);
    listener.is_told_of(ms(9000), &["r1"]);
    listener.poll(ms(10_000));
    listener.poll(ms(60_000));
    assert!(matches!(listener.out.actions[..], [Action::Close(RELAY)]));
}

#[test]
fn a_fetch_through_a_relay_that_is_no_longer_listed_goes_through_another() {
    let mut listener = Listener::new();
    listener.shelf.intake.end_stream();
    listener.shelf.lacks_more = true;
    listener.poll(ms(100));
    assert_eq!(listener.fetches_through(), [OTHER_RELAY]);
    listener.is_told_of(ms(100), &["r0"]);
    listener.poll(ms(200));
    assert_eq!(listener.fetches_through(), [OTHER_RELAY, RELAY]);
}

#[test]
fn a_stream_is_not_over_before_a_relay_that_was_just_dialled_has_had_time_to_answer() {
    const NEW_RELAY: LinkId = LinkId(3);
    for (answers, probes) in [(true, 3), (false, 2)] {
        let mut listener = Listener::new();
        listener.is_told_of(ms(0), &["r0", "r1", "r2"]);
        listener.out.actions.clear();
        listener.inlet.stream_is_over();
        listener.poll(ms(400));
        assert!(listener.out.actions.is_empty());
        assert!(!answers || listener.hears(NEW_RELAY));
        listener.poll(if answers { ms(400) } else { ms(500) });
        assert_eq!(listener.links_told(|it| matches!(it, ToRelay::Probe { .. })).len(), probes);
    }
}
