//! What will a job cost? The forecast itself is [`reshuffle_forecast`]; this asks the questions.

mod chart;
mod readers;
mod store;
mod table;
mod transports;
mod validation;

use std::{
    io::{Write, stdout},
    path::PathBuf,
    time::Duration,
};

use anyhow::{Context, Result, anyhow, ensure};
use reshuffle_corpus::{Location, Manifest, StoreContents};
use reshuffle_folder::{open_output, write_output};
use reshuffle_forecast::{
    Forecast, Idle, Job, KeyBytes, Rates, StoreForecast, Training, Warning, forecast, idle_times,
    least_passes, least_spare, steady_forecast, warnings,
};
use reshuffle_plan::{Budget, JobSpec, Membership, SampleId, SchemeKind, SizeProfile, grid::MixError};
use reshuffle_program::{
    corpus::CorpusSpec,
    flags::{self, CorpusFlags, JobFlags, Transport},
    indexing,
    mix_report::MixReport,
    pinning::ManifestPlace,
    takedowns::Takedowns,
    units,
};
use reshuffle_wire::repair::RepairMode;
use serde::Serialize;

use self::{
    readers::ReaderAdvice,
    store::StoreFlags,
    transports::{BY_PREFERENCE, NetworkFlags},
    validation::ValidationCost,
};

#[derive(clap::Args)]
#[command(mut_arg("scheme", |flag| flag.help(flags::SCHEMES_TO_COMPARE)))]
pub struct Args {
    /// How many workers
    #[arg(long, value_name = "K", value_parser = flags::numbered_workers, allow_negative_numbers = true)]
    workers: Membership,
    /// Each worker's budget for samples [default: its slice plus the spare]
    #[arg(long, value_name = "BYTES", value_parser = units::bytes, allow_hyphen_values = true)]
    disk: Option<u64>,
    /// Say how much spare this period needs
    #[arg(long, value_name = "TIME", value_parser = units::duration, allow_hyphen_values = true)]
    target_period: Option<Duration>,
    /// Draw period against spare, for every scheme, into this file
    #[arg(long, value_name = "PATH")]
    svg: Option<PathBuf>,
    /// How many epochs to plan after the first [default: 12, fewer for a large job, and more if disks are short]
    #[arg(long, value_name = "E", value_parser = clap::value_parser!(u32).range(1..=100_000))]
    epochs: Option<u32>,
    /// Say how long trainers stand idle, if an epoch's training takes this long
    #[arg(long, value_name = "TIME", value_parser = units::duration, allow_hyphen_values = true)]
    train_s: Option<Duration>,
    /// With --train-s, how many epochs they train for
    #[arg(long, value_name = "E", default_value_t = 10, requires = "train_s", value_parser = clap::value_parser!(u32).range(1..))]
    train_epochs: u32,
    /// With --train-s, what the workers' flag of this name will be
    #[arg(long, value_name = "TIME", default_value = "5s", value_parser = units::duration, allow_hyphen_values = true)]
    trust_hashes_for: Duration,
    /// Print the figures of --scheme as JSON, instead of a table of all schemes
    #[arg(long)]
    json: bool,
    /// With --json, add the figures of every scheme and transport
    #[arg(long, requires = "json")]
    compare: bool,
    #[command(flatten)]
    corpus: CorpusFlags,
    #[command(flatten)]
    job: JobFlags,
    #[command(flatten)]
    network: NetworkFlags,
    #[command(flatten)]
    store: StoreFlags,
}

