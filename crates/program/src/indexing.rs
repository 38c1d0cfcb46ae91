//! Indexing and staging, with progress for whoever is watching.

use std::{
    io::{IsTerminal, stderr},
    path::Path,
    sync::Mutex,
    thread,
    time::{Duration, Instant},
};

use indicatif::{ProgressBar, ProgressStyle};
use reshuffle_corpus::{Activity, CorpusError, IndexOptions, IndexProgress, Location, Manifest, Patience};
use reshuffle_vetting::vetter;

use crate::{
    corpus::CorpusSpec,
    pinning::ManifestPlace,
    progress::{IndexingMeter, describe_indexing},
};

/// A log gets a line this often, where a terminal gets a bar.
const LOG_EVERY: Duration = Duration::from_secs(5);

const TRY_AGAIN_AFTER: Duration = Duration::from_secs(1);

/// Ends an error about samples that are not a job's, which a record cannot tell from a change in indexing.
pub const IF_BEGUN_EARLIER: &str = "if an earlier version began the job and its manifest is lost, make that with the \
                                    same version's `reshuffle index`, and give it as --manifest";

/// What a sender tells the masters while its staging gets on.
pub const STILL_STAGING: &str = "it is still staging its rows, which takes only time";

/// Tries until the corpus is back, since a node that refuses its input is not started again. A corpus that is missing
/// or damaged is bad input, unless `is_known` to be a job's.
pub fn outlasting_outages<T>(
    mut is_known: impl FnMut() -> bool,
    attempt: impl Fn() -> Result<T, CorpusError>,
) -> Result<T, CorpusError> {
    let mut last_line = String::new();
    loop {
        let began = Instant::now();
        let line = match attempt() {
            Err(error) if error.is_transient() => error.to_string(),
            Err(error) if error.is_of_a_partial_copy() && is_known() => error.to_string(),
            outcome => return outcome,
        };
        if line != last_line {
            tracing::warn!("waiting for the corpus: {line}");
        }
        last_line = line;
        // An attempt may list all of a corpus.
        thread::sleep(TRY_AGAIN_AFTER.max(began.elapsed()));
    }
}

pub fn index(location: &Location, manifest: &Path, options: &IndexOptions) -> Result<Manifest, CorpusError> {
    with_progress(|progress| reshuffle_corpus::index(location, manifest, options, progress))
}

/// Accepts what has changed, and keeps the manifest before for any job that still runs on it.
pub fn index_again(
    location: &Location,
    path: &Path,
    options: &IndexOptions,
) -> Result<Manifest, CorpusError> {
    index(location, path, &IndexOptions { sets_aside: true, ..options.clone() })
}

/// Indexes for a launch, where an earlier one may have left its manifest at `earlier`.
/// If a change was indexed and then undone, that one holds again.
pub fn index_after(earlier: &Path, corpus: &CorpusSpec, path: &Path) -> Result<Manifest, CorpusError> {
    index(&corpus.location, path, &corpus.index_options()).or_else(|error| {
        match (&error, Manifest::open(earlier)) {
            (CorpusError::Changed { .. }, Ok(earlier))
                if Manifest::open(path).is_ok_and(|it| it.digest() != earlier.digest()) =>
            {
                remake_from_the_corpus(corpus, path, earlier.digest()).ok_or(error)
            }
            _ => Err(error),
        }
    })
}

/// Whether a node of 0.4.0 or earlier made this manifest, of the corpus as it found it. It need not be any job's.
pub fn was_left_by_an_old_node(manifest: &Manifest) -> bool {
    let note = reshuffle_folder::read_input(&manifest.path().with_added_extension("as-found"));
    note.is_ok_and(|digest| digest == manifest.digest())
}

/// Fails if the user's `--manifest`, of which this machine has the file `given`, is not the job's and never was.
pub fn check_is_of_the_job(place: &ManifestPlace, given: &Path, digest: [u8; 32]) -> anyhow::Result<()> {
    let other = Manifest::open(given).ok().filter(|it| it.digest() != digest && !was_left_by_an_old_node(it));
    let Some(other) = other else { return Ok(()) };
    anyhow::ensure!(
        !other.is_view(),
        "the view {} belongs to another job; give this job's --view, or none if it has none",
        given.display()
    );
    anyhow::ensure!(
        place.open_set_aside(digest)?.is_some(),
        "--manifest {place} belongs to another job; give this job's, with its --view if it has one, or none"
    );
    Ok(())
}

/// The manifest with the job's digest, in place of the one at `path`. `None` if the corpus does not give it.
pub fn remake_from_the_corpus(corpus: &CorpusSpec, path: &Path, digest: [u8; 32]) -> Option<Manifest> {
    remake_if(corpus, path, |it| it.digest() == digest)
}

/// The manifest that the corpus gives now, in place of the one at `path`, if it `is_wanted`.
pub fn remake_if(
    corpus: &CorpusSpec,
    path: &Path,
    is_wanted: impl Fn(&Manifest) -> bool,
) -> Option<Manifest> {
    index_if(corpus, path, is_wanted)
        .inspect_err(|error| tracing::warn!("cannot index again: {error}"))
        .ok()?
}

