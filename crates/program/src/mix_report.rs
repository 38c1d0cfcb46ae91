//! What each `--mix` reads of each source, for `plan`, `run` and `up` to print. Shares count samples, so a source of long
//! samples has more of the bytes, and a small one may be read many times.

use std::fmt;

use reshuffle_plan::{Epoch, JobSpec};
use serde::Serialize;

use crate::units::show_bytes;

const LEAST_SHOWN_HOLES: f64 = 0.001;

#[derive(Serialize)]
pub struct MixReport {
    epoch_samples: u64,
    mixes: Vec<MixFigures>,
}

#[derive(Serialize)]
struct MixFigures {
    first_epoch: Epoch,
    /// Absent for the last mix.
    last_epoch: Option<Epoch>,
    epoch_bytes: u64,
    /// The part of an epoch's places that have no sample, on average.
    hole_share: f64,
    /// The sources that the mix names.
    sources: Vec<SourceFigures>,
}

#[derive(Serialize)]
struct SourceFigures {
    name: String,
    /// The source's share of the samples that an epoch really has, so without its holes.
    sample_share: f64,
    byte_share: f64,
    passes_an_epoch: f64,
    /// Since the job began, as the mix begins.
    passes_before: f64,
    /// Likewise, as it ends.
    passes_after: Option<f64>,
}

impl MixReport {
    /// Absent if the job has no mixes.
    pub fn of(spec: &JobSpec) -> Option<Self> {
        let (grid, schedule) = spec.grid.as_ref().zip(spec.schedule())?;
        let paces = Vec::from_iter(grid.sources.iter().map(|source| schedule.pace_of(&source.name)));
        let ends = schedule.mixes().iter().skip(1).map(|(mix, _)| Some(mix.first_epoch())).chain([None]);
        let (mut mixes, filled) = (Vec::new(), spec.filled_parts());
        // Dropped samples count as of their source's mean size.
        let kept = spec.kept_parts();
        for (((mix, _), end), bytes) in schedule.mixes().iter().zip(ends).zip(spec.bytes_by_mix()) {
            let bytes =
                Vec::from_iter(bytes.into_iter().zip(&kept).map(|(it, kept)| (it as f64 * kept) as u64));
            let (first_epoch, epoch_bytes) =
                (mix.first_epoch(), bytes.iter().copied().fold(0, u64::saturating_add));
            let filled_rows =
                paces.iter().zip(&filled).map(|(pace, it)| f64::from(pace.rows_in(first_epoch)) * it);
            let (mut sources, all_filled_rows) = (Vec::new(), filled_rows.clone().sum::<f64>());
            for (((source, pace), bytes), filled_rows) in
                grid.sources.iter().zip(&paces).zip(bytes).zip(filled_rows)
            {
                let (rows, pass_rows) = (f64::from(pace.rows_in(first_epoch)), grid.rows_of(source) as f64);
                let passes_before = |epoch| pace.rows_before(epoch) as f64 / pass_rows;
                sources.extend(mix.names().any(|name| name == source.name).then(|| SourceFigures {
                    name: source.name.clone(),
                    sample_share: filled_rows / all_filled_rows.max(f64::MIN_POSITIVE),
                    byte_share: bytes as f64 / epoch_bytes.max(1) as f64,
                    passes_an_epoch: rows / pass_rows,
                    passes_before: passes_before(first_epoch),
                    passes_after: end.map(passes_before),
                }));
            }
            let hole_share = 1.0 - all_filled_rows / f64::from(schedule.steps());
            mixes.push(MixFigures {
                first_epoch,
                last_epoch: end.map(|it| it - 1),
                epoch_bytes,
                hole_share,
                sources,
            });
        }
        Some(Self { epoch_samples: spec.epoch_samples(), mixes })
    }
}

impl fmt::Display for MixReport {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let names = self.mixes.iter().flat_map(|mix| &mix.sources).map(|source| source.name.len());
        let width = names.max().unwrap_or(0);
        for (number, mix) in self.mixes.iter().enumerate() {
            let (first, break_) = (mix.first_epoch, if number == 0 { "" } else { "\n" });
            let epochs = match mix.last_epoch {
                Some(last) if last == first => format!("epoch {first} reads"),
                Some(last) => format!("epochs {first} to {last} each read"),
                None => format!("epochs from {first} on each read"),
            };
            write!(f, "{break_}{epochs} {} samples ({}):", self.epoch_samples, show_bytes(mix.epoch_bytes))?;
            for source in &mix.sources {
                let [samples, bytes] = [source.sample_share, source.byte_share].map(|share| 100.0 * share);
                write!(
                    f,
                    "\n  {:width$} {samples:5.1}% of samples, {bytes:5.1}% of bytes, {} passes an epoch, ",
                    source.name,
                    show_passes(source.passes_an_epoch)
                )?;
                match source.passes_after {
                    Some(passes) => write!(f, "{} in all by their end", show_passes(passes))?,
                    None => write!(f, "{} in all before them", show_passes(source.passes_before))?,
                }
            }
            if mix.hole_share >= LEAST_SHOWN_HOLES {
                write!(
                    f,
                    "\n  {:.1}% of those places are holes, which the shares leave out: samples that were dropped or taken down, \
                     or that a source lacks to a multiple of --readers",
                    100.0 * mix.hole_share
                )?;
            }
        }
        Ok(())
    }
}

/// With two decimals, or as many as two digits of a small number need.
fn show_passes(passes: f64) -> String {
    let decimals = if passes > 0.0 { (1.0 - passes.log10().floor()).max(2.0) as usize } else { 0 };
    format!("{passes:.decimals$}")
}
