//! Sending bursts of datagrams, each burst with one system call (GSO).

use std::{
    io,
    net::{Ipv4Addr, SocketAddrV4},
    sync::atomic::{AtomicUsize, Ordering},
    time::Duration,
};

use quinn_udp::{Transmit, UdpSocketState};
use reshuffle_multicast::datagram::{MAX_BURST_BYTES, MAX_BURST_DATAGRAMS};
use rustix::event::PollFlags;
use socket2::{Domain, Socket, Type};

use super::{Interface, await_ready};

/// A receiver's kernel merges datagrams of one source port and group (GRO), and its socket filter then judges
/// them all by the first. Bursts take turns among this many ports, so that only datagrams of one burst merge.
const SOURCE_PORTS: usize = 32;
/// The kernel doubles this. All ports together then queue about 4 MiB, which an interface's queue can take.
const SEND_BUFFER_BYTES: usize = 64 << 10;
/// Before a burst waits for room. Otherwise one slow queue of the interface would stop every thread in turn.
const SOCKETS_TRIED: usize = 4;
const STALLED_AFTER: Duration = Duration::from_secs(30);

pub struct MulticastSender {
    sockets: Vec<Socket>,
    offload: UdpSocketState,
    bursts_sent: AtomicUsize,
    port: u16,
}

impl MulticastSender {
    /// Datagrams go to `port` of each group, and are never fragmented.
    pub fn new(interface: &Interface, port: u16, ttl: u8) -> io::Result<Self> {
        let (mut sockets, mut offload) = (Vec::new(), None);
        for _ in 0..SOURCE_PORTS {
            let socket = Socket::new(Domain::IPV4, Type::DGRAM, None)?;
            socket.bind(&SocketAddrV4::new(interface.address, 0).into())?;
            socket.set_multicast_if_v4(&interface.address)?;
            socket.set_multicast_ttl_v4(ttl.into())?;
            socket.set_send_buffer_size(SEND_BUFFER_BYTES)?;
            offload = Some(UdpSocketState::new((&socket).into())?);
            sockets.push(socket);
        }
        Ok(Self {
            sockets,
            offload: offload.expect("there is a socket"),
            bursts_sent: AtomicUsize::new(0),
            port,
        })
    }

    /// How many datagrams of this size one burst may hold.
    pub fn burst_datagrams(datagram_bytes: usize) -> usize {
        (MAX_BURST_BYTES / datagram_bytes).min(MAX_BURST_DATAGRAMS)
    }

    /// Sends datagrams that lie end to end, all of `datagram_bytes` but for a shorter last one. They must all
    /// list the same receivers. Waits while the interface's queue is full.
    pub fn send(&self, group: Ipv4Addr, burst: &[u8], datagram_bytes: usize) -> io::Result<()> {
        self.send_within(group, burst, datagram_bytes, STALLED_AFTER)
    }

    pub(super) fn send_within(
        &self,
        group: Ipv4Addr,
        mut burst: &[u8],
        datagram_bytes: usize,
        longest_wait: Duration,
    ) -> io::Result<()> {
        static OWN: std::sync::LazyLock<bool> = std::sync::LazyLock::new(|| std::env::var("TRY").is_ok_and(|it| it.contains('s')));
        static THREADS: AtomicUsize = AtomicUsize::new(0);
        thread_local!(static AT: std::cell::Cell<usize> = std::cell::Cell::new(if std::thread::current().name() == Some("encode") { 2 * THREADS.fetch_add(1, Ordering::Relaxed) } else { 0 }));
        let next_socket = || {
            let at = if *OWN { AT.replace(AT.get() ^ 1) } else { self.bursts_sent.fetch_add(1, Ordering::Relaxed) };
            &self.sockets[at % self.sockets.len()]
        };
        let (mut socket, mut tries) = (next_socket(), 1);
        while !burst.is_empty() {
            let segments = self.offload.max_gso_segments();
            let (contents, rest) = burst.split_at(
                burst.len().min(segments.min(Self::burst_datagrams(datagram_bytes)) * datagram_bytes),
            );
            let transmit = Transmit {
                destination: SocketAddrV4::new(group, self.port).into(),
                ecn: None,
                contents,
                segment_size: (contents.len() > datagram_bytes).then_some(datagram_bytes),
                src_ip: None,
            };
            match self.offload.try_send(socket.into(), &transmit) {
                Ok(()) => burst = rest,
                Err(error) if error.kind() == io::ErrorKind::WouldBlock && tries < SOCKETS_TRIED => {
                    (socket, tries) = (next_socket(), tries + 1);
                }
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => {
                    if !await_ready(socket, PollFlags::OUT, longest_wait)? {
                        return Err(io::Error::other("the interface has stopped sending"));
                    }
                }
                // The driver refused GSO, which is now off. The datagrams go again, one by one.
                Err(_) if self.offload.max_gso_segments() < segments => {}
                Err(error) => return Err(error),
            }
        }
        Ok(())
    }
}
