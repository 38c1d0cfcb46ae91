//! Tar files as real tools write them, and as an attacker would.

use std::{io::Read, process::Command};

use proptest::prelude::*;
use tar::EntryType;

use crate::support::*;

/// Writes the name as it is, past the tar crate's own checks.
fn raw_entry(kind: EntryType, name: &str, body: &[u8]) -> Vec<u8> {
    let mut header = tar::Header::new_ustar();
    header.as_old_mut().name[..name.len()].copy_from_slice(name.as_bytes());
    header.set_entry_type(kind);
    header.set_size(body.len() as u64);
    header.set_cksum();
    [header.as_bytes(), body, &vec![0; body.len().next_multiple_of(512) - body.len()]].concat()
}

fn fields(sample: &[u8]) -> Vec<(String, String)> {
    let field = |mut entry: tar::Entry<&[u8]>| {
        let mut text = String::new();
        entry.read_to_string(&mut text).unwrap();
        (entry.path().unwrap().extension().unwrap().to_str().unwrap().into(), text)
    };
    tar::Archive::new(sample).entries().unwrap().map(|entry| field(entry.unwrap())).collect()
}

#[test]
fn the_systems_tar_makes_shards_that_split_into_fields() {
    let stem = format!("{}/{}", "d".repeat(90), "s".repeat(60));
    for format in ["ustar", "pax"] {
        in_folder(|corpus| {
            let files =
                ["./a.cls".into(), "./a.jpg".into(), format!("./{stem}.cls"), format!("./{stem}.jpg")];
            files.iter().for_each(|name| corpus.put(format!("../files/{name}"), name));
            let mut tar = Command::new("tar");
            tar.current_dir(corpus.scratch.join("files")).arg("-cf").arg(corpus.root.join("0.tar"));
            assert!(
                tar.args(["--format", format, "--no-recursion", "."])
                    .args(&files)
                    .status()
                    .unwrap()
                    .success()
            );

            let samples = corpus.samples();
            assert_eq!(keys(&samples), ["0.tar/a", &format!("0.tar/{stem}")]);
            for (sample, files) in samples.values().zip(files.chunks(2)) {
                assert_eq!(
                    fields(sample),
                    [("cls".into(), files[0].clone()), ("jpg".into(), files[1].clone())]
                );
            }
        });
    }
}

#[test]
fn long_names_global_headers_odd_stems_and_joined_shards_lose_nothing() {
    in_folder(|corpus| {
        let long = "l".repeat(300);
        let global = raw_entry(EntryType::XGlobalHeader, "global", b"13 comment=x\n");
        let first =
            shard(&[&global, &entries(&[(&format!("{long}.a"), b"1"), (&format!("{long}.b"), b"2")])]);
        corpus.put("0.tar", [first, shard(&[&entries(&[("a.b/c.d", b""), (".hidden/e.f", b"")])])].concat());
        assert_eq!(keys(&corpus.samples()), ["0.tar/.hidden/e", "0.tar/a.b/c", &format!("0.tar/{long}")]);
    });
}

#[test]
fn entries_that_could_lead_outside_are_refused() {
    let innocent = raw_entry(EntryType::Regular, "a.txt", b"x");
    let renamed = |kind, body: &[u8]| [raw_entry(kind, "header", body), innocent.clone()].concat();
    for (entry, problem) in [
        (raw_entry(EntryType::Regular, "../a.txt", b"x"), "not a path inside"),
        (raw_entry(EntryType::Regular, "a/../../a.txt", b"x"), "not a path inside"),
        (raw_entry(EntryType::Regular, "/etc/passwd", b"x"), "not a path inside"),
        (renamed(EntryType::GNULongName, b"../a.txt\0"), "not a path inside"),
        (renamed(EntryType::XHeader, b"17 path=../a.txt\n"), "not a path inside"),
        (raw_entry(EntryType::Symlink, "a.txt", b""), "is a link"),
        (raw_entry(EntryType::Link, "a.txt", b""), "is a link"),
        (raw_entry(EntryType::Fifo, "a.txt", b""), "not a plain file"),
        (renamed(EntryType::XHeader, b"22 GNU.sparse.major=1\n"), "not a plain file"),
        (renamed(EntryType::XHeader, b"29 size=18446744073709551615\n"), "truncated"),
        (renamed(EntryType::GNULongName, &vec![b'n'; 2 << 20]), "damaged"),
        (renamed(EntryType::GNULongName, &[&[b'n'; 4093][..], b".n"].concat()), "4,096"),
        (entries(&[("a.jpg", b""), ("b.jpg", b""), ("a.cls", b"")]), "--sort=name"),
        (entries(&[("a.jpg", b"1"), ("a.cls", b""), ("a.JPG", b"2")]), "two entries named a.JPG"),
        (entries(&[("README", b""), ("._a.jpg", b"")]), "only entries that WebDataset passes over"),
        (noise(1, 512), "not a tar file"),
    ] {
        in_folder(|corpus| {
            corpus.put("0.tar", shard(&[&entry]));
            assert_refused(corpus.index(), &[&corpus.name("0.tar"), problem]);
        });
    }
}

