//! The URL of a corpus in an object store or on a web server.

use std::{fmt, str::FromStr};

use percent_encoding::{AsciiSet, CONTROLS, percent_decode_str, utf8_percent_encode};

use crate::{file_kind::may_hold_many_samples, key};

/// A range in braces may name so many files.
const MAX_RANGE: u64 = 1_000_000;
const ESCAPED: &AsciiSet = &CONTROLS.add(b'%').add(b' ').add(b'?').add(b'#');

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Store {
    S3,
    Google,
    Azure,
    Http,
    Https,
}

/// Credentials and endpoints come from the environment, so this is safe to log.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ObjectUrl {
    pub(crate) store: Store,
    /// A bucket, a container, or a host with its port.
    pub(crate) bucket: String,
    /// With no slash at its start. It ends in one only if it is a folder that would otherwise pass for a file.
    path: String,
}

impl Store {
    const ALL: [Self; 5] = [Self::S3, Self::Google, Self::Azure, Self::Http, Self::Https];

    pub fn scheme(self) -> &'static str {
        match self {
            Self::S3 => "s3",
            Self::Google => "gs",
            Self::Azure => "az",
            Self::Http => "http",
            Self::Https => "https",
        }
    }

    pub fn is_web(self) -> bool {
        matches!(self, Self::Http | Self::Https)
    }
}

impl ObjectUrl {
    pub fn is_on_the_web(&self) -> bool {
        self.store.is_web()
    }

    pub(crate) fn with_extension(&self, extension: &str) -> Self {
        Self { path: format!("{}.{extension}", self.path), ..self.clone() }
    }

    pub(crate) fn without_extension(&self) -> Option<Self> {
        let (path, _) = self.path.rsplit_once('.').filter(|it| !it.1.contains('/'))?;
        Some(Self { path: path.into(), ..self.clone() })
    }

    /// `scheme://bucket/`
    pub fn base(&self) -> String {
        format!("{}://{}/", self.store.scheme(), self.bucket)
    }

    /// Not a whole bucket, nor a folder that ends in a slash.
    pub fn names_an_object(&self) -> bool {
        !self.path.is_empty() && !self.path.ends_with('/')
    }

    pub(crate) fn of_bucket(&self) -> Self {
        Self { path: String::new(), ..self.clone() }
    }

    pub(crate) fn path(&self) -> &str {
        &self.path
    }

    /// The folder to which keys are relative, which is empty or ends in a slash. Then the paths in it, sorted, if
    /// the URL names its files and needs no listing.
    pub(crate) fn root_and_files(&self) -> (String, Option<Vec<String>>) {
        if let Some(range) = NumberRange::within(&self.path) {
            let (root, before) = split_after_folder(range.before);
            let NumberRange { first, last, digits, after, .. } = range;
            let mut files: Vec<_> =
                (first..=last).map(|number| format!("{before}{number:0digits$}{after}")).collect();
            files.sort_unstable();
            (root.into(), Some(files))
        } else if may_hold_many_samples(self.path.as_bytes()) {
            let (root, name) = split_after_folder(&self.path);
            (root.into(), Some(vec![name.into()]))
        } else if self.path.is_empty() || self.path.ends_with('/') {
            (self.path.clone(), None)
        } else {
            (format!("{}/", self.path), None)
        }
    }
}

/// An object's name may have a `?`, so only a query that signs or logs in is taken for one.
fn has_credentials(path: &str) -> bool {
    let query = path.split_once('?').map(|(_, query)| query.to_ascii_lowercase()).unwrap_or_default();
    let mut names = query.split(['&', '?']).filter_map(|it| Some(it.split_once('=')?.0));
    let endings = ["sig", "signature", "credential", "token", "secret", "password", "key", "keyid"];
    names.any(|name| !name.contains('/') && endings.iter().any(|it| name.ends_with(it)))
}

