//! Senders that only answer for their shares, while one machine asks.

use std::{
    fs, io,
    net::{SocketAddr, TcpListener, TcpStream},
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
    sync::Arc,
    thread,
};

use md5::{Digest, Md5};
use reshuffle_corpus::{
    CorpusError, Duplex, Edition, Erasure, Guard, IndexOptions, Location, Manifest, NamedSource, Patience,
    ShareServer, ShareSizes, Sharing, Sources, Strays, check_files_among, index, manifest_cache, open_among,
    stage, staging_path, store_bytes, store_requests, take_up_share,
};
use reshuffle_plan::Label;
use reshuffle_samples::{Corpus, Demand};
use reshuffle_vetting::vetter;

use crate::support::*;

const SHARDS: usize = 9;

struct Open;

impl Guard for Open {
    fn permit(&self, _: SocketAddr) -> io::Result<()> {
        Ok(())
    }

    fn dialled(&self, socket: TcpStream, _: &str) -> io::Result<Box<dyn Duplex>> {
        Ok(Box::new(socket))
    }

    fn accepted(&self, socket: Arc<TcpStream>) -> io::Result<Box<dyn Duplex>> {
        Ok(Box::new(socket.try_clone()?))
    }

    fn make_room(&self) {}
}

struct Sender {
    server: ShareServer,
    sharing: Sharing,
    staging: PathBuf,
}

fn senders_of(location: &Location, roots: &[PathBuf]) -> Vec<Sender> {
    let listeners = Vec::from_iter(roots.iter().map(|_| TcpListener::bind("127.0.0.1:0").unwrap()));
    let addresses = Vec::from_iter(listeners.iter().map(|it| it.local_addr().unwrap().to_string()));
    let start = |(number, (listener, root)): (usize, (_, &PathBuf))| {
        let server = ShareServer::start(listener, Arc::new(Open), location, root);
        let sharing = Sharing::new(&addresses, Some((number, &server)), Arc::new(Open));
        Sender { server, sharing, staging: staging_path(root, location, &Default::default()) }
    };
    listeners.into_iter().zip(roots).enumerate().map(start).collect()
}

/// Each with a disk of its own.
fn senders(corpus: &Fixture, count: usize) -> Vec<Sender> {
    senders_of(
        &corpus.location,
        &Vec::from_iter((0..count).map(|it| corpus.scratch.join(format!(".disk{it}")))),
    )
}

fn tar_of(seed: usize, samples: usize, bytes: usize) -> Vec<u8> {
    let sample = |it: usize| entries(&[(&format!("{it}.bin"), &noise((seed * 1000 + it) as u64, bytes))]);
    shard(&[&Vec::from_iter((0..samples).map(sample)).concat()])
}

/// Returns their bytes, which are enough to be worth mirrors.
fn put_shards(corpus: &Fixture, ending: &str, pack: fn(Vec<u8>) -> Vec<u8>) -> u64 {
    let put = |number| {
        let bytes = pack(tar_of(number, 10, 100_000));
        corpus.put(format!("{number}.{ending}"), &bytes);
        bytes.len() as u64
    };
    (0..SHARDS).map(put).sum()
}

fn index_by(sender: &Sender, corpus: &Fixture) -> Result<Manifest, CorpusError> {
    let (sharing, staging) = (Some(sender.sharing.clone()), Some(sender.staging.clone()));
    let options = IndexOptions { sharing, staging, ..IndexOptions::vetted_by(vetter) };
    index(&corpus.location, &corpus.manifest_path(), &options, &|_| ())
}

fn check_by(sender: &Sender, corpus: &Fixture, manifest: &Manifest) -> Result<Vec<String>, CorpusError> {
    let (sharing, rules) = (Some(&sender.sharing), (Strays::Refuse, Patience::Waits));
    check_files_among(sharing, &corpus.location, &manifest.selection(), vetter, manifest, rules, &|_| ())
}

fn index_as_a_folder(corpus: &Fixture) -> Manifest {
    let (folder, options) = (Location::Folder(corpus.root.clone()), IndexOptions::vetted_by(vetter));
    index(&folder, &corpus.scratch.join(".manifest"), &options, &|_| ()).unwrap()
}

