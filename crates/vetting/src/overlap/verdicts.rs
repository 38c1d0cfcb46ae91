//! What the user says of offered files that may or may not be new: `--as-new` and `--as-copy`.

use std::collections::{BTreeMap, BTreeSet};

use reshuffle_corpus::{
    CorpusError,
    vet::{ByPath, Filter, Source, printable},
};

use super::contents::Shared;

const NEW: &str = "--as-new";
const COPY: &str = "--as-copy";
const NAMES_SHOWN: usize = 5;
/// Of the rows that the job has just once, fewer than these in a whole addition may be chance.
const FEWEST_OLD_ROWS: u64 = 8;
/// So may one in so many of a file's rows.
const ROWS_A_CHANCE: u64 = 100;

/// The verdicts hold for one addition, and no later one inherits them.
#[derive(Clone, Debug, Default)]
pub struct Verdicts {
    pub new: BTreeSet<String>,
    pub copies: BTreeSet<String>,
}

/// Why a file cannot be added yet, the gravest first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Question {
    Dropped,
    PartlyDropped,
    Excluded,
    Equal,
    PartlyEqual,
}

/// How closely a flag names a file. If both do, the closer counts.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Naming {
    None,
    WithAllOthers,
    ByAGlob,
    ByItsPath,
}

struct Flag<'a> {
    paths: BTreeSet<&'a [u8]>,
    globs: Filter,
    wildcards: Filter,
}

/// What is to become of the files in question.
#[derive(Default)]
pub struct Ruling {
    pub copies: Vec<Vec<u8>>,
    /// Each with the number of its samples that the job has.
    pub taken_unasked: BTreeMap<Vec<u8>, u64>,
    open: BTreeMap<Question, Vec<Vec<u8>>>,
}

impl Verdicts {
    pub fn to_args(&self) -> impl Iterator<Item = String> {
        let flags = [(NEW, &self.new), (COPY, &self.copies)];
        flags.into_iter().flat_map(|(flag, globs)| globs.iter().map(move |it| format!("{flag}={it}")))
    }

    /// The inverse of [`Self::to_args`]. Other words are returned.
    pub fn take_from(args: &[String]) -> (Self, Vec<&String>) {
        let (mut verdicts, mut others) = (Self::default(), Vec::new());
        for word in args {
            match word.split_once('=') {
                Some((NEW, glob)) => _ = verdicts.new.insert(glob.into()),
                Some((COPY, glob)) => _ = verdicts.copies.insert(glob.into()),
                _ => others.push(word),
            }
        }
        (verdicts, others)
    }

    pub(crate) fn paths_of_new(&self) -> Result<BTreeSet<&[u8]>, CorpusError> {
        Ok(Flag::new(NEW, &self.new)?.paths)
    }

