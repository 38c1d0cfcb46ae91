//! Reading, writing and hashing a sample through its extents in the data file.

use std::{io, ops::Range};

use crate::{
    disk::{Disk, File},
    space::total_len,
};

/// The most of a sample that a check or a move has in memory.
pub(crate) const CHUNK_BYTES: u64 = 256 << 10;

/// Where `len` bytes from `offset` of a sample lie: each piece's offset in the file and range in the buffer.
pub(crate) fn pieces(
    extents: &[(u64, u64)],
    offset: u64,
    len: usize,
) -> impl Iterator<Item = (u64, Range<usize>)> {
    let (mut skip, mut done) = (offset, 0);
    extents.iter().filter_map(move |&(start, extent_len)| {
        let skipped = skip.min(extent_len);
        let taken = (extent_len - skipped).min((len - done) as u64) as usize;
        skip -= skipped;
        done += taken;
        (taken > 0).then_some((start + skipped, done - taken..done))
    })
}

pub(crate) fn check_range(extents: &[(u64, u64)], offset: u64, len: usize) -> io::Result<()> {
    if offset.saturating_add(len as u64) > total_len(extents) {
        return Err(io::Error::new(io::ErrorKind::InvalidInput, "the range goes beyond the sample's end"));
    }
    Ok(())
}

pub(crate) fn read(disk: &dyn Disk, extents: &[(u64, u64)], offset: u64, into: &mut [u8]) -> io::Result<()> {
    check_range(extents, offset, into.len())?;
    pieces(extents, offset, into.len())
        .try_for_each(|(at, range)| disk.read_at(File::Data, at, &mut into[range]))
}

pub(crate) fn write(disk: &dyn Disk, extents: &[(u64, u64)], offset: u64, bytes: &[u8]) -> io::Result<()> {
    check_range(extents, offset, bytes.len())?;
    pieces(extents, offset, bytes.len())
        .try_for_each(|(at, range)| disk.write_at(File::Data, at, &bytes[range]))
}

/// Bytes beyond the file's end do not have the hash. `chunk` is working memory.
pub(crate) fn has_hash(
    disk: &dyn Disk,
    extents: &[(u64, u64)],
    hash: &[u8; 32],
    chunk: &mut Vec<u8>,
) -> io::Result<bool> {
    let (size, mut hasher) = (total_len(extents), blake3::Hasher::new());
    while hasher.count() < size {
        let len = (size - hasher.count()).min(CHUNK_BYTES) as usize;
        chunk.resize(len.max(chunk.len()), 0);
        match read(disk, extents, hasher.count(), &mut chunk[..len]) {
            Err(error) if error.kind() == io::ErrorKind::UnexpectedEof => return Ok(false),
            outcome => outcome?,
        }
        hasher.update(&chunk[..len]);
    }
    Ok(hasher.finalize() == *hash)
}
