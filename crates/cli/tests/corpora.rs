//! The program on real corpora. Above all, a running cluster on tar shards in an S3 store that misbehaves.

use std::{
    collections::BTreeMap,
    fs::{self, File},
    os::unix::process::CommandExt,
    path::{Path, PathBuf},
    process::{Child, Command, Output},
    thread,
    time::{Duration, Instant},
};

use reshuffle_client::{Worker, keep_waiting};
use reshuffle_test_s3::{ACCESS_KEY, CROWD, Fault, S3Server, SECRET_KEY};
use rustix::process::{Pid, Resource, Rlimit, Signal, kill_process, setrlimit};
use tempfile::TempDir;

const CORPUS: &str = "s3://bucket/train";
const WORKERS: [&str; 4] = ["w0", "w1", "w2", "w3"];
const PATIENCE: Duration = Duration::from_secs(120);

/// Contents by key.
type Samples = BTreeMap<Vec<u8>, Vec<u8>>;

struct Site {
    server: S3Server,
    dir: TempDir,
}

impl Site {
    fn new() -> Self {
        let dir = tempfile::tempdir().unwrap();
        fs::create_dir_all(dir.path().join("bucket/train")).unwrap();
        Self { server: S3Server::start(dir.path()), dir }
    }

    fn path(&self, path: &str) -> PathBuf {
        self.dir.path().join(path)
    }

    fn fault(&self, fault: Fault) {
        fault.set(self.dir.path());
    }

    /// Writes a shard whose contents depend on `edition`, and returns the samples that trainers should get.
    fn put_shard(&self, name: &str, edition: u8) -> Samples {
        let (mut shard, mut samples) = (tar::Builder::new(Vec::new()), Samples::new());
        let mut noise = blake3::Hasher::new().update(name.as_bytes()).update(&[edition]).finalize_xof();
        for number in 0..40 {
            let start = shard.get_ref().len();
            for (extension, bytes) in [("jpg", 2000 + number * 97), ("cls", 1)] {
                let (mut header, mut field) = (tar::Header::new_gnu(), vec![0; bytes]);
                noise.fill(&mut field);
                header.set_size(bytes as u64);
                shard.append_data(&mut header, format!("{number}.{extension}"), &field[..]).unwrap();
            }
            samples.insert(format!("{name}/{number}").into(), shard.get_ref()[start..].into());
        }
        fs::write(self.path("bucket/train").join(name), shard.into_inner().unwrap()).unwrap();
        samples
    }

    fn command(&self, arguments: &[&str]) -> Command {
        let mut command = Command::new(env!("CARGO_BIN_EXE_reshuffle"));
        command.args(arguments).current_dir(&self.dir).env_clear().envs(self.server.env());
        command.env("XDG_CACHE_HOME", self.path("cache")).env("TMPDIR", self.dir.path());
        command
    }

    fn run(&self, arguments: &[&str]) -> Output {
        self.command(arguments).output().unwrap()
    }

    fn up(&self) -> Job {
        self.up_with(|_| {})
    }

    fn up_with(&self, adjust: impl FnOnce(&mut Command)) -> Job {
        let mut up =
            self.command(&["up", "--corpus", CORPUS, "--dir", "run", "--workers", "4", "--spare", "1"]);
        adjust(&mut up);
        let job = Job(up.stderr(File::create(self.path("up.log")).unwrap()).spawn().unwrap());
        self.wait_until("the job is up", || self.path("run/cluster.json").exists());
        job
    }

    /// All the slices of an epoch, which must not overlap.
    fn epoch(&self, epoch: u64) -> Samples {
        let train = |name| {
            let worker = Worker::at(self.path(&format!("run/workers/{name}/worker.sock")));
            let slice = worker.epoch(epoch, None, Some(PATIENCE), &mut keep_waiting).unwrap();
            (0..slice.len())
                .map(|at| (slice.key(at, &mut keep_waiting).unwrap().to_vec(), slice.read(at).unwrap()))
                .collect::<Vec<_>>()
        };
        let slices = thread::scope(|scope| {
            WORKERS.map(|name| scope.spawn(move || train(name))).map(|trainer| trainer.join().unwrap())
        });
        let samples = Samples::from_iter(slices.concat());
        assert_eq!(samples.len(), slices.iter().map(Vec::len).sum::<usize>());
        samples
    }

