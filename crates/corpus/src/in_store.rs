//! What of a corpus lies in a store, for forecasts and warnings of what reading it costs.

use std::path::Path;

use reshuffle_plan::SampleId;

use crate::{
    Location, Manifest,
    file_kind::FileKind,
    formats::{STORE_GAP_BYTES, requests_for},
    key::evenly_spaced,
    manifest::{Files, Origin},
    mixture::{staging_of, with_manifests},
    sharing::Deal,
    source::File,
    staging::{LEAST_MIRRORED_BYTES, StagingFolder},
};

/// The files of a corpus that lie in a store.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct StoreContents {
    /// The requests of one pass over the files.
    pub requests: u64,
    pub bytes: u64,
    /// The samples that are read in place, and the bytes of their files. The others are staged.
    pub in_place: SamplesInFiles,
    /// The samples of all sources, wherever they lie, and whichever a view has chosen.
    pub all_samples: u64,
}

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct SamplesInFiles {
    pub samples: u64,
    pub file_bytes: u64,
}

impl SamplesInFiles {
    /// What so many of a file's bytes have, if its samples are even.
    fn part(self, bytes: u64, of: u64) -> Self {
        let part = |all: u64| {
            (u128::from(all) * u128::from(bytes)).checked_div(of.into()).map_or(all, |it| it as u64)
        };
        Self { samples: part(self.samples), file_bytes: part(self.file_bytes) }
    }

    fn add(&mut self, other: Self) {
        (self.samples, self.file_bytes) = (self.samples + other.samples, self.file_bytes + other.file_bytes);
    }
}

/// The samples of one sender's share that have no mirror, and will get none.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Unmirrored {
    /// The samples in shards that do not fit.
    pub in_shards: SamplesInFiles,
    /// Loose objects, which only indexing mirrors.
    pub loose: SamplesInFiles,
}

/// A file that is read in place. In a corpus of loose objects it stands for many.
struct InPlace {
    file: File,
    requests: u64,
    contents: SamplesInFiles,
}

impl StoreContents {
    /// `None` if no source is in a store.
    pub fn of(location: &Location, manifest: &Manifest) -> Option<Self> {
        let sources = sources_in_a_store(location, manifest.whole(), Path::new(""));
        let mut all = Self { all_samples: manifest.whole().sizes().all_samples(), ..Self::default() };
        for (manifest, files, _) in &sources {
            for file in files.staged.iter().map(|it| &it.file) {
                // Parquet and Arrow files have a footer, which takes a request unless the file comes whole.
                let kind = FileKind::of(&file.path, files.selection.format);
                let requests = requests_for(file.stamp.bytes);
                all.requests +=
                    requests + u64::from(requests > 1 && matches!(kind, FileKind::Parquet | FileKind::Arrow));
                all.bytes += file.stamp.bytes;
            }
            for it in in_place(manifest, files) {
                all.requests += it.requests;
                all.in_place.add(it.contents);
            }
        }
        (!sources.is_empty()).then_some(Self { bytes: all.bytes + all.in_place.file_bytes, ..all })
    }
}

impl Unmirrored {
    /// For the sender with this number among so many, whose staging folder is at `staging`.
    pub fn of(
        location: &Location,
        manifest: &Manifest,
        staging: &Path,
        (own, senders): (usize, usize),
    ) -> Self {
        let (mut all, mut room) = (Self::default(), manifest.is_too_sparse_for_mirrors().then_some(0));
        let (mut loads, mut deals) = (vec![0; senders], Vec::new());
        for (source, part) in sources_of(location, manifest.whole()) {
            let Origin::Files(files) = part.origin() else { continue };
            let deal = Deal::of_indexed(files, &loads);
            loads = deal.loads().into();
            deals.extend(matches!(source, Location::Objects(_)).then_some(deal));
        }
        let mut sources =
            Vec::from_iter(sources_in_a_store(location, manifest.whole(), staging).into_iter().zip(deals));
        sources.retain(|((manifest, ..), _)| manifest.sizes().all_bytes() >= LEAST_MIRRORED_BYTES);
        sources.iter().for_each(|((.., folder), _)| folder.note_in_use());
        for ((manifest, files, folder), deal) in &sources {
            let room = room.get_or_insert_with(|| folder.room_for_mirrors());
            for InPlace { file, contents, .. } in in_place(manifest, files) {
                let own = deal.stripes_of(&file).into_iter().filter(|it| it.holder == own).map(|it| it.bytes);
                for bytes in own.filter(|it| !folder.has_mirror(&file, it)) {
                    let contents = contents.part(bytes.end - bytes.start, file.stamp.bytes);
                    if FileKind::of(&file.path, files.selection.format) == FileKind::Whole {
                        all.loose.add(contents);
                    } else if let Some(left) = room.checked_sub(contents.file_bytes) {
                        *room = left;
                    } else {
                        all.in_shards.add(contents);
                    }
                }
            }
        }
        all
    }
}

impl Manifest {
    /// Whether it is a view whose samples lie so far apart that a request for each costs less than their shards.
    pub fn is_too_sparse_for_mirrors(&self) -> bool {
        let left_out_bytes = self.whole().sizes().all_bytes().saturating_sub(self.sizes().all_bytes());
        left_out_bytes / self.sizes().all_samples().max(1) > STORE_GAP_BYTES
    }
}

/// Each source and its manifest, in the order in which they are dealt.
pub(crate) fn sources_of<'a>(
    location: &'a Location,
    manifest: &'a Manifest,
) -> Vec<(&'a Location, &'a Manifest)> {
    match location {
        Location::Mixture(sources) => with_manifests(sources, manifest)
            .into_iter()
            .flatten()
            .map(|(it, part)| (&it.location, part))
            .collect(),
        _ => vec![(location, manifest)],
    }
}

pub(crate) fn sources_in_a_store<'a>(
    location: &'a Location,
    manifest: &'a Manifest,
    staging: &Path,
) -> Vec<(&'a Manifest, &'a Files, StagingFolder)> {
    match (location, manifest.origin()) {
        (Location::Mixture(sources), _) => (with_manifests(sources, manifest).into_iter().flatten())
            .flat_map(|(source, part)| {
                sources_in_a_store(&source.location, part, &staging_of(source, &part.selection(), staging))
            })
            .collect(),
        (Location::Objects(_), Origin::Files(files)) => vec![(manifest, files, StagingFolder::new(staging))],
        _ => Vec::new(),
    }
}

/// A manifest lists no files that have only a few samples each, so some hundred samples stand for all.
fn in_place(manifest: &Manifest, files: &Files) -> Vec<InPlace> {
    let listed = files.tallies.iter().map(|(file, tally)| InPlace {
        file: file.clone(),
        requests: requests_for(file.stamp.bytes),
        contents: SamplesInFiles { samples: tally.count, file_bytes: file.stamp.bytes },
    });
    let samples = manifest.sizes().samples();
    let probes = Vec::from_iter(evenly_spaced(samples).filter(|_| files.tallies.is_empty()));
    let drawn = (0..).zip(&probes).filter_map(|(number, &id): (u64, _)| {
        let entry = manifest.entry(SampleId(id)).ok()?;
        let (place, count) = (entry.place?, probes.len() as u64);
        let samples = samples / count + u64::from(number < samples % count);
        let file = File { path: entry.key[..place.path_bytes].into(), stamp: place.stamp };
        let contents = SamplesInFiles { samples, file_bytes: samples * entry.size };
        Some(InPlace { file, requests: samples * requests_for(entry.size), contents })
    });
    listed.chain(drawn).filter(|it| files.staged_file(&it.file.path).is_none()).collect()
}
