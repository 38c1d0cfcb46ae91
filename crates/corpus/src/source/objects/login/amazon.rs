//! Keys from Amazon's chain: profiles, `credential_process`, SSO, web identity, and container and instance roles.

use std::{
    env,
    error::Error,
    fs,
    sync::Arc,
    time::{Duration, Instant, SystemTime},
};

use async_trait::async_trait;
use aws_config::{
    BehaviorVersion, Region,
    default_provider::credentials::DefaultCredentialsChain,
    imds,
    meta::region::ProvideRegion,
    profile::{ProfileFileCredentialsProvider, ProfileFileRegionProvider},
    provider_config::ProviderConfig,
};
use aws_credential_types::provider::{ProvideCredentials, error::CredentialsError};
use aws_runtime::env_config::file::{EnvConfigFileKind, EnvConfigFiles};
use aws_types::service_config::ServiceConfigKey;
use object_store::{CredentialProvider, aws::AwsCredential, client::HttpClient};
use tokio::sync::Mutex;
use tracing::{instrument::WithSubscriber, subscriber::NoSubscriber};

use super::{ANSWER_WITHIN, Login, LoginError, amazon_http::AmazonHttp};

const DEFAULT_REGION: Region = Region::from_static("us-east-1");
/// Keys are renewed this long before they lapse, or at half of their life if that is later.
const MARGIN: Duration = Duration::from_secs(300);
/// Keys that name no end may lie in a file that is rewritten.
const REREAD_EVERY: Duration = Duration::from_secs(300);
const MIN_INTERVAL: Duration = Duration::from_secs(1);
/// After a renewal has failed, while the old keys last.
const RENEW_AGAIN_AFTER: Duration = Duration::from_secs(30);

#[derive(Debug)]
pub struct AmazonLogin {
    http: HttpClient,
    region: Region,
    metadata_endpoint: Option<String>,
    held: Mutex<Option<Held>>,
}

#[derive(Debug)]
struct Held {
    keys: Result<Keys, LoginError>,
    loaded_at: Instant,
    renew_at: Instant,
}

#[derive(Clone, Debug)]
struct Keys {
    credential: Arc<AwsCredential>,
    lapses_at: Option<SystemTime>,
}

impl Keys {
    fn time_left(&self) -> Option<Duration> {
        self.lapses_at.map(|at| at.duration_since(SystemTime::now()).unwrap_or_default())
    }
}

impl AmazonLogin {
    /// With no `region`, it is the profile's. This reads files, and makes no request.
    pub async fn new(http: HttpClient, region: Option<String>, metadata_endpoint: Option<String>) -> Self {
        let region = match region {
            Some(region) => Region::new(region),
            None => quietly(
                ProfileFileRegionProvider::builder()
                    .profile_files(unindented_files().unwrap_or_default())
                    .build()
                    .region(),
            )
            .await
            .unwrap_or(DEFAULT_REGION),
        };
        Self { http, region, metadata_endpoint, held: None.into() }
    }

    pub fn region(&self) -> &str {
        self.region.as_ref()
    }

    /// The profile's `endpoint_url` for S3.
    pub async fn endpoint(&self) -> Option<String> {
        let loader =
            aws_config::defaults(BehaviorVersion::latest()).no_credentials().region(self.region.clone());
        let loader = loader.profile_files(unindented_files().unwrap_or_default());
        let config = quietly(loader.http_client(AmazonHttp::new(self.http.clone())).load()).await;
        let key =
            ServiceConfigKey::builder().service_id("S3").env("AWS_ENDPOINT_URL").profile("endpoint_url");
        let of_s3 = config.service_config()?.load_config(key.build().ok()?);
        of_s3.or(config.endpoint_url().map(String::from)).filter(|url| !url.is_empty())
    }

