use std::{path::PathBuf, thread, time::Duration};

use anyhow::Result;
use reshuffle_corpus::Location;
use reshuffle_program::{
    corpus::SelectionFlags,
    flags::{self, JobFlags, MovedFromFlag, NodeFlags},
    logging,
    moves::objection_to_line,
    pinning::ManifestPlace,
    units::show_bytes,
};

use crate::cluster::{Cluster, GivenManifest, RunFolder};

#[derive(clap::Args)]
pub struct Args {
    /// A folder or one file of many samples, as a path or under s3://, gs://, az:// or http(s)://
    #[arg(long, value_parser = flags::location(), required_unless_present = "source")]
    corpus: Option<Location>,
    #[command(flatten)]
    selection: SelectionFlags,
    /// Pins the job to this manifest, so that new files are left out: a path or URL at which
    /// `reshuffle index` has put it
    #[arg(long, value_name = "PATH_OR_URL", value_parser = ManifestPlace::parser())]
    manifest: Option<ManifestPlace>,
    #[command(flatten)]
    moved_from: MovedFromFlag,
    /// The job's folder: new, empty, or this job's own from an earlier run
    #[arg(long, value_name = "RUN")]
    dir: PathBuf,
    #[command(flatten)]
    nodes: NodeFlags,
    #[command(flatten)]
    job: JobFlags,
    /// Starts a dead node again, for a dataset's private job, which has no operator
    #[arg(long, hide = true)]
    unattended: bool,
}

impl Args {
    /// Names the job's `--manifest`, if the line has none. Other advice would lead to a job without its takedowns.
    fn forgotten_manifest(&self) -> Option<String> {
        let job = RunFolder::masters_records_in(&self.dir).next().filter(|_| self.manifest.is_none())?;
        let is_meant = self.nodes.job_name.name().is_none_or(|it| job.name.as_ref() == Some(it));
        let home = ManifestPlace::recorded_as(&job.home.filter(|_| is_meant)?)?;
        objection_to_line(&home, None, self.moved_from.moved_from.as_ref()).ok()?
    }
}

pub fn run(args: Args) -> Result<()> {
    let corpus = args.selection.of(&args.selection.location(args.corpus.as_ref())?);
    let mut cluster = Cluster::start(
        &args.dir,
        &corpus,
        args.manifest.as_ref().map(GivenManifest::Pinned),
        &args.moved_from,
        &args.job,
        &args.nodes,
        Cluster::announce_when_blocked,
    )
    .map_err(|refusal| args.forgotten_manifest().map_or(refusal, anyhow::Error::msg))?;
    if args.unattended {
        cluster.restart_dead_nodes();
    }
    cluster.warn_of_small_disk(&args.job, &args.nodes);
    let (sizes, dir) = (cluster.manifest.sizes(), args.dir.display());
    logging::notice(&format!(
        "up: {} workers, {} samples, {}",
        args.nodes.workers.count(),
        sizes.samples(),
        show_bytes(sizes.bytes())
    ));
    logging::notice(&format!(
        "trainers connect to {dir}/workers/NAME/worker.sock; `reshuffle status {}` shows progress; Ctrl-C stops",
        reshuffle_folder::shell_word(&dir)
    ));
    for address in cluster.nodes().filter_map(|node| node.metrics.as_ref()) {
        logging::notice(&format!("/metrics and /health are on {address}"));
    }
    while !cluster.is_interrupted() {
        for ending in cluster.ended_nodes()? {
            logging::notice(&ending);
        }
        thread::sleep(Duration::from_millis(100));
    }
    Ok(())
}
