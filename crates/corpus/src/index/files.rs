//! Indexes files and objects: lists them, and reads those that are not yet known.

use std::{collections::BTreeSet, path::Path, sync::Mutex, time::SystemTime};

use super::{
    bad_rows::BadRowBudget,
    classes,
    listing::{Listing, has_todays_checks, names},
    options::IndexOptions,
    ranking::Ranking,
    schemas::{self, SchemaCheck},
    validation,
    vetter::{Checksums, ListedCorpus, ReadCorpus, Vetted},
};
use crate::{
    Change, CorpusError, Format, IndexStage, Manifest,
    doubt::Doubt,
    file_kind::{FileKind, folder_of},
    filter::Filter,
    formats::{Context, Conversions, Encoding, Excluded, Extent, Input, Partitioning, conversion_hash},
    hashing::{ByPath, Checkpoint, IndexedFile, passes},
    key::printable,
    manifest::{FileNote, Files, Origin, StagedFile},
    parallel::on_threads,
    progress::ProgressMeter,
    sharing::{Deal, Gathering, Part, Purpose},
    source::{File, Patience, Source},
    staging::{LockedFolder, StagingFolder, mirroring, needed_work, room_for_mirrors},
};

/// With fewer samples a file, reading all entries costs about as much as the listing.
const LEAST_SAMPLES_A_TALLY: u64 = 8;
/// Every reader of a manifest holds its tallies in memory.
const MOST_TALLIES_OF_LOOSE_FILES: usize = 1 << 16;
/// A smaller manifest is written again in no time.
const LEAST_SAMPLES_TO_KEEP: u64 = 1 << 16;
/// Every later check reads the checkpoint of a kept manifest. This is about a twentieth of the manifest's bytes.
const MOST_CHECKPOINT_BYTES_A_SAMPLE: u64 = 4;

/// Judges a file as soon as it has been read.
type FileCheck<'a> = &'a (dyn Fn(&IndexedFile) -> Result<(), CorpusError> + Sync);

/// One indexing of `source`, into a manifest at `path`. The caller holds the manifest's lock.
#[derive(Clone, Copy)]
pub struct Indexing<'a> {
    pub source: &'a dyn Source,
    pub path: &'a Path,
    pub options: &'a IndexOptions,
    pub meter: &'a ProgressMeter<'a>,
}

impl Indexing<'_> {
    /// Without `options.refresh`, `old` is replaced only if the samples prove the same, as after a copy or a touch.
    pub fn run(self, old: Option<Manifest>) -> Result<Manifest, CorpusError> {
        let began = SystemTime::now();
        match index_after(self, old.clone()) {
            Err(CorpusError::NoRoomToStage { .. })
                if self.options.refresh && self.remove_copies(old.as_ref(), began) =>
            {
                index_after(self, old)
            }
            // Damage to the old one's entries shows only when they are to be copied.
            Err(CorpusError::BadManifest { .. }) if self.options.refresh => index_after(self, None),
            outcome => outcome,
        }
    }

    /// Those that are still wanted are staged again.
    fn remove_copies(self, old: Option<&Manifest>, before: SystemTime) -> bool {
        let (Some(Origin::Files(files)), Some(path)) = (old.map(Manifest::origin), &self.options.staging)
        else {
            return false;
        };
        let folder = StagingFolder::new(path);
        folder
            .lock_shared(self.source.location())
            .map(|it| it.remove_if_older(files.staged.iter(), before))
            .is_ok()
    }
}

