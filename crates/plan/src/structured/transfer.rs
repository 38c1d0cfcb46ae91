//! What the searches for cliques and cycles work on.

use crate::{NarrowId, WorkerIx};

/// A sample on its way to one more worker.
#[derive(Clone, Copy)]
pub(super) struct Transfer {
    pub sample: NarrowId,
    pub to: WorkerIx,
}

/// Drops the transfers whose position is marked in `taken`.
pub(super) fn remove_taken(transfers: &mut Vec<Transfer>, taken: &[bool]) {
    let mut taken = taken.iter();
    transfers.retain(|_| taken.next() == Some(&false));
}
