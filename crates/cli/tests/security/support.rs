//! A real job with credentials, and links to it on which a test can say anything.

use reshuffle_plan::SampleId;
use std::{
    fs,
    io::{self, Read, Write},
    net::{TcpListener, TcpStream},
    path::{Path, PathBuf},
    process::{Child, Command},
    sync::Arc,
    thread,
    time::{Duration, Instant},
};

use reshuffle_wire::{
    access::Role,
    control::{self, FromMaster, Order, ToMaster},
    frame::{BlockId, Frame, Incarnation, Sharding},
    message,
    numbering::Numbering,
    relay::{Envelope, FetchList, FromRelay, Purpose, Receivers, ToRelay, burst_head, frames_head},
    status::Status,
};
use rustls::{
    ClientConfig, ClientConnection, RootCertStore, ServerConfig, ServerConnection, StreamOwned,
    crypto::aws_lc_rs::default_provider,
    pki_types::{CertificateDer, PrivateKeyDer, pem::PemObject},
    sign::{CertifiedKey, SingleCertAndKey},
};
use tempfile::TempDir;

const PATIENCE: Duration = Duration::from_secs(120);
const SECRET: &[u8] = b"what only the job's own workers may read";

#[derive(Clone, Copy, Debug)]
pub enum Caller {
    NoTls,
    NoCertificate,
    /// The folders of credentials from which it takes this role's certificate, and its key.
    Showing(Role, &'static str, &'static str),
}

/// The job's own credentials are in the folder `ours`, and another job's in `theirs`.
pub fn insider(role: Role) -> Caller {
    Caller::Showing(role, "ours", "ours")
}

trait Duplex: Read + Write {}
impl<S: Read + Write> Duplex for S {}

pub struct Link(Box<dyn Duplex>);

impl Link {
    /// A stranger is hung up on, so failing to send is no mistake.
    pub fn send(&mut self, bytes: &[u8]) -> &mut Self {
        _ = self.0.write_all(bytes).and_then(|()| self.0.flush());
        self
    }

    pub fn say(&mut self, value: &impl message::Message) -> &mut Self {
        self.send(&message::encode(value))
    }

    /// Until the other end hangs up.
    pub fn bodies(&mut self) -> impl Iterator<Item = Vec<u8>> {
        std::iter::from_fn(|| {
            let mut prefix = [0; message::LENGTH_BYTES];
            let outcome = self.0.read_exact(&mut prefix);
            assert!(
                !outcome.as_ref().is_err_and(|error| error.kind() == io::ErrorKind::WouldBlock),
                "no answer"
            );
            outcome.ok()?;
            let mut body = vec![0; message::body_length(prefix).ok()?];
            self.0.read_exact(&mut body).ok().map(|()| body)
        })
    }

    pub fn orders(&mut self) -> impl Iterator<Item = Order> {
        self.bodies().map(|body| message::decode::<FromMaster>(&body).unwrap().order)
    }

    pub fn learns_nothing(&mut self) -> bool {
        self.orders().all(|order| matches!(order, Order::Refused(line) if line.contains("--credentials")))
    }
}

pub struct Job {
    _up: Process,
    dir: TempDir,
    pub master: String,
}

impl Job {
    pub fn start() -> Self {
        Self::over("relay")
    }

    pub fn over(transport: &str) -> Self {
        let dir = tempfile::tempdir().unwrap();
        for owner in ["ours", "theirs"] {
            assert!(Process::start(dir.path(), &format!("credentials {owner}")).succeeds());
        }
        fs::create_dir(dir.path().join("corpus")).unwrap();
        (0..4).for_each(|number| fs::write(dir.path().join(format!("corpus/{number}")), SECRET).unwrap());
        let flags =
            format!("--corpus corpus --dir run --workers 2 --credentials ours --transport {transport}");
        let up = Process::start(dir.path(), &format!("up {flags}"));
        let mut job = Self { _up: up, dir, master: String::new() };
        wait_until(|| job.path("run/cluster.json").exists());
        job.master =
            reshuffle_shell::ledger::FileLedger::posted_address(&job.path("run/masters/m0")).unwrap();
        job
    }

    fn path(&self, path: &str) -> PathBuf {
        self.dir.path().join(path)
    }

    pub fn dial(&self, caller: Caller, address: &str) -> Link {
        let socket = TcpStream::connect(address).unwrap();
        socket.set_read_timeout(Some(PATIENCE)).unwrap();
        let mut roots = RootCertStore::empty();
        roots.add(CertificateDer::from_pem_file(self.path("ours/monitor/ca.pem")).unwrap()).unwrap();
        let builder = ClientConfig::builder_with_provider(default_provider().into())
            .with_safe_default_protocol_versions();
        let builder = builder.unwrap().with_root_certificates(roots);
        let config = match caller {
            Caller::NoTls => return Link(Box::new(socket)),
            Caller::NoCertificate => builder.with_no_client_auth(),
            Caller::Showing(role, certificate, key) => {
                builder.with_client_cert_resolver(self.certified_key(role, certificate, key))
            }
        };
        let session = ClientConnection::new(config.into(), "node.reshuffle.invalid".try_into().unwrap());
        Link(Box::new(StreamOwned::new(session.unwrap(), socket)))
    }

