//! Works through a list of files on several threads.

use std::{
    hash::{BuildHasher, RandomState},
    panic::resume_unwind,
    sync::{Mutex, Once},
    thread,
};

/// Starts rayon's pool, and waits out a shortage of threads. Left to itself, rayon tries once, and panics ever after.
pub fn start_the_pool() {
    static STARTED: Once = Once::new();
    let spawn = |thread: rayon::ThreadBuilder| {
        reshuffle_threads::spawn(|| thread.run());
        Ok(())
    };
    STARTED.call_once(|| _ = rayon::ThreadPoolBuilder::new().spawn_handler(spawn).build_global());
}

/// Starts the items in order, which suits disks, and returns the results in no order. After an error no more are
/// started. The threads are its own, and not rayon's, since they mostly wait and may use rayon themselves.
pub fn on_threads<T: Send, R: Send, E: Send>(
    threads: usize,
    items: Vec<T>,
    work: impl Fn(T) -> Result<R, E> + Sync,
) -> Result<Vec<R>, E> {
    start_the_pool();
    let (threads, queue) = (threads.min(items.len()), Mutex::new(items.into_iter()));
    let next = || queue.lock().unwrap().next();
    let drain = || {
        let results: Result<Vec<_>, _> = std::iter::from_fn(next).map(&work).collect();
        results.inspect_err(|_| *queue.lock().unwrap() = Vec::new().into_iter())
    };
    thread::scope(|scope| {
        // In a shortage of threads, fewer do the work.
        let first = (threads > 0).then(|| reshuffle_threads::spawn_in(scope, drain));
        let more = (1..threads).map_while(|_| thread::Builder::new().spawn_scoped(scope, drain).ok());
        let (mut all, running) = (Vec::new(), Vec::from_iter(first.into_iter().chain(more)));
        for thread in running {
            all.extend(thread.join().unwrap_or_else(|panic| resume_unwind(panic))?);
        }
        Ok(all)
    })
}

/// For the name of a file that threads, processes and machines may write side by side.
pub fn unique_number() -> u64 {
    RandomState::new().hash_one(())
}

#[cfg(test)]
mod tests {
    use std::{env, fs, process::Command, sync::mpsc, time::Duration};

    use rayon::prelude::*;
    use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

    use super::*;

    #[test]
    fn a_shortage_of_threads_costs_only_time() {
        const IS_COPY: &str = "RESHUFFLE_TEST_IS_A_COPY";
        if env::var_os(IS_COPY).is_none() {
            let mut copy = Command::new(env::current_exe().unwrap());
            copy.args(["--exact", thread::current().name().unwrap()]).env(IS_COPY, "1");
            let output =
                copy.env("RUST_MIN_STACK", (512 << 20).to_string()).env("RAYON_NUM_THREADS", "2").output();
            return assert!(output.as_ref().unwrap().status.success(), "{output:?}");
        }
        let (usual, (begin, shortages)) = (getrlimit(Resource::As), mpsc::sync_channel(0));
        let (end, ends) = mpsc::sync_channel(0);
        thread::spawn(move || {
            for () in shortages {
                thread::sleep(Duration::from_millis(200));
                setrlimit(Resource::As, usual).unwrap();
                end.send(()).unwrap();
            }
        });
        // The first shortage meets the pool, and the second the threads of the call itself.
        for _ in 0..2 {
            let status = fs::read_to_string("/proc/self/status").unwrap();
            let mapped_kb = status.split_whitespace().skip_while(|it| *it != "VmSize:").nth(1).unwrap();
            // That leaves room for all but a stack.
            let limit = (mapped_kb.parse::<u64>().unwrap() << 10) + (200 << 20);
            setrlimit(Resource::As, Rlimit { current: Some(limit), ..usual }).unwrap();
            assert!(thread::Builder::new().spawn(|| ()).is_err());
            begin.send(()).unwrap();
            let sums = on_threads(4, vec![10, 20], |end: u32| Ok::<u32, ()>((0..end).into_par_iter().sum()));
            assert_eq!(sums.unwrap().iter().sum::<u32>(), 45 + 190);
            ends.recv().unwrap();
        }
    }
}
