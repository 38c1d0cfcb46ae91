//! Tells whether a card's other configurations are drawn from its default one, as FineWeb's samples are, or hold rows
//! of their own. That takes a pass over the corpus: a manifest's hashes are of rows that each file compresses its own way.

use std::{collections::BTreeMap, sync::Mutex};

use rustc_hash::{FxHashMap, FxHashSet};

use super::{Verdict, Vetting, if_readable};
use crate::{
    CorpusError,
    doubt::{Doubt, DoubtKind},
    formats::{self, Context, Conversions, Encoding, Exclusions, InPlace, Partitioning},
    key::printable,
    parallel::on_threads,
    source::File,
    staging::FILES_AT_ONCE,
};

/// About so many of a file's samples are looked for in the default configuration.
const PROBES: usize = 256;
/// A file repeats that if more than one in so many are found. Some rows are alike by chance.
const REPEATS_ONE_IN: usize = 8;

/// By path, the training files outside a card's default configuration, and the words that say so.
pub struct OtherConfigs(pub(super) BTreeMap<Vec<u8>, String>);

impl OtherConfigs {
    pub fn notice(&self) -> Option<String> {
        let (path, said) = self.0.first_key_value()?;
        let (path, said) = (printable(path), printable(said.as_bytes()));
        Some(format!("{path} {said}, and is trained on too; --exclude GLOB leaves it out"))
    }

    pub fn find_repeated(&self, corpus: &Vetting) -> Verdict {
        if self.0.is_empty() {
            return Ok(None);
        }
        let (others, rest): (Vec<_>, Vec<_>) = corpus.shards().partition(|it| self.0.contains_key(&it.path));
        if rest.is_empty() {
            return Ok(None);
        }
        let probes = on_threads(FILES_AT_ONCE, others, |file| {
            let hashes = hashes(corpus, file)?;
            let probes = hashes.iter().copied().step_by(hashes.len() / PROBES + 1);
            Ok::<_, CorpusError>((&file.path, FxHashSet::from_iter(probes)))
        })?;
        let is_found: FxHashMap<_, _> =
            probes.iter().flat_map(|it| &it.1).map(|&hash| (hash, false)).collect();
        let (is_found, repeated) = (Mutex::new(is_found), Mutex::new(None));
        on_threads(FILES_AT_ONCE, rest, |file| {
            if repeated.lock().unwrap().is_none() {
                let hashes = hashes(corpus, file)?;
                let mut is_found = is_found.lock().unwrap();
                let is_new =
                    |hash: &&_| is_found.get_mut(*hash).is_some_and(|it| !std::mem::replace(it, true));
                if hashes.iter().filter(is_new).count() > 0 {
                    let repeating = probes.iter().filter(|(_, probes)| {
                        probes.iter().filter(|hash| is_found[*hash]).count() * REPEATS_ONE_IN > probes.len()
                    });
                    *repeated.lock().unwrap() = repeating.map(|&(path, _)| path).min();
                }
            }
            Ok::<_, CorpusError>(())
        })?;
        Ok(repeated.into_inner().unwrap().map(|path| {
            let problem = format!("{}, and repeats rows, which would come twice", self.0[path]);
            Doubt::new(DoubtKind::Doubled, corpus.source.name(path), problem)
        }))
    }
}

/// Those of the samples before any damage, which indexing will name.
fn hashes(corpus: &Vetting, file: &File) -> Result<Vec<[u8; 32]>, CorpusError> {
    let (selection, encoding) = (corpus.selection, Encoding::default());
    let context = Context {
        selection,
        partitioning: &Partitioning::of([&file.path[..]].into_iter(), selection, encoding),
        listed: None,
        conversions: &Conversions::new(),
        exclusions: &Exclusions::new(),
        token_bytes: None,
        encoding,
        is_indexed: false,
    };
    let mut hashes = Vec::new();
    let mut note = |sample: formats::Extent| {
        hashes.push(sample.hash);
        Ok(())
    };
    let mut sink = InPlace::new(&file.path, &mut note);
    if_readable(formats::divide(corpus.input(file), context, &mut sink).map_err(Into::into))?;
    Ok(hashes.into_iter().collect())
}
