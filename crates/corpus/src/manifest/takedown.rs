//! A takedown binds bytes: in any manifest it has the samples with the bytes that were taken down, and the same
//! rows of the same files, however those are named and read.

use base64::{Engine, engine::general_purpose::STANDARD};
use reshuffle_plan::{SampleId, grid::SampleSet};
use rustc_hash::{FxHashMap, FxHashSet};
use serde::{Deserialize, Serialize};

use super::{
    read::Manifest,
    rereading::{Rereading, Unread},
    sameness::{Likeness, Samples, Traits},
};
use crate::{CorpusError, Location};

const MARK_BYTES: usize = 16;

/// A takedown is stored beside the manifest, so its fields and its marks must keep their meaning.
#[derive(PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Takedown {
    /// The digest of the whole manifest that has these ids.
    manifest: [u8; 32],
    samples: SampleSet,
    /// Each sample's [`Mark`], in base 64.
    marks: String,
    /// The contents that the validation split has too. It keeps them.
    held_out: Vec<u64>,
}

/// What a manifest has of a takedown.
#[derive(Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TakenSamples {
    pub samples: SampleSet,
    /// These samples have the key or the row of a sample that was taken down, and bytes that the takedown's own manifest is
    /// not known to have. So each may be that sample in another encoding, or a new one.
    pub rewritten: SampleSet,
    /// These have the key of a sample that [`Takedown::repeating`] has marked, and are shown to be others.
    #[serde(default)]
    pub cleared: SampleSet,
}

impl TakenSamples {
    pub fn settles(&self, sample: SampleId) -> bool {
        self.samples.has(sample) || self.cleared.has(sample)
    }
}

/// Hashes of a sample's key and of its bytes before compression. In [`Takedown::repeating`], the key's bits are inverted.
#[derive(Clone, Copy, PartialEq)]
struct Mark {
    key: u64,
    content: u64,
}

impl Mark {
    /// See [`Takedown::only_here`].
    const BLANK: Self = Self { key: 0, content: 0 };

    fn of(sample: &Traits) -> Self {
        Self { key: sample.key, content: sample.bytes() }
    }

    fn has_the_key_of(self, sample: &Traits) -> bool {
        self.key == sample.key || self.repeats_the_key_of(sample)
    }

    fn repeats_the_key_of(self, sample: &Traits) -> bool {
        self.key == !sample.key
    }
}

/// A sample that was taken down.
struct Taken<'a> {
    /// The number of its takedown, among those that are sought together.
    takedown: usize,
    mark: Mark,
    /// The validation split had these bytes too.
    is_held_out: bool,
    /// What its own manifest says of it, if that is at hand.
    traits: Option<Traits<'a>>,
}

impl Taken<'_> {
    /// Whether a user has listed it, as far as its own manifest shows. Otherwise it repeats one that was.
    fn is_named(&self) -> bool {
        self.traits.is_some_and(|it| it.key == self.mark.key)
    }

    fn hashes(&self) -> impl Iterator<Item = u64> + use<> {
        self.traits.map(|it| it.stored).into_iter().chain([self.mark.content])
    }

    /// The values of which a sample must share one to be anything like it.
    fn clues(&self) -> impl Iterator<Item = u64> + use<> {
        self.hashes().chain([self.mark.key]).chain(self.traits.and_then(|it| Some(it.row?.place)))
    }
}

fn clues_of(sample: &Traits) -> impl Iterator<Item = u64> + use<> {
    sample.hashes().chain([sample.key, !sample.key]).chain(sample.row.map(|it| it.place))
}

/// Gives the whole manifest with this digest, if it is to be had.
pub type OpenByDigest<'a> = &'a dyn Fn([u8; 32]) -> Result<Option<Manifest>, CorpusError>;

impl Takedown {
    /// `samples` are training samples of the `whole` manifest.
    pub fn of(whole: &Manifest, samples: SampleSet) -> Result<Self, CorpusError> {
        Self::marking(whole, samples, Mark::of)
    }