    /// Takes the next call as a server with this role's credentials, which asks nothing of its callers.
    pub fn answer(&self, role: Role, listener: &TcpListener) -> Link {
        listener.set_nonblocking(true).unwrap();
        let mut call = None;
        wait_until(|| call.insert(listener.accept()).is_ok());
        let (socket, _) = call.unwrap().unwrap();
        socket.set_read_timeout(Some(PATIENCE)).unwrap();
        let builder = ServerConfig::builder_with_provider(default_provider().into());
        let builder = builder.with_safe_default_protocol_versions().unwrap().with_no_client_auth();
        let config = builder.with_cert_resolver(self.certified_key(role, "ours", "ours"));
        Link(Box::new(StreamOwned::new(ServerConnection::new(config.into()).unwrap(), socket)))
    }

    fn certified_key(&self, role: Role, certificate: &str, key: &str) -> Arc<SingleCertAndKey> {
        let certificate = CertificateDer::from_pem_file(self.path(&format!("{certificate}/{role}/node.pem")));
        let key = PrivateKeyDer::from_pem_file(self.path(&format!("{key}/{role}/node.key"))).unwrap();
        let key = default_provider().key_provider.load_private_key(key).unwrap();
        Arc::new(CertifiedKey::new(vec![certificate.unwrap()], key).into())
    }

    pub fn spawn(&self, arguments: &str) -> Process {
        Process::start(self.dir.path(), arguments)
    }

    /// What each kind of node says of itself in its hello to the master.
    pub fn introductions(&self) -> [(Role, control::RoleInfo); 3] {
        [
            (Role::Worker, control::RoleInfo::Worker(control::WorkerInfo::default())),
            (Role::Sender, control::RoleInfo::Sender { corpus: self.status().spec.unwrap().corpus }),
            (Role::Relay, control::RoleInfo::Relay { address: "127.0.0.1:1".into() }),
        ]
    }

    /// Returns once a worker that says this hello has been sent a sample.
    pub fn read_a_sample(&self, relay: &str, hello: &ToRelay) {
        wait_until(|| {
            let mut link = self.attach(Role::Worker, relay, hello);
            let is_over = |body: &[u8]| message::decode(body) == Ok(FromRelay::Fetched { number: 1 });
            link.say(&fetch_a_sample())
                .bodies()
                .take_while(|body| !is_over(body))
                .any(|body| holds(&body, SECRET))
        });
    }

    pub fn status(&self) -> Status {
        match self.dial(insider(Role::Monitor), &self.master).say(&ToMaster::AskStatus).orders().next() {
            Some(Order::Status(status)) => *status,
            other => panic!("the master answered {other:?}"),
        }
    }

    pub fn numbering(&self) -> Numbering {
        let Status { run, spec, .. } = self.status();
        Numbering::of(run.unwrap(), &spec.unwrap())
    }

    pub fn join(&self, caller: Caller, role: control::RoleInfo) -> Link {
        let (name, role) = ("guest".into(), Box::new(role));
        let mut link = self.dial(caller, &self.master);
        link.say(&ToMaster::Hello {
            job: None,
            term_seen: control::Term(0),
            name,
            incarnation: Incarnation(1),
            role,
        });
        link
    }

    pub fn relay(&self) -> String {
        self.address_listed_to(Role::Sender)
    }

    /// That of the job's relay or, to a worker under multicast, of its sender.
    pub fn address_listed_to(&self, role: Role) -> String {
        let (_, introduction) = self.introductions().into_iter().find(|(it, _)| *it == role).unwrap();
        let mut link = self.join(insider(role), introduction);
        let relay = link.orders().find_map(|order| match order {
            Order::Relays(mut relays) => relays.pop(),
            _ => None,
        });
        relay.unwrap().address
    }

    /// Tries again while the relay has yet to hear from the master.
    pub fn attach(&self, role: Role, relay: &str, hello: &ToRelay) -> Link {
        let mut attached = None;
        wait_until(|| {
            let link = attached.insert(self.dial(insider(role), relay));
            link.say(hello).bodies().next().is_some()
        });
        attached.unwrap()
    }
}

/// The `reshuffle` program, which is killed when this is dropped.
pub struct Process(Child);

impl Process {
    pub fn start(dir: &Path, arguments: &str) -> Self {
        let mut command = Command::new(env!("CARGO_BIN_EXE_reshuffle"));
        Self(command.args(arguments.split(' ')).current_dir(dir).env("XDG_CACHE_HOME", dir).spawn().unwrap())
    }

    pub fn succeeds(mut self) -> bool {
        self.0.wait().unwrap().success()
    }

    pub fn is_running(&mut self) -> bool {
        self.0.try_wait().unwrap().is_none()
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        _ = self.0.kill();
        _ = self.0.wait();
    }
}

/// A whole burst for all workers, of one frame that holds `payload`.
pub fn burst(payload: &[u8]) -> Vec<u8> {
    let sharding = Sharding::of(payload.len());
    let mut frames = frames_head(sharding.framed_bytes());
    Frame::write(&mut frames, BlockId { sender: Incarnation(1), number: 0 }, sharding, 0, payload);
    let frames = frames.into();
    let envelope = Envelope { to: Receivers::Everybody, purpose: Purpose::Repair, payload_bytes: 0 };
    [&burst_head(envelope, &frames)[..], &frames].concat()
}

pub fn fetch_a_sample() -> ToRelay {
    ToRelay::Fetch {
        number: 1,
        wanted: FetchList { samples: vec![SampleId(0)], span: None, is_urgent: false, planned: 0 },
    }
}

pub fn wait_until(mut condition: impl FnMut() -> bool) {
    let deadline = Instant::now() + PATIENCE;
    while !condition() {
        assert!(Instant::now() < deadline, "gave up waiting");
        thread::sleep(Duration::from_millis(20));
    }
}

pub fn holds(bytes: &[u8], part: &[u8]) -> bool {
    bytes.windows(part.len()).any(|window| window == part)
}
