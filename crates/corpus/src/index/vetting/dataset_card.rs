//! Reads the `configs` in the YAML header of a Hugging Face `README.md`, which say what `load_dataset` gives.

use globset::{GlobBuilder, GlobSetBuilder};
use serde_json::Value;

use super::file_list::{FileList, Role};

/// `None` for a README that is no card, or names no files.
pub fn read(readme: &[u8]) -> Option<FileList> {
    let text = String::from_utf8_lossy(readme);
    let (header, _) =
        text.trim_start_matches('\u{feff}').trim_start().strip_prefix("---")?.split_once("\n---")?;
    let card: Value = serde_saphyr::from_str(header).ok()?;
    let configs = card["configs"].as_array()?;
    let is_default = |config: &Value| config["default"] == true || config["config_name"] == "default";
    let has_default = configs.iter().any(is_default);

    let (mut globs, mut roles, mut required) = (GlobSetBuilder::new(), Vec::new(), Vec::new());
    for config in configs {
        for (split, pattern) in patterns(config) {
            let role = match Role::in_split(split) {
                Role::Training if has_default && !is_default(config) => {
                    Role::OtherConfig(config["config_name"].to_string())
                }
                role => role,
            };
            // Of several configurations that are equals, people download only some.
            let is_needed = role == Role::Training && (has_default || configs.len() == 1);
            if is_needed && !pattern.contains(['*', '?', '[', ':']) {
                required.push(pattern.clone());
            }
            // In older cards, `**.jsonl` reaches into folders.
            let pattern = pattern.replace("**.", "**/*.");
            for glob in [format!("{pattern}/**"), pattern] {
                globs.add(GlobBuilder::new(&glob).literal_separator(true).build().ok()?);
                roles.push(role.clone());
            }
        }
    }
    let globs = globs.build().ok()?;
    let role = move |path: &str| {
        let said = globs.matches(path).into_iter().map(|index| &roles[index]);
        said.min_by_key(|role| (**role != Role::Training, role.is_for_training())).cloned()
    };
    Some(FileList { required, ..FileList::of_roles(role) })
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
    let entries = one_or_many(&config["data_files"]).iter().flat_map(|entry| {
        let paths = one_or_many(entry.get("path").unwrap_or(entry)).iter().filter_map(Value::as_str);
        paths.map(|path| (entry["split"].as_str().unwrap_or("train"), in_folder(path)))
    });
    entries.collect()
}

fn one_or_many(value: &Value) -> &[Value] {
    value.as_array().map_or(std::slice::from_ref(value), Vec::as_slice)
}
