//! A job's manifest is shared through a store, or made again from a corpus that has grown.

use std::{thread, time::Duration};

use reshuffle_corpus::{
    Content, IndexOptions, Location, Manifest, NamedSource, Patience, Selection, SharedManifest, Sources,
    Strays, check_files, index, index_the_oldest,
};
use reshuffle_vetting::vetter;

use crate::support::*;

#[test]
fn a_lost_manifest_is_made_again_from_the_oldest_objects() {
    in_s3(|corpus| {
        corpus.put("b", "old");
        corpus.put("d", "older");
        let jobs = corpus.index().unwrap().digest();
        // A store's times are whole seconds.
        thread::sleep(Duration::from_millis(1100));
        corpus.put("a", "new");
        corpus.put("c", "newer");
        let (path, all) = (corpus.manifest_path().with_extension("lost"), Selection::default());
        let made =
            index_the_oldest(&corpus.location, &path, &all, vetter, 2, &|_| true, &|_| ()).unwrap().unwrap();
        assert_eq!(made.digest(), jobs);
        let new =
            check_files(&corpus.location, &all, vetter, &made, Strays::Ignore, Patience::Waits, &|_| ())
                .unwrap();
        assert_eq!(new, [corpus.name("a"), corpus.name("c")]);
    });
}

#[test]
fn a_lost_manifest_of_several_sources_is_made_again_from_the_oldest_files_of_all() {
    in_folder(|corpus| {
        ["web/b", "web/d", "code/b"].into_iter().for_each(|path| corpus.put(path, path));
        let source = |name| NamedSource::new(name, Location::Folder(corpus.root.join(name))).unwrap();
        let made_up = NamedSource::new("noise", "synthetic:samples=2,size=8".parse().unwrap()).unwrap();
        let location = Location::Mixture(Sources::new(vec![source("web"), source("code"), made_up]).unwrap());
        let jobs = index(&location, &corpus.manifest_path(), &IndexOptions::vetted_by(vetter), &|_| ())
            .unwrap()
            .digest();
        // A file system's times may be whole seconds.
        thread::sleep(Duration::from_millis(1100));
        ["web/a", "code/a", "code/d"].into_iter().for_each(|path| corpus.put(path, path));
        let path = corpus.manifest_path().with_extension("lost");
        let made = index_the_oldest(&location, &path, &Selection::default(), vetter, 5, &|_| true, &|_| ())
            .unwrap()
            .unwrap();
        assert_eq!(made.digest(), jobs);
    });
}

#[test]
fn the_first_manifest_at_a_url_stays_until_it_is_replaced_and_a_large_one_goes_in_parts() {
    in_s3(|corpus| {
        let of = |samples: u32| {
            let location = format!("synthetic:samples={samples},size=8").parse().unwrap();
            let path = corpus.manifest_path().with_extension(samples.to_string());
            index(&location, &path, &IndexOptions::vetted_by(vetter), &|_| ()).unwrap()
        };
        let shared = SharedManifest("s3://bucket/job".parse().unwrap());
        assert!(shared.fetch().unwrap().is_none());
        let (large, shared_large) = (of(700_000), SharedManifest("s3://bucket/large".parse().unwrap()));
        let file = |manifest: &Manifest| std::fs::File::open(manifest.path()).unwrap();
        for manifest in [of(3), of(4), large.clone()] {
            shared.create(Content::File(&file(&manifest))).unwrap();
            assert_eq!(shared.fetch().unwrap().unwrap().sizes().samples(), 3);
        }
        let bytes = std::fs::read(large.path()).unwrap();
        assert!(bytes.len() > 32 << 20);
        shared_large.create(Content::File(&file(&large))).unwrap();
        shared.replace(Content::File(&file(&large))).unwrap();
        for place in [shared, shared_large] {
            assert!(std::fs::read(place.fetch().unwrap().unwrap().path()).unwrap() == bytes);
        }
    });
}
