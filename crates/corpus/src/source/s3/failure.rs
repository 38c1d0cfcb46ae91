//! Sorts object_store's errors by what to do about them.
//!
//! A reply's body is never passed on: Amazon's echo the access key and the session token.

use std::error::Error;

use object_store::client::HttpError;

use crate::{CorpusError, key::printable};

const CREDENTIALS: &str = "set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY to keys that may list and read it, \
                           or AWS_SKIP_SIGNATURE=true for a public bucket";
pub const SETTINGS: &str = "check the bucket's name, AWS_REGION, AWS_ENDPOINT_URL and the credentials";

/// What went wrong at the bottom of an error's chain.
pub struct Failure {
    /// `None` if no reply came.
    pub status: Option<u16>,
    cause: String,
    is_network: bool,
    is_bad_key: bool,
    /// With no keys set, object_store asks the machine's metadata service for some.
    is_about_credentials: bool,
}

impl From<object_store::Error> for Failure {
    fn from(error: object_store::Error) -> Self {
        let chain: Vec<_> =
            std::iter::successors(Some(&error as &dyn Error), |&error| error.source()).collect();
        let root = chain[chain.len() - 1].to_string();
        // The type that holds the status is private, so it is read from the message.
        let status_line = root.split_once("status code: ").and_then(|(_, rest)| rest.split(':').next());
        let code = root.split_once("<Code>").and_then(|(_, rest)| rest.split('<').next());
        let cause = match (status_line, code) {
            (Some(status), Some(code)) => format!("{status} ({code})"),
            (Some(status), None) => status.into(),
            (None, _) => root.clone(),
        };
        Self {
            status: status_line.and_then(|line| line.get(..3)?.parse().ok()),
            cause: printable(cause.as_bytes()),
            is_network: chain.iter().any(|error| error.is::<HttpError>()),
            is_bad_key: matches!(error, object_store::Error::InvalidPath { .. }),
            is_about_credentials: chain.iter().any(|error| error.to_string().contains("/latest/api/token")),
        }
    }
}

impl Failure {
    /// For failures that do not mean that the object has changed.
    pub fn about(self, name: String) -> CorpusError {
        let Self { status, cause, .. } = self;
        match status {
            _ if self.is_about_credentials => {
                CorpusError::unusable(name, "cannot be read: found no credentials", CREDENTIALS)
            }
            Some(401 | 403) => CorpusError::unusable(name, format!("was refused with {cause}"), CREDENTIALS),
            Some(408 | 429 | 500..) => CorpusError::Unavailable { name, cause },
            None if self.is_network => CorpusError::Unavailable { name, cause },
            None if self.is_bad_key => CorpusError::unusable(
                name,
                format!("holds an object that is no plain path: {cause}"),
                "rename it",
            ),
            _ => CorpusError::unusable(name, format!("cannot be read: {cause}"), SETTINGS),
        }
    }
}
