//! Holds each plain tar shard to the checksum files that name it. That takes a pass of its own, since readers skip
//! padding. They count even if they are excluded, since that is how they are kept from being samples.

use std::{collections::BTreeMap, sync::LazyLock};

use regex::bytes::Regex;

use super::{Verdict, Vetting, if_readable};
use crate::{
    CorpusError,
    doubt::{Doubt, DoubtKind},
    file_kind::{FileKind, extension, file_name, folder_of, hash_of_checksums},
    formats::{Input, NamedHash, read_pieces},
    parallel::on_threads,
    source::{File, Source},
};

/// Enough for half a million shards.
const MOST_BYTES: u64 = 64 << 20;
/// What is looked for where the corpus names its files: in the first shard's folder, and after each shard's name.
const LISTS: [&str; 2] = ["SHA256SUMS", "MD5SUMS"];
const ENDINGS: [&str; 2] = [".sha256", ".md5"];

/// What a checksum file says of one shard.
struct Claim<'a> {
    list: Vec<u8>,
    shard: &'a File,
    hash: String,
    /// Absent if the list cannot be decoded.
    digits: Option<Vec<u8>>,
}

fn first_guesses(shard: &[u8]) -> Vec<Vec<u8>> {
    let lists = LISTS.iter().map(|it| [folder_of(shard), it.as_bytes()].concat());
    lists.chain(ENDINGS.iter().map(|it| [shard, it.as_bytes()].concat())).collect()
}

/// Of the checksum files that a listing does not give, so that new ones make a manifest out of date.
pub fn unlisted_checksums(source: &dyn Source, first_shard: Option<&[u8]>) -> Result<u128, CorpusError> {
    let paths = first_shard.filter(|_| !source.is_a_whole_folder()).map(first_guesses).unwrap_or_default();
    let found = on_threads(paths.len(), paths, |path| source.companion(&path))?;
    Ok(found.iter().flatten().map(|(_, file)| file.fingerprint()).fold(0, u128::wrapping_add))
}

