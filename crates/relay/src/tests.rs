use reshuffle_node::{Action, relay_links::RelayLinks};
use reshuffle_plan::{
    JobSpec, SchemeKind,
    grid::{Addition, CorpusChange, GridSpec, Weight},
};
use reshuffle_wire::{
    control::{BallotNumber, RelayAddress, RunId},
    frame::Incarnation,
    message::LENGTH_BYTES,
    relay::{Envelope, MAX_UNCONFIRMED_BYTES, Offer, Receivers, address_of, frames_head},
    repair::RepairRequest,
};

use super::*;

const ASSIGNMENT: RelayAssignment = RelayAssignment {
    bits_per_second: None,
    serial: 1,
    epoch: None,
    workers: 240,
    relays: 1,
    intake: Intake::Free,
};

const AMPLE: Memory = Memory { bytes: u64::MAX };

fn relay() -> Relay {
    relay_within(AMPLE)
}

fn relay_within(memory: Memory) -> Relay {
    let identity = Identity { name: "r0".into(), incarnation: Incarnation(1) };
    Relay::new(RelayConfig { identity, job: None, masters: vec!["m0".into()], address: "r0".into(), memory })
}

#[test]
fn withdrawn_bursts_free_the_window_and_only_they_do_not_cross() {
    let (mut relay, now, message) = (relay(), Time::ZERO, Bytes::from(frames_head(0)));
    let (ours, other, bytes) = (LinkId(1), LinkId(2), message.len() as u64);
    let envelope = |purpose| Envelope { to: Receivers::Everybody, purpose, payload_bytes: 0 };
    let burst = |purpose| ToRelay::Burst(envelope(purpose));
    for link in [ours, other] {
        relay.senders.add(now, link, Incarnation(2));
        for purpose in [Purpose::Stream, Purpose::Fetch, Purpose::Stream] {
            relay
                .receive_from_sender(now, link, burst(purpose), message.clone(), &mut Outbox::default())
                .unwrap();
        }
    }
    relay.receive_from_sender(now, ours, ToRelay::Withdraw, Bytes::new(), &mut Outbox::default()).unwrap();
    relay.receive_from_sender(now, ours, burst(Purpose::Stream), message, &mut Outbox::default()).unwrap();
    let confirmed = |relay: &mut Relay| {
        [ours, other].map(|link| relay.senders.get(link).unwrap().forwarded_bytes / bytes)
    };
    assert_eq!(confirmed(&mut relay), [2, 0]);
    relay.forward(now, &mut Outbox::default());
    assert_eq!(confirmed(&mut relay), [4, 3]);
    let charged = bytes + envelope(Purpose::Stream).link_bytes() as u64;
    assert_eq!(
        (relay.counters.tally().link_bytes, relay.counters.tally().fetch_bytes),
        (5 * charged, 2 * charged)
    );
}

#[test]
fn a_stream_that_overtakes_the_word_of_a_release_counts_towards_the_next() {
    let (mut relay, now, out) = (relay_with_a_sender_and_a_worker(), Time::ZERO, &mut Outbox::default());
    let assignment =
        |serial| Order::RelayAssignment(RelayAssignment { serial, epoch: Some(serial), ..ASSIGNMENT });
    let burst_towards = |relay: &mut Relay, serial, out: &mut Outbox| {
        let envelope = Envelope { to: Receivers::Everybody, purpose: Purpose::Stream, payload_bytes: 1 };
        relay.receive_from_sender(now, SENDER, ToRelay::CountTowards { serial }, Bytes::new(), out).unwrap();
        relay.receive_from_sender(now, SENDER, ToRelay::Burst(envelope), frames_head(0).into(), out).unwrap();
        relay.forward(now, out);
    };
    relay.obey(assignment(5), &mut Outbox::default());
    // Neither an old word nor a wild one moves the count.
    [5, 4, 900].into_iter().for_each(|serial| burst_towards(&mut relay, serial, out));
    burst_towards(&mut relay, 6, out);
    // This was sent before the release, as the relay's share moved.
    relay.obey(assignment(5), &mut Outbox::default());
    burst_towards(&mut relay, 6, out);
    relay.obey(assignment(6), &mut Outbox::default());
    let counted = relay.counters.report().map(|(serial, it)| (serial, it.payload_bytes, it.abandoned_bytes));
    assert_eq!(counted, [(6, 2, 0), (5, 3, 0)]);
}

