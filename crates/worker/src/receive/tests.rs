use std::{collections::BTreeSet, ops::Range, time::Duration};

use reshuffle_node::{Action, LinkId, machine::ms};
use reshuffle_plan::{Share, Stream};
use reshuffle_wire::{
    control::{EarlyStart, LinkSettings, RelayAddress},
    frame::{BlockId, Incarnation, frames},
    message::{self, LENGTH_BYTES},
    pool::Pool,
    relay::{FetchList, FromRelay, frames_head},
    repair::SentBlock,
};

use super::*;
use crate::cache::tests::{Rig, slice_of};
use crate::sample_table::Positions;

impl Receiver {
    pub(super) fn turn(&mut self, now: Time, rig: &mut Rig, out: &mut Outbox) {
        self.poll_upstream(now, |_| ToRelay::Ping, &rig.cache, out);
        self.poll(now, Reading::default(), &mut rig.cache, out);
    }

    /// With one relay, which has answered.
    pub(super) fn connected(rig: &mut Rig) -> Self {
        let (mut receiver, out) = (Self::new(), &mut Outbox::default());
        receiver.upstream.set_relays(
            Time::ZERO,
            vec![RelayAddress { address: "r0".into(), incarnation: Incarnation(3) }],
            out,
        );
        receiver.turn(Time::ZERO, rig, out);
        receiver.hear(Time::ZERO, &FromRelay::Probed { number: 0 }, rig);
        receiver
    }

    pub(super) fn hear(&mut self, now: Time, message: &FromRelay, rig: &mut Rig) {
        let (body, out) = (&message::encode(message)[LENGTH_BYTES..], &mut Outbox::default());
        self.upstream.receive(now, RELAY, body.to_vec().into(), &mut rig.cache, out);
    }

    fn fetches(&mut self, now: Time, rig: &mut Rig) -> Vec<(u64, FetchList)> {
        self.fetches_while(Reading::default(), now, rig)
    }

    fn fetches_while(&mut self, reading: Reading, now: Time, rig: &mut Rig) -> Vec<(u64, FetchList)> {
        let mut out = Outbox::default();
        self.poll_upstream(now, |_| ToRelay::Ping, &rig.cache, &mut out);
        self.poll(now, reading, &mut rig.cache, &mut out);
        let fetch = |action: &Action| match action {
            Action::Send { head, .. } => match message::decode(&head[LENGTH_BYTES..]) {
                Ok(ToRelay::Fetch { number, wanted }) => Some((number, wanted)),
                _ => None,
            },
            _ => None,
        };
        out.actions.iter().filter_map(fetch).collect()
    }
}

fn awaiting_sample_0(size: usize) -> Rig {
    Rig::wanting(Share { stream: Stream::Fill, ..slice_of(1) }, 1, size)
}

#[test]
fn a_stripe_that_comes_after_the_streams_end_is_completed() {
    let rig = &mut Rig::wanting(slice_of(1), 1, 5 << 20);
    let mut receiver = Receiver::connected(rig);
    receiver.end_is_announced();
    rig.deliver(0, 1);
    let gap = FetchList { samples: vec![SampleId(0)], span: Some(0..5 << 19), is_urgent: false, planned: 0 };
    assert!(matches!(&receiver.fetches(Time::ZERO, rig)[..], [(_, wanted)] if *wanted == gap));
    assert!(!rig.cache.is_ready());
}

/// What a worker that is fetching samples 0 to 3, of which trainers wait for the first, withdraws after this.
fn withdrawn_after(change: impl FnOnce(&mut Rig)) -> Vec<SampleId> {
    let rig = &mut Rig::wanting(slice_of(4), 4, 100);
    let (mut receiver, out) = (Receiver::connected(rig), &mut Outbox::default());
    rig.cache.policy.pin(SampleId(0));
    assert!(matches!(&receiver.fetches(Time::ZERO, rig)[..], [(_, wanted)] if wanted.samples.len() == 4));
    change(rig);
    receiver.turn(ms(1), rig, out);
    let withdrawn = |action: &Action| match action {
        Action::Send { head, .. } => match message::decode(&head[LENGTH_BYTES..]) {
            Ok(ToRelay::Holds { samples, .. }) => Some(samples),
            _ => None,
        },
        _ => None,
    };
    out.actions.iter().filter_map(withdrawn).flatten().collect()
}

