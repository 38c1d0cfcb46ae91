//! Reads the `configs` in the YAML header of a Hugging Face `README.md`, which say what `load_dataset` gives.

use std::{fmt, sync::Arc};

use globset::{GlobBuilder, GlobSet, GlobSetBuilder};
use serde::{
    Deserialize, Deserializer,
    de::{IgnoredAny, MapAccess, Visitor},
};
use serde_json::Value;

use super::{
    file_list::{FileList, Role},
    yaml,
};

/// What a card says of the files that one glob matches.
struct Entry {
    role: Role,
    config: String,
    /// The card has a default configuration, and this is another.
    is_other: bool,
}

struct Card {
    globs: GlobSet,
    entries: Vec<Entry>,
}

impl Card {
    /// A file that any configuration holds out is for training only if the default, or an equal, says so.
    fn entry_of(&self, path: &str) -> Option<&Entry> {
        let said = self.globs.matches(path).into_iter().map(|index| &self.entries[index]);
        said.min_by_key(|it| match (&it.role, it.is_other) {
            (Role::Training, false) => 0,
            (Role::Training, true) => 2,
            _ => 1,
        })
    }
}

/// Read by hand, since a derived reader fails on a key that is no text.
struct Header {
    configs: Option<Vec<Value>>,
}

impl<'de> Deserialize<'de> for Header {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        from.deserialize_map(Self { configs: None })
    }
}

impl<'de> Visitor<'de> for Header {
    type Value = Self;

    fn expecting(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str("a card's header")
    }

    fn visit_map<A: MapAccess<'de>>(mut self, mut map: A) -> Result<Self, A::Error> {
        while let Some(key) = map.next_key::<Value>()? {
            if key == "configs" {
                self.configs = map.next_value()?;
            } else {
                map.next_value::<IgnoredAny>()?;
            }
        }
        Ok(self)
    }
}

/// The header, and whether it has an end.
fn header(readme: &str) -> Option<(&str, bool)> {
    let rest = readme.trim_start().strip_prefix("---")?;
    Some(
        rest.split_once("\n---")
            .or(rest.split_once("\r---"))
            .map_or((rest, false), |(header, _)| (header, true)),
    )
}

/// Whether the README's header names files, even if it cannot be parsed.
pub fn names_files(readme: &str) -> bool {
    header(readme).is_some_and(|(header, _)| header.contains("data_files") || header.contains("data_dir"))
}

/// `None` for a README that is no card, or that cannot be parsed.
pub fn read(readme: &[u8]) -> Option<FileList> {
    let text = String::from_utf8_lossy(readme);
    let (header, _) = header(&text).filter(|&(_, has_an_end)| has_an_end)?;
    let configs = yaml::read::<Header>(header.as_bytes())?.configs.unwrap_or_default();
    let is_default = |config: &Value| config["default"] == true || config["config_name"] == "default";
    let has_default = configs.iter().any(is_default);

    let (mut globs, mut entries, mut required) = (GlobSetBuilder::new(), Vec::new(), Vec::new());
    for config in &configs {
        let (patterns, is_other) = (patterns(config), has_default && !is_default(config));
        for (split, pattern) in &patterns {
            let role = Role::in_split(split, patterns.chunk_by(|a, b| a.0 == b.0).map(|same| same[0].0));
            // Of several configurations that are equals, people download only some.
            if !is_other && (has_default || configs.len() == 1) && !pattern.contains(['*', '?', '[', ':']) {
                required.push((pattern.clone(), role.clone()));
            }
            // In older cards, `**.jsonl` reaches into folders.
            let pattern = pattern.replace("**.", "**/*.");
            for under in ["/**", ""] {
                let glob =
                    |it: &str| GlobBuilder::new(&format!("{it}{under}")).literal_separator(true).build();
                // As for `load_dataset`, a bracket that is never closed stands for itself.
                globs.add(glob(&pattern).or_else(|_| glob(&globset::escape(&pattern))).ok()?);
                entries.push(Entry {
                    role: role.clone(),
                    config: config["config_name"].to_string(),
                    is_other,
                });
            }
        }
    }
    let card = Arc::new(Card { globs: globs.build().ok()?, entries });
    let config = Box::new({
        let card = card.clone();
        move |path: &str| card.entry_of(path).map(|it| (it.config.clone(), it.is_other))
    });
    let role = move |path: &str| card.entry_of(path).map(|it| it.role.clone());
    Some(FileList { required, config, ..FileList::of_roles(role) })
}

/// The globs of one configuration, each with its split.
fn patterns(config: &Value) -> Vec<(&str, String)> {
    let folder = config["data_dir"].as_str().unwrap_or_default();
    let in_folder = |path: &str| {
        let parts = folder.split('/').chain(path.split('/')).filter(|part| !matches!(*part, "" | "."));
        Vec::from_iter(parts).join("/")
    };
    if config["data_files"].is_null() {
        return vec![("train", in_folder("**"))];
    }
    if let Some(by_split) = config["data_files"].as_object().filter(|it| !it.contains_key("path")) {
        let paths = by_split.iter().flat_map(|(split, it)| one_or_many(it).iter().map(move |it| (split, it)));
        return paths.filter_map(|(split, path)| Some((split.as_str(), in_folder(path.as_str()?)))).collect();
    }
    let entries = one_or_many(&config["data_files"]).iter().flat_map(|entry| {
        let paths = one_or_many(entry.get("path").unwrap_or(entry)).iter().filter_map(Value::as_str);
        paths.map(|path| (entry["split"].as_str().unwrap_or("train"), in_folder(path)))
    });
    entries.collect()
}

fn one_or_many(value: &Value) -> &[Value] {
    value.as_array().map_or(std::slice::from_ref(value), Vec::as_slice)
}
