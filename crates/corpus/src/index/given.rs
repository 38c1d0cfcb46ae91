//! Holds a corpus to a manifest that is not to be replaced. Any version may have made it, on any machine.
//!
//! The manifest says which files count and where their samples lie, so no check of today's indexing has a say.

use std::{ffi::OsStr, io::BufRead, os::unix::ffi::OsStrExt, sync::atomic::AtomicBool};

use rustc_hash::{FxHashMap, FxHashSet};

use super::{
    files::compare_listing,
    listing::{self, Survey},
    options::IndexOptions,
    other_flags::OtherFlags,
    vetter::NewVetter,
};
use crate::{
    Change, CorpusError, IndexProgress, IndexStage, Location, Manifest, Selection, default_manifest_path,
    file_kind::{FileKind, is_container, may_hold_many_samples},
    formats::{Extent, FormatError, Input, read_pieces},
    hashing::{ByPath, Checkpoint, IndexedFile, passes},
    lock::Lock,
    manifest::{Files, Origin, Tally, beside, scan},
    mixture::with_manifests,
    parallel::on_threads,
    progress::ProgressMeter,
    sharing::{Deal, Gathering, Part, Purpose, Sharing},
    source::{self, File, Patience, Source, Stamp, Storage},
    staging::room_for_mirrors,
};

/// What to make of a file of data that the manifest does not name.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Strays {
    Ignore,
    Refuse,
    /// Also one that has taken the name of a file which the job no longer needs.
    RefuseUnderAnyName,
}

/// Fails unless the manifest's files still give its samples, and returns the full names of the strays. Reads only
/// files whose stamps are new. `selection` may differ from the manifest's, if it chooses the same samples.
pub fn check_files(
    location: &Location,
    selection: &Selection,
    vetter: NewVetter,
    manifest: &Manifest,
    strays: Strays,
    patience: Patience,
    progress: &(dyn Fn(IndexProgress) + Sync),
) -> Result<Vec<String>, CorpusError> {
    check_files_among(None, location, selection, vetter, manifest, (strays, patience), progress)
}

/// As [`check_files`]. With `sharing`, each file is read by its holder, which keeps a copy.
pub fn check_files_among(
    sharing: Option<&Sharing>,
    location: &Location,
    selection: &Selection,
    vetter: NewVetter,
    manifest: &Manifest,
    (strays, patience): (Strays, Patience),
    progress: &(dyn Fn(IndexProgress) + Sync),
) -> Result<Vec<String>, CorpusError> {
    let is_worth_mirrors = !manifest.is_too_sparse_for_mirrors();
    let rules = Rules { strays, patience, notes: default_manifest_path, sharing, is_worth_mirrors };
    check(location, selection, vetter, manifest, rules, progress)
}

/// As [`check_files`] with [`Strays::Refuse`], but keeps notes of its own, so that it holds no lock that a job needs.
pub fn check_files_privately(
    location: &Location,
    selection: &Selection,
    vetter: NewVetter,
    manifest: &Manifest,
    progress: &(dyn Fn(IndexProgress) + Sync),
) -> Result<(), CorpusError> {
    let notes: NotesBeside =
        |location, selection| crate::private_manifest_path(&default_manifest_path(location, selection));
    let rules = Rules {
        strays: Strays::Refuse,
        patience: Patience::Waits,
        notes,
        sharing: None,
        is_worth_mirrors: false,
    };
    check(location, selection, vetter, manifest, rules, progress).map(drop)
}

#[derive(Clone, Copy)]
struct Rules<'a> {
    strays: Strays,
    patience: Patience,
    notes: NotesBeside,
    sharing: Option<&'a Sharing>,
    is_worth_mirrors: bool,
}

/// Gives the path beside which the files that have passed are noted.
type NotesBeside = fn(&Location, &Selection) -> std::path::PathBuf;

