//! The user's cache: the folder in which manifests and staged copies lie by default.

use std::{
    env,
    path::{Path, PathBuf},
    sync::OnceLock,
};

use reshuffle_folder::create_folder;
use rustix::{
    fs::{Access, AtFlags, CWD, accessat},
    process::geteuid,
};

pub fn manifest_cache() -> PathBuf {
    cache().join("manifests")
}

/// The default of `--staging`.
pub fn default_staging_root() -> PathBuf {
    cache().join("staged")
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
