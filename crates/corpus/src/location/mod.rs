//! Where a corpus is, in a form that survives a trip through a command line.

mod sources;

use std::{
    ffi::{OsStr, OsString},
    fmt,
    os::unix::ffi::{OsStrExt, OsStringExt},
    path::{Path, PathBuf},
    str::FromStr,
};

use percent_encoding::{AsciiSet, CONTROLS, percent_decode_str, percent_encode};

pub use self::sources::{NamedSource, Sources};
use crate::{CorpusError, ObjectUrl, Synthetic, error::shown};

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

const ESCAPED: &AsciiSet = &CONTROLS.add(b'%');

impl Location {
    /// Like `from_str`, for an argument that may not be UTF-8.
    pub fn from_os_str(text: &OsStr) -> Result<Self, String> {
        text.to_str().map_or_else(|| Ok(Self::Folder(text.into())), str::parse)
    }

    /// This corpus, named so that the working directory does not matter.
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

    /// The paths of the corpus's folders with their links still in them, which [`Self::absolute`] resolves.
    pub fn typed_paths(&self) -> Vec<PathBuf> {
        match self {
            Self::Folder(path) => Vec::from_iter(std::path::absolute(path)),
            Self::Mixture(sources) => sources.iter().flat_map(|it| it.location.typed_paths()).collect(),
            _ => Vec::new(),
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

    proptest! {
        #[test]
        fn any_path_round_trips(bytes in proptest::collection::vec(1u8.., 1..12)) {
            let location = Location::Folder(OsString::from_vec(bytes).into());
            prop_assert_eq!(location.to_string().parse(), Ok(location));
        }
    }
}
