//! Decides which files of a place join a job, and refuses a place whose files do not fit the job's.

use std::collections::BTreeSet;

use reshuffle_corpus::{
    Adding, CorpusError,
    vet::{AdditionVetter, ByPath, Filter, Offer, Origin, training_files},
};

use super::overlap::{Overlap, Pair, Ruling, Verdicts, shared};

/// An offer, held against a job.
struct Sifted {
    /// The training files that are neither proven nor said to be the job's.
    new: ByPath,
    /// Each with the number of its source.
    overlaps: Vec<(usize, Overlap)>,
    ruling: Ruling,
}

impl AdditionVetter for Verdicts {
    /// Refuses a place where a file of the job's has changed or gone, since its samples may be in the new ones.
    fn vet(&self, adding: &Adding, offer: Offer) -> Result<(ByPath, Vec<usize>), CorpusError> {
        let Sifted { new, overlaps, mut ruling } = sift(self, adding, offer)?;
        if let Some((path, change)) = overlaps.iter().flat_map(|it| &it.1.changed).min_by_key(|it| &it.0) {
            return Err(CorpusError::unusable(
                offer.source.name(path),
                format!("{change} after the job took it in, so nothing was added"),
                "undo that, or drop all of its samples, and put new samples in new files",
            ));
        }
        refuse_other_types(adding, offer)?;
        refuse_other_tokens(adding, offer)?;
        ruling.refuse_the_unsettled(offer.source)?;
        say_what_is_left_out(offer, &overlaps, &ruling)?;
        let related = overlaps
            .iter()
            .filter(|(_, it)| it.shares_a_place || !it.known.is_empty() || !it.copies.is_empty());
        Ok((new, related.map(|it| it.0).collect()))
    }

    fn new_files(&self, adding: &Adding, offer: Offer) -> Result<ByPath, CorpusError> {
        Ok(sift(self, adding, offer)?.new)
    }
}

fn sift(verdicts: &Verdicts, adding: &Adding, offer: Offer) -> Result<Sifted, CorpusError> {
    let (mut new, mut overlaps, mut pairs) = (training_files(offer)?, Vec::new(), Vec::new());
    for (number, source) in adding.sources.iter().enumerate() {
        let Some(pair) = Pair::of(source, offer)? else { continue };
        let (mut it, wanted) = (pair.overlap(&pairs)?, verdicts.paths_of_new()?);
        it.copies.retain(|path| !wanted.contains(&path[..]));
        it.known.iter().chain(&it.copies).chain(&it.held_out).for_each(|path| _ = new.remove(path));
        overlaps.push((number, it));
        pairs.push(pair);
    }
    // A source of this very place has said for itself what it excludes.
    let is_excluded = |path: &[u8]| {
        overlaps.iter().any(|it| it.1.excluded.contains(path)) && adding.sources_here().next().is_none()
    };
    let ruling = verdicts.rule(&new, &shared(offer, &new, &pairs)?, is_excluded)?;
    ruling.copies.iter().for_each(|path| _ = new.remove(path));
    Ok(Sifted { new, overlaps, ruling })
}

/// A column in folders' names has integers only while all of its values are, and the job's rows cannot change.
fn refuse_other_types(adding: &Adding, offer: Offer) -> Result<(), CorpusError> {
    let now = offer.indexed.partitioning();
    for source in adding.sources_here() {
        if let Origin::Files(own) = source.manifest.origin()
            && own.staged.iter().any(|it| offer.files.contains_key(&it.file.path))
            && let Some(column) = own.partitioning().column_of_another_type_in(&now)
        {
            return Err(CorpusError::unusable(
                adding.location.to_string(),
                format!("has folders that give the column {column:?} another type than the job's rows have"),
                "leave those out with --exclude, or add them from another folder",
            ));
        }
    }
    Ok(())
}

/// A trainer gets bare bytes, so tokens of a new width come only if `--token-bytes` asks for them.
fn refuse_other_tokens(adding: &Adding, offer: Offer) -> Result<(), CorpusError> {
    let widths = Vec::from_iter(adding.sources.iter().filter_map(|source| match source.manifest.origin() {
        Origin::Files(own) => own.selection.window?.token_bytes.or(own.findings.token_bytes),
        _ => None,
    }));
    match (offer.indexed.findings.token_bytes, widths.first()) {
        (Some(stated), Some(own)) if !widths.contains(&stated) => Err(CorpusError::unusable(
            adding.location.to_string(),
            format!("holds tokens of {stated} bytes, but the job's have {own}, so nothing was added"),
            "save them in the job's type, or give --window and --token-bytes if your trainer reads both",
        )),
        _ => Ok(()),
    }
}

/// Warns of all files that are left out, except the job's own.
fn say_what_is_left_out(
    offer: Offer,
    overlaps: &[(usize, Overlap)],
    ruling: &Ruling,
) -> Result<(), CorpusError> {
    let all = |paths: fn(&Overlap) -> &Vec<Vec<u8>>| {
        BTreeSet::from_iter(overlaps.iter().flat_map(|it| paths(&it.1)))
    };
    let validation = Filter::new("--validation", &offer.indexed.selection.validation)?;
    let (copies, mut held_out) = (all(|it| &it.copies), all(|it| &it.held_out));
    held_out.extend(offer.files.keys().filter(|it| validation.matches(it)));
    held_out.retain(|&path| !copies.contains(path) && !overlaps.iter().any(|it| it.1.known.contains(path)));
    for (reason, paths) in [
        ("this place holds a copy of a whole source or folder of the job's", copies),
        ("--as-copy says that the job has their samples", ruling.copies.iter().collect()),
        ("what replaces a dropped file needs another name", all(|it| &it.replaced)),
        ("a job's validation split cannot grow", held_out),
    ] {
        if let Some(first) = paths.first().map(|it| offer.source.name(it)) {
            tracing::warn!("{reason}, so files such as {first} are left out ({} in all)", paths.len());
        }
    }
    Ok(())
}
