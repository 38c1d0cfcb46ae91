//! The corpus of a job as the command line names it: where it is, and which samples it holds.

use std::path::{Path, PathBuf};

use anyhow::{Result, ensure};
use reshuffle_corpus::{Format, IndexOptions, Location, Selection, default_manifest_path};
use reshuffle_wire::status::CorpusPaths;

/// These go wherever `--corpus` goes.
#[derive(clap::Args, Clone, Debug)]
pub struct SelectionFlags {
    /// What a sample is: auto, files (each file, whatever it holds) or tar (WebDataset shards only)
    #[arg(long, default_value = "auto")]
    format: Format,
    /// Leave out files and folders that match; may be repeated
    #[arg(long, value_name = "GLOB")]
    exclude: Vec<String>,
}

impl SelectionFlags {
    pub fn of(&self, location: &Location) -> CorpusSpec {
        let selection = Selection { format: self.format, exclude: self.exclude.iter().cloned().collect() };
        CorpusSpec { location: location.absolute(), selection }
    }
}

pub struct CorpusSpec {
    pub location: Location,
    pub selection: Selection,
}

impl CorpusSpec {
    pub fn default_manifest_path(&self) -> PathBuf {
        default_manifest_path(&self.location, &self.selection)
    }

    /// For a job, which refuses a corpus that has changed since it was indexed.
    pub fn index_options(&self) -> IndexOptions {
        IndexOptions { refresh: false, selection: self.selection.clone() }
    }

    /// The same flags again, for a node's command line.
    pub fn to_args(&self) -> Vec<String> {
        [vec!["--corpus".into(), self.location.to_string()], self.selection.to_args()].concat()
    }

    /// What the job record and `status` say of the corpus.
    pub fn to_record(&self, manifest: &Path) -> CorpusPaths {
        CorpusPaths {
            location: self.location.to_string(),
            manifest: manifest.display().to_string(),
            selection: self.selection.to_string(),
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
