//! The job record as 0.1.0 to 0.4.0 stored it, and its conversion.
//!
//! Those releases encoded it by position, so the types here are frozen copies of theirs, and must never change. They
//! become today's types by the names of their fields, so a field that is added later takes its default.

mod before_ballots;
mod positional;
mod shapes;

use serde::{Serialize, de::DeserializeOwned};

pub use self::{
    before_ballots::OldMasterRecord,
    positional::{OldHolder, sealed_bytes},
    shapes::OldRelease,
};
use crate::stored::to_tree;

/// The versions of a worker's copy: 3 under 0.1.0, 5 under 0.2.0, and 6 under 0.3.0 and 0.4.0.
pub const WORKER_VERSIONS: [u32; 3] = [3, 5, 6];

/// Reads what follows the version in a worker's copy, as a type with the fields that the copy has today.
pub fn worker_record<T: DeserializeOwned>(version: u32, fields: &[u8]) -> Option<T> {
    let named = match version {
        6 => positional::worker_record(fields)?,
        _ => before_ballots::worker_record(version, fields)?,
    };
    serde_json::from_value(named).ok()
}

/// Converts between an old type and today's, by the names of their fields.
fn by_name<T: DeserializeOwned>(value: &impl Serialize) -> Option<T> {
    serde_json::from_value(to_tree(value)).ok()
}
