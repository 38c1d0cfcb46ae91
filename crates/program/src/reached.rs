//! How far a pinned job with readers has come on any machines, so that no addition changes an epoch that others have
//! released. It is one number in `MANIFEST.reached-ID`. No other kind of file there is ever replaced.

use std::{thread, time::Duration};

use anyhow::{Context, Result};
use reshuffle_plan::{Epoch, JobSpec};
use reshuffle_wire::record::JobName;

use crate::{
    indexing::is_chosen,
    kept_changes::filed_as,
    pinning::{ManifestPlace, endings_of},
};

/// A read may meet a write.
const READS: usize = 4;
const BETWEEN_READS: Duration = Duration::from_millis(30);

pub struct Reached {
    manifest: ManifestPlace,
    extension: String,
}

impl Reached {
    /// Each name and order has its own.
    pub fn of(manifest: &ManifestPlace, job: Option<&JobName>, spec: &JobSpec) -> Self {
        let name = filed_as(job).map_or("", JobName::as_str);
        let id = blake3::Hasher::new().update(&spec.order_id().0).update(name.as_bytes()).finalize();
        Self { manifest: manifest.clone(), extension: format!("reached-{:.16}", id.to_hex()) }
    }

    /// The note of a master whose `--manifest` is not the record's. [`Self::read`] counts it, since the manifest may have
    /// moved. [`Self::exists`] does not, since the place may be mistyped.
    pub fn away_from_home(&self) -> Self {
        Self { manifest: self.manifest.clone(), extension: format!("{}-away", self.extension) }
    }

    /// Whether a path has no manifest but one that a node has made, and no job's note. So it is where a share is not mounted.
    pub fn is_bare(manifest: &ManifestPlace) -> bool {
        manifest.through_links().iter().all(|place| {
            matches!(place, ManifestPlace::Path(path)
                if endings_of(&path.with_added_extension("reached-")).unwrap_or_default().is_empty() && !is_chosen(path))
        })
    }

    pub fn file(&self) -> ManifestPlace {
        self.manifest.beside(&self.extension)
    }

    /// Whether the job has noted any epoch there, or beside a manifest that was moved there with its files.
    pub fn exists(&self) -> Result<bool> {
        let mut places = self.manifest.through_links().into_iter();
        places.try_fold(false, |found, it| Ok(found || it.read_beside(&self.extension)?.is_some()))
    }

    /// The epoch after the highest that is known to have been released.
    pub fn read(&self) -> Result<Epoch> {
        let (places, away) = (self.manifest.through_links(), self.away_from_home());
        places.iter().try_fold(0, |most, it| Ok(self.read_at(it)?.max(away.read_at(it)?).max(most)))
    }

    fn read_at(&self, manifest: &ManifestPlace) -> Result<Epoch> {
        let read = || {
            let Some(bytes) = manifest.read_beside(&self.extension)? else { return Ok(0) };
            serde_json::from_slice(&bytes).ok().with_context(|| {
                let file = manifest.beside(&self.extension);
                format!("{file} is damaged; write into it the number of the epoch after the job's highest")
            })
        };
        let earlier = (1..READS).find_map(|_| read().inspect_err(|_| thread::sleep(BETWEEN_READS)).ok());
        earlier.map_or_else(read, Ok)
    }

    /// Beside each link on the way too, since it may be pointed at another copy.
    pub fn raise_to(&self, epoch: Epoch) -> Result<()> {
        let raise = |manifest: &ManifestPlace| match self.read_at(manifest)? >= epoch {
            true => Ok(()),
            false => manifest.beside(&self.extension).replace(format!("{epoch}\n").as_bytes()),
        };
        let mut places = self.manifest.through_links();
        let last = places.pop().expect("a manifest has a place");
        places.iter().for_each(|link| _ = raise(link));
        raise(&last)
    }
}
