//! A job's corpus with the sources that were added to it since it began.

use std::{collections::BTreeSet, fs::File, io, path::PathBuf};

use anyhow::{Context, Result, bail, ensure};
use reshuffle_corpus::{
    Adding, CorpusError, IndexOptions, JobSource, KeyList, Location, Manifest, NewFiles, key_under, locate,
    quoted,
};
use reshuffle_plan::{JobSpec, Label, SampleId, grid::Addition};
use reshuffle_vetting::Verdicts;
use reshuffle_wire::status::Status;

use crate::{
    corpus::CorpusSpec, course::Course, indexing::with_progress, pinning::ManifestPlace, side_files::ADDED,
};

pub struct JobManifests {
    /// The one that the job began with.
    first: Manifest,
    /// Where its corpus is now, if that is known.
    location: Option<Location>,
    added: Vec<AddedSource>,
    /// The job's `--manifest`. Those of added sources are kept beside it, since they cannot be made again once the
    /// files of dropped samples are gone.
    pinned: Option<ManifestPlace>,
}

pub struct AddedSource {
    pub name: String,
    pub corpus: CorpusSpec,
    pub manifest: Manifest,
}

impl AddedSource {
    /// An added source has a folder of its own, since staging deletes the copies that its manifest does not list.
    pub fn staging_path(&self, root: Option<PathBuf>) -> PathBuf {
        let shared = CorpusSpec { staging_root: root, ..self.corpus.clone() }.staging_path();
        shared.with_added_extension(added_extension(self.manifest.digest()))
    }
}

impl JobManifests {
    pub fn new(first: Manifest, location: Option<Location>, pinned: Option<ManifestPlace>) -> Self {
        Self { first, location, added: Vec::new(), pinned }
    }

    pub fn of(first: Manifest, status: &Status, spec: &JobSpec) -> Result<Self> {
        let pinned =
            ManifestPlace::pinned_in(&status.corpus).map(|it| Course::in_status(&it, status).way_home());
        let mut manifests = Self::new(first, status.corpus.location.parse().ok(), pinned);
        manifests.catch_up_with(spec).map(|()| manifests)
    }

    /// Finds the manifests that it lacks in the cache or beside `--manifest`, or else indexes their sources.
    pub fn catch_up_with(&mut self, spec: &JobSpec) -> Result<()> {
        self.catch_up(spec, |this, name, corpus, addition| this.find(spec, name, corpus, addition))
    }

    /// As [`Self::catch_up_with`], but writes and locks no file that a job uses, and so indexes nothing.
    pub fn catch_up_privately(&mut self, spec: &JobSpec) -> Result<()> {
        self.catch_up(spec, |this, _, _, addition| {
            let mut found = this.on_this_machine(addition).context("its manifest is missing");
            for place in this.places_of(addition.digest) {
                found = found.or_else(|_| {
                    let is_absent = matches!(&place, ManifestPlace::Path(path) if !path.exists());
                    ensure!(
                        !is_absent,
                        "{place} does not exist; put it back, or give the job's own --manifest"
                    );
                    let manifest = place.open_privately()?;
                    ensure!(
                        manifest.digest() == addition.digest,
                        "{place} is not the manifest that was added; put that back"
                    );
                    Ok(manifest)
                });
            }
            found
        })
    }

    fn catch_up(
        &mut self,
        spec: &JobSpec,
        find: impl Fn(&Self, &str, &CorpusSpec, &Addition) -> Result<Manifest>,
    ) -> Result<()> {
        let additions = || spec.grid.iter().flat_map(|grid| grid.added());
        let pairs = self.added.iter().zip(additions());
        let agreeing = pairs
            .take_while(|(own, (source, it))| own.name == source.name && own.manifest.digest() == it.digest);
        self.added.truncate(agreeing.count());
        for (source, addition) in additions().skip(self.added.len()) {
            let corpus = CorpusSpec::from_args(&addition.flags)?;
            let manifest = find(self, &source.name, &corpus, addition)
                .with_context(|| format!("source {}", source.name))?;
            self.added.push(AddedSource { name: source.name.clone(), corpus, manifest });
        }
        Ok(())
    }

