//! All of a store's work on the disk. Each task owns what it needs, so any thread may `run` it, which blocks.

mod neighbours;
mod read;
mod resize;
mod write;

pub use self::{
    neighbours::Neighbours,
    read::{CheckTask, Checked, DescribeTask, Described, LabelTask, ReadTask, Source},
    resize::{GrowTask, Grown, ShrinkTask, Shrunk},
    write::{SyncTask, Synced, WriteTask, Written},
};
pub(crate) use self::{
    read::Finding,
    resize::Move,
    write::{Chunk, ZEROS},
};
