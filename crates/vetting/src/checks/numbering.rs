//! Holds shards to the numbers in their names: `train-00001-of-00003.parquet`, or just `shard-000001.tar`.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::RangeInclusive,
    sync::{LazyLock, Mutex},
};

use rayon::prelude::*;
use regex::bytes::Regex;
use reshuffle_corpus::vet::{
    Doubt, DoubtKind, File, FileKind, Filter, Verdict, extension, file_name, folder_of, printable,
    split_compression, under,
};

use super::Vetting;

/// A larger number is an id or a date.
const MAX_NUMBER: u32 = 10_000_000;

/// Older versions of `datasets` add a hash of each shard's contents.
static WITH_TOTAL: LazyLock<Regex> = LazyLock::new(|| {
    Regex::new(
        r"(?s-u)^(?<prefix>.*?)(?<number>\d+)[-_ ]?(?i:of)[-_ ]?(?<total>\d+)(-[0-9a-f]{16})?(?<suffix>.*)$",
    )
    .unwrap()
});
static NUMBER: LazyLock<Regex> = LazyLock::new(|| Regex::new(r"(?-u)\d+").unwrap());
/// A folder that is a shard, as in `shard_3/` and `local-shard_3_of_10/`.
static SHARD_FOLDER: LazyLock<Regex> =
    LazyLock::new(|| Regex::new(r"(?i-u)(shard|chunk)[-_.]?\d+([-_]of[-_]\d+)?$").unwrap());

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
    /// `counter` says which of the numbers in a name with no total counts.
    fn of(path: &'a [u8], counter: usize) -> Option<Self> {
        let name = name_of(path);
        let parse = |digits: &[u8]| str::from_utf8(digits).ok()?.parse().ok().filter(|&it| it <= MAX_NUMBER);
        let (number, total, suffix) = match WITH_TOTAL.captures(name) {
            Some(parts) => (parts.name("number")?, parse(&parts["total"]), parts.name("suffix")?.start()),
            None => NUMBER.find_iter(name).nth(counter).map(|number| (number, None, number.end()))?,
        };
        let shard = Self {
            path,
            prefix: &name[..number.start()],
            number: parse(number.as_bytes())?,
            digits: number.len(),
            total,
            suffix: &name[suffix..],
        };
        shard.total.is_none_or(|total| shard.number <= total && total > 0).then_some(shard)
    }

    /// Whether its name says that the number counts shards. That of `train_4k` is a size.
    fn is_called_a_shard(self) -> bool {
        static WORD: LazyLock<Regex> =
            LazyLock::new(|| Regex::new(r"(?i-u)(shard|chunk|train|part|split|batch)s?[-_. ]?$").unwrap());
        WORD.is_match(self.prefix) && !self.has_a_unit()
    }

    fn has_a_unit(self) -> bool {
        self.suffix.first().is_some_and(u8::is_ascii_alphabetic)
    }

    /// All of its path but the numbers.
    fn stem(&self) -> [&'a [u8]; 3] {
        [folder_of(self.path), self.prefix, self.suffix]
    }

    fn is_padded(self) -> bool {
        self.digits > self.number.to_string().len()
    }

    /// Whether it is the name's only number, stands apart, and is too short for a year: unlike `21-01-08`, `FY15` and `1855`.
    fn is_a_plain_number(self) -> bool {
        self.number < 1000
            && !self.prefix.last().is_some_and(u8::is_ascii_alphabetic)
            && !self.prefix.iter().chain(self.suffix).any(u8::is_ascii_digit)
    }

    /// Whether its number is a year, a month or a day, of which any may have no data.
    fn is_a_date(self) -> bool {
        static DATE: LazyLock<Regex> = LazyLock::new(|| {
            Regex::new(r"(?-u)(^|\D)(19|20)\d\d([01]\d|([01]\d[0-3]\d)?([-_./TQW]+\d\d?){0,3})$").unwrap()
        });
        DATE.is_match(&self.path[..folder_of(self.path).len() + self.prefix.len() + self.digits])
    }

    /// The path of another shard of its set.
    fn sibling(self, number: u32) -> Vec<u8> {
        let (start, digits) = (folder_of(self.path).len() + self.prefix.len(), self.digits);
        [&self.path[..start], format!("{number:0digits$}").as_bytes(), &self.path[start + digits..]].concat()
    }
}

