//! Each sync is one exchange on the test's socket: "PID DESCRIPTOR" out, and an errno or 0 back.

use std::{
    env,
    ffi::c_int,
    io::{self, Read, Write},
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
    match ask_the_test(descriptor) {
        Ok(0) => 0,
        Ok(errno) => crate::fail(errno.into()),
        // A program may outlive a failed sync, and a test would then not notice that its disk is broken.
        Err(error) => {
            eprintln!("the test's disk at ${SOCKET_VARIABLE} does not answer: {error}");
            process::abort()
        }
    }
}

#[unsafe(no_mangle)]
extern "C" fn fdatasync(descriptor: c_int) -> c_int {
    fsync(descriptor)
}

fn ask_the_test(descriptor: c_int) -> io::Result<u8> {
    let mut errno = [0];
    deliver(&format!("{} {descriptor}\n", process::id()))?.read_exact(&mut errno)?;
    Ok(errno[0])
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
