//! The record of 0.3.0 and 0.4.0. Workers stored it, and masters sealed it, in postcard. 0.4.0 appended a trailer.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use serde_json::Value;

use super::{
    by_name,
    shapes::{Discards, ListedRoster, OldRelease, Portion, Seal, Spec},
};
use crate::{
    record::{JobHolder, JobRecord},
    stored::to_tree,
};

/// A holder as a ledger stored it in JSON, or with `T = Decisions` as a worker stored it before the trailer.
#[derive(Serialize, Deserialize)]
pub struct OldHolder<T = JsonDecisions> {
    promised: Number,
    record: Option<Record<T>>,
}

type Number = (u64, u64, u64, u32, u64);
type Voters = BTreeMap<String, (u64, u32)>;

#[derive(Serialize, Deserialize)]
struct Record<T> {
    run: String,
    number: Number,
    voters: Voters,
    earlier_voters: Vec<Voters>,
    is_committed: bool,
    payload: T,
    seal: Option<Seal>,
}

#[derive(Serialize, Deserialize)]
struct Decisions {
    name: Option<String>,
    spec: Spec,
    roster: ListedRoster,
    release: Option<OldRelease>,
    is_early: bool,
}

#[derive(Serialize, Deserialize)]
pub struct JsonDecisions {
    #[serde(flatten)]
    decisions: Decisions,
    #[serde(skip_serializing_if = "Option::is_none")]
    frontier: Option<u64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    home: Option<String>,
}

#[derive(Serialize, Deserialize)]
struct WorkerRecord {
    term: u64,
    holder: OldHolder<Decisions>,
    course: Course,
    discards: Discards,
    oldest_serial: u64,
    heritage: Option<Heritage>,
    has_lost_additions: bool,
}

#[derive(Serialize, Deserialize)]
struct Course {
    serial: u64,
    term: u64,
    goal: u64,
    jump: Option<Portion>,
    is_filling: bool,
    leg: Option<Leg>,
}

#[derive(Serialize, Deserialize)]
struct Leg {
    round: u32,
    number: u32,
}

#[derive(Serialize, Deserialize)]
struct Heritage {
    spec: Spec,
    release: OldRelease,
}

impl OldHolder {
    pub fn convert(&self) -> Option<JobHolder> {
        let mut named = to_tree(self);
        if let Some(record) = &self.record {
            named["record"]["payload"]["roster"] = to_tree(&record.payload.decisions.roster.convert()?);
        }
        serde_json::from_value(named).ok()
    }
}

/// Reads a worker's copy into today's named fields.
pub fn worker_record(fields: &[u8]) -> Option<Value> {
    let (old, trailer) = postcard::take_from_bytes::<WorkerRecord>(fields).ok()?;
    let mut named = to_tree(&old);
    if let Some(record) = &old.holder.record {
        let (payload, (frontier, home)) = (&mut named["holder"]["record"]["payload"], read_trailer(trailer));
        payload["roster"] = to_tree(&record.payload.roster.convert()?);
        (payload["frontier"], payload["home"]) = (frontier.into(), home.into());
    }
    Some(named)
}

/// The bytes that 0.3.0 or 0.4.0 would have sealed for this record.
///
/// Absent if the record says anything that they could not, since their seal does not vouch for that.
pub fn sealed_bytes(record: &JobRecord) -> Option<Vec<u8>> {
    let mut named = to_tree(record);
    named["payload"]["roster"] = to_tree(&ListedRoster::of(&record.payload.roster)?);
    let old = OldHolder { promised: Number::default(), record: Some(by_name(&named)?) };
    old.convert().filter(|holder| holder.record() == Some(record))?;
    let Record { run, number, voters, earlier_voters, is_committed, payload, seal: _ } = old.record?;
    let JsonDecisions { decisions, frontier, home } = payload;
    let fields = ("record", run, number, voters, earlier_voters, is_committed, decisions);
    Some([postcard::to_stdvec(&fields).ok()?, trailer(frontier, home)].concat())
}

/// The trailer is the frontier alone, or else whether there is a frontier, its epoch, and the home.
fn trailer(frontier: Option<u64>, home: Option<String>) -> Vec<u8> {
    let epoch = frontier.map(u64::to_le_bytes);
    match home {
        None => epoch.into_iter().flatten().collect(),
        Some(home) => [&[epoch.is_some().into()][..], &epoch.unwrap_or_default(), home.as_bytes()].concat(),
    }
}

fn read_trailer(bytes: &[u8]) -> (Option<u64>, Option<String>) {
    let (epoch, home) = match bytes.get(1..).and_then(<[u8]>::split_first_chunk) {
        Some((epoch, home)) => ((bytes[0] == 1).then_some(*epoch), String::from_utf8(home.into()).ok()),
        None => (bytes.try_into().ok(), None),
    };
    (epoch.map(u64::from_le_bytes), home)
}
