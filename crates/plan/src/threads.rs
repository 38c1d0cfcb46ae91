//! Planning on several threads, where nothing can go on until it has ended.

use std::thread;

const MOST_THREADS: usize = 8;

/// How many threads to take for work that would keep so many busy.
pub(crate) fn threads_for(wanted: u64) -> usize {
    if wanted <= 1 {
        return 1;
    }
    thread::available_parallelism().map_or(1, |cores| cores.get()).min(MOST_THREADS).min(wanted as usize)
}

/// Like `map`, with a thread for each input if there are several.
pub(crate) fn in_parallel<I: Send, O: Send>(inputs: Vec<I>, work: impl Fn(I) -> O + Sync) -> Vec<O> {
    if inputs.len() <= 1 {
        return inputs.into_iter().map(work).collect();
    }
    thread::scope(|scope| {
        let threads: Vec<_> = inputs.into_iter().map(|input| scope.spawn(|| work(input))).collect();
        threads.into_iter().map(|thread| thread.join().expect("planning does not panic")).collect()
    })
}
