//! One link: a stream, the messages that arrive on it, and the bytes that wait to be sent.

use std::{io, net::IpAddr, sync::Arc};

use reshuffle_list::List;
use reshuffle_node::Time;
use reshuffle_wire::access::Role;

use crate::{outgoing::Outgoing, reader::Reader, stream::Stream};

pub struct Connection {
    /// Absent while the host name is being looked up. Messages can already be queued.
    pub stream: Option<Arc<dyn Stream>>,
    /// This node opened it, rather than the peer.
    pub is_dialled: bool,
    /// The machine that it was dialled to, once that is known.
    pub host: Option<IpAddr>,
    /// The connection was accepted by the listener for workers.
    pub is_from_peer: bool,
    /// The peer will send no more.
    pub has_hung_up: bool,
    pub reader: Reader,
    pub outgoing: Outgoing,
}

impl Connection {
    pub fn accepted(stream: Arc<dyn Stream>) -> Self {
        Self::new(Some(stream), false)
    }

    /// A link that this node dials. It has no stream until [`Self::open`].
    pub fn dialled() -> Self {
        Self::new(None, true)
    }

    fn new(stream: Option<Arc<dyn Stream>>, is_dialled: bool) -> Self {
        let (reader, outgoing) = Default::default();
        Self { stream, is_dialled, host: None, is_from_peer: false, has_hung_up: false, reader, outgoing }
    }

    pub fn open(&mut self, host: IpAddr, stream: Arc<dyn Stream>) {
        assert!(self.stream.is_none(), "a link is connected only once");
        (self.stream, self.host) = (Some(stream), Some(host));
    }

    pub fn is_handshaking(&self) -> bool {
        self.stream.as_ref().is_some_and(|stream| stream.is_handshaking())
    }

    /// As [`Stream::caller`].
    pub fn caller(&self) -> Option<Role> {
        self.stream.as_ref()?.caller()
    }

    /// As [`Stream::attach`].
    pub fn attach(&self, list: Arc<List>) {
        if let Some(stream) = &self.stream {
            stream.attach(list);
        }
    }

    /// Writes as much as the stream takes, unless a thread is doing so.
    pub fn flush(&mut self, now: Time) -> io::Result<()> {
        let writer = self.stream.as_ref().and_then(|stream| self.outgoing.writer(stream));
        writer.map_or(Ok(()), |writer| writer.write(now, usize::MAX).map(drop))
    }
}

#[cfg(test)]
mod tests {
    use bytes::Bytes;
    use reshuffle_wire::message::LENGTH_BYTES;

    use super::*;
    use crate::incoming::Buffers;
    use crate::{reader::Message, unix_stream::UnixStream};

    fn pair() -> (Connection, Connection) {
        let [left, right] = <[_; 2]>::from(mio::net::UnixStream::pair().unwrap()).map(UnixStream::new);
        (Connection::accepted(Arc::new(left)), Connection::accepted(Arc::new(right)))
    }

    fn read(
        end: &mut Connection,
        now: Time,
        budget: usize,
        buffers: &mut Buffers,
        messages: &mut Vec<Message>,
    ) -> io::Result<()> {
        end.reader.read(now, &**end.stream.as_ref().unwrap(), budget, buffers);
        end.reader.take_messages(messages)
    }

    #[test]
    fn messages_of_every_size_arrive_whole_and_in_order() {
        let (mut left, mut right) = pair();
        let sizes = [0, 1, 5000, 3, 70_000, 2047, 3_000_000, 300_000, 2];
        let sent = sizes.map(|size: u32| {
            Bytes::from([&size.to_le_bytes()[..], &vec![size as u8; size as usize]].concat())
        });
        for message in &sent {
            left.outgoing.push(Time::ZERO, [message.clone()]).unwrap();
        }
        let (mut received, mut buffers) = (Vec::new(), Buffers::default());
        while received.len() < sent.len() {
            left.outgoing.unblock();
            left.flush(Time::ZERO).unwrap();
            read(&mut right, Time::ZERO, 10_000, &mut buffers, &mut received).unwrap();
        }
        let is_same =
            |(sent, it): (&Bytes, _)| matches!(it, Message::AsRead(body) if sent[LENGTH_BYTES..] == body[..]);
        assert!(sent.iter().zip(received).all(is_same));
    }

    /// For how many seconds, of a minute at most, a long message is a sign of life if so much of it comes in each.
    fn seconds_alive(bytes_a_second: usize) -> u64 {
        let (mut left, mut right) = pair();
        left.outgoing.push(Time::ZERO, [Bytes::copy_from_slice(&4_000_000_u32.to_le_bytes())]).unwrap();
        let is_alive = |&second: &u64| {
            let now = Time::from_secs(second);
            left.outgoing.push(now, [vec![0; bytes_a_second].into()]).unwrap();
            left.flush(now).unwrap();
            read(&mut right, now, usize::MAX, &mut Buffers::default(), &mut Vec::new()).unwrap();
            right.reader.arriving_bytes(now).is_some()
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
        left.outgoing.push(Time::ZERO, [Bytes::from_static(&[0xff; 8])]).unwrap();
        left.flush(Time::ZERO).unwrap();
        assert!(read(&mut right, Time::ZERO, 100, &mut Buffers::default(), &mut Vec::new()).is_err());
    }
}
