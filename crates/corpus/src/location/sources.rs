//! The named sources of a mixture, as `--source` gives them.

use std::{collections::BTreeSet, fmt, str::FromStr};

use percent_encoding::{AsciiSet, CONTROLS, percent_decode_str, utf8_percent_encode};
use reshuffle_plan::{Membership, grid::GridSpec};

use crate::{Format, Location, Selection, file_kind::FileKind};

const ESCAPED: &AsciiSet = &CONTROLS.add(b'%').add(b';');

/// In the order of their names, so that the order of the flags makes no other job. Written
/// `NAME=LOCATION;NAME:FORMAT=LOCATION`.
#[derive(Clone, Debug, PartialEq)]
pub struct Sources(Vec<NamedSource>);

#[derive(Clone, Debug, PartialEq)]
pub struct NamedSource {
    name: String,
    pub location: Location,
    /// In place of the job's.
    pub format: Option<Format>,
}

impl NamedSource {
    pub fn new(name: &str, location: Location) -> Result<Self, String> {
        // A key that begins with a shard's name would pass for an entry of that shard.
        if Membership::check_name(name).is_err() || FileKind::by_name(name.as_bytes()) != FileKind::Whole {
            return Err(format!(
                "{name:?} cannot name a source; use 1 to 128 letters, digits, '-', '_' and '.', with no '.' first \
                 and no format's ending last"
            ));
        }
        if matches!(location, Location::Mixture(_)) {
            return Err("a source cannot have sources of its own".into());
        }
        Ok(Self { name: name.into(), location, format: None })
    }

    pub fn name(&self) -> &str {
        &self.name
    }

    /// As [`Sources::selection_for`], in a job that `has` sources of other names, and perhaps one of tokens.
    pub fn selection(&self, job: &Selection, has: impl Fn(&str) -> bool, has_tokens: bool) -> Selection {
        if matches!(self.location, Location::Synthetic(_)) {
            return Selection::default();
        }
        let own = |globs: &BTreeSet<String>| {
            let within = |glob: &String| match glob.split_once('/') {
                Some((name, rest)) if name == self.name => Some(format!("/{rest}")),
                Some((name, _)) if has(name) => None,
                _ => Some(glob.clone()),
            };
            globs.iter().filter_map(within).collect()
        };
        let format = self.format.unwrap_or(job.format);
        let has_rows = !matches!(format, Format::Files | Format::Tar | Format::Tokens);
        Selection {
            format,
            exclude: own(&job.exclude),
            validation: own(&job.validation),
            train_on: own(&job.train_on),
            columns: if has_rows { job.columns.clone() } else { BTreeSet::new() },
            // A window that no source has a use for is left for indexing to refuse.
            window: job.window.filter(|_| format == Format::Tokens || !has_tokens),
        }
    }
}

impl Sources {
    pub fn new(mut sources: Vec<NamedSource>) -> Result<Self, String> {
        sources.sort_by(|one, other| one.name.cmp(&other.name));
        if !(1..=GridSpec::MAX_SOURCES).contains(&sources.len()) {
            return Err(format!("a job has from 1 to {} sources", GridSpec::MAX_SOURCES));
        }
        match sources.windows(2).find(|pair| pair[0].name == pair[1].name) {
            Some(pair) => Err(format!("two sources are named {}; give each a name of its own", pair[0].name)),
            None => Ok(Self(sources)),
        }
    }

    pub fn iter(&self) -> impl ExactSizeIterator<Item = &NamedSource> {
        self.0.iter()
    }

    pub fn relocated(&self, to: impl Fn(&Location) -> Location) -> Self {
        Self(self.iter().map(|it| NamedSource { location: to(&it.location), ..it.clone() }).collect())
    }

    /// What the job's selection means for one source. A glob that begins with `NAME/` is for that source alone.
    pub fn selection_for(&self, source: &NamedSource, job: &Selection) -> Selection {
        let has_tokens = self.iter().any(|it| it.format.unwrap_or(job.format) == Format::Tokens);
        source.selection(job, |name| self.iter().any(|other| other.name == name), has_tokens)
    }
}

impl FromStr for Sources {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let source = |text: &str| {
            let (name, location) = text.split_once('=').ok_or("write each source as NAME=PATH_OR_URL")?;
            let (name, format) = name.split_once(':').map_or((name, None), |(name, it)| (name, Some(it)));
            let location = percent_decode_str(location).decode_utf8_lossy().parse()?;
            Ok(NamedSource {
                format: format.map(str::parse).transpose()?,
                ..NamedSource::new(name, location)?
            })
        };
        Self::new(text.split(';').map(source).collect::<Result<_, String>>()?)
    }
}

impl fmt::Display for Sources {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let written = self.iter().map(|NamedSource { name, location, format }| {
            let format = format.map_or_else(String::new, |format| format!(":{format}"));
            format!("{name}{format}={}", utf8_percent_encode(&location.to_string(), ESCAPED))
        });
        f.write_str(&Vec::from_iter(written).join(";"))
    }
}
