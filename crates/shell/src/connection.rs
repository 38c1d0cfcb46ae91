//! Messages over one non-blocking stream.

use std::{
    collections::VecDeque,
    io::{self, ErrorKind, IoSlice},
    ops::Range,
};

use bytes::{Buf, Bytes, BytesMut};
use reshuffle_node::Time;

use crate::{
    incoming::{Buffers, Incoming},
    socket::{Stream, is_not_ready},
};

/// Shorter pieces are copied together; it is cheaper than handing the kernel each apart.
const COPIED_BYTES: usize = 2048;
/// A buffer lives for as long as any part of it waits, or is still to be filled, so each is kept short.
const MAX_GATHERED_BYTES: usize = 64 << 10;
const SLICES_A_WRITE: usize = 64;
/// A peer that asks and never reads is cut off here. A relay's own queues are shorter.
const MAX_UNSENT_BYTES: usize = 256 << 20;

pub struct Connection {
    pub stream: Box<dyn Stream>,
    /// We opened it, rather than the peer.
    pub is_dialled: bool,
    incoming: Incoming,
    unsent: VecDeque<Bytes>,
    /// Goes after all of `unsent`.
    gathered: BytesMut,
    unsent_bytes: usize,
    /// When the socket last took anything, or what waits now began to.
    pub moved_at: Time,
    /// The socket is full, and writing is pointless until it says otherwise.
    pub blocked: bool,
    /// A whole message has come, which the machine has had the chance to judge.
    pub has_spoken: bool,
    /// Of the message that is arriving now, if any.
    pub message_began: Time,
}

impl Connection {
    pub fn new(stream: Box<dyn Stream>) -> Self {
        let (unsent, gathered) = Default::default();
        Self {
            stream,
            is_dialled: false,
            incoming: Incoming::default(),
            unsent,
            gathered,
            unsent_bytes: 0,
            moved_at: Time::ZERO,
            blocked: false,
            has_spoken: false,
            message_began: Time::ZERO,
        }
    }

    pub fn unfinished_bytes(&self) -> usize {
        self.incoming.unfinished_bytes()
    }

    /// As [`Incoming::read`].
    pub fn read(
        &mut self,
        budget: usize,
        buffers: &mut Buffers,
        messages: &mut Vec<Bytes>,
    ) -> io::Result<bool> {
        self.incoming.read(&mut *self.stream, budget, buffers, messages)
    }

    pub fn unsent_bytes(&self) -> usize {
        self.unsent_bytes
    }

    /// Where in memory they lie.
    pub fn unsent_addresses(&self) -> impl Iterator<Item = Range<usize>> {
        let pieces = self.unsent.iter().map(|piece| &piece[..]).chain([&self.gathered[..]]);
        pieces.map(|piece| piece.as_ptr().addr()..piece.as_ptr().addr() + piece.len())
    }

    pub fn queue(&mut self, now: Time, piece: Bytes) -> io::Result<()> {
        if self.unsent_bytes == 0 {
            self.moved_at = now;
        }
        self.unsent_bytes += piece.len();
        if piece.len() > COPIED_BYTES {
            self.seal();
            self.unsent.push_back(piece);
        } else {
            if self.gathered.len() + piece.len() > MAX_GATHERED_BYTES {
                self.seal();
            }
            self.gathered.extend_from_slice(&piece);
        }
        if self.unsent_bytes > MAX_UNSENT_BYTES {
            return Err(io::Error::other("the peer reads nothing"));
        }
        Ok(())
    }

    fn seal(&mut self) {
        if !self.gathered.is_empty() {
            self.unsent.push_back(self.gathered.split().freeze());
        }
    }

    pub fn flush(&mut self, now: Time) -> io::Result<()> {
        while !self.blocked && self.unsent_bytes > 0 {
            self.seal();
            let slices: Vec<_> =
                self.unsent.iter().take(SLICES_A_WRITE).map(|piece| IoSlice::new(piece)).collect();
            match self.stream.write_vectored(&slices) {
                Ok(0) => return Err(ErrorKind::WriteZero.into()),
                Ok(bytes) => self.drop_sent(now, bytes),
                Err(error) if is_not_ready(&error) => self.blocked = true,
                Err(error) if error.kind() == ErrorKind::Interrupted => {}
                Err(error) => return Err(error),
            }
        }
        // TLS may have taken more than the socket had room for.
        match if self.blocked { Ok(()) } else { self.stream.flush() } {
            Err(error) if is_not_ready(&error) => self.blocked = true,
            outcome => outcome?,
        }
        Ok(())
    }

    fn drop_sent(&mut self, now: Time, mut bytes: usize) {
        self.moved_at = now;
        self.unsent_bytes -= bytes;
        while let Some(piece) = self.unsent.pop_front_if(|piece| piece.len() <= bytes) {
            bytes -= piece.len();
        }
        self.unsent.front_mut().into_iter().for_each(|piece| piece.advance(bytes));
        if self.unsent.is_empty() {
            self.unsent.shrink_to(SLICES_A_WRITE);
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
        (Connection::new(Box::new(left)), Connection::new(Box::new(right)))
    }

    #[test]
    fn messages_of_every_size_arrive_whole_and_in_order() {
        let (mut left, mut right) = pair();
        let sizes = [0, 1, 5000, 3, 70_000, 2047, 3_000_000, 300_000, 2];
        let sent = sizes.map(|size: u32| {
            Bytes::from([&size.to_le_bytes()[..], &vec![size as u8; size as usize]].concat())
        });
        sent.iter().for_each(|message| left.queue(Time::ZERO, message.clone()).unwrap());
        let (mut received, mut buffers) = (Vec::new(), Buffers::default());
        while received.len() < sent.len() {
            left.blocked = false;
            left.flush(Time::ZERO).unwrap();
            right.read(10_000, &mut buffers, &mut received).unwrap();
        }
        assert!(sent.iter().zip(&received).all(|(sent, body)| sent[LENGTH_BYTES..] == body[..]));
    }

    #[test]
    fn an_absurd_length_breaks_the_link() {
        let (mut left, mut right) = pair();
        left.queue(Time::ZERO, Bytes::from_static(&[0xff; 8])).unwrap();
        left.flush(Time::ZERO).unwrap();
        assert!(right.read(100, &mut Buffers::default(), &mut Vec::new()).is_err());
    }
}
