use std::{
    fs::{self, Permissions},
    io,
    os::unix::fs::{FileExt, PermissionsExt},
    path::Path,
    sync::Arc,
    thread,
    time::{Duration, Instant, UNIX_EPOCH},
};

use anyhow::{Context, Result, anyhow, ensure};
use reshuffle_folder::no_follow;
use reshuffle_plan::JobSpec;
use reshuffle_program::{
    eraser, flags,
    host::{self, retry_while_disk_is_full},
    job_corpus::JobManifests,
    nodes::WorkerSettings,
    pinning::{self, ManifestPlace},
};
use reshuffle_shell::{DiskThreads, InterfaceOptions};
use reshuffle_store::{
    Disk, FolderDisk, Header, MemoryDisk, OpenError, READ_ERRORS_MAY_LAST, with_lent_room,
};
use reshuffle_wire::{access::Role, local::LeaseNote};
use reshuffle_worker::{TrainerFiles, Worker, WorkerConfig, WorkerRecord, bequeath, settings_to_bequeath};
use rustix::{fs::Mode, process::umask};

use super::{node, worker_folder::Watched};

/// Does nothing if the disk is empty, or is that job's already.
fn hand_samples_to(seed: u64, disk: &FolderDisk) -> Result<()> {
    let Some(record) = WorkerRecord::read(disk)? else { return Ok(()) };
    let own = record.holder.record().map(|it| it.payload.spec.seed);
    if own == Some(seed) || own.is_none() && record.heritage.is_none() {
        return Ok(());
    }
    let earlier = settings_to_bequeath(disk)?.context(
        "the job in --dir has changed its corpus or released no epoch, so --new-seed cannot keep its samples; give an \
         empty --dir",
    )?;
    let new = JobSpec { seed, ..earlier };
    if Header::read(disk)?.is_some_and(|header| header.job != new.id()) {
        bequeath(disk, new.id(), new.corpus)?;
    }
    Ok(())
}

fn open_disk(dir: &Path) -> Result<FolderDisk> {
    retry_while_disk_is_full(|| {
        let is_busy = |error: &OpenError| matches!(error, OpenError::InUse(_));
        Ok(host::retry_while_busy(|| FolderDisk::open(dir), is_busy)?)
    })
}

/// The name whose samples are in `dir`, so that a disk keeps its slices on any machine. Otherwise the short host name.
fn default_name(dir: &Path) -> Result<String> {
    let disk = dir.exists().then(|| open_disk(dir)).transpose()?.filter(header_becomes_readable);
    if let Some(header) = disk.map(|disk| Header::read(&disk)).transpose()?.flatten() {
        return Ok(header.worker);
    }
    let host = rustix::system::uname().nodename().to_string_lossy().into_owned();
    flags::node_name(host.split('.').next().unwrap_or_default())
        .map_err(|cause| anyhow!("the host name {host:?} cannot name a worker: {cause}; give --name"))
}

