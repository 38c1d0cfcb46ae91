//! The sockets of a node without credentials.

use std::{
    io::{self, IoSlice},
    os::fd::{AsFd, BorrowedFd},
    sync::{
        Mutex,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
};

use mio::net::TcpStream;

use super::same_user;
use crate::{lock, stream::Stream};

/// A fatal `protocol_version` alert, which a node with credentials never sends to another.
const NO_TLS_HERE: [u8; 7] = [21, 3, 3, 0, 2, 2, 70];

/// A socket that was accepted. It answers a TLS handshake with an alert.
///
/// The start of a handshake reads as the length of a long message, so otherwise both ends would wait for ever.
pub struct Plain {
    socket: TcpStream,
    has_been_read: AtomicBool,
}

impl Plain {
    pub fn new(socket: TcpStream) -> Self {
        Self { socket, has_been_read: AtomicBool::new(false) }
    }
}

/// Whether the bytes begin a handshake record that holds exactly one ClientHello.
fn is_client_hello(bytes: &[u8]) -> bool {
    let [22, 3, 1, record_high, record_low, 1, 0, high, low, ..] = *bytes else { return false };
    u16::from_be_bytes([record_high, record_low]).checked_sub(4) == Some(u16::from_be_bytes([high, low]))
}

impl AsFd for Plain {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.socket.as_fd()
    }
}

impl Stream for Plain {
    fn receive(&self, into: &mut [u8]) -> io::Result<usize> {
        let bytes = self.socket.receive(into)?;
        if !self.has_been_read.swap(true, Relaxed) && is_client_hello(&into[..bytes]) {
            _ = self.socket.send(&[IoSlice::new(&NO_TLS_HERE)]);
            return Err(io::Error::other("the peer speaks TLS"));
        }
        Ok(bytes)
    }

    fn send(&self, pieces: &[IoSlice]) -> io::Result<usize> {
        self.socket.send(pieces)
    }

    fn wake_after(&self, bytes: usize) -> io::Result<()> {
        self.socket.wake_after(bytes)
    }
}

/// A socket that was dialled on loopback. No byte passes until the other end is known to be our own user's.
pub struct Dialled {
    socket: TcpStream,
    peer: Mutex<Peer>,
}

enum Peer {
    Unknown,
    Ours,
    /// Remembered, since the poll will not tell of it twice.
    Gone,
}

impl Dialled {
    pub fn new(socket: TcpStream) -> Self {
        Self { socket, peer: Mutex::new(Peer::Unknown) }
    }

    fn checked(&self) -> io::Result<&TcpStream> {
        let mut peer = lock(&self.peer);
        match *peer {
            Peer::Ours => {}
            Peer::Gone => return Err(io::ErrorKind::ConnectionReset.into()),
            Peer::Unknown => {
                if self.socket.peer_addr().is_err() {
                    // Tells a connect that is under way from one that has failed.
                    self.socket.peek(&mut [0])?;
                }
                *peer = Peer::Gone;
                same_user::check_dialled(&self.socket)?;
                *peer = Peer::Ours;
            }
        }
        Ok(&self.socket)
    }
}

impl AsFd for Dialled {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.socket.as_fd()
    }
}

impl Stream for Dialled {
    fn receive(&self, into: &mut [u8]) -> io::Result<usize> {
        self.checked()?.receive(into)
    }

    fn send(&self, pieces: &[IoSlice]) -> io::Result<usize> {
        self.checked()?.send(pieces)
    }

    fn wake_after(&self, bytes: usize) -> io::Result<()> {
        self.socket.wake_after(bytes)
    }
}
