//! Drops samples from every job and view of a manifest, present or future. No job need run.

use std::{
    collections::HashMap,
    fs,
    io::{BufWriter, Write, stdout},
    path::{Path, PathBuf},
    thread,
    time::Duration,
};

use anyhow::{Result, anyhow, bail, ensure};
use clap::builder::{OsStringValueParser, TypedValueParser};
use reshuffle_corpus::{
    CorpusError, KeyList, Location, Manifest, NamedSource, Sources, manifest_cache, quoted,
};
use reshuffle_master::LEASE;
use reshuffle_plan::grid::SampleSet;
use reshuffle_program::{
    corpus::named_source,
    flags,
    job_corpus::{JobManifests, added_extension},
    logging,
    pinning::ManifestPlace,
    takedowns::{BEYOND_THE_CAP, MOST_KEYS, NO_NAME, Refused, Takedowns},
};

use crate::run_argument::Unconfirmed;

/// A job that cannot reach the manifest goes by its last look for the [`LEASE`]. The second is for clocks that drift.
const HEARD_WITHIN: Duration = LEASE.saturating_add(Duration::from_secs(1));

#[derive(clap::Args)]
pub struct Args {
    /// The --manifest that jobs are given. The takedown is written beside it
    #[arg(long, value_name = "PATH_OR_URL", value_parser = ManifestPlace::parser())]
    manifest: ManifestPlace,
    /// A file with one key a line, bare or as `reshuffle slice` prints it, or Parquet with a column `key`
    #[arg(long, value_name = "FILE")]
    keys: PathBuf,
    /// Where the samples are. It is needed only if an error asks for it
    #[arg(long, value_parser = flags::location())]
    corpus: Option<Location>,
    /// In place of --corpus: each of the manifest's sources
    #[arg(long, value_name = "NAME=PATH_OR_URL")]
    #[arg(value_parser = OsStringValueParser::new().try_map(named_source))]
    source: Vec<NamedSource>,
    /// Exit once the takedown is written, and not 31 s later. Running jobs may not have heard of it by then
    // Saves the 31 s. Off, since a job whose store fails just then may still begin epochs with the samples. Turn it on
    // where no job runs, or for all but the last of several takedowns. See journal/one-gate-with-a-lease.md.
    #[arg(long)]
    no_wait: bool,
}

pub fn run(Args { manifest: place, keys, corpus, source, no_wait }: Args) -> Result<()> {
    let mut list = KeyList::open("--keys", &keys)?;
    let mut listed = HashMap::new();
    let after_tabs = read_distinct_keys(&mut list, &mut listed)?;
    let (place, whole) = open(place)?;
    if matches!(place.home()?, ManifestPlace::Path(path) if is_a_working_copy(&path)) {
        bail!(Refused(format!(
            "{place} is only a copy, in the cache or in a job's folder, where no job looks for takedowns; give the \
             jobs' --manifest. A job that has none takes `reshuffle corpus RUN drop`"
        )));
    }
    let manifests = JobManifests::new(whole.clone(), None, None);
    manifests.rule_out_keys_after_tabs(&list, after_tabs)?;
    let samples = find(&manifests, listed, &list)?;
    let mixture = || Sources::new(source.clone()).map(Location::Mixture).map_err(|line| anyhow!(line));
    let corpus = if corpus.is_none() && !source.is_empty() { Some(mixture()?) } else { corpus };
    learn_missing_hashes(&whole, &samples, corpus.as_ref())?;
    let mut takedowns = Takedowns::read(&place)?;
    check_copies(&whole, &takedowns.other_copies(&whole, &samples)?, &list)?;
    let new = takedowns.add(&whole, &samples).map_err(|error| match error.is::<Refused>() {
        true => error,
        false => Unconfirmed(format!("{error:#}")).into(),
    })?;
    carry_over(&mut takedowns, &whole, &samples, corpus.as_ref())
        .map_err(|error| Unconfirmed(format!("it is written, but {error:#}")))?;
    let seconds = HEARD_WITHIN.as_secs();
    if no_wait {
        logging::warning(&format!("running jobs may not have heard of it yet; all will have in {seconds} s"));
    } else {
        logging::notice(&format!(
            "it is written; waiting {seconds} s, until every running job has heard of it"
        ));
        thread::sleep(HEARD_WITHIN);
    }
    let earlier = samples.len() - new;
    let earlier = if earlier == 0 { String::new() } else { format!("; {earlier} were down already") };
    // The takedown is kept, whether or not that can be said.
    _ = writeln!(stdout(), "took down {new} samples of {place}{earlier}");
    Ok(())
}

/// Finds the rows in the place's other manifests, on which jobs may run too.
fn carry_over(
    takedowns: &mut Takedowns,
    whole: &Manifest,
    samples: &SampleSet,
    corpus: Option<&Location>,
) -> Result<()> {
    for (other, path) in takedowns.carry_over(whole, samples, corpus)? {
        let file = quoted(&path);
        let doubt =
            format!("{other} may have these rows under other keys, which only reading {file} can show");
        ensure!(corpus.is_some(), "{doubt}; repeat this with the manifest's --corpus, or each --source");
        logging::warning(&format!(
            "{doubt}, and the corpus no longer has that; if it has them, take them down from it too"
        ));
    }
    Ok(())
}