fn name_of(path: &[u8]) -> &[u8] {
    file_name(split_compression(path).0)
}

/// Of the numbers in names that are otherwise alike, the last that varies counts: `shard-8.utf8.jsonl`.
fn numbered<'a>(paths: impl Iterator<Item = &'a [u8]>) -> Vec<Shard<'a>> {
    let mut alike = BTreeMap::<_, Vec<_>>::new();
    for path in paths {
        alike.entry(Vec::from_iter(NUMBER.split(name_of(path)))).or_default().push(path);
    }
    let shards = alike.into_values().flat_map(|paths| {
        let numbers = |path| Vec::from_iter(NUMBER.find_iter(name_of(path)).map(|it| it.as_bytes()));
        let first = numbers(paths[0]);
        let varying = |path: &&'a [u8]| numbers(path).iter().zip(&first).rposition(|(a, b)| a != b);
        let counter = paths.iter().filter_map(varying).max().unwrap_or(first.len().saturating_sub(1));
        paths.into_iter().filter_map(move |path| Shard::of(path, counter))
    });
    shards.collect()
}

/// The folders that are shards, on the way to these files.
fn shard_folders<'a>(paths: impl Iterator<Item = &'a [u8]>) -> BTreeSet<&'a [u8]> {
    let folders = BTreeSet::from_iter(paths.map(folder_of));
    let above =
        |path: &'a [u8]| (0..path.len()).filter(move |&at| path[at] == b'/').map(move |at| &path[..at]);
    folders.into_iter().flat_map(above).filter(|folder| SHARD_FOLDER.is_match(folder)).collect()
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
    let files: Vec<_> = corpus.files.par_iter().filter(is_shard).map(|file| &file.path[..]).collect();
    let mut shards = numbered(files.iter().copied().chain(shard_folders(files.iter().copied())));
    let ratios = grouped(shards.iter().copied().filter(|it| it.total.is_some()), Shard::stem);
    let ratios = BTreeSet::from_iter(ratios.filter(|set| are_ratios(set)).flatten().map(|it| it.path));
    shards.retain(|shard| !ratios.contains(shard.path));
    shards
}

/// Whether names are like `best_1_of_10` and `best_1_of_20`: each has a total of its own, and none looks like a shard's.
fn are_ratios(set: &[Shard]) -> bool {
    set.len() > 1
        && BTreeSet::from_iter(set.iter().map(|shard| shard.total)).len() == set.len()
        && !set.iter().any(|shard| shard.number == 0 || shard.is_padded() || shard.is_called_a_shard())
}

