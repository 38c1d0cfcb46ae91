//! The files `MANIFEST.change-1`, `-2` and so on. Each is written once, and has what some job had changed since its
//! last one. Jobs that share a manifest share the numbers. No failure to read a file is taken for the end of them.
//! A file `MANIFEST.made-N` says that change file N was written, so that even the last is missed.
//!
//! [Takedowns](crate::takedowns) are a second series of such files, with other names and numbers of their own.

use std::{collections::BTreeMap, ops::Deref};

use anyhow::{Context, Result, ensure};
use reshuffle_corpus::{CorpusError, Patience, Stamp};
use reshuffle_plan::JobSpec;
use reshuffle_wire::record::JobName;
use serde::{Deserialize, Serialize, de::DeserializeOwned};

use crate::{
    course::{Course, Standing},
    pinning::ManifestPlace,
    side_files,
};

/// Where files cannot be listed, so many numbers after the last are tried.
const LONGEST_GAP_SOUGHT: usize = 8;
/// What an operator leaves in place of a file that is no longer wanted.
const PLACEHOLDER: &[u8] = b"{}";
/// A writer of either series tries the store on this file.
const TRIAL: &str = "made-taken-0";

/// Nothing was written, since the store of this manifest could let two writers have one number.
#[derive(Debug, thiserror::Error)]
#[error(
    "the store of {0} cannot write a file only if it is new, so two takedowns or changes could overwrite each other; \
     move the manifest, with the files beside it, to one with conditional writes or hard links"
)]
pub struct CouldOverwrite(String);

#[derive(PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Entry {
    pub job: Option<JobName>,
    pub settings: JobSpec,
}

impl Kind for Entry {
    const STEM: &str = side_files::CHANGE;
    const WITNESS_STEM: &str = side_files::WITNESS;
    const SERIES: &str = "the changes of this manifest's jobs";
    const CONTENT: &str = "a job's changes of its corpus";
    const IF_LOST: &str =
        "put it back or, if it was of a job that is over, write {} into a file of that name";

    fn is_valid(&self) -> bool {
        self.settings.is_valid()
    }
}

/// What each file of one series holds.
pub trait Kind: PartialEq + Serialize + DeserializeOwned {
    /// The extensions of the files and of their witnesses, without their numbers.
    const STEM: &str;
    const WITNESS_STEM: &str;
    /// What errors call all of the files, what they call one's content, and their remedy for a missing one.
    const SERIES: &str;
    const CONTENT: &str;
    const IF_LOST: &str;

    fn is_valid(&self) -> bool;
}

/// JSON whose first field is a checksum of the bytes after it.
pub fn encode(entry: &impl Serialize) -> Vec<u8> {
    let fields = &serde_json::to_vec(entry).expect("an entry is plain data")[1..];
    [head_of(fields).as_bytes(), fields].concat()
}

/// The files of 0.3.0 have no checksum. One that does not hold is refused as an unknown field.
pub fn decode<E: DeserializeOwned>(bytes: &[u8]) -> Option<E> {
    match bytes.split_at_checked(head_of(b"").len()) {
        Some((head, fields)) if head == head_of(fields).as_bytes() => {
            serde_json::from_slice(&[b"{", fields].concat())
        }
        _ => serde_json::from_slice(bytes),
    }
    .ok()
}

