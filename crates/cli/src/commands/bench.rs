use std::{
    io::{Write, stdout},
    path::PathBuf,
    time::Duration,
};

use anyhow::Result;
use reshuffle_monitor::overview::write_epochs;
use reshuffle_program::{
    flags::{self, CorpusFlags, JobFlags, NodeFlags},
    units::{self, show_bytes},
};

use crate::bench::{self, Training};

#[derive(clap::Args)]
#[command(mut_arg("scheme", |flag| flag.help(flags::SCHEMES_TO_COMPARE)))]
pub struct Args {
    /// How many epochs to run, counting the first, which starts from empty disks
    #[arg(long, value_name = "E", value_parser = clap::value_parser!(u64).range(1..))]
    epochs: u64,
    /// The epoch to start at
    #[arg(long, value_name = "T", default_value_t = 0, value_parser = clap::value_parser!(u64).range(..1 << 62))]
    first_epoch: u64,
    /// Seconds that each trainer spends on an epoch, reading its slice at an even pace
    #[arg(long, value_name = "S", default_value = "0", value_parser = units::duration, allow_hyphen_values = true)]
    train_s: Duration,
    /// Make each trainer's epoch shorter by a random fraction of up to this, so that speeds are uneven
    #[arg(long, value_name = "FRACTION", default_value_t = 0.0)]
    train_spread: f64,
    /// Trainers discard each sample once they have read it
    // The next epoch then arrives during training: 40 workers waited 0.01 s at most, in place of 4.29 to
    // 4.43, before slices were read back at each release. Off, since by default these trainers do not train.
    // Turn it on with --train-s to act as the PyTorch dataset does. See
    // journal/forecasting-a-network-and-idle-time.md for the figures, and journal/no-gap-by-default.md.
    #[arg(long)]
    discard: bool,
    /// Keep the job's folder here; one on tmpfs, such as /dev/shm/run, takes the disk out of the measurement
    /// [default: a temporary one in $TMPDIR]
    #[arg(long, value_name = "RUN")]
    dir: Option<PathBuf>,
    /// Print JSON, for programs
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    nodes: NodeFlags,
    #[command(flatten)]
    corpus: CorpusFlags,
    #[command(flatten)]
    job: JobFlags,
}

pub fn run(args: Args) -> Result<()> {
    anyhow::ensure!(
        (0.0..=1.0).contains(&args.train_spread),
        "--train-spread is a fraction; write one from 0 to 1"
    );
    let training = Training {
        epochs: args.first_epoch..args.first_epoch.saturating_add(args.epochs),
        time: args.train_s,
        spread: args.train_spread,
        discard: args.discard,
        rounds: args.job.grid.rounds(),
    };
    let corpus = args.corpus.spec_for(&args.job)?;
    let manifest = args.corpus.manifest.as_ref();
    let outcome = bench::measure(args.dir.as_deref(), &corpus, manifest, &args.job, &args.nodes, &training)?;

    let out = &mut stdout().lock();
    if args.json {
        return Ok(writeln!(out, "{}", serde_json::to_string(&outcome)?)?);
    }
    write_epochs(out, &outcome.status.epochs)?;
    writeln!(out, "\nchecked {} samples; up in {:.1} s", outcome.samples_checked, outcome.up_s)?;
    writeln!(
        out,
        "fullest disk {:.3} slices, in {} files",
        outcome.peak_disk_slices, outcome.files_per_worker
    )?;
    for (role, usage) in &outcome.usage {
        writeln!(
            out,
            "{role}s: {:.1} s of CPU in all, {} resident at most",
            usage.cpu_s,
            show_bytes(usage.peak_resident_bytes)
        )?;
    }
    if let Some(steady) = &outcome.steady {
        let saving = match steady.gain.zip(steady.worst_gain) {
            Some((gain, worst)) => format!("gain {gain:.3} (worst {worst:.3})"),
            None => format!("{} an epoch between peers", show_bytes(steady.mean_peer_bytes)),
        };
        writeln!(
            out,
            "after the first epoch: {saving}, period {:.2} s (worst {:.2}), worst wait {:.2} s",
            steady.median_period_s, steady.worst_period_s, steady.worst_wait_s
        )?;
        writeln!(out, "repair was {:.2}% of the link bytes", 100.0 * steady.repair_fraction)?;
        if let Some(bytes_time_s) = outcome.median_bytes_time_s {
            let ratio = steady.median_period_s / bytes_time_s;
            writeln!(
                out,
                "the median period was {ratio:.3} times the {bytes_time_s:.2} s that its bytes need"
            )?;
        }
    }
    Ok(())
}
