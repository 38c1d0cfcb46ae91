//! The corpus of a job as the command line names it: where it is, and which samples it holds.

use std::{
    ffi::{OsStr, OsString},
    num::NonZeroU32,
    os::unix::ffi::OsStrExt,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, anyhow, ensure};
use clap::{
    Args, FromArgMatches,
    builder::{OsStringValueParser, TypedValueParser},
};
use reshuffle_corpus::{
    Format, IndexOptions, Location, MAX_BAD_ROWS, Manifest, NamedSource, Selection, Sharing, Sources,
    TokenWindow, Waiver, default_manifest_path, default_staging_root, earlier_manifest_paths,
    keep_cache_under_at_worst, staging_path,
};
use reshuffle_plan::SizeProfile;
use reshuffle_vetting::{Verdicts, vetter};
use reshuffle_wire::status::CorpusPaths;

use crate::{flags::CorpusFlags, host::path_text, settings::text, units::show_bytes, views::ViewName};

/// These go wherever `--corpus` goes.
#[derive(clap::Args, serde::Serialize, Clone, Debug, Default)]
pub struct SelectionFlags {
    /// With --readers, in place of the corpus: one of several sources, whose keys begin with NAME/; may be repeated
    #[arg(long, value_name = "NAME=PATH_OR_URL", conflicts_with = "corpus")]
    #[arg(value_parser = OsStringValueParser::new().try_map(named_source))]
    // A node gets its sources within --corpus.
    #[serde(skip)]
    source: Vec<NamedSource>,
    /// Only the samples of this view of --manifest, which `reshuffle index` makes with --select or --block. Each view
    /// is another job
    #[arg(long, value_name = "NAME", requires = "manifest")]
    #[serde(serialize_with = "text")]
    view: Option<ViewName>,
    /// How files divide into samples: auto (by their names), files (each is one, whatever it holds), tar,
    /// parquet, arrow, jsonl, mds or tokens. Write NAME=FORMAT for one --source [default: auto]
    #[arg(long, value_parser = format_of_source)]
    #[serde(serialize_with = "text")]
    format: Vec<(Option<String>, Format)>,
    /// Leave out files and folders that match; may be repeated
    #[arg(long, value_name = "GLOB")]
    exclude: Vec<String>,
    /// Hold out files and folders that match as the validation split, which trainers read apart; may be repeated
    // Saves a second job for the split, which crosses the link once; the time gained was not measured. Off,
    // since only the user can say which files are held out. Give it if trainers validate on files of the
    // corpus. See journal/a-validation-split.md.
    #[arg(long, value_name = "GLOB")]
    validation: Vec<String>,
    /// Train on files and folders that match, though they are named like held-out or hidden ones; may be repeated
    // Admits files that are refused or skipped for their names; the gain was not measured. Off, since
    // held-out data would be trained on unnoticed. Give it where such a name misleads. See
    // journal/bugs/corpus/held-out-data-was-trained-on.md.
    #[arg(long, value_name = "GLOB")]
    train_on: Vec<String>,
    /// Accept a corpus that lacks some of its numbered or listed shards, such as a part downloaded on purpose
    // Admits part of a dataset; nothing else is gained. Off, since a copy that stopped would be trained on
    // unnoticed. Give it if the gap is meant. See journal/what-a-corpus-says-of-itself.md.
    #[arg(long)]
    allow_missing_shards: bool,
    /// Accept Parquet files though these keys may not look above them for the log of a Delta, Hudi or Iceberg table
    // Admits keys that see only the corpus's prefix; nothing else is gained. Off, since a table's deleted rows would be
    // trained on. Give it if the files are plain Parquet. See journal/denials-in-checks.md.
    #[arg(long)]
    not_a_table: bool,
    /// Accept a corpus whatever its lists, checksums and names say against it. It changes neither samples nor slices
    // Lets a stored job begin again on new machines though a later check refuses its corpus, and admits web servers
    // that fail for missing paths. Off, since damaged or held-out shards would be trained on. Give it when an error
    // names it. See journal/doubts-that-one-flag-waives.md.
    #[arg(long)]
    trust_corpus: bool,
    /// Leave out up to N malformed JSONL lines in all, and print their keys. Other rows keep their numbers, and
    /// commands that find the manifest need no flag [default: only those that the manifest has left out]
    // Spares rewriting shards for a few bad lines; nothing else is gained. Off, since a cut download would lose its
    // rows unnoticed. Give it where the lines are known to be bad at their origin. See journal/bad-rows.md.
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u64).range(..=MAX_BAD_ROWS))]
    max_bad_rows: Option<u64>,
    /// The columns that rows keep, separated by commas [default: all]
    #[arg(long, value_name = "NAMES", value_delimiter = ',')]
    columns: Vec<String>,
    /// With --format tokens: how many tokens make a sample
    #[arg(long, value_name = "TOKENS")]
    window: Option<NonZeroU32>,
    /// With --format tokens: 2 for uint16, 4 for uint32 or int32 [default: what the files say]
    #[arg(long, value_name = "BYTES", requires = "window")]
    token_bytes: Option<NonZeroU32>,
    /// Where senders unpack rows and compressed shards. A master that is given it stages as it indexes, for a
    /// sender on its machine [default: in the job's folder under `up` and `bench`, else in the user's cache]
    // A master that stages saves a second read of the storage: staged while indexing, it was read 1.000 times
    // in all. Off in a master, which on a machine of its own has no room for the copy. Give it to one that
    // shares its machine with a sender. See journal/rows-that-stay-compressed.md.
    #[arg(long, value_name = "DIR")]
    staging: Option<PathBuf>,
}