fn fetch(sender: &Sender, wanted: Edition, name: &str) -> Option<Manifest> {
    sender.sharing.fetch(wanted, |_| manifest_cache().join(name), &|_| ()).unwrap()
}

fn copies_in(folder: &Path) -> Vec<PathBuf> {
    let paths = fs::read_dir(folder).into_iter().flatten().map(|it| it.unwrap().path());
    paths.filter(|it| it.extension().is_some_and(|it| it == "mirror" || it == "samples")).collect()
}

#[track_caller]
fn assert_all_is_read_from_copies(senders: &[Sender], corpus: &Fixture, manifest: &Manifest) {
    let requests = store_requests();
    let open = |it: &Sender| {
        take_up_share(&it.sharing, false, &corpus.location, manifest, &it.staging, &|_| ()).unwrap();
        open_among(Some(&it.sharing), &corpus.location, manifest.clone(), &it.staging).unwrap()
    };
    let opened = Vec::from_iter(senders.iter().map(open));
    for label in labels(manifest) {
        assert_eq!(blake3::hash(&read(&*opened[1], &label).unwrap()), label.hash);
    }
    assert_eq!(store_requests(), requests);
}

#[test]
fn a_copied_corpus_is_compared_in_one_pass_whose_bytes_the_holders_keep() {
    fn compare(corpus: &Fixture, bytes: u64) {
        let (manifest, senders, before) = (index_as_a_folder(corpus), senders(corpus, 3), store_bytes());
        check_by(&senders[0], corpus, &manifest).unwrap();
        assert!(store_bytes() - before < 2 * bytes);
        assert!(senders.iter().all(|it| copies_in(&it.staging).len() == 2 * SHARDS / 3));
        assert_all_is_read_from_copies(&senders, corpus, &manifest);
    }
    in_s3_with_no_disk(|corpus| {
        let compressed = |number| gzip(tar_of(100 + number, 10, 10_000));
        (0..SHARDS).for_each(|number| corpus.put(format!("z{number}.tar.gz"), compressed(number)));
        let bytes = put_shards(&corpus, "tar", |it| it);
        compare(&corpus, bytes + (0..SHARDS).map(|it| compressed(it).len() as u64).sum::<u64>());
    });
}

#[test]
fn a_copy_that_differs_is_refused_whoever_holds_it_and_leaves_no_mirror() {
    in_s3_with_no_disk(|corpus| {
        put_shards(&corpus, "tar", |it| it);
        let manifest = index_as_a_folder(&corpus);
        (0..SHARDS).for_each(|number| corpus.put(format!("{number}.tar"), tar_of(50 + number, 10, 100_000)));
        let senders = senders(&corpus, 3);
        assert_refused(check_by(&senders[0], &corpus, &manifest), &[".tar changed"]);
        assert!(senders.iter().all(|it| copies_in(&it.staging).is_empty()));
        for (changed, sender) in senders.iter().enumerate() {
            put_shards(&corpus, "tar", |it| it);
            corpus.put(format!("{changed}.tar"), tar_of(99, 10, 100_000));
            assert_refused(check_by(sender, &corpus, &manifest), &[format!("{changed}.tar changed")]);
        }
    });
}

#[test]
fn checksums_take_no_pass_of_their_own() {
    in_s3_with_no_disk(|corpus| {
        let bytes = put_shards(&corpus, "tar", |it| it);
        let line = |number: usize| {
            let hash = Md5::digest(fs::read(corpus.root.join(format!("{number}.tar"))).unwrap());
            format!("{}  {number}.tar\n", String::from_iter(hash.iter().map(|it| format!("{it:02x}"))))
        };
        corpus.put(".all.md5", String::from_iter((0..SHARDS).map(line)));
        let (senders, before) = (senders(&corpus, 3), store_bytes());
        let manifest = index_by(&senders[0], &corpus).unwrap();
        assert!(store_bytes() - before < 2 * bytes);
        assert_eq!(manifest.digest(), index_as_a_folder(&corpus).digest());
        assert_all_is_read_from_copies(&senders, &corpus, &manifest);
        for changed in 0..3 {
            put_shards(&corpus, "tar", |it| it);
            corpus.put(format!("{changed}.tar"), tar_of(99, 10, 100_000));
            _ = fs::remove_file(corpus.manifest_path());
            assert_refused(
                index_by(&senders[0], &corpus),
                &[format!("{changed}.tar does not have the checksum")],
            );
        }
    });
}

