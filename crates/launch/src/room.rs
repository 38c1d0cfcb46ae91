//! The room that this machine's worker may need, which mirrors of a store must leave free.
//!
//! The need follows from the job's settings, which the worker saves in its folder. So it grows with an addition, and it is
//! known on machines that never read the corpus and still have an earlier launch's mirrors.

use std::{
    fs,
    os::unix::fs::MetadataExt,
    path::PathBuf,
    sync::{Arc, Mutex},
    thread,
    time::{Duration, Instant},
};

use anyhow::{Result, ensure};
use reshuffle_corpus::{
    Location, Manifest, RoomKeeper, WorkerRoom, default_staging_root, delete_outdated_copies,
    delete_unused_copies, mirror_beside, room_beside_staged_copies, staging_path, unstage_for_the_worker,
};
use reshuffle_plan::{DiskLimit, JobSpec};
use reshuffle_program::{
    flags::JobFlags,
    job_corpus::added_extension,
    logging,
    pinning::{self, ManifestPlace},
    unchosen_eraser,
    units::show_bytes,
};
use reshuffle_store::{Disk, File, FolderDisk, MemoryDisk, file_system_of};
use reshuffle_wire::access::Role;
use reshuffle_worker::WorkerRecord;
use serde::{Deserialize, Serialize};

use super::{
    Launch,
    keeper::Signals,
    rendezvous::protocol::{NodeKind, Start},
};

/// What a worker's bookkeeping may add to its budget.
const BYTES_A_SAMPLE: f64 = 128.0;
const BYTES_A_WORKER: u64 = 256 << 10;
/// Stands for the mean sample until the corpus is indexed. Most text, images and audio are well under it.
const AMPLE_SAMPLE_BYTES: u64 = 1 << 20;
const LOOK_EVERY: Duration = Duration::from_millis(200);
/// A look at many files or a long record is followed by a pause of so many times its length.
const PAUSE_A_LOOK: u32 = 20;

/// This machine's worker, as `run` describes it to the sender beside it.
#[derive(Clone, Serialize, Deserialize)]
pub struct LocalWorker {
    dir: PathBuf,
    pub limits: WorkerLimits,
    /// What it may need until it has saved the job's record.
    first_need_bytes: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct WorkerLimits {
    limit: DiskLimit,
    /// The MIN of `--machines`.
    least_workers: u32,
    may_be_evicted_below: bool,
}

/// What a worker's budget depends on, of a job.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct JobSize {
    epoch_bytes: u64,
    all_bytes: u64,
    all_samples: u64,
    /// One worker's part of the validation split, with as few machines as the launch goes on with.
    validation_bytes: u64,
    readers: Option<u32>,
    spare: f64,
}

impl JobSize {
    pub fn of(spec: &JobSpec, fewest_workers: u32) -> Self {
        Self {
            epoch_bytes: spec.epoch_bytes(),
            all_bytes: spec.sizes.all_bytes(),
            all_samples: spec.sizes.all_samples(),
            validation_bytes: spec.sizes.ample_validation_part(fewest_workers),
            readers: spec.grid.as_ref().map(|grid| grid.readers),
            spare: spec.spare,
        }
    }

    /// For a corpus that has yet to be indexed.
    pub fn estimate(job: &JobFlags, bytes: u64) -> Self {
        let by_mixes = job.grid.epoch_samples.map(|samples| samples.saturating_mul(AMPLE_SAMPLE_BYTES));
        Self {
            epoch_bytes: by_mixes.map_or(bytes, |it| it.min(bytes)),
            all_bytes: bytes,
            readers: job.grid.readers,
            spare: job.spare,
            ..Self::default()
        }
    }
}

impl WorkerLimits {
    /// The fewest workers with which a launch of so many `members` goes on.
    pub fn fewest(&self, members: u32) -> u32 {
        self.least_workers.min(members).saturating_sub(self.may_be_evicted_below.into()).max(1)
    }

