//! A sender's check that its master has found the job's changes. A master that founds the job on new machines cannot
//! tell a mistyped or unmounted `--manifest` from a first start, but a sender that has the right one can.

use reshuffle_plan::JobSpec;
use reshuffle_program::{kept_changes::KeptChanges, pinning::ManifestPlace};
use reshuffle_wire::record::JobName;

pub struct MissedChanges {
    manifest: ManifestPlace,
    /// The job as the files had it when this sender last read them.
    kept: Option<JobSpec>,
    /// The job with the most changes that a master has told of. They need not have been confirmed.
    heard: Option<JobSpec>,
}

impl MissedChanges {
    pub fn beside(manifest: ManifestPlace) -> Self {
        Self { manifest, kept: None, heard: None }
    }

    /// Why nothing may be sent by these settings, if so. A read of the files holds the sender up, so it makes one only
    /// at first, and if the settings lack a change that earlier ones had.
    pub fn objection_to(&mut self, job: Option<&JobName>, spec: &JobSpec) -> Option<String> {
        spec.grid.as_ref()?;
        let has_gone_back = self.heard.as_ref().is_some_and(|it| lacks_a_change_of(spec, it));
        if self.heard.is_none() || has_gone_back {
            match KeptChanges::beside(&self.manifest).look_up(job, spec) {
                Ok(kept) => self.kept = kept,
                // It is the master that must be able to read them. A sender's keys may be narrower.
                Err(error) => tracing::warn!("going by the master's changes, since {error}"),
            }
        }
        if !has_gone_back {
            self.heard = Some(spec.clone());
        }
        let kept = self.kept.as_ref().filter(|it| !it.has_other_additions_than(spec))?;
        lacks_a_change_of(spec, kept).then(|| {
            format!(
                "the master lacks changes of the job that lie beside {}; if that lasts, mount that place on its \
                 machine or correct its --manifest, and restart it",
                self.manifest
            )
        })
    }
}

fn lacks_a_change_of(spec: &JobSpec, other: &JobSpec) -> bool {
    other.additions().len() > spec.additions().len() || spec.clone().with_drops_of(other, 0) != *spec
}
