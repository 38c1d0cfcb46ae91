//! What the master's word means for this worker: which slice trainers may read, and which comes next.

use reshuffle_plan::{Budget, Epoch, Membership, SampleId, Scheme, Share, Stream};
use reshuffle_wire::{
    control::{Directive, Goal, JobState, Release},
    local::{Lease, NO_LEASE},
};
use twox_hash::XxHash3_64;

use super::{leg::Bearing, shelf::Shelf};
use crate::{Memory, Time};

pub struct Course {
    name: String,
    disk_bytes: Option<u64>,
    memory: Memory,
    pub state: JobState,
    /// Absent while a new master has yet to set one.
    pub goal: Option<Goal>,
    /// What the shelf is aimed at. A new master that sets the same goal again disturbs nothing.
    aim: Option<Aim>,
    scheme: Option<(Membership, Box<dyn Scheme>)>,
    /// Our slice of the last release, if we were part of it.
    pub readable: Option<Readable>,
    /// Why this worker cannot reach the goal, and the remedy. Meanwhile it keeps what it holds.
    pub shortfall: Option<String>,
    /// The samples of the coming slice that were not ours before.
    newcomers: Vec<SampleId>,
}

#[derive(PartialEq)]
struct Aim {
    release: Option<Release>,
    members: Membership,
    goal: Option<(Epoch, Stream)>,
}

pub struct Readable {
    pub release: Release,
    pub lease: Lease,
    /// In training order.
    pub samples: Vec<SampleId>,
    bytes: u64,
}

impl Course {
    pub fn new(name: String, disk_bytes: Option<u64>, memory: Memory, state: JobState) -> Self {
        Self {
            name,
            disk_bytes,
            memory,
            state,
            goal: None,
            aim: None,
            scheme: None,
            readable: None,
            shortfall: None,
            newcomers: Vec::new(),
        }
    }

    /// Until a master has spoken, what the disk remembers may be long out of date.
    pub fn is_directed(&self) -> bool {
        self.aim.is_some()
    }

    /// The epoch that the shelf is being filled for. It outlasts a master that comes and sets no goal.
    pub fn coming_epoch(&self) -> Option<Epoch> {
        Some(self.aim.as_ref()?.goal?.0)
    }

    pub fn is_member(&self) -> bool {
        self.state.roster.members.contains(&self.name)
    }

    /// Nothing has happened to the job yet, so a shortfall is a mistake in how it was started.
    pub fn is_at_the_start(&self) -> bool {
        self.state.release.is_none() && self.state.roster.version == 1
    }

    pub fn follow(&mut self, now: Time, directive: Directive, shelf: &mut Shelf) {
        let Directive { roster, release, goal } = directive;
        if let Some(roster) = roster {
            self.state.roster = roster;
        }
        self.state.hear_release(release);
        self.goal = goal.filter(Goal::is_reachable);
        self.goal.iter().for_each(|goal| self.state.turn_to(goal.epoch));

        let aim = Aim {
            release: self.state.release.clone(),
            members: self.state.roster.members.clone(),
            goal: self.goal.map(|goal| (goal.epoch, goal.stream)),
        };
        let is_new_release = self.aim.as_ref().is_none_or(|old| old.release != aim.release);
        let carries_on = self.aim.as_ref() == Some(&aim) && !shelf.intake.was_set_back();
        if carries_on || (aim.goal.is_none() && !is_new_release) {
            return;
        }
        let mut demanded = if self.readable.is_none() { Vec::new() } else { shelf.intake.pinned() };
        if is_new_release {
            self.readable = aim.release.clone().and_then(|release| self.slice_of(release, shelf));
            demanded.clear();
        }
        // With no goal and no release there is nothing to go by yet, and all that is held is kept.
        if aim.goal.is_some() || aim.release.is_some() {
            let share = self.share_of(&aim, shelf);
            self.newcomers = share.as_ref().map_or(Vec::new(), |it| newcomers(it, self.readable.as_ref()));
            self.turn_shelf(now, share, is_new_release, demanded, shelf);
        }
        self.aim = Some(aim);
    }

    /// Sizes are known only roughly until samples arrive, so a slice may prove too big late.
    pub fn watch_slice_size(&mut self, now: Time, shelf: &mut Shelf) {
        if let Some(line) = shelf.intake.oversized_slice().and_then(|bytes| self.disk_shortfall(bytes)) {
            self.turn_shelf(now, Err(line), false, shelf.intake.pinned(), shelf);
        }
    }

