//! Has the kernel read the coming samples, once reads that go in order have had to wait for the disk.
//!
//! A thread hints at the rest of the reader's stretch of positions and at the next stretch, and then ends. Another
//! starts when the reader enters that next stretch, or waits again. The hints include the positions of the machine's
//! other trainers, since their samples lie among ours. Hints are only advice: they cover samples that are listed as
//! readable, and never ask the worker for anything. See journal/trainers-read-ahead.md.
//!
//! All positions here are those of the release. The state is only atomics, which a fork cannot inherit locked.

mod claim;
mod stretches;

use std::{
    fs::File,
    ops::Range,
    os::unix::fs::FileExt,
    process,
    sync::{
        Arc,
        atomic::{AtomicU8, AtomicU32, AtomicUsize, Ordering::Relaxed},
    },
    thread,
    time::{Duration, Instant},
};

use reshuffle_list::Extents;
use reshuffle_wire::local::SliceHeader;

use self::{claim::Claim, stretches::Stretches};
use crate::{
    files::Files,
    fork::between_forks,
    lists::Lists,
    page_cache,
    ready::{Extent, total_bytes},
};

const NEVER: usize = usize::MAX;
/// Reads go in order once so many in a row were each within a sixteenth of the slice from the one before.
const READS_IN_ORDER: usize = 4;
const ALWAYS_WATCHED_BYTES: usize = 16 << 10;
/// A stretch counts as cached if so many of its samples are.
const PROBES: usize = 32;
const SAMPLES_FOR_THE_MEAN: usize = 256;
/// A fork waits for the hints that are under way, and an ended lease is noticed only between two such groups.
const PIECES_AT_ONCE: usize = 64;
/// A hint of one page costs more processor time than a fast disk needs to read it.
const MOST_THREADS: usize = 4;
/// A hint waits while the device's queue is full, so only so many of the last pieces can still be on their way.
const MOST_PIECES_IN_FLIGHT: usize = 1024;
const CLAIM_EVERY: Duration = Duration::from_millis(2);
/// The process that has the claim may be suspended.
const CLAIM_WITHIN: Duration = Duration::from_secs(2);

const UNDECIDED: u8 = 0;
const BY_BANDS: u8 = 1;
const BY_SHORT: u8 = 2;

#[derive(Debug)]
pub(crate) struct Hints {
    header: SliceHeader,
    lists: Arc<Lists>,
    /// The position of the last read. It is followed only while reads wait or hints are due.
    reading: AtomicUsize,
    reads_in_order: AtomicUsize,
    /// A read at this position or beyond starts the thread.
    due_at: AtomicUsize,
    /// The least position whose read has waited since the thread last looked.
    waited_at: AtomicUsize,
    /// The process in which the thread runs, or zero.
    runs_in: AtomicU32,
    /// The end of the positions that have been hinted at, or were found in the cache.
    hinted_to: AtomicUsize,
    /// Where the reader was when hinted pages were last found to have left the cache.
    lost_at: AtomicUsize,
    /// Where the reader was when hints began.
    began_at: AtomicUsize,
    /// The kind of [`Stretches`], and how often short ones have been halved.
    method: AtomicU8,
    halvings: AtomicU32,
}

impl Hints {
    pub fn new(header: &SliceHeader, lists: &Arc<Lists>) -> Arc<Self> {
        Arc::new(Self {
            header: SliceHeader { changes: Box::default(), steps: None, ..header.clone() },
            lists: lists.clone(),
            reading: 0.into(),
            reads_in_order: 0.into(),
            due_at: NEVER.into(),
            waited_at: NEVER.into(),
            runs_in: 0.into(),
            hinted_to: 0.into(),
            lost_at: NEVER.into(),
            began_at: NEVER.into(),
            method: UNDECIDED.into(),
            halvings: 0.into(),
        })
    }

