//! Finds a file that two sources of a mixture both have, as when one's folder holds the other's.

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
