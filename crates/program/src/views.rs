//! Where a view lies, and how commands open one. The view NAME of the manifest at URL is the file `URL.view-NAME`.
//!
//! Only `reshuffle index` makes a view. Whatever else is given `--view` needs it to exist, and never falls back on the
//! whole corpus. A job's change files and notes lie beside the manifest, and not beside its view.

use std::{fmt, fs, iter, str::FromStr};

use reshuffle_corpus::{CorpusError, Manifest, Patience, Selection};
use reshuffle_folder::create_anew;
use reshuffle_plan::Membership;

use crate::{
    corpus::CorpusSpec, indexing::with_progress, kept_changes::is_read_only, pinning::ManifestPlace,
    side_files::VIEW,
};

/// The value of `--view`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ViewName(String);

impl ViewName {
    pub fn as_str(&self) -> &str {
        &self.0
    }
}

impl FromStr for ViewName {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        Membership::check_name(text).map(|()| Self(text.into())).map_err(|_| {
            "write the view's name and not its place: 1 to 128 letters, digits, '-', '_' or '.', with no '.' first"
        })
    }
}

impl fmt::Display for ViewName {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.0)
    }
}

impl ManifestPlace {
    /// Where this manifest's view of that name lies. A link has the views of its target too. Without a name, the
    /// manifest's own place.
    pub fn viewed_as(&self, view: Option<&ViewName>) -> Self {
        let Some(name) = view else { return self.clone() };
        let beside = |manifest: &Self| manifest.beside(&format!("{VIEW}{name}"));
        let names = self.through_links().ok().filter(|it| it.len() > 1);
        names
            .iter()
            .flatten()
            .map(beside)
            .find(|it| matches!(it.exists(), Ok(true)))
            .unwrap_or_else(|| beside(self))
    }

    /// Where `index` puts that view: beside a link's target, so that all of the manifest's names have it, unless only
    /// the link's folder may be written.
    pub fn place_for_view(&self, name: &ViewName) -> Result<Self, CorpusError> {
        let (found, names) = (self.viewed_as(Some(name)), self.through_links()?);
        let links = names.iter().take_while(|it| matches!(it, Self::Path(path) if path.is_symlink())).count();
        let Some(target) = names.get(links).filter(|_| links > 0 && found.is_shown_absent()) else {
            return Ok(found);
        };
        let place = target.beside(&format!("{VIEW}{name}"));
        let trial =
            place.draft_path().and_then(|it| create_anew(&it, 0o600).and_then(|_| fs::remove_file(it)));
        Ok(if trial.is_err_and(|it| is_read_only(&it.into())) { found } else { place })
    }

    /// This manifest or its view, which must exist.
    pub fn open_as(&self, view: Option<&ViewName>) -> Result<Manifest, CorpusError> {
        match view {
            Some(name) => self.open_view(name),
            None => self.check_kind(None, self.open_existing()?),
        }
    }

    /// As [`Self::open_as`], for a command that is no part of a job, and so writes and locks none of its files. The
    /// flags of the `corpus` may be left out, but must not contradict the manifest.
    pub fn inspect(&self, corpus: &CorpusSpec) -> Result<Manifest, CorpusError> {
        let view = corpus.view.as_ref();
        let manifest = self.viewed_as(view).open_privately().map_err(|error| match view {
            Some(name) if !error.is_transient() && self.viewed_as(view).is_shown_absent() => {
                self.no_view(name)
            }
            _ => error,
        })?;
        let manifest = self.check_kind(view, manifest)?;
        if corpus.selection != Selection::default() {
            manifest.check_selection(&corpus.selection)?;
        }
        Ok(manifest)
    }

    pub fn open_view(&self, name: &ViewName) -> Result<Manifest, CorpusError> {
        let found = match self.viewed_as(Some(name)) {
            Self::Url(shared) => with_progress(|_| shared.fetch_before_writing())?,
            path => path.find()?,
        };
        self.check_kind(Some(name), found.ok_or_else(|| self.no_view(name))?)
    }

    /// The manifest with this digest: this one, one that it has replaced, or a view that a listing shows.
    pub fn find_beside(&self, digest: [u8; 32]) -> Option<Manifest> {
        let whole = self.open_privately().ok();
        let replaced = self.set_aside_as(digest);
        let others = replaced.into_iter().chain(iter::once_with(|| self.views()).flatten().map(|it| it.1));
        whole.into_iter().chain(others.flat_map(|it| it.open_privately())).find(|it| it.digest() == digest)
    }

    /// The name and place of each, beside every name on the way to the manifest, as far as listings show them.
    fn views(&self) -> Vec<(String, Self)> {
        let beside = |manifest: Self| {
            let names = manifest.list(VIEW, Patience::Waits).ok().flatten().unwrap_or_default().into_keys();
            names.map(move |it| (it.clone(), manifest.beside(&format!("{VIEW}{it}"))))
        };
        self.through_links().into_iter().flatten().flat_map(beside).collect()
    }

    /// Refuses a view where a manifest was asked for, and the reverse. `found` was opened at [`Self::viewed_as`].
    pub fn check_kind(&self, view: Option<&ViewName>, found: Manifest) -> Result<Manifest, CorpusError> {
        match (view, found.is_view()) {
            (None, true) => Err(CorpusError::unusable(
                format!("--manifest {self}"),
                "is a view",
                "give the manifest that it was made of, and the view's name as --view",
            )),
            (Some(_), false) => Err(CorpusError::unusable(
                self.viewed_as(view).to_string(),
                "is a whole corpus's manifest, and no view",
                "move it away, or give another --view",
            )),
            _ => Ok(found),
        }
    }

    /// The error for a view that is not there. It names those that are.
    pub fn no_view(&self, name: &ViewName) -> CorpusError {
        const MOST_NAMED: usize = 10;
        // To make the view where the manifest is missing would make one there that has no takedowns.
        if let Some(Err(error)) = (!matches!(self.exists(), Ok(true))).then(|| self.open_existing()) {
            return error;
        }
        let others = Vec::from_iter(self.views().into_iter().map(|it| it.0).take(MOST_NAMED));
        let others =
            if others.is_empty() { String::new() } else { format!(" (it has {})", others.join(", ")) };
        CorpusError::unusable(
            format!("--manifest {self}"),
            format!("has no view {name} at {}{others}", self.viewed_as(Some(name))),
            "correct --view, or make it with `reshuffle index CORPUS --manifest URL --select FILE --view NAME`",
        )
    }
}
