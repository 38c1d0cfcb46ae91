//! `status --watch`. A terminal is redrawn in place and left in its usual mode, so Ctrl-C needs no
//! cleaning up after, and leaves the last picture to read.

use std::{
    collections::VecDeque,
    io::{Write, stdout},
    thread,
    time::{Duration, Instant},
};

use anyhow::Result;
use console::{Term, truncate_str};
use reshuffle_monitor::overview::View;
use reshuffle_wire::status::{EpochFigures, Status};

use crate::run_argument::RunArgument;

/// The shortest interval. An answer costs the master time in proportion to its workers.
const AT_MOST_EVERY: Duration = Duration::from_millis(100);
/// The span over which the link's speed is measured. Bytes are reported in bursts, so over less it would
/// flicker.
const SPEED_OVER: Duration = Duration::from_secs(2);
const HOME: &str = "\x1b[H";
const CLEAR_RIGHT: &str = "\x1b[K";
const CLEAR_BELOW: &str = "\x1b[J";

pub fn watch(run: &RunArgument, every: Duration, as_json: bool, shows_all: bool) -> Result<()> {
    let (mut status, mut meter) = (run.current_status()?, LinkMeter::default());
    let terminal = Term::stdout();
    if terminal.is_term() && !as_json {
        // Scrolls what the screen held out of the way, instead of erasing it.
        write!(stdout(), "{}", "\n".repeat(terminal.size().0.into()))?;
    }
    loop {
        let mut view = View::new(&status, shows_all);
        view.has_launch_ended = status.next.is_none() && run.has_ended();
        let open_bytes = status.next.as_ref().map(|next| next.link_bytes);
        view.bits_per_second = open_bytes.and_then(|bytes| meter.read(Instant::now(), &status.epochs, bytes));
        let frame = match terminal.size_checked() {
            _ if as_json => serde_json::to_string(&status)?,
            Some((rows, columns)) => screen(view, rows.into(), columns.into()),
            None => view.text() + "\n",
        };
        writeln!(stdout(), "{frame}")?;
        thread::sleep(every.max(AT_MOST_EVERY));
        // A master that is being replaced is just what one wants to watch.
        status = run.current_status().unwrap_or_else(|_| without_master(status));
    }
}

fn without_master(status: Status) -> Status {
    Status {
        next: None,
        indexing: None,
        stragglers: Vec::new(),
        workers: Vec::new(),
        nodes: Vec::new(),
        ..status
    }
}

fn screen(mut view: View, rows: usize, columns: usize) -> String {
    let (rows, columns) = (rows.saturating_sub(1), columns.saturating_sub(1));
    view.columns = columns;
    view.fit(rows);
    let text = view.text();
    let lines: Vec<_> = text.lines().take(rows).map(|line| truncate_str(line, columns, "…")).collect();
    format!("{HOME}{}{CLEAR_BELOW}", lines.join(&format!("{CLEAR_RIGHT}\n")))
}

#[derive(Default)]
struct LinkMeter {
    /// When, the serial of the release being worked towards, and its bytes so far.
    readings: VecDeque<(Instant, u64, u64)>,
}

impl LinkMeter {
    /// Bits a second lately. `open_bytes` have been sent since the last of `epochs` was released.
    fn read(&mut self, now: Instant, epochs: &[EpochFigures], open_bytes: u64) -> Option<f64> {
        while self.readings.get(1).is_some_and(|&(then, ..)| now - then >= SPEED_OVER) {
            self.readings.pop_front();
        }
        let oldest = self.readings.front().copied();
        self.readings.push_back((now, epochs.last().map_or(1, |last| last.serial + 1), open_bytes));
        let (then, serial, bytes_then) = oldest?;
        let closed = epochs.iter().filter(|figures| figures.serial >= serial);
        let bytes = closed.map(|figures| figures.link_bytes).fold(open_bytes, u64::saturating_add);
        Some(bytes.saturating_sub(bytes_then) as f64 * 8.0 / (now - then).as_secs_f64())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn speed_is_measured_across_releases_and_falls_when_the_link_rests() {
        let epochs = [1, 2].map(|serial| EpochFigures { serial, link_bytes: 300, ..EpochFigures::default() });
        let (mut meter, start) = (LinkMeter::default(), Instant::now());
        let readings = [(0, 0, 100), (1, 0, 200), (2, 2, 0), (3, 2, 0), (4, 2, 0)];
        let speeds = readings.map(|(second, released, open_bytes)| {
            meter.read(start + Duration::from_secs(second), &epochs[..released], open_bytes)
        });
        assert_eq!(speeds, [None, Some(800.0), Some(2000.0), Some(1600.0), Some(0.0)]);
    }
}
