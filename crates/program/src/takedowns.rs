//! The files `MANIFEST.takedown-1`, `-2` and so on. Each is a drop that every job and view of the manifest has.
//! See journal/takedowns.md.

use std::{collections::HashSet, env, fs, io, path::Path};

use anyhow::{Context, Result, anyhow, ensure};
use reshuffle_corpus::{CorpusError, Location, Manifest, Patience, Takedown, TakenSamples, quoted};
use reshuffle_plan::{
    JobSpec, SampleId,
    grid::{Addition, SampleSet, TakenDrops},
};

pub use crate::takedowns_found::NO_NAME;
use crate::{
    change_files::{ChangeFiles, CouldOverwrite, Kind, Series},
    course::{Course, Standing},
    indexing::outlasting_outages,
    job_corpus::{JobManifests, added_extension},
    kept_changes::is_read_only,
    logging,
    pinning::ManifestPlace,
    side_files,
    takedowns_found::{find_all, kept_extension, note_all, open_by_digest, place_of_former, visit_all},
};

/// Over all takedowns of a manifest. It bounds the files, and so the time that every launch spends on them.
pub const MOST_KEYS: usize = 1_000_000;
/// What they may take in a job's record. Every job must have room for them, also one that keeps its record in etcd.
const MOST_RECORD_BYTES: usize = 1_000_000;
/// The variable by which the user says that a manifest has no takedowns. It counts only where nothing else can tell.
// It lets a job run on keys for the manifest alone, or leave a place that no longer answers. Off, since such a job
// misses any takedown. Set it where nobody takes samples down.
// See "Keys that cannot see" in journal/takedowns.md.
pub const NONE_VARIABLE: &str = "RESHUFFLE_NO_TAKEDOWNS";

pub const BEYOND_THE_CAP: &str = "leave the samples out of a view, with `reshuffle index --block FILE --view NAME`, and begin jobs on that";

impl Kind for Takedown {
    const STEM: &str = side_files::TAKEDOWN;
    /// Keys that may read only the change files and their witnesses see these too, and so learn what they miss.
    const WITNESS_STEM: &str = "made-taken-";
    const SERIES: &str = "this manifest's takedowns";
    const CONTENT: &str = "a takedown";
    const IF_LOST: &str = "let these keys read all files whose names begin with the manifest's, or put it back. If it is lost, \
         write {} into a file of that name and repeat that takedown";

    fn is_valid(&self) -> bool {
        self.is_valid()
    }
}

/// The takedowns were not changed, and would not be by the same request.
#[derive(Debug, thiserror::Error)]
#[error("nothing was taken down, since {0}")]
pub struct Refused(pub String);

type Make = fn(&Manifest, SampleSet) -> Result<Takedown, CorpusError>;

pub struct Takedowns {
    /// As the user has given it.
    manifest: ManifestPlace,
    /// The last of the places.
    home: ManifestPlace,
    places: Series<Takedown>,
    is_of_a_copy: bool,
    /// Where the manifests that they need may have been moved to.
    moved_to: Option<ManifestPlace>,
    /// How many takedowns of other manifests there were when [`Self::follow_into`] began.
    followed: usize,
}

impl Takedowns {
    /// Reads nothing yet, and never waits for a store that is down.
    pub fn beside(course: impl Into<Course>) -> Self {
        Self::with(course.into(), Patience::Reports)
    }

    /// For the former places of a job that is moving to this `place`.
    #[must_use]
    pub(crate) fn moved_to(self, place: Option<&ManifestPlace>) -> Self {
        Self { moved_to: place.and_then(|it| it.home().ok()), ..self }
    }

    fn with(mut course: Course, patience: Patience) -> Self {
        // A private job works on a copy, and has such a link to the manifest that it was given.
        let original = match course.given.beside("original") {
            ManifestPlace::Path(link) => link.read_link().ok().filter(|it| it.is_absolute()),
            ManifestPlace::Url(_) => None,
        };
        let is_of_a_copy = original.is_some();
        if let Some(original) = original {
            (course.given, course.trail) = (ManifestPlace::Path(original), Vec::new());
        }
        let manifest = course.given.clone();
        let places = Series::beside(course, patience);
        Self { home: manifest.clone(), manifest, places, is_of_a_copy, moved_to: None, followed: 0 }
    }

