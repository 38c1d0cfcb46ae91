//! What a master is started with, and which jobs that rules out.

use std::{sync::Arc, time::Duration};

use reshuffle_node::Exit;
use reshuffle_plan::{
    JobSpec, Membership, SchemeKind,
    grid::{GridKey, OrderKey},
};
use reshuffle_wire::{
    control::{LaunchId, LinkSettings, MasterId, RunId},
    frame::Incarnation,
    record::{JobKey, JobName, RecordLabel},
    status::CorpusPaths,
};

use crate::{Saved, Sealer};

/// The link's settings for a job, which the master may come to know only later.
pub type LinkFor = Arc<dyn Fn(&JobSpec) -> LinkSettings + Send + Sync>;

#[derive(Clone)]
pub struct MasterConfig {
    /// Of the process.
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
    pub evict_after: Duration,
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
        match label.name.as_ref().zip(self.job.as_ref()) {
            Some((theirs, ours)) if theirs != ours => Some(format!("it has --job {theirs}")),
            _ => self.expected.contradiction(&label.job),
        }
    }
}

/// The settings that a master's flags insist on. It takes the others from the record.
#[derive(Clone, Debug, Default)]
pub struct Expected {
    /// Of jobs with this name, as they are kept beside `--manifest`. A record that lacks their changes is out of date.
    pub changed: Vec<JobSpec>,
    pub seed: Option<u64>,
    pub scheme: Option<SchemeKind>,
    pub spare: Option<f64>,
    /// The inner `None` insists that the job has no readers.
    pub grid: Option<Option<GridKey>>,
    /// No record contradicts this. It makes a second job of one whose workers have all been started anew.
    pub order_seed: Option<u64>,
    /// Likewise.
    pub epoch_offset: Option<u64>,
    /// The manifest's digest.
    pub corpus: Option<[u8; 32]>,
    /// The digests that the same files had under earlier versions' rules. A job that has begun keeps its own.
    pub earlier_corpora: Vec<[u8; 32]>,
}

impl Expected {
    pub fn exactly(spec: &JobSpec) -> Self {
        Self {
            changed: Vec::new(),
            seed: Some(spec.seed),
            scheme: Some(spec.scheme),
            spare: Some(spec.spare),
            grid: Some(JobKey::of(spec).grid),
            order_seed: spec.grid.as_ref().map(|grid| grid.order_seed),
            epoch_offset: spec.grid.as_ref().map(|grid| grid.epoch_offset),
            corpus: Some(spec.corpus),
            earlier_corpora: Vec::new(),
        }
    }

    /// The order that the flags ask for, if these settings have another. A flag that was left out asks for nothing.
    pub(crate) fn other_order_than(&self, spec: &JobSpec) -> Option<OrderKey> {
        let recorded = spec.grid.as_ref()?.order_key();
        let order_seed = self.order_seed.unwrap_or(recorded.order_seed);
        let epoch_offset = self.epoch_offset.unwrap_or(recorded.epoch_offset);
        Some(OrderKey { order_seed, epoch_offset }).filter(|wanted| *wanted != recorded)
    }

    pub(crate) fn contradiction(&self, found: &JobKey) -> Option<String> {
        if self.corpus.is_some_and(|it| it != found.corpus) && !self.earlier_corpora.contains(&found.corpus) {
            let how = "its corpus is another, or has changed, or has other --format or --exclude";
            return Some(how.into());
        }
        let differs = self.seed.is_some_and(|it| it != found.seed)
            || self.scheme.is_some_and(|it| it != found.scheme)
            || self.spare.is_some_and(|it| it != found.spare)
            || self.grid.is_some_and(|key| {
                key.zip(found.grid).map_or(key != found.grid, |(key, job)| !key.admits(job))
            });
        differs.then(|| {
            let JobKey { seed, scheme, spare, grid, .. } = *found;
            format!("it has --seed {seed} --scheme {scheme} --spare {spare}{}", GridKey::as_last_flags(grid))
        })
    }
}

/// How a job that was found differs from the one that is wanted.
pub fn difference(found: &JobSpec, wanted: &JobSpec) -> String {
    Expected::exactly(wanted).contradiction(&JobKey::of(found)).unwrap_or_default()
}
