//! Where a corpus's manifest and staged copies lie by default, and the names of the files beside a manifest.

use std::{
    env,
    os::unix::ffi::OsStrExt,
    path::{Path, PathBuf},
};

use super::format::{FIRST_VERSION, VERSION};
use crate::{
    Location, Selection,
    cache::{manifest_cache, read_only_twin},
};

/// These choose among stores of one kind.
const STORE_VARIABLES: [&str; 6] = [
    "AWS_ENDPOINT",
    "AWS_ENDPOINT_URL",
    "AWS_ENDPOINT_URL_S3",
    "AZURE_STORAGE_ACCOUNT_NAME",
    "AZURE_STORAGE_ENDPOINT",
    "GOOGLE_BASE_URL",
];

/// Where `reshuffle index` leaves a corpus's manifest, and where a job looks for it.
pub fn default_manifest_path(location: &Location, selection: &Selection) -> PathBuf {
    cached_manifest_path(location, selection, VERSION)
}

/// Where earlier versions left theirs, latest first, and any in a cache that is now read-only. A stored job may need one.
pub fn earlier_manifest_paths(location: &Location, selection: &Selection) -> Vec<PathBuf> {
    let versions = (FIRST_VERSION..VERSION).rev();
    let earlier = Vec::from_iter(versions.map(|version| cached_manifest_path(location, selection, version)));
    let current = default_manifest_path(location, selection);
    let read_only =
        Vec::from_iter([&current].into_iter().chain(&earlier).filter_map(|it| read_only_twin(it)));
    [earlier, read_only].concat()
}

fn cached_manifest_path(location: &Location, selection: &Selection, version: u8) -> PathBuf {
    manifest_cache().join(format!("{}.manifest", local_name(location, selection, version)))
}

/// The folder under `root` for one corpus's staged files. Staging deletes files there, but nowhere else.
pub fn staging_path(root: &Path, location: &Location, selection: &Selection) -> PathBuf {
    // Copies are named by their contents, so all versions share one folder.
    root.join(local_name(location, selection, FIRST_VERSION))
}

/// Each selection and each version of the format has its own, so that unlike jobs can share a cache.
fn local_name(location: &Location, selection: &Selection, version: u8) -> String {
    let mut hasher = blake3::Hasher::new();
    hasher
        .update(location.absolute().to_string().as_bytes())
        .update(&selection.identity())
        .update(&[version]);
    if let Location::Objects(_) = location {
        // Two stores may each have a bucket of this name.
        for variable in STORE_VARIABLES {
            hasher.update(env::var_os(variable).unwrap_or_default().as_bytes());
        }
    }
    hasher.finalize().to_hex()[..32].into()
}

/// The path of one of the manifest's companion files.
pub fn beside(manifest: &Path, suffix: &str) -> PathBuf {
    let mut name = manifest.as_os_str().to_owned();
    name.push(suffix);
    name.into()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn two_names_for_one_folder_share_a_manifest() {
        let path = |text: &str| default_manifest_path(&text.parse().unwrap(), &Selection::default());
        assert_eq!(path("src"), path("./src/../src/"));
        assert_ne!(path("src"), path("."));
    }
}
