//! The one rule by which a seat decodes and stores, whatever its disk happens to hold.
//!
//! For each later want that will not follow from what is yet to come, a seat keeps one record. What it cannot make, it
//! fetches when it is due. It makes records only when it hears a packet, so a worker never acts without a block.

use smallvec::SmallVec;

use crate::{
    Mask,
    grid::{Seat, Shape, Time, at, role_of},
    xor::{MaskSet, solve},
};

/// What one seat does in one tick.
#[derive(Clone, Debug, Default)]
pub(super) struct Turn {
    /// Each with the ticks until the want that it serves is due.
    pub keeps: SmallVec<[(Mask, u32); 4]>,
    /// What is due or kept, and is made from this tick's packets.
    pub makes: MaskSet,
    /// The known records that go into those.
    pub uses: MaskSet,
    /// How many of its wants, from now on, will have to be fetched.
    unmet_wants: usize,
}

impl Turn {
    /// `is_ticking` is false for a band that stays at this tick, whose packets have gone by.
    pub fn new(seat: &Seat, now: Time, is_ticking: bool, known: MaskSet) -> Self {
        let heard = Vec::from_iter(at(&seat.hears, now).filter(|_| is_ticking));
        // Once their tick has gone by, a round may have read its own samples and let them go.
        let own = at(&seat.own, now).filter(|&own| is_ticking || known.contains(own)).collect();
        let cost = |turn: &Self| {
            (
                turn.unmet_wants,
                turn.keeps.iter().filter(|&&(mask, _)| !seat.own.contains(&(now, mask))).count(),
            )
        };
        // On a tie it does without the block, as when it has had that before a restart.
        std::cmp::min_by_key(
            Self::hearing(&[], seat, now, own, known),
            Self::hearing(&heard, seat, now, own, known),
            cost,
        )
    }

    fn hearing(heard: &[Mask], seat: &Seat, now: Time, own: MaskSet, known: MaskSet) -> Self {
        let within_reach = if heard.is_empty() { known } else { known.with(heard.iter().copied()).span() };
        let unmet_wants = at(&seat.wants, now).filter(|&want| !within_reach.contains(want)).count();
        let mut turn = Self { unmet_wants, ..Self::default() };
        for &(due, want) in seat.wants.iter().filter(|&&(due, _)| due > now) {
            let mut candidates = Vec::from_iter(within_reach.iter());
            candidates.sort_by_key(|&mask| (mask != want, !known.contains(mask), mask.count_ones()));
            let chosen = match coming(seat, now, due) {
                Some(coming) => cheapest(want, coming.with(turn.kept().iter()), own, &candidates, known),
                None => within_reach.contains(want).then(|| MaskSet::from_iter([want])),
            };
            turn.unmet_wants += usize::from(chosen.is_none());
            let (chosen, kept) = (chosen.unwrap_or_default(), turn.kept());
            turn.keeps
                .extend(chosen.iter().filter(|&it| !kept.contains(it)).map(|it| (it, (due - now) as u32)));
        }
        let needed = turn.kept().with(at(&seat.wants, now));
        turn.makes = needed.iter().filter(|&it| within_reach.contains(it) && !known.contains(it)).collect();
        let terms = Vec::from_iter(heard.iter().copied().chain(known.iter()));
        let taken = turn.makes.iter().flat_map(|mask| solve(&terms, mask).expect("it is within reach"));
        turn.uses = taken.filter(|&term| term >= heard.len()).map(|term| terms[term]).collect();
        turn
    }

    fn kept(&self) -> MaskSet {
        self.keeps.iter().map(|&(mask, _)| mask).collect()
    }
}

/// The packets and own samples that come after `now`, in time for the last block before `due`. Absent if there is no
/// such block, so that the want must be made now.
fn coming(seat: &Seat, now: Time, due: Time) -> Option<MaskSet> {
    let packets = seat.hears.iter().filter(|&&(time, _)| now < time && time <= due);
    let &(last_heard, _) = packets.clone().next_back()?;
    let own = seat.own.iter().filter(|&&(time, _)| now < time && time < last_heard);
    Some(packets.chain(own).map(|&(_, mask)| mask).collect())
}

