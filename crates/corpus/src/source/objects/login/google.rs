//! Tokens from Google's application default credentials: keys, users, federated and impersonated accounts, and the
//! machine's own. The library renews them in the background.

use std::{
    error::Error,
    sync::{Arc, Mutex},
    time::{Duration, Instant},
};

use async_trait::async_trait;
use google_cloud_auth::{
    build_errors,
    credentials::{AccessTokenCredentials, Builder},
    errors::CredentialsError,
};
use object_store::{CredentialProvider, gcp::GcpCredential};

use super::{ANSWER_WITHIN, Login, LoginError};
use crate::source::objects::redact::without_values;

const SCOPE: &str = "https://www.googleapis.com/auth/cloud-platform";
const MIN_INTERVAL: Duration = Duration::from_secs(1);

/// Reads nothing until a request needs a token.
#[derive(Debug, Default)]
pub struct GoogleLogin(Mutex<Option<Held>>);

#[derive(Clone, Debug)]
struct Held {
    account: AccessTokenCredentials,
    loaded_at: Instant,
}

impl GoogleLogin {
    fn held(&self) -> Result<Held, LoginError> {
        let mut held = self.0.lock().unwrap();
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
        let Held { account, loaded_at } = self.held()?;
        let error = match tokio::time::timeout(ANSWER_WITHIN, account.access_token()).await {
            Ok(Ok(token)) => return Ok(GcpCredential { bearer: token.token }.into()),
            Ok(Err(error)) if error.is_transient() => return Err(no_token(&error).into()),
            Ok(Err(error)) => no_token(&error),
            Err(_) => LoginError::NoAnswer,
        };
        // The library has given up for good, but somebody may mend the file.
        self.0
            .lock()
            .unwrap()
            .take_if(|held| held.loaded_at == loaded_at && loaded_at.elapsed() >= MIN_INTERVAL);
        Err(error.into())
    }
}

#[async_trait]
impl Login for GoogleLogin {
    async fn forget_if_older(&self, than: Instant) {
        self.0.lock().unwrap().take_if(|held| held.loaded_at < than);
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
    let chain = || std::iter::successors(Some(error as &dyn Error), |&it| it.source());
    let Some(request) = chain().find_map(|it| it.downcast_ref::<reqwest::Error>()) else {
        let cause = chain().find_map(|it| it.downcast_ref::<std::io::Error>()).map(|it| format!(": {it}"));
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
