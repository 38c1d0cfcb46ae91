//! How `reshuffle index` puts a manifest at `--manifest`. No other command writes one there.
//!
//! The name keeps its meaning: takedowns and changes stay beside it, and a manifest that is replaced is kept with a suffix.
//! The takedowns hold for the new one before any launch can see it. A new one of rows is also kept with its suffix before
//! they are read, so a takedown that comes later finds it, and makes itself hold there.

use std::{cell::Cell, fs};

use anyhow::{Context, Result, bail, ensure};
use reshuffle_corpus::{
    Content, IndexOptions, Manifest, SharedManifest, Strays, index_with_a_draft, set_aside_extension,
};

use crate::{
    corpus::CorpusSpec,
    indexing::{index_again, with_progress},
    pinning::{ManifestPlace, hold_to},
    takedowns::Takedowns,
};

/// The manifest of the corpus as it is now, once it is at `place`. With it come where any former one now lies,
/// and any takedowns.
pub fn index_at(
    place: &ManifestPlace,
    corpus: &CorpusSpec,
    options: &IndexOptions,
) -> Result<(Manifest, Option<ManifestPlace>, Option<Takedowns>)> {
    let found = match place {
        // Indexing says what is wrong with a path, and replaces a damaged manifest.
        ManifestPlace::Path(path) => Manifest::open(path).ok(),
        ManifestPlace::Url(shared) => {
            shared.refuse_inside(&corpus.location)?;
            shared.fetch_before_writing()?
        }
    };
    let (found, home) = (found.map(|it| place.check_kind(None, it)).transpose()?, place.home()?);
    let leads_elsewhere = home.to_string() != place.to_string();
    let (takedowns, followed) = (Takedowns::read_for_indexing(place).ok(), Cell::new(None));
    let has_takedowns = takedowns.as_ref().map_or(found.is_some(), |it| !it.is_empty());
    let follow = |made: &Manifest| {
        let context =
            || format!("the takedowns of {place} cannot follow their samples into its new manifest");
        Takedowns::follow_into(place, made, found.as_ref(), &corpus.location)
            .map(|it| followed.set(it))
            .with_context(context)
    };
    if let Some(found) = &found {
        ensure!(
            corpus.view.is_none() || found.selection() == corpus.selection,
            "{place} was made with `{}`, and a view is made of that; give those flags too. To change them for all new \
             jobs, first run this without --view",
            found.selection()
        );
        // Without the files that hold only taken-down samples, indexing would make a manifest that no job of this one can use.
        let are_applied = takedowns.is_some_and(|it| !it.is_empty() && it.apply_to(found).is_ok());
        if (leads_elsewhere || are_applied) && found.selection() == corpus.selection {
            match hold_to(corpus, found, Strays::RefuseUnderAnyName) {
                Ok(()) => return follow(found).map(|()| (found.clone(), None, followed.take())),
                Err(error) if error.is_transient() => bail!(error),
                Err(_) => {}
            }
        }
    }
    ensure!(
        !leads_elsewhere,
        "{place} is not the manifest of the corpus as it is now, and its takedowns are kept beside {home}, to which it \
         leads; to index anew, give --manifest {home}"
    );
    let former = found.as_ref().map(Manifest::digest);
    let made = match place {
        ManifestPlace::Path(path) => {
            let may_get_any = *path != corpus.default_manifest_path();
            let made = match has_takedowns || may_get_any && found.as_ref().is_some_and(Manifest::has_rows) {
                true => with_progress(|progress| {
                    index_with_a_draft(&corpus.location, path, options, progress, follow)
                })?,
                false => index_again(&corpus.location, path, options)?,
            };
            // The user has now asked for this one, so a job may be pinned to it, though an old node may have made it.
            _ = fs::remove_file(path.with_added_extension("as-found"));
            let replaced = found.as_ref().filter(|it| it.has_rows() && it.digest() != made.digest());
            if let Some(replaced) = replaced.filter(|_| may_get_any) {
                place.note_as_set_aside(replaced.digest())?;
            }
            made
        }
        ManifestPlace::Url(shared) => {
            let made = index_again(&corpus.location, &corpus.default_manifest_path(), options)?;
            let replaces_rows = made.has_rows() && former.is_some_and(|it| it != made.digest());
            replaces_rows.then(|| set_aside(shared, &made)).transpose()?;
            (has_takedowns || replaces_rows).then(|| follow(&made)).transpose()?;
            upload(shared, &made, former).map(|()| made)?
        }
    };
    // More may have been made on the former manifest, for as long as it was there.
    let current = followed.take().and_then(|mut it| it.have_all_followed_into(&made).then_some(it));
    match current {
        Some(_) => followed.set(current),
        None => follow(&made)?,
    }
    let aside = former.filter(|it| *it != made.digest()).map(|it| place.set_aside_as(it)).transpose()?;
    Ok((made, aside, followed.take()))
}

/// Replaces only the `former` manifest, which was there when indexing began.
fn upload(shared: &SharedManifest, made: &Manifest, former: Option<[u8; 32]>) -> Result<()> {
    // Indexing may have taken hours, and not every store honours a write's condition.
    create_unless_there(shared, made)?;
    shared.leave_a_witness();
    let mut there = fetch(shared)?;
    if there.digest() != made.digest() && Some(there.digest()) == former {
        set_aside(shared, &there)?;
        shared.replace(Content::File(&open(made)?))?;
        there = fetch(shared)?;
    }
    ensure!(
        there.digest() == made.digest(),
        "another command has meanwhile put the manifest of other samples at {}; to replace that, repeat this one",
        shared.0
    );
    Ok(())
}

fn set_aside(shared: &SharedManifest, manifest: &Manifest) -> Result<()> {
    let aside = shared.beside(&set_aside_extension(manifest.digest()));
    create_unless_there(&aside, manifest)?;
    ensure!(
        fetch(&aside)?.digest() == manifest.digest(),
        "cannot keep a manifest as {}, which is another; move that away",
        aside.0
    );
    ManifestPlace::Url(shared.clone()).note_as_set_aside(manifest.digest())
}

fn create_unless_there(shared: &SharedManifest, manifest: &Manifest) -> Result<()> {
    if !shared.exists().is_ok_and(|exists| exists) {
        shared.create(Content::File(&open(manifest)?))?;
    }
    Ok(())
}

fn open(manifest: &Manifest) -> Result<fs::File> {
    fs::File::open(manifest.path()).with_context(|| format!("cannot read {}", manifest.path().display()))
}

fn fetch(shared: &SharedManifest) -> Result<Manifest> {
    shared.fetch()?.with_context(|| format!("{} is not there, though it was just written", shared.0))
}
