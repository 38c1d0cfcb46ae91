//! Correcting a blank master's guess at its job. The command line names neither what the corpus held when the job
//! began, nor always the scheme, so where those differ the job's word counts.

use std::{
    path::PathBuf,
    time::{Duration, Instant},
};

use reshuffle_node::master::{Ledger, Master, MasterConfig};
use reshuffle_plan::{JobSpec, SchemeKind};
use reshuffle_shell::ledger::FileLedger;

use crate::{corpus::CorpusSpec, host, indexing};

/// A file may be put back. But the corpus may also be another for good, so it is listed only now and then.
const TRY_AGAIN_AFTER: Duration = Duration::from_secs(2);
const REST_FOR_EACH_SECOND_SPENT: u32 = 10;

pub struct Guess {
    pub config: MasterConfig,
    pub named_scheme: Option<SchemeKind>,
    pub corpus: CorpusSpec,
    pub manifest_path: PathBuf,
    pub ledger: FileLedger,
    pub try_at: Instant,
}

impl Guess {
    pub fn check(&mut self, master: &Master) {
        let began = Instant::now();
        if let Some(job) = master.job_of_most_workers().filter(|_| began >= self.try_at) {
            self.give_way_to(job);
            self.try_at = Instant::now() + TRY_AGAIN_AFTER + began.elapsed() * REST_FOR_EACH_SECOND_SPENT;
        }
    }

    /// Starts this master again for that job. Returns if its flags, its record or the corpus say otherwise.
    pub fn give_way_to(&mut self, job: &JobSpec) {
        let own = &self.config.spec;
        let fits = self.config.launch.is_none()
            && job.is_valid()
            && (job.seed, job.spare) == (own.seed, own.spare)
            && self.named_scheme.is_none_or(|scheme| scheme == job.scheme)
            && self.ledger.load().is_ok_and(|record| record.is_none_or(|record| record.is_blank()));
        if !fits {
            return;
        }
        let mut spec = JobSpec { scheme: job.scheme, ..own.clone() };
        if job.corpus != own.corpus {
            let Some(manifest) = indexing::remake(&self.corpus, &self.manifest_path, job.corpus) else {
                return;
            };
            (spec.corpus, spec.sizes, spec.classes) =
                (manifest.digest(), manifest.sizes().clone(), manifest.classes());
        }
        if spec.id() != job.id() {
            return;
        }
        tracing::info!("starting again for the job that is under way, whose scheme is {}", spec.scheme);
        let record = MasterConfig { spec, ..self.config.clone() }.blank_record();
        let error = self.ledger.save(&record).map_or_else(|line| line, |()| host::restart().to_string());
        tracing::warn!("cannot start again: {error}");
    }
}
