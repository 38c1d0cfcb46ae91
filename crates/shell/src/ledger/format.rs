//! The job record as both ledgers store it: JSON, with a `version` beside the record's own fields.

use reshuffle_node::master::Record;
use serde::{Deserialize, Serialize, de::IgnoredAny};

/// A reader skips fields that it does not know, and drops them when it saves. So a new field needs a new
/// version unless it has a default and may be lost. So does a change to the record's keys in etcd.
const VERSION: u64 = 2;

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
        #[serde(flatten)]
        record: &'a Record,
    }
    serde_json::to_vec(&Versioned { version: VERSION, record }).expect("a record is plain data")
}

pub fn decode(json: &[u8]) -> Result<Record, RecordError> {
    #[derive(Deserialize)]
    struct Outline {
        version: Option<u64>,
        state: Option<IgnoredAny>,
    }
    let damaged = |error: serde_json::Error| RecordError::Damaged(error.to_string());
    match serde_json::from_slice(json).map_err(damaged)? {
        Outline { version: Some(VERSION), .. } => {}
        Outline { version: Some(other), .. } => return Err(RecordError::OtherVersion(other)),
        // The first format had no version.
        Outline { version: None, state: Some(_) } => return Err(RecordError::OtherVersion(0)),
        Outline { version: None, state: None } => return Err(RecordError::Damaged("it is no record".into())),
    }
    let record: Record = serde_json::from_slice(json).map_err(damaged)?;
    if !record.state.spec.is_valid() {
        return Err(RecordError::Damaged("its settings are impossible".into()));
    }
    Ok(record)
}
