//! The manifest of a mixture. In place of slots it has the whole manifests of its sources, end to end.
//!
//! Ids go through the training samples of one source after another, and then likewise through their validation splits.

use std::{
    fs,
    io::{self, Seek, Write},
    ops::Range,
    path::Path,
};

use reshuffle_folder::create_anew;
use reshuffle_plan::{Classes, SampleId, SizeProfile, VALIDATION_IDS_WITH_READERS};
use serde::{Deserialize, Serialize};

use super::{
    Manifest, Origin, VERSION, beside,
    format::{MAGIC, MIN_SLOT_BYTES, Summary},
};
use crate::{CorpusError, Selection};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Mixed {
    pub selection: Selection,
    /// Each source's name, and where its manifest lies in the file.
    pub parts: Vec<(String, Range<u64>)>,
}

/// One source of a mixture.
#[derive(Clone)]
pub struct Part {
    pub name: String,
    pub manifest: Manifest,
}

impl Manifest {
    /// Completes "made with ...": the flags, and the names of any sources. It does not note their places.
    pub fn made_with(&self) -> String {
        let whole = self.selection();
        let formats = self.parts().iter().map(|part| (&part.name, part.manifest.selection().format));
        let formats = formats.filter(|(_, format)| *format != whole.format);
        let formats = String::from_iter(formats.map(|(name, format)| format!("--format {name}={format} ")));
        match Vec::from_iter(self.parts().iter().map(|part| &*part.name)).join(", ") {
            names if names.is_empty() => format!("`{whole}`"),
            names => format!("`{formats}{whole}` and a --source for each of {names}"),
        }
    }
}

/// Which of the sources that have these profiles has the sample, and its id there.
pub fn locate<'a>(
    profiles: impl Iterator<Item = &'a SizeProfile> + Clone,
    SampleId(mut sample): SampleId,
) -> Option<(usize, SampleId)> {
    if let Some(number) = sample.checked_sub(VALIDATION_IDS_WITH_READERS) {
        sample = profiles.clone().map(SizeProfile::samples).sum::<u64>() + number;
    }
    let training = profiles.clone().map(|sizes| 0..sizes.samples()).enumerate();
    for (source, ids) in training.chain(profiles.map(SizeProfile::validation_ids).enumerate()) {
        match sample.checked_sub(ids.end - ids.start) {
            Some(later) => sample = later,
            None => return Some((source, SampleId(ids.start + sample))),
        }
    }
    None
}

/// A sample's key in a mixture.
pub fn key_under(source: &str, key: &[u8]) -> Vec<u8> {
    [source.as_bytes(), key].join(&b'/')
}

/// Those of the sources, if all have the same.
pub(super) fn shared_classes(parts: &[Part]) -> Classes {
    let of = |part: &Part| part.manifest.classes();
    let holds_out = |part: &&Part| !part.manifest.sizes().validation_ids().is_empty();
    let Classes { names, depth, validation_depth } =
        parts.iter().find(holds_out).or(parts.first()).map(of).unwrap_or_default();
    let agree = parts.iter().map(of).all(|it| (&it.names, it.depth) == (&names, depth))
        && parts.iter().filter(holds_out).all(|it| of(it).validation_depth == validation_depth);
    match agree && !names.is_empty() {
        true => Classes { names, depth: depth + 1, validation_depth: validation_depth + 1 },
        false => Classes::default(),
    }
}

/// The caller holds the manifest's lock.
pub fn write_mixture(parts: &[Part], selection: &Selection, path: &Path) -> Result<Manifest, CorpusError> {
    let unfinished = beside(path, ".unfinished");
    let written = write_to(parts, selection, &unfinished).and_then(|()| fs::rename(&unfinished, path));
    written.inspect_err(|_| _ = fs::remove_file(&unfinished)).map_err(CorpusError::writing(path))?;
    Manifest::open(path)
}

fn write_to(parts: &[Part], selection: &Selection, path: &Path) -> io::Result<()> {
    let (mut file, mut mixed) =
        (create_anew(path, 0o664)?, Mixed { selection: selection.clone(), parts: Vec::new() });
    let mut hasher = blake3::Hasher::new_derive_key("reshuffle mixture digest 1");
    file.write_all(&[&MAGIC[..], &[VERSION]].concat())?;
    for Part { name, manifest } in parts {
        let start = file.stream_position()?;
        let bytes = io::copy(&mut fs::File::open(manifest.path())?, &mut file)?;
        mixed.parts.push((name.clone(), start..start + bytes));
        hasher.update(&key_under(name, &manifest.digest()));
    }
    let sizes = SizeProfile::joined(parts.iter().map(|part| part.manifest.sizes()));
    let (digest, origin) = (hasher.finalize().into(), Origin::Mixture(mixed));
    let sealed = Summary { digest, sizes, slot_bytes: MIN_SLOT_BYTES, salt: 0, origin }.seal();
    file.write_all(&[&sealed[..], &(sealed.len() as u64).to_le_bytes()].concat())?;
    file.sync_all()
}
