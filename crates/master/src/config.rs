//! What a master is started with, and which jobs that rules out.

use std::{sync::Arc, time::Duration};

use reshuffle_node::Exit;
use reshuffle_plan::{
    JobSpec, Membership,
    grid::{GridKey, OrderKey, Schedule},
};
use reshuffle_wire::{
    control::{LaunchId, LinkSettings, MasterId, RunId},
    frame::Incarnation,
    record::{JobKey, JobName, RecordLabel},
    status::CorpusPaths,
};

use crate::{
    Saved, Sealer,
    identity::{Difference, Request, Samples, Verdict},
};

/// The link's settings for a job, which the master may come to know only later.
pub type LinkFor = Arc<dyn Fn(&JobSpec) -> LinkSettings + Send + Sync>;

#[derive(Clone)]
pub struct MasterConfig {
    /// The incarnation of the process.
    pub incarnation: Incarnation,
    /// Random, and new for each [`Master`](crate::Master).
    pub id: MasterId,
    /// Likewise. It is used if this master founds the job.
    pub fresh_run: RunId,
    pub job: Option<JobName>,
    pub expected: Expected,
    /// The first membership. A job that has a record ignores it.
    pub members: Membership,
    /// The launch that this master is started for, if any. Then `members` replace those of any earlier one.
    pub launch: Option<LaunchId>,
    pub link: LinkFor,
    pub corpus: CorpusPaths,
    /// Absent if the master evicts nobody.
    pub evict_after: Option<Duration>,
    pub sealer: Sealer,
}

impl MasterConfig {
    /// Fails if a ledger holds another job, or a later launch.
    pub fn check(&self, saved: &Saved) -> Result<(), Exit> {
        if let Some(how) = saved.holder.record().and_then(|it| self.contradiction(&RecordLabel::of(it))) {
            return Err(Exit::Fatal(format!(
                "the job record belongs to another job ({how}); give the same settings, or a new --dir"
            )));
        }
        if self.launch.is_some_and(|own| own < saved.holder.promised().launch) {
            let line =
                "a later launch has taken the job over; if there has been none, set this machine's clock";
            return Err(Exit::Fatal(line.into()));
        }
        Ok(())
    }

    /// How a record differs from what the flags insist on, if it does.
    pub(crate) fn contradiction(&self, label: &RecordLabel) -> Option<String> {
        self.expected.contradiction(self.job.as_ref(), label.name.as_ref(), &label.job)
    }
}

/// The settings that a master's flags insist on. It takes the others from the record.
#[derive(Clone, Debug, Default)]
pub struct Expected {
    /// The jobs with this name, as they are kept beside `--manifest`. A record that lacks their changes is out of date.
    pub changed: Vec<JobSpec>,
    /// The line, whose name is [`MasterConfig::job`].
    pub request: Request,
    /// No record contradicts this. It makes a second job of one whose workers have all been started anew.
    pub order_seed: Option<u64>,
    /// Likewise.
    pub epoch_offset: Option<u64>,
    /// Likewise, but for its first mix, and the job stays the same.
    pub schedule: Option<Schedule>,
    /// The manifest's digest.
    pub corpus: Option<[u8; 32]>,
    /// The digests that the same files had under earlier versions' rules. A job that has begun keeps its own.
    pub earlier_corpora: Vec<[u8; 32]>,
    /// How the digests begin of the manifests that indexing has set aside from `--manifest`. Their jobs go on too.
    pub replaced_corpora: Vec<[u8; 8]>,
}

impl Expected {
    pub fn exactly(spec: &JobSpec) -> Self {
        Self {
            request: Request::exactly(&JobKey::of(spec)),
            order_seed: spec.grid.as_ref().map(|grid| grid.order_seed),
            epoch_offset: spec.grid.as_ref().map(|grid| grid.epoch_offset),
            schedule: spec.schedule().cloned(),
            corpus: Some(spec.corpus),
            ..Self::default()
        }
    }

    /// The order that the flags ask for, if these settings have another. A flag that was left out asks for nothing.
    pub(crate) fn other_order_than(&self, spec: &JobSpec) -> Option<OrderKey> {
        let recorded = spec.grid.as_ref()?.order_key();
        let order_seed = self.order_seed.unwrap_or(recorded.order_seed);
        let epoch_offset = self.epoch_offset.unwrap_or(recorded.epoch_offset);
        let is_other =
            |own: &Schedule| recorded.schedule.as_ref().is_some_and(|it| !it.means_the_same_as(own));
        let schedule = self.schedule.clone().filter(is_other).or_else(|| recorded.schedule.clone());
        Some(OrderKey { order_seed, epoch_offset, schedule }).filter(|wanted| *wanted != recorded)
    }

    fn contradiction(
        &self,
        ours: Option<&JobName>,
        theirs: Option<&JobName>,
        found: &JobKey,
    ) -> Option<String> {
        let mut request = self.request.clone();
        request.origin.name = ours.cloned();
        let is_our_corpus = self.corpus.is_none_or(|it| it == found.corpus)
            || self.earlier_corpora.contains(&found.corpus)
            || self.replaced_corpora.iter().any(|start| found.corpus.starts_with(start));
        let samples = if is_our_corpus { Samples::Same } else { Samples::Unexplained };
        let JobKey { seed, scheme, spare, grid, .. } = *found;
        Some(match request.judge_record(theirs, found, samples) {
            Verdict::Same => return None,
            Verdict::Unknown(Difference::Name) => format!("it has --job {}", theirs?),
            Verdict::Unknown(Difference::Samples) => {
                "its corpus is another, or has changed, or has other --view, --format or --exclude".into()
            }
            _ => format!(
                "it has --seed {seed} --scheme {scheme} --spare {spare}{}",
                GridKey::as_last_flags(grid)
            ),
        })
    }
}

/// How a job that was found differs from the one that is wanted, if it does.
pub fn difference(found: &JobKey, wanted: &JobSpec) -> Option<String> {
    Expected::exactly(wanted).contradiction(None, None, found)
}
