//! Threads that a process cannot lose without ending.
//!
//! A process that outlives one of its threads looks sound to the others, and never does that thread's work
//! again. One that ends is started anew, or evicted. See journal/bugs/launches/run-outlived-its-lookout.md.

use std::{
    io::{self, Write, stderr},
    panic::{AssertUnwindSafe, catch_unwind},
    process,
    sync::mpsc,
    thread::{self, JoinHandle, Scope, ScopedJoinHandle},
    time::{Duration, Instant},
};

/// How long a machine may be out of process ids or memory, as while another program starts too many threads.
const SHORTAGE_PATIENCE: Duration = Duration::from_secs(60);
const TRY_EVERY: Duration = Duration::from_millis(50);

/// Like [`thread::spawn`], but a panic of the thread aborts the process, and a shortage of threads is waited out.
pub fn spawn<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> JoinHandle<T> {
    let work = || catch_unwind(AssertUnwindSafe(work)).unwrap_or_else(|_| process::abort());
    outlasting_a_shortage(work, |run| thread::Builder::new().spawn(run))
}

/// Like [`Scope::spawn`], but a shortage of threads is waited out.
pub fn spawn_in<'scope, T: Send + 'scope>(
    scope: &'scope Scope<'scope, '_>,
    work: impl FnOnce() -> T + Send + 'scope,
) -> ScopedJoinHandle<'scope, T> {
    outlasting_a_shortage(work, |run| thread::Builder::new().spawn_scoped(scope, run))
}

type Work<'a, T> = Box<dyn FnOnce() -> T + Send + 'a>;

fn outlasting_a_shortage<'a, T: 'a, Handle>(
    work: impl FnOnce() -> T + Send + 'a,
    start: impl Fn(Work<'a, T>) -> io::Result<Handle>,
) -> Handle {
    let began = Instant::now();
    loop {
        // A failed start drops its closure, so the work follows only once the thread exists.
        let (hand_over, take) = mpsc::channel::<Work<'a, T>>();
        match start(Box::new(move || take.recv().expect("the work follows at once")())) {
            Ok(thread) => {
                hand_over.send(Box::new(work)).expect("the thread waits for its work");
                return thread;
            }
            Err(_) if began.elapsed() < SHORTAGE_PATIENCE => thread::sleep(TRY_EVERY),
            Err(error) => {
                _ = writeln!(stderr(), "error: cannot start a thread: {error}; see `ulimit -u` and pids.max");
                process::abort()
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::{env, os::unix::process::ExitStatusExt, process::Command};

    use rustix::process::{Resource, Rlimit, Signal, getrlimit, setrlimit};

    use super::*;

    /// Runs the calling test again in a process of its own, where this returns `None`.
    fn status_of_a_copy() -> Option<process::ExitStatus> {
        const IS_COPY: &str = "RESHUFFLE_TEST_IS_A_COPY";
        if env::var_os(IS_COPY).is_some() {
            setrlimit(Resource::Core, Rlimit { current: Some(0), maximum: Some(0) }).unwrap();
            return None;
        }
        let mut copy = Command::new(env::current_exe().unwrap());
        copy.args(["--exact", thread::current().name().unwrap()]).env(IS_COPY, "1");
        Some(copy.output().unwrap().status)
    }

    #[test]
    fn a_threads_panic_ends_the_process() {
        match status_of_a_copy() {
            Some(status) => assert_eq!(status.signal(), Some(Signal::ABORT.as_raw())),
            None => _ = spawn(|| panic!("a bug")).join(),
        }
    }

    #[test]
    fn a_shortage_of_threads_is_waited_out() {
        if let Some(status) = status_of_a_copy() {
            return assert!(status.success(), "{status}");
        }
        let (usual, (tell, told)) = (getrlimit(Resource::As), mpsc::sync_channel(0));
        let relief = spawn(move || {
            told.iter().take(2).for_each(|()| ());
            thread::sleep(4 * TRY_EVERY);
            setrlimit(Resource::As, usual).unwrap();
        });
        tell.send(()).unwrap();
        // No stack can be mapped under this limit.
        setrlimit(Resource::As, Rlimit { current: Some(0), ..usual }).unwrap();
        let is_short = thread::Builder::new().spawn(|| ()).is_err();
        tell.send(()).unwrap();
        assert_eq!(spawn(|| 7).join().unwrap(), 7);
        relief.join().unwrap();
        assert!(is_short);
    }
}
