use std::path::PathBuf;

use anyhow::Result;
use reshuffle_corpus::{IndexOptions, Location};

use crate::{corpus::SelectionFlags, flags, indexing, units::show_bytes};

#[derive(clap::Args)]
pub struct Args {
    /// A folder, a tar shard or s3://bucket/prefix
    #[arg(value_parser = flags::location())]
    corpus: Location,
    /// Where to put the manifest [default: in the user's cache, where jobs look for it]
    #[arg(long, value_name = "PATH")]
    manifest: Option<PathBuf>,
    #[command(flatten)]
    selection: SelectionFlags,
}

pub fn run(args: Args) -> Result<()> {
    let corpus = args.selection.of(&args.corpus);
    let path = args.manifest.unwrap_or_else(|| corpus.default_manifest_path());
    let options = IndexOptions { refresh: true, selection: corpus.selection };
    let manifest = indexing::index(&corpus.location, &path, &options)?;
    let sizes = manifest.sizes();
    println!(
        "{} samples, {}; the manifest is {}",
        sizes.samples(),
        show_bytes(sizes.bytes()),
        path.display()
    );
    Ok(())
}