#[test]
fn a_turn_to_another_goal_withdraws_what_no_longer_needs_a_fetch() {
    let fill = || Share { stream: Stream::Fill, ..slice_of(3) };
    assert_eq!(withdrawn_after(|rig| rig.turn_to(fill())), [1, 2, 3].map(SampleId));
    assert_eq!(withdrawn_after(|rig| rig.turn_to(slice_of(3))), [SampleId(3)]);
    assert_eq!(withdrawn_after(|rig| rig.turn_to(Share { has_rounds: true, ..fill() })), []);
    assert_eq!(withdrawn_after(|rig| rig.follow(fill(), u64::MAX, &[0, 1, 2, 3])), [], "after a release");
}

#[test]
fn what_waits_for_the_disk_at_the_streams_end_is_not_missed() {
    let rig = &mut awaiting_sample_0(100);
    let mut receiver = Receiver::connected(rig);
    rig.accept(&[0], 0);
    receiver.end_is_announced();
    receiver.fetches(Time::ZERO, rig);
    receiver.hear(Time::ZERO, &FromRelay::Probed { number: 1 }, rig);
    assert!(receiver.fetches(ms(60_000), rig).is_empty() && !receiver.missed_much());
    rig.settle();
    assert!(receiver.fetches(ms(60_000), rig).is_empty() && receiver.stream == StreamPhase::Ended);
}

#[test]
fn a_quiet_relay_is_pinged_only_while_a_read_waits() {
    for awaited in [&[][..], &[SampleId(0)]] {
        let rig = &mut awaiting_sample_0(100);
        let (mut receiver, out) = (Receiver::connected(rig), &mut Outbox::default());
        let reading = Reading { early_start: Some(EarlyStart::Released), awaited, ..Reading::default() };
        assert!(receiver.fetches_while(reading, Time::ZERO, rig).is_empty());
        receiver.turn(ms(1000), rig, out);
        let ping =
            Action::Send { link: RELAY, head: message::encode(&ToRelay::Ping), tail: Default::default() };
        assert_eq!(out.actions.contains(&ping), !awaited.is_empty());
    }
}

#[test]
fn a_read_of_a_lost_sample_does_not_wait_for_a_new_list_of_fetches() {
    let (rig, slice) = (&mut Rig::wanting(Share::NONE, 4, 100), [3, 2, 1, 0].map(SampleId));
    let mut receiver = Receiver::connected(rig);
    slice[1..3].iter().for_each(|&sample| rig.cache.policy.pin(sample));
    let positions = Some(&Positions::in_slice(&slice));
    let reading = Reading { slice: &slice, positions, waits_at: &[1], ..Reading::default() };
    let fetches = receiver.fetches_while(reading, Time::ZERO, rig);
    assert!(matches!(&fetches[..], [(_, wanted)] if wanted.samples == slice[1..3]));
}

#[test]
fn samples_that_are_pinned_in_bulk_are_fetched_in_their_order_with_no_new_list() {
    let (rig, slice) = (&mut Rig::wanting(Share::NONE, 4, 100), [3, 1, 2, 0].map(SampleId));
    let mut receiver = Receiver::connected(rig);
    let shortages = rig.cache.policy.shortages;
    assert!(slice.iter().all(|&sample| rig.cache.policy.pin_unannounced(sample)));
    receiver.fetch_pinned(slice.into());
    assert!(matches!(&receiver.fetches(Time::ZERO, rig)[..], [(_, wanted)] if wanted.samples == slice));
    assert_eq!(rig.cache.policy.shortages, shortages);
}

