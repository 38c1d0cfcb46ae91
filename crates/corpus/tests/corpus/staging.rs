//! The staging folder: filled once, and mended whenever it is lost or damaged.

use std::{fs, os::unix::fs::PermissionsExt, path::PathBuf, sync::Mutex};

use reshuffle_corpus::{IndexOptions, IndexProgress, IndexStage, Manifest, Patience, stage};
use reshuffle_vetting::vetter;

use crate::support::*;

fn put_rows(corpus: &Fixture, files: usize) {
    for file in 0..files {
        corpus.put(format!("{file}.jsonl"), format!("{}\n{}\n", json_line(file), json_line(file + 10)));
    }
}

fn staging_as_it_indexes(corpus: &Fixture) -> IndexOptions {
    IndexOptions { refresh: true, staging: Some(corpus.staging_path()), ..IndexOptions::vetted_by(vetter) }
}

/// Completes the staging folder, and returns how many files that had to read.
fn files_staged(corpus: &Fixture, manifest: &Manifest) -> u64 {
    let last = Mutex::new(IndexProgress::default());
    stage(None, &corpus.location, manifest, &corpus.staging_path(), Patience::Reports, &|progress| {
        *last.lock().unwrap() = progress
    })
    .unwrap();
    let last = last.into_inner().unwrap();
    assert!(last.files == 0 || (last.stage, last.bytes) == (IndexStage::Staging, last.total_bytes));
    last.files
}

fn copies(corpus: &Fixture) -> Vec<PathBuf> {
    let paths = fs::read_dir(corpus.staging_path()).unwrap().map(|entry| entry.unwrap().path());
    paths
        .filter(|path| !path.ends_with("lock") && path.extension().is_none_or(|it| it != "contents"))
        .collect()
}

#[test]
fn staging_reads_only_the_files_whose_copies_are_missing() {
    in_folder(|corpus| {
        put_rows(&corpus, 5);
        let manifest = corpus.index_with(&staging_as_it_indexes(&corpus)).0.unwrap();
        assert_eq!(files_staged(&corpus, &manifest), 0);

        let [lost, cut, ..] = &copies(&corpus)[..] else { panic!("nothing was staged") };
        fs::rename(lost, lost.with_extension("unfinished")).unwrap();
        fs::write(cut, "cut short").unwrap();
        assert_eq!(files_staged(&corpus, &manifest), 2);
        assert_eq!(copies(&corpus).len(), 5);
    });
}

#[test]
fn indexing_with_no_staging_folder_writes_no_copy_and_makes_the_same_manifest() {
    in_folder(|corpus| {
        put_rows(&corpus, 3);
        let manifest = corpus.index().unwrap();
        assert!(!corpus.staging_path().exists());
        assert_eq!(files_staged(&corpus, &manifest), 3);
        fs::remove_file(corpus.manifest_path()).unwrap();
        assert_eq!(corpus.index_with(&staging_as_it_indexes(&corpus)).0.unwrap().digest(), manifest.digest());
    });
}

#[test]
fn an_interrupted_first_pass_keeps_the_copies_that_it_finished() {
    in_folder(|corpus| {
        put_rows(&corpus, 3);
        corpus.put("last.jsonl", "not JSON");
        assert_refused(corpus.index_with(&staging_as_it_indexes(&corpus)).0, &[corpus.name("last.jsonl")]);
        assert_eq!(copies(&corpus).len(), 3);
        corpus.put("last.jsonl", "{}");
        let (manifest, hashed) = corpus.index_with(&staging_as_it_indexes(&corpus));
        assert_eq!((hashed, files_staged(&corpus, &manifest.unwrap())), (1, 0));
    });
}

#[test]
fn a_copy_that_rots_is_made_again() {
    in_folder(|corpus| {
        put_rows(&corpus, 1);
        let (opened, label) = corpus.open("0.jsonl#0");
        assert!(label.matches(&read(&*opened, &label).unwrap()));
        let copy = copies(&corpus).remove(0);
        let mut bytes = fs::read(&copy).unwrap();
        bytes[9] ^= 1;
        fs::write(&copy, bytes).unwrap();
        assert!(!label.matches(&read(&*opened, &label).unwrap()));
        assert!(opened.changed(&label).can_be_undone());
        assert!(label.matches(&read(&*opened, &label).unwrap()));
    });
}

