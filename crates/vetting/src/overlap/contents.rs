//! Counts the samples of offered files whose bytes a job has, or has dropped. It decides nothing: equal bytes may be a
//! copy, or chance.

use std::collections::BTreeMap;

use rayon::prelude::*;
use reshuffle_corpus::{
    CorpusError, Manifest, Patience,
    vet::{
        ByPath, Extent, File, FileKind, Files, Filter, IndexedFile, Input, Offer, ProgressMeter, Renamed,
        Source, Stamp, Storage, connect, file_name, folder_of, root_of, scan, seal,
    },
};
use reshuffle_plan::SampleId;
use rustc_hash::{FxHashMap, FxHashSet};

use super::Pair;

/// These take 400 MB. More are compared in turns, each of which reads the manifests again.
const SAMPLES_AT_ONCE: u64 = 1 << 24;

/// How many of a file's samples have their like in the job.
#[derive(Clone, Copy, Default)]
pub struct Shared {
    pub samples: u64,
    /// With those that only look so, or may have been counted twice. They are no reason to leave a file out.
    pub suspected: u64,
    /// The number of them whose bytes the job has dropped, and trains on under no other key.
    pub dropped: u64,
}

/// What the job does with some bytes. The last that applies counts.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Use {
    HeldOut,
    Dropped,
    Trained,
}

/// A hash, and the size before compression.
type Mark = (u64, u64);

/// A manifest, and the means to read its files again.
struct Side<'a> {
    manifest: &'a Manifest,
    indexed: &'a Files,
    files: &'a ByPath,
    source: Option<&'a dyn Source>,
    /// Sorted.
    dropped: &'a [SampleId],
}

/// Has only the files that share something.
pub fn shared<'a>(
    offer: Offer,
    files: &'a ByPath,
    pairs: &[Pair],
) -> Result<BTreeMap<&'a [u8], Shared>, CorpusError> {
    let Offer { source, manifest, indexed, .. } = offer;
    let offered = Side { manifest, indexed, files, source: Some(source), dropped: &[] };
    let storages =
        Vec::from_iter(pairs.iter().map(|it| connect(it.own.location.as_ref()?, Patience::Reports).ok()));
    let sides = Vec::from_iter(pairs.iter().zip(&storages).map(|(it, storage)| Side {
        manifest: it.own.manifest,
        indexed: it.indexed,
        files: &it.files,
        source: if let Some(Storage::Files(source)) = storage { Some(&**source) } else { None },
        dropped: &it.own.dropped,
    }));

    let mut unread = vec![FxHashSet::default(); sides.len()];
    let mut found = count(files, &|each| offered.contents(each).map(drop), &mut |each| {
        sides
            .iter()
            .zip(&mut unread)
            .try_for_each(|(side, unread)| side.contents(each).map(|it| *unread = it))
    })?;
    found.iter_mut().for_each(|it| it.1.samples = it.1.suspected);
    if unread.iter().any(|it| !it.is_empty()) {
        found.extend(count(files, &|each| offered.outlines(|_| true, each), &mut |each| {
            sides
                .iter()
                .zip(&unread)
                .try_for_each(|(side, unread)| side.outlines(|it| unread.contains(it), each))
        })?);
    }
    for by_size in [true, false] {
        let otherwise = count(
            files,
            &|each| pairs.iter().try_for_each(|it| it.read_as_its_own(files, by_size, each)),
            &mut |each| sides.iter().try_for_each(|it| it.contents(each).map(drop)),
        )?;
        found.extend(otherwise.into_iter().filter_map(|(path, it)| match files[path].samples.count {
            samples if by_size => (it.suspected >= samples).then_some((path, Shared { samples, ..it })),
            _ => Some((path, it)),
        }));
    }
    let mut most = BTreeMap::<_, Shared>::new();
    for (path, more) in found {
        let it = most.entry(path).or_default();
        (it.samples, it.dropped) = (it.samples.max(more.samples), it.dropped.max(more.dropped));
        it.suspected = it.suspected.max(more.suspected);
    }
    Ok(most)
}

type EachSample<'a> = &'a mut dyn FnMut(&IndexedFile, Mark, Use);

