//! Adds samples to a running job that has readers, or takes some out. Each change is a ballot.

use std::{
    io::{Write, stdout},
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, anyhow, bail, ensure};
use clap::builder::{OsStringValueParser, Resettable, TypedValueParser};
use reshuffle_corpus::{CorpusError, KeyList, NamedSource, NewFiles, quoted};
use reshuffle_node::names::some_of;
use reshuffle_plan::{
    Epoch, JobSpec,
    grid::{Addition, CorpusChange, GridError, GridSpec, MixError, SampleSet, Weight},
};
use reshuffle_program::{
    corpus::{SelectionFlags, named_source},
    job_corpus::JobManifests,
    kept_changes::KeptChanges,
    logging,
    pinning::ManifestPlace,
    readers::weight_of_source,
    takedowns::Takedowns,
};
use reshuffle_vetting::Verdicts;
use reshuffle_wire::{
    control::{LaunchId, ToMaster},
    record::MeantJob,
    status::{Presence, Status},
};

use super::{
    added_source::{AddedFlags, refuse_classes_at_another_depth},
    corpus_keeping::{
        first_unreleased, need_for_a_place, own_place, place_that_lacks_changes, rule_out_a_missing_mount,
        rule_out_a_twin,
    },
};
use crate::run_argument::{RunArgument, Unconfirmed};

#[derive(clap::Args)]
#[command(mut_arg("source", |flag| flag.hide(true).conflicts_with(Resettable::Reset)))]
pub struct Args {
    #[command(flatten)]
    run: RunArgument,
    /// Whether samples join or leave
    change: Change,
    /// With add: a new source, or one that has new files. Every sender must be able to read it
    #[arg(id = "corpus", value_name = "NAME=PATH_OR_URL", required_if_eq("change", "add"))]
    #[arg(value_parser = OsStringValueParser::new().try_map(named_source))]
    addition: Option<NamedSource>,
    /// With drop: a file with one key a line, bare or as `reshuffle slice` prints it, or Parquet with a column `key`
    #[arg(long, value_name = "FILE", required_if_eq("change", "drop"), conflicts_with = "corpus")]
    keys: Option<PathBuf>,
    /// With add: read it so many times an epoch [default: as the source is read already; else 1]
    #[arg(long, value_name = "NAME=W", value_parser = weight_of_source)]
    repeat: Vec<(String, Weight)>,
    /// With add: take the files that match, though the job has samples with the same bytes. One with bytes that the
    /// job has dropped must be given by its whole path in the source; may be repeated
    #[arg(long, value_name = "GLOB")]
    as_new: Vec<String>,
    /// With add: leave out the files that match, if the job has or has dropped all of their samples; may be repeated
    #[arg(long, value_name = "GLOB")]
    as_copy: Vec<String>,
    /// With add, if an error asks: the highest epoch that the job has begun on any machines
    #[arg(long, value_name = "N")]
    highest_epoch: Option<Epoch>,
    /// The manifest that the job began with [default: where the master has it]
    #[arg(long, value_name = "PATH_OR_URL", value_parser = ManifestPlace::parser())]
    manifest: Option<ManifestPlace>,
    /// Accept a change that only the job's own disks keep, so that machines which are all new would lack it. Under
    /// `run`, only a drop
    // Lets a job with no `--manifest` change its corpus. Off, since the change would not outlive the job's disks.
    // Turn it on if the job never moves. See journal/bugs/changes/changes-were-confirmed-with-no-place.md.
    #[arg(long)]
    on_disks_only: bool,
    /// Print only {"from_epoch": T}, the first epoch that has the change
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    selection: SelectionFlags,
}

#[derive(clap::ValueEnum, Clone, Copy)]
enum Change {
    Add,
    Drop,
}

/// The job before the change.
struct Job {
    spec: JobSpec,
    grid: GridSpec,
    manifests: JobManifests,
    status: Status,
}

pub fn run(args: Args) -> Result<()> {
    // Each turn follows another command's addition, and a job takes only so many.
    let is_overtaken = |error: &anyhow::Error| error.to_string() == GridError::Overtaken.to_string();
    let mut outcomes = (0..GridSpec::MAX_SOURCES).map(|_| change(&args));
    outcomes.find(|it| !it.as_ref().is_err_and(is_overtaken)).ok_or(GridError::Overtaken)?
}

