//! Which job a launch is, given what the user typed and what the machines' folders hold.
//!
//! [`Request::judge`] says what a line makes of a stored job. Only something that the user typed gives a job up:
//! never a clock, a count of machines, or a failure to find out.

use std::{
    env,
    path::{Path, PathBuf},
};

use anyhow::{Result, bail, ensure};
use reshuffle_corpus::Location;
use reshuffle_plan::{SchemeKind, grid::GridKey};
use reshuffle_program::corpus::CorpusSpec;
use reshuffle_wire::{record::Decisions, status::CorpusPaths};

use super::{
    LaunchFlags,
    rendezvous::protocol::{EarlierJob, Job, Origin, Recipe},
};

/// What the user has asked for.
pub struct Request {
    pub origin: Origin,
    pub scheme: Option<SchemeKind>,
    /// The scheme of a job that this line begins.
    pub new_scheme: SchemeKind,
    /// `--new-job`
    pub accepts_changes: bool,
    /// Beside `--manifest`.
    keeps_changes: bool,
}

/// What a line is to a stored job.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Verdict {
    /// It gives that very job, under the job's scheme if it names none.
    Same,
    /// It asks for another job, and gives this one up.
    Another,
    /// It does not give that job, but may mean it. Nothing of the job may be deleted or stopped.
    Unknown,
}

/// What a machine knows of a stored job's samples, compared with those that its line selects.
#[derive(Clone, Copy, PartialEq)]
pub enum Samples {
    Same,
    /// The job's manifest shows that the flags select others.
    Other,
    /// They differ, or could not be compared. The files may have changed.
    Unexplained,
    /// The job has added or dropped samples, which may explain the difference, and nobody has checked that.
    Unchecked,
}

impl EarlierJob {
    /// The job of a record in etcd, which counts for so many machines.
    pub fn of(record: &Decisions, machines: usize) -> Self {
        // Without a name, its seed alone would pass it off as this line's.
        let origin = record.name.is_some().then(|| Origin::of(record));
        Self {
            job: Job::of(&record.spec),
            origin,
            recipe: Some(Recipe::counting(&record.spec)),
            machines,
            is_given_up: false,
        }
    }
}

/// The votes of a job whose changes etcd or the change files have. It outnumbers what only a few of the `machines` hold,
/// which may be a trial, and ties with any other job, so that the user must choose.
pub fn votes_for_confirmed_changes(held: &[EarlierJob], machines: usize) -> usize {
    held.iter().map(|it| it.machines).fold(machines.div_ceil(2), usize::max)
}

impl Origin {
    pub fn of(Decisions { name, spec, .. }: &Decisions) -> Self {
        let grid = spec.grid.as_ref().map(|grid| grid.key());
        Self { name: name.clone(), seed: spec.seed, spare: spec.spare, grid, corpus: None, typed: None }
    }

    pub fn corpus_of(paths: &CorpusPaths) -> String {
        format!("{} {}", paths.location, paths.selection)
    }

    /// Whether the corpus is in the same place, or was typed alike, whatever the flags select there.
    pub fn has_the_place_of(&self, ours: &Self) -> bool {
        self.corpus.is_none() || self.place() == ours.place() || self.typed_place() == ours.typed_place()
    }

    pub fn place(&self) -> Option<&str> {
        Some(self.corpus.as_ref()?.split_once(" --format ")?.0)
    }

    pub fn typed_place(&self) -> Option<&str> {
        Some(self.typed.as_ref()?.split_once(" --format ")?.0)
    }
}

/// As [`Origin::corpus_of`], but with no link followed, not even on the way to the shell's working directory.
fn as_typed(corpus: CorpusSpec, location: &Location) -> String {
    Origin::corpus_of(&CorpusSpec { location: unresolved(location), ..corpus }.to_record(Path::new("")))
}

fn unresolved(location: &Location) -> Location {
    match location {
        Location::Folder(path) => {
            let here = env::current_dir().unwrap_or_default();
            let shells = env::var_os("PWD")
                .map(PathBuf::from)
                .filter(|it| it.canonicalize().is_ok_and(|it| it == here));
            Location::Folder(shells.unwrap_or(here).join(path).components().collect())
        }
        Location::Mixture(sources) => Location::Mixture(sources.relocated(unresolved)),
        other => other.clone(),
    }
}

impl Request {
    pub fn of(args: &LaunchFlags) -> Self {
        let (job, corpus) = (&args.job, args.selection.of(&args.location()));
        let origin = Origin {
            name: args.job_name.name().cloned(),
            seed: job.seed,
            spare: job.spare,
            grid: job.grid.key(),
            corpus: Some(Origin::corpus_of(&corpus.to_record(Path::new("")))),
            typed: Some(as_typed(corpus, &args.location())),
        };
        Self {
            origin,
            scheme: job.scheme,
            new_scheme: job.scheme(),
            accepts_changes: args.new_job,
            keeps_changes: args.manifest.is_some() && job.grid.key().is_some(),
        }
    }

