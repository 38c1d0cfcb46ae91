//! The job record as both ledgers store it: JSON, with a `version` and a `checksum` beside the record's own fields.

use reshuffle_master::Record;
use serde::{Deserialize, Serialize, de::IgnoredAny};
use twox_hash::XxHash3_64;

/// A reader skips fields that it does not know, and drops them when it saves. So a new field needs a new
/// version unless it has a default and may be lost. So does a change to the record's keys in etcd.
const VERSION: u64 = 4;
/// What 0.1.0 stored. It has no checksum.
const UNCHECKED_VERSION: u64 = 2;

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum RecordError {
    /// The record counts as lost, and can be restored from the workers.
    #[error("{0}")]
    Damaged(String),
    /// The record must be left as it is, since the release that wrote it can still use it.
    #[error(
        "it has version {0} of the record's format, and this program reads version {VERSION}; \
         install the version of reshuffle that wrote it, or start a new job"
    )]
    OtherVersion(u64),
}

pub fn encode(record: &Record) -> Vec<u8> {
    #[derive(Serialize)]
    struct Versioned<'a> {
        version: u64,
        checksum: String,
        #[serde(flatten)]
        record: &'a Record,
    }
    serde_json::to_vec(&Versioned { version: VERSION, checksum: checksum_of(record), record })
        .expect("a record is plain data")
}

/// Of all that is decided. Figures and events are only shown, and not worth losing the record for.
fn checksum_of(record: &Record) -> String {
    let decided = (record.term, &record.state, record.is_in_doubt, record.sealed_under, &record.voided);
    let json = serde_json::to_vec(&decided).expect("a record is plain data");
    format!("{:016x}", XxHash3_64::oneshot_with_seed(VERSION, &json))
}

pub fn decode(json: &[u8]) -> Result<Record, RecordError> {
    #[derive(Deserialize)]
    struct Outline {
        version: Option<u64>,
        checksum: Option<String>,
        state: Option<IgnoredAny>,
    }
    let damaged = |error: serde_json::Error| RecordError::Damaged(error.to_string());
    let Outline { version, checksum, state } = serde_json::from_slice(json).map_err(damaged)?;
    let record = serde_json::from_slice::<Record>(json).map_err(damaged);
    let is_intact = record.as_ref().is_ok_and(|record| Some(checksum_of(record)) == checksum);
    let record = match version {
        // The checksum is that of our version, so at most the number is damaged.
        _ if is_intact => record?,
        Some(UNCHECKED_VERSION) if checksum.is_none() => record?,
        Some(VERSION | UNCHECKED_VERSION) => {
            return Err(record.err().unwrap_or(RecordError::Damaged("it fails its checksum".into())));
        }
        Some(other) => return Err(RecordError::OtherVersion(other)),
        // The first format had no version.
        None if state.is_some() => return Err(RecordError::OtherVersion(0)),
        None => return Err(RecordError::Damaged("it is no record".into())),
    };
    if !record.state.spec.is_valid() {
        return Err(RecordError::Damaged("its settings are impossible".into()));
    }
    Ok(record)
}
