//! Planning on several threads, where nothing can go on until it has ended.

use std::thread;

use reshuffle_threads::spawn_in;

const MOST_THREADS: usize = 8;
const SORTED_A_THREAD: usize = 250_000;
const ITEMS_WORTH_A_THREAD: usize = 10_000;

/// How many threads to take for work that would keep so many busy.
pub(crate) fn threads_for(wanted: u64) -> usize {
    if wanted <= 1 {
        return 1;
    }
    thread::available_parallelism().map_or(1, |cores| cores.get()).min(MOST_THREADS).min(wanted as usize)
}

/// As `sort_unstable_by_key`, on several threads if the list is long.
pub fn sort_long_by_key<T: Send, K: Ord>(items: &mut [T], key: impl Fn(&T) -> K + Copy + Send) {
    sort_on(threads_for((items.len() / SORTED_A_THREAD) as u64), items, key);
}

fn sort_on<T: Send, K: Ord>(threads: usize, items: &mut [T], key: impl Fn(&T) -> K + Copy + Send) {
    if threads == 1 || items.is_sorted_by_key(key) {
        return items.sort_unstable_by_key(key);
    }
    let (lower, _, upper) = items.select_nth_unstable_by_key(items.len() / threads * (threads / 2), key);
    thread::scope(|scope| {
        spawn_in(scope, move || sort_on(threads / 2, lower, key));
        sort_on(threads - threads / 2, upper, key);
    });
}

/// Runs both, and returns what `main` does. `side` gets a thread of its own if it goes over enough `items`.
pub fn beside<T>(items: usize, side: impl FnOnce() + Send, main: impl FnOnce() -> T) -> T {
    if threads_for((items / ITEMS_WORTH_A_THREAD) as u64 + 1) == 1 {
        side();
        return main();
    }
    thread::scope(|scope| {
        spawn_in(scope, side);
        main()
    })
}

/// Like `map`, with a thread for each input if there are several.
pub(crate) fn in_parallel<I: Send, O: Send>(inputs: Vec<I>, work: impl Fn(I) -> O + Sync) -> Vec<O> {
    if inputs.len() <= 1 {
        return inputs.into_iter().map(work).collect();
    }
    thread::scope(|scope| {
        let threads: Vec<_> = inputs.into_iter().map(|input| spawn_in(scope, || work(input))).collect();
        threads.into_iter().map(|thread| thread.join().expect("planning does not panic")).collect()
    })
}

#[cfg(test)]
mod tests {
    use std::{env, fs, process::Command, sync::mpsc, time::Duration};

    use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

    use super::*;

    #[test]
    fn a_shortage_of_threads_is_waited_out() {
        const PLAN: &str = "RESHUFFLE_TEST_PLAN";
        let plans: [fn(); 3] = [
            || sort_on(2, &mut [3, 1, 2, 0], |&it| it),
            || assert_eq!(beside(usize::MAX / 2, || (), || 7), 7),
            || assert_eq!(in_parallel(vec![1, 2], |it| it + 1), [2, 3]),
        ];
        let Ok(number) = env::var(PLAN) else {
            // Each gets a process, since the stack of a thread that has ended may be used again.
            for number in 0..plans.len() {
                let mut copy = Command::new(env::current_exe().unwrap());
                copy.args(["--exact", thread::current().name().unwrap()]).env(PLAN, number.to_string());
                let output = copy.env("RUST_MIN_STACK", (512 << 20).to_string()).output();
                assert!(output.as_ref().unwrap().status.success(), "{output:?}");
            }
            return;
        };
        let (usual, (tell, told)) = (getrlimit(Resource::As), mpsc::sync_channel(0));
        thread::spawn(move || {
            told.iter().take(2).for_each(|()| ());
            thread::sleep(Duration::from_millis(200));
            setrlimit(Resource::As, usual).unwrap();
        });
        tell.send(()).unwrap();
        let status = fs::read_to_string("/proc/self/status").unwrap();
        let mapped_kb = status.split_whitespace().skip_while(|it| *it != "VmSize:").nth(1).unwrap();
        // That leaves room for all but a stack.
        let limit = (mapped_kb.parse::<u64>().unwrap() << 10) + (200 << 20);
        setrlimit(Resource::As, Rlimit { current: Some(limit), ..usual }).unwrap();
        assert!(thread::Builder::new().spawn(|| ()).is_err());
        tell.send(()).unwrap();
        plans[number.parse::<usize>().unwrap()]();
    }

    #[test]
    fn any_number_of_threads_sorts_alike() {
        let items = Vec::from_iter((0..1000_u32).map(|it| it * it % 701));
        let mut expected = items.clone();
        expected.sort_unstable();
        for threads in 1..=MOST_THREADS {
            let mut sorted = items.clone();
            sort_on(threads, &mut sorted, |&it| it);
            assert_eq!(sorted, expected);
        }
    }
}