    /// For samples that are down already, and have new bytes. Nobody has named their keys, so those cast no doubt.
    pub fn repeating(whole: &Manifest, samples: SampleSet) -> Result<Self, CorpusError> {
        Self::marking(whole, samples, |it| Mark { key: !it.key, ..Mark::of(it) })
    }

    /// For rows whose new bytes other samples have too. It has no sample of any other manifest.
    pub fn only_here(whole: &Manifest, samples: SampleSet) -> Result<Self, CorpusError> {
        Self::marking(whole, samples, |_| Mark::BLANK)
    }

    fn marking(whole: &Manifest, samples: SampleSet, mark: fn(&Traits) -> Mark) -> Result<Self, CorpusError> {
        let all = Samples::of(whole);
        let taken = all.with_ids(&samples)?;
        let held_out = with_hashes_of(&taken, &all, whole.sizes().validation_ids())?;
        let mut held_out = Vec::from_iter(held_out.iter().map(|it| Mark::of(it).content));
        held_out.sort_unstable();
        held_out.dedup();
        let marks =
            Vec::from_iter(taken.iter().map(mark).map(|it| [it.key, it.content].map(u64::to_le_bytes)));
        let marks = STANDARD.encode(marks.as_flattened().as_flattened());
        Ok(Self { manifest: whole.digest(), samples, marks, held_out })
    }

    /// The other samples of the `whole` manifest that have the bytes of one of these.
    pub fn copies_of(whole: &Manifest, samples: &SampleSet) -> Result<SampleSet, CorpusError> {
        let all = Samples::of(whole);
        let alike = with_hashes_of(&all.with_ids(samples)?, &all, all.all_ids())?;
        Ok(alike.into_iter().map(|it| it.id).filter(|&id| !samples.has(id)).collect())
    }

    pub fn is_valid(&self) -> bool {
        base64::encoded_len(self.samples.len() * MARK_BYTES, true) == Some(self.marks.len())
    }

    /// The takedown's samples, if it was made on the manifest with this digest.
    pub fn samples_in(&self, digest: [u8; 32]) -> Option<&SampleSet> {
        (self.manifest == digest).then_some(&self.samples)
    }

    /// The digest of the manifest that it was made on.
    pub fn made_on(&self) -> [u8; 32] {
        self.manifest
    }

