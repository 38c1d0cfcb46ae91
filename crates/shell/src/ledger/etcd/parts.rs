//! The job record as several keys. etcd keeps every version of a key until somebody compacts it, so a
//! save writes only the parts that changed: for a release, its numbers and that epoch's figures and events.

use std::collections::BTreeMap;

use reshuffle_master::Saved;
use reshuffle_wire::{
    legacy::OldRelease,
    status::{EpochFigures, JobEvent},
};
use serde::de::DeserializeOwned;
use serde_json::{Map, Value};

use crate::ledger::format::{self, Decoded, RecordError, json};

/// The rest of the record, with the version and the checksum of all its keys.
pub const JOB: &str = "job";
const RELEASE: &str = "release";
const RELEASED_MEMBERS: &str = "released-members";
/// A random number that every save replaces, and that the next is conditional on.
pub const LAST_SAVE: &str = "last-save";
const EVENTS: &str = "events/";
/// Each leaves out the figures that are zero.
const EPOCHS: &str = "epochs/";

/// The fields that have keys of their own, and where they lie in the whole. An inner one comes before its outer one.
const FIELDS: [(&str, &str); 11] = [
    (RELEASED_MEMBERS, "/holder/record/payload/release/members"),
    (RELEASE, "/holder/record/payload/release"),
    ("settings", "/holder/record/payload/spec"),
    ("roster", "/holder/record/payload/roster"),
    ("voters", "/holder/record/voters"),
    ("earlier-voters", "/holder/record/earlier_voters"),
    ("link", "/logbook/link"),
    ("corpus", "/logbook/corpus"),
    ("listed-masters", "/logbook/masters"),
    ("protocol", "/logbook/protocol"),
    ("proposed", "/logbook/proposed"),
];

/// By default etcd takes requests of 1.5 MiB, which the settings of a large mixture would exceed as plain text.
const COMPRESS_ABOVE_BYTES: usize = 64 << 10;

/// JSON by name. A long field is compressed by zstd.
pub type Parts = BTreeMap<String, Vec<u8>>;

pub fn split(saved: &Saved) -> Parts {
    let mut rest = saved.clone();
    let epochs = std::mem::take(&mut rest.logbook.epochs);
    let (mut parts, zeros) = (Parts::new(), fields_of(&EpochFigures::default()));
    for figures in epochs {
        let mut fields = fields_of(&figures);
        fields.retain(|name, value| zeros.get(name) != Some(value));
        parts.insert(format!("{EPOCHS}{:020}", figures.serial), json(&fields));
    }
    for events in std::mem::take(&mut rest.logbook.events).chunk_by(|one, next| one.serial == next.serial) {
        parts.insert(format!("{EVENTS}{:020}", events[0].serial), json(&events));
    }
    let mut rest = serde_json::to_value(format::versioned(&rest)).expect("a record is plain data");
    for (name, pointer) in FIELDS {
        let field = place_of(&mut rest, pointer).and_then(|(parent, key)| parent.remove(key));
        parts.extend(field.map(|field| (name.into(), packed(json(&field)))));
    }
    parts.insert(JOB.into(), json(&rest));
    parts
}

