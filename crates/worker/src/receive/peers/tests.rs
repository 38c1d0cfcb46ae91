//! A worker that copies from a real server under `--peer-rate`, on the test's clock. The one server stands for all owners.

use std::collections::BTreeSet;

use reshuffle_node::Action;
use reshuffle_plan::{JobSpec, SampleId, SchemeKind, Share, SizeProfile, Stream};
use reshuffle_wire::{
    message::{self, LENGTH_BYTES},
    peer::{ExchangeId, FromPeer, PeerSettings},
    relay::{FromRelay, ToRelay},
    voucher::VoucherKey,
};

use super::*;
use crate::{
    cache::tests::{Rig, disk_with, sample, slice_of},
    receive::Receiver,
    serve::PeerServer,
    tasks::{Done, Source, Task},
};

const OWNERS: u64 = 4;
const EXCHANGE: ExchangeId = ExchangeId(1);
const STEP: Duration = ms(5);

struct Answered {
    at: Time,
    link: LinkId,
    bytes: usize,
}

/// Each owner has so many samples of one size to give. Fails if the taker turns to a sender for any.
fn copy(each: u64, size: usize, taker_cap: Option<u64>, owner_cap: Option<u64>) -> Vec<Answered> {
    copy_despite(Hindrance::None, each, size, taker_cap, owner_cap)
}

#[derive(Clone, Copy, PartialEq)]
enum Hindrance {
    None,
    /// Until then, other callers take all of the server's places.
    BusyUntil(Time),
    /// Until then, the taker's own cap lets it ask for nothing.
    IdleUntil(Time),
    /// Another caller has just asked for so many samples at once.
    Rival(u64),
    /// Each of the server's answers is withheld, and it says that it is at its cap.
    NeverAnswers,
}