/// To a sender, a copy that it may not read is like one with a bad sector: there, and of the right size.
#[test]
fn a_copy_that_cannot_be_read_is_made_again() {
    in_folder(|corpus| {
        put_rows(&corpus, 1);
        let (opened, label) = corpus.open("0.jsonl#0");
        read(&*opened, &label).unwrap();
        fs::set_permissions(&copies(&corpus)[0], fs::Permissions::from_mode(0o000)).unwrap();
        let read_as_any_user = || {
            let (header, no_capabilities) = ([0x2008_0522u32, 0], [0u32; 6]);
            // SAFETY: both arrays have the sizes that this version of the call reads. It changes only this thread.
            assert_eq!(unsafe { libc::syscall(libc::SYS_capset, &header, &no_capabilities) }, 0);
            assert!(label.matches(&read(&*opened, &label).unwrap()));
        };
        std::thread::scope(|scope| _ = scope.spawn(read_as_any_user));
    });
}

#[test]
fn a_job_on_an_earlier_corpus_leaves_the_copies_of_the_present_one_alone() {
    in_folder(|corpus| {
        put_rows(&corpus, 1);
        let (old_manifest, (old_job, label)) = (corpus.index().unwrap(), corpus.open("0.jsonl#0"));
        let changed = fs::read_to_string(corpus.root.join("0.jsonl")).unwrap().replace("again", "later");
        corpus.put("0.jsonl", changed);
        corpus.put("1.jsonl", "{}");
        let manifest = corpus.index_with(&staging_as_it_indexes(&corpus)).0.unwrap();

        assert_refused(read(&*old_job, &label), &[corpus.name("0.jsonl")]);
        assert!(
            stage(None, &corpus.location, &old_manifest, &corpus.staging_path(), Patience::Reports, &|_| ())
                .is_err()
        );
        assert_eq!((copies(&corpus).len(), files_staged(&corpus, &manifest)), (2, 0));
    });
}

#[test]
fn copies_of_an_earlier_corpus_are_deleted() {
    in_folder(|corpus| {
        put_rows(&corpus, 2);
        corpus.index_with(&staging_as_it_indexes(&corpus)).0.unwrap();
        corpus.put("0.jsonl", "{}");
        let manifest = corpus.index_with(&staging_as_it_indexes(&corpus)).0.unwrap();
        assert_eq!((copies(&corpus).len(), files_staged(&corpus, &manifest)), (2, 0));
    });
}

#[test]
fn nothing_is_staged_inside_the_corpus() {
    in_folder(|corpus| {
        put_rows(&corpus, 1);
        let options =
            IndexOptions { staging: Some(corpus.root.join("staged")), ..IndexOptions::vetted_by(vetter) };
        assert_refused(corpus.index_with(&options).0, &["inside the corpus", "--staging"]);
    });
}

/// If this fails, jobs have new ids, so that no running job can take the update.
#[test]
fn rows_are_compressed_to_the_same_bytes_as_ever() {
    in_folder(|corpus| {
        let words = noise(1, 50_000).into_iter().map(|byte| format!("w{} ", byte / 4 * (byte % 4)));
        let rows = Vec::from_iter(words)
            .chunks(500)
            .map(|row| format!("{{\"text\":\"{}\"}}\n", row.concat()))
            .collect::<String>();
        corpus.put("a.jsonl", rows);
        assert_eq!(blake3::Hash::from(corpus.index().unwrap().digest()).to_hex()[..16], *"70c8bb1189ac2d64");
    });
}

#[test]
fn a_plain_file_that_a_trainer_would_take_for_a_compressed_sample_is_refused() {
    in_folder(|corpus| {
        let lookalike = reshuffle_compression::compress(b"a", &[0; 1000]).unwrap();
        corpus.put("b", &lookalike);
        assert!(corpus.samples() == [("b".into(), lookalike.clone())].into());
        corpus.put("a", &lookalike);
        assert_refused(corpus.refresh().0, &[&corpus.name("a"), "rename"]);
    });
}