    /// Orders jobs by how likely it is that this line began them. Absent, and so least, if it cannot have.
    pub fn likeness(&self, job: Job, origin: Option<&Origin>) -> Option<[bool; 3]> {
        let (ours, theirs) = (&self.origin, origin.filter(|_| self.is_for(job, origin))?);
        Some([theirs.typed == ours.typed, theirs.corpus == ours.corpus, job.scheme == self.new_scheme])
    }

    /// Whether that job has this line's `--job`.
    pub fn names(&self, origin: Option<&Origin>) -> bool {
        self.origin.name.is_some() && origin.is_some_and(|theirs| theirs.name == self.origin.name)
    }

    /// Whether this line has that job's settings, but for the corpus.
    pub fn shuffles_as(&self, job: Job, theirs: &Origin) -> bool {
        (theirs.seed, theirs.spare, theirs.grid) == (self.origin.seed, self.origin.spare, self.origin.grid)
            && self.scheme.is_none_or(|scheme| scheme == job.scheme)
    }

    /// Whether this line names that job, or may be the one that began it.
    pub fn is_for(&self, job: Job, origin: Option<&Origin>) -> bool {
        let ours = &self.origin;
        let is_ours = |theirs @ Origin { corpus, typed, .. }: &Origin| {
            // Where nothing says what was typed, a link on our path may have led anywhere.
            let may_be_typed_alike =
                typed.as_ref().map_or(ours.typed != ours.corpus, |_| *typed == ours.typed);
            self.shuffles_as(job, theirs)
                && (corpus.is_none() || *corpus == ours.corpus || may_be_typed_alike)
        };
        self.names(origin) || origin.is_some_and(is_ours)
    }

    /// Fails if most machines hold a job of this name that has other settings, unless the user gives that up.
    pub fn check_settings(&self, earlier_jobs: &[EarlierJob]) -> Result<()> {
        let named = earlier_jobs.iter().filter(|it| !self.accepts_changes && self.names(it.origin.as_ref()));
        let with_origins = named.filter_map(|it| Some((it, it.origin.as_ref()?)));
        match with_origins.max_by_key(|(it, origin)| (it.machines, !self.shuffles_as(it.job, origin))) {
            Some((earlier, origin @ Origin { name: Some(name), seed, spare, .. }))
                if !self.shuffles_as(earlier.job, origin) =>
            {
                bail!(
                    "the job {name} began with --seed {seed} --spare {spare} --scheme {}{}; give those, or another \
                     --job, or --new-job to delete it and begin anew",
                    earlier.job.scheme,
                    GridKey::as_last_flags(origin.grid)
                )
            }
            _ => Ok(()),
        }
    }

    /// Whether this line names that job, or has its settings and its corpus's place, whatever it selects there.
    pub fn resembles(&self, EarlierJob { job, origin, .. }: &EarlierJob) -> bool {
        self.is_for(*job, origin.as_ref())
            || origin
                .as_ref()
                .is_some_and(|it| self.shuffles_as(*job, it) && it.has_the_place_of(&self.origin))
    }

    pub fn judge(&self, stored: &EarlierJob, samples: Samples) -> Verdict {
        let origin = stored.origin.as_ref();
        let shuffles_alike = origin.is_none_or(|it| self.shuffles_as(stored.job, it));
        let is_in_its_place = origin.is_some_and(|it| it.has_the_place_of(&self.origin));
        match samples {
            Samples::Same if shuffles_alike => Verdict::Same,
            Samples::Unchecked if shuffles_alike && (is_in_its_place || self.names(origin)) => {
                Verdict::Unknown
            }
            _ if self.accepts_changes || !self.resembles(stored) => Verdict::Another,
            Samples::Other if !self.is_for(stored.job, origin) => Verdict::Another,
            _ => Verdict::Unknown,
        }
    }

