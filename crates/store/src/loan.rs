//! Lending a full file system some room for a moment.
//!
//! XFS makes no new name, even for a socket, unless it can set aside some dozens of blocks. It does not keep them.

use std::io;

use crate::{
    disk::{DEVICE_BLOCK_BYTES, Disk, File},
    index_file,
};

const LOAN_BYTES: u64 = 1 << 20;

/// Calls `borrow` while the end of the data file is in memory. The store must not be open. Samples that a crash or a
/// neighbour keeps from coming back are fetched again, as after any damage.
pub fn with_lent_room<T>(disk: &dyn Disk, borrow: impl FnOnce() -> T) -> io::Result<T> {
    let len = disk.len(File::Data)?;
    let cut = len.saturating_sub(LOAN_BYTES).next_multiple_of(DEVICE_BLOCK_BYTES);
    let mut tail = vec![0; (len - cut) as usize];
    disk.read_at(File::Data, cut, &mut tail)?;
    // No later erasure could reach the blocks that are given back.
    if index_file::zero(disk, File::Data, [(cut, len - cut)].into_iter()).is_ok() {
        _ = disk.sync(File::Data);
    }
    let outcome = disk.set_len(File::Data, cut).map(|()| borrow());
    let block = DEVICE_BLOCK_BYTES as usize;
    _ = (cut..)
        .step_by(block)
        .zip(tail.chunks(block))
        .try_for_each(|(at, it)| disk.write_at(File::Data, at, it));
    outcome
}