#[test]
fn every_sender_fetches_the_manifest_wherever_it_is_and_lists_nothing() {
    in_s3_with_no_disk(|corpus| {
        // The manifest takes several pieces.
        corpus.put("0.tar", tar_of(0, 30_000, 8));
        for (first, gone) in [(0, 7), (5, 2)] {
            let mut senders = senders(&corpus, 8);
            let made = index_by(&senders[first], &corpus).unwrap();
            senders[first].server.offer(&made);
            senders.remove(gone);
            let requests = store_requests();
            thread::scope(|scope| {
                for (at, sender) in
                    senders.iter().enumerate().filter(|it| it.1.sharing.offered(made.edition()).is_none())
                {
                    let made = &made;
                    scope.spawn(move || {
                        let fetched = fetch(sender, made.edition(), &format!("{first}-{at}")).unwrap();
                        assert!(fs::read(fetched.path()).unwrap() == fs::read(made.path()).unwrap());
                    });
                }
            });
            assert!(senders.iter().all(|it| it.sharing.offered(made.edition()).is_some()));
            assert_eq!(store_requests(), requests);
        }
    });
}

#[test]
fn only_a_sound_manifest_of_the_wanted_edition_is_taken() {
    in_s3_with_no_disk(|corpus| {
        corpus.put("0.tar", tar_of(0, 100, 8));
        let (of_the_store, of_the_folder, senders) =
            (corpus.index().unwrap(), index_as_a_folder(&corpus), senders(&corpus, 4));
        let any = Edition::any(of_the_store.digest());
        assert!(fetch(&senders[1], any, "none").is_none());

        let (damaged, mut bytes) = (corpus.scratch.join(".damaged"), fs::read(of_the_store.path()).unwrap());
        bytes[30] ^= 1;
        fs::write(&damaged, bytes).unwrap();
        senders[0].server.offer(&Manifest::open(&damaged).unwrap());
        senders[2].server.offer(&of_the_folder);
        assert!(fetch(&senders[1], of_the_store.edition(), "none").is_none());
        assert_eq!(fs::read_dir(manifest_cache()).unwrap().count(), 0);

        senders[3].server.offer(&of_the_store);
        let fetched = fetch(&senders[1], of_the_store.edition(), "sound").unwrap();
        assert!(fs::read(fetched.path()).unwrap() == fs::read(of_the_store.path()).unwrap());
        assert!(any.admits(of_the_folder.edition()) && fetch(&senders[0], any, "any").is_some());
    });
}

#[test]
fn a_holder_that_could_not_keep_its_share_does_not_take_it_up() {
    in_s3_with_no_disk(|corpus| {
        put_shards(&corpus, "tar.gz", gzip);
        fs::write(corpus.scratch.join(".disk1"), "is no folder").unwrap();
        let senders = senders(&corpus, 2);
        let manifest = index_by(&senders[0], &corpus).unwrap();
        let take_up = |it: &Sender| {
            take_up_share(&it.sharing, false, &corpus.location, &manifest, &it.staging, &|_| ())
        };
        take_up(&senders[0]).unwrap();
        assert_refused(take_up(&senders[1]), &["has failed at a file that another could index"]);
    });
}

