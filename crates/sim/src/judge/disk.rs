//! What a worker's disk really holds, and how much room that takes.

use std::{
    array,
    cell::{RefCell, RefMut},
    collections::BTreeSet,
    ops::Range,
    time::Duration,
};

use reshuffle_marks::mark;
use reshuffle_plan::{JobId, RecordId, SampleId};
use reshuffle_store::{Disk, File, MemoryDisk, Snapshot};
use reshuffle_wire::control::{GoalId, WorkerReport};
use reshuffle_wire::record::JobHolder;
use reshuffle_worker::WorkerRecord;
use rustc_hash::FxHashMap;

use super::{Verdict, damage::Damage, ensure, recovery::Recovery};
use crate::corpus::MemoryCorpus;

/// A dropped sample is looked for by its first bytes. Fewer could be found by chance.
const SOUGHT_BYTES: usize = 12;

/// How long a running worker on a healthy disk may take to open its store, or to cut it back to the budget.
const RECOVERS_WITHIN: Duration = Duration::from_secs(2);

pub struct DiskWatch {
    disk: MemoryDisk,
    name: String,
    job: JobId,
    /// The recovery of what was durable when that was last asked.
    recovery: RefCell<Option<Recovery>>,
    /// How many faults it has now.
    pub faults: u32,
    /// Since the worker started. It may hand trainers a flipped byte that it has yet to find.
    damage: Damage,
    /// Since the last release that it has heard of, too. Older flips it must have found before it is ready.
    recent_damage: Damage,
    /// What was not intact when the worker started. It may list those before it has verified them.
    inherited_damage: BTreeSet<SampleId>,
    /// Unknown until a master has given the worker a goal.
    budget_bytes: Option<u64>,
    /// The budget, or the length that the file had when that fell, until it has been cut back.
    allowed_bytes: u64,
    must_shrink: bool,
    /// By the worker's running time: since when the disk has had no fault, and the budget has stood.
    healthy_since: Option<Duration>,
    budget_since: Option<Duration>,
    /// Whether it has had a fault since the worker started.
    pub has_failed: bool,
}

impl DiskWatch {
    pub fn new(disk: MemoryDisk, name: String, job: JobId) -> Self {
        let (damage, recent_damage, inherited_damage, budget_bytes, healthy_since, budget_since) =
            Default::default();
        Self {
            allowed_bytes: disk.file_len(File::Data),
            disk,
            name,
            job,
            recovery: RefCell::default(),
            faults: 0,
            damage,
            recent_damage,
            inherited_damage,
            budget_bytes,
            must_shrink: false,
            healthy_since,
            budget_since,
            has_failed: false,
        }
    }

    /// A worker that starts must vouch for nothing that it has not hashed, so earlier flips are no excuse.
    pub fn reopen(&mut self) {
        self.disk.take_peak_len(File::Data);
        *self = Self {
            faults: self.faults,
            has_failed: self.faults > 0,
            inherited_damage: self.recorded_but_not_intact(),
            ..Self::new(self.disk.clone(), self.name.clone(), self.job)
        };
    }

    /// A worker's opening sync decides whether it goes by what is visible or by what is durable.
    fn recorded_but_not_intact(&self) -> BTreeSet<SampleId> {
        let (visible, durable) = (self.visible(), self.disk.snapshot());
        let recorded = &self.recorded(visible.clone()) | &self.recorded(durable);
        &recorded - &(&self.recover(visible) & &self.durable())
    }

    pub fn heard_of_a_release(&mut self) {
        self.recent_damage = Damage::default();
    }

    pub fn set_budget(&mut self, bytes: u64) {
        if self.budget_bytes.replace(bytes) != Some(bytes) {
            (self.budget_since, self.must_shrink) = (None, false);
        }
        self.allowed_bytes = self.allowed_bytes.max(bytes);
    }

    /// With no goal a worker keeps what it has, and may need room to mend its released slice.
    pub fn suspend_budget(&mut self, allowed_bytes: u64) {
        (self.budget_bytes, self.must_shrink) = (None, false);
        self.allowed_bytes = self.allowed_bytes.max(allowed_bytes);
    }

    /// Giving room back takes writes, so only a healthy disk can be held to a budget that has fallen. It must
    /// be cut back before the worker lets the stream go on, and in any case soon.
    pub fn reported(
        &mut self,
        running_for: Duration,
        report: &WorkerReport,
        goal: Option<GoalId>,
    ) -> Verdict {
        // An opening sync that fails keeps some writes and loses others. The next opening starts from that mixture.
        if self.has_failed && report.store_identity == 0 && report.problem.is_some() {
            mark!(
                "a failed opening of a store tears a copy",
                self.recorded_but_not_intact().into_iter().any(|it| !self.inherited_damage.contains(&it))
            );
            self.inherited_damage.extend(self.recorded_but_not_intact());
        }
        self.healthy_since = (self.faults == 0).then(|| self.healthy_since.unwrap_or(running_for));
        let has_recovered = self.healthy_since.is_some_and(|since| running_for >= since + RECOVERS_WITHIN);
        let has_had_time = running_for >= *self.budget_since.get_or_insert(running_for) + RECOVERS_WITHIN;
        let invites_stream = report.progress.is_some_and(|it| Some(it.goal) == goal && it.segment_limit > 0);
        self.must_shrink |=
            (has_recovered && has_had_time) || (invites_stream && (has_recovered || !self.has_failed));
        if report.store_identity == 0 && self.budget_bytes.is_some() && has_had_time {
            ensure!(report.problem.is_some(), "{} has a goal and no store, and does not say why", self.name);
            ensure!(!has_recovered, "{} has not opened its store on a healthy disk", self.name);
        }
        Ok(())
    }

