//! How much room each sender's share of a store takes, for every number of senders. No sample is read to find out.

use serde::{Deserialize, Serialize};

use crate::{
    CorpusError, IndexProgress, Location, Manifest, Selection,
    file_kind::FileKind,
    in_store::sources_of,
    index::listing::all_files,
    manifest::Origin,
    progress::ProgressMeter,
    sharing::Deal,
    source::{File, Patience, Storage, connect},
    staging::{LEAST_FILE_BYTES, LEAST_MIRRORED_BYTES},
};

/// The staged copy of compressed text takes about so many times the file's bytes. Only indexing shows the true size.
const STAGED_BYTES_A_FILE_BYTE: f64 = 1.4;

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ShareSize {
    pub staged_bytes: u64,
    pub mirror_bytes: u64,
}

/// The shares of one sender, of two, and so on, each list by the senders' numbers.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ShareSizes(pub Vec<Vec<ShareSize>>);

/// For each number of senders, what each holds of the sources so far.
type Loads = Vec<Vec<u64>>;

fn no_loads(most_senders: usize) -> Loads {
    (1..=most_senders).map(|senders| vec![0; senders]).collect()
}

impl ShareSizes {
    fn empty(most_senders: usize) -> Self {
        Self((1..=most_senders).map(|senders| vec![ShareSize::default(); senders]).collect())
    }

    /// Loose objects count for nothing, since only indexing mirrors them.
    pub fn of_manifest(location: &Location, manifest: &Manifest, most_senders: usize) -> Self {
        let (mut all, mut loads) = (Self::empty(most_senders), no_loads(most_senders));
        for (source, part) in sources_of(location, manifest.whole()) {
            let Origin::Files(files) = part.origin() else { continue };
            let staged = (files.staged.iter())
                .filter(|it| !part.is_spent(&it.file.path))
                .map(|it| (&it.file, ShareSize { staged_bytes: it.copy.bytes, mirror_bytes: 0 }));
            let has_mirrors =
                !manifest.is_too_sparse_for_mirrors() && part.sizes().all_bytes() >= LEAST_MIRRORED_BYTES;
            let in_place = (files.tallies.iter().map(|it| &it.0))
                .filter(|it| has_mirrors && files.staged_file(&it.path).is_none())
                .map(|it| (it, mirror_of(it)));
            let in_a_store = staged.chain(in_place).filter(|_| matches!(source, Location::Objects(_)));
            all.add(in_a_store, &mut loads, |loads| Deal::of_indexed(files, loads));
        }
        all
    }

    /// Lists the corpus. Also returns the likely bytes of its samples.
    pub fn estimate(
        location: &Location,
        selection: &Selection,
        most_senders: usize,
        progress: &(dyn Fn(IndexProgress) + Sync),
    ) -> Result<(Self, u64), CorpusError> {
        let mut all = Self::empty(most_senders);
        let bytes =
            all.add_listed(location, selection, &mut no_loads(most_senders), &ProgressMeter::new(progress))?;
        Ok((all, bytes))
    }

    fn add_listed(
        &mut self,
        location: &Location,
        selection: &Selection,
        loads: &mut Loads,
        meter: &ProgressMeter,
    ) -> Result<u64, CorpusError> {
        let files = match connect(location, Patience::Waits)? {
            Storage::Files(source) => all_files(&*source, selection, meter)?,
            Storage::Mixture(sources) => {
                let each = sources.iter().map(|it| (&it.location, sources.selection_for(it, selection)));
                return each
                    .map(|(location, selection)| self.add_listed(location, &selection, loads, meter))
                    .sum();
            }
            Storage::Synthetic(_) => Vec::new(),
        };
        let is_staged = |file: &File| FileKind::of(&file.path, selection.format).is_staged();
        let sample_bytes = |file: &File| match is_staged(file) {
            true => (file.stamp.bytes as f64 * STAGED_BYTES_A_FILE_BYTE) as u64,
            false => file.stamp.bytes,
        };
        let has_mirrors = crate::staging::room_for_mirrors(&files, selection.format).is_some();
        let size = |file: &File| match is_staged(file) {
            true => ShareSize { staged_bytes: sample_bytes(file), mirror_bytes: 0 },
            false if has_mirrors => mirror_of(file),
            false => ShareSize::default(),
        };
        let is_a_shard = |file: &&File| FileKind::of(&file.path, selection.format) != FileKind::Whole;
        let shards = Vec::from_iter(files.iter().filter(is_a_shard));
        let deal = |loads: &[u64]| Deal::new(shards.iter().copied(), selection.format, loads);
        self.add(files.iter().map(|it| (it, size(it))), loads, deal);
        Ok(files.iter().map(sample_bytes).fold(0, u64::saturating_add))
    }

    fn add<'a>(
        &mut self,
        files: impl Iterator<Item = (&'a File, ShareSize)>,
        loads: &mut Loads,
        deal: impl Fn(&[u64]) -> Deal,
    ) {
        let deals = Vec::from_iter(loads.iter().map(|it| deal(it)));
        *loads = deals.iter().map(|it| it.loads().into()).collect();
        for (file, size) in files {
            for (shares, deal) in self.0.iter_mut().zip(&deals) {
                if let Some(stripes) = deal.cut(&file.path).filter(|_| size.mirror_bytes > 0) {
                    for it in stripes {
                        let bytes = &mut shares[it.holder].mirror_bytes;
                        *bytes = bytes.saturating_add(it.bytes.end - it.bytes.start);
                    }
                    continue;
                }
                let share = &mut shares[deal.holder(&file.path, |_| true).expect("every sender is live")];
                share.staged_bytes = share.staged_bytes.saturating_add(size.staged_bytes);
                share.mirror_bytes = share.mirror_bytes.saturating_add(size.mirror_bytes);
            }
        }
    }

    /// For a job that reads each file only once.
    pub fn without_mirrors(mut self) -> Self {
        self.0.iter_mut().flatten().for_each(|share| share.mirror_bytes = 0);
        self
    }
}

fn mirror_of(file: &File) -> ShareSize {
    ShareSize { staged_bytes: 0, mirror_bytes: file.stamp.bytes.max(LEAST_FILE_BYTES) }
}