/// Answers all fetches for so many seconds, with the samples that can be read. Returns how many fetches there were.
fn serve(
    receiver: &mut Receiver,
    rig: &mut Rig,
    reading: Reading,
    seconds: Range<u64>,
    is_readable: impl Fn(u64) -> bool,
) -> usize {
    let mut fetches = 0;
    for now in (seconds.start * 100..seconds.end * 100).map(|step| ms(10 * step)) {
        for (number, wanted) in receiver.fetches_while(reading, now, rig) {
            wanted.samples.iter().filter(|it| is_readable(it.0)).for_each(|it| rig.deliver(it.0, 0));
            receiver.hear(now, &FromRelay::Fetched { number }, rig);
            fetches += 1;
        }
    }
    fetches
}

#[test]
fn unreadable_samples_hold_up_no_others_and_come_once_they_can_be_read() {
    for size in [100, 1 << 20] {
        let rig = &mut Rig::wanting(slice_of(30), 30, size);
        let receiver = &mut Receiver::connected(rig);
        let held = |rig: &Rig| Vec::from_iter((0..30).filter(|&it| rig.cache.plan().holds(SampleId(it))));
        serve(receiver, rig, Reading::default(), 0..2, |_| false);
        serve(receiver, rig, Reading::default(), 2..30, |sample| sample >= 6);
        assert_eq!(held(rig), Vec::from_iter(6..30));
        serve(receiver, rig, Reading::default(), 30..32, |_| true);
        assert_eq!(held(rig).len(), 30);
    }
}

#[test]
fn a_read_overtakes_hundreds_of_unreadable_samples_which_are_asked_for_seldom() {
    let (rig, slice) = (&mut Rig::wanting(Share::NONE, 300, 1 << 20), Vec::from_iter((0..300).map(SampleId)));
    let receiver = &mut Receiver::connected(rig);
    slice.iter().for_each(|&sample| rig.cache.policy.pin(sample));
    let positions = Some(&Positions::in_slice(&slice));
    let reading = |waits_at| Reading { slice: &slice, positions, waits_at, ..Reading::default() };
    assert!(serve(receiver, rig, reading(&[0]), 0..30, |sample| sample == 299) < 35);
    serve(receiver, rig, reading(&[0, 299]), 30..33, |sample| sample == 299);
    assert!(rig.cache.plan().holds(SampleId(299)));
}

#[test]
fn a_draft_that_no_sender_completes_holds_up_no_other_sample() {
    let rig = &mut Rig::wanting(slice_of(2), 2, 5 << 20);
    let (mut receiver, mut asked) = (Receiver::connected(rig), Vec::new());
    receiver.end_is_announced();
    rig.deliver(0, 1);
    for now in (0..40).map(|step| ms(2000 * step)) {
        for (number, wanted) in receiver.fetches(now, rig) {
            asked.extend(wanted.samples);
            receiver.hear(now, &FromRelay::Fetched { number }, rig);
        }
    }
    assert_eq!(BTreeSet::from_iter(&asked[asked.len() - 4..]).len(), 2);
}

#[test]
fn fetches_grow_while_the_round_trip_is_the_limit() {
    let rig = &mut Rig::wanting(slice_of(100), 100, 1 << 20);
    let (mut receiver, mut now, mut each_round_trip) = (Receiver::connected(rig), Time::ZERO, Vec::new());
    while each_round_trip.last() != Some(&0) {
        let fetches = receiver.fetches(now, rig);
        each_round_trip.push(fetches.iter().map(|(_, wanted)| wanted.samples.len()).sum());
        now += ms(150);
        for (number, wanted) in fetches {
            wanted.samples.into_iter().for_each(|sample| rig.deliver(sample.0, 0));
            receiver.hear(now, &FromRelay::Fetched { number }, rig);
        }
    }
    assert_eq!(each_round_trip, [4, 8, 16, 32, 32, 8, 0]);
}

