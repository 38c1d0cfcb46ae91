//! Where a corpus is, in a form that survives a trip through a command line.

use std::{
    env,
    ffi::{OsStr, OsString},
    fmt,
    os::unix::ffi::{OsStrExt, OsStringExt},
    path::{Path, PathBuf},
    str::FromStr,
};

use percent_encoding::{AsciiSet, CONTROLS, percent_decode_str, percent_encode};

use crate::{CorpusError, ObjectUrl, Selection, Sources, Synthetic, error::shown, manifest};

/// Written `PATH`, a URL such as `s3://bucket/prefix`, or `synthetic:samples=N,size=BYTES,sigma=S,seed=X`. A path that is
/// not plain text is written as a percent-encoded `file://` URL.
#[derive(Clone, Debug, PartialEq)]
pub enum Location {
    /// A folder tree, or one file of samples.
    Folder(PathBuf),
    Objects(ObjectUrl),
    Synthetic(Synthetic),
    /// Written `sources:` and then the sources.
    Mixture(Sources),
}

/// These choose among stores of one kind.
const STORE_VARIABLES: [&str; 6] = [
    "AWS_ENDPOINT",
    "AWS_ENDPOINT_URL",
    "AWS_ENDPOINT_URL_S3",
    "AZURE_STORAGE_ACCOUNT_NAME",
    "AZURE_STORAGE_ENDPOINT",
    "GOOGLE_BASE_URL",
];
const ESCAPED: &AsciiSet = &CONTROLS.add(b'%');

impl Location {
    /// Like `from_str`, for an argument that may not be UTF-8.
    pub fn from_os_str(text: &OsStr) -> Result<Self, String> {
        text.to_str().map_or_else(|| Ok(Self::Folder(text.into())), str::parse)
    }

    /// The same corpus, named so that the working directory does not matter.
    pub fn absolute(&self) -> Self {
        match self {
            Self::Folder(path) => {
                // A shard's own name is part of its keys, so a link to one is left unresolved.
                let resolved = path.canonicalize().ok().filter(|resolved| resolved.is_dir());
                let resolved = resolved.or_else(|| std::path::absolute(path).ok());
                Self::Folder(resolved.unwrap_or_else(|| path.clone()))
            }
            Self::Mixture(sources) => Self::Mixture(sources.relocated(Self::absolute)),
            other => other.clone(),
        }
    }

    /// Refuses to write `what` at a path inside the corpus, where it would become a sample.
    pub fn refuse_path_inside(&self, what: &str, path: &Path) -> Result<(), CorpusError> {
        if let Self::Mixture(sources) = self {
            return sources.iter().try_for_each(|source| source.location.refuse_path_inside(what, path));
        }
        let Self::Folder(corpus) = self.absolute() else { return Ok(()) };
        let absolute = std::path::absolute(path).map_err(CorpusError::writing(path))?;
        match absolute.ancestors().find_map(|ancestor| ancestor.canonicalize().ok()) {
            Some(nearest) if nearest.starts_with(corpus) => Err(CorpusError::unusable(
                format!("{what} {}", shown(path)),
                "would lie inside the corpus",
                "keep the run's folder, --staging and $XDG_CACHE_HOME outside it",
            )),
            _ => Ok(()),
        }
    }
}

/// Where `reshuffle index` leaves a corpus's manifest, and where a job looks for it.
pub fn default_manifest_path(location: &Location, selection: &Selection) -> PathBuf {
    cached_manifest_path(location, selection, manifest::VERSION)
}

/// Where earlier versions left theirs, latest first. A job that one of them began may need it.
pub fn earlier_manifest_paths(location: &Location, selection: &Selection) -> Vec<PathBuf> {
    let versions = (manifest::FIRST_VERSION..manifest::VERSION).rev();
    versions.map(|version| cached_manifest_path(location, selection, version)).collect()
}

fn cached_manifest_path(location: &Location, selection: &Selection, version: u8) -> PathBuf {
    cache().join("manifests").join(format!("{}.manifest", local_name(location, selection, version)))
}

