//! A corpus of files as its shards, for a sender that reads it in file order.

use std::{ops::Range, sync::Arc, thread, time::Duration};

use bytes::Bytes;
use rayon::prelude::*;
use reshuffle_plan::SampleId;
use reshuffle_samples::{Corpus, RangeReads, ReadError, Shard, ShardedCorpus};
use rustc_hash::FxHashSet;

use super::{FileCorpus, FileSample, copy_key};
use crate::{
    CorpusError,
    formats::try_to_join,
    manifest::{Entry, batches_of_ids},
    sharing::{SharedCorpus, Stripe},
    source::File,
};

/// Two samples are read in one request unless more than this lies between them. So a sparse choice of samples reads
/// little that is unwanted, and a request saves at least this much.
const LONGEST_GAP_BYTES: u64 = 256 << 10;
const LOOK_FOR_A_MIRROR_EVERY: Duration = Duration::from_millis(10);

#[derive(Clone)]
struct FileShards {
    corpus: Arc<FileCorpus>,
    /// Absent if this sender neither makes mirrors nor shares the corpus.
    shared: Option<Arc<SharedCorpus>>,
}

impl FileCorpus {
    /// Absent if each file has only a few samples, or if every sender reads all of them from a folder anyway.
    pub fn shards(self: Arc<Self>, shared: Option<Arc<SharedCorpus>>) -> Option<Arc<dyn ShardedCorpus>> {
        let place_among_holders = shared.as_ref().and_then(|it| it.place());
        let shares_copies = place_among_holders.is_some_and(|it| it.1 > 1) && !self.files.staged.is_empty();
        let gains = !self.files.tallies.is_empty() && (self.is_in_a_store() || shares_copies);
        gains.then(|| Arc::new(FileShards { corpus: self, shared }) as _)
    }
}

impl ShardedCorpus for FileShards {
    fn samples(&self) -> u64 {
        self.corpus.manifest.sizes().samples()
    }

    fn place_among_holders(&self) -> Option<(u32, u32)> {
        self.shared.as_ref()?.place()
    }

    fn shard_count(&self) -> usize {
        self.first_shards().last().copied().unwrap_or(0)
    }

    fn shards(&self) -> Vec<Shard> {
        let (corpus, files) = (&self.corpus, &self.corpus.files);
        let stripes = || {
            let of_each = files.tallies.iter().map(|(file, tally)| (file, tally.count));
            of_each.flat_map(|(file, count)| {
                corpus.deal.stripes_of(file).into_iter().map(move |it| (file, count, it))
            })
        };
        // These are looked at first, or a mirror that is finished meanwhile would be in neither set.
        let is_coming = |file: &File, start| {
            files.staged_file(&file.path).is_none()
                && self.shared.as_ref().is_some_and(|it| it.is_copying(&copy_key(&file.path, start)))
        };
        let coming = Vec::from_iter(stripes().map(|(file, _, it)| is_coming(file, it.bytes.start)));
        let copied = FxHashSet::from_iter(corpus.files_with_copies());
        let shard = |((file, samples, Stripe { bytes, holder }), is_being_copied): ((&File, u64, _), _)| {
            let staged = files.staged_file(&file.path);
            Shard {
                bytes: if samples == 0 {
                    0
                } else {
                    staged.map_or(bytes.end - bytes.start, |it| it.copy.bytes)
                },
                holder: self.place_among_holders().map(|_| holder as u32),
                has_copy: copied.contains(&(&file.path[..], bytes.start))
                    || (staged.is_none() && !corpus.is_in_a_store()),
                is_being_copied,
            }
        };
        stripes().zip(coming).map(shard).collect()
    }

    fn scan(&self, found: &mut dyn FnMut(SampleId, usize, u64)) -> Result<(), ReadError> {
        let (FileCorpus { manifest, files, deal, .. }, first_shards) = (&*self.corpus, self.first_shards());
        let place_of = |Entry { key, place, .. }| {
            let (path, offset) = place.map(|place| (&key[..place.path_bytes], place.offset))?;
            let file = files.tallies.binary_search_by(|(file, _)| file.path[..].cmp(path)).ok()?;
            let (stripe, start) =
                deal.stripe_at(path, offset).map_or((0, 0), |(at, it)| (at, it.bytes.start));
            Some((first_shards[file] + stripe, offset - start))
        };
        for ids in batches_of_ids(self.samples()) {
            let places: Vec<_> = manifest.entries(ids.clone())?.into_par_iter().map(place_of).collect();
            for (sample, place) in ids.map(SampleId).zip(places) {
                let (shard, offset) = place.ok_or_else(|| manifest.damaged_at(sample))?;
                found(sample, shard, offset);
            }
        }
        Ok(())
    }

