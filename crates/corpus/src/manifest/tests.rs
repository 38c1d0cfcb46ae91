//! Manifests that were damaged by accident, and ones forged with good checksums.

use std::{fs, path::Path};

use proptest::prelude::*;
use reshuffle_plan::{Label, SampleId, SizeProfile};
use reshuffle_samples::Recovery;

use super::{format::*, *};
use crate::{
    CorpusError, Location,
    seal::seal,
    source::{File, Stamp},
};

fn forge(path: &Path, samples: u32, entry: &(dyn Fn(SampleId) -> Entry + Sync)) -> Manifest {
    let origin = Origin::Files(Files::default());
    Draft { origin, sizes: SizeProfile::of(samples.into(), |_| 6), slot_bytes: 64 }
        .write(path, [Ok(Vec::from_iter(0..samples.into()))], |&id| entry(SampleId(id)))
        .unwrap()
}

fn entry(key: &[u8], path_bytes: usize, offset: u64) -> Entry {
    let stamp = Stamp { bytes: 6, version: Vec::new() };
    Entry {
        uncompressed_hash: None,
        size: 6,
        uncompressed_size: None,
        hash: [7; 32],
        key: key.into(),
        place: Some(Place { path_bytes, offset, stamp }),
    }
}

/// The manifest's last entry spills.
fn five_samples(path: &Path) -> (Vec<u8>, Vec<Label>) {
    let manifest = forge(path, 5, &|id| {
        let key = vec![b'a' + id.0 as u8; if id == SampleId(4) { 60 } else { 3 }];
        entry(&key, key.len(), 0)
    });
    (fs::read(path).unwrap(), (0..5).map(|id| manifest.label(SampleId(id)).unwrap()).collect())
}

fn assert_right_or_refused(path: &Path, bytes: &[u8], labels: &[Label]) {
    fs::write(path, bytes).unwrap();
    let Ok(manifest) = Manifest::open(path) else { return };
    assert_eq!(manifest.sizes(), &SizeProfile::of(5, |_| 6));
    for label in labels {
        assert!(manifest.label(label.sample).ok().is_none_or(|found| found == *label));
        assert_eq!(manifest.size(label.sample), 6);
    }
}

#[test]
fn no_flipped_bit_cut_or_misplaced_slot_gives_a_wrong_label() {
    let dir = tempfile::tempdir().unwrap();
    let path = dir.path().join("manifest");
    let (good, labels) = five_samples(&path);
    for position in 0..good.len() {
        let mut bytes = good.clone();
        bytes[position] ^= 1 << (position % 8);
        assert_right_or_refused(&path, &bytes, &labels);
        assert_right_or_refused(&path, &good[..position], &labels);
    }
    let mut bytes = good;
    bytes[HEADER_BYTES..][..128].rotate_left(64);
    assert_right_or_refused(&path, &bytes, &labels);
}

#[test]
fn a_manifest_cut_short_while_open_is_an_error() {
    let dir = tempfile::tempdir().unwrap();
    let path = dir.path().join("manifest");
    let manifest = forge(&path, 1, &|_| entry(b"a", 1, 0));
    fs::write(&path, b"").unwrap();
    assert!(matches!(manifest.label(SampleId(0)), Err(CorpusError::BadManifest { .. })));
}

#[test]
fn a_forged_manifest_reads_nothing_outside_the_corpus() {
    let dir = tempfile::tempdir().unwrap();
    let (root, secret) = (dir.path().join("corpus"), dir.path().join("secret"));
    fs::create_dir_all(root.join("sub")).unwrap();
    fs::write(&secret, "secret").unwrap();
    fs::write(root.join("fine"), "public").unwrap();
    let read = |key: &str, path_bytes, offset| {
        let manifest = forge(&dir.path().join("manifest"), 1, &|_| entry(key.as_bytes(), path_bytes, offset));
        let corpus =
            crate::open(&Location::Folder(root.clone()), manifest, &dir.path().join("staged")).unwrap();
        let label = Label { sample: SampleId(0), size: 6, hash: [7; 32], key: key.into() };
        corpus.read_at(&label, 0, &mut [0; 6])
    };
    read("fine", 4, 0).unwrap();
    for key in ["../secret", "sub/../../secret", secret.to_str().unwrap(), "", "fine\0"] {
        assert!(
            matches!(read(key, key.len(), 0), Err(error) if error.recovery == Recovery::NewManifest),
            "{key}"
        );
    }
    for (key, path_bytes, offset) in [("..x/y", 2, 0), ("..#0", 2, 0), ("fine", 99, 0), ("fine", 4, u64::MAX)]
    {
        assert!(
            matches!(read(key, path_bytes, offset), Err(error) if error.recovery == Recovery::NewManifest),
            "{key}"
        );
    }
}

proptest! {
    /// Resealing takes the fuzzer past the checksums, to the code that trusts what they cover.
    #[test]
    fn no_resealed_contents_cause_a_panic(edits in proptest::collection::vec(any::<(usize, u8)>(), 1..6)) {
        let dir = tempfile::tempdir().unwrap();
        let path = dir.path().join("manifest");
        let (mut bytes, _) = five_samples(&path);
        let salt = Manifest::open(&path).unwrap().0.summary.salt;
        let end = bytes.len() - 8;
        let summary = end - u64::from_le_bytes(bytes[end..].try_into().unwrap()) as usize;
        for (position, byte) in edits {
            bytes[position % end] = byte;
        }
        for id in 0..5 {
            reseal::<Slot>(&mut bytes[slot_offset(id, 64) as usize..][..64], slot_seed(salt, SampleId(id)));
        }
        reseal::<Summary>(&mut bytes[summary..end], 0);
        fs::write(&path, bytes).unwrap();
        if let Ok(manifest) = Manifest::open(&path) {
            for id in 0..7 {
                manifest.size(SampleId(id));
                prop_assert!(manifest.label(SampleId(id)).ok().is_none_or(|label| crate::key::is_contained(&label.key)));
            }
        }
    }
}

fn reseal<T: serde::Serialize + serde::de::DeserializeOwned>(sealed: &mut [u8], seed: u64) {
    if let Ok(value) = postcard::from_bytes::<T>(&sealed[8..]) {
        let again = seal(&value, seed);
        sealed[..again.len()].copy_from_slice(&again);
    }
}

fn with_staged(path: &Path, paths: impl Iterator<Item = Vec<u8>>) -> Result<Manifest, CorpusError> {
    let copy = StagedCopy { bytes: 6, hash: [0; 16] };
    let staged = paths.map(|path| StagedFile { file: File { path, stamp: Stamp::of_any_version(6) }, copy });
    let origin = Origin::Files(Files { staged: staged.collect(), ..Files::default() });
    Draft { origin, sizes: SizeProfile::of(1, |_| 6), slot_bytes: 64 }
        .write(path, [Ok(vec![()])], |()| entry(b"a", 1, 0))
}

#[test]
fn a_forged_summary_names_no_staged_file_outside_the_corpus() {
    let dir = tempfile::tempdir().unwrap();
    for (name, is_inside) in [("a.parquet", true), ("../a.parquet", false), ("/a.parquet", false)] {
        assert_eq!(with_staged(&dir.path().join("manifest"), [name.into()].into_iter()).is_ok(), is_inside);
    }
}

#[test]
fn a_summary_may_list_any_number_of_staged_files() {
    let dir = tempfile::tempdir().unwrap();
    let paths = (0..17_000).map(|number| format!("{number:04000}").into_bytes());
    with_staged(&dir.path().join("manifest"), paths).unwrap();
}
