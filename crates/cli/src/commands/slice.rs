use std::io::{BufWriter, Write, stdout};

use anyhow::{Context, Result, ensure};
use reshuffle_corpus::{Manifest, quoted};
use reshuffle_plan::{
    Checkpoint, Epoch, JobId, JobSpec, Membership, Rest,
    grid::{Dealing, Grid, Order},
};
use reshuffle_program::{
    course::Course,
    flags,
    job_corpus::JobManifests,
    kept_changes::{KeptChanges, is_or_was_a_copy},
    pinning::ManifestPlace,
    takedowns::Takedowns,
    views::ViewName,
};
use reshuffle_wire::status::Status;

use crate::run_argument::RunArgument;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    run: RunArgument,
    /// The epoch, counting from 0
    #[arg(
        long,
        value_name = "T",
        allow_negative_numbers = true,
        required_unless_present = "validation_part"
    )]
    epoch: Option<Epoch>,
    /// Print the worker's part of the validation split instead
    #[arg(long, conflicts_with_all = ["epoch", "checkpoint"])]
    validation_part: bool,
    /// The worker whose slice it is
    #[arg(long, value_name = "NAME")]
    worker: String,
    /// The membership, separated by commas [default: the job's present one, or that of the epoch in training]
    #[arg(long, value_name = "NAMES", value_parser = flags::named_workers)]
    members: Option<Membership>,
    /// Print the worker's part of the rest of the epoch after this checkpoint, as `status --json` shows one
    #[arg(long, value_name = "TEXT", allow_hyphen_values = true)]
    checkpoint: Option<String>,
    /// With readers: print the worker's part of the steps from this one on
    #[arg(long, value_name = "STEP", conflicts_with_all = ["validation_part", "checkpoint"])]
    from_step: Option<u32>,
    /// The corpus's manifest [default: where the master has it]
    #[arg(long, value_name = "PATH_OR_URL", value_parser = ManifestPlace::parser())]
    manifest: Option<ManifestPlace>,
    /// With --manifest: the job's view of it
    #[arg(long, value_name = "NAME", requires = "manifest")]
    view: Option<ViewName>,
}

pub fn run(args: Args) -> Result<()> {
    let status = args.run.recorded_status()?.map_or_else(|| args.run.status(), Ok)?;
    let spec = &status
        .spec
        .clone()
        .context("this master has never led, and knows of no job yet; give the leader")?;
    let manifest = args.run.manifest(&status, spec, args.manifest.as_ref(), args.view.as_ref())?;

    let is_settled = args.members.is_some() && spec.grid.is_none();
    let status = if is_settled { status } else { args.run.latest_after(status) };
    let spec = status.spec.as_ref().unwrap_or(spec);
    ensure!(
        spec.grid.is_none() || !args.run.has_outlived(&status)?,
        "this machine has since been in a later launch, which may have added or dropped samples; give that one's \
         master, by its address or its folder"
    );
    ensure!(
        args.members.is_some() || status.run.is_some(),
        "this master has never led, so the job may have other members than it was started with; give the leader, or --members"
    );
    ensure!(
        args.members.is_some() || !args.run.has_outlived(&status)?,
        "this machine has since been in a later launch, which may have other members; give that one's master, or --members"
    );
    ensure!(
        args.members.is_some() || !args.run.may_be_outdated(&status),
        "no leader answers, and another of the job's masters may have changed the members; give --members \
         (this one last knew {})",
        status.members.names().join(",")
    );
    // The change files lie beside the job's own manifest, unless they have moved with the one that is given.
    let pinned = ManifestPlace::pinned_in(&status.corpus).filter(|_| spec.grid.is_some() && !status.leads);
    let pinned = pinned.filter(|it| args.manifest.is_none() || it.open_existing().is_ok());
    ensure!(
        spec.grid.is_none() || pinned.is_some() || !args.run.may_be_outdated(&status),
        "no leader answers, and another of the job's masters may have added or dropped samples; start the job"
    );
    let mut places = pinned.iter().chain(&args.manifest).filter(|_| spec.grid.is_some() && !status.leads);
    let spec = places.try_fold(spec.clone(), |spec, place| with_kept_changes(&spec, &status, place))?;
    let spec = &with_takedowns(spec, &status, args.manifest.as_ref(), &manifest)?;
    // The epoch that is being read keeps the members that it was released to.
    let is_released = args.epoch.is_some()
        && args.epoch == status.epoch
        && args.checkpoint.is_none()
        && args.from_step.is_none();
    let is_whole = args.checkpoint.is_none() && args.from_step.is_none();
    ensure!(
        args.members.is_some()
            || is_released
            || !is_whole
            || !args.epoch.is_some_and(|it| had_other_members(&status, it)),
        "the members may have changed since that epoch; give --members, as `reshuffle status --all` shows them"
    );
    let released = status.released_members.clone().filter(|_| is_released);
    let members = args.members.or(released).unwrap_or(status.members.clone());
    let worker = members.index_of(&args.worker);
    let worker =
        worker.with_context(|| format!("{} is not a member; name one, or give --members", args.worker))?;
    let checkpoint = args.checkpoint.map(|text| checkpoint_of(spec.id(), args.epoch, &text)).transpose()?;
    match spec.grid {
        Some(_) => ensure!(checkpoint.is_none(), "a job with readers resumes at a step; give --from-step"),
        None => ensure!(args.from_step.is_none(), "only a job with readers has steps; give --checkpoint"),
    }
    let slice = match (args.epoch, &checkpoint) {
        (None, _) => {
            ensure!(
                !spec.sizes.validation_ids().is_empty(),
                "this job has no validation split; start one with --validation GLOB"
            );
            reshuffle_plan::validation_part(spec, &members, &args.worker)
        }
        (Some(epoch), _) if spec.grid.is_some() => {
            spec.grid.iter().try_for_each(|grid| grid.check_workers(members.count()))?;
            let (grid, dealing) = (Grid::new(spec), Dealing::new(spec, &members));
            let order = reading_order(&grid, spec, epoch)?;
            order.slice(dealing.readers(worker), args.from_step.unwrap_or(0)).map(|it| it.sample).collect()
        }
        (Some(epoch), Some(checkpoint)) => Rest::new(spec, epoch, checkpoint, &members).slice(worker),
        (Some(epoch), None) => {
            reshuffle_plan::slice(&mut *reshuffle_plan::scheme(spec, &members), spec, &members, epoch, worker)
        }
    };
    let manifests = JobManifests::of(manifest, &status, spec)?;
    let mut out = BufWriter::new(stdout().lock());
    for sample in slice {
        writeln!(out, "{}", quoted(&manifests.label(sample)?.key))?;
    }
    Ok(out.flush()?)
}

