//! A seeded simulation of the real [`Head`] and [`HeadLink`](super::head_link::HeadLink). Scripted machines arrive, are cut
//! off, die, fail their commands and are started again by a scheduler, with their folders or without, and under any rank.
//! Machine 0 is the head. Then the faults stop, every place must be filled, and every machine must exit with 0.
//!
//! `make model` draws more seeds.

mod host;
mod judge;
mod network;
mod real_links;
mod scale;
mod shares;

use std::{collections::BTreeMap, ops::Range, time::Duration};

use reshuffle_agreement::FolderMark;
use reshuffle_node::{Machine, Time};
use reshuffle_wire::{control::LaunchId, record::JobRecord};
use twox_hash::XxHash64;

use self::{
    host::{Command, Exit, Host, Run},
    judge::{Judge, check},
    network::{HeadProcess, Network},
};
use super::{
    Head, Patience,
    parcel::{HeldRecord, Parcel},
    protocol::{Arrival, FromHead, LastLaunch, Outsiders, ToHead, Vote},
    tests::{arrival, small_record},
};

const TICK: Duration = Duration::from_millis(100);
/// Fewer than some launches have machines.
const MOST_SENDERS: usize = 5;
const LAST_CALL: Duration = Duration::from_secs(30);
const PATIENCE: Patience =
    Patience { after_success: Duration::from_secs(60), for_a_node: Duration::from_secs(60) };
/// How long a machine that the scheduler has given up runs on, once its cut has healed.
const LINGERS_FOR: Duration = Duration::from_secs(10);
/// Long enough for a machine to give up, and for a launch to begin anew after that.
const SETTLES_WITHIN: Duration = Duration::from_secs(200);

struct Dice {
    seed: u64,
    throws: u64,
}

impl Dice {
    fn below(&mut self, limit: usize) -> usize {
        self.throws += 1;
        (XxHash64::oneshot(self.seed, &self.throws.to_le_bytes()) % limit as u64) as usize
    }

    fn one_in(&mut self, count: usize) -> bool {
        self.below(count) == 0
    }

    fn up_to(&mut self, seconds: usize) -> Duration {
        Duration::from_millis(100 + self.below(seconds * 1000 - 100) as u64)
    }
}

struct World {
    dice: Dice,
    now: Time,
    least: usize,
    most: usize,
    masters: usize,
    hosts: Vec<Host>,
    head: Option<HeadProcess>,
    network: Network,
    judge: Judge,
    /// How the commands of each head's launch end, once one has ended so that the others must.
    endings: BTreeMap<u64, Command>,
    has_scheduler: bool,
    has_automatic_senders: bool,
    last_fault_at: Time,
    /// The job's, and the copy that each launch leaves in the folders.
    record: JobRecord,
    copies: BTreeMap<LaunchId, (HeldRecord, Parcel)>,
}

impl World {
    fn new(seed: u64, sizes: Range<usize>) -> Self {
        let (mut dice, now) = (Dice { seed, throws: 0 }, Time::from_secs(1000));
        let most = sizes.start + dice.below(sizes.len());
        let least = if dice.one_in(3) { most } else { 1 + dice.below(most - 1) };
        let (spares, has_ranks) = (if least < most { dice.below(3 + most / 100) } else { 0 }, dice.one_in(2));
        let host = |at: usize| Host {
            // A spare is given some other machine's rank.
            rank: has_ranks.then(|| if at < most { at } else { 1 + dice.below(most - 1) } as u32),
            starts_at: Some(now + dice.up_to(8)),
            ..Host::default()
        };
        let hosts = (0..most + spares).map(host).collect();
        let (masters, (network, judge, endings)) = (1 + dice.below(3), Default::default());
        Self {
            dice,
            now,
            least,
            most,
            masters,
            hosts,
            head: None,
            network,
            judge,
            endings,
            has_scheduler: true,
            has_automatic_senders: false,
            last_fault_at: Time::ZERO,
            record: small_record(),
            copies: BTreeMap::new(),
        }
    }

    fn is_elastic(&self) -> bool {
        self.least < self.most
    }

    fn in_service(&self) -> Vec<usize> {
        (0..self.hosts.len()).filter(|&at| self.hosts[at].retires_at.is_none()).collect()
    }