#[test]
fn fetches_are_short_until_an_early_start_is_released() {
    let rig = &mut Rig::wanting(slice_of(100), 100, 1 << 20);
    let (mut receiver, mut now) = (Receiver::connected(rig), Time::ZERO);
    let (asked, released) = (Some(EarlyStart::Asked), Some(EarlyStart::Released));
    let each_round_trip = [None, None, None, asked, asked, released, released].map(|early_start| {
        let fetches = receiver.fetches_while(Reading { early_start, ..Reading::default() }, now, rig);
        now += ms(150);
        for &(number, ref wanted) in &fetches {
            wanted.samples.iter().for_each(|&sample| rig.deliver(sample.0, 0));
            receiver.hear(now, &FromRelay::Fetched { number }, rig);
        }
        fetches.iter().map(|(_, wanted)| wanted.samples.len()).sum::<usize>()
    });
    assert_eq!(each_round_trip, [4, 8, 16, 4, 4, 8, 16]);
}

/// A worker that has heard all but the first frame of a block.
struct Asker {
    receiver: Receiver,
    rig: Rig,
    now: Time,
}

const RELAY: LinkId = LinkId(1);
const BLOCK: BlockId = BlockId { sender: Incarnation(1), number: 2 };

impl Asker {
    fn new() -> Self {
        let mut rig = awaiting_sample_0(100);
        let mut asker = Self { receiver: Receiver::connected(&mut rig), rig, now: Time::ZERO };
        let sent = SentBlock::new(BLOCK, &[5; 10_000], &Pool::default());
        let (_, tail) = message::decode_head::<FromRelay>(&sent.message()[LENGTH_BYTES..]).unwrap();
        let last = frames(tail).last().unwrap().unwrap().bytes;
        asker.hear(&[&frames_head(last.len()), last].concat());
        assert_eq!(asker.requests_after(Duration::ZERO), 1);
        asker
    }

    fn hear(&mut self, message: &[u8]) {
        let (body, out) = (&message[LENGTH_BYTES..], &mut Outbox::default());
        self.receiver.upstream.receive(self.now, RELAY, body.to_vec().into(), &mut self.rig.cache, out);
    }

    fn requests_after(&mut self, time: Duration) -> usize {
        self.now += time;
        let mut out = Outbox::default();
        self.receiver.turn(self.now, &mut self.rig, &mut out);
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
    assert_eq!(asker.requests_on(&FromRelay::SenderGone { sender: Incarnation(2) }), 0);
    assert_eq!(asker.requests_on(&FromRelay::SenderGone { sender: BLOCK.sender }), 1);
}

#[test]
fn a_block_is_given_up_when_answers_bring_nothing() {
    let mut asker = Asker::new();
    let repeats: usize = (0..20).map(|_| asker.requests_on(&FromRelay::Repaired { block: BLOCK })).sum();
    assert_eq!(repeats, 5);
    // A probe ends only once no block is being repaired.
    asker.receiver.upstream.probe(Probe::Queued, &mut Outbox::default());
    asker.requests_on(&FromRelay::Probed { number: 1 });
    assert!(!asker.receiver.upstream.is_probing(Probe::Queued));
}

const OTHER_RELAY: LinkId = LinkId(2);

/// A worker that awaits sample 0 from the stream, and has heard from two relays.
struct Listener {
    receiver: Receiver,
    rig: Rig,
    out: Outbox,
}

impl Listener {
    fn new() -> Self {
        let mut listener =
            Self { receiver: Receiver::new(), rig: awaiting_sample_0(100), out: Outbox::default() };
        listener.is_told_of(Time::ZERO, &["r0", "r1"]);
        assert!(listener.hears(RELAY) && listener.hears(OTHER_RELAY));
        listener.out.actions.clear();
        listener
    }

