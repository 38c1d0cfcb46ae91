//! A client for each kind of store, set up from the environment, and a way to call it from blocking code.

use std::{
    env,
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
    client::{HttpClient, HttpConnector, ReqwestConnector},
    gcp::{GoogleCloudStorageBuilder, GoogleConfigKey},
    http::HttpBuilder,
    list::PaginatedListStore,
};
use tokio::{
    runtime::{Builder, Runtime},
    task::AbortHandle,
};

use super::{
    login::{AmazonLogin, GoogleLogin, Login},
    lone_requests::{LoneRequests, Purpose},
    passing_errors::PassingErrors,
    raw_pages::RawPages,
    redact::without_values,
    requests::max_reads,
    throttle::Throttled,
    tolerant::Tolerant,
};
use crate::{ObjectUrl, object_url::Store};

/// object_store repeats no request that began longer ago.
pub const RETRIES_WITHIN: Duration = Duration::from_secs(60);

/// Keeps connections moving between calls. Started on first use, so jobs on local files pay nothing.
static RUNTIME: LazyLock<Runtime> = LazyLock::new(|| {
    let threads = std::thread::available_parallelism().map_or(1, usize::from).min(8);
    let build =
        || Builder::new_multi_thread().worker_threads(threads).thread_name("objects").enable_all().build();
    // Tokio panics if it gets no thread. Ours waits out a shortage, or ends the process.
    let runtime = loop {
        _ = reshuffle_threads::spawn(|| ()).join();
        if let Ok(runtime) = std::panic::catch_unwind(build) {
            break runtime;
        }
    };
    runtime.expect("cannot start threads for the object store")
});

/// Unlike tokio's own `block_on`, this works on a thread that belongs to another runtime.
pub fn block_on<T>(future: impl Future<Output = T>) -> T {
    let _context = RUNTIME.enter();
    futures_executor::block_on(tokio::task::unconstrained(future))
}

pub fn spawn(work: impl Future<Output = ()> + Send + 'static) -> AbortHandle {
    // Whoever waits for the work would look healthy and never finish; a dead process is replaced.
    let work = AssertUnwindSafe(work).catch_unwind().map(|end| end.unwrap_or_else(|_| process::abort()));
    RUNTIME.spawn(work).abort_handle()
}

#[derive(Clone)]
pub struct Client {
    pub objects: Arc<dyn ObjectStore>,
    /// A web server has no listing by pages.
    pub pages: Option<Arc<dyn PaginatedListStore>>,
    pub raw_pages: RawPages,
    /// Only for a web server.
    pub without_retries: Option<Arc<dyn ObjectStore>>,
    /// Absent if the credentials are fixed, or are left to object_store.
    pub login: Option<Arc<dyn Login>>,
}

impl Client {
    fn of_cloud(
        store: impl ObjectStore + PaginatedListStore,
        raw_pages: RawPages,
        login: Option<Arc<dyn Login>>,
    ) -> Self {
        let store = Arc::new(store);
        Self { objects: store.clone(), pages: Some(store), raw_pages, without_retries: None, login }
    }
}

