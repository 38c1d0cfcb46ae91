use std::io::{Write, stdout};

use anyhow::{Context, Result};
use reshuffle_corpus::{IndexOptions, Location, default_staging_root, note_staging_root};
use reshuffle_plan::grid::SampleSet;
use reshuffle_program::{
    corpus::{SelectionFlags, describe_validation},
    flags, indexing, logging,
    pinning::ManifestPlace,
    publishing,
    units::show_bytes,
};

use super::index_view::{self, ViewLists};

#[derive(clap::Args)]
#[command(mut_arg("view", |flag| flag.help(
    "Also make a view of --manifest under this name, with the samples that --select and --block choose. It is written only once"
)))]
pub struct Args {
    /// A folder or one file of many samples, as a path or under s3://, gs://, az:// or http(s)://
    #[arg(value_parser = flags::location(), required_unless_present = "source")]
    corpus: Option<Location>,
    /// Where to put the manifest: a path or a URL. One of other samples that is there is kept, with a suffix [default:
    /// in the user's cache, where jobs look for it]
    #[arg(long, value_name = "PATH_OR_URL", value_parser = ManifestPlace::parser())]
    manifest: Option<ManifestPlace>,
    /// Make only the manifest, where no sender will run on this machine
    // Saves the room for a copy of the corpus, which for text is about 1.4 times its zstd Parquet
    // (docs/corpora.md); the time gained was not measured. Off, since a sender here would read the storage
    // again. Turn it on where none will run. See "Staging" in journal/rows-that-stay-compressed.md.
    #[arg(long)]
    no_staging: bool,
    #[command(flatten)]
    selection: SelectionFlags,
    #[command(flatten)]
    lists: ViewLists,
}

pub fn run(args: Args) -> Result<()> {
    let corpus = args
        .selection
        .of(&args.selection.location(args.corpus.as_ref())?)
        .staged_by_default_in(default_staging_root());
    corpus.staging_root.iter().for_each(|root| note_staging_root(root));
    let is_named = args.manifest.is_some();
    let place = args.manifest.unwrap_or_else(|| ManifestPlace::Path(corpus.default_manifest_path()));
    let view = corpus.view.as_ref().map(|name| args.lists.open().map(|lists| (name, lists))).transpose()?;
    let staging = (!args.no_staging).then(|| corpus.staging_path());
    let options = IndexOptions { refresh: true, staging, ..corpus.index_options() };
    let (manifest, former, takedowns) = publishing::index_at(&place, &corpus, &options)?;
    if let Some(takedowns) = takedowns {
        let down = takedowns.apply_to(&manifest).with_context(|| format!("no job can use {place} yet"))?;
        logging::notice(&format!("{} of its samples are taken down", SampleSet::union(&down).len()));
    }
    if !args.no_staging {
        indexing::stage_all(&corpus, &manifest)?;
    }
    let sizes = manifest.sizes();
    writeln!(
        stdout(),
        "{} samples, {}; the manifest is {place}",
        sizes.samples(),
        show_bytes(sizes.bytes())
    )?;
    if let Some(split) = describe_validation(sizes) {
        writeln!(stdout(), "{split}")?;
    }
    if let Some(former) = former.filter(|_| is_named) {
        writeln!(
            stdout(),
            "to go on with a job that began on the former samples, give it --manifest {former}"
        )?;
    }
    if options.staging.is_some_and(|folder| folder.exists()) {
        writeln!(stdout(), "the staged samples are in {}", corpus.staging_path().display())?;
    }
    view.map_or(Ok(()), |(name, lists)| index_view::make(&manifest, &place, name, lists))
}
