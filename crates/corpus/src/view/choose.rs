//! Joins lists of keys with a manifest, in bounded memory.
//!
//! The lists' keys and the manifest's all go through one external sort, by a hash of 128 bits. Equal keys then lie
//! side by side. Only the outcome is kept in memory, at one byte for each sample of the manifest.

use std::{collections::HashSet, path::Path};

use reshuffle_plan::{Membership, SampleId, grid::GridSpec};
use serde::{Deserialize, Serialize};

use crate::{
    CorpusError, Manifest,
    index::{Rank, Sorter},
    key::quoted,
    key_list::{KeyList, Listed},
    manifest::{Entry, batches_of_ids, key_under},
};

/// A sample's mark is this, or else the number of its source in [`Choice::sources`].
pub(super) const LEFT_OUT: u8 = u8::MAX;
/// The mark of a sample of the validation split that is not blocked.
pub(super) const HELD_OUT: u8 = u8::MAX - 1;

/// A list's keys are sorted in batches of so many.
const KEYS_A_BATCH: usize = 1 << 16;

/// The lists that choose a view's samples.
pub struct Lists {
    /// Without it, every sample is selected.
    pub select: Option<KeyList>,
    pub block: Option<KeyList>,
    pub ignores_unknown_keys: bool,
}

/// How one list compares with the manifest. A key that is listed twice counts once.
#[derive(Default)]
struct Matches {
    known: u64,
    unknown: u64,
    /// The line or row of the first unknown key.
    first_unknown: Option<u64>,
}

pub(super) struct Choice {
    /// One for each id of the whole manifest.
    pub marks: Vec<u8>,
    /// In no order. Some may have no sample.
    pub sources: Vec<String>,
    /// Lines for the user about the unknown keys that were ignored.
    pub warnings: Vec<String>,
}

/// What has a key. Lines and rows count from 1.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
enum Item {
    Sample(u64),
    Selected { at: u64, source: u8 },
    Blocked { at: u64 },
    Aside { at: u64, is_in_block: bool, place: Aside },
}

/// Where a line has a word that is not read as its key. The list is refused if the word is a key.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
enum Aside {
    AfterATab,
    /// With the spaces it would be passed over as an unknown key.
    BetweenSpaces,
}

impl Lists {
    /// `scratch` is a path that nobody else uses. Files with no name are made beside it.
    pub(super) fn choose(mut self, whole: &Manifest, scratch: &Path) -> Result<Choice, CorpusError> {
        let failed = CorpusError::writing(scratch);
        let mut sorter = Sorter::beside(scratch).map_err(&failed)?;
        let mut sort = |items: Vec<_>| sorter.extend(items).map_err(&failed);
        // The lists come first, so that a mistake in one costs no pass over the manifest.
        let mut named = NamedSources::default();
        if let Some(list) = &mut self.select {
            let name = list.name();
            list.ask_for_sources();
            sort_list(list, self.ignores_unknown_keys, &mut sort, |listed| {
                Ok(Item::Selected { at: listed.at, source: named.number_of(listed, &name)? })
            })?;
        }
        if let Some(list) = &mut self.block {
            sort_list(list, self.ignores_unknown_keys, &mut sort, |listed| {
                Ok(Item::Blocked { at: listed.at })
            })?;
        }
        for span in whole.spans() {
            for ids in batches_of_ids(span.own_ids.end - span.own_ids.start) {
                let own_ids = span.own_ids.start + ids.start..span.own_ids.start + ids.end;
                let rank = |entry: Entry| match span.source {
                    Some(source) => rank_of(&key_under(source, &entry.key)),
                    None => rank_of(&entry.key),
                };
                let ranks = span.manifest.map_entries(own_ids, |_| true, rank)?;
                sort(ranks.into_iter().zip((span.first_id + ids.start..).map(Item::Sample)).collect())?;
            }
        }

        let mut join = Join::new(whole, &self, named.names);
        for batch in sorter.finish().map_err(&failed)?.batches(Item::cmp) {
            batch.map_err(&failed)?.chunk_by(|a, b| a.0 == b.0).try_for_each(|equal| join.take(equal))?;
        }
        let lists = [(&self.select, &join.selected), (&self.block, &join.blocked)];
        let judged = lists
            .into_iter()
            .filter_map(|(list, found)| self.judge(list.as_ref()?, found, whole).transpose());
        Ok(Choice { warnings: judged.collect::<Result<_, _>>()?, marks: join.marks, sources: join.sources })
    }

