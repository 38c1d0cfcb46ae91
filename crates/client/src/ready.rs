//! Samples that can be read without asking the worker, and so can be read and hashed together.

use std::{fs::File, io, mem::MaybeUninit};

use reshuffle_list::ListEntry;

use crate::page_cache;

/// A sample of which the worker has listed a durable copy.
#[derive(Debug)]
pub struct ReadySample<'a> {
    position: usize,
    entry: ListEntry<'a>,
    /// The sum of the entry's extents.
    size: usize,
}

impl<'a> ReadySample<'a> {
    pub(crate) fn new(position: usize, entry: ListEntry<'a>) -> Option<Self> {
        let size = total_bytes(&entry.extents).filter(|_| entry.is_readable)?;
        Some(Self { position, entry, size })
    }

    pub fn position(&self) -> usize {
        self.position
    }

    pub fn key(&self) -> &'a [u8] {
        self.entry.key
    }

    /// The sample's length as it is stored.
    pub fn size(&self) -> usize {
        self.size
    }

    /// Whether the list says that the sample has the same length after decompression, as an uncompressed one does.
    pub fn is_plain(&self) -> bool {
        self.entry.original_size == Some(self.size as u64)
    }

    pub(crate) fn hash(&self) -> &[u8; 32] {
        self.entry.hash
    }

    /// The larger of its stored and its decompressed length.
    pub(crate) fn bytes_in_memory(&self) -> usize {
        self.size.max(self.entry.original_size.unwrap_or(0) as usize)
    }

    pub(crate) fn extents(&self) -> &[Extent] {
        &self.entry.extents
    }
}

/// (offset, length) in the data file.
pub(crate) type Extent = (u64, u64);

pub(crate) fn total_bytes(extents: &[Extent]) -> Option<usize> {
    let total = extents.iter().try_fold(0_u64, |total, &(_, length)| total.checked_add(length))?;
    isize::try_from(total).ok().map(isize::cast_unsigned)
}

/// The buffer need not be zeroed, which would be one more pass over it. `on_wait` is called before a read
/// that has to wait for the disk.
pub(crate) fn read_extents<'b>(
    file: &File,
    extents: &[Extent],
    buffer: &'b mut [MaybeUninit<u8>],
    on_wait: Option<&dyn Fn()>,
) -> io::Result<&'b [u8]> {
    if total_bytes(extents) != Some(buffer.len()) {
        return Err(io::Error::other("the sample has another size than the buffer"));
    }
    let mut filled = 0;
    for &(offset, length) in extents {
        let (start, end) = (filled, filled + length as usize);
        while filled < end {
            let at = offset + (filled - start) as u64;
            match page_cache::read(file, &mut buffer[filled..end], at, on_wait)? {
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
