//! The folder that one `reshuffle run` keeps its nodes' data in, from launch to launch.
//!
//! ```text
//! DIR/run-0/launch.json  run.lock  ID.sock  manifest  logs/NAME.log  master/job.json  worker/
//! ```
//!
//! `ID.sock` leads to the worker's socket, and is the command's way there. Each `run` makes its own and removes any
//! other, so that trainers which an earlier one left behind never reach its worker.
//!
//! A second `run` on the same machine takes `DIR/run-1`, and so on.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
    env,
    fs::{self, File, TryLockError},
    io::{self, ErrorKind},
    os::unix::{fs::symlink, net::UnixStream},
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::{Context, Result, anyhow, bail, ensure};
use reshuffle_folder::{ClaimError, Folder, belongs_to_another_user, copy, create_folder, overwrite};
use reshuffle_program::{host, logging};
use reshuffle_shell::ledger::FileLedger;
use reshuffle_store::{FolderDisk, Header, OpenError};
use reshuffle_wire::{access::Role, control::JobState, control::LaunchId};
use reshuffle_worker::JobRecord;

use super::{
    job::Request,
    place::Place,
    rendezvous::protocol::{Job, LastLaunch, Origin, Released, Rival, Standing, Start},
    wait::Wait,
};

const LAST_LAUNCH: &str = "launch.json";
const NEXT_LAST_LAUNCH: &str = "launch.json.next";
const LOCK: &str = "run.lock";
/// 0.1.0 takes only a folder that has this, and deletes its job if it reads the corpus otherwise.
const OLD_LOCK: &str = "launch.lock";
const LOGS: &str = "logs";
const NODES_WITH_FOLDERS: [Role; 2] = [Role::Master, Role::Worker];

pub struct MachineFolder {
    pub path: PathBuf,
    /// Where the command finds the worker.
    pub socket: PathBuf,
    /// As it was when the folder was claimed.
    last: Option<LastLaunch>,
    pub(super) rivals: Vec<Rival>,
    /// The launches in the folders that were passed over, since they were in use.
    beside: Vec<LastLaunch>,
    handle: Folder,
    /// A lock on a folder holds only on one machine. This one also keeps out others that share the file system.
    _lock: File,
}

impl MachineFolder {
    /// Takes a folder under `root` that neither another `run` nor any node holds. Of several, it prefers those of the
    /// job that is asked for, a trial's last, then those that this rank had, and then the first.
    pub(super) fn claim(root: Option<&Path>, request: &Request, place: &Place) -> Result<Self> {
        let mode = if root.is_some() { 0o755 } else { 0o700 };
        let root = std::path::absolute(root.map_or_else(default_root, Path::to_owned))?;
        create_folder(&root, mode).map_err(|error| {
            anyhow!("cannot use {}: {error}; give --dir a folder that you can write to", root.display())
        })?;
        let numbered = |number| root.join(format!("run-{number}"));
        let names = fs::read_dir(&root).into_iter().flatten().flatten().map(|entry| entry.file_name());
        let numbers = names.filter_map(|name| name.to_str()?.strip_prefix("run-")?.parse::<u32>().ok());
        let with_last = |number| {
            let path = numbered(number);
            Some((number, recall(&path, || open_workers_disk(&path).ok()?)?))
        };
        let known: Vec<_> = numbers.filter_map(with_last).collect();
        // What was typed tells jobs apart, and not the folders of one job: a trial's may have the newer note.
        let likeness = |job| {
            let its_own = known.iter().filter(|(_, last)| last.job == job);
            its_own.filter_map(|(_, last)| request.likeness(job, last.origin.as_ref())).max()
        };
        // The job is the one that was here first. A rank tells apart only the folders of its own launches.
        let first_of = |job| {
            let its_own = known.iter().filter(|(_, last)| last.job == job);
            its_own.min_by_key(|(number, last)| (last.began_beside_another, *number))
        };
        let with_merit = |(number, last): &(u32, LastLaunch)| {
            let (likeness, had_our_rank) = (likeness(last.job), last.rank == place.rank);
            let is_the_jobs =
                likeness.is_some() && first_of(last.job).is_some_and(|(_, it)| it.is_in_line_with(last));
            let is_latest =
                likeness.is_some() && known.iter().all(|(_, other)| !other.follows.contains(&last.id));
            let merit = (likeness, is_the_jobs, is_latest, had_our_rank);
            (likeness.is_some() || had_our_rank).then_some((Reverse(merit), *number))
        };
        let preferred: BTreeSet<_> = known.iter().filter_map(with_merit).collect();
        let paths = preferred.into_iter().map(|(_, number)| number).chain(0..).map(numbered);
        let mut held: Vec<(PathBuf, LastLaunch)> = Vec::new();
        for path in paths.filter(|path| !belongs_to_another_user(path)) {
            match Self::claim_exactly(&path) {
                Ok(mut folder) => {
                    if let (Some((held, _)), None) = (held.last(), folder.last_launch()) {
                        logging::warning(&format!(
                            "{} is in use, so this machine starts with no samples and no name; if an earlier launch still runs there, stop it first",
                            held.display()
                        ));
                    }
                    let others = known.iter().map(|(number, last)| (numbered(*number), last));
                    folder.rivals = others.filter_map(|(path, last)| folder.rival_in(&path, last)).collect();
                    folder.beside = held.into_iter().map(|(_, last)| last).collect();
                    return Ok(folder);
                }
                Err(ClaimError::InUse) => held.extend(read_last_launch(&path).map(|last| (path, last))),
                Err(ClaimError::Foreign(name)) => {
                    bail!("{} holds {name:?}, which is not ours; give another --dir", path.display())
                }
                Err(ClaimError::Unusable(error)) => {
                    bail!("cannot use {}: {error}; give --dir a folder that you can write to", path.display())
                }
            }
        }
        unreachable!("the numbers never run out")
    }

