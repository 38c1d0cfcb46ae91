//! The buffer between the cipher and a socket.
//!
//! A link holds one only while bytes pass through it. In between it belongs to the thread, so it stays in that core's
//! cache, and thousands of idle links need no memory.

use std::{
    cell::Cell,
    io::{self, ErrorKind, Write},
    mem,
    ops::Range,
};

pub const BUFFER_BYTES: usize = 256 << 10;

thread_local! {
    static SPARE: Cell<Option<Vec<u8>>> = const { Cell::new(None) };
}

#[derive(Default)]
pub struct Ciphertext {
    buffer: Vec<u8>,
    waiting: Range<usize>,
}

impl From<Vec<u8>> for Ciphertext {
    fn from(buffer: Vec<u8>) -> Self {
        Self { waiting: 0..buffer.len(), buffer }
    }
}

impl Ciphertext {
    pub fn waiting(&mut self) -> &mut [u8] {
        &mut self.buffer[self.waiting.clone()]
    }

    pub fn consume(&mut self, bytes: usize) {
        self.waiting.start += bytes;
    }

    /// The free space behind the waiting bytes, which is at least `least_bytes` long.
    pub fn room(&mut self, least_bytes: usize) -> &mut [u8] {
        if self.buffer.len() < BUFFER_BYTES {
            let mut whole = SPARE.take().unwrap_or_else(|| vec![0; BUFFER_BYTES]);
            whole[..self.waiting.len()].copy_from_slice(&self.buffer[self.waiting.clone()]);
            *self = Self { buffer: whole, waiting: 0..self.waiting.len() };
        } else if self.waiting.is_empty() || BUFFER_BYTES - self.waiting.end < least_bytes {
            self.buffer.copy_within(self.waiting.clone(), 0);
            self.waiting = 0..self.waiting.len();
        }
        &mut self.buffer[self.waiting.end..]
    }

    /// Counts bytes that were put at the start of [`Self::room`].
    pub fn fill(&mut self, bytes: usize) {
        self.waiting.end += bytes;
    }

    /// Hands the buffer to the thread, and keeps a copy of the waiting bytes. For when those are few.
    pub fn shrink(&mut self) {
        if self.buffer.len() == BUFFER_BYTES {
            let rest = Self::from(self.waiting().to_vec());
            SPARE.set(Some(mem::replace(self, rest).buffer));
        }
    }

    pub fn write_to(&mut self, socket: &mut impl Write) -> io::Result<()> {
        while !self.waiting.is_empty() {
            match socket.write(self.waiting())? {
                0 => return Err(ErrorKind::WriteZero.into()),
                bytes => self.consume(bytes),
            }
        }
        self.shrink();
        Ok(())
    }
}
