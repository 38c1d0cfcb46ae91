//! Finds how deeply a Parquet footer nests its schema, and what sizes the pages' headers claim.
//!
//! The library follows any depth by recursion, and a stack that overflows ends the process. So the footer, which is
//! in Thrift's compact protocol, is walked here first.

/// Deeper than pyarrow reads.
const MAX_DEPTH: usize = 128;
/// Thrift's own structures in a footer nest far less.
const MAX_THRIFT_DEPTH: u8 = 32;
/// The ids of `FileMetaData.schema` and `SchemaElement.num_children`.
const SCHEMA: i64 = 2;
const CHILDREN: i64 = 5;
/// The ids of the two sizes in a `PageHeader`.
const UNPACKED_BYTES: i64 = 2;
const PACKED_BYTES: i64 = 3;

/// False also if the footer cannot be walked.
pub fn is_shallow(footer: &[u8]) -> bool {
    let walked = Thrift(footer).fields(|thrift, id, kind| match id {
        SCHEMA => thrift.schema(),
        _ => thrift.skip(kind, MAX_THRIFT_DEPTH),
    });
    walked.is_some()
}

/// What each page of a column chunk says that it unpacks to, as far as their headers can be walked.
pub fn unpacked_page_bytes(chunk: &[u8]) -> impl Iterator<Item = u64> {
    let mut thrift = Thrift(chunk);
    std::iter::from_fn(move || {
        let (mut unpacked, mut packed) = (0, 0);
        thrift.fields(|thrift, id, kind| match id {
            UNPACKED_BYTES => thrift.signed().map(|bytes| unpacked = bytes as u32),
            PACKED_BYTES => thrift.signed().map(|bytes| packed = bytes as u32),
            _ => thrift.skip(kind, MAX_THRIFT_DEPTH),
        })?;
        thrift.take(packed.into()).map(|_| unpacked.into())
    })
}

struct Thrift<'a>(&'a [u8]);

impl Thrift<'_> {
    /// The elements come parents first, and each says how many children it has.
    fn schema(&mut self) -> Option<()> {
        let mut children_to_come = Vec::new();
        for _ in 0..self.list()?.0 {
            let mut children = 0;
            self.fields(|thrift, id, kind| match id {
                CHILDREN => thrift.signed().map(|count| children = count as i32),
                _ => thrift.skip(kind, MAX_THRIFT_DEPTH),
            })?;
            if let Some(siblings) = children_to_come.last_mut() {
                *siblings -= 1;
            }
            children_to_come.push(children as u32);
            while children_to_come.pop_if(|count| *count == 0).is_some() {}
            if children_to_come.len() > MAX_DEPTH {
                return None;
            }
        }
        Some(())
    }

    /// `read` gets each field's id and type, and must take its value.
    fn fields(&mut self, mut read: impl FnMut(&mut Self, i64, u8) -> Option<()>) -> Option<()> {
        let mut id = 0;
        loop {
            let header = self.take(1)?[0];
            id = match (header >> 4, header & 15) {
                (_, 0) => return Some(()),
                (0, _) => (self.signed()? as i16).into(),
                (step, _) => id + i64::from(step),
            };
            read(self, id, header & 15)?;
        }
    }

    fn skip(&mut self, kind: u8, depth: u8) -> Option<()> {
        let depth = depth.checked_sub(1)?;
        // A field holds a boolean in its type, but an item takes a byte.
        let item = |thrift: &mut Self, kind: u8| thrift.skip(if let 1 | 2 = kind { 3 } else { kind }, depth);
        match kind {
            1 | 2 => Some(()),
            3 => self.take(1).map(drop),
            4..=6 => self.unsigned().map(drop),
            7 => self.take(8).map(drop),
            8 => self.unsigned().and_then(|bytes| self.take(bytes)).map(drop),
            9 | 10 => self.list().and_then(|(count, kind)| (0..count).try_for_each(|_| item(self, kind))),
            11 => {
                let count = self.unsigned()?;
                let kinds = if count > 0 { self.take(1)?[0] } else { 0 };
                (0..count).try_for_each(|_| item(self, kinds >> 4).and_then(|()| item(self, kinds & 15)))
            }
            12 => self.fields(|thrift, _, kind| thrift.skip(kind, depth)),
            13 => self.take(16).map(drop),
            _ => None,
        }
    }

    /// The number of items, and their type.
    fn list(&mut self) -> Option<(u64, u8)> {
        let header = self.take(1)?[0];
        Some((if header >> 4 == 15 { self.unsigned()? } else { (header >> 4).into() }, header & 15))
    }

    fn signed(&mut self) -> Option<i64> {
        self.unsigned().map(|zigzag| (zigzag >> 1) as i64 ^ -((zigzag & 1) as i64))
    }

    fn unsigned(&mut self) -> Option<u64> {
        varint(&mut self.0)
    }

    fn take(&mut self, bytes: u64) -> Option<&[u8]> {
        self.0.split_off(..usize::try_from(bytes).ok()?)
    }
}

pub fn varint(rest: &mut &[u8]) -> Option<u64> {
    let length = rest.iter().take(10).position(|byte| byte & 128 == 0)? + 1;
    Some(rest.split_off(..length)?.iter().rfold(0, |number, byte| number << 7 | u64::from(byte & 127)))
}
