//! Writing many pieces by one system call.

use std::{
    fs::File,
    io::{self, IoSlice},
    os::fd::AsRawFd,
};

use super::interface::DEVICE_BLOCK_BYTES;

/// `IOV_MAX` of Linux and macOS.
const MOST_PIECES: usize = 1024;
/// A call takes no further piece once it has so much. The kernel caches what one call writes in folios of up to that call's
/// length, and later counts a whole folio as dirty for any change to it.
const FULL_BYTES: usize = 64 << 10;

/// Writes the pieces end to end. If that takes several calls, each but the last ends with a page where it can.
pub fn write_at(file: &File, mut offset: u64, pieces: &[&[u8]]) -> io::Result<()> {
    let mut slices = Vec::from_iter(pieces.iter().filter(|it| !it.is_empty()).map(|it| IoSlice::new(it)));
    let mut rest = &mut slices[..];
    while !rest.is_empty() {
        let mut bytes = 0;
        let fits = |piece: &&IoSlice| {
            bytes += piece.len();
            bytes - piece.len() < FULL_BYTES
        };
        let count = rest.iter().take(MOST_PIECES).take_while(fits).count();
        // The last piece may be padding, which is not worth a call.
        let written = if count + 1 < rest.len() || rest.len() > MOST_PIECES {
            write_once(file, offset, &whole_pages(offset, &rest[..count]))?
        } else {
            write_once(file, offset, rest)?
        };
        offset += written as u64;
        IoSlice::advance_slices(&mut rest, written);
    }
    Ok(())
}

/// The pieces up to the last end of a page that they reach, or all if they reach none.
fn whole_pages<'a>(offset: u64, pieces: &'a [IoSlice]) -> Vec<IoSlice<'a>> {
    let bytes: usize = pieces.iter().map(|piece| piece.len()).sum();
    let excess = ((offset + bytes as u64) % DEVICE_BLOCK_BYTES) as usize;
    let mut left = if excess < bytes { bytes - excess } else { bytes };
    let cut = |piece: &'a IoSlice| {
        let len = piece.len().min(left);
        left -= len;
        (len > 0).then(|| IoSlice::new(&piece[..len]))
    };
    pieces.iter().map_while(cut).collect()
}

fn write_once(file: &File, offset: u64, pieces: &[IoSlice]) -> io::Result<usize> {
    // SAFETY: the descriptor is open, and an `IoSlice` is laid out as an `iovec` whose bytes outlive the call.
    let written =
        unsafe { libc::pwritev(file.as_raw_fd(), pieces.as_ptr().cast(), pieces.len() as _, offset as _) };
    match written {
        0 => Err(io::ErrorKind::WriteZero.into()),
        1.. => Ok(written as usize),
        _ => Some(io::Error::last_os_error())
            .filter(|error| error.kind() != io::ErrorKind::Interrupted)
            .map_or(Ok(0), Err),
    }
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::FileExt;

    use super::*;

    #[test]
    fn more_pieces_than_one_call_takes_arrive_whole() {
        for piece_bytes in [1, 3, 500] {
            let bytes = Vec::from_iter((0..3000 * piece_bytes).map(|at| (at % 251) as u8));
            let (file, mut found) = (tempfile::tempfile().unwrap(), vec![0; bytes.len()]);
            write_at(&file, 77, &Vec::from_iter(bytes.chunks(piece_bytes))).unwrap();
            file.read_exact_at(&mut found, 77).unwrap();
            assert!(found == bytes && file.metadata().unwrap().len() == 77 + bytes.len() as u64);
        }
    }
}