    fn find(&self, spec: &JobSpec, name: &str, corpus: &CorpusSpec, addition: &Addition) -> Result<Manifest> {
        let is_wanted = |manifest: &Manifest| manifest.digest() == addition.digest;
        let cached = Manifest::open(&cached_path(corpus, addition.digest)).ok().filter(is_wanted);
        if let Some(found) = cached.or_else(|| self.kept(addition)) {
            return Ok(found);
        }
        let inherited = &corpus.selection.validation | &corpus.selection.train_on;
        let options = IndexOptions { has_begun: true, inherited, ..corpus.index_options() };
        let mut sources = self.sources_beside(spec, name, &corpus.location);
        for (number, source) in sources.iter_mut().enumerate() {
            source.was_here |= addition.extends.contains(&number);
        }
        let again = |it: &Adding| it.index_again(addition.digest, addition.samples, &addition.extends);
        adding(corpus, options, &Verdicts::take_from(&addition.flags).0, sources, again)?
            .with_context(|| format!("{} has other samples than were added; put them back", corpus.location))
    }

    /// Keeps the manifests of the added sources, and that of one `more`, beside this copy of the first.
    pub fn keep_beside(&self, first: &ManifestPlace, more: Option<&Manifest>) -> Result<()> {
        let home = first.home()?;
        for added in self.added.iter().map(|it| &it.manifest).chain(more) {
            let place = home.beside(&added_extension(added.digest()));
            if place.open_existing().is_err() {
                ensure!(
                    self.is_at(first),
                    "this machine does not have the job's manifest at {first}; use one that does"
                );
                place
                    .create_with(|file| io::copy(&mut File::open(added.path())?, file).map(drop))
                    .with_context(|| format!("cannot write {place}"))?;
                place.open_existing()?;
            }
        }
        Ok(())
    }

    /// An added source's manifest, if it lies beside the first.
    pub fn kept(&self, addition: &Addition) -> Option<Manifest> {
        self.places_of(addition.digest)
            .flat_map(|it| it.open_existing())
            .find(|it| it.digest() == addition.digest)
    }

    /// An added source's manifest, if that takes neither a store nor indexing.
    pub fn on_this_machine(&self, addition: &Addition) -> Option<Manifest> {
        let cached = CorpusSpec::from_args(&addition.flags).map(|it| cached_path(&it, addition.digest));
        let kept = self.places_of(addition.digest).filter_map(|place| match place {
            ManifestPlace::Path(path) => Some(path),
            ManifestPlace::Url(_) => None,
        });
        kept.chain(cached).flat_map(|path| Manifest::open(&path)).find(|it| it.digest() == addition.digest)
    }

    /// An added source's manifest from the cache, or from beside one of these places. It writes no file that a job uses.
    /// It fails only if a store does not answer.
    pub fn added_beside(
        firsts: &[ManifestPlace],
        addition: &Addition,
    ) -> Result<Option<Manifest>, CorpusError> {
        let cached = CorpusSpec::from_args(&addition.flags).map(|it| cached_path(&it, addition.digest));
        let names = firsts.iter().map(ManifestPlace::through_links).collect::<Result<Vec<_>, _>>()?.concat();
        let kept = names.into_iter().map(|it| it.beside(&added_extension(addition.digest)));
        for place in cached.map(ManifestPlace::Path).into_iter().chain(kept) {
            match place.open_privately() {
                Ok(manifest) if manifest.digest() == addition.digest => return Ok(Some(manifest)),
                Err(error) if error.is_transient() => return Err(error),
                _ => {}
            }
        }
        Ok(None)
    }