#[test]
fn zeros_in_place_of_entries_are_damage() {
    let files =
        Vec::from_iter((0..40).map(|number| entries(&[(&format!("{number}.jpg"), &noise(number, 1000))])));
    let whole = shard(&[&files.concat()]);
    // A download that stopped, a hole that ends at a header, and one of just one entry.
    for hole in [2000..whole.len(), 2000..1536 * 30, 1536..1536 * 2] {
        in_folder(|corpus| {
            let mut damaged = whole.clone();
            damaged[hole].fill(0);
            corpus.put("0.tar", damaged);
            assert_refused(corpus.index(), &[&corpus.name("0.tar"), "zeros"]);
        });
    }
}

#[test]
fn zeros_from_a_page_that_starts_with_an_entry_are_damage() {
    let files =
        Vec::from_iter((0..39).map(|number| entries(&[(&format!("{number}.jpg"), &noise(number, 1000))])));
    let mut damaged = files[..8].concat();
    damaged.resize(files.concat().len().next_multiple_of(10_240), 0);
    in_folder(|corpus| {
        corpus.put("0.tar", damaged);
        assert_refused(corpus.index(), &[&corpus.name("0.tar"), "zeros"]);
    });
}

#[test]
fn zeros_from_the_last_block_of_an_entry_are_damage() {
    let files =
        Vec::from_iter((0..39).map(|number| entries(&[(&format!("{number}.jpg"), &noise(number, 1000))])));
    // Some writers fill the last record, and some do not.
    for (record, kept) in [(10_240, 1), (10_240, 7), (10_240, 20), (512, 1), (512, 8), (512, 20)] {
        let mut damaged = files[..kept].concat();
        damaged.truncate(damaged.len() - 300);
        damaged.resize((files.concat().len() + 1024).next_multiple_of(record), 0);
        in_folder(|corpus| {
            corpus.put("0.tar", damaged);
            assert_refused(corpus.index(), &[&corpus.name("0.tar"), "zeros"]);
        });
    }
}

#[test]
fn the_zeros_that_the_systems_tar_ends_in_are_no_damage() {
    for factors in [["1", "20"], ["20", "128"], ["20", "2048"], ["20", "126"], ["1", "1000"], ["20", "8192"]]
    {
        in_folder(|corpus| {
            let archives = [("a.jpg", factors[0]), ("b.jpg", factors[1])].map(|(name, blocks)| {
                corpus.put(format!("../{name}"), name);
                let mut tar = Command::new("tar");
                tar.current_dir(&corpus.scratch)
                    .args(["-b", blocks, "-cf", "-", name])
                    .output()
                    .unwrap()
                    .stdout
            });
            corpus.put("0.tar", archives.concat());
            assert_eq!(keys(&corpus.samples()), ["0.tar/a", "0.tar/b"]);
        });
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(128))]

    /// Header checksums are mended after the edits, or nearly every case would stop at the first one.
    #[test]
    fn a_mangled_shard_is_refused_or_reads_back(edits in proptest::collection::vec((0..5usize, 0..160usize, any::<u8>()), 1..6)) {
        let pax = raw_entry(EntryType::XHeader, "header", b"14 path=a.jpg\n10 size=1\n");
        let mut bytes = shard(&[&pax, &entries(&[("x", b"1"), ("a.cls", b""), ("b.jpg", b"")])]);
        for (block, offset, byte) in edits {
            bytes[block * 512 + offset] = byte;
        }
        for block in [0, 2, 4] {
            let block = &mut bytes[block * 512..][..512];
            let mut header = tar::Header::from_byte_slice(block).clone();
            header.set_cksum();
            block.copy_from_slice(header.as_bytes());
        }
        in_folder(|corpus| {
            corpus.put("0.tar", bytes);
            match corpus.index() {
                Ok(manifest) => drop(read_all(&corpus.location, &manifest)),
                refused => assert_refused(refused, &[corpus.location.to_string()]),
            }
        });
    }
}