    /// Refuses a list for its unknown keys, or else returns the warning about them, if it has any.
    fn judge(
        &self,
        list: &KeyList,
        found: &Matches,
        whole: &Manifest,
    ) -> Result<Option<String>, CorpusError> {
        let Some(first) = found.first_unknown else { return Ok(None) };
        let (Matches { known, unknown, .. }, first) = (found, list.describe_key_at(first));
        let example = quoted(&whole.label(SampleId(0))?.key);
        let (problem, remedy) = match (known, self.ignores_unknown_keys) {
            (0, _) => (
                format!(
                    "matches no key of the corpus: its first is {first}, and the corpus's are such as {example}"
                ),
                "list the keys as `reshuffle.open(...).keys()` gives them",
            ),
            (_, false) => (
                format!("has keys that the corpus lacks ({unknown} of {}), first {first}", known + unknown),
                "correct the list, or give --ignore-unknown-keys",
            ),
            (_, true) => {
                let (name, all) = (list.name(), known + unknown);
                return Ok(Some(format!(
                    "ignoring the unknown keys of {name} ({unknown} of {all}), first {first}"
                )));
            }
        };
        Err(CorpusError::unusable(list.name(), problem, remedy))
    }
}

fn rank_of(key: &[u8]) -> Rank {
    let hash = twox_hash::XxHash3_128::oneshot(key);
    Rank { is_validation: false, size: (hash >> u64::BITS) as u64, tie_break: hash as u64 }
}

fn sort_list(
    list: &mut KeyList,
    ignores_unknown_keys: bool,
    sort: &mut impl FnMut(Vec<(Rank, Item)>) -> Result<(), CorpusError>,
    mut item: impl FnMut(&Listed) -> Result<Item, CorpusError>,
) -> Result<(), CorpusError> {
    // The words of one batch. Most lines repeat a few, which are sorted only once.
    let (mut batch, mut words) = (Vec::new(), HashSet::new());
    list.read(|listed| {
        let (own, at) = (item(&listed)?, listed.at);
        let aside = |place| Item::Aside { at, is_in_block: matches!(own, Item::Blocked { .. }), place };
        batch.push((rank_of(listed.key), own));
        let ranks = listed.words_after_tab().map(|word| rank_of(&word));
        let new = ranks.filter(|it| words.insert((it.size, it.tie_break)));
        batch.extend(new.map(|rank| (rank, aside(Aside::AfterATab))));
        if ignores_unknown_keys && listed.key.trim_ascii() != listed.key {
            batch.push((rank_of(listed.key.trim_ascii()), aside(Aside::BetweenSpaces)));
        }
        if batch.len() < KEYS_A_BATCH {
            return Ok(());
        }
        words.clear();
        sort(std::mem::take(&mut batch))
    })?;
    sort(batch)
}

/// The sources that a list names, numbered as they first appear.
#[derive(Default)]
struct NamedSources {
    names: Vec<String>,
    /// Where the first key is, and whether it has a source.
    first: Option<(String, bool)>,
}

impl NamedSources {
    fn number_of(&mut self, listed: &Listed, list: &str) -> Result<u8, CorpusError> {
        let refuse = |problem, remedy| Err(CorpusError::unusable(list.into(), problem, remedy));
        let (first, has_sources) =
            self.first.get_or_insert_with(|| (listed.place(), listed.source.is_some()));
        if listed.source.is_some() != *has_sources {
            let (with, without) =
                if *has_sources { (&*first, &listed.place()) } else { (&listed.place(), &*first) };
            return refuse(
                format!("has a source in {with}, and none in {without}"),
                "give every key one, or none",
            );
        }
        let Some(source) = listed.source else { return Ok(0) };
        if let Some(number) = self.names.iter().position(|name| name.as_bytes() == source) {
            return Ok(number as u8);
        }
        let (name, place) = (quoted(source), listed.place());
        let Some(source) = str::from_utf8(source).ok().filter(|it| Membership::check_name(it).is_ok()) else {
            return refuse(
                format!("has the source {name} in {place}"),
                "name a source with 1 to 128 letters, digits, '-', '_' and '.', with no '.' first",
            );
        };
        if self.names.len() == GridSpec::MAX_SOURCES {
            return refuse(
                format!("has over {} sources, with {name} in {place}", GridSpec::MAX_SOURCES),
                "merge some, or leave out that column if it is something else",
            );
        }
        self.names.push(source.into());
        Ok(self.names.len() as u8 - 1)
    }
}

