//! What an elastic job's launcher would know and decide: which epoch its trainers should be in.

use std::{
    collections::{BTreeMap, BTreeSet},
    mem,
};

use reshuffle_node::Time;
use reshuffle_plan::{Checkpoint, Membership, Portion};
use reshuffle_wire::control::{BallotNumber, EffectiveLaunch, JobState, Release};

use crate::{network::Host, random::Random, scenario::Scenario};

/// An epoch or the rest of one, and the membership if one is named.
pub type Wish = (Portion, Option<Membership>);

const SKIPPED_PERCENT: [u32; 6] = [0, 0, 0, 5, 50, 90];

/// A process group that lacks some of the job's members.
pub struct Group {
    pub members: Membership,
    /// The group's trainers ask for their validation parts before any epoch, if the job has a split.
    pub validates_first: bool,
    /// The workers whose trainers have joined it.
    named_by: BTreeSet<String>,
    portion: Portion,
}

pub struct Launcher {
    /// The record that it goes by.
    pub record: BallotNumber,
    pub release: Option<Release>,
    pub roster: Membership,
    pub launch: EffectiveLaunch,
    pub releases: u64,
    pub is_filling: bool,
    /// Whether it now and then jumps, goes back, resumes from a checkpoint, or redoes an epoch after a change of
    /// membership. Trainers that discard then also go back within an epoch.
    pub restless: bool,
    /// While set, trainers that have read their slice ask for nothing more.
    pub resting: bool,
    /// The percentage of their slices that trainers skip in the released epoch, and will in the next.
    pub skipped_percent: [u32; 2],
    /// Until the job's members or its release change.
    pub group: Option<Group>,
    resumes: bool,
    /// Trainers go on from a checkpoint whenever the members change.
    is_elastic: bool,
    next: Portion,
    /// What trainers are to drop their slices for, since the membership has changed.
    redoing: Option<Portion>,
    /// What the trainers of a launch go back to, without naming its members.
    anew: Option<Portion>,
    /// The release before the last, in which an old checkpoint may lie.
    earlier: Option<Release>,
    corpus_samples: u32,
    readers: Option<u32>,
    /// The last release that each trainer has read to the end.
    finished: BTreeMap<Host, Release>,
    random: Random,
    checkpoints: Random,
}

impl Launcher {
    pub fn new(scenario: &Scenario, restless: bool, mut random: Random) -> Self {
        let (roster, epoch) = (scenario.first_members(), scenario.first_epoch);
        let readers = scenario.spec.grid.as_ref().map(|grid| grid.readers);
        let mut checkpoints = Random::new(scenario.spec.seed, "checkpoints");
        // Now and then the job is new, and the checkpoint is of one that ran on other machines.
        let checkpoint = (restless && checkpoints.one_in(12)).then(|| {
            if readers.is_some() {
                return Checkpoint::at_step(1 + checkpoints.below(8) as u32).expect("that is not the start");
            }
            let members = Membership::numbered(1 + checkpoints.below(12)).expect("that is a fair number");
            Checkpoint::new(None, &members, &[checkpoints.below(8) as u32], false).expect("it has one count")
        });
        let (next, corpus_samples) = (Portion { epoch, checkpoint }, scenario.spec.sizes.samples() as u32);
        let (release, releases, resting, redoing, earlier, finished) = Default::default();
        let resumes = scenario.trainers_resume;
        let skipped_percent = [0, if resumes { random.pick(&SKIPPED_PERCENT) } else { 0 }];
        Self {
            record: BallotNumber::default(),
            release,
            roster,
            launch: EffectiveLaunch::default(),
            releases,
            is_filling: false,
            restless,
            resting,
            skipped_percent,
            group: None,
            resumes,
            is_elastic: scenario.has_one_loss,
            next,
            redoing,
            anew: None,
            earlier,
            corpus_samples,
            readers,
            finished,
            random,
            checkpoints,
        }
    }

