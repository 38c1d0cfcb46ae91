//! Joining groups, and receiving the datagrams that list one worker, many with each system call (GRO).

use std::{
    fs,
    io::{self, IoSliceMut},
    net::{Ipv4Addr, SocketAddrV4},
    thread,
    time::Duration,
};

use bytes::Bytes;
use quinn_udp::{RecvMeta, UdpSocketState};
use reshuffle_multicast::datagram::ReceiverId;
use reshuffle_wire::pool::Pool;
use rustix::event::PollFlags;
use socket2::{Domain, Socket, Type};

use super::{Interface, await_ready, filter};

/// Linux's default for `net.ipv4.igmp_max_memberships`.
const GROUPS_A_SOCKET: usize = 20;
/// Joins made at once go out in one IGMP report as large as the MTU. A switch's port with a smaller MTU would
/// drop that, and the worker would hear nothing at all, with no hint of why.
const PAUSE_BETWEEN_JOINS: Duration = Duration::from_millis(15);
/// A tenth of a second at 5 Gbit/s. The kernel grants no more than `net.core.rmem_max`.
const WANTED_BUFFER_BYTES: usize = 64 << 20;
const MAX_BURST_BYTES: usize = 64 << 10;

pub struct MulticastReceiver {
    socket: Socket,
    offload: UdpSocketState,
    buffers: Pool,
    /// These only hold the memberships. `socket` hears every group that its machine has joined.
    _members: Vec<Socket>,
}

/// Datagrams that lie end to end. Only the last can be shorter.
pub(super) struct Burst {
    pub bytes: Bytes,
    pub datagram_bytes: usize,
}

impl MulticastReceiver {
    pub(super) const BURSTS_A_CALL: usize = 8;

    /// Takes about a millisecond for each group. Several workers on one machine can share `port`.
    pub fn join(
        interface: &Interface,
        groups: &[Ipv4Addr],
        port: u16,
        receiver: ReceiverId,
    ) -> io::Result<Self> {
        let socket = Socket::new(Domain::IPV4, Type::DGRAM, None)?;
        socket.set_reuse_address(true)?;
        socket.set_recv_buffer_size(WANTED_BUFFER_BYTES)?;
        socket.attach_filter(&filter::only_for(receiver))?;
        socket.bind(&SocketAddrV4::new(Ipv4Addr::UNSPECIFIED, port).into())?;
        let offload = UdpSocketState::new((&socket).into())?;

        let mut members = Vec::new();
        for groups in groups.chunks(GROUPS_A_SOCKET) {
            let member = Socket::new(Domain::IPV4, Type::DGRAM, None)?;
            for group in groups {
                member.join_multicast_v4(group, &interface.address)?;
            }
            members.push(member);
            thread::sleep(PAUSE_BETWEEN_JOINS);
        }
        Ok(Self { socket, offload, buffers: Pool::default(), _members: members })
    }

    /// About how many bytes of datagrams may wait to be received.
    pub fn buffer_bytes(&self) -> io::Result<usize> {
        // The kernel reports twice what it granted, as room for its own bookkeeping.
        Ok(self.socket.recv_buffer_size()? / 2)
    }

    /// Hands a batch of datagrams to `each`, or none if none comes within `timeout`.
    pub fn receive(&self, timeout: Duration, mut each: impl FnMut(&[u8])) -> io::Result<()> {
        if self.wait(timeout)? {
            for Burst { bytes, datagram_bytes } in self.receive_now()? {
                bytes.chunks(datagram_bytes).for_each(&mut each);
            }
        }
        Ok(())
    }

    /// Returns false if no datagram comes within `timeout`.
    pub(super) fn wait(&self, timeout: Duration) -> io::Result<bool> {
        await_ready(&self.socket, PollFlags::IN, timeout)
    }

    /// What one system call brings, without waiting.
    pub(super) fn receive_now(&self) -> io::Result<Vec<Burst>> {
        let mut buffer = self.buffers.take(Self::BURSTS_A_CALL * MAX_BURST_BYTES);
        let mut slots: Vec<_> = buffer.chunks_mut(MAX_BURST_BYTES).map(IoSliceMut::new).collect();
        let mut lengths = [RecvMeta::default(); Self::BURSTS_A_CALL];
        let outcome = self.offload.recv((&self.socket).into(), &mut slots, &mut lengths);
        let buffer = self.buffers.share(buffer);
        let count = match outcome {
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => 0,
            outcome => outcome?,
        };
        // A few bytes must not hold on to the whole buffer.
        let is_sparse = lengths[..count].iter().map(|it| it.len).sum::<usize>() < buffer.len() / 2;
        let burst = |(slot, &RecvMeta { len, stride, .. }): (&[u8], &RecvMeta)| Burst {
            bytes: if is_sparse {
                Bytes::copy_from_slice(&slot[..len])
            } else {
                buffer.slice_ref(&slot[..len])
            },
            datagram_bytes: stride.max(1),
        };
        Ok(buffer.chunks(MAX_BURST_BYTES).zip(&lengths[..count]).map(burst).collect())
    }
}

/// How often any UDP socket of this machine has had no room for what arrived. A socket's own count of drops
/// is of no use here, since it includes all that its filter turned down.
pub fn receive_buffer_overflows() -> io::Result<u64> {
    let table = fs::read_to_string("/proc/thread-self/net/snmp")?;
    let mut rows = table.lines().filter(|line| line.starts_with("Udp: ")).map(str::split_whitespace);
    let count = rows.next().zip(rows.next()).and_then(|(names, values)| {
        names.zip(values).find(|&(name, _)| name == "RcvbufErrors")?.1.parse().ok()
    });
    count.ok_or_else(|| io::Error::other("the kernel does not count UDP's overflows"))
}
