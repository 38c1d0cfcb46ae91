//! What a worker's disk really holds, and how much room that takes.

use std::{collections::BTreeSet, time::Duration};

use reshuffle_node::Time;
use reshuffle_plan::{JobId, SampleId};
use reshuffle_store::{Disk, File, MemoryDisk, Snapshot, Store};
use reshuffle_wire::control::WorkerReport;

use super::{
    Verdict,
    damage::{Damage, WrongByte},
    ensure,
};

const RECOVERS_WITHIN: Duration = Duration::from_secs(2);

pub struct DiskWatch {
    disk: MemoryDisk,
    name: String,
    job: JobId,
    /// How many faults it has now.
    pub faults: u32,
    damage: Damage,
    /// Unknown until a master has given the worker a goal.
    budget_bytes: Option<u64>,
    /// The budget, or the length that the file had when that fell, until it has been cut back.
    allowed_bytes: u64,
    must_shrink: bool,
    /// When the worker was first seen running on a disk with no fault.
    healthy_since: Option<Time>,
    /// Whether it has had a fault since the worker started, and whether the worker has reported a store on it.
    pub has_failed: bool,
    is_open: bool,
}

impl DiskWatch {
    pub fn new(disk: MemoryDisk, name: String, job: JobId) -> Self {
        let (faults, damage, budget_bytes, must_shrink, healthy_since) = Default::default();
        let allowed_bytes = disk.file_len(File::Data);
        let (has_failed, is_open) = (false, false);
        Self {
            disk,
            name,
            job,
            faults,
            damage,
            budget_bytes,
            allowed_bytes,
            must_shrink,
            healthy_since,
            has_failed,
            is_open,
        }
    }

    /// A worker that starts has checked every byte, so it has no excuse left.
    pub fn reopen(&mut self) {
        self.disk.take_peak_len(File::Data);
        *self = Self {
            faults: self.faults,
            has_failed: self.faults > 0,
            ..Self::new(self.disk.clone(), self.name.clone(), self.job)
        };
    }

    pub fn set_budget(&mut self, bytes: u64) {
        let can_write = self.faults == 0 && (self.is_open || !self.has_failed);
        self.must_shrink = self.budget_bytes.replace(bytes) != Some(bytes) && can_write;
        self.allowed_bytes = self.allowed_bytes.max(bytes);
    }

    /// Giving room back takes writes, so only a healthy disk can be held to a budget that has fallen.
    pub fn reported(&mut self, now: Time, report: &WorkerReport) -> Verdict {
        self.healthy_since = (self.faults == 0).then(|| self.healthy_since.unwrap_or(now));
        let has_recovered = self.healthy_since.is_some_and(|since| now >= since + RECOVERS_WITHIN);
        self.must_shrink |= has_recovered;
        self.is_open = report.store_identity != 0;
        if !self.is_open && self.budget_bytes.is_some() {
            ensure!(report.problem.is_some(), "{} has a goal and no store, and does not say why", self.name);
            ensure!(!has_recovered, "{} has not opened its store on a healthy disk", self.name);
        }
        Ok(())
    }

    pub fn broke(&mut self) {
        (self.faults, self.healthy_since, self.has_failed) = (self.faults + 1, None, true);
    }

    pub fn check_budget(&mut self) -> Verdict {
        self.note_shrinking();
        let (peak, bytes) = (self.disk.take_peak_len(File::Data), self.disk.file_len(File::Data));
        let (Some(budget), name) = (self.budget_bytes, &self.name) else { return Ok(()) };
        ensure!(peak <= self.allowed_bytes, "disk budget: {name} grew to {peak} bytes, of {budget} allowed");
        if std::mem::take(&mut self.must_shrink) {
            ensure!(bytes <= budget, "disk budget: {name} keeps {bytes} bytes, of {budget} now allowed");
            self.allowed_bytes = budget;
        }
        Ok(())
    }

    pub fn damage(&mut self, harm: impl FnOnce()) {
        let before = self.visible();
        // A sample whose bytes were flipped earlier has a record to lose too.
        let unflipped = self.damage.undone(&before).next().expect("one undoes every flip");
        harm();
        let after = self.visible();
        self.damage.note(&before, &after);
        for data in [unflipped.data, before.data.clone()] {
            let intact = Snapshot { data, ..before.clone() };
            let with_damaged_index = Snapshot { index: after.index.clone(), ..intact.clone() };
            self.damage.note_lost_records(&self.recover(&intact) - &self.recover(&with_damaged_index));
        }
    }

    /// What would come through a power cut that loses every unsynced write.
    pub fn durable(&self) -> BTreeSet<SampleId> {
        self.recover(&self.disk.snapshot())
    }