struct Join<'a> {
    lists: &'a Lists,
    whole: &'a Manifest,
    marks: Vec<u8>,
    sources: Vec<String>,
    /// Where the training samples of each of the manifest's own sources end. Empty if the list names the sources.
    ends: Vec<u64>,
    selected: Matches,
    blocked: Matches,
}

impl<'a> Join<'a> {
    fn new(whole: &'a Manifest, lists: &'a Lists, mut sources: Vec<String>) -> Self {
        let mut ends = Vec::new();
        if sources.is_empty() {
            for (name, count) in whole.named_sources() {
                sources.push(name.into());
                ends.push(ends.last().unwrap_or(&0) + count);
            }
        }
        if sources.is_empty() {
            sources.push(String::new());
        }
        let marks = vec![LEFT_OUT; whole.sizes().all_samples() as usize];
        Self { lists, whole, marks, sources, ends, selected: Matches::default(), blocked: Matches::default() }
    }

    /// Takes all that have one key, in the order of [`Item`].
    fn take(&mut self, equal: &[(Rank, Item)]) -> Result<(), CorpusError> {
        let (mut selected, mut blocked) = (None, None);
        for &(_, item) in equal {
            match item {
                Item::Sample(_) => {}
                Item::Selected { at, source } => match *selected.get_or_insert((at, source)) {
                    first if first.1 != source => return Err(self.under_two_sources(first, (at, source))),
                    _ => {}
                },
                Item::Blocked { at } => _ = blocked.get_or_insert(at),
                Item::Aside { at, is_in_block, place } => {
                    if let Item::Sample(id) = equal[0].1 {
                        let key = quoted(&self.whole.label(SampleId(id))?.key);
                        let list = if is_in_block { &self.lists.block } else { &self.lists.select };
                        return Err(place.refusal(list.as_ref().expect("it has been read"), at, &key));
                    }
                }
            }
        }
        let is_known = matches!(equal[0].1, Item::Sample(_));
        self.selected.note(selected.map(|it| it.0), is_known);
        self.blocked.note(blocked, is_known);
        for &(_, item) in equal.iter().filter(|_| blocked.is_none()) {
            let Item::Sample(id) = item else { break };
            self.marks[id as usize] = match selected {
                _ if id >= self.whole.sizes().samples() => HELD_OUT,
                None if self.lists.select.is_some() => LEFT_OUT,
                Some((_, source)) if self.ends.is_empty() => source,
                _ => self.ends.partition_point(|&end| end <= id) as u8,
            };
        }
        Ok(())
    }

    fn under_two_sources(&self, first: (u64, u8), second: (u64, u8)) -> CorpusError {
        let list = self.lists.select.as_ref().expect("only that list has sources");
        let [one, other] = [first.1, second.1].map(|source| &self.sources[usize::from(source)]);
        let (key, again) = (list.describe_key_at(first.0), list.place(second.0));
        let problem = format!("puts {key} under the source {one}, and in {again} under {other}");
        CorpusError::unusable(list.name(), problem, "give each key one source")
    }
}

impl Aside {
    fn refusal(self, list: &KeyList, at: u64, key: &str) -> CorpusError {
        let place = list.place(at);
        let (problem, remedy) = match self {
            Self::AfterATab => (
                format!("has the key {key} after a tab in {place}, where a source would be"),
                "write one key on each line",
            ),
            Self::BetweenSpaces => {
                (format!("has the key {key} with spaces around it in {place}"), "remove them")
            }
        };
        CorpusError::unusable(list.name(), problem, remedy)
    }
}

impl Matches {
    /// `at` is where the list first has a key, if it has it.
    fn note(&mut self, at: Option<u64>, is_known: bool) {
        match at {
            None => {}
            Some(_) if is_known => self.known += 1,
            Some(at) => {
                self.unknown += 1;
                self.first_unknown = Some(self.first_unknown.map_or(at, |first| first.min(at)));
            }
        }
    }
}