impl SelectionFlags {
    pub fn has_sources(&self) -> bool {
        !self.source.is_empty()
    }

    pub fn view(&self) -> Option<&ViewName> {
        self.view.as_ref()
    }

    /// The value of `--corpus`, or else the sources.
    pub fn location(&self, corpus: Option<&Location>) -> Result<Location> {
        let sources = self.with_formats(self.source.clone())?;
        let mixture = || Sources::new(sources).map(Location::Mixture).map_err(|line| anyhow!(line));
        corpus.cloned().map_or_else(mixture, Ok)
    }

    fn with_formats(&self, mut sources: Vec<NamedSource>) -> Result<Vec<NamedSource>> {
        for (number, (name, format)) in self.format.iter().enumerate() {
            ensure!(
                self.format[..number].iter().all(|it| it.0 != *name),
                "--format is given twice; give it once"
            );
            if let Some(name) = name {
                let source = sources.iter_mut().find(|source| source.name() == name);
                let unknown = || format!("--format names {name:?}, which is no --source; correct the name");
                source.with_context(unknown)?.format = Some(*format);
            }
        }
        Ok(sources)
    }

    /// What `--format NAME=FORMAT` gives a source that joins a job. It may also name one that the job `has`.
    pub fn format_for(&self, source: &NamedSource, has: impl Fn(&str) -> bool) -> Result<Option<Format>> {
        let mut flags = self.clone();
        flags.format.retain(|(name, _)| name.as_deref().is_none_or(|it| it == source.name() || !has(it)));
        Ok(flags.with_formats(vec![source.clone()])?[0].format)
    }

    /// The `--format` that names no source, if one is given.
    pub fn general_format(&self) -> Option<Format> {
        self.format.iter().find(|(name, _)| name.is_none()).map(|it| it.1)
    }