/// The master at its address may be the next job's by now.
#[test]
fn a_relay_tells_its_counts_to_no_master_that_has_yet_to_welcome_it() {
    let (mut relay, mut out) = (relay(), Outbox::default());
    relay.obey(Order::RelayAssignment(ASSIGNMENT), &mut Outbox::default());
    relay.counters.count(Purpose::Stream, 1, 1000);
    relay.poll(Time::ZERO, &mut out);
    let told = out.actions.iter().filter_map(|action| match action {
        Action::Send { head, .. } => message::decode(&head[LENGTH_BYTES..]).ok(),
        _ => None,
    });
    let tallies = Vec::from_iter(told.filter(|it| matches!(it, ToMaster::Tallies(_))));
    assert_eq!(tallies, [ToMaster::Tallies(Default::default())]);
}

/// A job that has added a source with each of these digests.
fn job_with(additions: &[u8]) -> JobSpec {
    let sizes = SizeProfile::of(10, |_| 5);
    let first = JobSpec {
        grid: Some(GridSpec::new(1, 0)),
        ..JobSpec::of_sizes(SchemeKind::Grid, 1.0, sizes.clone())
    };
    (1..).zip(additions).fold(first, |spec, (sources_before, &digest)| {
        let (flags, extends, read_as) = Default::default();
        let addition = Addition { digest: [digest; 32], samples: 10, flags, extends, read_as };
        let (name, weight, sizes) = (format!("source{sources_before}"), Weight::ONE, sizes.clone());
        let change = CorpusChange::Add { name, weight, sizes, addition, sources_before, not_before: 0 };
        spec.changed(&change, None).unwrap()
    })
}

fn welcome(run: RunId, additions: &[u8]) -> Order {
    Order::Welcome { job: None, run, spec: job_with(additions).into(), link: Default::default() }
}

/// Has a sender and a worker of that run and those additions say hello. Returns how many callers the relay then has.
fn callers_with(relay: &mut Relay, run: RunId, additions: &[u8]) -> usize {
    let numbering = Numbering::of(run, &job_with(additions));
    let hellos = [
        ToRelay::hello_sender(numbering.clone(), Incarnation(2)),
        ToRelay::hello_worker(numbering, "w0".into(), None),
    ];
    for (link, hello) in [SENDER, WORKER].into_iter().zip(hellos) {
        relay.receive(
            Time::ZERO,
            link,
            message::encode(&hello).slice(LENGTH_BYTES..),
            &mut Outbox::default(),
        );
    }
    relay.senders.len() + relay.workers.len()
}

#[test]
fn only_callers_of_its_run_that_have_no_other_addition_are_taken() {
    let taken = |run, additions| {
        let mut relay = relay();
        relay.obey(welcome(RunId(1), &[7, 8]), &mut Outbox::default());
        callers_with(&mut relay, RunId(run), additions)
    };
    assert_eq!([&[][..], &[7], &[7, 8], &[7, 8, 9]].map(|it| taken(1, it)), [2; 4]);
    assert_eq!([&[8][..], &[7, 9], &[8, 7], &[7, 9, 8]].map(|it| taken(1, it)), [0; 4]);
    assert_eq!([&[][..], &[7, 8]].map(|it| taken(2, it)), [0; 2]);
}

#[test]
fn a_relay_that_has_missed_an_addition_never_joins_callers_that_have_different_ones() {
    let hello = |additions| Numbering::of(RunId(1), &job_with(additions));
    let (mut relay, out) = (relay(), &mut Outbox::default());
    let worker = ToRelay::hello_worker(hello(&[7]), "w0".into(), None);
    assert!(relay.receive_hello(Time::ZERO, WORKER, worker.clone(), out).is_err(), "it has no job yet");
    relay.obey(welcome(RunId(1), &[]), out);
    relay.receive_hello(Time::ZERO, WORKER, worker, out).unwrap();
    let mut takes_sender = |numbering| {
        relay.receive_hello(Time::ZERO, SENDER, ToRelay::hello_sender(numbering, Incarnation(2)), out).is_ok()
    };
    assert_eq!([hello(&[8]), Numbering::default(), hello(&[])].map(&mut takes_sender), [false, false, true]);
    relay.obey(welcome(RunId(1), &[8]), out);
    assert_eq!(relay.senders.len() + relay.workers.len(), 0);
}

