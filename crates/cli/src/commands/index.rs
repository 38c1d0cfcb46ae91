use std::path::PathBuf;

use anyhow::Result;
use reshuffle_corpus::{IndexOptions, Location, default_manifest_path};

use crate::{flags, indexing, units::show_bytes};

#[derive(clap::Args)]
pub struct Args {
    /// A folder, a tar shard or s3://bucket/prefix
    #[arg(value_parser = flags::location())]
    corpus: Location,
    /// Where to put the manifest [default: in the user's cache, where jobs look for it]
    #[arg(long, value_name = "PATH")]
    manifest: Option<PathBuf>,
    /// Make each .tar file one sample, instead of reading it as a WebDataset shard
    #[arg(long)]
    plain_tars: bool,
    /// Leave out files and folders that match; may be repeated
    #[arg(long, value_name = "GLOB")]
    exclude: Vec<String>,
}

pub fn run(args: Args) -> Result<()> {
    let corpus = args.corpus.absolute();
    let path = args.manifest.unwrap_or_else(|| default_manifest_path(&corpus));
    let options = IndexOptions { refresh: true, plain_tars: args.plain_tars, exclude: args.exclude };
    let manifest = indexing::index(&corpus, &path, &options)?;
    let sizes = manifest.sizes();
    println!(
        "{} samples, {}; the manifest is {}",
        sizes.samples(),
        show_bytes(sizes.bytes()),
        path.display()
    );
    Ok(())
}
