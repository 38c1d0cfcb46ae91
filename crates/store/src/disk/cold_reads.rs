//! Reading long samples that the page cache lacks straight from the device. See `journal/cold-long-samples.md`.

use std::{
    fs::File,
    sync::{Mutex, MutexGuard, PoisonError},
};

use reshuffle_direct::{Reader, are_cached};

type Piece<'a> = (u64, &'a mut [u8]);

/// The readers that are idle. There are only as many as have ever read at once.
#[derive(Debug, Default)]
pub struct ColdReads(Mutex<Vec<Reader>>);

impl ColdReads {
    /// A piece is judged by its middle, since it shares its first and last page with its neighbours.
    pub fn take_uncached<'a>(file: &File, pieces: &mut Vec<Piece<'a>>) -> Vec<Piece<'a>> {
        let middles = Vec::from_iter(pieces.iter().map(|(offset, into)| offset + into.len() as u64 / 2));
        let mut are_cached = are_cached(file, &middles).into_iter();
        pieces.extract_if(.., |_| are_cached.next() == Some(false)).collect()
    }

    /// Returns whether it has filled all. Otherwise a read through the cache tells what is wrong, if anything.
    pub fn read(&self, direct: &File, pieces: &mut [Piece]) -> bool {
        if pieces.is_empty() {
            return true;
        }
        let idle = self.idle().pop();
        let mut reader = idle.unwrap_or_else(Reader::beside_writes);
        let outcome = reader.read(direct, pieces.iter_mut().map(|(offset, into)| (*offset, &mut **into)));
        self.idle().push(reader);
        outcome.is_ok()
    }

    fn idle(&self) -> MutexGuard<'_, Vec<Reader>> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}