#[test]
fn callers_are_cut_off_when_the_job_loses_an_addition_or_is_founded_again() {
    let left = |run, additions| {
        let mut relay = relay();
        relay.obey(welcome(RunId(1), &[7]), &mut Outbox::default());
        assert_eq!(callers_with(&mut relay, RunId(1), &[7]), 2);
        relay.obey(welcome(RunId(run), additions), &mut Outbox::default());
        relay.senders.len() + relay.workers.len()
    };
    assert_eq!(
        [left(1, &[7]), left(1, &[7, 8]), left(1, &[]), left(1, &[8]), left(2, &[7])],
        [2, 2, 0, 0, 0]
    );
}

/// Says hello as `w0` on this link, and returns whether the name is then that link's.
fn takes_the_name(relay: &mut Relay, now: Time, link: u64, ballot: Option<u64>) -> bool {
    relay.obey(welcome(RunId(1), &[]), &mut Outbox::default());
    let listed_by = ballot.map(|count| BallotNumber { count, ..BallotNumber::default() });
    let hello = ToRelay::hello_worker(relay.numbering.clone(), "w0".into(), listed_by);
    relay.receive_hello(now, LinkId(link), hello, &mut Outbox::default()).unwrap();
    relay.workers.link_of("w0") == Some(LinkId(link))
}

#[test]
fn a_replaced_worker_does_not_take_its_name_back_again_and_again() {
    let (mut relay, mut cuts) = (relay(), 0);
    assert!(takes_the_name(&mut relay, Time::ZERO, 0, Some(8)));
    for call in 1..100 {
        let now = Time::from_millis(200 * call);
        if takes_the_name(&mut relay, now, 2 * call, Some(7)) {
            cuts += 1;
            assert!(takes_the_name(&mut relay, now, 2 * call + 1, Some(8)));
        }
    }
    assert_eq!(cuts, 3, "a successor that takes nothing in may be dead, and gives way once in 5 s");
}

#[test]
fn a_successor_that_takes_frames_in_is_never_cut_off() {
    let (mut relay, successor) = (relay(), LinkId(0));
    assert!(takes_the_name(&mut relay, Time::ZERO, successor.0, Some(8)));
    for call in 1..100 {
        let now = Time::from_millis(200 * call);
        relay.workers.count_sent(now, successor, 2);
        relay.workers.consumed(now, successor, call);
        assert!(!takes_the_name(&mut relay, now, call, Some(7)));
    }
}

#[test]
fn a_worker_that_redials_or_has_just_started_takes_its_name_at_once() {
    let mut relay = relay();
    for (link, ballot) in (0..).zip([Some(8), Some(8), None, Some(9)]) {
        assert!(takes_the_name(&mut relay, Time::ZERO, link, ballot), "{ballot:?}");
    }
}

#[test]
fn a_full_window_refuses_more_of_the_stream_but_not_repairs() {
    let mut relay = relay();
    let (link, now) = (LinkId(1), Time::ZERO);
    // A sender's last burst may reach past the window's end.
    relay.senders.add(now, link, Incarnation(2));
    relay.senders.get(link).unwrap().received_bytes = MAX_UNCONFIRMED_BYTES + 1;
    let mut send = |purpose| {
        let burst = ToRelay::Burst(Envelope { to: Receivers::Everybody, purpose, payload_bytes: 0 });
        relay.receive_from_sender(now, link, burst, frames_head(0).into(), &mut Outbox::default())
    };
    assert!(send(Purpose::Repair).is_ok());
    assert!(send(Purpose::Stream).is_err());
}

