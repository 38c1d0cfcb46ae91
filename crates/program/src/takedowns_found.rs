//! To find a takedown's samples in a manifest that was indexed anew takes a pass over it. `reshuffle index` makes that
//! pass once, and notes the ids in a file `MANIFEST.found-HASH`. A note that is missing or damaged costs only time.

use std::{collections::HashSet, slice};

use anyhow::{Result, anyhow};
use reshuffle_corpus::{CorpusError, Manifest, Patience, Takedown, TakenSamples, set_aside_extension};
use serde::{Deserialize, Serialize};

use crate::{
    change_files::{ChangeFiles, Entry, Series, decode, encode},
    job_corpus::added_extension,
    pinning::ManifestPlace,
    side_files::{ADDED, FOUND, WITNESS},
};

/// Stands for the name that each job gives an added source, so that its keys match no other manifest's.
pub const NO_NAME: &str = ".";

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Note {
    /// The note's own extension, so that a copy under another name does not count.
    name: String,
    found: TakenSamples,
}

/// As [`Takedown::find_all`], by the notes beside `home` where there are any. A takedown may have been made on a
/// manifest that lies `elsewhere`.
pub fn find_all(
    takedowns: &[&Takedown],
    whole: &Manifest,
    home: &ManifestPlace,
    elsewhere: &[ManifestPlace],
) -> Result<Vec<TakenSamples>, CorpusError> {
    let known = at_hand(takedowns, whole, home);
    let others = Vec::from_iter(takedowns.iter().zip(&known).filter(|it| it.1.is_none()).map(|it| *it.0));
    let open = |digest| {
        let elsewhere = elsewhere.iter().filter(|it| it.to_string() != home.to_string());
        [home].into_iter().chain(elsewhere).find_map(|it| open_by_digest(it, digest).transpose()).transpose()
    };
    let mut found = Takedown::find_all(&others, whole, &open)?.into_iter();
    Ok(known.into_iter().filter_map(|it| it.or_else(|| found.next())).collect())
}

/// Writes the notes that are missing, and those in which a former manifest may since have settled a sample.
pub fn note_all(takedowns: &[&Takedown], whole: &Manifest, home: &ManifestPlace) -> Result<()> {
    let notes = takedowns.iter().zip(at_hand(takedowns, whole, home));
    let takedowns = Vec::from_iter(
        notes.filter(|it| it.1.as_ref().is_none_or(|it| !it.rewritten.is_empty())).map(|it| *it.0),
    );
    let found = Takedown::find_all(&takedowns, whole, &|digest| open_by_digest(home, digest))?;
    for (takedown, found) in takedowns.iter().zip(found) {
        let name = name_of(takedown, whole);
        home.beside(&name).replace(&encode(&Note { name, found }))?;
    }
    Ok(())
}

/// Where `reshuffle index` keeps the manifest with this digest, once it has replaced it.
pub fn place_of_former(home: &ManifestPlace, digest: [u8; 32]) -> ManifestPlace {
    home.beside(&set_aside_extension(digest))
}

/// That of the copy which a link keeps of a manifest whose takedowns lie beside it.
pub fn kept_extension(digest: [u8; 32]) -> String {
    format!("{WITNESS}on-{}", set_aside_extension(digest))
}

/// The manifest at `home`, one that it has replaced or kept, or that of an added source. It fails if a store does not tell.
pub fn open_by_digest(home: &ManifestPlace, digest: [u8; 32]) -> Result<Option<Manifest>, CorpusError> {
    let mut extensions = vec![set_aside_extension(digest), added_extension(digest)];
    extensions.extend(matches!(home, ManifestPlace::Path(_)).then(|| kept_extension(digest)));
    let found = extensions.iter().zip(home.look(&extensions, Patience::Reports)?).filter(|it| it.1.is_some());
    let places = found.map(|it| (home.beside(it.0), *it.0 == extensions[1]));
    for (place, is_added) in places.chain([(home.clone(), false)]) {
        match place.open_privately() {
            Ok(manifest) if manifest.digest() == digest => {
                return Ok(Some(if is_added { manifest.added_as(NO_NAME) } else { manifest }));
            }
            Err(error) if error.is_transient() || error.is_denied() => return Err(error),
            _ => {}
        }
    }
    Ok(None)
}

