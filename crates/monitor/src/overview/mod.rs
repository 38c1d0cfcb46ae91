//! A job's status in words and figures, for `status`, `bench` and `report`.

mod view;

use std::io::{self, Write};

use reshuffle_program::units::{show_bytes, show_gain, show_rate};
use reshuffle_wire::status::{EpochFigures, Status};
use serde::Serialize;

pub use self::view::View;

const EPOCH_HEADINGS: &str = "epoch  link bytes   of which repair     uncoded    gain   period s   wait s";

/// The figures over all epochs after the first, which starts from empty disks.
#[derive(Serialize)]
pub struct Steady {
    pub epochs: usize,
    /// These two are absent if workers passed samples on.
    pub gain: Option<f64>,
    pub worst_gain: Option<f64>,
    pub mean_peer_bytes: u64,
    pub mean_link_bytes: u64,
    pub median_link_bytes: u64,
    /// The share of all link bytes.
    pub repair_fraction: f64,
    pub median_period_s: f64,
    pub worst_period_s: f64,
    pub worst_wait_s: f64,
}

impl Steady {
    /// Sums up `epochs`. The first is told by its serial, since the record of a long job no longer holds it.
    pub fn of(epochs: &[EpochFigures]) -> Option<Self> {
        let epochs = &epochs[epochs.partition_point(|epoch| epoch.serial <= 1)..];
        let mut periods: Vec<_> = epochs.iter().map(|epoch| epoch.period_s).collect();
        periods.sort_by(f64::total_cmp);
        let mut each_link_bytes: Vec<_> = epochs.iter().map(|epoch| epoch.link_bytes).collect();
        each_link_bytes.sort_unstable();
        let link_bytes: u64 = each_link_bytes.iter().sum();
        let repair_bytes: u64 = epochs.iter().map(|epoch| epoch.repair_bytes).sum();
        let peer_bytes: u64 = epochs.iter().map(|epoch| epoch.peer_bytes).sum();
        let uncoded_bytes = epochs.iter().map(|epoch| epoch.uncoded_bytes).sum();
        let gain = EpochFigures { link_bytes, uncoded_bytes, peer_bytes, ..EpochFigures::default() }.gain();
        Some(Self {
            epochs: epochs.len(),
            worst_period_s: *periods.last()?,
            median_period_s: periods[periods.len() / 2],
            gain,
            worst_gain: gain.and(epochs.iter().filter_map(EpochFigures::gain).reduce(f64::min)),
            mean_peer_bytes: peer_bytes / epochs.len() as u64,
            mean_link_bytes: link_bytes / epochs.len() as u64,
            median_link_bytes: each_link_bytes[epochs.len() / 2],
            repair_fraction: repair_bytes as f64 / link_bytes.max(1) as f64,
            worst_wait_s: epochs.iter().map(|epoch| epoch.wait_s).fold(0.0, f64::max),
        })
    }
}

pub fn describe_job(Status { job, spec, members, link, term, .. }: &Status) -> String {
    let (workers, rate) = (members.count(), show_rate(link.bits_per_second));
    let transport = match link.peers.map(|peers| peers.bits_per_second) {
        Some(None) => ", between peers".into(),
        Some(cap) => format!(", between peers at {} each", show_rate(cap)),
        None if link.multicast.is_some() => " by multicast".into(),
        None => String::new(),
    };
    let name = job.as_ref().map_or(String::new(), |job| format!("{job}: "));
    let settings = spec
        .as_ref()
        .map_or(String::new(), |it| format!("{}, spare {}, seed {}, ", it.scheme, it.spare, it.seed));
    format!("{name}{settings}{workers} workers, {rate}{transport}, term {term}")
}

/// Where the corpus is, and which view of it the job trains on.
pub fn describe_corpus(Status { corpus, .. }: &Status) -> String {
    match corpus.view.as_str() {
        "" => corpus.location.clone(),
        view => format!("{}, view {view}", corpus.location),
    }
}

/// How many samples the corpus has, and how large it is.
pub fn describe_size(status: &Status) -> String {
    let sizes = status.spec.as_ref().map(|spec| &spec.sizes);
    sizes.map_or("not indexed yet".into(), |it| {
        format!("{} samples, {}", it.samples(), show_bytes(it.bytes()))
    })
}

/// The date and time in UTC, as the logs are.
pub fn time_of(unix_s: f64) -> String {
    let time = chrono::DateTime::from_timestamp(unix_s as i64, 0).unwrap_or_default();
    time.format("%Y-%m-%d %H:%M:%S").to_string()
}

/// Whether workers passed samples on for any of them.
pub fn has_peers(epochs: &[EpochFigures]) -> bool {
    epochs.iter().any(|figures| figures.peer_bytes > 0)
}

pub fn write_epochs(out: &mut impl Write, epochs: &[EpochFigures]) -> io::Result<()> {
    writeln!(out, "{}", epoch_headings(epochs))?;
    for figures in epochs {
        writeln!(out, "{}", epoch_row(figures))?;
    }
    Ok(())
}

fn epoch_headings(epochs: &[EpochFigures]) -> String {
    format!("{EPOCH_HEADINGS}{}", if has_peers(epochs) { "  peer bytes" } else { "" })
}

fn epoch_row(figures: &EpochFigures) -> String {
    let [link, repair, uncoded] =
        [figures.link_bytes, figures.repair_bytes, figures.uncoded_bytes].map(show_bytes);
    let (EpochFigures { epoch, period_s, wait_s, .. }, gain) = (figures, show_gain(figures.gain()));
    let mut row =
        format!("{epoch:>5} {link:>11} {repair:>17} {uncoded:>11} {gain:>7} {period_s:>10.2} {wait_s:>8.2}");
    if figures.peer_bytes > 0 {
        row += &format!(" {:>11}", show_bytes(figures.peer_bytes));
    }
    if figures.is_rest {
        row += "  the rest after a checkpoint";
    }
    let went_on = if figures.is_rest { "a later epoch" } else { "an epoch that was skipped" };
    match figures.abandoned_bytes {
        0 => row,
        bytes => format!("{row}\n      {:>11} of that went on {went_on}", show_bytes(bytes)),
    }
}