    /// The most that the worker may hold, with as few machines as the launch goes on with.
    pub fn most_bytes(&self, job: &JobSize, members: u32) -> u64 {
        let slice_among = |workers: u32| {
            let readers = job.readers.unwrap_or(workers);
            job.epoch_bytes as f64 * f64::from(readers.div_ceil(workers)) / f64::from(readers)
        };
        let workers = self.least_workers.min(members).max(1);
        let with_spare = |spare: f64| {
            ((1.0 + spare) * slice_among(workers)).max(slice_among(self.fewest(members)))
                + job.validation_bytes as f64
        };
        let budget = match self.limit {
            DiskLimit::JobSpare => with_spare(job.spare),
            DiskLimit::OwnSpare(spare) => with_spare(spare),
            DiskLimit::Bytes(bytes) => bytes as f64,
        };
        let share = (budget / job.all_bytes.max(1) as f64).min(1.0);
        ((share * (job.all_bytes as f64 + BYTES_A_SAMPLE * job.all_samples as f64)) as u64)
            .saturating_add(BYTES_A_WORKER)
    }
}

/// The worker's need, as last worked out.
pub struct WorkerNeed {
    worker: LocalWorker,
    /// The bytes, and until when they stand.
    bytes: Mutex<(u64, Instant)>,
}

impl LocalWorker {
    fn most_bytes(&self, spec: &JobSpec, members: u32) -> u64 {
        self.limits.most_bytes(&JobSize::of(spec, self.limits.fewest(members)), members)
    }

    /// `None` until the worker has saved a job's record.
    fn most_bytes_by_its_record(&self) -> Option<u64> {
        let copy = MemoryDisk::new();
        copy.replace_header(&FolderDisk::peek_at_header(&self.dir).ok()?).ok()?;
        let kept = WorkerRecord::read(&copy).ok()??;
        let decisions = &kept.holder.record()?.payload;
        Some(self.most_bytes(&decisions.spec, decisions.roster.members.count()))
    }

    pub(super) fn is_on(&self, disk: &fs::File) -> bool {
        let own = self.dir.ancestors().find_map(|it| fs::File::open(it).ok());
        match (own.as_ref().and_then(file_system_of), file_system_of(disk)) {
            (Some(a), Some(b)) => a.id == b.id || a.id == b.id_of_overlays || b.id == a.id_of_overlays,
            _ => true,
        }
    }

    /// Has this process's mirrors leave the worker its room, and take the rest.
    pub fn leave_room(self) -> Arc<WorkerNeed> {
        let bytes = Mutex::new((self.first_need_bytes, Instant::now()));
        let need = Arc::new(WorkerNeed { worker: self, bytes });
        let asked = need.clone();
        mirror_beside(move |disk| asked.room_on(disk));
        need
    }
}

impl WorkerNeed {
    fn bytes(&self) -> u64 {
        let ((bytes, stand_until), began) = (&mut *self.bytes.lock().unwrap(), Instant::now());
        if began >= *stand_until
            && let Some(recorded) = self.worker.most_bytes_by_its_record()
        {
            (*bytes, *stand_until) = (recorded, began + LOOK_EVERY.max(PAUSE_A_LOOK * began.elapsed()));
        }
        *bytes
    }

    fn room_on(&self, disk: &fs::File) -> WorkerRoom {
        if !self.worker.is_on(disk) {
            return WorkerRoom::default();
        }
        let files = fs::read_dir(&self.worker.dir).into_iter().flatten().flatten();
        let held_bytes = files.filter_map(|it| it.metadata().ok()).map(|it| it.blocks() * 512).sum();
        WorkerRoom { held_bytes, lacking_bytes: self.bytes().saturating_sub(held_bytes) }
    }
}

impl Launch {
    pub(super) fn local_worker(&self) -> Result<LocalWorker> {
        let dir = std::path::absolute(self.folder.node_dir(Role::Worker))?;
        Ok(LocalWorker { dir, limits: self.worker_limits(), first_need_bytes: 0 })
    }

    /// For the sender, which may begin its mirrors before the worker has saved anything.
    pub(super) fn local_worker_in(&self, start: &Start) -> Result<LocalWorker> {
        let (worker, job) = (self.local_worker()?, self.args.job.resuming(Some(start.job.scheme)));
        let need_by = |manifest| worker.most_bytes(&job.spec(&manifest), start.members.count());
        Ok(LocalWorker {
            first_need_bytes: Manifest::open(&self.folder.manifest()).map_or(0, need_by),
            ..worker
        })
    }

