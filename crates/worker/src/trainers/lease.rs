//! The lease file, by which a trainer learns without a round trip whether it may still read its slice.

use std::time::Duration;

use reshuffle_node::{Time, machine::ms};
use reshuffle_wire::local::{Lease, LeaseNote};

use crate::{
    config::WriteLease,
    tasks::{DiskPool, Task},
};

const TRY_AGAIN_AFTER: Duration = ms(1000);

pub struct LeaseFile {
    write: WriteLease,
    says: LeaseNote,
    is_being_written: bool,
    /// Present while it says what it should not, since a write has failed.
    try_again_at: Option<Time>,
}

impl LeaseFile {
    /// The file must name no lease.
    pub fn new(write: WriteLease) -> Self {
        Self { write, says: LeaseNote::default(), is_being_written: false, try_again_at: None }
    }

    pub fn says(&self, lease: Lease) -> bool {
        !self.is_being_written && self.says.lease == lease
    }

    /// Whether a write is under way, or has failed and is still needed.
    pub fn is_behind(&self) -> bool {
        self.is_being_written || self.try_again_at.is_some()
    }

    /// Call it at every poll: nothing happens while an earlier write is under way.
    pub fn set(&mut self, now: Time, note: LeaseNote, pool: &mut dyn DiskPool) {
        if !self.is_being_written && self.says == note {
            self.try_again_at = None;
        } else if !self.is_being_written && self.try_again_at.is_none_or(|at| now >= at) {
            self.is_being_written = true;
            pool.submit(Task::WriteLease(self.write.clone(), note));
        }
    }

    pub fn finish_write(&mut self, now: Time, written: Option<LeaseNote>) {
        self.try_again_at = written.is_none().then_some(now + TRY_AGAIN_AFTER);
        self.is_being_written = false;
        if let Some(note) = written {
            self.says = note;
        }
    }

    /// Trainers could read on in a slice that they have given up, so the next epoch waits.
    pub fn problem(&self) -> Option<String> {
        self.try_again_at.map(|_| "cannot write its lease file; check the disk".into())
    }
}
