//! A worker's view of a leg, at a cost that depends only on its own readers.

use rustc_hash::FxHashMap;

use super::{
    LegPlan,
    clocks::{Clock, fate_of},
    timetable::Blocks,
    turn::{Turn, life_of},
};
use crate::{
    Arrival, Holding, LastUse, Mask, RecordId, Share, Stream, bits,
    grid::{Band, Braids, Reader, Seat, Time, at, role_of},
    scheme::merge_holdings,
    xor::{Cast, MaskSet},
};

/// Adds band after band to one worker's share.
pub(super) struct ShareBuilder<'a> {
    plan: &'a LegPlan,
    readers: &'a [Reader],
    held: &'a [RecordId],
    turns: FxHashMap<Situation, Turn>,
    /// The casts of the braids that are in hand, one for each reader.
    casts: Vec<Cast>,
    share: Share,
}

/// All that a seat's turn depends on.
#[derive(PartialEq, Eq, Hash)]
struct Situation {
    shape: usize,
    seat: usize,
    now: Time,
    is_ticking: bool,
    known: MaskSet,
}

impl<'a> ShareBuilder<'a> {
    pub fn new(plan: &'a LegPlan, stream: Stream, readers: &'a [Reader], held: &'a [RecordId]) -> Self {
        let (turns, casts) = Default::default();
        Self { plan, readers, held, turns, casts, share: Share { stream, ..Share::NONE } }
    }

    pub fn finish(self) -> Share {
        Share { holdings: merge_holdings(self.share.holdings), ..self.share }
    }

    pub fn add(&mut self, band: Band) {
        let Some(clock) = self.plan.clocks.of(band) else { return };
        // A round of steps is due sample by sample. So a band that gains nothing from its tick is fetched as it is
        // due, and the rows of the others stay for their steps as far as there is room.
        if self.plan.has_rounds_of_steps && band.shape().rows() == 1 {
            return;
        }
        for (tick, row) in clock.due_rows() {
            self.hold_row(band, tick, row, self.plan.has_rounds_of_steps.into());
        }
        match self.share.stream {
            Stream::Step if self.plan.timetable.run(band, Blocks::Fill).is_none() => {
                self.add_seats(band, clock)
            }
            Stream::Step | Stream::Fill => self.add_fill(band, clock),
            Stream::Everything | Stream::Rest | Stream::Owners | Stream::Exchange => {}
        }
    }

    fn hold_row(&mut self, band: Band, tick: u64, row: u32, due: u32) {
        let samples = band.samples(tick, row, self.readers).flatten();
        self.share.holdings.extend(samples.map(|sample| Holding::of(sample, Some(due))));
    }

    fn add_fill(&mut self, band: Band, clock: &Clock) {
        let (timetable, rows) = (&self.plan.timetable, band.shape().rows());
        let run = timetable.run(band, Blocks::Fill).filter(|_| self.share.stream == Stream::Step);
        for row in 0..rows {
            for ahead in clock.filled(band.shape(), row) {
                let tick = clock.tick + u64::from(ahead);
                for sample in band.samples(tick, row, self.readers).flatten() {
                    if ahead > 0 || !clock.is_due(tick, row) {
                        self.share.holdings.push(Holding::of(sample, Some(ahead.max(1))));
                    }
                    self.share.arrivals.extend(run.map(|run| {
                        let owner = band.lot().locate(clock.tick, sample).reader;
                        let block = u64::from(owner) * u64::from(rows) + u64::from(row);
                        Arrival::plain(timetable.segment_of(run, block), sample)
                    }));
                }
            }
        }
    }

    fn add_seats(&mut self, band: Band, clock: &Clock) {
        for row in (0..band.shape().rows()).filter(|&row| clock.is_left_for_later(row)) {
            self.hold_row(band, clock.tick, row, 1);
        }
        for (number, seat) in band.shape().seats().iter().enumerate() {
            for now in life_of(seat) {
                self.add_turns(band, clock, number, now);
            }
        }
    }

    /// The turn that each reader takes in this seat of a braid that is `now` ticks old.
    fn add_turns(&mut self, band: Band, &Clock { tick, is_ticking, .. }: &Clock, number: usize, now: Time) {
        let (shape, braids) = (band.shape(), band.braids(tick as i64 - i64::from(now)));
        let (seat, timetable, share) = (&shape.seats()[number], &self.plan.timetable, &mut self.share);
        let roles = seat.own.iter().chain(&seat.hears).fold(0, |all, &(_, mask)| all | mask);
        let run = timetable.run(band, Blocks::Braids(now)).filter(|_| at(&seat.hears, now).next().is_some());
        let numbers = braids.braids(number, self.readers);
        self.casts.clear();
        self.casts.resize(numbers.len(), Cast(Default::default()));
        for role in bits(roles) {
            for (cast, member) in self.casts.iter_mut().zip(braids.members(role, numbers.clone())) {
                cast.0[role] = member;
            }
        }
        for (braid, cast) in numbers.into_iter().zip(&self.casts) {
            let known = cast.known(roles, self.held);
            let situation = Situation { shape: shape.index(), seat: number, now, is_ticking, known };
            let turn = self.turns.entry(situation).or_insert_with(|| Turn::new(seat, now, is_ticking, known));

            let holding = |&(mask, due)| Some(Holding { record: cast.record(mask)?, due: Some(due) });
            share.holdings.extend(turn.keeps.iter().filter_map(holding));
            let Some(run) = run else { continue };
            let segment = timetable.segment_of(run, braid.into());
            let records = |masks: MaskSet| masks.iter().filter_map(|mask| cast.record(mask)).collect();
            share.arrivals.push(Arrival { segment, wants: records(turn.makes), uses: records(turn.uses) });
            share.last_uses.extend(turn.makes.iter().filter_map(|mask| {
                let epochs = ticks_to_last_use(band, &braids, seat, now, tick, mask)?;
                Some(LastUse { record: cast.record(mask)?, epochs, segment })
            }));
        }
    }
}

/// For a record that is made now: about how many ticks later it is last decoded with, if it ever is.
fn ticks_to_last_use(
    band: Band,
    braids: &Braids,
    seat: &Seat,
    now: Time,
    tick: u64,
    mask: Mask,
) -> Option<u32> {
    let Some(&(due, _)) = seat.wants.iter().find(|&&(due, want)| want == mask && due >= now) else {
        return seat.hears.iter().find(|&&(time, _)| time > now).map(|&(time, _)| (time - now) as u32);
    };
    let ahead = (due - now) as u32;
    let in_use = fate_of(band.shape(), tick + u64::from(ahead), braids.row(role_of(mask))).ticks_in_use;
    (in_use > 0).then_some(ahead + in_use)
}
