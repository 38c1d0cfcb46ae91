//! Queues the bytes that wait to be written to a stream.

use std::{
    collections::VecDeque,
    io::{self, ErrorKind, IoSlice},
    ops::Range,
};

use bytes::{Buf, Bytes, BytesMut};
use reshuffle_node::Time;

use crate::stream::{Stream, is_not_ready};

/// Pieces up to this long are copied together, which is cheaper than handing the kernel each apart.
const MAX_COPIED_BYTES: usize = 2048;
/// Bounds a buffer of copied pieces, since all of it stays in memory while any part of it waits.
const MAX_BATCH_BYTES: usize = 64 << 10;
const PIECES_PER_WRITE: usize = 64;
/// A peer that asks and never reads is cut off here. A relay's own queues are shorter.
const MAX_UNSENT_BYTES: usize = 256 << 20;

#[derive(Default)]
pub struct Outgoing {
    pieces: VecDeque<Bytes>,
    /// Short pieces, copied together. They go after all of `pieces`.
    batch: BytesMut,
    unsent_bytes: usize,
    /// When the stream last took anything, or the queue last stopped being empty.
    progress_at: Time,
    /// The stream is full, so writing is pointless until the poll says otherwise.
    is_blocked: bool,
}

impl Outgoing {
    pub fn unsent_bytes(&self) -> usize {
        self.unsent_bytes
    }

    pub fn progress_at(&self) -> Time {
        self.progress_at
    }

    /// The memory that the unsent bytes lie in. Pieces that links share have the same addresses.
    pub fn memory_ranges(&self) -> impl Iterator<Item = Range<usize>> {
        let pieces = self.pieces.iter().map(|piece| &piece[..]).chain([&self.batch[..]]);
        pieces.map(|piece| piece.as_ptr().addr()..piece.as_ptr().addr() + piece.len())
    }

    /// Adds a piece. Fails if too much is unsent.
    pub fn push(&mut self, now: Time, piece: Bytes) -> io::Result<()> {
        if self.unsent_bytes == 0 {
            self.progress_at = now;
        }
        self.unsent_bytes += piece.len();
        if piece.len() > MAX_COPIED_BYTES {
            self.end_batch();
            self.pieces.push_back(piece);
        } else {
            if self.batch.len() + piece.len() > MAX_BATCH_BYTES {
                self.end_batch();
            }
            self.batch.extend_from_slice(&piece);
        }
        if self.unsent_bytes > MAX_UNSENT_BYTES {
            return Err(io::Error::other("the peer reads nothing"));
        }
        Ok(())
    }

    /// Notes that the stream may take more. Returns whether it had been full.
    pub fn unblock(&mut self) -> bool {
        std::mem::take(&mut self.is_blocked)
    }

    /// Writes as much as the stream takes.
    pub fn flush(&mut self, now: Time, stream: &mut dyn Stream) -> io::Result<()> {
        if self.is_blocked {
            return Ok(());
        }
        // TLS may have taken more than the socket had room for, so the stream is flushed too.
        match self.write_all(now, stream).and_then(|()| stream.flush()) {
            Err(error) if is_not_ready(&error) => self.is_blocked = true,
            outcome => outcome?,
        }
        Ok(())
    }

    fn write_all(&mut self, now: Time, stream: &mut dyn Stream) -> io::Result<()> {
        self.end_batch();
        while self.unsent_bytes > 0 {
            let slices: Vec<_> =
                self.pieces.iter().take(PIECES_PER_WRITE).map(|piece| IoSlice::new(piece)).collect();
            match stream.write_vectored(&slices) {
                Ok(0) => return Err(ErrorKind::WriteZero.into()),
                Ok(bytes) => self.drop_sent(now, bytes),
                Err(error) if error.kind() == ErrorKind::Interrupted => {}
                Err(error) => return Err(error),
            }
        }
        Ok(())
    }

    fn end_batch(&mut self) {
        if !self.batch.is_empty() {
            self.pieces.push_back(self.batch.split().freeze());
        }
    }

    fn drop_sent(&mut self, now: Time, mut bytes: usize) {
        self.progress_at = now;
        self.unsent_bytes -= bytes;
        while let Some(piece) = self.pieces.pop_front_if(|piece| piece.len() <= bytes) {
            bytes -= piece.len();
        }
        match self.pieces.front_mut() {
            Some(piece) => piece.advance(bytes),
            None => {
                assert_eq!((bytes, self.unsent_bytes), (0, 0), "the count of unsent bytes is wrong");
                self.pieces.shrink_to(PIECES_PER_WRITE);
            }
        }
    }
}
