//! An S3 server for tests: `s3s-fs` on a loopback port, checking signatures, behind a layer of faults.
//!
//! It runs in the test's process, and its clients in others. A folder is a bucket and a file is an object.
//! The current [`Fault`] is kept in a file, so that either side can set it.

mod distant;

use std::{
    fs, io,
    net::SocketAddr,
    path::{Path, PathBuf},
    sync::{
        Arc, Mutex,
        atomic::{AtomicU64, Ordering},
    },
    time::Duration,
};

pub use distant::Distance;
use futures_util::{StreamExt, stream};
use http_body_util::{BodyExt, Full, StreamBody, combinators::UnsyncBoxBody};
use hyper::{
    Request, Response, StatusCode,
    body::{Bytes, Frame, Incoming},
    header::{ETAG, IF_MATCH, RANGE},
    server::conn::http1,
    service::service_fn,
};
use hyper_util::rt::TokioIo;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use s3s::{
    S3,
    auth::SimpleAuth,
    service::{S3Service, S3ServiceBuilder},
};
use tokio::{net::TcpListener, net::TcpSocket, runtime::Runtime, time::sleep};

pub const ACCESS_KEY: &str = "test-access-key";
pub const SECRET_KEY: &str = "test-secret-key";
pub const CROWD: u64 = 200;
/// More than a client's retries of one request.
pub const REFUSALS: u64 = 13;

#[derive(Clone, Copy, Debug)]
pub enum Fault {
    None,
    /// Every request is delayed. One in four also meets a 503, a 500, a closed connection or half a body.
    Flaky,
    /// Every request gets a 503.
    Down,
    /// The next request gets no answer.
    HangOnce,
    HangTwice,
    /// Every request gets a 403 whose body echoes the request's credentials, as Amazon's do.
    Revoked,
    /// `If-Match` is ignored, as some stores do.
    Unconditional,
    /// No object is served until [`CROWD`] requests are in flight.
    AwaitsCrowd,
    /// An object whose name ends in `hot` gets a 503 the first [`REFUSALS`] times.
    HotObject,
}

impl Fault {
    /// Applies to the server whose buckets are in `root`.
    pub fn set(self, root: &Path) {
        fs::write(root.join(".fault"), (self as u8).to_string()).expect("cannot set the fault");
    }

    fn current(root: &Path) -> Self {
        let all = [
            Self::None,
            Self::Flaky,
            Self::Down,
            Self::HangOnce,
            Self::HangTwice,
            Self::Revoked,
            Self::Unconditional,
            Self::AwaitsCrowd,
            Self::HotObject,
        ];
        let number = fs::read_to_string(root.join(".fault")).ok().and_then(|text| text.parse().ok());
        all[number.unwrap_or(0)]
    }
}

/// Stops when dropped.
pub struct S3Server {
    address: SocketAddr,
    front: Arc<Front>,
    _runtime: Runtime,
}

struct Front {
    root: PathBuf,
    service: S3Service,
    /// Held while a request takes its fault, so that two never share a hang.
    taking_a_fault: Mutex<()>,
    requests: AtomicU64,
    failures: AtomicU64,
    in_flight: AtomicU64,
    most_in_flight: AtomicU64,
}

/// Counts a request until its reply begins, or its client hangs up.
struct InFlight<'a>(&'a AtomicU64);

impl Drop for InFlight<'_> {
    fn drop(&mut self) {
        self.0.fetch_sub(1, Ordering::Relaxed);
    }
}

type Reply = Response<UnsyncBoxBody<Bytes, io::Error>>;

impl S3Server {
    pub fn start(root: &Path) -> Self {
        Self::serving(root, s3s_fs::FileSystem::new(root).unwrap())
    }

    /// For benchmarks. The files in `folder` are the objects of every bucket.
    pub fn distant(folder: &Path, distance: Distance) -> Self {
        Self::serving(folder, distant::DistantStore::new(folder, distance))
    }

    fn serving(root: &Path, store: impl S3) -> Self {
        // A client opens hundreds of connections at once.
        let limit = getrlimit(Resource::Nofile);
        _ = setrlimit(Resource::Nofile, Rlimit { current: limit.maximum, ..limit });
        let socket = TcpSocket::new_v4().unwrap();
        socket.bind(([127, 0, 0, 1], 0).into()).unwrap();
        let runtime =
            tokio::runtime::Builder::new_multi_thread().worker_threads(2).enable_all().build().unwrap();
        let listener = runtime.block_on(async { socket.listen(4096) }).unwrap();
        let address = listener.local_addr().unwrap();
        let mut service = S3ServiceBuilder::new(store);
        service.set_auth(SimpleAuth::from_single(ACCESS_KEY, SECRET_KEY));
        let front = Arc::new(Front {
            root: root.into(),
            service: service.build(),
            taking_a_fault: Mutex::default(),
            requests: 0.into(),
            failures: 0.into(),
            in_flight: 0.into(),
            most_in_flight: 0.into(),
        });
        runtime.spawn(Arc::clone(&front).serve(listener));
        Self { address, front, _runtime: runtime }
    }

