//! Copying samples' records from the index into the list that trainers map.

use std::{io, sync::Arc};

use reshuffle_list::{List, ListEntry, Pointer, Records};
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
        let (mut batch, mut numbers) =
            (Records::with_capacity(positions.len()), Vec::with_capacity(positions.len()));
        let records = records.run(disk, |number, Description { key, hash, original_size, extents }| {
            if number < positions.len() {
                batch.push(&ListEntry { key, hash: &hash, original_size, extents, is_readable: false });
                numbers.push(number);
            }
        });
        let entries = list.append_records(&batch).map(|pointers| {
            let mut entries = Vec::from_iter(positions.into_iter().map(|position| (position, None)));
            numbers.into_iter().zip(pointers).for_each(|(number, pointer)| entries[number].1 = Some(pointer));
            entries
        });
        Listed { list, cause, records, entries }
    }
}