    /// No flag leaves out bytes that the job lacks, and only a file's own path brings dropped ones back.
    pub(crate) fn rule(
        &self,
        files: &ByPath,
        shared: &BTreeMap<&[u8], Shared>,
        is_excluded: impl Fn(&[u8]) -> bool,
    ) -> Result<Ruling, CorpusError> {
        let (new, copies) = (Flag::new(NEW, &self.new)?, Flag::new(COPY, &self.copies)?);
        let mut ruling = Ruling::default();
        let partly_equal = shared.iter().filter(|(path, it)| it.samples < files[**path].samples.count);
        let all_unique: u64 = partly_equal.map(|(_, it)| it.unique).sum();
        for (path, file) in files {
            let Shared { samples, suspected, dropped, is_no_chance, in_namesakes, unique } =
                shared.get(&path[..]).copied().unwrap_or_default();
            let has_nothing_new = samples == file.samples.count;
            let question = match (suspected, dropped, has_nothing_new) {
                (_, 0, _) if !file.samples.is_empty() && is_excluded(path) => Question::Excluded,
                (0, ..) => continue,
                (_, 0, true) => Question::Equal,
                (_, 0, false) => Question::PartlyEqual,
                (.., true) => Question::Dropped,
                (.., false) => Question::PartlyDropped,
            };
            // Nearly every shard of text has a row that is equal by chance, and labels repeat. So does the name of a
            // clip's `label.txt`, but not that of an original.
            let is_usual = match question {
                Question::PartlyEqual => {
                    !is_no_chance
                        && in_namesakes == 0
                        && (all_unique < FEWEST_OLD_ROWS || unique * ROWS_A_CHANCE <= file.samples.count)
                }
                Question::Equal => samples == 1 && unique == 0 && in_namesakes != 1,
                _ => false,
            };
            let (as_new, as_copy) = (new.naming(path), copies.naming(path));
            if as_copy > as_new && has_nothing_new {
                ruling.copies.push(path.clone());
            } else if is_usual && (as_copy == Naming::None || !has_nothing_new) {
                ruling.taken_unasked.extend(
                    (as_new == Naming::None).then(|| (path.clone(), suspected.min(file.samples.count))),
                );
            } else if as_new <= as_copy || dropped > 0 && as_new < Naming::ByItsPath {
                ruling.open.entry(question).or_default().push(path.clone());
            }
        }
        Ok(ruling)
    }
}

impl Ruling {
    /// Names the files of the gravest kind, if any are left in question.
    pub fn refuse_the_unsettled(&mut self, source: &dyn Source) -> Result<(), CorpusError> {
        let Some((question, mut paths)) = self.open.pop_first() else { return Ok(()) };
        let (problem, remedy) = match question {
            Question::Dropped => (
                "has bytes that the job has dropped, and nothing new",
                "leave such files out with --as-copy GLOB, or, to train on dropped bytes again, give each its own \
                 --as-new PATH",
            ),
            Question::PartlyDropped => (
                "seems to have samples that the job has dropped, and may have new ones",
                "leave such files out with --exclude GLOB and put the new samples in files of their own, or, to train \
                 on dropped samples again, give each its own --as-new PATH",
            ),
            Question::Excluded => (
                "is excluded from the job's source that holds it",
                "leave such files out with --exclude GLOB, or take them with --as-new GLOB",
            ),
            Question::Equal => (
                "has only bytes that the job has already",
                "leave out those that are copies with --as-copy GLOB, and take those that are alike by chance, as \
                 labels are, with --as-new GLOB",
            ),
            Question::PartlyEqual => (
                "seems to have samples that the job has already, and may have new ones",
                "leave such files out with --exclude GLOB and put the new samples in files of their own, or take them \
                 whole with --as-new GLOB if those samples are meant to come twice",
            ),
        };
        paths.sort_unstable();
        let shown = paths.iter().step_by(paths.len().div_ceil(NAMES_SHOWN)).map(|it| printable(it));
        let problem = format!(
            "{problem}, so nothing was added (files like it: {}, such as {})",
            paths.len(),
            Vec::from_iter(shown).join(", ")
        );
        Err(CorpusError::unusable(source.name(&paths[0]), problem, remedy))
    }
}

impl<'a> Flag<'a> {
    fn new(name: &str, values: &'a BTreeSet<String>) -> Result<Self, CorpusError> {
        let (wildcards, globs) =
            values.iter().cloned().partition(|it| it.chars().all(|it| "*/".contains(it)));
        Ok(Self {
            paths: values
                .iter()
                .map(|it| it.trim_start_matches("./").trim_start_matches('/').as_bytes())
                .collect(),
            globs: Filter::new(name, &globs)?,
            wildcards: Filter::new(name, &wildcards)?,
        })
    }

    fn naming(&self, path: &[u8]) -> Naming {
        match () {
            () if self.paths.contains(path) => Naming::ByItsPath,
            () if self.globs.matches(path) => Naming::ByAGlob,
            () if self.wildcards.matches(path) => Naming::WithAllOthers,
            () => Naming::None,
        }
    }
}