    /// The launch in another folder, unless it runs, if it may be the one in which this folder's job went on.
    fn rival_in(&self, path: &Path, theirs: &LastLaunch) -> Option<Rival> {
        self.last_launch().filter(|own| own.job == theirs.job && !own.is_in_line_with(theirs))?;
        let release = JobRecord::read(&open_workers_disk(path).ok()??).ok()??.state.release?;
        let own_epoch = self.workers_state().and_then(|state| Some(state.release?.epoch));
        let was_tried_alone = release.members.count() == 1 && Some(release.epoch) < own_epoch;
        (!was_tried_alone).then(|| Rival {
            folders: [&self.path, path].map(|it| it.display().to_string()),
            members: release.members,
        })
    }

    /// Whether a launch of the job that this one has not ruled out held a folder beside this.
    pub(super) fn is_beside_another(&self, start: &Start) -> bool {
        let is_another = |id| id != start.launch && !start.follows.contains(&id);
        self.beside.iter().any(|other| other.job == start.job && is_another(other.id))
    }

    fn claim_exactly(path: &Path) -> Result<Self, ClaimError> {
        let handle = Folder::claim(path, |_| lock_in(path).exists())?;
        let lock = overwrite(&lock_in(path), &[])?;
        // Not every shared file system has locks, and the folder's own is enough for a local one.
        if let Err(TryLockError::WouldBlock) = lock.try_lock() {
            return Err(ClaimError::InUse);
        }
        let socket = path.join(format!("{:012x}.sock", host::random() >> 16));
        let (last, rivals, beside) = Default::default();
        let mut folder = Self { path: path.into(), socket, last, rivals, beside, handle, _lock: lock };
        for role in NODES_WITH_FOLDERS.into_iter().filter(|&role| folder.node_dir(role).exists()) {
            folder.lock_node_dir(role)?;
        }
        for earlier in folder.other_sockets() {
            unless_missing(fs::remove_file(earlier))?;
        }
        folder.link_socket()?;
        folder.last = recall(path, || folder.workers_disk());
        Ok(folder)
    }

    /// The nodes of a `run` that was just killed take a moment to follow it.
    fn lock_node_dir(&self, role: Role) -> Result<Folder, ClaimError> {
        let lock = || Folder::claim(&self.node_dir(role), |_| true);
        host::retry_while_busy(lock, |error| matches!(error, ClaimError::InUse))
    }

    fn link_socket(&self) -> io::Result<()> {
        if self.socket.is_symlink() {
            return Ok(());
        }
        symlink(Path::new(Role::Worker.name()).join(FolderDisk::SOCKET), &self.socket)
    }

    fn other_sockets(&self) -> impl Iterator<Item = PathBuf> {
        let paths = fs::read_dir(&self.path).into_iter().flatten().flatten().map(|entry| entry.path());
        paths.filter(|path| {
            path.extension() == self.socket.extension() && path.is_symlink() && *path != self.socket
        })
    }

    /// Fails if another machine has claimed the folder too, as it can where locks hold only on each machine.
    pub fn check_is_ours_alone(&self) -> Result<()> {
        ensure!(
            self.other_sockets().next().is_none(),
            "another machine uses {} too; give --dir a folder on a local disk",
            self.path.display()
        );
        Ok(())
    }

    pub fn last_launch(&self) -> Option<&LastLaunch> {
        self.last.as_ref()
    }

