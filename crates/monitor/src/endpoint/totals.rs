//! Counters for the whole job. The record forgets old epochs and events, and a counter must never fall.
//!
//! When a master is restarted they do, and Prometheus takes all that they then show for new. So a process
//! counts only what has happened since it started.

use reshuffle_wire::status::{EpochFigures, EventKind, Inherited, JobEvent, Waits};

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Totals {
    pub link_bytes: u64,
    pub repair_bytes: u64,
    pub uncoded_bytes: u64,
    pub peer_bytes: u64,
    pub wait_s: f64,
    pub barrier_wait_s: f64,
    pub read_wait_s: f64,
}

impl Totals {
    fn plus(self, figures: &EpochFigures) -> Self {
        Self {
            link_bytes: self.link_bytes.saturating_add(figures.link_bytes),
            repair_bytes: self.repair_bytes.saturating_add(figures.repair_bytes),
            uncoded_bytes: self.uncoded_bytes.saturating_add(figures.uncoded_bytes),
            peer_bytes: self.peer_bytes.saturating_add(figures.peer_bytes),
            wait_s: self.wait_s + figures.wait_s,
            barrier_wait_s: self.barrier_wait_s + figures.barrier_wait_s,
            read_wait_s: self.read_wait_s + figures.read_wait_s,
        }
    }
}

#[derive(Default)]
pub struct JobTotals {
    since_unix_s: f64,
    /// The totals of the releases up to `settled_serial`.
    settled: Totals,
    settled_serial: u64,
    link_bytes: u64,
    /// The part of the epoch under way at the start that an earlier process has counted.
    inherited_bytes: u64,
    waits: Waits,
    faults: u64,
    last_event: Option<JobEvent>,
}

impl JobTotals {
    pub fn since(unix_s: f64) -> Self {
        Self { since_unix_s: unix_s, ..Self::default() }
    }

    pub fn of_epochs(&mut self, epochs: &[EpochFigures]) -> Totals {
        let inherited = epochs.iter().take_while(|figures| figures.released_unix_s < self.since_unix_s);
        let epochs = &epochs[inherited.count()..];
        // Relays may still add to the last epoch's figures.
        let Some((last, earlier)) = epochs.split_last() else { return self.settled };
        for figures in earlier {
            if figures.serial > self.settled_serial {
                (self.settled, self.settled_serial) = (self.settled.plus(figures), figures.serial);
            }
        }
        self.settled.plus(last)
    }

    pub fn leave_out(&mut self, inherited: Inherited, epochs: &[EpochFigures]) {
        let mut earlier = epochs.iter().filter(|figures| figures.serial < inherited.serial);
        if earlier.all(|figures| figures.released_unix_s < self.since_unix_s) {
            self.inherited_bytes = inherited.link_bytes;
        }
    }

    /// All link bytes, with the next epoch's. It keeps the highest so far, since a master forgets some when
    /// it steps down and leads again.
    pub fn of_link(&mut self, released: Totals, next_bytes: u64) -> u64 {
        let bytes = released.link_bytes.saturating_add(next_bytes).saturating_sub(self.inherited_bytes);
        self.link_bytes = self.link_bytes.max(bytes);
        self.link_bytes
    }

    /// All waits, with those under way. It keeps the highest so far, since a trainer may take a request back.
    pub fn of_waits(&mut self, released: Totals, open: Waits) -> Waits {
        self.waits = Waits {
            barrier_wait_s: self.waits.barrier_wait_s.max(released.barrier_wait_s + open.barrier_wait_s),
            read_wait_s: self.waits.read_wait_s.max(released.read_wait_s + open.read_wait_s),
        };
        self.waits
    }

    pub fn of_faults(&mut self, events: &[JobEvent]) -> u64 {
        let new = events.iter().rev().take_while(|event| Some(*event) != self.last_event.as_ref());
        let new = new.filter(|event| event.kind == EventKind::Fault && event.unix_s >= self.since_unix_s);
        self.faults += new.count() as u64;
        self.last_event = events.last().cloned();
        self.faults
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn totals_outlast_the_record_and_follow_late_tallies() {
        let figures = |serial, link_bytes| EpochFigures { serial, link_bytes, ..EpochFigures::default() };
        let mut totals = JobTotals::default();
        assert_eq!(totals.of_epochs(&[figures(1, 1), figures(2, 10)]).link_bytes, 11);
        assert_eq!(totals.of_epochs(&[figures(1, 1), figures(2, 20)]).link_bytes, 21);
        assert_eq!(totals.of_epochs(&[figures(2, 20), figures(3, 300)]).link_bytes, 321);
    }

    #[test]
    fn link_bytes_never_fall() {
        let (mut totals, released) = (JobTotals::default(), Totals { link_bytes: 100, ..Totals::default() });
        assert_eq!([7, 5, 9].map(|next_bytes| totals.of_link(released, next_bytes)), [107, 107, 109]);
    }

    #[test]
    fn each_fault_counts_once() {
        let events = [EventKind::Fault, EventKind::Recovery, EventKind::Fault, EventKind::Fault];
        let events: Vec<_> = (0..)
            .zip(events)
            .map(|(serial, kind)| JobEvent { unix_s: 0.0, serial, kind, text: String::new() })
            .collect();
        let mut totals = JobTotals::default();
        assert_eq!([0..2, 0..2, 1..4].map(|kept| totals.of_faults(&events[kept])), [1, 1, 3]);
    }
}