    /// The environment that points a client here, and away from the metadata address of Amazon's machines.
    pub fn env(&self) -> [(&'static str, String); 4] {
        [
            ("AWS_ENDPOINT_URL_S3", format!("http://{}", self.address)),
            ("AWS_ACCESS_KEY_ID", ACCESS_KEY.into()),
            ("AWS_SECRET_ACCESS_KEY", SECRET_KEY.into()),
            ("AWS_EC2_METADATA_SERVICE_ENDPOINT", "http://127.0.0.1:1".into()),
        ]
    }

    pub fn requests(&self) -> u64 {
        self.front.requests.load(Ordering::Relaxed)
    }

    pub fn in_flight(&self) -> u64 {
        self.front.in_flight.load(Ordering::Relaxed)
    }

    /// Since this was last asked.
    pub fn most_in_flight(&self) -> u64 {
        self.front.most_in_flight.swap(0, Ordering::Relaxed)
    }

    /// How many requests [`Fault::Flaky`] has spoiled.
    pub fn failures(&self) -> u64 {
        self.front.failures.load(Ordering::Relaxed)
    }
}

impl Front {
    async fn serve(self: Arc<Self>, listener: TcpListener) {
        while let Ok((socket, _)) = listener.accept().await {
            let _ = socket.set_nodelay(true);
            let front = Arc::clone(&self);
            let service = service_fn(move |request| Arc::clone(&front).answer(request));
            tokio::spawn(http1::Builder::new().serve_connection(TokioIo::new(socket), service));
        }
    }

    async fn answer(self: Arc<Self>, request: Request<Incoming>) -> io::Result<Reply> {
        let turn = self.requests.fetch_add(1, Ordering::Relaxed);
        let _in_flight = InFlight(&self.in_flight);
        self.most_in_flight.fetch_max(self.in_flight.fetch_add(1, Ordering::Relaxed) + 1, Ordering::Relaxed);
        let is_read = request.headers().contains_key(RANGE);
        match self.take_a_fault() {
            Fault::None => self.pass(request, true).await,
            Fault::Unconditional => self.pass(request, false).await,
            Fault::Flaky => self.flake(request, turn).await,
            Fault::AwaitsCrowd => {
                let is_awaited = || matches!(Fault::current(&self.root), Fault::AwaitsCrowd);
                while is_read && self.most_in_flight.load(Ordering::Relaxed) < CROWD && is_awaited() {
                    sleep(Duration::from_millis(50)).await;
                }
                self.pass(request, true).await
            }
            Fault::HotObject => {
                let is_hot = is_read && request.uri().path().ends_with("hot");
                if is_hot && self.failures.fetch_add(1, Ordering::Relaxed) < REFUSALS {
                    return Ok(refuse(StatusCode::SERVICE_UNAVAILABLE, "SlowDown", ""));
                }
                self.pass(request, true).await
            }
            Fault::Down => Ok(refuse(StatusCode::SERVICE_UNAVAILABLE, "SlowDown", "")),
            Fault::Revoked => Ok(refuse(StatusCode::FORBIDDEN, "InvalidAccessKeyId", ACCESS_KEY)),
            Fault::HangOnce | Fault::HangTwice => std::future::pending().await,
        }
    }

    fn take_a_fault(&self) -> Fault {
        let (_guard, fault) = (self.taking_a_fault.lock().unwrap(), Fault::current(&self.root));
        match fault {
            Fault::HangTwice => Fault::HangOnce.set(&self.root),
            Fault::HangOnce => Fault::None.set(&self.root),
            _ => {}
        }
        fault
    }

    async fn flake(&self, request: Request<Incoming>, turn: u64) -> io::Result<Reply> {
        sleep(Duration::from_millis(turn % 7 * 3)).await;
        self.failures.fetch_add(u64::from(turn.is_multiple_of(4)), Ordering::Relaxed);
        match turn % 16 {
            4 => Ok(refuse(StatusCode::SERVICE_UNAVAILABLE, "SlowDown", "")),
            8 => Ok(refuse(StatusCode::INTERNAL_SERVER_ERROR, "InternalError", "")),
            12 => Err(io::ErrorKind::ConnectionReset.into()),
            0 => cut_short(self.pass(request, true).await?).await,
            _ => self.pass(request, true).await,
        }
    }

    async fn pass(&self, request: Request<Incoming>, conditional: bool) -> io::Result<Reply> {
        let wanted = request.headers().get(IF_MATCH).filter(|_| conditional).cloned();
        let reply = self.service.call(request.map(s3s::Body::from)).await;
        let reply = reply.map_err(|error| io::Error::other(format!("{error:?}")))?;
        if wanted.zip(reply.headers().get(ETAG)).is_some_and(|(wanted, found)| wanted != found) {
            return Ok(refuse(StatusCode::PRECONDITION_FAILED, "PreconditionFailed", ""));
        }
        Ok(reply.map(|body| body.map_err(io::Error::other).boxed_unsync()))
    }
}

fn refuse(status: StatusCode, code: &str, message: &str) -> Reply {
    let body = format!("<Error>\n<Code>{code}</Code>\n<Message>{message}</Message>\n</Error>");
    let body = Full::from(body).map_err(io::Error::other).boxed_unsync();
    Response::builder().status(status).body(body).unwrap()
}

async fn cut_short(reply: Reply) -> io::Result<Reply> {
    let (head, body) = reply.into_parts();
    let body = body.collect().await?.to_bytes();
    let half = stream::iter([Ok(Frame::data(body.slice(..body.len() / 2)))]);
    // The pause lets the first half reach the client.
    let reset =
        stream::once(sleep(Duration::from_millis(5))).map(|()| Err(io::ErrorKind::ConnectionReset.into()));
    Ok(Response::from_parts(head, StreamBody::new(half.chain(reset)).boxed_unsync()))
}
