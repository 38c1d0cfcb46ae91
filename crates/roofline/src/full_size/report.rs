//! The figures of one run. Field names are those of `--json`; a megabyte is a million bytes.

use std::fmt;

use serde::Serialize;

#[derive(Serialize)]
pub struct Report {
    pub workers: u32,
    pub sample_bytes: u64,
    pub slice_bytes: u64,
    pub steady: Steady,
    pub restart: Restart,
    /// One for each steady epoch.
    pub bare_loop_mb_per_s: Vec<f64>,
    /// The most of the worker's files that the page cache was seen to hold.
    pub peak_cached_bytes: u64,
}

/// From the worker's first start until it is killed.
#[derive(Serialize)]
pub struct Steady {
    pub first_epoch_s: f64,
    pub epochs: Vec<SteadyEpoch>,
    pub median_mb_per_s: f64,
    pub samples_checked: u64,
    /// These two cover the first epoch too.
    pub heartbeat_late_s: f64,
    pub peak_resident_bytes: u64,
    /// These three are the worker's own, for each byte that it stored in the steady epochs.
    pub cpu_ns_per_byte: f64,
    pub disk_reads_per_byte: f64,
    pub disk_writes_per_byte: f64,
}

#[derive(Serialize)]
pub struct SteadyEpoch {
    pub epoch: u64,
    pub stored_bytes: u64,
    pub period_s: f64,
    pub mb_per_s: f64,
    /// The packets that the plan has for this worker, and those that were sent.
    pub planned_payload_bytes: u64,
    pub payload_bytes: u64,
    pub repair_bytes: u64,
}

/// From the restart until the next release.
#[derive(Serialize)]
pub struct Restart {
    /// What the page cache held of the worker's files when it was restarted.
    pub cached_bytes: u64,
    pub first_read_s: f64,
    /// When the worker stopped reading its disk.
    pub verified_s: f64,
    /// Of a slice: what reached the worker uncoded, where the plan has it coded.
    pub plain_share: f64,
    pub samples_checked: u64,
    pub heartbeat_late_s: f64,
    pub peak_resident_bytes: u64,
}

pub fn median(values: impl IntoIterator<Item = f64>) -> f64 {
    let mut values: Vec<_> = values.into_iter().collect();
    values.sort_by(f64::total_cmp);
    (values[(values.len() - 1) / 2] + values[values.len() / 2]) / 2.0
}

fn mb(bytes: u64) -> f64 {
    bytes as f64 / 1e6
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { workers, sample_bytes, steady, restart, .. } = self;
        let slice_mb = mb(self.slice_bytes);
        writeln!(
            f,
            "one real worker of {workers}, a slice of {slice_mb:.0} MB in samples of {sample_bytes} B, TLS"
        )?;
        writeln!(f, "page cache: evicted with fadvise, {:.0} MB at most", mb(self.peak_cached_bytes))?;
        writeln!(f, "first epoch: {:.1} s\n", steady.first_epoch_s)?;
        writeln!(f, "epoch  stored MB  repair MB  period s    MB/s  bare loop MB/s")?;
        for (figures, bare) in steady.epochs.iter().zip(&self.bare_loop_mb_per_s) {
            let SteadyEpoch { epoch, period_s, mb_per_s, .. } = figures;
            let (stored, repair) = (mb(figures.stored_bytes), mb(figures.repair_bytes));
            writeln!(
                f,
                "{epoch:>5} {stored:>10.0} {repair:>10.1} {period_s:>9.2} {mb_per_s:>7.0} {bare:>15.0}"
            )?;
        }
        let (rate, bare) = (steady.median_mb_per_s, median(self.bare_loop_mb_per_s.iter().copied()));
        writeln!(
            f,
            "\nstored: {rate:.0} MB/s, {:.0}% of the bare loop's {bare:.0} (medians)",
            100.0 * rate / bare
        )?;
        writeln!(
            f,
            "for each byte stored, the worker took {:.2} ns of CPU, read {:.2} from disk and wrote {:.2}",
            steady.cpu_ns_per_byte, steady.disk_reads_per_byte, steady.disk_writes_per_byte
        )?;
        write_health(f, steady.heartbeat_late_s, steady.peak_resident_bytes, steady.samples_checked)?;
        writeln!(f, "\nkilled, and restarted with {:.1} MB in the page cache", mb(restart.cached_bytes))?;
        writeln!(f, "a trainer's first read after {:.2} s", restart.first_read_s)?;
        writeln!(
            f,
            "verification ended after {:.1} s; then {:.2}% of a slice was sent plain",
            restart.verified_s,
            100.0 * restart.plain_share
        )?;
        write_health(f, restart.heartbeat_late_s, restart.peak_resident_bytes, restart.samples_checked)
    }
}

fn write_health(f: &mut fmt::Formatter<'_>, late_s: f64, resident_bytes: u64, checked: u64) -> fmt::Result {
    let (late_ms, resident_mb) = (late_s * 1e3, mb(resident_bytes));
    writeln!(
        f,
        "latest heartbeat {late_ms:.0} ms late; {resident_mb:.0} MB resident at most; {checked} samples checked"
    )
}
