//! Every byte that went towards the workers, by the release that it led up to.

use std::collections::BTreeMap;

use reshuffle_wire::{
    control::Tally,
    frame::Incarnation,
    status::{EpochFigures, Inherited},
};

use crate::Logbook;

#[derive(Default)]
pub struct Accounts {
    /// The master's own orders to workers since the last release.
    pub control_bytes: u64,
    /// What each worker's process has received from other workers since then.
    pub peer_bytes: BTreeMap<Incarnation, u64>,
    /// The same for the last release's figures.
    closed_peer_bytes: BTreeMap<Incarnation, u64>,
    /// The sum of the relays' first reports to this master, unless it founded the job.
    pub inherited: Option<Inherited>,
    /// Relays report running totals, so a new master gets the whole epoch's from those that live.
    /// A dead relay's stay for as long as this master does.
    tallies: BTreeMap<(u64, Incarnation), Tally>,
}

impl Accounts {
    /// Returns whether the last release had been saved without any count from this relay.
    pub fn take_tallies(
        &mut self,
        relay: Incarnation,
        tallies: [(u64, Tally); 2],
        open_serial: u64,
        log: &mut Logbook,
    ) -> bool {
        let mut was_missing = false;
        for (serial, tally) in tallies {
            // The link may have run on into the stream after the open one.
            if (open_serial..=open_serial + 1).contains(&serial) {
                let is_first = self.keep(serial, relay, tally);
                if let Some(inherited) = self.inherited.as_mut().filter(|it| is_first && it.serial == serial)
                {
                    inherited.link_bytes = inherited.link_bytes.saturating_add(tally.link_bytes);
                }
            } else if let Some(figures) = log.epochs.last_mut().filter(|last| last.serial == serial) {
                let is_first = self.keep(serial, relay, tally);
                let (total, saved_bytes) = (self.total(serial), figures.link_bytes);
                // An earlier master may have counted relays that this one has not heard from.
                if total.link_bytes.saturating_add(figures.control_bytes) >= saved_bytes {
                    figures.set_tally(total);
                }
                was_missing |= is_first && figures.link_bytes > saved_bytes;
            }
        }
        was_missing
    }

    /// Adds what a process received after its last report for that release.
    pub fn complete_peer_bytes(
        &mut self,
        process: Incarnation,
        (serial, bytes): (u64, u64),
        log: &mut Logbook,
    ) {
        if let Some(figures) = log.epochs.last_mut().filter(|last| last.serial == serial)
            && let Some(counted) = self.closed_peer_bytes.remove(&process)
        {
            figures.peer_bytes = figures.peer_bytes.saturating_add(bytes.saturating_sub(counted));
        }
    }

    /// Returns whether it is this relay's first. One that was sent before a turn may come after it.
    fn keep(&mut self, serial: u64, relay: Incarnation, tally: Tally) -> bool {
        let last = self.tallies.get(&(serial, relay));
        let abandoned_bytes = tally.abandoned_bytes.max(last.map_or(0, |last| last.abandoned_bytes));
        self.tallies.insert((serial, relay), Tally { abandoned_bytes, ..tally }).is_none()
    }

    /// The link turns to another epoch. Live relays will say more exactly what was in vain; dead ones cannot.
    pub fn abandon(&mut self, serial: u64) {
        for (_, tally) in self.tallies.range_mut((serial, Incarnation(0))..=(serial, Incarnation(u32::MAX))) {
            tally.abandoned_bytes = tally.link_bytes;
        }
    }

    pub fn total(&self, serial: u64) -> Tally {
        self.tallies
            .range((serial, Incarnation(0))..=(serial, Incarnation(u32::MAX)))
            .fold(Tally::default(), |sum, (_, &tally)| sum.plus(tally))
    }

    pub fn close(&mut self, figures: &mut EpochFigures) {
        figures.control_bytes += std::mem::take(&mut self.control_bytes);
        self.closed_peer_bytes = std::mem::take(&mut self.peer_bytes);
        figures.peer_bytes = self.closed_peer_bytes.values().copied().fold(0, u64::saturating_add);
        figures.set_tally(self.total(figures.serial));
        self.tallies.retain(|&(serial, _), _| serial >= figures.serial);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const CONTROL_BYTES: u64 = 2700;

    /// As left by a master that made release 1 when the relays had told it of so many bytes.
    fn log_with(link_bytes: u64) -> Logbook {
        let mut figures = EpochFigures { serial: 1, control_bytes: CONTROL_BYTES, ..Default::default() };
        figures.set_tally(Tally { link_bytes, ..Tally::default() });
        Logbook { epochs: vec![figures], ..Logbook::default() }
    }

    /// Whether a new master saves, and the bytes that it shows, after each of two relays reports 500.
    fn after_two_relays(mut log: Logbook) -> [(bool, u64); 2] {
        let (mut accounts, tally) = (Accounts::default(), Tally { link_bytes: 500, ..Tally::default() });
        [1, 2].map(|relay| {
            let saves =
                accounts.take_tallies(Incarnation(relay), [(2, Tally::default()), (1, tally)], 2, &mut log);
            (saves, log.epochs[0].link_bytes - CONTROL_BYTES)
        })
    }

    #[test]
    fn late_bytes_from_peers_count_once_and_only_with_the_master_that_has_the_earlier_ones() {
        let (mut accounts, mut log) = (Accounts::default(), log_with(0));
        accounts.peer_bytes.extend([(Incarnation(1), 100), (Incarnation(2), 200)]);
        accounts.close(&mut log.epochs[0]);
        for last in [(0, 999), (1, 130), (1, 130)] {
            accounts.complete_peer_bytes(Incarnation(1), last, &mut log);
            Accounts::default().complete_peer_bytes(Incarnation(1), last, &mut log);
        }
        assert_eq!(log.epochs[0].peer_bytes, 330);
    }

    #[test]
    fn a_new_master_completes_the_last_releases_figures_and_never_lowers_them() {
        assert_eq!(after_two_relays(log_with(0)), [(true, 500), (true, 1000)]);
        assert_eq!(after_two_relays(log_with(900)), [(false, 900), (true, 1000)]);
        assert_eq!(after_two_relays(log_with(1500)), [(false, 1500), (false, 1500)]);
    }
}
