use std::{fs, path::PathBuf, process::ExitCode, time::Instant};

use clap::Parser;
use reshuffle_sim::fuzz::Target;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Runs whole jobs under faults on a simulated clock, network and disk, and checks the promises.
#[derive(Parser)]
enum Command {
    /// Runs many seeds on all cores, or on RAYON_NUM_THREADS, and lists those that fail
    Sweep {
        #[arg(long, default_value_t = 0)]
        from: u64,
        #[arg(long, default_value_t = 100_000)]
        seeds: u64,
    },
    /// Runs one seed, and prints every message and fault
    Replay {
        /// Run this seed's job, with only the delays and faults of the other
        #[arg(long)]
        job: Option<u64>,
        seed: u64,
    },
    /// Finds the first seed in which all of these marks are hit
    Find {
        /// Run this seed's job, with only the delays and faults of each of the others
        #[arg(long)]
        job: Option<u64>,
        #[arg(long, default_value_t = 0)]
        from: u64,
        #[arg(long, default_value_t = 100_000)]
        seeds: u64,
        #[arg(required = true)]
        marks: Vec<String>,
    },
    /// Writes the inputs that a fuzz target starts from
    Examples { target: Target, dir: PathBuf },
}

fn main() -> ExitCode {
    let passed = match Command::parse() {
        Command::Sweep { from, seeds } => {
            let began = Instant::now();
            let reshuffle_sim::Sweep { total, failures } = reshuffle_sim::sweep(from..from + seeds);
            for (seed, breach) in &failures {
                println!("seed {seed}: {breach}");
            }
            println!(
                "{} of {seeds} seeds failed, in {:.0?}. The rest: {} faults, {} epochs, {:.1} simulated hours, fingerprint {:016x}.",
                failures.len(),
                began.elapsed(),
                total.faults.values().sum::<u64>(),
                total.releases,
                total.simulated.as_secs_f64() / 3600.0,
                total.fingerprint,
            );
            failures.is_empty()
        }
        Command::Find { job, from, seeds, marks } => {
            let found = reshuffle_sim::find(job, from..from + seeds, &marks);
            match &found {
                Some((seed, Ok(_))) => println!("seed {seed}"),
                Some((seed, Err(breach))) => println!("seed {seed} fails first: {breach}"),
                None => println!("none of {seeds} seeds hits those marks; check that the code has them"),
            }
            matches!(found, Some((_, Ok(_))))
        }
        Command::Examples { target, dir } => {
            let write = |(number, input)| fs::write(dir.join(format!("example-{number}")), input);
            let written =
                fs::create_dir_all(&dir).and_then(|()| (0..).zip(target.examples()).try_for_each(write));
            written.inspect_err(|error| eprintln!("cannot write to {}: {error}", dir.display())).is_ok()
        }
        Command::Replay { job, seed } => reshuffle_sim::replay(job.unwrap_or(seed), seed)
            .inspect_err(|breach| println!("seed {seed}: {breach}"))
            .is_ok(),
    };
    if passed { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}
