//! All of a store's work on the disk. Each task owns what it needs, so any thread may `run` it, which blocks.

mod read;
mod resize;
mod write;

pub(crate) use self::{
    read::Finding,
    resize::Move,
    write::{Chunk, ZEROS},
};
pub use self::{
    read::{CheckTask, Checked, DescribeTask, Described, LabelTask, ReadTask, Source},
    resize::{GrowTask, Grown, ShrinkTask, Shrunk},
    write::{SyncTask, Synced, WriteTask, Written},
};