    fn workers_disk(&self) -> Option<FolderDisk> {
        // Another `run` may be reading it, as it chooses a folder.
        let is_busy = |error: &OpenError| matches!(error, OpenError::InUse(_));
        host::retry_while_busy(|| open_workers_disk(&self.path), is_busy).ok()?
    }

    fn workers_state(&self) -> Option<JobState> {
        Some(JobRecord::read(&self.workers_disk()?).ok()??.state)
    }

    pub fn released(&self) -> Option<Released> {
        let state = self.workers_state()?;
        let launch = state.release_since_launch().map(|_| state.roster.launch.id);
        state.release.map(|release| Released { launch, serial: release.serial, members: release.members })
    }

    /// Absent unless the last launch may go on, and has left its record with the worker.
    pub fn standing(&self) -> Option<Standing> {
        let last = self.last_launch().filter(|last| last.may_go_on)?;
        let state = self.workers_state()?;
        let roster = Some(&state.roster).filter(|roster| roster.launch.id == last.id)?;
        let released = state.release_since_launch().map(|release| &release.members);
        let voters = released.or(roster.first_members.as_ref()).unwrap_or(&roster.members);
        Some(Standing {
            progress: [roster.generation, state.serial(), roster.version],
            electorates: [voters.clone(), roster.members.clone()],
        })
    }

    /// Whether the folder's data would keep its nodes out of a launch: it is of another job, or of a later launch,
    /// such as a test of this machine while it was away from its own.
    pub fn is_in_the_way_of(&self, launch: &LastLaunch) -> bool {
        self.last_launch().is_some_and(|last| last.job.id != launch.job.id || last.id > launch.id)
    }

    /// Records a new launch. Data that is in its way goes first.
    pub fn begin(&self, launch: &LastLaunch, timeout: Duration) -> Result<()> {
        let shown = self.path.display();
        unless_missing(fs::rename(self.path.join(OLD_LOCK), self.path.join(LOCK)))
            .with_context(|| format!("cannot write in {shown}"))?;
        if self.is_in_the_way_of(launch) {
            self.remove_data()
                .with_context(|| format!("cannot remove the earlier job's data from {shown}"))?;
        }
        let mut wait = Wait::new(timeout);
        host::retry_while_disk_is_full(|| {
            wait.go_on(&format!("room on the disk of {shown}"))?;
            self.record(launch).with_context(|| format!("cannot write in {shown}"))
        })
    }

    pub fn record(&self, launch: &LastLaunch) -> io::Result<()> {
        let (current, next) = (self.path.join(LAST_LAUNCH), self.path.join(NEXT_LAST_LAUNCH));
        let json = serde_json::to_vec(launch)?;
        self.handle.swap_in(&current, &next, || overwrite(&next, &json)?.sync_data())
    }

    /// Writes again what marks the folder as ours, if that has been deleted under the launch. The nodes make their
    /// folders anew, and the next launch would take those for a stranger's.
    pub fn restore_marks(&self, launch: &LastLaunch) -> io::Result<()> {
        let (lock, last_launch) = (self.path.join(LOCK), self.path.join(LAST_LAUNCH));
        if !lock.exists() || !last_launch.exists() {
            create_folder(&self.path, 0o700)?;
            overwrite(&lock, &[])?;
            overwrite(&last_launch, &serde_json::to_vec(launch)?)?;
        }
        self.link_socket()
    }

    /// Removes only what the nodes have written. Each one's own lock refuses a folder that holds anything else.
    fn remove_data(&self) -> Result<()> {
        let (master, worker) = (self.node_dir(Role::Master), self.node_dir(Role::Worker));
        if worker.exists() {
            logging::notice(&format!("replacing the data of an earlier job in {}", self.path.display()));
        }
        let _locks = (FileLedger::lock(&master)?, FolderDisk::open(&worker)?);
        fs::remove_dir_all(master)?;
        fs::remove_dir_all(worker)?;
        let logs = fs::read_dir(self.path.join(LOGS)).into_iter().flatten().flatten();
        for log in logs.filter(|entry| entry.file_name().to_str().is_some_and(is_a_nodes_log)) {
            fs::remove_file(log.path())?;
        }
        Ok(self.handle.sync()?)
    }

    /// Keeps a manifest for the nodes, which a later `reshuffle index` cannot change under them.
    pub fn keep_manifest(&self, from: &Path) -> Result<()> {
        let (own, from) = (self.manifest(), from.canonicalize()?);
        // It may be the only one that is left of a corpus as it was.
        if own.canonicalize().is_ok_and(|own| own == from) {
            return Ok(());
        }
        unless_missing(fs::remove_file(&own))
            .and_then(|()| fs::hard_link(&from, &own).or_else(|_| copy(&from, &own).map(drop)))
            .with_context(|| format!("cannot copy the manifest to {}", own.display()))
    }

