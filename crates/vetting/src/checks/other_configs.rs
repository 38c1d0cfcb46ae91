//! Tells whether a card's configurations are drawn from one another, as FineWeb's samples are, or hold rows of their own.

use std::collections::BTreeMap;

use reshuffle_corpus::{
    CorpusError,
    vet::{Doubt, DoubtKind, FILES_AT_ONCE, IndexedFile, Source, Verdict, on_threads, printable},
};
use rustc_hash::FxHashMap;

/// So many rows of all configurations but the largest are held in memory, in about 1 GB.
const MOST_ROWS_TO_COMPARE: u64 = 1 << 24;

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

impl Config {
    fn describe(&self) -> String {
        let Self { name, card, .. } = self;
        let remark = if self.is_other { ", and not the default," } else { "" };
        format!("is of the configuration {name}{remark} in {card}")
    }
}

impl Configs {
    pub fn notice(&self) -> Option<String> {
        let (path, config) = self.0.iter().find(|(_, it)| it.is_other && !it.is_for_validation)?;
        let (path, said) = (printable(path), printable(config.describe().as_bytes()));
        Some(format!("{path} {said}, and is trained on too; --exclude GLOB leaves it out"))
    }

    /// `contents` gives a hash of each of a file's samples.
    pub fn find_repeated(
        &self,
        source: &dyn Source,
        files: &[IndexedFile],
        contents: impl Fn(&IndexedFile) -> Result<Vec<u64>, CorpusError> + Sync,
    ) -> Verdict {
        let mut files = Vec::from_iter(files.iter().filter_map(|it| Some((it, self.0.get(&it.file.path)?))));
        let mut rows = BTreeMap::<_, u64>::new();
        for (file, config) in &files {
            *rows.entry((&config.card, &config.name)).or_default() += file.samples.count;
        }
        let Some((&largest, &most)) = rows.iter().max_by_key(|it| it.1) else { return Ok(None) };
        let is_largest = |config: &Config| (&config.card, &config.name) == largest;
        files.sort_by_key(|(_, config)| is_largest(config));
        // What is left out should not be the default, and of two others be the smaller.
        let doubt = |pair: [(&IndexedFile, &Config); 2], problem: &str| {
            let (file, config) = pair
                .into_iter()
                .min_by_key(|it| {
                    (!it.1.is_other, it.1.is_other.then_some(it.0.samples.count), &it.0.file.path)
                })
                .expect("there are two");
            let problem =
                format!("{}, and {problem} rows of another, which would come twice", config.describe());
            Ok(Some(Doubt::new(DoubtKind::Doubled, source.name(&file.file.path), problem)))
        };
        if rows.values().sum::<u64>() - most > MOST_ROWS_TO_COMPARE {
            return doubt([files[0], files[files.len() - 1]], "is too large to be searched for");
        }
        let mut first_with = FxHashMap::<(u64, &str), usize>::default();
        for batch in Vec::from_iter(0..files.len()).chunks(FILES_AT_ONCE) {
            let read = |number: usize| contents(files[number].0).map(|hashes| (number, hashes));
            for (number, hashes) in BTreeMap::from_iter(on_threads(FILES_AT_ONCE, batch.into(), read)?) {
                let config = files[number].1;
                for hash in hashes.into_iter().map(|it| (it, config.card.as_str())) {
                    match first_with.get(&hash).map(|&first| files[first]) {
                        Some(first) if first.1.name != config.name => {
                            return doubt([first, files[number]], "repeats");
                        }
                        None if !is_largest(config) => _ = first_with.insert(hash, number),
                        _ => {}
                    }
                }
            }
        }
        Ok(None)
    }
}
