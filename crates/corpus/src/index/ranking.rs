//! Gives the samples their ids, and writes the manifest.
//!
//! Ids go by size, so that a scheme can match sizes without a table of the corpus. It is the size before
//! compression, unless that misleads so much that some epochs would move most of the stored bytes. The validation split comes last, so the training samples
//! have the ids that they would have without it.

use std::{
    fs,
    io::{self, BufReader, BufWriter, Read, Seek, Write},
    path::Path,
};

use rayon::prelude::*;
use reshuffle_plan::{
    SizeProfile, SizeProfileBuilder,
    grid::{GridError, GridSpec},
    is_unbalanced_by_compression,
};
use rustc_hash::FxHashMap;

use super::sorter::{Rank, Sorted, Sorter, nameless_beside};
use crate::{
    CorpusError, Location, Manifest,
    filter::Filter,
    formats::Extent,
    hashing::{Checkpoint, IndexedFile},
    key,
    manifest::{Draft, Entry, Files, Origin, Place, scan},
    source::Stamp,
};

/// Of the checkpoint's parts. They hold up to a million samples.
const MOST_PARTS_AT_ONCE: usize = 256;
/// So few stay in the cache, and their memory is used again.
const PARTS_A_THREAD: usize = 4;

/// A sample's file's place in [`Ranking::indexed`], and where it lies there.
type Sample = (usize, Extent);

pub struct Ranking<'a> {
    pub corpus: &'a Location,
    pub indexed: &'a [IndexedFile],
    /// Has the samples of the files that have `parts`.
    pub checkpoint: &'a Checkpoint,
    /// Has those of the others.
    pub old: Option<&'a Manifest>,
    pub validation: &'a Filter,
    pub path: &'a Path,
}

