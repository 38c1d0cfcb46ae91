//! The job record as several keys. etcd keeps every version of a key until somebody compacts it, so a
//! save writes only the parts that changed: for a release, its numbers and that epoch's figures and events.

use std::collections::BTreeMap;

use reshuffle_master::Record;
use reshuffle_plan::{Checkpoint, Epoch};
use reshuffle_wire::{control::Release, status::JobEvent};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use twox_hash::XxHash3_64;

use crate::ledger::format::{self, RecordError};

/// The rest of the record, and the version of all its keys.
pub const JOB: &str = "job";
const RELEASE: &str = "release";
const RELEASED_MEMBERS: &str = "released-members";
/// A random number that every save replaces, and that the next is conditional on.
pub const LAST_SAVE: &str = "last-save";
const EVENTS: &str = "events/";
const EPOCHS: &str = "epochs/";

/// JSON by name.
pub type Parts = BTreeMap<String, Vec<u8>>;

/// A release without its members, who are the bulk of it and seldom change.
#[derive(Serialize, Deserialize)]
struct Numbers {
    serial: u64,
    epoch: Epoch,
    checkpoint: Option<Checkpoint>,
    /// Of the whole release, which that of the job's part leaves out. 0.1.0 stored none.
    checksum: Option<String>,
}

fn checksum_of(release: &Release) -> String {
    format!("{:016x}", XxHash3_64::oneshot(&json(release)))
}

pub fn split(record: &Record) -> Parts {
    let mut job = record.clone();
    let epochs = std::mem::take(&mut job.epochs).into_iter();
    let mut parts: Parts =
        epochs.map(|figures| (format!("{EPOCHS}{:020}", figures.serial), json(&figures))).collect();
    for events in std::mem::take(&mut job.events).chunk_by(|one, next| one.serial == next.serial) {
        parts.insert(format!("{EVENTS}{:020}", events[0].serial), json(&events));
    }
    let checksum = job.state.release.as_ref().map(checksum_of);
    let apart = |Release { serial, epoch, checkpoint, members }| {
        (Numbers { serial, epoch, checkpoint, checksum }, members)
    };
    let (numbers, members) = job.state.release.take().map(apart).unzip();
    parts.insert(RELEASE.into(), json(&numbers));
    parts.insert(RELEASED_MEMBERS.into(), json(&members));
    parts.insert(JOB.into(), format::encode(&job));
    parts
}

fn json(value: &impl Serialize) -> Vec<u8> {
    serde_json::to_vec(value).expect("a record is plain data")
}

/// Puts the record together again. A damaged one counts as lost, since the masters' copies and the workers
/// can restore it. Fails only on a record of another version.
pub fn join(parts: &Parts) -> Result<Option<Record>, RecordError> {
    match parts.get(JOB).map(|job| format::decode(job)) {
        Some(Ok(job)) => Ok(with_other_parts(job, parts)),
        Some(Err(other @ RecordError::OtherVersion(_))) => Err(other),
        Some(Err(RecordError::Damaged(_))) | None => Ok(None),
    }
}

fn with_other_parts(mut record: Record, parts: &Parts) -> Option<Record> {
    if let Some(Numbers { serial, epoch, checkpoint, checksum }) =
        serde_json::from_slice(parts.get(RELEASE)?).ok()?
    {
        let members = serde_json::from_slice(parts.get(RELEASED_MEMBERS)?).ok()?;
        let release = Release { serial, epoch, checkpoint, members };
        if checksum.is_some_and(|it| it != checksum_of(&release)) {
            return None;
        }
        record.state.release = Some(release);
    }
    record.events = series::<Vec<JobEvent>>(parts, EVENTS).flatten().collect();
    record.epochs = series(parts, EPOCHS).collect();
    // A long save that was cut short may have left the figures of a release that never was.
    record.epochs.retain(|figures| figures.serial <= record.state.serial());
    Some(record)
}

fn series<T: DeserializeOwned>(parts: &Parts, prefix: &str) -> impl Iterator<Item = T> {
    let named = parts.iter().filter(move |(name, _)| name.starts_with(prefix));
    named.filter_map(|(_, value)| serde_json::from_slice(value).ok())
}

/// The parts to put or, where there is no value, to delete. Those that hold decisions come last, so that
/// they share the last transaction if it takes several.
pub fn changes<'a>(old: &'a Parts, new: &'a Parts) -> Vec<(&'a str, Option<&'a [u8]>)> {
    let gone = old.keys().filter(|name| !new.contains_key(*name)).map(|name| (name.as_str(), None));
    let changed = new.iter().filter(|(name, value)| old.get(*name) != Some(value));
    let mut changes: Vec<_> =
        gone.chain(changed.map(|(name, value)| (name.as_str(), Some(&value[..])))).collect();
    changes.sort_by_key(|(name, _)| [JOB, RELEASE, RELEASED_MEMBERS, LAST_SAVE].contains(name));
    changes
}

#[cfg(test)]
mod tests {
    use reshuffle_plan::{JobSpec, Membership, SchemeKind, SizeProfile};
    use reshuffle_wire::{
        control::{JobState, Roster},
        status::{EpochFigures, EventKind},
    };

    use super::*;

    /// Of 1,000 workers, with two faults in every epoch. It has forgotten all but the last 199.
    fn record_at(serial: u64) -> Record {
        let (members, sizes) = (Membership::numbered(1000).unwrap(), SizeProfile::of(4, |_| 10));
        let spec = JobSpec::of_sizes(SchemeKind::Ring, 2.0, sizes);
        let release = (serial > 0).then(|| Release {
            serial,
            epoch: serial + 7,
            checkpoint: None,
            members: members.clone(),
        });
        let state = JobState::new(spec, Roster::first(members), release);
        let event = |number: u64| {
            let text = format!("worker w{number} disconnected");
            JobEvent { unix_s: 0.0, serial: number.div_ceil(2), kind: EventKind::Fault, text }
        };
        let events = ((2 * serial).saturating_sub(199)..2 * serial).map(|it| event(it + 1)).collect();
        let epochs = (1..=serial).map(|serial| EpochFigures { serial, ..Default::default() }).collect();
        Record { epochs, events, ..Record::new(1, state) }
    }

    #[test]
    fn the_parts_make_the_record_again() {
        let mut jumping = record_at(3);
        let checkpoint = Some("w0,w9:5".parse().unwrap());
        jumping.state.release.as_mut().unwrap().checkpoint.clone_from(&checkpoint);
        jumping.state.set_coming(reshuffle_plan::Portion { epoch: 90, checkpoint });
        for record in [record_at(0), record_at(1), record_at(550), jumping] {
            assert_eq!(join(&split(&record)), Ok(Some(record)));
        }
    }

    #[test]
    fn a_release_that_etcd_has_damaged_counts_as_lost() {
        for (name, sound, damaged) in
            [(RELEASE, r#""epoch":10"#, r#""epoch":11"#), (RELEASED_MEMBERS, "w999", "x999")]
        {
            let mut parts = split(&record_at(3));
            let text = String::from_utf8(parts[name].clone()).unwrap();
            parts.insert(name.into(), text.replace(sound, damaged).into_bytes());
            assert!(join(&parts) == Ok(None), "{name}");
        }
    }

    #[test]
    fn a_release_writes_neither_old_events_nor_unchanged_members() {
        let [old, new] = [500, 501].map(|serial| split(&record_at(serial)));
        let bytes: usize = changes(&old, &new).iter().filter_map(|(_, value)| value.map(<[u8]>::len)).sum();
        assert!(bytes < 1000, "{bytes}");
    }
}
