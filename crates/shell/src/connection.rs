//! One link: a stream, the message that is arriving on it, and the bytes that wait to be sent.

use std::{sync::Arc, io, net::IpAddr, time::Duration};

use bytes::Bytes;
use reshuffle_list::List;
use reshuffle_node::Time;
use reshuffle_wire::access::Role;

use crate::{
    incoming::{Buffers, Incoming},
    outgoing::Outgoing,
    stream::Stream,
};

/// A message trickles once it has not grown by this much in this time, which is about 100 kbit/s.
const STEP_BYTES: usize = 64 << 10;
const STEP_MAY_TAKE: Duration = Duration::from_secs(5);

pub struct Connection {
    phase: Phase,
    /// This node opened it, rather than the peer.
    pub is_dialled: bool,
    /// The machine that it was dialled to, once that is known.
    pub host: Option<IpAddr>,
    /// It was accepted by the listener for workers.
    pub is_from_peer: bool,
    pub incoming: Incoming,
    pub outgoing: Outgoing,
    /// A whole message has come, so the machine has had the chance to hang up on a bad peer.
    pub has_spoken: bool,
    /// When the message that is arriving now began, if one is.
    pub message_began_at: Time,
    /// When that message last grew by a step.
    message_grew_at: Time,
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
            host: None,
            is_from_peer: false,
            incoming: Incoming::default(),
            outgoing: Outgoing::default(),
            has_spoken: false,
            message_began_at: Time::ZERO,
            message_grew_at: Time::ZERO,
        }
    }

    pub fn open(&mut self, host: IpAddr, stream: Box<dyn Stream>) {
        assert!(matches!(self.phase, Phase::Resolving), "a link is connected only once");
        (self.phase, self.host) = (Phase::Open(stream), Some(host));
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

    /// As [`Stream::attach`].
    pub fn attach(&mut self, list: Arc<List>) {
        if let Phase::Open(stream) = &mut self.phase {
            stream.attach(list);
        }
    }

    /// As [`Incoming::read`].
    pub fn read(
        &mut self,
        now: Time,
        budget: usize,
        buffers: &mut Buffers,
        messages: &mut Vec<Bytes>,
    ) -> io::Result<bool> {
        let Phase::Open(stream) = &mut self.phase else { return Ok(false) };
        let steps = self.incoming.arrived_bytes() / STEP_BYTES;
        let outcome = self.incoming.read(&mut **stream, budget, buffers, messages);
        if self.incoming.arrived_bytes() / STEP_BYTES > steps {
            self.message_grew_at = now;
        }
        outcome
    }

    /// How much has come of the message that is arriving, unless there is none or it trickles.
    pub fn arriving_bytes(&self, now: Time) -> Option<usize> {
        let keeps_up = now < self.message_began_at.max(self.message_grew_at) + STEP_MAY_TAKE;
        (keeps_up && self.incoming.unfinished_bytes() > 0).then(|| self.incoming.arrived_bytes())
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
            right.read(Time::ZERO, 10_000, &mut buffers, &mut received).unwrap();
        }
        assert!(sent.iter().zip(&received).all(|(sent, body)| sent[LENGTH_BYTES..] == body[..]));
    }

    /// For how many seconds, of a minute at most, a long message is a sign of life if so much of it comes in each.
    fn seconds_alive(bytes_a_second: usize) -> u64 {
        let (mut left, mut right) = pair();
        left.outgoing.push(Time::ZERO, Bytes::copy_from_slice(&4_000_000_u32.to_le_bytes())).unwrap();
        let is_alive = |&second: &u64| {
            let now = Time::from_secs(second);
            left.outgoing.push(now, vec![0; bytes_a_second].into()).unwrap();
            left.flush(now).unwrap();
            right.read(now, usize::MAX, &mut Buffers::default(), &mut Vec::new()).unwrap();
            right.arriving_bytes(now).is_some()
        };
        (0..60).take_while(is_alive).count() as u64
    }

    #[test]
    fn a_slow_message_is_a_sign_of_life_and_one_that_trickles_is_not() {
        assert_eq!([20_000, 5000, 1, 0].map(seconds_alive), [60, 5, 5, 5]);
    }

    #[test]
    fn an_absurd_length_breaks_the_link() {
        let (mut left, mut right) = pair();
        left.outgoing.push(Time::ZERO, Bytes::from_static(&[0xff; 8])).unwrap();
        left.flush(Time::ZERO).unwrap();
        assert!(right.read(Time::ZERO, 100, &mut Buffers::default(), &mut Vec::new()).is_err());
    }
}
