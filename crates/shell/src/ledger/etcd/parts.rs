//! The job record as several keys. etcd keeps every version of a key until somebody compacts it, so a
//! save writes only the parts that changed: for a release, the release and one epoch's figures.

use std::collections::BTreeMap;

use reshuffle_node::master::Record;
use serde::Serialize;

const JOB: &str = "job";
const RELEASE: &str = "release";
const EVENTS: &str = "events";
const EPOCHS: &str = "epochs/";

/// JSON by name.
pub type Parts = BTreeMap<String, Vec<u8>>;

pub fn split(record: &Record) -> Parts {
    let mut job = record.clone();
    let epochs = std::mem::take(&mut job.epochs).into_iter();
    let mut parts: Parts =
        epochs.map(|figures| (format!("{EPOCHS}{:020}", figures.serial), json(&figures))).collect();
    parts.insert(EVENTS.into(), json(&std::mem::take(&mut job.events)));
    parts.insert(RELEASE.into(), json(&job.state.release.take()));
    parts.insert(JOB.into(), json(&job));
    parts
}

fn json(value: &impl Serialize) -> Vec<u8> {
    serde_json::to_vec(value).expect("a record is plain data")
}

/// A damaged record counts as lost, since the masters' copies and the workers can restore it.
pub fn join(parts: &Parts) -> Option<Record> {
    let mut record: Record = serde_json::from_slice(parts.get(JOB)?).ok()?;
    record.state.release = serde_json::from_slice(parts.get(RELEASE)?).ok()?;
    record.events = serde_json::from_slice(parts.get(EVENTS)?).ok()?;
    let epochs = parts.iter().filter(|(name, _)| name.starts_with(EPOCHS));
    record.epochs = epochs.filter_map(|(_, figures)| serde_json::from_slice(figures).ok()).collect();
    // A long save that was cut short may have left the figures of a release that never was.
    record.epochs.retain(|figures| figures.serial <= record.state.serial());
    record.state.spec.is_valid().then_some(record)
}

/// The parts to put or, where there is no value, to delete. Those that hold decisions come last, so that
/// they share the last transaction if it takes several.
pub fn changes<'a>(old: &'a Parts, new: &'a Parts) -> Vec<(&'a str, Option<&'a [u8]>)> {
    let gone = old.keys().filter(|name| !new.contains_key(*name)).map(|name| (name.as_str(), None));
    let changed = new.iter().filter(|(name, value)| old.get(*name) != Some(value));
    let mut changes: Vec<_> =
        gone.chain(changed.map(|(name, value)| (name.as_str(), Some(&value[..])))).collect();
    changes.sort_by_key(|(name, _)| [JOB, RELEASE, EVENTS].contains(name));
    changes
}