#[test]
fn nobody_waits_for_another_sender_in_a_shared_folder() {
    in_s3_with_no_disk(|corpus| {
        put_shards(&corpus, "tar.gz", gzip);
        let senders = senders_of(&corpus.location, &vec![corpus.scratch.join(".home"); 3]);
        let folder = &senders[0].staging;
        // A sender that is cut off from the store in the middle of a file.
        fs::create_dir_all(folder).unwrap();
        let (lock, draft) =
            (fs::File::create(folder.join("lock")).unwrap(), folder.join("0123456789abcdef.unfinished"));
        lock.lock_shared().unwrap();
        fs::write(&draft, "").unwrap();

        let manifest = index_by(&senders[0], &corpus).unwrap();
        copies_in(folder).iter().for_each(|it| fs::remove_file(it).unwrap());
        for it in &senders {
            stage(Some(&it.sharing), &corpus.location, &manifest, folder, Patience::Waits, &|_| ()).unwrap();
        }
        assert_eq!(copies_in(folder).len(), SHARDS);
        let opened =
            open_among(Some(&senders[0].sharing), &corpus.location, manifest.clone(), folder).unwrap();
        copies_in(folder).iter().for_each(|it| fs::remove_file(it).unwrap());
        let label = &labels(&manifest)[0];
        assert_eq!(blake3::hash(&read(&*opened, label).unwrap()), label.hash);
        assert!(draft.exists());
    });
}

/// One shard that four senders cut into stripes, of which each but the last ends inside a sample.
fn put_one_large_shard(corpus: &Fixture) {
    corpus.put("all.tar", tar_of(0, 41, 500_000));
}

fn open_all(senders: &[Sender], corpus: &Fixture, manifest: &Manifest) -> Vec<Arc<dyn Corpus>> {
    let open = |it: &Sender| open_among(Some(&it.sharing), &corpus.location, manifest.clone(), &it.staging);
    senders.iter().map(|it| open(it).unwrap()).collect()
}

fn stripe_on(sender: &Sender) -> PathBuf {
    let [stripe] = <[_; 1]>::try_from(copies_in(&sender.staging)).unwrap();
    stripe
}

#[test]
fn the_stripes_of_a_large_shard_are_kept_by_all_senders_as_one_reads_it() {
    in_s3_with_no_disk(|corpus| {
        put_one_large_shard(&corpus);
        for is_compared in [false, true] {
            let senders = senders(&corpus, 4);
            let manifest = match is_compared {
                true => Some(index_as_a_folder(&corpus))
                    .inspect(|it| _ = check_by(&senders[2], &corpus, it).unwrap()),
                false => index_by(&senders[2], &corpus).ok(),
            };
            for sender in &senders {
                let written = fs::read(stripe_on(sender)).unwrap().into_iter().filter(|&it| it != 0).count();
                assert!((4_900_000..5_200_000).contains(&written), "{written}");
            }
            assert_all_is_read_from_copies(&senders, &corpus, &manifest.unwrap());
            senders.iter().for_each(|it| fs::remove_dir_all(&it.staging).unwrap());
        }
    });
}

#[test]
fn a_stripe_is_downloaded_by_its_holder_and_again_once_it_is_damaged() {
    in_s3_with_no_disk(|corpus| {
        put_one_large_shard(&corpus);
        let (manifest, senders) = (corpus.index().unwrap(), senders(&corpus, 4));
        let opened = open_all(&senders, &corpus, &manifest);
        opened.iter().for_each(|it| it.expect_reads(Demand::Most));
        let is_wrong = |label: &Label| blake3::hash(&read(&*opened[0], label).unwrap()) != label.hash;
        assert!(!labels(&manifest).iter().any(is_wrong));
        for sender in &senders {
            // Its last samples, of which one goes on in the next stripe.
            let (stripe, bytes) = (stripe_on(sender), fs::read(stripe_on(sender)).unwrap());
            let at = bytes.len() - 2000;
            // In place, since a holder that found the stripe short would make it again.
            fs::File::options()
                .write(true)
                .open(stripe)
                .unwrap()
                .write_all_at(&[!bytes[at]], at as u64)
                .unwrap();
            let damaged = labels(&manifest).into_iter().find(is_wrong).unwrap();
            assert!(opened[0].changed(&damaged).is_transient());
            assert!(!labels(&manifest).iter().any(is_wrong));
        }
    });
}

