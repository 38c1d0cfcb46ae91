//! Keeps Google's library from a token service that has asked for a pause.
//!
//! The library has an HTTP client of its own, and repeats a refused request every 10 s for as long as it is held. It
//! passes on `Retry-After` from the metadata service and from impersonation, and hides that of the other services.

use std::{
    error::Error,
    time::{Duration, Instant},
};

use google_cloud_auth::errors::CredentialsError;
use object_store::client::{HttpClient, HttpRequest, HttpRequestBody};
use reqwest::{Method, StatusCode, Url};

use crate::source::objects::throttle::retry_after;

/// Where the service's own wish is not known. It doubles with each refusal in a row.
const FIRST_PAUSE: Duration = Duration::from_secs(10);
const LONGEST_OWN_PAUSE: Duration = Duration::from_secs(300);

#[derive(Debug)]
pub struct Pause {
    pub status: StatusCode,
    until: Instant,
    own_length: Duration,
    /// The service, if its reply was hidden. An empty request then asks it whether the pause goes on.
    to_ask: Option<Url>,
}

impl Pause {
    /// `None` unless the error is a service's throttling. `last` is the pause that the request came after.
    pub fn after(error: &CredentialsError, last: Option<&Self>) -> Option<Self> {
        let (status, asked, to_ask) = match reply_in(error) {
            Some(reply) => {
                let status = StatusCode::from_u16(reply.http_status_code()?).ok()?;
                (status, reply.http_headers().and_then(retry_after), None)
            }
            None => causes::<reqwest::Error>(error)
                .find_map(|it| Some((it.status()?, None, it.url().cloned())))?,
        };
        let own_length = last.map_or(FIRST_PAUSE, |last| LONGEST_OWN_PAUSE.min(2 * last.own_length));
        let until = Instant::now() + asked.unwrap_or(own_length);
        matches!(status.as_u16(), 429 | 503).then_some(Self { status, until, own_length, to_ask })
    }

    pub async fn is_over(&mut self, http: &HttpClient) -> bool {
        if Instant::now() >= self.until
            && let Some(asked) = self.ask(http).await
        {
            self.until = Instant::now() + asked;
        }
        Instant::now() >= self.until
    }

    async fn ask(&mut self, http: &HttpClient) -> Option<Duration> {
        let mut request = HttpRequest::new(HttpRequestBody::empty());
        (*request.method_mut(), *request.uri_mut()) =
            (Method::POST, self.to_ask.take()?.as_str().parse().ok()?);
        retry_after(http.execute(request).await.ok()?.headers())
    }
}

/// The reply that caused the error, if the library has kept it.
pub fn reply_in(error: &CredentialsError) -> Option<&google_cloud_gax::error::Error> {
    causes::<google_cloud_gax::error::Error>(error).find(|it| it.http_status_code().is_some())
}

/// The errors of one type among those that led to this one.
pub fn causes<T: Error + 'static>(error: &CredentialsError) -> impl Iterator<Item = &T> {
    std::iter::successors(Some(error as &dyn Error), |&it| it.source()).filter_map(|it| it.downcast_ref())
}
