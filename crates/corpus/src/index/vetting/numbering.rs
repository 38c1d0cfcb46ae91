//! Holds shards to the numbers in their names: `train-00001-of-00003.parquet`, or just `shard-000001.tar`.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::RangeInclusive,
    sync::{LazyLock, Mutex},
};

use rayon::prelude::*;
use regex::bytes::Regex;

use super::{Verdict, Vetting};
use crate::{
    doubt::{Doubt, DoubtKind},
    file_kind::{FileKind, extension, file_name, folder_of, split_compression},
    filter::Filter,
    key::printable,
    source::File,
};

/// A larger number is an id or a date.
const MAX_NUMBER: u32 = 10_000_000;

/// Older versions of `datasets` add a hash of each shard's contents.
static WITH_TOTAL: LazyLock<Regex> = LazyLock::new(|| {
    Regex::new(r"(?s-u)^(?<prefix>.*?)(?<number>\d+)[-_]of[-_](?<total>\d+)(-[0-9a-f]{16})?(?<suffix>.*)$")
        .unwrap()
});
static WITHOUT_TOTAL: LazyLock<Regex> =
    LazyLock::new(|| Regex::new(r"(?s-u)^(?<prefix>.*?)(?<number>\d+)(?<suffix>\D*)$").unwrap());

/// The parts of a numbered file's path.
#[derive(Clone, Copy)]
pub struct Shard<'a> {
    path: &'a [u8],
    prefix: &'a [u8],
    number: u32,
    digits: usize,
    total: Option<u32>,
    /// Without an ending such as `.gz`.
    suffix: &'a [u8],
}

impl<'a> Shard<'a> {
    fn of(file: &'a File) -> Option<Self> {
        let name = file_name(split_compression(&file.path).0);
        let parts = WITH_TOTAL.captures(name).or_else(|| WITHOUT_TOTAL.captures(name))?;
        let part = |name| parts.name(name).map(|part| part.as_bytes());
        let number = |name| str::from_utf8(part(name)?).ok()?.parse().ok().filter(|&it| it <= MAX_NUMBER);
        let shard = Self {
            path: &file.path,
            prefix: part("prefix")?,
            number: number("number")?,
            digits: part("number")?.len(),
            total: number("total"),
            suffix: part("suffix")?,
        };
        shard.total.is_none_or(|total| shard.number <= total && total > 0).then_some(shard)
    }

    /// Whether its name says that the number counts shards, which it may then do with no padding.
    fn is_called_a_shard(self) -> bool {
        static WORD: LazyLock<Regex> =
            LazyLock::new(|| Regex::new(r"(?-u)(shard|chunk|train)[-_.]?$").unwrap());
        WORD.is_match(self.prefix)
    }

    /// The path of another shard of its set.
    fn sibling(self, number: u32) -> Vec<u8> {
        let (start, digits) = (folder_of(self.path).len() + self.prefix.len(), self.digits);
        [&self.path[..start], format!("{number:0digits$}").as_bytes(), &self.path[start + digits..]].concat()
    }
}

/// The files whose numbers are those of shards. One that is taken whole may be a shard all the same, as a TFRecord
/// file under `--format files` is. `page-00001-of-00003.jpg` is none.
pub fn read<'a>(corpus: &'a Vetting) -> Vec<Shard<'a>> {
    static TAKEN_WHOLE: LazyLock<Regex> = LazyLock::new(|| {
        Regex::new(r"(?-u)-of-\d{5,}(\.(arrow|bin|csv|jsonl?|npy|parquet|tar|tfrec\w*))?$").unwrap()
    });
    let is_shard = |file: &&File| {
        corpus.kind(&file.path) != FileKind::Whole
            || TAKEN_WHOLE.is_match(file_name(split_compression(&file.path).0))
    };
    corpus.files.par_iter().filter(is_shard).filter_map(Shard::of).collect()
}

/// Finds the shards of two writes in one folder: they have different totals, or one number under two hashes.
pub fn find_doubled(corpus: &Vetting, shards: &[Shard]) -> Option<Doubt> {
    let shards =
        shards.iter().copied().filter(|shard| shard.total.is_some() && !(corpus.is_decided)(shard.path));
    let (first, second) =
        grouped(shards, |it| (folder_of(it.path), it.prefix, it.suffix)).find_map(|set| {
            let name = |shard: Shard<'_>| split_compression(shard.path).0.to_vec();
            let mut pairs = set.windows(2).map(|pair| (pair[0], pair[1]));
            pairs.find(|&(a, b)| a.total != b.total || (a.number == b.number && name(a) != name(b)))
        })?;
    let problem = format!(
        "lies beside {}, which is of another set of shards, so samples may come twice",
        printable(file_name(second.path))
    );
    Some(Doubt::new(DoubtKind::Doubled, corpus.source.name(first.path), problem))
}

