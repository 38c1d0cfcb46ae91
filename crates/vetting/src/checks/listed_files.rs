//! Compares a corpus's shards with its own lists of files and splits.

use std::{collections::BTreeMap, mem};

use reshuffle_corpus::{
    CorpusError, Location,
    vet::{
        Doubt, DoubtKind, Excluded, Exclusions, File, FileKind, Input, Sidecar, Source, file_name, folder_of,
        is_countable, names, on_threads, under,
    },
};
use rustc_hash::FxHashSet;

use super::{
    Vetting,
    counts::Counts,
    dataset_card,
    file_list::{Document, FileList, Role},
    if_readable, numbering,
    other_configs::{Config, Configs},
    outer_lists::OuterList,
};

const BYTE_ORDER_MARK: &[u8] = "\u{feff}".as_bytes();

/// One list, applied to the shards under its folder.
#[derive(Default)]
pub struct Applied<'a> {
    /// The full name of the first of the files that hold the list.
    record: String,
    folder: &'a [u8],
    /// Whether it is a list, or may be one, and what it says is not known.
    is_damaged: bool,
    /// Whether it is a card whose training files are all tables or archives, which its own reader divides.
    names_tables: bool,
    shards: Vec<(&'a File, Option<Role>)>,
    configs: Vec<(&'a File, Config)>,
    required: Vec<(String, Role)>,
    counts: Vec<(String, u64)>,
    exclusions: Exclusions,
}

/// Reads the lists that have a say, sorted by path.
pub fn read<'a>(corpus: &'a Vetting) -> Result<Vec<Applied<'a>>, CorpusError> {
    let mut lists = BTreeMap::<_, Vec<_>>::new();
    for file in corpus.records {
        let Some((record, folder)) = Sidecar::of(&file.path) else { continue };
        let alone = match record {
            Sidecar::SparkLog | Sidecar::CommitMark => None,
            Sidecar::EnergonSplits
            | Sidecar::EnergonCounts
            | Sidecar::DatasetCard
            | Sidecar::DatasetDict
            | Sidecar::HeldOutList
            | Sidecar::Index
            | Sidecar::ShardIndex
            | Sidecar::ParquetSummary => Some(&file.path),
            _ => continue,
        };
        lists.entry((folder, record, alone)).or_default().push(file);
    }
    let read = |((folder, record, _), files)| apply(corpus, corpus.source, record, folder, b"", files);
    let applied = on_threads(corpus.source.useful_concurrency(), Vec::from_iter(lists), read)?;
    let mut applied = Vec::from_iter(applied.into_iter().flatten());
    for list in &corpus.outer_lists.heeded {
        applied.extend(apply_outer(corpus, list)?);
    }
    applied.sort_by(|a, b| a.record.cmp(&b.record));
    Ok(applied)
}

/// The user has chosen a part of what such a list covers, so only what it holds out, excludes or repeats counts.
fn apply_outer<'a>(corpus: &'a Vetting, list: &OuterList) -> Result<Option<Applied<'a>>, CorpusError> {
    let applied = apply(corpus, &*list.source, list.kind, b"", &list.way_down, vec![&list.file])?;
    Ok(applied.map(|Applied { record, is_damaged, mut shards, configs, mut exclusions, .. }| {
        shards.retain(|(_, role)| role.as_ref().is_some_and(|role| *role != Role::Training));
        if list.is_above_link {
            let reason = Role::LeftOut("is reached by a link, and has samples that are excluded by".into());
            let affected = mem::take(&mut exclusions).into_keys().filter_map(|path| corpus.file(&path));
            shards.extend(affected.map(|file| (file, Some(reason.clone()))));
        }
        Applied { record, is_damaged, shards, configs, exclusions, ..Applied::default() }
    }))
}

