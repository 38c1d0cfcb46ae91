//! The kinds of socket that a node listens on and dials.

use std::{
    fs,
    io::{self, Read, Write},
    net::SocketAddr,
    os::fd::AsRawFd,
    path::Path,
    time::Duration,
};

use mio::{
    event::Source,
    net::{TcpListener, TcpStream, UnixListener, UnixStream},
};
use reshuffle_folder::Folder;
use reshuffle_wire::access::Role;
use socket2::{Domain, SockRef, Socket, TcpKeepalive, Type};

use crate::{
    resolver::{Dial, resolve},
    security::Security,
};

/// A thousand workers may find a new master at the same instant.
const BACKLOG: i32 = 4096;
/// The kernel grows a socket's buffer to hold what is awaited.
const MAX_AWAITED_BYTES: usize = 2 << 20;

pub trait Stream: Read + Write {
    fn source(&mut self) -> &mut dyn Source;

    /// Until this is over nothing can be written, and it is reading that moves it on.
    fn is_handshaking(&self) -> bool {
        false
    }

    /// The role that the peer has proved, if it was the peer that dialled. Plain links prove nothing.
    fn caller(&self) -> Option<Role> {
        None
    }

    /// Lets the poll stay silent until this many bytes can be read, or the stream ends. With 0, any will do.
    fn wake_after(&mut self, _bytes: usize) -> io::Result<()> {
        Ok(())
    }
}

/// A socket that is still connecting may say either.
pub fn is_not_ready(error: &io::Error) -> bool {
    matches!(error.kind(), io::ErrorKind::WouldBlock | io::ErrorKind::NotConnected)
}

impl Stream for TcpStream {
    fn source(&mut self) -> &mut dyn Source {
        self
    }

    /// The kernel wakes us sooner if its buffer or its window runs out.
    fn wake_after(&mut self, bytes: usize) -> io::Result<()> {
        let mark = bytes.clamp(1, MAX_AWAITED_BYTES) as libc::c_int;
        let (value, size) = ((&raw const mark).cast(), size_of_val(&mark) as libc::socklen_t);
        // SAFETY: the descriptor is open, and `value` points to `size` bytes that outlive the call.
        match unsafe { libc::setsockopt(self.as_raw_fd(), libc::SOL_SOCKET, libc::SO_RCVLOWAT, value, size) }
        {
            0 => Ok(()),
            _ => Err(io::Error::last_os_error()),
        }
    }
}

impl Stream for UnixStream {
    fn source(&mut self) -> &mut dyn Source {
        self
    }
}

/// Stands in for a socket while its name is looked up. It is never ready, so messages wait behind it.
pub struct Unresolved;

impl Read for Unresolved {
    fn read(&mut self, _: &mut [u8]) -> io::Result<usize> {
        Err(io::ErrorKind::WouldBlock.into())
    }
}

impl Write for Unresolved {
    fn write(&mut self, _: &[u8]) -> io::Result<usize> {
        Err(io::ErrorKind::WouldBlock.into())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

impl Stream for Unresolved {
    fn source(&mut self) -> &mut dyn Source {
        unreachable!("it is replaced by a socket, and never registered with a poll")
    }
}

pub enum Listener {
    Tcp(TcpListener),
    Unix(UnixListener),
}

impl Listener {
    pub fn tcp(address: &str, security: &Security) -> io::Result<(Self, SocketAddr)> {
        let address = resolve(address)?;
        security.permit(address)?;
        let socket = Socket::new(Domain::for_address(address), Type::STREAM.nonblocking(), None)?;
        socket.set_reuse_address(true)?;
        socket.bind(&address.into())?;
        socket.listen(BACKLOG)?;
        let listener = TcpListener::from_std(socket.into());
        listener.local_addr().map(|address| (Self::Tcp(listener), address))
    }

    /// The caller must own the folder, since a socket that an earlier process left there is replaced.
    pub fn unix(path: &Path) -> io::Result<Self> {
        let (folder, name) = path.parent().zip(path.file_name()).ok_or(io::ErrorKind::InvalidInput)?;
        _ = fs::remove_file(path);
        let folder = Folder::open(folder)?;
        UnixListener::bind(folder.entry(name)).map(Self::Unix)
    }

    pub fn source(&mut self) -> &mut dyn Source {
        match self {
            Self::Tcp(listener) => listener,
            Self::Unix(listener) => listener,
        }
    }

    pub fn accept(&self, security: &Security) -> io::Result<Box<dyn Stream>> {
        match self {
            Self::Tcp(listener) => security.accepted(tuned(listener.accept()?.0)?),
            Self::Unix(listener) => Ok(Box::new(listener.accept()?.0)),
        }
    }
}

/// Starts to connect to `address`, which is what the dial's name resolved to.
pub fn connect(dial: &Dial, address: SocketAddr, security: &Security) -> io::Result<Box<dyn Stream>> {
    security.permit(address)?;
    security.dialled(tuned(TcpStream::connect(address)?)?, dial)
}

fn tuned(stream: TcpStream) -> io::Result<TcpStream> {
    stream.set_nodelay(true)?;
    // Frees the links of machines that vanished, on which neither side has reason to speak.
    let keepalive =
        TcpKeepalive::new().with_time(Duration::from_secs(60)).with_interval(Duration::from_secs(10));
    SockRef::from(&stream).set_tcp_keepalive(&keepalive)?;
    Ok(stream)
}
