//! Looks up host names on other threads, so that a slow name server never stalls the event loop.
//!
//! A dial waits for a fresh answer. If that is slow or fails, the name's last answer is used instead, so a
//! job goes on while its name server is down. That also serves a name whose lookup takes longer than a node
//! waits for a link: the answer that comes too late for one dial is there for the next.

use std::{
    collections::BTreeMap,
    io,
    net::SocketAddr,
    sync::{Arc, mpsc},
    thread,
    time::Duration,
};

use mio::Waker;
use reshuffle_node::{LinkId, Time};
use reshuffle_wire::access::Role;

use crate::addresses;

/// How long a dial waits for a fresh answer when there is an earlier one.
pub const FRESH_WITHIN: Duration = Duration::from_millis(250);
/// Bounds the threads and the remembered answers. A node dials a few masters and at most 256 relays.
const MAX_NAMES: usize = 512;

/// Looks up `HOST:PORT`, and blocks meanwhile. [`addresses::look_up`] says which address is preferred.
pub fn resolve(address: &str) -> io::Result<SocketAddr> {
    let found = addresses::look_up(address)?.into_iter().next();
    found.ok_or_else(|| io::Error::new(io::ErrorKind::NotFound, "the name has no address"))
}

/// As [`resolve`], but gives up after `timeout`. The lookup's thread then ends by itself.
pub fn resolve_within(address: &str, timeout: Duration) -> io::Result<SocketAddr> {
    if let Ok(numeric) = address.parse() {
        return Ok(numeric);
    }
    let ((found, answer), address) = (mpsc::channel(), address.to_owned());
    thread::Builder::new().name("resolver".into()).spawn(move || _ = found.send(resolve(&address)))?;
    answer.recv_timeout(timeout).unwrap_or_else(|_| Err(io::Error::other("its name is slow to resolve")))
}

/// A link that the machine has asked for.
pub struct Dial {
    pub link: LinkId,
    /// `HOST:PORT`
    pub address: String,
    pub peer: Role,
}

pub struct Resolver {
    names: BTreeMap<String, Name>,
    /// With the time at which each stops waiting for a fresh answer.
    waiting: Vec<(Dial, Time)>,
    found: mpsc::Sender<Answer>,
    answers: mpsc::Receiver<Answer>,
    waker: Arc<Waker>,
    look_up: fn(&str) -> io::Result<SocketAddr>,
}

type Answer = (String, io::Result<SocketAddr>);

#[derive(Default)]
struct Name {
    last_answer: Option<SocketAddr>,
    /// Each name has at most one thread, however often it is dialled.
    has_thread: bool,
}

impl Resolver {
    pub fn new(waker: Arc<Waker>) -> Self {
        let (found, answers) = mpsc::channel();
        Self { names: BTreeMap::new(), waiting: Vec::new(), found, answers, waker, look_up: resolve }
    }

    /// Starts to look up the dial's name. [`Self::take_resolved`] hands the dial back with the outcome.
    pub fn start(&mut self, now: Time, dial: Dial) -> io::Result<()> {
        if !self.names.contains_key(&dial.address) && self.names.len() == MAX_NAMES {
            let idle = self.names.iter().find(|(_, name)| !name.has_thread).map(|(idle, _)| idle.clone());
            self.names.remove(&idle.ok_or_else(|| io::Error::other("too many names are being looked up"))?);
        }
        let name = self.names.entry(dial.address.clone()).or_default();
        if !name.has_thread {
            let (address, found, waker) = (dial.address.clone(), self.found.clone(), self.waker.clone());
            let look_up = self.look_up;
            thread::Builder::new().name("resolver".into()).spawn(move || {
                let outcome = look_up(&address);
                _ = found.send((address, outcome));
                _ = waker.wake();
            })?;
            name.has_thread = true;
        }
        let deadline = if name.last_answer.is_some() { now + FRESH_WITHIN } else { Time::MAX };
        self.waiting.push((dial, deadline));
        Ok(())
    }

    /// Forgets the dials whose links have been closed meanwhile.
    pub fn retain(&mut self, is_open: impl Fn(LinkId) -> bool) {
        self.waiting.retain(|(dial, _)| is_open(dial.link));
    }

    pub fn next_deadline(&self) -> Time {
        self.waiting.iter().map(|&(_, deadline)| deadline).min().unwrap_or(Time::MAX)
    }

    /// The dials that need wait no longer, each with its address or the reason why it has none.
    pub fn take_resolved(&mut self, now: Time) -> Vec<(Dial, io::Result<SocketAddr>)> {
        let mut resolved = Vec::new();
        for (address, outcome) in self.answers.try_iter() {
            let name = self.names.get_mut(&address).expect("a name stays while it has a thread");
            name.has_thread = false;
            let outcome = match (outcome, name.last_answer) {
                (Ok(fresh), _) => Ok(*name.last_answer.insert(fresh)),
                (Err(error), Some(last)) => {
                    tracing::debug!(address, %error, %last, "a lookup failed; using the last answer");
                    Ok(last)
                }
                (Err(error), None) => Err(error.to_string()),
            };
            for (dial, _) in self.waiting.extract_if(.., |(dial, _)| dial.address == address) {
                resolved.push((dial, outcome.clone().map_err(io::Error::other)));
            }
        }
        for (dial, _) in self.waiting.extract_if(.., |(_, deadline)| now >= *deadline) {
            let last = self.names[&dial.address].last_answer.expect("only a known name has a deadline");
            tracing::debug!(address = dial.address, %last, "a lookup is slow; using the last answer");
            resolved.push((dial, Ok(last)));
        }
        resolved
    }
}

#[cfg(test)]
mod tests {
    use mio::{Events, Poll, Token};

    use super::*;

    #[test]
    fn a_name_keeps_its_last_answer_until_the_name_server_gives_a_new_one() {
        let mut poll = Poll::new().unwrap();
        let mut resolver = Resolver::new(Waker::new(poll.registry(), Token(0)).unwrap().into());
        let dial = || Dial { link: LinkId(1), address: "head:1".into(), peer: Role::Master };
        let outcome = |resolver: &mut Resolver, now| {
            let (_, outcome) = resolver.take_resolved(now).pop()?;
            Some(outcome.map_or_else(|error| error.to_string(), |address| address.to_string()))
        };
        let mut answer_with = |look_up: fn(&str) -> io::Result<SocketAddr>| {
            resolver.look_up = look_up;
            resolver.start(Time::ZERO, dial()).unwrap();
            poll.poll(&mut Events::with_capacity(1), None).unwrap();
            outcome(&mut resolver, Time::ZERO).unwrap()
        };
        assert_eq!(answer_with(|_| Err(io::Error::other("down"))), "down");
        assert_eq!(answer_with(|_| resolve("10.0.0.1:1")), "10.0.0.1:1");
        assert_eq!(answer_with(|_| Err(io::Error::other("down"))), "10.0.0.1:1");
        assert_eq!(answer_with(|_| resolve("10.0.0.2:1")), "10.0.0.2:1");

        resolver.look_up = |_| loop {
            thread::park();
        };
        resolver.start(Time::ZERO, dial()).unwrap();
        assert_eq!(outcome(&mut resolver, Time::ZERO), None);
        let deadline = resolver.next_deadline();
        assert_eq!(outcome(&mut resolver, deadline).unwrap(), "10.0.0.2:1");
    }
}
