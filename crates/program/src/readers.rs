//! The flags of a job that has readers.

use anyhow::{Result, bail, ensure};
use reshuffle_corpus::{Location, Manifest};
use reshuffle_plan::grid::{GridKey, GridSpec, Mix, OrderKey, Schedule, Source, Weight};
use serde::Serialize;

use crate::settings::text;

#[derive(clap::Args, Serialize, Clone, Debug)]
#[command(next_help_heading = "Readers")]
pub struct ReaderFlags {
    /// Deal the samples to so many virtual ranks, and those to the workers. Global batches are then the same on any
    /// machines, and the scheme is grid, or under peers uncoded. `reshuffle plan` says how many to take
    // On the scaled job `grid` sends 7% fewer bytes than `ring`. Off, since the number must divide the global
    // batch, which only the user knows. Give it for large jobs, and for any that may resume on other machines. See
    // journal/the-grid-planner.md.
    #[arg(long, value_name = "V", allow_negative_numbers = true)]
    #[arg(value_parser = clap::value_parser!(u32).range(1..=i64::from(GridSpec::MAX_READERS)))]
    pub readers: Option<u32>,
    /// Deliver each epoch in so many parts, so that a disk may be smaller than a slice [default: 1]
    // A disk then needs 2 / R slices and the spare. Off, since an epoch is released before its slices are whole.
    // Give it if a slice does not fit. See journal/the-grid-planner.md.
    #[arg(long, value_name = "R", requires = "readers", allow_negative_numbers = true)]
    #[arg(value_parser = clap::value_parser!(u32).range(1..=i64::from(GridSpec::MAX_ROUNDS)))]
    pub rounds: Option<u32>,
    /// Read that --source, or that source of the --view, so many times an epoch, such as web=0.3 or books=2.5; may be repeated [default: 1]
    #[arg(long, value_name = "NAME=W", requires = "readers", value_parser = weight_of_source)]
    #[serde(serialize_with = "text")]
    pub repeat: Vec<(String, Weight)>,
    /// With --mix: the samples of each epoch, a multiple of --readers. Mixes change only between epochs, so make one
    /// about as long as the time between checkpoints
    #[arg(long, value_name = "N", requires_all = ["readers", "mix"], allow_negative_numbers = true)]
    pub epoch_samples: Option<u64>,
    /// Each source's share of an epoch's samples, such as web=86,code=14,math=0, or from epoch 90 on
    /// web=50,code=0,math=50@90ep; may be repeated. A later launch may add mixes, or change those not yet begun
    #[arg(long, value_name = "NAME=SHARE,...[@Tep]", requires = "epoch_samples")]
    #[arg(conflicts_with_all = ["repeat", "epoch_offset"])]
    pub mix: Vec<Mix>,
    /// Another order and other global batches, from the same slices. In an earlier job's --dir it keeps those disks
    /// [default: --seed]
    #[arg(long, value_name = "N", requires = "readers", allow_negative_numbers = true)]
    order_seed: Option<u64>,
    /// Give epoch t the slices of epoch T + t, so that a second job begins where the disks stand [default: 0]
    #[arg(long, value_name = "T", requires = "readers", allow_negative_numbers = true)]
    #[arg(value_parser = clap::value_parser!(u64).range(..1 << 48))]
    epoch_offset: Option<u64>,
}

impl ReaderFlags {
    /// Without a manifest, the corpus counts as one source.
    pub fn spec(&self, seed: u64, manifest: Option<&Manifest>) -> Option<GridSpec> {
        let sources = manifest.into_iter().flat_map(Manifest::named_sources).map(|(name, samples)| Source {
            name: name.into(),
            samples,
            weight: self.repeat.iter().find(|it| it.0 == name).map_or(Weight::ONE, |it| it.1),
            added_at: None,
        });
        let OrderKey { order_seed, epoch_offset, schedule } = self.order(seed);
        Some(GridSpec {
            epoch_offset,
            schedule,
            rounds: self.rounds(),
            sources: sources.collect(),
            ..GridSpec::new(self.readers?, order_seed)
        })
    }

