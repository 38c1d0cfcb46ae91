//! Reading held samples: to decode with them, to hash them, or to name them. None of this locks anything, so a
//! sample may be removed meanwhile and its room reused. The store then ignores a check or a listing of it, and
//! what was decoded with it fails its own hash.

use std::{io, ops::Range};

use crate::{
    data,
    disk::{Disk, File},
    holdings::{Held, Round},
    index_file::Reader,
    record::Name,
    space::Extents,
};

/// Samples that lie closer than this are reloaded together with what is between them.
const NEAR_BYTES: u64 = 64 << 10;

/// `Ok(None)` says that the sample is damaged, and an error only that the disk would not tell.
pub(crate) type Finding<T> = io::Result<Option<T>>;

/// Reads parts of one sample, unchecked.
#[derive(Debug)]
pub struct ReadTask {
    pub(crate) extents: Extents,
}

impl ReadTask {
    pub fn run(&self, disk: &dyn Disk, offset: u64, into: &mut [u8]) -> io::Result<()> {
        data::read(disk, &self.extents, offset, into)
    }
}

/// Reads samples back, and holds each against the hash in its record.
#[derive(Debug)]
pub struct CheckTask {
    pub(crate) copies: Vec<Held>,
    /// Those of the copies' extents that must come from the device, and not from a cache.
    pub(crate) to_reload: Extents,
    pub(crate) round: Round,
}

#[derive(Debug)]
pub struct Checked {
    pub(crate) copies: Vec<(Held, Finding<()>)>,
    pub(crate) round: Round,
}

impl CheckTask {
    pub fn run(self, disk: &dyn Disk) -> Checked {
        for stretch in joined(self.to_reload) {
            disk.reload(File::Data, stretch);
        }
        let (mut index, mut chunk) = (Reader::new(disk), Vec::new());
        let check = |held: Held| {
            let finding = index.intact_record_of(&held, &mut chunk).map(|record| record.map(drop));
            (held, finding)
        };
        Checked { copies: self.copies.into_iter().map(check).collect(), round: self.round }
    }
}

fn joined(mut extents: Extents) -> Vec<Range<u64>> {
    extents.sort_unstable();
    let mut stretches = Vec::<Range<u64>>::new();
    for (offset, len) in extents {
        match stretches.last_mut() {
            Some(last) if offset <= last.end + NEAR_BYTES => last.end = offset + len,
            _ => stretches.push(offset..offset + len),
        }
    }
    stretches
}

/// Reads the keys and hashes of samples from their records.
#[derive(Debug)]
pub struct ListTask {
    pub(crate) copies: Vec<Held>,
}

#[derive(Debug)]
pub struct Listed {
    pub(crate) copies: Vec<(Held, Finding<Name>)>,
}

impl ListTask {
    pub fn run(mut self, disk: &dyn Disk) -> Listed {
        self.copies.sort_unstable_by_key(|held| held.slot);
        let mut index = Reader::new(disk);
        let name = |held: Held| {
            let name =
                index.record_of(&held).map(|record| record.map(|it| Name { key: it.key, hash: it.hash }));
            (held, name)
        };
        Listed { copies: self.copies.into_iter().map(name).collect() }
    }
}