/// Visits the manifest at `home`, each that is set aside there, and those of added sources, apart from the one with
/// this digest. It then fails if it could not open one.
pub fn visit_all(
    home: &ManifestPlace,
    digest: [u8; 32],
    mut visit: impl FnMut(&ManifestPlace, &Manifest) -> Result<()>,
) -> Result<()> {
    let (mut seen, mut unopened) = (HashSet::from([digest]), None);
    let mut try_at = |extension: Option<&String>| {
        let names = |digest| [set_aside_extension(digest), added_extension(digest)];
        if extension.is_some_and(|own| seen.iter().any(|&it| names(it).contains(own))) {
            return Ok(());
        }
        let place = extension.map_or_else(|| home.clone(), |it| home.beside(it));
        let manifest = match place.open_privately() {
            Err(error) => {
                let is_absent =
                    |it| home.look(slice::from_ref(it), Patience::Reports).is_ok_and(|it| it[0].is_none());
                if !is_no_manifest(&error) && !extension.is_some_and(is_absent) {
                    let way_on =
                        extension.map(|_| ". If no job uses it, delete it, or write {} in its place");
                    let way_on = way_on.unwrap_or_default();
                    unopened.get_or_insert(anyhow!(
                        "{place} may have these rows too, and cannot be opened ({error}){way_on}"
                    ));
                }
                return Ok(());
            }
            Ok(manifest) => manifest,
        };
        // Drafts, and the manifests of a mixture's sources, have such names too.
        let own = names(manifest.digest());
        if extension.is_some_and(|it| !own.contains(it))
            || manifest.is_view()
            || !seen.insert(manifest.digest())
        {
            return Ok(());
        }
        visit(&place, &if extension == Some(&own[1]) { manifest.added_as(NO_NAME) } else { manifest })
    };
    let set_aside = || {
        let name = |start| format!("{:016x}", u64::from_be_bytes(start));
        home.digests_set_aside().map(|it| Vec::from_iter(it.into_iter().map(name)))
    };
    set_aside()?.iter().try_for_each(|it| try_at(Some(it)))?;
    // An `index` may meanwhile move a manifest from its suffix to `home`, and another one back.
    try_at(None)?;
    [set_aside()?, added_extensions(home)?].concat().iter().try_for_each(|it| try_at(Some(it)))?;
    unopened.map_or(Ok(()), Err)
}

/// Whether the file has been read, and is something else, such as a placeholder or another file's draft.
fn is_no_manifest(error: &CorpusError) -> bool {
    match error {
        CorpusError::Unusable { problem, .. } => problem.ends_with("is not a manifest"),
        other => matches!(other, CorpusError::BadManifest { .. } | CorpusError::BadView { .. }),
    }
}

/// Keys that may not list go by the jobs' change files.
fn added_extensions(home: &ManifestPlace) -> Result<Vec<String>, CorpusError> {
    if let Some(listed) = home.list(ADDED, Patience::Waits)? {
        return Ok(listed.into_keys().map(|it| format!("{ADDED}{it}")).collect());
    }
    let mut changes = Series::<Entry>::beside(home.into(), Patience::Waits);
    changes.catch_up()?;
    let additions =
        changes.iter().flat_map(ChangeFiles::entries).flat_map(|it| it.1.settings.named_additions());
    Ok(additions.map(|it| added_extension(it.1.digest)).collect())
}

/// What is known of each takedown with no search.
fn at_hand(takedowns: &[&Takedown], whole: &Manifest, home: &ManifestPlace) -> Vec<Option<TakenSamples>> {
    let others = takedowns.iter().filter(|it| it.made_on() != whole.digest());
    let mut ahead = home.read_ahead(others.map(|it| name_of(it, whole)).collect(), Patience::Reports);
    let known = |takedown: &&Takedown| {
        if let Some(samples) = takedown.samples_in(whole.digest()) {
            return Some(TakenSamples { samples: samples.clone(), ..TakenSamples::default() });
        }
        let name = name_of(takedown, whole);
        let bytes = ahead.remove(&name).or_else(|| home.read_beside(&name, Patience::Reports).ok()?)?;
        decode::<Note>(&bytes).filter(|it| it.name == name).map(|it| it.found)
    };
    takedowns.iter().map(known).collect()
}

fn name_of(takedown: &Takedown, whole: &Manifest) -> String {
    // The notes of 0.5.0 have other names, since it missed some samples.
    let mut hasher = blake3::Hasher::new_derive_key("reshuffle found 2");
    hasher.update(&whole.digest()).update(&takedown.made_on()).update(takedown.marks_as_text().as_bytes());
    format!("{FOUND}{:.32}", hasher.finalize().to_hex())
}