/// Puts the record together again. A damaged one counts as lost, since the workers can restore it. Fails only on a
/// record of another version.
pub fn join(parts: &Parts) -> Result<Option<Saved>, RecordError> {
    let Some(mut whole) = parsed::<Value>(parts, JOB) else { return Ok(None) };
    for (name, pointer) in FIELDS.into_iter().rev() {
        if let Some((parent, key)) = place_of(&mut whole, pointer) {
            parent.insert(key.into(), parsed(parts, name).unwrap_or_default());
        }
    }
    let saved = format::decode(&json(&whole)).and_then(|mut decoded| {
        if let Decoded::Old { old, .. } = &mut decoded {
            old.state.release =
                old_release(parts).ok_or(RecordError::Damaged("its release is damaged".into()))?;
        }
        decoded.into_saved()
    });
    let mut saved = match saved {
        Err(RecordError::Damaged(_)) => return Ok(None),
        saved => saved?,
    };
    saved.logbook.events = series::<Vec<JobEvent>>(parts, EVENTS).flatten().collect();
    let with_zeros = |fields: Map<_, _>| {
        serde_json::from_value(fields_of(&EpochFigures::default()).into_iter().chain(fields).collect()).ok()
    };
    saved.logbook.epochs = series(parts, EPOCHS).filter_map(with_zeros).collect();
    // A long save that was cut short may have left figures that are ahead of the record.
    if let Some(record) = saved.holder.record() {
        saved.logbook.epochs.retain(|figures| figures.serial <= record.payload.serial());
    }
    Ok(Some(saved))
}

fn fields_of(figures: &EpochFigures) -> Map<String, Value> {
    let Ok(Value::Object(fields)) = serde_json::to_value(figures) else {
        unreachable!("it is a plain struct")
    };
    fields
}

/// The release as 0.1.0 and 0.2.0 kept it, the latter with a checksum of its own. Absent if it is damaged.
fn old_release(parts: &Parts) -> Option<Option<OldRelease>> {
    let Some(mut fields) = parsed::<Option<Map<_, _>>>(parts, RELEASE)? else { return Some(None) };
    fields.insert("members".into(), parsed(parts, RELEASED_MEMBERS)?);
    let checksum = fields.remove("checksum").unwrap_or_default();
    let release: OldRelease = serde_json::from_value(fields.into()).ok()?;
    (checksum.is_null() || checksum == format::old_checksum_of(0, &release)).then_some(Some(release))
}

/// The object that holds this field, and the field's name.
fn place_of<'a>(whole: &'a mut Value, pointer: &'a str) -> Option<(&'a mut Map<String, Value>, &'a str)> {
    let (parent, key) = pointer.rsplit_once('/')?;
    Some((whole.pointer_mut(parent)?.as_object_mut()?, key))
}

fn parsed<T: DeserializeOwned>(parts: &Parts, name: &str) -> Option<T> {
    let part = parts.get(name)?;
    serde_json::from_slice(part)
        .ok()
        .or_else(|| serde_json::from_slice(&zstd::decode_all(&part[..]).ok()?).ok())
}

fn packed(json: Vec<u8>) -> Vec<u8> {
    if json.len() <= COMPRESS_ABOVE_BYTES {
        return json;
    }
    zstd::encode_all(&json[..], zstd::DEFAULT_COMPRESSION_LEVEL).expect("writing to a Vec cannot fail")
}

fn series<T: DeserializeOwned>(parts: &Parts, prefix: &str) -> impl Iterator<Item = T> {
    parts.keys().filter(move |name| name.starts_with(prefix)).filter_map(|name| parsed(parts, name))
}

/// The parts to put or, where there is no value, to delete. Those that hold decisions come last, so that
/// they share the last transaction if it takes several.
pub fn changes<'a>(old: &'a Parts, new: &'a Parts) -> Vec<(&'a str, Option<&'a [u8]>)> {
    let gone = old.keys().filter(|name| !new.contains_key(*name)).map(|name| (name.as_str(), None));
    let changed = new.iter().filter(|(name, value)| old.get(*name) != Some(value));
    let mut changes: Vec<_> =
        gone.chain(changed.map(|(name, value)| (name.as_str(), Some(&value[..])))).collect();
    changes.sort_by_key(|(name, _)| !name.starts_with(EPOCHS) && !name.starts_with(EVENTS));
    changes
}

#[cfg(test)]
mod tests {
    use reshuffle_master::Sealer;
    use reshuffle_wire::status::EventKind;
    use serde::Deserialize;

    use super::{super::gateway::from_base64, *};

