//! Every member that a master removes of its own accord was silent for long enough while it heard a majority, and
//! leaves a majority whose disks hold the corpus. Some seconds are long enough if all that stay have vouched for
//! their trainers' naming just those.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use reshuffle_marks::mark;
use reshuffle_node::Time;
use reshuffle_plan::{Epoch, Portion, grid::Weight, validation_part};
use reshuffle_wire::{
    control::{RoleInfo, ToMaster},
    record::{Decisions, JobRecord},
};

use super::{Verdict, ensure, slices::Slices};
use crate::{
    corpus::MemoryCorpus,
    network::{End, Host},
    scenario::Scenario,
};

/// A worker is heard for this long after each message. A master that stands still for longer was paused.
const HEARD_FOR: Duration = Duration::from_secs(1);
const MAY_BE_STALLED_FOR: Duration = Duration::from_secs(10);
const LEFT_OUT_AFTER: Duration = Duration::from_secs(3);
/// The master and the judge look at the clock at different moments.
const TOLERANCE: Duration = Duration::from_millis(250);

/// Which workers one master process has heard.
pub struct SilenceWatch {
    evict_after: Duration,
    corpus: Arc<MemoryCorpus>,
    first_epoch: Epoch,
    workers: BTreeMap<String, Heard>,
    /// The open connections on which a worker has said hello, with its name.
    greeted: BTreeMap<End, String>,
    /// The digest of the members that trainers name, by the last report on each of those.
    named: BTreeMap<End, u64>,
    last_turn: Option<Time>,
}

#[derive(Default)]
struct Heard {
    /// How long ago, by the time that the master was awake.
    ago: Option<Duration>,
    /// The part of that in which a majority was heard.
    silence: Duration,
    /// The two above as they were before the last hello.
    before_hello: (Option<Duration>, Duration),
    /// The longest silence since the master last began a save.
    longest_silence: Duration,
    /// Whether it has counted as heard at any time since then.
    was_heard: bool,
    /// The digests that it has vouched for at any time since then.
    vouched_for: BTreeSet<u64>,
    disk_bytes: Option<u64>,
}

impl SilenceWatch {
    pub fn new(scenario: &Scenario) -> Self {
        let workers = (0..scenario.workers.len()).map(|it| (Host::Worker(it).to_string(), Heard::default()));
        let (greeted, named, last_turn) = Default::default();
        Self {
            evict_after: scenario.evict_after,
            corpus: scenario.corpus.clone(),
            first_epoch: scenario.first_epoch,
            workers: workers.collect(),
            greeted,
            named,
            last_turn,
        }
    }

    pub fn takes_a_turn(&mut self, now: Time, latest: Option<&JobRecord>) {
        let elapsed = now - self.last_turn.replace(now).unwrap_or(now);
        if elapsed > HEARD_FOR {
            return;
        }
        let has_majority = latest.is_some_and(|record| self.has_heard_majority(record, HEARD_FOR));
        for heard in self.workers.values_mut() {
            heard.ago = heard.ago.map(|ago| ago + elapsed);
            if has_majority {
                heard.silence += elapsed;
            }
            heard.longest_silence = heard.longest_silence.max(heard.silence);
        }
    }

    pub fn save_has_begun(&mut self) {
        for heard in self.workers.values_mut() {
            heard.longest_silence = heard.silence;
            heard.was_heard = heard.ago.is_some_and(|ago| ago < HEARD_FOR + TOLERANCE);
            heard.vouched_for.clear();
        }
        for (end, digest) in self.named.clone() {
            self.on(end).into_iter().for_each(|heard| _ = heard.vouched_for.insert(digest));
        }
    }

    fn has_heard_majority(&self, record: &JobRecord, within: Duration) -> bool {
        is_majority(record, |name| self.workers[name].ago.is_some_and(|ago| ago < within))
    }

    pub fn hears_majority(&self, record: &JobRecord) -> bool {
        self.has_heard_majority(record, HEARD_FOR + TOLERANCE)
    }