fn count<'a>(
    files: &'a ByPath,
    offered: &dyn Fn(EachSample) -> Result<(), CorpusError>,
    of_the_job: &mut dyn FnMut(EachSample) -> Result<(), CorpusError>,
) -> Result<Vec<(&'a [u8], Shared)>, CorpusError> {
    let mut counts = Vec::from_iter(files.keys().map(|path| (&path[..], Shared::default())));
    let numbers = FxHashMap::from_iter(counts.iter().map(|it| it.0).zip(0u32..));
    let turns = files.values().map(|it| it.samples.count).sum::<u64>().div_ceil(SAMPLES_AT_ONCE);
    for turn in 0..turns {
        // The first of each mark says what the job does with it.
        let mut table = Vec::<(Mark, u32, Option<Use>)>::new();
        offered(&mut |it, mark, _| {
            table.extend((mark.0 % turns == turn).then(|| (mark, numbers[&it.file.path[..]], None)))
        })?;
        if table.is_empty() {
            continue;
        }
        table.par_sort_unstable();
        of_the_job(&mut |_, mark, usage| {
            let first = if mark.0 % turns == turn { table.partition_point(|it| it.0 < mark) } else { return };
            if let Some((.., earlier)) = table.get_mut(first).filter(|it| it.0 == mark) {
                *earlier = Some(usage).max(*earlier);
            }
        })?;
        for alike in table.chunk_by(|a, b| a.0 == b.0) {
            let Some(usage) = alike[0].2 else { continue };
            for &(_, file, _) in alike {
                let shared = &mut counts[file as usize].1;
                shared.suspected += 1;
                shared.dropped += u64::from(usage == Use::Dropped);
            }
        }
    }
    counts.retain(|it| it.1.suspected > 0);
    Ok(counts)
}

impl Side<'_> {
    fn samples(&self, mut each: impl FnMut(&IndexedFile, Extent, Use)) -> Result<(), CorpusError> {
        let mut ids = (0..).map(SampleId);
        for batch in scan(self.manifest) {
            for ((file, sample), id) in batch?.into_iter().zip(&mut ids) {
                let usage = match self.dropped.binary_search(&id) {
                    Ok(_) => Use::Dropped,
                    Err(_) if id.0 < self.manifest.sizes().samples() => Use::Trained,
                    Err(_) => Use::HeldOut,
                };
                if let Some(file) = self.files.get(&file.path) {
                    each(file, sample, usage);
                }
            }
        }
        Ok(())
    }

    /// Up to 0.3.0 a manifest had only the hash of a compressed sample's stored form, which depends on its key. So such
    /// files are read again. Returns those that are no longer there to be read.
    fn contents(&self, each: EachSample) -> Result<FxHashSet<Vec<u8>>, CorpusError> {
        let (mut unread, mut dropped) = (FxHashMap::<Vec<u8>, Use>::default(), FxHashSet::default());
        self.samples(|own, sample, usage| {
            let path = &own.file.path[..];
            if sample.uncompressed_hash.is_some() || sample.size == sample.uncompressed_size {
                each(own, (sample.content(), sample.uncompressed_size), usage);
            } else {
                unread.entry(path.into()).and_modify(|it| *it = usage.max(*it)).or_insert(usage);
                dropped.extend((usage == Use::Dropped).then(|| sample.name.key(path)));
            }
        })?;
        let (partitioning, meter) = (self.indexed.partitioning(), ProgressMeter::new(&|_| {}));
        let mut gone = FxHashSet::default();
        for (path, usage) in unread {
            let (own, mut marks) = (&self.files[&path], Vec::new());
            let file = File { path, stamp: Stamp::of_any_version(own.file.stamp.bytes) };
            let mut note = |it: Extent| {
                let usage = if dropped.contains(&it.name.key(&file.path)) { Use::Dropped } else { usage };
                let is_compressed = it.size != it.uncompressed_size;
                marks.extend(is_compressed.then_some(((it.content(), it.uncompressed_size), usage)));
                Ok(())
            };
            let context = self.indexed.context(&partitioning);
            match self
                .source
                .map(|it| IndexedFile::read(Input::new(it, &file, &meter), context, None, &mut note))
            {
                Some(Ok(read)) if read.samples == own.samples => {
                    marks.into_iter().for_each(|(mark, usage)| each(own, mark, usage))
                }
                Some(Err(error)) if error.is_transient() => return Err(error),
                _ => _ = gone.insert(file.path),
            }
        }
        Ok(gone)
    }

    /// All that is left to know a sample by if its file is gone: its name within that file, and its two sizes.
    fn outlines(&self, is_wanted: impl Fn(&[u8]) -> bool, each: EachSample) -> Result<(), CorpusError> {
        self.samples(|own, it, usage| {
            if is_wanted(&own.file.path) && it.size != it.uncompressed_size {
                each(
                    own,
                    (twox_hash::XxHash3_64::oneshot(&seal(&it.name, it.size)), it.uncompressed_size),
                    usage,
                )
            }
        })
    }
}

