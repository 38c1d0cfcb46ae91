//! Cuts what arrives on a stream into messages.

use std::io::{self, ErrorKind};

use bytes::Buf;
use reshuffle_wire::{
    message::{LENGTH_BYTES, body_length},
    pool::{Buffer, Pool},
};

use crate::stream::{Stream, is_not_ready};

const SCRATCH_BYTES: usize = 64 << 10;
/// Longer messages are read straight into their own buffers, and shorter ones many at a time.
const SHORT_BYTES: usize = 4096;
/// A window's worth of messages comes back whenever a stream pauses, and any that were freed would be faulted in anew.
const IDLE_BUFFER_BYTES: usize = 64 << 20;

/// The memory that one thread reads all links with.
pub struct Buffers {
    scratch: Vec<u8>,
    pool: Pool,
}

impl Default for Buffers {
    fn default() -> Self {
        Self::sharing(Pool::keeping(IDLE_BUFFER_BYTES))
    }
}

impl Buffers {
    pub fn sharing(pool: Pool) -> Self {
        Self { scratch: vec![0; SCRATCH_BYTES], pool }
    }

    pub fn pool(&self) -> Pool {
        self.pool.clone()
    }
}

#[derive(Default)]
pub struct Incoming {
    prefix: [u8; LENGTH_BYTES],
    /// Set aside once the prefix is whole.
    body: Option<Vec<u8>>,
    /// How much has arrived of the body, or of the prefix while there is no body.
    filled: usize,
    /// The last message was long, so the next probably is, and is better kept out of the scratch buffer.
    expects_long: bool,
    /// As last given to [`Stream::wake_after`].
    awaited_bytes: usize,
}

impl Incoming {
    /// The memory set aside for a message that has begun to arrive.
    pub fn unfinished_bytes(&self) -> usize {
        self.body.as_ref().map_or(0, Vec::len)
    }

    /// How much of that message has come.
    pub fn arrived_bytes(&self) -> usize {
        self.body.as_ref().map_or(0, |_| self.filled)
    }

    /// Reads about `budget` bytes, and returns whether there may be more. Messages that came before an
    /// error are still added.
    pub fn read(
        &mut self,
        stream: &dyn Stream,
        mut budget: usize,
        buffers: &mut Buffers,
        messages: &mut Vec<Buffer>,
    ) -> io::Result<bool> {
        // Go past the budget to finish a long message, or a busy node would hold one for each of its links.
        while budget > 0 || self.is_long() {
            match self.read_once(stream, buffers, messages) {
                Ok(0) => return Err(ErrorKind::UnexpectedEof.into()),
                Ok(bytes) => budget = budget.saturating_sub(bytes),
                Err(error) if is_not_ready(&error) => {
                    // What came just before the mark was lowered may raise no event, so look once more.
                    if !self.await_rest(stream)? {
                        return Ok(false);
                    }
                }
                Err(error) if error.kind() == ErrorKind::Interrupted => break,
                Err(error) => return Err(error),
            }
        }
        Ok(true)
    }

    fn is_long(&self) -> bool {
        self.unfinished_bytes() > SHORT_BYTES
    }

    /// Asks not to be woken until the rest of a long message has come, since waking for each packet costs
    /// both ends more than copying it. Returns whether fewer bytes are awaited than before.
    fn await_rest(&mut self, stream: &dyn Stream) -> io::Result<bool> {
        let lacking = Some(self.gap().len()).filter(|&bytes| bytes > SCRATCH_BYTES).unwrap_or(0);
        let before = std::mem::replace(&mut self.awaited_bytes, lacking);
        if lacking != before {
            stream.wake_after(lacking)?;
        }
        Ok(lacking < before)
    }

    /// Makes one read, and returns how many bytes it brought.
    fn read_once(
        &mut self,
        stream: &dyn Stream,
        Buffers { scratch, pool }: &mut Buffers,
        messages: &mut Vec<Buffer>,
    ) -> io::Result<usize> {
        if self.is_long() {
            let bytes = stream.receive(self.gap())?;
            if let Some(message) = self.advance(bytes, pool)? {
                self.expects_long = message.len() > SCRATCH_BYTES;
                messages.push(message);
            }
            return Ok(bytes);
        }
        let limit = if self.expects_long { SHORT_BYTES } else { SCRATCH_BYTES };
        let bytes = stream.receive(&mut scratch[..limit])?;
        self.expects_long = false;
        let mut fresh = &scratch[..bytes];
        while !fresh.is_empty() {
            let gap = self.gap();
            let taken = gap.len().min(fresh.len());
            fresh.copy_to_slice(&mut gap[..taken]);
            messages.extend(self.advance(taken, pool)?);
        }
        Ok(bytes)
    }

    /// Where the next bytes belong.
    fn gap(&mut self) -> &mut [u8] {
        &mut self.body.as_deref_mut().unwrap_or(&mut self.prefix)[self.filled..]
    }

    /// Counts bytes that were put in the gap, and returns the message if they complete it.
    fn advance(&mut self, bytes: usize, pool: &Pool) -> io::Result<Option<Buffer>> {
        self.filled += bytes;
        if self.body.is_none() && self.filled == LENGTH_BYTES {
            let length = body_length(self.prefix).map_err(io::Error::other)?;
            (self.body, self.filled) = (Some(pool.take(length)), 0);
        }
        let Some(body) = self.body.take_if(|body| body.len() == self.filled) else { return Ok(None) };
        self.filled = 0;
        Ok(Some(pool.lend(body)))
    }
}