#[derive(Serialize)]
struct Report {
    #[serde(flatten)]
    chosen: Row,
    bits_per_second: u64,
    pass_s: f64,
    /// How many multicast groups the switches must hold.
    #[serde(skip_serializing_if = "Option::is_none")]
    groups: Option<u16>,
    /// No scheme has a shorter period on this much disk, if workers are many.
    limit_period_s: f64,
    /// Why the job may send more than half the bytes of uncoded delivery.
    caveat: Option<String>,
    /// Null if no spare that was searched is enough.
    #[serde(skip_serializing_if = "Option::is_none")]
    spare_for_target: Option<Option<f64>>,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    schemes: Vec<Row>,
    #[serde(skip_serializing_if = "Option::is_none")]
    idle: Option<Vec<Idle>>,
    #[serde(skip_serializing_if = "Option::is_none")]
    validation: Option<ValidationCost>,
    #[serde(skip_serializing_if = "Option::is_none")]
    store: Option<StoreForecast>,
    #[serde(flatten)]
    choice: Option<Choice>,
    #[serde(flatten)]
    readers: Option<ReaderAdvice>,
    #[serde(flatten)]
    mixes: Option<MixReport>,
}

#[derive(Serialize)]
struct Choice {
    recommended_transport: Transport,
    transports: Vec<TransportRow>,
}

#[derive(Serialize)]
struct TransportRow {
    transport: Transport,
    /// Whether the network, as described, can carry it.
    allowed: bool,
    #[serde(flatten)]
    row: Row,
}

#[derive(Clone, Serialize)]
struct Row {
    scheme: SchemeKind,
    #[serde(flatten)]
    forecast: Forecast,
}

pub fn run(args: Args) -> Result<()> {
    let flags = &args.job;
    args.check()?;
    let corpus = args.corpus.spec_for(flags)?;
    flags.check(Some(&corpus.location), corpus.view.as_ref())?;
    let corpus = Samples::open(&corpus, args.corpus.manifest.as_ref())?;
    corpus.manifest.iter().try_for_each(|it| flags.check_view(it))?;
    let rates = args.network.rates(flags);
    let validation = ValidationCost::of(&corpus.profile, args.workers.count(), rates.link);
    let mut job = args.job(&corpus, rates, validation)?;
    let with_validation = JobSpec { sizes: corpus.profile.clone(), ..job.spec.clone() };
    flags::check_spec(&with_validation)?;
    with_validation.check_mixes().map_err(|error| match error {
        MixError::Unknown { name, .. } => anyhow!(
            "--mix names {name}, which is no --source; correct the name. Plan knows no additions, so list those as sources"
        ),
        error => error.into(),
    })?;
    let mixes = match args.corpus.manifest.as_ref().zip(corpus.manifest.as_ref()) {
        Some((place, manifest)) if job.spec.schedule().is_some() => {
            MixReport::of(&Takedowns::read(place)?.bind(&job.spec, manifest)?)
        }
        _ => MixReport::of(&job.spec),
    };
    job.spec = job.spec.like_the_heaviest_mix();
    let warnings =
        warnings(&with_validation, job.key_bytes, &job.members, &[args.disk.into()], job.transport);
    for warning in &warnings {
        eprintln!("warning: {warning}");
    }
    // A path that cannot be written should fail now, not after minutes of planning.
    let unwritable = |path: &PathBuf| format!("cannot write {}; choose another --svg", path.display());
    if let Some(path) = &args.svg {
        open_output(path).with_context(|| unwritable(path))?;
    }

    let plan = |scheme| {
        let forecast = args.forecast(&job.with(scheme, flags.spare))?;
        anyhow::Ok(Row { scheme, forecast })
    };
    let chosen = plan(flags.scheme())?;
    let all_schemes = flags.schemes().iter().copied().rev();
    let rows =
        all_schemes.map(|scheme| if scheme == flags.scheme() { Ok(chosen.clone()) } else { plan(scheme) });
    let training = args.train_s.map(|it| Training {
        epoch_s: it.as_secs_f64(),
        epochs: args.train_epochs,
        trust_hashes_s: args.trust_hashes_for.as_secs_f64(),
    });
    let idle = training.map(|training| idle_times(&job, &chosen.forecast, training)).transpose()?;
    let store = corpus.in_store.map(|it| args.store.store(&job, it));
    let store = store.map(|it| it.forecast(&job, &chosen.forecast));
    let (readers, out) =
        (mixes.is_none().then(|| ReaderAdvice::of(&job, chosen.forecast.steady.link_bytes)), &mut stdout());
    if args.json {
        let report = Report {
            bits_per_second: job.rates.link,
            pass_s: job.pass_s(),
            groups: job.transport.multicast().map(|multicast| multicast.groups.count()),
            limit_period_s: limit_period_s(&job),
            caveat: warnings.iter().find(|it| matches!(it, Warning::OverHalf(_))).map(Warning::to_string),
            spare_for_target: args.target_period.map(|target| args.spare_for(&job, target)).transpose()?,
            schemes: if args.compare { rows.collect::<Result<_>>()? } else { Vec::new() },
            choice: (args.compare || args.network.is_described())
                .then(|| args.choose(&job, &chosen))
                .transpose()?,
            chosen: chosen.clone(),
            idle,
            readers,
            mixes,
            validation,
            store,
        };
        writeln!(out, "{}", serde_json::to_string(&report)?)?;
    } else {
        table::write_job(out, &job, flags.rate.is_none())?;
        if let Some(validation) = validation {
            writeln!(out, "{validation}")?;
        }
        // Between peers all schemes cost the same.
        if flags.transport != Transport::Peers {
            table::write_schemes(out, &job, rows)?;
            table::write_disk_advice(out, &job)?;
        }
        if let Some(readers) = readers {
            writeln!(out, "\n{readers}")?;
        }
        if let Some(mixes) = mixes {
            writeln!(
                out,
                "\n{mixes}\nThe forecasts are of the mix with the most bytes, once every source has had a pass."
            )?;
        }
        table::write_transports(out, &job, &args, &args.choose(&job, &chosen)?)?;
        if let Some(store) = &store {
            store::write(out, store)?;
        }
        if let Some((training, idle)) = training.zip(idle) {
            table::write_idle(out, &job, training, &idle)?;
        }
        if let Some(target) = args.target_period {
            table::write_target(out, &job, target, args.spare_for(&job, target)?)?;
        }
    }
    if let Some(path) = &args.svg {
        let svg = chart::draw(&job, args.target_period, |job| Ok(args.forecast(job)?.steady.period_s))?;
        write_output(path, svg.as_bytes()).with_context(|| unwritable(path))?;
    }
    Ok(())
}