/// A gap is meant if the user has made it, by naming the files or by `--exclude`.
pub fn find_gap(corpus: &Vetting, shards: &[Shard]) -> Verdict {
    if !corpus.source.is_a_whole_folder() {
        return Ok(None);
    }
    let gap = gap_among(corpus, shards, &[]);
    if gap.is_none() || corpus.selection.exclude.is_empty() {
        return Ok(gap);
    }
    // The shard may have a name or a folder that cannot be foreseen, so only a second listing finds it.
    let excluded = Mutex::new(Vec::new());
    corpus.source.list(&Filter::search_of_everything(), &|file| {
        if corpus.exclude.matches(&file.path) {
            excluded.lock().unwrap().push(file);
        }
    })?;
    Ok(gap_among(corpus, shards, &excluded.into_inner().unwrap()))
}

fn gap_among(corpus: &Vetting, shards: &[Shard], excluded: &[File]) -> Option<Doubt> {
    let shards = shards.iter().copied().chain(excluded.iter().filter_map(Shard::of));
    let mut in_use = sets(shards).filter(|set| set.iter().any(|shard| corpus.file(shard.path).is_some()));
    in_use.find_map(|set| {
        let (first, present) = (set[0], BTreeSet::from_iter(set.iter().map(|shard| shard.number)));
        let is_missing =
            |number: &u32| !present.contains(number) && !corpus.exclude.matches(&first.sibling(*number));
        let gaps = possible_ranges(first, &present)
            .into_iter()
            .map(|range| Vec::from_iter(range.filter(is_missing)));
        let missing = gaps.min_by_key(Vec::len)?;
        let name = corpus.source.name(&first.sibling(*missing.first()?));
        let (found, all) = (present.len(), present.len() + missing.len());
        let problem = format!("is missing: only {found} of {all} numbered shards are there");
        Some(Doubt::new(DoubtKind::MissingShard, name, problem))
    })
}

/// One set may be spread over folders. If a number repeats, each folder has a set of its own.
fn sets<'a>(shards: impl Iterator<Item = Shard<'a>>) -> impl Iterator<Item = Vec<Shard<'a>>> {
    let pattern = |shard: &Shard<'a>| match shard.total {
        Some(_) => (shard.prefix, shard.total, 0, extension(shard.suffix)),
        None if shard.is_called_a_shard() => (shard.prefix, None, 0, shard.suffix),
        None => (shard.prefix, None, shard.digits, shard.suffix),
    };
    grouped(shards, pattern).flat_map(|alike| {
        let repeats = alike.windows(2).any(|pair| pair[0].number == pair[1].number);
        grouped(alike.into_iter(), move |shard| repeats.then(|| folder_of(shard.path)))
    })
}

/// The numbers that a whole set could have. There are none if its numbers need not be consecutive.
fn possible_ranges(first: Shard, present: &BTreeSet<u32>) -> Vec<RangeInclusive<u32>> {
    if let Some(total) = first.total {
        return vec![0..=total - 1, 1..=total];
    }
    let last = present.last().copied().unwrap_or_default();
    // Months, years and speakers' ids do not start so, or are sparse.
    let starts_a_count = matches!((first.number, first.digits), (0, 2..) | (1, 5..))
        || (first.number == 0 && first.is_called_a_shard());
    let is_a_counter = starts_a_count && (last - first.number) as usize <= 2 * present.len();
    // Spark and Hive number their tasks, and one with no rows writes no file.
    let may_skip = first.prefix.starts_with(b"part-") || folder_of(first.path).contains(&b'=');
    Vec::from_iter((is_a_counter && !may_skip).then_some(first.number..=last))
}

/// Each group is sorted by number.
fn grouped<'a, K: Ord>(
    shards: impl Iterator<Item = Shard<'a>>,
    key: impl Fn(&Shard<'a>) -> K,
) -> impl Iterator<Item = Vec<Shard<'a>>> {
    let mut groups = BTreeMap::<_, Vec<_>>::new();
    for shard in shards {
        groups.entry(key(&shard)).or_default().push(shard);
    }
    groups.into_values().map(|mut group| {
        group.sort_by_key(|shard| shard.number);
        group
    })
}
