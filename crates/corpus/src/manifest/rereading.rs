//! Finds the taken-down rows that no hash and no unchanged file ties to a manifest, since that reads its files in
//! another way. Such a file is read once more, the former way. See journal/one-test-for-the-same-sample.md.

use std::{collections::BTreeSet, sync::Mutex};

use rayon::prelude::*;
use reshuffle_plan::{SampleId, grid::SampleSet};
use rustc_hash::{FxHashMap, FxHashSet};

use super::{
    format::Files,
    sameness::{FileId, Likeness, Row, Samples, Traits, place_in, start_of},
};
use crate::{
    CorpusError, Location, Patience,
    formats::Input,
    hashing::IndexedFile,
    progress::ProgressMeter,
    source::{File, Renamed, Storage, connect},
};

/// A corpus, with the manifest that it has `now` and a `former` one.
pub struct Rereading<'a> {
    pub corpus: Option<&'a Location>,
    /// Collects the files that the corpus no longer has, or all if there is no corpus. Without it, those are errors.
    pub unread: Option<&'a Unread>,
    pub now: &'a Samples<'a>,
    pub former: &'a Samples<'a>,
}

#[derive(Default)]
pub struct Unread(Mutex<BTreeSet<(Option<String>, Vec<u8>)>>);

impl Unread {
    fn note(&self, row: &Row) {
        self.0.lock().unwrap().insert(Self::name_of(row));
    }

    pub fn has_the_file_of(&self, row: &Row) -> bool {
        self.0.lock().unwrap().contains(&Self::name_of(row))
    }

    pub fn first_path(self) -> Option<Vec<u8>> {
        self.0.into_inner().unwrap().pop_first().map(|it| it.1)
    }

    fn name_of(row: &Row) -> (Option<String>, Vec<u8>) {
        (row.source.map(String::from), row.file.file.path.clone())
    }
}

/// A sample of the former manifest, and the same one now.
pub type Pair<'a> = (Traits<'a>, Traits<'a>);

impl<'a> Rereading<'a> {
    /// The samples, apart from those that are `down`, that are these `taken` rows in an unchanged file. It reads nothing.
    pub fn in_unchanged_files(
        &self,
        taken: &[Traits<'a>],
        down: &SampleSet,
    ) -> Result<Vec<Pair<'a>>, CorpusError> {
        let mut by_place = FxHashMap::<_, Vec<_>>::default();
        taken
            .iter()
            .for_each(|old| old.row.iter().for_each(|it| by_place.entry(it.place).or_default().push(old)));
        let former_of = |new: &Traits| {
            let row = new.row.filter(|_| !down.has(new.id))?;
            let is_same = |old: &&&Traits| {
                old.row.is_some_and(|it| {
                    it.file_id() == row.file_id() && it.file.file.stamp == row.file.file.stamp
                }) || old.likeness_by_row(new) == Likeness::Same
                    && !self.former.has_the_file_of(&row)
                    && old.row.is_some_and(|it| !self.now.has_the_file_of(&it))
            };
            by_place.get(&row.place)?.iter().find(is_same).map(|it| **it)
        };
        let ids = if by_place.is_empty() { 0..0 } else { self.now.all_ids() };
        let found = self.now.matching(ids, |it, _| former_of(it).is_some())?;
        Ok(found.into_iter().filter_map(|new| Some((former_of(&new)?, new))).collect())
    }

    /// As [`Self::in_unchanged_files`], in a file with another name or time.
    ///
    /// A file is a former one if it has its size and gives every row that it gave, unless it has given those all along.
    pub fn in_renamed_files(
        &self,
        taken: &[Traits<'a>],
        down: &SampleSet,
    ) -> Result<Vec<Pair<'a>>, CorpusError> {
        let mut kept = FxHashSet::default();
        for sample in self.now.with_ids(down)? {
            kept.extend(sample.row.map(|it| (it.place, sample.bytes())));
        }
        let is_kept = |it: &Traits| it.row.is_some_and(|row| kept.contains(&(row.place, it.bytes())));
        self.renamed_among(&Vec::from_iter(taken.iter().copied().filter(|it| !is_kept(it))), &|id| {
            !down.has(id)
        })
    }