    /// What the `whole` manifest has of each takedown. It may have been made before or after theirs.
    pub fn find_all(
        takedowns: &[&Self],
        whole: &Manifest,
        open: OpenByDigest,
    ) -> Result<Vec<TakenSamples>, CorpusError> {
        let all = Samples::of(whole);
        let mut found = vec![(Vec::new(), Vec::new(), Vec::new()); takedowns.len()];
        // One manifest at a time, since each has tables of its files.
        for digest in Self::manifests_with_marks(takedowns) {
            // The marks say all about samples that are read in place.
            let own = if all.has_rows() { open(digest)? } else { None };
            let (own_samples, mut taken) = (own.as_ref().map(Samples::of), Vec::new());
            for (number, it) in takedowns.iter().enumerate().filter(|it| it.1.manifest == digest) {
                taken.extend(it.taken(number, own_samples.as_ref())?);
            }
            let mut by_clue = FxHashMap::<_, Vec<_>>::default();
            for it in &taken {
                it.clues().for_each(|clue| by_clue.entry(clue).or_default().push(it));
            }
            let mut doubtful = Vec::new();
            for sample in
                all.matching(all.all_ids(), |it, _| clues_of(it).any(|it| by_clue.contains_key(&it)))?
            {
                let mut alike = Vec::from_iter(clues_of(&sample).filter_map(|it| by_clue.get(&it)).flatten());
                alike.retain(|it| !it.is_held_out || sample.id.0 < whole.sizes().samples());
                for it in alike {
                    if it.hashes().any(|hash| sample.hashes().any(|it| it == hash)) {
                        found[it.takedown].0.push(sample.id);
                        continue;
                    }
                    let by_row = it.traits.map_or(Likeness::Other, |it| it.likeness_by_row(&sample));
                    if by_row != Likeness::Other || it.mark.has_the_key_of(&sample) {
                        doubtful.push((*it, sample, by_row));
                    }
                }
            }
            // One whose bytes the takedown's own manifest has too is that other sample, such as a row that has moved up.
            let samples = Vec::from_iter(doubtful.iter().map(|it| it.1));
            let own = if own.is_none() && !samples.is_empty() { open(digest)? } else { own.clone() };
            let mut others = FxHashSet::default();
            if let Some(own) = own.as_ref().filter(|_| !samples.is_empty()).map(Samples::of) {
                others.extend(with_hashes_of(&samples, &own, own.all_ids())?.iter().flat_map(Traits::hashes));
            }
            let mut with_copies = Vec::new();
            for (it, sample, by_row) in doubtful {
                let is_another = sample.hashes().any(|it| others.contains(&it));
                let (down, rewritten, cleared) = &mut found[it.takedown];
                match by_row {
                    Likeness::Same if it.mark.has_the_key_of(&sample) || !is_another => {
                        down.push(sample.id);
                        let rows = sample.row.zip(it.traits.and_then(|it| it.row));
                        if it.is_named() && rows.is_some_and(|(new, old)| new.has_the_columns_of(&old)) {
                            with_copies.push((it, sample));
                        }
                    }
                    _ if is_another => {
                        cleared.extend(it.mark.repeats_the_key_of(&sample).then_some(sample.id))
                    }
                    Likeness::Other if it.mark.key != sample.key => {}
                    _ => rewritten.push(sample.id),
                }
            }
            // Under fewer columns, equal bytes show no copy.
            let mut by_bytes = FxHashMap::<_, Vec<_>>::default();
            with_copies.iter().for_each(|(it, row)| by_bytes.entry(row.bytes()).or_default().push(it));
            let rows = Vec::from_iter(with_copies.iter().map(|it| it.1));
            for copy in with_hashes_of(&rows, &all, all.all_ids())? {
                let taken = by_bytes.get(&copy.bytes()).into_iter().flatten();
                for it in taken.filter(|it| !it.is_held_out || copy.id.0 < whole.sizes().samples()) {
                    found[it.takedown].0.push(copy.id);
                }
            }
        }
        let sets =
            |(samples, rewritten, cleared): (Vec<SampleId>, Vec<SampleId>, Vec<SampleId>)| TakenSamples {
                samples: samples.into_iter().collect(),
                rewritten: rewritten.into_iter().collect(),
                cleared: cleared.into_iter().collect(),
            };
        Ok(found.into_iter().map(sets).collect())
    }

    /// Blank marks say nothing of other manifests, so those need not open theirs.
    fn manifests_with_marks(takedowns: &[&Self]) -> FxHashSet<[u8; 32]> {
        let has_marks = |it: &&&Self| it.marks().iter().any(|it| *it != Mark::BLANK);
        takedowns.iter().filter(has_marks).map(|it| it.manifest).collect()
    }