/// The default of `--staging`.
pub fn default_staging_root() -> PathBuf {
    cache().join("staged")
}

/// The folder under `root` for one corpus's staged files. Staging deletes files there, but nowhere else.
pub fn staging_path(root: &Path, location: &Location, selection: &Selection) -> PathBuf {
    // Copies are named by their contents, so all versions share one folder.
    root.join(local_name(location, selection, manifest::FIRST_VERSION))
}

fn cache() -> PathBuf {
    let cache = env::var_os("XDG_CACHE_HOME").map(PathBuf::from).filter(|path| path.is_absolute());
    cache.or_else(|| Some(env::home_dir()?.join(".cache"))).unwrap_or_else(env::temp_dir).join("reshuffle")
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

impl FromStr for Location {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        if let Some(settings) = text.strip_prefix("synthetic:") {
            return settings.parse().map(Self::Synthetic);
        }
        if let Some(sources) = text.strip_prefix("sources:") {
            return sources.parse().map(Self::Mixture);
        }
        match url_parts(text) {
            Some(("file", path)) => {
                Ok(Self::Folder(OsString::from_vec(percent_decode_str(path).collect()).into()))
            }
            Some(_) => text.parse().map(Self::Objects),
            None if text.is_empty() => Err("the corpus has no name; use a path or s3://bucket/prefix".into()),
            None => Ok(Self::Folder(text.into())),
        }
    }
}

fn url_parts(text: &str) -> Option<(&str, &str)> {
    text.split_once("://").filter(|(scheme, _)| !scheme.contains('/'))
}

impl fmt::Display for Location {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let unambiguous = |text: &&str| {
            url_parts(text).is_none()
                && !text.starts_with("synthetic:")
                && !text.starts_with("sources:")
                && !text.contains(char::is_control)
        };
        match self {
            Self::Folder(path) => match path.to_str().filter(unambiguous) {
                Some(text) => f.write_str(text),
                None => write!(f, "file://{}", percent_encode(path.as_os_str().as_bytes(), ESCAPED)),
            },
            Self::Objects(url) => url.fmt(f),
            Self::Mixture(sources) => write!(f, "sources:{sources}"),
            Self::Synthetic(synthetic) => write!(f, "synthetic:{synthetic}"),
        }
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    #[test]
    fn every_kind_round_trips() {
        for text in [
            "data/train",
            "/a/b://c",
            "s3://b",
            "s3://b/x/y.tar",
            "gs://b/x.parquet/",
            "az://b/x",
            "https://h:8443/a%20b/{0..9}.tar",
            "synthetic:samples=5,size=9,sigma=0.1,seed=7",
        ] {
            assert_eq!(text.parse::<Location>().unwrap().to_string(), text);
        }
        for path in ["s3://b", "synthetic:samples=1", "file://x"] {
            let location = Location::Folder(path.into());
            assert_eq!(location.to_string().parse(), Ok(location));
        }
    }

    #[test]
    fn nonsense_is_refused() {
        for text in [
            "",
            "ftp://b",
            "https://id:secret@h/x",
            "https://h/x?token=secret",
            "https://h:port/x",
            "https://h/{9..0}.tar",
            "s3://",
            "s3://id:secret@b/x",
            "s3://b/../x",
            "synthetic:",
            "synthetic:samples=0,size=1",
            "synthetic:samples=1,size=1,sigma=NaN",
            "synthetic:samples=1,size=1,x=2",
        ] {
            assert!(!text.parse::<Location>().unwrap_err().contains("secret"), "{text}");
        }
    }

    #[test]
    fn two_names_for_one_folder_share_a_manifest() {
        let path = |text: &str| default_manifest_path(&text.parse().unwrap(), &Selection::default());
        assert_eq!(path("src"), path("./src/../src/"));
        assert_ne!(path("src"), path("."));
    }

    proptest! {
        #[test]
        fn any_path_round_trips(bytes in proptest::collection::vec(1u8.., 1..12)) {
            let location = Location::Folder(OsString::from_vec(bytes).into());
            prop_assert_eq!(location.to_string().parse(), Ok(location));
        }
    }
}
