//! Finds the senders with which only small packets pass, since a port on the way silently drops large ones.
//!
//! Silence does not say whether a sender is behind such a black hole, or paused, busy or gone. So a hole is known only
//! by its symptom: a long greeting is answered in small packets, and neither before nor after that in large ones. It is
//! forgotten at the first probe without that symptom.

use std::{
    collections::BTreeSet,
    io,
    net::{SocketAddr, TcpStream},
    sync::RwLock,
    thread,
    time::{Duration, Instant},
};

use socket2::{Domain, Socket, Type};

/// Fills one jumbo frame.
pub const PADDING: &[u8] = &[0; 9216];
/// With its headers, a segment of this size fits into 1500 bytes, also under IPv6.
const SMALL_SEGMENT_BYTES: u32 = 1440;
/// How long a greeting in large packets may take before small ones are tried.
const SUSPECT_AFTER: Duration = Duration::from_secs(1);
const PROBE_EVERY: Duration = Duration::from_secs(20);

/// The senders' addresses. A hole lies between two machines, so all of a process's links heed it.
static HOLES: RwLock<BTreeSet<String>> = RwLock::new(BTreeSet::new());

#[derive(Clone, Copy, PartialEq)]
pub enum Packets {
    Large,
    Small,
}

impl Packets {
    /// Those that links to this sender should have now.
    pub fn for_sender(address: &str) -> Self {
        if HOLES.read().unwrap().contains(address) { Self::Small } else { Self::Large }
    }

    /// The size binds both ends, for as long as the connection lasts.
    pub fn connect(self, address: SocketAddr, patience: Duration) -> io::Result<TcpStream> {
        let socket = Socket::new(Domain::for_address(address), Type::STREAM, None)?;
        if self == Self::Small {
            socket.set_tcp_mss(SMALL_SEGMENT_BYTES)?;
        }
        socket.connect_timeout(&address.into(), patience)?;
        Ok(socket.into())
    }
}

/// Greets the sender in the largest packets that pass. A sender that is silent in both sizes costs the `patience` once.
pub fn greet_around<T>(
    address: &str,
    patience: Duration,
    greet: impl Fn(Packets, Duration) -> io::Result<T> + Send + 'static,
) -> io::Result<T> {
    if Packets::for_sender(address) == Packets::Small {
        return greet(Packets::Small, patience);
    }
    let (greeted, packets) = try_both_sizes(patience, &greet)?;
    if packets == Packets::Small && HOLES.write().unwrap().insert(address.into()) {
        tracing::info!("using small packets with the sender at {address}, since large ones get no answer");
        let address = address.to_owned();
        reshuffle_threads::spawn(move || {
            thread::sleep(PROBE_EVERY);
            while matches!(try_both_sizes(PROBE_EVERY, &greet), Ok((_, Packets::Small))) {
                thread::sleep(PROBE_EVERY);
            }
            HOLES.write().unwrap().remove(&address);
            tracing::info!("using large packets again with the sender at {address}");
        });
    }
    Ok(greeted)
}

fn try_both_sizes<T>(
    patience: Duration,
    greet: &impl Fn(Packets, Duration) -> io::Result<T>,
) -> io::Result<(T, Packets)> {
    let in_large = |patience| greet(Packets::Large, patience).map(|it| (it, Packets::Large));
    if patience < 2 * SUSPECT_AFTER {
        return in_large(patience);
    }
    match in_large(SUSPECT_AFTER) {
        Err(error) if is_silence(&error) => {}
        answered => return answered,
    }
    let began = Instant::now();
    let in_small = greet(Packets::Small, patience - SUSPECT_AFTER)?;
    // The sender may just have woken, or be slow with any packets.
    Ok(in_large((2 * began.elapsed()).clamp(SUSPECT_AFTER, patience)).unwrap_or((in_small, Packets::Small)))
}

pub fn is_silence(error: &io::Error) -> bool {
    matches!(error.kind(), io::ErrorKind::WouldBlock | io::ErrorKind::TimedOut)
}

#[cfg(test)]
mod tests {
    use std::cell::RefCell;

    use super::{Packets::*, *};

    const PATIENCE: Duration = Duration::from_secs(10);

    /// The size that is chosen if the sender answers only these greetings, and the patience that each got.
    fn outcome_of(answers: &[bool]) -> (Option<Packets>, Vec<Duration>) {
        let waits = RefCell::new(Vec::new());
        let greet = |_, patience| {
            waits.borrow_mut().push(patience);
            answers[waits.borrow().len() - 1].then_some(()).ok_or(io::ErrorKind::WouldBlock.into())
        };
        (try_both_sizes(PATIENCE, &greet).ok().map(|it| it.1), waits.take())
    }

    #[test]
    fn a_sender_that_wakes_from_a_pause_gets_large_packets() {
        assert!(outcome_of(&[false, true, true]).0 == Some(Large));
        assert!(outcome_of(&[false, true, false]).0 == Some(Small));
    }

    #[test]
    fn a_sender_that_is_gone_costs_the_patience_once() {
        let (packets, waits) = outcome_of(&[false, false]);
        assert!(packets.is_none());
        assert_eq!(waits.iter().sum::<Duration>(), PATIENCE);
    }
}