/// The least that yields `want`, beside what the seat has for `free`. Its own samples take no room of their own.
fn cheapest(want: Mask, free: MaskSet, own: MaskSet, candidates: &[Mask], known: MaskSet) -> Option<MaskSet> {
    let one = |mask| MaskSet::from_iter([mask]);
    let without_room = [MaskSet::default()].into_iter().chain(own.iter().map(one)).chain([own]);
    let one_record = candidates.iter().map(|&it| one(it)).chain(candidates.iter().map(|&it| own.with([it])));
    let several = || {
        let terms = Vec::from_iter(free.iter().chain(own.iter()).chain(known.iter()));
        let taken = solve(&terms, want)?.into_iter().map(|term| terms[term]);
        Some(taken.filter(|&mask| !free.contains(mask)).collect())
    };
    without_room.chain(one_record).find(|it| free.with(it.iter()).span().contains(want)).or_else(several)
}

/// The times at which a seat may hold or hear anything.
pub(super) fn life_of(seat: &Seat) -> std::ops::RangeInclusive<Time> {
    let times = || seat.own.iter().chain(&seat.hears).map(|&(time, _)| time);
    times().min().unwrap_or(0)..=times().max().unwrap_or(0)
}

/// What the rule makes of the samples of a row that is at one phase of its shape.
#[derive(Clone, Debug, Default)]
pub(super) struct Fate {
    /// After a fill, the readers who get them so many ticks later hold them already, in the place of their records.
    pub filled_ahead: SmallVec<[u32; 4]>,
    /// After a fill, their readers keep them once they are read.
    pub outlasts_a_fill: bool,
    /// For so many ticks after this one, their readers decode with them.
    pub ticks_in_use: u32,
}

/// One for each phase.
pub(super) fn fates(shape: &Shape) -> Vec<Fate> {
    let mut fates = vec![Fate::default(); shape.rows() as usize];
    let phase = |time, mask| shape.phase(time, role_of(mask)) as usize;
    for seat in shape.seats() {
        let mut held = MaskSet::default();
        for now in life_of(seat) {
            let mut filled = MaskSet::from_iter(at(&seat.own, now));
            for (due, want) in seat.fill(now).filter(|&(due, _)| due > now) {
                fates[phase(now, want)].filled_ahead.push((due - now) as u32);
                filled = filled.with([want]);
            }
            let kept_of_a_fill = Turn::new(seat, now, false, filled).kept();
            for own in at(&seat.own, now) {
                fates[phase(now, own)].outlasts_a_fill |= kept_of_a_fill.contains(own);
            }
            held = Turn::new(seat, now, true, held).kept();
            for &(time, own) in seat.own.iter().filter(|&&(time, own)| time <= now && held.contains(own)) {
                let in_use = &mut fates[phase(time, own)].ticks_in_use;
                *in_use = ((now - time) as u32 + 1).max(*in_use);
            }
        }
    }
    fates
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_seat_makes_its_wants_on_the_disk_that_its_shape_was_chosen_for() {
        for shape in Shape::all() {
            let (mut records, mut writes) = (shape.rows() as usize, 0);
            for seat in shape.seats() {
                let mut held = MaskSet::default();
                for now in life_of(seat) {
                    let turn = Turn::new(seat, now, true, held);
                    assert!(at(&seat.wants, now).all(|it| held.contains(it) || turn.makes.contains(it)));
                    held = turn.kept();
                    records += held.iter().filter(|&mask| !seat.own.contains(&(now, mask))).count();
                    writes += turn.makes.iter().count();
                }
            }
            assert_eq!(records, shape.disk().full as usize, "{}", shape.name());
            assert!(writes <= shape.disk().writes as usize, "{}", shape.name());
        }
    }
}