    /// The samples that are wanted, and are these former `rows` in a file with another name or time.
    pub fn renamed_among(
        &self,
        rows: &[Traits<'a>],
        is_wanted: &(dyn Fn(SampleId) -> bool + Sync),
    ) -> Result<Vec<Pair<'a>>, CorpusError> {
        let (now, former) = (self.now, self.former);
        let mut lost = FxHashMap::<_, Vec<_>>::default();
        for (row, sample) in rows.iter().filter_map(|it| Some((it.row?, it))) {
            if !now.has_the_file_of(&row) {
                lost.entry(row.place).or_default().push((row, *sample));
            }
        }
        let is_in_question = |row: Row| lost.contains_key(&row.place) && !former.has_the_file_of(&row);
        let (ids, mut pairs) = (if lost.is_empty() { 0..0 } else { now.all_ids() }, FxHashMap::default());
        for sample in now.matching(ids, |it, _| it.row.is_some_and(is_in_question) && is_wanted(it.id))? {
            let new = sample.row.expect("only rows are in question");
            for &(old, was) in lost[&new.place].iter().filter(|it| it.0.is_read_unlike(&new)) {
                let pair = pairs.entry((old.file_id(), new.file_id()));
                pair.or_insert((new, Vec::new())).1.push((was, sample));
            }
        }
        let gone = self.gone_among(pairs.values().map(|it| it.0))?;
        pairs.retain(|ids, _| !gone.contains(&ids.1));
        let same = self.giving_the_rows_of(Vec::from_iter(pairs.iter().map(|(ids, it)| (ids.0, it.0))))?;
        let with_other_names = same.iter().filter(|it| it.0 != it.1.file_id());
        let twins = self.giving_the_rows_of(with_other_names.map(|it| (it.1.file_id(), it.1)).collect())?;
        let twins = FxHashSet::from_iter(twins.iter().map(|it| it.0));
        let same =
            same.iter().map(|it| (it.0, it.1.file_id())).filter(|it| it.0 == it.1 || !twins.contains(&it.1));
        Ok(same.flat_map(|it| pairs[&it].1.clone()).collect())
    }

    /// Those of these `candidates` that give the bytes of a `taken` row under its columns.
    pub fn copies_among(
        &self,
        candidates: &[Traits],
        taken: &[Traits],
    ) -> Result<Vec<SampleId>, CorpusError> {
        let hashes = FxHashSet::from_iter(taken.iter().flat_map(Traits::hashes));
        let ways = FxHashMap::from_iter(taken.iter().filter_map(|it| it.row).map(|it| (it.source, it.files)));
        let mut by_file = FxHashMap::default();
        for (id, row) in candidates.iter().filter_map(|it| Some((it.id, it.row?))) {
            if !self.former.has_the_file_of(&row) {
                by_file.entry(row.file_id()).or_insert((row, FxHashMap::default())).1.insert(row.place, id);
            }
        }
        let gone = self.gone_among(by_file.values().map(|it| it.0))?;
        by_file.retain(|id, _| !gone.contains(id));
        let found = by_file.into_par_iter().map(|(_, (row, ids))| {
            let mut found = Vec::new();
            for way in ways.values() {
                self.read(row, (way, &row.file.file.path), &mut |place, own| {
                    found.extend(ids.get(&place).filter(|_| own.iter().any(|it| hashes.contains(it))));
                    true
                })?;
            }
            Ok(found)
        });
        Ok(found.collect::<Result<Vec<_>, CorpusError>>()?.concat())
    }

