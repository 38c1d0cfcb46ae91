//! A sender's check that its master has found the job's changes. A master that founds the job on new machines cannot
//! tell a mistyped or unmounted `--manifest` from a first start, but a sender that has the right one can.

use std::cell::OnceCell;

use reshuffle_plan::JobSpec;
use reshuffle_program::{kept_changes::KeptChanges, pinning::ManifestPlace};
use reshuffle_wire::record::JobName;

pub struct MissedChanges {
    manifest: ManifestPlace,
    /// The job as the files had it when this sender first heard of it.
    kept: OnceCell<Option<JobSpec>>,
}

impl MissedChanges {
    pub fn beside(manifest: ManifestPlace) -> Self {
        Self { manifest, kept: OnceCell::new() }
    }

    /// Why nothing may be sent by these settings, if so. The first call for a job with readers reads the files.
    pub fn objection_to(&self, job: Option<&JobName>, spec: &JobSpec) -> Option<String> {
        spec.grid.as_ref()?;
        // It is the master that must be able to read them. A sender's keys may be narrower.
        let read = || {
            let outcome = KeptChanges::beside(&self.manifest).look_up(job, spec);
            outcome
                .inspect_err(|error| tracing::warn!("going by the master's changes, since {error}"))
                .ok()?
        };
        let kept = self.kept.get_or_init(read).as_ref().filter(|it| !it.has_other_additions_than(spec))?;
        (kept.additions().len() > spec.additions().len() || spec.clone().with_drops_of(kept, 0) != *spec).then(|| {
            format!(
                "the master lacks changes of the job that lie beside {}; if that lasts, mount that place on its \
                 machine or correct its --manifest, and restart it",
                self.manifest
            )
        })
    }
}
