use reshuffle_corpus::{IndexOptions, Location, Synthetic, index, open};
use reshuffle_plan::SampleId;
use reshuffle_vetting::vetter;

use crate::support::*;

#[test]
fn a_synthetic_corpus_equals_the_folder_that_it_writes() {
    for (samples, mean_bytes, sigma) in [(300, 20_000, 1.5), (5000, 3, 1.0), (50, 64, 0.0), (1, 0, 0.0)] {
        in_folder(|folder| {
            let synthetic = Synthetic::new(samples, mean_bytes, sigma, 9);
            let location = Location::Synthetic(synthetic);
            let manifest =
                index(&location, &folder.scratch.join("m"), &IndexOptions::vetted_by(vetter), &|_| ())
                    .unwrap();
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

#[test]
fn sixteen_billion_samples_need_no_index_and_one_more_is_refused() {
    in_folder(|mut corpus| {
        let digests = [0, 1].map(|seed| {
            corpus.location =
                format!("synthetic:samples=16000000000,size=99,sigma=1,seed={seed}").parse().unwrap();
            let manifest = corpus.refresh().0.unwrap();
            assert!(corpus.manifest_path().metadata().unwrap().len() < 10_000);
            let samples = open(&corpus.location, manifest.clone(), &corpus.staging_path()).unwrap();
            for id in [0, 1 << 32, 15_999_999_999] {
                let label = samples.label(SampleId(id)).unwrap();
                assert_eq!(label.key, id.to_string().as_bytes());
                assert_eq!(blake3::hash(&read(&*samples, &label).unwrap()), label.hash);
            }
            manifest.digest()
        });
        assert_ne!(digests[0], digests[1]);
    });
    assert!("synthetic:samples=16000000001,size=9".parse::<Location>().unwrap_err().contains("16 billion"));
}