    pub fn broke(&mut self) {
        (self.faults, self.healthy_since, self.has_failed) = (self.faults + 1, None, true);
    }

    pub fn check_budget(&mut self) -> Verdict {
        let (peak, bytes) = (self.disk.take_peak_len(File::Data), self.disk.file_len(File::Data));
        let (name, allowed) = (&self.name, self.allowed_bytes);
        ensure!(peak <= allowed, "disk budget: {name} grew to {peak} bytes, of {allowed} allowed");
        if let (true, Some(budget)) = (std::mem::take(&mut self.must_shrink), self.budget_bytes) {
            ensure!(bytes <= budget, "disk budget: {name} keeps {bytes} bytes, of {budget} now allowed");
            self.allowed_bytes = budget;
        }
        Ok(())
    }

    pub fn damage(&mut self, harm: impl FnOnce()) {
        let before = self.visible();
        harm();
        let after = self.visible();
        self.damage.note(&before, &after);
        self.recent_damage.note(&before, &after);
    }

    /// The promise and the job record that would come through a power cut.
    pub fn saved_holder(&self) -> JobHolder {
        let copy = MemoryDisk::new();
        copy.restore(&Snapshot {
            header: self.disk.read_header(usize::MAX).expect("it is in memory"),
            ..Snapshot::default()
        });
        WorkerRecord::read(&copy).ok().flatten().map(|saved| saved.holder).unwrap_or_default()
    }

    /// What would come through a power cut that loses every unsynced write.
    pub fn durable(&self) -> BTreeSet<SampleId> {
        samples_among(self.recovery().intact())
    }

    /// The durable samples with the XORs, sorted.
    pub fn durable_records(&self) -> Vec<RecordId> {
        self.recovery().intact().iter().copied().collect()
    }

    /// No flip is an excuse.
    pub fn check_intact(&self, samples: impl Iterator<Item = SampleId>, claim: &str) -> Verdict {
        self.check_durable_but_for(&Damage::default(), samples, claim)
    }

    /// For a slice that is acknowledged: only flips since the last release are an excuse.
    pub fn check_read_back(&self, samples: impl Iterator<Item = SampleId>, claim: &str) -> Verdict {
        self.check_durable_but_for(&self.recent_damage, samples, claim)
    }

    pub fn check_durable(&self, samples: impl Iterator<Item = SampleId>, claim: &str) -> Verdict {
        self.check_durable_but_for(&self.damage, samples, claim)
    }

    fn check_durable_but_for(
        &self,
        damage: &Damage,
        samples: impl Iterator<Item = SampleId>,
        claim: &str,
    ) -> Verdict {
        let records = BTreeSet::from_iter(samples.map(RecordId::from));
        if records.is_empty() {
            return Ok(());
        }
        let mut recovery = self.recovery();
        let mut missing = samples_among(&recovery.not_intact(&records));
        let mut undone = damage.undone(recovery.contents());
        while !missing.is_empty()
            && let Some(undamaged) = undone.next()
        {
            missing = &missing - &self.recover(undamaged);
        }
        ensure!(
            missing.is_empty(),
            "promise 3: {} {claim} samples {missing:?}, not durable and intact",
            self.name
        );
        Ok(())
    }

    /// No dropped sample is on the disk: neither alone, nor in an XOR with one of the `partners`.
    pub fn check_erased(&self, dropped: &[SampleId], partners: Range<u64>, corpus: &MemoryCorpus) -> Verdict {
        let start_of = |sample| -> [u8; SOUGHT_BYTES] {
            array::from_fn(|at| corpus.content(sample).get(at).copied().unwrap_or(0))
        };
        let mut traces = FxHashMap::default();
        for &sample in dropped.iter().filter(|&&it| corpus.content(it).len() >= SOUGHT_BYTES) {
            let start = start_of(sample);
            for other in partners.clone().map(SampleId).filter(|&it| it != sample).map(start_of) {
                traces.insert(array::from_fn(|at| start[at] ^ other[at]), ("an XOR", sample));
            }
            traces.insert(start, ("bytes", sample));
        }
        if traces.is_empty() {
            return Ok(());
        }
        match self.disk.visible(File::Data).windows(SOUGHT_BYTES).find_map(|bytes| traces.get(bytes)) {
            None => Ok(()),
            Some((what, sample)) => Err(format!(
                "drop: {} is ready for another epoch, and still has {what} of sample {sample}",
                self.name
            )),
        }
    }

