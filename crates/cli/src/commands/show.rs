//! Prints the samples of some global batches of a job with readers, from its flags and the files beside its manifest.

use std::{
    io::{BufWriter, Write, stdout},
    ops::Range,
};

use anyhow::{Context, Result, bail, ensure};
use reshuffle_corpus::{IndexOptions, Manifest, check_files_privately, private_manifest_path, quoted};
use reshuffle_plan::{
    Epoch, JobSpec, SampleId, SchemeKind,
    grid::{Grid, Order, Reader, Step},
};
use reshuffle_program::{
    corpus::CorpusSpec,
    flags::{self, CorpusFlags, JobFlags, JobNameFlag},
    indexing,
    job_corpus::JobManifests,
    kept_changes::KeptChanges,
    logging,
    pinning::ManifestPlace,
    reached::Reached,
    takedowns::Takedowns,
};
use reshuffle_vetting::vetter;

use super::slice::{reading_order, with_changes};

/// A mixture's order takes memory for every step of each reader that is asked about, so readers take turns.
const READERS_AT_ONCE: usize = 64;
const SAMPLES_AT_ONCE: u32 = 4 << 20;

const IF_UNNOTED: &str =
    "If the job has yet to start, or its machines may not write there, give --trust-flags";

#[derive(clap::Args)]
#[command(mut_arg("transport", |flag| flag.default_value("peers")))]
pub struct Args {
    /// The samples of all ranks together, as given to `batch_sampler`. A multiple of --readers
    #[arg(long, value_name = "G", allow_negative_numbers = true)]
    global_batch: u64,
    /// The global batch A, counting from 0, or all from A up to B, which is left out. Under --mix they count from the
    /// job's start, and otherwise within --epoch
    #[arg(long, value_name = "A[:B]", value_parser = batches, allow_hyphen_values = true)]
    step: Range<u64>,
    /// The epoch, counting from 0. Not with --mix
    #[arg(long, value_name = "T", allow_negative_numbers = true)]
    #[arg(required_unless_present = "mix", conflicts_with = "mix")]
    epoch: Option<Epoch>,
    /// Show the job though nothing beside --manifest says that it has run: it has yet to start, or could not write there
    // Off, since a forgotten flag would then show another job's steps. Give it when the refusal names it. See
    // journal/bugs/status/show-denied-a-job-with-read-only-keys.md.
    #[arg(long, requires = "manifest")]
    trust_flags: bool,
    #[command(flatten)]
    job_name: JobNameFlag,
    #[command(flatten)]
    corpus: CorpusFlags,
    #[command(flatten)]
    job: JobFlags,
}

fn batches(text: &str) -> Result<Range<u64>, &'static str> {
    let range = || match text.split_once(':') {
        Some((first, end)) => Some(first.parse().ok()?..end.parse().ok()?),
        None => text.parse().ok().map(|only: u64| only..only.saturating_add(1)),
    };
    range()
        .filter(|it| !it.is_empty())
        .ok_or("write a step such as 7, or a range such as 7:9 for steps 7 and 8")
}

pub fn run(args: Args) -> Result<()> {
    let readers = args.job.grid.readers.context(
        "only a job with --readers has global batches that follow from its flags; for another, use `reshuffle slice`",
    )?;
    let (steps_a_batch, global_batch) = (args.global_batch / u64::from(readers), args.global_batch);
    ensure!(
        steps_a_batch > 0 && global_batch.is_multiple_of(readers.into()),
        "--global-batch must be a multiple of the {readers} readers, not {global_batch}"
    );
    let corpus = args.corpus.spec_for(&args.job)?;
    args.job.check(Some(&corpus.location), corpus.view.as_ref())?;
    let manifest = manifest_of(&corpus, args.corpus.manifest.as_ref())?;
    args.job.check_view(&manifest)?;
    let spec = settings(&args, &manifest)?;
    flags::check_spec(&spec)?;
    let bound = args.corpus.manifest.as_ref().map(|it| Takedowns::read(it)?.bind(&spec, &manifest));
    let spec = bound.transpose()?.unwrap_or(spec);
    spec.check_mixes()?;

    // A drop leaves a hole and moves no other sample, so the order without drops has each where it would have been.
    let grid = Grid::new(&spec.as_of(0));
    let steps = u64::from(reading_order(&grid, &spec, args.epoch.unwrap_or(0))?.steps());
    let (count, Range { start, end }) = (steps.div_ceil(steps_a_batch), args.step.clone());
    let epochs = if let Some(epoch) = args.epoch {
        ensure!(
            end <= count,
            "--step is out of range: epoch {epoch} has {count} global batches of {global_batch}, steps 0 to {}; give steps within 0:{count}",
            count.saturating_sub(1)
        );
        epoch..=epoch
    } else {
        ensure!(
            steps.is_multiple_of(steps_a_batch),
            "--global-batch {global_batch} does not divide --epoch-samples {}; give the job's",
            spec.epoch_samples()
        );
        start / count..=(end - 1) / count
    };

    let mut manifests = JobManifests::new(manifest, Some(corpus.location), args.corpus.manifest);
    manifests.catch_up_privately(&spec)?;
    let (mut out, steps_at_once) = (BufWriter::new(stdout().lock()), (SAMPLES_AT_ONCE / readers).max(1));
    let mut dropped = Vec::from_iter(spec.grid.iter().flat_map(|grid| grid.dropped()));
    dropped.sort_unstable();
    for epoch in epochs {
        let order = reading_order(&grid, &spec, epoch)?;
        let batches_before = if args.epoch.is_some() { 0 } else { epoch * count };
        let step_of =
            |batch: u64| (batch.saturating_sub(batches_before).min(count) * steps_a_batch).min(steps) as Step;
        let [first, end] = [start, end].map(step_of);
        let some_from =
            |start: Step| drawn(&order, readers, start..end.min(start.saturating_add(steps_at_once)));
        for (step, reader, sample) in (first..end).step_by(steps_at_once as usize).flat_map(some_from) {
            writeln!(
                out,
                r#"{{"step":{},"reader":{reader},"key":{},"dropped":{}}}"#,
                batches_before + u64::from(step) / steps_a_batch,
                quoted(&manifests.label(sample)?.key),
                dropped.binary_search(&sample).is_ok()
            )?;
        }
    }
    Ok(out.flush()?)
}

