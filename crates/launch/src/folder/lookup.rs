//! Finding a launch's masters by a `--dir`.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs,
    net::SocketAddr,
    os::unix::net::UnixStream,
    path::{Path, PathBuf},
};

use anyhow::{Result, ensure};
use reshuffle_folder::{Folder, read_input};
use reshuffle_store::FolderDisk;
use reshuffle_wire::{access::Role, control::LaunchId, frame::Incarnation};

use super::{MachineFolder, PLACEHOLDER, claim::lock_in, contents::Contents, note::read_last_launch};

impl MachineFolder {
    /// The last launch that was begun in the folder which has this master's.
    pub fn last_launch_around(master_dir: &Path) -> Option<LaunchId> {
        Some(read_last_launch(master_dir.parent()?)?.id)
    }

    /// The addresses of that launch's masters.
    pub fn last_masters_around(master_dir: &Path) -> Vec<String> {
        master_dir.parent().and_then(read_last_launch).map_or(Vec::new(), |last| last.master_addresses())
    }

    /// Whether this master's folder is in that of a launch which no longer runs on this machine.
    pub fn has_ended_around(master_dir: &Path) -> bool {
        master_dir.parent().is_some_and(|run| lock_in(run).exists() && !has_a_running_worker(run))
    }

    /// What answers in a master's place for each launch that indexes under a `--dir`, or in one job's folder. A launch
    /// that was killed leaves its note, so an answer counts only if it has the incarnation.
    pub fn placeholders(root: &Path) -> Vec<(SocketAddr, Incarnation)> {
        let runs = fs::read_dir(root).into_iter().flatten().flatten().map(|entry| entry.path());
        let notes = runs.chain([root.to_owned()]).filter_map(|run| read_input(&run.join(PLACEHOLDER)).ok());
        notes.filter_map(|note| serde_json::from_slice(&note).ok()).collect()
    }

    /// The masters' folders under a `--dir`, or in one job's folder. Of several launches, those of the only one
    /// that runs, or else all, if they are of one job and none runs. Fails if that leaves open which is meant.
    pub fn master_dirs(root: &Path) -> Result<Vec<PathBuf>> {
        let master_in = |run: &PathBuf| run.join(Role::Master.name());
        let runs = fs::read_dir(root).into_iter().flatten().flatten().map(|entry| entry.path());
        let runs =
            runs.chain([root.to_owned()]).filter(|run| lock_in(run).exists() && master_in(run).exists());
        let mut launches = BTreeMap::<_, BTreeSet<_>>::new();
        for run in runs {
            let last = Contents::without_the_workers(&run).last;
            launches
                .entry(last.map(|last| ((last.name().cloned(), last.job.id.0), last.id)))
                .or_default()
                .insert(run);
        }
        if launches.len() > 1 {
            let mut running = launches.clone();
            running.retain(|_, runs| runs.iter().any(|run| has_a_running_worker(run)));
            let jobs: BTreeSet<_> = launches.keys().flatten().map(|(job, _)| job).collect();
            let shown = Vec::from_iter(launches.values().flatten().map(|run| run.display().to_string()));
            ensure!(
                running.len() == 1 || running.is_empty() && jobs.len() == 1,
                "{} holds several jobs; give one of {}",
                root.display(),
                shown.join(", ")
            );
            if !running.is_empty() {
                launches = running;
            }
        }
        Ok(launches.values().flatten().map(master_in).collect())
    }
}

/// To try a lock instead would turn away a `run` that is claiming the folder just then.
pub fn has_a_running_worker(path: &Path) -> bool {
    let folder = Folder::open(&path.join(Role::Worker.name()));
    folder.is_ok_and(|folder| UnixStream::connect(folder.entry(FolderDisk::SOCKET)).is_ok())
}
