//! Just enough HTTP for a scraper: one GET a connection, with time, memory and threads all bounded.

use std::{
    io::{self, Read, Write},
    net::{TcpListener, TcpStream},
    os::fd::{AsFd, BorrowedFd},
    sync::Arc,
    thread,
    time::{Duration, Instant},
};

use reshuffle_shell::security::Security;
use reshuffle_wire::access::READ_METRICS;

const MAX_CLIENTS: usize = 16;
const MAX_REQUEST_BYTES: usize = 8 << 10;
const CLIENT_TIMEOUT: Duration = Duration::from_secs(5);

pub struct Response {
    /// Such as "200 OK".
    pub status: &'static str,
    pub content_type: &'static str,
    pub body: String,
}

impl Response {
    pub fn text(status: &'static str, line: &str) -> Self {
        Self { status, content_type: "text/plain; charset=utf-8", body: format!("{line}\n") }
    }
}

/// Answers requests for ever. Each client has a thread, so that one that stalls cannot make the health check
/// fail.
pub fn serve(
    listener: &TcpListener,
    security: &Security,
    respond: impl Fn(&str) -> Response + Send + Sync + 'static,
) {
    let respond = Arc::new(respond);
    for stream in listener.incoming() {
        match stream {
            Ok(stream) if Arc::strong_count(&respond) <= MAX_CLIENTS => {
                let (respond, security) = (respond.clone(), security.clone());
                _ = thread::Builder::new().spawn(move || {
                    exchange(
                        security.accepted_blocking(DeadlineStream::new(stream), READ_METRICS)?,
                        &*respond,
                    )
                });
            }
            Ok(_) => {}
            Err(_) => thread::sleep(Duration::from_millis(100)),
        }
    }
}

fn exchange(mut stream: impl Read + Write, respond: &dyn Fn(&str) -> Response) -> io::Result<()> {
    let (mut buffer, mut filled) = ([0; MAX_REQUEST_BYTES], 0);
    let (Response { status, content_type, body }, wants_body) = loop {
        let read = stream.read(&mut buffer[filled..])?;
        filled += read;
        let mut headers = [httparse::EMPTY_HEADER; 64];
        let mut request = httparse::Request::new(&mut headers);
        match (request.parse(&buffer[..filled]), request.method, request.path) {
            (Ok(httparse::Status::Partial), ..) if read > 0 => {}
            (Ok(httparse::Status::Complete(_)), Some(method @ ("GET" | "HEAD")), Some(target)) => {
                break (respond(target.split('?').next().unwrap_or(target)), method == "GET");
            }
            _ => break (Response::text("400 Bad Request", "GET /metrics or /health"), true),
        }
    };
    let (length, body) = (body.len(), if wants_body { &body[..] } else { "" });
    let head = format!("Content-Type: {content_type}\r\nContent-Length: {length}\r\nConnection: close");
    stream.write_all(format!("HTTP/1.1 {status}\r\n{head}\r\n\r\n{body}").as_bytes())?;
    stream.flush()
}

/// A stream with one deadline for the whole exchange, which a trickle of bytes does not put off.
struct DeadlineStream {
    stream: TcpStream,
    deadline: Instant,
}

impl DeadlineStream {
    fn new(stream: TcpStream) -> Self {
        Self { stream, deadline: Instant::now() + CLIENT_TIMEOUT }
    }

    fn time_left(&self) -> io::Result<Duration> {
        self.deadline.checked_duration_since(Instant::now()).ok_or(io::ErrorKind::TimedOut.into())
    }
}

impl AsFd for DeadlineStream {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.stream.as_fd()
    }
}

impl Read for DeadlineStream {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.stream.set_read_timeout(Some(self.time_left()?))?;
        self.stream.read(buffer)
    }
}

impl Write for DeadlineStream {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.stream.set_write_timeout(Some(self.time_left()?))?;
        self.stream.write(bytes)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