    pub fn may_reach_majority(&self, record: &JobRecord) -> bool {
        self.has_heard_majority(record, MAY_BE_STALLED_FOR + TOLERANCE)
    }

    pub fn heard(&mut self, at: End, message: &ToMaster) {
        if let ToMaster::Hello { name, role, .. } = message
            && let (RoleInfo::Worker(info), Some(heard)) = (&**role, self.workers.get_mut(name))
        {
            // What a dead process has sent can arrive after its successor's words, and says nothing of the disk any more.
            if !self.greeted.range(at..).any(|(_, other)| other == name) {
                heard.disk_bytes = info.disk.fixed_bytes();
            }
            self.greeted.insert(at, name.clone());
            heard.before_hello = (heard.ago, heard.silence);
        }
        if let ToMaster::Worker(report) = message {
            self.named.remove(&at);
            self.named.extend(report.named_members.map(|digest| (at, digest)));
            self.on(at).into_iter().for_each(|heard| heard.vouched_for.extend(report.named_members));
        }
        if let Some(heard) = self.on(at) {
            (heard.ago, heard.silence, heard.was_heard) = (Some(Duration::ZERO), Duration::ZERO, true);
        }
    }

    /// A process whose folder is of another run is not the member, whatever its name.
    pub fn disregard_hello(&mut self, at: End) {
        if let Some(heard) = self.on(at) {
            (heard.ago, heard.silence) = heard.before_hello;
        }
    }

    fn on(&mut self, end: End) -> Option<&mut Heard> {
        self.workers.get_mut(self.greeted.get(&end)?)
    }

    pub fn closed(&mut self, at: End) {
        self.greeted.remove(&at);
        self.named.remove(&at);
    }

    /// The workers that are silent, and have not been so for long enough to go on without them.
    pub fn awaited(&self) -> BTreeSet<String> {
        let silent = self.workers.iter().filter(|(_, it)| !it.was_heard).map(|(name, _)| name.clone());
        &silent.collect::<BTreeSet<_>>() - &self.overdue()
    }

    /// The workers that have been silent for `--evict-after`.
    pub fn overdue(&self) -> BTreeSet<String> {
        let overdue =
            self.workers.iter().filter(|(_, it)| it.longest_silence + TOLERANCE >= self.evict_after);
        overdue.map(|(name, _)| name.clone()).collect()
    }

    pub fn evicts(
        &self,
        master: Host,
        evicted: &[&String],
        base: &JobRecord,
        proposal: &JobRecord,
    ) -> Verdict {
        let (members, overdue) = (&proposal.payload.roster.members, self.overdue());
        let dissenter =
            members.names().iter().find(|it| !self.workers[*it].vouched_for.contains(&members.digest()));
        for &name in evicted.iter().filter(|name| !overdue.contains(**name)) {
            let Heard { longest_silence, ago, .. } = self.workers[name];
            ensure!(
                dissenter.is_none() && longest_silence + TOLERANCE >= LEFT_OUT_AFTER,
                "eviction: {master} evicts {name}, silent for {longest_silence:?} while it heard a majority; \
                 the trainers of {dissenter:?} have not left it out"
            );
            ensure!(
                ago.is_some() || base.voters.contains_key(name),
                "eviction: {master} evicts {name}, which has yet to start"
            );
            mark!("a master evicts a member that trainers have left out");
        }
        ensure!(
            is_majority(base, |name| members.contains(name)),
            "eviction: {master} evicts {evicted:?}, and leaves a minority of {:?}",
            base.voters.keys()
        );
        for (name, needed) in members.names().iter().zip(self.disks_needed(&proposal.payload)?) {
            let disk = self.workers[name].disk_bytes;
            ensure!(
                disk.is_none_or(|disk| disk >= needed),
                "eviction: {master} evicts {evicted:?}, and the disk of {name}, {disk:?}, cannot hold {needed} bytes"
            );
        }
        Ok(())
    }

