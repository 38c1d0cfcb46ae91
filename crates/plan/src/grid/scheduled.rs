//! What a job's [`Schedule`] means for its sources: whether it suits them, and how heavy its epochs are.

use super::{GridSpec, MixError, Rows, Schedule, Source, Weight, spec::cut_into_lots};
use crate::{Epoch, JobSpec};

impl GridSpec {
    /// The rows of one pass over a source.
    pub fn rows_of(&self, source: &Source) -> u64 {
        cut_into_lots(0..source.samples).map(|lot| (lot.end - lot.start).div_ceil(self.readers.into())).sum()
    }

    /// The first epoch that reads a source. Absent if no mix does.
    pub fn first_epoch_of(&self, source: &Source) -> Option<Epoch> {
        match &self.schedule {
            Some(schedule) => schedule.pace_of(&source.name).first_epoch(),
            None => Some(source.added_at.unwrap_or(0)),
        }
    }

    /// How often this epoch reads a source. Under a mix it is rounded up.
    pub fn weight_in(&self, epoch: Epoch, source: &Source) -> Weight {
        let mix = self.schedule.as_ref().and_then(|schedule| schedule.mixes_up_to(epoch).last());
        mix.map_or(source.weight, |(_, rows)| self.weight_under(rows, source))
    }

    fn weight_under(&self, rows: &Rows, source: &Source) -> Weight {
        Weight::at_least(rows.get(&source.name).copied().unwrap_or(0).into(), self.rows_of(source))
    }

    /// Fails unless the mixes suit the sources that are known. They may name others, which only the job's changes have.
    pub(super) fn check_known_sources(&self) -> Result<(), MixError> {
        let Some(schedule) = &self.schedule else { return Ok(()) };
        let first = self.sources.iter().filter(|source| source.added_at.is_none());
        schedule.check_first_names(&Vec::from_iter(first.map(|source| source.name.as_str())))?;
        if self.epoch_offset > 0 || self.sources.iter().any(|source| source.weight != Weight::ONE) {
            return Err(MixError::OtherFlags);
        }
        for (number, source @ Source { name, .. }) in self.sources.iter().enumerate() {
            if self.sources[..number].iter().any(|earlier| earlier.name == *name) {
                return Err(MixError::Growth(name.clone()));
            }
            let most_rows = Schedule::MAX_PASSES * self.rows_of(source);
            let is_too_much = |rows: &Rows| rows.get(name).is_some_and(|&rows| u64::from(rows) > most_rows);
            if let Some((mix, _)) = schedule.mixes().iter().find(|(_, rows)| is_too_much(rows)) {
                return Err(MixError::TooManyPasses { mix: mix.clone(), name: name.clone() });
            }
        }
        Ok(())
    }

    fn check_names_in_mixes(&self) -> Result<(), MixError> {
        let mut named = self.schedule.iter().flat_map(Schedule::mixes).flat_map(|(mix, _)| mix.names());
        let Some(name) = named.find(|name| self.sources.iter().all(|it| it.name != *name)) else {
            return Ok(());
        };
        let known = Vec::from_iter(self.sources.iter().map(|it| it.name.as_str())).join(", ");
        Err(MixError::Unknown { name: name.into(), known })
    }
}

impl JobSpec {
    pub fn schedule(&self) -> Option<&Schedule> {
        self.grid.as_ref()?.schedule.as_ref()
    }

    /// Fails unless the mixes suit the job's sources, and name no other. Ask once its additions are known, and before
    /// planning, since epochs would be short of an unknown source's rows.
    pub fn check_mixes(&self) -> Result<(), MixError> {
        self.grid
            .iter()
            .try_for_each(|grid| grid.check_known_sources().and_then(|()| grid.check_names_in_mixes()))
    }