    pub fn of(&self, location: &Location) -> CorpusSpec {
        self.staging.as_deref().inspect(|folder| keep_cache_under_at_worst(folder));
        let selection = Selection {
            format: self.general_format().unwrap_or_default(),
            exclude: self.exclude.iter().cloned().collect(),
            validation: self.validation.iter().cloned().collect(),
            columns: self.columns.iter().cloned().collect(),
            window: self.window.map(|tokens| TokenWindow { tokens, token_bytes: self.token_bytes }),
            train_on: self.train_on.iter().cloned().collect(),
        };
        CorpusSpec {
            location: location.absolute(),
            typed_paths: location.typed_paths(),
            selection,
            view: self.view.clone(),
            waiver: Waiver {
                missing_shards: self.allow_missing_shards,
                tables: self.not_a_table,
                everything: self.trust_corpus,
            },
            max_bad_rows: self.max_bad_rows,
            staging_root: self.staging.clone(),
            sharing: None,
        }
    }
}

pub fn named_source(text: OsString) -> Result<NamedSource, String> {
    let mut halves = text.as_bytes().splitn(2, |&byte| byte == b'=').map(OsStr::from_bytes);
    let (name, location) = halves.next().zip(halves.next()).ok_or("write a source as NAME=PATH_OR_URL")?;
    NamedSource::new(&name.to_string_lossy(), Location::from_os_str(location)?)
}

fn format_of_source(text: &str) -> Result<(Option<String>, Format), &'static str> {
    let (name, format) = text.split_once('=').map_or((None, text), |(name, it)| (Some(name.into()), it));
    Ok((name, format.parse()?))
}

#[derive(Clone)]
pub struct CorpusSpec {
    pub location: Location,
    /// See [`IndexOptions::typed_paths`].
    pub typed_paths: Vec<PathBuf>,
    pub selection: Selection,
    /// `--view`. The job's manifest is then that view of `--manifest`, and is never made from the corpus.
    pub view: Option<ViewName>,
    pub waiver: Waiver,
    /// See [`IndexOptions::max_bad_rows`]. Like the waiver, it is no part of a job's identity.
    pub max_bad_rows: Option<u64>,
    /// `--staging`. Without it, indexing stages nothing.
    pub staging_root: Option<PathBuf>,
    /// The senders among which indexing and staging are divided.
    pub sharing: Option<Sharing>,
}

impl CorpusSpec {
    pub fn default_manifest_path(&self) -> PathBuf {
        default_manifest_path(&self.location, &self.selection)
    }

    /// With the flags that the job's manifest was made with, which are those that its nodes and its record go by.
    pub fn selecting_as(&self, manifest: &Manifest) -> Self {
        Self { selection: manifest.selection(), ..self.clone() }
    }

    /// Each source as a corpus, with its part of the manifest. Just this corpus, unless the manifest has those sources.
    pub fn by_source(&self, manifest: &Manifest) -> Vec<(Self, Manifest)> {
        let parts = manifest.whole().parts().iter();
        match &self.location {
            Location::Mixture(sources)
                if parts.clone().map(|it| &it.name).eq(sources.iter().map(NamedSource::name)) =>
            {
                let mut later = self.sharing.clone();
                let mut of = |source: &NamedSource, part: &Manifest| Self {
                    location: source.location.clone(),
                    selection: sources.selection_for(source, &self.selection),
                    view: None,
                    sharing: Sharing::next_for(&mut later, part),
                    ..self.clone()
                };
                sources
                    .iter()
                    .zip(parts)
                    .map(|(it, part)| (of(it, &part.manifest), part.manifest.clone()))
                    .collect()
            }
            _ => vec![(self.clone(), manifest.clone())],
        }
    }

    pub fn earlier_manifest_paths(&self) -> Vec<PathBuf> {
        earlier_manifest_paths(&self.location, &self.selection)
    }

    /// This corpus's folder under `--staging`, or in the user's cache.
    pub fn staging_path(&self) -> PathBuf {
        let root = self.staging_root.clone().unwrap_or_else(default_staging_root);
        staging_path(&root, &self.location, &self.selection)
    }

    /// This corpus, set to stage under `root` unless `--staging` was given.
    pub fn staged_by_default_in(&self, root: PathBuf) -> Self {
        Self { staging_root: self.staging_root.clone().or(Some(root)), ..self.clone() }
    }

