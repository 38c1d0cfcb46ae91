//! A connection from a trainer, over which a descriptor can be passed.

use std::{
    io::{self, IoSlice, Read, Write},
    mem::MaybeUninit,
    os::fd::{AsFd, BorrowedFd},
    sync::{Arc, Mutex, PoisonError},
};

use reshuffle_list::List;
use rustix::net::{SendAncillaryBuffer, SendAncillaryMessage, SendFlags, sendmsg};

use crate::stream::Stream;

pub struct UnixStream {
    socket: mio::net::UnixStream,
    /// The list's descriptor goes with the next bytes that are written.
    attached: Mutex<Option<Arc<List>>>,
}

impl UnixStream {
    pub fn new(socket: mio::net::UnixStream) -> Self {
        Self { socket, attached: Mutex::default() }
    }
}

impl AsFd for UnixStream {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.socket.as_fd()
    }
}

impl Stream for UnixStream {
    fn receive(&self, into: &mut [u8]) -> io::Result<usize> {
        (&self.socket).read(into)
    }

    fn attach(&self, list: Arc<List>) {
        *self.attached.lock().unwrap_or_else(PoisonError::into_inner) = Some(list);
    }

    fn send(&self, pieces: &[IoSlice]) -> io::Result<usize> {
        let mut attached = self.attached.lock().unwrap_or_else(PoisonError::into_inner);
        let Some(descriptor) = attached.as_ref().and_then(|list| list.descriptor()) else {
            return (&self.socket).write_vectored(pieces);
        };
        let (descriptors, mut space) =
            ([descriptor], [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(1))]);
        let mut control = SendAncillaryBuffer::new(&mut space);
        control.push(SendAncillaryMessage::ScmRights(&descriptors));
        let written = sendmsg(&self.socket, pieces, &mut control, SendFlags::NOSIGNAL)?;
        *attached = None;
        Ok(written)
    }
}