    pub fn manifest(&self) -> PathBuf {
        self.path.join("manifest")
    }

    pub fn node_dir(&self, role: Role) -> PathBuf {
        self.path.join(role.name())
    }

    pub fn log(&self, node: &str) -> PathBuf {
        self.path.join(LOGS).join(format!("{node}.log"))
    }

    /// The last launch that was begun in the folder which has this master's.
    pub fn last_launch_around(master_dir: &Path) -> Option<LaunchId> {
        Some(read_last_launch(master_dir.parent()?)?.id)
    }

    /// The masters' folders under a `--dir`, or under one of its `run-N`. Of several launches, those of the only one
    /// that runs, or else all, if they are of one job and none runs. Fails if that leaves open which is meant.
    pub fn master_dirs(root: &Path) -> Result<Vec<PathBuf>> {
        let master_in = |run: &PathBuf| run.join(Role::Master.name());
        let runs = fs::read_dir(root).into_iter().flatten().flatten().map(|entry| entry.path());
        let runs =
            runs.chain([root.to_owned()]).filter(|run| lock_in(run).exists() && master_in(run).exists());
        let mut launches = BTreeMap::<_, BTreeSet<_>>::new();
        for run in runs {
            launches
                .entry(recall(&run, || None).map(|last| (last.job.id.0, last.id)))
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
fn has_a_running_worker(path: &Path) -> bool {
    let folder = Folder::open(&path.join(Role::Worker.name()));
    folder.is_ok_and(|folder| UnixStream::connect(folder.entry(FolderDisk::SOCKET)).is_ok())
}

/// It keeps its old name until a launch begins, so that one which is refused leaves the way back open.
fn lock_in(path: &Path) -> PathBuf {
    Some(path.join(OLD_LOCK)).filter(|old| old.exists()).unwrap_or_else(|| path.join(LOCK))
}

/// The last launch. The nodes' own records say most of it too, and stand in where its file is damaged, or is of
/// 0.1.0 and has no origin.
fn recall(path: &Path, workers_disk: impl FnOnce() -> Option<FolderDisk>) -> Option<LastLaunch> {
    let written = read_last_launch(path);
    if written.as_ref().is_some_and(|last| last.origin.is_some()) {
        return written;
    }
    let disk = workers_disk();
    let name = disk.as_ref().and_then(|disk| Some(Header::read(disk).ok()??.worker));
    let workers = disk.and_then(|disk| Some((JobRecord::read(&disk).ok()??.state, None)));
    let masters = FileLedger::read(&path.join(Role::Master.name())).ok().flatten();
    let masters = masters.map(|record| (record.state, Some(Origin::corpus_of(&record.corpus))));
    let Some((state, corpus)) = masters.or(workers) else { return written };
    let origin = Some(Origin { seed: state.spec.seed, spare: state.spec.spare, corpus, typed: None });
    let last = written.unwrap_or_else(|| LastLaunch {
        id: state.roster.launch.id,
        job: Job { id: state.spec.id(), scheme: state.spec.scheme },
        worker: name.unwrap_or_else(|| state.roster.members.names()[0].clone()),
        members: state.roster.members,
        rank: None,
        origin: None,
        masters: Vec::new(),
        began_beside_another: false,
        was_head: false,
        evicts: false,
        may_go_on: false,
        has_etcd: false,
        etcd_job: None,
        follows: Vec::new(),
        handovers: Vec::new(),
        voted_after: 0,
    });
    Some(LastLaunch { origin, ..last })
}

fn open_workers_disk(path: &Path) -> Result<Option<FolderDisk>, OpenError> {
    let dir = path.join(Role::Worker.name());
    (dir.exists() && !belongs_to_another_user(path)).then(|| FolderDisk::open(&dir)).transpose()
}

fn read_last_launch(path: &Path) -> Option<LastLaunch> {
    serde_json::from_slice(&fs::read(path.join(LAST_LAUNCH)).ok()?).ok().filter(LastLaunch::is_sound)
}

/// Such as `m0.log` or `w12.log`.
fn is_a_nodes_log(name: &str) -> bool {
    let number = name.strip_prefix(['m', 's', 'r', 'w']).and_then(|rest| rest.strip_suffix(".log"));
    number.is_some_and(|number| number.parse::<u32>().is_ok())
}

fn unless_missing(removal: io::Result<()>) -> io::Result<()> {
    removal.or_else(|error| if error.kind() == ErrorKind::NotFound { Ok(()) } else { Err(error) })
}

fn default_root() -> PathBuf {
    env::temp_dir().join(format!("reshuffle-{}", rustix::process::geteuid().as_raw()))
}
