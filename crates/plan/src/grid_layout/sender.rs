//! A sender's view of a leg, one segment at a time. Its packets depend on no worker's disk.

use super::{LegPlan, clocks::Clock, timetable::Blocks};
use crate::{
    Broadcast, Bundle, ReadingOrder, SEGMENTS, SampleId, SizeProfile, StorageMap, Stream, WorkerIx,
    grid::{Arrangement, Band, BandIx, Dealing, Grid, Order, Reader, Step, Tick, Time, Whereabouts},
    scheme::distinct,
    segments::HEADER_BYTES,
};

pub(super) struct SegmentPlanner<'a> {
    pub grid: &'a Grid,
    pub dealing: &'a Dealing,
    pub sizes: &'a SizeProfile,
    pub plan: &'a LegPlan,
    pub map: &'a StorageMap,
    pub segment: u32,
    /// Whether each epoch is one pass, in one leg.
    pub reads_one_pass: bool,
}

impl SegmentPlanner<'_> {
    pub fn step(&self, emit: &mut dyn FnMut(Broadcast)) {
        let mut bundle = Bundle::new(self.sizes);
        for (run, blocks) in self.plan.timetable.within(self.segment) {
            let band = self.grid.band(run.band);
            let clock = self.plan.clocks.of(band).expect("it ticks");
            let broadcasts = blocks.filter_map(|block| match run.blocks {
                Blocks::Braids(now) => self.braid(band, clock, now, block as u32),
                Blocks::Fill => self.first_tick(band, clock, block),
            });
            for broadcast in broadcasts.filter(|it| !it.receivers.is_empty()) {
                let due = if broadcast.samples.len() == 1 { bundle.add(broadcast) } else { Some(broadcast) };
                due.into_iter().for_each(&mut *emit);
            }
        }
        bundle.rest().for_each(emit);
    }

    fn braid(&self, band: Band, clock: &Clock, now: Time, braid: u32) -> Option<Broadcast> {
        let braids = band.braids(clock.tick as i64 - i64::from(now));
        let mut block = braids.block(braid, now, |reader| self.listener(reader))?;
        if self.reads_one_pass && band.shape().roles() == 1 {
            let last_reader = band.lot().locate(clock.tick - 1, block.samples[0]).reader;
            block.receivers.retain(|worker| *worker != self.dealing.worker(last_reader));
        }
        Some(block)
    }

    fn first_tick(&self, band: Band, clock: &Clock, block: u64) -> Option<Broadcast> {
        let rows = u64::from(band.shape().rows());
        let row = (block % rows) as u32;
        let sample = band.sample(clock.tick, row, (block / rows) as Reader)?;
        let listeners = filled_readers(band, clock, row, sample).filter_map(|reader| self.listener(reader));
        Some(Broadcast::plain(sample, distinct(listeners)))
    }

    fn listener(&self, reader: Reader) -> Option<WorkerIx> {
        Some(self.dealing.worker(reader)).filter(|&worker| self.map.listens_to(worker, self.segment))
    }

    /// A plain stream, by ranges of ids or else by the rows that are due.
    pub fn plain(&self, stream: Stream, emit: &mut dyn FnMut(Broadcast)) {
        let to_holders = |sample| self.to_holders(stream, sample);
        match self.few_due_rows(stream) {
            Some(rows) => self.samples_in(rows).into_iter().filter_map(to_holders).for_each(emit),
            None => self.ids().filter_map(to_holders).for_each(emit),
        }
    }

    /// Present if the stream has no other samples.
    fn few_due_rows(&self, stream: Stream) -> Option<&[(BandIx, Tick, u32)]> {
        self.plan.due_rows.as_deref().filter(|_| stream != Stream::Everything)
    }

    /// The segment's part of these rows, in the order of ids. A sample that is read twice comes for the first time.
    fn samples_in(&self, rows: &[(BandIx, Tick, u32)]) -> Vec<SampleId> {
        let width = self.grid.readers() as usize;
        let first_draw = |cell: usize| {
            let (band, tick, row) = rows[cell / width];
            let sample = self.grid.band(band).sample(tick, row, (cell % width) as Reader)?;
            (self.plan.clocks.draws(self.grid, sample).next()?.0 == tick).then_some(sample)
        };
        let cells = ReadingOrder::positions(self.segment..self.segment + 1, rows.len() * width);
        let mut samples = Vec::from_iter(cells.filter_map(first_draw));
        samples.sort_unstable();
        samples
    }

    /// A plain stream to an epoch of one round. A sample that is read twice comes for the first time, and what is held
    /// without being read is spread over the stream.
    pub fn in_reading_order(
        &self,
        stream: Stream,
        order: &Order,
        first_step: Step,
        emit: &mut dyn FnMut(Broadcast),
    ) {
        let ticks = |sample| self.plan.clocks.draws(self.grid, sample).map(|(tick, _)| tick);
        let first_tick = |sample| {
            let lot = &self.grid.lots()[self.grid.lot_of(sample)];
            ticks(sample).find(|&tick| {
                first_step == 0 || !order.is_read_before(first_step, tick, &lot.locate(tick, sample))
            })
        };
        let is_first = |&(sample, tick): &_| self.reads_one_pass || first_tick(sample) == Some(tick);
        let read = order.in_segment(self.segment).filter(is_first);
        let may_hold_others = !self.reads_one_pass && self.few_due_rows(stream).is_none();
        let unread = self.ids().take_while(|_| may_hold_others).filter(|&it| ticks(it).next().is_none());
        read.map(|(sample, _)| sample)
            .chain(unread)
            .filter_map(|it| self.to_holders(stream, it))
            .for_each(emit);
    }

    pub fn to_holders(&self, stream: Stream, sample: SampleId) -> Option<Broadcast> {
        if self.grid.is_dropped(sample) {
            return None;
        }
        if stream == Stream::Everything {
            return self.map.plain(sample, 0..self.map.workers());
        }
        let (clocks, lot) = (&self.plan.clocks, &self.grid.lots()[self.grid.lot_of(sample)]);
        let has_copies = stream == Stream::Fill && lot.content().arrangement != Arrangement::Independent;
        let copies =
            has_copies.then(|| lot.locate(0, sample)).and_then(|Whereabouts { band, row, .. }| {
                Some(filled_readers(band, clocks.of(band)?, row, sample))
            });
        let readers = clocks.draws(self.grid, sample).map(|(_, it)| it).chain(copies.into_iter().flatten());
        self.map.plain(sample, distinct(readers.map(|reader| self.dealing.worker(reader))).into_iter())
    }

    /// The segment's part of the corpus, by bytes. Any run of segments has some of all sizes.
    fn ids(&self) -> impl Iterator<Item = SampleId> {
        let weight_before = |end: u64| u128::from(end * HEADER_BYTES + self.sizes.estimate_range(0..end));
        let edge = |rank: u32| {
            let target = weight_before(self.sizes.samples()) * u128::from(rank) / u128::from(SEGMENTS);
            crate::search::first_id_where(0..self.sizes.samples(), |end| weight_before(end) >= target)
        };
        let rank = (SEGMENTS - 1 - self.segment).reverse_bits() >> (u32::BITS - SEGMENTS.ilog2());
        (edge(rank)..edge(rank + 1)).map(SampleId)
    }
}

fn filled_readers<'a>(
    band: Band<'a>,
    clock: &Clock,
    row: u32,
    sample: SampleId,
) -> impl Iterator<Item = Reader> + use<'a> {
    let tick = clock.tick;
    clock
        .filled(band.shape(), row)
        .map(move |ahead| band.lot().locate(tick + u64::from(ahead), sample).reader)
}
