//! An external merge sort, which puts samples in the order of their ids in bounded memory.
//!
//! Sorted *runs* go to a file in *pages*. The merge reads all pages in the order of their first ranks. Whatever ranks
//! below the next page is then final, and what is left over is at most a page of each run. A lone run stays in memory.

use std::{
    cmp::Ordering,
    fs, io, iter, mem,
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
    sync::atomic::{AtomicU64, Ordering::Relaxed},
};

use rayon::{iter::Either, prelude::*};
use reshuffle_folder::no_follow;
use serde::{Deserialize, Serialize, de::DeserializeOwned};

use crate::{
    manifest::beside,
    seal::{seal, unseal},
    staging::needed_write,
};

/// A run takes about 450 MB. So do the pages left over, of 16 billion samples.
const SHAPE: Shape = Shape { run_items: 4 << 20, page_items: 2048, pages_at_once: 64 };
/// Sizes the batches of a run that stays in memory.
const PAGES_A_THREAD: usize = 4;

struct Shape {
    run_items: usize,
    page_items: usize,
    /// At least. So few stay in the cache, and their memory is used again.
    pages_at_once: usize,
}

/// What samples are sorted by. Fields are compared in this order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Rank {
    pub is_validation: bool,
    pub size: u64,
    pub tie_break: u64,
}

struct Page {
    first: Rank,
    offset: u64,
    bytes: usize,
}

pub struct Sorter<T> {
    shape: Shape,
    run: Vec<(Rank, T)>,
    file: fs::File,
    /// The file has no name, and lies beside this path.
    beside: PathBuf,
    end: AtomicU64,
    pages: Vec<Page>,
    runs: usize,
}

/// The caller holds the manifest's lock. The file has no name, so no crash leaves it behind.
pub fn nameless_beside(manifest: &Path) -> io::Result<fs::File> {
    let path = beside(manifest, ".sorting");
    _ = fs::remove_file(&path);
    let file = no_follow().read(true).write(true).create_new(true).open(&path)?;
    fs::remove_file(&path).map(|()| file)
}

/// Can be read any number of times.
pub struct Sorted<T>(Sorter<T>);

impl<T: Serialize + Send + Sync> Sorter<T> {
    pub fn beside(manifest: &Path) -> io::Result<Self> {
        let (file, beside) = (needed_write(manifest, || nameless_beside(manifest))?, manifest.into());
        Ok(Self { shape: SHAPE, run: Vec::new(), file, beside, end: 0.into(), pages: Vec::new(), runs: 0 })
    }

    /// All of `items` are in memory at once, so give at most a million or so.
    pub fn extend(&mut self, items: impl IntoParallelIterator<Item = (Rank, T)>) -> io::Result<()> {
        self.run.par_extend(items);
        if self.run.len() >= self.shape.run_items { self.write_run() } else { Ok(()) }
    }

    pub fn finish(mut self) -> io::Result<Sorted<T>> {
        if self.runs == 0 {
            self.sort_run();
            return Ok(Sorted(self));
        }
        self.write_run()?;
        self.run = Vec::new();
        self.pages.par_sort_unstable_by_key(|page| page.first);
        Ok(Sorted(self))
    }

    fn sort_run(&mut self) {
        self.run.par_sort_unstable_by_key(|(rank, _)| *rank);
    }

    fn write_run(&mut self) -> io::Result<()> {
        self.sort_run();
        let write = |items: &[(Rank, T)]| {
            let sealed = seal(&items, 0);
            let offset = self.end.fetch_add(sealed.len() as u64, Relaxed);
            needed_write(&self.beside, || self.file.write_all_at(&sealed, offset))?;
            Ok(Page { first: items[0].0, offset, bytes: sealed.len() })
        };
        self.pages
            .extend(self.run.par_chunks(self.shape.page_items).map(write).collect::<io::Result<Vec<_>>>()?);
        self.run.clear();
        self.runs += 1;
        Ok(())
    }
}