/// A relay with no cap, as one of so many, and 240 workers that have yet to read anything. Returns how many
/// of 64 bursts of 256 KiB for all of them it takes in one instant, and whether it then pauses.
fn bursts_taken(relays: u32, memory: Memory) -> (u64, bool) {
    let (mut relay, now, sender, out) = (relay_within(memory), Time::ZERO, LinkId(0), &mut Outbox::default());
    relay.obey(Order::RelayAssignment(RelayAssignment { relays, ..ASSIGNMENT }), &mut Outbox::default());
    (1..=240).for_each(|worker| relay.workers.add(now, LinkId(worker), format!("w{worker}"), None));
    relay.senders.add(now, sender, Incarnation(2));
    let mut message = frames_head((256 << 10) - frames_head(0).len());
    message.resize(256 << 10, 0);
    for message in vec![Bytes::from(message); 64] {
        let envelope = Envelope { to: Receivers::Everybody, purpose: Purpose::Stream, payload_bytes: 0 };
        relay.receive_from_sender(now, sender, ToRelay::Burst(envelope), message, out).unwrap();
    }
    relay.poll(now, out);
    (relay.senders.get(sender).unwrap().forwarded_bytes >> 18, relay.is_paused(now))
}

#[test]
fn several_relays_together_queue_about_as_much_as_one() {
    assert_eq!([1, 2, 4].map(|relays| bursts_taken(relays, AMPLE)), [(18, true), (9, true), (5, true)]);
}

/// One of 32 relays under a cap, with bursts waiting that each take 20 ms of the link. Its 8 workers acknowledge all
/// after each `read_every` milliseconds. Returns the bursts that cross in 510 ms, and whether it then pauses.
fn capped_bursts_taken(read_every: u64, burst_bytes: usize) -> (u64, bool) {
    let (mut relay, sender, out) = (relay(), LinkId(0), &mut Outbox::default());
    let bits_per_second = Some(burst_bytes as u64 * 8 * 50);
    relay.obey(
        Order::RelayAssignment(RelayAssignment { bits_per_second, relays: 32, ..ASSIGNMENT }),
        &mut Outbox::default(),
    );
    (1..=8).for_each(|worker| relay.workers.add(Time::ZERO, LinkId(worker), format!("w{worker}"), None));
    relay.senders.add(Time::ZERO, sender, Incarnation(2));
    let mut message = frames_head(burst_bytes - frames_head(0).len());
    message.resize(burst_bytes, 0);
    for message in vec![Bytes::from(message); 30] {
        let envelope = Envelope { to: Receivers::Everybody, purpose: Purpose::Stream, payload_bytes: 0 };
        relay.receive_from_sender(Time::ZERO, sender, ToRelay::Burst(envelope), message, out).unwrap();
    }
    for now in 1..=510 {
        if now % read_every == 0 {
            (1..=8).for_each(|worker| relay.workers.consumed(ms(now), LinkId(worker), u64::MAX));
        }
        relay.poll(ms(now), out);
    }
    (relay.senders.get(sender).unwrap().forwarded_bytes / burst_bytes as u64, relay.is_paused(ms(510)))
}

#[test]
fn under_a_cap_only_queues_that_stay_long_or_grow_very_long_pause_the_link() {
    assert_eq!(capped_bursts_taken(50, 2 << 20), (25, false));
    // These queues are long from the fifth burst on, at 100 ms.
    assert_eq!(capped_bursts_taken(1000, 256 << 10), (17, true));
    assert_eq!(capped_bursts_taken(1000, 2 << 20), (5, true));
}

/// With `uncoded`, each worker's queue holds bytes of its own.
#[test]
fn a_small_relay_holds_back_before_its_links_would_be_cut() {
    let memory = Memory { bytes: 1 << 30 };
    let (bursts, _) = bursts_taken(1, memory);
    assert!(240 * (bursts << 18) < memory.bytes / 2, "{bursts} bursts");
}

#[test]
fn a_worker_whose_disk_is_busy_is_waited_for_unless_it_is_one_of_many_or_has_hung() {
    for (workers, says_so, after, is_waited_for) in
        [(8, true, 5000, true), (8, false, 5000, false), (8, true, 10_000, false), (240, true, 5000, false)]
    {
        let (mut relay, slow, out) = (relay(), LinkId(1), &mut Outbox::default());
        (1..=workers)
            .for_each(|worker| relay.workers.add(Time::ZERO, LinkId(worker), format!("w{worker}"), None));
        let mut message = frames_head(1 << 20);
        message.resize(message.len() + (1 << 20), 0);
        let (message, to) = (Bytes::from(message), Receivers::These([address_of("w1")][..].into()));
        for _ in 0..40 {
            relay.workers.deliver(Time::ZERO, &to, &message, out);
        }
        if says_so {
            relay.workers.note_busy_disk(ms(after), slow);
        }
        assert_eq!(
            relay.workers.is_congested(ms(after), 1),
            is_waited_for,
            "{workers} workers, after {after} ms"
        );
    }
}

