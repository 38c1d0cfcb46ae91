//! The job record as 0.1.0 and 0.2.0 stored it, and its conversion.
//!
//! A converted record ranks below every ballot of its launch and generation, and among converted ones as it did
//! before. It lists no folder or process, so the first ballot after an upgrade needs all voters, or a launch.

use std::{collections::BTreeSet, sync::Arc};

use reshuffle_agreement::{BallotNumber, Generation, LaunchId, MasterId, RunId, Seat, Term};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use super::{
    by_name,
    shapes::{Discards, Launch, ListedRoster, OldRelease, Portion, Seal, SpecWithoutGrid},
};
use crate::{
    job_state::Course,
    record::{Decisions, JobHolder, JobRecord},
    shared_link::LinkSettings,
    status::{CorpusPaths, EpochFigures, JobEvent},
};

/// Reads a worker's copy into today's named fields.
pub fn worker_record(version: u32, fields: &[u8]) -> Option<Value> {
    type Version5 = (Term, OldState, Discards, Option<(Term, Seal)>, u64);
    let (term, state, discards, _, oldest_serial): Version5 = match version {
        5 => postcard::from_bytes(fields).ok()?,
        3 => {
            let (term, spec, roster, release, jump, is_filling, discards) =
                postcard::from_bytes(fields).ok()?;
            let state = OldState { spec, roster: OldRoster::of_version_3(roster), release, jump, is_filling };
            let serial = state.serial();
            (term, state, discards, None, serial)
        }
        _ => return None,
    };
    let (holder, course) = state.convert(term)?;
    Some(json!({
        "term": term,
        "holder": holder,
        "course": course,
        "discards": discards,
        "oldest_serial": oldest_serial,
        "has_lost_additions": false,
    }))
}

/// A master's record, in its folder or in etcd.
#[derive(Deserialize)]
pub struct OldMasterRecord {
    pub term: Term,
    pub state: OldState,
    #[serde(default)]
    is_in_doubt: bool,
    #[serde(default)]
    sealed_under: Option<Seal>,
    #[serde(default)]
    voided: Vec<(u32, Term)>,
    #[serde(default)]
    pub masters: Vec<String>,
    pub link: LinkSettings,
    pub corpus: CorpusPaths,
    pub epochs: Vec<EpochFigures>,
    pub events: Vec<JobEvent>,
}

impl OldMasterRecord {
    /// What the checksum of 0.2.0 covers.
    pub fn checked_fields(&self) -> impl Serialize {
        (self.term, &self.state, self.is_in_doubt, self.sealed_under, &self.voided)
    }

    /// Whether it holds only the flags that its master was started with, and so is the record of no job.
    pub fn is_blank(&self) -> bool {
        self.term == Term(0) && self.decides_nothing()
    }

    /// Whether its release names a worker that its roster has never had. Without a checksum, that shows damage.
    pub fn contradicts_itself(&self) -> bool {
        /// So many former members were always remembered, however long their names.
        const REMEMBERED: usize = 512;
        let OldState { roster, release: Some(release), .. } = &self.state else { return false };
        let is_known = |name: &String| roster.members.contains(name) || roster.removed.contains(name);
        let lists_all = release.serial > roster.launch.after_serial && roster.removed.len() < REMEMBERED;
        lists_all && !release.members.iter().all(is_known)
    }

    pub fn decides_nothing(&self) -> bool {
        self.state.release.is_none() && self.state.roster.version == 1
    }
}

#[derive(Serialize, Deserialize)]
pub struct OldState {
    spec: SpecWithoutGrid,
    roster: OldRoster,
    pub release: Option<OldRelease>,
    jump: Option<Portion>,
    #[serde(default)]
    is_filling: bool,
}

#[derive(Serialize, Deserialize)]
struct OldRoster {
    run: u32,
    term: Term,
    version: u64,
    members: Vec<String>,
    removed: Vec<String>,
    evicted: Vec<String>,
    first_members: Option<Vec<String>>,
    #[serde(default)]
    launch: Launch,
    #[serde(default)]
    sign_offs: u64,
    #[serde(default)]
    generation: Generation,
    #[serde(default)]
    awaits_generation: bool,
    #[serde(default)]
    founders: Option<u64>,
}

type RosterOfVersion3 = (u32, Term, u64, Vec<String>, Vec<String>, Vec<String>, Option<Vec<String>>, Launch);

impl OldRoster {
    fn of_version_3(fields: RosterOfVersion3) -> Self {
        let (run, term, version, members, removed, evicted, first_members, launch) = fields;
        let (sign_offs, generation, awaits_generation, founders) = Default::default();
        Self {
            run,
            term,
            version,
            members,
            removed,
            evicted,
            first_members,
            launch,
            sign_offs,
            generation,
            awaits_generation,
            founders,
        }
    }
}

impl OldState {
    /// `term` is the highest that its holder had heard of.
    pub fn convert(self, term: Term) -> Option<(JobHolder, Course)> {
        let (number, serial) = (self.number(), self.serial());
        let voters = self.voters().into_iter().map(|name| (name.clone(), Seat::UNRECORDED)).collect();
        let Self { spec, roster, release, jump, is_filling } = self;
        let OldRoster { run, version, members, removed, evicted, launch, .. } = roster;
        let roster =
            ListedRoster { version, members, removed, evicted, launch, joinings: Default::default() };
        let roster = roster.convert()?;
        let first = Decisions::first(None, by_name(&spec)?, roster.members.clone());
        let decisions = Decisions { roster, release: by_name(&release)?, is_early: is_filling, ..first };
        let record =
            JobRecord { number, voters: Arc::new(voters), ..JobRecord::origin(RunId(run.into()), decisions) };
        let holder = JobHolder::new(BallotNumber { term, ..number }, record);
        Some((holder, Course { serial, term, jump: by_name(&jump)?, is_filling, ..Course::default() }))
    }

    fn serial(&self) -> u64 {
        self.release.as_ref().map_or(0, |release| release.serial)
    }

    /// No ballot has term 0. The fields below the term hold the old order: serial, then the roster's three counters.
    fn number(&self) -> BallotNumber {
        let OldRoster { term, sign_offs, version, launch, generation, .. } = self.roster;
        let counters = [term.0, sign_offs, version].into_iter();
        BallotNumber {
            launch: LaunchId(launch.id),
            generation,
            term: Term(0),
            master: MasterId(self.serial().try_into().unwrap_or(u32::MAX)),
            count: counters.fold(0, |packed, counter| packed << 21 | counter.min((1 << 21) - 1)),
        }
    }

    /// The members of the last release, or else the first of the launch, without those that an operator has removed.
    fn voters(&self) -> BTreeSet<&String> {
        let roster = &self.roster;
        let released = self.release.as_ref().filter(|release| release.serial > roster.launch.after_serial);
        let listed =
            released.map(|it| &it.members).or(roster.first_members.as_ref()).unwrap_or(&roster.members);
        let (listed, kept) = (BTreeSet::from_iter(listed), roster.members.iter().chain(&roster.evicted));
        let kept: BTreeSet<_> = kept.filter(|name| listed.contains(name)).collect();
        if kept.is_empty() { roster.members.iter().collect() } else { kept }
    }
}