    pub fn check_durable(&mut self, samples: impl Iterator<Item = SampleId>, claim: &str) -> Verdict {
        let snapshot = self.disk.snapshot();
        let durable = self.recover(&snapshot);
        if self.damage.has_untraceable() {
            let visible = self.recover(&self.visible());
            self.damage.note_intact(|sample| durable.contains(sample) && visible.contains(sample));
        }
        let mut missing: BTreeSet<_> = samples.filter(|it| !durable.contains(it)).collect();
        let mut undone = self.damage.undone(&snapshot);
        while !missing.is_empty()
            && let Some(undamaged) = undone.next()
        {
            missing = &missing - &self.recover(&undamaged);
        }
        drop(undone);
        missing.retain(|&sample| !self.may_hold_a_moved_flip(sample));
        ensure!(
            missing.is_empty(),
            "promise 3: {} {claim} samples {missing:?}, not durable and intact",
            self.name
        );
        Ok(())
    }

    pub fn check_bytes(&mut self, sample: SampleId, extents: &[(u64, u64)], content: &[u8]) -> Verdict {
        self.note_shrinking();
        let offsets = extents.iter().flat_map(|&(offset, len)| offset..offset + len);
        let is_right_but_for_flips = |bytes: Vec<u8>| {
            let wrong = offsets.enumerate().filter(|&(nth, _)| bytes[nth] != content[nth]);
            let mut wrong = wrong.map(|(nth, at)| WrongByte {
                of: (sample, nth),
                at,
                right: content[nth],
                found: bytes[nth],
            });
            bytes == content || wrong.all(|wrong| self.damage.explains(wrong))
        };
        let bytes = self.disk.read_extents(extents).filter(|bytes| bytes.len() == content.len());
        ensure!(
            bytes.is_some_and(is_right_but_for_flips),
            "promise 2: {} hands over wrong bytes for sample {sample}",
            self.name
        );
        Ok(())
    }

    fn may_hold_a_moved_flip(&mut self, sample: SampleId) -> bool {
        self.note_shrinking();
        self.damage.may_have_moved_into(sample)
    }

    fn note_shrinking(&mut self) {
        let len = self.disk.file_len(File::Data);
        self.damage.note_shrink_to(self.budget_bytes.map_or(len, |budget| budget.min(len)));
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

#[cfg(test)]
mod tests {
    use reshuffle_plan::Label;

    use super::*;

    const JOB: JobId = JobId([0; 16]);

    fn content(sample: SampleId) -> [u8; 100] {
        [sample as u8 + 1; 100]
    }

    fn put(store: &mut Store, sample: SampleId) -> Vec<(u64, u64)> {
        store.put(&Label::of(sample, "key", &content(sample)), &content(sample)).unwrap();
        store.locate(sample).unwrap().unwrap().extents.to_vec()
    }

    /// Samples 0 and 1 are written and not synced, and then a byte of sample 0 is flipped.
    fn flipped_while_writing() -> (DiskWatch, Store, [Vec<(u64, u64)>; 2]) {
        let disk = MemoryDisk::new();
        let mut store = Store::open(Box::new(disk.clone()), JOB, "w0", 1).unwrap();
        let mut watch = DiskWatch::new(disk.clone(), "w0".into(), JOB);
        let extents = [0, 1].map(|sample| put(&mut store, sample));
        watch.damage(|| disk.flip_byte(File::Data, extents[0][0].0));
        (watch, store, extents)
    }

    #[test]
    fn a_flipped_byte_excuses_no_missing_sync() {
        let (mut watch, mut store, _) = flipped_while_writing();
        assert!(watch.check_durable(0..1, "has").is_err());
        assert!(watch.check_durable(1..2, "has").is_err());
        store.sync().unwrap();
        assert_eq!(watch.check_durable(0..2, "has"), Ok(()));
        assert!(watch.check_durable(2..3, "has").is_err());
    }

    #[test]
    fn a_flip_that_may_have_moved_excuses_one_byte_of_one_sample() {
        let (mut watch, mut store, _) = flipped_while_writing();
        let copies = [2, 3, 4].map(|sample| {
            store.put(&Label::of(sample, "key", &content(0)), &content(0)).unwrap();
            store.locate(sample).unwrap().unwrap().extents.to_vec()
        });
        copies.iter().for_each(|extents| watch.disk.flip_byte(File::Data, extents[0].0));
        watch.set_budget(0);
        assert!(watch.check_bytes(2, &copies[0], &[&[77], &content(0)[1..]].concat()).is_err());
        for _twice in 0..2 {
            assert_eq!(watch.check_bytes(3, &copies[1], &content(0)), Ok(()));
        }
        assert!(watch.check_bytes(4, &copies[2], &content(0)).is_err());
        watch.disk.flip_byte(File::Data, copies[1][0].0 + 1);
        assert!(watch.check_bytes(3, &copies[1], &content(0)).is_err());
    }

    #[test]
    fn a_flipped_byte_excuses_no_other_byte() {
        let (mut watch, _, extents) = flipped_while_writing();
        assert_eq!(watch.check_bytes(0, &extents[0], &content(0)), Ok(()));
        for sample in [0, 1] {
            let extents = &extents[sample as usize];
            watch.disk.flip_byte(File::Data, extents[0].0 + 1);
            assert!(watch.check_bytes(sample, extents, &content(sample)).is_err());
        }
    }
}
