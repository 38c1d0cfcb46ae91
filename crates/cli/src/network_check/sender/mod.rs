//! The sender's side of the test: groups first, then sizes, then a stream at the job's rate.

mod traffic;
mod workers;

use std::{
    collections::BTreeSet,
    net::{SocketAddr, TcpListener, ToSocketAddrs},
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use reshuffle_multicast::{
    datagram::Sealer,
    groups::{GroupTable, Groups},
};
use reshuffle_shell::{
    multicast::{ETHERNET_HEADER_BYTES, MulticastSender},
    security::Security,
};
use socket2::{Domain, Socket, Type};

use self::{
    traffic::{Stream, Traffic},
    workers::{Worker, ask_all, gather},
};
use super::{
    choose_interface,
    control::{Counts, Invitation, Joined, Order},
    problems,
    report::{Measurements, Report, WorkerFigures},
};

/// For what was sent to arrive, before the workers are asked for their counts.
const SETTLE: Duration = Duration::from_millis(200);
/// A switch takes time to learn its groups, and queues to empty. Either is over once nothing new has arrived
/// for so long.
const QUIET_FOR: Duration = Duration::from_secs(3);
/// So that a lost probe does not pass for a smaller MTU.
const SIZE_ROUNDS: usize = 8;
/// A thousand workers may call at once.
const BACKLOG: i32 = 4096;
const IP_TCP_HEADER_BYTES: usize = 40;
/// What every IPv4 host must accept.
pub const MIN_MTU: usize = 576;

pub struct Settings {
    pub listen: String,
    pub workers: usize,
    pub wait: Duration,
    pub bits_per_second: u64,
    pub duration: Duration,
    pub groups: Groups,
    pub interface: Option<String>,
    pub mtu: usize,
    pub ttl: u8,
    pub security: Security,
}

pub fn run(settings: &Settings) -> Result<Report> {
    let &Settings { groups, bits_per_second, duration, .. } = settings;
    let listener = listen(settings)?;
    let address = listener.local_addr()?;
    eprintln!("waiting at {address} for {} workers", settings.workers);
    let mut workers = gather(listener, settings.workers, settings.wait, &settings.security)?;
    ensure!(
        !workers.is_empty(),
        "no worker called within {:.0?}; run `reshuffle check-network --sender HOST:{}` on each worker's machine",
        settings.wait,
        address.port()
    );

    // A worker on this very machine may have called over loopback.
    let local = workers.iter().map(|worker| worker.link.local.ip()).min_by_key(|ip| ip.is_loopback());
    let local = local.expect("there is a worker");
    let interface = choose_interface(settings.interface.as_deref(), local, &settings.security)?;
    let cannot_send = || format!("cannot multicast from {}; give another --interface", interface.name);
    let mtu = interface.mtu_towards(groups.address(0)).with_context(cannot_send)?.min(settings.mtu);
    ensure!(mtu >= MIN_MTU, "{} has an MTU of only {mtu}; give another --interface", interface.name);
    let socket = MulticastSender::new(&interface, address.port(), settings.ttl).with_context(cannot_send)?;
    let mut random = [0; 20];
    getrandom::fill(&mut random).expect("the kernel supplies random numbers");
    let mut traffic = Traffic { socket, sealer: Sealer::new(random), groups, bits_per_second, wire_bytes: 0 };

    let joined: Vec<Option<Joined>> = ask_all(&mut workers, |number| {
        let (key, receiver) = (traffic.sealer.key().clone(), number as u16);
        Order::Join(Invitation { groups, port: address.port(), key, receiver, duration })
    });
    eprintln!("probing {} groups", groups.count());
    let groups_took = probe_groups(&mut traffic, &mut workers)?;
    let before = probe_sizes(&mut traffic, &mut workers, mtu)?;
    // The stream must fit everybody, or a small MTU would hide all else about its worker.
    let mtus = before.iter().flatten().map(|counts| counts.mtu as usize);
    let stream_mtu = mtus.filter(|heard| (MIN_MTU..=mtu).contains(heard)).min().unwrap_or(mtu);
    eprintln!("sending for {duration:.0?}");
    let table = GroupTable::new(&groups, workers.iter().map(|worker| worker.name.as_str()));
    let stream = traffic.stream(&table, workers.len(), stream_mtu, duration)?;
    let after = count_once_drained(&mut workers, &stream);

    let figures = |(number, joined): (usize, Option<Joined>)| {
        let answers = (joined?, before[number]?, after[number]?);
        Some(worker_figures(&groups, &stream, &workers, number, answers))
    };
    let measurements = Measurements {
        interface: interface.name,
        mtu,
        groups: groups.count(),
        groups_took_s: groups_took.as_secs_f64(),
        bits_per_second,
        stream_mtu,
        stream_bytes: stream.wire_bytes(),
        stream_s: stream.took.as_secs_f64(),
        sender_cpu_s: stream.cpu.as_secs_f64(),
        link_bytes: traffic.wire_bytes,
        absent_workers: settings.workers - workers.len(),
        failed_workers: workers
            .iter()
            .filter_map(|it| Some((it.name.clone(), it.failure.clone()?)))
            .collect(),
        workers: joined.into_iter().enumerate().filter_map(figures).collect(),
    };
    let problems = problems::find(&measurements);
    for worker in &mut workers {
        let its_own = problems.iter().filter(|problem| problem.concerns(&worker.name));
        let finish = Order::Finish { problems: its_own.map(|problem| problem.text.clone()).collect() };
        worker.attempt(|link| link.send(&finish));
    }
    Ok(Report::new(measurements, problems))
}

fn listen(Settings { listen, security, .. }: &Settings) -> Result<TcpListener> {
    let address = listen.to_socket_addrs().ok().and_then(|mut found| found.find(SocketAddr::is_ipv4));
    let address = address.with_context(|| format!("{listen} has no IPv4 address; check --listen"))?;
    security.permit(address)?;
    let socket = Socket::new(Domain::IPV4, Type::STREAM, None)?;
    socket.set_reuse_address(true)?;
    // A switch's port with a smaller MTU than its host drops TCP's full segments too, and says nothing. This
    // keeps both ends to segments that pass anywhere, so that such a worker can still report.
    socket.set_tcp_mss((MIN_MTU - IP_TCP_HEADER_BYTES) as u32)?;
    socket
        .bind(&address.into())
        .with_context(|| format!("cannot listen on {listen}; give --listen a free port of this machine"))?;
    socket.listen(BACKLOG)?;
    Ok(socket.into())
}

/// Returns how long it was until the last group began to arrive.
fn probe_groups(traffic: &mut Traffic, workers: &mut [Worker]) -> Result<Duration> {
    let joins = traffic.groups.joined_by(&workers[0].name).len() as u32;
    let (began, mut last_news, mut most_heard) = (Instant::now(), Duration::ZERO, 0);
    loop {
        let round_began = began.elapsed();
        traffic.probe_groups()?;
        let heard: Vec<_> = count(workers).iter().flatten().map(|it| it.groups_heard.min(joins)).collect();
        if heard.iter().sum::<u32>() > most_heard {
            (most_heard, last_news) = (heard.iter().sum(), began.elapsed());
        }
        if heard.iter().all(|&heard| heard == joins) || round_began > last_news + QUIET_FOR {
            return Ok(last_news);
        }
    }
}

fn probe_sizes(traffic: &mut Traffic, workers: &mut [Worker], largest: usize) -> Result<Vec<Option<Counts>>> {
    let mut counts = Vec::new();
    for _ in 0..SIZE_ROUNDS {
        traffic.probe_sizes(largest)?;
        counts = count(workers);
        if counts.iter().flatten().all(|counts| counts.mtu as usize == largest) {
            break;
        }
    }
    Ok(counts)
}

/// Counts until all has arrived, or the queues on the way have emptied.
fn count_once_drained(workers: &mut [Worker], stream: &Stream) -> Vec<Option<Counts>> {
    let sent: u64 = stream.datagrams_by_worker.iter().sum();
    let (mut last_news, mut most_arrived) = (Instant::now(), 0);
    loop {
        let counts = count(workers);
        let each = counts.iter().zip(&stream.datagrams_by_worker);
        let arrived = each.map(|(counts, &sent)| counts.map_or(sent, |it| it.datagrams.min(sent))).sum();
        if arrived > most_arrived {
            (most_arrived, last_news) = (arrived, Instant::now());
        }
        if arrived == sent || last_news.elapsed() > QUIET_FOR {
            return counts;
        }
    }
}

fn count(workers: &mut [Worker]) -> Vec<Option<Counts>> {
    thread::sleep(SETTLE);
    ask_all(workers, |_| Order::Count)
}

fn worker_figures(
    groups: &Groups,
    stream: &Stream,
    workers: &[Worker],
    number: usize,
    (joined, before, after): (Joined, Counts, Counts),
) -> WorkerFigures {
    let Worker { name, link, .. } = &workers[number];
    // Workers of one machine share its port. What the sender's own machine hears crosses no port.
    let on_its_port = workers.iter().filter(|other| other.link.peer.ip() == link.peer.ip());
    let port_groups: BTreeSet<_> = on_its_port.flat_map(|worker| groups.joined_by(&worker.name)).collect();
    let joined_bytes: u64 = port_groups.iter().map(|&it| stream.wire_bytes_by_group[usize::from(it)]).sum();
    let has_port = link.peer.ip() != link.local.ip() && !link.peer.ip().is_loopback();
    let share = |bytes: u64| bytes as f64 / stream.wire_bytes() as f64;
    let sent_datagrams = stream.datagrams_by_worker[number];
    WorkerFigures {
        name: name.clone(),
        interface: joined.interface,
        groups_joined: groups.joined_by(name).len() as u32,
        groups_heard: after.groups_heard,
        mtu: after.mtu as usize,
        sent_datagrams,
        sent_bytes: sent_datagrams * (stream.mtu + ETHERNET_HEADER_BYTES) as u64,
        lost_datagrams: sent_datagrams.saturating_sub(after.datagrams),
        duplicates: after.duplicates,
        span_s: after.span.as_secs_f64(),
        joined_share: share(joined_bytes),
        port_share: has_port.then(|| share(after.interface_bytes.saturating_sub(before.interface_bytes))),
        buffer_bytes: joined.buffer_bytes,
        overflows: after.overflows.saturating_sub(before.overflows),
        cpu_s: after.cpu.saturating_sub(before.cpu).as_secs_f64(),
    }
}
