//! The files that a job no longer needs, since it has dropped all of their samples.

use rayon::prelude::*;
use reshuffle_plan::{JobSpec, SampleId};
use rustc_hash::{FxHashMap, FxHashSet};

use super::{
    format::Origin,
    read::{Allowance, Manifest},
    scan::scan,
};
use crate::CorpusError;

impl Manifest {
    /// From now on, checking and staging the corpus allow for this job's changes. Only the first call counts.
    pub fn allow_for_changes(&self, job: &JobSpec) -> Result<(), CorpusError> {
        let dropped = job.grid.iter().flat_map(|grid| grid.dropped()).map(|it| self.id_in_whole(it));
        let (dropped, whole) = (dropped.collect::<Result<Vec<_>, _>>()?, self.whole());
        let sources = whole.parts().iter().map(|part| &part.manifest);
        let mut first = 0;
        for source in sources.chain(whole.parts().is_empty().then_some(whole)) {
            let ids = first..first + source.sizes().samples();
            let own = Vec::from_iter(
                dropped.iter().filter(|it| ids.contains(&it.0)).map(|it| SampleId(it.0 - first)),
            );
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

    /// Whether a job is known to have changed this manifest's samples, and so to have begun on it.
    pub fn has_allowance(&self) -> bool {
        self.whole().parts().first().map_or(self.whole(), |part| &part.manifest).0.allowance.get().is_some()
    }

    pub(crate) fn is_spent(&self, path: &[u8]) -> bool {
        self.0.allowance.get().is_some_and(|it| it.spent_files.contains(path))
    }

    /// Whether the job has dropped every sample of this source, and so never reads it again.
    pub(crate) fn is_all_dropped(&self) -> bool {
        self.0.allowance.get().is_some_and(|it| it.is_all_dropped)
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
