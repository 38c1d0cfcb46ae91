//! A pinned job's changes of its corpus, kept beside `--manifest` for machines that have no record of them.
//!
//! Every command and node reads and writes them through [`KeptChanges`]. Jobs that share a manifest are told apart by
//! their names and ids.

use std::{
    cell::Cell,
    fs, io, iter,
    path::{Path, PathBuf},
    slice,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, bail, ensure};
use reshuffle_corpus::{CorpusError, Manifest, Patience, set_aside_extension};
use reshuffle_master::identity::{self, Job};
use reshuffle_plan::{
    JobSpec, SchemeKind,
    grid::{Slot, TakenDrops},
};
use reshuffle_wire::{
    record::{JobKey, JobName},
    status::CorpusPaths,
};

use crate::{
    change_files::{ChangeFiles, Entry, Series},
    course::{Course, Standing},
    flags::JobFlags,
    indexing::outlasting_outages,
    job_corpus::added_extension,
    pinning::ManifestPlace,
    takedowns::are_said_to_be_none,
};

/// Time for keys that are being rotated. A launch that waits holds its machines.
const AWAIT_KEYS_FOR: Duration = Duration::from_secs(40);

const TO_PART_TWINS: &str = "give each of the two jobs its own copy of the manifest and its takedowns, with --moved-from, on machines \
    that have run it";

pub const MAY_BE_THE_UNNAMED_JOB: &str = "an unnamed job with this --manifest and these settings has added or dropped \
    samples, and no machine has its record; to go on with it, launch once without --job, and then name it. \
    For a job without those changes, give other settings such as --seed, or under `run` --new-job";

/// For a line whose `--manifest` is no longer its job's. Any other copy would leave the change files behind.
pub const TO_FIND_THE_MANIFEST: &str = "give as --manifest the job's own, where its change files are (`reshuffle index` \
    keeps one that it replaces there, with a suffix), or none if it never had one";

pub struct KeptChanges {
    places: Series,
}

/// The settings, with their changes, of the jobs that a launch may turn out to continue.
#[derive(Default)]
pub struct ChangedJobs {
    name: Option<JobName>,
    /// The jobs that have the launch's name, or like it have none. The one with the latest file is last.
    pub own: Vec<JobSpec>,
    /// Unnamed ones that this name has not adopted yet. A named launch adopts one only if a machine has its record.
    pub unadopted: Vec<JobSpec>,
    /// For a launch with no name: those of its own jobs with drops whose manifests indexing has replaced.
    set_aside: Vec<(JobSpec, ManifestPlace)>,
    /// The files that have drops, under any name.
    pub(crate) with_drops: Vec<(Option<JobName>, JobSpec)>,
}

impl ChangedJobs {
    pub fn all(&self) -> Vec<JobSpec> {
        [&self.own[..], &self.unadopted].concat()
    }

    /// The scheme of the job that these flags continue, if the files know it. Fails if they know its name only under
    /// other settings, since a new job of that name would train on what was dropped.
    pub fn scheme(&self, manifest: &Manifest, job: &JobFlags) -> Result<Option<SchemeKind>> {
        let (new, meant) =
            (job.spec(manifest), self.own.iter().filter(|it| job.gives(Job::of(it), manifest)));
        let meant = meant.max_by_key(|it| self.name.is_none() && it.scheme == new.scheme);
        if let (None, Some(name), Some(other)) = (meant, &self.name, self.own.last()) {
            let (has, to_begin) = match other.has_changed_corpus() {
                true => ("has added or dropped samples", "without its changes"),
                false => ("was last begun", "anew"),
            };
            bail!(
                "the job {name} {has} under other settings ({}); give those, or another --job, or under `run` \
                 --new-job, to begin {to_begin}",
                reshuffle_master::difference(&JobKey::of(other), &new).unwrap_or_default()
            );
        }
        let was_this_line = |(old, _): &&(JobSpec, _)| have_one_line(old, &new);
        if let Some((_, former)) =
            self.set_aside.iter().rfind(was_this_line).filter(|_| meant.is_none() && !manifest.is_view())
        {
            bail!(
                "the unnamed job with these settings has dropped samples, and its corpus has been indexed anew since; to \
                 go on with it, give the former manifest, which is kept with a suffix: --manifest {former}. To begin without its drops, give a --job, or under `run` --new-job"
            );
        }
        Ok(meant.map(|it| it.scheme))
    }