    fn wait_until(&self, what: &str, mut is_so: impl FnMut() -> bool) {
        let began = Instant::now();
        while !is_so() {
            assert!(
                began.elapsed() < PATIENCE,
                "gave up waiting until {what}: {}",
                text(&self.path("up.log"))
            );
            thread::sleep(Duration::from_millis(20));
        }
    }
}

struct Job(Child);

impl Drop for Job {
    fn drop(&mut self) {
        if let Ok(None) = self.0.try_wait() {
            _ = kill_process(Pid::from_child(&self.0), Signal::TERM);
            _ = self.0.wait();
        }
    }
}

/// All that is in a file, or in the files under a folder.
fn text(path: &Path) -> String {
    match fs::read_dir(path) {
        Ok(entries) => entries.flatten().map(|entry| text(&entry.path())).collect(),
        Err(_) => String::from_utf8_lossy(&fs::read(path).unwrap_or_default()).into(),
    }
}

#[track_caller]
fn assert_refused(output: Output, words: &[&str]) {
    let line = String::from_utf8_lossy(&output.stderr);
    assert!(!output.status.success() && line.lines().count() == 1, "{line}");
    assert!(words.iter().all(|word| line.contains(word)), "{line}");
}

#[test]
fn trainers_get_every_sample_of_shards_in_a_flaky_store() {
    let site = Site::new();
    let samples: Samples =
        ["0.tar", "1.tar", "2.tar"].iter().flat_map(|name| site.put_shard(name, 0)).collect();
    fs::write(site.path("bucket/train/stats.json"), "{}").unwrap();
    site.fault(Fault::Flaky);
    assert!(site.run(&["index", CORPUS, "--exclude", "*.json"]).status.success());

    let _job = site.up_with(|up| _ = up.args(["--exclude", "*.json"]));
    let failures_before = site.server.failures();
    for epoch in 0..3 {
        assert!(site.epoch(epoch) == samples, "epoch {epoch}");
    }
    assert!(site.server.failures() >= failures_before + 30, "the store was meant to fail often");
    let written = text(&site.path("run")) + &text(&site.path("up.log")) + &text(&site.path("cache"));
    assert!(written.contains(CORPUS) && !written.contains(SECRET_KEY) && !written.contains(ACCESS_KEY));
}

/// Twice a crowd of samples, in a store that waits for one.
fn site_awaiting_a_crowd() -> (Site, Samples) {
    let site = Site::new();
    let samples = (0..10).flat_map(|number| site.put_shard(&format!("{number}.tar"), 0)).collect();
    assert!(site.run(&["index", CORPUS]).status.success());
    site.fault(Fault::AwaitsCrowd);
    (site, samples)
}

#[test]
fn a_sender_keeps_hundreds_of_requests_in_flight() {
    let (site, samples) = site_awaiting_a_crowd();
    let _job = site.up();
    assert!(site.epoch(0) == samples);
    assert!(site.server.most_in_flight() >= CROWD);
}

#[test]
fn a_sender_with_few_descriptors_leaves_half_of_them_free() {
    const DESCRIPTORS: u64 = 256;
    let (site, samples) = site_awaiting_a_crowd();
    let limit = Rlimit { current: Some(DESCRIPTORS), maximum: Some(DESCRIPTORS) };
    // SAFETY: the child makes one system call, and allocates nothing.
    let _job = site.up_with(|up| _ = unsafe { up.pre_exec(move || Ok(setrlimit(Resource::Nofile, limit)?)) });
    thread::scope(|scope| {
        let trainers = scope.spawn(|| site.epoch(0));
        site.wait_until("requests pile up", || site.server.in_flight() >= DESCRIPTORS / 4);
        // A sender with no bound would go on asking meanwhile.
        site.run(&["status", "run"]);
        site.fault(Fault::None);
        assert!(trainers.join().unwrap() == samples);
    });
    assert!(site.server.most_in_flight() < DESCRIPTORS / 2);
}