/// Even a leader takes a takedown in only some seconds later. But this machine need not see its manifest.
fn with_takedowns(
    spec: JobSpec,
    status: &Status,
    given: Option<&ManifestPlace>,
    manifest: &Manifest,
) -> Result<JobSpec> {
    let recorded = status.home.as_deref().and_then(ManifestPlace::recorded_as);
    let own =
        ManifestPlace::pinned_in(&status.corpus).or(recorded).filter(|_| status.leads || given.is_none());
    own.iter().chain(given).filter(|_| spec.grid.is_some()).try_fold(spec.clone(), |spec, place| {
        match Takedowns::read(Course::in_status(place, status)).and_then(|it| it.bind(&spec, manifest)) {
            Err(error) if status.leads => {
                reshuffle_program::logging::warning(&format!(
                    "going by the master's takedowns, since {error}"
                ));
                Ok(spec)
            }
            bound => Ok(bound?),
        }
    })
}

/// A master that was down, or whose folder is a backup, lacks the changes that were confirmed since.
fn with_kept_changes(spec: &JobSpec, status: &Status, place: &ManifestPlace) -> Result<JobSpec> {
    let kept = KeptChanges::beside(Course::in_status(place, status)).look_up(status.job.as_ref(), spec)?;
    ensure!(
        !is_or_was_a_copy(&status.corpus)
            || kept.as_ref().is_none_or(|it| it.additions_shared_with(spec) == it.additions().len()),
        "the job that this is a copy of has added samples since; start the copy first"
    );
    Ok(with_changes(spec, kept))
}

/// The settings with the changes that the files beside the manifest have `kept`.
pub(super) fn with_changes(spec: &JobSpec, kept: Option<JobSpec>) -> JobSpec {
    kept.map_or(spec.clone(), |kept| spec.yielding_to(&kept, 0).adding_no_earlier_than(&kept))
}

/// The order of an epoch as trainers count it, in a job with readers.
pub(super) fn reading_order<'a>(grid: &'a Grid, spec: &JobSpec, epoch: Epoch) -> Result<Order<'a>> {
    Ok(grid.order(epoch.checked_add(spec.epoch_offset()).context("no job has such an --epoch")?))
}

/// Whether the epoch may have been read by other members than the job has now.
fn had_other_members(status: &Status, epoch: Epoch) -> bool {
    let figures =
        status.epochs.iter().filter(|it| it.epoch == epoch).max_by_key(|it| (!it.is_rest, it.serial));
    match figures.and_then(|it| it.members_digest) {
        Some(digest) => digest != status.members.digest(),
        None => (figures.is_some() || Some(epoch) < status.epoch) && !status.is_as_founded,
    }
}

/// `reshuffle.checkpoint` ends its text with `@` and the job's id, or those that it may be, if it knows any.
/// Another `@` and its epoch may follow.
fn checkpoint_of(job: JobId, epoch: Option<Epoch>, text: &str) -> Result<Checkpoint> {
    let mut parts = text.splitn(3, '@');
    let (stages, tied_to) = (parts.next().unwrap_or(text), parts.next());
    ensure!(
        tied_to.is_none_or(|ids| ids.split(',').any(|id| id == job.to_string())),
        "the checkpoint is of another job than this one, {job}; give that job's folder"
    );
    if let Some((own, epoch)) = parts.next().zip(epoch) {
        ensure!(own == epoch.to_string(), "the checkpoint is of epoch {own}; give --epoch {own}");
    }
    stages.parse().context("invalid value for --checkpoint")
}
