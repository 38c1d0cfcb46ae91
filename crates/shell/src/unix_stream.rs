//! A connection from a trainer, over which a descriptor can be passed.

use std::{
    io::{self, IoSlice, Read, Write},
    mem::MaybeUninit,
    sync::Arc,
};

use mio::event::Source;
use reshuffle_list::List;
use rustix::net::{SendAncillaryBuffer, SendAncillaryMessage, SendFlags, sendmsg};

use crate::stream::Stream;

pub struct UnixStream {
    socket: mio::net::UnixStream,
    /// Its descriptor goes with the next bytes that are written.
    attached: Option<Arc<List>>,
}

impl UnixStream {
    pub fn new(socket: mio::net::UnixStream) -> Self {
        Self { socket, attached: None }
    }
}

impl Stream for UnixStream {
    fn source(&mut self) -> &mut dyn Source {
        &mut self.socket
    }

    fn attach(&mut self, list: Arc<List>) {
        self.attached = Some(list);
    }
}

impl Read for UnixStream {
    fn read(&mut self, into: &mut [u8]) -> io::Result<usize> {
        self.socket.read(into)
    }
}

impl Write for UnixStream {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.write_vectored(&[IoSlice::new(bytes)])
    }

    fn write_vectored(&mut self, pieces: &[IoSlice]) -> io::Result<usize> {
        let Some(descriptor) = self.attached.as_ref().and_then(|list| list.descriptor()) else {
            return self.socket.write_vectored(pieces);
        };
        let (descriptors, mut space) = ([descriptor], [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(1))]);
        let mut control = SendAncillaryBuffer::new(&mut space);
        control.push(SendAncillaryMessage::ScmRights(&descriptors));
        let written = sendmsg(&self.socket, pieces, &mut control, SendFlags::NOSIGNAL)?;
        self.attached = None;
        Ok(written)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
