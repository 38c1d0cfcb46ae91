//! Measures each real role of the data path, with credentials and default settings, against a bare loop that does only
//! the unavoidable work on the same cores. To add a row, write a module in [`rows`] and list it there.

mod bare;
mod bench;
mod company;
mod corpus;
mod figure;
mod full_size;
mod host;
mod node;
mod null_workers;
mod rows;
mod trainer;
mod units;

use std::{env, path::PathBuf};

use anyhow::{Context, Result};
use clap::{Parser, builder::PossibleValuesParser};
use serde_json::{Map, json};

use crate::{
    bench::{Bench, BenchArgs},
    rows::ROWS,
    units::bytes,
};

/// The JSON object has each row's share at this size under the row's name.
const HEADLINE_BYTES: usize = 1_000_000;

/// Prints how near each role comes to its bare loop. It runs in network namespaces of its own.
#[derive(Parser)]
#[command(args_conflicts_with_subcommands = true)]
pub struct Args {
    #[command(subcommand)]
    scenario: Option<Scenario>,
    /// Separated by commas [default: all]
    #[arg(long, value_delimiter = ',', value_parser = PossibleValuesParser::new(ROWS.iter().map(|row| row.name)))]
    rows: Vec<String>,
    /// The size of a sample, separated by commas
    #[arg(long, value_delimiter = ',', value_parser = bytes, default_value = "1KB,16KB,110KB,1MB,50MB")]
    sizes: Vec<usize>,
    #[command(flatten)]
    bench: BenchArgs,
    /// A folder on the disk to measure. All that is made in it is deleted afterwards [default: $TMPDIR]
    #[arg(long, global = true)]
    dir: Option<PathBuf>,
    /// The `reshuffle` program, of the same protocol version [default: the one beside this program]
    #[arg(long, value_name = "PATH", global = true)]
    program: Option<PathBuf>,
    /// End with a line of JSON
    #[arg(long, global = true)]
    json: bool,
}

#[derive(clap::Subcommand)]
enum Scenario {
    /// Runs one real worker of a large job through a first epoch, some steady ones, and a kill and restart
    FullSize(full_size::Args),
}

fn main() -> Result<()> {
    let args = Args::parse();
    let program = args.program.unwrap_or(env::current_exe()?.with_file_name("reshuffle"));
    let dir = args.dir.unwrap_or_else(env::temp_dir);
    if let Some(Scenario::FullSize(scenario)) = &args.scenario {
        return full_size::run(scenario, &program, &dir, args.json);
    }
    host::enter_namespaces()?;
    let bench = Bench::new(&args.bench, program, dir)?;
    let (mut summary, mut table) = (Map::new(), Vec::new());
    println!("{:24} {:>10} {:>12} {:>12} {:>6}", "", "sample, B", "real, Gbit/s", "bare, Gbit/s", "share");
    for row in ROWS.iter().filter(|row| args.rows.is_empty() || args.rows.iter().any(|it| it == row.name)) {
        for &sample_bytes in &args.sizes {
            let figure = (row.measure)(&bench, sample_bytes)
                .with_context(|| format!("{} at {sample_bytes} bytes", row.name))?;
            let [real, bare] = [figure.real_bytes_per_s, figure.bare.bytes_per_s].map(|it| it * 8e-9);
            let share = real / bare;
            println!(
                "{:24} {sample_bytes:10} {real:12.1} {bare:12.1} {share:6.2}  bare loop {:.2} CPU s/GB; {}",
                row.name,
                figure.bare.cpu_s_per_gb(),
                figure.remarks
            );
            if sample_bytes == HEADLINE_BYTES {
                summary.insert(row.name.into(), share.into());
            }
            table.push(json!({
                "row": row.name,
                "sample_bytes": sample_bytes,
                "real_gbit_s": real,
                "bare_gbit_s": bare,
                "share": share,
            }));
        }
    }
    if args.json {
        summary.insert("table".into(), table.into());
        println!("{}", serde_json::to_string(&summary)?);
    }
    Ok(())
}
