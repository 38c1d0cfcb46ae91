//! Reading pieces of any length and at any offset from the device, many at once.

use std::{fs::File, io, mem::MaybeUninit, ops::Range, os::unix::fs::FileExt};

use crate::{BLOCK_BYTES, HugePages, aio::Context};

const SLOTS: usize = 64;
/// Two such requests fit in the memory, wherever in a block they begin.
const MOST_REQUEST_BYTES: usize = (1 << 20) - BLOCK_BYTES as usize;

/// What a buffer is made of, which need not be initialised.
pub trait Byte: Sized {
    fn copy(from: &[u8], to: &mut [Self]);
}

impl Byte for u8 {
    fn copy(from: &[u8], to: &mut [Self]) {
        to.copy_from_slice(from);
    }
}

impl Byte for MaybeUninit<u8> {
    fn copy(from: &[u8], to: &mut [Self]) {
        to.write_copy_of_slice(from);
    }
}

/// The device fills whole blocks of aligned memory, from which the wanted bytes are copied. It takes 2 MiB.
#[derive(Debug)]
pub struct Reader {
    /// Made when several requests are first at hand, since it delays its process's exit. Absent within if the kernel refuses.
    context: Option<Option<Context>>,
    memory: HugePages,
}

/// One request to the device.
struct Request<'a, B> {
    /// The request's first block's offset in the file, and its blocks' place in the memory.
    offset: u64,
    blocks: Range<usize>,
    /// Where the wanted bytes begin in those blocks.
    skipped: usize,
    into: &'a mut [B],
}

impl Default for Reader {
    fn default() -> Self {
        Self { context: None, memory: HugePages::new(1) }
    }
}

impl Reader {
    /// For a process that writes to the file too. Even a lone read is then asynchronous, so that it holds up no write.
    pub fn beside_writes() -> Self {
        Self { context: Some(Context::new(SLOTS)), ..Self::default() }
    }

    /// Fills each buffer from its offset in a file that was [opened](crate::open) for this. After a failure any may be
    /// unfilled, and no request is under way.
    pub fn read<'a, B: Byte + 'a>(
        &mut self,
        file: &File,
        pieces: impl IntoIterator<Item = (u64, &'a mut [B])>,
    ) -> io::Result<()> {
        let (mut requests, mut taken) = (Vec::new(), 0);
        for (mut offset, buffer) in pieces {
            for into in buffer.chunks_mut(MOST_REQUEST_BYTES) {
                let (skipped, wanted_bytes) = ((offset % BLOCK_BYTES) as usize, into.len());
                let len = (skipped + wanted_bytes).next_multiple_of(BLOCK_BYTES as usize);
                if taken + len > self.memory.len() || requests.len() == SLOTS {
                    self.carry_out(file, &mut requests)?;
                    (requests, taken) = (Vec::new(), 0);
                }
                requests.push(Request {
                    offset: offset - skipped as u64,
                    blocks: taken..taken + len,
                    skipped,
                    into,
                });
                (offset, taken) = (offset + wanted_bytes as u64, taken + len);
            }
        }
        self.carry_out(file, &mut requests)
    }

    fn carry_out<B: Byte>(&mut self, file: &File, requests: &mut [Request<B>]) -> io::Result<()> {
        if requests.len() > 1 {
            self.context.get_or_insert_with(|| Context::new(SLOTS));
        }
        let memory = &mut self.memory;
        let Some(Some(context)) = &mut self.context else {
            return requests.iter_mut().try_for_each(|request| {
                let read = file.read_at(&mut memory[request.blocks.clone()], request.offset);
                request.finish(read, memory)
            });
        };
        // SAFETY: a request's blocks are not touched again until it has ended, which is awaited below.
        let begun = unsafe {
            context.begin_reads(file, memory, requests.iter().map(|it| (it.offset, it.blocks.clone())))
        };
        let mut outcome =
            if begun == requests.len() { Ok(()) } else { Err(io::Error::other("a read was refused")) };
        for _ in 0..begun {
            let (slot, read) = context.wait();
            outcome = outcome.and(requests[slot].finish(read, memory));
        }
        outcome
    }
}

impl<B: Byte> Request<'_, B> {
    /// The file may end within the last block, but not before the last wanted byte.
    fn finish(&mut self, read: io::Result<usize>, memory: &[u8]) -> io::Result<()> {
        let filled = &memory[self.blocks.start..][..read?];
        let wanted = filled.get(self.skipped..self.skipped + self.into.len());
        wanted.map(|bytes| B::copy(bytes, self.into)).ok_or(io::ErrorKind::UnexpectedEof.into())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn pieces_of_any_shape_are_read_exactly_and_the_end_of_the_file_is_an_error() {
        let (file, bytes) = (
            tempfile::NamedTempFile::new().unwrap(),
            Vec::from_iter((0..6_000_001).map(|at| (at % 251) as u8)),
        );
        std::fs::write(&file, &bytes).unwrap();
        let direct = crate::open(file.path(), false).unwrap().unwrap_or_else(|| file.reopen().unwrap());
        let many = (0..2 * SLOTS).map(|number| (number * 40_001, 700));
        let shapes = Vec::from_iter(
            [(4095, 5_000_000), (0, 4096), (5_900_000, 100_001), (9, 0)].into_iter().chain(many),
        );
        for mut reader in [Reader::default(), Reader { context: Some(None), ..Reader::default() }] {
            let mut found = Vec::from_iter(shapes.iter().map(|&(_, len)| vec![0_u8; len]));
            let pieces =
                shapes.iter().zip(&mut found).map(|(&(offset, _), into)| (offset as u64, &mut into[..]));
            reader.read(&direct, pieces).unwrap();
            assert!(
                shapes.iter().zip(&found).all(|(&(offset, len), found)| *found == bytes[offset..][..len])
            );
            let beyond = reader.read(&direct, [(0, &mut [0_u8; 9][..]), (6_000_000, &mut [0; 2][..])]);
            assert_eq!(beyond.unwrap_err().kind(), io::ErrorKind::UnexpectedEof);
        }
    }
}
