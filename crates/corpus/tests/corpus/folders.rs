//! What only a file system can throw at us, and the manifest's own file.

use reshuffle_plan::SampleId;
use std::{
    ffi::OsStr,
    fs,
    os::unix::{ffi::OsStrExt, fs::symlink},
    path::Path,
    process::Command,
    sync::Once,
    thread,
    time::{Duration, UNIX_EPOCH},
};

use reshuffle_corpus::{CorpusError, IndexOptions, IndexProgress, IndexStage, Location, Manifest, index};
use reshuffle_vetting::vetter;

use crate::support::*;

fn make_fifo(path: &Path) {
    assert!(Command::new("mkfifo").arg(path).status().unwrap().success());
}

#[test]
fn keys_are_any_bytes_and_errors_stay_on_one_line() {
    in_folder(|corpus| {
        let long = vec!["n".repeat(250); 15].join("/");
        let names: [&[u8]; 5] =
            [b"line\nbreak", b"not utf-8 \xff", b"dots..", b"back\\slash", long.as_bytes()];
        names.iter().for_each(|name| corpus.put(OsStr::from_bytes(name), name));
        assert_eq!(corpus.samples(), names.map(|name| (name.into(), name.into())).into());
        corpus.put("line\nbreak", "");
        assert_refused(corpus.index(), &["line\\nbreak"]);
    });
}

#[test]
fn links_are_followed_but_not_round_in_circles() {
    in_folder(|corpus| {
        corpus.put("../farm/class/x", "x");
        corpus.put("sub/plain", "plain");
        for (target, link) in [("../farm/class/x", "file"), ("../farm/class", "folder"), ("..", "sub/loop")] {
            symlink(target, corpus.root.join(link)).unwrap();
        }
        assert_eq!(keys(&corpus.samples()), ["file", "folder/x", "sub/plain"]);
        fs::remove_file(corpus.scratch.join("farm/class/x")).unwrap();
        assert_refused(corpus.refresh().0, &[&corpus.name("file"), "broken link"]);
    });
}

#[test]
fn a_link_to_a_folder_above_brings_in_nothing_from_beside_the_corpus() {
    in_folder(|corpus| {
        for path in ["own", "../beside", "../farm/class/x", "../farm/beside"] {
            corpus.put(path, "x");
        }
        for (target, link) in [("..", "up"), ("../farm/class", "class"), ("..", "../farm/class/up")] {
            symlink(target, corpus.root.join(link)).unwrap();
        }
        assert_eq!(keys(&corpus.samples()), ["class/x", "own"]);
    });
}

#[test]
fn a_fifo_blocks_nothing() {
    in_folder(|corpus| {
        corpus.put("file", "x");
        make_fifo(&corpus.root.join("pipe"));
        assert_eq!(keys(&corpus.samples()), ["file"]);
        let (opened, label) = corpus.open("file");
        fs::rename(corpus.root.join("pipe"), corpus.root.join("file")).unwrap();
        assert_refused(read(&*opened, &label), &[corpus.name("file")]);
        assert_refused(reshuffle_corpus::Manifest::open(&corpus.root.join("file")), &["not a manifest"]);
    });
}

#[test]
fn an_edit_that_keeps_size_and_time_is_noticed() {
    in_folder(|corpus| {
        corpus.put("file", "old");
        corpus.index().unwrap();
        let path = corpus.root.join("file");
        let modified = fs::metadata(&path).unwrap().modified().unwrap();
        corpus.put("file", "new");
        fs::File::open(&path).unwrap().set_modified(modified).unwrap();
        assert_refused(corpus.index(), &[&corpus.name("file"), "changed"]);
    });
}

/// Indexes a file that takes two reads, and between them puts one with these bytes in its place.
fn index_and_replace(corpus: &Fixture, name: &str, bytes: &[u8]) -> Result<Manifest, CorpusError> {
    let once = Once::new();
    let replace = |progress: IndexProgress| match (progress.stage, progress.bytes) {
        // The next report is then due at the first read.
        (IndexStage::Hashing, 0) => thread::sleep(Duration::from_millis(110)),
        (IndexStage::Hashing, _) => once.call_once(|| {
            fs::write(corpus.scratch.join("next"), bytes).unwrap();
            fs::rename(corpus.scratch.join("next"), corpus.root.join(name)).unwrap();
        }),
        _ => {}
    };
    index(&corpus.location, &corpus.manifest_path(), &IndexOptions::vetted_by(vetter), &replace)
}

#[test]
fn a_file_that_is_replaced_while_it_is_indexed_gives_no_mixture_of_the_two() {
    for (name, start) in [("a.jsonl", "{\"text\": \""), ("a.txt", "")] {
        let rows = |letter: &str| format!("{start}{}\"}}\n", letter.repeat(1000)).repeat(700);
        in_folder(|corpus| {
            corpus.put(name, rows("a"));
            let indexed = index_and_replace(&corpus, name, rows("b").as_bytes());
            assert_refused(indexed, &[&corpus.name(name), "changed"]);
            assert!(corpus.samples().values().all(|sample| !sample.contains(&b'a')));
        });
    }
}

#[test]
fn a_file_that_is_only_copied_while_it_is_indexed_is_taken() {
    in_folder(|corpus| {
        corpus.put("a", noise(0, 700_000));
        let manifest = index_and_replace(&corpus, "a", &noise(0, 700_000)).unwrap();
        assert!(read_all(&corpus.location, &manifest)[&b"a"[..]] == noise(0, 700_000));
    });
}

