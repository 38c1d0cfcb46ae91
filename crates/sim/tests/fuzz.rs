//! A short, seeded turn of every fuzz target. `make fuzz` runs them for longer, guided by coverage.

use std::{
    alloc::{GlobalAlloc, Layout, System},
    cell::Cell,
    panic::catch_unwind,
};

use reshuffle_sim::fuzz::{Target, mutate};

/// A few blocks' worth, where inputs are some tens of kilobytes.
const MAX_BYTES: isize = 32 << 20;

thread_local! {
    /// Bytes in use, and their peak.
    static HEAP: Cell<(isize, isize)> = const { Cell::new((0, 0)) };
}

struct Metered;

fn meter(change: isize) {
    let (bytes, peak) = HEAP.get();
    HEAP.set((bytes + change, peak.max(bytes + change)));
}

// SAFETY: every call is passed on unchanged to the system's allocator.
unsafe impl GlobalAlloc for Metered {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        meter(layout.size() as isize);
        unsafe { System.alloc(layout) }
    }

    unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
        meter(-(layout.size() as isize));
        unsafe { System.dealloc(pointer, layout) }
    }
}

#[global_allocator]
static ALLOCATOR: Metered = Metered;

fn fuzz(target: Target, inputs: u64) {
    let examples = target.examples();
    for (seed, example) in (0..inputs).zip(examples.iter().cycle()) {
        let input = mutate(example, seed);
        HEAP.set((0, 0));
        assert!(catch_unwind(|| target.feed(&input)).is_ok(), "input {seed} made it panic");
        assert!(HEAP.get().1 <= MAX_BYTES, "input {seed} made it allocate {} bytes", HEAP.get().1);
    }
}

macro_rules! targets {
    ($($name:ident: $target:ident, $inputs:literal;)+) => {
        $(#[test]
        fn $name() {
            fuzz(Target::$target, $inputs);
        })+
    };
}

targets! {
    frames_and_blocks: Frames, 5000;
    datagrams: Datagrams, 5000;
    messages: Messages, 20_000;
    manifests: Manifest, 2000;
    stores: Store, 2000;
    a_master: Master, 2000;
    a_sender: Sender, 1000;
    a_relay: Relay, 2000;
    a_worker: Worker, 1000;
}
