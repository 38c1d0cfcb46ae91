//! Holds a server that has a thread for each caller to the same bound on handshakes as a node's own ports.

use std::{
    collections::BTreeMap,
    io::{self, Read, Write},
    net::{Shutdown, TcpStream},
    os::fd::{AsFd, BorrowedFd},
    sync::{Arc, Mutex},
    thread,
    time::{Duration, Instant},
};

use reshuffle_node::LinkId;

use crate::{bounds::HandshakeBound, lock};

const LOOK_EVERY: Duration = Duration::from_millis(250);

pub struct Porter(Arc<Mutex<Unproved>>);

struct Unproved {
    bound: HandshakeBound,
    sockets: BTreeMap<LinkId, Arc<TcpStream>>,
    callers: u64,
    started_at: Instant,
}

impl Unproved {
    fn hang_up(&mut self, link: LinkId) {
        if let Some(socket) = self.sockets.remove(&link) {
            _ = socket.shutdown(Shutdown::Both);
        }
    }

    fn hang_up_on_the_overdue(&mut self) {
        while let Some(link) = self.bound.pop_overdue(self.started_at.elapsed()) {
            self.hang_up(link);
        }
    }
}

impl Porter {
    pub fn start() -> Self {
        let (bound, sockets) = Default::default();
        let unproved =
            Arc::new(Mutex::new(Unproved { bound, sockets, callers: 0, started_at: Instant::now() }));
        let watched = Arc::downgrade(&unproved);
        reshuffle_threads::spawn(move || {
            while let Some(unproved) = watched.upgrade() {
                lock(&unproved).hang_up_on_the_overdue();
                thread::sleep(LOOK_EVERY);
            }
        });
        Self(unproved)
    }

    /// Makes the `handshake` fail if it takes too long, or is the oldest of too many.
    pub fn watch<T>(&self, socket: Arc<TcpStream>, handshake: impl FnOnce(SharedSocket) -> T) -> T {
        let link = {
            let unproved = &mut *lock(&self.0);
            unproved.callers += 1;
            let link = LinkId(unproved.callers);
            unproved.bound.start(link, unproved.started_at.elapsed());
            unproved.sockets.insert(link, socket.clone());
            unproved.hang_up_on_the_overdue();
            link
        };
        let outcome = handshake(SharedSocket(socket));
        let mut unproved = lock(&self.0);
        unproved.bound.end(link);
        unproved.sockets.remove(&link);
        outcome
    }

    /// For a process that has run out of descriptors.
    pub fn hang_up_on_the_oldest(&self) {
        let mut unproved = lock(&self.0);
        if let Some(link) = unproved.bound.pop_oldest() {
            unproved.hang_up(link);
        }
    }
}

/// Unlike a clone of the socket, it takes no second descriptor.
pub struct SharedSocket(Arc<TcpStream>);

impl Read for SharedSocket {
    fn read(&mut self, into: &mut [u8]) -> io::Result<usize> {
        (&*self.0).read(into)
    }
}

impl Write for SharedSocket {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        (&*self.0).write(bytes)
    }

    fn write_vectored(&mut self, parts: &[io::IoSlice]) -> io::Result<usize> {
        (&*self.0).write_vectored(parts)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

impl AsFd for SharedSocket {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.0.as_fd()
    }
}