    fn is_told_of(&mut self, now: Time, relays: &[&str]) {
        let listed = relays
            .iter()
            .map(|&address| RelayAddress { address: address.into(), incarnation: Incarnation(3) });
        self.receiver.upstream.set_relays(now, listed.collect(), &mut self.out);
        self.poll(now);
    }

    fn poll(&mut self, now: Time) {
        self.receiver.turn(now, &mut self.rig, &mut self.out);
    }

    fn hears(&mut self, link: LinkId) -> bool {
        let body = message::encode(&FromRelay::Probed { number: 0 }).slice(LENGTH_BYTES..);
        self.receiver.upstream.receive(
            Time::ZERO,
            link,
            body.to_vec().into(),
            &mut self.rig.cache,
            &mut self.out,
        );
        self.receiver.upstream.has(link)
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
    assert!(listener.receiver.upstream.is_listening() && listener.out.actions.is_empty());
}

#[test]
fn a_relay_that_stays_unlisted_is_not_waited_for_and_in_the_end_is_hung_up_on() {
    let mut listener = Listener::new();
    listener.is_told_of(ms(0), &["r1"]);
    listener.receiver.end_is_announced();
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
    listener.rig.cache.policy.end_stream();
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
        listener.receiver.end_is_announced();
        listener.poll(ms(400));
        assert!(listener.out.actions.is_empty());
        assert!(!answers || listener.hears(NEW_RELAY));
        listener.poll(if answers { ms(400) } else { ms(500) });
        assert_eq!(listener.links_told(|it| matches!(it, ToRelay::Probe { .. })).len(), probes);
    }
}

#[test]
fn a_listed_relay_that_never_answers_is_named() {
    let rig = &mut awaiting_sample_0(100);
    let (mut receiver, out) = (Receiver::connected(rig), &mut Outbox::default());
    receiver.upstream.closed(Time::ZERO, RELAY);
    let mut problem_at = |second| {
        receiver.turn(Time::from_secs(second), rig, out);
        receiver.upstream.problem(Time::from_secs(second))
    };
    assert_eq!((1..=20).find_map(&mut problem_at), None);
    assert!(problem_at(21).is_some_and(|line| line.starts_with("cannot reach the relay at r0")));
}

#[test]
fn labels_that_one_sender_does_not_check_are_shown_to_another() {
    let (rig, mut senders, out) = (&mut awaiting_sample_0(100), Upstream::new(), &mut Outbox::default());
    let listed = (0..2)
        .map(Incarnation)
        .map(|incarnation| RelayAddress { address: format!("s{incarnation}"), incarnation });
    senders.set_relays(Time::ZERO, listed.collect(), out);
    senders.poll(Time::ZERO, |_| ToRelay::Ping, out);
    let mut tell = |senders: &mut Upstream, link, answer: FromRelay| {
        let body = &message::encode(&answer)[LENGTH_BYTES..];
        senders.receive(Time::ZERO, link, body.to_vec().into(), &mut rig.cache, &mut Outbox::default());
    };
    for link in [1, 2] {
        tell(&mut senders, LinkId(link), FromRelay::Probed { number: 0 });
    }
    let asked = [(); 3].map(|()| {
        let number = senders.check_labels(Vec::new(), out);
        let Some(Action::Send { link, .. }) = out.actions.pop() else { panic!("nothing was asked") };
        tell(&mut senders, link, FromRelay::LabelsChecked { number, verdict: None });
        link.0
    });
    assert_eq!(asked, [1, 2, 1]);
}

#[test]
fn workers_whose_first_fetches_go_in_step_spread_them_over_the_relays() {
    let rig = &mut awaiting_sample_0(100);
    let is_asked_first = |worker: &usize| {
        let (mut relays, out) = (Upstream::new(), &mut Outbox::default());
        relays.welcomed(Time::ZERO, &Default::default(), &format!("w{worker}"), out);
        let listed = (0..2)
            .map(Incarnation)
            .map(|incarnation| RelayAddress { address: format!("r{incarnation}"), incarnation });
        relays.set_relays(Time::ZERO, listed.collect(), out);
        relays.poll(Time::ZERO, |_| ToRelay::Ping, out);
        for link in [1, 2] {
            let body = &message::encode(&FromRelay::Probed { number: 0 })[LENGTH_BYTES..];
            relays.receive(Time::ZERO, LinkId(link), body.to_vec().into(), &mut rig.cache, out);
        }
        relays.fetch(
            Time::ZERO,
            FetchList { samples: vec![SampleId(0)], span: None, is_urgent: false, planned: 0 },
            1,
            out,
        );
        matches!(out.actions.pop(), Some(Action::Send { link: RELAY, .. }))
    };
    assert!((20..=44).contains(&(0..64).filter(is_asked_first).count()));
}

/// The worker may hear of the early start before the fetch's end, or after it.
#[test]
fn a_sender_that_ends_a_fetch_for_an_early_start_is_not_passed_over() {
    let rig = &mut awaiting_sample_0(100);
    for (early_start_at, senders_asked) in [(None, 1), (Some(0), 2), (Some(1), 2)] {
        let (mut senders, out) = (Upstream::new(), &mut Outbox::default());
        senders.welcomed(
            Time::ZERO,
            &LinkSettings { peers: Some(Default::default()), ..Default::default() },
            "w0",
            out,
        );
        let listed = (0..2)
            .map(Incarnation)
            .map(|incarnation| RelayAddress { address: format!("s{incarnation}"), incarnation });
        senders.set_relays(Time::ZERO, listed.collect(), out);
        let mut hear = |senders: &mut Upstream, message: FromRelay, out: &mut Outbox| {
            senders.poll(Time::ZERO, |_| ToRelay::Ping, out);
            for link in [1, 2] {
                let body = &message::encode(&message)[LENGTH_BYTES..];
                senders.receive(Time::ZERO, LinkId(link), body.to_vec().into(), &mut rig.cache, out);
            }
            senders.poll(Time::ZERO, |_| ToRelay::Ping, out);
        };
        let fetch = |senders: &mut Upstream, out: &mut Outbox| {
            senders.fetch(
                Time::ZERO,
                FetchList { samples: vec![SampleId(0)], span: None, is_urgent: false, planned: 0 },
                1,
                out,
            );
            let Some(Action::Send { link, .. }) = out.actions.pop() else { panic!("nothing was sent") };
            link
        };
        hear(&mut senders, FromRelay::Probed { number: 0 }, out);
        fetch(&mut senders, out);
        senders.follow(
            Reading {
                early_start: early_start_at.filter(|&at| at == 0).map(|_| EarlyStart::Asked),
                ..Reading::default()
            },
            false,
        );
        hear(&mut senders, FromRelay::Fetched { number: 1 }, out);
        senders.follow(
            Reading { early_start: early_start_at.map(|_| EarlyStart::Asked), ..Reading::default() },
            false,
        );
        let asked = BTreeSet::from([(); 4].map(|()| fetch(&mut senders, out)));
        assert_eq!(asked.len(), senders_asked, "{early_start_at:?}");
    }
}

#[test]
fn a_block_that_has_begun_to_arrive_is_waited_for_longer_but_not_for_ever() {
    let seconds_to_hang_up = |arrived_bytes| {
        let rig = &mut Rig::wanting(slice_of(1), 1, 100);
        let (mut receiver, out) = (Receiver::connected(rig), &mut Outbox::default());
        receiver.upstream.receive_part(Time::ZERO, RELAY, arrived_bytes, out);
        receiver.turn(Time::ZERO, rig, out);
        (1..60).find(|&second| {
            receiver.turn(Time::from_secs(second), rig, out);
            out.actions.contains(&Action::Close(RELAY))
        })
    };
    assert_eq!([100, 20_000].map(seconds_to_hang_up), [Some(5), Some(20)]);
}
