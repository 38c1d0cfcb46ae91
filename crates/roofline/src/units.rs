//! Parses the sizes and times on the command line.

use std::time::Duration;

use crate::corpus;

pub fn bytes(text: &str) -> Result<usize, &'static str> {
    let units = [("KB", 1_000), ("MB", 1_000_000), ("GB", 1_000_000_000), ("B", 1), ("", 1)];
    let in_unit = |(unit, bytes)| text.strip_suffix(unit)?.parse::<usize>().ok()?.checked_mul(bytes);
    let bytes = units.into_iter().find_map(in_unit).filter(|&it| it >= 100 && it % corpus::TOKEN_BYTES == 0);
    bytes.ok_or("give an even number of bytes from 100B up, such as 110KB or 1MB")
}

pub fn seconds(text: &str) -> Result<Duration, &'static str> {
    let seconds = text.parse().ok().filter(|it| (0.1..=3600.0).contains(it));
    seconds.map(Duration::from_secs_f64).ok_or("give a number from 0.1 to 3600")
}