    /// As [`Self::catch_up`], at the places of a job's `trail`. It adds those to which links now lead.
    pub fn catch_up_along(&mut self, trail: &mut Vec<String>) -> Result<(), CorpusError> {
        // A private job keeps nothing beside the manifest that it was given, so its record has no trail there.
        if self.is_of_a_copy {
            return self.catch_up();
        }
        self.places.course.trail.clone_from(trail);
        self.catch_up().map(|()| trail.clone_from(&self.places.course.trail))
    }

    /// The `--manifest` that the user has given.
    pub fn manifest(&self) -> &ManifestPlace {
        &self.manifest
    }

    pub fn read(course: impl Into<Course>) -> Result<Self, CorpusError> {
        let mut takedowns = Self::with(course.into(), Patience::Waits);
        takedowns.catch_up().map(|()| takedowns)
    }

    /// As [`Self::read`], though no manifest need be there yet.
    pub fn read_for_indexing(place: &ManifestPlace) -> Result<Self, CorpusError> {
        let mut takedowns = Self::with(place.into(), Patience::Waits);
        takedowns.places.needs_a_manifest = false;
        takedowns.catch_up().map(|()| takedowns)
    }

    /// If it succeeds, this has every takedown that was written before it began. Keys that cannot tell whether there
    /// is any go on only if the user has said that there is none.
    pub fn catch_up(&mut self) -> Result<(), CorpusError> {
        match self.places.catch_up() {
            Err(error)
                if error.leaves_open_whether_it_exists() && self.is_empty() && !self.places.is_seen()? =>
            {
                if !are_said_to_be_none() {
                    return Err(error.followed_by(&format!(
                        "If no sample is taken down from this manifest, nor will be, you may set {NONE_VARIABLE}=1 instead"
                    )));
                }
            }
            outcome => outcome.map_err(CorpusError::lasting_if_withheld)?,
        }
        self.home = self.places.last().map_or(&self.manifest, |it| &it.manifest).clone();
        Ok(())
    }

    pub fn whereabouts(&self) -> String {
        self.places.whereabouts()
    }

    fn names(&self) -> Vec<ManifestPlace> {
        self.places.iter().map(|it| it.manifest.clone()).chain(self.moved_to.clone()).collect()
    }

    pub fn is_empty(&self) -> bool {
        self.all().is_empty()
    }

    /// Changes whenever the takedowns do.
    pub fn version(&self) -> u64 {
        self.places.version()
    }

    /// As [`Self::drops`], if that needs no manifest: all were made on the one with this digest.
    pub fn drops_as_written(&self, digest: [u8; 32]) -> Option<Vec<SampleSet>> {
        self.all().iter().map(|it| it.samples_in(digest).cloned()).collect()
    }

    /// One drop for each takedown that has samples of a job on this manifest or view. From now on the manifest also
    /// does without the files that hold nothing else.
    pub fn drops(&self, manifest: &Manifest) -> Result<Vec<SampleSet>, CorpusError> {
        let in_whole = self.apply_to(manifest)?;
        let mut drops =
            in_whole.iter().map(|it| manifest.ids_if_chosen(it)).collect::<Result<Vec<_>, _>>()?;
        drops.retain(|it| !it.is_empty());
        let is_held_out = |id: &&SampleId| id.0 >= manifest.sizes().samples();
        if let Some(&held_out) = drops.iter().filter_map(|it| it.last()).find(is_held_out) {
            return Err(CorpusError::unusable(
                format!("the validation sample {}", quoted(&manifest.label(held_out)?.key)),
                format!("was taken down from {}, and a validation split does not change", self.manifest),
                "begin a job on a view without it, which `reshuffle index --block FILE --view NAME` makes",
            ));
        }
        Ok(drops)
    }

    /// Adds the drops from the sources that a job has added to those from its `first` manifest, which this machine may
    /// have at `own`.
    pub fn with_added(
        &self,
        first: Vec<SampleSet>,
        own: &Path,
        additions: &[(String, Addition)],
    ) -> Result<TakenDrops, CorpusError> {
        let of_added = |(name, addition): &(String, Addition)| {
            let missing = || {
                CorpusError::unusable(
                    "the manifest of a source that the job has added".into(),
                    "is needed to find the samples that are taken down, and cannot be read",
                    "put it back beside --manifest",
                )
            };
            let places = [vec![ManifestPlace::Path(own.into())], self.names()].concat();
            let added = JobManifests::added_beside(&places, addition)?.ok_or_else(missing)?;
            let mut found = self.samples_in(&added.added_as(name), true)?;
            found.retain(|it| !it.is_empty());
            Ok((addition.digest, found))
        };
        let added = additions.iter().filter(|_| !self.is_empty()).map(of_added);
        Ok(TakenDrops { first, added: added.collect::<Result<_, CorpusError>>()? })
    }

