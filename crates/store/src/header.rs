//! Whose store this is. The file is a magic line, a checksum and the fields, and is replaced whole.

use std::io;

use reshuffle_plan::JobId;
use serde::{Deserialize, Serialize};
use twox_hash::XxHash3_64;

use crate::Disk;

const MAGIC: &[u8] = b"reshuffle store 1\n";
const MAX_BYTES: usize = 4 << 20;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Header {
    pub job: JobId,
    pub worker: String,
    pub identity: u64,
    pub note: Vec<u8>,
}

impl Header {
    /// Absent if the header is missing or damaged.
    pub fn read(disk: &dyn Disk) -> io::Result<Option<Self>> {
        Ok(Self::decode(&disk.read_header(MAX_BYTES)?))
    }

    pub fn write(&self, disk: &mut dyn Disk) -> io::Result<()> {
        let fields = postcard::to_stdvec(self).map_err(io::Error::other)?;
        let bytes = [MAGIC, &XxHash3_64::oneshot(&fields).to_le_bytes(), &fields].concat();
        if bytes.len() > MAX_BYTES {
            return Err(io::Error::new(io::ErrorKind::InvalidInput, "the store's note is over 4 MiB"));
        }
        disk.replace_header(&bytes)
    }

    fn decode(bytes: &[u8]) -> Option<Self> {
        let (checksum, fields) = bytes.strip_prefix(MAGIC)?.split_first_chunk()?;
        (u64::from_le_bytes(*checksum) == XxHash3_64::oneshot(fields))
            .then(|| postcard::from_bytes(fields).ok())?
    }
}
