//! What a worker's disk really holds, and how much room that takes.

use std::{collections::BTreeSet, time::Duration};

use reshuffle_node::Time;
use reshuffle_plan::{JobId, SampleId};
use reshuffle_store::{Disk, File, MemoryDisk, Snapshot, Store};

use super::{Verdict, ensure};

const RECOVERS_WITHIN: Duration = Duration::from_secs(2);

pub struct DiskWatch {
    disk: MemoryDisk,
    name: String,
    job: JobId,
    /// How many faults it has now.
    pub faults: u32,
    /// Samples harmed behind the running worker's back. It is not blamed for these, only for any other.
    damaged: BTreeSet<SampleId>,
    /// The harm came while samples were being written, and the disk does not yet say which lies where.
    damaged_blindly: bool,
    /// Unknown until a master has given the worker a goal.
    budget_bytes: Option<u64>,
    /// The budget, or the length that the file had when that fell, until it has been cut back.
    allowed_bytes: u64,
    must_shrink: bool,
    /// When the worker was first seen running on a disk with no fault.
    healthy_since: Option<Time>,
}

impl DiskWatch {
    pub fn new(disk: MemoryDisk, name: String, job: JobId) -> Self {
        let (faults, damaged, damaged_blindly, budget_bytes, must_shrink, healthy_since) = Default::default();
        let allowed_bytes = disk.file_len(File::Data);
        Self {
            disk,
            name,
            job,
            faults,
            damaged,
            damaged_blindly,
            budget_bytes,
            allowed_bytes,
            must_shrink,
            healthy_since,
        }
    }

    /// A worker that starts has checked every byte, so it has no excuse left.
    pub fn reopen(&mut self) {
        self.disk.take_peak_len(File::Data);
        *self = Self { faults: self.faults, ..Self::new(self.disk.clone(), self.name.clone(), self.job) };
    }

    pub fn set_budget(&mut self, bytes: u64) {
        self.must_shrink = self.budget_bytes.replace(bytes) != Some(bytes) && self.faults == 0;
        self.allowed_bytes = self.allowed_bytes.max(bytes);
    }

    /// Giving room back takes writes, so only a healthy disk can be held to a budget that has fallen.
    pub fn reported(&mut self, now: Time) {
        self.healthy_since = (self.faults == 0).then(|| self.healthy_since.unwrap_or(now));
        self.must_shrink |= self.healthy_since.is_some_and(|since| now >= since + RECOVERS_WITHIN);
    }

    pub fn broke(&mut self) {
        (self.faults, self.healthy_since) = (self.faults + 1, None);
    }

    pub fn check_budget(&mut self) -> Verdict {
        let (peak, bytes) = (self.disk.take_peak_len(File::Data), self.disk.file_len(File::Data));
        let (Some(budget), name) = (self.budget_bytes, &self.name) else { return Ok(()) };
        ensure!(peak <= self.allowed_bytes, "disk budget: {name} grew to {peak} bytes, of {budget} allowed");
        if std::mem::take(&mut self.must_shrink) {
            ensure!(bytes <= budget, "disk budget: {name} keeps {bytes} bytes, of {budget} now allowed");
            self.allowed_bytes = budget;
        }
        Ok(())
    }

    pub fn damage(&mut self, has_stripes: bool, harm: impl FnOnce()) {
        let before = self.visible();
        self.damaged_blindly |= !self.disk.is_synced(File::Data);
        harm();
        let (after, mut store) = (self.visible(), self.open(&before));
        let lost = &self.recover(&before) - &self.recover(&after);
        // A half-received sample lies in the file, synced or not, with nothing to say where.
        let extents = lost.iter().filter_map(|&sample| store.locate(sample).ok()?).flat_map(|it| it.extents);
        let known: Vec<_> = extents.map(|(offset, len)| offset as usize..(offset + len) as usize).collect();
        let mut changed = (0..before.data.len()).filter(|&at| before.data[at] != after.data[at]);
        self.damaged_blindly |= has_stripes && changed.any(|at| !known.iter().any(|it| it.contains(&at)));
        self.damaged.extend(lost);
    }

    /// What would come through a power cut that loses every unsynced write.
    pub fn durable(&self) -> BTreeSet<SampleId> {
        self.recover(&self.disk.snapshot())
    }

    pub fn check_durable(&self, samples: impl Iterator<Item = SampleId>, claim: &str) -> Verdict {
        let durable = self.durable();
        let missing: Vec<_> = samples.filter(|it| !durable.contains(it) && !self.is_excused(*it)).collect();
        ensure!(
            missing.is_empty(),
            "promise 3: {} {claim} samples {missing:?}, not durable and intact",
            self.name
        );
        Ok(())
    }

    pub fn check_bytes(&self, sample: SampleId, extents: &[(u64, u64)], content: &[u8]) -> Verdict {
        ensure!(
            self.is_excused(sample) || self.disk.read_extents(extents).as_deref() == Some(content),
            "promise 2: {} hands over wrong bytes for sample {sample}",
            self.name
        );
        Ok(())
    }

    fn is_excused(&self, sample: SampleId) -> bool {
        self.damaged_blindly || self.damaged.contains(&sample)
    }

    fn visible(&self) -> Snapshot {
        let [data, index] = File::ALL.map(|file| {
            let mut bytes = vec![0; self.disk.file_len(file) as usize];
            self.disk.read_at(file, 0, &mut bytes).expect("a file can be read to its end");
            bytes
        });
        Snapshot { data, index, header: Vec::new() }
    }

    fn recover(&self, contents: &Snapshot) -> BTreeSet<SampleId> {
        self.open(contents).samples().map(|(sample, _)| sample).collect()
    }

    fn open(&self, contents: &Snapshot) -> Store {
        let copy = MemoryDisk::new();
        copy.restore(contents);
        Store::open(Box::new(copy), self.job, &self.name, 1).expect("a healthy disk opens")
    }
}
