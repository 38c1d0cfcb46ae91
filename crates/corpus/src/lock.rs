//! Makes processes take turns at a path, also on machines that share it through a file system with poor locks.
//!
//! Where `flock` holds on one machine only, or not at all, the holder also keeps a *lease*: a file that it creates
//! exclusively and keeps rewriting. A waiter takes over a lease that has stopped changing, and then does not wait again
//! for the other leases that its holder left.

use std::{
    fs::{self, TryLockError},
    io::{self, ErrorKind},
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
    sync::{
        LazyLock, Mutex,
        mpsc::{self, RecvTimeoutError},
    },
    thread,
    time::{Duration, Instant},
};

use reshuffle_folder::{create_parents, no_follow, open_or_create, read_input};

use crate::{mount::Mount, parallel::unique_number};

const RENEW_EVERY: Duration = Duration::from_secs(1);
const LOOK_EVERY: Duration = Duration::from_millis(100);
/// The waiter measures this on its own clock, so the machines' clocks need not agree.
const LAPSES_AFTER: Duration = Duration::from_secs(20);

/// File systems that only one machine mounts.
const LOCAL: [&str; 10] =
    ["btrfs", "ext2", "ext3", "ext4", "f2fs", "overlay", "ramfs", "tmpfs", "xfs", "zfs"];
/// The options under which Lustre and NFS pass `flock` to their servers.
const WITH_SHARED_LOCKS: [&str; 3] = ["flock", "local_lock=none", "local_lock=posix"];

/// A lock that is held until it is dropped.
pub struct Lock {
    _lease: Option<Lease>,
    pub file: fs::File,
    /// Whether it also keeps out those who ask for a [shared](Self::shared) one, on all machines.
    pub excludes_sharers: bool,
}

impl Lock {
    /// Calls `on_wait` before it waits for another holder.
    pub fn exclusive(path: &Path, on_wait: impl Fn()) -> io::Result<Self> {
        let file = open(path)?;
        // Any other error means that the file system has no locks.
        let is_locked = match file.try_lock() {
            Err(TryLockError::WouldBlock) => {
                on_wait();
                file.lock().map(|()| true)?
            }
            outcome => outcome.is_ok(),
        };
        let excludes_sharers = is_locked && holds_everywhere(path, &file);
        let lease = (!excludes_sharers)
            .then(|| Lease::take(&path.with_added_extension("lease"), LAPSES_AFTER, on_wait));
        Ok(Self { _lease: lease.transpose()?, file, excludes_sharers })
    }

    /// Waits for an exclusive holder, as far as the file system shows one.
    pub fn shared(path: &Path) -> io::Result<Self> {
        let file = open(path)?;
        _ = file.lock_shared();
        Ok(Self { _lease: None, file, excludes_sharers: false })
    }

    /// Returns `None` if the file system shows another holder. It takes no lease.
    pub fn if_free(path: &Path) -> io::Result<Option<Self>> {
        let file = open(path)?;
        let excludes_sharers = match file.try_lock() {
            Err(TryLockError::WouldBlock) => return Ok(None),
            outcome => outcome.is_ok() && holds_everywhere(path, &file),
        };
        Ok(Some(Self { _lease: None, file, excludes_sharers }))
    }
}

fn open(path: &Path) -> io::Result<fs::File> {
    create_parents(path)?;
    open_or_create(path, fs::File::options().read(true).write(true))
}

/// Whether every process that can open this file runs on this machine.
pub fn is_on_a_local_disk(file: &fs::File) -> bool {
    Mount::of(file).is_some_and(|mount| LOCAL.contains(&mount.kind.as_str()))
}

/// Whether the exclusive lock on `locked` is known to keep out everybody who can open `path`.
fn holds_everywhere(path: &Path, locked: &fs::File) -> bool {
    let passes_locks_on = |mount: Mount| mount.options.split(',').any(|it| WITH_SHARED_LOCKS.contains(&it));
    let second = no_follow().write(true).open(path);
    (is_on_a_local_disk(locked) || Mount::of(locked).is_some_and(passes_locks_on))
        && second.is_ok_and(|it| matches!(it.try_lock(), Err(TryLockError::WouldBlock)))
}

/// A number for this process, and the start of the clock by which it dates its renewals.
static HOLDER: LazyLock<(u64, Instant)> = LazyLock::new(|| (unique_number(), Instant::now()));
/// The last renewal of each lease that this process has seen lapse.
static LAPSED: Mutex<Vec<Renewal>> = Mutex::new(Vec::new());

/// Who renewed a lease, and when by its own clock.
#[derive(Clone, Copy)]
struct Renewal {
    holder: u64,
    at: Duration,
}

impl Renewal {
    fn now() -> Self {
        Self { holder: HOLDER.0, at: HOLDER.1.elapsed() }
    }

    fn after(self, token: [u8; 8]) -> Vec<u8> {
        [token, self.holder.to_le_bytes(), (self.at.as_millis() as u64).to_le_bytes()].concat()
    }

    fn of(lease: &[u8]) -> Option<Self> {
        let ([_token, holder, at], []) = lease.as_chunks() else { return None };
        Some(Self { holder: u64::from_le_bytes(*holder), at: Duration::from_millis(u64::from_le_bytes(*at)) })
    }

    /// Whether it is known to be as old as one that has lapsed. A holder renews its leases at most a period apart.
    fn has_lapsed(self) -> bool {
        LAPSED.lock().unwrap().iter().any(|it| it.holder == self.holder && self.at <= it.at + 2 * RENEW_EVERY)
    }
}