#[test]
fn one_of_many_workers_is_waited_for_while_it_awaits_its_turn_unless_another_fetches() {
    for (says_so_at, now, is_waited_for) in [(5000, 5000, true), (2000, 5000, false), (10_000, 10_000, false)]
    {
        let (mut relay, out) = (relay(), &mut Outbox::default());
        (1..=240)
            .for_each(|worker| relay.workers.add(Time::ZERO, LinkId(worker), format!("w{worker}"), None));
        let mut message = frames_head(1 << 20);
        message.resize(message.len() + (1 << 20), 0);
        let (message, to) = (Bytes::from(message), Receivers::These([address_of("w1")][..].into()));
        (0..30).for_each(|_| _ = relay.workers.deliver(Time::ZERO, &to, &message, out));
        relay
            .receive_from_worker(ms(says_so_at), LinkId(1), address_of("w1"), ToRelay::AwaitsItsTurn, out)
            .unwrap();
        assert_eq!(relay.workers.is_congested(ms(now), 1), is_waited_for, "said at {says_so_at} ms");
        relay.senders.add(Time::ZERO, LinkId(1000), Incarnation(2));
        relay.senders.open_fetch(ms(now), LinkId(2), 1, 1000).unwrap();
        assert!(!relay.is_paused(ms(now + 1)), "another worker's fetch must not wait for it");
    }
}

#[test]
fn a_fetch_counts_towards_the_coming_release_though_the_link_has_run_on() {
    let mut counters = Counters::default();
    counters.follow_master(5, Some(5));
    counters.follow_sender(6);
    [Purpose::Stream, Purpose::Fetch].into_iter().for_each(|purpose| counters.count(purpose, 1, 10));
    assert_eq!(
        counters.report().map(|(serial, it)| (serial, it.link_bytes, it.fetch_bytes)),
        [(6, 10, 0), (5, 10, 10)]
    );
}

#[test]
fn a_fetch_that_crosses_after_a_release_counts_towards_it_if_it_was_waiting_by_then() {
    let fetch = Envelope { to: Receivers::Everybody, purpose: Purpose::Fetch, payload_bytes: 1 };
    let mut counters = Counters::default();
    counters.follow_master(5, Some(5));
    let before = counters.coming_serial();
    counters.follow_master(6, Some(6));
    counters.count_burst(&fetch, 10, before);
    counters.count_burst(&fetch, 20, counters.coming_serial());
    assert_eq!(counters.report().map(|(serial, it)| (serial, it.fetch_bytes)), [(6, 20), (5, 10)]);
}

#[test]
fn a_stream_that_ran_on_and_was_given_up_counts_towards_the_release_before_it() {
    let mut counters = Counters::default();
    counters.follow_master(5, Some(5));
    for serial in [5, 6, 5] {
        counters.follow_sender(serial);
        counters.count(Purpose::Stream, 1, 10);
    }
    assert_eq!(counters.report().map(|(serial, it)| (serial, it.payload_bytes)), [(5, 3), (0, 0)]);
}

const SENDER: LinkId = LinkId(1);
const WORKER: LinkId = LinkId(2);
const BLOCK: BlockId = BlockId { sender: Incarnation(2), number: 7 };

fn relay_with_a_sender_and_a_worker() -> Relay {
    let mut relay = relay();
    relay.senders.add(Time::ZERO, SENDER, BLOCK.sender);
    relay.workers.add(Time::ZERO, WORKER, "w0".into(), None);
    relay
}

fn told_to_the_worker(out: &mut Outbox) -> Vec<FromRelay> {
    let told = |action| match action {
        Action::Send { link: WORKER, head, .. } => {
            Some(message::decode_head(&head[LENGTH_BYTES..]).unwrap().0)
        }
        _ => None,
    };
    out.actions.drain(..).filter_map(told).collect()
}

