//! A manifest on its way into the cache. Each has a file of its own, so that machines which share the cache need no lock.

use std::{
    fs,
    os::unix::fs::OpenOptionsExt,
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

use reshuffle_folder::{create_parents, no_follow, refuse_planted};

use crate::{CorpusError, manifest_cache, parallel::unique_number};

const EXTENSION: &str = "download";
/// A download may rightly stand still for as long as a store is down.
const ABANDONED_AFTER: Duration = Duration::from_secs(24 * 3600);

/// It is deleted unless it is finished.
pub struct Download {
    pub file: Arc<fs::File>,
    pub path: PathBuf,
}

impl Download {
    /// Also deletes those that processes left as they died.
    pub fn begin() -> Result<Self, CorpusError> {
        let cache = manifest_cache();
        for entry in fs::read_dir(&cache).into_iter().flatten().flatten() {
            let age = || entry.metadata().ok()?.modified().ok()?.elapsed().ok();
            if entry.path().extension().is_some_and(|it| it == EXTENSION) && age() >= Some(ABANDONED_AFTER) {
                _ = fs::remove_file(entry.path());
            }
        }
        let path = cache.join(format!("{:016x}.{EXTENSION}", unique_number()));
        let create = || no_follow().read(true).write(true).create_new(true).mode(0o600).open(&path);
        let file = create_parents(&path).and_then(|()| create()).map_err(CorpusError::writing(&path))?;
        Ok(Self { file: file.into(), path })
    }

    pub fn finish_as(self, path: &Path) -> Result<(), CorpusError> {
        refuse_planted(path)
            .and_then(|()| self.file.sync_all())
            .and_then(|()| fs::rename(&self.path, path))
            .map_err(CorpusError::writing(path))
    }
}

impl Drop for Download {
    fn drop(&mut self) {
        _ = fs::remove_file(&self.path);
    }
}