    fn start_run(&mut self, at: usize) {
        let count =
            if self.is_elastic() { format!("{}:{}", self.least, self.most) } else { self.most.to_string() };
        let host = &mut self.hosts[at];
        let copy_of = |last: &LastLaunch| {
            let copy = self.copies.entry(last.id).or_insert_with(|| {
                self.record.number.launch = last.id;
                HeldRecord::of(&self.record, None)
            });
            copy.clone()
        };
        let (record, parcel) = host.last.as_ref().map(copy_of).unzip();
        let vote = record.as_ref().map(|it| Vote {
            folder: FolderMark(at as u64),
            rank: (it.number, true),
            voters: vec![self.record.voters.clone()],
        });
        let mut arrival = Arrival {
            record,
            vote,
            incarnation: self.dice.below(usize::MAX) as u64,
            rank: host.rank,
            address: [127, 1, (at >> 8) as u8, at as u8].into(),
            head_address: [127, 1, 0, 0].into(),
            last: host.last.clone(),
            waited_for: host.waited_for,
            ..arrival(at as u64, &count)
        };
        arrival.settings.masters = self.masters;
        if self.has_automatic_senders {
            arrival.settings.automatic_senders = self.most.min(MOST_SENDERS) - 1;
            (arrival.share_port, arrival.reads_the_store) = (Some(9000), !self.dice.one_in(4));
        }
        if at == 0 {
            let head = Head::new(&arrival, LAST_CALL, "", PATIENCE);
            self.head = Some(HeadProcess { incarnation: arrival.incarnation, head, began_at: self.now });
        }
        (host.run, host.starts_at) = (Some(Run::new(self.now, arrival, parcel)), None);
    }

    /// Ends the machine's `run`, and has the scheduler start another within so many seconds.
    fn end_run(&mut self, at: usize, says_so: bool, seconds: usize) {
        let Some(run) = self.hosts[at].run.take() else { return };
        self.network.hang_up(run.incarnation, says_so);
        let is_wanted = self.has_scheduler && self.hosts[at].retires_at.is_none();
        self.hosts[at].starts_at = is_wanted.then(|| self.now + self.dice.up_to(seconds));
        if at == 0 {
            self.head = None;
        }
    }

    fn inject_a_fault(&mut self) {
        let (now, hosts) = (self.now, self.in_service());
        self.last_fault_at = now;
        let [at, other] = [(); 2].map(|()| hosts[self.dice.below(hosts.len())]);
        match self.dice.below(13) {
            0..3 => self.hosts[at].healed_at = self.hosts[at].healed_at.max(now + self.dice.up_to(50)),
            3 | 4 => {
                if let Some(run) = self.hosts[at].run.as_mut().filter(|it| it.command == Command::Running) {
                    run.set_command(now, Command::Failed);
                    let head = run.start.as_ref().expect("it runs a command").head;
                    self.endings.extend((at == 0 || !self.is_elastic()).then_some((head, Command::Failed)));
                }
            }
            5..8 => {
                let says_so = self.dice.one_in(2);
                self.end_run(at, says_so, 20);
                self.maybe_wipe(at);
            }
            // Two machines are lost, and each comes back under the other's rank.
            8 if at != 0 && other != 0 => {
                let ranks = [other, at].map(|it| self.hosts[it].rank);
                for (at, rank) in [at, other].into_iter().zip(ranks) {
                    self.end_run(at, true, 10);
                    self.hosts[at].rank = rank;
                    self.maybe_wipe(at);
                }
            }
            // One that is cut off is replaced. Perhaps another is lost too, and comes back under its rank.
            9 | 10 if at != 0 && other != 0 => {
                let healed_at = self.hosts[at].healed_at.max(now + self.dice.up_to(50));
                let old = &mut self.hosts[at];
                (old.healed_at, old.retires_at, old.starts_at) =
                    (healed_at, Some(healed_at + LINGERS_FOR), None);
                let mut rank = old.rank;
                if other != at && self.dice.one_in(2) {
                    self.end_run(other, true, 20);
                    rank = std::mem::replace(&mut self.hosts[other].rank, rank);
                }
                self.hosts.push(Host { rank, starts_at: Some(now + self.dice.up_to(20)), ..Host::default() });
            }
            // The commands succeed, and the scheduler starts the job's next stage.
            11 => self.endings.extend(self.head.as_ref().map(|it| (it.incarnation, Command::Succeeded))),
            // The scheduler starts the whole job again, but for the spares, which wait on.
            _ => {
                for at in hosts {
                    if at == 0 || self.hosts[at].run.as_ref().is_some_and(|it| it.start.is_some()) {
                        self.end_run(at, true, 4);
                    }
                }
                self.maybe_wipe(0);
            }
        }
    }

