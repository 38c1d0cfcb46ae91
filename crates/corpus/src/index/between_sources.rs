//! The checks that need all sources of a mixture.

use rustc_hash::FxHashMap;

use super::addition::root_of;
use crate::{
    CorpusError, Sources,
    doubt::{Doubt, DoubtKind},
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

/// As when one source's folder holds another's.
fn shared_file(sources: &Sources, parts: &[Part]) -> Result<Option<Doubt>, CorpusError> {
    let roots = Vec::from_iter(sources.iter().map(|it| root_of(&it.location)));
    let mut owners = FxHashMap::default();
    for (part, root) in parts.iter().zip(&roots) {
        let (Origin::Files(files), Some(root)) = (part.manifest.origin(), root) else { continue };
        if roots.iter().flatten().filter(|it| it.starts_with(root) || root.starts_with(it)).count() == 1 {
            continue;
        }
        let train_on = Filter::new("--train-on", &files.selection.train_on)?;
        let mut own = Vec::from_iter(IndexedFile::all_in(&part.manifest, files)?.into_values());
        own.retain(|it| !it.samples.is_empty() && !train_on.matches(&it.file.path));
        own.sort_unstable_by(|a, b| a.file.path.cmp(&b.file.path));
        for path in own.iter().map(|it| [root, &it.file.path[..]].concat()) {
            let name = printable(&path);
            if let Some(other) = owners.insert(path, &part.name) {
                let problem = format!("is in the sources {other} and {}, and so would come twice", part.name);
                return Ok(Some(Doubt::new(DoubtKind::Doubled, name, problem)));
            }
        }
    }
    Ok(None)
}
