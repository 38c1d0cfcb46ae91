//! A sign that a rank has been handed a slice, which shows while its process is paused and outlasts the worker's disk.
//!
//! It is a name that the kernel frees when the process, and those that it has forked, have ended. Anybody can take such
//! a name, and a worker in another network namespace sees none. So it may only make a worker wait for that rank.

use std::{
    fs, io,
    os::{
        linux::net::SocketAddrExt,
        unix::{
            ffi::OsStrExt,
            net::{SocketAddr, UnixDatagram},
        },
    },
    path::Path,
};

use reshuffle_wire::local::LocalRank;

/// The mark lasts as long as the result. It fails while another process has it.
pub(crate) fn set_mark(socket: &Path, rank: LocalRank) -> io::Result<UnixDatagram> {
    UnixDatagram::bind_addr(&name(socket, rank)?)
}

/// Whether a process lives that a worker at `socket` has handed a slice as this rank.
pub fn is_marked(socket: &Path, rank: LocalRank) -> bool {
    name(socket, rank).and_then(|name| UnixDatagram::unbound()?.connect_addr(&name)).is_ok()
}

/// Whether this network namespace is known to have no process that a worker at `socket` has handed a slice.
pub(crate) fn none_is_marked(socket: &Path) -> bool {
    let (Ok(place), Ok(names)) = (place(socket), fs::read("/proc/thread-self/net/unix")) else {
        return false;
    };
    !names.split(|it| *it == b'\n').any(|line| line.ends_with(place.as_bytes()))
}

fn name(socket: &Path, LocalRank { index, of }: LocalRank) -> io::Result<SocketAddr> {
    SocketAddr::from_abstract_name(format!("reshuffle-rank-{index}-of-{of}-{}", place(socket)?))
}

fn place(socket: &Path) -> io::Result<String> {
    Ok(blake3::hash(socket.canonicalize()?.as_os_str().as_bytes()).to_hex().to_string())
}
