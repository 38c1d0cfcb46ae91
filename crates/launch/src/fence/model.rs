//! An exhaustive model of the fence. It drives the real [rules](super::rules) through every order of looks, swaps,
//! replacements, crashes, ends and renewals, and one wipe of etcd, for three machines and up to three launches. A cut or a pause
//! is a machine that takes no step. It is bounded, and so no proof.
//!
//! It leaves out the fence's two limits: that no folder of the last launch comes to an empty etcd, and that an earlier
//! launch puts its claim back there before the last one does.

use std::collections::{HashMap, VecDeque};

use reshuffle_wire::{claim::LaunchClaim, control::LaunchId};

use super::rules::{self, Seat, Standing};

const MACHINES: usize = 3;
const LAUNCHES: usize = 3;
/// In ticks: how long a permit lasts, and how old a relayed claim may be.
const TERM: u8 = 1;
const RELAYED_WITHIN: u8 = 1;

const OVERLAP: &str = "a command runs after a later launch's has begun";
const STRAY: &str = "a command runs long after its launch has gone on without it";

/// A mistake to plant. The first six were made by 0.5.0.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Flaw {
    WritesWithoutASwap,
    CountsNamesToSkipTheWait,
    IgnoresFolders,
    RenewsUnlessThereIsALaterLaunch,
    LeavesNobodyOut,
    RenewsOutsiders,
    IsCleanBeforeItsOwnWait,
    IsCleanAfterAReplacement,
    SuccessorBeginsUnnamed,
    ForgetsTheRelaysAge,
}

/// A [`LaunchClaim`], in few bytes. Only `w1` changes hands.
#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
struct Key {
    launch: u8,
    handovers: u8,
    is_evicted: bool,
    is_clean: bool,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
struct Launch {
    has_looked: bool,
    has_claimed: bool,
    has_begun: bool,
    seen: Option<u8>,
    /// The ticks that are left of it.
    wait: u8,
    must_wait: bool,
    /// It found etcd empty, and had a folder of an earlier launch.
    has_a_folder: bool,
    has_two_machines: bool,
    /// What the head knows.
    handovers: u8,
    has_stray: bool,
    has_w1_finished: bool,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
struct Run {
    launch: u8,
    /// The other is `w1`.
    is_head: bool,
    handovers: u8,
    has_command: bool,
    permit: u8,
    /// For how many ticks the launch has gone on without it.
    stray_for: Option<u8>,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
struct Machine {
    run: Option<Run>,
    /// Its launch, and whether it was the head.
    folder: Option<(u8, bool)>,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
struct State {
    key: Option<Key>,
    /// An earlier value, which a leader may relay for so many more ticks.
    relayed: Option<(Key, u8)>,
    was_wiped: bool,
    launches: [Launch; LAUNCHES],
    machines: [Machine; MACHINES],
}

/// What happens, and to which launch or machine.
type Step = (&'static str, usize);

impl Key {
    fn claim(self) -> LaunchClaim {
        let handovers =
            (self.handovers > 0).then(|| ("w1".into(), self.handovers.into())).into_iter().collect();
        LaunchClaim {
            launch: id(self.launch),
            head: 0,
            machines: 2,
            handovers,
            outsiders: Vec::from_iter(self.is_evicted.then(|| "w1".into())),
            is_clean: self.is_clean,
        }
    }

    fn of(claim: LaunchClaim) -> Self {
        Self {
            launch: claim.launch.0 as u8,
            handovers: claim.handovers.values().sum::<u32>() as u8,
            is_evicted: !claim.outsiders.is_empty(),
            is_clean: claim.is_clean,
        }
    }
}

fn id(launch: u8) -> LaunchId {
    LaunchId(launch.into())
}

impl State {
    fn runs(&self) -> impl Iterator<Item = Run> {
        self.machines.into_iter().filter_map(|it| it.run)
    }

    fn runs_mut(&mut self) -> impl Iterator<Item = &mut Run> {
        self.machines.iter_mut().flat_map(|it| &mut it.run)
    }

    fn write(&mut self, change: impl Fn(Option<&LaunchClaim>) -> Option<LaunchClaim>) -> bool {
        let Some(new) = change(self.key.map(Key::claim).as_ref()) else { return false };
        // The older value grants the most.
        self.relayed = self.relayed.or(self.key.map(|old| (old, RELAYED_WITHIN)));
        self.key = Some(Key::of(new));
        true
    }

    fn mark_strays(&mut self, launch: u8, below: u8) {
        let strays = self.runs_mut().filter(|it| it.launch == launch && !it.is_head && it.handovers < below);
        strays.for_each(|it| _ = it.stray_for.get_or_insert(0));
    }

    /// Forgets what can no longer matter.
    fn reduced(mut self, launches: usize) -> Self {
        for at in 0..LAUNCHES {
            if self.runs().all(|it| usize::from(it.launch) != at) {
                let Launch { has_looked, has_claimed, has_begun, has_two_machines, .. } = self.launches[at];
                self.launches[at] =
                    Launch { has_looked, has_claimed, has_begun, has_two_machines, ..Launch::default() };
            }
        }
        if self.launches[launches - 1].has_looked {
            self.machines.iter_mut().for_each(|it| it.folder = None);
        }
        // Machines differ in nothing else.
        self.machines
            .sort_by_key(|it| (it.run.map(|run| (run.launch, run.is_head, run.handovers)), it.folder));
        self
    }

    fn harm(&self) -> Option<&'static str> {
        self.runs().filter(|it| it.has_command && it.permit > 0).find_map(|run| {
            let is_overtaken = self.launches[usize::from(run.launch) + 1..].iter().any(|it| it.has_begun);
            is_overtaken
                .then_some(OVERLAP)
                .or((run.stray_for >= Some(TERM + RELAYED_WITHIN)).then_some(STRAY))
        })
    }
}

struct Model {
    flaw: Option<Flaw>,
    /// The most machines that each launch may have.
    sizes: &'static [usize],
}

impl Model {
    fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }

