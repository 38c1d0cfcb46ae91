use std::{
    io::{Write, stdout},
    time::Duration,
};

use anyhow::{Context, Result};
use clap::Parser;
use reshuffle_corpus::{Location, Selection, Synthetic};
use reshuffle_plan::SchemeKind;
use reshuffle_program::{
    corpus::CorpusSpec,
    flags::{JobFlags, NodeFlags},
    units::{show_bytes, show_rate},
};

use crate::bench::{self, Training};

const CORPUS: Synthetic = Synthetic::new(4800, 20_000, 0.0, 0);
const SETTINGS: [&str; 5] = ["demo", "--workers", "24", "--rate", "240Mbit"];
const EPOCHS: u64 = 4;

#[derive(clap::Args)]
pub struct Args {
    /// The scheme to set against uncoded delivery
    #[arg(long, default_value = "ring")]
    scheme: SchemeKind,
}

#[derive(Parser)]
struct Settings {
    #[command(flatten)]
    nodes: NodeFlags,
    #[command(flatten)]
    job: JobFlags,
}

pub fn run(args: Args) -> Result<()> {
    let Settings { nodes, job } = Settings::parse_from(SETTINGS);
    let folder = tempfile::Builder::new()
        .prefix("reshuffle-demo-")
        .tempdir()
        .context("cannot make a temporary folder")?;
    CORPUS.write_folder(folder.path())?;
    writeln!(
        stdout(),
        "{} files ({}), {} worker processes with {} slices of spare disk,\nand one shared link of {}.",
        CORPUS.samples,
        show_bytes(CORPUS.sizes().bytes()),
        nodes.workers.count(),
        job.spare,
        show_rate(job.rate)
    )?;

    let training =
        Training { epochs: 0..EPOCHS, time: Duration::ZERO, spread: 0.0, discard: false, rounds: 1 };
    let corpus = CorpusSpec {
        view: None,
        sharing: None,
        typed_paths: Vec::new(),
        waiver: Default::default(),
        max_bad_rows: None,
        location: Location::Folder(folder.path().into()),
        selection: Selection::default(),
        staging_root: None,
    };
    let mut rows = Vec::new();
    for scheme in [SchemeKind::Uncoded, args.scheme] {
        writeln!(stdout(), "\nReshuffling {EPOCHS} times with `{scheme}`, checking every sample delivered:")?;
        let outcome = bench::measure(
            None,
            &corpus,
            None,
            &JobFlags { scheme: Some(scheme), ..job.clone() },
            &nodes,
            &training,
        )?;
        rows.push((
            scheme,
            outcome.status.epochs[0].period_s,
            outcome.steady.context("the demo runs several epochs")?,
        ));
    }

    writeln!(stdout(), "\n                           each later epoch")?;
    writeln!(stdout(), "scheme       first epoch   link bytes     time   fewer bytes   faster")?;
    let (.., uncoded) = &rows[0];
    for (scheme, first_s, steady) in &rows {
        writeln!(
            stdout(),
            "{scheme:<12} {first_s:>9.2} s {:>12} {:>6.2} s {:>12.1}x {:>7.1}x",
            show_bytes(steady.mean_link_bytes),
            steady.median_period_s,
            uncoded.mean_link_bytes as f64 / steady.mean_link_bytes as f64,
            uncoded.median_period_s / steady.median_period_s
        )?;
    }
    Ok(())
}
