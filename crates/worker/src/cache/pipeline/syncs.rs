//! When to sync, and what waits for a sync. Side information is *spent* after its last use. It is kept until what
//! it yielded is durable, so that after a crash the same blocks could be decoded again; unless its room is needed
//! sooner, in which case a crash costs the plain sends of what it yielded.

use std::{io, mem, time::Duration};

use reshuffle_node::{Time, machine::ms};
use reshuffle_plan::RecordId;
use reshuffle_store::tasks::{SyncTask, Synced};

use crate::cache::Policy;

/// Bounds what a crash costs. A sync cuts short every run that is being written, so they are kept few.
const SYNC_WITHIN: Duration = ms(8000);
/// A whole slice may be spent at once, and freeing that must not hold up the loop.
const FREED_A_TURN: usize = 32 << 10;

#[derive(Default)]
pub struct Syncs {
    due_at: Option<Time>,
    /// What the next sync will cover, and what the running one does.
    written: Covered,
    syncing: Covered,
    /// Spent samples that wait only for their turn.
    to_free: Vec<RecordId>,
    /// So many blocks have had all the effect that they will have, and it is durable.
    pub durable_blocks: u64,
}

#[derive(Default)]
struct Covered {
    blocks: u64,
    spent: Vec<RecordId>,
}

impl Syncs {
    pub fn written_blocks(&self) -> u64 {
        self.written.blocks
    }

    /// Whether a sync would free any room.
    pub fn holds_back_room(&self) -> bool {
        !self.written.spent.is_empty() || !self.syncing.spent.is_empty()
    }

    /// Frees the spent samples without waiting. A crash before the next sync costs the plain sends of what they yielded.
    pub fn free_early(&mut self, policy: &mut Policy) {
        self.to_free.append(&mut self.written.spent);
        self.to_free.append(&mut self.syncing.spent);
        self.free_more(policy);
    }

    pub fn has_more_to_free(&self) -> bool {
        !self.to_free.is_empty()
    }

    pub fn free_more(&mut self, policy: &mut Policy) {
        policy.free(self.to_free.split_off(self.to_free.len().saturating_sub(FREED_A_TURN)));
        self.to_free.shrink_to_fit();
    }

    /// A new plan frees all that it has no use for.
    pub fn begin_plan(&mut self) {
        self.to_free = Vec::new();
    }

    /// Has no effect if all that is written is durable.
    pub fn sync_soon(&mut self) {
        self.due_at = Some(Time::ZERO);
    }

    /// Call it whenever no write is under way: all that has been placed, out of so many blocks, is written.
    pub fn note_all_written(&mut self, now: Time, blocks: u64, policy: &mut Policy) {
        self.written.blocks = blocks;
        self.written.spent.extend(policy.plan.take_newly_spent());
        if !policy.store.has_unsynced() {
            (self.due_at, self.durable_blocks) = (None, blocks);
            self.to_free.extend(mem::take(&mut self.written.spent));
            self.free_more(policy);
        } else if policy.plan.is_complete() {
            self.sync_soon();
        } else {
            self.due_at.get_or_insert(now + SYNC_WITHIN);
        }
    }

    pub fn begin_if_due(&mut self, now: Time, policy: &mut Policy) -> Option<SyncTask> {
        if policy.store.is_syncing() || !policy.store.has_unsynced() {
            return None;
        }
        self.due_at.take_if(|at| now >= *at)?;
        self.syncing = Covered { blocks: self.written.blocks, spent: mem::take(&mut self.written.spent) };
        tracing::debug!(to_free = self.syncing.spent.len(), "syncing");
        Some(policy.store.begin_sync())
    }

    pub fn finish(&mut self, synced: Synced, policy: &mut Policy) -> io::Result<()> {
        let outcome = policy.store.finish_sync(synced).inspect_err(|error| policy.lose(&error.lost));
        self.durable_blocks = self.durable_blocks.max(self.syncing.blocks);
        self.to_free.extend(mem::take(&mut self.syncing.spent));
        self.free_more(policy);
        outcome.map_err(|error| error.source)
    }
}
