//! Holds each plain tar shard to the checksum files that name it. That takes a pass of its own, since readers skip
//! padding. They count even if they are excluded, since that is how they are kept from being samples.

use std::collections::{BTreeMap, BTreeSet};

use reshuffle_corpus::{
    CorpusError,
    vet::{
        ByHolders, Doubt, DoubtKind, File, FileKind, Input, NamedHash, Source, Verdict, extension, file_name,
        folder_of, hash_of_checksums, on_threads, read_pieces,
    },
};

use super::{Vetting, checksum_list, if_readable, listed_files::has_a_page_for_any_path};

/// Enough for half a million shards.
const MOST_BYTES: u64 = 64 << 20;
/// What is looked for where the corpus names its files: in the first shard's folder, and after each shard's name.
const LISTS: [&str; 2] = ["SHA256SUMS", "MD5SUMS"];
const ENDINGS: [&str; 2] = [".sha256", ".md5"];

/// What a checksum file says of one shard.
struct Claim<'a> {
    shard: &'a File,
    /// The name in each line that may mean the shard, with its checksum. One of them must be right.
    lines: Vec<(String, Vec<u8>)>,
}

/// A checksum file that has been read.
struct List<'a> {
    path: Vec<u8>,
    hash: String,
    claims: Vec<Claim<'a>>,
    /// Completes "until the list ...", if some of it cannot be read.
    flaw: Option<String>,
    /// A shard that the unread part may speak of.
    unchecked: Option<&'a File>,
}

/// All checksum files of a corpus.
#[derive(Default)]
pub struct Checksums<'a> {
    lists: Vec<List<'a>>,
    /// Lines for the user about the files that were not used in full.
    pub notices: Vec<String>,
}

fn first_guesses(shard: &[u8]) -> Vec<Vec<u8>> {
    let lists = LISTS.iter().map(|it| [folder_of(shard), it.as_bytes()].concat());
    lists.chain(ENDINGS.iter().map(|it| [shard, it.as_bytes()].concat())).collect()
}

/// A fingerprint of the checksum files that a listing does not give, so that new ones make a manifest out of date.
pub fn unlisted_checksums(source: &dyn Source, first_shard: Option<&[u8]>) -> Result<u128, CorpusError> {
    let paths = first_shard.filter(|_| !source.is_a_whole_folder()).map(first_guesses).unwrap_or_default();
    let found = on_threads(paths.len(), paths, |path| source.companion(&path))?;
    Ok(found.iter().flatten().map(|(_, file)| file.fingerprint()).fold(0, u128::wrapping_add))
}

