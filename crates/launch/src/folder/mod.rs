//! The folder that one `reshuffle run` keeps its nodes' data in, from launch to launch.
//!
//! ```text
//! DIR/NAME/launch.json  run.lock  ID.sock  manifest  logs/NAME.log  master/job.json  worker/
//! ```
//!
//! `ID.sock` leads to the worker's socket, and is the command's way there. Each `run` makes its own and removes any
//! other, so that trainers which an earlier one left behind never reach its worker. In a launch that evicts,
//! `ID.sock.losses` tells the command's ranks of lost machines.
//!
//! | module | its part |
//! |---|---|
//! | `named`, `unnamed` | which folder a line takes, with `--job` and without |
//! | `claim`, `contents`, `note` | holding a folder, and reading what earlier launches have left in it |
//! | `clearing` | deleting an earlier job's data, or setting it aside |
//! | `lookup` | finding the masters' folders, for commands that are given a `--dir` |

mod claim;
mod clearing;
mod contents;
mod lookup;
mod named;
mod note;
mod unnamed;

use std::{
    env, fs,
    io::{self, ErrorKind},
    os::unix::fs::symlink,
    path::{Path, PathBuf},
    sync::{Mutex, MutexGuard},
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use reshuffle_corpus::{Manifest, needed_write};
use reshuffle_folder::{Folder, copy, create_folder, have_the_same_bytes, overwrite};
use reshuffle_plan::{Epoch, JobSpec};
use reshuffle_program::{host, job_corpus::JobManifests, logging};
use reshuffle_shell::ledger::FileLedger;
use reshuffle_store::FolderDisk;
use reshuffle_wire::{access::Role, control::LaunchId, record::JobRecord};
use rustix::fs::{CWD, RenameFlags, renameat_with};

pub use self::claim::PLACEHOLDER;
pub use self::clearing::Clearing;
use self::{
    claim::{Claim, LOCK, MAKE_WAY, OLD_LOCK},
    contents::Contents,
    note::{LAST_LAUNCH, NEXT_LAST_LAUNCH},
    unnamed::Choice,
};
use super::{
    LaunchFlags,
    leftovers::Tag,
    place::Place,
    rendezvous::protocol::{LastLaunch, Losses, Released, Rival, Start, Vote},
    wait::Wait,
};

const MANIFEST: &str = "manifest";
/// Has the id of the launch in which this machine was a spare, until it is in one.
const WAITED_FOR: &str = "waited-for";
const LOGS: &str = "logs";
const LOSSES_EXTENSION: &str = "losses";
const LOSSES_BLOCK_BYTES: usize = 4096;

pub struct MachineFolder {
    pub path: PathBuf,
    /// Where the command finds the worker.
    pub socket: PathBuf,
    /// As they were when the folder was claimed, or those of the folder that it may adopt.
    contents: Contents,
    rivals: Vec<Rival>,
    /// The launches in the folders that were passed over, since they were in use.
    beside: Vec<LastLaunch>,
    claims: Mutex<Claims>,
    /// As in the file [`WAITED_FOR`], which a full disk may refuse.
    waited_for: Mutex<Option<LaunchId>>,
}

struct Claims {
    own: Claim,
    /// Until the first launch with a name begins: the folder that the same line would take without it.
    unnamed: Option<Claim>,
}

impl MachineFolder {
    pub(super) fn claim(args: &LaunchFlags, place: &Place) -> Result<Self> {
        let mode = if args.dir.is_some() { 0o755 } else { 0o700 };
        let root = std::path::absolute(args.dir.clone().unwrap_or_else(default_root))?;
        create_folder(&root, mode).map_err(|error| claim::unusable(&root, &error))?;
        let named = args.job_name.name().map(|name| named::claim(&root, name, args, place)).transpose()?;
        let Choice { claim, rivals, beside } = match &named {
            Some(own) if own.contents.last.is_some() => Choice::default(),
            Some(_) => unnamed::of_the_same_job(&root, args, place)?,
            None => unnamed::any(&root, args, place)?,
        };
        let claims = match named {
            Some(own) => Claims { own, unnamed: claim },
            None => Claims { own: claim.expect("the numbers never run out"), unnamed: None },
        };
        let held = claims.unnamed.iter().chain([&claims.own]);
        held.filter_map(|it| Tag::of(&it.path).ok()).for_each(Tag::kill_leftovers);
        let (path, contents) =
            (claims.own.path.clone(), claims.unnamed.as_ref().unwrap_or(&claims.own).contents.clone());
        let socket = path.join(format!("{:012x}.sock", host::random() >> 16));
        let waited_for =
            Mutex::new(fs::read_to_string(path.join(WAITED_FOR)).ok().and_then(|it| it.parse().ok()));
        let folder = Self { path, socket, contents, rivals, beside, claims: Mutex::new(claims), waited_for };
        folder.replace_sockets().map_err(|error| claim::unusable(&folder.path, &error))?;
        Ok(folder)
    }

    fn claims(&self) -> MutexGuard<'_, Claims> {
        self.claims.lock().expect("nothing panics under it")
    }

    /// Whether a launch of the job that this one has not ruled out held a folder beside this.
    pub(super) fn is_beside_another(&self, start: &Start) -> bool {
        let is_another = |id| id != start.launch && !start.follows.contains(&id);
        self.beside.iter().any(|other| other.job == start.job && is_another(other.id))
    }

    /// Tells the ranks that wait for an epoch. They make no collective call, and so would not notice by themselves.
    ///
    /// The file swaps names with a spare, so that only the first call needs room on the disk.
    pub fn publish_losses(&self, losses: &Losses) -> io::Result<()> {
        let spare = self.path.join("next").with_extension(LOSSES_EXTENSION);
        let current = self.socket.with_added_extension(LOSSES_EXTENSION);
        let mut text = serde_json::to_vec(losses)?;
        text.resize(text.len().next_multiple_of(LOSSES_BLOCK_BYTES), b' ');
        overwrite(&spare, &text)?;
        if renameat_with(CWD, &spare, CWD, &current, RenameFlags::EXCHANGE).is_err() {
            fs::rename(&spare, current)?;
            _ = overwrite(&spare, &text);
        }
        Ok(())
    }

    fn replace_sockets(&self) -> io::Result<()> {
        for stale in self.entries().filter(|path| path.extension().is_some_and(|it| it == LOSSES_EXTENSION)) {
            _ = fs::remove_file(stale);
        }
        // A full disk may have no room for a new link.
        if let Some(earlier) =
            self.other_sockets().find(|it| it.read_link().is_ok_and(|to| to == workers_socket()))
        {
            _ = fs::rename(earlier, &self.socket);
        }
        self.other_sockets().try_for_each(|earlier| unless_missing(fs::remove_file(earlier)))?;
        self.link_socket()
    }

    fn link_socket(&self) -> io::Result<()> {
        if self.socket.is_symlink() {
            return Ok(());
        }
        symlink(workers_socket(), &self.socket)
    }

    fn entries(&self) -> impl Iterator<Item = PathBuf> {
        fs::read_dir(&self.path).into_iter().flatten().flatten().map(|entry| entry.path())
    }

    fn other_sockets(&self) -> impl Iterator<Item = PathBuf> {
        self.entries().filter(|path| {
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

    /// Whether a line with `--replace` waits for this folder.
    pub fn is_asked_for(&self) -> bool {
        fs::read_to_string(self.path.join(MAKE_WAY)).is_ok_and(|name| self.path.join(name) == self.socket)
    }

    pub fn last_launch(&self) -> Option<&LastLaunch> {
        self.contents.last.as_ref()
    }

    pub fn waited_for(&self) -> Option<LaunchId> {
        *self.waited_for.lock().expect("nothing panics under it")
    }

    pub fn note_waiting_for(&self, launch: LaunchId) {
        *self.waited_for.lock().expect("nothing panics under it") = Some(launch);
        _ = overwrite(&self.path.join(WAITED_FOR), launch.to_string().as_bytes());
    }

    pub fn released(&self) -> Option<Released> {
        self.contents.released.clone()
    }

    pub fn job_record(&self) -> Option<&JobRecord> {
        self.contents.record.as_ref()
    }

    pub fn changed_job(&self) -> Option<&JobSpec> {
        self.contents.changed.as_ref()
    }

    /// The job's settings and its last epoch, if a master has left its record here `since` that launch began.
    pub fn last_epoch(&self, since: LaunchId) -> Option<(JobSpec, Epoch)> {
        let saved = FileLedger::read(&self.node_dir(Role::Master)).ok()??;
        let decided = &saved.holder.record().filter(|it| it.number.launch >= since)?.payload;
        Some((decided.spec.clone(), decided.release.as_ref()?.epoch))
    }

    pub fn vote(&self) -> Option<Vote> {
        self.contents.vote.clone()
    }

    pub fn rivals(&self) -> Vec<Rival> {
        self.rivals.clone()
    }

    /// Whether the last launch is that of an unnamed job, whose folder may yet take this one's place.
    pub fn may_adopt(&self) -> bool {
        self.claims().unnamed.is_some()
    }

    /// Gives the unnamed job's folder this one's name, if the launch goes on from that job's. Otherwise leaves it.
    fn adopt_if_resumed(&self, launch: &LastLaunch) -> io::Result<()> {
        let mut claims = self.claims();
        let brings_changes =
            launch.came_late && self.changed_job().is_some() && self.contents.promised <= launch.id;
        let is_resumed = self.last_launch().is_some_and(|last| {
            last.job == launch.job && (launch.follows.contains(&last.id) || brings_changes)
        });
        let Some(unnamed) = claims.unnamed.take().filter(|_| is_resumed) else { return Ok(()) };
        // The unnamed folder has no manifest, or another job's, unless its machine ran a master or a sender.
        let of_the_job = launch.recipe.as_ref().and_then(|recipe| recipe.digest);
        if Manifest::open(&self.manifest()).is_ok_and(|kept| Some(kept.digest()) == of_the_job) {
            fs::rename(self.manifest(), unnamed.path.join(MANIFEST))?;
        }
        // A rename replaces only an empty folder. The lock goes last, since it marks the others as ours.
        for own in [&self.socket, &self.manifest(), &self.path.join(NEXT_LAST_LAUNCH), &self.path.join(LOCK)]
        {
            unless_missing(fs::remove_file(own))?;
        }
        let former = unnamed.path.clone();
        claims.own = unnamed;
        fs::rename(&former, &self.path)?;
        self.path.parent().map_or(Ok(()), |root| Folder::open(root)?.sync())?;
        logging::notice(&format!(
            "the job in {} now has a name, and is in {}",
            former.display(),
            self.path.display()
        ));
        self.replace_sockets()
    }

    /// Records a new launch, once the data that is in its way has been cleared.
    pub(super) fn begin(
        &self,
        launch: &LastLaunch,
        clearing: Clearing,
        can_inherit: bool,
        timeout: Duration,
    ) -> Result<()> {
        let shown = self.path.display();
        unless_missing(fs::remove_file(self.path.join(WAITED_FOR)))
            .with_context(|| format!("cannot write in {shown}"))?;
        self.adopt_if_resumed(launch).with_context(|| format!("cannot move the job's folder to {shown}"))?;
        unless_missing(fs::rename(self.path.join(OLD_LOCK), self.path.join(LOCK)))
            .with_context(|| format!("cannot write in {shown}"))?;
        self.clear(clearing, can_inherit.then_some(launch))
            .with_context(|| format!("cannot remove the earlier job's data from {shown}"))?;
        let mut wait = Wait::new(timeout);
        host::retry_while_disk_is_full(|| {
            wait.go_on(&format!("room on the disk of {shown}"))?;
            self.record(launch).with_context(|| format!("cannot write in {shown}"))
        })
    }

    pub fn record(&self, launch: &LastLaunch) -> io::Result<()> {
        note::write(&self.claims().own.handle, &self.path, launch)
    }

    /// Writes again what marks the folder as ours, if that has been deleted under the launch. The nodes make their
    /// folders anew, and the next launch would take those for a stranger's.
    pub fn restore_marks(&self, launch: &LastLaunch) -> io::Result<()> {
        let (lock, last_launch) = (self.path.join(LOCK), self.path.join(LAST_LAUNCH));
        if !lock.exists() || !last_launch.exists() {
            create_folder(&self.path, 0o700)?;
            overwrite(&lock, &[])?;
            overwrite(&last_launch, &note::encode(launch)?)?;
        }
        self.link_socket()
    }

    /// Keeps a manifest for the nodes, which a later `reshuffle index` cannot change under them.
    pub fn keep_manifest(&self, from: &Path) -> Result<()> {
        let own = self.manifest();
        needed_write(&own, || link_or_copy(from, &own))
            .or_else(|error| if have_the_same_bytes(from, &own) { Ok(()) } else { Err(error) })
            .with_context(|| format!("cannot copy the manifest to {}", own.display()))
    }

    pub fn manifest(&self) -> PathBuf {
        self.path.join(MANIFEST)
    }

    /// The manifest that the last launch has kept.
    pub fn last_manifest(&self) -> PathBuf {
        self.claims().unnamed.as_ref().map_or(&self.path, |unnamed| &unnamed.path).join(MANIFEST)
    }

    pub fn has_the_last_manifest(&self) -> bool {
        let Some(spec) = self.job_record().map(|record| &record.payload.spec) else { return false };
        let first = Manifest::open(&self.last_manifest()).ok().filter(|it| it.digest() == spec.corpus);
        let kept = first.map(|first| JobManifests::new(first, None, None));
        kept.is_some_and(|kept| spec.additions().iter().all(|it| kept.on_this_machine(it).is_some()))
    }

    pub fn node_dir(&self, role: Role) -> PathBuf {
        self.path.join(role.name())
    }

    pub fn log(&self, node: &str) -> PathBuf {
        self.path.join(LOGS).join(format!("{node}.log"))
    }
}

fn workers_socket() -> PathBuf {
    Path::new(Role::Worker.name()).join(FolderDisk::SOCKET)
}

/// Replaces `to` in one step, and durably.
pub fn link_or_copy(from: &Path, to: &Path) -> io::Result<()> {
    let from = from.canonicalize()?;
    // It may be the only manifest that is left of a corpus as it was.
    if to.canonicalize().is_ok_and(|to| to == from) {
        return Ok(());
    }
    // Machines may share the folder of a cache.
    let draft = to.with_added_extension(format!("{:016x}.next", host::random()));
    let outcome = fs::hard_link(&from, &draft)
        .or_else(|_| copy(&from, &draft).map(drop))
        .and_then(|()| fs::File::open(&draft)?.sync_all())
        .and_then(|()| fs::rename(&draft, to));
    // A rename leaves both names if they are links to one file.
    unless_missing(fs::remove_file(&draft))?;
    outcome?;
    to.parent().map_or(Ok(()), |folder| Folder::open(folder)?.sync())
}

fn unless_missing(removal: io::Result<()>) -> io::Result<()> {
    removal.or_else(|error| if error.kind() == ErrorKind::NotFound { Ok(()) } else { Err(error) })
}

fn default_root() -> PathBuf {
    env::temp_dir().join(format!("reshuffle-{}", rustix::process::geteuid().as_raw()))
}