    pub fn follow(&mut self, record: BallotNumber, state: &JobState) {
        (self.record, self.is_filling) = (record, state.is_filling);
        if self.release != state.release {
            (self.earlier, self.redoing) = (mem::replace(&mut self.release, state.release.clone()), None);
            (self.anew, self.group) = (None, None);
            if let Some(Release { epoch, .. }) = self.release {
                self.releases += 1;
                if self.resumes {
                    self.skipped_percent = [self.skipped_percent[1], self.random.pick(&SKIPPED_PERCENT)];
                }
                let far = self.random.within(2..40);
                let next_epoch = match self.random.below(12) {
                    0 if self.restless => epoch + far,
                    1 if self.restless && epoch > 0 => epoch.saturating_sub(self.random.pick(&[1, 2, far])),
                    _ => epoch + 1,
                };
                self.next = self.maybe_resume(10).unwrap_or(next_epoch.into());
            }
        }
        if self.roster != state.roster.members {
            self.roster = state.roster.members.clone();
            let changed = self.release.as_ref().filter(|release| release.members != self.roster);
            let redone = changed
                .map(|it| it.epoch)
                .filter(|_| self.is_elastic || self.restless && self.random.one_in(2));
            let joined = self.group.take().filter(|it| it.members == self.roster && changed.is_some());
            self.redoing = match joined {
                Some(group) => Some(group.portion),
                None if self.is_elastic => redone.map(|epoch| self.resume(false).unwrap_or(epoch.into())),
                None => redone.map(|epoch| self.maybe_resume(2).unwrap_or(epoch.into())),
            };
        }
        if mem::replace(&mut self.launch, state.roster.launch) != self.launch {
            let overruled = self.release.as_ref().filter(|release| self.launch.overrules(release));
            let begun_anew = overruled.map(|it| it.epoch).filter(|_| !self.random.one_in(3));
            self.anew = begun_anew.map(|epoch| self.maybe_resume(2).unwrap_or(epoch.into()));
        }
    }

    /// These workers' trainers drop their slices, and ask to go on under these members.
    pub fn regroup(&mut self, members: Membership, named_by: BTreeSet<String>, validates_first: bool) {
        let begun = self.release.as_ref().filter(|release| release.members != members).map(|it| it.epoch);
        let portion = begun.map(|epoch| self.maybe_resume(2).unwrap_or(epoch.into()));
        let portion = portion.unwrap_or_else(|| self.next.clone());
        self.group = Some(Group { members, validates_first, named_by, portion });
    }

    pub fn group_of(&self, worker: &str) -> Option<&Group> {
        self.group.as_ref().filter(|group| group.named_by.contains(worker))
    }

    /// The rest after a checkpoint in the last release, or in the one before. Whether trainers had got that far is all
    /// the same to the nodes.
    fn maybe_resume(&mut self, odds: usize) -> Option<Portion> {
        self.release.as_ref().filter(|_| self.restless && self.checkpoints.one_in(odds))?;
        self.resume(true)
    }

    fn resume(&mut self, may_go_back: bool) -> Option<Portion> {
        let (random, last) = (&mut self.checkpoints, self.release.as_ref()?);
        let saved_in = self.earlier.as_ref().filter(|_| may_go_back && random.one_in(4)).unwrap_or(last);
        if let Some(readers) = self.readers {
            let checkpoint =
                Checkpoint::at_step(random.below((self.corpus_samples / readers) as usize + 3) as u32);
            return Some(Portion { epoch: saved_in.epoch, checkpoint })
                .filter(|portion| *portion != last.portion());
        }
        let most = (self.corpus_samples / saved_in.members.count()) as usize + 2;
        let counts = if random.one_in(4) { saved_in.members.count() } else { 1 };
        let trained = Vec::from_iter((0..counts).map(|_| random.below(most) as u32));
        let checkpoint =
            Checkpoint::new(saved_in.checkpoint.as_ref(), &saved_in.members, &trained, random.one_in(2));
        let checkpoint = Some(checkpoint.expect("the counts fit the members"));
        Some(Portion { epoch: saved_in.epoch, checkpoint }).filter(|portion| *portion != last.portion())
    }

    /// The release that the trainer should be reading, if there is one.
    pub fn unread(&self, trainer: Host, worker: &str) -> Option<&Release> {
        let ours = self
            .release
            .as_ref()
            .filter(|release| release.members.contains(worker) && self.redoing.is_none());
        ours.filter(|&release| {
            !self.launch.overrules(release)
                && self.group_of(worker).is_none()
                && self.finished.get(&trainer) != Some(release)
        })
    }

    /// What this worker's trainers ask for. Half of the time the first worker's have loaded another checkpoint.
    pub fn next(&self, now: Time, worker: usize) -> Wish {
        if let Some(group) = self.group_of(&Host::Worker(worker).to_string()) {
            return (group.portion.clone(), Some(group.members.clone()));
        }
        let (mut portion, members) = match &self.redoing {
            Some(portion) => (portion.clone(), Some(self.roster.clone())),
            None => (self.anew.as_ref().unwrap_or(&self.next).clone(), None),
        };
        if self.restless && worker == 0 && now.as_secs() % 4 < 2 && portion.checkpoint.is_some() {
            portion.checkpoint = match self.readers {
                Some(_) => Checkpoint::at_step(1),
                None => Checkpoint::new(None, &self.roster, &[1], false).ok(),
            };
        }
        (portion, members)
    }

    pub fn finish(&mut self, trainer: Host, release: Release) {
        self.finished.insert(trainer, release);
    }

    /// A restarted trainer goes back to the start of the epoch.
    pub fn forget(&mut self, trainer: Host) {
        self.finished.remove(&trainer);
    }
}
