//! What the head needs in order to choose automatic senders: each machine's room, and the sizes of the shares.

use std::path::PathBuf;

use anyhow::Result;
use reshuffle_corpus::{Manifest, ShareSizes, room_for_copies, start_the_pool};
use reshuffle_program::{flags::Transport, indexing::with_progress};
use serde::{Deserialize, Serialize};

use super::{
    Launch,
    rendezvous::protocol::EarlierJob,
    room::{JobSize, WorkerLimits},
};

/// The disk of a machine's staging folder.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Room {
    /// What the job's copies and the worker may take together.
    pub bytes: u64,
    /// Present if the worker is on that disk.
    pub worker: Option<WorkerLimits>,
}

/// What the first sender's machine knows of the corpus's size.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Survey {
    pub shares: ShareSizes,
    pub job: JobSize,
    /// The launch may shrink to so many machines.
    pub fewest_machines: usize,
}

impl Room {
    pub fn beyond_the_worker(&self, job: &JobSize) -> u64 {
        self.bytes.saturating_sub(self.worker.as_ref().map_or(0, |it| it.most_bytes(job, u32::MAX)))
    }
}

impl Launch {
    pub(super) fn room(&self) -> Result<Room> {
        let (bytes, disk) = room_for_copies(&self.staging_folders()).unzip();
        let worker = self.local_worker()?;
        let worker = disk.is_some_and(|it| worker.is_on(&it)).then_some(worker.limits);
        Ok(Room { bytes: bytes.unwrap_or(0), worker })
    }

    /// Goes by a manifest if this machine has one or can fetch one, and otherwise by a listing. `None` if the corpus cannot be listed.
    pub(super) fn survey(&self, earlier_jobs: &[EarlierJob]) -> Option<Survey> {
        start_the_pool();
        if let Some(manifest) = self.manifest_at_hand(earlier_jobs) {
            return Some(self.survey_by(&manifest));
        }
        let (corpus, senders) = (self.args.corpus(), self.settings().most_senders());
        let (shares, bytes) =
            with_progress(|it| ShareSizes::estimate(&corpus.location, &corpus.selection, senders, it))
                .ok()?;
        let job = JobSize::estimate(&self.args.job, bytes);
        Some(Survey { shares, job, fewest_machines: self.worker_limits().fewest(u32::MAX) as usize })
    }

    pub(super) fn survey_by(&self, manifest: &Manifest) -> Survey {
        let (spec, fewest) = (self.args.job.spec(manifest), self.worker_limits().fewest(u32::MAX));
        let shares = ShareSizes::of_manifest(&self.args.location(), manifest, self.settings().most_senders());
        let reads_once = self.args.job.transport == Transport::Peers && spec.delivers_all_at_once();
        Survey {
            shares: if reads_once { shares.without_mirrors() } else { shares },
            job: JobSize::of(&spec, fewest),
            fewest_machines: fewest as usize,
        }
    }

    fn manifest_at_hand(&self, earlier_jobs: &[EarlierJob]) -> Option<Manifest> {
        let corpus = self.args.corpus();
        if let Some(place) = &self.args.manifest {
            return place.open_as(corpus.view.as_ref()).ok();
        }
        let kept = self.launch_to_rule_out().map(|_| self.folder.last_manifest());
        let meant = earlier_jobs.iter().filter(|it| self.args.request().is_for(it.evidence()));
        let fetch = || self.fetch_manifest(meant.max_by_key(|it| it.machines)?.recipe.as_ref()?.digest?);
        let open = |path: PathBuf| Manifest::open(&path).ok();
        (!self.args.new_job)
            .then(|| kept.and_then(open).or_else(fetch).or_else(|| open(corpus.default_manifest_path())))?
    }
}
