//! TLS that behaves as a socket does under an edge-triggered poll: `WouldBlock` from `read` means that
//! nothing waits in any buffer, and ciphertext that the socket had no room for is left to `flush`.

use std::io::{self, ErrorKind, IoSlice, Read, Write};

use mio::{event::Source, net::TcpStream};
use reshuffle_wire::access::Role;
use rustls::{AlertDescription, CertificateError, ClientConnection, Connection, ServerConnection};

use super::{
    credentials::{Credentials, role_in, server_name},
    error::{SecurityError, refusal},
};
use crate::stream::Stream;

/// Bounds what a peer may send before it is known. Our own handshakes take about a fifth of it.
const MAX_HANDSHAKE_BYTES: usize = 12 << 10;
/// How much ciphertext is read at once. rustls alone reads 4 KiB, which takes many system calls.
const READ_AHEAD_BYTES: usize = 64 << 10;
/// How much plaintext is encrypted at once. The result just fits in two of the kernel's packets, of 62 to
/// 65 KB. A round number would spill a few bytes into a third, which costs as much as a full one.
const WRITE_AHEAD_BYTES: usize = 120 << 10;
/// The most plaintext in one TLS record.
const MAX_RECORD_BYTES: usize = 16 << 10;

pub struct Tls<S> {
    socket: S,
    session: Connection,
    peer: Peer,
    handshake_bytes: usize,
    /// Ciphertext, of which rustls has yet to take the range `unread`. Empty until the handshake is over.
    read_ahead: Vec<u8>,
    unread: std::ops::Range<usize>,
}

enum Peer {
    /// We dialled this address, and the handshake fails unless the peer has this role.
    Dialled { address: String, role: Role },
    /// The peer dialled us. Its role is known once the handshake is over.
    Caller(Option<Role>),
}

impl<S: Read + Write> Tls<S> {
    pub fn accept(socket: S, credentials: &Credentials) -> io::Result<Self> {
        let session = ServerConnection::new(credentials.server.clone()).map_err(io::Error::other)?;
        Ok(Self::new(socket, session.into(), Peer::Caller(None)))
    }

    pub fn dial(socket: S, credentials: &Credentials, address: &str, role: Role) -> io::Result<Self> {
        let session =
            ClientConnection::new(credentials.client.clone(), server_name(role)).map_err(io::Error::other)?;
        Ok(Self::new(socket, session.into(), Peer::Dialled { address: address.to_owned(), role }))
    }

    fn new(socket: S, mut session: Connection, peer: Peer) -> Self {
        session.set_buffer_limit(Some(WRITE_AHEAD_BYTES));
        Self { socket, session, peer, handshake_bytes: 0, read_ahead: Vec::new(), unread: 0..0 }
    }

    /// Moves the handshake on as far as the socket allows. `WouldBlock` then means that there is nothing to read.
    pub fn shake_hands(&mut self) -> io::Result<()> {
        while self.session.is_handshaking() {
            // What cannot be written now is written when the socket says that it can.
            _ = self.flush();
            if self.handshake_bytes > MAX_HANDSHAKE_BYTES {
                return Err(io::Error::other("the peer's handshake is too long"));
            }
            match self.session.read_tls(&mut self.socket)? {
                0 => return Err(ErrorKind::UnexpectedEof.into()),
                bytes => self.handshake_bytes += bytes,
            }
            if let Err(error) = self.session.process_new_packets() {
                return Err(self.explain(error));
            }
        }
        if let Peer::Caller(role @ None) = &mut self.peer {
            let certificate = self.session.peer_certificates().and_then(<[_]>::first);
            let proven = certificate.and_then(role_in);
            *role = Some(proven.ok_or_else(|| io::Error::other("the caller's certificate names no role"))?);
        }
        Ok(())
    }

    pub fn caller(&self) -> Option<Role> {
        match self.peer {
            Peer::Caller(role) => role,
            Peer::Dialled { .. } => None,
        }
    }

    /// Tells both ends why the handshake failed, each in a way that it understands.
    fn explain(&mut self, error: rustls::Error) -> io::Error {
        use rustls::Error::{AlertReceived, InvalidCertificate, InvalidMessage};
        if let (Peer::Caller(_), InvalidMessage(_)) = (&self.peer, &error) {
            _ = self.socket.write(&refusal("this job needs its credentials; give --credentials DIR".into()));
        } else {
            _ = self.flush();
        }
        let Peer::Dialled { address, role } = &self.peer else { return io::Error::other(error) };
        match error {
            // The name is checked last, so this certificate is one of our own job's.
            InvalidCertificate(
                CertificateError::NotValidForName | CertificateError::NotValidForNameContext { .. },
            ) => SecurityError::WrongRole { address: address.clone(), expected: *role }.into(),
            InvalidCertificate(_) => SecurityError::OtherCredentials(address.clone()).into(),
            AlertReceived(AlertDescription::ProtocolVersion) => {
                SecurityError::NoCredentials(address.clone()).into()
            }
            error => io::Error::other(error),
        }
    }

    /// Hands rustls more ciphertext. Returns false at the end of the stream.
    fn decrypt_more(&mut self) -> io::Result<bool> {
        if self.unread.is_empty() {
            if self.read_ahead.is_empty() {
                self.read_ahead = vec![0; READ_AHEAD_BYTES];
            }
            self.unread = 0..self.socket.read(&mut self.read_ahead)?;
        }
        let bytes = self.session.read_tls(&mut &self.read_ahead[self.unread.clone()])?;
        self.unread.start += bytes;
        self.session.process_new_packets().map_err(io::Error::other)?;
        Ok(bytes > 0)
    }
}

impl<S: Read + Write> Read for Tls<S> {
    /// A stream that ends without TLS's `close_notify` counts as ended: messages carry their lengths, and any link
    /// may break at any moment.
    fn read(&mut self, into: &mut [u8]) -> io::Result<usize> {
        self.shake_hands()?;
        loop {
            match self.session.reader().read(into) {
                Err(error) if error.kind() == ErrorKind::WouldBlock => {}
                outcome => return outcome,
            }
            if !self.decrypt_more()? {
                return Ok(0);
            }
        }
    }
}

impl<S: Read + Write> Write for Tls<S> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.write_vectored(&[IoSlice::new(bytes)])
    }

    fn write_vectored(&mut self, pieces: &[IoSlice]) -> io::Result<usize> {
        self.flush()?;
        if self.session.is_handshaking() {
            return Err(ErrorKind::WouldBlock.into());
        }
        self.session.writer().write_vectored(pieces)
    }

    fn flush(&mut self) -> io::Result<()> {
        while self.session.wants_write() {
            if self.session.write_tls(&mut self.socket)? == 0 {
                return Err(ErrorKind::WriteZero.into());
            }
        }
        Ok(())
    }
}

impl Stream for Tls<TcpStream> {
    fn source(&mut self) -> &mut dyn Source {
        &mut self.socket
    }

    fn is_handshaking(&self) -> bool {
        self.session.is_handshaking()
    }

    fn caller(&self) -> Option<Role> {
        Tls::caller(self)
    }

    /// Waits for one record less, since an unfinished record may have left the socket already.
    fn wake_after(&mut self, bytes: usize) -> io::Result<()> {
        self.socket.wake_after(bytes.saturating_sub(MAX_RECORD_BYTES))
    }
}
