//! Tells the user what the forecast warns of: before a job starts, and in a master's log whenever that changes.

use std::{path::PathBuf, sync::mpsc};

use anyhow::{Result, bail};
use reshuffle_corpus::Manifest;
use reshuffle_forecast::{KeyBytes, Transport, Warning, warnings};
use reshuffle_plan::{DiskLimit, JobSpec, Membership, grid::SampleSet};
use reshuffle_wire::multicast::MIN_MTU;

use crate::{
    flags::{JobFlags, check_spec},
    logging,
    mix_report::MixReport,
};

pub struct Adviser {
    spec: JobSpec,
    key_bytes: KeyBytes,
    transport: Transport,
    keeps_spare: bool,
}

impl Adviser {
    pub fn new(job: &JobFlags, manifest: &Manifest) -> Result<Self> {
        job.check_view(manifest)?;
        let spec = job.spec(manifest);
        check_spec(&spec)?;
        Ok(Self {
            spec,
            key_bytes: key_bytes_of(Some(manifest)),
            transport: job.transport_to_forecast()?,
            keeps_spare: job.keep_spare,
        })
    }

    /// Prints what the mixes read, if the job has any. `changed` has its copies that have added or dropped samples. A job that
    /// `is_new` has no others, so this fails if its mixes name a source that those lack. Otherwise only its master can tell.
    pub fn report_mixes<'a>(
        &self,
        changed: impl IntoIterator<Item = &'a JobSpec>,
        takedowns: &[SampleSet],
        is_new: bool,
    ) -> Result<()> {
        let copies =
            changed.into_iter().filter(|it| it.is_same_job(&self.spec) && self.spec.schedule().is_some());
        let spec = copies.fold(self.spec.clone(), |all, more| all.with_changes_of(more, 0));
        match spec.check_mixes() {
            Err(error) if is_new => bail!(error),
            Err(_) => {}
            Ok(()) => MixReport::of(&spec.with_takedowns(takedowns, 0))
                .iter()
                .for_each(|report| report.to_string().lines().for_each(logging::notice)),
        }
        Ok(())
    }

    /// The warnings to show. Fails if the job has yet to begin, and its settings contradict each other.
    pub fn before_start(
        &self,
        members: &Membership,
        disks: &[DiskLimit],
        is_new: bool,
    ) -> Result<Vec<Warning>> {
        self.spec.grid.as_ref().map_or(Ok(()), |grid| grid.check_workers(members.count()))?;
        let warnings = warnings(&self.spec, self.key_bytes, members, disks, self.transport);
        match warnings.iter().find(|warning| is_new && !self.keeps_spare && warning.forbids_a_new_job()) {
            Some(warning) => bail!(
                "{warning}; to go on with a job that began with --spare {}, give --keep-spare",
                self.spec.spare
            ),
            None => Ok(warnings),
        }
    }
}

/// Keys count as empty without a manifest. A damaged label is for the senders to report.
fn key_bytes_of(manifest: Option<&Manifest>) -> KeyBytes {
    KeyBytes::of(&manifest.and_then(|manifest| manifest.some_keys().ok()).unwrap_or_default())
}

/// A job's settings, its members, their disks, and its senders' MTU.
type Job = (JobSpec, Membership, Vec<DiskLimit>, Option<u16>);

/// Logs the warnings of a running job. They take a short forecast, which a master should not wait for.
pub struct Advice {
    changes: mpsc::Sender<Job>,
    last: Option<Job>,
}

impl Advice {
    /// The manifest is read only if it is there, and is the job's.
    pub fn start(flags: &JobFlags, manifest_path: Option<PathBuf>) -> Result<Self> {
        let (mut transport, span) = (flags.transport_to_forecast()?, tracing::Span::current());
        let (changes, changed) = mpsc::channel::<Job>();
        reshuffle_threads::spawn(move || {
            let (_entered, mut said) = (span.enter(), Vec::new());
            while let Ok(change) = changed.recv() {
                let (spec, members, disks, mtu) = changed.try_iter().last().unwrap_or(change);
                if let (Transport::Multicast(multicast), Some(mtu)) = (&mut transport, mtu) {
                    multicast.mtu = mtu.max(MIN_MTU);
                }
                let manifest = manifest_path.as_ref().and_then(|path| Manifest::open(path).ok());
                let key_bytes = key_bytes_of(manifest.as_ref().filter(|it| it.digest() == spec.corpus));
                let warnings = warnings(&spec, key_bytes, &members, &disks, transport);
                for warning in warnings.iter().filter(|warning| !said.contains(*warning)) {
                    tracing::warn!("{warning}");
                }
                said = warnings;
            }
        });
        Ok(Self { changes, last: None })
    }

    pub fn update(&mut self, spec: &JobSpec, members: Membership, disks: Vec<DiskLimit>, mtu: Option<u16>) {
        let job = (spec.clone(), members, disks, mtu);
        if self.last.as_ref() != Some(&job) {
            _ = self.changes.send(self.last.insert(job).clone());
        }
    }
}
