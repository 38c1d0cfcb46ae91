//! A node's multicast sockets, which its machine sees as one more link.

use std::{
    io,
    net::Ipv4Addr,
    sync::{Arc, mpsc},
    thread,
};

use bytes::Bytes;
use mio::Waker;
use reshuffle_multicast::datagram::ReceiverId;
use reshuffle_node::LinkId;
use reshuffle_wire::{
    message::{self, LENGTH_BYTES},
    multicast::SocketReport,
};

use super::{
    Interface, MulticastReceiver, MulticastSender,
    intake::Intake,
    lanes::{Bursts, SendingLanes},
    outlet::MulticastOutlet,
};

pub struct MulticastLink {
    pub id: LinkId,
    state: State,
    /// The first message, until the machine has it.
    report: Option<SocketReport>,
    /// A group, and the MTU of the route to it when the sockets were opened.
    route: Option<(Ipv4Addr, u16)>,
}

enum State {
    Sending(SendingLanes),
    /// That takes up to a second, so the intake's thread does it.
    Joining(mpsc::Receiver<io::Result<(Arc<Intake>, u16)>>),
    Receiving(Arc<Intake>),
    Failed,
}

impl MulticastLink {
    pub fn failed(id: LinkId, error: io::Error) -> Self {
        Self { id, state: State::Failed, report: Some(SocketReport::Failed(error.to_string())), route: None }
    }

    /// Workers can dial the sender at `address`.
    pub fn sending(
        id: LinkId,
        interface: &Interface,
        (group, port, ttl): (Ipv4Addr, u16, u8),
        address: String,
        outlet: &Arc<MulticastOutlet>,
        waker: Arc<Waker>,
    ) -> io::Result<Self> {
        let mut secret = [0; 20];
        getrandom::fill(&mut secret).map_err(|error| io::Error::other(error.to_string()))?;
        let mtu = mtu_of(interface, group)?;
        Ok(Self {
            id,
            state: State::Sending(SendingLanes::start(
                MulticastSender::new(interface, port, ttl)?,
                outlet,
                &waker,
            )),
            report: Some(SocketReport::Sending { address, mtu, secret }),
            route: Some((group, mtu)),
        })
    }

    pub fn joining(
        id: LinkId,
        interface: Interface,
        (groups, port, receiver): (Vec<Ipv4Addr>, u16, ReceiverId),
        waker: Arc<Waker>,
    ) -> io::Result<Self> {
        let (done, outcome) = mpsc::channel();
        let group = *groups.first().ok_or(io::ErrorKind::InvalidInput)?;
        let mtu = mtu_of(&interface, group)?;
        thread::Builder::new().name("intake".into()).spawn(move || {
            let joined =
                MulticastReceiver::join(&interface, &groups, port, receiver).map(Intake::new).map(Arc::new);
            let intake = joined.as_ref().map(Arc::downgrade).unwrap_or_default();
            _ = done.send(joined.map(|it| (it, mtu)));
            _ = waker.wake();
            Intake::run(&intake, &waker);
        })?;
        Ok(Self { id, state: State::Joining(outcome), report: None, route: Some((group, mtu)) })
    }

    pub fn has_other_mtu_than(&self, interface: &Interface) -> bool {
        self.route.is_some_and(|(group, mtu)| mtu_of(interface, group).is_ok_and(|it| it != mtu))
    }

    pub fn has_work(&self) -> bool {
        self.report.is_some()
    }

    /// Adds what has come to `messages`: first the report, and then datagrams or word of the batches that have gone.
    pub fn read(&mut self, messages: &mut Vec<Bytes>) {
        if let State::Joining(outcome) = &self.state {
            match outcome.try_recv() {
                Ok(Ok((intake, mtu))) => {
                    (self.state, self.report) =
                        (State::Receiving(intake), Some(SocketReport::Receiving { mtu }));
                }
                Ok(Err(error)) => *self = Self::failed(self.id, error),
                Err(_) => {}
            }
        }
        let body_of = |report| message::encode(&report).slice(LENGTH_BYTES..);
        messages.extend(self.report.take().map(body_of));
        match &mut self.state {
            State::Sending(lanes) => {
                while let Some(batch) = lanes.next_sent() {
                    messages.push(body_of(SocketReport::Sent { batch }));
                }
            }
            State::Receiving(intake) => intake.take(messages),
            State::Joining(_) | State::Failed => {}
        }
    }

    pub fn send(&self, batch: u64, bursts: Bursts) {
        if let State::Sending(lanes) = &self.state {
            lanes.send(batch, bursts);
        }
    }
}

fn mtu_of(interface: &Interface, group: Ipv4Addr) -> io::Result<u16> {
    Ok(u16::try_from(interface.mtu_towards(group)?).unwrap_or(u16::MAX))
}
