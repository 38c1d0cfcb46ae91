//! A master with a blank record has only guessed at its job: from the corpus as it is today, and from the default scheme.
//! If most of its workers remember another, whoever runs it may start it again for that one.

use std::collections::BTreeMap;

use reshuffle_plan::{JobId, JobSpec};
use reshuffle_wire::control::{JobState, Seal, Term};

use super::Master;

#[derive(Default)]
pub(super) struct OtherJob {
    by_member: BTreeMap<String, JobId>,
    /// The last one that had a majority, and how it is known in `by_member`.
    of_most: Option<(JobId, JobSpec)>,
}

impl Master {
    pub(super) fn note_job_of(&mut self, name: &str, state: Option<&JobState>, seal: Option<(Term, Seal)>) {
        if !self.record.is_blank() || !self.given_members.names().iter().any(|it| it == name) {
            return;
        }
        self.other_job.by_member.remove(name);
        if let Some(state) =
            state.filter(|it| it.spec.id() != self.job && self.sealer.accepts_state(it, seal))
        {
            let job = state.spec.id();
            self.other_job.by_member.insert(name.into(), job);
            if self.most_remember(job) {
                self.other_job.of_most = Some((job, state.spec.clone()));
            }
        }
    }

    fn most_remember(&self, job: JobId) -> bool {
        let count = self.other_job.by_member.values().filter(|it| **it == job).count();
        count * 2 > self.given_members.names().len()
    }

    /// The job that most of its members remember, if that is another, and its own has not begun.
    pub fn job_of_most_workers(&self) -> Option<&JobSpec> {
        let (job, spec) = self.other_job.of_most.as_ref()?;
        (self.record.is_blank() && self.most_remember(*job)).then_some(spec)
    }
}