#[test]
fn a_job_rides_out_an_outage_that_outlasts_the_retries() {
    let site = Site::new();
    let samples = site.put_shard("0.tar", 0);
    assert!(site.run(&["index", CORPUS]).status.success());
    let _job = site.up();
    assert!(site.epoch(0) == samples);
    site.fault(Fault::Down);
    thread::scope(|scope| {
        // An epoch that nothing can have fetched early.
        let trainers = scope.spawn(|| site.epoch(50));
        let status = || String::from_utf8(site.run(&["status", "run"]).stdout).unwrap();
        site.wait_until("status names the object", || status().contains("s3://bucket/train/0.tar"));
        site.fault(Fault::None);
        assert!(trainers.join().unwrap() == samples);
    });
}

#[test]
fn a_shard_replaced_under_a_job_is_named_and_never_delivered() {
    let site = Site::new();
    let samples = site.put_shard("0.tar", 0);
    let _job = site.up();
    assert!(site.epoch(0) == samples);
    site.put_shard("0.tar", 1);
    thread::scope(|scope| {
        let trainers = scope.spawn(|| site.epoch(50));
        site.wait_until("the job waits", || text(&site.path("up.log")).contains("the job waits"));
        let log = text(&site.path("up.log"));
        let last = log.lines().last().unwrap();
        assert!(
            last.contains("s3://bucket/train/0.tar changed") && last.contains("reshuffle index"),
            "{log}"
        );
        assert!(!trainers.is_finished());

        // The remedy that the error names: undo the change. The same trainers then get the indexed bytes.
        site.put_shard("0.tar", 0);
        assert!(trainers.join().unwrap() == samples);
    });
}

#[test]
fn a_bad_store_or_shard_gets_one_line_that_names_it() {
    let site = Site::new();
    site.put_shard("0.tar", 0);
    let denied = site.command(&["index", CORPUS]).env("AWS_SECRET_ACCESS_KEY", "wrong").output().unwrap();
    assert_refused(denied, &[CORPUS, "AWS_SECRET_ACCESS_KEY"]);

    assert!(site.run(&["index", CORPUS]).status.success());
    site.put_shard("0.tar", 1);
    let bench = ["bench", "--corpus", CORPUS, "--workers", "2", "--epochs", "2"];
    assert_refused(site.run(&bench), &["s3://bucket/train/0.tar changed", "reshuffle index"]);
    assert!(site.run(&["index", CORPUS]).status.success());
    assert!(site.run(&bench).status.success());

    File::options().write(true).open(site.path("bucket/train/0.tar")).unwrap().set_len(5000).unwrap();
    assert_refused(site.run(&["index", CORPUS]), &["s3://bucket/train/0.tar is truncated"]);
}

#[test]
fn what_indexing_skips_is_said() {
    let site = Site::new();
    site.put_shard("0.tar", 0);
    std::os::unix::fs::symlink(".", site.path("bucket/train/loop")).unwrap();
    let output = site.run(&["index", "bucket/train"]);
    assert!(String::from_utf8_lossy(&output.stdout).starts_with("40 samples"));
    assert!(String::from_utf8_lossy(&output.stderr).contains("train/loop"));
}

#[test]
fn files_that_were_hardly_meant_as_samples_are_named() {
    let site = Site::new();
    site.put_shard("0.tar", 0);
    let warnings = |flags: &[&str]| {
        let output = site.run(&[&["index", "bucket/train"], flags].concat());
        assert!(output.status.success());
        String::from_utf8(output.stderr).unwrap()
    };
    for name in ["notes.json", "settings.json"] {
        fs::write(site.path("bucket/train").join(name), "{}").unwrap();
    }
    let said = warnings(&[]);
    assert!(said.contains("train/notes.json (and 1 more) lies beside tar shards"), "{said}");
    fs::write(site.path("bucket/train/0_stats.json"), "{}").unwrap();
    assert!(warnings(&[]).contains("leaving out 0_stats.json"));
    assert!(!warnings(&["--exclude", "*.json"]).contains("WARN"));
    assert!(!warnings(&["--format", "files"]).contains("WARN"));
    assert_refused(
        site.run(&["index", "bucket/train", "--exclude", "*.jsn"]),
        &["--exclude '*.jsn' matches nothing"],
    );

    fs::write(site.path("bucket/train/1.tar.gz"), "{}").unwrap();
    let index = site.run(&["index", "bucket/train", "--exclude", "*.json"]);
    assert_refused(index, &["train/1.tar.gz is damaged, or is not a compressed tar"]);
}
