//! Messages over one non-blocking stream.

use std::{
    collections::VecDeque,
    io::{self, ErrorKind, IoSlice},
};

use bytes::{Buf, Bytes, BytesMut};
use reshuffle_wire::message::{LENGTH_BYTES, body_length};

use crate::socket::Stream;

/// How much of a message's stated length is believed before the bytes have come.
const TRUSTED_BYTES: usize = 1 << 20;
/// Shorter pieces are copied together; it is cheaper than handing the kernel each apart.
const COPIED_BYTES: usize = 2048;
const SLICES_A_WRITE: usize = 64;
/// A peer that asks and never reads is cut off here. A relay's own queues are shorter.
const MAX_UNSENT_BYTES: usize = 256 << 20;
const SHORT_READ_BYTES: usize = 4096;

pub struct Connection {
    pub stream: Box<dyn Stream>,
    incoming: Incoming,
    /// The last message was long, so the next probably is, and is better read straight into its own buffer.
    expects_long: bool,
    unsent: VecDeque<Bytes>,
    /// Goes after all of `unsent`.
    gathered: BytesMut,
    unsent_bytes: usize,
    /// The socket is full, and writing is pointless until it says otherwise.
    pub blocked: bool,
    /// A whole message has come, which the machine has had the chance to judge.
    pub has_spoken: bool,
}

enum Incoming {
    Length { prefix: [u8; LENGTH_BYTES], filled: usize },
    Body { body: Vec<u8>, filled: usize, length: usize },
}

impl Incoming {
    const START: Self = Self::Length { prefix: [0; LENGTH_BYTES], filled: 0 };

    /// Where the next bytes belong.
    fn gap(&mut self) -> &mut [u8] {
        match self {
            Self::Length { prefix, filled } => &mut prefix[*filled..],
            Self::Body { body, filled, length } => {
                if *filled == body.len() {
                    body.resize((*filled * 4).max(TRUSTED_BYTES).min(*length), 0);
                }
                &mut body[*filled..]
            }
        }
    }

    fn advance(&mut self, bytes: usize) -> io::Result<Option<Bytes>> {
        let (Self::Length { filled, .. } | Self::Body { filled, .. }) = self;
        *filled += bytes;
        if let Self::Length { prefix, filled: LENGTH_BYTES } = self {
            let length = body_length(*prefix).map_err(io::Error::other)?;
            *self = Self::Body { body: Vec::new(), filled: 0, length };
        }
        match self {
            Self::Body { body, filled, length } if filled == length => {
                let body = std::mem::take(body);
                *self = Self::START;
                Ok(Some(body.into()))
            }
            _ => Ok(None),
        }
    }
}

impl Connection {
    pub fn new(stream: Box<dyn Stream>) -> Self {
        let (unsent, gathered) = Default::default();
        Self {
            stream,
            incoming: Incoming::START,
            expects_long: false,
            unsent,
            gathered,
            unsent_bytes: 0,
            blocked: false,
            has_spoken: false,
        }
    }

    /// The memory taken by a message that has begun to arrive.
    pub fn unfinished_bytes(&self) -> usize {
        match &self.incoming {
            Incoming::Length { .. } => 0,
            Incoming::Body { body, .. } => body.len(),
        }
    }

    /// Reads about `budget` bytes, and returns whether there may be more. Messages that came before an
    /// error are still added.
    pub fn read(
        &mut self,
        mut budget: usize,
        scratch: &mut [u8],
        messages: &mut Vec<Bytes>,
    ) -> io::Result<bool> {
        while budget > 0 {
            match self.read_once(scratch, messages) {
                Ok(0) => return Err(ErrorKind::UnexpectedEof.into()),
                Ok(bytes) => budget = budget.saturating_sub(bytes),
                Err(error) if is_not_ready(&error) => return Ok(false),
                Err(error) if error.kind() == ErrorKind::Interrupted => {}
                Err(error) => return Err(error),
            }
        }
        Ok(true)
    }

