//! Correcting a blank master's guess at its job. The command line names neither what the corpus held when the job
//! began, nor always the scheme, so where those differ the job's word counts.

use std::{
    path::PathBuf,
    time::{Duration, Instant},
};

use anyhow::{Result, anyhow, bail};
use reshuffle_master::{Ledger, Master, MasterConfig, Record};
use reshuffle_node::Exit;
use reshuffle_plan::{JobSpec, SchemeKind};
use reshuffle_program::{corpus::CorpusSpec, host, indexing};
use reshuffle_shell::ledger::FileLedger;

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
        if master.has_dropped_its_objection() {
            self.drop_objection();
        }
        if let Some((job, is_running)) = master.job_of_most_workers().filter(|_| self.rest().is_zero()) {
            self.give_way_to(job, is_running);
        }
    }

    /// How long until the corpus is worth listing again.
    pub fn rest(&self) -> Duration {
        self.try_at.saturating_duration_since(Instant::now())
    }

    /// The job is under way, so this master's record vouches for the manifest from now on.
    pub fn drop_objection(&mut self) {
        if self.config.objection_to_founding.take().is_some() {
            // If this fails, the next start only lists the corpus.
            _ = self.ledger.set_doubts_the_corpus(false);
        }
    }

    /// After a refusal to begin a job, the record holds only what leftovers have put there, and must not vouch for
    /// the manifest at the next start. And the corpus may have come back since this one.
    pub fn see_exit(&mut self, exit: &Exit, forget: impl FnOnce(&Record)) -> Result<()> {
        if !matches!(exit, Exit::Fatal(line) if Some(line) == self.config.objection_to_founding.as_ref()) {
            return Ok(());
        }
        let blank = self.config.blank_record();
        forget(&blank);
        self.ledger.save(&blank).map_err(|line| anyhow!(line))?;
        indexing::index(&self.corpus.location, &self.manifest_path, &self.corpus.index_options())?;
        bail!("cannot start again: {}; restart this master", host::restart())
    }

    /// Unless its flags or its record say otherwise.
    pub fn may_be_meant_for(&self, job: &JobSpec) -> bool {
        let own = &self.config.spec;
        self.config.launch.is_none()
            && job.is_valid()
            && (job.seed, job.spare) == (own.seed, own.spare)
            && self.named_scheme.is_none_or(|scheme| scheme == job.scheme)
            && self.ledger.load().is_ok_and(|record| record.is_none_or(|record| record.is_blank()))
    }

    /// Starts this master again for that job. Returns if it is not meant for that, or the corpus says otherwise.
    /// Only one that is running gets a manifest back that was set aside: the corpus may have been indexed for the next.
    pub fn give_way_to(&mut self, job: &JobSpec, is_running: bool) {
        let began = Instant::now();
        if self.may_be_meant_for(job) {
            self.start_again_for(job, is_running);
        }
        self.try_at = Instant::now() + TRY_AGAIN_AFTER + began.elapsed() * REST_FOR_EACH_SECOND_SPENT;
    }

    fn start_again_for(&mut self, job: &JobSpec, is_running: bool) {
        let own = &self.config.spec;
        let mut spec = JobSpec { scheme: job.scheme, ..own.clone() };
        if job.corpus != own.corpus {
            let remake = if is_running { indexing::remake } else { indexing::remake_from_the_corpus };
            let Some(manifest) = remake(&self.corpus, &self.manifest_path, job.corpus) else {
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
