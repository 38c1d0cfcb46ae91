//! Indexing files and objects: list them, hash those not yet known, rank the samples.

use std::{path::Path, sync::Mutex};

use rayon::prelude::*;
use reshuffle_plan::SizeProfile;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use super::{IndexOptions, IndexStage, Meter, checkpoint::Checkpoint};
use crate::{
    Change, CorpusError, Format, Manifest, Selection, key,
    manifest::{Draft, Entry, Origin, Place},
    selection::Filter,
    shard,
    source::{File, Scan, Source, Stamp},
};

/// Hundreds of threads can each hold a file of this size.
const SMALL_FILE_BYTES: u64 = 256 << 10;
/// How much of a file is searched for signs that it holds many samples.
const SNIFFED_BYTES: u64 = 256 << 10;

/// One sample's part of a file.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Extent {
    /// Empty if the sample is the whole file.
    pub stem: Vec<u8>,
    pub offset: u64,
    pub size: u64,
    pub hash: [u8; 32],
}

#[derive(Serialize, Deserialize)]
pub struct Hashed {
    file: File,
    /// In the order in which they lie in the file.
    samples: Vec<Extent>,
}

/// Earlier results, by path.
type Known = FxHashMap<Vec<u8>, (Stamp, Vec<Extent>)>;

/// Sums up the listing without keeping it.
pub fn fingerprint(source: &dyn Source, selection: &Selection, meter: &Meter) -> Result<u128, CorpusError> {
    let sum = Mutex::new(0u128);
    list(source, &selection.filter()?, meter, &|file| {
        let fingerprint = file.fingerprint();
        let mut sum = sum.lock().unwrap();
        *sum = sum.wrapping_add(fingerprint);
    })?;
    Ok(sum.into_inner().unwrap())
}

/// Without `options.refresh`, `old` is replaced only if the samples prove the same, as after a copy or a touch.
pub fn index(
    source: &dyn Source,
    old: Option<Manifest>,
    path: &Path,
    options: &IndexOptions,
    meter: &Meter,
) -> Result<Manifest, CorpusError> {
    let (filter, format) = (options.selection.filter()?, options.selection.format);
    let files = Mutex::new(Vec::new());
    list(source, &filter, meter, &|file| files.lock().unwrap().push(file))?;
    for glob in filter.unmatched() {
        tracing::warn!("--exclude '{glob}' matches nothing in {}", source.location());
    }
    let mut files = files.into_inner().unwrap();
    files.par_sort_unstable_by(|a, b| a.path.cmp(&b.path));
    // An empty object `a` and a folder marker `a/` are listed under one name.
    files.dedup_by(|a, b| a.path == b.path);
    for file in &files {
        format.check_path(&file.path, || source.name(&file.path))?;
    }
    refuse_clashes(source, &files, format)?;
    warn_of_unlikely_samples(source, &files, format);

    let (mut known, expected) = match old.as_ref().map(recall).transpose() {
        Ok(Some(known)) if !options.refresh => (known.clone(), Some(known)),
        Err(error) if !options.refresh => return Err(error),
        known => (known.ok().flatten().unwrap_or_default(), None),
    };
    if let Some(expected) = &expected {
        compare_listing(source, &files, expected)?;
    }
    let checkpoint = Checkpoint::open(path, |Hashed { file, samples }| {
        known.insert(file.path, (file.stamp, samples));
    })?;
    let (mut hashed, mut unknown) = reuse(files, known, format);

    let hash_and_log = |file| {
        let hashed = hash(source, format, file, meter)?;
        checkpoint.record(&hashed).map(|()| hashed)
    };
    meter.begin(IndexStage::Hashing, unknown.len() as u64, unknown.iter().map(|file| file.stamp.bytes).sum());
    let mut passes = Vec::new();
    if let Some(source) = source.distant() {
        let small: Vec<_> = unknown.extract_if(.., |file| file.stamp.bytes <= SMALL_FILE_BYTES).collect();
        passes.push((source.most_reads().min(small.len()), small));
    }
    passes.push((source.useful_concurrency(), unknown));
    for (threads, files) in passes {
        // Bridging hands out one file at a time in path order, which suits disks and keeps all threads busy.
        let hash_all = || files.into_iter().par_bridge().map(hash_and_log).collect::<Result<Vec<_>, _>>();
        hashed.extend(with_threads(threads, hash_all)?);
    }
    meter.report();

    if let Some(expected) = expected
        && let Some(changed) = hashed.iter().find(|now| expected[&now.file.path].1 != now.samples)
    {
        return Err(source.changed(&changed.file.path, Change::Modified));
    }
    meter.begin(IndexStage::Writing, 0, 0);
    let manifest = write(source, &hashed, options.selection.clone(), path)?;
    checkpoint.remove();
    Ok(manifest)
}

