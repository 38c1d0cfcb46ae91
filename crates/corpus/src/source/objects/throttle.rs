//! Keeps requests from a server that has asked for a pause.
//!
//! Every request passes through [`Throttled`]. One that may not leave gets the server's last refusal again, made here,
//! so the retries above it cost the server nothing, and each is signed afresh.

use std::{
    collections::BTreeMap,
    sync::{Arc, Mutex},
    time::{Duration, Instant, SystemTime},
};

use async_trait::async_trait;
use bytes::Bytes;
use object_store::{
    ClientOptions,
    client::{HttpClient, HttpConnector, HttpError, HttpRequest, HttpResponse, HttpService},
};
use reqwest::{
    StatusCode,
    header::{DATE, HeaderMap, RETRY_AFTER},
};

/// A longer `Retry-After` is taken for this, and then one request asks again.
const MAX_RETRY_AFTER: Duration = Duration::from_secs(3600);
/// A server that names no time gets a pause once it has refused everything for so long.
const GRACE: Duration = Duration::from_secs(1);
const MAX_OWN_PAUSE: Duration = Duration::from_secs(5);
/// After a pause one request goes first. If it gets no answer, another goes after this long.
const PROBE_TIME: Duration = Duration::from_secs(1);
/// How long a request waits for its turn before it is refused here.
const MAX_WAIT: Duration = Duration::from_millis(500);
const LOOK_EVERY: Duration = Duration::from_millis(50);

/// By host and port. A process makes many clients, and a pause binds them all.
static SERVERS: Mutex<BTreeMap<String, Arc<Mutex<Pacing>>>> = Mutex::new(BTreeMap::new());

/// When one server may be asked.
#[derive(Debug, Default)]
struct Pacing(Option<Refusing>);

#[derive(Debug)]
struct Refusing {
    status: StatusCode,
    first_at: Instant,
    last_at: Instant,
    /// `None` while requests still go freely.
    next_at: Option<Instant>,
}

impl Pacing {
    /// The error is the status of the last refusal.
    fn admit(&mut self, now: Instant) -> Result<(), StatusCode> {
        let Some(Refusing { status, next_at: Some(next_at), .. }) = &mut self.0 else { return Ok(()) };
        if now < *next_at {
            return Err(*status);
        }
        *next_at = now + PROBE_TIME;
        Ok(())
    }

    /// Returns whether this begins a pause.
    fn refused(&mut self, status: StatusCode, retry_after: Option<Duration>, now: Instant) -> bool {
        let refusing = self.0.get_or_insert(Refusing { status, first_at: now, last_at: now, next_at: None });
        let (so_far, was_free) = (now - refusing.first_at, refusing.next_at.is_none());
        let pause = retry_after.max((so_far >= GRACE).then(|| MAX_OWN_PAUSE.min(so_far / 4)));
        (refusing.status, refusing.last_at) = (status, now);
        refusing.next_at = refusing.next_at.max(pause.map(|pause| now + pause));
        was_free && pause.is_some()
    }

    /// A request that was under way before the last refusal does not end a pause.
    fn served(&mut self, sent_at: Instant) {
        self.0.take_if(|refusing| refusing.next_at.is_none() || sent_at >= refusing.last_at);
    }
}

/// The pause that a reply asks for, in seconds or until a date. A date goes by the server's clock, if it gives that.
pub fn retry_after(headers: &HeaderMap) -> Option<Duration> {
    let text = |name| headers.get(name)?.to_str().ok().map(str::trim);
    let date = |name| httpdate::parse_http_date(text(name)?).ok();
    let seconds =
        text(RETRY_AFTER)?.parse().ok().and_then(|seconds| Duration::try_from_secs_f64(seconds).ok());
    let until_date = || date(RETRY_AFTER)?.duration_since(date(DATE).unwrap_or_else(SystemTime::now)).ok();
    seconds.or_else(until_date).map(|pause| pause.min(MAX_RETRY_AFTER))
}

/// Wraps a connector, or a client that it has made.
#[derive(Debug)]
pub struct Throttled<T>(pub T);

