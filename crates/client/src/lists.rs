//! The lists that a slice has been handed. There is one, unless its worker has restarted.
//!
//! A restarted worker's list has the places of samples from then on. An earlier list still has the keys of samples that
//! the disk no longer holds, so it is kept.

use std::{io, iter};

use once_cell::race::OnceBox;
use reshuffle_list::{ListEntry, MappedList};

/// A linked list that only grows. That takes no lock, which a fork could inherit held.
#[derive(Debug)]
pub(crate) struct Lists {
    first: MappedList,
    later: OnceBox<Lists>,
}

impl Lists {
    pub fn new(first: MappedList) -> Self {
        Self { first, later: OnceBox::new() }
    }

    /// Does nothing if the list is known. If another thread adds one at the same moment, a later answer brings it again.
    pub fn add(&self, list: MappedList) {
        if self.all().all(|known| !known.first.is_same_file(&list)) {
            _ = self.all().last().unwrap_or(self).later.set(Box::new(Self::new(list)));
        }
    }

    /// The key and hash are the first that were given, whatever a worker says later. The place is the latest.
    pub fn get(&self, position: usize) -> io::Result<Option<ListEntry<'_>>> {
        let mut found: Option<ListEntry> = None;
        for lists in self.all() {
            match (lists.first.get(position)?, &found) {
                (Some(entry), None) => found = Some(entry),
                (Some(entry), Some(known)) if (entry.key, entry.hash) == (known.key, known.hash) => {
                    found = Some(ListEntry {
                        original_size: known.original_size.or(entry.original_size),
                        ..entry
                    });
                }
                _ => {}
            }
        }
        Ok(found)
    }

    fn all(&self) -> impl Iterator<Item = &Self> {
        iter::successors(Some(self), |lists| lists.later.get())
    }
}