    /// Whether to find out if this read waits. That costs a tenth of a short sample's read, so it is done for only
    /// one in 32 of those, picked by a hash of the position since a rank takes every n-th.
    pub fn watches(position: usize, bytes: usize) -> bool {
        bytes >= ALWAYS_WATCHED_BYTES || (position as u32).wrapping_mul(0x9e37_79b9) >> 27 == 0
    }

    pub fn note_read(self: &Arc<Self>, position: usize) {
        if position >= self.due_at.load(Relaxed) && self.follow(position) {
            self.start();
        }
    }

    pub fn note_wait(self: &Arc<Self>, position: usize) {
        if self.follow(position) {
            self.waited_at.fetch_min(position, Relaxed);
            self.start();
        }
    }

    /// Returns whether reads go in order.
    fn follow(&self, position: usize) -> bool {
        let step = position.abs_diff(self.reading.swap(position, Relaxed));
        if step > (self.len() / 16).max(1) {
            self.reads_in_order.store(0, Relaxed);
            return false;
        }
        self.reads_in_order.fetch_add(usize::from(step > 0), Relaxed) >= READS_IN_ORDER
    }

    fn len(&self) -> usize {
        self.header.count as usize
    }

    fn start(self: &Arc<Self>) {
        self.due_at.store(NEVER, Relaxed);
        let process = process::id();
        if self.runs_in.swap(process, Relaxed) != process {
            let hints = self.clone();
            let run = move || {
                hints.run();
                hints.runs_in.store(0, Relaxed);
            };
            if thread::Builder::new().name("reshuffle-hint".into()).spawn(run).is_err() {
                self.runs_in.store(0, Relaxed);
            }
        }
    }

    fn run(self: &Arc<Self>) -> Option<()> {
        let position = self.reading.load(Relaxed);
        let stretches = self.stretches(position)?;
        let own = stretches.rest_from(position);
        let next = stretches.rest_from(own.end);
        let has_hinted = self.hint_unless_cached(own.clone(), stretches.most_bytes, 0)?;
        if has_hinted && position < self.hinted_to.load(Relaxed) {
            self.note_loss(position, stretches.length());
        }
        self.hinted_to.store(own.end, Relaxed);
        self.hint_unless_cached(next.clone(), stretches.most_bytes, own.end)?;
        self.hinted_to.store(next.end, Relaxed);
        self.due_at.store(own.end, Relaxed);
        Some(())
    }

    fn stretches(&self, position: usize) -> Option<Stretches> {
        let (mean_bytes, memory_bytes) = (self.mean_bytes(position)?, page_cache::available_bytes()?);
        let bands = Stretches::bands(self.len(), mean_bytes, memory_bytes);
        if self.method.load(Relaxed) == UNDECIDED {
            let is_worthwhile = |bands: Stretches| {
                let first = bands.rest_from(position).end.saturating_sub(bands.length());
                bands.are_worthwhile(&Vec::from_iter(self.extents(first..first + bands.length())))
            };
            self.method.store(if bands.is_some_and(is_worthwhile) { BY_BANDS } else { BY_SHORT }, Relaxed);
        }
        let passed = position.saturating_sub(self.began_at.fetch_min(position, Relaxed));
        let halvings = self.halvings.load(Relaxed).max(stretches::halvings_at_first(passed, mean_bytes));
        let short = || Stretches::short(self.len(), mean_bytes, memory_bytes, halvings);
        Some(bands.filter(|_| self.method.load(Relaxed) == BY_BANDS).unwrap_or_else(short))
    }

    /// Hinted pages have left the cache before they were read. If that happens often, hints reach less far.
    fn note_loss(&self, position: usize, stretch: usize) {
        let read_since = position.abs_diff(self.lost_at.swap(position, Relaxed));
        if self.method.load(Relaxed) != BY_BANDS {
            self.halvings.fetch_add((read_since < stretch * 16).into(), Relaxed);
        } else if read_since < stretch / 4 {
            self.method.store(BY_SHORT, Relaxed);
        }
    }

