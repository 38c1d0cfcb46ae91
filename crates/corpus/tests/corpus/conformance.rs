//! What every source of files must do. Each test runs on a folder, on S3, and on S3 that keeps failing.

use std::fs;

use reshuffle_corpus::{Format, IndexOptions, Selection, TokenWindow};
use reshuffle_vetting::vetter;

use crate::support::*;

macro_rules! for_every_source {
    ($($test:ident),* $(,)?) => {
        mod folder {
            $(#[test] fn $test() { super::in_folder(super::$test) })*
        }
        mod s3 {
            $(#[test] fn $test() { super::in_s3(super::$test) })*
        }
        mod flaky_s3 {
            $(#[test] fn $test() {
                super::in_s3(|fixture| {
                    fixture.fault(reshuffle_test_s3::Fault::Flaky);
                    super::$test(fixture)
                })
            })*
        }
    };
}

for_every_source!(
    files_come_back_whole,
    shards_come_back_as_runs_of_entries,
    one_shard_can_be_the_corpus,
    the_digest_is_the_same_everywhere,
    an_empty_corpus_is_refused,
    a_change_is_named_until_a_refresh_accepts_it,
    a_change_during_a_job_is_named,
    a_truncated_shard_is_named,
    indexing_resumes,
    a_folder_inside_a_table_is_refused,
    a_manifest_serves_only_the_selection_that_it_was_made_under,
    collections_of_samples_are_not_taken_whole_unasked,
    rows_come_back_from_their_staged_copies,
    compressed_shards_come_back_as_plain_ones_do,
    tokens_come_back_in_windows,
    a_file_that_changed_before_it_was_staged_is_named,
);

fn files_come_back_whole(corpus: Fixture) {
    let long = vec!["n".repeat(20); 5].join("/");
    let files = [
        ("empty", vec![]),
        ("twin/a", noise(1, 100)),
        ("twin/b", noise(1, 100)),
        ("no.hidden", noise(2, 1)),
        ("odd/sp ace+%41&?#=\"é猫", noise(3, 9001)),
        (&long, noise(4, 5)),
        ("several reads", noise(5, (4 << 20) + 17)),
    ];
    files.iter().for_each(|(path, bytes)| corpus.put(path, bytes));
    assert!(corpus.samples() == files.map(|(path, bytes)| (path.into(), bytes)).into());
}

fn shards_come_back_as_runs_of_entries(corpus: Fixture) {
    let first = entries(&[("a.jpg", &noise(1, 700)), ("a.cls", b"3"), ("a.seg.png", b"")]);
    let second = entries(&[("v1.0/b.jpg", &noise(2, 600_000)), ("v1.0/b.cls", &noise(3, 512))]);
    corpus.put("train/0.tar", shard(&[&first, &second]));
    corpus.put("train/1.tar", shard(&[&first]));
    corpus.put("train/2.tar", shard(&[]));
    corpus.put("notes", "a plain file");
    let expected = [
        ("train/0.tar/a", first.clone()),
        ("train/0.tar/v1.0/b", second),
        ("train/1.tar/a", first),
        ("notes", "a plain file".into()),
    ];
    assert!(corpus.samples() == expected.map(|(key, bytes)| (key.into(), bytes)).into());
    assert_eq!(corpus.refresh().1, 0, "nothing is hashed again, not even the empty shard");
}

fn one_shard_can_be_the_corpus(mut corpus: Fixture) {
    corpus.put("0.tar", shard(&[&entries(&[("a.txt", b"1"), ("b.txt", b"2")])]));
    corpus.put("0.tar.json", "not part of it");
    let missing = corpus.name("1.tar");
    corpus.location = corpus.name("0.tar").parse().unwrap();
    assert_eq!(keys(&corpus.samples()), ["0.tar/a", "0.tar/b"]);
    corpus.location = missing.parse().unwrap();
    assert_refused(corpus.index(), &[&missing, "does not exist"]);
}

/// Pinned, because a change would give every job a new id and new slices.
fn the_digest_is_the_same_everywhere(corpus: Fixture) {
    ["a", "b", "c", "d/e"].iter().for_each(|path| corpus.put(path, "same size"));
    corpus.put("f", "small");
    let manifest = corpus.index().unwrap();
    assert_eq!(blake3::Hash::from(manifest.digest()).to_hex()[..16], *"43c42d18328dff64");
    fs::rename(corpus.root.join("f"), corpus.root.join("g")).unwrap();
    assert_ne!(corpus.refresh().0.unwrap().digest(), manifest.digest());
}

fn an_empty_corpus_is_refused(corpus: Fixture) {
    assert_refused(corpus.index(), &[&corpus.location.to_string(), "no samples"]);
}

fn a_change_is_named_until_a_refresh_accepts_it(corpus: Fixture) {
    ["a", "b", "c"].iter().for_each(|path| corpus.put(path, "before"));
    let mut digest = corpus.index().unwrap().digest();
    corpus.put("a", "before");
    assert_eq!(corpus.index().unwrap().digest(), digest, "the same bytes again are no change");

    for (path, bytes, change) in [
        ("a", Some("BEFORE"), "changed"),
        ("b", Some("longer than before"), "changed"),
        ("b", Some("cut"), "truncated"),
        ("new", Some(""), "added"),
        ("c", None, "missing"),
    ] {
        match bytes {
            Some(bytes) => corpus.put(path, bytes),
            None => fs::remove_file(corpus.root.join(path)).unwrap(),
        }
        let remedy = format!("`reshuffle index {}`", corpus.location);
        for _twice in 0..2 {
            assert_refused(corpus.index(), &[&corpus.name(path), change, &remedy]);
        }
        let (manifest, hashed) = corpus.refresh();
        assert!(hashed <= 1);
        assert_ne!(std::mem::replace(&mut digest, manifest.unwrap().digest()), digest);
        assert_eq!(corpus.samples().get(path.as_bytes()).map(Vec::as_slice), bytes.map(str::as_bytes));
    }
}

fn a_change_during_a_job_is_named(corpus: Fixture) {
    let whole = shard(&[&entries(&[("a.bin", &noise(1, 2000)), ("b.bin", &noise(2, 2000))])]);
    corpus.put("0.tar", &whole);
    let (opened, label) = corpus.open("0.tar/b");
    let words = [&corpus.name("0.tar"), "after the corpus was indexed"];

    corpus.put("0.tar", shard(&[&entries(&[("a.bin", &noise(1, 2000)), ("b.bin", &noise(3, 2000))])]));
    // Either the source notices, or the sender's hash does.
    let checked = read(&*opened, &label).and_then(|bytes| {
        if blake3::hash(&bytes) == label.hash { Ok(()) } else { Err(opened.changed(&label)) }
    });
    assert_refused(checked, &words);
    for bytes in [3000, 100] {
        corpus.put("0.tar", &whole[..bytes]);
        assert_refused(read(&*opened, &label), &words);
    }
    fs::remove_file(corpus.root.join("0.tar")).unwrap();
    assert_refused(read(&*opened, &label), &words);
    corpus.put("0.tar", &whole);
    assert_eq!(blake3::hash(&read(&*opened, &label).unwrap()), label.hash, "undoing the change mends it");
}

fn a_truncated_shard_is_named(corpus: Fixture) {
    let run = entries(&[("a.bin", &noise(1, 1024)), ("b.bin", &noise(2, 1000))]);
    // Empty, in a header, in data, between entries, in padding, and just before the end marker.
    for bytes in [0, 100, 1000, 1536, run.len() - 1, run.len()] {
        corpus.put("cut.tar", &run[..bytes]);
        assert_refused(corpus.index(), &[&corpus.name("cut.tar"), "truncated"]);
    }
}

fn a_folder_inside_a_table_is_refused(corpus: Fixture) {
    corpus.put("0.parquet", "PAR1");
    corpus.put("../_delta_log/0.json", "{}");
    assert_refused(corpus.index(), &["is a Delta table", "--exclude _delta_log"]);
}

fn indexing_resumes(corpus: Fixture) {
    (0..40).for_each(|n| corpus.put(format!("{n:02}"), noise(n, 100)));
    // Files are taken in path order and finished once taken, so all the others are hashed before this fails.
    corpus.put("last.tar", "not a tar");
    assert!(corpus.index().is_err());
    assert!(!corpus.manifest_path().exists());

    let checkpoint = corpus.manifest_path().with_extension("checkpoint");
    let log = fs::read(&checkpoint).unwrap();
    fs::write(&checkpoint, &log[..log.len() - 3]).unwrap();
    corpus.put("last.tar", shard(&[&entries(&[("a.txt", b"")])]));
    let (manifest, hashed) = corpus.index_with(&IndexOptions::vetted_by(vetter));
    assert_eq!(hashed, 2, "only the mended shard and the file whose record was torn");
    assert_eq!(read_all(&corpus.location, &manifest.unwrap()).len(), 41);
    assert!(!checkpoint.exists());
}

fn a_manifest_serves_only_the_selection_that_it_was_made_under(corpus: Fixture) {
    corpus.put("0.tar", shard(&[&entries(&[("a.txt", b"1")])]));
    ["deep/0.json", ".git/objects/x", "val/a", "deep/val/a"].iter().for_each(|path| corpus.put(path, "x"));
    let exclude = ["*.json", ".git", "/val/"].map(String::from).into();
    let options = selecting(Selection {
        format: Format::Files,
        exclude,
        train_on: ["/deep".into()].into(),
        ..Selection::default()
    });
    corpus.index_with(&options).0.unwrap();
    corpus.put("1.json", "left out, so no change");
    let manifest = corpus.index_with(&options).0.unwrap();
    assert_eq!(keys(&read_all(&corpus.location, &manifest)), ["0.tar", "deep/val/a"]);
    assert_refused(corpus.index(), &["`--format files --exclude '*.json'", "not `--format auto`"]);

    let train_on = [".git", "val"].map(String::from).into();
    let options = IndexOptions { refresh: true, ..selecting(Selection { train_on, ..Selection::default() }) };
    assert_eq!(
        keys(&read_all(&corpus.location, &corpus.index_with(&options).0.unwrap())),
        [".git/objects/x", "0.tar/a", "1.json", "deep/0.json", "deep/val/a", "val/a"]
    );
}

fn collections_of_samples_are_not_taken_whole_unasked(corpus: Fixture) {
    let in_format = |format| IndexOptions {
        vetter,
        max_bad_rows: None,
        excused_rows: None,
        spent: Default::default(),
        accepted: Default::default(),
        are_integers: Default::default(),
        sets_aside: false,
        unlisted: Default::default(),
        left_out: Default::default(),
        inherited: Default::default(),
        has_begun: false,
        waiver: Default::default(),
        refresh: true,
        selection: Selection { format, ..Default::default() },
        staging: None,
        sharing: None,
        typed_paths: Vec::new(),
    };
    corpus.put("plain.json", "{\"a\":\n{\"b\": 1}\n}\n");
    for (path, start, what) in [
        ("a.parquet", "", "Parquet"),
        ("a.snappy.PARQUET", "", "Parquet"),
        ("000000_0", "PAR1\x15\x04", "Parquet"),
        ("data-00000-of-00001.arrow", "", "Arrow"),
        ("table", "ARROW1\0\0", "Arrow"),
        ("a.jsonl", "", "JSONL"),
        ("part-00000.json", "{\"a\": 1}\n{\"a\": 2}\n", "JSONL"),
        ("a.jsonl.zst", "", "JSONL"),
        ("c4-train.json.gz", "", "JSONL"),
        ("shard.00000.mds", "", "MDS"),
        ("shard.00000.mds.zstd", "", "MDS"),
    ] {
        corpus.put(path, start);
        assert_refused(corpus.refresh().0, &[&corpus.name(path), what, "--format files"]);
        assert_eq!(corpus.index_with(&in_format(Format::Files)).0.unwrap().sizes().samples(), 2);
        fs::remove_file(corpus.manifest_path()).unwrap();
        fs::remove_file(corpus.root.join(path)).unwrap();
    }
    assert_refused(corpus.index_with(&in_format(Format::Tar)).0, &[&corpus.name("plain.json"), "--exclude"]);
}

fn rows_come_back_from_their_staged_copies(corpus: Fixture) {
    corpus.put("a.jsonl", format!("{}\n\n{}", json_line(0), json_line(1)));
    corpus.put("deep/b.json.gz", [gzip(format!("{}\r\n", json_line(2))), gzip(json_line(3))].concat());
    corpus.put("c.jsonl.zst", zstd::encode_all(json_line(4).as_bytes(), 1).unwrap());
    corpus.put("empty.jsonl", "");
    ["README.md", "_SUCCESS", ".cache/a.jsonl"].iter().for_each(|path| corpus.put(path, "no rows"));
    let keys = ["a.jsonl#0", "a.jsonl#1", "deep/b.json.gz#0", "deep/b.json.gz#1", "c.jsonl.zst#0"];
    let expected: Samples = (0..).zip(keys).map(|(n, key)| (key.into(), json_line(n).into())).collect();
    assert!(corpus.samples() == expected);

    let manifest = corpus.index().unwrap();
    assert!(manifest.sizes().bytes() < manifest.sizes().uncompressed().bytes() / 2);
    corpus.put("README.md", "edited, which is no change");
    let (refreshed, hashed) = corpus.refresh();
    assert_eq!((refreshed.unwrap().digest(), hashed), (manifest.digest(), 0));
    fs::remove_file(corpus.root.join("a.jsonl")).unwrap();
    assert!(read_all(&corpus.location, &manifest) == expected, "the copy is read, not the file");
}

fn compressed_shards_come_back_as_plain_ones_do(corpus: Fixture) {
    let (first, second) =
        (entries(&[("a.txt", b"1"), ("a.cls", b"3")]), entries(&[("b.bin", &noise(1, 300_000))]));
    let plain = shard(&[&first, &second]);
    corpus.put("0.tar", &plain);
    corpus.put("1.tgz", gzip(&plain));
    corpus.put("2.tar.zst", zstd::encode_all(&plain[..], 1).unwrap());
    let in_shard =
        |name| [(format!("{name}/a").into(), first.clone()), (format!("{name}/b").into(), second.clone())];
    assert!(corpus.samples() == ["0.tar", "1.tgz", "2.tar.zst"].into_iter().flat_map(in_shard).collect());
}

fn tokens_come_back_in_windows(corpus: Fixture) {
    let tokens = noise(1, 50);
    corpus.put("0.bin", &tokens);
    corpus.put("1.bin", "ab");
    let window = Some(TokenWindow { tokens: 10.try_into().unwrap(), token_bytes: 2.try_into().ok() });
    let options = selecting(Selection { format: Format::Tokens, window, ..Selection::default() });
    let samples = read_all(&corpus.location, &corpus.index_with(&options).0.unwrap());
    assert_eq!(
        samples,
        [("0.bin#0".into(), tokens[..20].into()), ("0.bin#1".into(), tokens[20..40].into())].into()
    );
    assert!(!corpus.staging_path().exists());
}

fn a_file_that_changed_before_it_was_staged_is_named(corpus: Fixture) {
    corpus.put("a.jsonl", r#"{"n": 1}"#);
    let (opened, label) = corpus.open("a.jsonl#0");
    corpus.put("a.jsonl", r#"{"n": 2}"#);
    assert_refused(read(&*opened, &label), &[&corpus.name("a.jsonl"), "changed after"]);
    corpus.put("a.jsonl", r#"{"n": 1}"#);
    assert!(label.matches(&read(&*opened, &label).unwrap()));
}
