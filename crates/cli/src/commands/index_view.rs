//! The part of `reshuffle index` that makes a view.

use std::{
    fs::File,
    io::{Seek, Write, stdout},
    path::PathBuf,
};

use anyhow::{Context, Result, ensure};
use reshuffle_corpus::{KeyList, Lists, Manifest, ViewDraft, needed_write};
use reshuffle_program::{
    corpus::describe_validation, logging, pinning::ManifestPlace, units::show_bytes, views::ViewName,
};

#[derive(clap::Args)]
#[command(next_help_heading = "Making a view")]
pub struct ViewLists {
    /// The view's training samples: Parquet with a column `key` and optionally `source`, or text with one key a line
    /// and optionally a tab and a source [default: all]
    #[arg(long, value_name = "FILE", requires = "view")]
    select: Option<PathBuf>,
    /// The samples that the view leaves out, though they are selected or held out for validation; a list like --select
    #[arg(long, value_name = "FILE", requires = "view")]
    block: Option<PathBuf>,
    /// Pass over listed keys that the corpus lacks, unless a list has no others
    // Lets one list serve several corpora; nothing else is gained. Off, since a misspelt key in --block would be
    // trained on unnoticed. Give it where the list is known to cover more than this corpus. See journal/views.md.
    #[arg(long, requires = "view")]
    ignore_unknown_keys: bool,
}

impl ViewLists {
    /// Opens the lists, so that a mistyped path fails before the corpus is read.
    pub fn open(&self) -> Result<Lists> {
        ensure!(self.select.is_some() || self.block.is_some(), "--view needs --select, --block or both");
        let open = |flag, path: &Option<PathBuf>| path.as_ref().map(|it| KeyList::open(flag, it)).transpose();
        Ok(Lists {
            select: open("--select", &self.select)?,
            block: open("--block", &self.block)?,
            ignores_unknown_keys: self.ignore_unknown_keys,
        })
    }
}

/// Writes the view of the manifest at `place`, unless it is there already. Fails if another has its name.
pub fn make(whole: &Manifest, place: &ManifestPlace, name: &ViewName, lists: Lists) -> Result<()> {
    let own_place = place.place_for_view(name)?;
    let scratch = own_place.draft_path()?;
    let draft = ViewDraft::choose(whole, lists, &scratch)?;
    let write = |file: &mut File| {
        needed_write(&scratch, || file.rewind().and_then(|()| draft.write(name.as_str(), file)))
    };
    let view = match own_place.find()? {
        Some(view) => view.verify_view().map(|()| view)?,
        None => {
            own_place.create_with(write).with_context(|| format!("cannot write {own_place}"))?;
            own_place.open_existing()?
        }
    };
    let view = place.check_kind(Some(name), view)?;
    ensure!(
        view.digest() == draft.digest(),
        "{own_place} is a view of {}, and a job may be pinned to it; give another --view, or delete that one",
        if view.whole().digest() == whole.digest() { "other samples" } else { "the corpus as it was before" }
    );
    draft.warnings().iter().for_each(|line| logging::warning(line));
    let (sizes, out) = (view.sizes(), &mut stdout().lock());
    writeln!(
        out,
        "the view {name} has {} samples, {}; it is {own_place}",
        sizes.samples(),
        show_bytes(sizes.bytes())
    )?;
    for (source, sizes) in draft.sources().filter(|(source, _)| !source.is_empty()) {
        writeln!(out, "  {source}: {} samples, {}", sizes.samples(), show_bytes(sizes.bytes()))?;
    }
    if let Some(split) = describe_validation(sizes) {
        writeln!(out, "  {split}")?;
    }
    Ok(())
}
