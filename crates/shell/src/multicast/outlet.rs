//! A sender's multicast sockets, as its threads share them. They are opened later than the threads start, and anew if its address changes.

use std::{
    net::Ipv4Addr,
    sync::{Arc, Mutex, Weak},
    time::{Duration, Instant},
};

use reshuffle_sender::Outlet;

use super::sender::MulticastSender;
use crate::lock;

/// For room in the interface's queue. The burst is then dropped, and workers ask for it as for any other loss.
const LONGEST_WAIT: Duration = Duration::from_millis(200);
const WARN_EVERY: Duration = Duration::from_secs(60);

#[derive(Default)]
pub struct MulticastOutlet {
    sockets: Mutex<Weak<MulticastSender>>,
    warned_at: Mutex<Option<Instant>>,
}

impl MulticastOutlet {
    /// The outlet uses them for as long as the caller keeps them.
    pub fn turn_to(&self, sockets: &Arc<MulticastSender>) {
        *lock(&self.sockets) = Arc::downgrade(sockets);
    }
}

impl Outlet for MulticastOutlet {
    fn send(&self, group: Ipv4Addr, burst: &[u8], datagram_bytes: usize) -> bool {
        let Some(sockets) = lock(&self.sockets).upgrade() else { return false };
        let Err(error) = sockets.send_within(group, burst, datagram_bytes, LONGEST_WAIT) else { return true };
        let mut warned_at = lock(&self.warned_at);
        if warned_at.is_none_or(|at| at.elapsed() >= WARN_EVERY) {
            *warned_at = Some(Instant::now());
            tracing::warn!("cannot send multicast: {error}");
        }
        false
    }
}
