//! Measures one real `reshuffle worker` at full size, as one member of a large `ring` job.
//!
//! A whole job of that size needs terabytes of disk. So only one worker is real, and [`stand_ins`] speak for
//! the rest. The master, the sender and the relay are the real ones, and the worker hears the very blocks
//! that it would in the whole job. It is observed only from outside: its messages, its files and `/proc`.
//! See journal/one-real-worker.md.

mod bare_loop;
mod corpus;
mod job;
mod nodes;
mod page_cache;
mod report;
mod scenario;
mod stand_ins;
mod trainer;

use std::path::Path;

use anyhow::Result;

use self::job::Job;

#[derive(clap::Args)]
pub struct Args {
    /// The job's members, of which one is real
    #[arg(long, default_value_t = 240, value_parser = clap::value_parser!(u32).range(8..=2000))]
    workers: u32,
    /// Samples in a slice. The disk needs room for three slices
    #[arg(long, value_name = "N", default_value_t = 8000, value_parser = clap::value_parser!(u32).range(16..=2_000_000))]
    slice_samples: u32,
    #[arg(long, value_name = "BYTES", default_value_t = 1_000_000, value_parser = clap::value_parser!(u64).range(1024..=64 << 20))]
    sample_size: u64,
    /// Steady epochs to time, between the first epoch and the restart
    #[arg(long, default_value_t = 3, value_parser = clap::value_parser!(u64).range(1..=100))]
    epochs: u64,
    /// The epoch to begin with. A restart late in a job has more to plan
    #[arg(long, value_name = "EPOCH", default_value_t = 0)]
    first_epoch: u32,
}

pub fn run(args: &Args, program: &Path, dir: &Path, is_json: bool) -> Result<()> {
    let job =
        Job::new(args.workers, args.slice_samples, args.sample_size, args.first_epoch.into(), args.epochs)?;
    let report = scenario::run(&job, program, dir)?;
    if is_json {
        println!("{}", serde_json::to_string(&report)?);
    } else {
        print!("{report}");
    }
    Ok(())
}
