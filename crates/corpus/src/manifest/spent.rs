//! The files that a job no longer needs, since all of their samples are dropped or taken down.

use rayon::prelude::*;
use reshuffle_plan::{JobSpec, SampleId, grid::SampleSet};
use rustc_hash::{FxHashMap, FxHashSet};

use super::{
    format::Origin,
    read::{Allowance, Manifest, TakenDown},
    scan::scan,
};
use crate::CorpusError;

impl Manifest {
    /// From now on, checking and staging the corpus allow for this job's changes. Only the first call counts.
    /// A file may hold both dropped samples and others that are taken down, so call [`Self::allow_for_takedowns`] before.
    pub fn allow_for_changes(&self, job: &JobSpec) -> Result<(), CorpusError> {
        let dropped = job.grid.iter().flat_map(|grid| grid.dropped()).map(|it| self.id_in_whole(it));
        let (dropped, whole) = (dropped.collect::<Result<Vec<_>, _>>()?, self.whole());
        let sources = whole.parts().iter().map(|part| &part.manifest);
        let mut first = 0;
        for source in sources.chain(whole.parts().is_empty().then_some(whole)) {
            let ids = first..first + source.sizes().samples();
            let mut own = Vec::from_iter(
                dropped.iter().filter(|it| ids.contains(&it.0)).map(|it| SampleId(it.0 - first)),
            );
            own.extend(source.taken_down());
            own.sort_unstable();
            own.dedup();
            let (mut spent_files, has_grown) = (source.files_of_only(&own)?, !job.additions().is_empty());
            // An addition may have taken them once they had samples.
            if let (Origin::Files(files), true) = (source.origin(), has_grown) {
                let staged = files.staged.iter().filter(|it| it.copy.bytes == 0).map(|it| &it.file);
                spent_files.extend(staged.chain(&files.without_samples).map(|it| it.path.clone()));
            }
            let is_all_dropped = own.len() as u64 == source.sizes().all_samples();
            _ = source.0.allowance.set(Allowance { spent_files, has_grown, is_all_dropped });
            first = ids.end;
        }
        Ok(())
    }

    /// From now on, checking and staging the corpus do without these samples of the whole manifest, and inspection hides
    /// them. Only the first call that has any counts.
    pub fn allow_for_takedowns(&self, in_whole: &[SampleSet]) {
        let mut ids = Vec::from_iter(in_whole.iter().flat_map(|it| it.iter().map(|id| id.0)));
        ids.sort_unstable();
        ids.dedup();
        let spans = self.whole().spans();
        let (training, validation) = spans.split_at(spans.len() / 2);
        for both in training.iter().zip(validation).filter(|_| !ids.is_empty()) {
            let samples = [both.0, both.1].into_iter().flat_map(|span| {
                let later = ids[ids.partition_point(|&id| id < span.first_id)..].iter();
                later
                    .map(|id| id - span.first_id + span.own_ids.start)
                    .take_while(|&id| id < span.own_ids.end)
            });
            let samples = samples.map(SampleId).collect();
            _ = both.0.manifest.0.taken_down.set(TakenDown { samples, spent_files: Default::default() });
        }
    }

    /// The samples of this source that it has been told are taken down, in order.
    pub(crate) fn taken_down(&self) -> &[SampleId] {
        self.0.taken_down.get().map_or(&[], |it| &it.samples)
    }

    /// Whether a job is known to have changed this manifest's samples, and so to have begun on it.
    pub fn has_allowance(&self) -> bool {
        self.whole().parts().first().map_or(self.whole(), |part| &part.manifest).0.allowance.get().is_some()
    }

    pub(crate) fn is_spent(&self, path: &[u8]) -> bool {
        self.0.allowance.get().is_some_and(|it| it.spent_files.contains(path))
            || self.0.taken_down.get().is_some_and(|it| {
                // A manifest that cannot be read excuses no file, and whoever reads it next says why.
                it.spent_files
                    .get_or_init(|| self.files_of_only(&it.samples).unwrap_or_default())
                    .contains(path)
            })
    }

    /// Whether the job has dropped every sample of this source, and so never reads it again.
    pub(crate) fn is_all_dropped(&self) -> bool {
        self.0.allowance.get().is_some_and(|it| it.is_all_dropped)
            || self.0.taken_down.get().is_some_and(|it| it.samples.len() as u64 == self.sizes().all_samples())
    }

    pub(crate) fn has_grown(&self) -> bool {
        self.0.allowance.get().is_some_and(|it| it.has_grown)
    }

    /// How many of these samples lie in each file.
    pub fn count_by_file(&self, samples: &[SampleId]) -> Result<FxHashMap<Vec<u8>, u64>, CorpusError> {
        let path_of = |&sample: &SampleId| {
            let mut entry = self.entry(sample)?;
            entry.key.truncate(entry.place.ok_or_else(|| self.damaged_at(sample))?.path_bytes);
            Ok(entry.key)
        };
        let mut counts = FxHashMap::<_, u64>::default();
        for path in samples.par_iter().map(path_of).collect::<Result<Vec<_>, CorpusError>>()? {
            *counts.entry(path).or_default() += 1;
        }
        Ok(counts)
    }

    pub(crate) fn files_of_only(&self, samples: &[SampleId]) -> Result<FxHashSet<Vec<u8>>, CorpusError> {
        let (Origin::Files(files), false) = (self.origin(), samples.is_empty()) else {
            return Ok(FxHashSet::default());
        };
        let mut counts = self.count_by_file(samples)?;
        let mut totals =
            FxHashMap::from_iter(files.tallies.iter().map(|(file, it)| (file.path.clone(), it.count)));
        if files.tallies.is_empty() {
            for batch in scan(self) {
                for (file, _) in batch?.into_iter().filter(|(file, _)| counts.contains_key(&file.path)) {
                    *totals.entry(file.path).or_default() += 1;
                }
            }
        }
        counts.retain(|path, count| totals.get(path) == Some(count));
        Ok(counts.into_keys().collect())
    }
}