    /// Fails if this stored job has the name and settings of one that has changed its corpus under another scheme, as a
    /// trial under `up` may. It would train on that job's dropped samples.
    pub fn admit(&self, stored: &JobSpec) -> Result<()> {
        rule_out_another_scheme(self.name.as_ref(), &self.own, stored)
    }

    /// The settings of a job that is founded with these flags, under [`Self::scheme`].
    pub fn settings(&self, manifest: &Manifest, job: &JobFlags) -> Result<JobSpec> {
        Ok(job.resuming(self.scheme(manifest, job)?).spec(manifest))
    }

    pub fn may_mean_an_unnamed_job(&self, manifest: &Manifest, job: &JobFlags) -> bool {
        self.unadopted.iter().any(|it| job.gives(Job::of(it), manifest))
    }
}

impl KeptChanges {
    /// Reads nothing yet.
    pub fn beside(course: impl Into<Course>) -> Self {
        Self { places: Series::beside(course.into(), Patience::Waits) }
    }

    #[must_use]
    pub(crate) fn only_to_read(mut self) -> Self {
        self.places.restores = false;
        self
    }

    /// From now on, the places of this trail of the job count too.
    pub fn remember(&mut self, trail: &[String]) {
        self.places.course.trail = trail.into();
    }

    /// The drops that this job lacks, of those that the files have of it or of its namesake under another scheme.
    pub(crate) fn drops_beyond(
        &mut self,
        name: Option<&JobName>,
        spec: &JobSpec,
    ) -> Result<TakenDrops, CorpusError> {
        self.catch_up()?;
        let jobs = self.jobs(name).collect::<Result<Vec<_>, _>>()?;
        let theirs =
            jobs.iter().find(|it| it.is_same_job(spec)).or(name.and(under_another_scheme(&jobs, spec)));
        let all = theirs.iter().fold(spec.clone(), |all, it| all.with_drops_of(it, 0));
        Ok(TakenDrops::of_job(spec, all.removals()[spec.removals().len()..].iter().map(|it| &it.samples)))
    }

    pub fn read(manifest: &ManifestPlace, job: Option<&JobName>) -> Result<ChangedJobs, CorpusError> {
        let (mut kept, name) = (Self::beside(manifest), filed_as(job));
        kept.catch_up()?;
        let is_unadopted = |spec: &JobSpec| kept.entries_of(name, spec).next().is_none();
        let unadopted =
            kept.jobs(None).flatten().filter(|it| it.has_changed_corpus() && is_unadopted(it)).collect();
        let with_drops = kept.entries().map(|it| it.1).filter(|it| !it.settings.removals().is_empty());
        let with_drops =
            with_drops.map(|it| (filed_as(it.job.as_ref()).cloned(), it.settings.clone())).collect();
        let own: Vec<JobSpec> = kept.jobs(name).collect::<Result<_, _>>()?;
        let mut set_aside = Vec::new();
        for spec in own.iter().filter(|it| name.is_none() && !it.removals().is_empty()) {
            let (home, extension) = (manifest.home()?, set_aside_extension(spec.corpus));
            if home.look(slice::from_ref(&extension), Patience::Waits)?[0].is_some() {
                set_aside.push((spec.clone(), home.beside(&extension)));
            }
        }
        Ok(ChangedJobs { name: name.cloned(), own, unadopted, set_aside, with_drops })
    }

    /// Whether a line must read the files. One without readers may have lost that flag, unless it resumes such a job.
    pub fn concern(job: Option<&JobName>, has_readers: bool, is_resumed: bool) -> bool {
        has_readers || filed_as(job).is_some() && !is_resumed && !are_said_to_be_none()
    }

    /// As [`Self::read`], for a launch. It outlasts an outage, but not a denial that stays.
    pub fn await_them(
        manifest: &ManifestPlace,
        job: Option<&JobName>,
        patience: Duration,
    ) -> Result<ChangedJobs, CorpusError> {
        let denied_since = Cell::new(None::<Instant>);
        let attempt = || {
            let outcome = Self::read(manifest, job);
            let is_denied = outcome.as_ref().is_err_and(CorpusError::awaits_other_keys);
            denied_since.set(is_denied.then(|| denied_since.get().unwrap_or_else(Instant::now)));
            let gives_up = denied_since.get().is_some_and(|it| it.elapsed() > patience.min(AWAIT_KEYS_FOR));
            if gives_up { Ok(outcome) } else { outcome.map(Ok) }
        };
        outlasting_outages(|| false, attempt)?
    }

