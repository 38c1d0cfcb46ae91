//! The one answer to where a job's takedowns, changes and notes lie, while links are pointed elsewhere under it.
//!
//! A job's places are the names through which its `--manifest` leads now, and those through which it has led: the
//! *trail* in its record. All are read, and what each is worth depends only on the manifest that is there now. See
//! journal/a-jobs-places.md.

use std::path;

use reshuffle_corpus::{CorpusError, Manifest, Patience};
use reshuffle_wire::status::Status;

use crate::{moves::objection_to_line, pinning::ManifestPlace};

#[derive(Clone)]
pub struct Course {
    pub given: ManifestPlace,
    pub trail: Vec<String>,
    /// Where this machine may have the job's manifest or view, and its digest. With no job, links are just followed.
    job: Option<(String, [u8; 32])>,
}

#[derive(Clone, Copy, PartialEq)]
pub enum Standing {
    /// It has the job's manifest, or has set that aside. Only such places are written to, and only their keys
    /// cast doubt.
    Own,
    /// It has no manifest, but may still have the files. A job waits for a home that is bare.
    Bare,
    /// It has another manifest.
    Foreign,
}

#[derive(Clone)]
pub struct Places {
    /// The last is the job's home, to which its links have last led.
    pub names: Vec<(ManifestPlace, Standing)>,
    /// The given name while that leads to the home, and else the home itself.
    pub way_home: ManifestPlace,
    /// With the places to which links lead now.
    pub trail: Vec<String>,
    /// The given name and where it leads, if that has another manifest.
    stray: Option<[String; 2]>,
}

impl From<&ManifestPlace> for Course {
    fn from(given: &ManifestPlace) -> Self {
        Self { given: given.clone(), trail: Vec::new(), job: None }
    }
}

impl Course {
    /// For the job whose manifest or view has this digest, and may be at `own`.
    pub fn of_job(given: &ManifestPlace, trail: &[String], own: &str, digest: [u8; 32]) -> Self {
        Self { given: given.clone(), trail: trail.into(), job: Some((own.into(), digest)) }
    }

    /// For a command. The trail counts if `given` is the record's place.
    pub fn in_status(given: &ManifestPlace, status: &Status) -> Self {
        let is_recorded = given.absolute().ok().map(|it| it.to_string()) == status.home;
        match status.spec.as_ref().filter(|_| is_recorded) {
            Some(spec) => Self::of_job(given, &status.trail, &status.corpus.manifest, spec.corpus),
            None => given.into(),
        }
    }

    /// The job's course once its line has this `place`. Another name for the same place is no move, and keeps the trail.
    #[must_use]
    pub fn leading_to(&self, place: &ManifestPlace) -> Self {
        let is_a_move = !matches!(objection_to_line(&self.given, Some(place), None), Ok(None));
        Self {
            given: place.clone(),
            trail: if is_a_move { Vec::new() } else { self.trail.clone() },
            ..self.clone()
        }
    }

    /// The job's manifest or view, if this machine has it or finds it at any of the places.
    pub fn manifest(&self) -> Option<Manifest> {
        let (own, digest) = self.job.as_ref()?;
        let own = Manifest::open(own.as_ref()).ok().filter(|it| it.digest() == *digest);
        own.or_else(|| {
            [self.given.clone()].into_iter().chain(self.former()).find_map(|it| it.find_beside(*digest))
        })
    }

    pub fn places(&self) -> Result<Places, CorpusError> {
        let now = Vec::from_iter(self.given.through_links()?.iter().map(in_its_real_folder));
        let (texts, target) = (Vec::from_iter(now.iter().map(ToString::to_string)), &now[now.len() - 1]);
        let has_no_link = matches!(target, ManifestPlace::Url(_)) || texts == [self.given.to_string()];
        let last = self.former().next_back();
        // A copy of the last home's manifest will do, though it has left behind those that were set aside.
        let leads_home = match &last {
            _ if self.job.is_none() => true,
            None => has_no_link || self.standing_of(&now[0])? != Standing::Foreign,
            Some(last) => {
                last.to_string() == target.to_string()
                    || self.standing_of(&now[0])? == Standing::Own
                    || digest_at(last).is_some_and(|it| digest_at(target) == Some(it))
            }
        };
        let (mut trail, mut names) = (self.trail.clone(), Vec::new());
        if leads_home {
            trail.retain(|it| !texts.contains(it));
        } else {
            // Takedowns may be given the link while it leads there.
            trail.splice(..0, texts.iter().filter(|it| !self.trail.contains(it)).cloned());
        }
        for name in trail.iter().map(|it| ManifestPlace::Path(it.into())) {
            names.push((name.clone(), self.standing_of(&name)?));
        }
        if leads_home {
            trail.extend(texts.into_iter().filter(|_| last.is_some() || !has_no_link));
            names.extend(now.iter().map(|it| (it.clone(), Standing::Own)));
        } else if let Some(home) = names.iter().rposition(|it| it.1 != Standing::Foreign) {
            names[home..].rotate_left(1);
            // A place that has been passed over must not become the home again by being deleted.
            trail[home..].rotate_left(1);
        }
        let is_stray = !leads_home && digest_at(target).is_some();
        let way_home = if leads_home { self.given.clone() } else { names[names.len() - 1].0.clone() };
        Ok(Places {
            names,
            way_home,
            trail,
            stray: is_stray.then(|| [&self.given, target].map(ToString::to_string)),
        })
    }

    /// As in [`Places`], or the given name if its links cannot be read.
    pub fn way_home(&self) -> ManifestPlace {
        self.places().map_or_else(|_| self.given.clone(), |it| it.way_home)
    }

    fn former(&self) -> impl DoubleEndedIterator<Item = ManifestPlace> {
        self.trail.iter().map(|it| ManifestPlace::Path(it.into()))
    }

    fn standing_of(&self, name: &ManifestPlace) -> Result<Standing, CorpusError> {
        let home = name.home()?;
        let Some((found, (_, digest))) = digest_at(name).or_else(|| digest_at(&home)).zip(self.job.as_ref())
        else {
            return Ok(Standing::Bare);
        };
        // A view may outlast the manifest that it was made of.
        let whole = self.manifest().map_or(*digest, |it| it.whole().digest());
        let is_own =
            found == whole || home.set_aside_as(whole)?.exists()? || home.find_beside(*digest).is_some();
        Ok(if is_own { Standing::Own } else { Standing::Foreign })
    }
}

impl Places {
    pub fn home(&self) -> &ManifestPlace {
        &self.names[self.names.len() - 1].0
    }

    /// Whether the job's manifest is at its home. Fails unless the store says.
    pub fn has_the_manifest(&self) -> Result<bool, CorpusError> {
        Ok(self.is_at_home() && self.way_home.exists()?)
    }

    pub fn is_at_home(&self) -> bool {
        self.names[self.names.len() - 1].1 == Standing::Own
    }

    /// Fails unless the job's manifest is at its home, since files that are missing there show nothing otherwise.
    pub fn confirm(&self, patience: Patience) -> Result<(), CorpusError> {
        if self.is_at_home() {
            return self.way_home.confirm(patience);
        }
        let (name, cause) = match &self.stray {
            Some([given, target]) => {
                (given.clone(), format!("it now leads to {target}, which is not this job's manifest"))
            }
            None => (self.way_home.to_string(), "this job's manifest is not there".into()),
        };
        let remedy = "mount its share, point the link back, or launch again with the job's own --manifest and --moved-from";
        Err(CorpusError::Unavailable { name, cause: format!("{cause}; {remedy}") })
    }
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