    /// The chain is made anew each time, since it reads its files only once.
    async fn load(&self) -> Result<Keys, LoginError> {
        let http = AmazonHttp::new(self.http.clone());
        let config = ProviderConfig::without_region()
            .with_http_client(http.clone())
            .with_behavior_version(Some(BehaviorVersion::latest()));
        let mut metadata = imds::Client::builder().configure(&config);
        if let Some(url) = &self.metadata_endpoint {
            metadata = metadata
                .endpoint(url)
                .map_err(|_| LoginError::BadSettings("AWS_METADATA_ENDPOINT is no URL".into()))?;
        }
        let profile = unindented_files().map(|files| {
            let config = config.clone().with_region(Some(self.region.clone()));
            ProfileFileCredentialsProvider::builder().configure(&config).profile_files(files).build()
        });
        let chain = DefaultCredentialsChain::builder().configure(config).region(self.region.clone());
        let chain = chain.imds_client(metadata.build()).build().await;
        let ask = async {
            match (chain.provide_credentials().await, profile) {
                (Err(CredentialsError::InvalidConfiguration(_)), Some(profile)) => {
                    profile.provide_credentials().await
                }
                (found, _) => found,
            }
        };
        let found = tokio::time::timeout(ANSWER_WITHIN, ask).await;
        let found =
            found.map_err(|_| LoginError::NoAnswer)?.map_err(|error| match (error, http.last_failure()) {
                (CredentialsError::CredentialsNotLoaded(_), _) => LoginError::NotFound,
                (_, Some(failure)) => failure,
                (error, None) => {
                    let root = std::iter::successors(Some(&error as &dyn Error), |&it| it.source()).last();
                    let text = root.unwrap_or(&error).to_string();
                    // What the program has printed may hold a secret.
                    LoginError::BadSettings(match text.split_once(". Stderr: ") {
                        Some((end, _)) => format!(
                            "the profile's credential_process failed ({}); run it yourself to see why",
                            end.rsplit("with code ").next().unwrap_or(end)
                        ),
                        None => text,
                    })
                }
            })?;
        let credential = AwsCredential {
            key_id: found.access_key_id().into(),
            secret_key: found.secret_access_key().into(),
            token: found.session_token().map(String::from),
        };
        // object_store panics on a value that cannot go into a request.
        if credential.token.iter().chain([&credential.key_id]).any(|it| it.contains(char::is_control)) {
            return Err(LoginError::BadSettings(
                "the keys hold a line break or another control character".into(),
            ));
        }
        Ok(Keys { credential: credential.into(), lapses_at: found.expiry() })
    }

    async fn renew(&self, old: Option<Keys>) -> Held {
        let loaded_at = Instant::now();
        let old = || {
            old.and_then(|old| {
                Some((old.time_left().unwrap_or(REREAD_EVERY), old)).filter(|it| !it.0.is_zero())
            })
        };
        let (keys, interval) = match (quietly(self.load()).await, old()) {
            (Ok(keys), _) => {
                let interval =
                    keys.time_left().map_or(REREAD_EVERY, |left| left.saturating_sub(MARGIN).max(left / 2));
                (Ok(keys), interval)
            }
            (Err(error), Some((left, old))) => {
                tracing::warn!("cannot renew the keys for S3 yet: {error}");
                (Ok(old), left.min(RENEW_AGAIN_AFTER))
            }
            (Err(error), None) => (Err(error), MIN_INTERVAL),
        };
        Held { keys, loaded_at, renew_at: Instant::now() + interval.max(MIN_INTERVAL) }
    }
}

/// Present if the file of credentials has indented lines, which boto3 reads and the library does not.
fn unindented_files() -> Option<EnvConfigFiles> {
    let usual = || Some(env::home_dir()?.join(".aws/credentials").into());
    let text = fs::read_to_string(env::var_os("AWS_SHARED_CREDENTIALS_FILE").or_else(usual)?).ok()?;
    text.lines().any(|line| line.starts_with([' ', '\t'])).then(|| {
        // A line that is indented further than the key above it belongs to that key.
        let mut key_indent = usize::MAX;
        let flat = Vec::from_iter(text.lines().map(|line| {
            let bare = line.trim_start();
            match (bare.chars().next(), line.len() - bare.len()) {
                (None | Some('#' | ';'), _) => {}
                (_, indent) if indent > key_indent => return line,
                (Some('['), _) => key_indent = usize::MAX,
                (_, indent) => key_indent = indent,
            }
            bare
        }))
        .join("\n");
        let files = EnvConfigFiles::builder().include_default_config_file(true);
        files.with_contents(EnvConfigFileKind::Credentials, flat).build()
    })
}

/// The library's warnings quote whole replies.
fn quietly<F: Future>(work: F) -> impl Future<Output = F::Output> {
    Box::pin(work).with_subscriber(NoSubscriber::new())
}

#[async_trait]
impl CredentialProvider for AmazonLogin {
    type Credential = AwsCredential;

    async fn get_credential(&self) -> object_store::Result<Arc<AwsCredential>> {
        let mut held = self.held.lock().await;
        let current = match &*held {
            Some(current) if Instant::now() < current.renew_at => current,
            stale => {
                let renewed = self.renew(stale.as_ref().and_then(|it| it.keys.clone().ok())).await;
                held.insert(renewed)
            }
        };
        Ok(current.keys.clone()?.credential)
    }
}

#[async_trait]
impl Login for AmazonLogin {
    async fn forget_if_older(&self, than: Instant) {
        self.held.lock().await.take_if(|held| held.loaded_at < than && held.keys.is_ok());
    }
}
