//! To find a takedown's samples in a manifest that was indexed anew takes a pass over it. `reshuffle index` makes that
//! pass once, and notes the ids in a file `MANIFEST.found-HASH`. A note that is missing or damaged costs only time.

use anyhow::Result;
use reshuffle_corpus::{CorpusError, Manifest, Takedown};
use reshuffle_plan::grid::SampleSet;
use serde::{Deserialize, Serialize};

use crate::{
    change_files::{decode, encode},
    pinning::ManifestPlace,
};

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Note {
    /// Its own extension, so that a copy under another name does not count.
    name: String,
    samples: SampleSet,
}

/// As [`Takedown::find_all`], by the notes beside `home` where there are any.
pub fn find_all(
    takedowns: &[&Takedown],
    whole: &Manifest,
    home: &ManifestPlace,
) -> Result<Vec<SampleSet>, CorpusError> {
    let at_hand = |it: &&Takedown| it.samples_in(whole.digest()).cloned().or_else(|| noted(it, whole, home));
    let known = Vec::from_iter(takedowns.iter().map(at_hand));
    let others = Vec::from_iter(takedowns.iter().zip(&known).filter(|it| it.1.is_none()).map(|it| *it.0));
    let mut found = Takedown::find_all(&others, whole)?.into_iter();
    Ok(known.into_iter().filter_map(|it| it.or_else(|| found.next())).collect())
}

/// Writes the notes that are missing.
pub fn note_all(takedowns: &[&Takedown], whole: &Manifest, home: &ManifestPlace) -> Result<()> {
    let lacks_a_note =
        |it: &&Takedown| it.samples_in(whole.digest()).is_none() && noted(it, whole, home).is_none();
    let takedowns = Vec::from_iter(takedowns.iter().copied().filter(lacks_a_note));
    for (takedown, samples) in takedowns.iter().zip(Takedown::find_all(&takedowns, whole)?) {
        let name = name_of(takedown, whole);
        home.beside(&name).replace(&encode(&Note { name, samples }))?;
    }
    Ok(())
}

fn noted(takedown: &Takedown, whole: &Manifest, home: &ManifestPlace) -> Option<SampleSet> {
    let name = name_of(takedown, whole);
    let note: Note = decode(&home.beside(&name).read().ok()??)?;
    (note.name == name).then_some(note.samples)
}

fn name_of(takedown: &Takedown, whole: &Manifest) -> String {
    let hash =
        blake3::Hasher::new().update(&whole.digest()).update(takedown.marks_as_text().as_bytes()).finalize();
    format!("found-{:.32}", hash.to_hex())
}