    fn is_only_in_a_store(&self, sample: SampleId) -> bool {
        let is_anothers =
            |found: &FileSample| self.shared.as_ref().is_some_and(|it| it.is_left_to_its_holder(found));
        self.corpus.is_in_a_store()
            && self
                .corpus
                .find(sample)
                .is_ok_and(|(_, it)| !it.is_staged() && !it.has_copy() && !is_anothers(&it))
    }

    fn read_in_ranges(&self, samples: &[SampleId], done: Box<dyn FnOnce(RangeReads) + Send>) {
        let may_be_mirrored = |(shared, &first): (&Arc<SharedCorpus>, _)| {
            self.corpus.find(first).is_ok_and(|(_, it)| shared.want_mirror(&it, first) || it.has_copy())
        };
        if !self.shared.as_ref().zip(samples.first()).is_some_and(may_be_mirrored) {
            return self.read_from_the_store(samples, done);
        }
        let (shards, samples) = (self.clone(), samples.to_vec());
        reshuffle_threads::spawn(move || match shards.read_from_the_mirror(&samples) {
            Some(reads) => done(reads),
            None => shards.read_from_the_store(&samples, done),
        });
    }
}

impl FileShards {
    /// Each stripe of a file counts as a shard. This has the index of each file's first, and then their number.
    fn first_shards(&self) -> Vec<usize> {
        let mut firsts = vec![0];
        for (file, _) in &self.corpus.files.tallies {
            firsts.push(firsts[firsts.len() - 1] + self.corpus.deal.cut(&file.path).map_or(1, <[_]>::len));
        }
        firsts
    }

    /// Waits for as long as the mirror is on its way. `None` if it then lacks any of the samples.
    fn read_from_the_mirror(&self, samples: &[SampleId]) -> Option<RangeReads> {
        let read = |&sample: &SampleId| {
            let (_, found) = self.corpus.find(sample).ok()?;
            while !found.has_copy() && self.shared.as_ref()?.is_copying(&found.copy_key()) {
                thread::sleep(LOOK_FOR_A_MIRROR_EVERY);
            }
            let mut bytes = vec![0; found.bytes() as usize];
            // A stripe's last sample may end in the next one.
            let (here, rest) = bytes.split_at_mut(found.part_in_the_copy().end as usize);
            let read_on = |at, rest| self.shared.as_ref()?.open(sample).ok()?.1.read_at(at, rest).ok();
            let is_read =
                found.read_copy(0, here) && (rest.is_empty() || read_on(here.len() as u64, rest).is_some());
            is_read.then(|| Ok(bytes.into()))
        };
        samples.iter().map(read).collect()
    }

    fn read_from_the_store(&self, samples: &[SampleId], done: Box<dyn FnOnce(RangeReads) + Send>) {
        // Each request comes with the place of each of its samples in the answer.
        let (mut requests, mut places) = (Vec::<Result<(File, Range<u64>), _>>::new(), Vec::<Vec<_>>::new());
        for &sample in samples {
            let found = self.corpus.find(sample).map(|(_, it)| (it.file, it.range));
            if let (Ok((file, wanted)), Some(Ok((last_file, range))), Some(within)) =
                (&found, requests.last_mut(), places.last_mut())
                && file == last_file
                && try_to_join(range, wanted, LONGEST_GAP_BYTES, u64::MAX)
            {
                within.push((wanted.start - range.start) as usize..(wanted.end - range.start) as usize);
            } else {
                places.push(found.iter().map(|(_, range)| 0..(range.end - range.start) as usize).collect());
                requests.push(found);
            }
        }
        let split = move |answers: Vec<Result<Vec<u8>, CorpusError>>| {
            let mut reads = RangeReads::new();
            for (answer, within) in answers.into_iter().zip(places) {
                match answer.map(Bytes::from) {
                    Ok(bytes) => reads.extend(within.into_iter().map(|place| Ok(bytes.slice(place)))),
                    Err(error) => reads.push(Err(error.into())),
                }
            }
            done(reads);
        };
        let store = self.corpus.source.remote().expect("only a store's shards are read in ranges");
        store.read_ahead(requests, Box::new(split));
    }
}