fn index_after(indexing: Indexing, old: Option<Manifest>) -> Result<Manifest, CorpusError> {
    let Indexing { source, path, options, meter } = indexing;
    let selection = &options.selection;
    let Listing {
        mut files,
        records,
        vetter,
        listed,
        mut unmatched,
        may_be_a_table,
        skips_metadata,
        fingerprint,
        mut findings,
    } = Listing::of(source, options, meter)?;
    options.raise(may_be_a_table.as_ref())?;
    let validation = validation::filter(source.location(), options, &files)?;
    files.retain(|file| !options.left_out.contains(&file.path));
    let train_on = Filter::new("--train-on", &selection.train_on)?;
    let exclude = Filter::new("--exclude", &selection.exclude)?.beside_spent(&options.spent);
    let corpus = ListedCorpus {
        source,
        selection,
        files: &files,
        records: &records,
        has_mds_index: !listed.is_empty(),
        exclude: &exclude,
        validation: &validation,
        train_on: &train_on,
        accepted: &options.accepted,
        meter,
    };
    let Vetted { doubt, notices, exclusions, token_bytes, later, check_samples } =
        vetter.check_listing(corpus)?;
    findings.notices.extend(notices);
    findings.doubt = Doubt::graver(doubt, source.unanswered());
    // A glob may name a shard that is missing.
    unmatched.retain(|glob| !options.inherited.contains(glob) && exclude.unmatched().any(|it| it == glob));
    // The glob of a job that has begun is no typo, and the job cannot drop it when what it matched is deleted.
    let has_begun = options.has_begun || !options.refresh && old.is_some();
    if !has_begun {
        refuse_unmatched(source, &unmatched, selection.exclude.len() > unmatched.len())?;
    }
    later.refuse_held_out()?;
    let classes = classes::of(&files, selection, &validation);
    findings.is_relabelled = classes::is_relabelled(&classes, &files, selection, &validation);
    let (mut known, expected) = match old.as_ref().map(|old| earlier_results(old, options)).transpose() {
        Ok(Some(known)) if !options.refresh => (known.clone(), Some(known)),
        Err(error) if !options.refresh => return Err(error),
        known => (known.ok().flatten().unwrap_or_default(), None),
    };
    if let Some(expected) = &expected {
        compare_listing(source, &files, expected)?;
        if old.as_ref().is_some_and(|old| old.classes() != classes) {
            return Err(source.changed(b"", Change::Modified));
        }
    }
    options.raise(findings.doubt.as_ref())?;
    let earlier_doubt = match old.as_ref().map(Manifest::origin) {
        Some(Origin::Files(it)) if it.fingerprint == fingerprint && it.selection == *selection => {
            Some(it.findings.doubt.as_ref())
        }
        _ => None,
    };
    let encoding = Encoding::default();
    let deleted = options.spent.iter().filter(|it| files.binary_search_by(|file| file.path.cmp(it)).is_err());
    let deleted = Vec::from_iter(deleted.filter(|it| folder_of(it).contains(&b'=')));
    let mut paths = Vec::from_iter(files.iter().map(|file| &file.path).chain(deleted.iter().copied()));
    paths.sort();
    let partitioning = Partitioning::of(paths.into_iter().map(Vec::as_slice), selection, encoding);
    let unconverted = Conversions::new();
    let budget = BadRowBudget::new(source, options, old.as_ref());
    let context = |file: &File| Context {
        conversions: &unconverted,
        exclusions: &exclusions,
        token_bytes,
        selection,
        partitioning: &partitioning,
        listed: listed.get(&file.path),
        encoding,
        is_indexed: false,
        max_bad_rows: budget.most_in(&file.path),
    };
    let shares = options
        .sharing
        .as_ref()
        .map(|sharing| (sharing, Deal::new(files.iter(), selection.format, sharing.loads())));
    // Also for a job that has begun, since a new one would take its manifest for checked.
    let is_unproven = earlier_doubt.is_none_or(|it| it.is_some());
    let is_wanted = || options.raise(source.unanswered().as_ref()).map(|()| is_unproven);
    let by_holders = |wanted: &Checksums| {
        let (Some((sharing, deal)), found) = (&shares, Mutex::new(Checksums::new())) else {
            return Ok(Checksums::new());
        };
        let shards = Vec::from_iter(files.iter().filter(|it| wanted.contains_key(&it.path)).cloned());
        meter.begin(IndexStage::Hashing, shards.len() as u64, shards.iter().map(|it| it.stamp.bytes).sum());
        let on_part = &|file: &File, part| {
            if let Part::Checksums(checksums) = part {
                found.lock().unwrap().insert(file.path.clone(), checksums);
            }
            meter.add(1, 0);
            Ok(())
        };
        let gathering = Gathering {
            sharing,
            deal,
            source,
            room_for_mirrors: source.remote().and_then(|_| room_for_mirrors(&files, selection.format)),
            context: &|file| context(file),
            purpose: &|file| Purpose::Checksums(wanted[&file.path].clone()),
            patience: Patience::Waits,
            checkpoint: None,
            meter,
            on_part,
        };
        gathering.run(shards)?;
        Ok(found.into_inner().unwrap())
    };
    let wrong_checksum = later.check_checksums(&mut findings.notices, &is_wanted, &by_holders)?;
    drop(later);
    findings.doubt = wrong_checksum.or(findings.doubt);
    options.raise(findings.doubt.as_ref())?;
    let checkpoint =
        Checkpoint::open(path, selection, |logged| _ = known.insert(logged.file.path.clone(), logged))?;
    let (mut indexed, unknown) = reuse(files, known, |file| context(file).hash(&file.path));

    let folder = options.staging.as_deref().filter(|_| shares.is_none()).map(StagingFolder::new);
    let room = source.remote().and_then(|_| room_for_mirrors(&unknown, selection.format));
    let mut staging = folder
        .as_ref()
        .filter(|_| room.is_some())
        .and_then(|folder| folder.lock(source.location(), meter).ok());
    let has_mirrors = staging.is_some();
    let mut read_all = |mut files: Vec<File>, conversions: &Conversions, check: FileCheck| {
        if staging.is_none()
            && files.iter().any(|file| FileKind::of(&file.path, selection.format).is_staged())
        {
            staging = folder.as_ref().map(|folder| folder.lock(source.location(), meter)).transpose()?;
        }
        let read = |file: File| {
            let (input, context) =
                (Input::new(source, &file, meter), Context { conversions, ..context(&file) });
            let read = |input: Input| {
                checkpoint.record(|on_sample| IndexedFile::read(input, context, staging.as_ref(), on_sample))
            };
            let is_mirrored = has_mirrors && !FileKind::of(&file.path, selection.format).is_staged();
            let indexed = match &staging {
                Some(folder) if is_mirrored => mirroring(input, folder, read)?,
                _ => read(input)?,
            };
            check(&indexed)?;
            meter.add(1, 0);
            Ok::<_, CorpusError>(indexed)
        };
        meter.begin(IndexStage::Hashing, files.len() as u64, files.iter().map(|file| file.stamp.bytes).sum());
        let gathered = Mutex::new(Vec::new());
        if let Some((sharing, deal)) = &shares {
            let on_part = &|file: &File, part: Part| {
                let part = part.indexed().ok_or_else(|| source.changed(&file.path, Change::Modified))?;
                meter.add(1, 0);
                check(&part).map(|()| gathered.lock().unwrap().push(part))
            };
            let gathering = Gathering {
                sharing,
                deal,
                source,
                room_for_mirrors: room,
                context: &|file: &File| Context { conversions, ..context(file) },
                purpose: &|_| Purpose::Index,
                patience: Patience::Waits,
                checkpoint: Some(&checkpoint),
                meter,
                on_part,
            };
            files = gathering.run(files)?;
        }
        let mut indexed = gathered.into_inner().unwrap();
        for (threads, files) in passes(source, files, selection) {
            indexed.extend(on_threads(threads, files, read)?);
        }
        meter.report();
        Ok::<_, CorpusError>(indexed)
    };
    let schema = SchemaCheck::new(source);
    let check = |file: &IndexedFile| budget.spend_on(file).and_then(|()| schema.check(file));
    indexed.iter().try_for_each(check)?;
    indexed.extend(read_all(unknown, &unconverted, &check)?);
    // Only all schemas together say which files differ from the rest, so those are read twice.
    let mut conversions = schema.finish(&indexed, options)?;
    conversions.extend(deleted.into_iter().map(|path| (path.clone(), Default::default())));
    let is_outdated =
        |it: &mut IndexedFile| it.note.conversion != conversion_hash(&conversions, &it.file.path);
    let outdated = Vec::from_iter(indexed.extract_if(.., is_outdated).map(|it| it.file));
    if !outdated.is_empty() {
        indexed.extend(read_all(outdated, &conversions, &|_| Ok(()))?);
    }
    indexed.sort_unstable_by(|a, b| a.file.path.cmp(&b.file.path));

    if let Some(expected) = expected
        && let Some(changed) = indexed.iter().find(|now| expected[&now.file.path].samples != now.samples)
    {
        return Err(source.changed(&changed.file.path, Change::Modified));
    }
    let hashes_of = &|it: &IndexedFile| {
        let mut hashes = Vec::new();
        // The old manifest has only the hashes of stored bytes.
        if it.parts.is_empty() {
            let context = Context { conversions: &conversions, ..context(&it.file) };
            IndexedFile::read(Input::new(source, &it.file, meter), context, None, &mut |sample| {
                hashes.push(sample.content());
                Ok(())
            })?;
        }
        for part in &it.parts {
            hashes.extend(checkpoint.read(part)?.iter().map(Extent::content));
        }
        Ok(hashes)
    };
    let read = ReadCorpus {
        source,
        files: &indexed,
        exclusions: &exclusions,
        spent: &options.spent,
        earlier_doubt,
        is_waived: &|path| train_on.matches(path) || options.accepted.contains(path),
        hashes_of,
        meter,
    };
    // The flag that allows missing shards must hide no other doubt.
    findings.doubt = check_samples(read)?.or(Doubt::graver(findings.doubt, source.unanswered()));
    options.raise(findings.doubt.as_ref())?;
    meter.begin(IndexStage::Writing, 0, 0);
    let schemas = schemas::number(&mut indexed);
    let staged = indexed.iter().filter_map(|it| Some(StagedFile { copy: it.copy?, file: it.file.clone() }));
    let without_samples = indexed.iter().filter(|it| it.copy.is_none() && it.samples.is_empty());
    let noted = indexed.iter().filter(|it| it.note != FileNote::default());
    findings.notes = noted.map(|it| (it.file.path.clone(), it.note)).collect();
    let with_bad_rows = indexed.iter().filter(|it| !it.bad_rows.is_empty());
    findings.bad_rows = with_bad_rows.map(|it| (it.file.path.clone(), it.bad_rows.clone())).collect();
    if let Some(shards) = names(indexed.iter().filter(|it| it.note.left_out > 0).map(|it| &it.file)) {
        let entries: u64 = indexed.iter().map(|it| it.note.left_out).sum();
        findings.notices.push(format!(
            "leaving out {entries} entries of {shards}: they are hidden, have no extension, or lie in a __folder__"
        ));
    }
    let whole = indexed.iter().filter(|it| exclusions.get(&it.file.path) == Some(&Excluded::All));
    if let Some(shards) = names(whole.map(|it| &it.file)) {
        findings.notices.push(format!("leaving out {shards}: Energon's list excludes it"));
    }
    if let Some(shards) = names(indexed.iter().filter(|it| it.note.excluded > 0).map(|it| &it.file)) {
        let samples: u64 = indexed.iter().map(|it| it.note.excluded).sum();
        findings
            .notices
            .push(format!("leaving out {samples} samples of {shards}: Energon's list excludes them"));
    }
    (findings.exclusions, findings.token_bytes) = (exclusions.clone(), token_bytes);
    // No later listing may pass for this one, if a file was left out or unchecked, or not read as it was listed.
    let is_in_question = !options.left_out.is_empty()
        || !options.accepted.is_empty()
        || source.unanswered().is_some()
        || indexed.iter().any(|it| it.file.stamp.version.is_empty());
    let samples: u64 = indexed.iter().map(|it| it.samples.count).sum();
    let tallied = if is_worth_tallies(&indexed, selection.format) { &indexed[..] } else { &[] };
    let files = Files {
        selection: selection.clone(),
        skips_metadata,
        fingerprint: fingerprint ^ u128::from(is_in_question),
        without_samples: without_samples.map(|it| it.file.clone()).collect(),
        staged: staged.collect(),
        tallies: tallied.iter().map(|it| (it.file.clone(), it.samples)).collect(),
        compressor: reshuffle_compression::compressor(),
        schemas,
        conversions,
        classes,
        encoding,
        findings,
    };
    let tidy = |it: &LockedFolder| it.keep_only_copies_of(&files.staged, indexed.iter().map(|it| &it.file));
    match (staging, &options.staging) {
        (Some(locked), _) => tidy(&locked),
        (None, Some(own_share)) if shares.is_some() => StagingFolder::new(own_share).tidy(tidy),
        _ => {}
    }
    // After a touch the manifest stays, and so does the checkpoint, which vouches for the files' new stamps.
    if let Some(old) = old.as_ref().filter(|old| old.path() == path)
        && has_todays_checks(old)
        && samples >= LEAST_SAMPLES_TO_KEEP
        && checkpoint.bytes() <= MOST_CHECKPOINT_BYTES_A_SAMPLE * samples
        && matches!(old.origin(), Origin::Files(earlier) if earlier.differs_only_in_stamps(&files))
        && (!options.refresh || old.verify_entries().is_ok())
    {
        return Ok(old.clone());
    }
    let (corpus, old) = (source.location(), old.as_ref());
    let ranking =
        Ranking { corpus, indexed: &indexed, checkpoint: &checkpoint, old, validation: &validation, path };
    let manifest = needed_work(|| ranking.write_manifest(files.clone()))?;
    checkpoint.remove();
    Ok(manifest)
}

