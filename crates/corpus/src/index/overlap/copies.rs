//! Finds the job's files by their contents. Lone samples such as labels may be alike by chance, so one is left out only
//! with its whole folder, or if it was dropped. What merely looks like a copy is for the user to settle.

use std::collections::{BTreeMap, BTreeSet};

use rustc_hash::{FxHashMap, FxHashSet};

use super::{Overlap, Pair};
use crate::{
    CorpusError, Manifest,
    file_kind::{file_name, folder_of},
    formats::Input,
    hashing::{ByPath, IndexedFile},
    manifest::{Tally, scan},
    progress::ProgressMeter,
    seal::seal,
    source::{File, Renamed},
};

/// One of the job's folders, and one of the offer's. Each is empty or ends in a slash.
type Folders<'a> = (&'a [u8], &'a [u8]);

impl Pair<'_> {
    pub(super) fn match_copies(&self, overlap: &mut Overlap) -> Result<(), CorpusError> {
        let is_open = |it: &&IndexedFile| !it.samples.is_empty() && !overlap.known.contains(&it.file.path);
        let open = Vec::from_iter(self.offer.files.values().filter(is_open));
        let mut by_contents = FxHashMap::<Tally, Vec<_>>::default();
        self.files.values().for_each(|it| by_contents.entry(it.samples).or_default().push(it));
        let mut by_name = FxHashMap::<_, Vec<_>>::default();
        self.files
            .values()
            .for_each(|it| by_name.entry((it.samples, file_name(&it.file.path))).or_default().push(it));
        let is_shard = |it: &IndexedFile| {
            it.samples.count > 1 || it.copy.is_some() && !self.offer.wanted.matches(&it.file.path)
        };
        // For each pair, how many files agree in their path, and in contents that no other file of the source has.
        let mut alike = BTreeMap::<Folders, usize>::from([((&b""[..], &b""[..]), 0)]);
        for (offered, twins) in open.iter().filter_map(|it| Some((it, by_contents.get(&it.samples)?))) {
            let path = &offered.file.path;
            let is_dropped =
                offered.file.stamp.bytes > 0 && twins.iter().all(|it| self.spent.contains(&it.file.path));
            if is_shard(offered) {
                overlap.copies.insert(path.clone());
            } else if is_dropped {
                overlap.dropped.extend((!self.offer.wanted.matches(path)).then(|| path.clone()));
                continue;
            }
            if let Some([own]) = by_name.get(&(offered.samples, file_name(path))).map(Vec::as_slice) {
                folders_above_a_shared_end(&own.file.path, path)
                    .into_iter()
                    .for_each(|it| *alike.entry(it).or_default() += usize::from(twins.len() == 1));
            }
        }
        let successors = self.match_folders(alike, overlap);
        self.match_successors(&successors, overlap)?;
        let shards = Vec::from_iter(
            open.into_iter().filter(|it| is_shard(it) && !overlap.copies.contains(&it.file.path)),
        );
        self.match_shards_read_otherwise(&shards, overlap)?;
        self.match_repacked_tars(&shards, overlap)
    }

    /// Returns each dropped shard of the job's with the other file that has taken its name.
    fn match_folders(&self, alike: BTreeMap<Folders, usize>, overlap: &mut Overlap) -> Vec<[&[u8]; 2]> {
        let mut successors = Vec::new();
        let [ours, theirs] = [&self.files, self.offer.files].map(sorted);
        for ((own_folder, folder), agreeing) in alike {
            let (ours, theirs) = (under(&ours, own_folder), under(&theirs, folder));
            let (fewer, start) =
                if ours.len() < theirs.len() { (ours, own_folder.len()) } else { (theirs, folder.len()) };
            let namesakes = Vec::from_iter(fewer.iter().filter_map(|it| {
                let [own, offered] =
                    [own_folder, folder].map(|above| [above, &it.file.path[start..]].concat());
                self.files.get(&own).zip(self.offer.files.get(&offered))
            }));
            let is_needed = |own: &IndexedFile| !self.spent.contains(&own.file.path);
            let needed = || namesakes.iter().filter(|(own, _)| is_needed(own));
            let differing =
                needed().filter(|(own, offered)| self.compare(own, offered) != Some(true)).count();
            let is_whole = needed().count() > 0
                && ours.iter().filter(|it| is_needed(it)).nth(needed().count()).is_none();
            // What has taken a dropped file's name may be its correction.
            let (suspects, others): (Vec<_>, Vec<_>) = namesakes
                .iter()
                .copied()
                .partition(|(own, offered)| is_needed(own) || self.compare(own, offered) != Some(false));
            let shards =
                others.into_iter().filter(|(own, offered)| own.samples.count.max(offered.samples.count) > 1);
            successors.extend(shards.map(|(own, offered)| [&own.file.path[..], &offered.file.path]));
            let paths = suspects.iter().map(|(_, offered)| offered.file.path.clone());
            let is_proof = (ours.len() == self.files.len() || agreeing > 0) && needed().count() > 1;
            if is_whole && differing == 0 && is_proof {
                overlap.copies.extend(paths.filter(|it| !self.offer.wanted.matches(it)));
            } else if is_whole && differing == 0 || agreeing > differing {
                overlap.doubtful.extend(paths);
            } else {
                let shards = needed().filter(|(own, _)| own.samples.count > 1);
                overlap.namesakes.extend(shards.map(|(_, offered)| offered.file.path.clone()));
            }
        }
        successors
    }

    /// A dropped shard's successor is in doubt if it still has any of its samples.
    fn match_successors(&self, pairs: &[[&[u8]; 2]], overlap: &mut Overlap) -> Result<(), CorpusError> {
        if !pairs.is_empty() {
            let ours = hashes(self.manifest, pairs.iter().map(|[own, _]| *own))?;
            let theirs = hashes(self.offer.manifest, pairs.iter().map(|[_, offered]| *offered))?;
            let sharing = pairs.iter().filter(|[own, offered]| !ours[own].is_disjoint(&theirs[offered]));
            overlap.doubtful.extend(sharing.map(|[_, offered]| offered.to_vec()));
        }
        Ok(())
    }

    /// A shard's rows also depend on its folder, its neighbours and the flags. So it is read as the job's own was.
    fn match_shards_read_otherwise(
        &self,
        shards: &[&IndexedFile],
        overlap: &mut Overlap,
    ) -> Result<(), CorpusError> {
        let (ours, theirs) = (self.indexed.partitioning(), self.offer.indexed.partitioning());
        let [own_flags, flags] =
            [self.indexed, self.offer.indexed].map(|it| (it.selection.within_a_file(), it.encoding));
        let shape = |it: &IndexedFile| (it.file.stamp.bytes, it.samples.count);
        let mut readings = FxHashMap::<_, BTreeMap<_, Vec<&IndexedFile>>>::default();
        for own in self.files.values().filter(|it| it.copy.is_some()) {
            let reading = (seal(&ours.values(&own.file.path), 0), own.note.conversion);
            readings.entry(shape(own)).or_default().entry(reading).or_default().push(own);
        }
        for offered in shards {
            let values = theirs.values(&offered.file.path);
            let reading = (seal(&values, 0), offered.note.conversion);
            for (own_reading, alike) in readings.get(&shape(offered)).into_iter().flatten() {
                let own_values = ours.values(&alike[0].file.path);
                let is_of_another_partition =
                    values.iter().any(|it| own_values.iter().any(|own| own.0 == it.0 && own.1 != it.1));
                if is_of_another_partition || (own_reading, &own_flags) == (&reading, &flags) {
                    continue;
                }
                let source = Renamed { source: self.offer.source, file: &offered.file };
                let file = File { path: alike[0].file.path.clone(), ..offered.file.clone() };
                match IndexedFile::tally(
                    Input::new(&source, &file, &ProgressMeter::new(&|_| {})),
                    self.indexed.context(&ours),
                ) {
                    Ok(read) if alike.iter().any(|it| it.samples == read.samples) => {
                        overlap.copies.insert(offered.file.path.clone());
                        break;
                    }
                    Err(error) if error.is_transient() || error.is_denied() => return Err(error),
                    _ => {}
                }
            }
        }
        Ok(())
    }

    /// The samples of a compressed tar are stored compressed, so only their names and sizes can be compared.
    fn match_repacked_tars(&self, shards: &[&IndexedFile], overlap: &mut Overlap) -> Result<(), CorpusError> {
        let forms = FxHashSet::from_iter(self.files.values().map(|it| (it.samples.stems, it.copy.is_some())));
        let repacked = Vec::from_iter(
            shards
                .iter()
                .filter(|it| it.samples.stems > 0 && forms.contains(&(it.samples.stems, it.copy.is_none()))),
        );
        if !repacked.is_empty() {
            let (ours, theirs) = (outlines(self.manifest)?, outlines(self.offer.manifest)?);
            let ours =
                BTreeSet::from_iter(self.files.iter().map(|(path, it)| (ours.get(path), it.copy.is_some())));
            let same =
                repacked.iter().filter(|it| ours.contains(&(theirs.get(&it.file.path), it.copy.is_none())));
            overlap.doubtful.extend(same.map(|it| it.file.path.clone()));
        }
        Ok(())
    }
}

