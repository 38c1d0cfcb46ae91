//! Whether a line may take a job from the `--manifest` that it has.
//!
//! Nothing at either place can show that a manifest has moved, since a stale copy has the same files. So the two names
//! must lead to one place, or the user says `--moved-from`.

use std::ffi::OsString;

use reshuffle_corpus::{CorpusError, Patience};
use reshuffle_master::Departure;
use reshuffle_plan::{JobSpec, grid::TakenDrops};
use reshuffle_wire::status::CorpusPaths;

use crate::{
    change_files::{ChangeFiles, Entry, Series},
    course::Course,
    kept_changes::{KeptChanges, are_alike, copy_mark_of, filed_as, have_one_line, is_or_was_a_copy},
    pinning::ManifestPlace,
};

/// Why a line with this `--manifest` and `--moved-from` is not for the job that has its manifest at `home`.
pub fn objection_to_line(
    home: &ManifestPlace,
    manifest: Option<&ManifestPlace>,
    moved_from: Option<&ManifestPlace>,
) -> Result<Option<String>, CorpusError> {
    for named in moved_from.into_iter().chain(manifest) {
        if named.to_string() == home.to_string() || resolved(named)? == resolved(home)? {
            return Ok(None);
        }
    }
    let given = manifest.map_or("no --manifest".into(), |place| format!("--manifest {place}"));
    Ok(Some(format!(
        "this job keeps its takedowns and changes beside {home}, and the line has {given}; give --manifest {home}. If \
         that has moved, with the files beside it, give its new place and --moved-from {home}"
    )))
}

/// What the change files beside one manifest have of a job that moves.
pub struct ChangesOfJob<'a> {
    pub files: Series,
    job: &'a Departure,
}

impl<'a> ChangesOfJob<'a> {
    /// Reads nothing yet.
    pub fn beside(course: impl Into<Course>, job: &'a Departure) -> Self {
        Self { files: Series::beside(course.into(), Patience::Reports), job }
    }

    pub fn catch_up(&mut self) -> Result<(), CorpusError> {
        let Departure { name, spec, is_recorded, .. } = self.job;
        let are_needed = KeptChanges::concern(name.as_ref(), spec.grid.is_some(), *is_recorded);
        if are_needed { self.files.catch_up() } else { Ok(()) }
    }

    /// Whether a line with no record may mean a job that has changes here, and that it would not continue: one with its
    /// name, or an unnamed one with its settings. Such a line is refused at this place, and so must not get round it.
    /// That refusal is for a corpus that was indexed anew, so it tells a job on a view from any other unnamed one.
    pub fn may_be_meant(&self, place: Option<&ManifestPlace>) -> Result<bool, CorpusError> {
        let (name, spec) = (filed_as(self.job.name.as_ref()), &self.job.spec);
        let mut entries = self.files.iter().flat_map(ChangeFiles::entries).map(|it| it.1);
        let is_on_a_view = |job: &JobSpec| {
            let mut names = place.into_iter().chain(self.files.iter().map(|it| &it.manifest));
            names.find_map(|it| it.find_beside(job.corpus)).is_some_and(|it| it.is_view())
        };
        let is_meant = |it: &Entry| match (filed_as(it.job.as_ref()), name) {
            (None, None) => {
                have_one_line(&it.settings, spec) && !is_on_a_view(spec) && !is_on_a_view(&it.settings)
            }
            (None, Some(_)) => are_alike(&it.settings, spec),
            (theirs, ours) => theirs == ours,
        };
        if self.job.is_recorded
            || self.changes().next().is_some()
            || !entries.any(|it| it.settings.has_changed_corpus() && is_meant(it))
        {
            return Ok(false);
        }
        let Some(mut new) = place.map(|it| Self::beside(it, self.job)) else { return Ok(true) };
        new.catch_up().map(|()| new.changes().next().is_none())
    }

    /// Whether they have a change that the job would lack at the new `place`, which has these `takedowns`.
    ///
    /// A move is also how a job parts from a twin that has added other samples, and a former copy of `up`'s folder from
    /// its original. So their additions, and what they have dropped since, are not the job's.
    pub fn go_beyond(
        &self,
        place: Option<&ManifestPlace>,
        takedowns: &TakenDrops,
        paths: &CorpusPaths,
    ) -> Result<bool, CorpusError> {
        let mut ours = self.job.spec.clone();
        if let Some(place) = place.filter(|_| self.changes().next().is_some()) {
            let mut new = Self::beside(place, self.job);
            new.catch_up()?;
            ours = new.changes().fold(ours, |all, more| all.with_changes_of(more, 0));
        }
        let down = takedowns.in_job(&ours);
        let ours = ours.with_takedowns(&down, 0);
        let was_a_copy = is_or_was_a_copy(paths) && copy_mark_of(paths).is_none();
        let is_anothers = |it: &JobSpec| {
            ours.has_other_additions_than(it)
                || was_a_copy && ours.additions_shared_with(it) < it.additions().len()
        };
        Ok(self.changes().any(|it| !is_anothers(it) && ours.lacks_a_change_of(it)))
    }

    /// Under any scheme, since machines that are all new take that from these files.
    fn changes(&self) -> impl Iterator<Item = &JobSpec> {
        let Departure { name, spec, .. } = self.job;
        let entries = self.files.iter().flat_map(ChangeFiles::entries).map(|it| it.1);
        let named = entries.filter(|it| filed_as(it.job.as_ref()) == filed_as(name.as_ref()));
        named.map(|it| &it.settings).filter(|it| are_alike(spec, it))
    }
}

/// The same for all names that lead to one file, which need not exist.
fn resolved(place: &ManifestPlace) -> Result<OsString, CorpusError> {
    let home = place.absolute().unwrap_or_else(|_| place.clone()).home()?;
    let ManifestPlace::Path(path) = home else { return Ok(home.to_string().into()) };
    let folder = path.parent().and_then(|it| it.canonicalize().ok());
    Ok(folder.zip(path.file_name()).map_or(path.clone(), |(folder, name)| folder.join(name)).into())
}
