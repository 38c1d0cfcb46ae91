//! The planner of jobs that have readers. Any answer takes a few keyed permutations, whatever the epoch.
//!
//! | word | meaning | module |
//! |---|---|---|
//! | reader | one of V virtual ranks, which are dealt to the workers whole | `dealing` |
//! | row | V samples. Whenever it is read, each reader gets one of them | |
//! | braid | a few samples, whose packets make many deliveries over some ticks, by a *shape* | `shape`, `seat`, `block` |
//! | band | as many rows as its shape makes deliveries. Its *tick* counts how often it has been read | `band` |
//! | lot | bands of one source, with the richest shapes that its share of the disk allows | `lot`, `choice` |
//! | step | the next sample of every reader | `order`, `interleaving`, `table` |
//! | mix | with `--mix`, the rows of each source that epochs read from a given one on | `schedule`, `scheduled` |

mod band;
mod block;
mod changes;
mod choice;
mod dealing;
mod drops;
mod interleaving;
mod lot;
mod order;
mod sample_set;
mod schedule;
#[cfg(test)]
mod schedule_tests;
mod scheduled;
mod seat;
mod shape;
mod spec;
mod stamp;
mod table;
#[cfg(test)]
mod tests;

use std::ops::Range;

use self::choice::{Copies, Reading, share_disk};
pub use self::{
    band::{Band, Braids},
    changes::{Addition, CorpusChange, OrderKey, Removal, Slot, TakenDrops},
    dealing::Dealing,
    drops::DroppedCells,
    lot::{Arrangement, Content, Lot, Whereabouts},
    order::{Columns, Drawn, Order},
    sample_set::SampleSet,
    schedule::{LotPace, Mix, MixError, Pace, Rows, Schedule},
    seat::{Event, Seat, Time, at},
    shape::{DiskUse, Phase, Role, Shape, role_of},
    spec::{BadWeight, GridError, GridKey, GridSpec, Source, Weight},
    stamp::ChangeSummary,
    table::StepTable,
};
use crate::{Epoch, JobSpec, RandomKey, SampleId, SchemeKind, SizeProfile};

pub type Reader = u32;
pub type Step = u32;
/// Counts the bands of all lots.
pub type BandIx = u32;
/// How often a band has been read before, and so the number of a pass over its lot. Always below 2^62.
pub type Tick = u64;

pub struct Grid {
    readers: u32,
    rounds: u32,
    spare: f64,
    order_key: RandomKey,
    sizes: SizeProfile,
    lots: Vec<Lot>,
}

/// Rows of one band that a round reads. The band ticks when its row 0 is due.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Stretch {
    pub round: u32,
    pub band: BandIx,
    pub tick: Tick,
    pub rows: Range<u32>,
}

/// In a mixture it takes up to half of a disk's room beyond the mean round. The other half is left for uneven sizes.
pub(crate) fn heaviest_round_of_rows(mean_bytes: f64, disk_bytes: f64) -> f64 {
    mean_bytes.midpoint(disk_bytes)
}

impl Grid {
    /// The job must have readers, and be [valid](JobSpec::is_valid).
    pub fn new(spec: &JobSpec) -> Self {
        Self::with_lots_of(spec, spec::MAX_LOT_SAMPLES)
    }

    fn with_lots_of(spec: &JobSpec, most_samples: u64) -> Self {
        let settings = spec.grid.as_ref().expect("the job has readers");
        let &GridSpec { readers, rounds, order_seed, .. } = settings;
        let (order_key, sizes) = (RandomKey::new(order_seed, "grid order"), spec.sizes.uncompressed());
        let mut grid = Self {
            readers,
            rounds,
            spare: spec.spare,
            order_key,
            sizes: spec.sizes.clone(),
            lots: Vec::new(),
        };
        // Sources share the disk only with those that joined with them, or growth would change old slices.
        let (sources, mut copies) = (settings.sources_of(&sizes), Vec::new());
        for joined in sources.chunk_by(|(one, _), (other, _)| one.added_at.or(other.added_at).is_none()) {
            let weighed = joined.iter().map(|(it, ids)| (sizes.estimate_range(ids.clone()), it.weight));
            copies.extend(share_disk(&Vec::from_iter(weighed), rounds, spec.spare));
        }
        for (source, ((listed, ids), slot)) in sources.into_iter().zip(settings.slots(&sizes)).enumerate() {
            let (weight, first_epoch) =
                (listed.weight, settings.first_epoch_of(&listed).unwrap_or(Epoch::MAX));
            let arrangement = match Reading::new(weight, rounds).cuts_passes {
                _ if spec.scheme == SchemeKind::Uncoded => Arrangement::Independent,
                true => Arrangement::Scattered,
                false => Arrangement::BySize,
            };
            let lots = Vec::from_iter(spec::cut_into(ids.clone(), most_samples));
            let first_id = ids.start;
            let rows = Vec::from_iter(lots.iter().map(|ids| (ids.end - ids.start).div_ceil(readers.into())));
            let mut paces =
                settings.schedule.iter().flat_map(|it| LotPace::of_lots(&it.pace_of(&listed.name), &rows));
            for ids in lots {
                let slot = Slot { first_id: slot.first_id.wrapping_add(ids.start - first_id), ..slot };
                let content =
                    Content { source, ids, slot, weight, first_epoch, pace: paces.next(), arrangement };
                grid.add_lot(spec.seed, content, &sizes, copies[source]);
            }
        }
        for lot in &mut grid.lots {
            lot.drop_samples(settings.dropped());
        }
        grid
    }