    /// `demanded` stays pinned even where it is not held.
    fn turn_shelf(
        &mut self,
        now: Time,
        share: Result<Share, String>,
        is_new_release: bool,
        demanded: Vec<SampleId>,
        shelf: &mut Shelf,
    ) {
        self.shortfall = share.as_ref().err().cloned();
        self.shortfall.iter().for_each(|line| tracing::info!("this worker {line}"));
        let share = share.unwrap_or_else(|_| Share::keeping(shelf.intake.held()));
        let readable = self.readable.as_ref();
        let pinned = readable.filter(|_| is_new_release).map_or(&demanded, |readable| &readable.samples);
        let outgoing_bytes = readable.map_or(0, |readable| readable.bytes);
        shelf.aim(now, self.bearing(share, pinned, outgoing_bytes));
        demanded.into_iter().for_each(|sample| shelf.intake.pin(sample));
    }

    fn bearing<'a>(&self, share: Share, pinned: &'a [SampleId], outgoing_bytes: u64) -> Bearing<'a> {
        let members = self.state.roster.members.count();
        let budget = Budget::new(self.disk_bytes, &self.state.spec, members);
        Bearing { share, budget, pinned, outgoing_bytes, members }
    }

    fn check_memory(&self, members: &Membership, stream: Stream) -> Result<(), String> {
        let needed_bytes = self.state.spec.worker_memory_bytes(members.count(), stream);
        if members.contains(&self.name) { self.memory.admit(needed_bytes) } else { Ok(()) }
    }

    fn disk_shortfall(&self, slice_bytes: u64) -> Option<String> {
        let disk = self.disk_bytes.filter(|&disk| disk < slice_bytes)?;
        Some(format!(
            "needs {slice_bytes} bytes or more for its slice, but its --disk is {disk}; \
             restart it with more, or add workers"
        ))
    }

    fn slice_of(&mut self, release: Release, shelf: &Shelf) -> Option<Readable> {
        let worker = release.members.index_of(&self.name)?;
        self.check_memory(&release.members, Stream::Step).ok()?;
        let spec = self.state.spec.clone();
        let samples = reshuffle_plan::slice(
            self.scheme_for(&release.members),
            &spec,
            &release.members,
            release.epoch,
            worker,
        );
        let named =
            postcard::to_stdvec(&(spec.id(), &release, &self.name)).expect("writing to a Vec cannot fail");
        Some(Readable {
            lease: XxHash3_64::oneshot(&named).max(NO_LEASE + 1),
            bytes: samples.iter().map(|&sample| self.least_size(sample, shelf)).sum(),
            release,
            samples,
        })
    }

    fn share_of(&mut self, aim: &Aim, shelf: &Shelf) -> Result<Share, String> {
        aim.release.iter().try_for_each(|release| self.check_memory(&release.members, Stream::Step))?;
        aim.goal.iter().try_for_each(|&(_, stream)| self.check_memory(&aim.members, stream))?;
        let samples = self.state.spec.sizes.samples();
        let share = match (aim.goal, aim.members.index_of(&self.name)) {
            (Some((epoch, stream)), Some(worker)) => {
                Share::new(self.scheme_for(&aim.members), stream, epoch, worker, samples)
            }
            _ => Share::NONE,
        };
        let least_bytes = share.slice().map(|sample| self.least_size(sample, shelf));
        self.disk_shortfall(least_bytes.fold(0, u64::saturating_add)).map_or(Ok(share), Err)
    }

    fn least_size(&self, sample: SampleId, shelf: &Shelf) -> u64 {
        shelf.size_of(sample).unwrap_or_else(|| self.state.spec.sizes.bounds(sample).0)
    }

    fn scheme_for(&mut self, members: &Membership) -> &mut dyn Scheme {
        self.scheme.take_if(|(built_for, _)| built_for != members);
        let build = || (members.clone(), reshuffle_plan::scheme(&self.state.spec, members));
        &mut *self.scheme.get_or_insert_with(build).1
    }

    /// What uncoded delivery would have sent us.
    pub fn moved_bytes(&self, shelf: &Shelf) -> u64 {
        self.newcomers.iter().filter_map(|&sample| shelf.size_of(sample)).sum()
    }
}

fn newcomers(share: &Share, readable: Option<&Readable>) -> Vec<SampleId> {
    let mut ours = readable.map_or(Vec::new(), |readable| readable.samples.clone());
    ours.sort_unstable();
    share.slice().filter(|sample| ours.binary_search(sample).is_err()).collect()
}
