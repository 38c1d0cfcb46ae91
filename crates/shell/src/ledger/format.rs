//! The job record as both ledgers store it: JSON, with a `version` and a `checksum` beside the record's own fields.

use reshuffle_master::{Logbook, Saved};
use reshuffle_wire::legacy::OldMasterRecord;
use serde::{Deserialize, Serialize, de::IgnoredAny};
use twox_hash::XxHash3_64;

/// A reader skips fields that it does not know, and drops them when it saves. So a new field needs a new
/// version unless it has a default and may be lost. So does a change to the record's keys in etcd.
const VERSION: u64 = 5;
/// What 0.2.0 stored.
const CHECKED_OLD_VERSION: u64 = 4;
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

/// What a ledger holds, in the shape of the release that wrote it.
pub enum Decoded {
    Current(Box<Saved>),
    Old { old: Box<OldMasterRecord>, is_of_0_1_0: bool },
}

impl Decoded {
    pub fn into_saved(self) -> Result<Saved, RecordError> {
        let saved = match self {
            Self::Current(saved) => *saved,
            // Under 0.1.0 even an idle standby raised its term at each start.
            Self::Old { old, is_of_0_1_0 } if old.is_blank() || is_of_0_1_0 && old.decides_nothing() => {
                Saved::default()
            }
            Self::Old { old, is_of_0_1_0: true } if old.contradicts_itself() => {
                return Err(RecordError::Damaged("it contradicts itself".into()));
            }
            Self::Old { old, .. } => {
                let OldMasterRecord { term, state, masters, link, corpus, epochs, events, .. } = *old;
                let (holder, course) = state.convert(term);
                let logbook = Logbook { course, masters, link, corpus, epochs, events, ..Logbook::default() };
                Saved { holder, logbook }
            }
        };
        match saved.holder.record().is_none_or(|record| record.payload.spec.is_valid()) {
            true => Ok(saved),
            false => Err(RecordError::Damaged("its settings are impossible".into())),
        }
    }
}

pub fn versioned(saved: &Saved) -> impl Serialize {
    #[derive(Serialize)]
    struct Versioned<'a> {
        version: u64,
        checksum: String,
        #[serde(flatten)]
        saved: &'a Saved,
    }
    Versioned { version: VERSION, checksum: checksum_of(VERSION, &checked_fields(saved)), saved }
}

/// Earlier releases refuse this, and this one takes it for no record.
pub fn only_the_version() -> Vec<u8> {
    json(&serde_json::json!({ "version": VERSION }))
}

pub fn json(value: &impl Serialize) -> Vec<u8> {
    serde_json::to_vec(value).expect("a record is plain data")
}

/// All that is decided. Figures and events are only shown, and not worth losing the record for.
fn checked_fields(saved: &Saved) -> impl Serialize {
    (&saved.holder, saved.logbook.has_init)
}

pub fn checksum_of(seed: u64, value: &impl Serialize) -> String {
    format!("{:016x}", XxHash3_64::oneshot_with_seed(seed, &json(value)))
}

pub fn decode(json: &[u8]) -> Result<Decoded, RecordError> {
    #[derive(Deserialize)]
    struct Outline {
        version: Option<u64>,
        checksum: Option<String>,
        state: Option<IgnoredAny>,
    }
    let Outline { version, checksum, state } =
        serde_json::from_slice(json).map_err(|error| RecordError::Damaged(error.to_string()))?;
    // Each version seeds its checksum. If that holds, at most the number is damaged.
    if let Ok(saved) = serde_json::from_slice::<Box<Saved>>(json)
        && checksum == Some(checksum_of(VERSION, &checked_fields(&saved)))
    {
        return Ok(Decoded::Current(saved));
    }
    if let Ok(old) = serde_json::from_slice::<Box<OldMasterRecord>>(json)
        && (checksum == Some(checksum_of(CHECKED_OLD_VERSION, &old.checked_fields()))
            || checksum.is_none() && version == Some(UNCHECKED_VERSION))
    {
        return Ok(Decoded::Old { old, is_of_0_1_0: checksum.is_none() });
    }
    Err(match version {
        Some(VERSION | CHECKED_OLD_VERSION | UNCHECKED_VERSION) => {
            RecordError::Damaged("it is incomplete, or fails its checksum".into())
        }
        Some(other) => RecordError::OtherVersion(other),
        // The first format had no version.
        None if state.is_some() => RecordError::OtherVersion(0),
        None => RecordError::Damaged("it is no record".into()),
    })
}

#[cfg(test)]
pub mod tests {
    use reshuffle_plan::{JobSpec, Membership, SchemeKind, SizeProfile};
    use reshuffle_wire::{
        control::{BallotNumber, Release, RunId},
        record::{Decisions, JobHolder, JobRecord},
    };

    use super::*;

    /// A job of so many workers, after so many releases.
    pub fn saved_at(workers: usize, serial: u64) -> Saved {
        let (members, sizes) = (Membership::numbered(workers).unwrap(), SizeProfile::of(4, |_| 10));
        let spec = JobSpec::of_sizes(SchemeKind::Ring, 2.0, sizes);
        let checkpoint = (serial == 3).then(|| "w0,w9:5".parse().unwrap());
        let release = Release { serial, epoch: serial + 7, checkpoint, members: members.clone() };
        let first = Decisions::first("a".parse().ok(), spec, members);
        let decisions = Decisions { release: (serial > 0).then_some(release), ..first };
        let number = BallotNumber { count: serial, ..BallotNumber::default() };
        let record = JobRecord { number, ..JobRecord::origin(RunId(u128::MAX), decisions) };
        Saved { holder: JobHolder::new(number, record), ..Saved::default() }
    }

    #[test]
    fn no_flipped_bit_changes_what_the_record_decides() {
        let saved = saved_at(2, 1);
        let mut text = json(&versioned(&saved));
        for bit in 0..text.len() * 8 {
            text[bit / 8] ^= 1 << (bit % 8);
            match decode(&text).and_then(Decoded::into_saved) {
                Ok(read) => assert_eq!(read.holder, saved.holder),
                Err(error) => assert!(matches!(error, RecordError::Damaged(_)), "bit {bit}: {error}"),
            }
            text[bit / 8] ^= 1 << (bit % 8);
        }
    }
}
