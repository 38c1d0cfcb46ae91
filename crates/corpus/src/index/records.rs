//! Holds the files of a corpus to the records in which their format says which of them count.

use rustc_hash::{FxHashMap, FxHashSet};
use serde::{Deserialize, de::DeserializeOwned};

use crate::{
    CorpusError,
    file_kind::{FileKind, Sidecar, folder_of, marks, split_compression},
    filter::Filter,
    formats::{Input, ListedFile, MdsIndex},
    key::printable,
    progress::ProgressMeter,
    source::{File, Source},
};

/// What `index.json` says of each MDS shard, by its path.
pub type Listed = FxHashMap<Vec<u8>, ListedFile>;

pub struct Records<'a> {
    pub source: &'a dyn Source,
    pub found: &'a [File],
    pub exclude: &'a Filter,
    pub meter: &'a ProgressMeter<'a>,
}

/// `state.json` and `dataset_dict.json`, as `save_to_disk` writes them. Other programs use those names too.
#[derive(Deserialize)]
pub struct Saved {
    #[serde(rename = "_data_files")]
    pub data_files: Option<Vec<SavedFile>>,
    splits: Option<Vec<String>>,
}

#[derive(Deserialize)]
pub struct SavedFile {
    pub filename: String,
}

// In all of these, `files` is sorted by path.
impl Records<'_> {
    pub fn refuse_tables(&self, files: &[File]) -> Result<(), CorpusError> {
        let mut records = self.found.iter().filter_map(|file| Sidecar::of(&file.path));
        match records.find(|(record, folder)| record.is_log() && !under(files, folder).is_empty()) {
            Some((log, folder)) => Err(is_a_table(log, self.source.name(folder))),
            None => Ok(()),
        }
    }

    /// Keeps the Arrow files that `load_from_disk` would read, and returns those that an earlier save left.
    pub fn keep_saved_arrow(&self, files: &mut Vec<File>) -> Result<Vec<File>, CorpusError> {
        let mut stale = FxHashSet::default();
        let (mut old_splits, mut listed) = (Vec::new(), FxHashSet::default());
        let states = self.of_kind(Sidecar::DatasetState, files);
        for (dict, folder) in self.of_kind(Sidecar::DatasetDict, files) {
            let Some(splits) = self.read::<Saved>(dict)?.splits else { continue };
            let splits = Vec::from_iter(splits.iter().map(|split| [folder, split.as_bytes(), b"/"].concat()));
            for split in splits.iter().filter(|split| under(files, split).is_empty()) {
                // A split with no rows has a state and no files, and one that is excluded may have neither.
                let has_state = self.found.iter().any(|record| folder_of(&record.path) == *split);
                if !has_state && !self.exclude.matches(&[split, &b"state.json"[..]].concat()) {
                    return Err(self.missing(&split[..split.len() - 1], dict));
                }
            }
            let is_split = |inner: &&[u8]| inner.strip_suffix(b"/").is_some_and(|it| folder_of(it) == folder);
            let saved = states.iter().map(|&(_, inner)| inner).filter(is_split);
            old_splits.extend(saved.filter(|inner| !splits.iter().any(|split| split == inner)));
        }
        let mut saved_folders = Vec::new();
        for &(state, folder) in &states {
            let beside = under(files, folder).iter().filter(|file| folder_of(&file.path) == folder);
            if old_splits.contains(&folder) {
                stale.extend(beside.map(|file| file.path.clone()));
                continue;
            }
            let Some(saved) = self.read::<Saved>(state)?.data_files else { continue };
            for path in saved.iter().map(|file| [folder, file.filename.as_bytes()].concat()) {
                if !has(files, &path) && !self.exclude.excuses(&path) {
                    return Err(self.missing(&path, state));
                }
                listed.insert(path);
            }
            stale.extend(beside.filter(|file| !listed.contains(&file.path)).map(|file| file.path.clone()));
            saved_folders.push(folder);
        }
        let mut deeper = saved_folders
            .iter()
            .flat_map(|folder| under(files, folder).iter().filter(|file| folder_of(&file.path) != *folder));
        if let Some(inner) = deeper.find(|file| !stale.contains(&file.path)) {
            let problem = "lies inside a saved dataset, whose state.json does not list it";
            let remedy = "leave it out with --exclude, or name its own folder as the corpus";
            return Err(CorpusError::unusable(self.source.name(&inner.path), problem, remedy));
        }
        Ok(files.extract_if(.., |file| stale.contains(&file.path)).collect())
    }

    /// Holds the shards to their `index.json`, if there is one. Streaming unpacks a compressed shard beside itself,
    /// and only one of the two may count.
    pub fn keep_listed_mds(&self, files: &mut Vec<File>) -> Result<Listed, CorpusError> {
        let (mut listed, mut repeats) = (Listed::default(), FxHashSet::default());
        let indexes = self.of_kind(Sidecar::Index, files);
        let folders: FxHashSet<_> = indexes.iter().map(|&(_, folder)| folder).collect();
        // Streaming reads only the index of the folder that it is given.
        let is_inner = |folder: &[u8]| (0..folder.len()).any(|end| folders.contains(&folder[..end]));
        for &(index, folder) in indexes.iter().filter(|(_, folder)| !is_inner(folder)) {
            for shard in self.read::<MdsIndex>(index)?.shards {
                let forms =
                    Vec::from_iter(shard.files().map(|it| ([folder, it.basename.as_bytes()].concat(), it)));
                let mut present = forms.iter().map(|(path, _)| path).filter(|path| has(files, path));
                let is_left_out = |(path, _): &(Vec<u8>, _)| self.exclude.excuses(path);
                if present.next().is_none() && !forms.iter().any(is_left_out) {
                    return Err(self.missing(&forms[0].0, index));
                }
                repeats.extend(present.cloned());
                listed.extend(forms);
            }
        }
        let has_index = !indexes.is_empty();
        if let Some(stray) = files.iter().find(|file| has_index && !listed.contains_key(&file.path)) {
            let problem = "is not in the dataset's index.json, so Streaming would not read it";
            return Err(CorpusError::unusable(
                self.source.name(&stray.path),
                problem,
                "leave it out with --exclude",
            ));
        }
        if !has_index {
            let packed =
                files.iter().map(|file| split_compression(&file.path)).filter(|(_, how)| how.is_some());
            repeats.extend(packed.map(|(unpacked, _)| unpacked.to_vec()));
        }
        files.retain(|file| !repeats.contains(&file.path));
        Ok(listed)
    }

    /// Each with the folder that it speaks for. One that is excluded with all its data has no say.
    fn of_kind(&self, kind: Sidecar, files: &[File]) -> Vec<(&File, &[u8])> {
        let heeded = self.found.iter().filter_map(|file| {
            let (_, folder) = Sidecar::of(&file.path).filter(|(record, _)| *record == kind)?;
            let is_left_out = self.exclude.matches(&file.path) || marks(folder, true).next().is_some();
            (!is_left_out || !under(files, folder).is_empty()).then_some((file, folder))
        });
        heeded.collect()
    }

    fn read<T: DeserializeOwned>(&self, file: &File) -> Result<T, CorpusError> {
        let input = Input::new(self.source, file, self.meter);
        let name = || self.source.name(&file.path);
        let json = input.read(0..input.size()).map_err(|error| error.about(name(), FileKind::Whole))?;
        serde_json::from_slice(&json).map_err(|cause| {
            let problem = format!(
                "is damaged, or is not the list of a dataset's files: {}",
                printable(cause.to_string().as_bytes())
            );
            CorpusError::unusable(name(), problem, "replace it with a whole copy, or give --exclude its name")
        })
    }

    fn missing(&self, path: &[u8], record: &File) -> CorpusError {
        let problem = format!("is missing, though {} lists it", self.source.name(&record.path));
        let remedy = match marks(path, true).next() {
            Some(_) => "if it is there, give --train-on its name, which marks it as no data",
            None => "put it back, or leave it out with --exclude",
        };
        CorpusError::unusable(self.source.name(path), problem, remedy)
    }
}

/// A table keeps the files of deleted and rewritten rows, and only its log says which those are.
pub fn is_a_table(log: Sidecar, name: String) -> CorpusError {
    macro_rules! remedy {
        ($log:literal) => {
            concat!(
                "write its rows to plain Parquet files or, if every row in its files counts, give --exclude ",
                $log
            )
        };
    }
    let (kind, remedy) = match log {
        Sidecar::DeltaLog => ("a Delta", remedy!("_delta_log")),
        Sidecar::HudiLog => ("a Hudi", remedy!(".hoodie")),
        _ => (
            "an Iceberg",
            remedy!("'*.metadata.json', and --exclude metadata if the corpus holds that folder"),
        ),
    };
    CorpusError::unusable(
        name,
        format!("is {kind} table, whose files may hold deleted rows and repeat others"),
        remedy,
    )
}

fn has(files: &[File], path: &[u8]) -> bool {
    files.binary_search_by(|file| file.path[..].cmp(path)).is_ok()
}

pub fn under<'a>(files: &'a [File], folder: &[u8]) -> &'a [File] {
    let rest = &files[files.partition_point(|file| &file.path[..] < folder)..];
    &rest[..rest.partition_point(|file| file.path.starts_with(folder))]
}
