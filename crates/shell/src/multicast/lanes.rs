//! Threads that seal batches of datagrams and send them. The event loop only hands batches over, and hears when each has gone.

use std::{
    io,
    net::Ipv4Addr,
    num::NonZero,
    sync::Arc,
    thread,
    time::{Duration, Instant},
};

use crossbeam_channel::{Receiver, Sender, unbounded};
use mio::Waker;
use reshuffle_multicast::datagram::UnsealedBurst;

use super::MulticastSender;
use crate::sender_threads::spawn;

/// One core seals and sends 15 to 30 Gbit/s.
const MAX_LANES: usize = 12;
/// For room in the interface's queue. The rest of the batch is then dropped, and workers ask for it.
const LONGEST_WAIT: Duration = Duration::from_millis(200);
const WARN_EVERY: Duration = Duration::from_secs(60);

pub type Bursts = Vec<(Ipv4Addr, UnsealedBurst)>;

/// The channels need no bound, since the sender bounds the bytes that it has under way.
pub struct SendingLanes {
    to_send: Sender<(u64, Bursts)>,
    sent: Receiver<(u64, io::Result<()>)>,
    warned_at: Option<Instant>,
}

impl SendingLanes {
    pub fn start(sockets: MulticastSender, waker: &Arc<Waker>) -> Self {
        let ((to_send, batches), (done, sent), sockets) =
            (unbounded::<(u64, Bursts)>(), unbounded(), Arc::new(sockets));
        for _ in 0..thread::available_parallelism()
            .map_or(1, NonZero::get)
            .min(if reshuffle_plan::trying(b'l') { 16 } else { MAX_LANES })
        {
            let (sockets, mut sealed) = (sockets.clone(), Vec::new());
            spawn(
                "send",
                batches.clone(),
                done.clone(),
                waker.clone(),
                move |(batch, bursts): (u64, Bursts)| {
                    let outcome = bursts.iter().enumerate().try_for_each(|(at, &(group, ref burst))| {
                        if let Some((_, next)) = bursts.get(at + 1).filter(|_| reshuffle_plan::trying(b'p')) {
                            next.touch_pages();
                        }
                        burst.seal(&mut sealed);
                        sockets.send_within(group, &sealed, burst.datagram_bytes(), LONGEST_WAIT)
                    });
                    Some((batch, outcome))
                },
            );
        }
        Self { to_send, sent, warned_at: None }
    }

    pub fn send(&self, batch: u64, bursts: Bursts) {
        self.to_send.send((batch, bursts)).expect("the lanes outlive their channel");
    }

    /// A batch that has gone. Workers ask for what could not be sent, as for any other loss.
    pub fn next_sent(&mut self) -> Option<u64> {
        let (batch, outcome) = self.sent.try_recv().ok()?;
        if let Err(error) = outcome
            && self.warned_at.is_none_or(|at| at.elapsed() >= WARN_EVERY)
        {
            self.warned_at = Some(Instant::now());
            tracing::warn!("cannot send multicast: {error}");
        }
        Some(batch)
    }
}
