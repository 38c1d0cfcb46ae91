//! Storage that can list files and read ranges of them. Samples, shards and manifests are built on top.

mod file_times;
mod folder;
mod interface;
mod objects;
mod pending;
mod renamed;

pub use interface::{Companion, File, FileTime, Patience, RemoteSource, Source, Stamp};
pub use objects::{
    Content, LoneObject, StorePace, StoreRequest, abandon_store_reads, awaited_request, pace_downloads,
    stop_pacing_downloads, store_bytes, store_pace, store_requests,
};
pub use pending::PendingRead;
pub use renamed::Renamed;

use crate::{CorpusError, Location, Sources, Synthetic};

/// A source of files, a generator of samples, or several of those.
pub enum Storage<'a> {
    Files(Box<dyn Source>),
    Synthetic(&'a Synthetic),
    Mixture(&'a Sources),
}

pub fn connect(location: &Location, patience: Patience) -> Result<Storage<'_>, CorpusError> {
    Ok(match location {
        Location::Folder(path) => Storage::Files(Box::new(folder::Folder::new(path)?)),
        Location::Objects(url) => Storage::Files(Box::new(objects::Objects::new(url, patience)?)),
        Location::Synthetic(synthetic) => Storage::Synthetic(synthetic),
        Location::Mixture(sources) => Storage::Mixture(sources),
    })
}

/// For a corpus that is not there now, and is known to have had this file.
pub fn missing_folder(path: &std::path::Path, file: &[u8]) -> Storage<'static> {
    Storage::Files(Box::new(folder::Folder::missing(path, file)))
}
