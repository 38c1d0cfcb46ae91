//! How far a pinned job with readers has come on any machines, so that no addition changes an epoch that others have
//! released. It is one number in `MANIFEST.reached-ID`. No other kind of file there is ever replaced.
//!
//! The note also shows that a place is the job's own, as opposed to a mount point or a mistyped path.

use std::{thread, time::Duration};

use anyhow::{Context, Result};
use reshuffle_plan::{Epoch, JobId, JobSpec};
use reshuffle_wire::record::JobName;

use crate::{kept_changes::filed_as, pinning::ManifestPlace};

/// The start of every note's extension.
const STEM: &str = "reached-";
/// A read may meet a write.
const READS: usize = 4;
const BETWEEN_READS: Duration = Duration::from_millis(30);

#[derive(Clone)]
pub struct Reached {
    manifest: ManifestPlace,
    extension: String,
}

impl Reached {
    /// The job's note. Each name and order has its own.
    pub fn of(manifest: &ManifestPlace, job: Option<&JobName>, spec: &JobSpec) -> Self {
        Self::of_order(manifest, job, spec.order_id())
    }

    pub fn of_order(manifest: &ManifestPlace, job: Option<&JobName>, order: JobId) -> Self {
        let name = filed_as(job).map_or("", JobName::as_str);
        let id = blake3::Hasher::new().update(&order.0).update(name.as_bytes()).finalize();
        Self { manifest: manifest.clone(), extension: format!("{STEM}{:.16}", id.to_hex()) }
    }

    /// The note for a place that is not shown to be the job's. [`Self::read`] counts it, since the place may be right.
    /// [`Self::exists`] does not, since it may be wrong.
    pub fn away_from_home(&self) -> Self {
        Self { manifest: self.manifest.clone(), extension: format!("{}-away", self.extension) }
    }

    pub fn file(&self) -> ManifestPlace {
        self.manifest.beside(&self.extension)
    }

    /// Whether the job has noted any epoch there, or beside a manifest that was moved there with its files.
    pub fn exists(&self) -> Result<bool> {
        let mut places = self.manifest.through_links().into_iter();
        places.try_fold(false, |found, it| Ok(found || it.read_beside(&self.extension)?.is_some()))
    }

    /// Whether a listing shows the note of any job beside this manifest. A note's draft has a further extension.
    pub fn is_any_beside(manifest: &ManifestPlace) -> Result<bool> {
        manifest.through_links().iter().try_fold(false, |found, it| {
            Ok(found || it.endings_beside(STEM)?.iter().flatten().any(|ending| !ending.contains('.')))
        })
    }

    /// The epoch after the highest that is known to have been released.
    pub fn read(&self) -> Result<Epoch> {
        let (places, away) = (self.manifest.through_links(), self.away_from_home());
        places
            .iter()
            .try_fold(0, |most, it| Ok(self.read_at(it)?.max(away.read_at(it)?).unwrap_or(0).max(most)))
    }

    fn read_at(&self, manifest: &ManifestPlace) -> Result<Option<Epoch>> {
        let read = || {
            let Some(bytes) = manifest.read_beside(&self.extension)? else { return Ok(None) };
            serde_json::from_slice(&bytes).map(Some).ok().with_context(|| {
                let file = manifest.beside(&self.extension);
                format!("{file} is damaged; write into it the number of the epoch after the job's highest")
            })
        };
        let earlier = (1..READS).find_map(|_| read().inspect_err(|_| thread::sleep(BETWEEN_READS)).ok());
        earlier.map_or_else(read, Ok)
    }

    /// Writes the note beside each link on the way too, since a link may be pointed at another copy.
    pub fn raise_to(&self, epoch: Epoch) -> Result<()> {
        let raise = |manifest: &ManifestPlace| match self.read_at(manifest)? >= Some(epoch) {
            true => Ok(()),
            false => manifest.beside(&self.extension).replace(format!("{epoch}\n").as_bytes()),
        };
        let mut places = self.manifest.through_links();
        let last = places.pop().expect("a manifest has a place");
        places.iter().for_each(|link| _ = raise(link));
        raise(&last)
    }
}
