use std::{
    collections::BTreeMap,
    env,
    fmt::Debug,
    fs,
    io::Write,
    path::{Path, PathBuf},
    process::Command,
    sync::Mutex,
};

use reshuffle_corpus::{CorpusError, IndexOptions, IndexProgress, IndexStage, Location, Manifest, Selection};
use reshuffle_plan::{Label, SampleId};
use reshuffle_samples::{Corpus, ReadError};
use reshuffle_test_s3::{Fault, S3Server};
use reshuffle_vetting::vetter;

/// Contents by key.
pub type Samples = BTreeMap<Vec<u8>, Vec<u8>>;

/// A corpus whose files a test can edit, whether they are read from a folder or through S3.
pub struct Fixture {
    pub location: Location,
    /// Holds the corpus's files.
    pub root: PathBuf,
    /// Holds everything, and is the S3 server's root.
    pub scratch: PathBuf,
}

pub fn in_folder(test: impl FnOnce(Fixture)) {
    let scratch = tempfile::tempdir().unwrap();
    let root = scratch.path().join("data");
    fs::create_dir(&root).unwrap();
    test(Fixture { location: Location::Folder(root.clone()), root, scratch: scratch.path().into() });
}

pub fn in_s3(test: impl FnOnce(Fixture)) {
    in_s3_with(&[], test);
}

/// Serves S3 from this process and runs the calling test again in a child, which has its own environment.
pub fn in_s3_with(settings: &[(&str, &str)], test: impl FnOnce(Fixture)) {
    in_s3_under(&env::temp_dir(), settings, test);
}

/// As [`in_s3`], with all files in memory if there is room. A sender counts as lost once a busy disk has held it up for 10 s.
pub fn in_s3_with_no_disk(test: impl FnOnce(Fixture)) {
    let has_room = rustix::fs::statvfs("/dev/shm").is_ok_and(|it| it.f_bavail * it.f_frsize > 2 << 30);
    in_s3_under(&if has_room { "/dev/shm".into() } else { env::temp_dir() }, &[], test);
}

fn in_s3_under(folder: &Path, settings: &[(&str, &str)], test: impl FnOnce(Fixture)) {
    if let Some(scratch) = env::var_os("TEST_S3_ROOT").map(PathBuf::from) {
        let root = scratch.join("bucket/some/data");
        fs::create_dir_all(&root).unwrap();
        fs::write(scratch.join("bucket/some/database"), "shares the prefix, but is outside it").unwrap();
        test(Fixture { location: "s3://bucket/some/data".parse().unwrap(), root, scratch: scratch.clone() });
        return fs::write(scratch.join("passed"), "").unwrap();
    }
    let scratch = tempfile::tempdir_in(folder).unwrap();
    let server = S3Server::start(scratch.path());
    let child = Command::new(env::current_exe().unwrap())
        .args(["--exact", std::thread::current().name().unwrap()])
        .env_clear()
        .env("TEST_S3_ROOT", scratch.path())
        .env("XDG_CACHE_HOME", scratch.path().join(".cache"))
        .env("HOME", scratch.path())
        .envs(server.env())
        .envs(settings.iter().copied())
        .output()
        .unwrap();
    assert!(scratch.path().join("passed").exists(), "{}", String::from_utf8_lossy(&child.stdout));
}

impl Fixture {
    pub fn put(&self, path: impl AsRef<Path>, bytes: impl AsRef<[u8]>) {
        let path = self.root.join(path);
        fs::create_dir_all(path.parent().unwrap()).unwrap();
        fs::write(path, bytes).unwrap();
    }

    pub fn fault(&self, fault: Fault) {
        fault.set(&self.scratch);
    }

    /// What an error must call the file.
    pub fn name(&self, path: &str) -> String {
        format!("{}/{path}", self.location)
    }

    pub fn manifest_path(&self) -> PathBuf {
        self.scratch.join("cache/manifest")
    }

    pub fn staging_path(&self) -> PathBuf {
        self.scratch.join("cache/staged")
    }

    pub fn index(&self) -> Result<Manifest, CorpusError> {
        self.index_with(&IndexOptions::vetted_by(vetter)).0
    }

    pub fn refresh(&self) -> (Result<Manifest, CorpusError>, u64) {
        self.index_with(&IndexOptions { refresh: true, ..IndexOptions::vetted_by(vetter) })
    }

    /// Also returns how many files were hashed.
    pub fn index_with(&self, options: &IndexOptions) -> (Result<Manifest, CorpusError>, u64) {
        let hashing = Mutex::new(IndexProgress::default());
        let result = reshuffle_corpus::index(&self.location, &self.manifest_path(), options, &|progress| {
            if progress.stage == IndexStage::Hashing {
                *hashing.lock().unwrap() = progress;
            }
        });
        let last = hashing.into_inner().unwrap();
        assert!(
            result.is_err() || (last.files, last.bytes) == (last.total_files, last.total_bytes),
            "{last:?}"
        );
        (result, last.files)
    }

    pub fn samples(&self) -> Samples {
        read_all(&self.location, &self.index().unwrap())
    }

