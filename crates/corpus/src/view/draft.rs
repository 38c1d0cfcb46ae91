//! A view whose samples are chosen, and which is ready to be written.

use std::{collections::BTreeMap, fs, io, path::Path};

use reshuffle_plan::{SizeProfile, SizeProfileBuilder};

use super::choose::{Choice, HELD_OUT, LEFT_OUT, Lists};
use crate::{
    CorpusError, Manifest,
    manifest::{Chosen, batches_of_ids},
};

pub struct ViewDraft {
    whole: Manifest,
    choice: Choice,
    /// The mark and the profile of each source that has samples, in the order of their names.
    sources: Vec<(u8, SizeProfile)>,
    sizes: SizeProfile,
    digest: [u8; 32],
}

impl ViewDraft {
    /// Reads the lists once and the manifest twice. `scratch` is a path that nobody else uses, on a disk with room
    /// for about 25 bytes for each key of the manifest and of the lists. No file is left there.
    pub fn choose(whole: &Manifest, lists: Lists, scratch: &Path) -> Result<Self, CorpusError> {
        assert!(!whole.is_view(), "a view is made of a corpus's own manifest");
        let choice = lists.choose(whole, scratch)?;
        let mut profiles = profiles_by_mark(whole, &choice.marks)?;
        let split = profiles.remove(&HELD_OUT).unwrap_or_else(|| SizeProfileBuilder::default().finish());
        let mut sources = Vec::from_iter(profiles);
        sources.sort_by_key(|(mark, _)| &choice.sources[usize::from(*mark)]);
        let sizes = SizeProfile::joined(sources.iter().map(|(_, sizes)| sizes)).with_validation(split);
        let refuse = |problem, remedy| Err(CorpusError::unusable("the view".into(), problem, remedy));
        if sources.is_empty() {
            return refuse(
                "would have no training sample",
                "select some that are neither blocked nor held out",
            );
        }
        if !sizes.is_valid() {
            return refuse("has too many sources with samples of many sizes", "merge some of them");
        }
        let mut draft = Self { whole: whole.clone(), choice, sources, sizes, digest: [0; 32] };
        let digest = draft.chosen().digest();
        draft.digest = digest;
        Ok(draft)
    }

    /// The digest that the view will have.
    pub fn digest(&self) -> [u8; 32] {
        self.digest
    }

    /// The name and the profile of each source. A lone source's name may be empty.
    pub fn sources(&self) -> impl Iterator<Item = (&str, &SizeProfile)> {
        self.sources.iter().map(|(mark, sizes)| (&*self.choice.sources[usize::from(*mark)], sizes))
    }

    /// Lines for the user about unknown keys that were ignored, and sources that have no sample left.
    pub fn warnings(&self) -> Vec<String> {
        let empty = self.choice.sources.iter().filter(|name| self.sources().all(|(it, _)| it != *name));
        let empty = empty
            .map(|name| format!("no training sample of the source {name} is chosen, so the view lacks it"));
        self.choice.warnings.iter().cloned().chain(empty).collect()
    }

    pub fn write(&self, name: &str, file: &mut fs::File) -> io::Result<()> {
        self.chosen().write(name, self.digest, file)
    }

    fn chosen<'a>(&'a self) -> Chosen<'a, impl Fn() -> Box<dyn Iterator<Item = u64> + 'a>> {
        let ids_with = |mark| memchr::memchr_iter(mark, &self.choice.marks).map(|id| id as u64);
        let marks = || self.sources.iter().map(|(mark, _)| *mark).chain([HELD_OUT]);
        Chosen {
            whole: &self.whole,
            sources: self.sources().map(|(name, sizes)| (name.into(), sizes.samples())).collect(),
            sizes: self.sizes.clone(),
            ids: move || Box::new(marks().flat_map(ids_with)) as Box<dyn Iterator<Item = u64>>,
        }
    }
}

/// The sizes of the samples that have each mark, but for those that are left out.
fn profiles_by_mark(whole: &Manifest, marks: &[u8]) -> Result<BTreeMap<u8, SizeProfile>, CorpusError> {
    let mut pieces = BTreeMap::<u8, Vec<SizeProfile>>::new();
    // Sizes rise only within a span, so each span has builders of its own.
    for span in whole.spans() {
        let mut builders = Vec::from_iter((0..=u8::MAX).map(|_| None::<SizeProfileBuilder>));
        for ids in batches_of_ids(span.own_ids.end - span.own_ids.start) {
            let marks = &marks[(span.first_id + ids.start) as usize..(span.first_id + ids.end) as usize];
            let own_ids = span.own_ids.start + ids.start..span.own_ids.start + ids.end;
            let sizes = span.manifest.map_entries(
                own_ids,
                |at| marks[at] != LEFT_OUT,
                |entry| (span.manifest.ranked_size(&entry), entry.size),
            )?;
            for ((size, stored_size), &mark) in
                sizes.into_iter().zip(marks.iter().filter(|&&it| it != LEFT_OUT))
            {
                builders[usize::from(mark)].get_or_insert_default().push(size, stored_size);
            }
        }
        for (mark, builder) in (0..=u8::MAX).zip(builders) {
            if let Some(builder) = builder {
                pieces.entry(mark).or_default().push(builder.finish());
            }
        }
    }
    Ok(pieces.into_iter().map(|(mark, pieces)| (mark, SizeProfile::joined(&pieces))).collect())
}
