//! The names beside which a job's files lie, while links are pointed elsewhere under it.
//!
//! A link that now leads to a copy of the manifest adds that place to the earlier ones. One that has moved on to another
//! manifest, as `latest` does, takes no job along. The job's record has the places as its *trail*, so that every
//! master and command goes by the same ones.

use std::path;

use reshuffle_corpus::{CorpusError, Manifest};

use crate::pinning::ManifestPlace;

pub struct Course {
    given: Vec<ManifestPlace>,
    /// The names through which the given ones last led to the job's manifest.
    last: Vec<ManifestPlace>,
    /// Those through which they did before.
    earlier: Vec<ManifestPlace>,
    /// That of the job's manifest or view, or else of the first manifest that was seen.
    digest: Option<[u8; 32]>,
    /// That of the manifest which the job's view was made of, if this machine can tell.
    whole: Option<[u8; 32]>,
}

impl Course {
    pub fn of(given: Vec<ManifestPlace>) -> Self {
        Self { given, last: Vec::new(), earlier: Vec::new(), digest: None, whole: None }
    }

    /// From now on it fails if links lead to a place that has never had the manifest or view with this digest. This
    /// machine may have that at `own`.
    pub fn insist_on(&mut self, own: &str, digest: [u8; 32]) {
        let own = Manifest::open(own.as_ref()).ok().filter(|it| it.digest() == digest);
        (self.digest, self.whole) = (Some(digest), own.map(|it| it.whole().digest()));
    }

    /// Takes in the places of a job's trail that have had its manifest, as this machine sees them.
    pub fn remember(&mut self, trail: &[String]) -> Result<(), CorpusError> {
        for name in trail.iter().rev().map(|it| ManifestPlace::Path(it.into())) {
            let is_known = is_among(&self.last, &name) || is_among(&self.earlier, &name);
            if !is_known && digest_at(&name).is_some() && self.has_had_ours(&name)? {
                if self.last.is_empty() { self.last.push(name) } else { self.earlier.insert(0, name) }
            }
        }
        Ok(())
    }

    /// Puts the places that count now at the end of a job's trail. It keeps the others, which other machines may see.
    pub fn extend(&self, trail: &mut Vec<String>) {
        let is_another_path =
            |it: &&ManifestPlace| matches!(it, ManifestPlace::Path(_)) && !is_among(&self.given, it);
        let names = Vec::from_iter(self.last.iter().filter(is_another_path).map(ToString::to_string));
        trail.retain(|it| !names.contains(it));
        trail.extend(names);
    }

    /// The names that count now, with the manifest's own last. With them come those at which a manifest must be.
    pub fn follow(&mut self) -> Result<(Vec<ManifestPlace>, Vec<ManifestPlace>), CorpusError> {
        let typed =
            self.given.iter().map(ManifestPlace::through_links).collect::<Result<Vec<_>, _>>()?.concat();
        let now = Vec::from_iter(typed.iter().map(in_its_real_folder));
        let (given, home) = (&self.given[0], &now[now.len() - 1]);
        let is_direct = now.len() == 1 && is_among(&now, given);
        let mut manifests = self.given.clone();
        if is_direct && self.last.is_empty() || is_among(&self.last, home) || self.has_had_ours(home)? {
            self.earlier.append(&mut self.last);
            self.earlier.retain(|it| !is_among(&now, it) && !it.is_shown_absent());
            self.digest = self.digest.or_else(|| digest_at(home));
            self.last = now;
        } else if let Some(former) = self.last.last() {
            manifests = vec![former.clone()];
        } else {
            return Err(CorpusError::unusable(
                given.to_string(),
                format!("now leads to {home}, which is not this job's manifest"),
                "point the link back, or launch again with the job's own --manifest and --moved-from",
            ));
        }
        Ok(([&self.earlier[..], &self.last].concat(), manifests))
    }

    /// What the given names mean now, if none of these does. That is so once a link to their folder has moved on.
    pub fn given_besides(&self, names: &[ManifestPlace]) -> Vec<ManifestPlace> {
        self.given.iter().map(in_its_real_folder).filter(|it| !is_among(names, it)).collect()
    }

    pub fn is_given(&self, name: &ManifestPlace) -> bool {
        is_among(&self.given, name)
    }

    /// Whether the job's manifest is at this home, or was set aside from it. A place with none contradicts nothing at first.
    fn has_had_ours(&self, home: &ManifestPlace) -> Result<bool, CorpusError> {
        let Some(ours) = self.digest else { return Ok(true) };
        let Some(found) = digest_at(home) else { return Ok(self.last.is_empty()) };
        let whole = self.whole.unwrap_or(ours);
        // A view may outlast the manifest that it was made of, and may lie beside a link.
        let mut with_views = [home].into_iter().chain(self.whole.is_none().then_some(&self.given[0]));
        Ok(found == whole
            || self.last.last().and_then(digest_at) == Some(found)
            || home.set_aside_as(whole)?.exists()?
            || with_views.any(|it| it.find_beside(ours).is_some()))
    }
}

/// The names that count now for the job with this `home` and `trail`, and the manifest or view with this digest, which this
/// machine may have at `own`. The manifest's own name is last.
pub fn names_of_job(
    home: &ManifestPlace,
    trail: &[String],
    own: &str,
    digest: [u8; 32],
) -> Result<Vec<ManifestPlace>, CorpusError> {
    if trail.is_empty() {
        return home.through_links();
    }
    let mut course = Course::of(vec![home.clone()]);
    course.insist_on(own, digest);
    course.remember(trail)?;
    Ok(course.follow()?.0)
}

/// The job's own manifest, if the links at its `home` have moved on to another. See [`names_of_job`].
pub fn left_by_its_link(
    home: &ManifestPlace,
    trail: &[String],
    own: &str,
    digest: [u8; 32],
) -> Option<ManifestPlace> {
    trail.first()?;
    let now = in_its_real_folder(&home.home().ok()?);
    names_of_job(home, trail, own, digest).ok()?.pop().filter(|it| it.to_string() != now.to_string())
}

fn is_among(names: &[ManifestPlace], name: &ManifestPlace) -> bool {
    names.iter().any(|it| it.to_string() == name.to_string())
}

/// No link lies on the way to a URL, so none needs its digest.
fn digest_at(place: &ManifestPlace) -> Option<[u8; 32]> {
    let ManifestPlace::Path(path) = place else { return None };
    Some(Manifest::open(path).ok()?.digest())
}

fn in_its_real_folder(name: &ManifestPlace) -> ManifestPlace {
    let real = || {
        let ManifestPlace::Path(path) = name else { return None };
        let typed = path::absolute(path).ok()?;
        Some(typed.parent()?.canonicalize().ok()?.join(typed.file_name()?)).filter(|real| *real != typed)
    };
    real().map_or_else(|| name.clone(), ManifestPlace::Path)
}
