//! The bare loop: on each core, rings are read, hashed, XORed into datagrams, sealed and sent with GSO.

use std::{
    net::{Ipv4Addr, SocketAddr, UdpSocket},
    sync::atomic::{AtomicBool, Ordering},
    thread,
};

use anyhow::Result;
use quinn_udp::{Transmit, UdpSocketState};
use reshuffle_wire::multicast::IP_UDP_HEADER_BYTES;

use super::auditor::Auditor;
use crate::{
    bare::{self, BareSender, Cipher, Rate},
    bench::Bench,
    host,
};

const MAX_BURST_BYTES: usize = 65_507;
const DISCARD_PORT: u16 = 9;

/// With nobody listening.
pub fn rate(bench: &Bench, sample_bytes: usize, mtu: usize) -> Result<Rate> {
    // To drop a burst costs a core far less than to wake another for it. Without root there is no steering anyway.
    _ = host::steer_to(&[]);
    let rate = rate_to(bench, sample_bytes, mtu, &[(Ipv4Addr::new(239, 193, 1, 0), DISCARD_PORT).into()]);
    _ = host::steer_to(&bench.far.cores);
    rate
}

/// While the auditor's sockets take every datagram, as they do the real sender's. The kernel then writes into pages that
/// another core has read, and has to wake that core.
pub fn rate_when_heard(bench: &Bench, sample_bytes: usize, mtu: usize, auditor: &Auditor) -> Result<Rate> {
    let stop = AtomicBool::new(false);
    thread::scope(|scope| {
        let listener = scope.spawn(|| auditor.drain(bench, &stop));
        let rate = rate_to(bench, sample_bytes, mtu, &auditor.destinations);
        stop.store(true, Ordering::Relaxed);
        listener.join().expect("the auditor does not panic").and(rate)
    })
}

fn rate_to(bench: &Bench, sample_bytes: usize, mtu: usize, destinations: &[SocketAddr]) -> Result<Rate> {
    let datagram_bytes = mtu - IP_UDP_HEADER_BYTES;
    bare::rate(&bench.near, bench.near.cores.len(), bench.duration, |thread| {
        let socket = UdpSocket::bind((bench.near.address, 0))?;
        let offload = UdpSocketState::new((&socket).into())?;
        socket.set_nonblocking(false)?;
        socket.set_multicast_loop_v4(false)?;
        socket2::SockRef::from(&socket).set_send_buffer_size(1 << 20)?;
        let mut destinations = destinations.iter().copied().cycle().skip(thread);
        let reader = bench.corpus.reader(thread)?;
        let mut sender = BareSender::new(
            reader,
            Cipher::new(true),
            sample_bytes,
            datagram_bytes,
            MAX_BURST_BYTES / datagram_bytes,
        );
        Ok(move || {
            let destination = destinations.next().expect("there is one");
            sender.send_group(3, |contents| {
                let segment_size = Some(datagram_bytes);
                let transmit = Transmit { destination, ecn: None, contents, segment_size, src_ip: None };
                Ok(offload.try_send((&socket).into(), &transmit)?)
            })
        })
    })
}