    /// For each member, the true bytes of the samples that it must hold at once in the next epoch. None of the master's
    /// estimates is used. Where every sample is on some disk throughout, that is also at least an even share of the corpus.
    fn disks_needed(&self, Decisions { spec, roster, release, .. }: &Decisions) -> Result<Vec<u64>, String> {
        let (members, mut slices) = (&roster.members, Slices::of_spec(spec.clone(), self.corpus.clone()));
        let epoch = release.as_ref().map_or(self.first_epoch, |it| it.epoch + 1);
        let holds_all = spec.grid.as_ref().is_none_or(|grid| {
            grid.rounds == 1
                && grid.schedule.is_none()
                && grid.sources.iter().all(|source| source.weight >= Weight::ONE)
        });
        let dropped = Vec::from_iter(spec.grid.iter().flat_map(|grid| grid.dropped()));
        let corpus_bytes = spec.sizes.bytes() - self.corpus.bytes_of(&dropped);
        let share = if holds_all { corpus_bytes / u64::from(members.count()) } else { 0 };
        let needed = |name: &String| {
            let rounds = slices.rounds(&Portion { epoch, checkpoint: None }, members, name)?;
            mark!(
                "an eviction leaves a fixed disk whose slice repeats a sample",
                self.workers[name].disk_bytes.is_some()
                    && rounds.iter().any(|it| BTreeSet::from_iter(it.iter()).len() < it.len())
            );
            // A sample that is repeated is stored once.
            let stored = rounds.iter().map(|it| Vec::from_iter(BTreeSet::from_iter(it.iter().copied())));
            let in_hand = stored.map(|samples| self.corpus.bytes_of(&samples)).max().unwrap_or(0);
            Ok(share.max(in_hand + self.corpus.bytes_of(&validation_part(spec, members, name))))
        };
        members.names().iter().map(needed).collect()
    }
}

fn is_majority(record: &JobRecord, counts: impl Fn(&String) -> bool) -> bool {
    record.voters.keys().filter(|name| counts(name)).count() * 2 > record.voters.len()
}

#[cfg(test)]
mod tests {
    use reshuffle_plan::DiskLimit;
    use reshuffle_wire::{
        control::{Term, WorkerInfo},
        frame::Incarnation,
    };

    use super::*;
    use crate::{network::Network, random::Random};

    /// With the master's ends of two connections from `w0`, in the order in which they were dialled.
    fn dialled_twice() -> (SilenceWatch, [End; 2]) {
        let mut network = Network::new(Duration::ZERO, Random::new(0, "network"));
        let ends = [(); 2].map(|()| network.connect(Host::Worker(0), Host::Master(0)).other());
        (SilenceWatch::new(&Scenario::draw(0)), ends)
    }

    fn say_hello(watch: &mut SilenceWatch, at: End, disk_bytes: u64) {
        let role = RoleInfo::Worker(WorkerInfo { disk: DiskLimit::Bytes(disk_bytes), ..Default::default() });
        let (name, role) = ("w0".into(), role.into());
        watch.heard(
            at,
            &ToMaster::Hello { job: None, term_seen: Term(0), name, incarnation: Incarnation(0), role },
        );
    }

    #[test]
    fn a_disk_is_as_the_later_process_says_whichever_is_heard_last() {
        for order in [[0, 1], [1, 0]] {
            let (mut watch, ends) = dialled_twice();
            for process in order {
                say_hello(&mut watch, ends[process], 10 + process as u64);
            }
            assert_eq!(watch.workers["w0"].disk_bytes, Some(11));
        }
    }

    #[test]
    fn the_only_process_that_a_master_has_is_believed() {
        let (mut watch, [earlier, later]) = dialled_twice();
        say_hello(&mut watch, later, 11);
        watch.closed(later);
        say_hello(&mut watch, earlier, 10);
        assert_eq!(watch.workers["w0"].disk_bytes, Some(10));
    }
}