fn check(
    location: &Location,
    selection: &Selection,
    vetter: NewVetter,
    manifest: &Manifest,
    rules: Rules,
    progress: &(dyn Fn(IndexProgress) + Sync),
) -> Result<Vec<String>, CorpusError> {
    let options = IndexOptions { selection: selection.clone(), ..IndexOptions::vetted_by(vetter) };
    options.check(location)?;
    let (view, manifest) = (manifest.view_name(), manifest.whole());
    match compare(location, &options, manifest, rules, progress) {
        // A source whose samples were all dropped may be deleted, or its keys withdrawn.
        Err(CorpusError::NoCorpus { .. } | CorpusError::Unusable { .. }) if manifest.is_all_dropped() => {
            Ok(Vec::new())
        }
        outcome => outcome.map_err(|error| error.naming_the_view(view)),
    }
}

fn compare(
    location: &Location,
    options: &IndexOptions,
    manifest: &Manifest,
    rules: Rules,
    progress: &(dyn Fn(IndexProgress) + Sync),
) -> Result<Vec<String>, CorpusError> {
    let (selection, Rules { strays, patience, .. }) = (&options.selection, rules);
    let (storage, meter) = (source::connect(location, patience)?, ProgressMeter::new(progress));
    let (source, indexed) = match (&storage, manifest.origin()) {
        (Storage::Files(source), Origin::Files(indexed)) => (&**source, indexed),
        (Storage::Synthetic(ours), Origin::Synthetic(theirs)) if *ours == theirs => return Ok(Vec::new()),
        (Storage::Mixture(sources), _) => {
            let (mut new, mut later) = (Vec::new(), rules.sharing.cloned());
            for (source, part) in with_manifests(sources, manifest)? {
                let selection = sources.selection_for(source, selection);
                let sharing = Sharing::next_for(&mut later, part);
                let rules = Rules { sharing: sharing.as_ref(), ..rules };
                new.extend(check(&source.location, &selection, options.vetter, part, rules, progress)?);
            }
            return Ok(new);
        }
        _ => return Err(manifest.of_another_corpus()),
    };
    let has_other_flags = *selection != indexed.selection;
    // The usual case needs neither the listing nor the samples in memory.
    if !has_other_flags && !manifest.is_of_an_earlier_version() {
        match listing::is_unchanged(source, indexed, options, &meter) {
            Ok(true) => return Ok(Vec::new()),
            Err(error) if error.is_transient() => return Err(error),
            _ => {}
        }
    }
    let mut expected = IndexedFile::all_in(manifest, indexed)?;
    let other_flags = has_other_flags.then(|| OtherFlags::new(selection, manifest, indexed)).transpose()?;
    if let Some(flags) = &other_flags {
        flags.check_names(&mut expected)?;
    }
    let spent = expected.keys().filter(|path| manifest.is_spent(path)).cloned().collect();
    let Survey { mut own, mut new } =
        Survey::of(source, selection, indexed, |file| expected.contains_key(&file.path), &spent, &meter)?;
    if let Some(flags) = &other_flags {
        flags.check_the_rest(source, &new, &expected, &meter)?;
    }
    let is_checked = |file: &&File| strays == Strays::RefuseUnderAnyName && file.stamp.bytes > 0;
    let checked = FxHashSet::from_iter(own.iter().filter(is_checked).map(|file| file.path.clone()));
    let is_needed = |path: &Vec<u8>| !manifest.is_spent(path) || checked.contains(path);
    expected.retain(|path, _| is_needed(path));
    own.retain(|file| is_needed(&file.path));
    new.retain(|_| !manifest.has_grown());
    add_unlisted(&mut own, location, &expected);
    compare_listing(source, &own, &expected)?;
    if let Some(stray) = new.first().filter(|_| strays != Strays::Ignore) {
        return Err(source.changed(&stray.path, Change::Added));
    }
    own.retain(|file| !is_known(file, &expected[&file.path]));
    read_and_compare(source, own, &expected, manifest, indexed, rules, &meter)?;
    Ok(new.iter().map(|file| source.name(&file.path)).collect())
}

