//! Reads the lists of files that Energon, wids, timm, open_clip, LitData, Dask and Spark keep beside their shards.

use std::collections::{BTreeMap, BTreeSet};

use percent_encoding::percent_decode_str;
use reshuffle_corpus::vet::{Excluded, FileKind, is_held_out, names_training, parquet_summary};
use rustc_hash::{FxHashMap, FxHashSet};
use serde::Deserialize;
use serde_json::Value;

use super::yaml;

/// The most names that the braces of one list may stand for.
const MAX_NAMES: usize = 10_000_000;

/// What a list says of a file.
#[derive(Clone, PartialEq)]
pub enum Role {
    Training,
    /// The file is of the split with this name.
    HeldOut(String),
    /// The list's own reader would not give all of it. The text says why, and the list's name follows it.
    LeftOut(String),
    /// The list excludes all of it by name, so it is left out.
    Excluded,
}

impl Role {
    /// Beside a split that is named for training, any other is held out, whatever its name.
    pub fn in_split<'a>(name: &str, mut all_splits: impl Iterator<Item = &'a str>) -> Self {
        let is_training = |name: &str| names_training(name.as_bytes());
        let is_held_out = is_held_out(name.as_bytes()) || !is_training(name) && all_splits.any(is_training);
        if is_held_out { Self::HeldOut(name.into()) } else { Self::Training }
    }
}

type Roles = dyn Fn(&str) -> Option<Role> + Send;
type ConfigNames = dyn Fn(&str) -> Option<(String, bool)> + Send;

/// Paths are relative to the folder that the list speaks for.
pub struct FileList {
    /// `None` for a file that it does not list.
    pub role: Box<Roles>,
    /// For a card: a file's configuration, and whether that is another than the default.
    pub config: Box<ConfigNames>,
    /// The files of its splits that it names in full.
    pub required: Vec<(String, Role)>,
    /// How many samples it says that tar shards have. Other shards count their own.
    pub counts: Vec<(String, u64)>,
    /// What its own reader passes over.
    pub exclusions: BTreeMap<String, Excluded>,
}

/// A file's name, and its contents.
pub type Document = (String, Vec<u8>);

impl FileList {
    pub fn of_roles(role: impl Fn(&str) -> Option<Role> + Send + 'static) -> Self {
        Self {
            role: Box::new(role),
            config: Box::new(|_| None),
            required: Vec::new(),
            counts: Vec::new(),
            exclusions: BTreeMap::new(),
        }
    }

    /// If a name repeats, its last role counts.
    fn of_names(names: impl IntoIterator<Item = (String, Role)>) -> Self {
        let names = names.into_iter().map(|(name, role)| (name.trim_start_matches("./").to_owned(), role));
        let roles: FxHashMap<_, _> = names.collect();
        let in_splits = roles.iter().filter(|(_, role)| matches!(role, Role::Training | Role::HeldOut(_)));
        let required = in_splits.map(|(name, role)| (name.clone(), role.clone())).collect();
        Self { required, ..Self::of_roles(move |path| roles.get(path).cloned()) }
    }

    fn of_training(names: impl IntoIterator<Item = String>) -> Self {
        Self::of_names(names.into_iter().map(|name| (name, Role::Training)))
    }

    /// `.nv-meta/split.yaml`, or the same as JSON. It can exclude shards, and single samples as `shard/key`.
    pub fn of_energon(text: &[u8]) -> Option<Self> {
        #[derive(Deserialize)]
        struct Splits {
            split_parts: BTreeMap<String, Option<Vec<String>>>,
            exclude: Option<Vec<String>>,
        }
        let Splits { split_parts, exclude } = yaml::read(text)?;
        let (has_training, mut room, mut names) = (split_parts.contains_key("train"), MAX_NAMES, Vec::new());
        for (split, patterns) in &split_parts {
            let role = if has_training && split != "train" {
                Role::HeldOut(split.clone())
            } else {
                Role::in_split(split, split_parts.keys().map(String::as_str))
            };
            names.extend(
                expand(patterns.clone().unwrap_or_default(), &mut room)?
                    .into_iter()
                    .map(|it| (it, role.clone())),
            );
        }
        names.sort_by_key(|(_, role)| *role == Role::Training);
        let shards: FxHashSet<_> = names.iter().map(|(name, _)| name.clone()).collect();
        let mut exclusions = BTreeMap::new();
        for name in expand(exclude.unwrap_or_default(), &mut room)? {
            let mut cuts = name.match_indices('/').map(|(slash, _)| (&name[..slash], &name[slash + 1..]));
            match cuts.find(|(shard, _)| shards.contains(*shard)) {
                Some((shard, key)) if FileKind::by_name(shard.as_bytes()).is_shard() => {
                    let shard = exclusions.entry(shard.into()).or_insert(Excluded::Stems(BTreeSet::new()));
                    if let Excluded::Stems(stems) = shard {
                        stems.insert(key.trim_start_matches("./").into());
                    }
                }
                // A row has no name of its own, and Energon need not count rows as they are counted here.
                Some((shard, key)) => {
                    let reason = format!("has the sample {key:?}, which is excluded by");
                    names.push((shard.into(), Role::LeftOut(reason)));
                }
                None => {
                    names.push((name.clone(), Role::Excluded));
                    exclusions.insert(name, Excluded::All);
                }
            }
        }
        let exclusions = exclusions.into_iter().map(|(name, it)| (name.trim_start_matches("./").into(), it));
        Some(Self { exclusions: exclusions.collect(), ..Self::of_names(names) })
    }

