//! Bytes left in one of TLS's buffers would wait for an event that never comes. These machines have no
//! heartbeats to hide that.

use std::{
    collections::VecDeque,
    io::{Read, Write},
    net::TcpStream,
    path::Path,
    thread,
    time::Duration,
};

use bytes::Bytes;
use reshuffle_node::{Action, Exit, LinkId, Machine, Outbox, Time};
use reshuffle_shell::{
    Network,
    security::{Credentials, Security},
};
use reshuffle_wire::access::Role;
use rustls::{
    ClientConfig, ClientConnection, RootCertStore, StreamOwned, crypto::aws_lc_rs, pki_types::pem::PemObject,
};

const PATIENCE: Duration = Duration::from_secs(120);

fn send(link: LinkId, body: Bytes, out: &mut Outbox) {
    let head = Bytes::copy_from_slice(&(body.len() as u32).to_le_bytes());
    out.actions.push(Action::Send { link, head, tail: [body].into() });
}

fn exit(line: &str, out: &mut Outbox) {
    out.actions.push(Action::Exit(Exit::Fatal(line.into())));
}

struct Echo;

impl Machine for Echo {
    fn receive(&mut self, _: Time, link: LinkId, body: Bytes, out: &mut Outbox) {
        send(link, body, out);
    }

    fn closed(&mut self, _: Time, _: LinkId, out: &mut Outbox) {
        exit("closed", out);
    }

    fn poll(&mut self, now: Time, _: &mut Outbox) -> Time {
        now + PATIENCE
    }
}

/// Keeps so many messages under way, and checks each as it comes back.
struct Caller {
    address: Option<String>,
    messages: VecDeque<Bytes>,
    under_way: usize,
    deadline: Time,
}

impl Machine for Caller {
    fn receive(&mut self, _: Time, link: LinkId, body: Bytes, out: &mut Outbox) {
        assert!(self.messages.pop_front() == Some(body));
        match self.messages.get(self.under_way - 1) {
            Some(next) => send(link, next.clone(), out),
            None if self.messages.is_empty() => exit("all came back", out),
            None => {}
        }
    }

    fn closed(&mut self, _: Time, _: LinkId, out: &mut Outbox) {
        exit("closed", out);
    }

    fn poll(&mut self, now: Time, out: &mut Outbox) -> Time {
        assert!(now < self.deadline, "stuck with {} messages to go", self.messages.len());
        if let Some(address) = self.address.take() {
            let link = out.dial(Role::Relay, &address);
            self.messages.iter().take(self.under_way).for_each(|it| send(link, it.clone(), out));
        }
        self.deadline
    }
}

fn security(dir: &Path, role: Role) -> Security {
    Security::Mutual(Credentials::load(dir, &[role]).unwrap())
}

/// `call` gets the folder of the credentials and the echo's address, and must hang up in the end.
fn with_echo(call: impl FnOnce(&Path, String)) {
    let dir = tempfile::tempdir().unwrap();
    Credentials::create(dir.path()).unwrap();
    let (listening, address) = std::sync::mpsc::channel();
    let for_echo = security(dir.path(), Role::Relay);
    let echo = thread::spawn(move || {
        let mut network = Network::new(for_echo).unwrap();
        listening.send(network.listen("127.0.0.1:0").unwrap().to_string()).unwrap();
        network.run(&mut Echo).unwrap()
    });
    call(dir.path(), address.recv().unwrap());
    assert_eq!(echo.join().unwrap().to_string(), "closed");
}

/// No part of it decodes as a message, which the caller's role might forbid.
fn pattern(bytes: usize) -> Bytes {
    (0..bytes).map(|at| 128 + (at % 127) as u8).collect()
}

fn assert_all_come_back(messages: VecDeque<Bytes>, under_way: usize) {
    with_echo(|dir, address| {
        let mut network = Network::new(security(dir, Role::Sender)).unwrap();
        let mut caller =
            Caller { address: Some(address), messages, under_way, deadline: network.now() + PATIENCE };
        assert_eq!(network.run(&mut caller).unwrap().to_string(), "all came back");
    });
}

#[test]
fn messages_of_every_size_come_back_with_nothing_sent_after_them() {
    let around_powers = (2..=24).flat_map(|power| [(1 << power) - 4, (1 << power) + 1]);
    assert_all_come_back([20_000_000].into_iter().chain(around_powers).map(pattern).collect(), 1);
}

/// So much at once is work for threads, and so much in all outlasts a key.
#[test]
fn a_flood_in_both_directions_comes_back_whole_and_in_order() {
    let bytes = pattern(3 << 20);
    let sizes = [2_000_000, 3, 70_000, 0, 4097, 16_383, 300_000, 1000].into_iter().cycle().take(1000);
    assert_all_come_back(sizes.enumerate().map(|(at, size)| bytes.slice(at..at + size)).collect(), 100);
}

fn stock_client(dir: &Path, address: &str) -> StreamOwned<ClientConnection, TcpStream> {
    let file = |name| dir.join("sender").join(name);
    let mut roots = RootCertStore::empty();
    roots.add(PemObject::from_pem_file(file("ca.pem")).unwrap()).unwrap();
    let certificate = PemObject::from_pem_file(file("node.pem")).unwrap();
    let config = ClientConfig::builder_with_provider(aws_lc_rs::default_provider().into())
        .with_safe_default_protocol_versions()
        .unwrap()
        .with_root_certificates(roots)
        .with_client_auth_cert(vec![certificate], PemObject::from_pem_file(file("node.key")).unwrap());
    let tls = ClientConnection::new(config.unwrap().into(), "relay.reshuffle.invalid".try_into().unwrap());
    let socket = TcpStream::connect(address).unwrap();
    socket.set_read_timeout(Some(PATIENCE)).unwrap();
    StreamOwned::new(tls.unwrap(), socket)
}

#[test]
fn stock_tls_is_understood_across_key_updates_and_a_flipped_bit_ends_the_link() {
    with_echo(|dir, address| {
        let mut client = stock_client(dir, &address);
        let message = [&100_000_u32.to_le_bytes()[..], &pattern(100_000)].concat();
        for _ in 0..3 {
            let mut answer = vec![0; message.len()];
            client.write_all(&message).unwrap();
            client.read_exact(&mut answer).unwrap();
            assert!(answer == message);
            client.conn.refresh_traffic_keys().unwrap();
        }
        let mut sealed = Vec::new();
        client.conn.writer().write_all(&[1, 0, 0, 0, 7]).unwrap();
        client.conn.write_tls(&mut sealed).unwrap();
        let last_of_content = sealed.len() - 18;
        sealed[last_of_content] ^= 1;
        client.sock.write_all(&sealed).unwrap();
        assert_eq!(client.sock.read(&mut [0]).unwrap(), 0);
    });
}
