//! Strangers who know the protocol, the job's settings and its public certificates attack a running job.
//! Each attack is then made with the job's credentials, and must succeed: so it is they that stop it.

use std::{
    fs,
    io::{self, Read, Write},
    net::TcpStream,
    path::PathBuf,
    process::{Child, Command},
    sync::Arc,
    thread,
    time::{Duration, Instant},
};

use reshuffle_wire::{
    control::{FromMaster, Order, PROTOCOL_VERSION, Role, ToMaster},
    frame::{BlockId, Cut, Frame},
    message,
    relay::{Envelope, FromRelay, Purpose, Receivers, ToRelay, burst_head, frames_head},
    status::Status,
};
use rustls::{
    ClientConfig, ClientConnection, RootCertStore, StreamOwned,
    client::ResolvesClientCert,
    pki_types::{CertificateDer, PrivateKeyDer, pem::PemObject},
    sign::{CertifiedKey, SingleCertAndKey},
};
use tempfile::TempDir;

const PATIENCE: Duration = Duration::from_secs(120);
const SECRET: &[u8] = b"what only the job's own workers may read";

#[derive(Clone, Copy, Debug)]
enum Caller {
    NoTls,
    NoCertificate,
    /// The folders of a certificate and of a key.
    Showing(&'static str, &'static str),
}

const INSIDER: Caller = Caller::Showing("ours", "ours");
/// Another job's credentials are a certificate from the stranger's own authority, under our very names.
const STRANGERS: [Caller; 4] = [
    Caller::NoTls,
    Caller::NoCertificate,
    Caller::Showing("theirs", "theirs"),
    Caller::Showing("ours", "theirs"),
];

trait Duplex: Read + Write {}
impl<S: Read + Write> Duplex for S {}

struct Link(Box<dyn Duplex>);

impl Link {
    /// A stranger is hung up on, so failing to send is no mistake.
    fn send(&mut self, bytes: &[u8]) -> &mut Self {
        _ = self.0.write_all(bytes).and_then(|()| self.0.flush());
        self
    }

    fn say(&mut self, value: &impl serde::Serialize) -> &mut Self {
        self.send(&message::encode(value))
    }

    /// Until the other end hangs up.
    fn bodies(&mut self) -> impl Iterator<Item = Vec<u8>> {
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

    fn orders(&mut self) -> impl Iterator<Item = Order> {
        self.bodies().map(|body| message::decode::<FromMaster>(&body).unwrap().order)
    }

    fn learns_nothing(&mut self) -> bool {
        self.orders().all(|order| matches!(order, Order::Refused(line) if line.contains("--credentials")))
    }
}

struct Job {
    dir: TempDir,
    up: Child,
    master: String,
}

impl Job {
    fn start() -> Self {
        let dir = tempfile::tempdir().unwrap();
        let reshuffle = |arguments: &str| {
            let mut command = Command::new(env!("CARGO_BIN_EXE_reshuffle"));
            command
                .args(arguments.split(' '))
                .current_dir(&dir)
                .env("XDG_CACHE_HOME", dir.path())
                .spawn()
                .unwrap()
        };
        for owner in ["ours", "theirs"] {
            assert!(reshuffle(&format!("credentials {owner}")).wait().unwrap().success());
        }
        fs::create_dir(dir.path().join("corpus")).unwrap();
        (0..4).for_each(|number| fs::write(dir.path().join(format!("corpus/{number}")), SECRET).unwrap());
        let up = reshuffle("up --corpus corpus --dir run --workers 2 --credentials ours");
        let mut job = Self { dir, up, master: String::new() };
        wait_until(|| job.path("run/cluster.json").exists());
        job.master = fs::read_to_string(job.path("run/masters/m0/master.address")).unwrap();
        job
    }

    fn path(&self, path: &str) -> PathBuf {
        self.dir.path().join(path)
    }

    fn dial(&self, caller: Caller, address: &str) -> Link {
        let socket = TcpStream::connect(address).unwrap();
        socket.set_read_timeout(Some(PATIENCE)).unwrap();
        let provider = Arc::new(rustls::crypto::aws_lc_rs::default_provider());
        let mut roots = RootCertStore::empty();
        roots.add(CertificateDer::from_pem_file(self.path("ours/ca.pem")).unwrap()).unwrap();
        let builder =
            ClientConfig::builder_with_provider(provider.clone()).with_safe_default_protocol_versions();
        let builder = builder.unwrap().with_root_certificates(roots);
        let config = match caller {
            Caller::NoTls => return Link(Box::new(socket)),
            Caller::NoCertificate => builder.with_no_client_auth(),
            Caller::Showing(certificate, key) => {
                let certificate =
                    CertificateDer::from_pem_file(self.path(certificate).join("node.pem")).unwrap();
                let key = PrivateKeyDer::from_pem_file(self.path(key).join("node.key")).unwrap();
                let shown = CertifiedKey::new(
                    vec![certificate],
                    provider.key_provider.load_private_key(key).unwrap(),
                );
                let resolver: Arc<dyn ResolvesClientCert> = Arc::new(SingleCertAndKey::from(shown));
                builder.with_client_cert_resolver(resolver)
            }
        };
        let session = ClientConnection::new(config.into(), "node.reshuffle.invalid".try_into().unwrap());
        Link(Box::new(StreamOwned::new(session.unwrap(), socket)))
    }

    fn status(&self) -> Status {
        match self.dial(INSIDER, &self.master).say(&ToMaster::AskStatus).orders().next() {
            Some(Order::Status(status)) => *status,
            other => panic!("the master answered {other:?}"),
        }
    }