    fn read_once(&mut self, scratch: &mut [u8], messages: &mut Vec<Bytes>) -> io::Result<usize> {
        let gap = self.incoming.gap();
        if gap.len() > SHORT_READ_BYTES {
            let bytes = self.stream.read(gap)?;
            if let Some(message) = self.incoming.advance(bytes)? {
                self.expects_long = message.len() > scratch.len();
                messages.push(message);
            }
            return Ok(bytes);
        }
        let limit = if std::mem::take(&mut self.expects_long) { SHORT_READ_BYTES } else { scratch.len() };
        let bytes = self.stream.read(&mut scratch[..limit])?;
        let mut fresh = &scratch[..bytes];
        while !fresh.is_empty() {
            let gap = self.incoming.gap();
            let taken = gap.len().min(fresh.len());
            fresh.copy_to_slice(&mut gap[..taken]);
            messages.extend(self.incoming.advance(taken)?);
        }
        Ok(bytes)
    }

    pub fn queue(&mut self, piece: Bytes) {
        self.unsent_bytes += piece.len();
        if piece.len() <= COPIED_BYTES {
            self.gathered.extend_from_slice(&piece);
        } else {
            self.seal();
            self.unsent.push_back(piece);
        }
    }

    fn seal(&mut self) {
        if !self.gathered.is_empty() {
            self.unsent.push_back(self.gathered.split().freeze());
        }
    }

    pub fn flush(&mut self) -> io::Result<()> {
        if self.unsent_bytes > MAX_UNSENT_BYTES {
            return Err(io::Error::other("the peer reads nothing"));
        }
        while !self.blocked && self.unsent_bytes > 0 {
            self.seal();
            let slices: Vec<_> =
                self.unsent.iter().take(SLICES_A_WRITE).map(|piece| IoSlice::new(piece)).collect();
            match self.stream.write_vectored(&slices) {
                Ok(0) => return Err(ErrorKind::WriteZero.into()),
                Ok(bytes) => self.drop_sent(bytes),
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

    fn drop_sent(&mut self, mut bytes: usize) {
        self.unsent_bytes -= bytes;
        while let Some(piece) = self.unsent.pop_front_if(|piece| piece.len() <= bytes) {
            bytes -= piece.len();
        }
        self.unsent.front_mut().into_iter().for_each(|piece| piece.advance(bytes));
    }
}

/// A socket that is still connecting may say either.
fn is_not_ready(error: &io::Error) -> bool {
    matches!(error.kind(), ErrorKind::WouldBlock | ErrorKind::NotConnected)
}

#[cfg(test)]
mod tests {
    use mio::net::UnixStream;
    use reshuffle_wire::message::encode;

    use super::*;

    fn pair() -> (Connection, Connection) {
        let (left, right) = UnixStream::pair().unwrap();
        (Connection::new(Box::new(left)), Connection::new(Box::new(right)))
    }

    #[test]
    fn messages_of_every_size_arrive_whole_and_in_order() {
        let (mut left, mut right) = pair();
        let sizes = [0, 1, 5000, 3, 70_000, 2047, 3_000_000, 300_000, 2];
        let sent: Vec<_> = sizes.iter().map(|&size| encode(&vec![size as u8; size])).collect();
        sent.iter().for_each(|message| left.queue(message.clone()));
        let mut received = Vec::new();
        while received.len() < sent.len() {
            left.blocked = false;
            left.flush().unwrap();
            right.read(10_000, &mut [0; 65_536], &mut received).unwrap();
        }
        assert!(sent.iter().zip(&received).all(|(sent, body)| sent[LENGTH_BYTES..] == body[..]));
    }

    #[test]
    fn an_absurd_length_breaks_the_link() {
        let (mut left, mut right) = pair();
        left.queue(Bytes::from_static(&[0xff; 8]));
        left.flush().unwrap();
        assert!(right.read(100, &mut [0; 65_536], &mut Vec::new()).is_err());
    }
}