fn change(args: &Args) -> Result<()> {
    let status = args.run.ask(&ToMaster::AskStatus)?;
    let spec = status.spec.clone().context("this master knows of no job yet; wait for it to begin")?;
    let grid = spec.grid.clone().ok_or(GridError::NoReaders)?;
    let first = args.run.manifest(&status, &spec, args.manifest.as_ref(), args.selection.view())?;
    let manifests = JobManifests::of(first, &status, &spec)?;
    let job = Job { spec, grid, manifests, status };
    let status = &job.status;
    args.check_weights(&job)?;
    let (from_epoch, what) = match args.change {
        Change::Add => args.add(&job, args.addition.as_ref().context("name a source")?)?,
        Change::Drop => args.drop(&job, args.keys.as_deref().context("give --keys")?)?,
    };
    if matches!(args.change, Change::Add) && job.grid.schedule.is_some() {
        if !args.json {
            eprintln!(
                "{what}. Only mixes decide when those are read: give the name a share at the next launch"
            );
        }
        return Ok(writeln!(stdout(), r#"{{"from_epoch": null}}"#)?);
    }
    let first = from_epoch.saturating_sub(job.grid.epoch_offset);
    if let Some(epoch) = status.epoch.filter(|&it| matches!(args.change, Change::Add) && it + 1 < first) {
        logging::notice(&format!(
            "the job has gone back to epoch {epoch}, so the samples join only in epoch {first}, after all that it has released"
        ));
    }
    let absent =
        Vec::from_iter(status.workers.iter().filter(|it| it.member && it.presence != Presence::Live));
    if matches!(args.change, Change::Drop) && !absent.is_empty() {
        logging::notice(&format!(
            "out of reach: {}. Such a worker erases the samples when it is back, and gives a new trainer no slice before",
            some_of(absent.iter().map(|it| &it.name))
        ));
    }
    if !args.json {
        eprintln!("{what}");
    }
    Ok(writeln!(stdout(), r#"{{"from_epoch": {first}}}"#)?)
}

impl Args {
    /// The job's own `--repeat` may come from the environment, but no weight that it has can change.
    fn check_weights(&self, job: &Job) -> Result<()> {
        ensure!(
            self.repeat.is_empty() || job.grid.schedule.is_none(),
            "a job with --mix has no --repeat; leave that out"
        );
        let is_added = |name: &str| self.addition.as_ref().is_some_and(|it| it.name() == name);
        for (name, weight) in self.repeat.iter().filter(|(name, _)| !is_added(name)) {
            let weights =
                Vec::from_iter(job.grid.sources.iter().filter(|it| it.name == *name).map(|it| it.weight));
            ensure!(!weights.is_empty(), "--repeat names {name:?}, which is no source; correct the name");
            ensure!(
                weights.contains(weight),
                "the weight of {name}'s samples cannot change; leave out its --repeat"
            );
        }
        Ok(())
    }

    fn add(&self, job: &Job, source: &NamedSource) -> Result<(Epoch, String)> {
        let name = source.name();
        let first = job.manifests.first();
        ensure!(
            !first.is_view(),
            "a job on a view takes no additions; index the larger corpus, make a view of that, and begin another job"
        );
        ensure!(
            !first.parts().is_empty() || !first.has_keys_under(name)?,
            "the job's corpus has keys that begin with {name}/, as those of this source would; give it another name"
        );
        let sources = Vec::from_iter(job.grid.sources_of(&job.spec.sizes).into_iter().map(|it| it.0));
        // One that was added may be named again, so that a request can be repeated.
        let flags = AddedFlags::of(source, &self.selection, &sources, &job.manifests);
        let would_grow =
            sources.iter().any(|it| it.name == name && (it.added_at.is_none() || flags.is_err()));
        ensure!(job.grid.schedule.is_none() || !would_grow, MixError::Growth(name.into()));
        let AddedFlags { corpus, inherited, follows } = flags?;
        for folder in self.run.master_dirs()?.iter().filter(|it| it.is_dir()) {
            corpus.location.refuse_path_inside("the job's folder", folder)?;
        }
        let earlier = follows.and_then(|it| Some((&sources[it], job.manifests.of_sources().nth(it)?)));
        let given = self.repeat.iter().find(|it| it.0 == name).map(|&(_, weight)| weight);
        let weight = given.or(earlier.map(|(source, _)| source.weight)).unwrap_or(Weight::ONE);

        let [new, copies] = [&self.as_new, &self.as_copy].map(|it| it.iter().cloned().collect());
        let verdicts = Verdicts { new, copies };
        let found = job.manifests.index(&job.spec, name, &corpus, inherited, &verdicts);
        let NewFiles { manifest, extends } = match found {
            Err(CorpusError::Empty { .. }) if earlier.is_some() => {
                NewFiles { manifest: None, extends: Vec::new() }
            }
            outcome => outcome?,
        };
        let manifest = match (manifest, earlier) {
            (Some(manifest), None) if !corpus.selection.train_on.contains("*") => {
                refuse_classes_at_another_depth(first, &manifest).map(|()| manifest)?
            }
            (Some(manifest), _) => manifest,
            // The request is being repeated. Its first ballot may not have passed, so it is put again.
            (None, Some((it, manifest))) if it.added_at.is_some() && it.name == name => {
                ensure!(
                    weight == it.weight,
                    "{name} has no file that is new to the job, and the weight of its samples cannot change; leave out --repeat"
                );
                manifest.clone()
            }
            (None, _) => bail!("{} has no file that is new to the job", corpus.location),
        };
        let (sizes, digest) = (manifest.sizes().clone(), manifest.digest());
        let flags = corpus.to_args()?.into_iter().chain(verdicts.to_args()).collect();
        let slot = |place| KeptChanges::beside(&place).slot_for(&job.spec, name, digest);
        let read_as = job.manifests.pinned().cloned().map_or(Ok(None), slot).context("nothing was added")?;
        let addition = Addition { digest, samples: sizes.samples(), flags, extends, read_as };
        let what = if job.grid.added().any(|(source, it)| source.name == name && it.digest == digest) {
            format!(
                "{name} has no file that is new to the job; its last {} samples were added earlier",
                sizes.samples()
            )
        } else {
            format!("added {} samples as {name}", sizes.samples())
        };
        let change = |not_before| CorpusChange::Add {
            name: name.into(),
            weight,
            sizes: sizes.clone(),
            addition: addition.clone(),
            sources_before: sources.len(),
            not_before,
        };
        let after = job.spec.changed(&change(0), None)?;
        self.accept_the_keeping(job, &after).map_err(|line| anyhow!("nothing was added, since {line}"))?;
        let not_before =
            first_unreleased(&job.status, &job.spec, self.highest_epoch).context("nothing was added")?;
        if let Err(error) = rule_out_a_twin(&job.status, &after) {
            let now = self.run.ask(&ToMaster::AskStatus)?.spec;
            ensure!(now.is_none_or(|it| it.additions() == job.spec.additions()), GridError::Overtaken);
            return Err(error);
        }
        if let Some(place) = own_place(&job.status) {
            job.manifests.keep_beside(&place, Some(&manifest)).context("nothing was added")?;
            Takedowns::follow_into_an_addition(&place, &manifest, &corpus.location)
                .context("nothing was added")?;
        }
        // For a sender that shares the job's folder, and not this user's cache.
        _ = job.manifests.keep_beside(&job.manifests.own_place(), Some(&manifest));
        let grid = self.put(job, change(not_before))?;
        let added = grid.added().find(|(source, it)| source.name == name && it.digest == digest);
        Ok((
            added
                .and_then(|(source, _)| source.added_at)
                .context("the master has lost the change; repeat it")?,
            what,
        ))
    }

    fn drop(&self, job: &Job, path: &Path) -> Result<(Epoch, String)> {
        let (mut list, mut listed) = (KeyList::open("--keys", path)?, Vec::new());
        let after_tabs = list.read_without_sources(|it| {
            listed.push(it.key.to_vec());
            Ok(())
        })?;
        job.manifests.rule_out_keys_after_tabs(&list, after_tabs)?;
        let found = job.manifests.find_keys(&listed)?;
        if let Some((unknown, _)) = listed.iter().zip(&found).find(|(_, id)| id.is_none()) {
            bail!("the job trains on no sample {}, so nothing was dropped; correct --keys", quoted(unknown));
        }
        let samples = SampleSet::from_iter(found.into_iter().flatten());
        // A master could not even read a list that is far too long.
        job.spec.changed(&CorpusChange::Drop(samples.clone()), None)?;
        let grid = self.put(job, CorpusChange::Drop(samples.clone()))?;
        let last = grid.removals.iter().rfind(|it| it.samples.iter().any(|&id| samples.has(id)));
        let from_epoch = last.context("the master has lost the change; repeat it")?.from_epoch;
        let unconfirmed = |line| Unconfirmed(format!("the job has dropped the samples, but {line}"));
        self.accept_the_keeping(job, &job.spec).map_err(unconfirmed)?;
        // An added source cannot be indexed again once a dropped file is deleted.
        if let Some(place) = own_place(&job.status).filter(|it| job.manifests.is_at(it)) {
            job.manifests.keep_beside(&place, None).map_err(|error| unconfirmed(format!("{error:#}")))?;
        }
        Ok((from_epoch, format!("dropped {} samples", samples.len())))
    }

    /// Fails if only the job's own disks would have these settings, unless the operator accepts that.
    fn accept_the_keeping(&self, job: &Job, spec: &JobSpec) -> Result<(), String> {
        match rule_out_a_missing_mount(&job.status, spec).map_err(|error| format!("{error:#}")) {
            Err(line) if self.accepts_disks_only(&job.status) => logging::warning(&line),
            outcome => outcome?,
        }
        let Some(need) = need_for_a_place(&job.status, spec) else { return Ok(()) };
        let risk = "only the job's own disks keep its changes, so machines that are all new would train without this one";
        if !self.accepts_disks_only(&job.status) {
            let source = match job.status.corpus.pinned.is_empty() && !job.status.corpus.manifest.is_empty() {
                true => format!(
                    ". As --manifest, give a copy of the master's {}, in a place that all machines share",
                    job.status.corpus.manifest
                ),
                false => String::new(),
            };
            return Err(format!("{risk}; {need}{}{source}", self.waiver(&job.status)));
        }
        logging::warning(&format!(
            "{risk}, and a checkpoint from before now cannot tell; save a new one, and before the job moves, {need}"
        ));
        Ok(())
    }

    /// A later launch may go on without the disks that have an addition. When one of those returned, the addition
    /// would change the epochs that were released meanwhile.
    fn may_be_on_disks_only(&self, status: &Status) -> bool {
        matches!(self.change, Change::Drop) || status.launch == LaunchId::default()
    }

    fn accepts_disks_only(&self, status: &Status) -> bool {
        self.on_disks_only && self.may_be_on_disks_only(status)
    }

    /// Ends an error about a change that only the disks would keep.
    fn waiver(&self, status: &Status) -> &'static str {
        match self.may_be_on_disks_only(status) {
            true => ", or accept that with --on-disks-only",
            false => ". Under `run`, --on-disks-only does not apply to an addition",
        }
    }

    /// Returns once the ballot has passed.
    fn put(&self, job: &Job, change: CorpusChange) -> Result<GridSpec> {
        let meant = MeantJob::new(job.status.job.clone(), &job.spec);
        let status = self.run.ask(&ToMaster::ChangeCorpus((meant, change).into()))?;
        if let Some(place) = place_that_lacks_changes(&status).filter(|_| !self.accepts_disks_only(&status)) {
            bail!(Unconfirmed(format!(
                "the master has written it beside {place}, but this machine does not see it there; give the masters a \
                 --manifest that all machines share{}",
                self.waiver(&status)
            )));
        }
        status.spec.and_then(|spec| spec.grid).context("the master has lost the job; repeat this")
    }
}
