//! Stands by until no master holds the lease, and then takes it.

use std::{
    collections::BTreeSet,
    thread,
    time::{Duration, Instant},
};

use reshuffle_master::{Logbook, Saved};
use reshuffle_node::Exit;
use reshuffle_wire::{
    control::{BallotNumber, LaunchId},
    record::JobRecord,
    status::CorpusPaths,
};

use super::{
    Etcd, EtcdLedger, FolderCopy, FormerName,
    lease::{LEASE, LeaderLease},
    runs::RunKeys,
};

const RETRY_EVERY: Duration = Duration::from_millis(100);
/// How long a former leader leaves a vacant lead to the others. Otherwise two masters that no node reaches could pass
/// it back and forth, and keep out a third. It is well under the time for which a leader offers the lead.
const HEAD_START: Duration = Duration::from_millis(200);
const COPY_EVERY: Duration = Duration::from_secs(5);
const STANDING_BY: &str = "standing by";

pub struct Candidate {
    etcd: Etcd,
    /// The job's name in etcd before it was given one.
    former_job: Option<FormerName>,
    name: String,
    launch: Option<LaunchId>,
    /// Where this master has the corpus, which the leader may read at another path.
    corpus: Option<CorpusPaths>,
    copy: FolderCopy,
    copied_at: Option<Instant>,
    has_led: bool,
    /// No other master has saved since this one led, so its copy is the latest.
    led_last: bool,
    /// When etcd was first found to have lost the record, while it lacks that.
    blank_since: Option<Instant>,
}

/// Why one attempt at the lead failed.
enum Failure {
    /// This failure is worth trying again.
    EtcdUnavailable(String),
    Fatal(Exit),
}

/// What the master that has the lease starts from.
pub struct Leadership {
    pub lease: LeaderLease,
    pub ledger: EtcdLedger,
    pub found: Saved,
    /// The folder's copy of the record, if etcd has lost that.
    pub recalled: Option<JobRecord>,
    /// The records in etcd that the master does not start from: those of other runs, and one that its folder outranks.
    pub passed_over: Vec<JobRecord>,
}

type Check<'a> = &'a mut dyn FnMut(&Saved) -> Result<(), Exit>;

impl Candidate {
    pub fn new(
        etcd: Etcd,
        name: String,
        launch: Option<LaunchId>,
        corpus: Option<CorpusPaths>,
        copy: FolderCopy,
    ) -> Self {
        Self {
            etcd,
            former_job: None,
            name,
            launch,
            corpus,
            copy,
            copied_at: None,
            has_led: false,
            led_last: false,
            blank_since: None,
        }
    }

    /// Goes on from the record under this name, for as long as there is none under the job's own.
    pub fn formerly(self, former_job: Option<FormerName>) -> Self {
        Self { former_job, ..self }
    }

