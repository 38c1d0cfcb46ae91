//! An [`Entry`] in 16 bytes, half of its own size. A long slice has millions, and a pass over them is bound by memory.

use super::{
    arrivals::ArrivalId,
    cohorts::Departure,
    entry::{Entry, Place},
};

const SIZE_BITS: u32 = 44;
const FLAGS_AT: u32 = SIZE_BITS;
const PLACE_AT: u32 = FLAGS_AT + 8;
const EPOCHS_AT: u32 = PLACE_AT + 4;
const PART_BITS: u32 = 3;
const NO_PART: u8 = (1 << PART_BITS) - 1;
const MOST_USES: u16 = u16::MAX >> PART_BITS;

/// Sizes saturate above that of any sample that a block can name, and departures at 255 epochs.
#[derive(Clone, Copy)]
pub struct PackedEntry {
    /// From the lowest bits up: the size, eight flags, the kind of place, and the departure's epochs.
    bits: u64,
    arrival: Option<ArrivalId>,
    /// For a sample of the slice, its tile instead.
    due: u16,
    uses_and_part: u16,
}

impl From<Entry> for PackedEntry {
    #[inline(always)]
    fn from(it: Entry) -> Self {
        let Entry { held, pinned, is_kept_discard, offered, awaited, restore, is_resent, is_forgone, .. } =
            it;
        let flags = [held, pinned, is_kept_discard, offered, awaited, restore, is_resent, is_forgone];
        let flags = flags.into_iter().rev().fold(0, |bits, flag| bits << 1 | u64::from(flag));
        let (place, due): (u64, _) = match it.place {
            Place::Validation => (0, 0),
            Place::Slice => (1, it.departure.map_or(0, |it| it.tile)),
            Place::Owed => (2, 0),
            Place::Decoding => (3, 0),
            Place::DueIn(due) => (4, due),
            Place::Lasting => (5, 0),
            Place::Kept => (6, 0),
            Place::HandedOver => (7, 0),
            Place::Keepsake => (8, 0),
            Place::None => (9, 0),
        };
        let (epochs, part) = it.departure.map_or((0, NO_PART), |it| (it.epochs, it.part));
        let (size, epochs) = (it.size.min(Self::MOST_SIZE), u64::from(epochs.min(u8::MAX.into())));
        assert!(it.uses <= MOST_USES, "a record decodes only a few groups of one stream");
        Self {
            bits: size | flags << FLAGS_AT | place << PLACE_AT | epochs << EPOCHS_AT,
            arrival: it.arrival,
            due,
            uses_and_part: it.uses << PART_BITS | u16::from(part),
        }
    }
}

impl PackedEntry {
    pub const MOST_SIZE: u64 = (1 << SIZE_BITS) - 1;

    #[inline(always)]
    pub fn unpack(self) -> Entry {
        let flag = |nth: u32| self.bits >> (FLAGS_AT + nth) & 1 == 1;
        let (epochs, part) = ((self.bits >> EPOCHS_AT) as u16, self.uses_and_part as u8 & NO_PART);
        let tile = if self.bits >> PLACE_AT & 0xf == 1 { self.due } else { 0 };
        Entry {
            size: self.bits % (1 << SIZE_BITS),
            held: flag(0),
            pinned: flag(1),
            is_kept_discard: flag(2),
            offered: flag(3),
            awaited: flag(4),
            restore: flag(5),
            is_resent: flag(6),
            is_forgone: flag(7),
            place: match self.bits >> PLACE_AT & 0xf {
                0 => Place::Validation,
                1 => Place::Slice,
                2 => Place::Owed,
                3 => Place::Decoding,
                4 => Place::DueIn(self.due),
                5 => Place::Lasting,
                6 => Place::Kept,
                7 => Place::HandedOver,
                8 => Place::Keepsake,
                _ => Place::None,
            },
            uses: self.uses_and_part >> PART_BITS,
            arrival: self.arrival,
            departure: (part != NO_PART).then_some(Departure { epochs, part, tile }),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_entry_comes_back_as_it_was() {
        use Place::*;
        let places =
            [Validation, Slice, Owed, Decoding, DueIn(40_000), Lasting, Kept, HandedOver, Keepsake, None];
        for (place, flags) in places.into_iter().flat_map(|it| (0..=u8::MAX).map(move |flags| (it, flags))) {
            let flag = |nth: u8| flags >> nth & 1 == 1;
            let entry = Entry {
                size: (1 << 42) + u64::from(flags),
                held: flag(0),
                place,
                pinned: flag(1),
                is_kept_discard: flag(2),
                offered: flag(3),
                awaited: flag(4),
                restore: flag(5),
                is_resent: flag(6),
                uses: MOST_USES - u16::from(flags),
                is_forgone: flag(7),
                arrival: flag(1).then(|| ArrivalId::nth(3_000_000_000)),
                departure: flag(0).then_some(Departure {
                    epochs: flags.into(),
                    part: flags % 5,
                    tile: if place == Slice { flags.into() } else { 0 },
                }),
            };
            assert_eq!(PackedEntry::from(entry).unpack(), entry);
        }
    }
}
