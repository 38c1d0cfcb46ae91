//! Listens on, accepts and dials sockets.

use std::{fs, io, net::SocketAddr, path::Path, sync::Arc, time::Duration};

use mio::{
    event::Source,
    net::{TcpListener, TcpStream, UnixListener},
};
use reshuffle_folder::Folder;
use socket2::{Domain, SockRef, Socket, TcpKeepalive, Type};

use crate::{
    addresses,
    resolver::{Dial, resolve},
    security::Security,
    stream::Stream,
    unix_stream::UnixStream,
};

/// Long, since a thousand workers may find a new master at the same instant.
const BACKLOG: i32 = 4096;
/// Without options, which TCP takes out of the segment by itself.
const IP_TCP_HEADER_BYTES: u16 = 40;

pub enum Listener {
    Tcp(TcpListener),
    Unix(UnixListener),
}

impl Listener {
    /// Also returns the address that was bound, which tells the port if 0 was asked for.
    pub fn tcp(address: &str, security: &Security) -> io::Result<(Self, SocketAddr)> {
        let address = resolve(address)?;
        security.permit(address)?;
        let listener = addresses::listen(address, BACKLOG)?;
        listener.set_nonblocking(true)?;
        let listener = TcpListener::from_std(listener);
        listener.local_addr().map(|address| (Self::Tcp(listener), address))
    }

    /// Replaces any socket that an earlier process left at the path, so the caller must own the folder.
    pub fn unix(path: &Path) -> io::Result<Self> {
        let (folder, name) = path.parent().zip(path.file_name()).ok_or(io::ErrorKind::InvalidInput)?;
        _ = fs::remove_file(path);
        let folder = Folder::open(folder)?;
        UnixListener::bind(folder.entry(name)).map(Self::Unix)
    }

    /// Neither end of a link that is accepted from now on will send a packet beyond `mtu`, if there is one.
    pub fn keep_to(&self, mtu: Option<u16>) -> io::Result<()> {
        let segment_bytes = mtu.map_or(0, |mtu| mtu - IP_TCP_HEADER_BYTES);
        match self {
            Self::Tcp(listener) => SockRef::from(listener).set_tcp_mss(segment_bytes.into()),
            Self::Unix(_) => Ok(()),
        }
    }

    pub fn source(&mut self) -> &mut dyn Source {
        match self {
            Self::Tcp(listener) => listener,
            Self::Unix(listener) => listener,
        }
    }

    pub fn accept(&self, security: &Security) -> io::Result<Arc<dyn Stream>> {
        match self {
            Self::Tcp(listener) => security.accepted(with_options(listener.accept()?.0)?),
            Self::Unix(listener) => Ok(Arc::new(UnixStream::new(listener.accept()?.0))),
        }
    }
}

/// Starts to connect to `address`, which is what the dial's name resolved to. Neither end will send a packet beyond
/// `mtu`, if there is one.
pub fn connect(
    dial: &Dial,
    address: SocketAddr,
    mtu: Option<u16>,
    security: &Security,
) -> io::Result<Arc<dyn Stream>> {
    security.permit(address)?;
    let socket = Socket::new(Domain::for_address(address), Type::STREAM.nonblocking(), None)?;
    if let Some(mtu) = mtu {
        socket.set_tcp_mss((mtu - IP_TCP_HEADER_BYTES).into())?;
    }
    match socket.connect(&address.into()) {
        Err(error) if error.raw_os_error() != Some(libc::EINPROGRESS) => return Err(error),
        _ => {}
    }
    security.dialled(with_options(TcpStream::from_std(socket.into()))?, dial)
}

fn with_options(stream: TcpStream) -> io::Result<TcpStream> {
    stream.set_nodelay(true)?;
    // Keepalive frees an idle link whose other machine has vanished.
    let keepalive =
        TcpKeepalive::new().with_time(Duration::from_secs(60)).with_interval(Duration::from_secs(10));
    SockRef::from(&stream).set_tcp_keepalive(&keepalive)?;
    Ok(stream)
}
