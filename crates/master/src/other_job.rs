//! A master with a blank record has only guessed at its job: from the corpus as it is today, and from the default scheme.
//! What most of the workers remember shows whether that job has begun, or another. One folder may be left from any job.

use std::collections::BTreeMap;

use reshuffle_plan::{JobId, JobSpec, Membership};
use reshuffle_wire::control::{JobState, Seal, Term};

use super::Master;

#[derive(Default)]
pub(super) struct RememberedJobs {
    /// Of workers that have had a master, as of their last hello, and whether each has had a vote since it started.
    by_member: BTreeMap<String, (JobId, bool)>,
    /// The last other job that most of its members remembered.
    other: Option<(JobSpec, Membership)>,
}

impl RememberedJobs {
    fn most_remember<'a>(&self, job: JobId, names: impl ExactSizeIterator<Item = &'a String>) -> bool {
        self.holds_for_most(names, |(theirs, _)| theirs == job)
    }

    fn holds_for_most<'a>(
        &self,
        names: impl ExactSizeIterator<Item = &'a String>,
        test: impl Fn((JobId, bool)) -> bool,
    ) -> bool {
        names.len() < 2 * names.filter(|name| self.by_member.get(*name).is_some_and(|it| test(*it))).count()
    }
}

impl Master {
    pub(super) fn note_job_of(
        &mut self,
        name: &str,
        state: Option<&JobState>,
        seal: Option<(Term, Seal)>,
        is_in_use: bool,
    ) {
        if !self.record.is_blank() && self.objection_to_founding.is_none() {
            return;
        }
        self.remembered_jobs.by_member.remove(name);
        let Some(state) =
            state.filter(|it| self.fits_given_members(it) && self.sealer.accepts_state(it, seal))
        else {
            return;
        };
        let (job, members, jobs) = (state.spec.id(), &state.roster.members, &mut self.remembered_jobs);
        if members.names().iter().any(|member| member == name) {
            jobs.by_member.insert(name.into(), (job, is_in_use));
        }
        if job != self.job && jobs.most_remember(job, members.names().iter()) {
            jobs.other = Some((state.spec.clone(), members.clone()));
        }
    }

    /// Why it may not lead, unless most of its members, or of those that vote, remember the job.
    pub(super) fn objection_to_founding(&self) -> Option<&String> {
        let (jobs, members) = (&self.remembered_jobs, self.record.state.roster.members.names());
        let has_begun = || {
            jobs.most_remember(self.job, members.iter())
                || jobs.most_remember(self.job, self.electorate.voters().iter())
        };
        self.objection_to_founding.as_ref().filter(|_| !has_begun())
    }

    /// Whether an objection that it was started with is over.
    pub fn has_dropped_its_objection(&self) -> bool {
        self.objection_to_founding.is_none()
    }

    /// The job that most of the workers remember, if that is another, and its own has not begun.
    /// With whether most have run throughout.
    pub fn job_of_most_workers(&self) -> Option<(&JobSpec, bool)> {
        let (spec, members) = self.remembered_jobs.other.as_ref()?;
        let (jobs, job, names) = (&self.remembered_jobs, spec.id(), members.names().iter());
        (self.record.is_blank() && jobs.most_remember(job, names.clone()))
            .then(|| (spec, jobs.holds_for_most(names, |it| it == (job, true))))
    }
}