    /// `dataset_dict.json`, as `save_to_disk` writes it. Each split is a folder, and other files are not its concern.
    pub fn of_dataset_dict(json: &[u8]) -> Option<Self> {
        #[derive(Deserialize)]
        struct Dict {
            splits: Vec<String>,
        }
        let Dict { splits } = serde_json::from_slice(json).ok()?;
        Some(Self::of_roles(move |path| {
            let split = path.split_once('/').map(|it| it.0).filter(|it| splits.iter().any(|own| own == it));
            Some(split.map_or(Role::Training, |it| Role::in_split(it, splits.iter().map(String::as_str))))
        }))
    }

    /// `.nv-meta/.info.json`, or the same as YAML. It gives no shard a role.
    pub fn of_energon_counts(text: &[u8]) -> Option<Self> {
        #[derive(Deserialize)]
        struct Info {
            shard_counts: BTreeMap<String, u64>,
        }
        let Info { shard_counts } = serde_json::from_slice(text).ok().or_else(|| yaml::read(text))?;
        Some(Self { counts: Vec::from_iter(shard_counts), ..Self::of_roles(|_| None) })
    }

    /// The JSON indexes of wids, timm, LitData and open_clip, which are told apart by their shape.
    pub fn of_shard_index(json: &[u8]) -> Option<Self> {
        #[derive(Deserialize)]
        #[serde(untagged)]
        enum Index {
            Shards {
                #[serde(alias = "chunks")]
                shardlist: Vec<Shard>,
            },
            Splits {
                splits: BTreeMap<String, Split>,
            },
            Sizes(BTreeMap<String, Value>),
        }
        #[derive(Deserialize)]
        struct Shard {
            #[serde(alias = "filename")]
            url: String,
            #[serde(default)]
            nsamples: Value,
        }
        #[derive(Deserialize)]
        struct Split {
            #[serde(default)]
            filenames: Vec<String>,
            #[serde(default)]
            shard_lengths: Value,
        }
        // A full path or URL says where the shard was when it was indexed.
        let beside = |url: String| match url.rsplit_once('/') {
            Some((_, name)) if url.starts_with('/') || url.contains("://") => name.into(),
            _ => url,
        };
        let (mut names, mut counts) = (Vec::new(), Vec::new());
        let mut add = |name: String, role, count: &Value| {
            // pandas writes 3.0 in a column with gaps, and a shell script "3".
            let count = count
                .as_f64()
                .or_else(|| count.as_str()?.trim().parse().ok())
                .filter(|it| *it >= 0.0 && it.fract() == 0.0);
            counts.extend(count.map(|count| (name.trim_start_matches("./").into(), count as u64)));
            names.push((name, role));
        };
        match serde_json::from_slice(json).ok()? {
            Index::Shards { shardlist } => {
                for Shard { url, nsamples } in shardlist {
                    add(beside(url), Role::Training, &nsamples);
                }
            }
            Index::Sizes(sizes) => {
                for (name, count) in sizes.into_iter().filter(|(name, _)| name.ends_with(".tar")) {
                    add(name, Role::Training, &count);
                }
            }
            Index::Splits { splits } => {
                for (split, Split { filenames, shard_lengths }) in &splits {
                    let role = Role::in_split(split, splits.keys().map(String::as_str));
                    for (index, name) in filenames.iter().enumerate() {
                        add(name.clone(), role.clone(), &shard_lengths[index]);
                    }
                }
            }
        }
        Some(Self { counts, ..Self::of_names(names) })
    }

