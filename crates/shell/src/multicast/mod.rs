//! UDP multicast sockets, which need no privilege. journal/multicast.md says why they are set up as they are.

mod filter;
mod intake;
mod interface;
mod lanes;
mod link;
mod outlet;
mod receiver;
mod sender;

use std::{io, os::fd::AsFd, time::Duration};

pub use reshuffle_wire::multicast::{ETHERNET_HEADER_BYTES, IP_UDP_HEADER_BYTES};
use rustix::event::{PollFd, PollFlags, Timespec, poll};

pub use self::{
    interface::Interface,
    receiver::{MulticastReceiver, receive_buffer_overflows},
    sender::MulticastSender,
};
pub(crate) use self::{link::MulticastLink, outlet::MulticastOutlet};

/// Returns false if the socket is still not ready after `timeout`.
fn await_ready(socket: impl AsFd, ready: PollFlags, timeout: Duration) -> io::Result<bool> {
    let timeout = Timespec::try_from(timeout).map_err(io::Error::other)?;
    Ok(rustix::io::retry_on_intr(|| poll(&mut [PollFd::new(&socket, ready)], Some(&timeout)))? > 0)
}
