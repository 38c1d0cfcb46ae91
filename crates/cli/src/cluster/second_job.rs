//! A job with another seed in the folder of the first. Between peers it begins from the samples that are there.

use std::fs;

use anyhow::{Context, Result};
use reshuffle_corpus::Manifest;
use reshuffle_plan::JobSpec;
use reshuffle_program::{flags::JobFlags, logging};
use reshuffle_store::{FolderDisk, Header};
use reshuffle_worker::{bequeath, settings_to_bequeath};

use super::folder::RunFolder;

/// Hands the workers' samples to the job with these flags, and ends the one that had them. It changes nothing, and
/// returns false, unless the two differ just by their seeds and no sample or change of the corpus would be lost.
pub fn take_over(folder: &RunFolder, job: &JobFlags, manifest: &Manifest) -> Result<bool> {
    let id = job.spec(manifest).id();
    let is_ours = |earlier: &JobSpec| JobSpec { seed: job.seed, ..earlier.clone() }.id() == id;
    let mut earlier_disks = Vec::new();
    for dir in folder.worker_dirs() {
        let disk = FolderDisk::open(&dir)?;
        if Header::read(&disk)?.is_some_and(|header| header.job != id) {
            if !settings_to_bequeath(&disk)?.is_some_and(|it| is_ours(&it) && !it.has_changed_corpus()) {
                return Ok(false);
            }
            earlier_disks.push(disk);
        }
    }
    let records = Vec::from_iter(folder.masters_records().map(|record| record.spec));
    let is_needed = !earlier_disks.is_empty() || records.iter().any(|it| it.id() != id);
    if !is_needed || records.iter().any(|it| !is_ours(it) || it.has_changed_corpus()) {
        return Ok(false);
    }
    logging::notice(&format!("replacing the job in {}, but for its samples", folder.path.display()));
    for disk in earlier_disks {
        bequeath(&disk, id, manifest.digest())?;
    }
    folder.forget_name_in_etcd()?;
    for dir in RunFolder::master_dirs(&folder.path) {
        fs::remove_dir_all(&dir).with_context(|| format!("cannot remove {}", dir.display()))?;
    }
    Ok(true)
}