#[test]
fn the_answer_to_a_request_for_repair_follows_its_frames_and_is_never_dropped() {
    let (mut relay, now, out) = (relay_with_a_sender_and_a_worker(), Time::ZERO, &mut Outbox::default());
    let parity = Envelope { to: Receivers::Everybody, purpose: Purpose::Repair, payload_bytes: 0 };
    let answer = || ToRelay::Repaired { asker: address_of("w0"), block: BLOCK };
    relay.receive_from_sender(now, SENDER, ToRelay::Burst(parity), frames_head(0).into(), out).unwrap();
    relay.receive_from_sender(now, SENDER, answer(), Bytes::new(), out).unwrap();
    relay.forward(now, out);
    assert_eq!(told_to_the_worker(out), [FromRelay::Frames, FromRelay::Repaired { block: BLOCK }]);

    let too_many = shared_link::MAX_WAITING_REPAIRS + 1;
    (0..too_many).for_each(|_| relay.receive_from_sender(now, SENDER, answer(), Bytes::new(), out).unwrap());
    relay.forward(now, out);
    assert_eq!(told_to_the_worker(out).len(), too_many);
}

#[test]
fn no_request_for_repair_is_left_open_by_a_sender_that_has_gone() {
    let (mut relay, now, out) = (relay_with_a_sender_and_a_worker(), Time::ZERO, &mut Outbox::default());
    let request = || ToRelay::Repair(RepairRequest { block: BLOCK, missing: vec![0], parity_from: 0 });
    relay.receive_from_worker(now, WORKER, address_of("w0"), request(), out).unwrap();
    assert_eq!(told_to_the_worker(out), []);
    relay.closed(now, SENDER, out);
    assert_eq!(told_to_the_worker(out), [FromRelay::SenderGone { sender: BLOCK.sender }]);
    relay.receive_from_worker(now, WORKER, address_of("w0"), request(), out).unwrap();
    assert_eq!(told_to_the_worker(out), [FromRelay::Repaired { block: BLOCK }]);
}

#[test]
fn a_probe_is_answered_behind_the_stream_even_if_more_of_that_comes_after_it() {
    let (mut relay, out) = (relay_with_a_sender_and_a_worker(), &mut Outbox::default());
    relay.link.set_cap(Some(8000));
    let send_burst = |relay: &mut Relay, out: &mut Outbox| {
        let envelope = Envelope { to: Receivers::Everybody, purpose: Purpose::Stream, payload_bytes: 0 };
        relay
            .receive_from_sender(ms(0), SENDER, ToRelay::Burst(envelope), frames_head(0).into(), out)
            .unwrap();
    };
    send_burst(&mut relay, out);
    relay
        .receive_from_worker(
            ms(0),
            WORKER,
            address_of("w0"),
            ToRelay::Probe { number: 1, awaits_stream: true },
            out,
        )
        .unwrap();
    send_burst(&mut relay, out);
    let mut now = ms(0);
    while let Some(next) = relay.forward(now, out) {
        now = next;
    }
    assert_eq!(
        told_to_the_worker(out),
        [FromRelay::Frames, FromRelay::Frames, FromRelay::Probed { number: 1 }]
    );
}

/// A sender pings only a relay that has gone quiet, and a relay hangs up on a sender that has.
#[test]
fn an_idle_sender_keeps_its_link_while_the_relays_share_moves() {
    let (mut relay, mut links) = (relay(), RelayLinks::<()>::default());
    links.list(
        vec![RelayAddress { address: "r0".into(), incarnation: Incarnation(1) }],
        &mut Outbox::default(),
    );
    relay.senders.add(Time::ZERO, SENDER, Incarnation(2));
    let (sender_out, out) = (&mut Outbox::default(), &mut Outbox::default());
    // The relay's own dials must not be given the sender's link.
    (0..2).for_each(|_| _ = out.dial_master("m0"));
    for step in 0..100 {
        let now = ms(100 * step);
        links.poll(now, sender_out, |_| ToRelay::Ping, |()| true);
        for action in sender_out.actions.drain(..) {
            if let Action::Send { head, .. } = action {
                relay.receive(now, SENDER, head.slice(LENGTH_BYTES..), out);
            }
        }
        relay.obey(
            Order::RelayAssignment(RelayAssignment {
                bits_per_second: Some(80_000_000 + step),
                ..ASSIGNMENT
            }),
            &mut Outbox::default(),
        );
        relay.poll(now, out);
        if out.actions.drain(..).any(|action| matches!(action, Action::Send { link: SENDER, .. })) {
            links.heard(now, SENDER).unwrap();
        }
        assert!(relay.senders.get(SENDER).is_some(), "hung up after {now:?}");
    }
}

