//! A drop belongs to one job. So a launch is told of those that other jobs on its manifest have, and it lacks.

use std::collections::BTreeMap;

use reshuffle_corpus::{Manifest, quoted};
use reshuffle_master::identity::Job;
use reshuffle_plan::{JobSpec, SampleId, grid::SampleSet};

use crate::{
    flags::JobFlags,
    kept_changes::{ChangedJobs, KeptChanges},
    logging,
    pinning::ManifestPlace,
};

/// What a launch knows of the samples that its job has dropped.
pub struct OwnDrops<'a> {
    pub job: &'a JobFlags,
    /// The settings in its machines' records, which may be of other jobs too.
    pub recorded: &'a [JobSpec],
    pub takedowns: &'a [SampleSet],
}

impl OwnDrops<'_> {
    /// A job without readers has not read the change files into `kept`, and does not depend on them.
    pub fn warn_of_others(&self, kept: &ChangedJobs, place: &ManifestPlace, manifest: &Manifest) {
        let unread =
            self.job.grid.key().is_none().then(|| KeptChanges::read(place, None).unwrap_or_default());
        let kept = unread.as_ref().unwrap_or(kept);
        let own = kept
            .own
            .iter()
            .chain(&kept.unadopted)
            .chain(self.recorded)
            .filter(|it| self.job.gives(Job::of(it), manifest));
        let own = own.flat_map(JobSpec::removals).map(|it| &it.samples);
        let (own, mut by_job) = (SampleSet::union(own.chain(self.takedowns)), BTreeMap::<_, Vec<_>>::new());
        for (name, spec) in &kept.with_drops {
            let drops = spec.removals().iter().map(|it| &it.samples);
            by_job.entry((name.as_ref().map(|it| it.as_str()), spec.corpus)).or_default().extend(drops);
        }
        for ((name, corpus), drops) in by_job {
            let job = name.map_or("an unnamed job".into(), |name| format!("the job {name}"));
            let remedy = format!(
                "to drop samples from every job, use `reshuffle takedown --manifest {place} --keys FILE`"
            );
            // To find another view in a store would download them all.
            let is_at_hand = [manifest, manifest.whole()].iter().any(|it| it.digest() == corpus);
            let may_look = is_at_hand || matches!(place, ManifestPlace::Path(_));
            let theirs = may_look.then(|| in_our_ids(SampleSet::union(drops), corpus, place, manifest));
            let Some(theirs) = theirs.flatten() else {
                logging::warning(&format!(
                    "{job} on another view or version of {place} has dropped samples that this job may train on; {remedy}"
                ));
                continue;
            };
            let lacked = theirs.retaining(|&id| id.0 < manifest.sizes().samples() && !own.has(id));
            if let Some(Ok(first)) = lacked.first().map(|&id| manifest.label(id)) {
                logging::warning(&format!(
                    "{job} on {place} has dropped {} samples that this job trains on, such as {}; {remedy}",
                    lacked.len(),
                    quoted(&first.key)
                ));
            }
        }
    }
}

/// `None` unless their manifest, which has this digest, is ours, its parent or another view of that.
fn in_our_ids(
    theirs: SampleSet,
    corpus: [u8; 32],
    place: &ManifestPlace,
    ours: &Manifest,
) -> Option<SampleSet> {
    if corpus == ours.digest() {
        return Some(theirs);
    }
    let whole = Some(ours.whole().clone()).filter(|it| it.digest() == corpus);
    let other = whole
        .or_else(|| place.find_beside(corpus))
        .filter(|it| it.whole().digest() == ours.whole().digest())?;
    let first = theirs.iter().filter(|it| it.0 < other.sizes().samples());
    let in_whole: Result<Vec<SampleId>, _> = first.map(|&id| other.id_in_whole(id)).collect();
    ours.ids_if_chosen(&in_whole.ok()?.into_iter().collect()).ok()
}
