//! A table from the hash of each key to its sample, derived from a manifest and kept in the user's cache.
//!
//! The file is a row of sealed pages of one width, with the pairs of hash and id in sorted order. It is named by the
//! manifest's digest, which covers every key in the order of the ids.

use std::{
    fs,
    io::{BufWriter, Write},
    os::unix::fs::FileExt,
    path::PathBuf,
};

use rayon::prelude::*;
use reshuffle_plan::SampleId;

use super::cache;
use crate::{
    CorpusError, Manifest,
    index::{Rank, Sorter},
    key::tie_break,
    manifest::batches_of_ids,
    seal::{seal, unseal},
};

const PAIRS_A_PAGE: usize = 32;
/// Room for the checksum, the count, and two variable-length integers for each pair: a hash, and an id under 2^42.
const PAGE_BYTES: usize = 8 + 1 + PAIRS_A_PAGE * (10 + 6);

pub struct KeyIndex {
    file: fs::File,
    path: PathBuf,
    pages: u64,
    /// Keys the checksums, together with each page's number.
    salt: u64,
}

impl KeyIndex {
    /// `None` if the cache has none for this manifest.
    pub fn open(manifest: &Manifest) -> Option<Self> {
        let path = path_for(manifest);
        let file = reshuffle_folder::no_follow().read(true).open(&path).ok()?;
        let pages = manifest.sizes().all_samples().div_ceil(PAIRS_A_PAGE as u64);
        Some(Self { file, path, pages, salt: salt_for(manifest) })
    }

    /// Reads the whole manifest, unless another process has made the index meanwhile.
    pub fn make(manifest: &Manifest) -> Result<(), CorpusError> {
        let path = path_for(manifest);
        let failed = CorpusError::writing(&path);
        let write = |file: &fs::File| {
            let mut sorter = Sorter::beside(&path).map_err(&failed)?;
            for ids in batches_of_ids(manifest.sizes().all_samples()) {
                let ranked = manifest.entries(ids.clone())?.into_par_iter().enumerate().map(|(at, entry)| {
                    let rank = Rank { is_validation: false, size: 0, tie_break: tie_break(&entry.key) };
                    (rank, ids.start + at as u64)
                });
                sorter.extend(ranked).map_err(&failed)?;
            }
            let (mut out, mut seed) = (BufWriter::new(file), salt_for(manifest));
            let mut write_page = |pairs: &[(u64, u64)]| {
                let mut page = seal(&pairs, seed);
                page.resize(PAGE_BYTES, 0);
                seed = seed.wrapping_add(1);
                out.write_all(&page).map_err(&failed)
            };
            let mut pairs = Vec::new();
            for batch in sorter.finish().map_err(&failed)?.batches(u64::cmp) {
                for (rank, id) in batch.map_err(&failed)? {
                    if pairs.len() == PAIRS_A_PAGE {
                        write_page(&pairs)?;
                        pairs.clear();
                    }
                    pairs.push((rank.tie_break, id));
                }
            }
            write_page(&pairs)?;
            out.flush().map_err(&failed)
        };
        cache::make(&path, || path.exists(), write)
    }

    /// The samples whose keys have the same hash as this one. `None` if the file is damaged, and has now been deleted.
    pub fn candidates(&self, key: &[u8]) -> Option<Vec<SampleId>> {
        let found = self.with_hash(tie_break(key));
        if found.is_none() {
            _ = fs::remove_file(&self.path);
        }
        found
    }

    fn with_hash(&self, hash: u64) -> Option<Vec<SampleId>> {
        // Hashes are spread evenly, so the distance between two of them says about how many pages lie between.
        let pages_in = |span: u64| ((u128::from(span) * u128::from(self.pages)) >> u64::BITS) as u64;
        // This narrows down on the first page that ends at or after the hash.
        let (mut first, mut end, mut guess) = (0, self.pages, pages_in(hash));
        while first < end {
            let number = guess.clamp(first, end - 1);
            let pairs = self.page(number)?;
            let (least, most) = (pairs.first()?.0, pairs.last()?.0);
            if most < hash {
                (first, guess) = (number + 1, number + 1 + pages_in(hash - most));
            } else if least < hash {
                (first, end) = (number, number);
            } else {
                (end, guess) = (number, number.saturating_sub(1 + pages_in(least - hash)));
            }
        }
        let mut found = Vec::new();
        for number in first..self.pages {
            let pairs = self.page(number)?;
            found.extend(pairs.iter().filter(|pair| pair.0 == hash).map(|pair| SampleId(pair.1)));
            if pairs.last()?.0 > hash {
                break;
            }
        }
        Some(found)
    }

    fn page(&self, number: u64) -> Option<Vec<(u64, u64)>> {
        let mut page = [0; PAGE_BYTES];
        self.file.read_exact_at(&mut page, number * PAGE_BYTES as u64).ok()?;
        unseal(&page, self.salt.wrapping_add(number))
    }
}

fn path_for(manifest: &Manifest) -> PathBuf {
    cache::path_of(&format!("{:.32}.keys-1", blake3::Hash::from(manifest.digest()).to_hex()))
}

fn salt_for(manifest: &Manifest) -> u64 {
    u64::from_le_bytes(manifest.digest().as_chunks().0[0])
}
