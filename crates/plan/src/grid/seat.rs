//! One reader's part in a braid: what it hears, what it trains on, and what it stores in between.

use crate::{Mask, bits};

/// Ticks since a braid's start. Its sources are trained on before that.
pub type Time = i32;

/// A packet that is sent, or a sample that is trained on. The mask has a bit for each role in the XOR.
pub type Event = (Time, Mask);

/// Every list is in the order of time.
#[derive(Clone, Debug)]
pub struct Seat {
    /// The *source*, which the reader has from an earlier braid, if it has one; and then its wants.
    pub own: Vec<Event>,
    /// What this braid delivers to it.
    pub wants: Vec<Event>,
    /// The packets that it needs for that.
    pub hears: Vec<Event>,
}

/// What a seat stores over the life of its braid, without faults.
#[derive(Default)]
pub(super) struct Storage {
    /// Records beside the slice, summed over the ticks.
    pub records: u32,
    /// The number of them that are XORs.
    pub xors: u32,
    pub writes: u32,
    /// Samples of the slice that stay on the disk once they are read.
    pub retained: Vec<Event>,
}

impl Seat {
    /// A seat that hears as few of `packets` as it can without storing more.
    pub(super) fn new(own: Vec<Event>, has_source: bool, packets: &[Event]) -> Self {
        let mut seat = Self { wants: own[has_source.into()..].to_vec(), own, hears: packets.to_vec() };
        let cost = |seat: &Self| seat.storage().map(|it| (it.records, it.writes));
        while let Some(leaner) = (0..seat.hears.len())
            .map(|packet| seat.without_packet(packet))
            .find(|leaner| cost(leaner).is_some() && cost(leaner) <= cost(&seat))
        {
            seat = leaner;
        }
        seat
    }

    fn without_packet(&self, packet: usize) -> Self {
        let mut seat = self.clone();
        seat.hears.remove(packet);
        seat
    }

    /// What an empty disk is sent, plain: the samples that are due, and for each record the want that it is kept for.
    pub fn fill(&self, now: Time) -> impl Iterator<Item = Event> {
        self.wants.iter().copied().filter(move |&(due, want)| {
            due == now || due > now && !self.coming(now, (due, want)).with(at(&self.own, now)).has(want)
        })
    }

    /// All that follows from the packets and own samples that come after `now` and in time for a want.
    fn coming(&self, now: Time, want: Event) -> Span {
        let earlier = self.own.iter().take_while(|&&event| event != want);
        let in_time = self.hears.iter().chain(earlier).filter(|&&(time, _)| now < time && time <= want.0);
        Span::ZERO.with(in_time.map(|&(_, mask)| mask))
    }

    /// The records to keep, of all that follows from `known`: one for each later want that will not follow from what
    /// is yet to come. That is the want itself if it can be made, else a record at hand, else a new XOR.
    pub(super) fn keep(&self, now: Time, known: &[Mask]) -> Vec<Mask> {
        let (reach, mut kept) = (Span::ZERO.with(known.iter().copied()), Vec::new());
        for &(due, want) in self.wants.iter().filter(|&&(due, _)| due > now) {
            let coming = self.coming(now, (due, want));
            let with_own = coming.with(at(&self.own, now));
            let needs_own = |mask: Mask| !coming.has(mask ^ want);
            let fitting = reach.masks().filter(|&mask| with_own.has(mask ^ want));
            let rank =
                |&mask: &Mask| (mask != 0, mask != want, !known.contains(&mask), needs_own(mask), mask);
            if let Some(best) = fitting.min_by_key(rank) {
                kept.extend((best != 0).then_some(best));
                kept.extend(at(&self.own, now).filter(|_| needs_own(best)));
            }
        }
        kept.sort_unstable();
        kept.dedup();
        kept
    }

    /// `None` if the seat cannot decode all its wants.
    pub(super) fn storage(&self) -> Option<Storage> {
        let (mut storage, mut held) = (Storage::default(), Vec::new());
        let &(first, _) = self.own.iter().chain(&self.hears).min()?;
        for now in first..=self.own.last()?.0 {
            let known = Vec::from_iter(held.iter().copied().chain(at(&self.hears, now)));
            let reach = Span::ZERO.with(known.iter().copied());
            if !at(&self.wants, now).all(|want| reach.has(want)) {
                return None;
            }
            storage.writes += at(&self.wants, now).filter(|want| !held.contains(want)).count() as u32;
            let kept = self.keep(now, &known);
            for &mask in &kept {
                if self.own.contains(&(now, mask)) {
                    storage.retained.push((now, mask));
                } else {
                    storage.records += 1;
                    storage.xors += u32::from(!mask.is_power_of_two());
                    storage.writes += u32::from(!held.contains(&mask));
                }
            }
            held = kept;
        }
        Some(storage)
    }
}

/// The masks of the events at one time.
pub fn at(events: &[Event], now: Time) -> impl Iterator<Item = Mask> {
    events.iter().filter(move |&&(time, _)| time == now).map(|&(_, mask)| mask)
}

/// The linear span of some masks of up to six roles, with a bit for each XOR of them.
#[derive(Clone, Copy)]
struct Span(u64);

impl Span {
    const ZERO: Self = Self(1);

    fn with(self, masks: impl Iterator<Item = Mask>) -> Self {
        masks.fold(self, |span, mask| Self(span.masks().fold(span.0, |all, known| all | 1 << (known ^ mask))))
    }

    fn has(self, mask: Mask) -> bool {
        self.0 >> mask & 1 == 1
    }

    fn masks(self) -> impl Iterator<Item = Mask> {
        let high = bits((self.0 >> Mask::BITS) as Mask).map(|bit| bit as Mask + Mask::BITS);
        bits(self.0 as Mask).map(|bit| bit as Mask).chain(high)
    }
}