#[test]
fn a_sender_that_ends_a_fetch_with_nothing_is_passed_over_for_a_while() {
    let (mut senders, failing, worker) = (Senders::default(), LinkId(1), LinkId(9));
    for link in [failing, LinkId(2)] {
        senders.add(Time::ZERO, link, Incarnation(link.0 as u32));
    }
    let goes_to_the_failing_one = |_: &u32| {
        let (sender, ticket) = senders.open_fetch(Time::ZERO, worker, 0, 1).unwrap();
        senders.get(sender).unwrap().count_received(u64::from(sender != failing)).unwrap();
        senders.close_fetch(Time::ZERO, ticket);
        sender == failing
    };
    assert_eq!((0..100).filter(goes_to_the_failing_one).count(), 3);
}

#[test]
fn workers_that_ask_in_turn_each_come_to_every_sender_that_has_failed() {
    let mut senders = Senders::default();
    for link in [1, 2] {
        senders.add(Time::ZERO, LinkId(link), Incarnation(link as u32));
    }
    let ask = |worker| {
        let (sender, ticket) = senders.open_fetch(Time::ZERO, LinkId(worker), 0, 1).unwrap();
        senders.close_fetch(Time::ZERO, ticket);
        (worker, sender)
    };
    let pairs = std::collections::BTreeSet::from_iter([8, 9].into_iter().cycle().take(20).map(ask));
    assert_eq!(pairs.len(), 4);
}

const BURST_BYTES: usize = 2 << 20;

fn large_burst() -> Bytes {
    let mut message = frames_head(BURST_BYTES - frames_head(0).len());
    message.resize(BURST_BYTES, 0);
    message.into()
}

/// One of 32 relays, whose share takes 400 ms for a large burst. Its 30 workers have the links from 100 on.
fn one_of_many() -> Relay {
    let mut relay = relay();
    let bits_per_second = Some(BURST_BYTES as u64 * 20);
    let assignment = RelayAssignment { bits_per_second, workers: 30, relays: 32, ..ASSIGNMENT };
    relay.obey(Order::RelayAssignment(assignment), &mut Outbox::default());
    (100..130).for_each(|link| relay.workers.add(Time::ZERO, LinkId(link), format!("w{link}"), None));
    relay
}

fn to_workers(links: impl IntoIterator<Item = u64>) -> Receivers {
    Receivers::These(Vec::from_iter(links.into_iter().map(|link| address_of(&format!("w{link}"))))[..].into())
}

/// 16 senders keep offering large bursts for 10 s, and bring each 100 ms after its credit, unless they are `stalled`.
/// Returns how many bursts of each have crossed, and the most that ever waited.
fn bursts_against_credits(stalled: &[u64]) -> (Vec<u64>, u64) {
    let (mut relay, out, senders) = (one_of_many(), &mut Outbox::default(), (10..26).map(LinkId));
    let offer = || ToRelay::Offer(Some(Offer { number: 1, bytes: BURST_BYTES as u32 }));
    for link in senders.clone() {
        relay.senders.add(Time::ZERO, link, Incarnation(2));
        relay.receive_from_sender(Time::ZERO, link, offer(), Bytes::new(), out).unwrap();
    }
    let (mut on_their_way, mut most_waiting) = (Vec::new(), 0);
    for now in (0..10_000).step_by(5).map(ms) {
        for (_, link) in on_their_way.extract_if(.., |(at, _)| *at <= now) {
            let envelope = Envelope { to: to_workers([]), purpose: Purpose::Stream, payload_bytes: 0 };
            relay.receive_from_sender(now, link, ToRelay::Burst(envelope), large_burst(), out).unwrap();
            relay.receive_from_sender(now, link, offer(), Bytes::new(), out).unwrap();
        }
        relay.forward(now, out);
        relay.grant_credits(now, out);
        for action in out.actions.drain(..) {
            if let Action::Send { link, head, .. } = action
                && matches!(message::decode(&head[LENGTH_BYTES..]), Ok(FromRelay::Credit { .. }))
                && !stalled.contains(&link.0)
            {
                on_their_way.push((now + ms(100), link));
            }
        }
        let waiting = |link| relay.senders.get(link).map_or(0, |it| it.received_bytes - it.forwarded_bytes);
        most_waiting = most_waiting.max(senders.clone().map(waiting).sum::<u64>() / BURST_BYTES as u64);
    }
    let crossed = |link| relay.senders.get(link).unwrap().forwarded_bytes / BURST_BYTES as u64;
    (senders.map(crossed).collect(), most_waiting)
}