    /// Notes the files of these rows that the corpus no longer has. Another may have taken the name of one.
    fn gone_among<'p>(
        &self,
        rows: impl Iterator<Item = Row<'p>>,
    ) -> Result<FxHashSet<FileId<'p>>, CorpusError> {
        let Some(unread) = self.unread else { return Ok(FxHashSet::default()) };
        let mut gone = FxHashMap::from_iter(rows.map(|it| (it.file_id(), it)));
        let as_indexed = Rereading { former: self.now, ..*self };
        for (id, _) in as_indexed.giving_the_rows_of(gone.clone().into_iter().collect())? {
            gone.remove(&id);
        }
        gone.values().for_each(|it| unread.note(it));
        Ok(gone.into_keys().collect())
    }

    /// The pairs in which the row's file gives just the rows of the former file, when it is read in that one's place.
    fn giving_the_rows_of<'p>(
        &self,
        pairs: Vec<(FileId<'p>, Row<'p>)>,
    ) -> Result<Vec<(FileId<'p>, Row<'p>)>, CorpusError> {
        let wanted = FxHashSet::from_iter(pairs.iter().map(|it| it.0));
        let (ids, mut files) =
            (if pairs.is_empty() { 0..0 } else { self.former.all_ids() }, FxHashMap::default());
        for sample in
            self.former.matching(ids, |it, _| it.row.is_some_and(|it| wanted.contains(&it.file_id())))?
        {
            let row = sample.row.expect("only rows have files");
            files
                .entry(row.file_id())
                .or_insert((row.files, FxHashMap::default()))
                .1
                .insert(row.place, sample.bytes());
        }
        let same = pairs.into_par_iter().map(|(old, new)| {
            let Some((way, hashes)) = files.get(&old) else { return Ok(None) };
            let mut equal = 0;
            let is_whole = self.read(new, (way, old.1), &mut |place, own| {
                equal += 1;
                hashes.get(&place).is_some_and(|it| own.contains(it))
            })?;
            Ok((is_whole && equal == hashes.len()).then_some((old, new)))
        });
        same.filter_map(Result::transpose).collect()
    }

    /// Reads the file of this row as if these `files` had it at this `path`. It gives each row's place and hashes to
    /// `goes_on`, and returns whether it came to the end.
    fn read(
        &self,
        row: Row,
        (files, path): (&Files, &[u8]),
        goes_on: &mut (dyn FnMut(u64, [u64; 2]) -> bool + Send),
    ) -> Result<bool, CorpusError> {
        let location = match self.corpus {
            Some(Location::Mixture(all)) => {
                all.iter().find(|it| Some(it.name()) == row.source).map(|it| &it.location)
            }
            one => one,
        };
        let Some(Storage::Files(source)) = location.map(|it| connect(it, Patience::Waits)).transpose()?
        else {
            return Ok(false);
        };
        let mut stored = row.file.file.clone();
        // Its hashes then show whether it is still that file.
        if self.unread.is_some() {
            stored.stamp.version.clear();
        }
        let renamed = Renamed { source: &*source, file: &stored };
        let file = File { path: path.into(), ..stored.clone() };
        let (partitioning, meter, mut is_stopped) =
            (files.partitioning(), ProgressMeter::new(&|_| ()), false);
        let input = Input::new(&renamed, &file, &meter);
        let outcome = IndexedFile::read(input, files.context(&partitioning), None, &mut |sample| {
            let place = place_in(files, row.file, &sample.name.key(b""));
            is_stopped = !goes_on(place, [sample.content(), start_of(&sample.hash)]);
            if is_stopped { Err(CorpusError::unusable(String::new(), "is another file", "")) } else { Ok(()) }
        });
        match outcome {
            _ if is_stopped => Ok(false),
            Err(CorpusError::Changed { .. }) if self.unread.is_some() => {
                self.unread.iter().for_each(|it| it.note(&row));
                Ok(false)
            }
            // The former file could be read that way, so a sound one that cannot is another.
            Err(error @ CorpusError::Unusable { .. }) if !error.is_denied() => {
                let own = Input::new(&*source, &stored, &meter);
                IndexedFile::tally(own, row.files.context(&row.files.partitioning())).map(|_| false)
            }
            outcome => outcome.map(|_| true),
        }
    }
}
