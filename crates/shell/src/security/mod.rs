//! Whom a node may talk to, and how it knows them.

mod credentials;
mod error;
mod plain;
mod same_user;
mod tls;

use std::{
    io::{self, Read, Write},
    net::SocketAddr,
    os::fd::AsFd,
    sync::Arc,
    time::Duration,
};

use mio::net::TcpStream;
use reshuffle_master::Sealer;
use reshuffle_wire::access::{self, Forbidden, Permission, Role};
use socket2::SockRef;

pub(crate) use self::error::refusal;
pub use self::{credentials::Credentials, error::SecurityError, tls::Cipher};
use self::{
    plain::{Dialled, Plain},
    tls::Tls,
};
use crate::{
    resolver::{Dial, resolve_within},
    stream::Stream,
};

/// Bounds the ciphertext that waits in an accepted socket, besides what is in flight. A relay's plaintext is
/// shared by its receivers and its ciphertext is not, so it pays to encrypt late. Dialled sockets have no such
/// bound: a node has few of them, and must keep each full.
const MAX_UNSENT_CIPHERTEXT_BYTES: u32 = 256 << 10;
const EARLY_LOOKUP_TIMEOUT: Duration = Duration::from_millis(250);

#[derive(Clone, Default)]
pub enum Security {
    /// No credentials, and so nothing beyond this machine, and no other user of it but root.
    #[default]
    Loopback,
    /// No credentials, anywhere.
    Insecure,
    /// Mutual TLS on every TCP connection, loopback included.
    Mutual(Credentials),
}

pub trait Duplex: Read + Write + Send {}
impl<S: Read + Write + Send> Duplex for S {}

impl Security {
    /// Fails unless `address` may be listened on or dialled.
    pub fn permit(&self, address: SocketAddr) -> io::Result<()> {
        if !matches!(self, Self::Loopback) || address.ip().to_canonical().is_loopback() {
            return Ok(());
        }
        Err(SecurityError::BeyondLoopback(address).into())
    }

    /// As [`Self::permit`], ahead of time, for an address that may be dialled only much later. A name that is
    /// slow to resolve passes, and is checked when it is dialled.
    pub fn permit_later(&self, address: &str) -> io::Result<()> {
        match self {
            Self::Loopback => {
                resolve_within(address, EARLY_LOOKUP_TIMEOUT).map_or(Ok(()), |address| self.permit(address))
            }
            _ => Ok(()),
        }
    }

    /// For a master. All of a job's masters have one key.
    pub fn sealer(&self) -> Sealer {
        match self {
            Self::Mutual(credentials) => credentials.sealer.clone(),
            Self::Loopback | Self::Insecure => Sealer::default(),
        }
    }

    /// For a sender. All of a job's senders have the same. Without credentials anybody may act as one anyway.
    pub fn voucher_secret(&self) -> [u8; 32] {
        match self {
            Self::Mutual(credentials) => credentials.voucher_secret,
            Self::Loopback | Self::Insecure => [0; 32],
        }
    }

    /// Checks a message against the role that its caller has proved. Links with no caller pass: a dialled
    /// link's peer was checked in the handshake, and a plain link has no roles.
    pub(crate) fn check(&self, caller: Option<Role>, body: &[u8]) -> Result<(), Forbidden> {
        match (self, caller) {
            (Self::Mutual(ours), Some(caller)) => access::check(caller, ours.role(), body),
            _ => Ok(()),
        }
    }

    /// Wraps a socket that a listener has accepted.
    pub(crate) fn accepted(&self, socket: TcpStream) -> io::Result<Arc<dyn Stream>> {
        Ok(match self {
            Self::Mutual(credentials) => {
                SockRef::from(&socket).set_tcp_notsent_lowat(MAX_UNSENT_CIPHERTEXT_BYTES)?;
                Arc::new(Tls::accept(socket, credentials)?)
            }
            Self::Loopback => {
                if let Err(error) = same_user::check_caller(&socket) {
                    if let Some(reason) = SecurityError::within(&error) {
                        _ = (&socket).write(&refusal(reason.to_string()));
                    }
                    return Err(error);
                }
                Arc::new(Plain::new(socket))
            }
            Self::Insecure => Arc::new(Plain::new(socket)),
        })
    }

    /// Wraps a socket that is connecting.
    pub(crate) fn dialled(&self, socket: TcpStream, dial: &Dial) -> io::Result<Arc<dyn Stream>> {
        Ok(match self {
            Self::Mutual(credentials) => Arc::new(Tls::dial(socket, credentials, &dial.address, dial.peer)?),
            Self::Loopback => Arc::new(Dialled::new(socket)),
            Self::Insecure => Arc::new(socket),
        })
    }

    /// Shakes hands on a blocking socket, and fails unless the caller's role has the permission that is
    /// `needed`. For a server with a thread for each caller.
    pub fn accepted_blocking(
        &self,
        socket: impl Duplex + AsFd + 'static,
        needed: Permission,
    ) -> io::Result<Box<dyn Duplex>> {
        if let Self::Loopback = self {
            same_user::check_caller(&socket)?;
        }
        let Self::Mutual(credentials) = self else { return Ok(Box::new(socket)) };
        let mut tls = Tls::accept(socket, credentials)?;
        let caller = tls.shake_hands()?.expect("a caller has a role");
        needed.check(caller).map_err(SecurityError::Forbidden)?;
        Ok(Box::new(tls))
    }

    pub fn dialled_blocking(
        &self,
        socket: std::net::TcpStream,
        address: &str,
        peer: Role,
    ) -> io::Result<Box<dyn Duplex>> {
        if let Self::Loopback = self {
            same_user::check_dialled(&socket)?;
        }
        let Self::Mutual(credentials) = self else { return Ok(Box::new(socket)) };
        let mut tls = Tls::dial(socket, credentials, address, peer)?;
        tls.shake_hands()?;
        Ok(Box::new(tls))
    }
}
