//! Decodes real payloads. A seat has only its own records and the packets that it hears.

use std::collections::{BTreeMap, HashMap};

use super::*;
use crate::{Mask, bits};

const READERS: u32 = 19;

fn payload(sample: Option<SampleId>) -> u64 {
    sample.map_or(0, |id| RandomKey::new(0, "payload").draw(id.0))
}

/// Any XOR of what is known.
fn solve(known: &[(Mask, u64)], wanted: Mask) -> u64 {
    let xor = |terms| bits(terms).fold((0, 0), |(mask, value), it| (mask ^ known[it].0, value ^ known[it].1));
    (0..1 << known.len()).map(xor).find(|&(mask, _)| mask == wanted).expect("a whole seat can decode").1
}

/// The disks of one band's readers.
#[derive(Default)]
struct Disks {
    /// By reader, start and seat.
    records: HashMap<(Reader, i64, usize), Vec<(Mask, u64)>>,
    /// By reader and row.
    slices: BTreeMap<(Reader, u32), u64>,
}

impl Disks {
    fn tick(&mut self, band: Band, tick: Tick, is_fill: bool) {
        self.slices.clear();
        let shape = band.shape();
        for now in shape.life().rev() {
            let start = tick as i64 - i64::from(now);
            for (number, braid) in
                (0..shape.seats().len()).flat_map(|it| (0..READERS).map(move |braid| (it, braid)))
            {
                let (braids, seat) = (band.braids(start), &shape.seats()[number]);
                let reader = braids.reader(number, braid);
                assert_eq!(braids.braids(number, &[reader])[0], braid);
                let heard = match is_fill {
                    true => Vec::from_iter(seat.fill(now).map(|(_, mask)| mask)),
                    false => Vec::from_iter(at(&seat.hears, now)),
                };
                let packet =
                    |mask| (mask, bits(mask).fold(0, |all, role| all ^ payload(braids.member(role, braid))));
                let mut known = self.records.remove(&(reader, start, number)).unwrap_or_default();
                known.extend(heard.into_iter().map(packet));
                let entry = |mask| (reader, braids.row(role_of(mask)));
                self.slices.extend(at(&seat.wants, now).map(|want| (entry(want), solve(&known, want))));
                // Older braids have had their turn, so a source is in the slice by now.
                let record = |mask| match seat.own.contains(&(now, mask)) {
                    true => (mask, self.slices[&entry(mask)]),
                    false => (mask, solve(&known, mask)),
                };
                let kept = seat.keep(now, &Vec::from_iter(known.iter().map(|&(mask, _)| mask)));
                self.records.insert((reader, start, number), kept.into_iter().map(record).collect());
            }
        }
    }

    fn records_beside_the_slices(&self, shape: &Shape, tick: Tick) -> usize {
        let of_seat = |(&(_, start, seat), records): (&(_, i64, usize), &Vec<(Mask, _)>)| {
            let now = (tick as i64 - start) as Time;
            records.iter().filter(|&&(mask, _)| !shape.seats()[seat].own.contains(&(now, mask))).count()
        };
        self.records.iter().map(of_seat).sum()
    }
}

#[test]
fn every_shape_decodes_from_a_fill_at_any_tick_within_its_disk() {
    for shape in Shape::all() {
        for (first_tick, arrangement) in
            [(0, Arrangement::BySize), (1_000_000_000_000, Arrangement::Scattered)]
        {
            let ids = 5..u64::from(shape.rows() * READERS) + 2;
            let content = Content {
                source: 0,
                ids: ids.clone(),
                slot: super::Slot { number: 0, first_id: ids.start },
                weight: Weight::ONE,
                first_epoch: 0,
                pace: None,
                arrangement,
            };
            let lot = Lot::new(7, READERS, content, 0, [(shape, 1)].into_iter());
            let (band, mut disks) = (lot.band(0), Disks::default());
            for tick in first_tick..first_tick + shape.life().len() as u64 + 3 {
                disks.tick(band, tick, tick == first_tick);
                let mut read = Vec::new();
                for (&(reader, row), &decoded) in &disks.slices {
                    let sample = band.sample(tick, row, reader);
                    assert_eq!(decoded, payload(sample), "{}", shape.name());
                    read.extend(sample);
                }
                read.sort_unstable();
                assert!(read.into_iter().eq(ids.clone().map(SampleId)), "{}", shape.name());
                let stored = disks.slices.len() + disks.records_beside_the_slices(shape, tick);
                assert!(stored as u32 <= shape.disk().full * READERS, "{}", shape.name());
            }
        }
    }
}