    fn steps(&self, state: &State) -> Vec<(Step, State)> {
        let mut steps = Vec::new();
        let mut step = |name, at, change: &dyn Fn(&mut State) -> Option<()>| {
            let mut next = *state;
            steps.extend(change(&mut next).map(|()| ((name, at), next.reduced(self.sizes.len()))));
        };
        step("a tick passes", 0, &|it| Self::tick(it));
        step("etcd is wiped", 0, &|it| {
            (!it.was_wiped && it.key.is_some()).then(|| (it.key, it.was_wiped) = (None, true))
        });
        for at in 0..MACHINES {
            step("a launch looks, alone on machine", at, &|it| self.look(it, at, None));
            for other in (0..MACHINES).filter(|&other| other != at) {
                step("a launch of two looks, on machine", at, &|it| self.look(it, at, Some(other)));
                step("w1 is replaced by machine", other, &|it| Self::replace(it, at, other));
            }
            step("the claim is swapped by machine", at, &|it| self.swap(it, at));
            step("the claim is kept up by machine", at, &|it| Self::keep_up(it, at, false));
            step("an eviction is noted by machine", at, &|it| Self::keep_up(it, at, true));
            step("a launch is ended by machine", at, &|it| self.end(it, at));
            step("etcd renews machine", at, &|it| self.renew(it, at, it.key, false));
            step("a leader renews machine", at, &|it| self.renew(it, at, it.key, true));
            step("an older claim is relayed to machine", at, &|it| {
                self.renew(it, at, Some(it.relayed?.0), true)
            });
            step("a command begins on machine", at, &|it| Self::begin(it, at));
            step("the head hears the end of machine", at, &|it| Self::finish(it, at));
            step("power is lost on machine", at, &|it| Self::lose_power(it, at));
        }
        steps
    }

    fn tick(state: &mut State) -> Option<()> {
        for run in state.runs_mut() {
            run.permit = run.permit.saturating_sub(1);
            run.stray_for = run.stray_for.map(|it| (it + 1).min(TERM + RELAYED_WITHIN));
        }
        state
            .launches
            .iter_mut()
            .filter(|it| it.has_claimed)
            .for_each(|it| it.wait = it.wait.saturating_sub(1));
        state.relayed = state.relayed.and_then(|(key, left)| Some((key, left.checked_sub(1)?)));
        Some(())
    }