/// Whether this is a folder with no data in it, as a mount point is while nothing is mounted there. It has none of
/// the manifest's files, and no other bytes that indexing would take for samples. In place of shards it may have one
/// short plain file at its top, such as a note, since that is no corpus that has replaced them.
pub fn is_a_bare_folder(location: &Location, selection: &Selection, manifest: &Manifest) -> bool {
    const MOST_NOTE_BYTES: u64 = 4096;
    let manifest = manifest.whole();
    let look = || {
        let (Location::Folder(_), Storage::Files(source), Origin::Files(indexed)) =
            (location, source::connect(location, Patience::Waits)?, manifest.origin())
        else {
            return Ok(false);
        };
        let (expected, meter) = (IndexedFile::all_in(manifest, indexed)?, ProgressMeter::new(&|_| ()));
        let is_own = |file: &File| expected.contains_key(&file.path);
        let Survey { mut own, mut new } =
            Survey::of(&*source, selection, indexed, is_own, &[].into(), &meter)?;
        add_unlisted(&mut own, location, &expected);
        new.retain(|file| file.stamp.bytes > 0);
        let is_plain = |path: &[u8]| FileKind::of(path, selection.format) == FileKind::Whole;
        let is_a_note = |File { path, stamp, .. }: &File| {
            let is_short_and_at_the_top = stamp.bytes <= MOST_NOTE_BYTES && !path.contains(&b'/');
            is_short_and_at_the_top && is_plain(path) && !may_hold_many_samples(path) && !is_container(path)
        };
        let has_only_a_note =
            matches!(&new[..], [only] if is_a_note(only)) && !expected.keys().all(|it| is_plain(it));
        Ok::<_, CorpusError>(own.is_empty() && (new.is_empty() || has_only_a_note))
    };
    look().unwrap_or(false)
}

/// Adds the manifest's files that lie behind a link which listings no longer follow, and the empty objects that
/// they now take for folders.
fn add_unlisted(own: &mut Vec<File>, location: &Location, expected: &ByPath) {
    let is_listed = |file: &File| own.binary_search_by(|it| it.path.cmp(&file.path)).is_ok();
    let is_there = |file: &File| match location {
        Location::Folder(folder) => folder.join(OsStr::from_bytes(&file.path)).is_file(),
        _ => file.stamp.bytes == 0,
    };
    let unlisted = expected.values().map(|it| &it.file).filter(|file| !is_listed(file) && is_there(file));
    let unlisted =
        unlisted.map(|it| File { path: it.path.clone(), stamp: Stamp::of_any_version(it.stamp.bytes) });
    own.extend(Vec::from_iter(unlisted));
    own.sort_by(|a, b| a.path.cmp(&b.path));
}

fn is_known(file: &File, earlier: &IndexedFile) -> bool {
    earlier.file == *file && !file.stamp.version.is_empty()
}

fn is_plain_tar(file: &IndexedFile) -> bool {
    FileKind::by_name(&file.file.path) == FileKind::Tar && file.samples.stems == file.samples.count
}