impl Vetting<'_> {
    pub fn read_checksums(&self) -> Result<Checksums<'_>, CorpusError> {
        // macOS keeps a file's attributes in a second one, whose name begins with `._`.
        let is_a_list = |name: &[u8]| hash_of_checksums(name).is_some() && !name.starts_with(b"._");
        let listed = || self.records.iter().filter(|it| is_a_list(file_name(&it.path)));
        let shards = || self.files.iter().filter(|it| self.is_plain_tar(it) && !self.is_waived(&it.path));
        let (Some(first), Some(first_new)) = (shards().next(), shards().find(|it| self.needs_a_checksum(it)))
        else {
            let unused = listed().filter(|_| !self.files.iter().any(|it| self.is_plain_tar(it)));
            let notices = Vec::from_iter(self.notice_of_unused(unused.map(|it| &it.path[..])));
            return Ok(Checksums { notices, ..Default::default() });
        };
        let threads = self.source.useful_concurrency();
        let tars = &Vec::from_iter(self.files.iter().filter(|it| self.is_plain_tar(it)));
        let mut lists =
            on_threads(threads, listed().collect(), |list| self.read_list(self.input(list), tars))?;
        if !self.source.is_a_whole_folder() {
            let look_for = |path: Vec<u8>| match self.source.companion(&path)? {
                Some((source, list)) => self.read_list(Input::new(&*source, &list, self.meter), tars),
                None => Ok(None),
            };
            let probed = [&first.path[..], &first_new.path[..]];
            let guesses = BTreeSet::from_iter(probed.into_iter().flat_map(first_guesses));
            lists.extend(on_threads(threads, Vec::from_iter(guesses), look_for)?);
            let endings =
                probed.map(|path| lists.iter().flatten().filter_map(move |it| it.path.strip_prefix(path)));
            let endings = BTreeSet::from_iter(endings.into_iter().flatten());
            let others = shards().filter(|it| self.needs_a_checksum(it)).skip(1);
            let others = others.flat_map(|it| endings.iter().map(|&end| [&it.path, end].concat())).collect();
            lists.extend(on_threads(threads, others, look_for)?);
        }
        let mut lists = Vec::from_iter(lists.into_iter().flatten());
        lists.sort_unstable_by(|a, b| a.path.cmp(&b.path));
        let unused = lists.iter().filter(|it| it.claims.is_empty());
        let mut notices = Vec::from_iter(self.notice_of_unused(unused.map(|it| &it.path[..])));
        notices.extend(lists.iter().filter(|it| !it.claims.is_empty()).find_map(|list| {
            let (name, flaw) = (self.source.name(&list.path), list.flaw.as_ref()?);
            Some(format!("a part of {name} is not used until it {flaw}"))
        }));
        Ok(Checksums { lists, notices })
    }

    /// Reads each shard that has a checksum.
    pub fn find_wrong_checksum(&self, checksums: &Checksums, by_holders: ByHolders) -> Verdict {
        let unread = checksums.lists.iter().find_map(|list| {
            let (shard, flaw) = list.unchecked.zip(list.flaw.as_ref())?;
            let problem = format!("cannot be checked until {} {flaw}", self.source.name(&list.path));
            Some(Doubt::new(DoubtKind::UnreadChecksums, self.source.name(&shard.path), problem))
        });
        if unread.is_some() {
            return Ok(unread);
        }
        let mut by_shard = BTreeMap::<_, Vec<_>>::new();
        for list in &checksums.lists {
            for claim in list.claims.iter().filter(|it| self.needs_a_checksum(it.shard)) {
                by_shard.entry(&claim.shard.path).or_default().push((list, claim));
            }
        }
        let hashes_in =
            |claims: &[(&List, _)]| Vec::from_iter(claims.iter().map(|(list, _)| list.hash.clone()));
        let known = by_holders(&by_shard.iter().map(|(&path, it)| (path.clone(), hashes_in(it))).collect())?;
        let hold = |(path, claims): (_, Vec<_>)| {
            let known = known.get(path).filter(|it: &&Vec<_>| it.len() == claims.len()).cloned();
            let found = known.map_or_else(|| self.checksums_for(&claims), |it| Ok(Some(it)))?;
            Ok::<_, CorpusError>(found.and_then(|found| self.hold_to(&claims, found)))
        };
        let doubts = on_threads(self.source.useful_concurrency(), by_shard.into_iter().collect(), hold)?;
        Ok(doubts.into_iter().flatten().min_by(|a, b| a.name.cmp(&b.name)))
    }

    fn is_plain_tar(&self, file: &File) -> bool {
        self.kind(&file.path) == FileKind::Tar
    }

    fn needs_a_checksum(&self, file: &File) -> bool {
        self.is_plain_tar(file) && !self.is_waived(&file.path) && !self.accepted.contains(&file.path)
    }

    /// Passes over the lists that are samples, and those of a shard that the user has left out.
    fn notice_of_unused<'p>(&self, lists: impl Iterator<Item = &'p [u8]>) -> Option<String> {
        let is_meant = |list: &[u8]| {
            self.file(list).is_some() || own_shard(list).is_some_and(|shard| self.exclude.excuses(shard))
        };
        let mut lists = lists.filter(|list| !is_meant(list));
        let first = self.source.name(lists.next()?);
        let more = Some(lists.count()).filter(|&it| it > 0).map(|it| format!(" (and {it} more)"));
        let more = more.unwrap_or_default();
        Some(format!("{first}{more} is not used: it gives the checksum of no plain tar shard of the corpus"))
    }

    /// Returns `None` for the page that a web site has at every path. `tars` are all plain shards, sorted by path.
    fn read_list<'f>(&self, input: Input, tars: &[&'f File]) -> Result<Option<List<'f>>, CorpusError> {
        let path = &input.file.path;
        let Some(hash) = hash_of_checksums(file_name(path)) else { return Ok(None) };
        let digits = NamedHash::new(&hash).map_or(0, |it| it.finish().len());
        let text = if_readable(self.source, input.read(0..input.size().min(MOST_BYTES)))?;
        let (lines, flaw) = match &text {
            None => (Vec::new(), Some("can be read".into())),
            Some(_) if input.size() > MOST_BYTES => {
                (Vec::new(), Some(format!("has under {} MiB", MOST_BYTES >> 20)))
            }
            Some(text) => checksum_list::parse(text, digits),
        };
        if lines.is_empty() && has_a_page_for_any_path(self.source)? {
            return Ok(None);
        }
        // A list of several lines speaks of the shards that it names, even if it is called `dataset.tar.md5`.
        let (folder, own) = (folder_of(path), own_shard(path).filter(|_| lines.len() <= 1));
        let rest = &tars[tars.partition_point(|it| &it.path[..] < own.unwrap_or(folder))..];
        let is_subject = |it: &&File| own.map_or_else(|| it.path.starts_with(folder), |own| it.path == own);
        let subjects = &rest[..rest.partition_point(is_subject)];
        let placed = match (own, &lines[..]) {
            // A shard's own file means that shard, whatever name it gives.
            (Some(_), [line]) => subjects.iter().map(|&shard| (shard, vec![line])).collect(),
            _ => checksum_list::place(&lines, folder, subjects, |path| self.exclude.excuses(path)),
        };
        let claims = Vec::from_iter(placed.into_iter().map(|(shard, lines)| {
            let lines = lines.iter().map(|it| (String::from_utf8_lossy(it.name).into(), it.digits.into()));
            Claim { shard, lines: lines.collect() }
        }));
        let claimed = BTreeSet::from_iter(claims.iter().map(|it| &it.shard.path));
        let unchecked =
            subjects.iter().copied().find(|it| self.needs_a_checksum(it) && !claimed.contains(&it.path));
        Ok(Some(List { path: path.clone(), hash, claims, flaw, unchecked }))
    }

    /// The claims are all of one shard. `None` if that cannot be read.
    fn checksums_for(&self, claims: &[(&List, &Claim)]) -> Result<Option<Vec<String>>, CorpusError> {
        let shard = claims[0].1.shard;
        let mut hashes = Vec::from_iter(
            claims.iter().map(|(list, _)| NamedHash::new(&list.hash).expect("a list has a known hash")),
        );
        let read = read_pieces(&mut self.input(shard).reader(), shard.stamp.bytes, |piece| {
            hashes.iter_mut().for_each(|it| it.update(piece));
            Ok(())
        });
        Ok(if_readable(self.source, read)?.map(|()| hashes.into_iter().map(NamedHash::finish).collect()))
    }

    fn hold_to(&self, claims: &[(&List, &Claim)], checksums: Vec<String>) -> Option<Doubt> {
        let problem = claims.iter().zip(checksums).find_map(|((list, claim), found)| {
            let is_right =
                claim.lines.iter().any(|(_, digits)| digits.eq_ignore_ascii_case(found.as_bytes()));
            let name =
                Some(&claim.lines[0].0).filter(|name| !name.is_empty()).map(|name| format!(" for {name}"));
            let (list, name) = (self.source.name(&list.path), name.unwrap_or_default());
            (!is_right).then(|| format!("does not have the checksum that {list} gives{name}"))
        });
        problem.map(|it| Doubt::new(DoubtKind::ShortShard, self.source.name(&claims[0].1.shard.path), it))
    }
}

/// The path of `0.tar`, for a list that is named like `0.tar.md5`.
fn own_shard(list: &[u8]) -> Option<&[u8]> {
    let shard = list[..list.len() - extension(list).len()].strip_suffix(b".")?;
    extension(shard).eq_ignore_ascii_case(b"tar").then_some(shard)
}
