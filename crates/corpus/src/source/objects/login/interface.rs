//! What all clouds' logins share.

use std::time::{Duration, Instant};

use async_trait::async_trait;

/// How long a service or a program is given to hand out credentials.
pub const ANSWER_WITHIN: Duration = Duration::from_secs(60);

#[async_trait]
pub trait Login: Send + Sync {
    /// A store has turned down a request that began then. The next one looks for new credentials.
    async fn forget_if_older(&self, than: Instant);
}

/// None of these holds a reply's body, which may quote a secret.
#[derive(Clone, Debug, thiserror::Error)]
pub enum LoginError {
    #[error("found no credentials")]
    NotFound,
    #[error("the service that hands out credentials does not answer")]
    NoAnswer,
    #[error("the service that hands out credentials answers {0}")]
    Status(reqwest::StatusCode),
    #[error("{0}")]
    BadSettings(String),
}

impl From<LoginError> for object_store::Error {
    fn from(error: LoginError) -> Self {
        Self::Generic { store: "login", source: error.into() }
    }
}