/// Finds the shards of two writes in one folder: they have different totals, or one number under two hashes.
pub fn find_doubled(corpus: &Vetting, shards: &[Shard]) -> Option<Doubt> {
    let shards =
        shards.iter().copied().filter(|shard| shard.total.is_some() && !corpus.is_waived(shard.path));
    let sets = grouped(shards, |shard| (corpus.validation.matches(shard.path), shard.stem()));
    let has_a_new_one = |set: &Vec<Shard>| set.iter().any(|shard| !corpus.accepted.contains(shard.path));
    let (first, second) = sets.into_iter().filter(has_a_new_one).find_map(|set| {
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
    let excluded = || excluded.iter().map(|file| &file.path[..]).chain(corpus.exclude.spent());
    let paths = shards.iter().map(|shard| shard.path).chain(excluded()).chain(shard_folders(excluded()));
    let is_in_use = |shard: &Shard| {
        corpus.file(shard.path).is_some() || !under(corpus.files, &[shard.path, b"/"].concat()).is_empty()
    };
    let shards = numbered(BTreeSet::from_iter(paths).into_iter());
    let mut in_use = sets(shards.into_iter()).filter(|set| set.iter().any(is_in_use));
    in_use.find_map(|set| {
        let (first, present) = (set[0], BTreeSet::from_iter(set.iter().map(|shard| shard.number)));
        let last_accepted =
            set.iter().filter(|it| corpus.accepted.contains(it.path)).map(|it| it.number).max();
        let borders_on_a_new_shard = |number: u32| {
            let (below, above) = set.split_at(set.partition_point(|it| it.number < number));
            let neighbours = [below.iter().copied().rfind(is_in_use), above.iter().copied().find(is_in_use)];
            neighbours.iter().flatten().any(|it| !corpus.accepted.contains(it.path))
        };
        let is_missing = |number: &u32| {
            !present.contains(number)
                && !corpus.exclude.matches(&first.sibling(*number))
                && (Some(*number) > last_accepted || borders_on_a_new_shard(*number))
        };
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

/// Those of the `missing` shards whose numbers lie in a gap between two of the job's own. It has taken those without them.
pub fn accepted_gaps<'a>(corpus: &'a Vetting, missing: &'a BTreeSet<Vec<u8>>) -> BTreeSet<&'a [u8]> {
    let mut gaps = BTreeSet::new();
    if missing.is_empty() || corpus.accepted.is_empty() {
        return gaps;
    }
    let paths = corpus.files.iter().map(|file| &file.path).chain(missing).map(Vec::as_slice);
    for set in sets(numbered(paths).into_iter()) {
        let (absent, present): (Vec<Shard>, Vec<_>) = set.iter().partition(|it| missing.contains(it.path));
        let numbers = BTreeSet::from_iter(present.iter().map(|it| it.number));
        if present.first().is_none_or(|&first| possible_ranges(first, &numbers).is_empty()) {
            continue;
        }
        let is_the_jobs = |shard: Option<&Shard>| shard.is_some_and(|it| corpus.accepted.contains(it.path));
        let lies_between_two = |shard: &&Shard| {
            let (below, above) = present.split_at(present.partition_point(|it| it.number < shard.number));
            is_the_jobs(below.last()) && is_the_jobs(above.first())
        };
        gaps.extend(absent.iter().filter(lies_between_two).map(|it| it.path));
    }
    gaps
}

/// One set may be spread over folders. If a number repeats, each folder has a set of its own.
fn sets<'a>(shards: impl Iterator<Item = Shard<'a>>) -> impl Iterator<Item = Vec<Shard<'a>>> {
    let pattern = |shard: &Shard<'a>| match shard.total {
        Some(_) => (shard.prefix, shard.total, extension(shard.suffix)),
        // Without its ending, since `1.tgz` may lie between `0.tar` and `2.tar`.
        None => {
            (shard.prefix, None, shard.suffix.rsplitn(2, |&byte| byte == b'.').last().unwrap_or_default())
        }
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
    let neighbours = present.iter().filter(|&number| present.contains(&(number + 1))).count();
    // Ids and offsets are sparse.
    let is_dense = (last - first.number) as usize <= 2 * present.len();
    let is_mostly_there = ((last - first.number) as usize) < 2 * present.len() - 1;
    let starts_a_count = match first.number {
        0 => first.is_padded() || is_mostly_there,
        number => number == 1 && first.digits >= 5,
    };
    let is_a_run = first.number > 0 && first.is_a_plain_number() && 2 * neighbours + 1 >= present.len();
    let is_a_counter = match first.is_called_a_shard() {
        true => is_dense || neighbours > 0,
        false => is_dense && (starts_a_count || is_a_run),
    };
    // Spark and Hive number their tasks, and one with no rows writes no file.
    let is_a_task =
        (first.prefix.starts_with(b"part-") && first.digits >= 5) || folder_of(first.path).contains(&b'=');
    let may_skip = is_a_task || first.is_a_date() || first.has_a_unit();
    // Writers count from 0 or 1. A set that begins far beyond that is a chosen part of a larger one.
    let has_lost_its_start =
        first.is_called_a_shard() && first.is_padded() && first.number as usize <= present.len() / 2;
    let start = if has_lost_its_start { first.number.min(1) } else { first.number };
    Vec::from_iter((is_a_counter && !may_skip).then_some(start..=last))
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
