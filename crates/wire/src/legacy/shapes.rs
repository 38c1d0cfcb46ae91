//! Frozen copies of the types that old records are made of.

use std::{collections::BTreeMap, ops::Range};

use base64::{Engine, engine::general_purpose::STANDARD};
use serde::{Deserialize, Deserializer, Serialize, Serializer, de::Error};

use super::by_name;
use crate::{
    job_state::JoiningId,
    roster::{Roster, WorkerEntry, WorkerState, Workers},
};

/// The settings that every job has. 0.3.0 added the grid after them.
#[derive(Serialize, Deserialize)]
pub struct SpecWithoutGrid {
    seed: u64,
    scheme: Scheme,
    spare: f64,
    sizes: Sizes,
    corpus: [u8; 32],
    #[serde(default)]
    classes: Classes,
}

#[derive(Serialize, Deserialize)]
pub struct Spec {
    seed: u64,
    scheme: Scheme,
    spare: f64,
    sizes: Sizes,
    corpus: [u8; 32],
    classes: Classes,
    grid: Option<Grid>,
}

#[derive(Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
enum Scheme {
    Uncoded,
    Structured,
    Lookahead,
    Ring,
    Grid,
}

#[derive(Serialize, Deserialize)]
struct Sizes {
    runs: Vec<Run>,
    #[serde(default)]
    uncompressed: Vec<Run>,
    #[serde(default)]
    validation: Vec<Run>,
}

#[derive(Serialize, Deserialize)]
struct Run {
    end: u64,
    bytes_to_end: u64,
    smallest: u64,
    largest: u64,
}

#[derive(Default, Serialize, Deserialize)]
struct Classes {
    names: String,
    depth: u32,
    validation_depth: u32,
}

#[derive(Serialize, Deserialize)]
struct Grid {
    version: u32,
    readers: u32,
    rounds: u32,
    order_seed: u64,
    epoch_offset: u64,
    sources: Vec<Source>,
    additions: Vec<Addition>,
    removals: Vec<Removal>,
}

#[derive(Serialize, Deserialize)]
struct Source {
    name: String,
    samples: u64,
    weight: u32,
    added_at: Option<u64>,
}

#[derive(Serialize, Deserialize)]
struct Addition {
    digest: [u8; 32],
    samples: u64,
    flags: Vec<String>,
    extends: Vec<usize>,
}

#[derive(Serialize, Deserialize)]
struct Removal {
    after_serial: u64,
    from_epoch: u64,
    samples: SampleCode,
}

/// The code of a set of samples. In JSON it is base 64.
struct SampleCode(Vec<u8>);

impl Serialize for SampleCode {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match serializer.is_human_readable() {
            true => STANDARD.encode(&self.0).serialize(serializer),
            false => serializer.serialize_bytes(&self.0),
        }
    }
}

impl<'de> Deserialize<'de> for SampleCode {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        match deserializer.is_human_readable() {
            true => STANDARD.decode(String::deserialize(deserializer)?).map(Self).map_err(D::Error::custom),
            false => Vec::deserialize(deserializer).map(Self),
        }
    }
}

#[derive(Serialize, Deserialize)]
pub struct OldRelease {
    pub(super) serial: u64,
    epoch: u64,
    checkpoint: Option<String>,
    pub(super) members: Vec<String>,
}

#[derive(Serialize, Deserialize)]
pub struct Portion {
    epoch: u64,
    checkpoint: Option<String>,
}

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Launch {
    pub id: u64,
    pub after_serial: u64,
    has_other_members: bool,
}

#[derive(Serialize, Deserialize)]
pub struct Discards {
    lease: u64,
    positions: Range<u32>,
}

pub type Seal = [u64; 2];

/// The roster of 0.3.0 and 0.4.0. `evicted` is a part of `removed`, and both list the last to leave at the end.
#[derive(Serialize, Deserialize)]
pub struct ListedRoster {
    pub version: u64,
    pub members: Vec<String>,
    pub removed: Vec<String>,
    pub evicted: Vec<String>,
    pub launch: Launch,
    pub joinings: BTreeMap<String, u64>,
}

impl ListedRoster {
    pub fn convert(&self) -> Option<Roster> {
        let former = (0..).zip(&self.removed).map(|(departure, name)| match self.evicted.contains(name) {
            true => (name, WorkerState::Evicted(departure)),
            false => (name, WorkerState::Removed(departure)),
        });
        let mut workers = Workers::new();
        for (name, state) in former.chain(self.members.iter().map(|name| (name, WorkerState::Member))) {
            let entry: &mut WorkerEntry = workers.entry(name.clone()).or_default();
            (entry.state, entry.joining) = (state, self.joinings.get(name).copied().map(JoiningId));
        }
        Roster::new(self.version, by_name(&self.launch)?, workers).ok()
    }

    pub fn of(roster: &Roster) -> Option<Self> {
        let joinings = roster.workers().iter().filter_map(|(name, it)| Some((name.clone(), it.joining?.0)));
        Some(Self {
            version: roster.version,
            members: roster.members.names().into(),
            removed: roster.former(),
            evicted: roster.evicted(),
            launch: by_name(&roster.launch)?,
            joinings: joinings.collect(),
        })
    }
}
