//! A store for benchmarks: as late as a real one, and otherwise quick.
//!
//! `s3s-fs` hashes the whole object for every request and lists no ETags, so it would be what is measured.

use std::{
    collections::BTreeMap,
    fs::{self, File},
    hash::{DefaultHasher, Hash, Hasher},
    ops::Bound,
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
    sync::{
        Mutex,
        atomic::{AtomicU64, Ordering},
    },
    time::{Duration, Instant, SystemTime},
};

use s3s::{
    Body, S3, S3Request, S3Response, S3Result,
    dto::{ETag, GetObjectInput, GetObjectOutput, ListObjectsV2Input, ListObjectsV2Output, Object},
    s3_error,
};

const PAGE_OBJECTS: usize = 1000;
/// How far ahead of its rate the store will run.
const BURST: Duration = Duration::from_millis(100);

#[derive(Clone, Copy)]
pub struct Distance {
    /// The mean. Each request waits between half of it and one and a half times it.
    pub delay: Duration,
    /// The share of requests that wait 0.5 to 2 s instead.
    pub slow_share: f64,
    /// More than this are answered with `SlowDown`.
    pub requests_per_s: u32,
}

/// Serves the files that lay directly in a folder at the start, as any bucket.
pub struct DistantStore {
    folder: PathBuf,
    sizes: BTreeMap<String, u64>,
    distance: Distance,
    draws: AtomicU64,
    busy_until: Mutex<Instant>,
}

impl DistantStore {
    pub fn new(folder: &Path, distance: Distance) -> Self {
        let entries = fs::read_dir(folder).unwrap().map(Result::unwrap);
        let sizes =
            entries.map(|entry| (entry.file_name().into_string().unwrap(), entry.metadata().unwrap().len()));
        let (draws, busy_until) = (0.into(), Instant::now().into());
        Self { folder: folder.into(), sizes: sizes.collect(), distance, draws, busy_until }
    }

    /// Between 0 and 1, and the same series in every run.
    fn draw(&self) -> f64 {
        let mut hasher = DefaultHasher::new();
        self.draws.fetch_add(1, Ordering::Relaxed).hash(&mut hasher);
        hasher.finish() as f64 / u64::MAX as f64
    }

    async fn admit(&self) -> S3Result<()> {
        let delay = if self.draw() < self.distance.slow_share {
            Duration::from_secs_f64(0.5 + 1.5 * self.draw())
        } else {
            self.distance.delay.mul_f64(0.5 + self.draw())
        };
        if !delay.is_zero() {
            tokio::time::sleep(delay).await;
        }
        let (now, mut busy_until) = (Instant::now(), self.busy_until.lock().unwrap());
        if *busy_until > now + BURST {
            return Err(s3_error!(SlowDown));
        }
        *busy_until = now.max(*busy_until) + Duration::from_secs(1) / self.distance.requests_per_s;
        Ok(())
    }
}

#[async_trait::async_trait]
impl S3 for DistantStore {
    async fn get_object(&self, request: S3Request<GetObjectInput>) -> S3Result<S3Response<GetObjectOutput>> {
        self.admit().await?;
        let GetObjectInput { key, range, .. } = request.input;
        let size = *self.sizes.get(&key).ok_or_else(|| s3_error!(NoSuchKey))?;
        let range = range.ok_or_else(|| s3_error!(NotImplemented))?.check(size)?;
        let mut bytes = vec![0; (range.end - range.start) as usize];
        File::open(self.folder.join(key)).unwrap().read_exact_at(&mut bytes, range.start).unwrap();
        Ok(S3Response::new(GetObjectOutput {
            content_length: Some(bytes.len() as i64),
            content_range: Some(format!("bytes {}-{}/{size}", range.start, range.end - 1)),
            body: Some(Body::from(bytes).into()),
            e_tag: Some(ETag::Strong(size.to_string())),
            last_modified: Some(SystemTime::UNIX_EPOCH.into()),
            ..Default::default()
        }))
    }

    async fn list_objects_v2(
        &self,
        request: S3Request<ListObjectsV2Input>,
    ) -> S3Result<S3Response<ListObjectsV2Output>> {
        self.admit().await?;
        let start = request.input.continuation_token.map_or(Bound::Unbounded, Bound::Included);
        let mut rest = self.sizes.range((start, Bound::Unbounded));
        let listed = |(key, &size): (&String, &u64)| Object {
            key: Some(key.clone()),
            size: Some(size as i64),
            e_tag: Some(ETag::Strong(size.to_string())),
            last_modified: Some(SystemTime::UNIX_EPOCH.into()),
            ..Default::default()
        };
        Ok(S3Response::new(ListObjectsV2Output {
            contents: Some(rest.by_ref().take(PAGE_OBJECTS).map(listed).collect()),
            next_continuation_token: rest.next().map(|(key, _)| key.clone()),
            ..Default::default()
        }))
    }
}
