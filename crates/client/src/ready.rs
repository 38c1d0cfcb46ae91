//! Samples that can be read without asking the worker, and so can be read and hashed together.

use std::{fs::File, io, mem::MaybeUninit};

use reshuffle_list::ListEntry;

/// A sample of which the worker has listed a durable copy.
#[derive(Debug)]
pub struct ReadySample<'a> {
    entry: ListEntry<'a>,
    /// The sum of the entry's extents.
    size: usize,
}

impl<'a> ReadySample<'a> {
    pub(crate) fn new(entry: ListEntry<'a>) -> Option<Self> {
        let size = total_bytes(&entry.extents).filter(|_| entry.is_readable)?;
        Some(Self { entry, size })
    }

    pub fn key(&self) -> &'a [u8] {
        self.entry.key
    }

    /// Its length as it is stored.
    pub fn size(&self) -> usize {
        self.size
    }

    pub(crate) fn hash(&self) -> &[u8; 32] {
        self.entry.hash
    }

    /// The larger of its stored and its decompressed length.
    pub(crate) fn bytes_in_memory(&self) -> usize {
        self.size.max(self.entry.original_size.unwrap_or(0) as usize)
    }

    /// Fills a buffer of exactly [`Self::size`] with the stored bytes, unverified.
    pub(crate) fn read<'b>(&self, data: &File, buffer: &'b mut [MaybeUninit<u8>]) -> io::Result<&'b [u8]> {
        read_extents(data, &self.entry.extents, buffer)
    }
}

/// (offset, length) in the data file.
pub(crate) type Extent = (u64, u64);

pub(crate) fn total_bytes(extents: &[Extent]) -> Option<usize> {
    let total = extents.iter().try_fold(0_u64, |total, &(_, length)| total.checked_add(length))?;
    isize::try_from(total).ok().map(isize::cast_unsigned)
}

/// The buffer need not be zeroed, which would be one more pass over it.
pub(crate) fn read_extents<'b>(
    file: &File,
    extents: &[Extent],
    buffer: &'b mut [MaybeUninit<u8>],
) -> io::Result<&'b [u8]> {
    if total_bytes(extents) != Some(buffer.len()) {
        return Err(io::Error::other("the sample has another size than the buffer"));
    }
    let mut filled = 0;
    for &(offset, length) in extents {
        let (start, end) = (filled, filled + length as usize);
        while filled < end {
            let at = offset + (filled - start) as u64;
            let read = || rustix::io::pread(file, &mut buffer[filled..end], at).map(|(read, _)| read.len());
            match rustix::io::retry_on_intr(read)? {
                0 => {
                    return Err(io::Error::new(io::ErrorKind::UnexpectedEof, "the file ends before it does"));
                }
                count => filled += count,
            }
        }
    }
    // SAFETY: the extents add up to the buffer's length, and the kernel has written each of them whole.
    Ok(unsafe { buffer.assume_init_ref() })
}
