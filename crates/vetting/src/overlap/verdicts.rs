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
    /// Each file with how many of its samples the job seems to have, and how many it has in all.
    open: BTreeMap<Question, Vec<(Vec<u8>, u64, u64)>>,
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
        for (path, file) in files {
            let Shared { samples, suspected, dropped } = shared.get(&path[..]).copied().unwrap_or_default();
            let has_nothing_new = samples == file.samples.count;
            let question = match (suspected, dropped, has_nothing_new) {
                (_, 0, _) if !file.samples.is_empty() && is_excluded(path) => Question::Excluded,
                (0, ..) => continue,
                (_, 0, true) => Question::Equal,
                (_, 0, false) => Question::PartlyEqual,
                (.., true) => Question::Dropped,
                (.., false) => Question::PartlyDropped,
            };
            let (as_new, as_copy) = (new.naming(path), copies.naming(path));
            if as_copy > as_new && has_nothing_new {
                ruling.copies.push(path.clone());
            } else if as_new <= as_copy || dropped > 0 && as_new < Naming::ByItsPath {
                ruling.open.entry(question).or_default().push((
                    path.clone(),
                    suspected.min(file.samples.count),
                    file.samples.count,
                ));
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
                "is excluded from the job's source that holds it, or lies in a copy of one that would not train on it",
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
                 whole with --as-new GLOB if those samples are alike by chance, or meant to come twice",
            ),
        };
        // The likeliest copies come first, so that chance in the others does not hide them.
        paths.sort_unstable_by(|a, b| {
            (u128::from(b.1) * u128::from(a.2)).cmp(&(u128::from(a.1) * u128::from(b.2))).then(a.cmp(b))
        });
        let shown = paths.iter().step_by(paths.len().div_ceil(NAMES_SHOWN)).map(|it| printable(&it.0));
        let (first, equal, all) = &paths[0];
        let share = if (1..*all).contains(equal) {
            format!("{equal} of its {all} samples, and no file has a larger share; ")
        } else {
            String::new()
        };
        let problem = format!(
            "{problem}, so nothing was added ({share}files like it: {}, such as {})",
            paths.len(),
            Vec::from_iter(shown).join(", ")
        );
        Err(CorpusError::unusable(source.name(first), problem, remedy))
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
