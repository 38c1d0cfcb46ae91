//! Room set aside in the data file for each cohort, so that its samples are written end to end and are
//! later freed as one hole. Pure, like [`Space`], in which the room counts as taken.

use std::ops::Range;

use reshuffle_plan::{Cohort, Departure};

use crate::{
    disk::DEVICE_BLOCK_BYTES,
    space::{Extents, Space},
};

/// Disks gain nothing from longer runs.
const MAX_RUN_BYTES: u64 = 16 << 20;
/// No cohort may take so much at once that the others find only scraps.
const MIN_RUNS_A_FILE: u64 = 32;

#[derive(Debug, Default)]
pub(crate) struct Runs {
    /// What is left of each, in order of departure. An empty one still says where the next would best begin.
    open: Vec<(Departure, Range<u64>)>,
    /// The place in `open` of the run that was used last.
    last_used: usize,
    /// Whether each tile gets whole pages, so that no write of it must first read a page that it shares.
    pub aligns_tiles: bool,
}

impl Runs {
    pub fn unused_bytes(&self) -> u64 {
        self.open.iter().map(|(_, run)| run.end - run.start).sum()
    }

    pub fn goes_on_at(&self, offset: u64) -> bool {
        let mut likeliest_first = self.open.get(self.last_used).into_iter().chain(&self.open);
        likeliest_first.any(|(_, run)| run.start == offset && !run.is_empty())
    }

    /// The rest of the page in which each run goes on, where the run has all of that. In ascending order.
    pub fn page_ends(&self) -> Vec<Range<u64>> {
        let page_end = |(_, run): &(_, Range<u64>)| {
            Some(run.start..run.start.next_multiple_of(DEVICE_BLOCK_BYTES)).filter(|it| it.end <= run.end)
        };
        let mut ends = Vec::from_iter(self.open.iter().filter_map(page_end).filter(|it| !it.is_empty()));
        ends.sort_unstable_by_key(|it| it.start);
        ends
    }

    /// Takes `size` bytes, behind the cohort's last sample where there is room. The holes and all runs
    /// together must have that much.
    pub fn take(&mut self, space: &mut Space, size: u64, cohort: Cohort) -> Extents {
        let at = self.open.partition_point(|(departure, _)| *departure < cohort.departure);
        if self.open.get(at).is_none_or(|(departure, _)| *departure != cohort.departure) {
            self.open.insert(at, (cohort.departure, 0..0));
        }
        self.last_used = at;
        let (mut run, mut extents) = (std::mem::take(&mut self.open[at].1), Extents::new());
        let mut run_len = new_run_len(run.end - run.start, size, cohort, space.end()).unwrap_or(0);
        let (mut left, is_aligned) = (size, self.aligns_tiles && cohort.departure.tile > 0);
        while left > 0 {
            if run.is_empty() {
                let pages = is_aligned.then(|| take_pages(space, run.end, run_len.max(left))).flatten();
                run = pages.unwrap_or_else(|| self.next_run(space, run.end, run_len, left));
                run_len = run_len.saturating_sub(run.end - run.start);
            }
            let piece = left.min(run.end - run.start);
            match extents.last_mut() {
                Some((offset, len)) if *offset + *len == run.start => *len += piece,
                _ => extents.push((run.start, piece)),
            }
            (run.start, left) = (run.start + piece, left - piece);
        }
        // The rest of a tile's last page is its padding.
        if cohort.bytes_to_come > 0 || is_aligned {
            self.open[at].1 = run;
        } else {
            self.open.remove(at);
            space.free(run.start, run.end - run.start);
        }
        extents
    }

    fn next_run(&mut self, space: &mut Space, last_end: u64, len: u64, least_len: u64) -> Range<u64> {
        let straight_on = (last_end > 0).then(|| space.take_from(last_end, len)).flatten();
        let found = straight_on.or_else(|| space.take_most(len));
        found.or_else(|| self.halve_longest(least_len)).expect("the caller has checked that there is room")
    }

    fn halve_longest(&mut self, unit: u64) -> Option<Range<u64>> {
        let run = self
            .open
            .iter_mut()
            .map(|(_, run)| run)
            .filter(|run| !run.is_empty())
            .max_by_key(|run| run.end - run.start)?;
        let (len, end) = (run.end - run.start, run.end);
        run.end -= (len / 2 / unit * unit).max(unit).min(len);
        Some(run.end..end)
    }

    /// Makes holes of what is left of them.
    pub fn close(&mut self, space: &mut Space) {
        for (_, run) in std::mem::take(&mut self.open) {
            space.free(run.start, run.end - run.start);
        }
    }
}

/// Whole pages for about `len` bytes, in one piece, from `last_end` on if that can be. Sizes are only estimated, so they
/// have a little to spare.
fn take_pages(space: &mut Space, last_end: u64, len: u64) -> Option<Range<u64>> {
    const PAGE: u64 = DEVICE_BLOCK_BYTES;
    let len = len.saturating_add(PAGE / 4).checked_next_multiple_of(PAGE)?;
    let goes_on = last_end > 0 && last_end.is_multiple_of(PAGE) && space.claim(last_end, len);
    if goes_on {
        return Some(last_end..last_end + len);
    }
    let start = space.smallest_hole_with(len + PAGE)?.next_multiple_of(PAGE);
    space.claim(start, len).then_some(start..start + len)
}

/// How long a run the cohort would open for a sample of this size, if what is `left` of its present one is too short.
fn new_run_len(left: u64, size: u64, cohort: Cohort, file_bytes: u64) -> Option<u64> {
    let lacking = size.checked_sub(left).filter(|&lacking| lacking > 0)?;
    // Whole samples, so that samples of one size never leave scraps.
    let longest = (file_bytes / MIN_RUNS_A_FILE).min(MAX_RUN_BYTES).max(size) / size * size;
    Some(lacking.saturating_add(cohort.bytes_to_come).min(longest))
}