    /// Whether the worker may not know yet that its copy is bad.
    pub fn was_damaged_at_the_start(&self, sample: SampleId) -> bool {
        self.inherited_damage.contains(&sample)
    }

    pub fn check_bytes(&self, sample: SampleId, extents: &[(u64, u64)], content: &[u8]) -> Verdict {
        let offsets = extents.iter().flat_map(|&(offset, len)| offset..offset + len);
        let is_right_but_for_flips = |bytes: Vec<u8>| {
            let mut wrong = offsets.enumerate().filter(|&(nth, _)| bytes[nth] != content[nth]);
            bytes == content || wrong.all(|(nth, at)| self.damage.explains(at, bytes[nth]))
        };
        let bytes = self.disk.read_extents(extents).filter(|bytes| bytes.len() == content.len());
        ensure!(
            bytes.is_some_and(is_right_but_for_flips),
            "promise 2: {} hands over wrong bytes for sample {sample}",
            self.name
        );
        Ok(())
    }

    fn visible(&self) -> Snapshot {
        let [data, index] = File::ALL.map(|file| self.disk.visible(file));
        Snapshot { data, index, header: Vec::new() }
    }

    /// The recovery of what is durable now.
    fn recovery(&self) -> RefMut<'_, Recovery> {
        RefMut::map(self.recovery.borrow_mut(), |recovery| {
            recovery.take_if(|it| !self.disk.has_durable_files_of(it.contents()));
            recovery.get_or_insert_with(|| Recovery::of(self.disk.snapshot(), self.job, &self.name))
        })
    }

    /// The samples that are intact.
    fn recover(&self, contents: Snapshot) -> BTreeSet<SampleId> {
        samples_among(Recovery::of(contents, self.job, &self.name).intact())
    }

    /// The samples that have a record, whatever their bytes.
    fn recorded(&self, contents: Snapshot) -> BTreeSet<SampleId> {
        samples_among(&Recovery::of(contents, self.job, &self.name).into_recorded())
    }
}

fn samples_among(records: &BTreeSet<RecordId>) -> BTreeSet<SampleId> {
    records.iter().filter_map(|record| record.sample()).collect()
}

#[cfg(test)]
mod tests {
    use reshuffle_plan::Label;
    use reshuffle_store::BlockingStore;

    use super::*;

    const JOB: JobId = JobId([0; 16]);

    fn content(sample: SampleId) -> [u8; 100] {
        [sample.0 as u8 + 1; 100]
    }

    fn put(store: &mut BlockingStore, sample: SampleId) -> Vec<(u64, u64)> {
        store.put(&Label::of(sample, "key", &content(sample)), &content(sample)).unwrap();
        store.locate(sample).unwrap().extents.to_vec()
    }

    /// Samples 0 and 1 are written and not synced, and then a byte of sample 0 is flipped.
    fn flipped_while_writing() -> (DiskWatch, BlockingStore, [Vec<(u64, u64)>; 2]) {
        let disk = MemoryDisk::new();
        let mut store = BlockingStore::open(Box::new(disk.clone()), JOB, "w0", 1).unwrap();
        let mut watch = DiskWatch::new(disk.clone(), "w0".into(), JOB);
        let extents = [0, 1].map(|sample| put(&mut store, SampleId(sample)));
        watch.damage(|| disk.flip_byte(File::Data, extents[0][0].0));
        (watch, store, extents)
    }

    #[test]
    fn a_dropped_sample_is_found_in_an_xor() {
        let (corpus, disk) = (MemoryCorpus::new(vec![100; 3], u32::MAX), MemoryDisk::new());
        let [first, second] = [0, 1].map(|sample| corpus.content(SampleId(sample)));
        let data = first.iter().zip(second).map(|(a, b)| a ^ b).collect();
        disk.restore(&Snapshot { data, ..Snapshot::default() });
        let watch = DiskWatch::new(disk, "w0".into(), JOB);
        let is_erased = |sample| watch.check_erased(&[SampleId(sample)], 0..3, &corpus).is_ok();
        assert_eq!([0, 1, 2].map(is_erased), [false, false, true]);
    }

    #[test]
    fn a_flipped_byte_excuses_no_missing_sync() {
        let (watch, mut store, _) = flipped_while_writing();
        assert!(watch.check_durable((0..1).map(SampleId), "has").is_err());
        assert!(watch.check_durable((1..2).map(SampleId), "has").is_err());
        store.sync().unwrap();
        assert_eq!(watch.check_durable((0..2).map(SampleId), "has"), Ok(()));
        assert!(watch.check_durable((2..3).map(SampleId), "has").is_err());
    }

    #[test]
    fn a_flipped_byte_excuses_no_other_byte() {
        let (watch, _, extents) = flipped_while_writing();
        assert_eq!(watch.check_bytes(SampleId(0), &extents[0], &content(SampleId(0))), Ok(()));
        for sample in [0, 1] {
            let extents = &extents[sample as usize];
            watch.disk.flip_byte(File::Data, extents[0].0 + 1);
            assert!(watch.check_bytes(SampleId(sample), extents, &content(SampleId(sample))).is_err());
        }
    }
}