    /// Waits for as long as it takes, etcd's outages included. Fails only on a record of another version, on several that
    /// may be the job's, or on one that does not pass `check`.
    /// That may block, and is called before any claim, so a standby is refused early.
    pub fn win(&mut self, check: Check) -> Result<Leadership, Exit> {
        // Members take turns to fail, so the last line alone would not keep an outage from filling the log.
        let mut logged = BTreeSet::<String>::new();
        loop {
            let news = match self.try_to_win(check) {
                Ok(Some(victory)) => {
                    tracing::info!("elected to lead");
                    (self.has_led, self.led_last) = (true, true);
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

    /// Takes the lead if it is vacant, or held by a master that is left over from an earlier launch.
    /// Returns nothing if this master must stand by for now.
    fn try_to_win(&mut self, check: Check) -> Result<Option<Leadership>, Failure> {
        let leader = self.etcd.leader().map_err(Failure::EtcdUnavailable)?;
        if leader.is_none() || self.copied_at.is_none_or(|at| at.elapsed() >= COPY_EVERY) {
            let saved = self.look(check)?;
            // A takeover must not wait for this master's disk.
            if leader.is_some() {
                self.keep_a_copy(saved);
            }
        }
        if leader.as_ref().is_some_and(|leader| leader.launch >= self.launch) {
            return Ok(None);
        }
        // After a wipe the last leader has the best copy, so it is given time to come first.
        if !self.led_last && self.blank_since.is_some_and(|since| since.elapsed() < LEASE) {
            return Ok(None);
        }
        if self.has_led {
            thread::sleep(HEAD_START);
        }
        let lease = LeaderLease::claim(&self.etcd, &self.name, self.launch, leader);
        let Some(lease) = lease.map_err(Failure::EtcdUnavailable)? else { return Ok(None) };
        let (stored, found) = self.read()?;
        check(&found).map_err(Failure::Fatal)?;
        let ledger = EtcdLedger::new(self.etcd.clone(), lease.id, stored, self.copy.clone());
        let mut passed_over = self.etcd.records().map_err(Failure::EtcdUnavailable)?;
        passed_over.retain(|it| found.holder.record() != Some(it));
        Ok(Some(Leadership { lease, ledger, recalled: self.lost_record(&found), passed_over, found }))
    }

    fn lost_record(&self, found: &Saved) -> Option<JobRecord> {
        found.holder.record().is_none().then(|| self.copy.saved()?.holder.record().cloned())?
    }

    fn look(&mut self, check: Check) -> Result<Saved, Failure> {
        let (_, saved) = self.read()?;
        check(&saved).map_err(Failure::Fatal)?;
        self.blank_since = self.lost_record(&saved).map(|_| self.blank_since.unwrap_or_else(Instant::now));
        Ok(saved)
    }

    fn keep_a_copy(&mut self, mut saved: Saved) {
        saved.logbook.corpus = self.corpus.clone().unwrap_or(saved.logbook.corpus);
        let own = self.copy.saved().unwrap_or_default();
        self.copied_at = number_of(&saved).map(|_| Instant::now());
        self.led_last &= number_of(&saved) <= number_of(&own);
        if own != saved {
            self.copy.replace(saved);
        }
    }

    /// The keys of this master's run, and what they hold. An etcd that is behind the folder's copy has been wiped or
    /// put back from a snapshot. It then counts as blank, and the copy gives the figures and events.
    fn read(&self) -> Result<(RunKeys, Saved), Failure> {
        let own = self.copy.saved().unwrap_or_default();
        let is_whole = |saved: &Saved| number_of(saved) >= number_of(&own);
        let (stored, saved) = self.read_from(&self.etcd)?;
        let saved = saved.unwrap_or_default();
        // A job that is being given a name has its record under the default one until the first save.
        let unnamed = own.holder.record().filter(|it| it.payload.name.is_none() && !is_whole(&saved));
        let former_job =
            self.former_job.as_ref().filter(|_| saved.holder.record().is_none() && unnamed.is_none());
        let mut names =
            former_job.map_or(Ok(Vec::new()), |it| it.find(&self.etcd)).map_err(Failure::EtcdUnavailable)?;
        if names.len() > 1 {
            return Err(Failure::Fatal(Exit::Fatal(format!(
                "etcd has several jobs with no name, this corpus and these settings; give the one to go on with as \
                 --etcd-job ({}) or, for a new job, give its name as --etcd-job too",
                names.join(" or ")
            ))));
        }
        if let Some(name) = names.pop().or(unnamed.map(|it| Etcd::default_name(it.payload.spec.id()))) {
            let (_, former) = self.read_from(&self.etcd.of_job(&name))?;
            if let Some(former) = former.filter(is_whole) {
                return Ok((stored, former));
            }
        }
        if is_whole(&saved) {
            return Ok((stored, saved));
        }
        let Logbook { epochs, events, .. } = own.logbook;
        Ok((stored, Saved { logbook: Logbook { epochs, events, ..saved.logbook }, ..Saved::default() }))
    }

    fn read_from(&self, etcd: &Etcd) -> Result<(RunKeys, Option<Saved>), Failure> {
        let stored = etcd.read_run(self.copy.run()).map_err(Failure::EtcdUnavailable)?;
        let saved = stored.saved().map_err(|error| {
            let keys = &stored.prefix;
            Failure::Fatal(Exit::Fatal(format!("cannot use the job record in etcd at {keys}: {error}")))
        })?;
        Ok((stored, saved))
    }
}

fn number_of(saved: &Saved) -> Option<BallotNumber> {
    saved.holder.record().map(|record| record.number)
}