    fn look(&self, state: &mut State, head: usize, other: Option<usize>) -> Option<()> {
        let at = state.launches.iter().position(|it| !it.has_looked)?;
        let machines = Vec::from_iter([head].into_iter().chain(other));
        (machines.len() <= *self.sizes.get(at)?).then_some(())?;
        machines.iter().all(|&it| state.machines[it].run.is_none()).then_some(())?;
        let folders = Vec::from_iter(machines.iter().filter_map(|&it| state.machines[it].folder));
        let latest = folders.iter().map(|(launch, _)| id(*launch)).max();
        (!state.was_wiped || state.key.is_some() || latest.is_some()).then_some(())?;
        let lacks_a_name = |key: Key| {
            let has = |is_head| folders.contains(&(key.launch, is_head));
            !has(true) || state.launches[usize::from(key.launch)].has_two_machines && !has(false)
        };
        let must_wait = match self.flaw {
            Some(Flaw::CountsNamesToSkipTheWait) => state.key.map_or(latest.is_some(), lacks_a_name),
            _ => rules::must_wait(
                state.key.map(Key::claim).as_ref(),
                latest.filter(|_| !self.has(Flaw::IgnoresFolders)),
            ),
        };
        let wait = if self.has(Flaw::ForgetsTheRelaysAge) { TERM } else { TERM + RELAYED_WITHIN };
        state.launches[at] = Launch {
            has_looked: true,
            seen: state.key.map(|it| it.launch),
            wait: if must_wait { wait } else { 0 },
            must_wait,
            has_a_folder: latest.is_some() && state.key.is_none(),
            has_two_machines: other.is_some(),
            has_w1_finished: other.is_none(),
            ..Launch::default()
        };
        for machine in machines {
            let (launch, is_head) = (at as u8, machine == head);
            state.machines[machine].run = Some(Run { launch, is_head, ..Run::default() });
            // The master's machine notes the launch only once it has the claim.
            if !is_head {
                state.machines[machine].folder = Some((launch, is_head));
            }
        }
        Some(())
    }

    /// The launch of which this machine is the head, and its claim as the head knows it.
    fn headed_by(state: &State, machine: usize) -> Option<(usize, Key)> {
        let launch = state.machines[machine].run.filter(|it| it.is_head)?.launch;
        Some((
            launch.into(),
            Key { launch, handovers: state.launches[usize::from(launch)].handovers, ..Key::default() },
        ))
    }

    fn swap(&self, state: &mut State, machine: usize) -> Option<()> {
        let (at, ours) =
            Self::headed_by(state, machine).filter(|(at, _)| !state.launches[*at].has_claimed)?;
        let seen = if self.has(Flaw::WritesWithoutASwap) {
            state.key.map(|it| it.launch)
        } else {
            state.launches[at].seen
        };
        // The first limit, for a launch that looked at an etcd that was empty then too.
        let is_blind = state.key.is_none()
            && !state.launches[at].has_a_folder
            && state.launches.iter().any(|it| it.has_claimed);
        let is_overtaken = state.key.is_none() && state.launches[at + 1..].iter().any(|it| it.has_claimed);
        (!is_blind && !is_overtaken).then_some(())?;
        state.write(|found| rules::taken_over(found, seen.map(id), &ours.claim())).then_some(())?;
        (state.launches[at].has_claimed, state.launches[at].seen) = (true, None);
        state.machines[machine].folder = Some((ours.launch, true));
        Some(())
    }

    fn keep_up(state: &mut State, machine: usize, is_evicted: bool) -> Option<()> {
        let (at, ours) = Self::headed_by(state, machine).filter(|(at, _)| state.launches[*at].has_claimed)?;
        (state.key.is_some() || state.launches[at + 1..].iter().all(|it| !it.has_claimed)).then_some(())?;
        (!is_evicted || state.launches[at].has_two_machines).then_some(())?;
        state.write(|found| rules::kept_up(found, &Key { is_evicted, ..ours }.claim())).then_some(())
    }

    fn replace(state: &mut State, head: usize, newcomer: usize) -> Option<()> {
        let (at, ours) = Self::headed_by(state, head).filter(|_| state.machines[newcomer].run.is_none())?;
        let launch = Some(&mut state.launches[at])
            .filter(|it| it.has_two_machines && it.has_claimed && it.handovers == 0)?;
        (launch.handovers, launch.has_stray, launch.has_w1_finished) = (1, !launch.has_w1_finished, false);
        let run = Run { launch: ours.launch, handovers: 1, ..Run::default() };
        state.machines[newcomer] = Machine { run: Some(run), folder: Some((ours.launch, false)) };
        Some(())
    }

    /// The head's command is over, and the launch has gone on without `w1` unless that has finished.
    fn end(&self, state: &mut State, head: usize) -> Option<()> {
        let (at, ours) = Self::headed_by(state, head).filter(|(at, _)| state.launches[*at].has_claimed)?;
        let launch = state.launches[at];
        let is_clean = launch.has_w1_finished
            && (!launch.must_wait || launch.has_begun || self.has(Flaw::IsCleanBeforeItsOwnWait))
            && (!launch.has_stray || self.has(Flaw::IsCleanAfterAReplacement));
        let handovers = ours.handovers + u8::from(!launch.has_w1_finished);
        let written = if self.has(Flaw::LeavesNobodyOut) { ours.handovers } else { handovers };
        state.write(|found| rules::amended(found, &Key { handovers: written, is_clean, ..ours }.claim()));
        state.mark_strays(ours.launch, handovers);
        state.machines[head].run = None;
        Some(())
    }

