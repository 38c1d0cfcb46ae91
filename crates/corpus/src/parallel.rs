//! Works through a list of files on several threads.

use std::{
    hash::{BuildHasher, RandomState},
    panic::resume_unwind,
    sync::Mutex,
    thread,
};

/// Starts the items in order, which suits disks, and returns the results in no order. After an error no more are
/// started. The threads are its own, and not rayon's, since they mostly wait and may use rayon themselves.
pub fn on_threads<T: Send, R: Send, E: Send>(
    threads: usize,
    items: Vec<T>,
    work: impl Fn(T) -> Result<R, E> + Sync,
) -> Result<Vec<R>, E> {
    let (threads, queue) = (threads.min(items.len()), Mutex::new(items.into_iter()));
    let next = || queue.lock().unwrap().next();
    let drain = || {
        let results: Result<Vec<_>, _> = std::iter::from_fn(next).map(&work).collect();
        results.inspect_err(|_| *queue.lock().unwrap() = Vec::new().into_iter())
    };
    thread::scope(|scope| {
        let (mut all, running) = (Vec::new(), Vec::from_iter((0..threads).map(|_| scope.spawn(drain))));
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