    /// The settings of a job that began with this manifest or view, with all of its takedowns.
    pub fn bind(&self, spec: &JobSpec, manifest: &Manifest) -> Result<JobSpec, CorpusError> {
        let drops = self.with_added(self.drops(manifest)?, manifest.path(), &spec.named_additions())?;
        Ok(spec.clone().with_takedowns(&drops.in_job(spec), 0))
    }

    /// Tells the manifest which samples are taken down. Returns each takedown's, by their ids in the whole manifest.
    pub fn apply_to(&self, manifest: &Manifest) -> Result<Vec<SampleSet>, CorpusError> {
        let in_whole = self.samples_in(manifest.whole(), false)?;
        manifest.allow_for_takedowns(&in_whole);
        Ok(in_whole)
    }

    /// Each takedown's samples. Fails if nothing shows whether another sample is meant, until that is taken down too. A
    /// later takedown of its key has said so. Away from the job's manifest, a key may mean any sample, and so says nothing.
    fn samples_in(&self, whole: &Manifest, is_added: bool) -> Result<Vec<SampleSet>, CorpusError> {
        let all = self.all();
        let (found, own) = (find_all(&all, whole, &self.home, &self.names())?, self.at(true).count());
        for (number, TakenSamples { rewritten, .. }) in found.iter().enumerate() {
            let open = rewritten.retaining(|&id| !found.iter().any(|it| it.settles(id)));
            if number >= own {
                if let Some(&first) = open.first() {
                    tracing::warn!(
                        "{} leads or has led to another manifest, where {} is taken down with other bytes; if that is this job's \
                         sample too, take it down from {}",
                        self.manifest,
                        quoted(&whole.label(first)?.key),
                        self.home
                    );
                }
                continue;
            }
            let later = &all[number + 1..own];
            // One on another manifest says nothing of an added sample, whose bytes stay as they were.
            let open = later
                .iter()
                .filter(|_| !is_added)
                .try_fold(open, |open, it| it.unnamed_among(whole, &open))?;
            if !open.is_empty() {
                return Err(self.unclear(whole, is_added, all[number], &open)?);
            }
        }
        Ok(found.into_iter().map(|it| it.samples).collect())
    }

    fn unclear(
        &self,
        whole: &Manifest,
        is_added: bool,
        takedown: &Takedown,
        samples: &SampleSet,
    ) -> Result<CorpusError, CorpusError> {
        let more =
            if samples.len() == 1 { String::new() } else { format!(", as do {} more", samples.len() - 1) };
        let unless = match open_by_digest(&self.home, takedown.made_on())? {
            Some(_) => String::new(),
            None => format!(
                " (if other samples have only moved up, copy the manifest that it was taken down from to {}, and run \
                 `reshuffle index` again)",
                place_of_former(&self.home, takedown.made_on())
            ),
        };
        let is_replaced = self.home.open_privately().is_ok_and(|it| it.digest() != whole.digest());
        let own = match is_added {
            true => Some(self.home.beside(&added_extension(whole.digest()))),
            false => is_replaced.then(|| place_of_former(&self.home, whole.digest())),
        };
        let remedy = match own {
            Some(_) => "repeat its takedown under just that key, with that file as --manifest",
            None => {
                "if it is the same sample, repeat its takedown on this manifest. If it is a new one, give its file \
                 another name, and index again"
            }
        };
        let now = own.map_or("now".into(), |place| format!("in {place}"));
        Ok(CorpusError::unusable(
            format!("the key {}", quoted(&whole.label(samples[0])?.key)),
            format!(
                "seems to have been taken down from {}, and has other bytes {now}{more}{unless}",
                self.manifest
            ),
            remedy,
        ))
    }

    /// Visits each other manifest than this one that has takedowns and is to be had, with their samples.
    pub fn on_other_manifests(
        &self,
        whole: &Manifest,
        mut visit: impl FnMut(&Manifest, &SampleSet) -> Result<(), CorpusError>,
    ) -> Result<(), CorpusError> {
        let all = self.all();
        for digest in
            HashSet::<_>::from_iter(all.iter().map(|it| it.made_on()).filter(|&it| it != whole.digest()))
        {
            if let Some(other) = open_by_digest(&self.home, digest)? {
                visit(&other, &SampleSet::union(all.iter().filter_map(|it| it.samples_in(digest))))?;
            }
        }
        Ok(())
    }