    fn renew(&self, state: &mut State, machine: usize, key: Option<Key>, is_led: bool) -> Option<()> {
        let launch = state.machines[machine].run?.launch;
        (!is_led || state.runs().any(|it| it.launch == launch && it.is_head)).then_some(())?;
        let run = state.machines[machine].run.as_mut()?;
        let worker = if run.is_head { "w0" } else { "w1" }.into();
        let seat = Seat { launch: id(run.launch), head: 0, worker, handovers: run.handovers.into() };
        let is_granted = match self.flaw {
            Some(Flaw::RenewsUnlessThereIsALaterLaunch) => key.is_none_or(|it| it.launch <= run.launch),
            Some(Flaw::SuccessorBeginsUnnamed) if run.handovers > 0 && !run.has_command => {
                key.is_some_and(|it| it.launch == run.launch)
            }
            _ => {
                rules::standing(
                    key.map(Key::claim).as_ref(),
                    &seat,
                    is_led || self.has(Flaw::RenewsOutsiders),
                ) == Standing::Named
            }
        };
        is_granted.then(|| run.permit = TERM)
    }

    fn begin(state: &mut State, machine: usize) -> Option<()> {
        let run = state.machines[machine].run.as_mut().filter(|it| it.permit > 0 && !it.has_command)?;
        let launch =
            Some(&mut state.launches[usize::from(run.launch)]).filter(|it| it.has_claimed && it.wait == 0)?;
        (run.has_command, launch.has_begun) = (true, true);
        let Run { launch, handovers, .. } = *run;
        state.mark_strays(launch, handovers);
        Some(())
    }

    fn lose_power(state: &mut State, machine: usize) -> Option<()> {
        let run = state.machines[machine].run.take()?;
        if let Some(key) = state.key.filter(|it| run.is_head && it.launch == run.launch && it.is_evicted) {
            state.mark_strays(run.launch, key.handovers + 1);
        }
        Some(())
    }

    fn finish(state: &mut State, machine: usize) -> Option<()> {
        let run = state.machines[machine].run.take().filter(|it| !it.is_head)?;
        let launch = &mut state.launches[usize::from(run.launch)];
        (launch.handovers == run.handovers).then(|| launch.has_w1_finished = true)
    }

    /// Returns the number of states, or else the first harm and the shortest way to it.
    fn search(&self) -> Result<usize, (&'static str, Vec<Step>)> {
        let mut came_by = HashMap::from([(State::default(), None)]);
        let mut queue = VecDeque::from([State::default()]);
        while let Some(state) = queue.pop_front() {
            if let Some(harm) = state.harm() {
                let back =
                    std::iter::successors(came_by[&state], |(_, before): &(Step, State)| came_by[before]);
                return Err((harm, Vec::from_iter(back.map(|(step, _)| step)).into_iter().rev().collect()));
            }
            for (step, next) in self.steps(&state) {
                came_by.entry(next).or_insert_with(|| {
                    queue.push_back(next);
                    Some((step, state))
                });
            }
        }
        Ok(came_by.len())
    }
}

fn assert_safe(sizes: &'static [usize]) {
    let states = Model { flaw: None, sizes }.search().unwrap();
    println!("launches of {sizes:?}: {states} states");
    assert!(states > 10_000, "the model has stopped short");
}

#[test]
fn no_order_of_events_lets_two_launches_or_a_stray_machine_save() {
    assert_safe(&[2, 1]);
    assert_safe(&[1, 1, 1]);
}

#[test]
#[ignore = "takes minutes: make model"]
fn nor_does_any_among_larger_launches() {
    assert_safe(&[2, 2]);
    assert_safe(&[2, 1, 1]);
    assert_safe(&[1, 2, 1]);
}

#[test]
fn each_planted_flaw_is_found() {
    for (flaw, expected) in [
        (Flaw::WritesWithoutASwap, OVERLAP),
        (Flaw::CountsNamesToSkipTheWait, OVERLAP),
        (Flaw::IgnoresFolders, OVERLAP),
        (Flaw::RenewsUnlessThereIsALaterLaunch, STRAY),
        (Flaw::LeavesNobodyOut, STRAY),
        (Flaw::RenewsOutsiders, STRAY),
        (Flaw::IsCleanBeforeItsOwnWait, OVERLAP),
        (Flaw::IsCleanAfterAReplacement, OVERLAP),
        (Flaw::SuccessorBeginsUnnamed, STRAY),
        (Flaw::ForgetsTheRelaysAge, OVERLAP),
    ] {
        let found = Model { flaw: Some(flaw), sizes: &[2, 1, 1] }.search();
        println!("{flaw:?}: {found:?}");
        assert_eq!(found.map_err(|(harm, _)| harm), Err(expected), "{flaw:?}");
    }
}