    fn taken<'a>(&self, number: usize, own: Option<&Samples<'a>>) -> Result<Vec<Taken<'a>>, CorpusError> {
        let mut traits = own.map(|it| it.with_ids(&self.samples)).transpose()?.into_iter().flatten();
        let taken = |mark: Mark| Taken {
            takedown: number,
            mark,
            is_held_out: self.held_out.binary_search(&mark.content).is_ok(),
            // The mark may have the hash that an old manifest lacks.
            traits: traits.next().map(|it| Traits {
                content: it.content.or(Some(mark.content).filter(|&hash| hash != it.stored)),
                ..it
            }),
        };
        Ok(self.marks().into_iter().map(taken).filter(|it| it.mark != Mark::BLANK).collect())
    }

    /// The samples of the `whole` manifest that are not `down`, though they are taken-down rows or copies of those. It
    /// reads any file of the `corpus` that may have one. It is to replace the manifest `before`, which has those samples down.
    pub fn find_by_reading(
        takedowns: &[&Self],
        (whole, down): (&Manifest, &SampleSet),
        before: Option<(&Manifest, &SampleSet)>,
        corpus: &Location,
        open: OpenByDigest,
    ) -> Result<SampleSet, CorpusError> {
        let (now, mut found) = (Samples::of(whole), Vec::new());
        if !now.has_rows() {
            return Ok(SampleSet::default());
        }
        let digests = Self::manifests_with_marks(takedowns);
        let owns =
            digests.into_iter().filter(|&it| it != whole.digest()).filter_map(|it| open(it).transpose());
        let owns = owns.collect::<Result<Vec<_>, _>>()?;
        let (corpus, unread) = (Some(corpus), None);
        let (last, mut unproven) = (before.map(|(it, down)| (Samples::of(it), down)), Vec::new());
        if let Some((former, were_down)) = &last {
            let (rereading, rows) =
                (Rereading { corpus, unread, now: &now, former }, former.with_ids(were_down)?);
            let again =
                [rereading.in_unchanged_files(&rows, down)?, rereading.in_renamed_files(&rows, down)?]
                    .concat();
            // Under fewer columns than a takedown was made with, another row may have been down by its bytes.
            let (mut marked, mut is_narrower) = (FxHashSet::default(), false);
            for own in owns.iter().filter(|_| !again.is_empty()) {
                let named = named_among(&Self::all_taken(takedowns, own, &Samples::of(own))?);
                marked.extend(named.iter().flat_map(Traits::hashes));
                let pair = again[0].0.row.zip(named.first().and_then(|it| it.row));
                is_narrower |= pair.is_some_and(|(old, first)| !old.selects_the_columns_of(&first));
            }
            for (old, new) in again {
                match is_narrower && !old.hashes().any(|it| marked.contains(&it)) {
                    true => unproven.push(new),
                    false => found.push(new.id),
                }
            }
        }
        for own in &owns {
            let former = Samples::of(own);
            let (rereading, taken) = (
                Rereading { corpus, unread, now: &now, former: &former },
                Self::all_taken(takedowns, own, &former)?,
            );
            let renamed =
                rereading.in_renamed_files(&Vec::from_iter(taken.iter().filter_map(|it| it.traits)), down)?;
            found.extend(renamed.iter().map(|it| it.1.id));
            let settled = SampleSet::from_iter(down.iter().chain(&found).copied());
            found.extend(copies_by_reading(&rereading, &taken, &settled, &unproven)?);
        }
        Ok(found.into_iter().collect())
    }

    /// As [`Self::find_by_reading`], for this takedown of its `own` manifest, in an `other` one that is earlier or later.
    /// With the samples comes the path of a file that would tell more, and that
    /// the `corpus` lacks.
    pub fn read_into(
        &self,
        own: &Manifest,
        other: &Manifest,
        corpus: Option<&Location>,
    ) -> Result<(SampleSet, Option<Vec<u8>>), CorpusError> {
        let (ours, theirs) = (Samples::of(own), Samples::of(other));
        let taken = self.taken(0, Some(&ours))?;
        let rows = Vec::from_iter(taken.iter().filter_map(|it| it.traits));
        if !theirs.may_need_reading(&ours, &rows) {
            return Ok(Default::default());
        }
        let known = Self::find_all(&[self], other, &|_| Ok(Some(own.clone())))?.remove(0);
        // A job stops by itself over a sample that may have been rewritten, so that needs no corpus.
        let settled = SampleSet::union(
            [&known.samples].into_iter().chain(corpus.is_none().then_some(&known.rewritten)),
        );
        let (gone, unread) = (Unread::default(), Unread::default());
        let forth = Rereading { corpus, unread: Some(&gone), now: &theirs, former: &ours };
        let mut found = Vec::from_iter(forth.in_renamed_files(&rows, &settled)?.iter().map(|it| it.1.id));
        // A file that has been renamed since is read under the name that it has here.
        let places = FxHashSet::from_iter(rows.iter().filter_map(|it| Some(it.row?.place)));
        let orphans = theirs.matching(theirs.all_ids(), |it, _| {
            it.row.is_some_and(|it| places.contains(&it.place) && gone.has_the_file_of(&it))
                && !settled.has(it.id)
        })?;
        let back = Rereading { corpus, unread: Some(&unread), now: &ours, former: &theirs };
        found.extend(back.renamed_among(&orphans, &|id| self.samples.has(id))?.iter().map(|it| it.0.id));
        let settled = SampleSet::from_iter(settled.iter().chain(&found).copied());
        let down = SampleSet::from_iter(known.samples.iter().chain(&found).copied());
        let copies = copies_by_reading(&Rereading { unread: Some(&unread), ..forth }, &taken, &down, &[])?;
        found.extend(copies.into_iter().filter(|&id| !settled.has(id)));
        Ok((found.into_iter().collect(), unread.first_path()))
    }

    /// The training samples of the `whole` manifest that are `down` by nothing but their stored hash, as 0.5.0 marked the rows of
    /// older manifests, and their copies. It reads from the `corpus` those whose hashes the manifest lacks too.
    pub fn learn_missing_hashes(
        takedowns: &[&Self],
        (whole, down): (&Manifest, &SampleSet),
        corpus: &Location,
    ) -> Result<SampleSet, CorpusError> {
        let all = Samples::of(whole);
        let mut rows = if all.has_rows() { all.with_ids(down)? } else { Vec::new() };
        rows.retain(|it| it.content != Some(it.stored) && all.training_ids().contains(&it.id.0));
        let by_key =
            FxHashMap::from_iter(rows.iter().flat_map(|it| [(it.key, it.stored), (!it.key, it.stored)]));
        let (mut bare, mut known) = (FxHashSet::default(), FxHashSet::default());
        for (mark, &stored) in
            takedowns.iter().flat_map(|it| it.marks()).filter_map(|it| Some((it, by_key.get(&it.key)?)))
        {
            if mark.content == stored { &mut bare } else { &mut known }.insert(stored);
        }
        rows.retain(|it| bare.contains(&it.stored) && !known.contains(&it.stored));
        let keys = rows.iter().filter(|it| it.content.is_none()).map(|it| Ok(whole.label(it.id)?.key));
        let (keys, mut read) = (keys.collect::<Result<Vec<_>, CorpusError>>()?, Vec::new());
        if !keys.is_empty() {
            whole.read_from_the_corpus(keys, corpus, &mut read)?;
        }
        if !read.is_empty() {
            whole.learn_hashes_of(&read)?;
        }
        let mut rows = all.with_ids(&rows.iter().map(|it| it.id).collect())?;
        rows.retain(|it| it.content.is_some());
        Ok(with_hashes_of(&rows, &all, all.training_ids())?.iter().map(|it| it.id).collect())
    }

    /// Of all takedowns that were made on this manifest.
    fn all_taken<'a>(
        takedowns: &[&Self],
        own: &Manifest,
        samples: &Samples<'a>,
    ) -> Result<Vec<Taken<'a>>, CorpusError> {
        let mut taken = Vec::new();
        for it in takedowns.iter().filter(|it| it.manifest == own.digest()) {
            taken.extend(it.taken(0, Some(samples))?);
        }
        Ok(taken)
    }

    /// Whether the `whole` manifest has rows, and lacks some of its bytes among the samples that are `down`. Only its own
    /// manifest then tells a row that was cut out from one that is read in another way.
    pub fn needs_its_manifest(&self, whole: &Manifest, down: &SampleSet) -> Result<bool, CorpusError> {
        let all = Samples::of(whole);
        if !all.has_rows() {
            return Ok(false);
        }
        let found = FxHashSet::from_iter(all.with_ids(down)?.iter().flat_map(Traits::hashes));
        Ok(self.marks().iter().any(|it| *it != Mark::BLANK && !found.contains(&it.content)))
    }

    /// Those of these samples of the `whole` manifest that are `down` only by their rows, and that marks of their bytes
    /// would find again with no other sample.
    pub fn unmarked_among(
        takedowns: &[&Self],
        whole: &Manifest,
        down: &SampleSet,
    ) -> Result<SampleSet, CorpusError> {
        let all = Samples::of(whole);
        if !all.has_rows() {
            return Ok(SampleSet::default());
        }
        let marked = FxHashSet::from_iter(takedowns.iter().flat_map(|it| it.marks()).map(|it| it.content));
        let mut unmarked = all.with_ids(down)?;
        unmarked.retain(|it| !it.hashes().any(|it| marked.contains(&it)));
        let alike = with_hashes_of(&unmarked, &all, 0..whole.sizes().samples())?;
        let common =
            FxHashSet::from_iter(alike.iter().filter(|it| !down.has(it.id)).flat_map(Traits::hashes));
        unmarked
            .retain(|it| it.id.0 < whole.sizes().samples() && !it.hashes().any(|it| common.contains(&it)));
        Ok(unmarked.iter().map(|it| it.id).collect())
    }

    /// The subset of these samples of the `whole` manifest whose keys it does not have.
    pub fn unnamed_among(&self, whole: &Manifest, samples: &SampleSet) -> Result<SampleSet, CorpusError> {
        if samples.is_empty() {
            return Ok(SampleSet::default());
        }
        let keys = FxHashSet::from_iter(self.marks().iter().map(|it| it.key));
        let samples = Samples::of(whole).with_ids(samples)?;
        Ok(samples.iter().filter(|it| !keys.contains(&it.key)).map(|it| it.id).collect())
    }

    /// With [`Self::made_on`], it decides which samples it has in another manifest.
    pub fn marks_as_text(&self) -> &str {
        &self.marks
    }

    fn marks(&self) -> Vec<Mark> {
        let bytes = STANDARD.decode(&self.marks).unwrap_or_default();
        let mark = |pair: &[[u8; 8]; 2]| {
            let [key, content] = pair.map(u64::from_le_bytes);
            Mark { key, content }
        };
        bytes.as_chunks().0.as_chunks().0.iter().map(mark).collect()
    }
}