fn copy_despite(
    hindrance: Hindrance,
    each: u64,
    size: usize,
    taker_cap: Option<u64>,
    owner_cap: Option<u64>,
) -> Vec<Answered> {
    let samples = OWNERS * each;
    let spec = JobSpec::of_sizes(SchemeKind::Ring, 2.0, SizeProfile::of(samples, |_| size as u64));
    let (owner, mut server) = (Rig::new(disk_with(0..samples, size), samples, size), PeerServer::new());
    server.configure(PeerSettings { bits_per_second: owner_cap }, &mut Outbox::default());

    let (mut taker, mut asked) =
        (Receiver::connected(&mut Rig::wanting(Share::NONE, 1, 1)), Outbox::default());
    let rig = &mut Rig::wanting(Share { stream: Stream::Exchange, ..slice_of(samples) }, samples, size);
    // The sender's link has the first id.
    let sender = asked.dial(Role::Sender, "s0");
    let source = |nth| Source {
        name: format!("w{nth}"),
        round: 0,
        is_member: true,
        doubles: Vec::new(),
        samples: (nth * each..(nth + 1) * each).map(SampleId).collect(),
    };
    let (workers, sources) = (OWNERS as usize + 1, (0..OWNERS).map(source).collect());
    let plan = Arc::new(ExchangePlan {
        id: EXCHANGE,
        workers,
        owners: OWNERS as usize,
        part_of_the_corpus: 1.0,
        sources,
        second_holders: None,
        unkept: Vec::new(),
        owners_may_lack: false,
        has_many_tiles: false,
        refill: None,
    });
    taker.peers.pacer.bits_per_second = taker_cap;
    taker.peers.learn_addresses(plan.sources.iter().map(|it| (it.name.clone(), "address".into())).collect());
    taker.peers.follow(Time::ZERO, Default::default(), Some(&plan), &mut rig.cache, &mut asked);

    if let (Hindrance::IdleUntil(until), Some(cap)) = (hindrance, taker_cap) {
        taker.peers.pacer.charge(Time::ZERO, until.as_secs() * cap / 8);
    }

    if let Hindrance::Rival(count) = hindrance {
        let (run, out) = (Default::default(), &mut Outbox::default());
        let request = ToPeer::Send { samples: (0..count).map(SampleId).collect(), stripe: 0 };
        for word in [ToPeer::Hello { run, exchange: None }, request] {
            let (body, mut tasks) = (message::encode(&word).slice(LENGTH_BYTES..), Vec::<Task>::new());
            server.receive(Time::ZERO, LinkId(0), &body, Some(run), None, out);
            server.poll(Time::ZERO, None, &owner.cache, &mut Default::default(), &mut tasks, out);
            for task in tasks {
                let Done::Serve(done) = task.run(&owner.disk) else { panic!("not the server's task") };
                server.finish(Time::ZERO, done, out);
            }
        }
    }

    let (mut now, mut answers, mut unanswered) = (Time::ZERO, Vec::new(), Vec::new());
    while !rig.cache.is_ready() {
        now += STEP;
        assert!(now < Time::from_secs(600), "the exchange has stalled");
        taker.hear(now, &FromRelay::Probed { number: 0 }, rig);
        taker.turn(now, rig, &mut asked);
        let (mut served, mut tasks) = (Outbox::default(), Vec::<Task>::new());
        for action in mem::take(&mut asked.actions) {
            match action {
                Action::Send { link, head, .. } if link == sender => {
                    match message::decode(&head[LENGTH_BYTES..]) {
                        Ok(ToRelay::CheckLabels { number, claims }) => {
                            let verdict = Some(
                                VoucherKey::new(&[1; 32], &spec)
                                    .judge(&claims, |id| Some(sample(id.0, size).0)),
                            );
                            taker.hear(now, &FromRelay::LabelsChecked { number, verdict }, rig);
                        }
                        other => assert!(!matches!(other, Ok(ToRelay::Fetch { .. })), "a fetch at {now:?}"),
                    }
                }
                Action::Send { link, .. } if matches!(hindrance, Hindrance::BusyUntil(until) if now < until) =>
                {
                    served.send(link, &FromPeer::Busy);
                }
                Action::Send { link, head, .. } => server.receive(
                    now,
                    link,
                    &head[LENGTH_BYTES..],
                    Some(Default::default()),
                    None,
                    &mut served,
                ),
                Action::Close(link) => server.closed(link),
                _ => {}
            }
        }
        server.poll(now, Some(EXCHANGE), &owner.cache, &mut Default::default(), &mut tasks, &mut served);
        for task in tasks {
            let Done::Serve(done) = task.run(&owner.disk) else { panic!("not the server's task") };
            server.finish(now, done, &mut served);
        }
        for action in served.actions {
            match action {
                Action::Send { link, tail, .. }
                    if hindrance == Hindrance::NeverAnswers && !tail.is_empty() =>
                {
                    unanswered.push(link)
                }
                Action::Send { link, head, tail } => {
                    let body = [vec![head.slice(LENGTH_BYTES..)], tail.to_vec()].concat().concat();
                    answers.extend((!tail.is_empty()).then_some(Answered {
                        at: now,
                        link,
                        bytes: body.len(),
                    }));
                    taker.peers.receive(now, link, body.into(), &mut rig.cache, &mut asked);
                }
                Action::Close(link) => taker.peers.closed(now, link),
                _ => {}
            }
        }
        for &link in &unanswered {
            let word = message::encode(&FromPeer::AtItsCap).slice(LENGTH_BYTES..);
            taker.peers.receive(now, link, word, &mut rig.cache, &mut asked);
        }
        rig.settle();
    }
    answers
}

#[test]
fn the_cap_is_reached_and_kept_each_way_whatever_the_size_of_a_sample() {
    // Labels outweigh the first. The last comes in two stripes that are only half full.
    for (each, size, cap) in [(2000, 20, 400_000), (100, 10_000, 4_000_000), (2, (4 << 20) + 1, 40_000_000)] {
        for (way, taker_cap, owner_cap) in [("in", Some(cap), None), ("out", Some(2 * cap), Some(cap))] {
            let answers = copy(each, size, taker_cap, owner_cap);
            let (last, before) = answers.split_last().unwrap();
            let bits = 8 * before.iter().map(|answer| answer.bytes).sum::<usize>();
            let share = bits as f64 / (last.at - answers[0].at).as_secs_f64() / cap as f64;
            assert!((0.95..1.02).contains(&share), "samples of {size} B go {way} at {share:.2} of the cap");
        }
    }
}

/// A job has one cap for all, and the taker's patience goes by it. `copy` fails on any fetch.
#[test]
fn under_a_low_cap_nobody_gives_up_on_a_healthy_owner() {
    for cap in [100_000, 400_000] {
        assert!(!copy(2000, 20, Some(cap), Some(cap)).is_empty());
    }
}

/// The rival's answer takes the owner's cap for 14 s.
#[test]
fn an_owner_whose_cap_is_taken_by_another_callers_block_is_waited_for() {
    let answers = copy_despite(Hindrance::Rival(700), 700, 1000, Some(400_000), Some(400_000));
    assert!(answers[0].at >= Time::from_secs(14));
}