/// The list speaks for `folder` in the corpus, or for a folder from which `way_down` leads to the corpus.
fn apply<'a>(
    corpus: &'a Vetting,
    source: &dyn Source,
    kind: Sidecar,
    folder: &'a [u8],
    way_down: &[u8],
    files: Vec<&File>,
) -> Result<Option<Applied<'a>>, CorpusError> {
    let is_covered = |file: &&File| match corpus.kind(&file.path) {
        // Deeper in a tree of plain files, a README is one more sample.
        FileKind::Whole => {
            kind == Sidecar::HeldOutList || (kind == Sidecar::DatasetCard && folder.is_empty())
        }
        // Its own `index.json` has already decided which shards count.
        FileKind::Mds => false,
        _ => true,
    };
    let (record, covered) =
        (source.name(&files[0].path), under(corpus.files, folder).iter().filter(is_covered));
    if covered.clone().next().is_none() {
        return Ok(None);
    }
    let documents = fetch(corpus, source, kind, files)?;
    let Some(FileList { role, config, required, counts, mut exclusions }) =
        documents.as_ref().and_then(|it| parse(kind, it))
    else {
        let is_damaged = match documents {
            Some(documents) => documents.iter().any(|(_, text)| is_meant_as_a_list(kind, text, source)),
            // A README above the corpus may be no card. If it was denied, that is a doubt of its own.
            None => {
                (kind != Sidecar::DatasetCard || way_down.is_empty()) && !has_a_page_for_any_path(source)?
            }
        };
        return Ok(Some(Applied { record, folder, is_damaged, ..Applied::default() }));
    };
    let listed_name =
        |file: &File| String::from_utf8_lossy(&[way_down, &file.path[folder.len()..]].concat()).into_owned();
    let excluded =
        covered.clone().filter_map(|file| Some((file.path.clone(), exclusions.remove(&listed_name(file))?)));
    let exclusions = excluded.collect();
    let roles = covered.map(|file| (file, role(&listed_name(file))));
    // With none of its training files, it is the list of an earlier layout, or the user has chosen another part.
    if !roles.clone().any(|(_, role)| role.is_some_and(|role| !matches!(role, Role::HeldOut(_)))) {
        return Ok(Some(Applied { record, folder, counts, exclusions, ..Applied::default() }));
    }
    // No list claims to have all plain files, but one may hold some out.
    let is_judged = |(file, role): &(&File, Option<Role>)| {
        corpus.kind(&file.path) != FileKind::Whole || matches!(role, Some(Role::HeldOut(_)))
    };
    let mut training =
        roles.clone().filter(|(file, role)| *role == Some(Role::Training) && file.path != b"README.md");
    let configs = roles.clone().filter(|(file, _)| corpus.kind(&file.path) != FileKind::Whole).filter_map(
        |(file, _)| {
            let ((name, is_other), card) = (config(&listed_name(file))?, record.clone());
            Some((
                file,
                Config { name, is_other, card, is_for_validation: corpus.validation.matches(&file.path) },
            ))
        },
    );
    Ok(Some(Applied {
        configs: configs.filter(|(file, _)| !corpus.is_waived(&file.path)).collect(),
        record,
        folder,
        is_damaged: false,
        names_tables: kind == Sidecar::DatasetCard && training.all(|(file, _)| is_countable(&file.path)),
        shards: roles.filter(is_judged).collect(),
        required,
        counts,
        exclusions,
    }))
}

fn fetch(
    corpus: &Vetting,
    source: &dyn Source,
    kind: Sidecar,
    mut files: Vec<&File>,
) -> Result<Option<Vec<Document>>, CorpusError> {
    let name = |file: &File| String::from_utf8_lossy(file_name(&file.path)).into_owned();
    if kind == Sidecar::SparkLog {
        // A compacted batch repeats all before it.
        files.sort_by_cached_key(|file| name(file).trim_end_matches(".compact").parse::<u64>().ok());
        files.drain(..files.iter().rposition(|file| file.path.ends_with(b".compact")).unwrap_or(0));
    }
    let read = |file: &File| {
        let text =
            if_readable(corpus.source, Input::new(source, file, corpus.meter).read(0..file.stamp.bytes))?;
        Ok(text.map(|text| (name(file), text.strip_prefix(BYTE_ORDER_MARK).map(Vec::from).unwrap_or(text))))
    };
    files.into_iter().map(read).collect()
}

fn parse(kind: Sidecar, documents: &[Document]) -> Option<FileList> {
    let (_, first) = documents.first()?;
    match kind {
        Sidecar::EnergonSplits => FileList::of_energon(first),
        Sidecar::EnergonCounts => FileList::of_energon_counts(first),
        Sidecar::DatasetCard => dataset_card::read(first),
        Sidecar::DatasetDict => FileList::of_dataset_dict(first),
        Sidecar::HeldOutList => documents.first().map(FileList::of_held_out),
        Sidecar::ParquetSummary => FileList::of_parquet_summary(first),
        Sidecar::SparkLog => FileList::of_spark_log(documents),
        Sidecar::CommitMark => FileList::of_commit_marks(documents),
        _ => FileList::of_shard_index(first),
    }
}

/// Such a page is made on the fly, and cannot be read by ranges as a real list can.
pub fn has_a_page_for_any_path(source: &dyn Source) -> Result<bool, CorpusError> {
    Ok(is_web(source) && source.companion(b".nv-meta/no-such-list.json")?.is_some())
}

fn is_web(source: &dyn Source) -> bool {
    matches!(source.location(), Location::Objects(url) if url.is_on_the_web())
}

/// For a text that cannot be parsed. Unrelated files have some of the lists' names too, and some web servers answer any
/// path with a page of their own.
fn is_meant_as_a_list(kind: Sidecar, text: &[u8], source: &dyn Source) -> bool {
    let text = String::from_utf8_lossy(text);
    let has_any = |words: &[&str]| words.iter().any(|word| text.contains(word));
    let is_json_with = |words| {
        !text.trim_start().starts_with(['<', '['])
            && text.lines().any(|it| it.trim_start().starts_with('{'))
            && has_any(words)
    };
    match kind {
        Sidecar::EnergonSplits | Sidecar::EnergonCounts => {
            !is_web(source) || has_any(&["split_parts", "exclude:", "shard_counts"])
        }
        Sidecar::DatasetCard => dataset_card::names_files(&text),
        Sidecar::DatasetDict => is_json_with(&["\"splits\""]),
        Sidecar::ParquetSummary => text.starts_with("PAR1"),
        Sidecar::Index => is_json_with(&["\"shardlist\"", "\"chunks\""]),
        Sidecar::ShardIndex => is_json_with(&["\"shardlist\"", "\"splits\"", ".tar\""]),
        _ => true,
    }
}

