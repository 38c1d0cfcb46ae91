//! Writes the manifest of a mixture. In place of slots it has the whole manifests of its sources, end to end.

use std::{
    fs,
    io::{self, Seek, Write},
    path::Path,
};

use reshuffle_folder::create_anew;
use reshuffle_plan::SizeProfile;

use super::{
    format::{MAGIC, MIN_SLOT_BYTES, Mixed, Origin, Summary, VERSION},
    parts::key_under,
    paths::beside,
    read::{Manifest, Part},
};
use crate::{CorpusError, Selection};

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