    /// `validation_list.txt` or `testing_list.txt`, with a path a line. All other files are for training.
    pub fn of_held_out((name, text): &Document) -> Self {
        let split = Role::HeldOut(name.trim_end_matches("_list.txt").into());
        let paths: FxHashSet<_> = String::from_utf8_lossy(text)
            .split(['\n', '\r'])
            .map(|it| it.trim().trim_start_matches("./").to_owned())
            .collect();
        let role = move |path: &str| Some(if paths.contains(path) { split.clone() } else { Role::Training });
        Self::of_roles(role)
    }

    /// `_metadata`: a Parquet footer with the row groups of all files.
    pub fn of_parquet_summary(bytes: &[u8]) -> Option<Self> {
        parquet_summary(bytes).map(Self::of_training)
    }

    /// `_spark_metadata`: the files that a streaming query has committed, one JSON object a line.
    pub fn of_spark_log(batches: &[Document]) -> Option<Self> {
        #[derive(Deserialize)]
        struct Entry {
            path: String,
        }
        let lines =
            batches.iter().flat_map(|(_, text)| text.trim_ascii().split(|&byte| byte == b'\n').skip(1));
        let paths = lines.map(|line| {
            // The path is a full URL. Its partitions and its name are what lies inside the table.
            let url = serde_json::from_slice::<Entry>(line).ok()?.path;
            let path = percent_decode_str(&url).decode_utf8_lossy();
            let parts = Vec::from_iter(path.split('/'));
            let partitions = parts.iter().rev().skip(1).take_while(|folder| folder.contains('=')).count();
            Some(parts[parts.len() - 1 - partitions..].join("/"))
        });
        paths.collect::<Option<Vec<_>>>().map(Self::of_training)
    }

    /// Databricks writes `_started_ID` before the files `part-0-tid-ID-...`, and `_committed_ID` after them.
    pub fn of_commit_marks(marks: &[Document]) -> Option<Self> {
        #[derive(Deserialize)]
        struct Commit {
            removed: Vec<String>,
        }
        let id = |mark: &str, kind| mark.strip_prefix(kind).map(String::from);
        let mut unfinished: FxHashSet<_> =
            marks.iter().filter_map(|(name, _)| id(name, "_started_")).collect();
        let mut removed = FxHashSet::default();
        for (id, json) in marks.iter().filter_map(|(name, json)| Some((id(name, "_committed_")?, json))) {
            unfinished.remove(&id);
            removed.extend(serde_json::from_slice::<Commit>(json).ok()?.removed);
        }
        let role = move |path: &str| {
            let id = path.split_once("-tid-").and_then(|(_, rest)| rest.split('-').next());
            Some(match id {
                _ if removed.contains(path) => {
                    Role::LeftOut("was replaced, by the commit marks such as".into())
                }
                Some(id) if unfinished.contains(id) => {
                    Role::LeftOut("was never committed, by the marks such as".into())
                }
                _ => Role::Training,
            })
        };
        Some(Self::of_roles(role))
    }
}

/// Writes out `{000..127}` and `{a,b}`, as a shell does. `None` if that makes more names than there is `room` for.
fn expand(mut patterns: Vec<String>, room: &mut usize) -> Option<Vec<String>> {
    let mut names = Vec::new();
    while let Some(pattern) = patterns.pop() {
        let braces =
            pattern.split_once('}').and_then(|(start, after)| Some((start.rsplit_once('{')?, after)));
        let Some(((before, inside), after)) = braces else {
            names.push(pattern);
            continue;
        };
        let range = inside
            .split_once("..")
            .and_then(|(first, last)| Some((first.parse::<u64>().ok()?..=last.parse().ok()?, first.len())));
        let choices: Box<dyn Iterator<Item = String>> = match range {
            Some((numbers, digits)) => Box::new(numbers.map(move |number| format!("{number:0digits$}"))),
            None => Box::new(inside.split(',').map(String::from)),
        };
        for choice in choices {
            *room = room.checked_sub(1)?;
            patterns.push(format!("{before}{choice}{after}"));
        }
    }
    Some(names)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn braces_are_written_out_within_a_limit() {
        let mut names = expand(vec!["{a,b}/{09..10}.tar".into(), "c.tar".into()], &mut 99).unwrap();
        names.sort();
        assert_eq!(names, ["a/09.tar", "a/10.tar", "b/09.tar", "b/10.tar", "c.tar"]);
        assert_eq!(expand(vec!["{0..99999999999}".into()], &mut 99), None);
    }
}
