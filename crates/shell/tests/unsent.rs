//! Peers that ask for long answers on many links, and read none of them.

use std::{
    io::{Read, Write, copy, sink},
    net::{SocketAddr, TcpStream},
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
        mpsc,
    },
    thread::{self, JoinHandle},
    time::Duration,
};

use bytes::Bytes;
use reshuffle_node::{Action, Exit, LinkId, Machine, Memory, Outbox, Time};
use reshuffle_shell::{Network, security::Security};

const PATIENCE: Duration = Duration::from_secs(120);
const ANSWER_BYTES: usize = 1 << 20;
const SMALL: Memory = Memory { bytes: 128 << 20 };
const SMALL_BOUND_ANSWERS: usize = 64;

#[derive(Clone, Copy)]
enum Ask {
    /// An answer of its own.
    Own,
    /// One answer, shared by all who have ever asked anything.
    ForAll,
    Exit,
}

/// Counts itself for as long as it is in memory.
struct Answer(Vec<u8>, Arc<AtomicUsize>);

impl AsRef<[u8]> for Answer {
    fn as_ref(&self) -> &[u8] {
        &self.0
    }
}

impl Drop for Answer {
    fn drop(&mut self) {
        self.1.fetch_sub(1, Relaxed);
    }
}

struct Answerer {
    audience: Vec<LinkId>,
    alive: Arc<AtomicUsize>,
    most_alive: usize,
    heard: mpsc::Sender<()>,
}

impl Machine for Answerer {
    fn receive(&mut self, _: Time, link: LinkId, body: Bytes, out: &mut Outbox) {
        if body[0] == Ask::Exit as u8 {
            return out.actions.push(Action::Exit(Exit::Fatal("done".into())));
        }
        if !self.audience.contains(&link) {
            self.audience.push(link);
            self.heard.send(()).unwrap();
        }
        self.most_alive = self.most_alive.max(self.alive.fetch_add(1, Relaxed) + 1);
        let answer = Bytes::from_owner(Answer(vec![0; ANSWER_BYTES], self.alive.clone()));
        let receivers = if body[0] == Ask::ForAll as u8 { &self.audience[..] } else { &[link] };
        let send = |&link| Action::Send { link, head: answer.clone(), tail: Default::default() };
        out.actions.extend(receivers.iter().map(send));
    }

    fn closed(&mut self, _: Time, _: LinkId, _: &mut Outbox) {}

    fn poll(&mut self, now: Time, _: &mut Outbox) -> Time {
        now + PATIENCE
    }
}

struct Node {
    address: SocketAddr,
    heard: mpsc::Receiver<()>,
    thread: JoinHandle<usize>,
}

impl Node {
    fn start(memory: Memory) -> Self {
        let ((listening, address), (tell, heard)) = (mpsc::channel(), mpsc::channel());
        let thread = thread::spawn(move || {
            let mut network = Network::new(Security::Loopback).unwrap().within(memory);
            listening.send(network.listen("127.0.0.1:0").unwrap()).unwrap();
            let mut machine =
                Answerer { audience: vec![], alive: Arc::default(), most_alive: 0, heard: tell };
            network.run(&mut machine).unwrap();
            machine.most_alive
        });
        Self { address: address.recv().unwrap(), heard, thread }
    }

    /// Returns once the node has begun to answer.
    fn ask(&self, ask: Ask, times: usize) -> TcpStream {
        let link = self.dial(ask, times);
        self.heard.recv_timeout(PATIENCE).unwrap();
        link
    }

    fn dial(&self, ask: Ask, times: usize) -> TcpStream {
        let mut link = TcpStream::connect(self.address).unwrap();
        link.set_read_timeout(Some(PATIENCE)).unwrap();
        link.write_all(&[1, 0, 0, 0, ask as u8].repeat(times)).unwrap();
        link
    }

    fn most_answers_held(self) -> usize {
        let _link = self.dial(Ask::Exit, 1);
        self.thread.join().unwrap()
    }
}

fn gets(link: &TcpStream, answers: usize) -> bool {
    let bytes = (answers * ANSWER_BYTES) as u64;
    copy(&mut link.take(bytes), &mut sink()).is_ok_and(|copied| copied == bytes)
}

#[test]
fn those_stuck_the_longest_are_cut_and_a_peer_that_reads_gets_everything() {
    let node = Node::start(SMALL);
    let deaf: Vec<_> = (0..20).map(|_| node.ask(Ask::Own, 30)).collect();
    assert!(gets(&node.ask(Ask::Own, 50), 50));
    assert!(!gets(&deaf[0], 30));
    assert!(node.most_answers_held() <= SMALL_BOUND_ANSWERS * 9 / 8);
}

#[test]
fn a_broadcast_counts_once() {
    let node = Node::start(SMALL);
    let slow: Vec<_> = (0..10).map(|_| node.ask(Ask::Own, 1)).collect();
    assert!(gets(&node.ask(Ask::ForAll, 40), 40));
    assert!(slow.iter().all(|link| gets(link, 41)));
    node.most_answers_held();
}

#[test]
fn one_link_is_cut_within_a_single_read_of_its_questions() {
    let node = Node::start(Memory { bytes: u64::MAX });
    assert!(!gets(&node.ask(Ask::Own, 1000), 1000));
    assert!(node.most_answers_held() <= 257);
}
