//! Keeps a small web server from being asked for more connections than it can queue.
//!
//! Such a server keeps few connections open, and its kernel drops a new one that finds the queue full. That is tried again
//! only after 1, 3 and 7 s. So if replies end their connections, and one took a second longer than others, fewer
//! requests may wait for that server at once. Servers that keep their connections are never held back.

use std::{
    collections::{BTreeMap, VecDeque},
    pin::pin,
    sync::{Arc, Mutex},
    time::{Duration, Instant},
};

use async_trait::async_trait;
use object_store::{
    ClientOptions,
    client::{HttpClient, HttpConnector, HttpError, HttpRequest, HttpResponse, HttpService},
};
use reqwest::{Version, header::CONNECTION};
use tokio::{sync::Notify, time::timeout};

/// A little under the kernel's first wait.
const DROPPED_AFTER: Duration = Duration::from_millis(900);
const LEAST_REQUESTS: f64 = 2.0;
/// A reply is compared with so many before it.
const RECENT_REPLIES: usize = 32;
/// Large servers end a connection now and then too.
const LEAST_CLOSING_REPLIES: usize = 4;
const DOUBLES_IN: Duration = Duration::from_secs(5);

/// By host and port.
static SERVERS: Mutex<BTreeMap<String, Arc<Server>>> = Mutex::new(BTreeMap::new());

#[derive(Default)]
struct Server {
    window: Mutex<Window>,
    has_room: Notify,
}

#[derive(Default)]
struct Window {
    waiting: usize,
    /// How many requests were let wait when that was last lowered, and when. Absent until the server has seemed crowded.
    limit: Option<(f64, Instant)>,
    /// How long each reply took, and whether it ended its connection.
    recent: VecDeque<(Duration, bool)>,
}

impl Window {
    fn admit(&mut self, now: Instant) -> bool {
        let has_room = (self.waiting + 1) as f64 <= self.most_at(now);
        self.waiting += usize::from(has_room);
        has_room
    }

    fn most_at(&self, now: Instant) -> f64 {
        self.limit.map_or(f64::INFINITY, |(most, at)| most * (now - at).div_duration_f64(DOUBLES_IN).exp2())
    }

    /// `among` is how many requests waited when this one was sent.
    fn note_reply(&mut self, sent_at: Instant, among: usize, closes: bool, now: Instant) {
        let is_late = self.recent.iter().any(|&(other, _)| now - sent_at > other + DROPPED_AFTER);
        self.recent.truncate(RECENT_REPLIES - 1);
        self.recent.push_front((now - sent_at, closes));
        let closes_many = self.recent.iter().filter(|(_, closes)| *closes).count() >= LEAST_CLOSING_REPLIES;
        if is_late && closes_many && self.limit.is_none_or(|(_, lowered_at)| sent_at >= lowered_at) {
            self.limit = Some((LEAST_REQUESTS.max(among as f64 / 4.0), now));
        }
    }
}

/// A place in a server's window, until it is dropped.
struct Place<'a>(&'a Server);

impl Drop for Place<'_> {
    fn drop(&mut self) {
        self.0.window.lock().unwrap().waiting -= 1;
        self.0.has_room.notify_one();
    }
}

impl Server {
    async fn enter(&self) -> Place<'_> {
        while !self.window.lock().unwrap().admit(Instant::now()) {
            self.has_room.notified().await;
        }
        // The window may have grown.
        self.has_room.notify_one();
        Place(self)
    }
}

/// Wraps a connector, or a client that it has made.
#[derive(Debug)]
pub struct Uncrowded<T>(pub T);

impl<T: HttpConnector> HttpConnector for Uncrowded<T> {
    fn connect(&self, options: &ClientOptions) -> object_store::Result<HttpClient> {
        Ok(HttpClient::new(Uncrowded(self.0.connect(options)?)))
    }
}

#[async_trait]
impl HttpService for Uncrowded<HttpClient> {
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let address = request.uri().authority().map(ToString::to_string).unwrap_or_default();
        let server = SERVERS.lock().unwrap().entry(address).or_default().clone();
        let place = server.enter().await;
        let (sent_at, among) = (Instant::now(), server.window.lock().unwrap().waiting);
        let mut reply = pin!(self.0.execute(request));
        // A request that hangs must not keep the others out.
        let in_time = timeout(DROPPED_AFTER, &mut reply).await;
        drop(place);
        let reply = if let Ok(reply) = in_time { reply } else { reply.await }?;
        let says_close =
            reply.headers().get(CONNECTION).is_some_and(|it| it.as_bytes().eq_ignore_ascii_case(b"close"));
        let closes = says_close || reply.version() == Version::HTTP_10;
        server.window.lock().unwrap().note_reply(sent_at, among, closes, Instant::now());
        Ok(reply)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How many requests may wait so many seconds after 64 were sent, whose replies took so many milliseconds in turn.
    fn limit_after(seconds: u64, latencies_ms: [u64; 2], closes: bool) -> usize {
        let (mut window, sent_at) = (Window::default(), Instant::now());
        for ms in latencies_ms.into_iter().cycle().take(64) {
            window.note_reply(sent_at, 64, closes, sent_at + Duration::from_millis(ms));
        }
        (0..1000).filter(|_| window.admit(sent_at + Duration::from_secs(seconds))).count()
    }

    #[test]
    fn only_a_server_that_closes_connections_and_drops_some_is_asked_less_for_a_while() {
        assert_eq!([1, 6, 60].map(|seconds| limit_after(seconds, [10, 1000], true)), [16, 32, 1000]);
        assert_eq!([limit_after(2, [10, 1000], false), limit_after(2, [1500, 1500], true)], [1000; 2]);
    }
}
