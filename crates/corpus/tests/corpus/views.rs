//! The stored format of views, and reading through one.

use std::{fs, path::Path};

use reshuffle_corpus::{IndexOptions, KeyList, Lists, Location, Manifest, ViewDraft, index, open};
use reshuffle_plan::SampleId;
use reshuffle_vetting::vetter;

use crate::support::*;

const CORPUS: &str = "synthetic:samples=150,size=40,sigma=1,seed=3";
/// Version 1 of the format: two of every three samples of [`CORPUS`], under the sources `even` and `odd`.
const STORED: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../tests/stored/version-1.view");
const DIGEST: &str = "fa1e8d16a45e93050dbb61c53940c67ffe7760908a435609373932057f79d77b";

fn make_view(dir: &Path) -> Manifest {
    let whole =
        index(&CORPUS.parse().unwrap(), &dir.join("m"), &IndexOptions::vetted_by(vetter), &|_| ()).unwrap();
    let lines = (0..150).filter(|it| it % 3 > 0).map(|it| format!("{it}\t{}\n", ["even", "odd"][it % 2]));
    fs::write(dir.join("list"), String::from_iter(lines)).unwrap();
    let select = Some(KeyList::open("--select", &dir.join("list")).unwrap());
    let lists = Lists { select, block: None, ignores_unknown_keys: false };
    let draft = ViewDraft::choose(&whole, lists, &dir.join("scratch")).unwrap();
    draft.write("two-thirds", &mut fs::File::create(dir.join("view")).unwrap()).unwrap();
    Manifest::open(&dir.join("view")).unwrap()
}

#[test]
fn a_stored_view_opens_and_is_the_job_that_its_list_gives_today() {
    let dir = tempfile::tempdir().unwrap();
    let (made, stored) = (make_view(dir.path()), Manifest::open(STORED.as_ref()).unwrap());
    assert_eq!(blake3::Hash::from(stored.digest()).to_hex().as_str(), DIGEST);
    assert_eq!(
        (made.digest(), made.sizes(), labels(&made)),
        (stored.digest(), stored.sizes(), labels(&stored))
    );
    assert_eq!(stored.view_name(), Some("two-thirds"));
    assert_eq!(stored.named_sources(), [("even", 50), ("odd", 50)]);

    let corpus = open(&CORPUS.parse::<Location>().unwrap(), stored.clone(), dir.path()).unwrap();
    for label in labels(&stored) {
        let number: u64 = str::from_utf8(&label.key).unwrap().parse().unwrap();
        assert!(!number.is_multiple_of(3) && number % 2 == label.sample.0 / 50);
        assert_eq!(corpus.label(label.sample).unwrap(), label);
        assert_eq!(blake3::hash(&read(&*corpus, &label).unwrap()), label.hash);
        let (least, most) = stored.sizes().bounds(label.sample);
        assert!((least..=most).contains(&label.size));
    }
    for in_whole in (0..150).map(SampleId) {
        let key = stored.whole().label(in_whole).unwrap().key;
        let expected = labels(&stored).into_iter().find(|it| it.key == key).map(|it| it.sample);
        assert_eq!(stored.id_if_chosen(in_whole).unwrap(), expected);
    }
}

#[test]
fn no_damaged_byte_of_a_view_gives_another_sample() {
    let dir = tempfile::tempdir().unwrap();
    let (sound, bytes, path) =
        (Manifest::open(STORED.as_ref()).unwrap(), fs::read(STORED).unwrap(), dir.path().join("v"));
    let (expected, own_from) = (labels(&sound), bytes.len() - 2000);
    for at in (0..40).chain(own_from..bytes.len()) {
        let mut damaged = bytes.clone();
        damaged[at] ^= 1 << (at % 8);
        fs::write(&path, damaged).unwrap();
        let Ok(view) = Manifest::open(&path) else { continue };
        assert_eq!((view.digest(), view.sizes()), (sound.digest(), sound.sizes()), "byte {at}");
        let found = Vec::from_iter(expected.iter().map(|it| view.label(it.sample).ok()));
        assert!(
            found.iter().zip(&expected).all(|(found, it)| found.as_ref().is_none_or(|found| found == it))
        );
        assert!(found.iter().all(Option::is_some) || view.verify_view().is_err(), "byte {at}");
    }
    for length in [19, 20, 100, bytes.len() - 1] {
        fs::write(&path, &bytes[..length]).unwrap();
        assert!(Manifest::open(&path).is_err());
    }
    fs::write(&path, [&bytes[..19], b"2", &bytes[20..]].concat()).unwrap();
    assert_refused(Manifest::open(&path), &["version 2", "version 1"]);
}

#[test]
fn indexing_never_replaces_a_view() {
    let dir = tempfile::tempdir().unwrap();
    let view = make_view(dir.path());
    for refresh in [false, true] {
        let options = IndexOptions { refresh, ..IndexOptions::vetted_by(vetter) };
        assert_refused(
            index(&CORPUS.parse().unwrap(), view.path(), &options, &|_| ()),
            &["--view two-thirds"],
        );
    }
    assert_eq!(Manifest::open(view.path()).unwrap().digest(), view.digest());
}
