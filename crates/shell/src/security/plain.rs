//! The sockets of a node without credentials.

use std::io::{self, IoSlice, Read, Write};

use mio::{event::Source, net::TcpStream};

use super::same_user;
use crate::stream::Stream;

/// A fatal `protocol_version` alert, which a node with credentials never sends to another.
const NO_TLS_HERE: [u8; 7] = [21, 3, 3, 0, 2, 2, 70];

/// A socket that was accepted. It answers a TLS handshake with an alert.
///
/// The start of a handshake reads as the length of a long message, so otherwise both ends would wait for ever.
pub struct Plain {
    socket: TcpStream,
    has_been_read: bool,
}

impl Plain {
    pub fn new(socket: TcpStream) -> Self {
        Self { socket, has_been_read: false }
    }
}

/// Whether the bytes begin a handshake record that holds exactly one ClientHello.
fn is_client_hello(bytes: &[u8]) -> bool {
    let [22, 3, 1, record_high, record_low, 1, 0, high, low, ..] = *bytes else { return false };
    u16::from_be_bytes([record_high, record_low]).checked_sub(4) == Some(u16::from_be_bytes([high, low]))
}

impl Read for Plain {
    fn read(&mut self, into: &mut [u8]) -> io::Result<usize> {
        let bytes = self.socket.read(into)?;
        if !std::mem::replace(&mut self.has_been_read, true) && is_client_hello(&into[..bytes]) {
            _ = self.socket.write(&NO_TLS_HERE);
            return Err(io::Error::other("the peer speaks TLS"));
        }
        Ok(bytes)
    }
}

impl Write for Plain {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.socket.write(bytes)
    }

    fn write_vectored(&mut self, pieces: &[IoSlice]) -> io::Result<usize> {
        self.socket.write_vectored(pieces)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

impl Stream for Plain {
    fn source(&mut self) -> &mut dyn Source {
        &mut self.socket
    }

    fn wake_after(&mut self, bytes: usize) -> io::Result<()> {
        self.socket.wake_after(bytes)
    }
}

/// A socket that was dialled on loopback. No byte passes until the other end is known to be our own user's.
pub struct Dialled {
    socket: TcpStream,
    peer: Peer,
}

enum Peer {
    Unknown,
    Ours,
    /// Remembered, since the poll will not tell of it twice.
    Gone,
}

impl Dialled {
    pub fn new(socket: TcpStream) -> Self {
        Self { socket, peer: Peer::Unknown }
    }

    fn checked(&mut self) -> io::Result<&mut TcpStream> {
        match self.peer {
            Peer::Ours => {}
            Peer::Gone => return Err(io::ErrorKind::ConnectionReset.into()),
            Peer::Unknown => {
                if self.socket.peer_addr().is_err() {
                    // Tells a connect that is under way from one that has failed.
                    self.socket.peek(&mut [0])?;
                }
                self.peer = Peer::Gone;
                same_user::check_dialled(&self.socket)?;
                self.peer = Peer::Ours;
            }
        }
        Ok(&mut self.socket)
    }
}

impl Read for Dialled {
    fn read(&mut self, into: &mut [u8]) -> io::Result<usize> {
        self.checked()?.read(into)
    }
}

impl Write for Dialled {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.checked()?.write(bytes)
    }

    fn write_vectored(&mut self, pieces: &[IoSlice]) -> io::Result<usize> {
        self.checked()?.write_vectored(pieces)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

impl Stream for Dialled {
    fn source(&mut self) -> &mut dyn Source {
        &mut self.socket
    }

    fn wake_after(&mut self, bytes: usize) -> io::Result<()> {
        self.socket.wake_after(bytes)
    }
}