impl Args {
    /// Fails on flags that have no forecast.
    fn check(&self) -> Result<()> {
        let flags = &self.job;
        flags.check_workers(self.workers.count())?;
        ensure!(
            self.train_s.is_none() || flags.grid.readers.is_none(),
            "plan forecasts idle time only without --readers; leave that out for a guide, or use bench"
        );
        ensure!(
            flags.loss_burst <= 1 && flags.loss_for.is_empty() && flags.repair == RepairMode::Parity,
            "plan forecasts even, independent loss under parity repair; use bench for --loss-burst, --loss-for and --repair"
        );
        ensure!(
            flags.transport != Transport::Peers || (self.target_period.is_none() && self.svg.is_none()),
            "between peers the period does not depend on the spare; leave out --target-period and --svg"
        );
        Ok(())
    }

    /// The job without its validation split, which only takes its part of a `--disk`.
    fn job<'a>(
        &self,
        corpus: &'a Samples,
        rates: Rates,
        validation: Option<ValidationCost>,
    ) -> Result<Job<'a>> {
        let flags = &self.job;
        Ok(Job {
            // No scheme looks at the digest.
            spec: JobSpec {
                seed: flags.seed,
                scheme: flags.scheme(),
                spare: flags.spare,
                sizes: corpus.profile.clone().without_validation(),
                corpus: [0; 32],
                classes: corpus.manifest.as_ref().map(Manifest::classes).unwrap_or_default(),
                grid: flags.grid.spec(flags.seed, corpus.manifest.as_ref()),
            },
            members: self.workers.clone(),
            sizes: &*corpus.sizes,
            key_bytes: corpus.key_bytes,
            disk: self
                .disk
                .map(|disk| disk.saturating_sub(validation.map_or(0, |it| it.disk_bytes_a_worker))),
            rates,
            loss: flags.loss,
            transport: flags.transport_to_forecast()?,
        })
    }

    fn forecast(&self, job: &Job) -> Result<Forecast> {
        let spinner = indicatif::ProgressBar::new_spinner();
        spinner.set_message(format!("planning {} with spare {}", job.spec.scheme, job.spec.spare));
        spinner.enable_steady_tick(Duration::from_millis(100));
        let forecast = self.epochs.map_or_else(|| steady_forecast(job), |epochs| forecast(job, epochs));
        spinner.finish_and_clear();
        forecast.map_err(|error| {
            anyhow!("{error}{}", job.spec.flags_that_fit(error.disk_bytes, job.members.count()))
        })
    }

    /// Forecasts the job under the other transports too, each with the scheme that it would then have.
    fn choose(&self, job: &Job, chosen: &Row) -> Result<Choice> {
        let row = |transport| {
            let flags = JobFlags { transport, ..self.job.clone() };
            let row = if transport == self.job.transport {
                chosen.clone()
            } else {
                let job = Job {
                    transport: flags.transport_to_forecast()?,
                    ..job.with(flags.scheme(), flags.spare)
                };
                Row { scheme: flags.scheme(), forecast: self.forecast(&job)? }
            };
            anyhow::Ok(TransportRow { transport, allowed: self.network.allows(transport, &self.job), row })
        };
        let transports = BY_PREFERENCE.into_iter().map(row).collect::<Result<Vec<_>>>()?;
        let allowed = transports.iter().filter(|it| it.allowed);
        let recommended_transport =
            self.network.recommend(allowed.map(|it| (it.transport, it.row.forecast.steady.period_s)));
        Ok(Choice { recommended_transport, transports })
    }

    /// The spare with which even the worst epoch is on time, on disks that grow with it.
    fn spare_for(&self, job: &Job, target: Duration) -> Result<Option<f64>> {
        let target_s = target.as_secs_f64();
        let with_spare = |spare| Job { disk: None, ..job.with(job.spec.scheme, spare) };
        let at_the_limit =
            least_spare(0.0, |spare| anyhow::Ok(limit_period_s(&with_spare(spare)) <= target_s))?;
        least_spare(at_the_limit.unwrap_or(f64::MAX), |spare| {
            Ok(self.forecast(&with_spare(spare))?.worst_epoch.period_s <= target_s)
        })
    }
}