pub struct Lease {
    path: PathBuf,
    /// The file starts with this, and the last [`Renewal`] follows.
    token: [u8; 8],
    /// The thread that renews it ends when the channel closes.
    renewer: Option<(mpsc::Sender<()>, thread::JoinHandle<()>)>,
}

impl Lease {
    /// At a path that no other process has.
    pub fn take_new(path: &Path) -> io::Result<Self> {
        Self::take(path, LAPSES_AFTER, || ())
    }

    /// Watches the leases that `list` gives, until one is renewed or taken, or all have gone or lapsed.
    pub fn is_any_renewed<I: Iterator<Item = PathBuf>>(list: impl Fn() -> I) -> bool {
        let look = || Vec::from_iter(list().flat_map(|path| read_input(&path)));
        let (first, began) = (look(), Instant::now());
        while !first.is_empty() && began.elapsed() < LAPSES_AFTER {
            thread::sleep(LOOK_EVERY);
            match look() {
                now if now.is_empty() => break,
                now if now.iter().any(|it| !first.contains(it)) => return true,
                _ => {}
            }
        }
        false
    }

    fn take(path: &Path, lapses_after: Duration, on_wait: impl Fn()) -> io::Result<Self> {
        let create = |path: &Path| match no_follow().write(true).create_new(true).open(path) {
            Err(error) if error.kind() == ErrorKind::AlreadyExists => Ok(None),
            outcome => outcome.map(Some),
        };
        let (read, mut last_seen) = (|| read_input(path).ok(), None);
        let file = loop {
            if let Some(file) = create(path)? {
                break file;
            }
            let seen = read();
            if last_seen.is_none() {
                on_wait();
            }
            last_seen.take_if(|(before, _)| *before != seen);
            let since = last_seen.get_or_insert_with(|| (seen.clone(), Instant::now())).1;
            // Only one waiter can create the next lease. Should that one die too, the next round has another name.
            let renewal = seen.as_deref().and_then(Renewal::of);
            let waits = since.elapsed().as_millis() / lapses_after.as_millis();
            let round = waits.max(renewal.is_some_and(Renewal::has_lapsed).into());
            let next = path.with_added_extension(round.to_string());
            if round > 0
                && let Some(file) = create(&next)?
            {
                if read() == seen {
                    LAPSED.lock().unwrap().extend(renewal.filter(|_| waits > 0));
                    file.write_all_at(&unique_number().to_le_bytes(), 0).and_then(|()| file.sync_data())?;
                    break fs::rename(&next, path).map(|()| file)?;
                }
                _ = fs::remove_file(&next);
            }
            thread::sleep(LOOK_EVERY);
        };
        let (token, (running, ended)) = (unique_number().to_le_bytes(), mpsc::channel());
        // A network file system shows a write to other machines only once it is synced.
        let renew =
            move || file.write_all_at(&Renewal::now().after(token), 0).and_then(|()| file.sync_data());
        renew().inspect_err(|_| _ = fs::remove_file(path))?;
        let renewer = reshuffle_threads::spawn(move || {
            while ended.recv_timeout(RENEW_EVERY) == Err(RecvTimeoutError::Timeout) {
                _ = renew();
            }
        });
        Ok(Self { path: path.into(), token, renewer: Some((running, renewer)) })
    }
}

impl Drop for Lease {
    fn drop(&mut self) {
        if let Some((running, renewer)) = self.renewer.take() {
            drop(running);
            _ = renewer.join();
        }
        // A process that was paused may have lost it.
        if read_input(&self.path).is_ok_and(|it| it.starts_with(&self.token)) {
            _ = fs::remove_file(&self.path);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

    use super::*;

    #[test]
    fn waiters_take_over_a_dead_holders_lease_one_at_a_time() {
        let (dir, is_held) = (tempfile::tempdir().unwrap(), AtomicBool::new(false));
        let path = dir.path().join("lease");
        fs::write(&path, "left by a process that was killed").unwrap();
        let hold = || {
            let _lease = Lease::take(&path, 3 * RENEW_EVERY, || ()).unwrap();
            assert!(!is_held.swap(true, SeqCst));
            thread::sleep(2 * LOOK_EVERY);
            is_held.store(false, SeqCst);
        };
        thread::scope(|scope| (0..4).for_each(|_| _ = scope.spawn(hold)));
        assert_eq!(fs::read_dir(dir.path()).unwrap().count(), 0);
    }

    #[test]
    fn only_the_leases_that_stopped_with_a_lapsed_one_are_taken_at_once() {
        let dir = tempfile::tempdir().unwrap();
        let is_awaited = |holder, millis| {
            let (path, lapses_after) = (dir.path().join("lease"), RENEW_EVERY);
            fs::write(&path, Renewal { holder, at: Duration::from_millis(millis) }.after([0; 8])).unwrap();
            let looks = Instant::now();
            // With no end to the wait, only what is known of the holder can free the lease.
            let is_known = Renewal::of(&fs::read(&path).unwrap()).unwrap().has_lapsed();
            Lease::take(&path, if is_known { Duration::MAX } else { lapses_after }, || ()).unwrap();
            !is_known && looks.elapsed() >= lapses_after
        };
        assert!(is_awaited(1, 5000));
        assert!(!is_awaited(1, 4100) && !is_awaited(1, 5900));
        assert!(is_awaited(2, 5000), "another process");
        assert!(is_awaited(1, 30_000), "the same process, which was only paused");
    }
}
