//! Whom a node may talk to, and how it knows them.

mod credentials;
mod handshakes;
mod plain;
mod tls;

use std::{
    io::{self, Read, Write},
    net::SocketAddr,
    time::Duration,
};

use bytes::Bytes;
use mio::net::TcpStream;
use reshuffle_wire::{
    access::{self, Forbidden, Permission, Role},
    control::{FromMaster, Order},
    message,
};
use socket2::SockRef;

pub use self::credentials::Credentials;
pub(crate) use self::handshakes::Handshakes;
use self::{plain::Plain, tls::Tls};
use crate::{
    resolver::{Dial, resolve_within},
    socket::Stream,
};

/// What may wait in a socket, besides all that is in flight. A relay's plaintext is shared by its receivers,
/// and its ciphertext is not, so it pays to seal late. Whoever dials has few links, and must keep each full.
const SEALED_UNSENT_BYTES: u32 = 256 << 10;
const EARLY_LOOKUP_TIMEOUT: Duration = Duration::from_millis(250);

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
pub enum Distrust {
    #[error(
        "{0} is beyond loopback; give --credentials DIR (make them with `reshuffle credentials DIR`), \
         or --insecure to let in anyone who can reach the job"
    )]
    BeyondLoopback(SocketAddr),
    #[error("{0} has other credentials than these; give every node its part of the same --credentials")]
    OtherCredentials(String),
    #[error("{0} runs without credentials; give --credentials to every node, or to none")]
    NoCredentials(String),
    #[error("{address} has credentials of this job, but not the {expected}'s; check what listens there")]
    WrongRole { address: String, expected: Role },
    #[error("refused a caller: {0}")]
    Forbidden(Forbidden),
}

impl Distrust {
    pub fn within(error: &io::Error) -> Option<&Self> {
        error.get_ref()?.downcast_ref()
    }

    /// Whether the cause may be this node's own flags, rather than the peer's.
    pub(crate) fn may_be_our_mistake(&self) -> bool {
        match self {
            Self::BeyondLoopback(_) | Self::OtherCredentials(_) | Self::NoCredentials(_) => true,
            Self::WrongRole { .. } | Self::Forbidden(_) => false,
        }
    }
}

impl From<Distrust> for io::Error {
    fn from(distrust: Distrust) -> Self {
        Self::other(distrust)
    }
}

/// The message that tells a caller why it is turned away before any state machine has heard from it.
pub(crate) fn refusal(line: String) -> Bytes {
    message::encode(&FromMaster { term: 0, order: Order::Refused(line) })
}

pub trait Duplex: Read + Write + Send {}
impl<S: Read + Write + Send> Duplex for S {}

impl Security {
    /// Whether `address` may be listened on or dialled.
    pub fn permit(&self, address: SocketAddr) -> io::Result<()> {
        if !matches!(self, Self::Loopback) || address.ip().to_canonical().is_loopback() {
            return Ok(());
        }
        Err(Distrust::BeyondLoopback(address).into())
    }

    /// The same ahead of time, for an address that may be dialled only much later. A name that is slow to
    /// resolve passes, and is checked when it is dialled.
    pub fn permit_later(&self, address: &str) -> io::Result<()> {
        match self {
            Self::Loopback => {
                resolve_within(address, EARLY_LOOKUP_TIMEOUT).map_or(Ok(()), |address| self.permit(address))
            }
            _ => Ok(()),
        }
    }

    /// Checks a message from the peer of `stream` against the role that the peer has proved.
    pub(crate) fn check(&self, stream: &dyn Stream, body: &[u8]) -> Result<(), Forbidden> {
        match (self, stream.caller()) {
            (Self::Mutual(ours), Some(caller)) => access::check(caller, ours.role(), body),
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

    pub(crate) fn dialled(&self, socket: TcpStream, dial: &Dial) -> io::Result<Box<dyn Stream>> {
        Ok(match self {
            Self::Mutual(credentials) => Box::new(Tls::dial(socket, credentials, &dial.address, dial.peer)?),
            _ => Box::new(socket),
        })
    }

    /// For a server with a thread for each client. Shakes hands, and fails unless the client's role has the
    /// permission that is `needed`.
    pub fn accepted_blocking(
        &self,
        socket: impl Duplex + 'static,
        needed: Permission,
    ) -> io::Result<Box<dyn Duplex>> {
        let Self::Mutual(credentials) = self else { return Ok(Box::new(socket)) };
        let mut tls = Tls::accept(socket, credentials)?;
        tls.shake_hands()?;
        needed.check(tls.caller().expect("the handshake is over")).map_err(Distrust::Forbidden)?;
        Ok(Box::new(tls))
    }

    pub fn dialled_blocking(
        &self,
        socket: std::net::TcpStream,
        address: &str,
        peer: Role,
    ) -> io::Result<Box<dyn Duplex>> {
        let Self::Mutual(credentials) = self else { return Ok(Box::new(socket)) };
        let mut tls = Tls::dial(socket, credentials, address, peer)?;
        tls.shake_hands()?;
        Ok(Box::new(tls))
    }
}
