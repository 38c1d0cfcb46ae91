//! Decides whether a manifest stands, and replaces one without losing what another job may need.

use std::{
    fs,
    path::{Path, PathBuf},
};

use reshuffle_folder::refuse_planted;

use super::{
    bad_rows, between_sources,
    files::Indexing,
    given::{Strays, check_files_among},
    listing,
    options::IndexOptions,
    synthetic,
    vetter::NewVetter,
};
use crate::{
    CorpusError, IndexProgress, Location, Manifest, NamedSource, Selection, Sources,
    cache::read_only_twin,
    default_manifest_path,
    doubt::Doubt,
    error::shown,
    manifest::{Origin, Part, beside, write_mixture},
    mixture::staging_of,
    progress::ProgressMeter,
    source::{self, Patience, Storage},
    staging::needed_work,
};

/// Returns the manifest of `location`, making it at `manifest_path` if there is none.
///
/// If there is one and the corpus or the selection does not match it, that is an error unless `options.refresh`.
/// One of an earlier version stands if `options.has_begun`, and is otherwise set aside. An interrupted run resumes.
/// Processes that share the path take turns, and the later ones find the work done.
/// `progress` is called about ten times a second, and at the start and end of each stage.
pub fn index(
    location: &Location,
    manifest_path: &Path,
    options: &IndexOptions,
    progress: &(dyn Fn(IndexProgress) + Sync),
) -> Result<Manifest, CorpusError> {
    let manifest = index_quietly(location, manifest_path, options, progress)?;
    for doubt in doubts(&manifest).filter(|_| options.waiver.everything) {
        tracing::warn!("going on under --trust-corpus, though {}", doubt.describe());
    }
    manifest.warn_of_what_it_leaves_out();
    Ok(manifest)
}

/// As [`index`], but a new manifest replaces the one at `path` only once `prepare` has succeeded with it. That one is set
/// aside. So is a new one of rows until it is in place, so that a takedown which `prepare` has not seen can see it.
pub fn index_with_a_draft<E: From<CorpusError>>(
    location: &Location,
    path: &Path,
    options: &IndexOptions,
    progress: &(dyn Fn(IndexProgress) + Sync),
    prepare: impl FnOnce(&Manifest) -> Result<(), E>,
) -> Result<Manifest, E> {
    let (draft, failed) = (beside(path, ".anew"), CorpusError::writing(path));
    location.refuse_path_inside("manifest", path)?;
    refuse_planted(path).map_err(&failed)?;
    let _lock = ProgressMeter::new(progress).lock(&beside(path, ".lock")).map_err(&failed)?;
    // This only spares the corpus a second reading.
    _ = fs::remove_file(&draft);
    _ = fs::hard_link(path, &draft).or_else(|_| fs::copy(path, &draft).map(drop));
    let replace = || {
        fs::rename(&draft, path).map_err(&failed)?;
        let folder = std::path::absolute(path).map_err(&failed)?.with_file_name("");
        fs::File::open(folder).and_then(|it| it.sync_all()).map_err(&failed)?;
        Manifest::open(path)
    };
    let former = Manifest::open(path).ok().map(|it| it.digest());
    let publish = || -> Result<Manifest, E> {
        move_parts(location, &options.selection, path, &draft);
        let made = index(location, &draft, options, progress);
        move_parts(location, &options.selection, &draft, path);
        let made = made?;
        let aside = set_aside_path(path, made.digest());
        let is_announced =
            made.has_rows() && former != Some(made.digest()) && Manifest::open(&aside).is_err();
        if is_announced {
            _ = fs::remove_file(&aside);
            let copy = |_| reshuffle_folder::copy(&draft, &aside)?.sync_all();
            fs::hard_link(&draft, &aside).or_else(copy).map_err(&failed)?;
        }
        prepare(&made)?;
        let published = setting_aside(path, replace)?;
        if is_announced {
            _ = fs::remove_file(&aside);
        }
        Ok(published)
    };
    let (outcome, former) = (publish(), former.map(|it| set_aside_path(&draft, it)));
    former.into_iter().chain([beside(&draft, ".lock"), draft.clone()]).for_each(|it| _ = fs::remove_file(it));
    outcome
}

