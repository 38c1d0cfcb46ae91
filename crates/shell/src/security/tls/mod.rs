//! TLS that behaves as a socket does under an edge-triggered poll: `WouldBlock` from `read` means that
//! nothing waits in any buffer, and ciphertext that the socket had no room for is left to `flush`.
//!
//! rustls does the `handshake` and derives all keys. The `records` that follow are sealed and opened here, so that
//! each direction can run on a thread of its own, and the cipher's pass over the bytes is also their only copy.

mod cipher;
mod ciphertext;
mod handshake;
mod records;

use std::{
    io::{self, ErrorKind, IoSlice, Read, Write},
    os::fd::{AsFd, BorrowedFd},
    sync::{Mutex, OnceLock},
};

use mio::net::TcpStream;
use reshuffle_wire::access::Role;

pub use self::cipher::Cipher;
use self::{
    handshake::Handshake,
    records::{MAX_PLAINTEXT_BYTES, Records},
};
use super::credentials::Credentials;
use crate::{lock, stream::Stream};

pub struct Tls<S> {
    socket: S,
    session: Session,
}

struct Session {
    /// Absent once it has succeeded or failed.
    handshake: Mutex<Option<Box<Handshake>>>,
    /// With the role that the peer has proved, if it was the peer that dialled.
    established: OnceLock<(Records, Option<Role>)>,
}

impl<S: Read + Write> Tls<S> {
    pub fn accept(socket: S, credentials: &Credentials) -> io::Result<Self> {
        Ok(Self::new(socket, Handshake::accept(credentials)?))
    }

    pub fn dial(socket: S, credentials: &Credentials, address: &str, role: Role) -> io::Result<Self> {
        Ok(Self::new(socket, Handshake::dial(credentials, address, role)?))
    }

    fn new(socket: S, handshake: Handshake) -> Self {
        let handshake = Mutex::new(Some(Box::new(handshake)));
        Self { socket, session: Session { handshake, established: OnceLock::new() } }
    }

    /// Does the whole handshake on a blocking socket. Returns the caller's role, if this end accepted it.
    pub fn shake_hands(&mut self) -> io::Result<Option<Role>> {
        self.session.shake_hands(&mut self.socket)?;
        Ok(self.session.caller())
    }
}

impl Session {
    fn records(&self) -> Option<&Records> {
        self.established.get().map(|(records, _)| records)
    }

    fn caller(&self) -> Option<Role> {
        self.established.get().and_then(|&(_, caller)| caller)
    }

    /// Moves the handshake on as far as the socket allows. `WouldBlock` then means that there is nothing to read.
    fn shake_hands(&self, socket: &mut (impl Read + Write)) -> io::Result<&Records> {
        if let Some(records) = self.records() {
            return Ok(records);
        }
        let mut slot = lock(&self.handshake);
        let mut handshake = slot.take().ok_or(ErrorKind::ConnectionAborted)?;
        if let Err(error) = handshake.advance(socket) {
            *slot = Some(handshake).filter(|it| !it.has_failed());
            return Err(error);
        }
        let established = handshake.finish()?;
        let (records, _) = self.established.get_or_init(|| established);
        // What cannot be written now is written when the socket says that it can.
        _ = records.flush(socket);
        Ok(records)
    }

    fn read(&self, socket: &mut (impl Read + Write), into: &mut [u8]) -> io::Result<usize> {
        self.shake_hands(socket)?.read(socket, into)
    }

    fn write(&self, socket: &mut impl Write, pieces: &[IoSlice]) -> io::Result<usize> {
        match self.records() {
            Some(records) => records.write(socket, pieces),
            None => self.flush(socket).and(Err(ErrorKind::WouldBlock.into())),
        }
    }

    fn flush(&self, socket: &mut impl Write) -> io::Result<()> {
        match self.records() {
            Some(records) => records.flush(socket),
            None => lock(&self.handshake).as_mut().map_or(Ok(()), |handshake| handshake.flush(socket)),
        }
    }
}

impl<S: Read + Write> Read for Tls<S> {
    fn read(&mut self, into: &mut [u8]) -> io::Result<usize> {
        self.session.read(&mut self.socket, into)
    }
}

impl<S: Read + Write> Write for Tls<S> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.session.write(&mut self.socket, &[IoSlice::new(bytes)])
    }

    fn flush(&mut self) -> io::Result<()> {
        self.session.flush(&mut self.socket)
    }
}

impl AsFd for Tls<TcpStream> {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.socket.as_fd()
    }
}

impl Stream for Tls<TcpStream> {
    fn receive(&self, into: &mut [u8]) -> io::Result<usize> {
        self.session.read(&mut &self.socket, into)
    }

    fn send(&self, pieces: &[IoSlice]) -> io::Result<usize> {
        self.session.write(&mut &self.socket, pieces)
    }

    fn send_buffered(&self) -> io::Result<()> {
        self.session.flush(&mut &self.socket)
    }

    fn is_handshaking(&self) -> bool {
        self.session.records().is_none()
    }

    fn caller(&self) -> Option<Role> {
        self.session.caller()
    }

    fn fill_the_socket(&self) -> io::Result<()> {
        socket2::SockRef::from(&self.socket).set_tcp_notsent_lowat(0)
    }

    /// Waits for one record less, since an unfinished record may have left the socket already.
    fn wake_after(&self, bytes: usize) -> io::Result<()> {
        self.socket.wake_after(bytes.saturating_sub(MAX_PLAINTEXT_BYTES))
    }
}
