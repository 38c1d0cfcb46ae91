//! One real machine, told by all its peers whatever the input says.

use std::{sync::LazyLock, time::Duration};

use reshuffle_master::Master;
use reshuffle_node::{Action, Identity, LinkId, Machine, Outbox, Time};
use reshuffle_plan::SchemeKind;
use reshuffle_wire::{
    frame::{Frame, Incarnation, frames},
    message,
    peer::Listening,
    relay::FromRelay,
};
use reshuffle_worker::InlinePool;

use super::{Pieces, body_of, datagrams::Keys};
use crate::{
    clients::Folder,
    corpus::{InlineSender, MemoryCorpus},
    faults::Fault,
    ledger::InstantLedger,
    network::Host,
    random::Random,
    recording::Step,
    scenario::{FaultMix, Scenario},
    trace::Trace,
    world::World,
};

/// The first piece of an input picks one.
static JOBS: LazyLock<Vec<Scenario>> = LazyLock::new(|| {
    let with_relays = (0..).zip(SchemeKind::ALL).map(small_job);
    let over_multicast =
        with_relays.clone().map(|job| job.over_multicast(&mut Random::new(0, "small fabric")));
    let between_peers = with_relays.clone().map(|job| job.between_peers(&mut Random::new(0, "small peers")));
    with_relays.chain(over_multicast).chain(between_peers).collect()
});
const JOBS_WITH_RELAYS: usize = SchemeKind::ALL.len();

fn small_job((seed, scheme): (u64, SchemeKind)) -> Scenario {
    let corpus = MemoryCorpus::new((0..14).map(|sample| sample * 3).chain([9500]).collect(), u32::MAX);
    let mut job = Scenario::plain(corpus, 4, &mut Random::new(seed, "small job"));
    (job.fault_mix, job.faults) =
        (FaultMix::Random, vec![Fault::Leave, Fault::Join, Fault::Reset, Fault::FlipBytes]);
    (job.spec.scheme, job.spec.spare, job.link.loss.rate) = (scheme, 1.5, 0.2);
    (job.longest_training, job.fault_gap) = (Duration::from_millis(50), Duration::from_millis(500));
    job.faults_last.1 = 3;
    job
}

pub fn examples(host: Host) -> Vec<Pieces> {
    let record = |(seed, job): (u64, usize)| {
        let mut world = World::new(JOBS[job].clone(), seed, Trace::recording(host));
        world.run_with_faults().expect("the promises hold");
        [vec![vec![job as u8]], with_bare_frames(world.trace.recorded)].concat()
    };
    let with_relays = (0..8).map(|seed| seed % JOBS_WITH_RELAYS);
    let without_relays = (JOBS_WITH_RELAYS..JOBS.len()).filter(|_| !matches!(host, Host::Relay(_)));
    (0..).zip(with_relays.chain(without_relays)).map(record).collect()
}

fn with_bare_frames(mut steps: Pieces) -> Pieces {
    let mut keys = Keys::default();
    for piece in &mut steps {
        let Ok((_, body)) = postcard::take_from_bytes::<(u32, Step)>(piece) else { continue };
        keys.overhear(body);
        if let Some(frame) = keys.open(body) {
            piece.splice(piece.len() - body.len().., frame);
        }
    }
    steps
}

pub fn feed(host: Host, pieces: &Pieces) {
    let Some((job, steps)) = pieces.split_first() else { return };
    let job = &JOBS[usize::from(job.first().copied().unwrap_or(0)) % JOBS.len()];
    let (mut now, mut keys) = (Time::from_secs(1000), Keys::default());
    let (mut machine, mut out, mut open) = (start(host, job, now), Outbox::default(), Vec::<LinkId>::new());
    for ((micros, step), body) in
        steps.iter().flat_map(|piece| postcard::take_from_bytes::<(u32, Step)>(piece))
    {
        now += Duration::from_micros(micros.into());
        match step {
            Step::Poll => drop(machine.poll(now, &mut out)),
            Step::Accept => open.push(out.new_link()),
            _ if open.is_empty() => {}
            Step::Receive { link } => {
                keys.overhear(body);
                let body = keys.seal(body).unwrap_or_else(|| resealed(body));
                machine.receive(now, open[usize::from(link) % open.len()], body.into(), &mut out)
            }
            Step::ReceiveFromPeer { link } => machine.receive_from_peer(
                now,
                open[usize::from(link) % open.len()],
                body.to_vec().into(),
                &mut out,
            ),
            Step::Close { link } => {
                machine.closed(now, open.remove(usize::from(link) % open.len()), &mut out)
            }
        }
        for action in std::mem::take(&mut out.actions) {
            match action {
                Action::Dial { link, .. } | Action::OpenMulticast { link, .. } => open.push(link),
                Action::Attach { .. } => {}
                Action::Listen(link) => {
                    machine.receive(now, link, body_of(&Listening(Ok(host.to_string()))).into(), &mut out);
                }
                Action::Close(closed) => open.retain(|&link| link != closed),
                Action::Send { .. }
                | Action::Multicast { .. }
                | Action::Follow(_)
                | Action::TrySmallPackets(_)
                | Action::UseSmallPacketsWith(_) => {}
                Action::Exit(why) => {
                    // A master's word can end a node; nobody's may end a master.
                    assert!(!matches!(host, Host::Master(_)), "the master gave up: {why}");
                    return;
                }
            }
        }
    }
    machine.vitals(now);
}

fn start(host: Host, job: &Scenario, now: Time) -> Box<dyn Machine> {
    let (identity, mut random) =
        (Identity { name: host.to_string(), incarnation: Incarnation(1) }, Random::new(0, "fuzz"));
    match host {
        Host::Master(_) => {
            let (config, ledger) = (job.master_config(host, &mut random), Box::<InstantLedger>::default());
            let mut master =
                Master::new(config, None, ledger, now).expect("a blank ledger contradicts nothing");
            master.offer_settings(job.spec.clone());
            Box::new(master)
        }
        Host::Sender(_) => {
            Box::new(InlineSender::new(job.sender_config(identity), job.corpus.clone(), false, random))
        }
        Host::Relay(_) => Box::new(job.relay(identity)),
        _ => {
            // A master may describe a job of any size, and the worker reserves room for it.
            let folder = Folder::default();
            folder.disk.set_capacity(Some(8 << 20));
            let pool = Box::new(InlinePool::new(folder.disk.clone()));
            Box::new(job.worker(0, identity, &folder, pool).expect("an empty disk opens"))
        }
    }
}

/// This message, with the checksums of any frames in it made good.
pub fn resealed(body: &[u8]) -> Vec<u8> {
    let Ok((FromRelay::Frames, tail)) = message::decode_head(body) else { return body.to_vec() };
    let mut sealed = body_of(&FromRelay::Frames);
    for frame in frames(tail).flatten() {
        Frame::write(&mut sealed, frame.block, frame.sharding, frame.shard, frame.content());
    }
    sealed.extend_from_slice(body.get(sealed.len()..).unwrap_or_default());
    sealed
}