fn list(
    source: &dyn Source,
    filter: &Filter,
    meter: &Meter,
    found: &(dyn Fn(File) + Sync),
) -> Result<(), CorpusError> {
    meter.begin(IndexStage::Listing, 0, 0);
    source.list(filter, &|file| {
        meter.add(1, file.stamp.bytes);
        found(file);
    })?;
    meter.report();
    Ok(())
}

/// A bucket can hold both a shard `a.tar` and an object `a.tar/b`, whose keys might then be the same.
fn refuse_clashes(source: &dyn Source, files: &[File], format: Format) -> Result<(), CorpusError> {
    for shard in files.iter().filter(|file| format.is_shard(&file.path)) {
        let folder = [&shard.path[..], b"/"].concat();
        let next = files.get(files.partition_point(|file| file.path < folder));
        if next.is_some_and(|file| file.path.starts_with(&folder)) {
            return Err(CorpusError::unusable(
                source.name(&shard.path),
                "is both a shard and a folder",
                "rename one",
            ));
        }
    }
    Ok(())
}

/// Warns of files beside shards, on which few people mean to train.
fn warn_of_unlikely_samples(source: &dyn Source, files: &[File], format: Format) {
    let (shards, others): (Vec<_>, Vec<_>) = files.iter().partition(|file| format.is_shard(&file.path));
    if let (Some(_), Some(first)) = (shards.first(), others.first()) {
        let more = if others.len() > 1 { format!(" (and {} more)", others.len() - 1) } else { "".into() };
        tracing::warn!(
            "{}{more} lies beside tar shards, and is a sample too; --exclude GLOB leaves it out",
            source.name(&first.path)
        );
    }
}

/// Reads a manifest back into the files that it was made from.
fn recall(manifest: &Manifest) -> Result<Known, CorpusError> {
    let Origin::Files { empty_shards, .. } = manifest.origin() else { return Ok(Known::default()) };
    let mut known: Known =
        empty_shards.iter().map(|file| (file.path.clone(), (file.stamp.clone(), vec![]))).collect();
    for sample in 0..manifest.sizes().samples() {
        let Entry { size, hash, key, place } = manifest.entry(sample)?;
        let Place { path_bytes, offset, stamp } = place.ok_or_else(|| manifest.damaged_at(sample))?;
        let stem = key.get(path_bytes + 1..).unwrap_or_default().into();
        let (_, samples) =
            known.entry(key[..path_bytes].into()).or_insert_with(|| (stamp, Vec::with_capacity(1)));
        samples.push(Extent { stem, offset, size, hash });
    }
    known.values_mut().for_each(|(_, samples)| samples.sort_unstable_by_key(|sample| sample.offset));
    Ok(known)
}

/// Finds the changes that show without reading any file. `files` is sorted by path.
fn compare_listing(source: &dyn Source, files: &[File], expected: &Known) -> Result<(), CorpusError> {
    let is_listed = |path: &Vec<u8>| files.binary_search_by(|file| file.path.cmp(path)).is_ok();
    if let Some(path) = expected.keys().filter(|path| !is_listed(path)).min() {
        return Err(source.changed(path, Change::Removed));
    }
    files.iter().try_for_each(|file| {
        let change = match expected.get(&file.path) {
            None => Change::Added,
            Some((stamp, _)) if file.stamp.bytes < stamp.bytes => Change::Truncated,
            Some((stamp, _)) if file.stamp.bytes > stamp.bytes => Change::Modified,
            Some(_) => return Ok(()),
        };
        Err(source.changed(&file.path, change))
    })
}

/// Splits the files into those whose earlier results still hold and those that must be read.
fn reuse(files: Vec<File>, mut known: Known, format: Format) -> (Vec<Hashed>, Vec<File>) {
    let (mut hashed, mut unknown) = (Vec::new(), Vec::new());
    for file in files {
        let was_shard = |samples: &[Extent]| samples.first().is_none_or(|sample| !sample.stem.is_empty());
        match known.remove(&file.path) {
            Some((stamp, samples))
                if stamp == file.stamp && was_shard(&samples) == format.is_shard(&file.path) =>
            {
                hashed.push(Hashed { file, samples });
            }
            _ => unknown.push(file),
        }
    }
    (hashed, unknown)
}

