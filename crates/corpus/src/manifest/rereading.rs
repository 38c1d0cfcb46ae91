//! Settles whether two rows are one, where their files have one size but other names or times, and were read in other ways.
//! It reads the later file as the earlier one was read.

use rayon::prelude::*;
use rustc_hash::FxHashSet;

use super::sameness::{Likeness, Row, Traits, place_in, start_of};
use crate::{
    CorpusError, Location, Patience,
    formats::Input,
    hashing::IndexedFile,
    progress::ProgressMeter,
    source::{File, Renamed, Storage, connect},
};

/// Each pair is a sample that was taken down, and one of the `corpus` that [is read otherwise](Traits::is_read_unlike).
pub fn likeness_by_reading(
    corpus: &Location,
    pairs: &[(Traits, Traits)],
) -> Result<Vec<Likeness>, CorpusError> {
    let rows = |at: usize| pairs[at].0.row.zip(pairs[at].1.row).expect("only rows are read otherwise");
    let files = |at: usize| <[Row; 2]>::from(rows(at)).map(|it| (it.source, &it.file.file.path));
    let mut order = Vec::from_iter(0..pairs.len());
    order.sort_unstable_by_key(|&at| files(at));
    let of_two_files = |group: &[usize]| {
        let (taken, found) = rows(group[0]);
        let hashes = read_as(corpus, found, taken)?;
        let likeness = |taken: &Traits| match &hashes {
            Some(all) if taken.hashes().any(|it| all.contains(&(taken.row.map(|it| it.place), it))) => {
                Likeness::Same
            }
            // Another compressor gives other stored bytes.
            Some(_) if taken.content.is_some() => Likeness::Other,
            _ => Likeness::Unclear,
        };
        Ok(Vec::from_iter(group.iter().map(|&at| (at, likeness(&pairs[at].0)))))
    };
    let groups = order.par_chunk_by(|&one, &other| files(one) == files(other)).map(of_two_files);
    let mut all = groups.collect::<Result<Vec<_>, CorpusError>>()?.concat();
    all.sort_unstable_by_key(|it| it.0);
    Ok(all.into_iter().map(|it| it.1).collect())
}

type PlacesAndHashes = FxHashSet<(Option<u64>, u64)>;

/// The rows of `found`'s file, under the path, columns and types of `taken`'s. Absent if the corpus lacks its source.
fn read_as(corpus: &Location, found: Row, taken: Row) -> Result<Option<PlacesAndHashes>, CorpusError> {
    let location = match corpus {
        Location::Mixture(all) => {
            all.iter().find(|it| Some(it.name()) == found.source).map(|it| &it.location)
        }
        one => Some(one),
    };
    let Some(Storage::Files(source)) = location.map(|it| connect(it, Patience::Waits)).transpose()? else {
        return Ok(None);
    };
    let source = Renamed { source: &*source, file: &found.file.file };
    let file = File { path: taken.file.file.path.clone(), ..found.file.file.clone() };
    let (partitioning, meter) = (taken.files.partitioning(), ProgressMeter::new(&|_| ()));
    let (input, mut hashes) = (Input::new(&source, &file, &meter), PlacesAndHashes::default());
    let outcome = IndexedFile::read(input, taken.files.context(&partitioning), None, &mut |sample| {
        let place = Some(place_in(taken.files, taken.file, &sample.name.key(b"")));
        hashes.extend([(place, sample.content()), (place, start_of(&sample.hash))]);
        Ok(())
    });
    match outcome {
        // The taken-down file could be read that way, so a sound one that cannot is another.
        Err(error @ CorpusError::Unusable { .. }) if !error.is_denied() => {
            let own = Input::new(source.source, source.file, &meter);
            IndexedFile::tally(own, found.files.context(&found.files.partitioning())).map(|_| Some(hashes))
        }
        outcome => outcome.map(|_| Some(hashes)),
    }
}
