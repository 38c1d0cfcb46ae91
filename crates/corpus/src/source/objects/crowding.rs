//! Keeps a small web server from being asked for more connections than it can queue.
//!
//! Such a server keeps few connections open, and its kernel drops a new one that finds the queue full. That is tried again
//! only after 1, 3 and 7 s. So only a *window* of requests may wait for a server at once. It begins small, and is halved if
//! replies end their connections and one takes a second longer than others.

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
const FIRST_REQUESTS: f64 = 8.0;
const LEAST_REQUESTS: f64 = 2.0;
/// A reply is compared with so many before it.
const RECENT_REPLIES: usize = 32;
/// Large servers end a connection now and then too.
const LEAST_CLOSING_REPLIES: usize = 4;
/// A small server ends few connections while it is asked for few.
const REMEMBERED_FOR: Duration = Duration::from_secs(30);
/// Roughly, for a server that ends many. For any other the window doubles with each round trip.
const DOUBLES_IN: Duration = Duration::from_secs(5);

/// By host and port.
static SERVERS: Mutex<BTreeMap<String, Arc<Server>>> = Mutex::new(BTreeMap::new());

#[derive(Default)]
struct Server {
    window: Mutex<Window>,
    has_room: Notify,
}

struct Window {
    waiting: usize,
    most: f64,
    lowered_at: Option<Instant>,
    closed_many_at: Option<Instant>,
    /// How long each reply took, and whether it ended its connection.
    recent: VecDeque<(Duration, bool)>,
}

impl Default for Window {
    fn default() -> Self {
        Self {
            waiting: 0,
            most: FIRST_REQUESTS,
            lowered_at: None,
            closed_many_at: None,
            recent: VecDeque::new(),
        }
    }
}

impl Window {
    fn admit(&mut self) -> bool {
        let has_room = self.waiting < self.most as usize;
        self.waiting += usize::from(has_room);
        has_room
    }

    /// `among` is how many requests waited when this one was sent.
    fn note_reply(&mut self, sent_at: Instant, among: usize, closes: bool, now: Instant) {
        let latency = now - sent_at;
        let is_late = self.recent.iter().any(|&(other, _)| latency > other + DROPPED_AFTER);
        self.recent.truncate(RECENT_REPLIES - 1);
        self.recent.push_front((latency, closes));
        if self.recent.iter().filter(|(_, closes)| *closes).count() >= LEAST_CLOSING_REPLIES {
            self.closed_many_at = Some(now);
        }
        let closes_many = self.closed_many_at.is_some_and(|at| now - at < REMEMBERED_FOR);
        if is_late && closes_many {
            if Some(sent_at) >= self.lowered_at {
                (self.most, self.lowered_at) = (LEAST_REQUESTS.max(self.most / 2.0), Some(now));
            }
        } else if 2.0 * among as f64 >= self.most {
            self.most += if closes_many { latency.div_duration_f64(DOUBLES_IN).min(1.0) } else { 1.0 };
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
        while !self.window.lock().unwrap().admit() {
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

    /// The window after it has been filled so many times, if replies take so many milliseconds in turn.
    fn window_after(rounds: u32, latencies_ms: [u64; 2], closes: bool) -> usize {
        let (mut window, start) = (Window::default(), Instant::now());
        for sent_at in (0..rounds).map(|round| start + round * Duration::from_secs(2)) {
            let among = window.most as usize;
            for ms in latencies_ms.into_iter().cycle().take(among) {
                window.note_reply(sent_at, among, closes, sent_at + Duration::from_millis(ms));
            }
        }
        (0..512).filter(|_| window.admit()).count()
    }

    #[test]
    fn only_a_server_that_closes_connections_and_drops_some_is_kept_to_a_few_requests() {
        assert_eq!(window_after(10, [10, 1000], true), 2);
        assert_eq!([window_after(6, [10, 1000], false), window_after(20, [1500, 1500], true)], [512; 2]);
    }
}
