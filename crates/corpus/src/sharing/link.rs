//! A blocking connection to a sender, and what is said on it. Each message is a length and a sealed value.

use std::{
    io::{self, BufReader, ErrorKind, Read, Write},
    net::{SocketAddr, TcpStream, ToSocketAddrs},
    ops::Range,
    sync::{Arc, Weak},
    time::Duration,
};

use reshuffle_plan::SampleId;
use serde::{Deserialize, Serialize, de::DeserializeOwned};

use super::{
    black_holes::{PADDING, Packets, greet_around, is_silence},
    task::{Method, Task},
};
use crate::{
    Edition, manifest,
    seal::{seal, unseal},
    source::File,
};

/// Raise it when a message changes.
const VERSION: u8 = 7;
const MAX_MESSAGE_BYTES: usize = 64 << 20;
/// How long a sender may keep a caller waiting for its next bytes.
pub const SILENT_AFTER: Duration = Duration::from_secs(10);
/// How often a caller that waits asks its [`Watcher`] whether to go on.
pub const LOOK_EVERY: Duration = Duration::from_millis(200);
/// A server closes a link that is idle for so long, since its caller may be gone.
const IDLE_FOR: Duration = Duration::from_secs(600);

pub trait Duplex: Read + Write + Send {}
impl<S: Read + Write + Send> Duplex for S {}

/// Says whom a process may talk to, and proves who that is.
pub trait Guard: Send + Sync {
    fn permit(&self, address: SocketAddr) -> io::Result<()>;

    /// Fails unless a sender of the job answers.
    fn dialled(&self, socket: TcpStream, address: &str) -> io::Result<Box<dyn Duplex>>;

    /// Fails unless the caller soon proves that it may read the corpus.
    fn accepted(&self, socket: Arc<TcpStream>) -> io::Result<Box<dyn Duplex>>;

    /// Hangs up on a caller that has proved nothing yet, if there is one.
    fn make_room(&self);
}

/// The first message on a link. The answer is whether the sender takes it. [`PADDING`] follows both the message and a
/// yes, so a link opens only if its packets pass both ways.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Hello {
    /// The versions of these messages, of the manifest, and of the compressor.
    versions: (u8, u8, String),
    /// The digest of the manifest whose samples are wanted. `None` for indexing, and for a manifest itself.
    pub digest: Option<[u8; 32]>,
}

impl Hello {
    pub fn new(digest: Option<[u8; 32]>) -> Self {
        Self { versions: (VERSION, manifest::VERSION, reshuffle_compression::compressor()), digest }
    }
}

#[derive(Serialize, Deserialize)]
pub enum Request {
    /// Answered by a stream of [`Progress`](super::task::Progress).
    Index { method: Box<Method>, room_for_mirrors: Option<u64>, tasks: Vec<Task> },
    /// Answered by a [`Supply`] for each, and then the bytes of those that are held.
    Read(Vec<Piece>),
    /// The sample came with the wrong hash. Answered once a damaged copy is deleted.
    Check(SampleId),
    /// As `Read`, from a sender that will want too few samples to make a mirror for them.
    ReadFew(Vec<Piece>),
    /// Answered by the edition and the length of this manifest, if the sender has it.
    Offer(Edition),
    /// As `Offer`, and its bytes follow.
    Manifest(Edition),
    /// Answered by whether the sender wants this [stripe](super::stripes), which then follows.
    Keep { method: Box<Method>, file: File, bytes: Range<u64> },
}

/// Some bytes of a sample.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Piece {
    pub sample: SampleId,
    pub offset: u64,
    pub bytes: u64,
}

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub enum Supply {
    Held,
    /// The copy is being made.
    Later,
    /// The caller must go to the storage itself.
    Absent,
}

/// Follows all links to one sender, so that what one has found out ends the others' waits.
pub trait Watcher: Send + Sync {
    fn note_sign(&self);

    /// Those that links to the sender should have now.
    fn packets(&self) -> Packets;

    fn is_worth_waiting_for(&self, silent_for: Duration) -> bool;
}

/// A caller's stream, whose socket times out at every look. The looks are counted, so the caller's own pause is no silence.
struct Watched {
    stream: Box<dyn Duplex>,
    packets: Packets,
    watcher: Weak<dyn Watcher>,
}

impl Read for Watched {
    fn read(&mut self, into: &mut [u8]) -> io::Result<usize> {
        let mut silent_for = Duration::ZERO;
        loop {
            let (outcome, watcher) = (self.stream.read(into), self.watcher.upgrade());
            silent_for += LOOK_EVERY;
            match (&outcome, watcher) {
                (Ok(1..), Some(watcher)) => watcher.note_sign(),
                (Err(_), Some(watcher))
                    if (self.packets, watcher.packets()) == (Packets::Large, Packets::Small) =>
                {
                    return Err(io::Error::other("large packets get no answer"));
                }
                (Err(error), Some(watcher))
                    if error.kind() == ErrorKind::WouldBlock && watcher.is_worth_waiting_for(silent_for) =>
                {
                    continue;
                }
                _ => {}
            }
            return outcome;
        }
    }
}

impl Write for Watched {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.stream.write(bytes)
    }

    fn flush(&mut self) -> io::Result<()> {
        self.stream.flush()
    }
}

pub struct Link {
    stream: BufReader<Box<dyn Duplex>>,
    /// Known only to the caller.
    pub packets: Packets,
}

