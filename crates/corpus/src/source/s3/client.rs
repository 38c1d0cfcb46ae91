//! An S3 client set up from the environment, and a way to call it from blocking code.

use std::{env, panic::AssertUnwindSafe, process, sync::LazyLock, time::Duration};

use futures_util::FutureExt;
use object_store::{
    BackoffConfig, ClientOptions, RetryConfig,
    aws::{AmazonS3, AmazonS3Builder, AmazonS3ConfigKey as Setting},
};
use tokio::runtime::{Builder, Runtime};

/// Keeps connections moving between calls. Started on first use, so jobs without S3 pay nothing.
static RUNTIME: LazyLock<Runtime> = LazyLock::new(|| {
    let threads = std::thread::available_parallelism().map_or(1, usize::from).min(8);
    let runtime = Builder::new_multi_thread().worker_threads(threads).thread_name("s3").enable_all().build();
    runtime.expect("cannot start threads for S3")
});

/// Unlike tokio's own `block_on`, this works on a thread that belongs to another runtime.
pub fn block_on<T>(future: impl Future<Output = T>) -> T {
    let _context = RUNTIME.enter();
    futures_executor::block_on(tokio::task::unconstrained(future))
}

pub fn spawn(work: impl Future<Output = ()> + Send + 'static) {
    // Whoever waits for the work would look healthy and never finish; a dead process is replaced.
    RUNTIME.spawn(AssertUnwindSafe(work).catch_unwind().map(|end| end.unwrap_or_else(|_| process::abort())));
}

/// The error never holds a setting's value, which might be a secret.
pub fn connect(bucket: &str, idle_connections: usize) -> Result<AmazonS3, String> {
    // Silence is limited instead of total time, which would fail large reads on slow links.
    let options = ClientOptions::new().with_timeout_disabled().with_read_timeout(Duration::from_secs(20));
    let options = options.with_pool_max_idle_per_host(idle_connections);
    let backoff = BackoffConfig {
        init_backoff: Duration::from_millis(50),
        max_backoff: Duration::from_secs(2),
        base: 3.0,
    };
    let retry = RetryConfig { backoff, max_retries: 10, retry_timeout: Duration::from_secs(60) };
    let mut builder = AmazonS3Builder::new().with_client_options(options).with_retry(retry);

    for (name, value) in env::vars_os() {
        let (Some(name), Some(value)) = (name.to_str(), value.to_str()) else { continue };
        let Ok(setting) = name.to_ascii_lowercase().parse() else { continue };
        if !name.starts_with("AWS_") || value.is_empty() {
            continue;
        }
        // object_store panics on a value that cannot go into a request.
        if value.contains(char::is_control) && !matches!(setting, Setting::Client(_)) {
            return Err(format!("{name} holds a line break or another control character"));
        }
        if matches!(setting, Setting::Endpoint | Setting::S3Endpoint) {
            if !is_plain_url(value) {
                return Err(format!("{name} is not of the form https://host:port"));
            }
            // Whoever wrote http:// has already chosen it.
            if value.starts_with("http://") {
                builder = builder.with_allow_http(true);
            }
        }
        builder = builder.with_config(setting, value);
    }
    builder.with_bucket_name(bucket).build().map_err(|error| error.to_string())
}

fn is_plain_url(text: &str) -> bool {
    let is_web = text.starts_with("http://") || text.starts_with("https://");
    is_web && !text.contains(['@', ' ']) && reqwest::Url::parse(text).is_ok()
}