impl<T: HttpConnector> HttpConnector for Throttled<T> {
    fn connect(&self, options: &ClientOptions) -> object_store::Result<HttpClient> {
        Ok(HttpClient::new(Throttled(self.0.connect(options)?)))
    }
}

#[async_trait]
impl HttpService for Throttled<HttpClient> {
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let server = request.uri().authority().map(ToString::to_string).unwrap_or_default();
        let pacing = SERVERS.lock().unwrap().entry(server.clone()).or_default().clone();
        let came_at = Instant::now();
        let sent_at = loop {
            let now = Instant::now();
            let Err(status) = pacing.lock().unwrap().admit(now) else { break now };
            if now - came_at >= MAX_WAIT {
                let mut refusal = HttpResponse::new(Bytes::new().into());
                *refusal.status_mut() = status;
                return Ok(refusal);
            }
            tokio::time::sleep(LOOK_EVERY).await;
        };
        let mut reply = self.0.execute(request).await?;
        let status = reply.status();
        let pause = retry_after(reply.headers());
        // Some sites throttle with 403. Only the header tells that from a denial.
        if pause.is_some() && matches!(status.as_u16(), 403 | 408 | 500 | 502 | 504..) {
            *reply.status_mut() = StatusCode::TOO_MANY_REQUESTS;
        }
        let mut pacing = pacing.lock().unwrap();
        if !matches!(reply.status().as_u16(), 429 | 503) {
            pacing.served(sent_at);
        } else if pacing.refused(reply.status(), pause, Instant::now())
            && let Some(pause) = pause.filter(|pause| *pause > MAX_OWN_PAUSE)
        {
            tracing::warn!("{server} answers {status}, and asks for a pause of {} s", pause.as_secs());
        }
        Ok(reply)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const BUSY: StatusCode = StatusCode::TOO_MANY_REQUESTS;
    const SECOND: Duration = Duration::from_secs(1);

    #[test]
    fn nothing_leaves_during_a_pause_and_then_one_request_goes_first() {
        let (mut pacing, start) = (Pacing::default(), Instant::now());
        pacing.refused(BUSY, Some(300 * SECOND), start + SECOND);
        pacing.served(start);
        pacing.refused(BUSY, Some(SECOND), start + 2 * SECOND);
        assert_eq!(pacing.admit(start + 300 * SECOND), Err(BUSY));
        let end = start + 301 * SECOND;
        assert_eq!([pacing.admit(end), pacing.admit(end)], [Ok(()), Err(BUSY)]);
        pacing.served(end);
        assert_eq!([pacing.admit(end), pacing.admit(end)], [Ok(()), Ok(())]);
    }

    #[test]
    fn a_server_that_names_no_time_is_spared_only_if_it_serves_nothing() {
        let sent_in_a_minute = |serves_one_in: u32| {
            let (mut pacing, start, mut sent) = (Pacing::default(), Instant::now(), 0);
            for now in (0..6000).map(|tick| start + tick * SECOND / 100) {
                if pacing.admit(now).is_ok() {
                    sent += 1;
                    if sent % serves_one_in == 0 {
                        pacing.served(now)
                    } else {
                        _ = pacing.refused(BUSY, None, now)
                    }
                }
            }
            sent
        };
        assert_eq!(sent_in_a_minute(10), 6000);
        assert!((110..130).contains(&sent_in_a_minute(u32::MAX)));
    }

    #[test]
    fn retry_after_is_seconds_or_a_date_by_the_servers_clock() {
        for (text, seconds) in [
            ("120", Some(120.0)),
            ("1.5", Some(1.5)),
            ("99999999999", Some(3600.0)),
            ("Wed, 01 Jan 2020 00:00:30 GMT", Some(30.0)),
            ("Tue, 31 Dec 2019 00:00:00 GMT", None),
            ("-1", None),
            ("soon", None),
        ] {
            let headers = [(RETRY_AFTER, text), (DATE, "Wed, 01 Jan 2020 00:00:00 GMT")];
            let headers = HeaderMap::from_iter(headers.map(|(name, value)| (name, value.parse().unwrap())));
            assert_eq!(retry_after(&headers), seconds.map(Duration::from_secs_f64), "{text}");
        }
    }
}