    /// A record of 1,000 workers, with two faults in every epoch. It has forgotten all but the last 199.
    fn record_at(serial: u64) -> Saved {
        let mut saved = format::tests::saved_at(1000, serial);
        let event = |number: u64| {
            let text = format!("worker w{number} disconnected");
            JobEvent { unix_s: 0.0, serial: number.div_ceil(2), kind: EventKind::Fault, text }
        };
        saved.logbook.events =
            ((2 * serial).saturating_sub(199)..2 * serial).map(|it| event(it + 1)).collect();
        saved.logbook.epochs = (1..=serial).map(figures_of).collect();
        saved
    }

    fn figures_of(serial: u64) -> EpochFigures {
        EpochFigures {
            serial,
            epoch: serial + 7,
            workers: 1000,
            members_digest: Some(u64::MAX),
            link_bytes: 412_345_678_901,
            payload_bytes: 401_234_567_890,
            control_bytes: 12_345_678,
            uncoded_bytes: 998_765_432_109,
            period_s: 612.345_678_901_234_5,
            wait_s: 0.012_345_678,
            barrier_wait_s: 1.234_567_890_123_456,
            released_unix_s: 1_799_497_123.456_789,
            ..EpochFigures::default()
        }
    }

    #[test]
    fn the_parts_make_the_record_again() {
        for saved in [Saved::default(), record_at(0), record_at(1), record_at(3), record_at(550)] {
            assert_eq!(join(&split(&saved)), Ok(Some(saved)));
        }
    }

    #[test]
    fn long_fields_fit_into_one_request_of_etcd() {
        let mut saved = record_at(1);
        saved.logbook.masters = (0..100_000).map(|number| format!("head-{number}:7400")).collect();
        let parts = split(&saved);
        assert!(json(&saved).len() > 3 << 19 && parts.values().map(Vec::len).sum::<usize>() < 1 << 19);
        assert_eq!(join(&parts), Ok(Some(saved)));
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
    fn the_keys_that_0_2_0_left_are_converted_unless_their_release_is_damaged() {
        let stored = include_str!("../../../../../tests/stored/0.2.0-etcd.json");
        let stored: BTreeMap<String, String> = serde_json::from_str(stored).unwrap();
        let mut parts: Parts = stored.into_iter().map(|(name, value)| (name, value.into())).collect();
        let status = join(&parts).unwrap().unwrap().status().unwrap();
        assert_eq!((status.epoch, status.members.count(), status.epochs.len()), (Some(1), 2, 2));
        parts.insert(RELEASED_MEMBERS.into(), br#"["w0","w2"]"#.into());
        assert_eq!(join(&parts), Ok(None));
    }

    /// The keys and the masters' secret are those of the job with readers in `0.4.0-sealed.tar.gz`.
    #[test]
    fn the_keys_that_0_4_0_left_keep_their_seal_when_they_are_read_and_when_they_are_stored_anew() {
        let stored: Value =
            serde_json::from_str(include_str!("../../../../../tests/stored/0.4.0-etcd.json")).unwrap();
        let parts = BTreeMap::<String, String>::deserialize(&stored["parts"]).unwrap();
        let saved = join(&parts.into_iter().map(|(name, it)| (name, it.into())).collect()).unwrap().unwrap();
        assert_eq!(join(&split(&saved)), Ok(Some(saved.clone())));

        let (sealer, mut record) =
            (Sealer::new(&from_base64(&stored["secret"])), saved.holder.record().unwrap().clone());
        assert!(sealer.accepts(&record) && !Sealer::new(b"another").accepts(&record));
        assert_eq!(record.payload.frontier.take(), Some(6));
        assert!(!sealer.accepts(&record));
    }

    #[test]
    fn a_release_writes_neither_old_events_nor_unchanged_members() {
        let [old, new] = [500, 501].map(|serial| split(&record_at(serial)));
        let bytes: usize = changes(&old, &new).iter().filter_map(|(_, value)| value.map(<[u8]>::len)).sum();
        assert!(bytes < 1000, "{bytes}");
    }
}
