//! Threads that seal batches of datagrams and send them. The event loop only hands batches over, and hears when each has gone.

use std::{net::Ipv4Addr, num::NonZero, sync::Arc, thread};

use crossbeam_channel::{Receiver, Sender, unbounded};
use mio::Waker;
use reshuffle_multicast::datagram::UnsealedBurst;
use reshuffle_sender::Outlet;

use super::{outlet::MulticastOutlet, sender::MulticastSender};
use crate::sender_threads::{Priority, spawn};

/// One core seals and sends 15 to 30 Gbit/s.
const MAX_LANES: usize = 12;

pub type Bursts = Vec<(Ipv4Addr, UnsealedBurst)>;

/// The channels need no bound, since the sender bounds the bytes that it has under way.
pub struct SendingLanes {
    to_send: Sender<(u64, Bursts)>,
    sent: Receiver<u64>,
    _sockets: Arc<MulticastSender>,
}

impl SendingLanes {
    pub fn start(sockets: MulticastSender, outlet: &Arc<MulticastOutlet>, waker: &Arc<Waker>) -> Self {
        let ((to_send, batches), (done, sent), sockets) =
            (unbounded::<(u64, Bursts)>(), unbounded(), Arc::new(sockets));
        outlet.turn_to(&sockets);
        for _ in 0..thread::available_parallelism().map_or(1, NonZero::get).min(MAX_LANES) {
            let (outlet, mut sealed) = (outlet.clone(), Vec::new());
            spawn(
                "send",
                Priority::Yielding,
                batches.clone(),
                done.clone(),
                waker.clone(),
                move |(batch, bursts): (u64, Bursts)| {
                    for (group, burst) in bursts {
                        burst.seal(&mut sealed);
                        // Each further burst might wait as long in vain.
                        if !outlet.send(group, &sealed, burst.datagram_bytes()) {
                            break;
                        }
                    }
                    Some(batch)
                },
            );
        }
        Self { to_send, sent, _sockets: sockets }
    }

    pub fn send(&self, batch: u64, bursts: Bursts) {
        self.to_send.send((batch, bursts)).expect("the lanes outlive their channel");
    }

    /// A batch that has gone. Workers ask for what could not be sent, as for any other loss.
    pub fn next_sent(&self) -> Option<u64> {
        self.sent.try_recv().ok()
    }
}
