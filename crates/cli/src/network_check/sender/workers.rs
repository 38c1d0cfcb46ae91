//! The sender's connections: waiting for the workers, and asking all of them at once.

use std::{
    io::ErrorKind,
    net::{TcpListener, TcpStream},
    sync::mpsc,
    thread,
    time::{Duration, Instant},
};

use anyhow::{Result, anyhow, bail};
use reshuffle_program::flags;
use reshuffle_shell::security::Security;
use serde::de::DeserializeOwned;

use crate::network_check::control::{ANSWER_WITHIN, Answer, Hello, Link, Order, VERSION};

const ACCEPT_EVERY: Duration = Duration::from_millis(10);

pub struct Worker {
    pub name: String,
    pub link: Link,
    /// Once it has failed, it is asked nothing more.
    pub failure: Option<String>,
}

/// Returns once `count` workers have called, or with fewer after `wait`. They are sorted by name.
pub fn gather(
    listener: TcpListener,
    count: usize,
    wait: Duration,
    security: &Security,
) -> Result<Vec<Worker>> {
    listener.set_nonblocking(true)?;
    let (deadline, (greeted, arrivals)) = (Instant::now() + wait, mpsc::channel());
    let mut workers = Vec::<Worker>::new();
    while workers.len() < count && Instant::now() < deadline {
        match listener.accept() {
            // Each caller gets a thread, so that one that says nothing holds up no other.
            Ok((socket, peer)) => {
                let (greeted, security) = (greeted.clone(), security.clone());
                thread::Builder::new().spawn(move || match greet(socket, &security) {
                    Ok(worker) => _ = greeted.send(worker),
                    Err(error) => tracing::warn!("turned away {peer}: {error:#}"),
                })?;
                continue;
            }
            Err(error) if matches!(error.kind(), ErrorKind::WouldBlock | ErrorKind::ConnectionAborted) => {}
            Err(error) => bail!("cannot accept a worker: {error}"),
        }
        let Ok(mut worker) = arrivals.recv_timeout(ACCEPT_EVERY) else { continue };
        match workers.binary_search_by(|other| other.name.cmp(&worker.name)) {
            Err(place) => workers.insert(place, worker),
            Ok(_) => {
                let line = format!("another worker is named {}; give each its own --name", worker.name);
                tracing::warn!("{line}");
                _ = worker.link.send(&Order::Refused(line));
            }
        }
    }
    Ok(workers)
}

fn greet(socket: TcpStream, security: &Security) -> Result<Worker> {
    let mut link = Link::accepted(socket, security)?;
    let Hello { version, name } = link.receive(ANSWER_WITHIN)?;
    let name = match version {
        VERSION => flags::node_name(&name),
        _ => {
            Err(format!("the worker's test has version {version}, the sender's {VERSION}; install the same"))
        }
    };
    match name {
        Ok(name) => Ok(Worker { name, link, failure: None }),
        Err(line) => {
            _ = link.send(&Order::Refused(line.clone()));
            Err(anyhow!(line))
        }
    }
}

/// Returns each worker's answer, or `None` if it has failed. `order` is given the worker's number.
pub fn ask_all<T>(workers: &mut [Worker], order: impl Fn(usize) -> Order) -> Vec<Option<T>>
where
    T: DeserializeOwned,
{
    for (number, worker) in workers.iter_mut().enumerate() {
        worker.attempt(|link| link.send(&order(number)));
    }
    // All work at once and share the deadline. An answer that is already there is read even after it.
    let deadline = Instant::now() + ANSWER_WITHIN;
    let answer = |link: &mut Link| {
        let left = deadline.saturating_duration_since(Instant::now()).max(ACCEPT_EVERY);
        link.receive::<Answer<T>>(left)?.map_err(|line| anyhow!(line.replace(char::is_control, " ")))
    };
    workers.iter_mut().map(|worker| worker.attempt(answer)).collect()
}

impl Worker {
    pub fn attempt<T>(&mut self, act: impl FnOnce(&mut Link) -> Result<T>) -> Option<T> {
        if self.failure.is_some() {
            return None;
        }
        act(&mut self.link).inspect_err(|error| self.failure = Some(format!("{error:#}"))).ok()
    }
}
