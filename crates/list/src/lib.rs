//! The list of a slice: each sample's key, hash, size and place in the data file, once for the whole machine.
//!
//! A worker writes a [`List`] into a file in memory (a memfd), and passes a read-only descriptor of it to each trainer
//! process, which maps it as a [`MappedList`]. The file takes no disk, has no name and outlives the worker. It is sealed
//! against shrinking, so nothing can make a mapped page vanish under a trainer.
//!
//! | part | holds |
//! |---|---|
//! | 8 bytes for each position | a pointer to its record, or zero if it has none yet |
//! | the rest | records, which are appended and never changed |
//!
//! A pointer is set atomically, after its record is written. So readers take no lock, and see a whole entry or none.

mod entry;
mod mapped;
mod pointer;
mod writer;

pub use entry::{Extents, ListEntry, Records};
pub use mapped::MappedList;
pub use pointer::Pointer;
pub use writer::List;
