//! Finds the rows of a file that has been renamed, and is now read in another way too. No hash ties those to the rows
//! that it had, so the file is read once more as it was read then. See journal/one-test-for-the-same-sample.md.

use rayon::prelude::*;
use reshuffle_plan::{SampleId, grid::SampleSet};
use rustc_hash::{FxHashMap, FxHashSet};

use super::sameness::{Row, Samples, Traits, place_in, start_of};
use crate::{
    CorpusError, Location, Patience,
    formats::Input,
    hashing::IndexedFile,
    progress::ProgressMeter,
    source::{File, Renamed, Storage, connect},
};

/// The samples `now` in the `corpus`, apart from those that are `down`, that are these rows of a `former` manifest.
///
/// A file is a former one if that has gone, and it is new, has the same size, and gives every row that the other gave.
pub fn rows_again(
    rows: &[Traits],
    former: &Samples,
    now: &Samples,
    down: &SampleSet,
    corpus: &Location,
) -> Result<Vec<SampleId>, CorpusError> {
    let mut lost = FxHashMap::<_, Vec<_>>::default();
    for row in rows.iter().filter_map(|it| it.row).filter(|it| !now.has_the_file_of(it)) {
        lost.entry(row.place).or_default().push(row);
    }
    if lost.is_empty() {
        return Ok(Vec::new());
    }
    let is_in_question = |row: Row| lost.contains_key(&row.place) && !former.has_the_file_of(&row);
    let mut pairs = FxHashMap::default();
    for sample in
        now.matching(now.all_ids(), |it, _| it.row.is_some_and(is_in_question) && !down.has(it.id))?
    {
        let new = sample.row.expect("only rows are in question");
        for &old in lost[&new.place].iter().filter(|it| it.is_read_unlike(&new)) {
            pairs.entry((old.file_id(), new.file_id())).or_insert((old, new, Vec::new())).2.push(sample.id);
        }
    }
    let old_files = FxHashSet::from_iter(pairs.keys().map(|it| it.0));
    let ids = if pairs.is_empty() { 0..0 } else { former.all_ids() };
    let mut old_rows = FxHashMap::<_, FxHashMap<_, _>>::default();
    for sample in former.matching(ids, |it, _| it.row.is_some_and(|it| old_files.contains(&it.file_id())))? {
        let row = sample.row.expect("only rows have files");
        old_rows.entry(row.file_id()).or_default().insert(row.place, sample.content.unwrap_or(sample.stored));
    }
    let same = pairs.into_par_iter().map(|((old_file, _), (old, new, ids))| {
        Ok(if gives_just(&old_rows[&old_file], corpus, new, old)? { ids } else { Vec::new() })
    });
    Ok(same.collect::<Result<Vec<_>, CorpusError>>()?.concat())
}

/// Whether the file of `new` gives just these hashes at these places, under the path, columns and types of `old`'s.
/// It is read only up to the first row that differs.
fn gives_just(
    hashes: &FxHashMap<u64, u64>,
    corpus: &Location,
    new: Row,
    old: Row,
) -> Result<bool, CorpusError> {
    let location = match corpus {
        Location::Mixture(all) => all.iter().find(|it| Some(it.name()) == new.source).map(|it| &it.location),
        one => Some(one),
    };
    let Some(Storage::Files(source)) = location.map(|it| connect(it, Patience::Waits)).transpose()? else {
        return Ok(false);
    };
    let renamed = Renamed { source: &*source, file: &new.file.file };
    let file = File { path: old.file.file.path.clone(), ..new.file.file.clone() };
    let (partitioning, meter) = (old.files.partitioning(), ProgressMeter::new(&|_| ()));
    let (mut equal, mut differs) = (0, false);
    let input = Input::new(&renamed, &file, &meter);
    let outcome = IndexedFile::read(input, old.files.context(&partitioning), None, &mut |sample| {
        let hash = hashes.get(&place_in(old.files, old.file, &sample.name.key(b"")));
        differs = !hash.is_some_and(|it| [sample.content(), start_of(&sample.hash)].contains(it));
        equal += 1;
        if differs { Err(CorpusError::unusable(String::new(), "is another file", "")) } else { Ok(()) }
    });
    match outcome {
        _ if differs => Ok(false),
        // The former file could be read that way, so a sound one that cannot is another.
        Err(error @ CorpusError::Unusable { .. }) if !error.is_denied() => {
            let own = Input::new(&*source, &new.file.file, &meter);
            IndexedFile::tally(own, new.files.context(&new.files.partitioning())).map(|_| false)
        }
        outcome => outcome.map(|_| equal == hashes.len()),
    }
}