    /// For a job, which refuses a corpus that has changed since it was indexed.
    pub fn index_options(&self) -> IndexOptions {
        let staging = self.staging_root.is_some().then(|| self.staging_path());
        let (selection, sharing) = (self.selection.clone(), self.sharing.clone());
        let typed_paths = self.typed_paths.clone();
        IndexOptions {
            selection,
            typed_paths,
            waiver: self.waiver,
            max_bad_rows: self.max_bad_rows,
            staging,
            sharing,
            ..IndexOptions::vetted_by(vetter)
        }
    }

    /// The inverse of [`SelectionFlags::of`], for a node that may run in another folder.
    pub fn selection_flags(&self) -> Result<SelectionFlags> {
        let Selection { format, exclude, validation, columns, window, train_on } = self.selection.clone();
        Ok(SelectionFlags {
            source: Vec::new(),
            view: self.view.clone(),
            format: vec![(None, format)],
            exclude: Vec::from_iter(exclude),
            validation: Vec::from_iter(validation),
            train_on: Vec::from_iter(train_on),
            allow_missing_shards: self.waiver.missing_shards,
            not_a_table: self.waiver.tables,
            trust_corpus: self.waiver.everything,
            max_bad_rows: self.max_bad_rows,
            columns: Vec::from_iter(columns),
            window: window.map(|it| it.tokens),
            token_bytes: window.and_then(|it| it.token_bytes),
            staging: self.staging_text()?.map(PathBuf::from),
        })
    }

    fn staging_text(&self) -> Result<Option<String>> {
        self.staging_root.as_ref().map(|root| path_text(&std::path::absolute(root)?)).transpose()
    }

    /// The form in which a job's record keeps the corpus of an addition.
    pub fn to_args(&self) -> Result<Vec<String>> {
        let mut args =
            [vec!["--corpus".into(), self.location.to_string()], self.selection.to_args()].concat();
        args.extend(self.waiver.missing_shards.then(|| "--allow-missing-shards".into()));
        args.extend(self.waiver.tables.then(|| "--not-a-table".into()));
        args.extend(self.waiver.everything.then(|| "--trust-corpus".into()));
        args.extend(self.max_bad_rows.map(|most| format!("--max-bad-rows={most}")));
        args.extend(self.staging_text()?.into_iter().flat_map(|root| ["--staging".into(), root]));
        Ok(args)
    }

    /// The inverse of [`to_args`](Self::to_args). An addition's verdicts are passed over.
    pub fn from_args(args: &[String]) -> Result<Self> {
        let parser = CorpusFlags::augment_args(clap::Command::new("").no_binary_name(true));
        CorpusFlags::from_arg_matches(&parser.try_get_matches_from(Verdicts::take_from(args).1)?)?.spec(0)
    }

    /// What the job record and `status` say of the corpus.
    pub fn to_record(&self, manifest: &Path) -> CorpusPaths {
        CorpusPaths {
            location: self.location.to_string(),
            manifest: manifest.display().to_string(),
            selection: self.selection.to_string(),
            view: self.view.as_ref().map(ToString::to_string).unwrap_or_default(),
            ..CorpusPaths::default()
        }
    }

    /// Refuses to resume a job under other settings. The digests would differ too, but only after indexing.
    pub fn check_against(&self, recorded: &CorpusPaths) -> Result<()> {
        ensure!(
            recorded.selection == self.selection.to_string(),
            "the job record belongs to a job with `{}`, not `{}`; give the same settings, or a new --dir",
            recorded.selection,
            self.selection
        );
        Ok(())
    }
}

/// The size of the validation split, if there is one.
pub fn describe_validation(sizes: &SizeProfile) -> Option<String> {
    let samples = sizes.validation_ids().count();
    (samples > 0).then(|| {
        format!(
            "{samples} more samples ({}) are held out for validation",
            show_bytes(sizes.validation_bytes())
        )
    })
}