impl Link {
    pub fn dial(address: &str, guard: &Arc<dyn Guard>, hello: &Hello) -> io::Result<Self> {
        Self::greet(address, guard, hello, SILENT_AFTER).map(|(link, _)| link)
    }

    /// Each step of the greeting may take the `patience`. From then on the `watcher` decides how long a read waits.
    pub fn dial_watched(
        address: &str,
        guard: &Arc<dyn Guard>,
        hello: &Hello,
        patience: Duration,
        watcher: Weak<dyn Watcher>,
    ) -> io::Result<Self> {
        let (Self { stream, packets }, socket) = Self::greet(address, guard, hello, patience)?;
        socket.set_read_timeout(Some(LOOK_EVERY))?;
        let watched = Watched { stream: stream.into_inner(), packets, watcher };
        Ok(Self { stream: BufReader::new(Box::new(watched)), packets })
    }

    fn greet(
        address: &str,
        guard: &Arc<dyn Guard>,
        hello: &Hello,
        patience: Duration,
    ) -> io::Result<(Self, TcpStream)> {
        let (name, guard, hello) = (address.to_owned(), guard.clone(), hello.clone());
        greet_around(address, patience, move |packets, patience| {
            Self::greet_in(packets, &name, &*guard, &hello, patience)
        })
    }

    fn greet_in(
        packets: Packets,
        address: &str,
        guard: &dyn Guard,
        hello: &Hello,
        patience: Duration,
    ) -> io::Result<(Self, TcpStream)> {
        let mut addresses = Vec::from_iter(address.to_socket_addrs()?);
        addresses.sort_by_key(SocketAddr::is_ipv6);
        let connect = |it| guard.permit(it).and_then(|()| packets.connect(it, patience));
        // One address's refusal does not make up for another's silence.
        let first_to_answer = |earlier: io::Result<_>, next| {
            earlier.or_else(|error| connect(next).map_err(|it| if is_silence(&error) { error } else { it }))
        };
        let socket = addresses.into_iter().fold(Err(ErrorKind::NotFound.into()), first_to_answer)?;
        prepare(&socket)?;
        socket.set_read_timeout(Some(patience))?;
        let mut link = Self { stream: BufReader::new(guard.dialled(socket.try_clone()?, address)?), packets };
        link.send_with(hello, PADDING)?;
        if !link.receive::<bool>()? {
            return Err(io::Error::other(
                "it has not got this corpus, cannot read it, or is of another version",
            ));
        }
        link.receive_bytes(PADDING.len())?;
        socket.set_read_timeout(Some(SILENT_AFTER))?;
        Ok((link, socket))
    }

    /// The caller's hello has yet to be [answered](Self::answer_hello).
    pub fn accept(socket: TcpStream, guard: &dyn Guard) -> io::Result<(Self, Hello)> {
        prepare(&socket)?;
        let socket = Arc::new(socket);
        let mut link =
            Self { stream: BufReader::new(guard.accepted(socket.clone())?), packets: Packets::Large };
        let hello: Hello = link.receive()?;
        if hello.versions.0 == VERSION {
            link.receive_bytes(PADDING.len())?;
        }
        socket.set_read_timeout(Some(IDLE_FOR))?;
        socket.set_write_timeout(Some(IDLE_FOR))?;
        Ok((link, hello))
    }

    pub fn answer_hello(&mut self, is_taken: bool) -> io::Result<()> {
        self.send_with(&is_taken, if is_taken { PADDING } else { &[] })
    }

    pub fn send<T: Serialize>(&mut self, message: &T) -> io::Result<()> {
        self.send_with(message, &[])
    }

    /// The `bytes` follow the message as they are.
    pub fn send_with<T: Serialize>(&mut self, message: &T, bytes: &[u8]) -> io::Result<()> {
        let (sealed, stream) = (seal(message, 0), self.stream.get_mut());
        stream.write_all(&[&(sealed.len() as u32).to_le_bytes()[..], &sealed].concat())?;
        self.send_bytes(bytes)
    }

    pub fn send_bytes(&mut self, bytes: &[u8]) -> io::Result<()> {
        let stream = self.stream.get_mut();
        stream.write_all(bytes)?;
        stream.flush()
    }

    pub fn receive<T: DeserializeOwned>(&mut self) -> io::Result<T> {
        let mut length = [0; 4];
        self.stream.read_exact(&mut length)?;
        let sealed = self.receive_bounded(u32::from_le_bytes(length) as usize)?;
        Ok(unseal(&sealed, 0).ok_or(ErrorKind::InvalidData)?)
    }

    /// For a length that the other end has named.
    pub fn receive_bounded(&mut self, length: usize) -> io::Result<Vec<u8>> {
        self.receive_bytes(Some(length).filter(|&it| it <= MAX_MESSAGE_BYTES).ok_or(ErrorKind::InvalidData)?)
    }

    pub fn receive_bytes(&mut self, length: usize) -> io::Result<Vec<u8>> {
        let mut bytes = vec![0; length];
        self.stream.read_exact(&mut bytes).map(|()| bytes)
    }
}

fn prepare(socket: &TcpStream) -> io::Result<()> {
    socket.set_nodelay(true)?;
    socket.set_read_timeout(Some(SILENT_AFTER))?;
    socket.set_write_timeout(Some(SILENT_AFTER))
}
