//! Copying samples' records into the list that trainers map: from the index, or from the write that has just made them.

use std::{io, sync::Arc};

use reshuffle_list::{List, ListEntry, Pointer, Records};
use reshuffle_store::{
    Description, Disk, FreshRecords, Since,
    tasks::{DescribeTask, Described},
};

use crate::sample_table::Positions;

pub struct ListTask {
    pub list: Arc<List>,
    pub cause: ListCause,
    pub source: ListSource,
}

pub enum ListSource {
    /// There is a position for each of the records; or none, if those are only to be checked.
    Index { positions: Vec<u32>, records: DescribeTask },
    /// The subset of them that the slice has.
    Writes { writes: Vec<FreshRecords>, slice: Arc<Positions> },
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
    pub copies: ListedCopies,
    /// Each position, and its new entry if it has one.
    pub entries: io::Result<Vec<(u32, Option<Pointer>)>>,
}

/// What tells whether the entries still hold.
pub enum ListedCopies {
    /// One for each entry.
    Described(Described),
    PlacedSince(Option<Since>),
}

impl ListTask {
    pub fn run(self, disk: &dyn Disk) -> Listed {
        let Self { list, cause, source } = self;
        let expected = match &source {
            ListSource::Index { positions, .. } => positions.len(),
            ListSource::Writes { writes, .. } => writes.iter().map(|it| it.samples().len()).sum(),
        };
        let (mut batch, mut numbers) = (Records::with_capacity(expected), Vec::with_capacity(expected));
        let mut add = |number, Description { key, hash, original_size, extents }: Description<&[u8]>| {
            batch.push(&ListEntry { key, hash: &hash, original_size, extents, is_readable: false });
            numbers.push(number);
        };
        let (positions, copies) = match source {
            ListSource::Index { positions, records } => {
                let described = records.run(disk, |number, description| {
                    if number < positions.len() {
                        add(number, description);
                    }
                });
                (positions, ListedCopies::Described(described))
            }
            ListSource::Writes { writes, slice } => {
                let mut positions = Vec::with_capacity(expected);
                for write in &writes {
                    for (nth, position) in slice.find_each(&Vec::from_iter(write.samples())) {
                        write.describe(nth as usize).into_iter().for_each(|it| add(positions.len(), it));
                        positions.push(position);
                    }
                }
                (positions, ListedCopies::PlacedSince(writes.iter().map(FreshRecords::since).min()))
            }
        };
        let entries = list.append_records(&batch).map(|pointers| {
            let mut entries = Vec::from_iter(positions.into_iter().map(|position| (position, None)));
            numbers.into_iter().zip(pointers).for_each(|(number, pointer)| entries[number].1 = Some(pointer));
            entries
        });
        Listed { list, cause, copies, entries }
    }
}
