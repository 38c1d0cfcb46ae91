//! The job record as 0.1.0 and 0.2.0 stored it, and its conversion. The shapes here must never change.
//!
//! A converted record ranks below every ballot of its launch and generation, and among converted ones as it did
//! before. It lists no folder or process, so the first ballot after an upgrade needs all voters, or a launch.

use std::{collections::BTreeSet, sync::Arc};

use reshuffle_agreement::{BallotNumber, Generation, MasterId, RunId, Seal, Seat, Term};
use reshuffle_plan::{Classes, JobSpec, Membership, Portion, SchemeKind, SizeProfile};
use serde::{Deserialize, Serialize, de::DeserializeOwned};

use crate::{
    control::GoalId,
    job_state::{Course, EffectiveLaunch, Release, Roster},
    record::{Decisions, JobHolder, JobRecord},
    shared_link::LinkSettings,
    status::{CorpusPaths, EpochFigures, JobEvent},
};

/// A worker's copy, converted.
pub struct OldWorkerRecord<D> {
    pub term: Term,
    pub holder: JobHolder,
    pub course: Course,
    pub discards: D,
    pub oldest_serial: u64,
}

/// Reads what follows the version in a worker's copy: 3 under 0.1.0, and 5 under 0.2.0.
pub fn worker_record<D: DeserializeOwned>(version: u32, fields: &[u8]) -> Option<OldWorkerRecord<D>> {
    type Version5<D> = (Term, OldState, D, Option<(Term, Seal)>, u64);
    let (term, state, discards, _, oldest_serial): Version5<D> = match version {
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
    let (holder, course) = state.convert(term);
    Some(OldWorkerRecord { term, holder, course, discards, oldest_serial })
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
        lists_all && !release.members.names().iter().all(is_known)
    }

    pub fn decides_nothing(&self) -> bool {
        self.state.release.is_none() && self.state.roster.version == 1
    }
}

#[derive(Serialize, Deserialize)]
pub struct OldState {
    spec: OldSpec,
    roster: OldRoster,
    pub release: Option<Release>,
    jump: Option<Portion>,
    #[serde(default)]
    is_filling: bool,
}

#[derive(Serialize, Deserialize)]
struct OldSpec {
    seed: u64,
    scheme: SchemeKind,
    spare: f64,
    sizes: SizeProfile,
    corpus: [u8; 32],
    #[serde(default)]
    classes: Classes,
}

impl From<OldSpec> for JobSpec {
    fn from(OldSpec { seed, scheme, spare, sizes, corpus, classes }: OldSpec) -> Self {
        Self { seed, scheme, spare, sizes, corpus, classes, grid: None }
    }
}

#[derive(Serialize, Deserialize)]
struct OldRoster {
    run: u32,
    term: Term,
    version: u64,
    members: Membership,
    removed: Vec<String>,
    evicted: Vec<String>,
    first_members: Option<Membership>,
    #[serde(default)]
    launch: EffectiveLaunch,
    #[serde(default)]
    sign_offs: u64,
    #[serde(default)]
    generation: Generation,
    #[serde(default)]
    awaits_generation: bool,
    #[serde(default)]
    founders: Option<u64>,
}

type RosterOfVersion3 =
    (u32, Term, u64, Membership, Vec<String>, Vec<String>, Option<Membership>, EffectiveLaunch);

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
    pub fn convert(self, term: Term) -> (JobHolder, Course) {
        let (number, serial) = (self.number(), self.serial());
        let voters = self.voters().into_iter().map(|name| (name.clone(), Seat::UNRECORDED)).collect();
        let Self { spec, roster, release, jump, is_filling } = self;
        let OldRoster { run, version, members, removed, evicted, launch, .. } = roster;
        let roster = Roster { version, removed, evicted, launch, ..Roster::first(members) };
        let decisions = Decisions {
            name: None,
            spec: spec.into(),
            roster,
            release,
            is_early: is_filling,
            frontier: Default::default(),
            home: Default::default(),
        };
        let record =
            JobRecord { number, voters: Arc::new(voters), ..JobRecord::origin(RunId(run.into()), decisions) };
        let holder = JobHolder::new(BallotNumber { term, ..number }, record);
        (holder, Course { serial, term, goal: GoalId(0), jump, is_filling, leg: None })
    }

    fn serial(&self) -> u64 {
        self.release.as_ref().map_or(0, |release| release.serial)
    }

    /// No ballot has term 0. The fields below the term hold the old order: serial, then the roster's three counters.
    fn number(&self) -> BallotNumber {
        let OldRoster { term, sign_offs, version, launch, generation, .. } = self.roster;
        let counters = [term.0, sign_offs, version].into_iter();
        BallotNumber {
            launch: launch.id,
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
        let kept = roster.members.names().iter().chain(&roster.evicted);
        let kept: BTreeSet<_> = kept.filter(|name| listed.contains(name)).collect();
        if kept.is_empty() { roster.members.names().iter().collect() } else { kept }
    }
}