    /// Notes that this job has taken its name or its line over from another job, or is no unnamed one, if the files know of such.
    pub fn begin_anew(manifest: &ManifestPlace, job: Option<&JobName>, spec: &JobSpec) -> Result<()> {
        let (mut kept, name) = (Self::beside(manifest), filed_as(job));
        if Self::concern(name, spec.grid.is_some(), false) {
            kept.catch_up()?;
        }
        let is_needed = |kept: &Self| match kept.entries_named(name).last() {
            Some(_) if name.is_none() => kept.entries_of(None, spec).next().is_none(),
            Some((_, last)) => !last.is_same_job(spec),
            None => kept.entries_named(None).any(|(_, it)| are_alike(it, spec)),
        };
        while is_needed(&kept) {
            kept.append(name, spec.clone())?;
        }
        Ok(())
    }

    /// Notes a job that goes on from its record, if the files that have been read know its name only under other settings.
    /// 0.3.0 left no such note. Another scheme does not count, since new machines take the scheme from the last note.
    pub fn enter(&mut self, job: Option<&JobName>, spec: &JobSpec) -> Result<()> {
        let name = filed_as(job);
        let is_taken = name.is_some() && self.entries_named(name).next().is_some();
        while is_taken
            && !spec.has_changed_corpus()
            && !self.entries_named(name).any(|it| are_alike(it.1, spec))
        {
            self.append(name, spec.clone())?;
        }
        Ok(())
    }

    /// That job with the changes that the files have now, if they have any.
    pub fn look_up(&mut self, job: Option<&JobName>, spec: &JobSpec) -> Result<Option<JobSpec>, CorpusError> {
        self.catch_up()?;
        self.job(filed_as(job), spec)
    }

    /// The slot in which a branch must read this source, if not in the next of its own: that of the first job which has
    /// added it to the same corpus. Its checkpoints then hold in the branch, whatever else either has added.
    pub fn slot_for(
        &mut self,
        spec: &JobSpec,
        name: &str,
        digest: [u8; 32],
    ) -> Result<Option<Slot>, CorpusError> {
        let Some(grid) = spec.grid.as_ref().filter(|it| it.schedule.is_some()) else { return Ok(None) };
        self.catch_up()?;
        let own = Slot { number: grid.sources_of(&spec.sizes).len(), first_id: spec.sizes.samples() };
        let jobs = self.entries().map(|it| &it.1.settings).filter(|it| it.id() == spec.id());
        let slots = Vec::from_iter(jobs.filter_map(|it| it.slot_of(name, digest)));
        Ok(slots.first().copied().filter(|_| !slots.contains(&own)))
    }

    /// As [`Self::look_up`], once the files durably have all of these changes.
    pub fn keep(&mut self, job: Option<&JobName>, spec: &JobSpec) -> Result<Option<JobSpec>> {
        self.catch_up()?;
        self.bring_home_the_manifests_of(spec)?;
        for place in (0..self.places.len()).rev() {
            if self.places[place].standing != Standing::Own {
                continue;
            }
            match self.keep_at(place, filed_as(job), spec) {
                Err(error) if place + 1 < self.places.len() && is_read_only(&error) => {
                    tracing::warn!("{error:#}; so do not point that link at another copy of the manifest");
                }
                outcome => outcome?,
            }
        }
        Ok(self.job(filed_as(job), spec)?)
    }

    /// Links may have been pointed at a copy from before an addition.
    fn bring_home_the_manifests_of(&self, spec: &JobSpec) -> Result<()> {
        for extension in spec.additions().iter().map(|it| added_extension(it.digest)) {
            let mut files = self.places.iter().rev().map(|it| it.manifest.beside(&extension));
            let Some(home) = files.next().filter(|it| self.places.len() > 1 && it.is_shown_absent()) else {
                continue;
            };
            if let Some(mut file) = files.find_map(|it| fs::File::open(it.to_string()).ok()) {
                home.create_with(|it| io::copy(&mut file, it).map(drop))
                    .with_context(|| format!("cannot write {home}"))?;
            }
        }
        Ok(())
    }

