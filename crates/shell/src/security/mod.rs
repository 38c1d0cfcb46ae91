//! Whom a node may talk to, and how it knows them.

mod credentials;
mod handshakes;
mod plain;
mod tls;

use std::{
    io::{self, Read, Write},
    net::SocketAddr,
};

use mio::net::TcpStream;
use socket2::SockRef;

pub use self::credentials::Credentials;
pub(crate) use self::handshakes::Handshakes;
use self::{plain::Plain, tls::Tls};
use crate::socket::{Stream, resolve};

/// What may wait in a socket, besides all that is in flight. A relay's plaintext is shared by its receivers,
/// and its ciphertext is not, so it pays to seal late. Whoever dials has few links, and must keep each full.
const SEALED_UNSENT_BYTES: u32 = 256 << 10;

#[derive(Clone, Default)]
pub enum Security {
    /// No credentials, and so nothing beyond this machine.
    #[default]
    Loopback,
    /// No credentials, anywhere.
    Insecure,
    /// Mutual TLS on every TCP connection, loopback included.
    Mutual(Credentials),
}

/// A link failed because of how its ends are set up, which trying again does not cure.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct Distrust(String);

impl Distrust {
    pub fn within(error: &io::Error) -> Option<&Self> {
        error.get_ref()?.downcast_ref()
    }

    fn error(line: String) -> io::Error {
        io::Error::other(Self(line))
    }
}

pub trait Duplex: Read + Write {}
impl<S: Read + Write> Duplex for S {}

impl Security {
    /// Whether `address` may be listened on or dialled.
    pub fn permit(&self, address: SocketAddr) -> io::Result<()> {
        if !matches!(self, Self::Loopback) || address.ip().to_canonical().is_loopback() {
            return Ok(());
        }
        Err(Distrust::error(format!(
            "{address} is beyond loopback; give --credentials DIR (make them with `reshuffle credentials DIR`), \
             or --insecure to let in anyone who can reach the job"
        )))
    }

    /// The same ahead of time, for an address that may be dialled only much later.
    pub fn permit_later(&self, address: &str) -> io::Result<()> {
        match self {
            Self::Loopback => resolve(address).map_or(Ok(()), |address| self.permit(address)),
            _ => Ok(()),
        }
    }

    pub(crate) fn accepted(&self, socket: TcpStream) -> io::Result<Box<dyn Stream>> {
        Ok(match self {
            Self::Mutual(credentials) => {
                SockRef::from(&socket).set_tcp_notsent_lowat(SEALED_UNSENT_BYTES)?;
                Box::new(Tls::accept(socket, credentials)?)
            }
            _ => Box::new(Plain::new(socket)),
        })
    }

    pub(crate) fn dialled(&self, socket: TcpStream, peer: &str) -> io::Result<Box<dyn Stream>> {
        Ok(match self {
            Self::Mutual(credentials) => Box::new(Tls::dial(socket, credentials, peer)?),
            _ => Box::new(socket),
        })
    }

    /// For a server with a thread for each client. The handshake is over when this returns.
    pub fn accepted_blocking(&self, socket: impl Duplex + 'static) -> io::Result<Box<dyn Duplex>> {
        let Self::Mutual(credentials) = self else { return Ok(Box::new(socket)) };
        let mut tls = Tls::accept(socket, credentials)?;
        tls.shake_hands()?;
        Ok(Box::new(tls))
    }

    pub(crate) fn dialled_blocking(
        &self,
        socket: std::net::TcpStream,
        peer: &str,
    ) -> io::Result<Box<dyn Duplex>> {
        let Self::Mutual(credentials) = self else { return Ok(Box::new(socket)) };
        let mut tls = Tls::dial(socket, credentials, peer)?;
        tls.shake_hands()?;
        Ok(Box::new(tls))
    }
}