#[test]
fn a_link_that_led_elsewhere_only_while_it_was_indexed_is_noticed() {
    in_folder(|corpus| {
        let link_to = |name: &str| {
            _ = fs::remove_file(corpus.root.join("a"));
            symlink(corpus.scratch.join(name), corpus.root.join("a")).unwrap();
        };
        for name in ["old", "new"] {
            fs::write(corpus.scratch.join(name), name).unwrap();
        }
        // Files that are written within one tick of the clock have the same times.
        fs::File::open(corpus.scratch.join("old")).unwrap().set_modified(UNIX_EPOCH).unwrap();
        link_to("old");
        let once_listed = |progress: IndexProgress| {
            if (progress.stage, progress.bytes) == (IndexStage::Hashing, 0) {
                link_to("new");
            }
        };
        index(&corpus.location, &corpus.manifest_path(), &IndexOptions::vetted_by(vetter), &once_listed)
            .unwrap();
        link_to("old");
        assert_refused(corpus.index(), &[&corpus.name("a"), "changed"]);
        corpus.refresh().0.unwrap();
        assert_eq!(corpus.samples()[&b"a"[..]], b"old");
    });
}

#[test]
fn a_link_that_is_turned_away_and_back_while_its_file_is_read_gives_no_mixture() {
    in_folder(|corpus| {
        let link_to = |name: &str| {
            _ = fs::remove_file(corpus.root.join("a"));
            symlink(corpus.scratch.join(name), corpus.root.join("a")).unwrap();
        };
        for (name, seed) in [("old", 0), ("new", 1)] {
            fs::write(corpus.scratch.join(name), noise(seed, 1_400_000)).unwrap();
        }
        fs::File::open(corpus.scratch.join("old")).unwrap().set_modified(UNIX_EPOCH).unwrap();
        link_to("old");
        let away = Once::new();
        let turn = |progress: IndexProgress| {
            if progress.stage == IndexStage::Hashing {
                if away.is_completed() {
                    link_to("old");
                } else if progress.bytes > 0 {
                    away.call_once(|| link_to("new"));
                }
                // The next report is then due at the next read.
                thread::sleep(Duration::from_millis(110));
            }
        };
        let indexed =
            index(&corpus.location, &corpus.manifest_path(), &IndexOptions::vetted_by(vetter), &turn);
        assert_refused(indexed, &[&corpus.name("a"), "changed"]);
    });
}

#[test]
fn bad_places_are_refused_and_nothing_is_overwritten() {
    in_folder(|corpus| {
        corpus.put("file", "x");
        corpus.put("../precious", "someone's file, longer than a manifest's magic");
        let index_at = |corpus: &Path, manifest: &Path| {
            let options = IndexOptions { refresh: true, ..IndexOptions::vetted_by(vetter) };
            index(&Location::Folder(corpus.into()), manifest, &options, &|_| ())
        };
        assert_refused(
            index_at(&corpus.root.join("nowhere"), &corpus.manifest_path()),
            &["nowhere does not exist"],
        );
        assert_refused(index_at(&corpus.root.join("file"), &corpus.manifest_path()), &["neither a folder"]);
        assert_refused(index_at(&corpus.root, &corpus.root.join("run/manifest")), &["inside the corpus"]);
        assert_refused(index_at(&corpus.root, &corpus.scratch.join("precious")), &["not a manifest"]);
        assert_refused(index_at(&corpus.root, &corpus.scratch.join("precious/manifest")), &["cannot write"]);
        assert!(fs::read(corpus.scratch.join("precious")).unwrap().starts_with(b"someone's"));
        assert_eq!(fs::read_dir(&corpus.root).unwrap().count(), 1);
    });
}

#[test]
fn a_damaged_manifest_is_made_again() {
    in_folder(|corpus| {
        corpus.put("file", "x");
        let label = corpus.index().unwrap().label(SampleId(0)).unwrap();
        let mut bytes = fs::read(corpus.manifest_path()).unwrap();
        fs::write(corpus.manifest_path(), &bytes[..bytes.len() - 1]).unwrap();
        assert_eq!(corpus.index().unwrap().label(SampleId(0)).unwrap(), label);

        bytes[40] ^= 1;
        fs::write(corpus.manifest_path(), &bytes).unwrap();
        assert_refused(corpus.index().unwrap().label(SampleId(0)), &["damaged", "reshuffle index"]);
        assert_eq!(corpus.refresh().0.unwrap().label(SampleId(0)).unwrap(), label);
    });
}

/// The lock is on an open file, so it keeps threads apart just as it does processes.
#[test]
fn indexers_that_race_hash_each_file_once() {
    in_folder(|corpus| {
        (0..200).for_each(|n| corpus.put(n.to_string(), noise(n, 20_000)));
        let results = std::thread::scope(|scope| {
            [(); 8]
                .map(|()| scope.spawn(|| corpus.index_with(&IndexOptions::vetted_by(vetter))))
                .map(|racer| racer.join().unwrap())
        });
        assert_eq!(results.iter().map(|(_, hashed)| hashed).sum::<u64>(), 200);
        for (manifest, _) in results {
            assert_eq!(read_all(&corpus.location, &manifest.unwrap()).len(), 200);
        }
    });
}
