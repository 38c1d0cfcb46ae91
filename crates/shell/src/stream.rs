//! What the event loop needs from a socket, with or without TLS.

use std::{
    io::{self, IoSlice, Read, Write},
    os::fd::{AsFd, AsRawFd},
    sync::Arc,
};

use mio::net::TcpStream;
use reshuffle_list::List;
use reshuffle_wire::access::Role;

/// Bounds [`Stream::wake_after`], since the kernel grows a socket's buffer to hold what is awaited.
const MAX_AWAITED_BYTES: usize = 2 << 20;

/// A non-blocking stream of bytes. One thread may receive while another sends.
pub trait Stream: AsFd + Send + Sync {
    /// As [`Read::read`].
    fn receive(&self, into: &mut [u8]) -> io::Result<usize>;

    /// As [`Write::write_vectored`].
    fn send(&self, pieces: &[IoSlice]) -> io::Result<usize>;

    /// Writes what TLS has taken, and the socket had no room for.
    fn send_buffered(&self) -> io::Result<()> {
        Ok(())
    }

    /// Whether the TLS handshake is still under way. Until it ends nothing can be written, and reading
    /// moves it on.
    fn is_handshaking(&self) -> bool {
        false
    }

    /// The role that the peer has proved, if it was the peer that dialled. Plain links prove nothing.
    fn caller(&self) -> Option<Role> {
        None
    }

    /// Passes the list's descriptor with the next bytes that are written. Only a Unix socket can.
    fn attach(&self, _list: Arc<List>) {}

    /// Lifts any bound of ours on what waits in the socket, so that a long message can be sent in one go.
    fn fill_the_socket(&self) -> io::Result<()> {
        Ok(())
    }

    /// Keeps the poll silent until this many bytes can be read, or the stream ends. With 0, any will do.
    fn wake_after(&self, _bytes: usize) -> io::Result<()> {
        Ok(())
    }
}

/// Whether the error only means "try again later". A socket that is still connecting may give either kind.
pub fn is_not_ready(error: &io::Error) -> bool {
    matches!(error.kind(), io::ErrorKind::WouldBlock | io::ErrorKind::NotConnected)
}

impl Stream for TcpStream {
    fn receive(&self, into: &mut [u8]) -> io::Result<usize> {
        Read::read(&mut &*self, into)
    }

    fn send(&self, pieces: &[IoSlice]) -> io::Result<usize> {
        Write::write_vectored(&mut &*self, pieces)
    }

    /// Sets the socket's low-water mark. The kernel still wakes the poll if its buffer or window runs out.
    fn wake_after(&self, bytes: usize) -> io::Result<()> {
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
