//! The bare loop: on each core, rings are read, hashed, XORed into datagrams, sealed and sent with GSO.

use std::{
    net::{Ipv4Addr, SocketAddr, UdpSocket},
    sync::atomic::{AtomicBool, Ordering},
    thread,
    time::Duration,
};

use anyhow::Result;
use quinn_udp::{Transmit, UdpSocketState};
use reshuffle_multicast::{
    datagram::{MAX_BURST_BYTES, VERSION},
    framing::receiver_id,
    groups::{GroupTable, Groups},
};
use reshuffle_shell::multicast::{Interface, MulticastReceiver};
use reshuffle_wire::multicast::IP_UDP_HEADER_BYTES;

use super::{
    REAL_WORKERS, WORKERS,
    auditor::{Auditor, PORT},
};
use crate::{
    bare::{self, BareSender, Cipher, Rate},
    bench::Bench,
    host,
};

const DISCARD_PORT: u16 = 9;
/// Of a block of `ring`, at two slices of spare disk.
const RECEIVERS: usize = 6;
/// The rings take turns among so many routes, which are drawn beforehand.
const ROUTES: usize = 4096;

struct Route {
    destination: SocketAddr,
    /// The start of each datagram, by which the workers' socket filters judge it.
    header: Vec<u8>,
}

/// With the real sender's listeners: the auditor's sockets take every datagram, and those of the real workers take their own.
/// The kernel then writes into pages that another core has read, and has to wake that core.
///
/// Each ring has its own receivers, so no burst holds datagrams of two.
pub fn rate(bench: &Bench, sample_bytes: usize, mtu: usize, auditor: &Auditor) -> Result<Rate> {
    let names = Vec::from_iter((0..WORKERS).map(|number| format!("w{number}")));
    let join = |name: &String| {
        let groups = auditor.groups.joined_by(name).into_iter().map(|it| auditor.groups.address(it));
        let interface = Interface::with_address(bench.far.address.into())?;
        Ok(MulticastReceiver::join(&interface, &Vec::from_iter(groups), PORT, receiver_id(name))?)
    };
    let workers: Vec<_> = bench.far.run(|| names[..REAL_WORKERS as usize].iter().map(join).collect())?;
    let (routes, stop) = (draw_routes(&auditor.groups, &names), &AtomicBool::new(false));
    thread::scope(|scope| {
        let mut listeners = vec![scope.spawn(|| auditor.drain(bench, stop))];
        listeners.extend(workers.iter().map(|it| scope.spawn(move || bench.far.run(|| drain(it, stop)))));
        let rate = rate_to(bench, sample_bytes, mtu, &routes);
        stop.store(true, Ordering::Relaxed);
        listeners.into_iter().try_for_each(|it| it.join().expect("listeners do not panic")).and(rate)
    })
}

/// With nobody listening, and with every burst full. The kernel then uses the same few pages again and again.
pub fn rate_unheard(bench: &Bench, sample_bytes: usize, mtu: usize) -> Result<Rate> {
    let destination = (Ipv4Addr::new(239, 193, 1, 0), DISCARD_PORT).into();
    // To drop a burst costs a core far less than to wake another for it. Without root there is no steering anyway.
    _ = host::steer_to(&[]);
    let rate = rate_to(bench, sample_bytes, mtu, &[Route { destination, header: Vec::new() }]);
    _ = host::steer_to(&bench.far.cores);
    rate
}

fn draw_routes(groups: &Groups, names: &[String]) -> Vec<Route> {
    let table = GroupTable::new(groups, names.iter().map(String::as_str));
    let mut random = blake3::Hasher::new().finalize_xof();
    let draw = |_| {
        let mut bits = [[0; 2]; RECEIVERS];
        random.fill(bits.as_flattened_mut());
        let receivers = bits.map(|it| u16::from_le_bytes(it) % names.len() as u16);
        let ids = receivers.map(|worker| receiver_id(&names[usize::from(worker)]).to_be_bytes());
        Route {
            destination: (groups.address(table.smallest_with(&receivers)), PORT).into(),
            header: [&[VERSION, RECEIVERS as u8], ids.as_flattened()].concat(),
        }
    };
    (0..ROUTES).map(draw).collect()
}

fn drain(worker: &MulticastReceiver, stop: &AtomicBool) -> Result<()> {
    let (cipher, mut opened) = (Cipher::new(true), Vec::new());
    while !stop.load(Ordering::Relaxed) {
        worker.receive(Duration::from_millis(10), |datagram| {
            datagram.clone_into(&mut opened);
            cipher.seal(&mut opened);
        })?;
    }
    Ok(())
}

fn rate_to(bench: &Bench, sample_bytes: usize, mtu: usize, routes: &[Route]) -> Result<Rate> {
    let (datagram_bytes, threads) = (mtu - IP_UDP_HEADER_BYTES, bench.near.cores.len());
    bare::rate(&bench.near, threads, bench.duration, |thread| {
        let socket = UdpSocket::bind((bench.near.address, 0))?;
        let offload = UdpSocketState::new((&socket).into())?;
        socket.set_nonblocking(false)?;
        socket.set_multicast_loop_v4(false)?;
        socket2::SockRef::from(&socket).set_send_buffer_size(1 << 20)?;
        let mut turns = routes.iter().cycle().skip(thread * routes.len() / threads);
        let reader = bench.corpus.reader(thread)?;
        let mut sender = BareSender::new(
            reader,
            Cipher::new(true),
            sample_bytes,
            datagram_bytes,
            MAX_BURST_BYTES / datagram_bytes,
        );
        Ok(move || {
            let &Route { destination, ref header } = turns.next().expect("there is one");
            let send = |contents: &mut [u8]| {
                for datagram in contents.chunks_mut(datagram_bytes) {
                    datagram.iter_mut().zip(header).for_each(|(byte, clear)| *byte = *clear);
                }
                let segment_size = (contents.len() > datagram_bytes).then_some(datagram_bytes);
                let transmit = Transmit { destination, ecn: None, contents, segment_size, src_ip: None };
                Ok(offload.try_send((&socket).into(), &transmit)?)
            };
            let bytes = sender.send_group(3, send)?;
            if routes.len() > 1 {
                sender.flush(send)?;
            }
            Ok(bytes)
        })
    })
}