    fn maybe_wipe(&mut self, at: usize) {
        if self.dice.one_in(2) {
            (self.hosts[at].last, self.hosts[at].waited_for) = (None, None);
        }
    }

    /// What the masters would say: the workers that they hear are those that run and are not cut off.
    fn report_for_the_masters(&self) {
        let Some((own, first)) = self.head.as_ref().and_then(|it| self.hosts[0].part_in(it.incarnation))
        else {
            return;
        };
        let names =
            first.members.names().iter().cloned().chain((0..self.hosts.len()).map(|it| format!("w{it}")));
        let mut unheard = BTreeMap::from_iter(names.map(|it| (it, Duration::from_secs(3600))));
        for host in self.hosts.iter().filter(|it| !it.is_cut(self.now) && !self.hosts[0].is_cut(self.now)) {
            if let Some((_, start)) =
                host.part_in(first.head).filter(|(run, _)| run.command != Command::Failed)
            {
                unheard.remove(&start.worker);
            }
        }
        own.tell(ToHead::Outsiders(Outsiders { unheard: Some(unheard), ..Outsiders::default() }));
    }

    fn turn(&mut self) -> Result<(), String> {
        self.now += TICK;
        let now = self.now;
        if self.network.turn(now, self.head.as_mut(), &mut self.hosts) {
            self.head = None;
        }
        if now.subsec_millis() == 0 {
            self.report_for_the_masters();
        }
        let mut heard = Vec::new();
        for (at, host) in self.hosts.iter_mut().enumerate() {
            let before = Host {
                last: host.last.clone().filter(|_| host.run.as_ref().is_some_and(|it| it.start.is_none())),
                waited_for: host.waited_for,
                ..Host::default()
            };
            heard.push((at, host.listen(now), before));
        }
        for (at, (words, exit), before) in heard {
            words.iter().try_for_each(|word| self.judge(at, word, &before))?;
            // The refusal names the folders to empty.
            if words
                .iter()
                .any(|it| matches!(it, FromHead::Abort(line) if line.contains("remember different launches")))
            {
                self.maybe_wipe(at);
            }
            match exit {
                Some(Exit::StartOver) => {
                    self.judge.count("a machine starts over");
                    self.end_run(at, true, 1);
                }
                Some(exit) => {
                    self.hosts[at].has_succeeded = matches!(exit, Exit::Success);
                    self.end_run(at, true, 10);
                }
                None if self.hosts[at].retires_at.is_some_and(|it| it <= now) => self.end_run(at, true, 1),
                None if self.hosts[at].starts_at.is_some_and(|it| it <= now) => self.start_run(at),
                None => {}
            }
            self.run_the_command(at);
        }
        self.judge_commands()
    }

    fn run_the_command(&mut self, at: usize) {
        let (now, is_cut) = (self.now, self.hosts[at].is_cut(self.now));
        let Some(run) = &mut self.hosts[at].run else { return };
        if let Some(start) = run.start.as_ref().filter(|_| now >= run.changed_at + Duration::from_secs(2)) {
            match (run.command, self.endings.get(&start.head)) {
                // A launch may take long to take effect, as when it waits out an earlier one.
                (Command::NotBegun, _)
                    if !is_cut && (start.head % 4 > 0 || now >= run.changed_at + Duration::from_secs(16)) =>
                {
                    run.set_command(now, Command::Running)
                }
                (Command::Running, Some(&ending)) if !is_cut && self.dice.one_in(10) => {
                    run.set_command(now, ending)
                }
                _ => {}
            }
        }
        run.link.poll(now, &mut run.out);
        self.network.send_up(at, run.incarnation, &mut run.out);
    }

