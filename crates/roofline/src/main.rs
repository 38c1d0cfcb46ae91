//! Measures each real role of the data path, with credentials and default settings, against a bare loop that does only
//! the unavoidable work on the same cores. To add a row, write a module in [`rows`] and list it there.

mod bare;
mod bench;
mod company;
mod corpus;
mod figure;
mod host;
mod node;
mod null_workers;
mod rows;
mod trainer;
mod units;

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
pub struct Args {
    /// Separated by commas [default: all]
    #[arg(long, value_delimiter = ',', value_parser = PossibleValuesParser::new(ROWS.iter().map(|row| row.name)))]
    rows: Vec<String>,
    /// Of a sample, separated by commas
    #[arg(long, value_delimiter = ',', value_parser = bytes, default_value = "1KB,16KB,110KB,1MB,50MB")]
    sizes: Vec<usize>,
    #[command(flatten)]
    bench: BenchArgs,
    /// End with a line of JSON
    #[arg(long)]
    json: bool,
}

fn main() -> Result<()> {
    let args = Args::parse();
    host::enter_namespaces()?;
    let bench = Bench::new(&args.bench)?;
    let (mut summary, mut table) = (Map::new(), Vec::new());
    println!("{:24} {:>10} {:>12} {:>12} {:>6}", "", "sample, B", "real, Gbit/s", "bare, Gbit/s", "share");
    for row in ROWS.iter().filter(|row| args.rows.is_empty() || args.rows.iter().any(|it| it == row.name)) {
        for &sample_bytes in &args.sizes {
            let figure = (row.measure)(&bench, sample_bytes)
                .with_context(|| format!("{} at {sample_bytes} bytes", row.name))?;
            let [real, bare] = [figure.real_bytes_per_s, figure.bare_bytes_per_s].map(|it| it * 8e-9);
            let share = real / bare;
            println!(
                "{:24} {sample_bytes:10} {real:12.1} {bare:12.1} {share:6.2}  {}",
                row.name, figure.remarks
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
