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
    pub fn take_tallies(&mut self, relay: Incarnation, tallies: [(u64, Tally); 2], record: &mut Record) {
        for (serial, tally) in tallies {
            if serial == record.state.serial() + 1 {
                self.tallies.insert((serial, relay), tally);
            } else if Some(serial) == self.closed {
                self.tallies.insert((serial, relay), tally);
                let figures = record.epochs.last_mut().filter(|figures| figures.serial == serial);
                figures.into_iter().for_each(|figures| figures.set_tally(self.total(serial)));
            }
        }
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