    fn add_lot(&mut self, seed: u64, content: Content, uncompressed: &SizeProfile, copies: Copies) {
        let (readers, count) = (self.readers, content.rows(self.readers));
        let shapes = if content.arrangement == Arrangement::Independent {
            vec![(&Shape::all()[0], count)]
        } else {
            let bytes = &|places| uncompressed.estimate_range(content.ids_at(places, readers));
            choice::Rows { count, readers, bytes }
                .choose_shapes(Reading::new(content.weight, self.rounds), copies)
        };
        self.lots.push(Lot::new(seed, readers, content, self.band_count(), shapes.into_iter().rev()));
    }

    pub fn readers(&self) -> u32 {
        self.readers
    }

    pub fn lots(&self) -> &[Lot] {
        &self.lots
    }

    pub fn band_count(&self) -> u32 {
        self.lots.last().map_or(0, |lot| lot.first_band + lot.bands().len() as u32)
    }

    pub fn bands(&self) -> impl Iterator<Item = Band<'_>> {
        self.lots.iter().flat_map(Lot::bands)
    }

    pub fn band(&self, index: BandIx) -> Band<'_> {
        let lot = &self.lots[self.lots.partition_point(|lot| lot.first_band <= index) - 1];
        lot.band(index - lot.first_band)
    }

    /// About how much the band's samples weigh, as they are stored.
    pub fn bytes_of(&self, band: Band) -> u64 {
        let (content, places) = (band.lot().content(), band.places());
        if content.arrangement == Arrangement::BySize {
            let ids = content.ids_at(places.start.into()..places.end.into(), self.readers);
            return self.sizes.estimate_range(ids);
        }
        let lot_bytes = u128::from(self.sizes.estimate_range(content.ids.clone()));
        (lot_bytes * u128::from(band.shape().rows()) / u128::from(band.lot().rows())) as u64
    }

    pub fn order(&self, epoch: Epoch) -> Order<'_> {
        Order::new(self, epoch)
    }

    /// Whether each round of the epoch is the samples of equally many steps, and not whole rows. That is so where a row
    /// or so of each source would be too much for the disks. See
    /// journal/bugs/workers/rounds-that-did-not-fit.md.
    pub fn has_rounds_of_steps(&self, epoch: Epoch) -> bool {
        let begun = || self.lots.iter().filter(|lot| lot.content().passes_in(epoch) > 0.0);
        let first_source = begun().next().map(|lot| lot.content().source);
        if self.rounds == 1 || begun().all(|lot| Some(lot.content().source) == first_source) {
            return false;
        }
        let bytes = |share: &dyn Fn(&Lot) -> f64| -> f64 {
            begun().map(|lot| share(lot) * self.sizes.estimate_range(lot.content().ids.clone()) as f64).sum()
        };
        let epoch_bytes = bytes(&|lot| lot.content().passes_in(epoch));
        let mean_bytes = epoch_bytes / f64::from(self.rounds);
        bytes(&|lot| lot.first_rounds_share(epoch, self.rounds))
            > heaviest_round_of_rows(mean_bytes, 2.0 * mean_bytes + self.spare * epoch_bytes)
    }

    /// All that the epoch reads, by round, then lot, then tick.
    pub fn stretches(&self, epoch: Epoch) -> Vec<Stretch> {
        let mut stretches = Vec::new();
        for lot in &self.lots {
            for (round, parts) in (0..).zip(lot.read_in(epoch, self.rounds)) {
                for (pass, rows) in parts {
                    let stretch = |(band, rows): (Band, _)| Stretch {
                        round,
                        band: band.index(),
                        tick: pass.tick,
                        rows,
                    };
                    stretches.extend(pass.bands(rows).map(stretch));
                }
            }
        }
        stretches.sort_by_key(|stretch| stretch.round);
        stretches
    }

    /// For each band, its last tick before the epoch, if it has had one.
    pub fn ticks_before(&self, epoch: Epoch) -> Vec<Option<Tick>> {
        self.lots.iter().flat_map(|lot| lot.ticks_before(epoch)).collect()
    }

    pub fn is_dropped(&self, sample: SampleId) -> bool {
        self.lots.get(self.lot_of(sample)).is_some_and(|lot| lot.has_dropped(sample))
    }

    /// Who trains on a sample in one pass over its lot. `None` if it is no training sample.
    pub fn reader_of(&self, sample: SampleId, tick: Tick) -> Option<Reader> {
        Some(self.lots.get(self.lot_of(sample))?.locate(tick, sample).reader)
    }

    /// Which of the [`lots`](Self::lots) has this training sample.
    pub fn lot_of(&self, sample: SampleId) -> usize {
        self.lots.partition_point(|lot| lot.content().ids.end <= sample.0)
    }
}
