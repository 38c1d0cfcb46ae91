//! A sign that a rank has been handed a slice, which shows while its process is paused and outlasts the worker's disk.
//!
//! It is a name that the kernel frees when the process, and those that it has forked, have ended. Anybody can take such
//! a name, and a worker in another network namespace sees none. So it may only make a worker wait for that rank.

use std::{
    io,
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

fn name(socket: &Path, LocalRank { index, of }: LocalRank) -> io::Result<SocketAddr> {
    let place = blake3::hash(socket.canonicalize()?.as_os_str().as_bytes()).to_hex();
    SocketAddr::from_abstract_name(format!("reshuffle-rank-{index}-of-{of}-{place}"))
}
