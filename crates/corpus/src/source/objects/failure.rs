//! Sorts object_store's errors by what to do about them.
//!
//! A reply's body is never passed on: Amazon's echo the access key and the session token.

use std::error::Error;

use object_store::client::HttpError;

use crate::{CorpusError, error::DENIED, key::printable, object_url::Store};

/// Parts of the URLs at which the three clouds' machines hand out credentials.
const METADATA_SERVICES: [&str; 3] = ["/latest/api/token", "/computeMetadata/", "/metadata/identity/"];

fn credentials_remedy(store: Store) -> &'static str {
    match store {
        Store::S3 => {
            "set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY to keys that may list and read it, or \
             AWS_SKIP_SIGNATURE=true for a public bucket"
        }
        Store::Google => {
            "set GOOGLE_APPLICATION_CREDENTIALS to an account that may list and read it, or \
             GOOGLE_SKIP_SIGNATURE=true for a public bucket"
        }
        Store::Azure => {
            "set AZURE_STORAGE_ACCOUNT_KEY or AZURE_STORAGE_SAS_TOKEN to one that may list and read it, or \
             AZURE_SKIP_SIGNATURE=true for a public container"
        }
        Store::Http | Store::Https => "serve it with no login, or copy it to a folder or a bucket",
    }
}

pub fn settings_remedy(store: Store) -> &'static str {
    match store {
        Store::S3 => "check the bucket's name, AWS_REGION, AWS_ENDPOINT_URL and the credentials",
        Store::Google => "check the bucket's name and the credentials",
        Store::Azure => "check the container's name, AZURE_STORAGE_ACCOUNT_NAME and the credentials",
        Store::Http | Store::Https => "check the URL, and that the server answers requests for ranges",
    }
}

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
            // A URL's query may hold a signature.
            (None, _) => root.split('?').next().unwrap_or_default().into(),
        };
        Self {
            status: status_line.and_then(|line| line.get(..3)?.parse().ok()),
            cause: printable(cause.as_bytes()),
            is_network: chain.iter().any(|error| error.is::<HttpError>()),
            is_bad_key: matches!(error, object_store::Error::InvalidPath { .. }),
            is_about_credentials: chain
                .iter()
                .any(|error| METADATA_SERVICES.iter().any(|url| error.to_string().contains(url))),
        }
    }
}

impl Failure {
    /// For failures that do not mean that the object has changed.
    pub fn about(self, name: String, store: Store) -> CorpusError {
        let Self { status, cause, .. } = self;
        match status {
            _ if self.is_about_credentials => {
                CorpusError::unusable(name, "cannot be read: found no credentials", credentials_remedy(store))
            }
            Some(401 | 403) => {
                CorpusError::unusable(name, format!("{DENIED} {cause}"), credentials_remedy(store))
            }
            Some(408 | 429 | 500..) => CorpusError::Unavailable { name, cause },
            None if self.is_network => CorpusError::Unavailable { name, cause },
            None if self.is_bad_key => CorpusError::unusable(
                name,
                format!("holds an object that is no plain path: {cause}"),
                "rename it",
            ),
            _ => CorpusError::unusable(name, format!("cannot be read: {cause}"), settings_remedy(store)),
        }
    }
}