impl Vetting<'_> {
    pub fn find_wrong_checksum(&self) -> Verdict {
        let shards = || self.files.iter().filter(|it| self.needs_a_checksum(it));
        let Some(first) = shards().next() else { return Ok(None) };
        let threads = self.source.useful_concurrency();
        let mut claims =
            on_threads(threads, self.records.iter().collect(), |list| self.claims_in(self.input(list)))?;
        if !self.source.is_a_whole_folder() {
            let look_for = |path: Vec<u8>| match self.source.companion(&path)? {
                Some((source, list)) => self.claims_in(Input::new(&*source, &list, self.meter)),
                None => Ok(Vec::new()),
            };
            claims.extend(on_threads(threads, first_guesses(&first.path), look_for)?);
            let ending = claims.iter().flatten().find_map(|it| it.list.strip_prefix(&first.path[..]));
            let of_the_job = if ending.is_none() { self.ending_of_the_jobs_lists()? } else { None };
            let ending = ending.or(of_the_job.as_deref());
            let others = shards().skip(1).filter_map(|it| Some([&it.path, ending?].concat())).collect();
            claims.extend(on_threads(threads, others, look_for)?);
        }
        let mut by_shard = BTreeMap::<_, Vec<_>>::new();
        claims.into_iter().flatten().for_each(|it| by_shard.entry(&it.shard.path).or_default().push(it));
        Ok(on_threads(threads, by_shard.into_values().collect(), |it| self.hold_to(&it))?
            .into_iter()
            .flatten()
            .next())
    }

    /// What follows the name of the first shard that the job already has in that of its checksum's file.
    fn ending_of_the_jobs_lists(&self) -> Result<Option<Vec<u8>>, CorpusError> {
        let is_the_jobs =
            |it: &&File| self.kind(&it.path) == FileKind::Tar && self.accepted.contains(&it.path);
        let Some(shard) = self.files.iter().find(is_the_jobs) else { return Ok(None) };
        for path in first_guesses(&shard.path) {
            if let Some(ending) = path.strip_prefix(&shard.path[..])
                && self.source.companion(&path)?.is_some()
            {
                return Ok(Some(ending.into()));
            }
        }
        Ok(None)
    }

    fn needs_a_checksum(&self, file: &File) -> bool {
        self.kind(&file.path) == FileKind::Tar
            && !self.is_waived(&file.path)
            && !self.accepted.contains(&file.path)
    }

    fn claims_in(&self, input: Input) -> Result<Vec<Claim<'_>>, CorpusError> {
        // GNU's tools write the hash before the name, and BSD's after it.
        static LINE: LazyLock<Regex> = LazyLock::new(|| {
            let (gnu, bsd) =
                (r"([[:xdigit:]]+)[ \t]*\*?(?:\./)?(.*)", r"[\w-]+ ?\((?:\./)?(.*)\) ?= ([[:xdigit:]]+)");
            Regex::new(&format!(r"(?mR-u)^(?:\xef\xbb\xbf)?(?:{bsd}|{gnu})$")).unwrap()
        });
        let list = input.file;
        let Some(hash) = hash_of_checksums(file_name(&list.path)) else { return Ok(Vec::new()) };
        let length = NamedHash::new(&hash).map(|it| it.finish().len());
        let namesake = self.file(&list.path[..list.path.len() - extension(&list.path).len() - 1]);
        let text = if_readable(input.read(0..list.stamp.bytes.min(MOST_BYTES)))?.unwrap_or_default();
        let claim = |shard, digits| Claim { list: list.path.clone(), shard, hash: hash.clone(), digits };
        if text.starts_with(b"\xff\xfe") {
            let beside = self
                .files
                .iter()
                .filter(|it| namesake.is_none() && folder_of(&it.path) == folder_of(&list.path));
            return Ok(beside
                .chain(namesake)
                .filter(|it| self.needs_a_checksum(it))
                .map(|it| claim(it, None))
                .collect());
        }
        let lines = Vec::from_iter(LINE.captures_iter(&text).filter_map(|line| {
            let (name, digits) = (line.get(1).or(line.get(4))?, line.get(2).or(line.get(3))?);
            (Some(digits.len()) == length).then_some((name.as_bytes(), digits.as_bytes()))
        }));
        let (own_folder, full_name) = (folder_of(&list.path), self.source.name(&list.path));
        let named = |name: &[u8]| {
            // As after `sha256sum data/*.tar > data/SHA256SUMS`.
            let is_from_above = folder_of(full_name.as_bytes()).ends_with(&[b"/", folder_of(name)].concat());
            let beside = || self.file(&[own_folder, file_name(name)].concat());
            self.file(&[own_folder, name].concat()).or_else(|| beside().filter(|_| is_from_above))
        };
        let claims = lines.iter().filter_map(|&(name, digits)| {
            let shard = namesake.filter(|_| lines.len() == 1).or_else(|| named(name))?;
            self.needs_a_checksum(shard).then(|| claim(shard, Some(digits.into())))
        });
        Ok(claims.collect())
    }

    /// These are all of one shard.
    fn hold_to(&self, claims: &[Claim]) -> Verdict {
        let shard = claims[0].shard;
        let mut hashes = Vec::from_iter(
            claims.iter().map(|it| NamedHash::new(&it.hash).expect("a claim has a known hash")),
        );
        let read = read_pieces(&mut self.input(shard).reader(), shard.stamp.bytes, |piece| {
            hashes.iter_mut().for_each(|it| it.update(piece));
            Ok(())
        });
        let problem = claims.iter().zip(hashes).find_map(|(claim, hash)| {
            let list = self.source.name(&claim.list);
            match &claim.digits {
                Some(digits) if digits.eq_ignore_ascii_case(hash.finish().as_bytes()) => None,
                Some(_) => Some(format!("does not have the checksum that {list} gives")),
                None => Some(format!("cannot be checked until {list} is saved as UTF-8, and not as UTF-16")),
            }
        });
        Ok(if_readable(read)?
            .and(problem)
            .map(|it| Doubt::new(DoubtKind::ShortShard, self.source.name(&shard.path), it)))
    }
}
