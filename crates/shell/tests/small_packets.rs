//! A node that has wrongly suspected a port of dropping large packets goes back to those.

use std::{
    io,
    net::{SocketAddr, TcpListener, TcpStream},
    sync::{Arc, Mutex},
    thread,
    time::Duration,
};

use bytes::Bytes;
use reshuffle_node::{Action, LinkId, Machine, Outbox, Suspect, Time};
use reshuffle_shell::{Network, security::Security};
use reshuffle_wire::{access::Role, message, multicast::CONNECTION_MTU, peer::Listening};
use socket2::SockRef;

/// Ends before a second probe, which would pass for a link with large packets.
const PATIENCE: Duration = Duration::from_secs(55);
const TICK: Duration = Duration::from_millis(100);
/// A node suspects its own port only once its link to the master has held for some seconds.
const MASTER_HAS_HELD: Duration = Duration::from_secs(6);

/// A node whose machine is this function of the time since its first poll, and of the links that have closed.
struct Script<F> {
    poll: F,
    began_at: Option<Time>,
    closed: Vec<LinkId>,
    listening: Option<Listening>,
}

impl<F: FnMut(Duration, &[LinkId], &mut Outbox)> Machine for Script<F> {
    fn receive(&mut self, _: Time, _: LinkId, body: Bytes, _: &mut Outbox) {
        self.listening = Some(message::decode(&body).expect("no machine hears of a probe"));
    }

    fn closed(&mut self, _: Time, link: LinkId, _: &mut Outbox) {
        self.closed.push(link);
    }

    fn poll(&mut self, now: Time, out: &mut Outbox) -> Time {
        (self.poll)(now - *self.began_at.get_or_insert(now), &self.closed, out);
        now + TICK
    }
}

/// Returns where the node has listened for workers.
fn run(network: &mut Network, poll: impl FnMut(Duration, &[LinkId], &mut Outbox)) -> Option<String> {
    let mut script = Script { poll, began_at: None, closed: Vec::new(), listening: None };
    network.run(&mut script).unwrap();
    script.listening?.0.ok()
}

fn is_small(link: &TcpStream) -> bool {
    SockRef::from(link).tcp_mss().unwrap() <= CONNECTION_MTU.into()
}

/// Starts a node behind a proxy, which passes on only the first link with large packets, and keeps the others open.
/// Returns the proxy's address, and whether each of those others has had small packets.
fn start_the_suspect() -> (SocketAddr, Arc<Mutex<Vec<bool>>>) {
    let (mut node, proxy) =
        (Network::new(Security::Loopback).unwrap(), TcpListener::bind("127.0.0.1:0").unwrap());
    let (behind, address) = (node.listen("127.0.0.1:0").unwrap(), proxy.local_addr().unwrap());
    let sizes = Arc::<Mutex<Vec<bool>>>::default();
    let seen = sizes.clone();
    thread::spawn(move || {
        let (mut is_probed, mut kept) = (false, Vec::new());
        for link in proxy.incoming().flatten() {
            if is_small(&link) || std::mem::replace(&mut is_probed, true) {
                seen.lock().unwrap().push(is_small(&link));
                kept.push(link);
                continue;
            }
            let onward = TcpStream::connect(behind).unwrap();
            for (from, to) in [(&link, &onward), (&onward, &link)] {
                let (mut from, mut to) = (from.try_clone().unwrap(), to.try_clone().unwrap());
                thread::spawn(move || io::copy(&mut from, &mut to));
            }
        }
    });
    thread::spawn(move || run(&mut node, |_, _, _| {}));
    (address, sizes)
}

#[test]
fn links_to_a_peer_have_small_packets_until_it_has_answered_a_probe() {
    let ((address, are_small), mut dials) = (start_the_suspect(), 0);
    run(&mut Network::new(Security::Loopback).unwrap(), |time, _, out| {
        let (address, peer) = (address.to_string(), Role::Worker);
        if dials == 0 {
            out.actions.push(Action::UseSmallPacketsWith(Suspect { address: address.clone(), peer }));
        }
        if time >= 5 * TICK * dials {
            out.dial(peer, &address);
            dials += 1;
        }
        if are_small.lock().unwrap().contains(&false) || time > PATIENCE {
            out.fail("done");
        }
    });
    let are_small = are_small.lock().unwrap();
    assert!(are_small[0] && are_small.contains(&false), "{are_small:?}");
}

#[test]
fn once_a_sender_has_answered_a_probe_its_link_and_the_nodes_callers_have_large_packets_again() {
    let ((address, are_small), master) = (start_the_suspect(), TcpListener::bind("127.0.0.1:0").unwrap());
    let (mut network, mut follows, mut link) = (Network::new(Security::Loopback).unwrap(), false, None);
    let listens_at = run(&mut network, |time, closed, out| {
        let (address, peer) = (address.to_string(), Role::Sender);
        if !std::mem::replace(&mut follows, true) {
            let link = out.dial_master(&master.local_addr().unwrap().to_string());
            out.actions.push(Action::Follow(link));
            out.listen();
        }
        if time >= MASTER_HAS_HELD && link.is_none() {
            out.actions.push(Action::TrySmallPackets(Suspect { address: address.clone(), peer }));
        }
        if time >= MASTER_HAS_HELD && link.is_none_or(|link| closed.contains(&link)) {
            link = Some(out.dial(peer, &address));
        }
        if are_small.lock().unwrap().len() == 2 || time > PATIENCE {
            out.fail("done");
        }
    });
    assert_eq!(*are_small.lock().unwrap(), [true, false]);
    assert!(!is_small(&TcpStream::connect(listens_at.unwrap()).unwrap()));
}

#[test]
fn a_node_that_suspects_its_own_port_closes_its_links_with_large_packets_to_all_senders() {
    let listeners = [(); 3].map(|()| TcpListener::bind("127.0.0.1:0").unwrap());
    let [master, suspect, other] = listeners.each_ref().map(|it| it.local_addr().unwrap().to_string());
    let (mut link, mut is_closed) = (None, false);
    run(&mut Network::new(Security::Loopback).unwrap(), |time, closed, out| {
        let link = *link.get_or_insert_with(|| {
            let master = out.dial_master(&master);
            out.actions.push(Action::Follow(master));
            out.dial(Role::Sender, &other)
        });
        is_closed = closed.contains(&link);
        assert!(!is_closed || time >= MASTER_HAS_HELD);
        if time >= MASTER_HAS_HELD {
            out.actions
                .push(Action::TrySmallPackets(Suspect { address: suspect.clone(), peer: Role::Sender }));
        }
        if is_closed || time > PATIENCE {
            out.fail("done");
        }
    });
    assert!(is_closed);
}
