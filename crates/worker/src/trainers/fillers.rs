//! The last samples of a slice, where trainers fill holes with them. With rounds, those are fetched out of turn.

use std::collections::{BTreeSet, VecDeque};

#[derive(Default)]
pub struct Fillers {
    first: Option<usize>,
    /// The positions that were sent for last, oldest first.
    fetched: VecDeque<usize>,
}

impl Fillers {
    pub fn begin_at(&mut self, first: usize) {
        self.first = Some(first);
    }

    /// The first of them, if this position is one.
    pub fn first_if_among(&self, position: usize) -> Option<usize> {
        self.first.filter(|&first| first <= position)
    }

    pub fn fetched(&self) -> impl Iterator<Item = usize> {
        self.fetched.iter().copied()
    }

    /// Returns the positions that make way for these. A reader with few holes may not need its own for long.
    pub fn note_fetch(
        &mut self,
        positions: &[usize],
        most: usize,
        is_unread: impl Fn(usize) -> bool,
    ) -> Vec<usize> {
        let new = BTreeSet::from_iter(positions);
        self.fetched.retain(|it| is_unread(*it) && !new.contains(it));
        self.fetched.extend(positions);
        self.fetched.drain(..self.fetched.len().saturating_sub(most)).collect()
    }
}
