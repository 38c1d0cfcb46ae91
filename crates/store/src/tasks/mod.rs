//! All of a store's work on the disk. Each task owns what it needs, so any thread may `run` it, which blocks.

mod read;
mod resize;
mod write;

pub use self::{
    read::{CheckTask, Checked, ListTask, Listed, ReadTask},
    resize::{GrowTask, Grown, ShrinkTask, Shrunk},
    write::{SyncTask, Synced, WriteTask, Written},
};
pub(crate) use self::{resize::Move, write::Chunk};