    pub fn key(&self) -> Option<GridKey> {
        let weights = self.repeat.iter().map(|(name, weight)| (name.as_str(), *weight));
        Some(GridKey::new(self.readers?, self.rounds(), weights).with_mixes(self.schedule().as_ref()))
    }

    /// As [`Self::key`], but the flags that were left out have no say.
    pub fn key_as_given(&self) -> Option<GridKey> {
        let key = self.key()?;
        let key = if self.rounds.is_none() { key.with_any_rounds() } else { key };
        Some(if self.repeat.is_empty() && self.mix.is_empty() { key.with_any_weights() } else { key })
    }

    pub fn order(&self, seed: u64) -> OrderKey {
        OrderKey {
            order_seed: self.order_seed.unwrap_or(seed),
            epoch_offset: self.epoch_offset.unwrap_or(0),
            schedule: self.schedule(),
        }
    }

    /// Absent without `--mix`. The flags must have passed [`Self::check_mixes`].
    pub fn schedule(&self) -> Option<Schedule> {
        self.check_mixes().expect("every command checks its flags first")
    }

    /// Fails unless `--epoch-samples` and the mixes go together.
    pub fn check_mixes(&self) -> Result<Option<Schedule>> {
        let Some((samples, readers)) = self.epoch_samples.zip(self.readers.map(u64::from)) else {
            return Ok(None);
        };
        ensure!(
            samples > 0 && samples.is_multiple_of(readers),
            "--epoch-samples must be a multiple of the {readers} readers, and of the global batch; {samples} is not"
        );
        Ok(Some(Schedule::new(samples / readers, self.mix.clone())?))
    }

    /// These flags in a form that is equal for all lines that mean the same. It serves only to compare them.
    pub fn canonical(mut self) -> Self {
        self.repeat.sort_by(|a, b| a.0.cmp(&b.0));
        Self { mix: self.schedule().map(|it| it.canonical()).unwrap_or_default(), ..self }
    }

    pub fn rounds(&self) -> u32 {
        self.rounds.unwrap_or(1)
    }

    /// Fails unless sources and weights go together.
    pub fn check_sources(&self, corpus: &Location, has_view: bool) -> Result<()> {
        let names = match corpus {
            Location::Mixture(sources) => Vec::from_iter(sources.iter().map(|source| source.name())),
            _ => Vec::new(),
        };
        ensure!(names.is_empty() || self.readers.is_some(), "--source needs --readers; or give one --corpus");
        if let Some(schedule) = self.check_mixes()?.filter(|_| !has_view) {
            schedule.check_first_names(&names)?;
        }
        for (number, (name, _)) in self.repeat.iter().enumerate() {
            if !has_view && !names.contains(&name.as_str()) {
                bail!("--repeat names {name:?}, which is no --source; correct the name");
            }
            ensure!(self.repeat[..number].iter().all(|it| it.0 != *name), "--repeat names {name} twice");
        }
        Ok(())
    }

    /// As [`Self::check_sources`], for the sources of a view. Any other manifest passes.
    pub fn check_view(&self, manifest: &Manifest) -> Result<()> {
        let Some(view) = manifest.view_name() else { return Ok(()) };
        let names = Vec::from_iter(manifest.named_sources().into_iter().map(|(name, _)| name));
        let listed = if names.is_empty() { "none with a name".into() } else { names.join(", ") };
        ensure!(
            names.len() <= 1 || self.readers.is_some(),
            "the view {view} has several sources ({listed}), and so needs --readers; or make it from a list with no sources"
        );
        if let Some((name, _)) = self.repeat.iter().find(|(name, _)| !names.contains(&name.as_str())) {
            bail!(
                "--repeat names {name:?}, which is no source of the view {view} (it has {listed}); correct the name"
            );
        }
        Ok(())
    }
}

pub fn weight_of_source(text: &str) -> Result<(String, Weight), String> {
    let (name, weight) =
        text.split_once('=').ok_or("write a source's name and its weight, such as web=0.3")?;
    Ok((name.into(), weight.parse::<Weight>().map_err(|error| error.to_string())?))
}
