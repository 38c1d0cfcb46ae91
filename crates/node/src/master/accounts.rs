//! Every byte that went towards the workers, by the release that it led up to.

use std::collections::BTreeMap;

use reshuffle_wire::{control::Tally, frame::Incarnation, status::EpochFigures};

use super::Record;

#[derive(Default)]
pub struct Accounts {
    /// The master's own orders to workers since the last release.
    pub control_bytes: u64,
    /// Relays report running totals, so a new master gets the whole epoch's and a dead relay's stay.
    tallies: BTreeMap<(u64, Incarnation), Tally>,
    /// The last release, if this master made it and so has all that its figures came from.
    closed: Option<u64>,
}

impl Accounts {
    /// Returns whether the last release had been saved without any count from this relay.
    pub fn take_tallies(
        &mut self,
        relay: Incarnation,
        tallies: [(u64, Tally); 2],
        record: &mut Record,
    ) -> bool {
        let mut was_missing = false;
        for (serial, tally) in tallies {
            if serial == record.state.serial() + 1 {
                self.tallies.insert((serial, relay), tally);
            } else if Some(serial) == self.closed {
                was_missing |= self.tallies.insert((serial, relay), tally).is_none() && tally.link_bytes > 0;
                let figures = record.epochs.last_mut().filter(|figures| figures.serial == serial);
                figures.into_iter().for_each(|figures| figures.set_tally(self.total(serial)));
            }
        }
        was_missing
    }

    pub fn total(&self, serial: u64) -> Tally {
        self.tallies
            .range((serial, 0)..=(serial, Incarnation::MAX))
            .fold(Tally::default(), |sum, (_, &tally)| sum.plus(tally))
    }

    pub fn close(&mut self, figures: &mut EpochFigures) {
        figures.control_bytes = std::mem::take(&mut self.control_bytes);
        figures.set_tally(self.total(figures.serial));
        self.tallies.retain(|&(serial, _), _| serial == figures.serial);
        self.closed = Some(figures.serial);
    }
}
