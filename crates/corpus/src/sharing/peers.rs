//! Calls the other senders, and keeps track of which are lost.

use std::{
    io,
    sync::{
        Arc, Mutex, Weak,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    thread,
    time::{Duration, Instant},
};

use super::{
    Guard, Sharing,
    link::{Hello, Link, SILENT_AFTER},
};

/// Long enough for a sender to be started again, so that a crash costs no second copy of its share.
const LOST_AFTER: Duration = SILENT_AFTER;
const CALL_AGAIN_AFTER: Duration = Duration::from_millis(50);
pub const PROBE_EVERY: Duration = Duration::from_secs(1);

pub struct Peer {
    address: String,
    guard: Arc<dyn Guard>,
    hello: Hello,
    idle: Mutex<Vec<Link>>,
    is_lost: AtomicBool,
}

impl Sharing {
    /// One for each sender, this one included.
    pub(super) fn peers(&self, hello: &Hello) -> Vec<Arc<Peer>> {
        let peer = |address: &String| {
            let (address, guard, hello) = (address.clone(), self.guard.clone(), hello.clone());
            // Port 0 stands for a sender that has withdrawn. It keeps its place, so that only its own files move.
            let is_lost = address.ends_with(":0").into();
            Arc::new(Peer { address, guard, hello, idle: Mutex::default(), is_lost })
        };
        self.senders.iter().map(peer).collect()
    }
}

impl Peer {
    pub fn is_lost(&self) -> bool {
        self.is_lost.load(Relaxed)
    }

    /// A link on which nothing is under way, if one is open.
    pub fn take_idle(&self) -> Option<Link> {
        self.idle.lock().unwrap().pop()
    }

    /// Keeps the link for the next exchange, unless this one fails. Silence has lasted long enough for a loss.
    pub fn finish<T>(
        self: &Arc<Self>,
        mut link: Link,
        exchange: impl FnOnce(&mut Link) -> io::Result<T>,
    ) -> io::Result<T> {
        let outcome = exchange(&mut link);
        match &outcome {
            Ok(_) => self.idle.lock().unwrap().push(link),
            Err(error) if matches!(error.kind(), io::ErrorKind::WouldBlock | io::ErrorKind::TimedOut) => {
                self.give_up(error)
            }
            Err(_) => self.idle.lock().unwrap().clear(),
        }
        outcome
    }

    /// Repeats the exchange until it succeeds. `None` once the sender counts as lost.
    pub fn call<T>(self: &Arc<Self>, mut exchange: impl FnMut(&mut Link) -> io::Result<T>) -> Option<T> {
        let mut failing_since = None;
        while !self.is_lost() {
            let (began, link) = (Instant::now(), self.take_idle().map_or_else(|| self.dial(), Ok));
            let (error, failed_at) = match link.map(|link| self.finish(link, &mut exchange)) {
                Ok(Ok(answer)) => return Some(answer),
                // An exchange may rightly have taken long before it broke.
                Ok(Err(error)) => (error, Instant::now()),
                Err(error) => (error, began),
            };
            if failing_since.get_or_insert(failed_at).elapsed() >= LOST_AFTER {
                self.give_up(&error);
            }
            thread::sleep(CALL_AGAIN_AFTER);
        }
        None
    }

    fn dial(&self) -> io::Result<Link> {
        Link::dial(&self.address, &*self.guard, &self.hello)
    }

    fn give_up(self: &Arc<Self>, error: &io::Error) {
        if !self.is_lost.swap(true, Relaxed) {
            tracing::warn!(
                "the sender at {} is lost ({error}); the others take over its share",
                self.address
            );
            self.idle.lock().unwrap().clear();
            let peer = Arc::downgrade(self);
            reshuffle_threads::spawn(move || Self::await_return(&peer));
        }
    }

    fn await_return(peer: &Weak<Self>) {
        loop {
            thread::sleep(PROBE_EVERY);
            let Some(peer) = peer.upgrade() else { return };
            if peer.dial().is_ok() {
                tracing::info!("the sender at {} is back", peer.address);
                return peer.is_lost.store(false, Relaxed);
            }
        }
    }
}