/// Uses a thread for each core, or `at_least` threads where reads mostly wait.
fn with_threads<T: Send>(at_least: usize, work: impl FnOnce() -> T + Send) -> T {
    let wider = (at_least > rayon::current_num_threads())
        .then(|| rayon::ThreadPoolBuilder::new().num_threads(at_least).build());
    match wider {
        Some(Ok(pool)) => pool.install(work),
        _ => work(),
    }
}

fn hash(source: &dyn Source, format: Format, file: File, meter: &Meter) -> Result<Hashed, CorpusError> {
    let on_read = |bytes| meter.add(0, bytes);
    let mut scan = Scan::new(source, &file, &on_read);
    let samples = if format.is_shard(&file.path) {
        shard::samples(scan, &source.name(&file.path))?
    } else {
        let (size, mut hasher) = (file.stamp.bytes, blake3::Hasher::new());
        let mut start = Vec::new();
        scan.read(size.min(SNIFFED_BYTES), |piece| start.extend(piece))?;
        format.check_start(&start, || source.name(&file.path))?;
        hasher.update(&start);
        scan.read(scan.remaining(), |piece| _ = hasher.update(piece))?;
        vec![Extent { stem: Vec::new(), offset: 0, size, hash: hasher.finalize().into() }]
    };
    if let Some(key) = samples.iter().map(|sample| key_of(&file, sample)).find(|key| !key::is_contained(key))
    {
        let problem = "cannot be a key, which is a plain relative path of at most 4,096 bytes";
        return Err(CorpusError::unusable(source.name(&key), problem, "rename it"));
    }
    meter.add(1, 0);
    Ok(Hashed { file, samples })
}

fn key_of(file: &File, sample: &Extent) -> Vec<u8> {
    if sample.stem.is_empty() { file.path.clone() } else { [&file.path[..], &sample.stem].join(&b'/') }
}

fn write(
    source: &dyn Source,
    hashed: &[Hashed],
    selection: Selection,
    path: &Path,
) -> Result<Manifest, CorpusError> {
    let mut ranked: Vec<_> = hashed
        .par_iter()
        .flat_map_iter(|Hashed { file, samples }| {
            samples
                .iter()
                .map(move |sample| ((sample.size, key::tie_break(&key_of(file, sample))), file, sample))
        })
        .collect();
    ranked.par_sort_unstable_by(|a, b| a.0.cmp(&b.0).then_with(|| key_of(a.1, a.2).cmp(&key_of(b.1, b.2))));
    let corpus = source.location().to_string();
    let samples = match u32::try_from(ranked.len()) {
        Ok(0) => return Err(CorpusError::Empty { corpus }),
        Ok(samples) => samples,
        Err(_) => return Err(CorpusError::unusable(corpus, "has 2^32 samples or more", "split it")),
    };
    let entry = |id: u32| {
        let (_, file, sample) = ranked[id as usize];
        let place = Place { path_bytes: file.path.len(), offset: sample.offset, stamp: file.stamp.clone() };
        Entry { size: sample.size, hash: sample.hash, key: key_of(file, sample), place: Some(place) }
    };
    // A few very long keys spill instead of widening every slot.
    let widths = (0..samples).into_par_iter().map(|id| entry(id).slot_bytes()).map(|width| (width, width));
    let (widest, total) = widths.reduce(|| (0, 0), |a, b| (a.0.max(b.0), a.1 + b.1));
    let slot_bytes = widest.min(total / ranked.len() * 3 / 2);

    let fingerprint =
        hashed.par_iter().map(|hashed| hashed.file.fingerprint()).reduce(|| 0, u128::wrapping_add);
    let empty_shards =
        hashed.iter().filter(|hashed| hashed.samples.is_empty()).map(|hashed| hashed.file.clone());
    let origin = Origin::Files { selection, fingerprint, empty_shards: empty_shards.collect() };
    let sizes = SizeProfile::of(samples, |id| ranked[id as usize].2.size);
    Draft { origin, sizes, slot_bytes, entry: &entry }.write(path)
}