/// Senders deal shards by their tallies, so without those they would look for mirrors elsewhere than indexing has put them.
fn is_worth_tallies(files: &[IndexedFile], format: Format) -> bool {
    let loose = files.iter().filter(|it| FileKind::of(&it.file.path, format) == FileKind::Whole).count();
    let shards_in_place = files.iter().filter(|it| it.copy.is_none()).count().saturating_sub(loose);
    files.iter().map(|it| it.samples.count).sum::<u64>() >= LEAST_SAMPLES_A_TALLY * files.len() as u64
        || shards_in_place > 0 && loose <= shards_in_place.max(MOST_TALLIES_OF_LOOSE_FILES)
}

/// Refuses what [`find_unmatched`] finds, where no flag waives that.
pub fn refuse_unmatched(
    source: &dyn Source,
    globs: &BTreeSet<String>,
    may_match: bool,
) -> Result<(), CorpusError> {
    let search = Filter::new("--exclude", globs)?.into_search();
    if may_match && !globs.is_empty() {
        source.list(&search, &|_| {})?;
    }
    let Some(glob) = search.unmatched().next() else { return Ok(()) };
    let name = format!("--exclude '{}'", printable(glob.as_bytes()));
    let problem = format!("matches nothing in {}", source.location());
    Err(CorpusError::unusable(name, problem, "correct the glob, or drop it"))
}

