//! Takes rustls through a handshake, and says why one has failed.

use std::io::{self, ErrorKind, Read, Write};

use reshuffle_wire::access::Role;
use rustls::{
    AlertDescription, CertificateError, CommonState,
    client::UnbufferedClientConnection,
    server::UnbufferedServerConnection,
    unbuffered::{ConnectionState, EncodeError, UnbufferedStatus},
};

use super::records::{HEADER_BYTES, Records, body_bytes};
use crate::security::{
    credentials::{Credentials, role_in, server_name},
    error::{SecurityError, refusal},
};

/// Bounds what a peer may send before it is known. Our own handshakes take about a fifth of it.
const MAX_HANDSHAKE_BYTES: usize = 12 << 10;
const READ_BYTES: usize = 4096;

pub struct Handshake {
    side: Side,
    /// What rustls has yet to discard.
    received: Vec<u8>,
    all_received_bytes: usize,
    /// The header of the record that is arriving. No read goes past its end, so all that follows the handshake
    /// stays in the socket.
    header: [u8; HEADER_BYTES],
    record_arrived_bytes: usize,
    unsent: Vec<u8>,
    has_failed: bool,
}

enum Side {
    /// We dialled this address, and the handshake fails unless the peer has this role.
    Client {
        tls: UnbufferedClientConnection,
        address: String,
        role: Role,
    },
    Server(UnbufferedServerConnection),
}

impl Handshake {
    pub fn accept(credentials: &Credentials) -> io::Result<Self> {
        let tls = UnbufferedServerConnection::new(credentials.server.clone()).map_err(io::Error::other)?;
        Self::new(Side::Server(tls))
    }

    pub fn dial(credentials: &Credentials, address: &str, role: Role) -> io::Result<Self> {
        let tls = UnbufferedClientConnection::new(credentials.client.clone(), server_name(role));
        Self::new(Side::Client { tls: tls.map_err(io::Error::other)?, address: address.to_owned(), role })
    }

    fn new(side: Side) -> io::Result<Self> {
        let (received, all_received_bytes, header, record_arrived_bytes, unsent, has_failed) =
            Default::default();
        let mut handshake =
            Self { side, received, all_received_bytes, header, record_arrived_bytes, unsent, has_failed };
        handshake.collect_unsent();
        Ok(handshake)
    }

    pub fn has_failed(&self) -> bool {
        self.has_failed
    }

    /// Goes on until the handshake is over, or the socket has nothing more to read.
    pub fn advance(&mut self, socket: &mut (impl Read + Write)) -> io::Result<()> {
        while self.state().is_handshaking() {
            // What cannot be written now is written when the socket says that it can.
            _ = self.flush(socket);
            self.read_within_record(socket)?;
            if let Err(error) = self.process() {
                self.has_failed = true;
                return Err(self.explain(error, socket));
            }
        }
        Ok(())
    }

    pub fn flush(&mut self, socket: &mut impl Write) -> io::Result<()> {
        while !self.unsent.is_empty() {
            match socket.write(&self.unsent)? {
                0 => return Err(ErrorKind::WriteZero.into()),
                bytes => _ = self.unsent.drain(..bytes),
            }
        }
        Ok(())
    }

    /// Also returns the caller's role, if it was the peer that dialled.
    pub fn finish(self) -> io::Result<(Records, Option<Role>)> {
        match self.side {
            Side::Client { tls, .. } => {
                let (secrets, schedule) = tls.dangerous_into_kernel_connection().map_err(io::Error::other)?;
                Ok((Records::new(secrets, schedule, self.unsent)?, None))
            }
            Side::Server(tls) => {
                let role = tls.peer_certificates().and_then(<[_]>::first).and_then(role_in);
                let role = role.ok_or_else(|| io::Error::other("the caller's certificate names no role"))?;
                let (secrets, schedule) = tls.dangerous_into_kernel_connection().map_err(io::Error::other)?;
                Ok((Records::new(secrets, schedule, self.unsent)?, Some(role)))
            }
        }
    }

    fn state(&self) -> &CommonState {
        match &self.side {
            Side::Client { tls, .. } => tls,
            Side::Server(tls) => tls,
        }
    }

    fn read_within_record(&mut self, socket: &mut impl Read) -> io::Result<()> {
        if self.all_received_bytes > MAX_HANDSHAKE_BYTES {
            return Err(io::Error::other("the peer's handshake is too long"));
        }
        let (arrived, mut body) = (self.record_arrived_bytes, [0; READ_BYTES]);
        let into = match arrived.checked_sub(HEADER_BYTES) {
            None => &mut self.header[arrived..],
            Some(of_body) => &mut body[..(body_bytes(&self.header) - of_body).min(READ_BYTES)],
        };
        let bytes = socket.read(into)?;
        if bytes == 0 {
            return Err(ErrorKind::UnexpectedEof.into());
        }
        self.received.extend_from_slice(&into[..bytes]);
        self.all_received_bytes += bytes;
        self.record_arrived_bytes = (arrived + bytes) % (HEADER_BYTES + body_bytes(&self.header));
        Ok(())
    }

    fn process(&mut self) -> Result<(), rustls::Error> {
        while self.step()? {}
        Ok(())
    }

    fn collect_unsent(&mut self) {
        while self.state().wants_write() && self.step().is_ok() {}
    }

    /// Returns whether rustls has more to do with what has been received.
    fn step(&mut self) -> Result<bool, rustls::Error> {
        let (discard, outcome) = match &mut self.side {
            Side::Client { tls, .. } => {
                carry_out(tls.process_tls_records(&mut self.received), &mut self.unsent)
            }
            Side::Server(tls) => carry_out(tls.process_tls_records(&mut self.received), &mut self.unsent),
        };
        self.received.drain(..discard);
        outcome
    }

    /// Tells both ends why the handshake failed, each in a way that it understands.
    fn explain(&mut self, error: rustls::Error, socket: &mut (impl Read + Write)) -> io::Error {
        use rustls::Error::{AlertReceived, InvalidCertificate, InvalidMessage};
        if let (Side::Server(_), InvalidMessage(_)) = (&self.side, &error) {
            _ = socket.write(&refusal("this job needs its credentials; give --credentials DIR".into()));
            // To close a socket with the rest of the caller's hello unread would reset it.
            _ = socket.read(&mut [0; READ_BYTES]);
        } else {
            self.collect_unsent();
            _ = self.flush(socket);
        }
        let Side::Client { address, role, .. } = &self.side else { return io::Error::other(error) };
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
}

/// Returns how many received bytes rustls is done with, and whether it has more to do.
fn carry_out<Data>(
    status: UnbufferedStatus<'_, '_, Data>,
    unsent: &mut Vec<u8>,
) -> (usize, Result<bool, rustls::Error>) {
    let goes_on = status.state.map(|state| match state {
        ConnectionState::EncodeTlsData(mut data) => {
            if let Err(EncodeError::InsufficientSize(size)) = data.encode(&mut []) {
                let start = unsent.len();
                unsent.resize(start + size.required_size, 0);
                data.encode(&mut unsent[start..]).expect("it has the room that it asked for");
            }
            true
        }
        ConnectionState::TransmitTlsData(data) => {
            data.done();
            true
        }
        _ => false,
    });
    (status.discard, goes_on)
}
