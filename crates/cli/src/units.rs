//! Quantities as people write and read them. Prefixes are decimal unless they say otherwise.

use std::time::Duration;

const PREFIXES: [(&str, f64); 10] = [
    ("", 1.0),
    ("k", 1e3),
    ("m", 1e6),
    ("g", 1e9),
    ("t", 1e12),
    ("p", 1e15),
    ("ki", 1024.0),
    ("mi", 1_048_576.0),
    ("gi", 1_073_741_824.0),
    ("ti", 1_099_511_627_776.0),
];

/// A number that is finite and not negative, and the unit after it.
fn split(text: &str) -> Option<(f64, &str)> {
    let number = text.trim_end_matches(|c: char| c.is_ascii_alphabetic() || c == '/');
    let value: f64 = number.trim().replace('_', "").parse().ok()?;
    (0.0..1e19).contains(&value).then_some((value, &text[number.len()..]))
}

fn scaled(value: f64, prefix: &str) -> Option<u64> {
    let (_, factor) = PREFIXES.iter().find(|(known, _)| known.eq_ignore_ascii_case(prefix))?;
    Some(value * factor).filter(|value| *value < 9e18).map(|value| value.round() as u64)
}

pub fn bytes(text: &str) -> Result<u64, &'static str> {
    let parsed =
        split(text).and_then(|(value, unit)| scaled(value, unit.strip_suffix(['B', 'b']).unwrap_or(unit)));
    parsed.ok_or("write a size such as 125000, 16KB or 1.5GiB")
}

pub fn bits_per_second(text: &str) -> Result<u64, &'static str> {
    let parsed = split(text).and_then(|(value, unit)| {
        let unit = unit.strip_suffix("/s").unwrap_or(unit);
        let in_bits = ["bits", "bit", "bps"].iter().find_map(|suffix| unit.strip_suffix(suffix));
        match unit.strip_suffix('B') {
            Some(prefix) => scaled(value * 8.0, prefix),
            None => scaled(value, in_bits.unwrap_or(unit)),
        }
    });
    parsed.filter(|&rate| rate > 0).ok_or("write a rate above zero such as 800Mbit or 100Gbit")
}

pub fn duration(text: &str) -> Result<Duration, &'static str> {
    let units =
        [("", 1.0), ("s", 1.0), ("ms", 1e-3), ("m", 60.0), ("min", 60.0), ("h", 3600.0), ("d", 86_400.0)];
    let seconds =
        split(text).and_then(|(value, unit)| Some(value * units.iter().find(|(known, _)| *known == unit)?.1));
    seconds
        .filter(|seconds| *seconds < 1e10)
        .map(Duration::from_secs_f64)
        .ok_or("write a time such as 30, 2.5s or 10m")
}

/// Three figures and a prefix.
fn rounded(value: f64, unit: &str) -> String {
    let power = (1..6).take_while(|&power| value >= 999.5 * 1e3_f64.powi(power - 1)).count();
    let value = value / 1e3_f64.powi(power as i32);
    let decimals = if power == 0 { 0 } else { [9.995, 99.95].iter().filter(|&&limit| value < limit).count() };
    format!("{value:.decimals$} {}{unit}", ["", "k", "M", "G", "T", "P"][power])
}

pub fn show_bytes(bytes: u64) -> String {
    rounded(bytes as f64, "B")
}

/// Where disks hold the whole corpus only control crosses the link, and the gain's digits mean nothing.
pub fn show_gain(gain: f64) -> String {
    match gain {
        ..1000.0 => format!("{gain:.2}"),
        _ if gain.is_finite() => ">999".into(),
        _ => "-".into(),
    }
}

pub fn show_rate(bits_per_second: Option<u64>) -> String {
    bits_per_second.map_or("no cap".into(), |rate| rounded(rate as f64, "bit/s"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn quantities_are_read_as_written() {
        assert_eq!(
            ["125000", "16KB", "1.5 GiB", "1e6"].map(bytes),
            [125_000, 16_000, 3 << 29, 1_000_000].map(Ok)
        );
        assert_eq!(["800Mbit", "0.8Gbit/s", "100MB/s", "8e8"].map(bits_per_second), [Ok(800_000_000); 4]);
        assert_eq!(["90", "90s", "1.5m"].map(duration), [Ok(Duration::from_secs(90)); 3]);
    }

    #[test]
    fn nonsense_is_refused() {
        for text in ["", "fast", "-1", "nan", "inf", "12 parsecs", "1e30"] {
            assert!(
                bytes(text).is_err() && bits_per_second(text).is_err() && duration(text).is_err(),
                "{text}"
            );
        }
        assert!(bits_per_second("0").is_err());
    }

    #[test]
    fn a_gain_fits_its_column() {
        assert_eq!([6.296, 51_609.6, f64::INFINITY].map(show_gain), ["6.30", ">999", "-"]);
    }

    #[test]
    fn sizes_are_shown_to_three_figures() {
        assert_eq!([0, 999, 999_600, 7_200_000_000].map(show_bytes), ["0 B", "999 B", "1.00 MB", "7.20 GB"]);
    }
}
