//! Which job a launch is, of all those that the machines' folders hold. [`Request::judge`] gives the verdict on each.

use std::{
    env,
    path::{Path, PathBuf},
};

use anyhow::{Result, bail, ensure};
use reshuffle_corpus::Location;
use reshuffle_master::identity::{GivesUp, Request, Verdict};
use reshuffle_plan::{JobSpec, grid::GridKey};
use reshuffle_program::corpus::CorpusSpec;
use reshuffle_wire::{
    record::{Decisions, JobKey},
    status::CorpusPaths,
};

use super::{
    LaunchFlags,
    rendezvous::protocol::{EarlierJob, Job, Origin, Recipe},
};

impl EarlierJob {
    /// The job of a record in etcd, which counts for so many machines.
    pub fn of(record: &Decisions, machines: usize) -> Self {
        // Without a name, its seed alone would pass it off as this line's.
        let origin = record.name.as_ref().map(|name| Origin::of(Some(name), &JobKey::of(&record.spec)));
        Self::new(Job::of(&record.spec), origin, Some(Recipe::counting(&record.spec)), machines)
    }
}

/// The votes of a job whose changes etcd or the change files have. It outnumbers what only a few of the `machines` hold,
/// which may be a trial, and ties with any other job, so that the user must choose.
pub fn votes_for_confirmed_changes(held: &[EarlierJob], machines: usize) -> usize {
    held.iter().map(|it| it.machines).fold(machines.div_ceil(2), usize::max)
}

/// The form in which [`Origin`] has a corpus.
pub fn corpus_of(paths: &CorpusPaths) -> String {
    format!("{} {}", paths.location, paths.selection)
}

/// The location with no link followed, not even on the way to the shell's working directory.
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

impl LaunchFlags {
    pub(crate) fn request(&self) -> Request {
        let gives_up = if self.new_job { GivesUp::Anything } else { GivesUp::OtherLine };
        let (mut request, corpus) = (self.job.request(self.job_name.name(), gives_up), self.corpus());
        let text = |corpus: &CorpusSpec| Some(corpus_of(&corpus.to_record(Path::new(""))));
        request.origin.corpus = text(&corpus);
        request.origin.typed = text(&CorpusSpec { location: unresolved(&self.location()), ..corpus });
        request
    }

    pub(crate) fn corpus(&self) -> CorpusSpec {
        self.selection.of(&self.location())
    }
}

/// Fails if most machines hold a job of this name that has other settings, unless the user gives that up. Only a job's record
/// has the text of its mixes, so the error names the first if `recorded` is that job.
pub fn check_settings(
    request: &Request,
    earlier_jobs: &[EarlierJob],
    recorded: Option<&JobSpec>,
) -> Result<()> {
    let differs = |it: &EarlierJob| !request.shuffles_as(it.evidence());
    let named = earlier_jobs
        .iter()
        .filter(|it| request.gives_up != GivesUp::Anything && request.names(it.evidence()));
    let other = named.max_by_key(|it| (it.machines, differs(it))).filter(|it| differs(it));
    if let Some(EarlierJob {
        job, origin: Some(Origin { name: Some(name), seed, spare, grid, .. }), ..
    }) = other
    {
        let first_mix = recorded.filter(|spec| spec.id() == job.id).and_then(|spec| {
            Some(format!(
                " (--epoch-samples {} --mix {})",
                spec.epoch_samples(),
                spec.schedule()?.mixes()[0].0
            ))
        });
        bail!(
            "the job {name} began with --seed {seed} --spare {spare} --scheme {}{}{}; give those, or another --job, or \
             --new-job to delete it and begin anew",
            job.scheme,
            GridKey::as_last_flags(*grid),
            first_mix.unwrap_or_default()
        );
    }
    Ok(())
}

/// The job that most machines hold of those that this line does not give up, or else the `new` one. Fails where only
/// the user can know. A job that `is_pinned` by `--manifest` has its changes and takedowns there.
pub fn identify(
    request: &Request,
    is_pinned: bool,
    new: Job,
    verdict_on: impl Fn(&EarlierJob) -> Verdict,
    earlier_jobs: &[EarlierJob],
    machines: usize,
) -> Result<Job> {
    check_settings(request, earlier_jobs, None)?;
    let mut meant = Vec::from_iter(earlier_jobs.iter().filter(|it| verdict_on(it) != Verdict::Another));
    let most = meant.iter().map(|earlier| earlier.machines).max();
    meant.retain(|earlier| Some(earlier.machines) == most);
    if meant.iter().any(|earlier| verdict_on(earlier) != Verdict::Same) {
        let remedy = if is_pinned {
            reshuffle_program::kept_changes::TO_FIND_THE_MANIFEST
        } else {
            "give as --manifest the file `manifest` from the job's folder on a machine that ran its master"
        };
        ensure!(
            request.gives_up != GivesUp::Anything,
            "the job has added or dropped samples, and without its manifest nothing shows whether this line still \
             gives it; {remedy}, or begin anew under another --job"
        );
        bail!(
            "the corpus no longer gives the samples that the job in --dir began with; undo what has changed, or \
             {remedy}, or give --new-job to delete that job and train on what is there. A new job has only the takedowns \
             beside its own --manifest, so index the corpus at the place that has them; {}",
            reshuffle_program::indexing::IF_BEGUN_EARLIER
        );
    }
    meant.dedup_by_key(|earlier| earlier.job);
    let (one, other) = match meant[..] {
        [] => return Ok(new),
        [only] if request.names(only.evidence()) => return Ok(only.job),
        // A few machines may hold no more than a trial with other flags, and the rest be new.
        [only] if only.job == new || only.machines >= machines.div_ceil(2) => return Ok(only.job),
        [only] => (only.job.scheme, new.scheme),
        [one, other, ..] => (one.job.scheme, other.job.scheme),
    };
    bail!(
        "the machines' folders leave open whether this job's scheme is {one} or {other}, which shuffle differently; \
         give the --scheme that it began with"
    )
}

#[cfg(test)]
mod tests {
    use reshuffle_master::identity::{Insisted, Samples};
    use reshuffle_plan::{
        JobId,
        SchemeKind::{self, Lookahead, Ring},
    };

    use super::*;

    fn job(version: u8, scheme: SchemeKind) -> Job {
        Job { id: JobId([version * 10 + scheme as u8; 16]), scheme }
    }

    /// Spells the corpus as a real line does, so that its place can be compared.
    fn origin(place: Option<&str>) -> Origin {
        let corpus = place.map(|place| format!("{place} --format auto"));
        Origin { typed: corpus.clone(), corpus, ..Origin::default() }
    }

    /// On version 1 of the corpus `c`, with four machines, and lookahead by default.
    fn identify(new_job: bool, held: &[(Job, Option<&str>, usize)]) -> Result<Job, String> {
        let earlier = |&(job, corpus, machines)| EarlierJob::new(job, Some(origin(corpus)), None, machines);
        let gives_up = if new_job { GivesUp::Anything } else { GivesUp::OtherLine };
        let request =
            Request { origin: origin(Some("c")), scheme: None, insists_on: Insisted::ALL, gives_up };
        let verdict_on = |it: &EarlierJob| {
            let samples = if it.job == job(1, it.job.scheme) { Samples::Same } else { Samples::Unexplained };
            request.judge(it.evidence(), samples)
        };
        let held = Vec::from_iter(held.iter().map(earlier));
        super::identify(&request, false, job(1, Lookahead), verdict_on, &held, 4).map_err(|it| it.to_string())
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
