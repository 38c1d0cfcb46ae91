//! The checks that need all sources of a mixture.

use std::{
    ffi::OsStr,
    os::unix::ffi::OsStrExt,
    path::{Path, PathBuf},
};

use rayon::prelude::*;
use rustc_hash::FxHashMap;
use twox_hash::XxHash3_128;

use super::addition::root_of;
use crate::{
    CorpusError, Sources,
    doubt::{Doubt, DoubtKind},
    file_kind::{FileKind, file_name, folder_of},
    filter::Filter,
    hashing::IndexedFile,
    key::printable,
    manifest::{Origin, Part},
};

pub fn find(sources: &Sources, parts: &[Part]) -> Result<Option<Doubt>, CorpusError> {
    Ok(shared_file(sources, parts)?.or_else(|| other_tokens(parts)))
}

/// A trainer gets bare bytes, and reads those of all sources as one type.
fn other_tokens(parts: &[Part]) -> Option<Doubt> {
    let mut widths = parts.iter().filter_map(|part| match part.manifest.origin() {
        Origin::Files(files) => Some((&part.name, files.findings.token_bytes?.get())),
        _ => None,
    });
    let (first, bytes) = widths.next()?;
    let (name, other) = widths.find(|it| it.1 != bytes)?;
    let [ours, theirs] = [other, bytes].map(|it| format!("{it} bytes, such as uint{}", 8 * it));
    let problem = format!("has tokens of {ours}, and the source {first} of {theirs}");
    Some(Doubt::new(DoubtKind::TwoWidths, format!("the source {name}"), problem))
}

/// As when one source's folder holds another's, or has a link into it.
fn shared_file(sources: &Sources, parts: &[Part]) -> Result<Option<Doubt>, CorpusError> {
    let roots = Vec::from_iter(sources.iter().map(|it| root_of(&it.location)));
    // By the hash of a full path: a source that has that file, and one that has a link to it.
    let (mut owners, mut linkers) = (FxHashMap::default(), FxHashMap::default());
    for (part, root) in parts.iter().zip(&roots) {
        let (Origin::Files(files), Some(root)) = (part.manifest.origin(), root) else { continue };
        let may_meet =
            |it: &&Vec<u8>| it.starts_with(root) || root.starts_with(it) || is_local(it) && is_local(root);
        if roots.iter().flatten().filter(may_meet).count() == 1 {
            continue;
        }
        let train_on = Filter::new("--train-on", &files.selection.train_on)?;
        let all = IndexedFile::all_in(&part.manifest, files)?.into_iter();
        let mut own = Vec::from_iter(all.filter(|it| !it.1.samples.is_empty()).map(|it| it.0));
        own.retain(|it| !train_on.matches(it));
        own.par_sort_unstable();
        for (path, (place, target)) in own.iter().zip(places_of(root, &own)) {
            // Stores of blobs give all equal labels one target, so two links to a plain file prove nothing.
            let is_plain = FileKind::of(path, files.selection.format) == FileKind::Whole;
            let is_another = |it: &&String| **it != part.name;
            let mut others = vec![owners.insert(place, &part.name), linkers.get(&place).copied()];
            if let Some(target) = target {
                let linker = *linkers.entry(target).or_insert(&part.name);
                others.extend([owners.get(&target).copied(), Some(linker).filter(|_| !is_plain)]);
            }
            if let Some(other) = others.into_iter().flatten().find(is_another) {
                let problem = format!("is in the sources {other} and {}, and so would come twice", part.name);
                return Ok(Some(Doubt::new(
                    DoubtKind::Doubled,
                    printable(&[root, &path[..]].concat()),
                    problem,
                )));
            }
        }
    }
    Ok(None)
}

fn is_local(root: &[u8]) -> bool {
    root.starts_with(b"/")
}

/// For each of these sorted paths, hashes of where it really lies, and of where it leads if it is a link itself.
fn places_of(root: &[u8], paths: &[Vec<u8>]) -> Vec<(u128, Option<u128>)> {
    let real = |path: &Path| path.canonicalize().ok();
    let hash = |path: &Path| XxHash3_128::oneshot(path.as_os_str().as_bytes());
    let in_one_folder = |paths: &[Vec<u8>]| {
        let folder = PathBuf::from(OsStr::from_bytes(&[root, folder_of(&paths[0])].concat()));
        let folder = if is_local(root) { real(&folder).unwrap_or(folder) } else { folder };
        let places = paths.par_iter().map(|it| folder.join(OsStr::from_bytes(file_name(it))));
        let target = |place: &Path| (is_local(root) && place.is_symlink()).then(|| real(place)).flatten();
        places.map(|it| (hash(&it), target(&it).as_deref().map(hash))).collect::<Vec<_>>()
    };
    paths.par_chunk_by(|one, other| folder_of(one) == folder_of(other)).flat_map_iter(in_one_folder).collect()
}