impl<T: Clone + DeserializeOwned + Send + Sync> Sorted<T> {
    /// All items in order, in batches. `break_tie` orders those of one rank.
    pub fn batches(
        &self,
        break_tie: impl Fn(&T, &T) -> Ordering + Sync,
    ) -> impl Iterator<Item = io::Result<Vec<(Rank, T)>>> {
        match self.0.runs {
            0 => Either::Left(self.cut_lone_run(break_tie).map(Ok)),
            _ => Either::Right(self.merge(break_tie)),
        }
    }

    fn cut_lone_run(&self, break_tie: impl Fn(&T, &T) -> Ordering) -> impl Iterator<Item = Vec<(Rank, T)>> {
        let batch_items = PAGES_A_THREAD * self.0.shape.page_items * rayon::current_num_threads();
        let mut rest = &self.0.run[..];
        iter::from_fn(move || {
            let last = rest.get(batch_items - 1).or(rest.last())?.0;
            let mut items = rest.split_off(..rest.partition_point(|(rank, _)| *rank <= last))?.to_vec();
            for tied in items.chunk_by_mut(|a, b| a.0 == b.0) {
                tied.sort_unstable_by(|a, b| break_tie(&a.1, &b.1));
            }
            Some(items)
        })
    }

    fn merge(
        &self,
        break_tie: impl Fn(&T, &T) -> Ordering + Sync,
    ) -> impl Iterator<Item = io::Result<Vec<(Rank, T)>>> {
        // What is left over is sorted again with each group, so it must be the smaller part.
        let pages_at_once =
            self.0.shape.pages_at_once.max((4 * self.0.runs).min(8 * self.0.shape.pages_at_once));
        let (mut groups, mut left_over) = (self.0.pages.chunks(pages_at_once).peekable(), Vec::new());
        iter::from_fn(move || {
            let pages: io::Result<Vec<_>> = groups.next()?.par_iter().map(|page| self.read(page)).collect();
            Some(pages.map(|pages| {
                let mut items = mem::take(&mut left_over);
                items.reserve_exact(pages.iter().map(Vec::len).sum());
                pages.into_iter().for_each(|page| items.extend(page));
                items.par_sort_unstable_by(|a: &(Rank, T), b| {
                    a.0.cmp(&b.0).then_with(|| break_tie(&a.1, &b.1))
                });
                if let Some([next, ..]) = groups.peek() {
                    left_over = items.split_off(items.partition_point(|(rank, _)| *rank < next.first));
                }
                items
            }))
        })
    }

    fn read(&self, page: &Page) -> io::Result<Vec<(Rank, T)>> {
        let mut sealed = vec![0; page.bytes];
        self.0.file.read_exact_at(&mut sealed, page.offset)?;
        unseal(&sealed, 0).ok_or_else(|| io::Error::other("the disk has changed what was written to it"))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::key::tie_break;

    #[test]
    fn any_runs_and_pages_give_the_order_of_a_sort_in_memory() {
        let dir = tempfile::tempdir().unwrap();
        for (run_items, page_items, pages_at_once, ranks) in [
            (1, 1, 1, 9),
            (50, 7, 3, 1),
            (50, 7, 3, 20),
            (64, 8, 1, 1 << 40),
            (999, 10, 99, 500),
            (999, 1, 1, 7),
        ] {
            let item = |number: u64| {
                let drawn = tie_break(&number.to_le_bytes()) % ranks;
                (Rank { is_validation: drawn % 5 == 4, size: drawn % 3, tie_break: drawn }, number)
            };
            let mut sorter = Sorter::beside(&dir.path().join("manifest")).unwrap();
            sorter.shape = Shape { run_items, page_items, pages_at_once };
            let mut items = Vec::from_iter((0..400).map(item));
            items.chunks(9).for_each(|some| sorter.extend(some.to_vec()).unwrap());
            let sorted = sorter.finish().unwrap();
            items.sort_unstable();
            assert_eq!(Vec::from_iter(sorted.batches(u64::cmp).flat_map(Result::unwrap)), items);
            assert_eq!(fs::read_dir(dir.path()).unwrap().count(), 0);
        }
    }
}
