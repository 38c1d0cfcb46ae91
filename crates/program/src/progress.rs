//! How far long work has come, how fast it goes, and how long it still needs.

use std::{sync::Mutex, time::Duration};

use reshuffle_corpus::{IndexProgress, IndexStage};
use reshuffle_node::{Time, speedometer::Speedometer};
use reshuffle_wire::status::Indexing;

use crate::units::show_bytes;

static LATEST: Mutex<Option<Indexing>> = Mutex::new(None);

/// The last report of any indexing or staging in this process.
pub fn latest_indexing() -> Option<Indexing> {
    LATEST.lock().expect("nothing panics under it").clone()
}

/// Turns the counts of one indexing into reports with a rate.
#[derive(Default)]
pub(crate) struct IndexingMeter {
    stage: IndexStage,
    speedometer: Speedometer,
}

impl IndexingMeter {
    /// Also keeps the report for [`latest_indexing`].
    pub fn read(&mut self, now: Time, progress: IndexProgress) -> Indexing {
        let IndexProgress { stage, files, total_files, bytes, total_bytes } = progress;
        if std::mem::replace(&mut self.stage, stage) != stage {
            self.speedometer = Speedometer::default();
        }
        if total_bytes > 0 {
            self.speedometer.note(now, bytes as f64 / total_bytes as f64, bytes);
        }
        let (bytes_per_second, left_s) = (self.speedometer.bytes_per_second(), self.speedometer.left_s());
        let stage = match stage {
            IndexStage::Waiting => "waiting",
            IndexStage::Listing => "listing",
            IndexStage::Hashing => "hashing",
            IndexStage::Writing => "writing",
            IndexStage::Staging => "staging",
        };
        let report = Indexing {
            stage: stage.into(),
            files,
            total_files,
            bytes,
            total_bytes,
            bytes_per_second,
            left_s,
        };
        *LATEST.lock().expect("nothing panics under it") = Some(report.clone());
        report
    }
}

/// One line, such as "hashing: 12 of 64 files, 1.2 GB of 6.4 GB, 400 MB/s, 13s left".
pub fn describe_indexing(indexing: &Indexing) -> String {
    let Indexing { stage, files, total_files, bytes, total_bytes, bytes_per_second, left_s } = indexing;
    let (bytes, total_bytes) = (show_bytes(*bytes), show_bytes(*total_bytes));
    let pace = describe_pace(*bytes_per_second, *left_s);
    match stage.as_str() {
        "waiting" => "waiting for another process to finish indexing or staging".into(),
        "listing" => format!("listing the corpus: {files} files"),
        "writing" => "writing the manifest".into(),
        "hashing" => format!("hashing: {files} of {total_files} files, {bytes} of {total_bytes}{pace}"),
        _ => format!("staging: {files} of {total_files} files, {bytes} of {total_bytes}{pace}"),
    }
}

/// The end of a line of progress, such as ", 400 MB/s, 13s left". It leaves out what is not known.
pub fn describe_pace(bytes_per_second: Option<u64>, left_s: Option<u64>) -> String {
    let rate = bytes_per_second.map(|rate| format!(", {}/s", show_bytes(rate)));
    let left = left_s.map(|seconds| {
        let rounded = if seconds < 600 { seconds } else { seconds / 60 * 60 };
        format!(", {} left", humantime::format_duration(Duration::from_secs(rounded)))
    });
    rate.into_iter().chain(left).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_time_left_follows_the_recent_rate_of_the_present_stage() {
        let mut meter = IndexingMeter::default();
        let mut line = |second, stage, megabytes: u64| {
            let (bytes, total_bytes) = (megabytes * 1_000_000, 9_000_000_000);
            let progress = IndexProgress { stage, files: 1, total_files: 9, bytes, total_bytes };
            describe_indexing(&meter.read(Duration::from_secs(second), progress))
        };
        assert!(line(0, IndexStage::Hashing, 0).ends_with("GB"));
        assert!(line(10, IndexStage::Hashing, 1000).ends_with("100 MB/s, 1m 20s left"));
        assert!(line(40, IndexStage::Hashing, 1030).ends_with("MB/s, 2h 12m left"));
        assert!(line(80, IndexStage::Hashing, 1030).ends_with("B/s"));
        assert!(line(81, IndexStage::Staging, 2000).ends_with("GB"));
    }
}