    pub(super) fn worker_limits(&self) -> WorkerLimits {
        WorkerLimits {
            limit: self.args.worker.disk_limit(),
            least_workers: self.place.machines.min as u32,
            may_be_evicted_below: self.place.machines.is_fixed() && self.evicts(),
        }
    }

    /// The staging folder of the corpus, or of each of its sources.
    pub(super) fn staging_folders(&self) -> Vec<PathBuf> {
        let (corpus, root) = (self.args.corpus(), self.staging_root());
        match &corpus.location {
            Location::Mixture(sources) => (sources.iter())
                .map(|it| staging_path(&root, &it.location, &sources.selection_for(it, &corpus.selection)))
                .collect(),
            _ => vec![corpus.staging_path()],
        }
    }

    fn staging_root(&self) -> PathBuf {
        self.args.corpus().staging_root.unwrap_or_else(default_staging_root)
    }

    /// Deletes mirrors whenever they are in the worker's way or the disk fills, until the process ends.
    pub(super) fn keep_room_for_the_worker(&self) -> Result<Arc<WorkerNeed>> {
        let (need, mut keeper) = (self.local_worker()?.leave_room(), RoomKeeper::new(self.staging_root()));
        let keep = move || {
            loop {
                let began = Instant::now();
                make_way(&mut keeper);
                thread::sleep(LOOK_EVERY.max(PAUSE_A_LOOK * began.elapsed()));
            }
        };
        Signals::kept_from_threads(|| reshuffle_threads::spawn(keep));
        Ok(need)
    }

    /// Frees the room before the worker starts. Indexing could not know how much that is. Warns if mirrors are left with too little.
    pub(super) fn make_room_for_the_worker(&self, need: &WorkerNeed, start: &Start) -> Result<()> {
        let manifest =
            Manifest::open(&self.folder.manifest()).ok().filter(|_| start.roles.reads_the_corpus());
        let spec = manifest.as_ref().map(|it| self.args.job.resuming(Some(start.job.scheme)).spec(it));
        if let Some(spec) = &spec {
            need.bytes.lock().unwrap().0 = need.worker.most_bytes(spec, start.members.count());
        }
        make_way(&mut RoomKeeper::new(self.staging_root()));
        if self.settings().automatic_senders > 0 && !start.roles.has(NodeKind::Sender) {
            self.unstage(need, start);
        }
        if let Some((manifest, spec)) = manifest.zip(spec) {
            self.check_a_slice_fits(need, start, &spec)?;
            self.warn_of_reads_from_the_store(start, &manifest, &spec);
        }
        Ok(())
    }

    /// Fails if the sender's staged copies keep the worker from holding a slice. Neither could give way, so the job would wait
    /// for ever.
    fn check_a_slice_fits(&self, need: &WorkerNeed, start: &Start, spec: &JobSpec) -> Result<()> {
        let folders = self.staging_folders();
        let Some(room) = room_beside_staged_copies(&folders).filter(|it| need.worker.is_on(&it.disk)) else {
            return Ok(());
        };
        let parts = u64::from(start.members.count()) * u64::from(spec.rounds());
        let slice_bytes = spec.epoch_bytes().min(spec.sizes.bytes()) / parts;
        let is_in_the_way = (room.bytes..=room.bytes + room.staged_bytes).contains(&slice_bytes);
        ensure!(
            !(start.roles.has(NodeKind::Sender) && room.staged_bytes > 0 && is_in_the_way),
            "the worker needs at least {} for its slice, but the sender's staged copies take {} of that disk and leave \
             {}; give a --staging on another disk, or use larger disks or more machines",
            show_bytes(slice_bytes),
            show_bytes(room.staged_bytes),
            show_bytes(room.bytes)
        );
        Ok(())
    }

    /// Deletes the corpus's copies if this machine has no manifest by which to erase dropped samples in them. That is so if it
    /// was killed while it indexed, and has come back with no sender. Copies that a sender has claimed are left to that one.
    pub(super) fn delete_unerasable_copies(&self, start: &Start) {
        let can_drop = self.args.job.grid.key().is_some();
        let mut folders = self.staging_folders();
        folders.retain(|it| it.is_dir());
        if !can_drop || start.roles.reads_the_corpus() || folders.is_empty() {
            return;
        }
        // The worker looks for the manifest in the same places.
        let places = [self.folder.manifest(), self.args.corpus().default_manifest_path()];
        let mut manifests = places.into_iter().flat_map(pinning::at_and_beside);
        // A path may name a file that only the senders' machines have, or that this one was making.
        let is_pinned = self.args.manifest.as_ref().is_some_and(|place| match place {
            ManifestPlace::Path(_) => !place.is_shown_absent(),
            ManifestPlace::Url(_) => true,
        });
        if !is_pinned && !manifests.any(|it| self.args.job.gives(start.job, &it)) {
            // A withdrawn sender's last write may hold this up, and so may a dead process's lease.
            Signals::kept_from_threads(|| reshuffle_threads::spawn(move || delete_unused_copies(&folders)));
        }
    }

