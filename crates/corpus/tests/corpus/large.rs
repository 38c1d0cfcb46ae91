//! Corpora with enough samples for their manifest to outlast a touch.

use std::{
    fs,
    os::unix::fs::{FileExt, MetadataExt},
    time::SystemTime,
};

use reshuffle_corpus::{Format, IndexOptions, Manifest, Selection, TokenWindow};

use crate::support::*;

const SHARDS: u64 = 16;
/// The bytes of a shard of 5,000 samples, which are more than one part of the checkpoint.
const SHARD_BYTES: usize = 20_000;

fn with_shards(test: impl FnOnce(Fixture, IndexOptions, Manifest)) {
    in_folder(|corpus| {
        (0..SHARDS).for_each(|shard| corpus.put(format!("{shard}.bin"), noise(shard, SHARD_BYTES)));
        let two = 2.try_into().unwrap();
        let window = Some(TokenWindow { tokens: two, token_bytes: Some(two) });
        let options = selecting(Selection { format: Format::Tokens, window, ..Selection::default() });
        let manifest = corpus.index_with(&options).0.unwrap();
        test(corpus, options, manifest);
    });
}

#[test]
fn a_touch_costs_one_reading_of_that_shard_and_no_new_manifest() {
    with_shards(|corpus, options, manifest| {
        let inode = || corpus.manifest_path().metadata().unwrap().ino();
        let before = inode();
        fs::File::open(corpus.root.join("3.bin")).unwrap().set_modified(SystemTime::UNIX_EPOCH).unwrap();
        for (refresh, files_read) in [(false, 1), (false, 0), (true, 0)] {
            let (now, read) = corpus.index_with(&IndexOptions { refresh, ..options.clone() });
            assert_eq!((now.unwrap().digest(), read, inode()), (manifest.digest(), files_read, before));
        }
        let mut swapped = noise(3, SHARD_BYTES);
        swapped[400..408].rotate_left(4);
        corpus.put("3.bin", swapped);
        assert_refused(corpus.index_with(&options).0, &[corpus.name("3.bin")]);
    });
}

#[test]
fn a_refresh_equals_a_new_index_even_if_the_old_entries_are_damaged() {
    for is_damaged in [false, true] {
        with_shards(|corpus, options, old| {
            if is_damaged {
                let file = fs::File::options().write(true).open(corpus.manifest_path()).unwrap();
                file.write_all_at(&[0; 999], 99_999).unwrap();
            }
            corpus.put("3.bin", noise(99, SHARD_BYTES));
            let (refreshed, read) = corpus.index_with(&IndexOptions { refresh: true, ..options.clone() });
            assert_eq!(read, if is_damaged { SHARDS - 1 } else { 1 });
            fs::remove_file(corpus.manifest_path()).unwrap();
            let new = corpus.index_with(&options).0.unwrap();
            assert!(new.digest() == refreshed.unwrap().digest() && new.digest() != old.digest());
        });
    }
}