pub fn card_names_tables(lists: &[Applied]) -> bool {
    lists.iter().any(|list| list.names_tables)
}

/// Finds shards that would be trained on, though a list holds them out, or no list has them.
pub fn find_unwanted(corpus: &Vetting, lists: &[Applied]) -> Option<Doubt> {
    let all = lists.iter().flat_map(|list| &list.shards);
    let listed: FxHashSet<_> = all.filter(|(_, role)| role.is_some()).map(|(file, _)| &file.path).collect();
    lists.iter().find_map(|list| {
        let record = list.record.clone();
        if list.is_damaged {
            let problem = "cannot be read as a list of files, so it is not known which of them it holds out";
            return Some(Doubt::new(DoubtKind::Damaged, record, problem));
        }
        let is_for_validation = |file: &File| corpus.validation.matches(&file.path);
        // A list of training shards need not have the validation split too.
        let with_validation =
            list.shards.iter().filter(|(file, role)| role.is_some() && is_for_validation(file));
        let validation_folders = FxHashSet::from_iter(with_validation.map(|(file, _)| folder_of(&file.path)));
        let is_of_validation = list.shards.iter().all(|(file, _)| is_for_validation(file));
        let unwanted = list.shards.iter().filter(|(file, role)| match role {
            _ if corpus.is_waived(&file.path) || corpus.accepted.contains(&file.path) => false,
            Some(Role::Training | Role::Excluded) => false,
            Some(Role::HeldOut(_)) => !is_for_validation(file),
            Some(Role::LeftOut(_)) => true,
            None if listed.contains(&file.path) => false,
            None => {
                !is_for_validation(file)
                    || is_of_validation
                    || validation_folders.contains(folder_of(&file.path))
            }
        });
        let (_, role) = unwanted.clone().next()?;
        let shards = names(unwanted.filter(|(_, other)| other == role).map(|&(file, _)| file))?;
        let (kind, problem) = match role {
            Some(Role::HeldOut(split)) => {
                (DoubtKind::HeldOut, format!("is held out, as {split:?}, by {record}"))
            }
            Some(Role::LeftOut(reason)) => (DoubtKind::NotData, format!("{reason} {record}")),
            _ => (DoubtKind::NotData, format!("is not among the files that {record} lists")),
        };
        Some(Doubt::new(kind, corpus.source.name(shards.as_bytes()), problem))
    })
}

/// A whole shard stays if `--train-on` names it.
pub fn exclusions(corpus: &Vetting, lists: &[Applied]) -> Exclusions {
    let mut all = Exclusions::new();
    for (path, excluded) in lists.iter().flat_map(|list| list.exclusions.clone()) {
        match (all.get_mut(&path), excluded) {
            (_, Excluded::All) if corpus.is_waived(&path) => {}
            (Some(Excluded::All), _) => {}
            (Some(Excluded::Stems(stems)), Excluded::Stems(more)) => stems.extend(more),
            (_, excluded) => _ = all.insert(path, excluded),
        }
    }
    all
}

pub fn counts(corpus: &Vetting, lists: &[Applied]) -> Counts {
    let all = lists.iter().flat_map(|Applied { record, folder, counts, .. }| {
        counts.iter().map(|(name, count)| ([folder, name.as_bytes()].concat(), (*count, record.clone())))
    });
    Counts(all.filter(|(path, _)| corpus.kind(path).is_shard() && !corpus.is_waived(path)).collect())
}

/// Only of the cards from which the corpus has several configurations.
pub fn configs(lists: &mut [Applied]) -> Configs {
    let has_several = |configs: &Vec<(_, Config)>| configs.iter().any(|(_, it)| it.name != configs[0].1.name);
    let all = lists.iter_mut().map(|list| mem::take(&mut list.configs)).filter(has_several).flatten();
    Configs(all.map(|(file, config)| (file.path.clone(), config)).collect())
}

pub fn find_missing(corpus: &Vetting, lists: &[Applied]) -> Option<Doubt> {
    let is_missing = |path: &Vec<u8>| {
        corpus.file(path).is_none()
            && under(corpus.files, &[path, &b"/"[..]].concat()).is_empty()
            && !corpus.exclude.excuses(path)
    };
    lists.iter().find_map(|list| {
        let missing = list
            .required
            .iter()
            .map(|(name, role)| ([list.folder, name.as_bytes()].concat(), role))
            .filter(|(path, role)| **role == Role::Training || corpus.validation.matches(path))
            .map(|(path, _)| path)
            .filter(is_missing)
            .collect();
        let accepted_gaps = numbering::accepted_gaps(corpus, &missing);
        let path = missing.iter().find(|path| !accepted_gaps.contains(&path[..]))?;
        let problem = format!("is missing, though {} lists it", list.record);
        Some(Doubt::new(DoubtKind::MissingShard, corpus.source.name(path), problem))
    })
}
