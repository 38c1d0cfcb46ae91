//! Asking a master something, as `status` and `members` do.

use std::{
    io::{self, Read, Write},
    net::TcpStream,
    time::Duration,
};

use reshuffle_wire::{
    control::{FromMaster, Order, ToMaster},
    message,
    status::Status,
};

use crate::socket::resolve;

#[derive(Debug)]
pub enum OperatorError {
    /// No leading master answered at that address.
    Unreachable(io::Error),
    Refused(String),
}

pub fn ask(master: &str, request: &ToMaster, timeout: Duration) -> Result<Status, OperatorError> {
    match exchange(master, request, timeout).map_err(OperatorError::Unreachable)? {
        Order::Status(status) => Ok(*status),
        Order::Refused(line) => Err(OperatorError::Refused(line)),
        _ => Err(OperatorError::Unreachable(io::Error::other("it is not a master"))),
    }
}

fn exchange(master: &str, request: &ToMaster, timeout: Duration) -> io::Result<Order> {
    let mut stream = TcpStream::connect_timeout(&resolve(master)?, timeout)?;
    stream.set_read_timeout(Some(timeout))?;
    stream.write_all(&message::encode(request))?;
    let mut prefix = [0; message::LENGTH_BYTES];
    stream.read_exact(&mut prefix)?;
    let mut body = vec![0; message::body_length(prefix).map_err(io::Error::other)?];
    stream.read_exact(&mut body)?;
    Ok(message::decode::<FromMaster>(&body).map_err(io::Error::other)?.order)
}
