//! Each sync, and each asynchronous read, is one exchange on the test's socket. "sync PID DESCRIPTOR" or "read PID
//! DESCRIPTOR" goes out, and an errno or 0 comes back. A sync adds the start and the end of each write in flight.

use std::{
    env,
    ffi::c_int,
    io::{self, Read, Write},
    ops::Range,
    os::{
        linux::net::SocketAddrExt,
        unix::net::{SocketAddr, UnixStream},
    },
    process,
};

const SOCKET_VARIABLE: &str = "TEST_DISK_SOCKET";
const MOST_RESENDS: usize = 3;

#[unsafe(no_mangle)]
extern "C" fn fsync(descriptor: c_int) -> c_int {
    ask("sync", descriptor, &crate::aio::writes_in_flight(descriptor)).map_or(0, crate::fail)
}

#[unsafe(no_mangle)]
extern "C" fn fdatasync(descriptor: c_int) -> c_int {
    fsync(descriptor)
}

/// Returns the errno that the test wants the call to fail with, if any.
pub fn ask(call: &str, descriptor: c_int, in_flight: &[Range<i64>]) -> Option<c_int> {
    let in_flight = String::from_iter(in_flight.iter().map(|it| format!(" {} {}", it.start, it.end)));
    let (request, mut errno) = (format!("{call} {} {descriptor}{in_flight}\n", process::id()), [0]);
    // A program may outlive a failed call, and a test would then not notice that its disk is broken.
    if let Err(error) = deliver(&request).and_then(|mut test| test.read_exact(&mut errno)) {
        eprintln!("the test's disk at ${SOCKET_VARIABLE} does not answer: {error}");
        process::abort()
    }
    (errno[0] != 0).then_some(errno[0].into())
}

/// The test cannot have acted on a request if it hung up before that was written, so only then is it sent again.
fn deliver(request: &str) -> io::Result<UnixStream> {
    let address = SocketAddr::from_abstract_name(env::var(SOCKET_VARIABLE).map_err(io::Error::other)?)?;
    let mut resends = 0;
    loop {
        let mut test = UnixStream::connect_addr(&address)?;
        match test.write_all(request.as_bytes()) {
            Err(error) if error.kind() == io::ErrorKind::BrokenPipe && resends < MOST_RESENDS => resends += 1,
            outcome => return outcome.map(|()| test),
        }
        eprintln!("the test's disk hung up before it was asked; asking again");
    }
}
