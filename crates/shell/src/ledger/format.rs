//! The job record as both ledgers store it: JSON, with a `version` and a `checksum` beside the record's own fields.

use reshuffle_master::{Logbook, Saved};
use reshuffle_wire::{
    legacy::{OldHolder, OldMasterRecord},
    stored,
};
use serde::{Deserialize, Serialize};
use serde_json::Value;
use twox_hash::XxHash3_64;

/// [`stored`] says how to add a field to the record. A new field of the logbook needs a new version unless it has a
/// default and may be lost. So does a change to the record's keys in etcd.
const VERSION: u64 = 6;
/// What 0.3.0 and 0.4.0 stored. Its roster has a list for each state of a worker.
const LISTED_ROSTER_VERSION: u64 = 5;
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

/// What a ledger holds. A record of 0.1.0 or 0.2.0 still has its old shape.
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
                let (holder, course) =
                    state.convert(term).ok_or(RecordError::Damaged("it is impossible".into()))?;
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
    let checksum = checksum_of_decisions(stored::to_tree(&saved.holder), saved.logbook.has_init.into());
    Versioned { version: VERSION, checksum, saved }
}

/// Earlier releases refuse this, and this one takes it for no record.
pub fn only_the_version() -> Vec<u8> {
    json(&serde_json::json!({ "version": VERSION }))
}

pub fn json(value: &impl Serialize) -> Vec<u8> {
    serde_json::to_vec(value).expect("a record is plain data")
}

/// The checksum covers all that is decided, with any fields that this release does not know. Figures and events are only
/// shown, and not worth losing the record for.
fn checksum_of_decisions(holder: Value, has_init: Value) -> String {
    let bytes = stored::canonical(vec![holder, has_init].into());
    format!("{:016x}", XxHash3_64::oneshot_with_seed(VERSION, &bytes))
}

/// The checksum of earlier versions, which depends on the order of the fields in `value`.
pub fn old_checksum_of(seed: u64, value: &impl Serialize) -> String {
    format!("{:016x}", XxHash3_64::oneshot_with_seed(seed, &json(value)))
}

pub fn decode(json: &[u8]) -> Result<Decoded, RecordError> {
    #[derive(Deserialize)]
    struct WithListedRoster {
        holder: OldHolder,
        logbook: Logbook,
    }
    let tree: Value =
        serde_json::from_slice(json).map_err(|error| RecordError::Damaged(error.to_string()))?;
    let (version, has_state) = (tree["version"].as_u64(), !tree["state"].is_null());
    let checksum = tree["checksum"].as_str().map(str::to_owned);
    // Each version seeds its checksum. If that holds, at most the number is damaged.
    if checksum == Some(checksum_of_decisions(tree["holder"].clone(), tree["logbook"]["has_init"].clone()))
        && let Some(saved) = stored::from_tree(tree)
    {
        return Ok(Decoded::Current(saved));
    }
    if let Ok(WithListedRoster { holder, logbook }) = serde_json::from_slice(json)
        && checksum == Some(old_checksum_of(LISTED_ROSTER_VERSION, &(&holder, logbook.has_init)))
        && let Some(holder) = holder.convert()
    {
        return Ok(Decoded::Current(Box::new(Saved { holder, logbook })));
    }
    if let Ok(old) = serde_json::from_slice::<Box<OldMasterRecord>>(json)
        && (checksum == Some(old_checksum_of(CHECKED_OLD_VERSION, &old.checked_fields()))
            || checksum.is_none() && version == Some(UNCHECKED_VERSION))
    {
        return Ok(Decoded::Old { old, is_of_0_1_0: checksum.is_none() });
    }
    Err(match version {
        Some(VERSION | LISTED_ROSTER_VERSION | CHECKED_OLD_VERSION | UNCHECKED_VERSION) => {
            RecordError::Damaged("it is incomplete, or fails its checksum".into())
        }
        Some(other) => RecordError::OtherVersion(other),
        // The first format had no version.
        None if has_state => RecordError::OtherVersion(0),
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
    fn a_record_with_a_field_of_a_later_release_passes_its_checksum_and_keeps_that_field() {
        let mut later = stored::to_tree(&versioned(&saved_at(2, 1)));
        later["holder"]["record"]["payload"]["spec"]["mixes"] = "web=86".into();
        assert!(matches!(decode(&json(&later)), Err(RecordError::Damaged(_))));
        later["checksum"] = checksum_of_decisions(later["holder"].clone(), false.into()).into();
        let saved = decode(&json(&later)).and_then(Decoded::into_saved).unwrap();
        let sealed = stored::canonical(later["holder"]["record"].clone());
        assert_eq!(stored::sealed_bytes(saved.holder.record().unwrap()), Some(sealed));
        assert_eq!(decode(&json(&versioned(&saved))).and_then(Decoded::into_saved), Ok(saved.clone()));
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