    /// Opens the corpus, and finds the label of `key`.
    pub fn open(&self, key: &str) -> (std::sync::Arc<dyn Corpus>, Label) {
        let manifest = self.index().unwrap();
        let label = labels(&manifest).into_iter().find(|label| label.key == key.as_bytes()).unwrap();
        (reshuffle_corpus::open(&self.location, manifest, &self.staging_path()).unwrap(), label)
    }
}

pub fn labels(manifest: &Manifest) -> Vec<Label> {
    (0..manifest.sizes().samples()).map(|sample| manifest.label(SampleId(sample)).unwrap()).collect()
}

pub fn read(corpus: &dyn Corpus, label: &Label) -> Result<Vec<u8>, ReadError> {
    let mut bytes = vec![0xaa; label.size as usize];
    corpus.read_at(label, 0, &mut bytes).map(|()| bytes)
}

/// Reads every sample, checking all that any corpus must keep to.
pub fn read_all(location: &Location, manifest: &Manifest) -> Samples {
    let staging = manifest.path().with_file_name("staged");
    let corpus =
        reshuffle_corpus::open(location, Manifest::open(manifest.path()).unwrap(), &staging).unwrap();
    let labels = labels(manifest);
    assert_eq!(corpus.digest(), manifest.digest());
    assert_eq!(labels.iter().map(|label| label.size).sum::<u64>(), manifest.sizes().bytes());
    assert!(corpus.label(SampleId(labels.len() as u64)).is_err());

    let check = |label: &Label| {
        assert_eq!(&corpus.label(label.sample).unwrap(), label);
        assert_eq!(manifest.size(label.sample), label.size);
        let bytes = read(&*corpus, label).unwrap();
        assert_eq!(blake3::hash(&bytes), label.hash);
        let part = bytes.len() / 3..bytes.len() - bytes.len() / 5;
        let mut piece = vec![0; part.len()];
        corpus.read_at(label, part.start as u64, &mut piece).unwrap();
        assert!(piece == bytes[part]);
        // In a shard, these would be the next sample's bytes.
        assert!(corpus.read_at(label, label.size, &mut [0]).is_err());
        assert!(corpus.read_at(label, u64::MAX, &mut [0]).is_err());
        (label.key.clone(), reshuffle_compression::decompress(&label.key, &bytes).unwrap().unwrap_or(bytes))
    };
    let samples: Samples = std::thread::scope(|scope| {
        let shares = labels.chunks(labels.len().div_ceil(corpus.useful_concurrency()));
        let readers: Vec<_> =
            shares.map(|share| scope.spawn(|| share.iter().map(check).collect::<Vec<_>>())).collect();
        readers.into_iter().flat_map(|reader| reader.join().unwrap()).collect()
    });
    assert_eq!(samples.len(), labels.len(), "keys repeat");
    assert!(labels.is_sorted_by_key(|label| samples[&label.key].len()));
    samples
}

pub fn keys(samples: &Samples) -> Vec<&str> {
    samples.keys().map(|key| str::from_utf8(key).unwrap()).collect()
}

/// The error must be lasting, one line, end in a remedy, and hold all of `words`.
#[track_caller]
pub fn assert_refused<T>(result: Result<T, impl Into<ReadError>>, words: &[impl AsRef<str> + Debug]) {
    let Err(error) = result.map_err(Into::into) else { panic!("expected an error with {words:?}") };
    let line = error.to_string();
    assert!(!error.is_transient() && !line.contains('\n') && line.contains("; "), "{line}");
    assert!(words.iter().all(|word| line.contains(word.as_ref())), "{line:?} lacks one of {words:?}");
}

pub fn noise(seed: u64, bytes: usize) -> Vec<u8> {
    let mut noise = vec![0; bytes];
    blake3::Hasher::new().update(&seed.to_le_bytes()).finalize_xof().fill(&mut noise);
    noise
}

/// The entries of a tar file, with no end marker.
pub fn entries(files: &[(&str, &[u8])]) -> Vec<u8> {
    let mut builder = tar::Builder::new(Vec::new());
    for (name, bytes) in files {
        let mut header = tar::Header::new_gnu();
        header.set_size(bytes.len() as u64);
        builder.append_data(&mut header, name, *bytes).unwrap();
    }
    builder.get_ref().clone()
}

pub fn shard(runs: &[&[u8]]) -> Vec<u8> {
    [&runs.concat()[..], &[0; 1024]].concat()
}

pub fn selecting(selection: Selection) -> IndexOptions {
    IndexOptions { selection, ..IndexOptions::vetted_by(vetter) }
}

pub fn gzip(bytes: impl AsRef<[u8]>) -> Vec<u8> {
    let mut encoder = flate2::write::GzEncoder::new(Vec::new(), flate2::Compression::fast());
    encoder.write_all(bytes.as_ref()).unwrap();
    encoder.finish().unwrap()
}

/// A row that compresses well, and is longer for a greater `number`.
pub fn json_line(number: usize) -> String {
    format!(r#"{{"id": {number}, "text": "{}"}}"#, "again and ".repeat(50 + number))
}
