//! Where a corpus's manifest and staged copies lie by default.

use std::{
    env,
    os::unix::ffi::OsStrExt,
    path::{Path, PathBuf},
    sync::OnceLock,
};

use reshuffle_folder::create_folder;
use rustix::{
    fs::{Access, AtFlags, CWD, accessat},
    process::geteuid,
};

use super::format::{FIRST_VERSION, VERSION};
use crate::{Location, Selection};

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

pub fn manifest_cache() -> PathBuf {
    cache().join("manifests")
}

/// The default of `--staging`.
pub fn default_staging_root() -> PathBuf {
    cache().join("staged")
}

/// The folder under `root` for one corpus's staged files. Staging deletes files there, but nowhere else.
pub fn staging_path(root: &Path, location: &Location, selection: &Selection) -> PathBuf {
    // Copies are named by their contents, so all versions share one folder.
    root.join(local_name(location, selection, FIRST_VERSION))
}

static LAST_RESORT: OnceLock<PathBuf> = OnceLock::new();

/// Names a folder for the cache, should neither the usual place nor the temporary folder be writable. The first call counts.
pub fn keep_cache_under_at_worst(folder: &Path) {
    if let Ok(folder) = std::path::absolute(folder) {
        _ = LAST_RESORT.set(folder.join("cache"));
    }
}

/// The path of the same manifest in the usual cache, if that cannot be written and so `path` lies in another.
pub fn read_only_twin(path: &Path) -> Option<PathBuf> {
    Some(usual_cache().join(path.strip_prefix(cache()).ok()?)).filter(|twin| twin != path)
}

fn usual_cache() -> PathBuf {
    let cache = env::var_os("XDG_CACHE_HOME").map(PathBuf::from).filter(|path| path.is_absolute());
    cache.or_else(|| Some(env::home_dir()?.join(".cache"))).unwrap_or_else(env::temp_dir).join("reshuffle")
}

/// The first place that this user can write to. If there is none it is the usual one, which errors then name.
fn cache() -> PathBuf {
    let usual = usual_cache();
    if is_writable(&usual.join("manifests")) {
        return usual;
    }
    let temporary = env::temp_dir().join(format!("reshuffle-cache-{}", geteuid().as_raw()));
    let mut others = [temporary].into_iter().chain(LAST_RESORT.get().cloned());
    others.find(|folder| create_folder(folder, 0o700).is_ok() && is_writable(folder)).unwrap_or(usual)
}

/// Whether this user can create files in the folder, which need not exist yet.
fn is_writable(folder: &Path) -> bool {
    let nearest = folder.ancestors().find(|it| it.exists()).filter(|it| it.is_dir());
    nearest.is_some_and(|it| accessat(CWD, it, Access::WRITE_OK | Access::EXEC_OK, AtFlags::empty()).is_ok())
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
