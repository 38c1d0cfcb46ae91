//! The stored formats of samples that are cut out of a file.

use serde::{Deserialize, Serialize};

/// How rows, and the entries of a tar shard, become samples' bytes. A manifest holds the hashes of those bytes, so it
/// names its encoding, and its files are staged in that one for as long as its job runs.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Encoding {
    /// The encoding of 0.1.0. Rows lack the columns in their folders' names, UUIDs are bytes, `bool8` is an
    /// integer, and some times lose their zone. Every entry of a shard is data.
    V1,
    /// Rows are pyarrow's, and entries are WebDataset's.
    #[default]
    V2,
}