/// The manifests of a mixture's sources only spare those a second reading.
fn move_parts(location: &Location, selection: &Selection, from: &Path, to: &Path) {
    let Location::Mixture(sources) = location else { return };
    for source in sources.iter() {
        let [from, to] =
            [from, to].map(|it| path_of_part(it, source, &sources.selection_for(source, selection)));
        _ = fs::rename(&from, to);
        _ = fs::remove_file(beside(&from, ".lock"));
    }
}

fn doubts(manifest: &Manifest) -> impl Iterator<Item = &Doubt> {
    let sources = manifest.parts().iter().map(|part| &part.manifest).chain([manifest]);
    sources.filter_map(|source| match source.origin() {
        Origin::Files(files) => files.findings.doubt.as_ref(),
        _ => None,
    })
}

/// As [`index`], without saying what the manifest leaves out.
fn index_quietly(
    location: &Location,
    manifest_path: &Path,
    options: &IndexOptions,
    progress: &(dyn Fn(IndexProgress) + Sync),
) -> Result<Manifest, CorpusError> {
    let mut manifest = open_or_make(location, manifest_path, options, progress)?;
    if !options.has_begun && !listing::has_todays_checks(&manifest) {
        let again = IndexOptions { refresh: true, ..options.clone() };
        let former = manifest.digest();
        manifest = setting_aside(manifest_path, || open_or_make(location, manifest_path, &again, progress))?;
        if let Some(aside) = manifest.predecessor(former) {
            tracing::warn!(
                "an earlier version found other samples in these files; to resume a job that it began, give \
                 --manifest {} and an empty --dir",
                shown(&aside)
            );
        }
    }
    doubts(&manifest).try_for_each(|doubt| options.raise(Some(doubt)))?;
    bad_rows::check_total(&manifest, options)?;
    Ok(manifest)
}

/// Replaces a manifest that is damaged or of another day by the one that the corpus gives now, if that `is_wanted`.
/// Otherwise the result is `None`.
pub fn remake(
    location: &Location,
    manifest_path: &Path,
    selection: &Selection,
    vetter: NewVetter,
    is_wanted: impl Fn(&Manifest) -> bool,
    progress: &(dyn Fn(IndexProgress) + Sync),
) -> Result<Option<Manifest>, CorpusError> {
    let (storage, meter) = (source::connect(location, Patience::Waits)?, ProgressMeter::new(progress));
    let options = IndexOptions::for_remaking(selection, vetter);
    let (draft_path, failed) = (beside(manifest_path, ".anew"), CorpusError::writing(manifest_path));
    location.refuse_path_inside("manifest", manifest_path)?;
    refuse_planted(manifest_path).map_err(&failed)?;
    let _lock = meter.lock(&beside(manifest_path, ".lock")).map_err(&failed)?;
    let draft = match &storage {
        Storage::Synthetic(synthetic) => synthetic::index(synthetic, &draft_path, &meter)?,
        Storage::Mixture(sources) => index_mixture(sources, &draft_path, &options, progress)?,
        Storage::Files(source) => {
            Indexing { source: &**source, path: &draft_path, options: &options, meter: &meter }
                .run(existing(manifest_path)?)?
        }
    };
    if !is_wanted(&draft) {
        return fs::remove_file(&draft_path).map(|()| None).map_err(&failed);
    }
    put_in_place(&draft, manifest_path).map(Some)
}

/// Sets aside the manifest at this path if `replace` puts another there, since a job that runs may need it again.
/// The caller holds the lock.
fn setting_aside(
    manifest_path: &Path,
    replace: impl FnOnce() -> Result<Manifest, CorpusError>,
) -> Result<Manifest, CorpusError> {
    let Ok(digest) = Manifest::open(manifest_path).map(|old| old.digest()) else { return replace() };
    let aside = set_aside_path(manifest_path, digest);
    // A job may have been given that name, when the corpus was last changed.
    let was_there = fs::remove_file(&aside).is_ok();
    // Not every file system has links. If it takes no copy either, indexing says why.
    _ = fs::hard_link(manifest_path, &aside).or_else(|_| fs::copy(manifest_path, &aside).map(drop));
    let outcome = replace();
    if !was_there && Manifest::open(manifest_path).is_ok_and(|now| now.digest() == digest) {
        _ = fs::remove_file(&aside);
    }
    outcome
}