impl Pair<'_> {
    /// A shard's rows also depend on its folder, its neighbours and the flags. So it is read as the job's own are:
    /// those of its size, or else those of its partition and those of none that have dropped rows. One that lacks their
    /// partitions' columns is read as all that have dropped or held-out rows.
    fn read_as_its_own(&self, files: &ByPath, by_size: bool, each: EachSample) -> Result<(), CorpusError> {
        let root = root_of(self.offer.source.location()).unwrap_or_default();
        let (ours, theirs) = (self.indexed.partitioning(), self.offer.indexed.partitioning());
        let [own_flags, flags] =
            [self.indexed, self.offer.indexed].map(|it| (it.selection.within_a_file(), it.encoding));
        let shape = |it: &IndexedFile| by_size.then_some((it.file.stamp.bytes, it.samples.count));
        // For each way of reading, one of the files, and whether any has dropped samples, and any is held out.
        let validation = Filter::new("--validation", &self.indexed.selection.validation)?;
        let mut readings = FxHashMap::<_, BTreeMap<_, _>>::default();
        for (path, own) in self.files.iter().filter(|it| it.1.copy.is_some()) {
            let reading = (seal(&ours.values(path), 0), own.note.conversion);
            let alike =
                readings.entry(shape(own)).or_default().entry(reading).or_insert((path, false, false));
            alike.2 |= validation.matches(path);
            alike.1 |= self.dropped.contains_key(path);
        }
        for (path, offered) in files.iter().filter(|it| it.1.copy.is_some() || by_size) {
            let full_path = [&root[..], path].concat();
            let values = theirs.values(path);
            let reading = (seal(&values, 0), offered.note.conversion);
            for (own_reading, &(own_path, has_dropped, has_held_out)) in
                readings.get(&shape(offered)).into_iter().flatten()
            {
                // Under another value of a column they are other rows. But no drop is undone by moving a file.
                let own_values = ours.values(own_path);
                let differs = |it: &(_, _)| own_values.iter().any(|own| own.0 == it.0 && own.1 != it.1);
                if (own_reading, &own_flags) == (&reading, &flags)
                    || !has_dropped && values.iter().any(differs)
                {
                    continue;
                }
                let mut partitions =
                    folder_of(own_path).split(|&it| it == b'/').filter(|it| it.contains(&b'='));
                let is_related = (has_dropped || !own_values.is_empty())
                    && partitions.all(|own| full_path.split(|&it| it == b'/').any(|it| it == own));
                let has_left_its_partition = (has_dropped || has_held_out)
                    && own_values.iter().any(|own| values.iter().all(|it| it.0 != own.0))
                    && FileKind::by_name(path) == FileKind::by_name(own_path);
                if !by_size && !is_related && !has_left_its_partition {
                    continue;
                }
                let source = Renamed { source: self.offer.source, file: &offered.file };
                // Its own name says how it is compressed, but a conversion goes by the other's.
                let name = file_name(if by_size || own_reading.1 != 0 { own_path } else { path });
                let file = File { path: [folder_of(own_path), name].concat(), ..offered.file.clone() };
                let (meter, context) = (ProgressMeter::new(&|_| {}), self.indexed.context(&ours));
                let read = IndexedFile::read(Input::new(&source, &file, &meter), context, None, &mut |it| {
                    each(offered, (it.content(), it.uncompressed_size), Use::Trained);
                    Ok(())
                });
                read.err().filter(|it| it.is_transient() || it.is_denied()).map_or(Ok(()), Err)?;
            }
        }
        Ok(())
    }
}
