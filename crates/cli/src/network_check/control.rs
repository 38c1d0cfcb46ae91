//! The connection between the sender and one worker: a line of JSON for each message, so that any can gain
//! fields. After the hello, the sender asks and the worker answers.

use std::{
    io::{BufRead, BufReader, ErrorKind, Read, Write},
    net::{SocketAddr, TcpStream},
    time::Duration,
};

use anyhow::{Context, Result, bail, ensure};
use reshuffle_multicast::{
    datagram::{Key, ReceiverId},
    groups::Groups,
};
use reshuffle_shell::security::{Duplex, Security};
use reshuffle_wire::access::{CHECK_NETWORK, Role};
use serde::{Deserialize, Serialize, de::DeserializeOwned};

pub const VERSION: u32 = 1;
/// For whatever the other side does at once.
pub const ANSWER_WITHIN: Duration = Duration::from_secs(30);
const MAX_LINE_BYTES: u64 = 64 << 10;

#[derive(Serialize, Deserialize)]
pub struct Hello {
    pub version: u32,
    pub name: String,
}

#[derive(Serialize, Deserialize)]
pub enum Order {
    /// Answered by [`Joined`].
    Join(Invitation),
    /// Answered by [`Counts`].
    Count,
    /// The test is over.
    Finish { problems: Vec<String> },
    /// This worker is not let in, for this reason.
    Refused(String),
}

#[derive(Serialize, Deserialize)]
pub struct Invitation {
    pub groups: Groups,
    pub port: u16,
    pub key: Key,
    pub receiver: ReceiverId,
    /// How long the stream lasts, during which no order comes.
    pub duration: Duration,
}

/// A worker that cannot do what it is asked says why.
pub type Answer<T> = Result<T, String>;

#[derive(Serialize, Deserialize)]
pub struct Joined {
    pub interface: String,
    pub buffer_bytes: u64,
}

/// Totals since the worker joined.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Counts {
    /// The number heard of the groups that it has joined.
    pub groups_heard: u32,
    /// The largest IP packet that has arrived.
    pub mtu: u32,
    /// The datagrams of the stream, each counted once.
    pub datagrams: u64,
    pub duplicates: u64,
    /// From the stream's first datagram to its latest.
    pub span: Duration,
    /// These three are the kernel's, and start from any value.
    pub interface_bytes: u64,
    pub overflows: u64,
    pub cpu: Duration,
}

pub struct Link {
    stream: BufReader<Box<dyn Duplex>>,
    /// The socket under `stream`.
    socket: TcpStream,
    pub local: SocketAddr,
    pub peer: SocketAddr,
}

impl Link {
    pub fn accepted(socket: TcpStream, security: &Security) -> Result<Self> {
        Self::new(socket, |socket| security.accepted_blocking(socket, CHECK_NETWORK))
    }

    pub fn dialled(socket: TcpStream, address: &str, security: &Security) -> Result<Self> {
        Self::new(socket, |socket| security.dialled_blocking(socket, address, Role::Sender))
    }

    fn new(
        socket: TcpStream,
        secure: impl FnOnce(TcpStream) -> std::io::Result<Box<dyn Duplex>>,
    ) -> Result<Self> {
        socket.set_nodelay(true)?;
        socket.set_read_timeout(Some(ANSWER_WITHIN))?;
        socket.set_write_timeout(Some(ANSWER_WITHIN))?;
        let (local, peer) = (socket.local_addr()?, socket.peer_addr()?);
        Ok(Self { stream: BufReader::new(secure(socket.try_clone()?)?), socket, local, peer })
    }

    pub fn send(&mut self, message: &impl Serialize) -> Result<()> {
        let mut line = serde_json::to_vec(message)?;
        line.push(b'\n');
        let stream = self.stream.get_mut();
        // Not an `io::Error`, lest a broken pipe pass for that of our own output.
        stream.write_all(&line).and_then(|()| stream.flush()).or_else(|error| bail!("it hung up: {error}"))
    }

    pub fn receive<T: DeserializeOwned>(&mut self, within: Duration) -> Result<T> {
        self.socket.set_read_timeout(Some(within))?;
        let mut line = Vec::new();
        match self.stream.by_ref().take(MAX_LINE_BYTES).read_until(b'\n', &mut line) {
            Err(error) if error.kind() == ErrorKind::WouldBlock => bail!("it was silent for {within:.0?}"),
            outcome => ensure!(outcome? > 0, "it hung up"),
        }
        serde_json::from_slice(&line).ok().context(
            "it said what this program cannot read; give both sides the same version and the same --credentials",
        )
    }
}