fn head_of(fields: &[u8]) -> String {
    format!(r#"{{"checksum":"{}","#, &blake3::hash(fields).to_hex()[..16])
}

/// One series, at each of a job's [places](crate::course). Those at its home come last.
pub struct Series<E = Entry> {
    patience: Patience,
    /// Each look extends its trail.
    pub course: Course,
    names: Vec<ChangeFiles<E>>,
    /// How often what the files hold has been seen to change.
    version: u64,
    /// Whether it writes back the files that have gone since they were read.
    pub restores: bool,
    /// Only `reshuffle index` may read the files where no manifest is yet.
    pub needs_a_manifest: bool,
}

impl<E: Kind> Series<E> {
    /// Reads nothing yet.
    pub fn beside(course: Course, patience: Patience) -> Self {
        Self { course, patience, names: Vec::new(), version: 0, restores: true, needs_a_manifest: true }
    }

    /// If it succeeds, this has all that was written before it began. It reads only the files that have changed.
    pub fn catch_up(&mut self) -> Result<(), CorpusError> {
        let places = self.course.places()?;
        let known = self.names.iter().map(|it| (it.manifest.to_string(), it.standing));
        if !places.names.iter().map(|it| (it.0.to_string(), it.1)).eq(known) {
            self.version += u64::from(!self.names.is_empty());
            self.names =
                Vec::from_iter(places.names.iter().map(|it| ChangeFiles::beside(it.clone(), self.patience)));
        }
        let surveys = self.names.iter().map(ChangeFiles::survey).collect::<Result<Vec<_>, _>>()?;
        let confirmed = if self.needs_a_manifest { places.confirm(self.patience) } else { Ok(()) };
        let confirmed = confirmed.map(|()| self.course.trail = places.trail);
        // Files may outlast their manifest. But a mount point must not be given any, nor make this forget one.
        let mut names =
            self.names.iter_mut().zip(surveys).filter(|it| confirmed.is_ok() || it.0.files.is_empty());
        let outcome =
            names.try_for_each(|(files, survey)| files.take_in(&survey, &mut self.version, self.restores));
        confirmed.and(outcome)
    }

    /// Changes whenever [`Self::catch_up`] finds that the files hold something else.
    pub fn version(&self) -> u64 {
        self.version
    }

    /// Whether the first file or its witness can be seen, beside any name.
    pub fn is_seen(&self) -> Result<bool, CorpusError> {
        let firsts = [E::STEM, E::WITNESS_STEM].map(|stem| format!("{stem}1"));
        self.names.iter().try_fold(false, |is_seen, it| {
            Ok(is_seen || it.manifest.glance(&firsts, self.patience)?.iter().any(Option::is_some))
        })
    }

    /// The names beside which any files lie.
    pub fn whereabouts(&self) -> String {
        let with_some = self.names.iter().filter(|it| !it.files.is_empty());
        Vec::from_iter(with_some.map(|it| it.manifest.to_string())).join(" and ")
    }

    pub fn at(&mut self, name: usize) -> &mut ChangeFiles<E> {
        &mut self.names[name]
    }
}

impl<E> Deref for Series<E> {
    type Target = [ChangeFiles<E>];

    fn deref(&self) -> &Self::Target {
        &self.names
    }
}

/// The files beside one name of a manifest.
pub struct ChangeFiles<E = Entry> {
    pub manifest: ManifestPlace,
    pub standing: Standing,
    patience: Patience,
    /// The version of each file that has been read, and what it holds. A placeholder holds nothing.
    files: Vec<(Option<Stamp>, Option<E>)>,
    /// A look has come to the end of the series, so no gap lay before that.
    has_seen_the_end: bool,
    has_tried_the_store: bool,
}

/// What the store says of the files, before any is read.
struct Survey {
    versions: BTreeMap<usize, Stamp>,
    /// The highest number that a file or a witness has.
    highest: usize,
}

impl<E: Kind> ChangeFiles<E> {
    fn beside((manifest, standing): (ManifestPlace, Standing), patience: Patience) -> Self {
        Self {
            manifest,
            standing,
            patience,
            files: Vec::new(),
            has_seen_the_end: false,
            has_tried_the_store: false,
        }
    }

    pub fn entries(&self) -> impl Iterator<Item = (ManifestPlace, &E)> {
        (1..).zip(&self.files).filter_map(|(number, file)| Some((self.file(number), file.1.as_ref()?)))
    }

    /// A listing may lag, so the next file and its witness are asked for by name too.
    fn survey(&self) -> Result<Survey, CorpusError> {
        let listed = self.list(E::STEM)?;
        let (may_list, mut versions) = (listed.is_some(), listed.unwrap_or_default());
        let last_of = |versions: &BTreeMap<usize, Stamp>| versions.keys().next_back().copied().unwrap_or(0);
        let mut end = if may_list { last_of(&versions) } else { self.files.len() };
        let (mut is_settled, name) = (self.has_seen_the_end, |number| format!("{}{number}", E::STEM));
        loop {
            if !may_list && !is_settled {
                let further = end + 1..=end + 1 + LONGEST_GAP_SOUGHT;
                let served =
                    self.manifest.glance(&Vec::from_iter(further.clone().map(name)), self.patience)?;
                versions.extend(further.zip(served).filter_map(|(number, it)| Some((number, it?))));
                if last_of(&versions) > end {
                    end = last_of(&versions);
                    continue;
                }
            }
            let first = if may_list { end + 1 } else { 1 };
            let numbers = Vec::from_iter((first..=end + 1).filter(|it| !versions.contains_key(it)));
            let names = numbers.iter().copied().map(name).chain([format!("{}{}", E::WITNESS_STEM, end + 1)]);
            let mut answers = self.manifest.look(&Vec::from_iter(names), self.patience)?;
            let is_attested = answers.pop().flatten().is_some();
            versions.extend(numbers.into_iter().zip(answers).filter_map(|(number, it)| Some((number, it?))));
            if last_of(&versions) == end {
                let witnesses = if may_list && !is_settled { self.list(E::WITNESS_STEM)? } else { None };
                let highest = witnesses.map_or(0, |it| last_of(&it)).max(end + usize::from(is_attested));
                return Ok(Survey { versions, highest });
            }
            (end, is_settled) = (last_of(&versions), false);
        }
    }

    fn list(&self, stem: &str) -> Result<Option<BTreeMap<usize, Stamp>>, CorpusError> {
        let numbered = |(ending, version): (String, Stamp)| {
            ending.parse().ok().filter(|it: &usize| it.to_string() == ending).map(|number| (number, version))
        };
        Ok(self.manifest.list(stem, self.patience)?.map(|it| it.into_iter().filter_map(numbered).collect()))
    }

    /// If it `restores`, it writes back, as far as it can, the files that have gone since they were read.
    fn take_in(&mut self, survey: &Survey, version: &mut u64, restores: bool) -> Result<(), CorpusError> {
        self.has_seen_the_end = false;
        let name = |number: usize| format!("{}{number}", E::STEM);
        let new = survey.versions.range(self.files.len() + 1..).map(|it| name(*it.0));
        let mut ahead = self.manifest.read_ahead(new.collect(), self.patience);
        for number in 1..=survey.highest.max(self.files.len()) {
            let (stamp, known) = (survey.versions.get(&number), self.files.get(number - 1));
            if stamp
                .is_some_and(|it| !it.version.is_empty() && known.is_some_and(|own| own.0.as_ref() == stamp))
            {
                continue;
            }
            if let Some((_, entry)) =
                known.filter(|_| restores && self.standing == Standing::Own && stamp.is_none())
            {
                _ = self.file(number).create(&entry.as_ref().map_or(PLACEHOLDER.into(), encode));
            }
            match (self.read(number, ahead.remove(&name(number)))?, self.files.get_mut(number - 1)) {
                (Some(entry), Some(known)) => {
                    *version += u64::from(known.1 != entry);
                    *known = (stamp.cloned(), entry);
                }
                (Some(entry), None) => {
                    *version += 1;
                    self.files.push((stamp.cloned(), entry));
                }
                (None, _) if number <= survey.highest => {
                    let problem =
                        format!("is missing, though {} go up to {}{}", E::SERIES, E::STEM, survey.highest);
                    return Err(CorpusError::unusable(self.file(number).to_string(), problem, E::IF_LOST));
                }
                (None, _) => {
                    *version += 1;
                    self.files.truncate(number - 1);
                    break;
                }
            }
        }
        self.has_seen_the_end = true;
        Ok(())
    }

    /// Tries to write the next file. Another writer may take that number first.
    pub fn append(&mut self, entry: &E) -> Result<()> {
        self.try_the_store()?;
        let number = self.files.len() + 1;
        let file = self.file(number);
        file.create(&encode(entry)).with_context(|| format!("cannot write {file}"))?;
        let written = self
            .read(number, None)?
            .with_context(|| format!("{file} is not there, though it was just written"))?;
        self.files.push((None, written));
        Ok(())
    }

    /// Fails unless the store lets only one of two writers have a number. In a folder, this also makes the files that have
    /// been read durable, whose writers may have been killed before they could.
    pub fn try_the_store(&mut self) -> Result<()> {
        let trial = self.manifest.beside(TRIAL);
        self.has_tried_the_store = self.has_tried_the_store
            || trial.is_written_only_once(PLACEHOLDER).with_context(|| format!("cannot write {trial}"))?;
        ensure!(self.has_tried_the_store, CouldOverwrite(self.manifest.to_string()));
        Ok(())
    }

    /// Notes that there are as many files as have been read. It first writes the witnesses of writers that were killed,
    /// since a reader that may see only witnesses looks no further than the first that is missing.
    pub fn attest(&self) -> Result<()> {
        let name = |number| format!("{}{number}", E::WITNESS_STEM);
        let mut attested = self.files.len();
        while attested > 0 && self.manifest.glance(&[name(attested)], self.patience)?[0].is_none() {
            attested -= 1;
        }
        (attested + 1..=self.files.len()).map(|it| self.manifest.beside(&name(it))).try_for_each(|witness| {
            witness.create(PLACEHOLDER).with_context(|| format!("cannot write {witness}"))
        })
    }

    #[allow(clippy::option_option, reason = "a file may be missing, or a placeholder")]
    fn read(&self, number: usize, at_hand: Option<Vec<u8>>) -> Result<Option<Option<E>>, CorpusError> {
        let read = || self.manifest.read_beside(&format!("{}{number}", E::STEM), self.patience);
        let Some(bytes) = at_hand.map_or_else(read, |it| Ok(Some(it)))? else {
            return Ok(None);
        };
        if bytes.trim_ascii() == PLACEHOLDER {
            return Ok(Some(None));
        }
        let damaged = || {
            CorpusError::unusable(
                self.file(number).to_string(),
                format!("has {}, but is damaged", E::CONTENT),
                "put it back, or install the version of reshuffle that wrote it",
            )
        };
        decode(&bytes).filter(E::is_valid).map(|entry| Some(Some(entry))).ok_or_else(damaged)
    }

    fn file(&self, number: usize) -> ManifestPlace {
        self.manifest.beside(&format!("{}{number}", E::STEM))
    }
}

#[cfg(test)]
mod tests {
    use reshuffle_plan::{SchemeKind, SizeProfile};

    use super::*;

    #[test]
    fn every_flipped_bit_is_noticed() {
        let settings = JobSpec::of_sizes(SchemeKind::Ring, 2.0, SizeProfile::of(4, |_| 10));
        let entry = Entry { job: "ours".parse().ok(), settings };
        let mut bytes = encode(&entry);
        assert!(decode::<Entry>(&bytes) == Some(entry));
        for bit in 0..bytes.len() * 8 {
            bytes[bit / 8] ^= 1 << (bit % 8);
            assert!(decode::<Entry>(&bytes).is_none(), "bit {bit}");
            bytes[bit / 8] ^= 1 << (bit % 8);
        }
    }
}