/// Puts the manifest with this digest in place, if it has been set aside or lies `elsewhere`. The corpus may no longer
/// give it. The path must be one of reshuffle's own, and no `--manifest`.
pub fn take_back(
    manifest_path: &Path,
    digest: [u8; 32],
    elsewhere: &[PathBuf],
) -> Result<Option<Manifest>, CorpusError> {
    let (aside, failed) = (set_aside_path(manifest_path, digest), CorpusError::writing(manifest_path));
    let has_it = |path: &&PathBuf| Manifest::open(path).is_ok_and(|it| it.digest() == digest);
    let Some(found) = [&aside].into_iter().chain(elsewhere).find(has_it) else { return Ok(None) };
    refuse_planted(manifest_path).map_err(&failed)?;
    let _lock = ProgressMeter::new(&|_| {}).lock(&beside(manifest_path, ".lock")).map_err(&failed)?;
    if *found != aside {
        reshuffle_folder::copy(found, &aside).and_then(|file| file.sync_all()).map_err(&failed)?;
    }
    stored_at(&aside)?
        .filter(|it| it.digest() == digest)
        .map(|it| put_in_place(&it, manifest_path))
        .transpose()
}

/// The one that is there may be another job's only copy, so it is set aside. The caller holds the lock.
fn put_in_place(manifest: &Manifest, path: &Path) -> Result<Manifest, CorpusError> {
    if let Some(old) = stored_at(path)?.filter(|old| old.digest() != manifest.digest()) {
        fs::rename(path, set_aside_path(path, old.digest())).map_err(CorpusError::writing(path))?;
    }
    fs::rename(manifest.path(), path).map_err(CorpusError::writing(path))?;
    Manifest::open(path)
}

impl Manifest {
    /// Where the one with this digest lies, if this one has taken its place.
    pub fn predecessor(&self, digest: [u8; 32]) -> Option<PathBuf> {
        Some(set_aside_path(self.path(), digest)).filter(|it| it.exists())
    }

    /// Whether indexing may now find other samples in the very same files.
    pub fn predates_a_check(&self) -> bool {
        self.is_of_an_earlier_version() || !listing::has_todays_checks(self.whole())
    }
}

/// The extension that a manifest gains when another takes its place.
pub fn set_aside_extension(digest: [u8; 32]) -> String {
    blake3::Hash::from(digest).to_hex()[..16].into()
}

fn set_aside_path(manifest_path: &Path, digest: [u8; 32]) -> PathBuf {
    manifest_path.with_added_extension(set_aside_extension(digest))
}

pub fn open_or_make(
    location: &Location,
    manifest_path: &Path,
    options: &IndexOptions,
    progress: &(dyn Fn(IndexProgress) + Sync),
) -> Result<Manifest, CorpusError> {
    let storage = source::connect(location, Patience::Waits)?;
    options.check(location)?;
    let meter = ProgressMeter::new(progress);
    let is_current = |manifest: &Manifest| is_current(&storage, manifest, options, &meter);
    refuse_planted(manifest_path).map_err(CorpusError::writing(manifest_path))?;
    // The usual case takes no lock, so that nodes start side by side and a manifest may be read-only.
    if !options.refresh
        && let Some(manifest) = existing(manifest_path)?
    {
        if is_current(&manifest)? {
            return Ok(manifest);
        }
        if manifest.is_of_an_earlier_version() && options.has_begun || !manifest.parts().is_empty() {
            return check_files_among(
                options.sharing.as_ref(),
                location,
                &options.selection,
                options.vetter,
                &manifest,
                (Strays::Refuse, Patience::Waits),
                progress,
            )
            .map(|_| manifest);
        }
    }

    location.refuse_path_inside("manifest", manifest_path)?;
    let _lock = meter.lock(&beside(manifest_path, ".lock")).map_err(CorpusError::writing(manifest_path))?;
    if let Some(twin) =
        read_only_twin(manifest_path).filter(|it| !manifest_path.exists() && Manifest::open(it).is_ok())
    {
        // This only spares the corpus a second reading.
        let draft = beside(manifest_path, ".unfinished");
        _ = reshuffle_folder::copy(&twin, &draft).and_then(|_| fs::rename(&draft, manifest_path));
    }
    let old = existing(manifest_path)?;
    if let Some(old) = old.as_ref().filter(|_| !options.refresh)
        && is_current(old)?
    {
        return Ok(old.clone());
    }
    let is_outdated = !options.refresh && old.as_ref().is_some_and(Manifest::is_of_an_earlier_version);
    let replace = || match &storage {
        Storage::Synthetic(synthetic) => synthetic::index(synthetic, manifest_path, &meter),
        Storage::Mixture(sources) => index_mixture(sources, manifest_path, options, progress),
        Storage::Files(source) => Indexing { source: &**source, path: manifest_path, options, meter: &meter }
            .run(old.filter(|_| !is_outdated)),
    };
    if options.sets_aside || is_outdated { setting_aside(manifest_path, replace) } else { replace() }
}