    /// The samples of the `whole` manifest that have the bytes of one of these, and are not taken down.
    pub fn other_copies(&self, whole: &Manifest, samples: &SampleSet) -> Result<SampleSet, CorpusError> {
        let copies = Takedown::copies_of(whole, samples)?;
        let found =
            if copies.is_empty() { Vec::new() } else { find_all(&self.all(), whole, &self.home, &[])? };
        Ok(copies.retaining(|&id| !found.iter().any(|it| it.samples.has(id))))
    }

    /// For a launch on this manifest or view: its [drops](Self::drops). Fails if the job cannot have them.
    pub fn admit(place: &ManifestPlace, manifest: &Manifest, has_readers: bool) -> Result<Vec<SampleSet>> {
        // A launch with readers has already outlasted any denial, as it read the change files.
        let read = || match Self::read(place) {
            Err(error) if error.awaits_other_keys() => Ok(Err(error)),
            outcome => outcome.map(Ok),
        };
        let takedowns = outlasting_outages(|| false, read)??;
        let (drops, place) = (takedowns.drops(manifest)?, &takedowns.manifest);
        let count = SampleSet::union(&drops).len();
        ensure!(has_readers || count == 0, reshuffle_master::needs_readers(count, &place.to_string()));
        ensure!(
            count as u64 != manifest.sizes().samples(),
            "all of the job's samples are taken down from {place}; give another corpus or --view"
        );
        Ok(drops)
    }

    /// For `reshuffle index`, if there are any. Its keys need not see beside the manifest, but the takedowns that they do
    /// see must follow this manifest's rows.
    fn to_follow(place: &ManifestPlace, manifest: &Manifest) -> Result<Option<Self>, CorpusError> {
        match Self::read_for_indexing(place) {
            Err(error) if error.leaves_open_whether_it_exists() || !manifest.has_rows() => Ok(None),
            outcome => Ok(Some(outcome?).filter(|it| !it.is_empty())),
        }
    }

    /// Makes the takedowns hold for a new manifest of the `corpus`, before it replaces the `former` one at this `place`.
    pub fn follow_into(
        place: &ManifestPlace,
        whole: &Manifest,
        former: Option<&Manifest>,
        corpus: &Location,
    ) -> Result<Option<Self>> {
        let Some(mut takedowns) = Self::to_follow(place, whole)? else { return Ok(None) };
        takedowns.followed = takedowns.count_on_others(whole);
        if let Err(error) = note_all(&takedowns.all(), whole, &takedowns.home) {
            logging::warning(&format!("each launch will search the manifest for its takedowns: {error:#}"));
        }
        takedowns.mark_new_bytes(whole, former.filter(|it| it.digest() != whole.digest()), corpus)?;
        takedowns.demand_their_manifests(whole).map(|()| Some(takedowns))
    }

    /// Whether [`Self::follow_into`] began with all that this `whole` manifest now has to follow.
    pub fn have_all_followed_into(&mut self, whole: &Manifest) -> bool {
        self.catch_up().is_ok() && self.count_on_others(whole) == self.followed
    }

    fn count_on_others(&self, whole: &Manifest) -> usize {
        self.all().iter().filter(|it| it.made_on() != whole.digest()).count()
    }

    fn down_in(&self, whole: &Manifest) -> Result<SampleSet, CorpusError> {
        Ok(SampleSet::union(find_all(&self.all(), whole, &self.home, &[])?.iter().map(|it| &it.samples)))
    }

    /// Repeats on this new manifest of the `corpus` the takedowns of rows that it reads as other bytes. Later manifests
    /// then know those too, and this one knows the rows that only reading can find.
    fn mark_new_bytes(
        &mut self,
        whole: &Manifest,
        former: Option<&Manifest>,
        corpus: &Location,
    ) -> Result<()> {
        let down = self.down_in(whole)?;
        let learnt = Takedown::learn_missing_hashes(&self.all(), (whole, &down), corpus)?;
        self.repeat(Takedown::repeating, whole, &learnt)?;
        let were_down = former.filter(|_| whole.has_rows()).map(|it| self.down_in(it)).transpose()?;
        let (down, open) = (SampleSet::union([&down, &learnt]), |digest| open_by_digest(&self.home, digest));
        let read = Takedown::find_by_reading(
            &self.all(),
            (whole, &down),
            former.zip(were_down.as_ref()),
            corpus,
            &open,
        )?;
        let unmarked = Takedown::unmarked_among(&self.all(), whole, &SampleSet::union([&down, &read]))?;
        self.repeat(Takedown::repeating, whole, &unmarked)?;
        self.repeat(Takedown::only_here, whole, &read.retaining(|&id| !unmarked.has(id)))
    }

