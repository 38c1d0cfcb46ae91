//! The lease file, by which a trainer learns without a round trip whether it may still read its slice.

use reshuffle_wire::local::{Lease, NO_LEASE};

use crate::worker::{
    config::WriteLease,
    tasks::{DiskPool, Task},
};

pub struct LeaseFile {
    write: WriteLease,
    /// What the file says. Absent while it is being written.
    says: Option<Lease>,
}

impl LeaseFile {
    /// The file must say [`NO_LEASE`].
    pub fn new(write: WriteLease) -> Self {
        Self { write, says: Some(NO_LEASE) }
    }

    pub fn says(&self, lease: Lease) -> bool {
        self.says == Some(lease)
    }

    /// Call it at every poll: nothing happens while an earlier write is under way.
    pub fn set(&mut self, lease: Lease, pool: &mut dyn DiskPool) {
        if self.says.take_if(|says| *says != lease).is_some() {
            pool.submit(Task::WriteLease(self.write.clone(), lease));
        }
    }

    pub fn finish_write(&mut self, lease: Lease) {
        self.says = Some(lease);
    }
}
