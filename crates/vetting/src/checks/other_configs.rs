//! Tells whether a card's configurations are drawn from one another, as FineWeb's samples are, or hold rows of their own.

use std::collections::BTreeMap;

use reshuffle_corpus::{
    CorpusError,
    vet::{Doubt, DoubtKind, FILES_AT_ONCE, IndexedFile, Source, Verdict, on_threads, printable},
};
use rustc_hash::FxHashMap;

/// About so many rows are looked for in other configurations, in all and for one file at least.
const PROBES: usize = 1 << 20;
const LEAST_PROBES_A_FILE: usize = 64;
/// A file repeats another configuration if more than one in so many of its rows are found there.
const REPEATS_ONE_IN: usize = 8;
/// The same for a file whose own rows all differ, so that none is likely to be found by chance.
const UNIQUE_REPEATS_ONE_IN: usize = 100;
const LEAST_UNIQUE_REPEATS: usize = 8;

/// By path, the files that a card with several configurations names.
#[derive(Default)]
pub struct Configs(pub(super) BTreeMap<Vec<u8>, Config>);

#[derive(PartialEq)]
pub struct Config {
    pub name: String,
    /// Whether the card has a default configuration, and this is another.
    pub is_other: bool,
    /// The card's full name.
    pub card: String,
    pub is_for_validation: bool,
}

/// A file's rows with the lowest hashes.
struct Probes<'a> {
    path: &'a [u8],
    hashes: Vec<u64>,
    are_unique: bool,
}

impl Config {
    fn describe(&self) -> String {
        let Self { name, card, .. } = self;
        let remark = if self.is_other { ", and not the default," } else { "" };
        format!("is of the configuration {name}{remark} in {card}")
    }

    fn may_not_repeat(&self, other: &Self) -> bool {
        self.name != other.name && self.card == other.card
    }
}

impl Configs {
    pub fn notice(&self) -> Option<String> {
        let (path, config) = self.0.iter().find(|(_, it)| it.is_other && !it.is_for_validation)?;
        let (path, said) = (printable(path), printable(config.describe().as_bytes()));
        Some(format!("{path} {said}, and is trained on too; --exclude GLOB leaves it out"))
    }

    /// `contents` gives a hash of each of a file's samples.
    ///
    /// One pass is enough, from the file with the fewest rows to that with the most. A later file is searched for all
    /// probes so far. An earlier one that has a probe has made it a probe too, since fewer rows compete there.
    pub fn find_repeated(
        &self,
        source: &dyn Source,
        files: &[IndexedFile],
        contents: impl Fn(&IndexedFile) -> Result<Vec<u64>, CorpusError> + Sync,
    ) -> Verdict {
        let mut files = Vec::from_iter(files.iter().filter_map(|it| Some((it, self.0.get(&it.file.path)?))));
        files.sort_by_key(|(it, _)| it.samples.count);
        let probes_a_file = LEAST_PROBES_A_FILE.max(PROBES / files.len().max(1));
        // For each probe, the first configuration that has it, and whether another has it too.
        let (mut seen, mut all_probes) = (FxHashMap::<u64, (&Config, bool)>::default(), Vec::new());
        for batch in files.chunks(FILES_AT_ONCE) {
            let read = |number: usize| contents(batch[number].0).map(|hashes| (number, hashes));
            let read = on_threads(FILES_AT_ONCE, Vec::from_iter(0..batch.len()), read)?;
            for (&(file, config), mut hashes) in batch.iter().zip(BTreeMap::from_iter(read).into_values()) {
                let rows = hashes.len();
                hashes.sort_unstable();
                hashes.dedup();
                for (rank, &hash) in hashes.iter().enumerate() {
                    match seen.get_mut(&hash) {
                        Some((first, is_shared)) => *is_shared |= first.may_not_repeat(config),
                        None if rank < probes_a_file => _ = seen.insert(hash, (config, false)),
                        None => {}
                    }
                }
                let (are_unique, lowest) = (hashes.len() == rows, hashes.iter().take(probes_a_file));
                all_probes.push(Probes {
                    path: &file.file.path,
                    hashes: lowest.copied().collect(),
                    are_unique,
                });
            }
        }
        let shared = |probes: &Probes| probes.hashes.iter().filter(|hash| seen[hash].1).count();
        if !all_probes.iter().any(|probes| probes.repeat(shared(probes))) {
            return Ok(None);
        }
        // What is left out should not be the default.
        let sharing = all_probes.iter().filter(|probes| shared(probes) > 0);
        let named = sharing.min_by_key(|it| (!self.0[it.path].is_other, !it.repeat(shared(it)), it.path));
        Ok(named.map(|Probes { path, .. }| {
            let said = self.0[*path].describe();
            let problem = format!("{said}, and repeats rows of another, which would come twice");
            Doubt::new(DoubtKind::Doubled, source.name(path), problem)
        }))
    }
}

impl Probes<'_> {
    fn repeat(&self, shared: usize) -> bool {
        let is_no_chance = self.are_unique && shared >= LEAST_UNIQUE_REPEATS;
        shared * if is_no_chance { UNIQUE_REPEATS_ONE_IN } else { REPEATS_ONE_IN } > self.hashes.len()
    }
}