/// Makes the manifest of the sources as they are now. Theirs stay beside it, so that only changes are read next time.
fn index_mixture(
    sources: &Sources,
    path: &Path,
    options: &IndexOptions,
    progress: &(dyn Fn(IndexProgress) + Sync),
) -> Result<Manifest, CorpusError> {
    mix(sources, path, options, |_, source, own, options| {
        index_quietly(&source.location, own, options, progress)
    })
}

/// Likewise, with each source's manifest from `index_part`.
pub(super) fn mix(
    sources: &Sources,
    path: &Path,
    options: &IndexOptions,
    index_part: impl Fn(usize, &NamedSource, &Path, &IndexOptions) -> Result<Manifest, CorpusError>,
) -> Result<Manifest, CorpusError> {
    let (mut max_bad_rows, mut sharing) = (options.max_bad_rows, options.sharing.clone());
    let part = |(number, source): (usize, &NamedSource)| {
        let selection = sources.selection_for(source, &options.selection);
        let cached = default_manifest_path(&source.location, &selection);
        let own = path_of_part(path, source, &selection);
        if !own.exists() && Manifest::open(&cached).is_ok() {
            // This only spares the source a second reading.
            _ = reshuffle_folder::copy(&cached, &own);
        }
        let staging = options.staging.as_deref().map(|folder| staging_of(source, &selection, folder));
        let options = IndexOptions {
            refresh: true,
            sets_aside: false,
            selection,
            staging,
            max_bad_rows,
            sharing: sharing.clone(),
            ..options.clone()
        };
        let manifest = index_part(number, source, &own, &options)?;
        max_bad_rows = max_bad_rows.map(|most| most.saturating_sub(manifest.keys_of_bad_rows().len() as u64));
        sharing = sharing.as_ref().map(|it| it.after(&manifest));
        Ok(Part { name: source.name().into(), manifest })
    };
    let parts = sources.iter().enumerate().map(part).collect::<Result<Vec<_>, CorpusError>>()?;
    options.raise(between_sources::find(sources, &parts)?.as_ref())?;
    needed_work(|| write_mixture(&parts, &options.selection, path))
}

pub(super) fn path_of_part(mixture: &Path, source: &NamedSource, selection: &Selection) -> PathBuf {
    let cached = default_manifest_path(&source.location, selection);
    beside(mixture, &format!(".{:.16}", cached.file_name().unwrap_or_default().to_string_lossy()))
}

/// The manifest that indexing is to check or replace, if there is one. A view is refused.
fn existing(path: &Path) -> Result<Option<Manifest>, CorpusError> {
    match stored_at(path)? {
        Some(view) if view.is_view() => Err(view.of_another_corpus()),
        other => Ok(other),
    }
}

/// Opens the manifest, if there is one. A damaged one counts as none, since all of it can be made again. Someone else's file does not,
/// nor does one of another version.
fn stored_at(path: &Path) -> Result<Option<Manifest>, CorpusError> {
    match path.exists().then(|| Manifest::open(path)).transpose() {
        Err(CorpusError::BadManifest { problem, .. }) => {
            tracing::warn!("manifest {} {problem}; indexing again", shown(path));
            Ok(None)
        }
        other => other,
    }
}

fn is_current(
    storage: &Storage,
    manifest: &Manifest,
    options: &IndexOptions,
    meter: &ProgressMeter,
) -> Result<bool, CorpusError> {
    manifest.check_selection(&options.selection)?;
    match (storage, manifest.origin()) {
        (Storage::Synthetic(synthetic), Origin::Synthetic(indexed)) if *synthetic == indexed => Ok(true),
        (Storage::Files(source), Origin::Files(files)) => {
            Ok(!manifest.is_of_an_earlier_version()
                && listing::is_unchanged(&**source, files, options, meter)?)
        }
        (Storage::Mixture(_), Origin::Mixture(_)) => Ok(false),
        _ => Err(manifest.of_another_corpus()),
    }
}