fn limit_period_s(job: &Job) -> f64 {
    let disk_slices = job.disk.map_or(1.0 + job.spec.spare, |disk| disk as f64 / job.slice_bytes());
    let holds_all = Budget::holds_whole_corpus(job.disk, &job.spec, job.members.count());
    if holds_all { 0.0 } else { job.pass_s() * least_passes(disk_slices) }
}

/// All that a forecast needs of a corpus.
struct Samples {
    profile: SizeProfile,
    sizes: Box<dyn Fn(SampleId) -> u64 + Sync>,
    key_bytes: KeyBytes,
    /// A generated corpus needs none.
    manifest: Option<Manifest>,
    in_store: Option<StoreContents>,
}

impl Samples {
    fn open(corpus: &CorpusSpec, given: Option<&ManifestPlace>) -> Result<Self> {
        // Indexing a generated corpus would hash every byte of it, and only the sizes are needed.
        if let (&Location::Synthetic(synthetic), None) = (&corpus.location, given) {
            let key_bytes = KeyBytes::of(&synthetic.some_keys());
            let sizes = Box::new(move |sample| synthetic.size(sample));
            return Ok(Self { profile: synthetic.sizes(), sizes, key_bytes, manifest: None, in_store: None });
        }
        let manifest = match given {
            Some(place) => place.inspect(corpus)?,
            None => {
                indexing::index(&corpus.location, &corpus.default_manifest_path(), &corpus.index_options())?
            }
        };
        Ok(Self {
            profile: manifest.sizes().clone(),
            key_bytes: KeyBytes::of(&manifest.some_keys()?),
            manifest: Some(manifest.clone()),
            in_store: StoreContents::of(&corpus.location, &manifest),
            sizes: Box::new(move |sample| manifest.size(sample)),
        })
    }
}