#[test]
#[should_panic(expected = "a fetch at")]
fn an_owner_that_only_says_that_it_is_at_its_cap_is_given_up() {
    copy_despite(Hindrance::NeverAnswers, 100, 10_000, Some(400_000), None);
}

/// One that waited for all of another's samples would hang up, and in the end be taken for slow.
#[test]
fn owners_are_asked_in_turn() {
    let links = Vec::from_iter(copy(10, 1000, Some(40_000), None).iter().map(|answer| answer.link));
    let has_all_owners = |links: &[LinkId]| BTreeSet::from_iter(links).len() == OWNERS as usize;
    assert!(links.len() == 40 && links.chunks(OWNERS as usize).all(has_all_owners), "{links:?}");
}

/// The worker's slice is 1 MB, which takes 20 s at the cap.
fn copy_from_busy_owners(seconds: u64) {
    copy_despite(Hindrance::BusyUntil(Time::from_secs(seconds)), 100, 10_000, Some(400_000), None);
}

#[test]
fn an_owner_that_is_busy_with_other_callers_is_waited_for() {
    copy_from_busy_owners(30);
}

#[test]
#[should_panic(expected = "a fetch at")]
fn an_owner_that_is_busy_for_far_longer_than_its_slice_takes_is_given_up() {
    copy_from_busy_owners(60);
}

#[test]
fn an_owner_that_hangs_up_on_an_idle_caller_again_and_again_is_not_given_up() {
    copy_despite(Hindrance::IdleUntil(Time::from_secs(500)), 10, 1000, Some(400_000), None);
}

#[test]
fn patience_with_a_busy_owner_goes_by_the_epoch_of_a_mix() {
    let (sizes, mut pacer) = (SizeProfile::of(1000, |_| 1_000_000), Pacer::default());
    pacer.bits_per_second = Some(400_000);
    let [whole, short] = [1.0, 0.01].map(|part_of_the_corpus| {
        let plan = ExchangePlan { part_of_the_corpus, ..plan_of_two(Source::default()) };
        time_for_a_slice(&sizes, &plan, &pacer).as_secs()
    });
    assert!(short > 0 && short == whole / 100, "{short} s and {whole} s");
}

fn plan_of_two(source: Source) -> ExchangePlan {
    ExchangePlan {
        id: EXCHANGE,
        workers: 2,
        owners: 2,
        part_of_the_corpus: 1.0,
        sources: vec![source],
        second_holders: None,
        unkept: Vec::new(),
        owners_may_lack: false,
        has_many_tiles: false,
        refill: None,
    }
}

#[test]
fn a_lone_owner_is_visited_on_as_many_connections_as_its_bytes_are_worth() {
    for (samples, connections) in [(31, 1), (32, 2), (1000, OWNERS_AT_ONCE)] {
        let rig = &mut Rig::wanting(Share { stream: Stream::Exchange, ..slice_of(1) }, samples, 1 << 20);
        let all = Vec::from_iter((0..samples).map(SampleId));
        let source = Source {
            name: "w1".into(),
            round: 0,
            is_member: true,
            doubles: Vec::new(),
            samples: all.clone(),
        };
        let plan = plan_of_two(source);
        let owners = Exchange::new(Time::ZERO, Default::default(), Arc::new(plan), &mut rig.cache).waiting;
        let mut asked = Vec::from_iter(owners.iter().flat_map(|owner| &owner.parts).map(|part| part.sample));
        asked.sort();
        assert_eq!((owners.len(), asked), (connections, all));
    }
}

#[test]
fn a_silent_owner_is_waited_for_in_one_round_and_not_in_each() {
    let (mut taker, out) =
        (Receiver::connected(&mut Rig::wanting(Share::NONE, 1, 1)), &mut Outbox::default());
    taker.peers.learn_addresses(vec![("w1".into(), "address".into())]);
    let mut now = Time::ZERO;
    let seconds_waited = [0, 0, 0, 100].map(|pause| {
        let share = Share { stream: Stream::Exchange, has_rounds: true, ..slice_of(1) };
        let cache = &mut Rig::wanting(share, 1, 100).cache;
        let source =
            Source { name: "w1".into(), is_member: true, samples: vec![SampleId(0)], ..Source::default() };
        let plan = Arc::new(ExchangePlan { owners_may_lack: true, ..plan_of_two(source) });
        now += Time::from_secs(pause);
        let began_at = now;
        taker.peers.follow(now, Default::default(), Some(&plan), cache, out);
        while cache.plan().awaits(SampleId(0)) {
            now += STEP;
            taker.peers.poll(now, 0, cache, &mut taker.upstream, out);
        }
        (now - began_at).as_secs()
    });
    assert_eq!(seconds_waited, [8, 0, 0, 8]);
}

