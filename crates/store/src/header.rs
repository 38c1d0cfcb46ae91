//! Whose store this is. The file is a line with the format's version, a checksum and the fields, and is
//! replaced whole.

use std::io;

use reshuffle_plan::JobId;
use serde::{Deserialize, Serialize};
use twox_hash::XxHash3_64;

use crate::{disk::Disk, error::OpenError};

/// Every version's header begins with this, its number and a newline.
const MAGIC: &str = "reshuffle store ";
const VERSION: u32 = 2;
/// Up to 0.4.0 the limit was 4 MiB. A record of that size must still fit once its fields have names.
const MAX_BYTES: usize = 8 << 20;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Header {
    pub job: JobId,
    pub worker: String,
    /// Stays the same for as long as the same worker comes back to the same disk.
    pub identity: u64,
    /// The worker's own record, which means nothing to the store.
    pub worker_record: Vec<u8>,
}

impl Header {
    /// Absent if the header is missing or damaged.
    pub fn read(disk: &dyn Disk) -> Result<Option<Self>, OpenError> {
        let bytes = disk.read_header(MAX_BYTES)?;
        let Some((found, rest)) = split_version(&bytes) else { return Ok(None) };
        match (found, Self::decode(rest)) {
            (VERSION, header) => Ok(header),
            // The checksum is that of our version, so it is the number that is damaged.
            (_, Some(_)) => Ok(None),
            (_, None) => Err(OpenError::UnknownVersion { what: "store", found, known: VERSION }),
        }
    }

    /// Atomic, and durable on success. After an error, a restart may find the old header or the new.
    pub fn write(&self, disk: &dyn Disk) -> io::Result<()> {
        let mut fields = postcard::to_stdvec(self).map_err(io::Error::other)?;
        let line = format!("{MAGIC}{VERSION}\n");
        // The checksum covers the padding, and every release reads past it.
        let fields_at = line.len() + size_of::<u64>();
        fields.resize((fields_at + fields.len()).next_multiple_of(disk.header_unit_bytes()) - fields_at, 0);
        let bytes = [line.as_bytes(), &checksum_of(&fields).to_le_bytes(), &fields].concat();
        if bytes.len() > MAX_BYTES {
            return Err(io::Error::new(io::ErrorKind::InvalidInput, "the worker's record is over 8 MiB"));
        }
        disk.replace_header(&bytes)
    }

    fn decode(bytes: &[u8]) -> Option<Self> {
        let (checksum, fields) = bytes.split_first_chunk()?;
        let is_intact = u64::from_le_bytes(*checksum) == checksum_of(fields);
        is_intact.then(|| postcard::from_bytes(fields).ok())?
    }
}

fn checksum_of(fields: &[u8]) -> u64 {
    XxHash3_64::oneshot_with_seed(VERSION.into(), fields)
}

fn split_version(bytes: &[u8]) -> Option<(u32, &[u8])> {
    let rest = bytes.strip_prefix(MAGIC.as_bytes())?;
    let (number, rest) = rest.split_at(rest.iter().position(|&byte| byte == b'\n')?);
    Some((str::from_utf8(number).ok()?.parse().ok()?, &rest[1..]))
}