/// As [`remake_from_the_corpus`], but first takes one that was set aside, and says why it fails. `path` is one of
/// reshuffle's own, and `in_use` is that of the manifest which has proved wrong or damaged.
pub fn try_to_remake(
    corpus: &CorpusSpec,
    in_use: &Path,
    path: &Path,
    digest: [u8; 32],
) -> Result<Option<Manifest>, CorpusError> {
    if let Some(manifest) = take_back(corpus, path, digest) {
        return Ok(Some(manifest));
    }
    let remade = index_if(corpus, path, |it| it.digest() == digest);
    // A manifest that is damaged further on still says how many samples the corpus had before it grew.
    let damaged =
        Manifest::open(in_use).ok().filter(|it| it.digest() == digest && !matches!(remade, Ok(Some(_))));
    match damaged.map(|it| index_the_oldest(corpus, it.sizes().all_samples(), &|it| it.digest() == digest)) {
        Some(Ok(Some(oldest))) => reshuffle_corpus::take_back(path, digest, &[oldest.path().into()]),
        _ => remade,
    }
}

/// The manifest of the oldest files that hold so many samples. It lies in the cache.
pub(crate) fn index_the_oldest(
    corpus: &CorpusSpec,
    samples: u64,
    is_the_jobs: &dyn Fn(&Manifest) -> bool,
) -> Result<Option<Manifest>, CorpusError> {
    let path = corpus.default_manifest_path().with_added_extension(format!("first-{samples}"));
    with_progress(|progress| {
        reshuffle_corpus::index_the_oldest(
            &corpus.location,
            &path,
            &corpus.selection,
            vetter,
            samples,
            is_the_jobs,
            progress,
        )
    })
}

fn index_if(
    corpus: &CorpusSpec,
    path: &Path,
    is_wanted: impl Fn(&Manifest) -> bool,
) -> Result<Option<Manifest>, CorpusError> {
    with_progress(|progress| {
        reshuffle_corpus::remake(&corpus.location, path, &corpus.selection, vetter, is_wanted, progress)
    })
}

/// The job's manifest, if another job's has taken its place at `path`, or an earlier version left it in the cache.
fn take_back(corpus: &CorpusSpec, path: &Path, digest: [u8; 32]) -> Option<Manifest> {
    let manifest = reshuffle_corpus::take_back(path, digest, &corpus.earlier_manifest_paths())
        .inspect_err(|error| tracing::warn!("{error}"))
        .ok()??;
    tracing::warn!(
        "the corpus has been indexed again, but this job goes on with the samples that it began with"
    );
    Some(manifest)
}

/// For a sender, which goes on without what the store does not give now.
pub fn stage(corpus: &CorpusSpec, manifest: &Manifest, activity: &Activity) -> Result<(), CorpusError> {
    activity.during(|| stage_with(Patience::Reports, corpus, manifest, activity))
}

/// For a command that prepares a job, and waits for the store.
pub fn stage_all(corpus: &CorpusSpec, manifest: &Manifest) -> Result<(), CorpusError> {
    stage_with(Patience::Waits, corpus, manifest, &Activity::default())
}

fn stage_with(
    patience: Patience,
    corpus: &CorpusSpec,
    manifest: &Manifest,
    activity: &Activity,
) -> Result<(), CorpusError> {
    with_progress(|progress| {
        let progress = &|so_far| {
            activity.note_progress();
            progress(so_far)
        };
        let (sharing, folder) = (corpus.sharing.as_ref(), corpus.staging_path());
        reshuffle_corpus::stage(sharing, &corpus.location, manifest, &folder, patience, progress)
    })
}

pub fn with_progress<T>(work: impl FnOnce(&(dyn Fn(IndexProgress) + Sync)) -> T) -> T {
    // What indexing skips must be seen. In a node this fails, and the warnings go to its log.
    let warnings = tracing_subscriber::fmt().with_writer(stderr).with_max_level(tracing::Level::WARN);
    _ = warnings.without_time().with_target(false).try_init();
    let (bar, began) = (progress_bar(), Instant::now());
    let (logged_at, meter) = (Mutex::new(Instant::now()), Mutex::new(IndexingMeter::default()));
    let outcome = work(&|progress| {
        let report = meter.lock().expect("nothing panics under it").read(began.elapsed(), progress);
        let text = describe_indexing(&report);
        if stderr().is_terminal() {
            bar.set_length(progress.total_bytes.max(1));
            bar.set_position(progress.bytes.min(progress.total_bytes));
            bar.set_message(text);
        } else if let Some(mut logged_at) = logged_at.lock().ok().filter(|at| at.elapsed() >= LOG_EVERY) {
            *logged_at = Instant::now();
            crate::logging::notice(&text);
        }
    });
    bar.finish_and_clear();
    outcome
}

/// A bar that is drawn only on a terminal.
pub fn progress_bar() -> ProgressBar {
    let style = ProgressStyle::with_template("{bar:30} {wide_msg}").expect("the template is valid");
    ProgressBar::new(1).with_style(style)
}