    /// For each mix, about how many bytes an epoch reads of each source.
    pub fn bytes_by_mix(&self) -> Vec<Vec<u64>> {
        let Some((grid, schedule)) = self.grid.as_ref().zip(self.schedule()) else { return Vec::new() };
        let sources = grid.sources_of(&self.sizes);
        let passes = Vec::from_iter(
            sources
                .iter()
                .map(|(it, ids)| (&it.name, self.sizes.estimate_range(ids.clone()), grid.rows_of(it))),
        );
        let bytes_under = |rows: &Rows| {
            let bytes_of = |&(name, pass_bytes, pass_rows): &(&String, u64, u64)| {
                let rows = u128::from(rows.get(name).copied().unwrap_or(0));
                (u128::from(pass_bytes) * rows / u128::from(pass_rows)).try_into().unwrap_or(u64::MAX)
            };
            passes.iter().map(bytes_of).collect()
        };
        schedule.mixes().iter().map(|(_, rows)| bytes_under(rows)).collect()
    }

    /// The most of the corpus's bytes that an epoch of a mix can read. 1 without mixes.
    pub fn part_of_the_corpus_an_epoch(&self) -> f64 {
        let part = |_| (self.epoch_bytes() as f64 / self.sizes.bytes().max(1) as f64).min(1.0);
        self.schedule().map_or(1.0, part)
    }

    /// For each source, the part of its samples that has not been dropped.
    pub fn kept_parts(&self) -> Vec<f64> {
        let Some(grid) = &self.grid else { return Vec::new() };
        let part = |(_, ids): (Source, std::ops::Range<u64>)| {
            1.0 - grid.dropped_among(&ids) as f64 / (ids.end - ids.start).max(1) as f64
        };
        grid.sources_of(&self.sizes).into_iter().map(part).collect()
    }

    /// For each source, the part of its rows' places that have a sample. The others are holes or were dropped.
    pub fn filled_parts(&self) -> Vec<f64> {
        let Some(grid) = &self.grid else { return Vec::new() };
        let part = |(source, ids): (Source, std::ops::Range<u64>)| {
            let places = grid.rows_of(&source) * u64::from(grid.readers);
            (ids.end - ids.start - grid.dropped_among(&ids)) as f64 / places as f64
        };
        grid.sources_of(&self.sizes).into_iter().map(part).collect()
    }

    /// Whether the epoch has a mix whose sources do not all fit on the workers' disks. Senders then supply a part of every
    /// epoch, and trainers would wait for that part if the disks clung to what was read. See journal/mixes.md.
    pub(crate) fn does_mix_outgrow_the_disks(&self, epoch: Epoch) -> bool {
        let mix = self.schedule().and_then(|schedule| schedule.mixes_up_to(epoch).last());
        let Some((grid, (_, rows))) = self.grid.as_ref().zip(mix) else { return false };
        let read =
            grid.sources_of(&self.sizes).into_iter().filter(|(source, _)| rows.contains_key(&source.name));
        let bytes: u64 = read.map(|(_, ids)| self.sizes.estimate_range(ids)).sum();
        bytes as f64 > (grid.unread_slices() + self.spare) * self.epoch_bytes() as f64
    }

    /// What an epoch of each mix reads in all.
    pub(crate) fn epoch_bytes_by_mix(&self) -> Vec<u64> {
        self.bytes_by_mix().into_iter().map(|it| it.into_iter().fold(0, u64::saturating_add)).collect()
    }

    /// For each mix, the job with `--repeat` whose epochs read as much of each source, or a little more. They serve for
    /// estimates, and have other slices.
    pub(crate) fn like_each_mix(&self) -> impl Iterator<Item = Self> {
        self.schedule().into_iter().flat_map(Schedule::mixes).map(|(_, rows)| self.like_the_mix(rows))
    }

    /// The job by which to forecast this one: like its mix with the most bytes, if it has mixes.
    #[must_use]
    pub fn like_the_heaviest_mix(&self) -> Self {
        let mixes = self.schedule().into_iter().flat_map(Schedule::mixes);
        let heaviest = mixes.zip(self.epoch_bytes_by_mix()).max_by_key(|&(_, bytes)| bytes);
        heaviest.map_or_else(|| self.clone(), |((_, rows), _)| self.like_the_mix(rows))
    }

    fn like_the_mix(&self, rows: &Rows) -> Self {
        let repeating = |grid: &GridSpec| {
            let weighed =
                |source: &Source| Source { weight: grid.weight_under(rows, source), ..source.clone() };
            GridSpec { sources: grid.sources.iter().map(weighed).collect(), schedule: None, ..grid.clone() }
        };
        Self { grid: self.grid.as_ref().map(repeating), ..self.clone() }
    }
}