/// Notes the files that pass in the user's cache, if it can, so that a copy of the corpus is read once.
fn read_and_compare(
    source: &dyn Source,
    mut files: Vec<File>,
    expected: &ByPath,
    manifest: &Manifest,
    indexed: &Files,
    rules: Rules,
    meter: &ProgressMeter,
) -> Result<(), CorpusError> {
    if files.is_empty() {
        return Ok(());
    }
    let selection = &indexed.selection;
    let notes_path = beside(&(rules.notes)(source.location(), selection), ".given");
    let (lock_path, mut noted) = (beside(&notes_path, ".lock"), ByPath::default());
    // Holders read each file once for all who ask, so nothing is gained by waiting for another's notes.
    let lock = match rules.sharing {
        Some(_) => Lock::if_free(&lock_path).ok().flatten(),
        None => meter.lock(&lock_path).ok(),
    };
    let note = |earlier: IndexedFile| {
        if expected.get(&earlier.file.path).is_some_and(|it| it.samples == earlier.samples) {
            noted.insert(earlier.file.path.clone(), earlier);
        }
    };
    let notes = lock.as_ref().and_then(|_| Checkpoint::open(&notes_path, selection, note).ok());
    files.retain(|file| !noted.get(&file.path).is_some_and(|earlier| is_known(file, earlier)));

    let (partitioning, ranges) = (indexed.partitioning(), earlier_ranges(manifest, &files, expected)?);
    let judge = |now: IndexedFile| {
        if now.samples != expected[&now.file.path].samples {
            return Err(source.changed(&now.file.path, Change::Modified));
        }
        if let Some(notes) = notes.as_ref().filter(|_| !now.file.stamp.version.is_empty()) {
            _ = notes.record(|_| Ok(now));
        }
        meter.add(1, 0);
        Ok(())
    };
    let check = |file: File| {
        let input = Input::new(source, &file, meter);
        judge(match ranges.get(&file.path) {
            Some(ranges) => read_ranges(input, &expected[&file.path], ranges)?,
            None => IndexedFile::tally(input, indexed.context(&partitioning))?,
        })
    };
    meter.begin(IndexStage::Hashing, files.len() as u64, files.iter().map(|file| file.stamp.bytes).sum());
    if let Some(sharing) = rules.sharing {
        let all = Vec::from_iter(expected.values().map(|it| it.file.clone()));
        let room = source.remote().filter(|_| rules.is_worth_mirrors);
        let purpose = &|file: &File| {
            let IndexedFile { file, samples, copy, .. } = &expected[&file.path];
            Purpose::Compare { indexed: file.clone(), samples: *samples, copy: *copy }
        };
        let gathering = Gathering {
            sharing,
            deal: &Deal::of_indexed(indexed, sharing.loads()),
            source,
            room_for_mirrors: room.and_then(|_| room_for_mirrors(&all, selection.format)),
            context: &|_| indexed.context(&partitioning),
            purpose,
            patience: rules.patience,
            checkpoint: None,
            meter,
            on_part: &|file, part: Part| {
                judge(part.indexed().ok_or_else(|| source.changed(&file.path, Change::Modified))?)
            },
        };
        let of_todays_division = files.extract_if(.., |it| !ranges.contains_key(&it.path)).collect();
        files.extend(gathering.run(of_todays_division)?);
    }
    for (threads, files) in passes(source, files, selection) {
        on_threads(threads, files, check)?;
    }
    Ok(())
}

/// The samples of those `files` that are read in place, if an earlier version has divided them, perhaps in its own way.
/// They are in the order in which they lie in their file.
fn earlier_ranges(
    manifest: &Manifest,
    files: &[File],
    expected: &ByPath,
) -> Result<FxHashMap<Vec<u8>, Vec<Extent>>, CorpusError> {
    let is_in_place = |it: &&IndexedFile| !is_plain_tar(it) && it.copy.is_none_or(|copy| copy.bytes == 0);
    let in_place = files.iter().map(|file| &expected[&file.path]).filter(is_in_place);
    let mut ranges = FxHashMap::from_iter(in_place.map(|it| (it.file.path.clone(), Vec::new())));
    if ranges.is_empty() || !manifest.is_of_an_earlier_version() {
        return Ok(FxHashMap::default());
    }
    for batch in scan(manifest) {
        for (file, sample) in batch? {
            ranges.entry(file.path).and_modify(|samples| samples.push(sample));
        }
    }
    ranges.values_mut().for_each(|samples| samples.sort_unstable_by_key(|sample| sample.offset));
    Ok(ranges)
}

/// What a file now has in place of its `earlier` samples.
fn read_ranges(input: Input, earlier: &IndexedFile, ranges: &[Extent]) -> Result<IndexedFile, CorpusError> {
    let (Input { source, file, .. }, is_in_question) = (input, AtomicBool::new(false));
    let watched = Input { is_in_question: Some(&is_in_question), ..input };
    let mut now = IndexedFile { file: file.clone(), ..earlier.clone() };
    now.samples = hash_ranges(watched.reader(), ranges)
        .map_err(|error| error.about(source.name(&file.path), FileKind::Whole))?;
    if is_in_question.into_inner() {
        now.file.stamp.version.clear();
    }
    Ok(now)
}

/// `samples` are in the order in which they lie in the file.
fn hash_ranges(mut reader: impl BufRead, samples: &[Extent]) -> Result<Tally, FormatError> {
    let (mut position, mut tally) = (0, Tally::default());
    for sample in samples {
        let mut hasher = blake3::Hasher::new();
        read_pieces(&mut reader, sample.offset.saturating_sub(position), |_| Ok(()))?;
        read_pieces(&mut reader, sample.size, |piece| {
            hasher.update(piece);
            Ok(())
        })?;
        tally.add(&Extent { hash: hasher.finalize().into(), ..sample.clone() });
        position = sample.offset + sample.size;
    }
    Ok(tally)
}
