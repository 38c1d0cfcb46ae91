//! Reading a file for its samples' sizes and hashes, and logging those. Indexing does that, and so does a sender for others.

mod checkpoint;
mod indexed_file;
mod passes;

pub use checkpoint::Checkpoint;
pub use indexed_file::{ByPath, IndexedFile};
pub use passes::{SMALL_FILE_BYTES, passes};