    /// Does for a machine that has had a sender what that would: deletes the copies of former files, and erases the samples
    /// that are taken down and not the job's.
    pub(super) fn tend_former_copies(self: &Arc<Self>, start: &Start) {
        let has_files = |it: &PathBuf| fs::read_dir(it).is_ok_and(|mut it| it.next().is_some());
        let can_erase = self.args.job.grid.key().is_some() || self.args.manifest.is_some();
        if !can_erase || start.roles.has(NodeKind::Sender) || !self.staging_folders().iter().any(has_files) {
            return;
        }
        let (launch, job) = (self.clone(), start.job);
        let delete = move || {
            let corpus = launch.args.corpus();
            let places = [launch.folder.manifest(), corpus.default_manifest_path()];
            let given = launch.args.manifest.iter().flat_map(|it| it.open_as(corpus.view.as_ref()));
            let mut manifests = places.into_iter().flat_map(pinning::at_and_beside).chain(given);
            if let Some(manifest) = manifests.find(|it| launch.args.job.gives(job, it)) {
                if let Some(place) = launch.args.manifest.clone() {
                    unchosen_eraser::start(place, manifest.clone(), corpus.staging_root.clone(), false);
                }
                let folder = corpus.selecting_as(&manifest).staging_path();
                delete_outdated_copies(&corpus.location, &manifest, &folder);
            }
        };
        Signals::kept_from_threads(|| reshuffle_threads::spawn(delete));
    }

    /// A spare runs no node, and so would never erase the samples that the job drops. Its worker keeps only its record.
    pub(super) fn delete_samples_of_earlier_launches(&self) {
        if self.args.job.grid.key().is_none() {
            return;
        }
        let worker = self.folder.node_dir(Role::Worker);
        let empty = || {
            let disk = FolderDisk::open(&worker)?;
            [File::Index, File::Data].into_iter().try_for_each(|it| disk.set_len(it, 0))?;
            anyhow::Ok(disk.sync_all()?)
        };
        if let Some(Err(error)) = worker.is_dir().then(empty) {
            logging::warning(&format!(
                "samples that are dropped will stay in {}: {error:#}",
                worker.display()
            ));
        }
        let own = self.staging_folders();
        let additions = self.folder.changed_job().map_or(&[][..], JobSpec::additions);
        let is_the_jobs = |path: &PathBuf| {
            own.iter().any(|it| it.file_name() == path.file_name())
                || additions
                    .iter()
                    .any(|it| path.extension().is_some_and(|end| *end == *added_extension(it.digest)))
        };
        let roots = [self.staging_root(), default_staging_root()];
        let folders = roots.iter().flat_map(fs::read_dir).flatten().flatten().map(|it| it.path());
        delete_unused_copies(&Vec::from_iter(folders.filter(is_the_jobs)));
    }

    /// The machine may have staged a share before it lost its automatic sender, or in an earlier launch.
    fn unstage(&self, need: &WorkerNeed, start: &Start) {
        if let Some(job) = &start.job_size {
            need.bytes.lock().unwrap().0 = need.worker.limits.most_bytes(job, start.members.count());
        }
        let bytes = unstage_for_the_worker(&self.staging_folders());
        if bytes > 0 {
            logging::notice(&format!(
                "deleted {} of staged copies, to keep room for the worker",
                show_bytes(bytes)
            ));
        }
    }
}

fn make_way(keeper: &mut RoomKeeper) {
    let bytes = keeper.make_way();
    if bytes > 0 {
        logging::notice(&format!(
            "deleted {} of a store's mirrors from the staging folder, to keep room for the worker",
            show_bytes(bytes)
        ));
    }
}