fn split_after_folder(path: &str) -> (&str, &str) {
    path.split_at(path.rfind('/').map_or(0, |slash| slash + 1))
}

/// A path such as `shard-{000..127}.tar`, as WebDataset and shells write it.
struct NumberRange<'a> {
    before: &'a str,
    first: u64,
    last: u64,
    digits: usize,
    after: &'a str,
}

impl<'a> NumberRange<'a> {
    fn within(path: &'a str) -> Option<Self> {
        let (before, rest) = path.split_once('{')?;
        let (range, after) = rest.split_once('}')?;
        let (first, last) = range.split_once("..")?;
        Some(Self {
            before,
            first: first.parse().ok()?,
            last: last.parse().ok()?,
            digits: first.len(),
            after,
        })
    }
}

/// An error never quotes the URL, which might hold a password.
impl FromStr for ObjectUrl {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let (scheme, rest) = text.split_once("://").unwrap_or_default();
        let store = Store::ALL.into_iter().find(|store| store.scheme() == scheme).ok_or_else(|| {
            format!("{scheme}:// is not supported; use a path, or s3://, gs://, az://, http:// or https://")
        })?;
        let (bucket, path) = rest.split_once('/').unwrap_or((rest, ""));
        let allowed: &[u8] = if store.is_web() { b"-._:[]" } else { b"-._" };
        let is_allowed = |byte: u8| byte.is_ascii_alphanumeric() || allowed.contains(&byte);
        let is_plain = key::is_contained(bucket.as_bytes()) && bucket.bytes().all(is_allowed);
        let path = match store.is_web() {
            false if is_plain && !has_credentials(path) => path.into(),
            false => {
                return Err(format!(
                    "write {scheme}://bucket/prefix, and put credentials in the environment"
                ));
            }
            true => {
                let is_plain = is_plain && !path.contains(['?', '#']) && reqwest::Url::parse(text).is_ok();
                let decoded = percent_decode_str(path).decode_utf8().ok().filter(|_| is_plain);
                decoded.ok_or(format!("write {scheme}://host/path, with no password and no query"))?
            }
        };
        let trimmed = path.trim_end_matches('/');
        if !trimmed.is_empty() && !key::is_contained(trimmed.as_bytes()) {
            return Err(format!("write {scheme}://bucket/prefix with no `.`, `..` or `//` in the prefix"));
        }
        if NumberRange::within(trimmed).is_some_and(|range| range.last.wrapping_sub(range.first) >= MAX_RANGE)
        {
            return Err(format!("write a range of files as {{first..last}}, with {MAX_RANGE} at most"));
        }
        let needs_slash = path.ends_with('/') && may_hold_many_samples(trimmed.as_bytes());
        Ok(Self {
            store,
            bucket: bucket.into(),
            path: format!("{trimmed}{}", if needs_slash { "/" } else { "" }),
        })
    }
}

impl fmt::Display for ObjectUrl {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match &self.path {
            path if path.is_empty() => f.write_str(self.base().trim_end_matches('/')),
            path if self.store.is_web() => write!(f, "{}{}", self.base(), utf8_percent_encode(path, ESCAPED)),
            path => write!(f, "{}{path}", self.base()),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_url_names_a_folder_or_its_files() {
        for (url, root, files) in [
            ("s3://b", "", None),
            ("gs://b/x/y/", "x/y/", None),
            ("az://b/x/y.parquet/", "x/y.parquet/", None),
            ("s3://b/x/y.parquet", "x/", Some(vec!["y.parquet"])),
            ("https://h:1/a%20b/{08..10}.tar", "a b/", Some(vec!["08.tar", "09.tar", "10.tar"])),
            ("http://h/part{9..10}/a", "", Some(vec!["part10/a", "part9/a"])),
        ] {
            let files = files.map(|files| files.into_iter().map(String::from).collect());
            assert_eq!(url.parse::<ObjectUrl>().unwrap().root_and_files(), (root.into(), files));
        }
    }
}