    /// A path may mean another file on this machine than on the master's.
    pub fn is_at(&self, place: &ManifestPlace) -> bool {
        let digest = self.first.whole().digest();
        matches!(place, ManifestPlace::Url(_))
            || place.open_existing().is_ok_and(|it| it.whole().digest() == digest)
            || place.open_set_aside(digest).is_ok_and(|it| it.is_some())
    }

    /// Where this machine has the first manifest. Under `run` and `up` that is in the job's folder.
    pub fn own_place(&self) -> ManifestPlace {
        ManifestPlace::Path(self.first.path().into())
    }

    pub fn pinned(&self) -> Option<&ManifestPlace> {
        self.pinned.as_ref()
    }

    fn places_of(&self, digest: [u8; 32]) -> impl Iterator<Item = ManifestPlace> {
        let firsts = [self.own_place()]
            .into_iter()
            .chain(self.pinned.iter().flat_map(ManifestPlace::through_links).flatten());
        firsts.map(move |first| first.beside(&added_extension(digest)))
    }

    /// Indexes the files of `corpus` that the job lacks. Its `inherited` globs need match nothing.
    pub fn index(
        &self,
        spec: &JobSpec,
        name: &str,
        corpus: &CorpusSpec,
        inherited: BTreeSet<String>,
        verdicts: &Verdicts,
    ) -> Result<NewFiles, CorpusError> {
        let sources = self.sources_beside(spec, name, &corpus.location);
        adding(corpus, IndexOptions { inherited, ..corpus.index_options() }, verdicts, sources, |it| {
            it.index().inspect(|new| new.manifest.iter().for_each(|it| it.warn_of_bad_rows(Some(name))))
        })
    }

