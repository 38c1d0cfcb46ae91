//! One link: a stream, the message that is arriving on it, and the bytes that wait to be sent.

use std::io;

use bytes::Bytes;
use reshuffle_node::Time;
use reshuffle_wire::access::Role;

use crate::{
    incoming::{Buffers, Incoming},
    outgoing::Outgoing,
    stream::Stream,
};

pub struct Connection {
    phase: Phase,
    /// This node opened it, rather than the peer.
    pub is_dialled: bool,
    /// It was accepted by the listener for workers.
    pub is_from_peer: bool,
    pub incoming: Incoming,
    pub outgoing: Outgoing,
    /// A whole message has come, so the machine has had the chance to hang up on a bad peer.
    pub has_spoken: bool,
    /// When the message that is arriving now began, if one is.
    pub message_began_at: Time,
}

enum Phase {
    /// The host name is being looked up. Messages can already be queued.
    Resolving,
    Open(Box<dyn Stream>),
}

impl Connection {
    pub fn accepted(stream: Box<dyn Stream>) -> Self {
        Self::new(Phase::Open(stream), false)
    }

    /// A link that this node dials. It has no stream until [`Self::open`].
    pub fn dialled() -> Self {
        Self::new(Phase::Resolving, true)
    }

    fn new(phase: Phase, is_dialled: bool) -> Self {
        Self {
            phase,
            is_dialled,
            is_from_peer: false,
            incoming: Incoming::default(),
            outgoing: Outgoing::default(),
            has_spoken: false,
            message_began_at: Time::ZERO,
        }
    }

    pub fn open(&mut self, stream: Box<dyn Stream>) {
        assert!(matches!(self.phase, Phase::Resolving), "a link is connected only once");
        self.phase = Phase::Open(stream);
    }

    pub fn is_handshaking(&self) -> bool {
        matches!(&self.phase, Phase::Open(stream) if stream.is_handshaking())
    }

    /// As [`Stream::caller`].
    pub fn caller(&self) -> Option<Role> {
        match &self.phase {
            Phase::Resolving => None,
            Phase::Open(stream) => stream.caller(),
        }
    }

    /// As [`Incoming::read`].
    pub fn read(
        &mut self,
        budget: usize,
        buffers: &mut Buffers,
        messages: &mut Vec<Bytes>,
    ) -> io::Result<bool> {
        match &mut self.phase {
            Phase::Resolving => Ok(false),
            Phase::Open(stream) => self.incoming.read(&mut **stream, budget, buffers, messages),
        }
    }

    /// As [`Outgoing::flush`].
    pub fn flush(&mut self, now: Time) -> io::Result<()> {
        match &mut self.phase {
            Phase::Resolving => Ok(()),
            Phase::Open(stream) => self.outgoing.flush(now, &mut **stream),
        }
    }
}

#[cfg(test)]
mod tests {
    use mio::net::UnixStream;
    use reshuffle_wire::message::LENGTH_BYTES;

    use super::*;

    fn pair() -> (Connection, Connection) {
        let (left, right) = UnixStream::pair().unwrap();
        (Connection::accepted(Box::new(left)), Connection::accepted(Box::new(right)))
    }

    #[test]
    fn messages_of_every_size_arrive_whole_and_in_order() {
        let (mut left, mut right) = pair();
        let sizes = [0, 1, 5000, 3, 70_000, 2047, 3_000_000, 300_000, 2];
        let sent = sizes.map(|size: u32| {
            Bytes::from([&size.to_le_bytes()[..], &vec![size as u8; size as usize]].concat())
        });
        for message in &sent {
            left.outgoing.push(Time::ZERO, message.clone()).unwrap();
        }
        let (mut received, mut buffers) = (Vec::new(), Buffers::default());
        while received.len() < sent.len() {
            left.outgoing.unblock();
            left.flush(Time::ZERO).unwrap();
            right.read(10_000, &mut buffers, &mut received).unwrap();
        }
        assert!(sent.iter().zip(&received).all(|(sent, body)| sent[LENGTH_BYTES..] == body[..]));
    }

    #[test]
    fn an_absurd_length_breaks_the_link() {
        let (mut left, mut right) = pair();
        left.outgoing.push(Time::ZERO, Bytes::from_static(&[0xff; 8])).unwrap();
        left.flush(Time::ZERO).unwrap();
        assert!(right.read(100, &mut Buffers::default(), &mut Vec::new()).is_err());
    }
}
