//! A node that has wrongly suspected a port of dropping large packets goes back to those.

use std::{
    io,
    net::{TcpListener, TcpStream},
    sync::Mutex,
    thread,
    time::Duration,
};

use bytes::Bytes;
use reshuffle_node::{Action, LinkId, Machine, Outbox, Suspect, Time};
use reshuffle_shell::{Network, security::Security};
use reshuffle_wire::{access::Role, multicast::CONNECTION_MTU};
use socket2::SockRef;

const PATIENCE: Duration = Duration::from_secs(120);
const DIAL_EVERY: Duration = Duration::from_millis(50);

/// Takes the `first` action, and then keeps dialling the address, until it `is_done`.
struct Dialler<'a> {
    first: Option<Action>,
    address: Option<String>,
    link: Option<LinkId>,
    is_done: &'a (dyn Fn() -> bool + Sync),
    gives_up_at: Option<Time>,
}

impl Machine for Dialler<'_> {
    fn receive(&mut self, _: Time, _: LinkId, _: Bytes, _: &mut Outbox) {
        panic!("no machine hears of a probe");
    }

    fn closed(&mut self, _: Time, link: LinkId, _: &mut Outbox) {
        self.link.take_if(|own| *own == link);
    }

    fn poll(&mut self, now: Time, out: &mut Outbox) -> Time {
        out.actions.extend(self.first.take());
        if let (Some(address), None) = (&self.address, self.link) {
            self.link = Some(out.dial(Role::Worker, address));
        }
        if (self.is_done)() || now >= *self.gives_up_at.get_or_insert(now + PATIENCE) {
            out.fail("done");
        }
        now + DIAL_EVERY
    }
}

/// A thread between the two nodes sees the size of each connection's segments. It passes on only the probe.
#[test]
fn links_to_a_suspect_have_small_packets_until_it_has_answered_a_probe() {
    let (mut owner, middle) =
        (Network::new(Security::Loopback).unwrap(), TcpListener::bind("127.0.0.1:0").unwrap());
    let (behind, address) = (owner.listen("127.0.0.1:0").unwrap(), middle.local_addr().unwrap().to_string());
    let are_small = Mutex::new(Vec::new());
    let is_done = || are_small.lock().unwrap().last() == Some(&false);
    let run = |network: &mut Network, first, address| {
        network
            .run(&mut Dialler { first, address, link: None, is_done: &is_done, gives_up_at: None })
            .unwrap()
    };
    thread::scope(|scope| {
        scope.spawn(|| run(&mut owner, None, None));
        scope.spawn(|| {
            let mut is_probed = false;
            while !is_done() {
                let (link, _) = middle.accept().unwrap();
                let is_small = SockRef::from(&link).tcp_mss().unwrap() <= CONNECTION_MTU.into();
                if is_small || std::mem::replace(&mut is_probed, true) {
                    are_small.lock().unwrap().push(is_small);
                    continue;
                }
                let onward = TcpStream::connect(behind).unwrap();
                for (from, to) in [(&link, &onward), (&onward, &link)] {
                    let (mut from, mut to) = (from.try_clone().unwrap(), to.try_clone().unwrap());
                    thread::spawn(move || io::copy(&mut from, &mut to));
                }
            }
        });
        let suspicion = Action::UseSmallPacketsWith(Suspect { address: address.clone(), peer: Role::Worker });
        run(&mut Network::new(Security::Loopback).unwrap(), Some(suspicion), Some(address));
        // Ends the thread in the middle, if packets have stayed small.
        let outcome = are_small.lock().unwrap().clone();
        let _links = [(); 2].map(|()| TcpStream::connect(middle.local_addr().unwrap()));
        assert_eq!((outcome.first(), outcome.last()), (Some(&true), Some(&false)));
    });
}
