//! Stands by until no master leads, and then takes the lead.

use std::{
    collections::BTreeSet,
    sync::Arc,
    thread,
    time::{Duration, Instant},
};

use reshuffle_master::{MasterConfig, Record};
use reshuffle_node::Exit;
use reshuffle_plan::JobSpec;
use reshuffle_wire::control::{LaunchId, Term};

use super::{
    ANSWER_WITHIN, Etcd, EtcdLedger, Mirror,
    lease::{LEASE, Lease},
    parts::{self, Parts},
};

const RETRY_EVERY: Duration = Duration::from_millis(100);
const MIRROR_EVERY: Duration = Duration::from_secs(5);
/// Until a master that may not begin the job has seen it go on, since a power cut may come at any time.
const MIRROR_IN_DOUBT_EVERY: Duration = Duration::from_secs(1);
const STANDING_BY: &str = "standing by";

pub struct Candidate {
    etcd: Etcd,
    name: String,
    spec: JobSpec,
    launch: Option<LaunchId>,
    blank: Record,
    mirror: Mirror,
    /// Nobody has been seen to lead since we did, so our copy of the record is the newest.
    led_last: bool,
    /// Set while etcd has neither a leader nor a record.
    vacant_since: Option<Instant>,
    mirrored_at: Option<Instant>,
    /// The term and the serial of the first record that it read from etcd.
    first_seen: Option<(Term, u64)>,
    /// It may not begin the job, and has yet to see it go on.
    is_in_doubt: bool,
}

/// Why one attempt at the lead failed.
enum Failure {
    /// It is worth trying again.
    EtcdUnavailable(String),
    Fatal(Exit),
}

/// What an elected master starts from.
pub struct Leadership {
    pub lease: Arc<Lease>,
    pub ledger: EtcdLedger,
    pub found: Option<Record>,
}

impl Candidate {
    pub fn new(etcd: Etcd, name: String, config: &MasterConfig, mirror: Mirror) -> Self {
        let (spec, launch) = (config.spec.clone(), config.launch);
        let (led_last, vacant_since, mirrored_at, first_seen) = Default::default();
        let is_in_doubt = config.objection_to_founding.is_some();
        Self {
            etcd,
            name,
            spec,
            launch,
            blank: config.blank_record(),
            mirror,
            led_last,
            vacant_since,
            mirrored_at,
            first_seen,
            is_in_doubt,
        }
    }

    /// Waits for as long as it takes, etcd's outages included. Fails only on a record of another job, run or
    /// version, or of a later launch. Calls `goes_on` once no objection to beginning the job stands.
    pub fn win(&mut self, mut goes_on: impl FnMut()) -> Result<Leadership, Exit> {
        self.newest(None)?;
        // Members take turns to fail, so the last line alone would not keep an outage from filling the log.
        let mut logged = BTreeSet::<String>::new();
        loop {
            let outcome = self.try_to_win();
            if !self.is_in_doubt {
                goes_on();
            }
            let news = match outcome {
                Ok(Some(victory)) => {
                    tracing::info!("elected to lead");
                    self.led_last = true;
                    return Ok(victory);
                }
                Ok(None) => STANDING_BY.to_owned(),
                Err(Failure::EtcdUnavailable(line)) => {
                    format!("waiting for etcd, without which nobody leads; {line}")
                }
                Err(Failure::Fatal(exit)) => return Err(exit),
            };
            if !logged.contains(&news) {
                tracing::info!("{news}");
                logged.retain(|line| line != STANDING_BY && news != STANDING_BY);
                logged.insert(news);
            }
            thread::sleep(RETRY_EVERY);
        }
    }

    /// The job that has begun under this one's name, if that is another, and whether a master leads it.
    pub fn other_job(&self) -> Option<(JobSpec, bool)> {
        let has_a_leader = self.etcd.leader(ANSWER_WITHIN).ok()?.is_some();
        let record = self.etcd_record().ok()??;
        (!record.is_blank() && record.check_job(&self.spec).is_err())
            .then_some((record.state.spec, has_a_leader))
    }

    /// Takes the lead if it is vacant, or held by a master that is left over from an earlier launch.
    /// Returns nothing if this master must stand by for now.
    fn try_to_win(&mut self) -> Result<Option<Leadership>, Failure> {
        let vacant_since = self.vacant_since.take().unwrap_or_else(Instant::now);
        let leader = self.etcd.leader(ANSWER_WITHIN).map_err(Failure::EtcdUnavailable)?;
        if leader.as_ref().is_some_and(|leader| leader.launch >= self.launch) {
            return self.mirror_if_due().map(|()| None);
        }
        // After a wipe the last leader has the best copy, so it is given time to come first.
        if !self.led_last && vacant_since.elapsed() < LEASE && self.is_wiped()? {
            tracing::debug!("etcd has lost the record; leaving the last leader time to restore it");
            self.vacant_since = Some(vacant_since);
            return Ok(None);
        }
        let may_have_guessed = self.may_have_guessed()?;
        let lease = Arc::new(Lease::grant(&self.etcd).map_err(Failure::EtcdUnavailable)?);
        if !self.etcd.claim(&self.name, self.launch, &lease, leader).map_err(Failure::EtcdUnavailable)? {
            return Ok(None);
        }
        lease.renew_soon();
        let stored = self.etcd.read().map_err(Failure::EtcdUnavailable)?;
        let shared = self.join(&stored)?;
        self.see(shared.as_ref());
        let key_of = |record: &Option<Record>| record.as_ref().map(|record| record.state.key());
        let shared_key = key_of(&shared);
        let mut found = self.newest(shared).map_err(Failure::Fatal)?;
        let was_found_behind = shared_key < key_of(&found);
        if may_have_guessed && found.as_ref().is_none_or(Record::is_blank) {
            found.get_or_insert_with(|| self.blank.clone()).has_heard_of_another = true;
        }
        let (etcd, mirror) = (self.etcd.clone(), self.mirror.clone());
        Ok(Some(Leadership {
            ledger: EtcdLedger { etcd, lease: lease.clone(), stored, mirror, was_found_behind },
            lease,
            found,
        }))
    }

