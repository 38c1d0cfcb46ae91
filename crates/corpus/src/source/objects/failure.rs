//! Sorts object_store's errors by what to do about them.
//!
//! A reply's body is never passed on: Amazon's echo the access key and the session token.

use std::error::Error;

use object_store::client::HttpError;

use super::{login::LoginError, lone_requests::ABSENT_FROM_A_CACHE};
use crate::{
    CorpusError,
    error::{DENIED, MAY_EXIST},
    key::printable,
    object_url::Store,
};

/// A part of the URL at which Azure's machines hand out credentials.
const AZURE_METADATA_SERVICE: &str = "/metadata/identity/";

fn credentials_remedy(store: Store) -> &'static str {
    match store {
        Store::S3 => {
            "set AWS_PROFILE, or AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, to keys that may list and read it, or \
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

/// The name of the error in a bucket's answer.
pub fn code_in(text: &str) -> Option<&str> {
    text.split_once("<Code>")?.1.split('<').next()
}

/// What went wrong at the bottom of an error's chain.
#[derive(Default)]
pub struct Failure {
    /// `None` if no reply came from the store.
    pub status: Option<u16>,
    pub cause: String,
    /// object_store does not ask again if a listing breaks off, or the text of an error, whose status is then lost.
    pub is_cut_short: bool,
    /// A request for a range was answered with status 200.
    pub is_whole: bool,
    is_network: bool,
    is_bad_key: bool,
    /// Why the request had no credentials, and so was never made.
    login: Option<LoginError>,
}

impl From<object_store::Error> for Failure {
    fn from(error: object_store::Error) -> Self {
        let chain: Vec<_> =
            std::iter::successors(Some(&error as &dyn Error), |&error| error.source()).collect();
        let root = chain[chain.len() - 1].to_string();
        // The type that holds the status is private, so it is read from the message.
        let status_line = root.split_once("status code: ").and_then(|(_, rest)| rest.split(':').next());
        let code = code_in(&root);
        let cause = match (status_line, code) {
            (Some(status), Some(code)) => format!("{status} ({code})"),
            (Some(status), None) => status.into(),
            // The parser quotes what it cannot read.
            (None, _) if chain.iter().any(|error| error.is::<quick_xml::DeError>()) => {
                "its answer cannot be parsed".into()
            }
            // A URL's query may hold a signature.
            (None, _) => root.split('?').next().unwrap_or_default().into(),
        };
        let status: Option<u16> = status_line.and_then(|line| line.get(..3)?.parse().ok());
        let is_of_azures_login = chain.iter().any(|error| error.to_string().contains(AZURE_METADATA_SERVICE));
        let passing = status.filter(|&it| it == 429 || it >= 500).and_then(|it| it.try_into().ok());
        let login = chain.iter().find_map(|error| error.downcast_ref::<LoginError>()).cloned();
        let login =
            login.or(is_of_azures_login.then(|| passing.map_or(LoginError::NotFound, LoginError::Status)));
        Self {
            status: status.filter(|_| login.is_none()),
            cause: printable(login.as_ref().map_or(cause, LoginError::to_string).as_bytes()),
            is_cut_short: error.to_string().contains("response body"),
            is_whole: root.starts_with("Range request not supported")
                || root.starts_with("Received non-partial"),
            is_network: chain.iter().any(|error| error.is::<HttpError>()),
            is_bad_key: matches!(error, object_store::Error::InvalidPath { .. }),
            login,
        }
    }
}

impl Failure {
    pub fn outage(cause: &str) -> Self {
        Self { cause: cause.into(), is_network: true, ..Self::default() }
    }

    /// Whether new credentials may help. Amazon answers 400 to keys that have lapsed.
    pub fn may_be_of_lapsed_keys(&self) -> bool {
        matches!(self.status, Some(400 | 401 | 403))
    }

    pub fn is_throttling(&self) -> bool {
        matches!(self.any_status(), Some(429 | 503))
    }

    /// Whether a store that has worked would give this while it, or the service for its credentials, is down.
    pub fn is_outage(&self) -> bool {
        matches!(self.any_status(), Some(408 | 500 | 502..))
            || matches!(self.login, Some(LoginError::NoAnswer | LoginError::NotFound))
            || self.is_network && !self.is_cut_short
    }

    /// A machine with no credentials at all is not this.
    pub fn is_outage_of_the_login(&self) -> bool {
        matches!(self.login, Some(LoginError::NoAnswer | LoginError::Status(_)))
            && self.is_outage()
            && !self.is_throttling()
    }

    fn any_status(&self) -> Option<u16> {
        if let Some(LoginError::Status(status)) = self.login { Some(status.as_u16()) } else { self.status }
    }

    pub fn about_a_write(self, name: String, store: Store) -> CorpusError {
        match self.status {
            None | Some(408 | 429 | 500 | 502..) => self.about(name, store),
            Some(_) => CorpusError::unusable(
                name,
                format!("cannot be written: {}", self.cause),
                "use credentials that may write all files whose names begin with the manifest's",
            ),
        }
    }

    /// For failures that do not mean that the object has changed.
    pub fn about(self, name: String, store: Store) -> CorpusError {
        let (status, cause) = (self.any_status(), self.cause);
        match status {
            Some(408 | 429 | 500..) => CorpusError::Unavailable { name, cause },
            Some(ABSENT_FROM_A_CACHE) => CorpusError::unusable(
                name,
                format!("is missing only by the word of a cache, {MAY_EXIST}"),
                "give the store's own URL, or let the cache keep no errors",
            ),
            _ if matches!(self.login, Some(LoginError::NoAnswer)) => CorpusError::Unavailable { name, cause },
            _ if self.login.is_some() => {
                CorpusError::unusable(name, format!("cannot be read: {cause}"), credentials_remedy(store))
            }
            _ if matches!(status, Some(401 | 403)) || cause.contains("(ExpiredToken)") => {
                CorpusError::unusable(name, format!("{DENIED} {cause}"), credentials_remedy(store))
            }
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
