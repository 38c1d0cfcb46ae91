//! Peers that begin the longest message on many links, and never finish.

use std::{
    io::{ErrorKind, Read, Write},
    net::{SocketAddr, TcpStream},
    thread,
    time::Duration,
};

use bytes::Bytes;
use reshuffle_node::{Action, Exit, LinkId, Machine, Outbox, Time};
use reshuffle_shell::{Network, security::Security};
use reshuffle_wire::message::{LENGTH_BYTES, MAX_MESSAGE_BYTES};

const PATIENCE: Duration = Duration::from_secs(120);
const EMPTY_MESSAGE: [u8; LENGTH_BYTES] = [0; LENGTH_BYTES];
const LONGEST_BEGINS: [u8; LENGTH_BYTES] = (MAX_MESSAGE_BYTES as u32).to_le_bytes();

/// Answers each message with an empty one, and exits after one of a single byte.
struct Acknowledger;

impl Machine for Acknowledger {
    fn receive(&mut self, _: Time, link: LinkId, body: Bytes, out: &mut Outbox) {
        out.actions.push(Action::Send {
            link,
            head: Bytes::from_static(&EMPTY_MESSAGE),
            tail: Default::default(),
        });
        out.actions.extend((body.len() == 1).then(|| Action::Exit(Exit::Fatal("done".into()))));
    }

    fn closed(&mut self, _: Time, _: LinkId, _: &mut Outbox) {}

    fn poll(&mut self, now: Time, _: &mut Outbox) -> Time {
        now + PATIENCE
    }
}

fn dial(address: SocketAddr, bytes: &[u8]) -> TcpStream {
    let mut link = TcpStream::connect(address).unwrap();
    link.set_read_timeout(Some(PATIENCE)).unwrap();
    link.write_all(bytes).unwrap();
    link
}

fn await_answer(mut link: &TcpStream) {
    link.read_exact(&mut [0; LENGTH_BYTES]).unwrap();
}

fn is_open(mut link: &TcpStream) -> bool {
    link.set_nonblocking(true).unwrap();
    link.read(&mut [0]).is_err_and(|error| error.kind() == ErrorKind::WouldBlock)
}

#[test]
fn only_a_few_are_kept_and_a_peer_that_finishes_still_gets_through() {
    let (listening, address) = std::sync::mpsc::channel();
    let node = thread::spawn(move || {
        let mut network = Network::new(Security::Loopback).unwrap();
        listening.send(network.listen("127.0.0.1:0").unwrap()).unwrap();
        network.run(&mut Acknowledger).unwrap()
    });
    let address = address.recv().unwrap();
    let mut honest = dial(address, &EMPTY_MESSAGE);
    await_answer(&honest);

    let strangers: Vec<_> = (0..40).map(|_| dial(address, &LONGEST_BEGINS)).collect();
    let known = (0..40).map(|_| dial(address, &[EMPTY_MESSAGE, LONGEST_BEGINS].concat()));
    let known: Vec<_> = known.inspect(await_answer).collect();
    honest.write_all(&[&LONGEST_BEGINS[..], &vec![0; MAX_MESSAGE_BYTES]].concat()).unwrap();
    await_answer(&honest);

    let held_bytes =
        |links: &[TcpStream]| links.iter().filter(|link| is_open(link)).count() * MAX_MESSAGE_BYTES;
    assert!(held_bytes(&strangers) <= 32 << 20 && held_bytes(&known) <= 224 << 20);
    honest.write_all(&[1, 0, 0, 0, 0]).unwrap();
    node.join().unwrap();
}
