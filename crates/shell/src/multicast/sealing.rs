//! Seals the bursts of one turn of the event loop and sends them, on several cores if there are many.
//!
//! The loop waits for that. So a sender is held to the speed of its own link, and datagrams leave before the
//! announcements that follow them.

use std::{io, net::Ipv4Addr, num::NonZero, thread, time::Duration};

use rayon::{ThreadPool, ThreadPoolBuilder, prelude::*};
use reshuffle_multicast::datagram::UnsealedBurst;

use super::MulticastSender;

const MAX_THREADS: usize = 4;
/// Less is done sooner than other threads would wake.
const PARALLEL_FROM_BYTES: usize = 256 << 10;
/// For room in the interface's queue. The rest of the turn is then dropped, and workers ask for it.
const LONGEST_WAIT: Duration = Duration::from_millis(200);

pub struct SealingSender {
    sockets: MulticastSender,
    threads: ThreadPool,
}

impl SealingSender {
    pub fn new(sockets: MulticastSender) -> io::Result<Self> {
        let count = thread::available_parallelism().map_or(1, NonZero::get).min(MAX_THREADS);
        let threads = ThreadPoolBuilder::new().num_threads(count).thread_name(|_| "seal".into()).build();
        Ok(Self { sockets, threads: threads.map_err(io::Error::other)? })
    }

    pub fn send(&self, bursts: &[(Ipv4Addr, UnsealedBurst)]) -> io::Result<()> {
        let send_one = |sealed: &mut Vec<u8>, (group, burst): &(Ipv4Addr, UnsealedBurst)| {
            sealed.clear();
            burst.seal(sealed);
            self.sockets.send_within(*group, sealed, burst.datagram_bytes(), LONGEST_WAIT)
        };
        if bursts.iter().map(|(_, burst)| burst.sealed_bytes()).sum::<usize>() < PARALLEL_FROM_BYTES {
            let mut sealed = Vec::new();
            bursts.iter().try_for_each(|burst| send_one(&mut sealed, burst))
        } else {
            self.threads.install(|| bursts.par_iter().try_for_each_init(Vec::new, send_one))
        }
    }
}
