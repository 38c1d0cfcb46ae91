//! The lease file, by which a trainer learns without a round trip whether it may still read its slice.

use reshuffle_wire::local::{Lease, NO_LEASE};

use crate::worker::{
    config::WriteLease,
    tasks::{DiskPool, Task},
};

pub struct LeaseFile {
    write: WriteLease,
    content: Content,
}

#[derive(PartialEq)]
enum Content {
    Says(Lease),
    BeingWritten,
}

impl LeaseFile {
    /// The file must say [`NO_LEASE`].
    pub fn new(write: WriteLease) -> Self {
        Self { write, content: Content::Says(NO_LEASE) }
    }

    pub fn says(&self, lease: Lease) -> bool {
        self.content == Content::Says(lease)
    }

    /// Call it at every poll: nothing happens while an earlier write is under way.
    pub fn set(&mut self, lease: Lease, pool: &mut dyn DiskPool) {
        if matches!(self.content, Content::Says(other) if other != lease) {
            self.content = Content::BeingWritten;
            pool.submit(Task::WriteLease(self.write.clone(), lease));
        }
    }

    pub fn finish_write(&mut self, lease: Lease) {
        self.content = Content::Says(lease);
    }
}