#[test]
fn credits_keep_the_link_busy_for_far_senders_in_turn_with_two_bursts_at_the_relay() {
    let (crossed, most_waiting) = bursts_against_credits(&[]);
    assert_eq!((crossed.iter().sum::<u64>(), most_waiting), (24, 2));
    assert!(crossed.iter().all(|bursts| (1..=2).contains(bursts)), "{crossed:?}");
}

#[test]
fn a_stalled_sender_keeps_the_others_from_a_relay_only_for_a_moment() {
    assert!(bursts_against_credits(&[17]).0.iter().sum::<u64>() >= 23);
}

/// A burst for six of the workers goes out every 100 ms, for 20 s. The first so many acknowledge a byte each time,
/// and the others everything. Returns the relay's lag, whether it ever paused, and how many copies it dropped.
fn with_slow_workers(slow: u64) -> (Duration, bool, u64) {
    let (mut relay, burst, mut has_paused, mut overflows) = (one_of_many(), large_burst(), false, 0);
    for step in 1..=200 {
        let (now, to) = (ms(100 * step), to_workers((0..6).map(|it| 100 + (5 * it + step) % 30)));
        for worker in 0..30 {
            relay.workers.consumed(now, LinkId(100 + worker), if worker < slow { step } else { u64::MAX });
        }
        (0..slow).for_each(|worker| relay.workers.note_busy_disk(now, LinkId(100 + worker)));
        has_paused |= relay.is_paused(now);
        overflows += relay.workers.deliver(now, &to, &burst, &mut Outbox::default());
    }
    (relay.workers.lag(ms(20_000)).unwrap(), has_paused, overflows)
}

#[test]
fn a_few_slow_workers_neither_make_a_relay_slow_nor_pause_it_while_memory_has_room() {
    assert_eq!(with_slow_workers(4), (ms(100), false, 0));
    let (lag, has_paused, _) = with_slow_workers(30);
    assert_eq!((lag, has_paused), (ms(10_000), true));
}

#[test]
fn a_relays_lag_follows_its_last_bursts_and_lapses() {
    let (mut relay, burst) = (one_of_many(), large_burst());
    let mut lag_after = |at, took| {
        relay.workers.deliver(ms(at), &to_workers(100..112), &burst, &mut Outbox::default());
        assert!(relay.workers.is_delivering(ms(at)));
        (100..112).for_each(|link| relay.workers.consumed(ms(at + took), LinkId(link), u64::MAX));
        assert!(!relay.workers.is_delivering(ms(at + took)));
        relay.workers.lag(ms(at + took))
    };
    assert_eq!([lag_after(0, 1500), lag_after(2000, 20)], [Some(ms(1500)), Some(ms(20))]);
    assert_eq!(relay.workers.lag(ms(12_000)), None);
}

#[test]
fn a_relay_says_at_once_that_it_is_busy_and_soon_that_it_is_idle() {
    let mut load = LoadReporter::default();
    let said = [(0, true), (1, false), (5, true), (6, false), (16, false), (17, false)]
        .map(|(now, uses_its_share)| load.update(ms(now), uses_its_share, || None).map(|it| it.is_busy));
    assert_eq!(said, [Some(true), None, None, None, Some(false), None]);
}