/// The files of an earlier manifest. A refresh takes none that would now be divided or compressed otherwise.
fn earlier_results(manifest: &Manifest, options: &IndexOptions) -> Result<ByPath, CorpusError> {
    let Origin::Files(files) = manifest.origin() else { return Ok(ByPath::default()) };
    let is_comparable = !manifest.is_of_an_earlier_version()
        && files.selection.within_a_file() == options.selection.within_a_file()
        && (files.staged.is_empty() || files.compressor == reshuffle_compression::compressor());
    if is_comparable || !options.refresh {
        IndexedFile::all_in(manifest, files)
    } else {
        Ok(ByPath::default())
    }
}

/// Finds the changes that show without reading any file. `files` is sorted by path.
pub fn compare_listing(source: &dyn Source, files: &[File], expected: &ByPath) -> Result<(), CorpusError> {
    let is_listed = |path: &Vec<u8>| files.binary_search_by(|file| file.path.cmp(path)).is_ok();
    if let Some(path) = expected.keys().filter(|path| !is_listed(path)).min() {
        return Err(source.changed(path, Change::Removed));
    }
    files.iter().try_for_each(|file| {
        let change = match expected.get(&file.path).map(|indexed| indexed.file.stamp.bytes) {
            None => Change::Added,
            Some(bytes) if file.stamp.bytes < bytes => Change::Truncated,
            Some(bytes) if file.stamp.bytes > bytes => Change::Modified,
            Some(_) => return Ok(()),
        };
        Err(source.changed(&file.path, change))
    })
}

/// Splits the files into those whose earlier results still hold and those that must be read.
pub fn reuse(
    files: Vec<File>,
    mut known: ByPath,
    context: impl Fn(&File) -> u64,
) -> (Vec<IndexedFile>, Vec<File>) {
    let (mut indexed, mut unknown) = (Vec::new(), Vec::new());
    for file in files {
        match known.remove(&file.path).filter(|_| !file.stamp.version.is_empty()) {
            Some(earlier) if earlier.file == file && earlier.note.context == context(&file) => {
                indexed.push(earlier)
            }
            _ => unknown.push(file),
        }
    }
    (indexed, unknown)
}
