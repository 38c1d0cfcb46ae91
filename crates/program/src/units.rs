//! Quantities as people write and read them. Prefixes are decimal unless they say otherwise.

use std::time::Duration;

use bytesize::ByteSize;

/// Larger values are refused, so that adding them up, or adding them to a clock, cannot overflow.
const MAX_BYTES: u64 = i64::MAX as u64;
const MAX_DURATION: Duration = Duration::from_secs(10_000_000_000);

/// Parses a size. A number without a unit is in bytes, and may have an exponent.
pub fn bytes(text: &str) -> Result<u64, &'static str> {
    let text = text.replace('_', "");
    let bytes = match text.parse::<f64>() {
        Ok(number) => (number >= 0.0).then_some(number.round() as u64),
        Err(_) => text.parse::<ByteSize>().ok().map(|size| size.as_u64()),
    };
    bytes.filter(|&bytes| bytes <= MAX_BYTES).ok_or("write a size such as 125000, 16KB or 1.5GiB")
}

/// Parses a rate. It is in bits unless its unit ends in a capital B, as in `100MB/s`.
pub fn bits_per_second(text: &str) -> Result<u64, &'static str> {
    let amount = text.strip_suffix("/s").unwrap_or(text);
    let in_bits = ["bits", "bit", "bps"].iter().find_map(|unit| amount.strip_suffix(unit));
    let bits_each = if amount.ends_with('B') { 8 } else { 1 };
    let rate = bytes(in_bits.unwrap_or(amount)).ok().and_then(|count| count.checked_mul(bits_each));
    rate.filter(|&rate| rate > 0).ok_or("write a rate above zero such as 800Mbit or 100Gbit")
}

/// Parses a length of time. A number without a unit is in seconds.
pub fn duration(text: &str) -> Result<Duration, &'static str> {
    let duration = match text.parse::<f64>() {
        Ok(seconds) => Duration::try_from_secs_f64(seconds).ok(),
        Err(_) => humantime::parse_duration(text).ok(),
    };
    duration.filter(|&duration| duration < MAX_DURATION).ok_or("write a time such as 30, 2.5s or 10m")
}

/// Shows a size to three figures.
pub fn show_bytes(bytes: u64) -> String {
    // Rounded first, or 999,600 would show as 1000 kB.
    let step = 10_u64.pow(bytes.max(1).ilog10().saturating_sub(2));
    let bytes = bytes.saturating_add(step / 2) / step * step;
    let decimals = 2 - bytes.max(1).ilog10() as usize % 3;
    format!("{:.decimals$}", ByteSize(bytes).display().si())
}

/// Shows a gain, but not the digits of a huge one. Where disks hold the whole corpus only the master's
/// orders cross the link, and those digits mean nothing.
pub fn show_gain(gain: impl Into<Option<f64>>) -> String {
    match gain.into() {
        Some(gain @ ..1000.0) => format!("{gain:.2}"),
        Some(gain) if gain.is_finite() => ">999".into(),
        _ => "-".into(),
    }
}

pub fn show_rate(bits_per_second: Option<u64>) -> String {
    bits_per_second.map_or("no cap".into(), |rate| show_bytes(rate).replace('B', "bit/s"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn quantities_are_read_as_written() {
        assert_eq!(
            ["125_000", "16KB", "1.5 GiB", "1e6"].map(bytes),
            [125_000, 16_000, 3 << 29, 1_000_000].map(Ok)
        );
        assert_eq!(["800Mbit", "0.8Gbit/s", "100MB/s", "8e8"].map(bits_per_second), [Ok(800_000_000); 4]);
        assert_eq!(["90", "90s", "1.5m", "1min 30s"].map(duration), [Ok(Duration::from_secs(90)); 4]);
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
        assert_eq!(
            [0, 999, 16_040, 999_600, 7_200_000_000].map(show_bytes),
            ["0 B", "999 B", "16.0 kB", "1.00 MB", "7.20 GB"]
        );
        assert_eq!([Some(800_000_000), None].map(show_rate), ["800 Mbit/s", "no cap"]);
    }
}