    /// As [`Self::follow_into`], for a source that a job is about to add. Its manifest lies beside this `place`.
    pub fn follow_into_an_addition(place: &ManifestPlace, added: &Manifest, corpus: &Location) -> Result<()> {
        let Some(mut takedowns) = Self::to_follow(place, added)? else { return Ok(()) };
        takedowns.mark_new_bytes(&added.clone().added_as(NO_NAME), None, corpus)
    }

    /// Makes a takedown of these samples of the `whole` manifest hold for each other one of the place, added ones too, where only reading the
    /// `corpus` finds its rows. Call it once that is written: an `index` that it does not see will then see the takedown.
    /// Returns the manifests for which it could not read a file, each with that file's path.
    pub fn carry_over(
        &mut self,
        whole: &Manifest,
        samples: &SampleSet,
        corpus: Option<&Location>,
    ) -> Result<Vec<(ManifestPlace, Vec<u8>)>> {
        let mut unread = Vec::new();
        if !whole.has_rows() {
            return Ok(unread);
        }
        let takedown = Takedown::of(whole, samples.clone())?;
        visit_all(&self.home.clone(), whole.digest(), |place, other| {
            let (found, path) = takedown.read_into(whole, other, corpus)?;
            unread.extend(path.map(|it| (place.clone(), it)));
            self.repeat(Takedown::only_here, other, &found)
        })?;
        Ok(unread)
    }

    fn repeat(&mut self, make: Make, whole: &Manifest, samples: &SampleSet) -> Result<()> {
        if samples.is_empty() { Ok(()) } else { self.add_as(make, whole, samples).map(drop) }
    }

    /// Fails if rows of this new manifest may be taken down, and the manifest that would show it is missing.
    fn demand_their_manifests(&self, whole: &Manifest) -> Result<()> {
        let has_rows = whole.has_rows();
        let own = self.places.last().into_iter().flat_map(ChangeFiles::entries).map(|it| it.1);
        for takedown in own.filter(|it| it.made_on() != whole.digest() && has_rows) {
            let former = place_of_former(&self.home, takedown.made_on());
            ensure!(
                !former.is_shown_absent()
                    || open_by_digest(&self.home, takedown.made_on())?.is_some()
                    || !takedown.needs_its_manifest(whole, &self.down_in(whole)?)?,
                "some samples that were taken down are not found in the corpus; copy the manifest that they were taken down \
                 from to {former}, and run this again. If that is lost, and the corpus no longer has them, write {{}} \
                 into a file of that name"
            );
        }
        Ok(())
    }

    /// Lets checks of the corpus allow for the takedowns, as far as those can be read.
    pub fn allow_for(place: Option<&ManifestPlace>, manifest: &Manifest) {
        if let Some(Err(error)) = place.map(|it| Self::read(it)?.apply_to(manifest)) {
            tracing::debug!("checking the corpus without its takedowns: {error}");
        }
    }

    /// Returns how many of these samples of the `whole` manifest were not taken down yet, once the files durably have all.
    pub fn add(&mut self, whole: &Manifest, samples: &SampleSet) -> Result<usize> {
        self.add_as(Takedown::of, whole, samples)
    }

    fn add_as(&mut self, make: Make, whole: &Manifest, samples: &SampleSet) -> Result<usize> {
        self.places.catch_up()?;
        let links = self.places.len() - 1;
        let new = self.add_at(links, make, whole, samples)?;
        for link in 0..links {
            match self.add_at(link, make, whole, samples).and_then(|_| self.keep_beside(link, whole)) {
                Err(error) if is_read_only(&error) => {
                    logging::warning(&format!("{error:#}; so do not point that link at another manifest"));
                }
                // It is too late for a refusal, which says that nothing has changed.
                Err(error) if error.is::<Refused>() => {
                    return Err(anyhow!(
                        "it is kept beside {}, but beside a link to that, {error}",
                        self.home
                    ));
                }
                outcome => outcome?,
            }
        }
        Ok(new)
    }

