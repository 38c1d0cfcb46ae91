//! The lists that a slice has been handed. There is one, unless its worker has restarted or cannot share one.
//!
//! A restarted worker's list has the places of samples from then on. An earlier list still has the keys of samples that
//! the disk no longer holds, so it is kept. Nothing here takes a lock, which a fork could inherit held.

use std::{
    io, iter,
    os::fd::{AsFd, BorrowedFd},
};

use once_cell::race::OnceBox;
use reshuffle_list::{ListEntry, MappedList};
use reshuffle_wire::local::Entry;

#[derive(Debug, Default)]
pub(crate) struct Lists {
    first: OnceBox<Link>,
    /// By position, the entries that came with no list. It is made with the first of those.
    unlisted: OnceBox<Vec<OnceBox<Entry>>>,
}

#[derive(Debug)]
struct Link {
    list: MappedList,
    next: OnceBox<Link>,
}

impl Lists {
    /// Does nothing if the list is known.
    pub fn add(&self, list: MappedList) {
        let (mut cell, mut new) = (&self.first, Box::new(Link { list, next: OnceBox::new() }));
        while let Err(refused) = cell.set(new)
            && let Some(link) = cell.get().filter(|link| !link.list.is_same_file(&refused.list))
        {
            (cell, new) = (&link.next, refused);
        }
    }

    /// Keeps an entry that came with no list, of a slice that is `len` long.
    pub fn add_unlisted(&self, position: usize, len: usize, entry: Entry) {
        let entries = self.unlisted.get_or_init(|| Box::new((0..len).map(|_| OnceBox::new()).collect()));
        _ = entries[position].set(Box::new(entry));
    }

    /// The first list's file, which the machine's other trainers have too.
    pub fn file(&self) -> Option<BorrowedFd<'_>> {
        self.first.get().map(|link| link.list.as_fd())
    }

    /// See [`MappedList::prefetch`].
    pub fn prefetch(&self, positions: impl Iterator<Item = usize>) {
        if let Some(link) = self.first.get() {
            link.list.prefetch(positions);
        }
    }

    /// The key and hash are the first that were given, whatever a worker says later. The place is the latest.
    pub fn get(&self, position: usize) -> io::Result<Option<ListEntry<'_>>> {
        let mut found = self.unlisted.get().and_then(|entries| entries[position].get()).map(as_listed);
        for link in iter::successors(self.first.get(), |link| link.next.get()) {
            match (link.list.get(position)?, &found) {
                (Some(entry), None) => found = Some(entry),
                (Some(entry), Some(known)) if (entry.key, entry.hash) == (known.key, known.hash) => {
                    let original_size = known.original_size.or(entry.original_size);
                    found = Some(ListEntry { original_size, ..entry });
                }
                _ => {}
            }
        }
        Ok(found)
    }
}

fn as_listed(Entry { key, hash, size, original_size, extents }: &Entry) -> ListEntry<'_> {
    let is_readable = extents.is_some();
    let extents = extents.clone().unwrap_or([(0, *size)].into());
    ListEntry { key, hash, original_size: *original_size, extents, is_readable }
}
