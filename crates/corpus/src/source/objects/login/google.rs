//! Tokens from Google's application default credentials: keys, users, federated and impersonated accounts, and the
//! machine's own. The library renews them in the background.

use std::{
    panic::AssertUnwindSafe,
    sync::{Arc, Mutex},
    time::{Duration, Instant},
};

use async_trait::async_trait;
use futures_util::FutureExt;
use google_cloud_auth::{
    build_errors,
    credentials::{AccessTokenCredentials, Builder},
    errors::CredentialsError,
};
use object_store::{CredentialProvider, client::HttpClient, gcp::GcpCredential};

use super::{
    ANSWER_WITHIN, Login, LoginError,
    google_pause::{Pause, causes, reply_in},
};
use crate::source::objects::redact::without_values;

const SCOPE: &str = "https://www.googleapis.com/auth/cloud-platform";
const MIN_INTERVAL: Duration = Duration::from_secs(1);

/// Reads nothing until a request needs a token.
#[derive(Debug)]
pub struct GoogleLogin {
    held: Mutex<Option<Held>>,
    /// Locked while a token is asked for.
    pause: tokio::sync::Mutex<Option<Pause>>,
    http: HttpClient,
}

#[derive(Clone, Debug)]
struct Held {
    account: AccessTokenCredentials,
    loaded_at: Instant,
}

impl GoogleLogin {
    pub fn new(http: HttpClient) -> Self {
        Self { held: None.into(), pause: None.into(), http }
    }

    fn held(&self) -> Result<Held, LoginError> {
        let mut held = self.held.lock().unwrap();
        if let Some(held) = &*held {
            return Ok(held.clone());
        }
        let account =
            Builder::default().with_scopes([SCOPE]).build_access_token_credentials().map_err(bad_file)?;
        Ok(held.insert(Held { account, loaded_at: Instant::now() }).clone())
    }
}

#[async_trait]
impl CredentialProvider for GoogleLogin {
    type Credential = GcpCredential;

    async fn get_credential(&self) -> object_store::Result<Arc<GcpCredential>> {
        let deadline = tokio::time::Instant::now() + ANSWER_WITHIN;
        let mut pause = self.pause.lock().await;
        if let Some(pause) = pause.as_mut()
            && !pause.is_over(&self.http).await
        {
            return Err(LoginError::Status(pause.status).into());
        }
        let Held { account, loaded_at } = self.held()?;
        // The library panics on a reply that is neither a success nor an error, such as a redirect to nowhere.
        let asking = AssertUnwindSafe(tokio::time::timeout_at(deadline, account.access_token()));
        let Ok(outcome) = asking.catch_unwind().await else {
            *self.held.lock().unwrap() = None;
            return Err(LoginError::BadSettings(
                "the service that hands out credentials gives no token".into(),
            )
            .into());
        };
        *pause = outcome.as_ref().ok().and_then(|it| Pause::after(it.as_ref().err()?, pause.as_ref()));
        if let Some(pause) = &*pause {
            *self.held.lock().unwrap() = None;
            return Err(LoginError::Status(pause.status).into());
        }
        let error = match outcome {
            Ok(Ok(token)) => return Ok(GcpCredential { bearer: token.token }.into()),
            Ok(Err(error)) if error.is_transient() => return Err(no_token(&error).into()),
            Ok(Err(error)) => no_token(&error),
            Err(_) => LoginError::NoAnswer,
        };
        // The library has given up for good, but somebody may mend the file.
        self.held
            .lock()
            .unwrap()
            .take_if(|held| held.loaded_at == loaded_at && loaded_at.elapsed() >= MIN_INTERVAL);
        Err(error.into())
    }
}

#[async_trait]
impl Login for GoogleLogin {
    async fn forget_if_older(&self, than: Instant) {
        self.held.lock().unwrap().take_if(|held| held.loaded_at < than);
    }
}

/// serde may quote a part of the file, so only the name of a missing field is passed on.
fn bad_file(error: build_errors::Error) -> LoginError {
    let text = if error.is_parsing() { error.to_string() } else { without_values(&error) };
    LoginError::BadSettings(match text.split_once("missing field ") {
        _ if !error.is_parsing() => text,
        Some((_, field)) => format!("the account's file lacks {field}"),
        None => "the account's file is not the JSON that is expected".into(),
    })
}

fn no_token(error: &CredentialsError) -> LoginError {
    if let Some(status) = reply_in(error).and_then(|it| it.http_status_code()?.try_into().ok()) {
        return LoginError::Status(status);
    }
    let Some(request) = causes::<reqwest::Error>(error).next() else {
        let cause = causes::<std::io::Error>(error).next().map(|it| format!(": {it}"));
        return LoginError::BadSettings(format!(
            "the account's key or credential_source gives no token{}",
            cause.unwrap_or_default()
        ));
    };
    let is_the_machines = request.url().is_some_and(|url| url.path().starts_with("/computeMetadata/"));
    match request.status() {
        Some(status) if error.is_transient() || !is_the_machines => LoginError::Status(status),
        _ if is_the_machines => LoginError::NotFound,
        _ => LoginError::NoAnswer,
    }
}