    /// Whether it may be meant for a job that has begun under another name, on this corpus as that was then.
    /// It then begins its own only once every listed master has answered.
    fn may_have_guessed(&self) -> Result<bool, Failure> {
        let is_blank = self.mirror.with(|copy| copy.is_none_or(Record::is_blank));
        if !is_blank || self.launch.is_some() || !self.etcd.has_the_default_name(self.spec.id()) {
            return Ok(false);
        }
        let jobs = self.etcd.unnamed_jobs().map_err(Failure::EtcdUnavailable)?;
        Ok(jobs.iter().any(|other| {
            let spec = &other.state.spec;
            !other.is_blank()
                && spec.id() != self.spec.id()
                && (spec.seed, spec.spare) == (self.spec.seed, self.spec.spare)
                && other.corpus.location == self.blank.corpus.location
        }))
    }

    /// Copies the leader's record to this master's folder every few seconds.
    fn mirror_if_due(&mut self) -> Result<(), Failure> {
        let every = if self.is_in_doubt { MIRROR_IN_DOUBT_EVERY } else { MIRROR_EVERY };
        if self.mirrored_at.is_some_and(|at| at.elapsed() < every) {
            return Ok(());
        }
        let (shared, own) = (self.etcd_record()?, self.local_record());
        self.see(shared.as_ref());
        // The leader may read the corpus at another path, and this master's next start goes by its own.
        let newest = self.newest(shared).map_err(Failure::Fatal)?;
        let copy = newest.map(|record| Record { corpus: self.blank.corpus.clone(), ..record });
        if let Some(record) = copy.filter(|record| Some(record) != own.as_ref()) {
            self.mirror.replace(&record);
            self.led_last = false;
        }
        self.mirrored_at = Some(Instant::now());
        Ok(())
    }

    fn see(&mut self, shared: Option<&Record>) {
        let Some(record) = shared.filter(|record| record.check_job(&self.spec).is_ok()) else { return };
        let seen = (record.term, record.state.serial());
        // In term 0, a release has only been copied from a worker's folder.
        self.is_in_doubt &= seen <= *self.first_seen.get_or_insert(seen) || record.term == 0;
    }

    fn is_wiped(&self) -> Result<bool, Failure> {
        Ok(self.local_record().is_some() && self.etcd_record()?.is_none())
    }

    fn etcd_record(&self) -> Result<Option<Record>, Failure> {
        self.join(&self.etcd.read().map_err(Failure::EtcdUnavailable)?)
    }

    fn join(&self, stored: &Parts) -> Result<Option<Record>, Failure> {
        let keys = &self.etcd.record_prefix;
        parts::join(stored).map_err(|error| {
            Failure::Fatal(Exit::Fatal(format!("cannot use the job record in etcd at {keys}: {error}")))
        })
    }

    fn local_record(&self) -> Option<Record> {
        self.mirror.with(|record| record.cloned())
    }

    /// The later of the local record and etcd's, with the higher of their terms. The local one is ahead if etcd
    /// was wiped, or put back from a snapshot.
    fn newest(&self, shared: Option<Record>) -> Result<Option<Record>, Exit> {
        let mut records: Vec<_> = self.local_record().into_iter().chain(shared).collect();
        records.retain(|record| record.binds_a_master_of(&self.spec));
        records.iter().try_for_each(|record| record.check_job(&self.spec))?;
        records.iter().try_for_each(|record| record.check_launch(self.launch))?;
        let term = records.iter().map(|record| record.term).max().unwrap_or(0);
        // A launch settles which run goes on. Otherwise neither run's progress says anything of the other's.
        if let [own, shared] = &records[..]
            && self.launch.is_none()
            && own.state.roster.run != shared.state.roster.run
        {
            let is_blank = shared.is_in_doubt && shared.state.release.is_none();
            match own.state.release {
                _ if is_blank => {}
                None => drop(records.remove(0)),
                Some(_) => {
                    return Err(Exit::Fatal(format!(
                        "this master's --dir is left from another run of this job than the one in etcd at {0}; \
                         give it an empty --dir, or the right --etcd-job; or, if etcd was put back from before this \
                         run, do `etcdctl del --prefix {0}`",
                        self.etcd.record_prefix
                    )));
                }
            }
        }
        let progress = |record: &Record| (record.state.key(), record.term);
        Ok(records.into_iter().max_by_key(progress).map(|record| Record { term, ..record }))
    }
}
