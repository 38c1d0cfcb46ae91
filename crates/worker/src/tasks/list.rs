//! Copying samples' records from the index into the list that trainers map.

use std::{io, sync::Arc};

use reshuffle_list::{List, ListEntry, Pointer};
use reshuffle_store::{
    Description, Disk,
    tasks::{DescribeTask, Described},
};

pub struct ListTask {
    pub list: Arc<List>,
    pub cause: ListCause,
    /// One for each sample of `records`; or none, if those are only to be checked.
    pub positions: Vec<u32>,
    pub records: DescribeTask,
}

#[derive(Clone, Copy, PartialEq)]
pub enum ListCause {
    /// Part of a pass over the whole slice.
    Sweep,
    /// A trainer waits for one of the samples.
    Request,
}

pub struct Listed {
    pub list: Arc<List>,
    pub cause: ListCause,
    pub records: Described,
    /// For each sample of `records`: its position, and its new entry if it has one.
    pub entries: io::Result<Vec<(u32, Option<Pointer>)>>,
}

impl ListTask {
    pub fn run(self, disk: &dyn Disk) -> Listed {
        let Self { list, cause, positions, records } = self;
        let (records, descriptions) = records.run(disk);
        let entries =
            list.append(descriptions.iter().take(positions.len()).flatten().map(entry_of)).map(|pointers| {
                let mut pointers = pointers.into_iter();
                let pointers = descriptions.iter().map(|it| it.as_ref().and_then(|_| pointers.next()));
                positions.into_iter().zip(pointers).collect()
            });
        Listed { list, cause, records, entries }
    }
}

fn entry_of(Description { key, hash, original_size, extents }: &Description) -> ListEntry<'_> {
    ListEntry { key, hash, original_size: *original_size, extents: extents.clone(), is_readable: false }
}