    /// The job that most machines hold of those that this line does not give up, or else the `new` one. Fails where
    /// only the user can know.
    pub fn identify(
        &self,
        new: Job,
        verdict_on: impl Fn(&EarlierJob) -> Verdict,
        earlier_jobs: &[EarlierJob],
        machines: usize,
    ) -> Result<Job> {
        self.check_settings(earlier_jobs)?;
        let mut meant = Vec::from_iter(earlier_jobs.iter().filter(|it| verdict_on(it) != Verdict::Another));
        let most = meant.iter().map(|earlier| earlier.machines).max();
        meant.retain(|earlier| Some(earlier.machines) == most);
        if meant.iter().any(|earlier| verdict_on(earlier) == Verdict::Unknown) {
            let remedy = if self.keeps_changes {
                reshuffle_program::kept_changes::TO_FIND_THE_MANIFEST
            } else {
                "give as --manifest the file `manifest` from the job's folder on a machine that ran its master"
            };
            ensure!(
                !self.accepts_changes,
                "the job has added or dropped samples, and without its manifest nothing shows whether this line still \
                 gives it; {remedy}, or begin anew under another --job"
            );
            bail!(
                "the corpus no longer gives the samples that the job in --dir began with; undo what has changed, or \
                 {remedy}, or give --new-job to delete that job and train on what is there; {}",
                reshuffle_program::indexing::IF_BEGUN_EARLIER
            );
        }
        meant.dedup_by_key(|earlier| earlier.job);
        let (one, other) = match meant[..] {
            [] => return Ok(new),
            [only] if self.names(only.origin.as_ref()) => return Ok(only.job),
            // A few machines may hold no more than a trial with other flags, and the rest be new.
            [only] if only.job == new || only.machines >= machines.div_ceil(2) => return Ok(only.job),
            [only] => (only.job.scheme, new.scheme),
            [one, other, ..] => (one.job.scheme, other.job.scheme),
        };
        bail!(
            "the machines' folders leave open whether this job's scheme is {one} or {other}, which shuffle \
             differently; give the --scheme that it began with"
        )
    }
}

#[cfg(test)]
mod tests {
    use reshuffle_plan::{
        JobId,
        SchemeKind::{Lookahead, Ring},
    };

    use super::*;

    fn job(version: u8, scheme: SchemeKind) -> Job {
        Job { id: JobId([version * 10 + scheme as u8; 16]), scheme }
    }

    fn origin(corpus: Option<&str>) -> Origin {
        Origin {
            name: None,
            seed: 0,
            spare: 2.0,
            grid: None,
            corpus: corpus.map(Into::into),
            typed: corpus.map(Into::into),
        }
    }

    /// On version 1 of the corpus `c`, with four machines, and lookahead by default.
    fn identify(accepts_changes: bool, held: &[(Job, Option<&str>, usize)]) -> Result<Job, String> {
        let earlier = |&(job, corpus, machines)| EarlierJob {
            job,
            origin: Some(placed(origin(corpus))),
            recipe: None,
            machines,
            is_given_up: false,
        };
        let request = Request {
            origin: placed(origin(Some("c"))),
            scheme: None,
            new_scheme: Lookahead,
            accepts_changes,
            keeps_changes: false,
        };
        let verdict_on = |it: &EarlierJob| {
            request
                .judge(it, if it.job == job(1, it.job.scheme) { Samples::Same } else { Samples::Unexplained })
        };
        request
            .identify(job(1, Lookahead), verdict_on, &Vec::from_iter(held.iter().map(earlier)), 4)
            .map_err(|it| it.to_string())
    }

    /// Spells the corpus as a real line does, so that its place can be compared.
    fn placed(origin: Origin) -> Origin {
        let corpus = origin.corpus.as_ref().map(|place| format!("{place} --format auto"));
        Origin { typed: corpus.clone(), corpus, ..origin }
    }

    #[test]
    fn most_machines_decide_the_scheme_and_a_tie_or_a_lone_trial_is_refused() {
        let (ring, lookahead, c) = (job(1, Ring), job(1, Lookahead), Some("c"));
        assert_eq!(identify(false, &[(ring, c, 1), (lookahead, c, 2)]), Ok(lookahead));
        assert_eq!(identify(false, &[(ring, c, 2), (lookahead, c, 1)]), Ok(ring));
        assert_eq!(identify(false, &[(lookahead, c, 1)]), Ok(lookahead));
        assert!(identify(false, &[(ring, c, 2), (lookahead, c, 2)]).unwrap_err().contains("--scheme"));
        assert!(identify(false, &[(ring, c, 1)]).unwrap_err().contains("--scheme"));
    }

    #[test]
    fn a_job_on_the_corpus_as_it_was_gives_way_only_to_the_user_or_to_more_machines() {
        let (old, new, c) = (job(0, Lookahead), job(1, Lookahead), Some("c"));
        for corpus in [c, None] {
            assert!(identify(false, &[(old, corpus, 1)]).unwrap_err().contains("--new-job"));
            assert_eq!(identify(true, &[(old, corpus, 4)]), Ok(new));
        }
        assert!(identify(false, &[(old, c, 3), (new, c, 1)]).is_err());
        assert_eq!(identify(false, &[(old, c, 1), (new, c, 3)]), Ok(new));
        assert_eq!(identify(false, &[(old, Some("another"), 4)]), Ok(new));
    }
}
