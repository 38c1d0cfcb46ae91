//! Queues the bytes that wait to be written to a stream. The loop may add to them while a thread writes.

use std::{
    collections::VecDeque,
    io::{self, ErrorKind, IoSlice},
    ops::Range,
    sync::{Arc, Mutex},
};

use bytes::{Buf, Bytes, BytesMut};
use reshuffle_node::Time;

use crate::{
    lock,
    stream::{Stream, is_not_ready},
};

/// Pieces up to this long are copied together, which is cheaper than handing the kernel each apart.
const MAX_COPIED_BYTES: usize = 2048;
/// Bounds a buffer of copied pieces, since all of it stays in memory while any part of it waits.
const MAX_BATCH_BYTES: usize = 64 << 10;
const PIECES_PER_WRITE: usize = 64;
/// No further piece is offered to a write that has this much.
const BYTES_PER_WRITE: usize = 256 << 10;
/// A peer that asks and never reads is cut off here. A relay's own queues are shorter.
const MAX_UNSENT_BYTES: usize = 256 << 20;

/// Clones share the queue.
#[derive(Clone, Default)]
pub struct Outgoing(Arc<Mutex<Queue>>);

/// The right to write a link's queue. There is one at a time.
pub struct Writer {
    queue: Arc<Mutex<Queue>>,
    stream: Arc<dyn Stream>,
}

#[derive(Default)]
struct Queue {
    pieces: VecDeque<Bytes>,
    /// Short pieces, copied together. They go after all of `pieces`.
    batch: BytesMut,
    unsent_bytes: usize,
    /// When the stream last took anything, or the queue last stopped being empty.
    progress_at: Time,
    /// A thread has no clock but this.
    pushed_at: Time,
    phase: Phase,
}

#[derive(Clone, Copy, Default, PartialEq)]
enum Phase {
    #[default]
    Idle,
    Writing,
    /// The poll has told of room since the writer's last try began, and will not do so again.
    WritingWithRoom,
    /// The stream is full, so writing is pointless until the poll says otherwise.
    Blocked,
    Abandoned,
}

impl Outgoing {
    pub fn unsent_bytes(&self) -> usize {
        lock(&self.0).unsent_bytes
    }

    pub fn progress_at(&self) -> Time {
        lock(&self.0).progress_at
    }

    /// The memory that the unsent bytes lie in. Pieces that links share have the same addresses.
    pub fn memory_ranges(&self) -> Vec<Range<usize>> {
        let queue = lock(&self.0);
        let pieces = queue.pieces.iter().map(|piece| &piece[..]).chain([&queue.batch[..]]);
        pieces.map(|piece| piece.as_ptr().addr()..piece.as_ptr().addr() + piece.len()).collect()
    }

    /// Adds a message, and returns its length. Fails if too much is unsent.
    pub fn push(&self, now: Time, pieces: impl IntoIterator<Item = Bytes>) -> io::Result<usize> {
        let mut queue = lock(&self.0);
        let bytes_before = queue.unsent_bytes;
        queue.pushed_at = now;
        if bytes_before == 0 {
            queue.progress_at = now;
        }
        pieces.into_iter().for_each(|piece| queue.push(piece));
        if queue.unsent_bytes > MAX_UNSENT_BYTES {
            return Err(io::Error::other("the peer reads nothing"));
        }
        Ok(queue.unsent_bytes - bytes_before)
    }

    /// Notes that the stream may take more. Returns whether it had been full, and so needs a new writer.
    pub fn unblock(&self) -> bool {
        let mut queue = lock(&self.0);
        let before = queue.phase;
        queue.phase = match before {
            Phase::Writing => Phase::WritingWithRoom,
            Phase::Blocked => Phase::Idle,
            other => other,
        };
        before == Phase::Blocked
    }

    /// Frees the unsent bytes at once, even if a thread has yet to come to them.
    pub fn abandon(&self) {
        *lock(&self.0) = Queue { phase: Phase::Abandoned, ..Queue::default() };
    }

    /// Absent while the stream is full, or there is a writer already.
    pub fn writer(&self, stream: &Arc<dyn Stream>) -> Option<Writer> {
        let mut queue = Some(lock(&self.0)).filter(|queue| queue.phase == Phase::Idle)?;
        queue.phase = Phase::Writing;
        Some(Writer { queue: self.0.clone(), stream: stream.clone() })
    }
}

impl Writer {
    /// Writes until the queue is empty or the stream full. Returns itself if it has written `budget` bytes first.
    pub fn write(self, now: Time, mut budget: usize) -> io::Result<Option<Self>> {
        let mut queue = lock(&self.queue);
        while budget > 0 && queue.phase != Phase::Abandoned {
            queue.phase = Phase::Writing;
            let pieces = queue.next_pieces();
            drop(queue);
            let outcome = self.send(&pieces);
            drop(pieces);
            queue = lock(&self.queue);
            match outcome {
                _ if queue.phase == Phase::Abandoned => {}
                Ok(0) if queue.unsent_bytes == 0 => {
                    queue.phase = Phase::Idle;
                    return Ok(None);
                }
                Ok(bytes) => {
                    budget = budget.saturating_sub(bytes);
                    queue.drop_sent(now, bytes);
                }
                Err(error) if is_not_ready(&error) && queue.phase == Phase::Writing => {
                    queue.phase = Phase::Blocked;
                    return Ok(None);
                }
                Err(error) if is_not_ready(&error) || error.kind() == ErrorKind::Interrupted => {}
                Err(error) => {
                    queue.phase = Phase::Idle;
                    return Err(error);
                }
            }
        }
        let goes_on = queue.phase != Phase::Abandoned;
        drop(queue);
        Ok(goes_on.then_some(self))
    }

    /// With no pieces, it sends what TLS still holds.
    fn send(&self, pieces: &[Bytes]) -> io::Result<usize> {
        if pieces.is_empty() {
            return self.stream.send_buffered().map(|()| 0);
        }
        let slices: Vec<_> = pieces.iter().map(|piece| IoSlice::new(piece)).collect();
        Some(self.stream.send(&slices)?).filter(|&bytes| bytes > 0).ok_or(ErrorKind::WriteZero.into())
    }
}

impl Queue {
    fn push(&mut self, piece: Bytes) {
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
    }

    fn next_pieces(&mut self) -> Vec<Bytes> {
        self.end_batch();
        let mut bytes = 0;
        let fits = |piece: &&Bytes| {
            bytes += piece.len();
            bytes - piece.len() < BYTES_PER_WRITE
        };
        self.pieces.iter().take(PIECES_PER_WRITE).take_while(fits).cloned().collect()
    }

    fn end_batch(&mut self) {
        if !self.batch.is_empty() {
            self.pieces.push_back(self.batch.split().freeze());
        }
    }

    fn drop_sent(&mut self, now: Time, mut bytes: usize) {
        self.progress_at = now.max(self.pushed_at);
        self.unsent_bytes -= bytes;
        while let Some(piece) = self.pieces.pop_front_if(|piece| piece.len() <= bytes) {
            bytes -= piece.len();
        }
        match self.pieces.front_mut() {
            Some(piece) => piece.advance(bytes),
            None => {
                assert_eq!(
                    (bytes, self.unsent_bytes),
                    (0, self.batch.len()),
                    "the count of unsent bytes is wrong"
                );
                self.pieces.shrink_to(PIECES_PER_WRITE);
            }
        }
    }
}