/// The place beside which jobs look for takedowns, and the manifest that has the keys. That of an added source lies
/// beside its job's.
fn open(place: ManifestPlace) -> Result<(ManifestPlace, Manifest)> {
    let whole = place.check_kind(None, place.open_privately()?)?;
    let (names, ending) = ([place.to_string(), place.home()?.to_string()], added_extension(whole.digest()));
    let first = names.iter().find_map(|it| it.strip_suffix(&ending)?.strip_suffix('.'));
    Ok(match first.and_then(ManifestPlace::recorded_as) {
        Some(first) => (first, whole.added_as(NO_NAME)),
        None => (place, whole),
    })
}

/// Reads the samples that an old manifest could not find again under another key.
fn learn_missing_hashes(whole: &Manifest, samples: &SampleSet, corpus: Option<&Location>) -> Result<()> {
    let ids = whole.lacking_hashes_for(samples)?;
    let (mut read, mut unread) = (Vec::new(), Vec::new());
    for (&id, cached) in ids.iter().zip(whole.read_from_the_cache(&ids)) {
        match cached {
            Some(sample) => read.push(sample),
            None => unread.push(whole.label(id)?.key),
        }
    }
    if let Some(first) = unread.first() {
        let corpus = corpus.ok_or_else(|| {
            Refused(format!(
                "0.3.0 or earlier began this manifest, so samples such as {} must be read to be known under other keys; \
                 give its --corpus, or each --source",
                quoted(first)
            ))
        })?;
        let lost = whole.read_from_the_corpus(unread, corpus, &mut read)?;
        if let Some(first) = lost.first() {
            logging::warning(&format!("copies of {} samples may be missed, since {first}", lost.len()));
        }
    }
    if !read.is_empty() {
        whole.learn_hashes_of(&read)?;
    }
    Ok(())
}

/// A takedown binds bytes, so its list must name every training sample that has them. Prints those that it lacks.
fn check_copies(whole: &Manifest, copies: &SampleSet, list: &KeyList) -> Result<()> {
    let (training, held_out) = copies.split_at(copies.partition_point(|it| it.0 < whole.sizes().samples()));
    let key = |&id| whole.label(id).map(|it| quoted(&it.key));
    if let Some(first) = training.first() {
        let mut out = BufWriter::new(stdout());
        for copy in training.iter().take(MOST_KEYS) {
            _ = writeln!(out, "{}", key(copy)?);
        }
        bail!(Refused(format!(
            "{} other samples have the same bytes, such as {}, and a takedown binds bytes; add the keys on standard \
             output to {}. To keep those samples, {BEYOND_THE_CAP}",
            training.len(),
            key(first)?,
            list.name()
        )));
    }
    if let Some(first) = held_out.first() {
        logging::warning(&format!(
            "the validation split keeps {} samples with the same bytes, such as {}",
            held_out.len(),
            key(first)?
        ));
    }
    Ok(())
}

/// Whether reshuffle has put the manifest there for its own use: in the cache, or in the folder of `up` or `run`.
fn is_a_working_copy(path: &Path) -> bool {
    let Ok(path) = fs::canonicalize(path) else { return false };
    let has_beside = |name| path.with_file_name(name).exists();
    fs::canonicalize(manifest_cache()).is_ok_and(|cache| path.starts_with(cache))
        || path.ends_with("manifest")
            && ["reshuffle.run", "worker/reshuffle.data"].into_iter().any(has_beside)
}

/// Each with the first line or row that has it. It stops at the cap, so that no list can fill the memory.
/// Returns what follows tabs.
fn read_distinct_keys(
    list: &mut KeyList,
    keys: &mut HashMap<Vec<u8>, u64>,
) -> Result<Vec<(Vec<u8>, u64)>, CorpusError> {
    let name = list.name();
    list.read_without_sources(|listed| {
        keys.entry(listed.key.into()).or_insert(listed.at);
        if keys.len() <= MOST_KEYS {
            return Ok(());
        }
        let problem = format!("has over the {MOST_KEYS} keys that a manifest's takedowns may have");
        Err(CorpusError::unusable(name.clone(), problem, BEYOND_THE_CAP))
    })
}

fn find(manifests: &JobManifests, listed: HashMap<Vec<u8>, u64>, list: &KeyList) -> Result<SampleSet> {
    let (keys, places): (Vec<_>, Vec<_>) = listed.into_iter().unzip();
    let found = manifests.find_keys(&keys)?;
    let unknown = Vec::from_iter((0..keys.len()).filter(|&at| found[at].is_none()));
    if let Some(&first) = unknown.iter().min_by_key(|&&at| places[at]) {
        let more =
            if unknown.len() > 1 { format!(", nor {} more", unknown.len() - 1) } else { String::new() };
        bail!(Refused(format!(
            "the manifest has no training sample {} ({}){more}; correct {}",
            quoted(&keys[first]),
            list.place(places[first]),
            list.name()
        )));
    }
    Ok(found.into_iter().flatten().collect())
}