impl Ranking<'_> {
    pub fn write_manifest(&self, mut files: Files) -> Result<Manifest, CorpusError> {
        self.check_count()?;
        let failed = CorpusError::writing(self.path);
        let mut sorted = self.sort(|sample| sample.uncompressed_size)?;
        let mut stored_sizes = BufWriter::new(nameless_beside(self.path).map_err(&failed)?);
        let note = |size: u64| {
            if files.staged.is_empty() { Ok(()) } else { stored_sizes.write_all(&size.to_le_bytes()) }
        };
        let (mut sizes, slot_bytes) = self.measure(&sorted, note).map_err(&failed)?;
        files.findings.by_stored_size = compress_unevenly(stored_sizes, &sizes).map_err(&failed)?;
        if files.findings.by_stored_size {
            drop(sorted);
            sorted = self.sort(|sample| sample.size)?;
            (sizes, _) = self.measure(&sorted, |_| Ok(())).map_err(&failed)?;
        }
        let draft = Draft { origin: Origin::Files(files), sizes, slot_bytes };
        draft.write(self.path, self.batches(&sorted), |(_, sample)| self.entry(sample))
    }

    fn check_count(&self) -> Result<(), CorpusError> {
        let training = self.indexed.iter().filter(|it| !self.validation.matches(&it.file.path));
        let corpus = self.corpus.to_string();
        match training.map(|it| it.samples.count).sum() {
            0 => Err(CorpusError::Empty { corpus }),
            1..=GridSpec::MAX_SAMPLES => Ok(()),
            samples => {
                let problem = format!("is refused: {}", GridError::TooManySamples(samples));
                Err(CorpusError::unusable(corpus, problem, "split it"))
            }
        }
    }

    fn sort(&self, size: fn(&Extent) -> u64) -> Result<Sorted<Sample>, CorpusError> {
        let failed = CorpusError::writing(self.path);
        let split = Vec::from_iter(self.indexed.iter().map(|it| self.validation.matches(&it.file.path)));
        let ranked = |sample: Sample| {
            let tie_break = key::tie_break(&self.key(&sample));
            (Rank { is_validation: split[sample.0], size: size(&sample.1), tie_break }, sample)
        };
        let (mut sorter, files) =
            (Sorter::beside(self.path).map_err(&failed)?, self.indexed.iter().enumerate());

        let parts = files.clone().flat_map(|(file, it)| it.parts.iter().map(move |part| (file, part)));
        for parts in Vec::from_iter(parts)
            .chunks(MOST_PARTS_AT_ONCE.min(PARTS_A_THREAD * rayon::current_num_threads()))
        {
            let read = parts.par_iter().map(|&(file, part)| {
                Ok(Vec::from_iter(self.checkpoint.read(part)?.into_iter().map(|it| ranked((file, it)))))
            });
            let read = read.collect::<Result<Vec<_>, CorpusError>>()?;
            sorter.extend(read.into_par_iter().flatten_iter()).map_err(&failed)?;
        }

        let kept = files.filter(|(_, it)| it.parts.is_empty()).map(|(file, it)| (&it.file.path, file));
        let kept: FxHashMap<_, _> = kept.collect();
        for batch in self.old.filter(|_| !kept.is_empty()).into_iter().flat_map(scan) {
            let samples =
                batch?.into_par_iter().filter_map(|(file, sample)| Some((*kept.get(&file.path)?, sample)));
            sorter.extend(samples.map(ranked)).map_err(&failed)?;
        }
        sorter.finish().map_err(&failed)
    }

    fn batches(&self, sorted: &Sorted<Sample>) -> impl Iterator<Item = io::Result<Vec<(Rank, Sample)>>> {
        sorted.batches(|a, b| self.key(a).cmp(&self.key(b)))
    }

    /// Returns the samples' sizes, and the width of a slot. `note` is told each stored size, in the order of the ids.
    fn measure(
        &self,
        sorted: &Sorted<Sample>,
        mut note: impl FnMut(u64) -> io::Result<()>,
    ) -> io::Result<(SizeProfile, usize)> {
        let (mut splits, mut widest, mut total) = (<[SizeProfileBuilder; 2]>::default(), 0, 0);
        for batch in self.batches(sorted) {
            let batch = batch?;
            for (rank, (_, sample)) in &batch {
                splits[usize::from(rank.is_validation)].push(rank.size, sample.size);
                note(sample.size)?;
            }
            let widths = batch.into_par_iter().map(|(_, sample)| self.entry(&sample).slot_bytes());
            let (most, sum) = widths.map(|it| (it, it)).reduce(|| (0, 0), |a, b| (a.0.max(b.0), a.1 + b.1));
            (widest, total) = (widest.max(most), total + sum);
        }
        let [training, validation] = splits.map(SizeProfileBuilder::finish);
        let sizes = training.with_validation(validation);
        // A few very long keys spill instead of widening every slot.
        let slot_bytes = widest.min(total / sizes.all_samples() as usize * 3 / 2);
        Ok((sizes, slot_bytes))
    }

    fn key(&self, (file, sample): &Sample) -> Vec<u8> {
        sample.name.key(&self.indexed[*file].file.path)
    }

    fn entry(&self, whole @ (file, sample): &Sample) -> Entry {
        let IndexedFile { file, copy, .. } = &self.indexed[*file];
        let stamp = copy.map_or_else(|| file.stamp.clone(), |copy| Stamp::of_any_version(copy.bytes));
        Entry {
            size: sample.size,
            uncompressed_size: Some(sample.uncompressed_size).filter(|&size| size != sample.size),
            hash: sample.hash,
            uncompressed_hash: sample.uncompressed_hash.filter(|_| sample.uncompressed_size != sample.size),
            key: self.key(whole),
            place: Some(Place { path_bytes: file.path.len(), offset: sample.offset, stamp }),
        }
    }
}

/// `stored_sizes` has all of them, if any sample is compressed. Reading those spares a merge of all samples.
fn compress_unevenly(stored_sizes: BufWriter<fs::File>, sizes: &SizeProfile) -> io::Result<bool> {
    let (uncompressed, mut outcome) = (sizes.uncompressed(), Ok(()));
    let mut file = BufReader::new(stored_sizes.into_inner()?);
    file.rewind()?;
    let samples = (0..sizes.all_samples()).map_while(|_| {
        let mut size = [0; 8];
        outcome = file.read_exact(&mut size);
        outcome.is_ok().then(|| u64::from_le_bytes(size))
    });
    let is_uneven = uncompressed != sizes.clone().without_validation()
        && is_unbalanced_by_compression(&uncompressed, samples);
    outcome.map(|()| is_uneven)
}
