//! Keeping other processes out of a machine's folder.

use std::{
    fs::{self, File, TryLockError},
    io,
    path::{Path, PathBuf},
    thread,
};

use reshuffle_folder::{ClaimError, Folder, overwrite};
use reshuffle_program::host;
use reshuffle_wire::access::Role;

use super::{MANIFEST, contents::Contents, note::read_last_launch};
use crate::{
    LaunchFlags,
    wait::{ASK_AGAIN_AFTER, Wait},
};

pub const LOCK: &str = "run.lock";
/// 0.1.0 takes only a folder that has this, and deletes its job if it reads the corpus otherwise.
pub const OLD_LOCK: &str = "launch.lock";

/// Asks the `run` whose socket it names to make way, if no master is left to ask that.
pub const MAKE_WAY: &str = "make-way";
/// Has the address and the incarnation of what answers in the master's place, while the corpus is indexed.
pub const PLACEHOLDER: &str = "indexing.json";

/// A folder that neither another `run` nor any node holds, and what was in it.
pub struct Claim {
    pub path: PathBuf,
    pub contents: Contents,
    pub handle: Folder,
    /// A lock on a folder holds only on one machine. This one also keeps out others that share the file system.
    _lock: File,
}

impl Claim {
    /// Absent if the folder is in use.
    pub fn try_new(path: &Path) -> anyhow::Result<Option<Self>> {
        let shown = path.display();
        match Self::new(path) {
            Ok(claim) => Ok(Some(claim)),
            Err(ClaimError::InUse) => Ok(None),
            Err(ClaimError::Foreign(name)) => {
                anyhow::bail!("{shown} holds {name:?}, which is not ours; give another --dir")
            }
            Err(ClaimError::NoLocks(problem)) => anyhow::bail!("{shown} {problem}"),
            Err(ClaimError::Unusable(error)) => Err(unusable(path, &error)),
        }
    }

    /// Waits for the launch that holds the folder, or stops it under `--replace`. Absent if the folder is in use, and
    /// its holder no longer `is_awaited`.
    pub fn after_the_launch_in(
        path: &Path,
        args: &LaunchFlags,
        advice: &str,
        is_awaited: impl Fn() -> bool,
    ) -> anyhow::Result<Option<Self>> {
        let holder = format!("an earlier launch of this job to end, which holds {}", path.display());
        let mut awaited = format!(
            "{holder}; {}; {advice}",
            if args.replace { "if it goes on, its output may say why" } else { "stop it, or give --replace" }
        );
        // A later note would be of a launch that has begun meanwhile.
        let earlier = read_last_launch(path);
        let (mut wait, mut may_replace) = (Wait::new(args.launch_timeout), false);
        loop {
            let claim = Self::try_new(path)?;
            if claim.is_some() || !is_awaited() {
                return Ok(claim);
            }
            wait.go_on(&awaited)?;
            if let Some(earlier) = &earlier {
                if !may_replace && args.may_replace(earlier, &path.join(MANIFEST))? {
                    may_replace = true;
                    _ = overwrite(
                        &path.join(MAKE_WAY),
                        earlier.socket.as_deref().unwrap_or_default().as_bytes(),
                    );
                }
                if may_replace
                    && args.security.has(Role::Operator)?
                    && let Some(other) = earlier.ask_to_end(&args.security.load(&[Role::Operator])?)
                {
                    awaited = format!("{holder}; stop it yourself, since --replace cannot: {other}");
                }
            }
            thread::sleep(earlier.as_ref().map_or(ASK_AGAIN_AFTER, |it| it.pause(ASK_AGAIN_AFTER)));
        }
    }

    fn new(path: &Path) -> Result<Self, ClaimError> {
        let handle = Folder::claim(path, |_| lock_in(path).exists())?;
        let lock = overwrite(&lock_in(path), &[])?;
        // Not every shared file system has locks, and the folder's own is enough for a local one.
        if let Err(TryLockError::WouldBlock) = lock.try_lock() {
            return Err(ClaimError::InUse);
        }
        // The nodes of a `run` that was just killed take a moment to follow it.
        let node_dirs = [Role::Master, Role::Worker].map(|role| path.join(role.name()));
        for dir in node_dirs.iter().filter(|dir| dir.exists()) {
            host::retry_while_busy(
                || Folder::claim(dir, |_| true),
                |error| matches!(error, ClaimError::InUse),
            )?;
        }
        _ = fs::remove_file(path.join(MAKE_WAY));
        _ = fs::remove_file(path.join(PLACEHOLDER));
        Ok(Self { path: path.into(), contents: Contents::read(path), handle, _lock: lock })
    }
}

/// The lock keeps its old name until a launch begins, so that one which is refused leaves the way back open.
pub fn lock_in(path: &Path) -> PathBuf {
    Some(path.join(OLD_LOCK)).filter(|old| old.exists()).unwrap_or_else(|| path.join(LOCK))
}

pub fn unusable(path: &Path, error: &io::Error) -> anyhow::Error {
    anyhow::anyhow!("cannot use {}: {error}; give --dir a folder that you can write to", path.display())
}
