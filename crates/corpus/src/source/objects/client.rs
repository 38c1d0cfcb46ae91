//! A client for each kind of store, set up from the environment, and a way to call it from blocking code.

use std::{
    env,
    error::Error,
    panic::AssertUnwindSafe,
    process,
    str::FromStr,
    sync::{Arc, LazyLock},
    time::Duration,
};

use futures_util::FutureExt;
use object_store::{
    BackoffConfig, ClientOptions, ObjectStore, RetryConfig,
    aws::{AmazonS3Builder, AmazonS3ConfigKey},
    azure::{AzureConfigKey, MicrosoftAzureBuilder},
    gcp::{GoogleCloudStorageBuilder, GoogleConfigKey},
    http::HttpBuilder,
    list::PaginatedListStore,
};
use tokio::runtime::{Builder, Runtime};

use super::raw_pages::RawPages;
use crate::{ObjectUrl, object_url::Store};

/// A shorter value, such as `true`, may be part of any sentence.
const SHORTEST_SECRET_BYTES: usize = 8;

/// Keeps connections moving between calls. Started on first use, so jobs on local files pay nothing.
static RUNTIME: LazyLock<Runtime> = LazyLock::new(|| {
    let threads = std::thread::available_parallelism().map_or(1, usize::from).min(8);
    let runtime =
        Builder::new_multi_thread().worker_threads(threads).thread_name("objects").enable_all().build();
    runtime.expect("cannot start threads for the object store")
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

#[derive(Clone)]
pub struct Client {
    pub objects: Arc<dyn ObjectStore>,
    /// A web server has no listing by pages.
    pub pages: Option<Arc<dyn PaginatedListStore>>,
    pub raw_pages: RawPages,
}

impl Client {
    fn of_cloud(store: impl ObjectStore + PaginatedListStore, raw_pages: RawPages) -> Self {
        let store = Arc::new(store);
        Self { objects: store.clone(), pages: Some(store), raw_pages }
    }
}

/// The error never holds a setting's value, which might be a secret.
pub fn connect(url: &ObjectUrl, idle_connections: usize) -> Result<Client, String> {
    // Silence is limited instead of total time, which would fail large reads on slow links.
    let options = ClientOptions::new().with_timeout_disabled().with_read_timeout(Duration::from_secs(20));
    let options = options.with_pool_max_idle_per_host(idle_connections);
    let backoff = BackoffConfig {
        init_backoff: Duration::from_millis(50),
        max_backoff: Duration::from_secs(2),
        base: 3.0,
    };
    let retry = RetryConfig { backoff, max_retries: 10, retry_timeout: Duration::from_secs(60) };
    let raw_pages = RawPages::default();
    let client = match url.store {
        Store::S3 => {
            let is_endpoint =
                |key: &_| matches!(key, AmazonS3ConfigKey::Endpoint | AmazonS3ConfigKey::S3Endpoint);
            let (settings, options) = settings("AWS_", is_endpoint, options)?;
            let builder = AmazonS3Builder::new().with_client_options(options).with_retry(retry);
            let builder =
                settings.into_iter().fold(builder, |builder, (key, value)| builder.with_config(key, value));
            builder
                .with_http_connector(raw_pages.clone())
                .with_bucket_name(&url.bucket)
                .build()
                .map(|store| Client::of_cloud(store, raw_pages))
        }
        Store::Google => {
            let (settings, options) = settings("GOOGLE_", |key| *key == GoogleConfigKey::BaseUrl, options)?;
            let builder = GoogleCloudStorageBuilder::new().with_client_options(options).with_retry(retry);
            let builder =
                settings.into_iter().fold(builder, |builder, (key, value)| builder.with_config(key, value));
            builder
                .with_http_connector(raw_pages.clone())
                .with_bucket_name(&url.bucket)
                .build()
                .map(|store| Client::of_cloud(store, raw_pages))
        }
        Store::Azure => {
            let (settings, options) = settings("AZURE_", |key| *key == AzureConfigKey::Endpoint, options)?;
            let builder = MicrosoftAzureBuilder::new().with_client_options(options).with_retry(retry);
            let builder =
                settings.into_iter().fold(builder, |builder, (key, value)| builder.with_config(key, value));
            builder.with_container_name(&url.bucket).build().map(|store| Client::of_cloud(store, raw_pages))
        }
        Store::Http | Store::Https => {
            let options = options.with_allow_http(url.store == Store::Http);
            let builder =
                HttpBuilder::new().with_url(url.base()).with_client_options(options).with_retry(retry);
            builder.build().map(|store| Client { objects: Arc::new(store), pages: None, raw_pages })
        }
    };
    client.map_err(|error| without_values(&error))
}

/// object_store quotes a setting that it cannot use, and serde a part of it.
fn without_values(error: &(dyn Error + 'static)) -> String {
    let mut chain = std::iter::successors(Some(error), |&error| error.source());
    if let Some(json) = chain.find_map(|error| error.downcast_ref::<serde_json::Error>()) {
        let (line, column) = (json.line(), json.column());
        return format!(
            "the account's key is not the JSON that is expected, at line {line}, column {column}"
        );
    }
    let mut text = error.to_string();
    for (name, value) in env::vars_os() {
        let (name, value) = (name.to_string_lossy(), value.to_string_lossy());
        let is_setting = ["AWS_", "GOOGLE_", "AZURE_"].iter().any(|prefix| name.starts_with(prefix));
        if is_setting && value.len() >= SHORTEST_SECRET_BYTES {
            let escaped = value.escape_debug().to_string();
            text = text.replace(&*value, &format!("${name}")).replace(&escaped, &format!("${name}"));
        }
    }
    text
}

/// The settings in the variables that start with `prefix`, and `options` as their endpoint needs them.
fn settings<Key: FromStr>(
    prefix: &str,
    is_endpoint: impl Fn(&Key) -> bool,
    mut options: ClientOptions,
) -> Result<(Vec<(Key, String)>, ClientOptions), String> {
    // object_store's own switches pass through here. AWS_SKIP_SIGNATURE and its GOOGLE_ and AZURE_ twins read
    // a bucket with no keys; the gain was not measured. Off, since a private bucket refuses that. Set one for
    // public data. No journal entry discusses them; see docs/corpora.md.
    let mut settings = Vec::new();
    for (name, value) in env::vars_os() {
        let (Some(name), Some(value)) = (name.to_str(), value.to_str()) else { continue };
        let Ok(key) = name.to_ascii_lowercase().parse() else { continue };
        if !name.starts_with(prefix) || value.is_empty() {
            continue;
        }
        // object_store panics on a value that cannot go into a request. These two kinds never do.
        let is_document = name.ends_with("_CERTIFICATE") || name.ends_with("_SERVICE_ACCOUNT_KEY");
        if value.contains(char::is_control) && !is_document {
            return Err(format!("{name} holds a line break or another control character"));
        }
        if is_endpoint(&key) {
            if !is_plain_url(value) {
                return Err(format!("{name} is not of the form https://host:port"));
            }
            // Whoever wrote http:// has already chosen it.
            if value.starts_with("http://") {
                options = options.with_allow_http(true);
            }
        }
        settings.push((key, value.into()));
    }
    Ok((settings, options))
}

fn is_plain_url(text: &str) -> bool {
    let is_web = text.starts_with("http://") || text.starts_with("https://");
    is_web && !text.contains(['@', ' ']) && reqwest::Url::parse(text).is_ok()
}
