//! Standing by until the lead is free, and taking it.

use std::{
    sync::Arc,
    thread,
    time::{Duration, Instant},
};

use reshuffle_node::{Exit, master::Record};
use reshuffle_plan::JobSpec;

use super::{
    ANSWER_WITHIN, Etcd, EtcdLedger, FileLedger,
    lease::{LEASE, Lease},
    mirror,
    parts::{self, Parts},
};

const LOOK_EVERY: Duration = Duration::from_millis(100);
const MIRROR_EVERY: Duration = Duration::from_secs(5);

pub struct Candidate {
    etcd: Etcd,
    name: String,
    spec: JobSpec,
    folder: FileLedger,
    /// Nobody has been seen to lead since we did, so our copy of the record is the newest.
    led_last: bool,
    vacant_since: Option<Instant>,
    mirrored_at: Option<Instant>,
}

pub struct Victory {
    pub lease: Arc<Lease>,
    pub ledger: EtcdLedger,
    pub found: Option<Record>,
}

impl Candidate {
    pub fn new(etcd: Etcd, name: String, spec: JobSpec, folder: FileLedger) -> Self {
        Self { etcd, name, spec, folder, led_last: false, vacant_since: None, mirrored_at: None }
    }

    /// Waits for as long as it takes, etcd's outages included. Fails only on a record of another job or version.
    pub fn win(&mut self) -> Result<Victory, Exit> {
        self.newest(None)?;
        let mut logged = String::new();
        loop {
            let news = match self.look() {
                Ok(Some(victory)) => {
                    tracing::info!("elected to lead");
                    self.led_last = true;
                    return Ok(victory);
                }
                Ok(None) => "standing by".to_owned(),
                Err(Exit::Deposed(line)) => format!("waiting for etcd, without which nobody leads; {line}"),
                Err(fatal) => return Err(fatal),
            };
            if news != logged {
                tracing::info!("{news}");
                logged = news;
            }
            thread::sleep(LOOK_EVERY);
        }
    }

    fn look(&mut self) -> Result<Option<Victory>, Exit> {
        let vacant_since = self.vacant_since.take().unwrap_or_else(Instant::now);
        if self.etcd.leading_lease(ANSWER_WITHIN).map_err(Exit::Deposed)?.is_some() {
            return self.follow().map(|()| None);
        }
        // After a wipe the last leader has the best copy, so it is given time to come first.
        if !self.led_last && vacant_since.elapsed() < LEASE && self.is_wiped()? {
            self.vacant_since = Some(vacant_since);
            return Ok(None);
        }
        let lease = Arc::new(Lease::grant(&self.etcd).map_err(Exit::Deposed)?);
        if !self.etcd.claim(&self.name, &lease).map_err(Exit::Deposed)? {
            return Ok(None);
        }
        lease.renew_soon();
        let stored = self.etcd.read().map_err(Exit::Deposed)?;
        let found = self.newest(self.join(&stored)?)?;
        let (etcd, mirror) = (self.etcd.clone(), self.folder.clone());
        Ok(Some(Victory { ledger: EtcdLedger { etcd, lease: lease.clone(), stored, mirror }, lease, found }))
    }

    fn follow(&mut self) -> Result<(), Exit> {
        if self.mirrored_at.is_some_and(|at| at.elapsed() < MIRROR_EVERY) {
            return Ok(());
        }
        let (shared, own) = (self.shared()?, self.own());
        if let Some(record) = self.newest(shared)?.filter(|record| Some(record) != own.as_ref()) {
            mirror(&mut self.folder, &record);
            self.led_last = false;
        }
        self.mirrored_at = Some(Instant::now());
        Ok(())
    }

    fn is_wiped(&self) -> Result<bool, Exit> {
        Ok(self.own().is_some() && self.shared()?.is_none())
    }

    fn shared(&self) -> Result<Option<Record>, Exit> {
        self.join(&self.etcd.read().map_err(Exit::Deposed)?)
    }

    fn join(&self, stored: &Parts) -> Result<Option<Record>, Exit> {
        let keys = &self.etcd.record_prefix;
        parts::join(stored)
            .map_err(|error| Exit::Fatal(format!("cannot use the job record in etcd at {keys}: {error}")))
    }

    fn own(&self) -> Option<Record> {
        self.folder.load().ok().flatten()
    }

    /// Our own copy is ahead of etcd's if that was wiped, or put back from a snapshot.
    fn newest(&self, shared: Option<Record>) -> Result<Option<Record>, Exit> {
        let records: Vec<_> = self.own().into_iter().chain(shared).collect();
        records.iter().try_for_each(|record| record.check_job(&self.spec))?;
        let term = records.iter().map(|record| record.term).max().unwrap_or(0);
        let progress = |record: &Record| (record.state.key(), record.term);
        Ok(records.into_iter().max_by_key(progress).map(|record| Record { term, ..record }))
    }
}