    fn join(&self, caller: Caller, role: Role) -> Link {
        let (version, name, role) = (PROTOCOL_VERSION, "guest".into(), Box::new(role));
        let mut link = self.dial(caller, &self.master);
        link.say(&ToMaster::Hello { version, term_seen: 0, name, incarnation: 1, role });
        link
    }

    fn relay(&self) -> String {
        let mut link = self.join(INSIDER, Role::Sender { corpus: self.status().spec.corpus });
        let relay = link.orders().find_map(|order| match order {
            Order::Relays(mut relays) => relays.pop(),
            _ => None,
        });
        relay.unwrap().address
    }

    /// Tries again while the relay has yet to hear from the master.
    fn attach(&self, relay: &str, hello: &ToRelay) -> Link {
        let mut attached = None;
        wait_until(|| {
            let link = attached.insert(self.dial(INSIDER, relay));
            link.say(hello).bodies().next().is_some()
        });
        attached.unwrap()
    }
}

impl Drop for Job {
    fn drop(&mut self) {
        _ = self.up.kill();
        _ = self.up.wait();
    }
}

fn wait_until(mut condition: impl FnMut() -> bool) {
    let deadline = Instant::now() + PATIENCE;
    while !condition() {
        assert!(Instant::now() < deadline, "gave up waiting");
        thread::sleep(Duration::from_millis(20));
    }
}

fn holds(bytes: &[u8], part: &[u8]) -> bool {
    bytes.windows(part.len()).any(|window| window == part)
}

#[test]
fn a_stranger_cannot_join_or_see_the_status() {
    let job = Job::start();
    let roles = [
        Role::Worker { disk_bytes: None, remembered: None },
        Role::Sender { corpus: job.status().spec.corpus },
        Role::Relay { address: "127.0.0.1:1".into() },
    ];
    for stranger in STRANGERS {
        assert!(job.dial(stranger, &job.master).say(&ToMaster::AskStatus).learns_nothing(), "{stranger:?}");
        for role in &roles {
            assert!(job.join(stranger, role.clone()).learns_nothing(), "{stranger:?} joined as {role:?}");
        }
    }
    assert!(!format!("{:?}", job.status()).contains("guest"));
    for role in roles {
        assert!(job.join(INSIDER, role).orders().any(|order| matches!(order, Order::Welcome { .. })));
    }
}

#[test]
fn a_stranger_cannot_change_the_membership() {
    let job = Job::start();
    let change = ToMaster::ChangeMembers { add: vec!["guest".into()], remove: vec!["w1".into()] };
    for stranger in STRANGERS {
        assert!(job.dial(stranger, &job.master).say(&change).learns_nothing(), "{stranger:?}");
    }
    assert_eq!(job.status().members.names().join(","), "w0,w1");
    job.dial(INSIDER, &job.master).say(&change).orders().next();
    assert_eq!(job.status().members.names().join(","), "guest,w0");
}

#[test]
fn a_stranger_cannot_read_samples() {
    let job = Job::start();
    let (relay, hello) =
        (job.relay(), ToRelay::HelloWorker { job: job.status().spec.id(), name: "guest".into() });
    let fetch =
        ToRelay::Fetch { number: 1, wanted: reshuffle_wire::relay::Wanted { samples: vec![0], span: None } };
    wait_until(|| {
        let mut link = job.attach(&relay, &hello);
        let is_over = |body: &[u8]| message::decode(body) == Ok(FromRelay::Fetched { number: 1 });
        link.say(&fetch).bodies().take_while(|body| !is_over(body)).any(|body| holds(&body, SECRET))
    });
    for stranger in STRANGERS {
        assert!(job.dial(stranger, &relay).say(&hello).say(&fetch).learns_nothing(), "{stranger:?}");
    }
}

#[test]
fn a_stranger_cannot_inject_frames() {
    let job = Job::start();
    let (relay, id) = (job.relay(), job.status().spec.id());
    let mut victim = job.attach(&relay, &ToRelay::HelloWorker { job: id, name: "victim".into() });
    let hello = ToRelay::HelloSender { job: id, incarnation: 1 };
    let burst = |payload: &[u8]| {
        let cut = Cut::of(payload.len());
        let mut frames = frames_head(cut.framed_bytes());
        Frame::write(&mut frames, BlockId { sender: 1, number: 0 }, cut, 0, payload);
        let frames = frames.into();
        let envelope = Envelope { to: Receivers::Everybody, purpose: Purpose::Repair, payload_bytes: 0 };
        [&burst_head(envelope, &frames)[..], &frames].concat()
    };
    for stranger in STRANGERS {
        assert!(
            job.dial(stranger, &relay).say(&hello).send(&burst(b"forged")).learns_nothing(),
            "{stranger:?}"
        );
    }
    let mut insider = job.attach(&relay, &hello);
    insider.send(&burst(b"genuine"));
    let first = victim.bodies().find(|body| holds(body, b"forged") || holds(body, b"genuine"));
    assert!(holds(&first.unwrap(), b"genuine"));
}

#[test]
fn idle_strangers_are_hung_up_on_and_keep_nobody_out() {
    let job = Job::start();
    // The start of a handshake record, whose rest never comes.
    let stall = |_| {
        let mut link = job.dial(Caller::NoTls, &job.master);
        link.send(&[22, 3, 1, 16, 0, 1]);
        link
    };
    let mut idlers: Vec<_> = (0..200).map(stall).chain([job.dial(Caller::NoTls, &job.master)]).collect();
    assert_eq!(job.status().members.count(), 2);
    assert!(idlers.iter_mut().all(Link::learns_nothing));
}