/// The error never holds a setting's value, which might be a secret.
pub fn connect(url: &ObjectUrl, purpose: Purpose) -> Result<Client, String> {
    // Silence is limited instead of total time, which would fail large reads on slow links.
    let options = ClientOptions::new().with_timeout_disabled().with_read_timeout(Duration::from_secs(20));
    let options = options.with_pool_max_idle_per_host(max_reads());
    let backoff = BackoffConfig {
        init_backoff: Duration::from_millis(50),
        max_backoff: Duration::from_secs(2),
        base: 3.0,
    };
    let retry = RetryConfig { backoff, max_retries: 10, retry_timeout: RETRIES_WITHIN };
    let raw_pages = RawPages::default();
    let watched = raw_pages.clone();
    let connector = || {
        let answers = PassingErrors(Tolerant(watched.clone(), url.store), url.store);
        LoneRequests(answers, url.store, purpose)
    };
    let client = match url.store {
        Store::S3 => {
            let is_endpoint =
                |key: &_| matches!(key, AmazonS3ConfigKey::Endpoint | AmazonS3ConfigKey::S3Endpoint);
            let (settings, options) = settings("AWS_", is_endpoint, options)?;
            let builder = AmazonS3Builder::new().with_client_options(options).with_retry(retry);
            let builder =
                settings.into_iter().fold(builder, |builder, (key, value)| builder.with_config(key, value));
            let (builder, login) = with_amazon_login(builder)?;
            builder
                .with_http_connector(Throttled(connector()))
                .with_bucket_name(&url.bucket)
                .build()
                .map(|store| Client::of_cloud(store, raw_pages, login))
        }
        Store::Google => {
            let (settings, options) = settings("GOOGLE_", |key| *key == GoogleConfigKey::BaseUrl, options)?;
            let builder = GoogleCloudStorageBuilder::new().with_client_options(options).with_retry(retry);
            let builder =
                settings.into_iter().fold(builder, |builder, (key, value)| builder.with_config(key, value));
            let (builder, login) = with_google_login(builder)?;
            builder
                .with_http_connector(Throttled(connector()))
                .with_bucket_name(&url.bucket)
                .build()
                .map(|store| Client::of_cloud(store, raw_pages, login))
        }
        Store::Azure => {
            let (settings, options) = settings("AZURE_", |key| *key == AzureConfigKey::Endpoint, options)?;
            let builder = MicrosoftAzureBuilder::new().with_client_options(options).with_retry(retry);
            let builder =
                settings.into_iter().fold(builder, |builder, (key, value)| builder.with_config(key, value));
            builder
                .with_http_connector(Throttled(connector()))
                .with_container_name(&url.bucket)
                .build()
                .map(|store| Client::of_cloud(store, raw_pages, None))
        }
        Store::Http | Store::Https => {
            let options = options.with_allow_http(url.store == Store::Http);
            let build = |retry| {
                let builder = HttpBuilder::new().with_url(url.base()).with_client_options(options.clone());
                builder.with_retry(retry).with_http_connector(Throttled(connector())).build().map(Arc::new)
            };
            build(RetryConfig { max_retries: 0, ..retry.clone() }).and_then(|hasty| {
                Ok(Client {
                    objects: build(retry)?,
                    pages: None,
                    raw_pages: raw_pages.clone(),
                    without_retries: Some(hasty),
                    login: None,
                })
            })
        }
    };
    client.map_err(|error| without_values(&error))
}

type WithLogin<Builder> = (Builder, Option<Arc<dyn Login>>);

fn is_on(switch: Option<String>) -> bool {
    switch.is_some_and(|text| !["0", "false", "off", "no", "n"].contains(&text.to_ascii_lowercase().as_str()))
}

/// The services of containers and instances speak plain HTTP.
fn client_for_logins() -> Result<HttpClient, String> {
    let http = Throttled(ReqwestConnector::default()).connect(&ClientOptions::new().with_allow_http(true));
    http.map_err(|error| without_values(&error))
}

/// With keys in the environment, or for a public bucket, no profile has a say.
fn with_amazon_login(mut builder: AmazonS3Builder) -> Result<WithLogin<AmazonS3Builder>, String> {
    use AmazonS3ConfigKey::{
        AccessKeyId, Endpoint, MetadataEndpoint, Region, S3Endpoint, SecretAccessKey, SkipSignature,
    };
    let setting = |key| builder.get_config_value(&key);
    if setting(AccessKeyId).or(setting(SecretAccessKey)).is_some() || is_on(setting(SkipSignature)) {
        return Ok((builder, None));
    }
    let login = Arc::new(block_on(AmazonLogin::new(
        client_for_logins()?,
        setting(Region),
        setting(MetadataEndpoint),
    )));
    if setting(Endpoint).or(setting(S3Endpoint)).is_none()
        && let Some(url) = block_on(login.endpoint())
    {
        if !is_plain_url(&url) {
            return Err("the profile's endpoint_url is not of the form https://host:port".into());
        }
        builder = builder.with_allow_http(url.starts_with("http://")).with_endpoint(url);
    }
    Ok((builder.with_region(login.region()).with_credentials(login.clone()), Some(login)))
}

/// object_store has variables of its own for an account, which come first.
fn with_google_login(
    builder: GoogleCloudStorageBuilder,
) -> Result<WithLogin<GoogleCloudStorageBuilder>, String> {
    use GoogleConfigKey::{BearerToken, ServiceAccount, ServiceAccountKey};
    if [BearerToken, ServiceAccount, ServiceAccountKey]
        .iter()
        .any(|key| builder.get_config_value(key).is_some())
    {
        return Ok((builder, None));
    }
    if is_on(builder.get_config_value(&GoogleConfigKey::SkipSignature)) {
        // object_store would still look for a token before it writes.
        return Ok((builder.with_bearer_token(""), None));
    }
    let login = Arc::new(GoogleLogin::new(client_for_logins()?));
    Ok((builder.with_credentials(login.clone()), Some(login)))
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