/// The hashes of these files' samples.
fn hashes<'a>(
    manifest: &Manifest,
    paths: impl Iterator<Item = &'a [u8]>,
) -> Result<FxHashMap<&'a [u8], FxHashSet<[u8; 32]>>, CorpusError> {
    let mut hashes = FxHashMap::from_iter(paths.map(|path| (path, FxHashSet::default())));
    for batch in scan(manifest) {
        for (file, sample) in batch? {
            if let Some((&path, _)) = hashes.get_key_value(&file.path[..]) {
                hashes.entry(path).or_default().insert(sample.hash);
            }
        }
    }
    Ok(hashes)
}

/// For each file, a checksum of its samples' names and sizes.
fn outlines(manifest: &Manifest) -> Result<FxHashMap<Vec<u8>, u128>, CorpusError> {
    let mut outlines = FxHashMap::default();
    for batch in scan(manifest) {
        for (file, sample) in batch? {
            *outlines.entry(file.path).or_default() ^=
                twox_hash::XxHash3_128::oneshot(&seal(&(sample.name, sample.uncompressed_size), 0));
        }
    }
    Ok(outlines)
}

/// Each pair of folders below which the two paths are the same.
fn folders_above_a_shared_end<'a>(mut one: &'a [u8], mut other: &'a [u8]) -> Vec<Folders<'a>> {
    let mut folders = Vec::new();
    while !one.is_empty() && file_name(one) == file_name(other) {
        let above = [one, other].map(folder_of);
        folders.push(above.into());
        [one, other] = above.map(|it| it.strip_suffix(b"/").unwrap_or(it));
    }
    folders
}

fn sorted(files: &ByPath) -> Vec<&IndexedFile> {
    let mut files = Vec::from_iter(files.values());
    files.sort_unstable_by_key(|it| &it.file.path);
    files
}

fn under<'a>(sorted: &'a [&'a IndexedFile], folder: &[u8]) -> &'a [&'a IndexedFile] {
    let rest = &sorted[sorted.partition_point(|it| &it.file.path[..] < folder)..];
    &rest[..rest.partition_point(|it| it.file.path.starts_with(folder))]
}