    /// A link outlasts its target, and only their manifest ties the takedowns beside it to their rows.
    fn keep_beside(&self, link: usize, whole: &Manifest) -> Result<()> {
        let link = &self.places[link].manifest;
        let copy = link.beside(&kept_extension(whole.digest()));
        if !matches!(link, ManifestPlace::Path(path) if path.is_symlink())
            || !whole.has_rows()
            || copy.exists()?
        {
            return Ok(());
        }
        let fill = |file: &mut fs::File| io::copy(&mut fs::File::open(whole.path())?, file).map(drop);
        copy.create_with(fill).with_context(|| format!("cannot write {copy}"))
    }

    /// Each turn that does not end it has lost a number to another takedown.
    fn add_at(&mut self, place: usize, make: Make, whole: &Manifest, samples: &SampleSet) -> Result<usize> {
        let (files, mut draft, mut written) = (self.places.at(place), None::<Takedown>, 0);
        let mut earlier = Vec::new();
        files.try_the_store().map_err(|error| match error.is::<CouldOverwrite>() {
            true => Refused(error.to_string()).into(),
            false => error,
        })?;
        loop {
            let unseen = Vec::from_iter(files.entries().skip(earlier.len()).map(|it| it.1));
            earlier.extend(find_all(&unseen, whole, &self.home, &[])?.into_iter().map(|it| it.samples));
            // What is down only through another manifest's takedown has no mark of its key and bytes in this one.
            let own = files.entries().filter_map(|it| it.1.samples_in(whole.digest()));
            let marked = HashSet::<&SampleId>::from_iter(own.flat_map(|it| it.iter()));
            let new = samples.retaining(|id| !marked.contains(id));
            if new.is_empty() {
                return files.attest().map(|()| written);
            }
            let down = HashSet::<&SampleId>::from_iter(earlier.iter().flat_map(|it| it.iter()));
            let not_down = new.retaining(|id| !down.contains(id));
            if !not_down.is_empty() {
                check_the_cap(down.len(), &earlier, &not_down)?;
            }
            written = not_down.len();
            let takedown = match draft.take().filter(|it| it.samples_in(whole.digest()) == Some(&new)) {
                Some(same) => same,
                None => make(whole, new)?,
            };
            files.append(draft.insert(takedown))?;
        }
    }

    fn all(&self) -> Vec<&Takedown> {
        self.at(true).chain(self.at(false)).collect()
    }

    fn at(&self, own_places: bool) -> impl Iterator<Item = &Takedown> {
        let places = self.places.iter().rev().filter(move |it| (it.standing == Standing::Own) == own_places);
        places.flat_map(ChangeFiles::entries).map(|it| it.1)
    }
}

pub fn are_said_to_be_none() -> bool {
    env::var_os(NONE_VARIABLE).is_some_and(|it| it == "1")
}

fn check_the_cap(keys: usize, earlier: &[SampleSet], new: &SampleSet) -> Result<(), Refused> {
    // A job's record has each sample only in the first takedown that has it.
    let mut seen = HashSet::new();
    let firsts = earlier
        .iter()
        .chain([new])
        .map(|it| SampleSet::from_iter(it.iter().copied().filter(|&id| seen.insert(id))));
    let bytes: usize = firsts.filter(|it| !it.is_empty()).map(|it| it.record_bytes()).sum();
    let excess = match keys + new.len() {
        keys if keys > MOST_KEYS => format!("would have {keys} keys, and may have {MOST_KEYS}"),
        _ if bytes > MOST_RECORD_BYTES => {
            format!("would take {bytes} bytes in each job's record, which has room for {MOST_RECORD_BYTES}")
        }
        _ => return Ok(()),
    };
    Err(Refused(format!("the manifest's takedowns {excess}; {BEYOND_THE_CAP}")))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn repeats_take_no_room_under_the_cap() {
        let first = SampleSet::from_iter((0..200_000).map(|it| SampleId(it * 100_003 + it * it % 99_991)));
        let repeats = vec![first.clone(); MOST_RECORD_BYTES / first.record_bytes() + 1];
        assert!(check_the_cap(first.len(), &repeats, &SampleSet::from_iter([SampleId(1)])).is_ok());
    }
}
