//! Tells the user what the forecast warns of: before a job starts, and in a master's log whenever that changes.

use std::{sync::mpsc, thread, time::Duration};

use anyhow::{Result, bail};
use bytes::Bytes;
use reshuffle_corpus::Manifest;
use reshuffle_forecast::{KeyBytes, Transport, Warning, warnings};
use reshuffle_master::Master;
use reshuffle_node::{LinkId, Machine, Outbox, Time, Vitals};
use reshuffle_plan::{DiskLimit, JobSpec, Membership};

use crate::flags::JobFlags;

const LOOK_EVERY: Duration = Duration::from_millis(200);

pub struct Adviser {
    spec: JobSpec,
    key_bytes: KeyBytes,
    transport: Transport,
    keeps_spare: bool,
}

impl Adviser {
    pub fn new(job: &JobFlags, manifest: &Manifest) -> Result<Self> {
        // A damaged label is for the senders to report. It must not keep a replacement from taking over.
        let key_bytes = KeyBytes::of(&manifest.some_keys().unwrap_or_default());
        Ok(Self {
            spec: job.spec(manifest),
            key_bytes,
            transport: job.transport_to_forecast()?,
            keeps_spare: job.keep_spare,
        })
    }

    /// The warnings to show. Fails if the job has yet to begin, and its settings contradict each other.
    pub fn before_start(
        &self,
        members: &Membership,
        disks: &[DiskLimit],
        is_new: bool,
    ) -> Result<Vec<Warning>> {
        let warnings = self.warnings(members, disks);
        match warnings.iter().find(|warning| is_new && !self.keeps_spare && warning.forbids_a_new_job()) {
            Some(warning) => bail!(
                "{warning}; to go on with a job that began with --spare {}, give --keep-spare",
                self.spec.spare
            ),
            None => Ok(warnings),
        }
    }

    fn warnings(&self, members: &Membership, disks: &[DiskLimit]) -> Vec<Warning> {
        warnings(&self.spec, self.key_bytes, members, disks, self.transport)
    }

    /// The warnings take a short forecast, which a master should not wait for.
    pub fn in_background(self) -> Advice {
        let ((changes, changed), span) = (mpsc::channel(), tracing::Span::current());
        thread::spawn(move || {
            let (_entered, mut said) = (span.enter(), Vec::new());
            while let Ok(change) = changed.recv() {
                let (members, disks): Workers = changed.try_iter().last().unwrap_or(change);
                let warnings = self.warnings(&members, &disks);
                for warning in warnings.iter().filter(|warning| !said.contains(*warning)) {
                    tracing::warn!("{warning}");
                }
                said = warnings;
            }
        });
        Advice(changes)
    }
}

/// The members, and their disks.
type Workers = (Membership, Vec<DiskLimit>);

pub struct Advice(mpsc::Sender<Workers>);

impl Advice {
    /// `look` is shown the master from time to time.
    pub fn to<'a>(&'a self, master: Master, look: impl FnMut(&Master) + 'a) -> Advised<'a> {
        Advised { advice: self, look: Box::new(look), master, workers: None, look_at: Time::ZERO }
    }
}

/// A master whose members and their disks are watched.
pub struct Advised<'a> {
    advice: &'a Advice,
    look: Box<dyn FnMut(&Master) + 'a>,
    master: Master,
    workers: Option<Workers>,
    look_at: Time,
}

impl Machine for Advised<'_> {
    fn receive(&mut self, now: Time, link: LinkId, body: Bytes, out: &mut Outbox) {
        self.master.receive(now, link, body, out);
    }

    fn closed(&mut self, now: Time, link: LinkId, out: &mut Outbox) {
        self.master.closed(now, link, out);
    }

    fn poll(&mut self, now: Time, out: &mut Outbox) -> Time {
        if now >= self.look_at {
            self.look_at = now + LOOK_EVERY;
            (self.look)(&self.master);
            if let Some(workers) = self.master.member_disks().filter(|it| Some(it) != self.workers.as_ref()) {
                _ = self.advice.0.send(self.workers.insert(workers).clone());
            }
        }
        self.master.poll(now, out)
    }

    fn vitals(&self, now: Time) -> Option<Vitals> {
        self.master.vitals(now)
    }
}