/// The copies of `taken` rows that are not `down`. They are sought among the samples that now look like one that is down, and
/// among these `others`.
fn copies_by_reading(
    rereading: &Rereading,
    taken: &[Taken],
    down: &SampleSet,
    others: &[Traits],
) -> Result<Vec<SampleId>, CorpusError> {
    let (now, named) = (rereading.now, named_among(taken));
    let Some(first) = named.iter().find_map(|it| it.row) else { return Ok(Vec::new()) };
    let marked = FxHashSet::from_iter(named.iter().flat_map(Traits::hashes));
    let mut known = now.with_ids(down)?;
    known.retain(|it| !it.hashes().any(|it| marked.contains(&it)));
    known.retain(|it| it.row.is_some_and(|it| it.is_read_unlike(&first)));
    let mut alike = [with_hashes_of(&known, now, now.training_ids())?, others.into()].concat();
    alike.retain(|it| !down.has(it.id));
    rereading.copies_among(&alike, &named)
}

fn named_among<'a>(taken: &[Taken<'a>]) -> Vec<Traits<'a>> {
    taken.iter().filter(|it| it.is_named()).filter_map(|it| it.traits).collect()
}

fn with_hashes_of<'a>(
    samples: &[Traits],
    all: &Samples<'a>,
    ids: std::ops::Range<u64>,
) -> Result<Vec<Traits<'a>>, CorpusError> {
    let hashes = FxHashSet::from_iter(samples.iter().flat_map(Traits::hashes));
    all.matching(if samples.is_empty() { 0..0 } else { ids }, |it, _| {
        it.hashes().any(|it| hashes.contains(&it))
    })
}
