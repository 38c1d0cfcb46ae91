//! Decides whether other flags than a manifest was made with choose the very same samples.

use super::{files::refuse_unmatched, listing::Sieve};
use crate::{
    CorpusError, Manifest, Selection,
    file_kind::FileKind,
    filter::Filter,
    formats::{Context, Input},
    hashing::{ByPath, IndexedFile, passes},
    manifest::Files,
    parallel::on_threads,
    progress::ProgressMeter,
    source::{File, Source, Stamp},
};

/// Its checks fail with [`CorpusError::OtherSelection`] if the flags choose other samples.
pub struct OtherFlags<'a> {
    selection: &'a Selection,
    manifest: &'a Manifest,
    indexed: &'a Files,
    ours: Sieve<'a>,
    theirs: Sieve<'a>,
}

impl<'a> OtherFlags<'a> {
    pub fn new(
        selection: &'a Selection,
        manifest: &'a Manifest,
        indexed: &'a Files,
    ) -> Result<Self, CorpusError> {
        let (ours, theirs) =
            (Sieve::for_indexed(selection, indexed)?, Sieve::for_indexed(&indexed.selection, indexed)?);
        Ok(Self { selection, manifest, indexed, ours, theirs })
    }

    /// Each of the manifest's files must stay in its split. One with no samples may be left out, and is then dropped.
    pub fn check_names(&self, own: &mut ByPath) -> Result<(), CorpusError> {
        let our_split = Filter::new("--validation", &self.selection.validation)?;
        let their_split = Filter::new("--validation", &self.indexed.selection.validation)?;
        let is_alike = |file: &File| {
            (self.ours.is_data(file) || !self.theirs.is_data(file))
                && !self.ours.excludes(&file.path)
                && our_split.matches(&file.path) == their_split.matches(&file.path)
        };
        own.retain(|_, it| !it.samples.is_empty() || is_alike(&it.file));
        self.require(own.values().all(|it| is_alike(&it.file)) && our_split.unmatched().next().is_none())
    }

    /// The flags must let in no file that the manifest's left out, hold no typo, and divide its files alike.
    pub fn check_the_rest(
        &self,
        source: &dyn Source,
        new: &[File],
        own: &ByPath,
        meter: &ProgressMeter,
    ) -> Result<(), CorpusError> {
        let (ours, theirs) = (self.selection, &self.indexed.selection);
        self.require(new.iter().all(|file| self.theirs.is_data(file) && !self.theirs.excludes(&file.path)))?;

        let cuts_alike =
            Selection { format: theirs.format, ..ours.within_a_file() } == theirs.within_a_file();
        let may_differ = |file: &&File| {
            !cuts_alike || FileKind::of(&file.path, ours.format) != FileKind::of(&file.path, theirs.format)
        };
        let in_doubt = own.values().map(|it| &it.file).filter(may_differ);
        let in_doubt =
            in_doubt.map(|it| File { path: it.path.clone(), stamp: Stamp::of_any_version(it.stamp.bytes) });
        let partitioning = self.indexed.partitioning();
        let compare = |file: File| {
            let context = Context { selection: ours, ..self.indexed.context(&partitioning) };
            match IndexedFile::tally(Input::new(source, &file, meter), context) {
                Err(error) if error.is_transient() => Err(error),
                now => self.require(now.is_ok_and(|now| now.samples == own[&file.path].samples)),
            }
        };
        for (threads, files) in passes(source, in_doubt.collect(), ours) {
            on_threads(threads, files, compare)?;
        }
        refuse_unmatched(source, &(&ours.exclude - &theirs.exclude), true)
    }

    fn require(&self, are_the_same: bool) -> Result<(), CorpusError> {
        if are_the_same { Ok(()) } else { self.manifest.check_selection(self.selection) }
    }
}