#[test]
fn dropped_samples_are_erased_in_every_stripe_under_any_version_of_their_shard() {
    in_s3_with_no_disk(|corpus| {
        put_one_large_shard(&corpus);
        for is_of_the_folder in [false, true] {
            _ = fs::remove_file(corpus.manifest_path());
            let senders = senders(&corpus, 4);
            let own = index_by(&senders[0], &corpus).unwrap();
            let (manifest, mut erasure) =
                (if is_of_the_folder { index_as_a_folder(&corpus) } else { own }, Erasure::default());
            labels(&manifest).iter().for_each(|it| erasure.add(&manifest, it.sample).unwrap());
            let roots = Vec::from_iter(senders.iter().map(|it| it.staging.parent().unwrap().to_owned()));
            assert!(erasure.sweep(&roots, &|| ()).is_empty());
            assert!(senders.iter().all(|it| fs::read(stripe_on(it)).unwrap().iter().all(|&it| it == 0)));
            // Another job still reads them.
            let opened = open_all(&senders, &corpus, &manifest);
            assert!(
                labels(&manifest).iter().all(|it| blake3::hash(&read(&*opened[0], it).unwrap()) == it.hash)
            );
            senders.iter().for_each(|it| fs::remove_dir_all(&it.staging).unwrap());
        }
    });
}

#[test]
fn shards_of_few_samples_are_looked_for_where_indexing_has_kept_them() {
    in_s3_with_no_disk(|corpus| {
        (0..24).for_each(|number| corpus.put(format!("{number}.tar"), tar_of(number, 2, 200_000)));
        let senders = senders(&corpus, 3);
        assert_all_is_read_from_copies(&senders, &corpus, &index_by(&senders[0], &corpus).unwrap());
    });
}

#[test]
fn sources_of_one_file_each_are_staged_by_all_senders() {
    in_s3_with_no_disk(|mut corpus| {
        let source = |number| {
            corpus.put(format!("s{number}/a.tar.gz"), gzip(tar_of(number, 10, 10_000)));
            NamedSource::new(&format!("s{number}"), corpus.name(&format!("s{number}")).parse().unwrap())
                .unwrap()
        };
        corpus.location = Location::Mixture(Sources::new((0..6).map(source).collect()).unwrap());
        let senders = senders(&corpus, 3);
        let manifest = index_by(&senders[0], &corpus).unwrap();
        assert_all_is_read_from_copies(&senders, &corpus, &manifest);
        let shares = &ShareSizes::of_manifest(&corpus.location, &manifest, 3).0[2];
        for (sender, share) in senders.iter().zip(shares) {
            let folders = fs::read_dir(sender.staging.parent().unwrap()).unwrap();
            let copies = Vec::from_iter(folders.flat_map(|it| copies_in(&it.unwrap().path())));
            assert_eq!(copies.len(), 2);
            assert_eq!(copies.iter().map(|it| it.metadata().unwrap().len()).sum::<u64>(), share.staged_bytes);
        }
    });
}

#[test]
fn repairs_that_come_in_every_epoch_end_by_paying_for_mirrors() {
    in_s3_with_no_disk(|corpus| {
        put_shards(&corpus, "tar", |it| it);
        let senders = senders(&corpus, 1);
        let manifest = index_by(&senders[0], &corpus).unwrap();
        let folder = &senders[0].staging;
        copies_in(folder).iter().for_each(|it| fs::remove_file(it).unwrap());
        let opened =
            open_among(Some(&senders[0].sharing), &corpus.location, manifest.clone(), folder).unwrap();
        let repair_all = |times| {
            opened.expect_reads(Demand::Few);
            for label in labels(&manifest).iter().flat_map(|it| vec![it; times]) {
                assert_eq!(blake3::hash(&read(&*opened, label).unwrap()), label.hash);
            }
        };
        repair_all(3);
        assert_eq!(copies_in(folder).len(), 0);
        repair_all(1);
        let began = std::time::Instant::now();
        while copies_in(folder).len() < SHARDS {
            assert!(began.elapsed().as_secs() < 300, "no mirrors are made");
            thread::sleep(std::time::Duration::from_millis(10));
        }
    });
}