    fn keep_at(&mut self, place: usize, name: Option<&JobName>, spec: &JobSpec) -> Result<()> {
        loop {
            ensure!(
                !self.job(name, spec)?.is_some_and(|it| it.has_other_additions_than(spec)),
                "another job of this name and these settings has added other samples there; {TO_PART_TWINS}"
            );
            let jobs = self.jobs(name).collect::<Result<Vec<_>, _>>()?;
            rule_out_another_scheme(name, &jobs, spec)?;
            let own = self.places[place]
                .entries()
                .filter(|(_, it)| filed_as(it.job.as_ref()) == name && it.settings.is_same_job(spec));
            let kept = united(own.map(|(file, it)| (file, &it.settings)))?;
            let Some(settings) = spec.changes_beyond(kept.as_ref()) else {
                return self.places[place].attest();
            };
            self.places.at(place).append(&Entry { job: name.cloned(), settings })?;
        }
    }

    fn catch_up(&mut self) -> Result<(), CorpusError> {
        self.places.catch_up()
    }

    fn append(&mut self, name: Option<&JobName>, settings: JobSpec) -> Result<()> {
        let home = self.places.len() - 1;
        self.places.at(home).append(&Entry { job: name.cloned(), settings })
    }

    fn entries(&self) -> impl Iterator<Item = (ManifestPlace, &Entry)> {
        self.places.iter().flat_map(ChangeFiles::entries)
    }

    fn entries_named(&self, name: Option<&JobName>) -> impl Iterator<Item = (ManifestPlace, &JobSpec)> {
        let named = self.entries().filter(move |(_, it)| filed_as(it.job.as_ref()) == name);
        named.map(|(file, it)| (file, &it.settings))
    }

    fn entries_of(
        &self,
        name: Option<&JobName>,
        spec: &JobSpec,
    ) -> impl Iterator<Item = (ManifestPlace, &JobSpec)> {
        self.entries_named(name).filter(|(_, it)| it.is_same_job(spec))
    }

    /// In the order of their last files.
    fn jobs(&self, name: Option<&JobName>) -> impl Iterator<Item = Result<JobSpec, CorpusError>> {
        let mut jobs = Vec::<&JobSpec>::new();
        for (_, spec) in self.entries_named(name) {
            jobs.retain(|it| !it.is_same_job(spec));
            jobs.push(spec);
        }
        jobs.into_iter().filter_map(move |spec| self.job(name, spec).transpose())
    }

    fn job(&self, name: Option<&JobName>, spec: &JobSpec) -> Result<Option<JobSpec>, CorpusError> {
        united(self.entries_of(name, spec))
    }
}

/// The job that has changed its corpus under this one's name and settings, but another scheme.
fn under_another_scheme<'a>(namesakes: &'a [JobSpec], spec: &JobSpec) -> Option<&'a JobSpec> {
    let is_known = namesakes.iter().any(|it| it.is_same_job(spec));
    namesakes.last().filter(|it| !is_known && it.has_changed_corpus() && are_alike(it, spec))
}

fn rule_out_another_scheme(name: Option<&JobName>, namesakes: &[JobSpec], spec: &JobSpec) -> Result<()> {
    let Some((name, twin)) = name.zip(under_another_scheme(namesakes, spec)) else { return Ok(()) };
    bail!(
        "the job {name} has added or dropped samples under --scheme {}, and the job that is stored here has that name \
         and --scheme {}; to go on with the former, give a new --dir. To go on with this one, give it a copy of the \
         manifest and its takedowns, with --moved-from",
        twin.scheme,
        spec.scheme
    )
}

fn united<'a>(
    mut entries: impl Iterator<Item = (ManifestPlace, &'a JobSpec)>,
) -> Result<Option<JobSpec>, CorpusError> {
    entries.try_fold(None::<JobSpec>, |all, (file, more)| match all {
        None => Ok(Some(more.clone())),
        Some(all) if all.has_other_additions_than(more) => Err(CorpusError::unusable(
            file.to_string(),
            "adds other samples than an earlier file of a job with the same name and settings",
            TO_PART_TWINS,
        )),
        Some(all) => Ok(Some(all.with_changes_of(more, 0).adding_no_earlier_than(more))),
    })
}

