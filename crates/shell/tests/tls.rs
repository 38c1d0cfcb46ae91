//! Bytes left in one of TLS's buffers would wait for an event that never comes. These machines have no
//! heartbeats to hide that.

use std::{collections::VecDeque, thread, time::Duration};

use bytes::Bytes;
use reshuffle_node::{Action, Exit, LinkId, Machine, Outbox, Time};
use reshuffle_shell::{
    Network,
    security::{Credentials, Security},
};
use reshuffle_wire::access::Role;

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

/// Sends each message once the last has come back.
struct Caller {
    address: Option<String>,
    messages: VecDeque<Bytes>,
    deadline: Time,
}

impl Machine for Caller {
    fn receive(&mut self, _: Time, link: LinkId, body: Bytes, out: &mut Outbox) {
        assert!(self.messages.pop_front() == Some(body));
        match self.messages.front() {
            Some(next) => send(link, next.clone(), out),
            None => exit("all came back", out),
        }
    }

    fn closed(&mut self, _: Time, _: LinkId, out: &mut Outbox) {
        exit("closed", out);
    }

    fn poll(&mut self, now: Time, out: &mut Outbox) -> Time {
        assert!(now < self.deadline, "stuck with {} messages to go", self.messages.len());
        if let Some(address) = self.address.take() {
            let link = out.dial(Role::Relay, &address);
            send(link, self.messages[0].clone(), out);
        }
        self.deadline
    }
}

#[test]
fn messages_of_every_size_come_back_with_nothing_sent_after_them() {
    let dir = tempfile::tempdir().unwrap();
    Credentials::create(dir.path()).unwrap();
    let security = |role| Security::Mutual(Credentials::load(dir.path(), &[role]).unwrap());
    let (listening, address) = std::sync::mpsc::channel();
    let for_echo = security(Role::Relay);
    let echo = thread::spawn(move || {
        let mut network = Network::new(for_echo).unwrap();
        listening.send(network.listen("127.0.0.1:0").unwrap().to_string()).unwrap();
        network.run(&mut Echo).unwrap()
    });

    let around_powers = (2..=24).flat_map(|power| [(1 << power) - 4, (1 << power) + 1]);
    let sizes = [20_000_000].into_iter().chain(around_powers);
    let messages = sizes.map(|size: usize| (0..size).map(|at| (at % 251) as u8).collect()).collect();
    let mut network = Network::new(security(Role::Sender)).unwrap();
    let mut caller = Caller { address: address.recv().ok(), messages, deadline: network.now() + PATIENCE };
    assert_eq!(network.run(&mut caller).unwrap().to_string(), "all came back");
    assert_eq!(echo.join().unwrap().to_string(), "closed");
}