    /// The job's sources, as an addition of this name at this place sees them. Those of its name give a path the same
    /// key as it would, so they count as being there.
    fn sources_beside(&self, spec: &JobSpec, name: &str, place: &Location) -> Vec<JobSource<'_>> {
        let earlier = self.added.iter().zip(spec.additions()).filter(|it| it.0.corpus.location == *place);
        let were_here = BTreeSet::from_iter(earlier.flat_map(|it| &it.1.extends));
        let mut end = 0;
        let source = |(number, manifest): (usize, _)| {
            let ids = end..end + Manifest::sizes(manifest).samples();
            end = ids.end;
            let dropped = spec.grid.iter().flat_map(|grid| grid.dropped()).filter(|it| ids.contains(&it.0));
            let mut dropped = Vec::from_iter(dropped.map(|it| SampleId(it.0 - ids.start)));
            dropped.sort_unstable();
            let named =
                spec.grid.as_ref().and_then(|grid| grid.sources.get(number)).filter(|it| it.name == name);
            let location = named.map(|_| place.clone()).or_else(|| self.location_of(number));
            JobSource { manifest, location, was_here: were_here.contains(&number), dropped }
        };
        self.of_sources().enumerate().map(source).collect()
    }

    /// Absent for one that the job began with, if nobody has said where the corpus is.
    pub fn location_of(&self, source: usize) -> Option<Location> {
        if let Some(added) = source.checked_sub(self.first.parts().len().max(1)) {
            return Some(self.added.get(added)?.corpus.location.clone());
        }
        match self.location.as_ref()? {
            Location::Mixture(sources) => Some(sources.iter().nth(source)?.location.clone()),
            whole => Some(whole.clone()),
        }
    }

    /// One for each of the job's sources.
    pub fn of_sources(&self) -> impl Iterator<Item = &Manifest> {
        let parts = self.first.parts().iter().map(|part| &part.manifest);
        let unnamed = (parts.len() == 0).then_some(&self.first);
        parts.chain(unnamed).chain(self.added.iter().map(|source| &source.manifest))
    }

    pub fn first(&self) -> &Manifest {
        &self.first
    }

    pub fn added(&self) -> &[AddedSource] {
        &self.added
    }

    pub fn label(&self, sample: SampleId) -> Result<Label, CorpusError> {
        let manifests = [&self.first].into_iter().chain(self.added.iter().map(|it| &it.manifest));
        match locate(manifests.map(Manifest::sizes), sample).unwrap_or((0, sample)) {
            (0, own_id) => self.first.label(own_id).map(|own| Label { sample, ..own }),
            (source, own_id) => {
                let AddedSource { name, manifest, .. } = &self.added[source - 1];
                manifest.label(own_id).map(|own| Label { sample, key: key_under(name, &own.key), ..own })
            }
        }
    }

    /// Fails if one of these words, which follow tabs in the list, is a key. It would be ignored, as a source is.
    pub fn rule_out_keys_after_tabs(&self, list: &KeyList, words: Vec<(Vec<u8>, u64)>) -> Result<()> {
        let (words, lines): (Vec<_>, Vec<_>) = words.into_iter().unzip();
        let found = if words.is_empty() { Vec::new() } else { self.find_keys(&words)? };
        let keys = found.iter().zip(lines.iter().zip(&words)).filter(|it| it.0.is_some());
        let Some((&line, key)) = keys.map(|it| it.1).min() else { return Ok(()) };
        bail!(
            "{} has the key {} after a tab in {}, where a source would be, so nothing has changed; write one key on \
             each line",
            list.name(),
            quoted(key),
            list.place(line)
        )
    }

    /// The training sample that has each key, if any. It reads only the sources that the keys name.
    pub fn find_keys(&self, keys: &[Vec<u8>]) -> Result<Vec<Option<SampleId>>, CorpusError> {
        if self.first.is_view() {
            let in_whole = Self::new(self.first.whole().clone(), None, None).find_keys(keys)?;
            return in_whole
                .into_iter()
                .map(|id| id.map_or(Ok(None), |it| self.first.id_if_chosen(it)))
                .collect();
        }
        let parts = self.first.parts().iter().map(|part| Some(&*part.name));
        let names = parts.chain(self.first.parts().is_empty().then_some(None));
        let names = names.chain(self.added.iter().map(|source| Some(&*source.name)));
        let (mut found, mut first_id) = (vec![None; keys.len()], 0);
        for (name, manifest) in names.zip(self.of_sources()) {
            let prefix = name.map(|name| key_under(name, b"")).unwrap_or_default();
            let own = keys.iter().enumerate().filter(|&(at, _)| found[at].is_none());
            let (places, own): (Vec<_>, Vec<_>) =
                own.filter_map(|(at, key)| Some((at, key.strip_prefix(&prefix[..])?))).unzip();
            for (at, own_id) in places.into_iter().zip(manifest.find_keys(&own)?) {
                found[at] = own_id.map(|id| SampleId(first_id + id.0));
            }
            first_id += manifest.sizes().samples();
        }
        Ok(found)
    }
}

fn adding<T>(
    corpus: &CorpusSpec,
    options: IndexOptions,
    verdicts: &Verdicts,
    sources: Vec<JobSource>,
    work: impl Fn(&Adding) -> Result<T, CorpusError>,
) -> Result<T, CorpusError> {
    let (location, options) = (&corpus.location, &IndexOptions { refresh: true, ..options });
    let whole_path = &corpus.default_manifest_path().with_added_extension("growing");
    let path_for = &|digest| cached_path(corpus, digest);
    with_progress(|progress| {
        work(&Adding { location, options, verdicts, sources: &sources, whole_path, path_for, progress })
    })
}

pub(crate) fn cached_path(corpus: &CorpusSpec, digest: [u8; 32]) -> PathBuf {
    corpus.default_manifest_path().with_added_extension(added_extension(digest))
}

/// What an added source's manifest has after the name of the job's own.
pub fn added_extension(digest: [u8; 32]) -> String {
    format!("{ADDED}{:016x}", u64::from_be_bytes(digest.as_chunks().0[0]))
}