    fn pass(&mut self, time: Duration) -> Result<(), String> {
        (0..time.as_millis() / TICK.as_millis()).try_for_each(|_| self.turn())
    }

    /// Returns the bytes that each machine's link carries in a second, while nothing happens.
    fn live(&mut self, faults: usize) -> Result<u64, String> {
        for _ in 0..faults {
            let pause = [2, 20, 60][self.dice.below(3)];
            let pause = self.dice.up_to(pause);
            self.pass(pause)?;
            self.inject_a_fault();
        }
        self.pass(SETTLES_WITHIN)?;
        let before = self.network.bytes;
        self.pass(Duration::from_secs(10))?;
        let bytes = (self.network.bytes - before) / 10 / self.hosts.len() as u64;
        self.judge_places()?;
        self.has_scheduler = false;
        self.endings.extend(self.head.as_ref().map(|it| (it.incarnation, Command::Succeeded)));
        let is_to_succeed = |it: &Host| it.run.as_ref().is_some_and(|it| it.command != Command::Failed);
        let to_succeed = Vec::from_iter((0..self.hosts.len()).filter(|&at| is_to_succeed(&self.hosts[at])));
        self.pass(Duration::from_secs(30))?;
        let is_amiss = |&at: &usize| {
            self.hosts[at].run.is_some() || to_succeed.contains(&at) && !self.hosts[at].has_succeeded
        };
        let amiss = (0..self.hosts.len()).find(is_amiss);
        check(amiss.is_none(), || format!("machine {amiss:?} has not exited with 0")).map(|()| bytes)
    }
}

/// Returns the most bytes a second that any seed's links carry.
fn sweep(seeds: Range<u64>, sizes: Range<usize>, faults: usize) -> (u64, BTreeMap<&'static str, u64>) {
    sweep_with(false, seeds, sizes, faults)
}

fn sweep_with(
    has_automatic_senders: bool,
    seeds: Range<u64>,
    sizes: Range<usize>,
    faults: usize,
) -> (u64, BTreeMap<&'static str, u64>) {
    let (mut most_bytes, mut counts, mut failures) = (0, BTreeMap::new(), Vec::new());
    for seed in seeds {
        let mut world = World { has_automatic_senders, ..World::new(seed, sizes.clone()) };
        match world.live(faults) {
            Ok(bytes) => most_bytes = most_bytes.max(bytes),
            Err(line) => failures.push(format!("seed {seed}, at {:?}: {line}", world.now)),
        }
        world.judge.counts.into_iter().for_each(|(event, count)| *counts.entry(event).or_default() += count);
    }
    println!("{most_bytes} bytes a second on a link; {counts:#?}");
    assert!(failures.is_empty(), "{} seeds fail: {:#?}", failures.len(), &failures[..failures.len().min(8)]);
    (most_bytes, counts)
}

#[test]
fn small_launches_keep_the_rules_under_faults() {
    let (_, counts) = sweep(0..300, 2..7, 12);
    assert!(counts.len() == 6 && counts.values().all(|&count| count >= 20), "the draws miss an event");
}

#[test]
fn shares_last_and_their_holders_change() {
    let (_, counts) = sweep_with(true, 0..300, 2..9, 12);
    assert!(counts.len() == 9 && counts.values().all(|&count| count >= 10), "the draws miss an event");
}

#[test]
fn a_thousand_machines_keep_them_too_and_their_links_stay_quiet() {
    let (bytes, _) = sweep(0..1, 1000..1001, 6);
    assert!(bytes < 200);
}

#[test]
#[ignore = "takes minutes: make model"]
fn many_more_launches_keep_them() {
    sweep(300..10_000, 2..7, 12);
    sweep_with(true, 300..5000, 2..9, 12);
    sweep(0..100, 7..100, 30);
    sweep(1..6, 1000..1001, 20);
    sweep_with(true, 0..2, 1000..1001, 10);
}

#[test]
fn a_last_holder_that_comes_after_a_deal_of_one_share_brings_the_others_back() {
    for seed in [1340, 2930, 3207] {
        sweep_with(true, seed..seed + 1, 2..9, 12);
    }
}