pub fn run(args: WorkerSettings) -> Result<()> {
    umask(Mode::from_raw_mode(if args.allow_group { 0o027 } else { 0o077 }));
    let job = args.node.job.name().cloned();
    let name = args.name.map_or_else(|| default_name(&args.dir), Ok)?;
    let (identity, mut network, masters) = node::begin_following(Role::Worker, name, args.node)?;
    let port_for_workers = args.port_for_workers.unwrap_or(0);
    network.set_interface_options(InterfaceOptions { interface: args.interface, port_for_workers });
    // Direct writes leave the page cache to the trainers, and gain 8% where that is far smaller than the slices. They are
    // off for a budget under twice the machine's memory, since they lose a third of the rate where the slice fits in the
    // cache. Lower the threshold if trainers leave little memory for that cache. See journal/direct-writes.md.
    // A node's share is half of the machine's memory.
    let direct_from_bytes = args.flags.direct_writes_from.unwrap_or(4 * host::memory().bytes);
    let disk = open_disk(&args.dir)?.writing_directly_from(direct_from_bytes);
    if let Some(seed) = args.new_seed {
        hand_samples_to(seed, &disk)?;
    }
    if disk.read_header(1).is_ok_and(|header| !header.is_empty()) {
        network.outlast_strangers();
    }
    let data_file = disk.data_path();
    let (socket, lease_file) =
        (data_file.with_file_name(FolderDisk::SOCKET), data_file.with_file_name(FolderDisk::LEASE));
    let mut listen =
        || network.listen_locally(&socket).with_context(|| format!("cannot listen on {}", socket.display()));
    match listen() {
        // Only one loan, since a neighbour might take each.
        Err(error) if host::is_of_a_full_disk(&error) => {
            if !matches!(with_lent_room(&disk, &mut listen), Ok(Ok(()))) {
                retry_while_disk_is_full(listen)?;
            }
        }
        outcome => outcome?,
    }

    let lease = retry_while_disk_is_full(|| {
        let lease = no_follow().write(true).create(true).truncate(true).open(&lease_file);
        lease.with_context(|| format!("cannot write {}", lease_file.display()))
    })?;
    let lease_path = lease_file.clone();
    let write_lease = move |note: LeaseNote| {
        // Trainers that find no lease ask the worker at each read: slower, and still right.
        lease.write_all_at(&note.to_bytes(), 0).or_else(|_| lease.set_len(0)).is_ok()
            || fs::read(&lease_path).is_ok_and(|said| said.iter().take(8).all(|&byte| byte == 0))
    };
    write_lease(LeaseNote::default());
    set_access(&args.dir, args.allow_group).with_context(|| {
        format!("cannot keep other users out of {}; give --dir a folder of your own", args.dir.display())
    })?;

    let age_of = |unix_time| UNIX_EPOCH.elapsed().unwrap_or_default().saturating_sub(unix_time);
    let watched = [data_file.clone(), disk.index_path(), socket.clone()];
    let config = WorkerConfig {
        identity,
        job,
        masters,
        launch: args.launch,
        disk: args.flags.disk_limit(),
        memory: host::memory(),
        fresh_store_identity: host::random().max(1),
        trust_hashes_for: args.flags.trust_hashes_for(),
        least_tiled_bytes: reshuffle_plan::LEAST_TILED_BYTES,
        trainer_files: TrainerFiles {
            data: data_file,
            lease: lease_file,
            new_list: reshuffle_list::List::shared,
            long_slice_samples: 20_000,
            write_lease: Arc::new(write_lease),
            has_had_a_slice: Arc::new(move |rank| reshuffle_client::is_marked(&socket, rank)),
        },
        age_of,
    };
    let disk = Arc::new(disk);
    // A record that stays unreadable is lost, as with an empty disk.
    let record_from: &dyn Disk = if header_becomes_readable(&disk) { &*disk } else { &MemoryDisk::new() };
    if config.job.is_none() && config.launch.is_none() {
        check_unnamed(&config, record_from, &args.dir, args.allow_unnamed)?;
    }
    let mut worker = Worker::new(
        config,
        record_from,
        Box::new(DiskThreads::new(disk.clone(), network.waker(), network.lanes())),
    )?;
    if !args.erase_by.is_empty() {
        let places = args.erase_by;
        let roots = Vec::from_iter(
            args.erase_under.iter().cloned().chain([reshuffle_corpus::default_staging_root()]),
        );
        let open = move |digest| {
            // Most machines stage nothing, and need fetch no manifest. This is asked again for each release.
            roots.iter().flat_map(std::fs::read_dir).flatten().next()?.ok()?;
            let all_at = |place: &ManifestPlace| match place {
                ManifestPlace::Path(path) => Vec::from_iter(
                    place.open_existing().into_iter().chain(pinning::at_and_beside(path.clone())),
                ),
                url => Vec::from_iter(url.open_existing()),
            };
            let first = places.iter().flat_map(all_at).find(|it| it.digest() == digest);
            if first.is_none() {
                tracing::warn!(
                    "this machine lacks the job's manifest, so dropped samples stay in whatever it has staged"
                );
            }
            Some(JobManifests::new(first?, None, places.last().cloned()).into())
        };
        worker.erase_staged_copies(eraser::start(open, args.erase_under, |_| ()));
    }
    node::serve(network, &mut Watched::new(worker, watched))
}

/// Fails unless a worker with no `--job` can tell its job's master from another's. With several addresses, that takes a
/// name in its record.
fn check_unnamed(config: &WorkerConfig, disk: &dyn Disk, dir: &Path, may_be_blank: bool) -> Result<()> {
    let stored = WorkerRecord::read(disk)?;
    if stored.is_none() && !may_be_blank {
        return Err(node::refuse_to_guess_the_job(dir));
    }
    if config.masters.iter().all(|address| *address == config.masters[0]) {
        return Ok(());
    }
    ensure!(
        stored.is_some_and(|it| it.holder.record().is_some_and(|record| record.payload.name.is_some())),
        "a job with several masters needs a name; give every node the same --job NAME, and then run `reshuffle init \
         {}` once. A job that had no name keeps its record and disks",
        config.masters.join(",")
    );
    Ok(())
}

fn header_becomes_readable(disk: &FolderDisk) -> bool {
    let give_up_at = Instant::now() + READ_ERRORS_MAY_LAST;
    while let Err(OpenError::Io(error)) = Header::read(disk) {
        if Instant::now() >= give_up_at {
            tracing::warn!(%error, "cannot read this worker's copy of the job record; going on without it");
            return false;
        }
        thread::sleep(Duration::from_millis(500));
    }
    true
}

/// The umask covers new files; this covers the folder, and what an earlier run left in it.
fn set_access(dir: &Path, allow_group: bool) -> io::Result<()> {
    let set = |path: &Path, mode: u32| {
        let mode = if allow_group { mode } else { mode & 0o700 };
        // A set-group-id folder is how an operator chooses the group.
        fs::set_permissions(
            path,
            Permissions::from_mode(fs::metadata(path)?.permissions().mode() & 0o2000 | mode),
        )
    };
    // A mounted volume may belong to root. Its files, which are ours, are then closed all the same.
    _ = set(dir, 0o750);
    for entry in fs::read_dir(dir)? {
        let entry = entry?;
        if entry.file_type()?.is_file() {
            set(&entry.path(), 0o640)?;
        }
    }
    set(&dir.join(FolderDisk::SOCKET), 0o660)
}
