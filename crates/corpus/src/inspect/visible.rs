//! The samples of one source that inspection shows: all of them, or those that a view has chosen.

use std::ops::Range;

use rayon::prelude::*;
use reshuffle_plan::SampleId;

use crate::{CorpusError, Manifest, Synthetic, manifest::Entry};

/// The samples have *positions*, from 0 up to their count. Ids are those of the source's own manifest.
pub struct Visible {
    /// The manifest or view that the user has opened.
    opened: Manifest,
    source: Manifest,
    pieces: Vec<Piece>,
}

/// The visible samples of one split that are neighbours in the opened manifest.
struct Piece {
    ids_in_opened: Range<u64>,
    /// The split's ids in the source's manifest.
    split: Range<u64>,
    /// The id that the split's first sample has in the whole corpus.
    first_in_whole: u64,
}

impl Visible {
    /// `name` is absent unless the corpus is a mixture.
    pub fn of(opened: &Manifest, name: Option<&str>) -> Result<Self, CorpusError> {
        let (mut source, mut pieces) = (opened.whole(), Vec::new());
        for span in opened.whole().spans().into_iter().filter(|span| span.source == name) {
            let in_whole = span.first_id..span.first_id + (span.own_ids.end - span.own_ids.start);
            let ranges = if opened.is_view() { opened.chosen_among(in_whole)? } else { vec![in_whole] };
            pieces.extend(ranges.into_iter().map(|ids_in_opened| Piece {
                ids_in_opened,
                split: span.own_ids.clone(),
                first_in_whole: span.first_id,
            }));
            source = span.manifest;
        }
        Ok(Self { opened: opened.clone(), source: source.clone(), pieces })
    }

    /// The source's own manifest, which has the hidden samples too.
    pub fn source(&self) -> &Manifest {
        &self.source
    }

    pub fn count(&self) -> u64 {
        self.pieces.iter().map(|piece| piece.ids_in_opened.end - piece.ids_in_opened.start).sum()
    }

    pub fn has(&self, SampleId(id): SampleId) -> Result<bool, CorpusError> {
        match self.pieces.iter().find(|piece| piece.split.contains(&id)).filter(|_| self.opened.is_view()) {
            Some(piece) => Ok(self
                .opened
                .id_if_chosen(SampleId(piece.first_in_whole + id - piece.split.start))?
                .is_some()),
            None => Ok(true),
        }
    }

    /// The samples at these positions.
    pub fn entries(&self, positions: Range<u64>) -> Result<Vec<(SampleId, Entry)>, CorpusError> {
        if !self.opened.is_view() {
            return Ok(positions.clone().map(SampleId).zip(self.source.entries(positions)?).collect());
        }
        self.ids(positions)?.into_par_iter().map(|id| Ok((id, self.source.entry(id)?))).collect()
    }

    /// As [`Self::entries`], but hashes no generated sample.
    pub fn keys(&self, positions: Range<u64>) -> Result<Vec<(SampleId, Vec<u8>)>, CorpusError> {
        Ok(match self.source.origin().computed() {
            Some(_) => self.ids(positions)?.into_iter().map(|id| (id, Synthetic::key(id.0))).collect(),
            None => self.entries(positions)?.into_iter().map(|(id, entry)| (id, entry.key)).collect(),
        })
    }

    fn ids(&self, positions: Range<u64>) -> Result<Vec<SampleId>, CorpusError> {
        let (mut ids, mut first) = (Vec::new(), 0);
        for Piece { ids_in_opened: Range { start, end }, split, first_in_whole } in &self.pieces {
            let in_opened = |position: u64| (start + position.saturating_sub(first)).min(*end);
            for SampleId(id) in
                self.opened.ids_in_whole(in_opened(positions.start)..in_opened(positions.end))?
            {
                ids.push(SampleId(id.wrapping_sub(*first_in_whole).wrapping_add(split.start)));
            }
            first += end - start;
        }
        Ok(ids)
    }
}
