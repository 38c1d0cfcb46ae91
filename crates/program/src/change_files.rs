//! The files `MANIFEST.change-1`, `-2` and so on. Each is written once, and has what some job had changed since its
//! last one. Jobs that share a manifest share the numbers. No failure to read a file is taken for the end of them.
//! A file `MANIFEST.made-N` says that change file N was written, so that even the last is missed.
//!
//! [Takedowns](crate::takedowns) are a second series of such files, with other names and numbers of their own.

use std::mem;

use anyhow::{Context, Result, ensure};
use reshuffle_corpus::CorpusError;
use reshuffle_plan::JobSpec;
use reshuffle_wire::record::JobName;
use serde::{Deserialize, Serialize, de::DeserializeOwned};

use crate::pinning::ManifestPlace;

/// Where files cannot be listed, so many numbers after the last are tried.
const LONGEST_GAP_SOUGHT: usize = 8;
/// What an operator leaves in place of a file that is no longer wanted.
const PLACEHOLDER: &[u8] = b"{}";

#[derive(PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Entry {
    pub job: Option<JobName>,
    pub settings: JobSpec,
}

impl Kind for Entry {
    const STEM: &str = "change-";
    const WITNESS_STEM: &str = "made-";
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

/// The files beside one name of a manifest.
pub struct ChangeFiles<E = Entry> {
    manifest: ManifestPlace,
    /// One for each file that has been read. A placeholder has none.
    entries: Vec<Option<E>>,
    /// By all calls of [`Self::catch_up`], also those that it has read again since.
    pub files_read: u64,
}

impl<E: Kind> ChangeFiles<E> {
    pub fn beside(manifest: ManifestPlace) -> Self {
        Self { manifest, entries: Vec::new(), files_read: 0 }
    }

    pub fn entries(&self) -> impl Iterator<Item = (ManifestPlace, &E)> {
        (1..).zip(&self.entries).filter_map(|(number, entry)| Some((self.file(number), entry.as_ref()?)))
    }

    /// Reads the files that have been written since the last call.
    pub fn catch_up(&mut self) -> Result<(), CorpusError> {
        // Listed first, so that a file which is written meanwhile does not look like one after a gap.
        let listed = self.manifest.numbers_beside(E::STEM)?;
        let attested = self.manifest.numbers_beside(E::WITNESS_STEM)?;
        if !self.are_all_still_there(listed.as_deref())? {
            self.put_back();
        }
        let mut highest = listed.iter().chain(&attested).flatten().copied().max();
        loop {
            while let Some(entry) = self.read(self.entries.len() + 1)? {
                self.entries.push(entry);
                self.files_read += 1;
            }
            let next = self.entries.len() + 1;
            if let Some(later) = highest.filter(|&it| it >= next) {
                return Err(CorpusError::unusable(
                    self.file(next).to_string(),
                    format!("is missing, though {} go up to {}{later}", E::SERIES, E::STEM),
                    E::IF_LOST,
                ));
            }
            highest = if listed.is_some() { None } else { self.first_after(next)? };
            if highest.is_none() {
                return Ok(());
            }
        }
    }

    /// Tries to write the next file. Another job may take that number first.
    pub fn append(&mut self, entry: &E) -> Result<()> {
        let number = self.entries.len() + 1;
        let file = self.file(number);
        ensure!(
            number > 1 || self.manifest.read()?.is_some(),
            "there is no manifest at {}; mount it, or correct the master's --manifest",
            self.manifest
        );
        file.create(&mut &encode(entry)[..]).with_context(|| format!("cannot write {file}"))?;
        let written = self.read(number)?;
        ensure!(written.is_some(), "{file} is not there, though it was just written");
        self.entries.extend(written);
        Ok(())
    }

    pub fn next_number(&self) -> usize {
        self.entries.len() + 1
    }

    pub fn next_file(&self) -> ManifestPlace {
        self.file(self.next_number())
    }

    pub fn next_witness(&self) -> ManifestPlace {
        self.witness(self.next_number())
    }

    /// Whether the store lets only one of two writers have a number. In a folder, this also makes the files that have been
    /// read durable, whose writers may have been killed before they could.
    pub fn takes_each_number_once(&self) -> Result<bool> {
        let trial = self.witness(0);
        trial.is_written_only_once(PLACEHOLDER).with_context(|| format!("cannot write {trial}"))
    }

    /// Notes that there are as many files as have been read. It first writes the witnesses of writers that were killed,
    /// since a reader that may see only witnesses looks no further than the first that is missing.
    pub fn attest(&self) -> Result<()> {
        let mut attested = self.entries.len();
        while attested > 0 && !self.is_attested(attested)? {
            attested -= 1;
        }
        (attested + 1..=self.entries.len()).map(|number| self.witness(number)).try_for_each(|witness| {
            witness.create(&mut &PLACEHOLDER[..]).with_context(|| format!("cannot write {witness}"))
        })
    }

    /// Writes the files that have gone since they were read, as far as it can, and forgets them all.
    fn put_back(&mut self) {
        for (number, entry) in (1..).zip(mem::take(&mut self.entries)) {
            if matches!(self.read(number), Ok(None)) {
                _ = self.file(number).create(&mut &entry.map_or(PLACEHOLDER.into(), |it| encode(&it))[..]);
            }
        }
    }

    pub fn is_attested(&self, number: usize) -> Result<bool, CorpusError> {
        is_served(&self.witness(number))
    }

    fn witness(&self, number: usize) -> ManifestPlace {
        self.manifest.beside(&format!("{}{number}", E::WITNESS_STEM))
    }

    fn are_all_still_there(&self, listed: Option<&[usize]>) -> Result<bool, CorpusError> {
        let Some(last) = self.entries.last() else { return Ok(true) };
        let count = self.entries.len();
        Ok(listed.is_none_or(|numbers| numbers.iter().filter(|it| (1..=count).contains(it)).count() == count)
            && self.read(count)?.as_ref() == Some(last))
    }

    /// A number that shows that this one is not the end.
    fn first_after(&self, missing: usize) -> Result<Option<usize>, CorpusError> {
        if self.is_attested(missing)? {
            return Ok(Some(missing));
        }
        for number in missing + 1..=missing + LONGEST_GAP_SOUGHT {
            if is_served(&self.file(number))? {
                return Ok(Some(number));
            }
        }
        Ok(None)
    }

    #[allow(clippy::option_option, reason = "a file may be missing, or a placeholder")]
    fn read(&self, number: usize) -> Result<Option<Option<E>>, CorpusError> {
        let Some(bytes) = self.manifest.read_beside(&format!("{}{number}", E::STEM))? else {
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

fn is_served(file: &ManifestPlace) -> Result<bool, CorpusError> {
    match file.read() {
        Err(error) if error.is_denied() => Ok(false),
        outcome => outcome.map(|bytes| bytes.is_some()),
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