    /// The mean length of some samples all over the slice, so that every process finds the same. With rounds or an
    /// early start, none of those may be readable, and the reader's own sample then stands for them.
    fn mean_bytes(&self, position: usize) -> Option<u64> {
        let size_at = |position| Some(total_bytes(&self.readable(position)?)? as u64);
        let spread = (0..self.len()).step_by(self.len().div_ceil(SAMPLES_FOR_THE_MEAN));
        let sizes = Vec::from_iter(spread.filter_map(size_at));
        sizes.iter().sum::<u64>().checked_div(sizes.len() as u64).or_else(|| size_at(position))
    }

    fn readable(&self, position: usize) -> Option<Extents> {
        self.lists.get(position).ok()?.filter(|it| it.is_readable).map(|it| it.extents)
    }

    fn extents(&self, positions: Range<usize>) -> impl Iterator<Item = Extent> {
        positions.filter_map(|it| self.readable(it)).flatten()
    }

    /// Returns once the samples are in the cache, and says whether that took hints. Absent if it gave up, as it
    /// does when a read before `yields_before` waits and so needs the disk more.
    fn hint_unless_cached(
        self: &Arc<Self>,
        positions: Range<usize>,
        most_bytes: u64,
        yields_before: usize,
    ) -> Option<bool> {
        if positions.is_empty() {
            return Some(false);
        }
        // Once the slice has been dropped, only this thread holds the hints.
        let is_wanted = || self.waited_at.load(Relaxed) >= yields_before && Arc::strong_count(self) > 1;
        self.waited_at.store(NEVER, Relaxed);
        let began = Instant::now();
        let _claim = loop {
            match Claim::take(self.lists.file(), positions.clone()) {
                Some(claim) => break claim,
                None if is_wanted() && began.elapsed() < CLAIM_WITHIN => thread::sleep(CLAIM_EVERY),
                None => return None,
            }
        };
        // A probe brings its own page into the cache, so the next call must probe others.
        let step = positions.len().div_ceil(PROBES);
        let first_probe = step - 1 - self.reads_in_order.load(Relaxed) % step;
        let probes = (positions.start + first_probe..positions.end).step_by(step);
        let mut last_bytes =
            probes.filter_map(|it| self.readable(it)?.pop()).map(|(at, len)| at + len.max(1) - 1);
        if !self.with_data(|data| last_bytes.any(|it| page_cache::lacks(data, it)))? {
            return Some(false);
        }
        self.hint(&stretches::pieces(self.extents(positions), most_bytes), is_wanted).map(|()| true)
    }

    /// Returns once the pieces have been read. Absent if the pieces ceased to be wanted.
    fn hint(&self, pieces: &[Range<u64>], is_wanted: impl Sync + Fn() -> bool) -> Option<()> {
        let (groups, taken) = (Vec::from_iter(pieces.chunks(PIECES_AT_ONCE)), AtomicUsize::new(0));
        let work = || {
            while let Some(group) = groups.get(taken.fetch_add(1, Relaxed)) {
                is_wanted().then_some(())?;
                self.with_data(|data| group.iter().for_each(|piece| page_cache::hint(data, piece)))?;
            }
            Some(())
        };
        thread::scope(|scope| {
            for _ in 1..groups.len().min(MOST_THREADS) {
                _ = thread::Builder::new().name("reshuffle-hint".into()).spawn_scoped(scope, work);
            }
            work()
        })?;
        // The disk answers in any order, and a page that is still on its way would later count as lost.
        let in_flight = &pieces[pieces.len().saturating_sub(MOST_PIECES_IN_FLIGHT)..];
        in_flight.chunks(PIECES_AT_ONCE).try_for_each(|group| {
            self.with_data(|data| group.iter().for_each(|piece| _ = data.read_at(&mut [0], piece.end - 1)))
        })
    }

    /// Absent unless the lease file allows reading the slice. The file is opened anew, so that no fork inherits it.
    fn with_data<T>(&self, act: impl FnOnce(&File) -> T) -> Option<T> {
        between_forks(|| {
            let files = Files::open(&self.header).ok().filter(|it| it.allow(&self.header))?;
            Some(act(&files.data))
        })
    }
}
