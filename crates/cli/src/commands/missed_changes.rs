//! A sender's check that its master has found the job's changes. A master that founds the job on new machines cannot
//! tell a mistyped or unmounted `--manifest` from a first start, but a sender that has the right one can.

use reshuffle_plan::JobSpec;
use reshuffle_program::{kept_changes::KeptChanges, pinning::ManifestPlace};
use reshuffle_wire::record::JobName;

pub struct MissedChanges {
    manifest: ManifestPlace,
    /// The job as the files have it, once they have been read.
    kept: Option<Option<JobSpec>>,
}

impl MissedChanges {
    pub fn beside(manifest: ManifestPlace) -> Self {
        Self { manifest, kept: None }
    }

    /// Why nothing may be sent by these settings, if so. A read of the files holds the sender up, so it makes only one.
    /// It starts afresh if later settings lack a change that earlier ones had.
    pub fn objection_to(&mut self, job: Option<&JobName>, spec: &JobSpec) -> Option<String> {
        spec.grid.as_ref()?;
        let kept = self.kept.get_or_insert_with(|| {
            KeptChanges::beside(&self.manifest).look_up(job, spec).unwrap_or_else(|error| {
                // It is the master that must be able to read them. A sender's keys may be narrower.
                tracing::warn!("going by the master's changes, since {error}");
                None
            })
        });
        let kept = kept.as_ref().filter(|it| !it.has_other_additions_than(spec))?;
        spec.lacks_a_change_of(kept).then(|| {
            format!(
                "the master lacks changes of the job that lie beside {}; if that lasts, mount that place on its \
                 machine or correct its --manifest, and restart it",
                self.manifest
            )
        })
    }
}