pub(crate) fn is_read_only(error: &anyhow::Error) -> bool {
    let kind = error.downcast_ref::<io::Error>().map(io::Error::kind);
    matches!(kind, Some(io::ErrorKind::PermissionDenied | io::ErrorKind::ReadOnlyFilesystem))
}

/// A name that `up` has made up is another on each new machine, so such a job's changes go under none.
pub(crate) fn filed_as(job: Option<&JobName>) -> Option<&JobName> {
    job.filter(|name| !is_made_up(name.as_str()))
}

/// Whether `up` has drawn this name at random, for a job or for its keys in etcd.
pub fn is_made_up(name: &str) -> bool {
    identity::is_made_up(without_suffix(name))
}

/// The part of a name in etcd that `up`'s folder shares with its copies.
pub fn without_suffix(name: &str) -> &str {
    name.split_once('.').map_or(name, |(stem, _)| stem)
}

/// Marks a copy of `up`'s folder, beside the manifest in it. The change files are its original's, so it writes none.
pub const COPY_MARK: &str = "is-a-copy";
/// Beside that mark: how many additions the copy had when it last started, and the epoch after its highest.
/// It stays if the mark is deleted.
pub const COPYS_NEXT_EPOCH: &str = "next-epoch";

/// What the files have `kept`, for the job with these paths and its `own` settings. The original knows nothing of a
/// copy's epochs, so its additions begin after those. A copy that has added other samples takes only the drops.
pub fn as_seen_from(paths: &CorpusPaths, own: &JobSpec, kept: Option<JobSpec>) -> Result<Option<JobSpec>> {
    let note = Path::new(&paths.manifest).with_file_name(COPYS_NEXT_EPOCH);
    let Some(all) = kept.as_ref().filter(|_| note.exists()) else { return Ok(kept) };
    if own.has_other_additions_than(all) && copy_mark_of(paths).is_some() {
        return Ok(Some(own.clone().with_drops_of(all, 0)));
    }
    let read = || anyhow::Ok(serde_json::from_slice(&fs::read(&note)?)?);
    let (had, next) = read().with_context(|| format!("cannot read {}", note.display()))?;
    let unchanged = iter::repeat_n(None, own.additions_shared_with(all).max(had));
    let seen = all.clone().putting_off_additions(unchanged.chain(iter::repeat(Some(next))));
    ensure!(
        copy_mark_of(paths).is_some() || seen.clone().adding_no_earlier_than(own) == *all,
        "this folder is a copy, and has released epochs without an addition that its original has in them, so it cannot \
         share that job's change files; give it a copy of the manifest and its takedowns, with --moved-from, or put an \
         empty file `{COPY_MARK}` back in it"
    );
    Ok(Some(seen))
}

pub fn is_or_was_a_copy(paths: &CorpusPaths) -> bool {
    Path::new(&paths.manifest).with_file_name(COPYS_NEXT_EPOCH).exists()
}

pub fn copy_mark_of(paths: &CorpusPaths) -> Option<PathBuf> {
    Some(Path::new(&paths.manifest).with_file_name(COPY_MARK)).filter(|mark| mark.exists())
}

/// Whether one line could give both, as the corpus changes.
pub(crate) fn have_one_line(one: &JobSpec, other: &JobSpec) -> bool {
    let [one, other] = [one, other].map(JobKey::of);
    (one.seed, one.spare, one.grid) == (other.seed, other.spare, other.grid)
}

/// Whether the two are one job, but perhaps for their schemes.
pub(crate) fn are_alike(one: &JobSpec, other: &JobSpec) -> bool {
    JobSpec { scheme: other.scheme, ..one.clone() }.is_same_job(other)
}

/// Lets checks of the corpus allow for the changes that any of `known` has of the job with these flags.
pub fn allow_for<'a>(
    manifest: &Manifest,
    job: &JobFlags,
    known: impl IntoIterator<Item = &'a JobSpec>,
) -> Result<(), CorpusError> {
    let changed = known.into_iter().filter(|it| it.has_changed_corpus() && job.gives(Job::of(it), manifest));
    let all = changed.cloned().reduce(|all, more| all.with_changes_of(&more, 0));
    all.map_or(Ok(()), |spec| manifest.allow_for_changes(&spec))
}