struct Wait {
    seconds: u64,
    suspects_its_packets: bool,
}

/// The one owner of two long samples greets, and then sends so many bytes of the first in each step.
fn wait_for_a_long_sample(bytes_in: impl Fn(Time) -> usize, is_silent_to_the_master: bool) -> Wait {
    let (mut taker, out) =
        (Receiver::connected(&mut Rig::wanting(Share::NONE, 1, 1)), &mut Outbox::default());
    let cache = &mut Rig::wanting(Share { stream: Stream::Exchange, ..slice_of(2) }, 2, 4_000_000).cache;
    let samples = vec![SampleId(0), SampleId(1)];
    let source = Source { name: "w1".into(), is_member: true, samples, ..Source::default() };
    taker.peers.pacer.bits_per_second = Some(u64::MAX);
    taker.peers.learn_addresses(vec![("w1".into(), "address".into())]);
    taker.peers.follow(Time::ZERO, Default::default(), Some(&Arc::new(plan_of_two(source))), cache, out);
    taker.peers.poll(Time::ZERO, 0, cache, &mut taker.upstream, out);
    let welcome = FromPeer::Welcome { needs_receipts: false, is_slow: false, callers: 1, percent_held: 0 };
    taker.peers.receive(Time::ZERO, LinkId(1), message::encode(&welcome).slice(LENGTH_BYTES..), cache, out);
    if is_silent_to_the_master {
        taker.peers.learn_silences(Time::ZERO, vec![("w1".into(), Duration::ZERO)]);
    }
    let (mut now, mut bytes) = (Time::ZERO, 0);
    while cache.plan().awaits(SampleId(0)) {
        now += STEP;
        bytes += bytes_in(now);
        taker.peers.receive_part(now, LinkId(1), bytes, out);
        taker.peers.poll(now, 0, cache, &mut taker.upstream, out);
    }
    let suspects_its_packets = out.actions.iter().any(|it| matches!(it, Action::UseSmallPacketsWith(_)));
    Wait { seconds: now.as_secs(), suspects_its_packets }
}

#[test]
fn an_owner_is_given_up_8_s_after_its_last_bytes_however_long_its_samples_are() {
    let seconds = |lasts, each| {
        wait_for_a_long_sample(|now| if now <= Time::from_secs(lasts) { each } else { 0 }, false).seconds
    };
    // A step's 3000 bytes are just over the least rate. Most of the sample at once earns no time for later.
    assert_eq!([seconds(0, 0), seconds(6, 3000), seconds(1, 19_000)], [8, 14, 9]);
}

#[test]
fn only_an_owner_that_the_master_hears_is_suspected_of_losing_large_packets() {
    let suspects = |is_silent| wait_for_a_long_sample(|_| 0, is_silent).suspects_its_packets;
    assert_eq!([false, true].map(suspects), [true, false]);
}

/// No owner greets, so the last one's turn comes after 17 s.
#[test]
fn an_owner_that_is_heard_again_before_its_turn_is_not_given_up() {
    let (mut taker, out) =
        (Receiver::connected(&mut Rig::wanting(Share::NONE, 1, 1)), &mut Outbox::default());
    let cache = &mut Rig::wanting(Share { stream: Stream::Exchange, ..slice_of(40) }, 40, 100).cache;
    let source = |nth| Source {
        name: format!("w{nth}"),
        is_member: true,
        samples: vec![SampleId(nth)],
        ..Source::default()
    };
    let plan = Arc::new(ExchangePlan { sources: (0..40).map(source).collect(), ..plan_of_two(source(0)) });
    let addresses = Vec::from_iter(plan.sources.iter().map(|it| (it.name.clone(), it.name.clone())));
    taker.peers.learn_addresses(addresses.clone());
    taker.peers.learn_silences(Time::ZERO, vec![("w39".into(), Duration::ZERO)]);
    taker.peers.follow(Time::ZERO, Default::default(), Some(&plan), cache, out);
    for now in (0..4400).map(|step| STEP * step) {
        if now == Time::from_secs(10) {
            taker.peers.learn_addresses(addresses.clone());
        }
        taker.peers.poll(now, 0, cache, &mut taker.upstream, out);
    }
    assert!(out.actions.iter().any(|it| matches!(it, Action::Dial { address, .. } if address == "w39")));
    assert!(cache.plan().awaits(SampleId(39)) && !cache.plan().awaits(SampleId(0)));
}