/// What all readers train on in these steps, in order.
fn drawn(order: &Order, readers: Reader, steps: Range<Step>) -> Vec<(Step, Reader, SampleId)> {
    let mut all = Vec::new();
    for some in Vec::from_iter(0..readers).chunks(READERS_AT_ONCE) {
        let drawn = order.slice(some, steps.start).take_while(|it| it.step < steps.end);
        all.extend(drawn.map(|it| (it.step, it.reader, it.sample)));
    }
    all.sort_unstable();
    all
}

/// The job's manifest. No file that a job uses is written or locked.
fn manifest_of(corpus: &CorpusSpec, given: Option<&ManifestPlace>) -> Result<Manifest> {
    if let Some(place) = given {
        return Ok(place.inspect(corpus)?);
    }
    let of_jobs = corpus.default_manifest_path();
    match Manifest::open(&of_jobs) {
        Ok(manifest) => {
            indexing::with_progress(|progress| {
                check_files_privately(&corpus.location, &corpus.selection, vetter, &manifest, progress)
            })?;
            Ok(manifest)
        }
        Err(_) => {
            let options = IndexOptions { refresh: true, staging: None, ..corpus.index_options() };
            Ok(indexing::index(&corpus.location, &private_manifest_path(&of_jobs), &options)?)
        }
    }
}

/// The job's settings, with its additions and drops. Fails if the files beside the manifest know two jobs with these
/// flags, or only jobs with other flags. Warns if they know no job at all.
fn settings(args: &Args, manifest: &Manifest) -> Result<JobSpec> {
    let (name, typed) = (args.job_name.name(), args.job.spec(manifest));
    let Some(place) = &args.corpus.manifest else {
        logging::warning(&format!(
            "without --manifest, no additions or drops are known; showing a new job with --scheme {}",
            typed.scheme
        ));
        return Ok(typed);
    };
    let mut files = KeptChanges::beside(place);
    let (mut begun, mut in_another_order) = (Vec::new(), None);
    // A job keeps the scheme that it began with under any transport, and its notes and change files say which that was.
    for scheme in SchemeKind::WITH_READERS {
        let spec = args.job.resuming(Some(scheme)).spec(manifest);
        if spec.scheme != scheme {
            continue;
        }
        // All orders of a job share its change files, which vouch only for the order that they record.
        let kept = files.look_up(name, &spec)?;
        let is_recorded = kept.as_ref().is_some_and(|it| it.order_id() == spec.order_id());
        if is_recorded || Reached::of(place, name, &spec).exists()? {
            begun.push(with_changes(&spec, kept));
        } else {
            in_another_order = in_another_order.or(kept.and_then(|it| it.grid));
        }
    }
    if begun.len() > 1 {
        bail!("jobs with these flags have run on {place} under both schemes; give --scheme grid or uncoded");
    }
    if let Some(spec) = begun.pop() {
        return Ok(spec);
    }
    if args.trust_flags {
        return Ok(with_changes(&typed, files.look_up(name, &typed)?));
    }
    if let Some(grid) = in_another_order {
        bail!(
            "this job is not noted beside {place} with this --order-seed and --epoch-offset; give those of its launch. \
             Its change files have --order-seed {} --epoch-offset {}. {IF_UNNOTED}",
            grid.order_seed,
            grid.epoch_offset
        );
    }
    let none = format!("no job with this --job and these flags is noted beside {place}");
    ensure!(
        !Reached::is_any_beside(place)? && KeptChanges::read(place, name)?.all().is_empty(),
        "{none}, but another is; give the launch's --job, --seed, --order-seed, --epoch-offset, --readers, --rounds, \
         --repeat, --epoch-samples, --mix, --spare, --scheme and --view. {IF_UNNOTED}"
    );
    logging::warning(&format!("{none}; showing a new one with --scheme {}", typed.scheme));
    Ok(typed)
}
