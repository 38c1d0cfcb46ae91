//! A node's multicast sockets, which its machine sees as one more link.

use std::{
    io,
    net::{IpAddr, Ipv4Addr},
    sync::{Arc, mpsc},
    thread,
};

use bytes::Bytes;
use mio::{Interest, Registry, Token, Waker, unix::SourceFd};
use reshuffle_multicast::datagram::{ReceiverId, UnsealedBurst};
use reshuffle_node::LinkId;
use reshuffle_wire::{
    message::{self, LENGTH_BYTES},
    multicast::SocketReport,
};

use super::{Interface, MulticastReceiver, MulticastSender, sealing::SealingSender};

/// More than a socket's usual buffer. What has come must be read before the machine looks for what is lost.
const READ_BYTES_PER_TURN: usize = 32 << 20;

pub struct MulticastLink {
    pub id: LinkId,
    state: State,
    /// The first message, until the machine has it.
    report: Option<SocketReport>,
}

enum State {
    Sending(SealingSender),
    /// That takes up to a second, so a thread does it.
    Joining(mpsc::Receiver<io::Result<(MulticastReceiver, u16)>>),
    Receiving {
        receiver: MulticastReceiver,
        is_readable: bool,
    },
    Failed,
}

impl MulticastLink {
    pub fn failed(id: LinkId, error: io::Error) -> Self {
        Self { id, state: State::Failed, report: Some(SocketReport::Failed(error.to_string())) }
    }

    /// Workers can dial the sender at `address`.
    pub fn sending(
        id: LinkId,
        interface: &Interface,
        (group, port, ttl): (Ipv4Addr, u16, u8),
        address: String,
    ) -> io::Result<Self> {
        let mut secret = [0; 20];
        getrandom::fill(&mut secret).map_err(|error| io::Error::other(error.to_string()))?;
        let report = SocketReport::Sending { address, mtu: mtu_of(interface, group)?, secret };
        Ok(Self {
            id,
            state: State::Sending(SealingSender::new(MulticastSender::new(interface, port, ttl)?)?),
            report: Some(report),
        })
    }

    pub fn joining(
        id: LinkId,
        interface: Interface,
        (groups, port, receiver): (Vec<Ipv4Addr>, u16, ReceiverId),
        waker: Arc<Waker>,
    ) -> io::Result<Self> {
        let (done, outcome) = mpsc::channel();
        let mtu = mtu_of(&interface, *groups.first().ok_or(io::ErrorKind::InvalidInput)?)?;
        thread::Builder::new().name("join".into()).spawn(move || {
            _ = done.send(MulticastReceiver::join(&interface, &groups, port, receiver).map(|it| (it, mtu)));
            _ = waker.wake();
        })?;
        Ok(Self { id, state: State::Joining(outcome), report: None })
    }

    pub fn note_readable(&mut self) {
        if let State::Receiving { is_readable, .. } = &mut self.state {
            *is_readable = true;
        }
    }

    pub fn has_work(&self) -> bool {
        self.report.is_some() || matches!(self.state, State::Receiving { is_readable: true, .. })
    }

    /// Adds what has come to `messages`: first the report, and then datagrams.
    pub fn read(&mut self, registry: &Registry, messages: &mut Vec<Bytes>) {
        if let State::Joining(outcome) = &self.state
            && let Ok(outcome) = outcome.try_recv()
        {
            *self = outcome
                .and_then(|(receiver, mtu)| Self::receiving(self.id, receiver, mtu, registry))
                .unwrap_or_else(|error| Self::failed(self.id, error));
        }
        messages.extend(self.report.take().map(|report| message::encode(&report).slice(LENGTH_BYTES..)));

        let State::Receiving { receiver, is_readable } = &mut self.state else { return };
        let mut bytes = 0;
        while *is_readable && bytes < READ_BYTES_PER_TURN {
            let outcome = receiver.receive_now(|datagram| {
                bytes += datagram.len() + size_of::<Bytes>();
                messages.push(Bytes::copy_from_slice(datagram));
            });
            *is_readable =
                outcome.inspect_err(|error| tracing::debug!(%error, "cannot receive")).unwrap_or(false);
        }
    }

    fn receiving(id: LinkId, receiver: MulticastReceiver, mtu: u16, registry: &Registry) -> io::Result<Self> {
        registry.register(&mut SourceFd(&receiver.descriptor()), Token(id.0 as usize), Interest::READABLE)?;
        let state = State::Receiving { receiver, is_readable: true };
        Ok(Self { id, state, report: Some(SocketReport::Receiving { mtu }) })
    }

    pub fn send(&self, bursts: &[(Ipv4Addr, UnsealedBurst)]) -> io::Result<()> {
        match &self.state {
            State::Sending(sender) => sender.send(bursts),
            _ => Err(io::ErrorKind::NotConnected.into()),
        }
    }
}

fn mtu_of(interface: &Interface, group: Ipv4Addr) -> io::Result<u16> {
    Ok(u16::try_from(interface.mtu_towards(group)?).unwrap_or(u16::MAX))
}

/// This machine's address on the way to `peer`. Nothing is sent.
pub fn address_towards(peer: IpAddr) -> io::Result<IpAddr> {
    let any: IpAddr = if peer.is_ipv4() { Ipv4Addr::UNSPECIFIED.into() } else { [0u16; 8].into() };
    let socket = std::net::UdpSocket::bind((any, 0))?;
    socket.connect((peer, 1))?;
    Ok(socket.local_addr()?.ip())
}
