//! How far a pinned job with readers has come on any machines, so that no addition changes an epoch that others have
//! released. It is one number in `MANIFEST.reached-ID`. No other kind of file there is ever replaced.
//!
//! The note also shows that a place is the job's own, as opposed to a mount point or a mistyped path.

use std::{thread, time::Duration};

use anyhow::{Context, Result, ensure};
use reshuffle_corpus::Patience;
use reshuffle_plan::{Epoch, JobId, JobSpec};
use reshuffle_wire::record::JobName;

use crate::{
    course::{Course, Places, Standing},
    kept_changes::filed_as,
    pinning::ManifestPlace,
    side_files::REACHED,
};

/// A read may meet a write.
const READS: usize = 4;
const BETWEEN_READS: Duration = Duration::from_millis(30);

#[derive(Clone)]
pub struct Reached {
    manifest: ManifestPlace,
    /// The job's, if not just those on the way to its manifest now.
    places: Option<Places>,
    extension: String,
    /// All orders of a job share its additions. This is the extension of the note of its plain order.
    of_the_job: String,
}

impl Reached {
    /// The job's note. Each name and order has its own.
    pub fn of(manifest: &ManifestPlace, job: Option<&JobName>, spec: &JobSpec) -> Self {
        let of_the_job = Self::of_order(manifest, job, spec.id()).extension;
        Self { of_the_job, ..Self::of_order(manifest, job, spec.order_id()) }
    }

    pub fn of_order(manifest: &ManifestPlace, job: Option<&JobName>, order: JobId) -> Self {
        let name = filed_as(job).map_or("", JobName::as_str);
        let id = blake3::Hasher::new().update(&order.0).update(name.as_bytes()).finalize();
        let extension = format!("{REACHED}{:.16}", id.to_hex());
        Self { manifest: manifest.clone(), places: None, of_the_job: extension.clone(), extension }
    }

    #[must_use]
    pub fn along(&self, places: &Places) -> Self {
        Self { places: Some(places.clone()), ..self.clone() }
    }

    fn places(&self) -> Result<Places> {
        Ok(self.places.clone().map_or_else(|| Course::from(&self.manifest).places(), Ok)?)
    }

    fn home(&self) -> Result<ManifestPlace> {
        Ok(self.places()?.home().clone())
    }

    fn named(&self, extension: String) -> Self {
        Self { extension, ..self.clone() }
    }

    /// The note that all other orders than the plain one raise too, since no order knows the others' names.
    fn of_other_orders(&self) -> Self {
        self.named(format!("{}-orders", self.of_the_job))
    }

    /// The note for a place that is not shown to be the job's. [`Self::read`] counts it, since the place may be right.
    /// [`Self::exists`] does not, since it may be wrong.
    pub fn away_from_home(&self) -> Self {
        self.named(format!("{}-away", self.extension))
    }

    pub fn file(&self) -> ManifestPlace {
        self.places.as_ref().map_or(&self.manifest, |it| &it.way_home).beside(&self.extension)
    }

    /// Whether the job has noted any epoch there, or beside a manifest that was moved there with its files.
    pub fn exists(&self) -> Result<bool> {
        self.places()?.names.iter().try_fold(false, |found, (it, _)| {
            Ok(found || it.read_beside(&self.extension, Patience::Waits)?.is_some())
        })
    }

    /// Whether a listing shows the note of any job beside this manifest. A note's draft has a further extension.
    pub fn is_any_beside(manifest: &ManifestPlace) -> Result<bool> {
        manifest.through_links()?.iter().try_fold(false, |found, it| {
            Ok(found
                || it
                    .list(REACHED, Patience::Waits)?
                    .iter()
                    .flatten()
                    .any(|(ending, _)| !ending.contains('.')))
        })
    }

    /// The epoch after the highest that is known to have been released, in any order.
    pub fn read(&self) -> Result<Epoch> {
        let mut notes = vec![self.clone(), self.away_from_home(), self.of_other_orders()];
        notes.extend((self.extension != self.of_the_job).then(|| self.named(self.of_the_job.clone())));
        let mut most = 0;
        for (place, _) in self.places()?.names {
            for note in &notes {
                most = most.max(note.read_at(&place)?.unwrap_or(0));
            }
        }
        Ok(most)
    }

    /// The note that machines which could not write here have run the job. It has 1 until somebody says how far they came.
    fn gap(&self) -> Self {
        self.named(format!("{}-gap", self.of_the_job))
    }

    /// For the first release of a record that is new. A job that begins beyond the note has run without raising it.
    pub fn note_a_start_at(&self, epoch: Epoch) -> Result<()> {
        if self.read()? < epoch { self.gap().raise_to(1) } else { Ok(()) }
    }

    pub fn has_a_gap(&self) -> Result<bool> {
        Ok(self.gap().read_at(&self.home()?)? == Some(1))
    }

    /// For a job that has moved here from the place of this other note.
    pub fn take_over_from(&self, former: &Self) -> Result<()> {
        let epoch = former.read()?;
        if epoch <= self.read()? {
            return Ok(());
        }
        if former.has_a_gap()? {
            self.gap().raise_to(1)?;
        }
        self.raise_to(epoch)
    }

    /// The user has said that no epoch from this one on has been released.
    pub fn close_the_gap_at(&self, epoch: Epoch) -> Result<()> {
        self.raise_to(epoch)?;
        if self.has_a_gap()? { self.home()?.beside(&self.gap().extension).replace(b"0\n") } else { Ok(()) }
    }

    fn read_at(&self, manifest: &ManifestPlace) -> Result<Option<Epoch>> {
        let read = || {
            let Some(bytes) = manifest.read_beside(&self.extension, Patience::Waits)? else {
                return Ok(None);
            };
            serde_json::from_slice(&bytes).map(Some).ok().with_context(|| {
                let file = manifest.beside(&self.extension);
                format!("{file} is damaged; write into it the number of the epoch after the job's highest")
            })
        };
        let earlier = (1..READS).find_map(|_| read().inspect_err(|_| thread::sleep(BETWEEN_READS)).ok());
        earlier.map_or_else(read, Ok)
    }

    /// Writes the note at each of the job's own places, since a link may be pointed at another copy.
    pub fn raise_to(&self, epoch: Epoch) -> Result<()> {
        if !self.extension.starts_with(&self.of_the_job) {
            self.of_other_orders().raise_to(epoch)?;
        }
        let raise = |manifest: &ManifestPlace| match self.read_at(manifest)? >= Some(epoch) {
            true => Ok(()),
            false => manifest.beside(&self.extension).replace(format!("{epoch}\n").as_bytes()),
        };
        let places = self.places()?;
        ensure!(places.is_at_home(), "the job's manifest is not at {}", places.way_home);
        let links = places.names.iter().rev().skip(1).filter(|it| it.1 == Standing::Own);
        links.for_each(|it| _ = raise(&it.0));
        raise(places.home())
    }
}
