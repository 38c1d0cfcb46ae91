use std::{fs::File, os::unix::fs::FileExt, path::PathBuf};

use anyhow::{Context, Result};
use reshuffle_node::worker::{Counter, Worker, WorkerConfig};
use reshuffle_store::{FolderDisk, OpenError};
use reshuffle_wire::local::{Lease, NO_LEASE};

use super::node;
use crate::{flags, monitor::MetricsFlag, units};

pub const SOCKET: &str = "worker.sock";
const LEASE: &str = "lease";

#[derive(clap::Args)]
pub struct Args {
    /// A name that stays the same when the worker restarts; slices are dealt by it
    #[arg(long, value_parser = flags::node_name)]
    name: String,
    /// A folder of its own, for its samples. Trainers connect to DIR/worker.sock
    #[arg(long)]
    dir: PathBuf,
    /// The most sample bytes that it may hold [default: its slice plus the job's spare]
    #[arg(long, value_name = "BYTES", value_parser = units::bytes, allow_hyphen_values = true)]
    disk: Option<u64>,
    #[command(flatten)]
    master: node::MasterFlag,
    #[command(flatten)]
    metrics: MetricsFlag,
}

pub fn run(args: Args) -> Result<()> {
    let (identity, mut network) = node::begin(args.name)?;
    args.metrics.serve("worker", &identity.name, network.probe())?;
    let disk = node::outlast_predecessor(
        || FolderDisk::open(&args.dir),
        |error| matches!(error, OpenError::InUse(_)),
    )?;
    let data_file = disk.data_path();
    let (socket, lease_file) = (data_file.with_file_name(SOCKET), data_file.with_file_name(LEASE));
    network.listen_locally(&socket).with_context(|| format!("cannot listen on {}", socket.display()))?;

    let lease =
        File::create(&lease_file).with_context(|| format!("cannot write {}", lease_file.display()))?;
    // If this fails, trainers find no lease and ask the worker at each read: slower, and still right.
    let post_lease =
        move |value: Lease| _ = lease.write_all_at(&value.to_le_bytes(), 0).or_else(|_| lease.set_len(0));
    post_lease(NO_LEASE);

    let config = WorkerConfig {
        identity,
        masters: args.master.masters,
        disk_bytes: args.disk,
        fresh_store_identity: node::random().max(1),
        counter: Counter { data_file, lease_file, post_lease: Box::new(post_lease) },
    };
    node::serve(network, &mut Worker::new(config, Box::new(disk))?)
}
