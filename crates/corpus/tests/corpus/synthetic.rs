use reshuffle_corpus::{IndexOptions, Location, Synthetic, index, open};

use crate::support::*;

#[test]
fn a_synthetic_corpus_equals_the_folder_that_it_writes() {
    for (samples, mean_bytes, sigma) in [(300, 20_000, 1.5), (5000, 3, 1.0), (50, 64, 0.0), (1, 0, 0.0)] {
        in_folder(|folder| {
            let synthetic = Synthetic { samples, mean_bytes, sigma, seed: 9 };
            let location = Location::Synthetic(synthetic);
            let manifest =
                index(&location, &folder.scratch.join("m"), &IndexOptions::default(), &|_| ()).unwrap();
            assert_eq!(manifest.sizes(), &synthetic.sizes());
            assert!(labels(&manifest).iter().all(|label| label.size == synthetic.size(label.sample)));

            synthetic.write_folder(&folder.root).unwrap();
            assert_eq!(folder.index().unwrap().digest(), manifest.digest());
            assert!(read_all(&location, &manifest) == folder.samples());
            assert_refused(synthetic.write_folder(&folder.root), &["cannot write"]);
        });
    }
}

#[test]
fn another_corpuss_manifest_is_refused() {
    in_folder(|mut corpus| {
        let folder =
            std::mem::replace(&mut corpus.location, "synthetic:samples=9,size=9,seed=1".parse().unwrap());
        let manifest = corpus.index().unwrap();
        for other in [folder, "synthetic:samples=9,size=9,seed=2".parse().unwrap()] {
            assert_refused(open(&other, manifest.clone(), &corpus.staging_path()), &["another corpus"]);
            corpus.location = other;
            assert_refused(corpus.index(), &["another corpus"]);
        }
        assert_ne!(corpus.refresh().0.unwrap().digest(), manifest.digest());
    });
}
