//! Calls the other senders, and keeps track of which are lost.
//!
//! A sender is lost once it has not answered for 10 s, and until it answers again. If that time began only as a read
//! needed it, the waits for a lost rack would add up. So it begins at the [`Roll`]'s first sign of trouble.

use std::{
    io::{self, ErrorKind},
    sync::{
        Arc, Mutex, Weak,
        atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
        mpsc,
    },
    thread,
    time::{Duration, Instant},
};

use super::{
    Guard, Sharing,
    black_holes::{Packets, is_silence},
    link::{Hello, LOOK_EVERY, Link, SILENT_AFTER, Watcher},
};

/// Long enough for a sender to be started again, so that a crash costs no second copy of its share.
const LOST_AFTER: Duration = SILENT_AFTER;
/// However long others have missed a sender, it gets so long to answer this one.
const LEAST_PATIENCE: Duration = Duration::from_secs(4);
/// Once a call has waited so long, all other senders are called too.
const CALL_THE_ROLL_AFTER: Duration = Duration::from_secs(2);
const CALL_AGAIN_AFTER: Duration = Duration::from_millis(50);
pub const PROBE_EVERY: Duration = Duration::from_secs(1);

/// All the peers of one process, whichever corpus they are called about.
#[derive(Default)]
pub struct Roll(Mutex<RollState>);

#[derive(Default)]
struct RollState {
    peers: Vec<Weak<Peer>>,
    /// The numbers of the senders that the master hears. Absent until one has said.
    heard: Option<Vec<u32>>,
    called_at: Option<Instant>,
}

pub struct Peer {
    own: Weak<Self>,
    number: u32,
    address: String,
    guard: Arc<dyn Guard>,
    hello: Hello,
    roll: Arc<Roll>,
    idle: Mutex<Vec<Link>>,
    is_lost: AtomicBool,
    /// Why it is lost, until that has mattered to a read. Senders that have yet to start are no news.
    unreported: Mutex<Option<String>>,
    /// Counts its signs of life.
    signs: AtomicU64,
    is_sounded: AtomicBool,
}

impl Sharing {
    /// One for each sender, this one included.
    pub(super) fn peers(&self, hello: &Hello) -> Vec<Arc<Peer>> {
        let peer = |(number, address): (u32, &String)| {
            let (guard, hello, roll) = (self.guard.clone(), hello.clone(), self.roll.clone());
            // Port 0 stands for a sender that has withdrawn. It keeps its place, so that only its own files move.
            let (is_lost, address) = (address.ends_with(":0").into(), address.clone());
            let (idle, unreported, signs, is_sounded) = Default::default();
            Arc::new_cyclic(|own| Peer {
                own: own.clone(),
                number,
                address,
                guard,
                hello,
                roll,
                idle,
                is_lost,
                unreported,
                signs,
                is_sounded,
            })
        };
        let peers = Vec::from_iter((0..).zip(self.senders.iter()).map(peer));
        let mut roll = self.roll.0.lock().unwrap();
        roll.peers.retain(|peer| peer.strong_count() > 0);
        for peer in peers.iter().filter(|it| Some(it.number) != self.own_number() && !it.is_lost()) {
            roll.peers.push(Arc::downgrade(peer));
            if !roll.is_heard(peer) {
                peer.check(LOST_AFTER);
            }
        }
        peers
    }

    /// Takes the master's word that it hears these senders. Those that it has ceased to hear have been `silent_for` so long.
    pub fn follow_the_master(&self, heard: Vec<u32>, silent_for: Duration) {
        let mut roll = self.roll.0.lock().unwrap();
        for peer in roll.peers.iter().filter_map(Weak::upgrade) {
            match (roll.is_heard(&peer), heard.contains(&peer.number)) {
                (true, false) => peer.check(LOST_AFTER.saturating_sub(silent_for).max(LEAST_PATIENCE)),
                (false, true) => peer.take_back(),
                _ => {}
            }
        }
        roll.heard = Some(heard);
    }
}

impl RollState {
    fn is_heard(&self, peer: &Peer) -> bool {
        self.heard.as_ref().is_none_or(|heard| heard.contains(&peer.number))
    }
}

impl Roll {
    /// For a cut that no master sees, and for the time before one runs.
    fn call_if_due(&self, waited: Duration) {
        if waited < CALL_THE_ROLL_AFTER {
            return;
        }
        let mut roll = self.0.lock().unwrap();
        if roll.called_at.is_none_or(|at| at.elapsed() >= LOST_AFTER) {
            roll.called_at = Some(Instant::now());
            roll.peers.iter().filter_map(Weak::upgrade).for_each(|peer| peer.check(LOST_AFTER));
        }
    }
}

impl Peer {
    pub fn is_lost(&self) -> bool {
        let is_lost = self.is_lost.load(Relaxed);
        if is_lost && let Some(cause) = self.unreported.lock().unwrap().take() {
            tracing::warn!(
                "the sender at {} is lost ({cause}); the others take over its share",
                self.address
            );
        }
        is_lost
    }

    /// A link on which nothing is under way, if one is open.
    pub fn take_idle(&self) -> Option<Link> {
        let (packets, mut idle) = (self.packets(), self.idle.lock().unwrap());
        idle.retain(|link| link.packets == packets);
        idle.pop()
    }

    /// Keeps the link for the next exchange, unless this one fails. Silence has lasted long enough for a loss.
    pub fn finish<T>(
        self: &Arc<Self>,
        mut link: Link,
        exchange: impl FnOnce(&mut Link) -> io::Result<T>,
    ) -> io::Result<T> {
        let outcome = exchange(&mut link);
        match &outcome {
            Ok(_) => self.idle.lock().unwrap().push(link),
            Err(error) if is_silence(error) => self.give_up(error),
            Err(_) => self.idle.lock().unwrap().clear(),
        }
        outcome
    }

    /// Repeats the exchange until it succeeds. `None` once the sender counts as lost.
    pub fn call<T>(self: &Arc<Self>, mut exchange: impl FnMut(&mut Link) -> io::Result<T>) -> Option<T> {
        let mut failing_since = None;
        while !self.is_lost() {
            let (began, link) = (Instant::now(), self.take_idle().map_or_else(|| self.dial_until_lost(), Ok));
            let (error, failed_at) = match link.map(|link| self.finish(link, &mut exchange)) {
                Ok(Ok(answer)) => return Some(answer),
                // An exchange may rightly have taken long before it broke.
                Ok(Err(error)) => (error, Instant::now()),
                Err(error) => (error, began),
            };
            let waited = failing_since.get_or_insert(failed_at).elapsed();
            self.roll.call_if_due(waited);
            if waited >= LOST_AFTER {
                self.give_up(&error);
            }
            thread::sleep(CALL_AGAIN_AFTER);
        }
        None
    }

    fn dial(self: &Arc<Self>, patience: Duration) -> io::Result<Link> {
        let (expected, watcher) = (self.packets(), Arc::<Self>::downgrade(self));
        let link = Link::dial_watched(&self.address, &self.guard, &self.hello, patience, watcher)?;
        // A black hole may be at this machine's own port, and so on the way to all.
        if link.packets != expected {
            self.roll.call_if_due(CALL_THE_ROLL_AFTER);
        }
        Ok(link)
    }

    /// A dial cannot be broken off, so it gets a thread of its own.
    fn dial_until_lost(self: &Arc<Self>) -> io::Result<Link> {
        let (peer, (done, outcome)) = (self.clone(), mpsc::channel());
        reshuffle_threads::spawn(move || _ = done.send(peer.dial(SILENT_AFTER)));
        let mut waited = Duration::ZERO;
        loop {
            if let Ok(outcome) = outcome.recv_timeout(LOOK_EVERY) {
                return outcome;
            }
            waited += LOOK_EVERY;
            if !self.is_worth_waiting_for(waited) {
                return Err(ErrorKind::TimedOut.into());
            }
        }
    }

    /// Has it given up unless it shows a sign of life within so long. Most do so by themselves before the first dial.
    fn check(self: &Arc<Self>, mut patience: Duration) {
        let (peer, signs) = (Arc::downgrade(self), self.signs.load(Relaxed));
        let is_open = move |it: &Arc<Self>| it.signs.load(Relaxed) == signs && !it.is_lost.load(Relaxed);
        reshuffle_threads::spawn(move || {
            loop {
                let pause = PROBE_EVERY.min(patience / 2);
                thread::sleep(pause);
                patience -= pause;
                let (Some(peer), began) = (peer.upgrade().filter(is_open), Instant::now()) else { return };
                let Err(error) = peer.dial(patience) else { return };
                patience = patience.saturating_sub(began.elapsed());
                if patience < LOOK_EVERY {
                    if is_open(&peer) {
                        peer.give_up(&error);
                    }
                    return;
                }
            }
        });
    }

    /// Finds out whether a black hole has opened. A sign of life cannot rule that out, since small answers pass one.
    fn sound(&self) {
        if let Some(peer) = self.own.upgrade().filter(|it| it.packets() == Packets::Large)
            && !self.is_sounded.swap(true, Relaxed)
        {
            reshuffle_threads::spawn(move || {
                _ = peer.dial(SILENT_AFTER);
                thread::sleep(PROBE_EVERY);
                peer.is_sounded.store(false, Relaxed);
            });
        }
    }

    fn give_up(self: &Arc<Self>, error: &io::Error) {
        let mut unreported = self.unreported.lock().unwrap();
        if !self.is_lost.swap(true, Relaxed) {
            let is_silent = error.kind() == ErrorKind::WouldBlock;
            *unreported = Some(if is_silent { "it is silent".into() } else { error.to_string() });
            self.idle.lock().unwrap().clear();
            let peer = Arc::downgrade(self);
            reshuffle_threads::spawn(move || Self::await_return(&peer));
        }
    }

    fn take_back(&self) {
        self.note_sign();
        let mut unreported = self.unreported.lock().unwrap();
        if self.is_lost.swap(false, Relaxed) && unreported.take().is_none() {
            tracing::info!("the sender at {} is back", self.address);
        }
    }

    fn await_return(peer: &Weak<Self>) {
        loop {
            thread::sleep(PROBE_EVERY);
            let Some(peer) = peer.upgrade().filter(|it| it.is_lost.load(Relaxed)) else { return };
            if peer.dial(SILENT_AFTER).is_ok() {
                return peer.take_back();
            }
        }
    }
}

impl Watcher for Peer {
    fn note_sign(&self) {
        self.signs.fetch_add(1, Relaxed);
    }

    fn packets(&self) -> Packets {
        Packets::for_sender(&self.address)
    }

    fn is_worth_waiting_for(&self, silent_for: Duration) -> bool {
        self.roll.call_if_due(silent_for);
        if silent_for >= CALL_THE_ROLL_AFTER {
            self.sound();
        }
        silent_for < SILENT_AFTER && !self.is_lost.load(Relaxed)
    }
}

#[cfg(test)]
mod tests {
    use std::{
        io::{Read, Write},
        net::{SocketAddr, TcpListener, TcpStream},
    };

    use socket2::SockRef;

    use super::*;
    use crate::sharing::Duplex;

    struct Unguarded;

    impl Guard for Unguarded {
        fn permit(&self, _: SocketAddr) -> io::Result<()> {
            Ok(())
        }

        fn dialled(&self, socket: TcpStream, _: &str) -> io::Result<Box<dyn Duplex>> {
            Ok(Box::new(socket))
        }

        fn accepted(&self, socket: Arc<TcpStream>) -> io::Result<Box<dyn Duplex>> {
            Ok(Box::new(socket.try_clone()?))
        }

        fn make_room(&self) {}
    }

    /// While the flag is set, a write that makes a packet of over 1500 bytes is lost, and so is all that follows it.
    struct BlackHole(Arc<AtomicBool>);

    struct Holed {
        socket: TcpStream,
        drops: Arc<AtomicBool>,
        is_stuck: bool,
    }

    fn has_large_packets(socket: &TcpStream) -> bool {
        SockRef::from(socket).tcp_mss().unwrap() > 1460
    }

    impl Read for Holed {
        fn read(&mut self, into: &mut [u8]) -> io::Result<usize> {
            self.socket.read(into)
        }
    }

    impl Write for Holed {
        fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
            self.is_stuck |=
                self.drops.load(Relaxed) && bytes.len() > 1460 && has_large_packets(&self.socket);
            if self.is_stuck { Ok(bytes.len()) } else { self.socket.write(bytes) }
        }

        fn flush(&mut self) -> io::Result<()> {
            Ok(())
        }
    }

    impl Guard for BlackHole {
        fn permit(&self, _: SocketAddr) -> io::Result<()> {
            Ok(())
        }

        fn dialled(&self, socket: TcpStream, _: &str) -> io::Result<Box<dyn Duplex>> {
            Ok(Box::new(Holed { socket, drops: self.0.clone(), is_stuck: false }))
        }

        fn accepted(&self, socket: Arc<TcpStream>) -> io::Result<Box<dyn Duplex>> {
            self.dialled(socket.try_clone()?, "")
        }

        fn make_room(&self) {}
    }

    /// It answers each request with whether the link has large packets, and with many bytes.
    fn sender_behind(guard: Arc<dyn Guard>) -> String {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let address = listener.local_addr().unwrap().to_string();
        let serve = move |socket: TcpStream| -> io::Result<()> {
            let is_large = has_large_packets(&socket);
            let (mut link, _) = Link::accept(socket, &*guard)?;
            link.answer_hello(true)?;
            loop {
                link.receive::<()>()?;
                link.send_with(&is_large, &[0; 20_000])?;
            }
        };
        reshuffle_threads::spawn(move || {
            for (socket, serve) in listener.incoming().flatten().zip(std::iter::repeat(serve)) {
                reshuffle_threads::spawn(move || _ = serve(socket));
            }
        });
        address
    }

    #[test]
    fn a_holder_is_read_in_small_packets_for_as_long_as_its_port_drops_large_ones() {
        let drops = Arc::<AtomicBool>::default();
        let address = sender_behind(Arc::new(BlackHole(drops.clone())));
        let peers = Sharing::new(&[address], None, Arc::new(Unguarded)).peers(&Hello::new(None));
        let read = |link: &mut Link| {
            link.send(&())?;
            link.receive().and_then(|is_large: bool| link.receive_bytes(20_000).map(|_| is_large))
        };
        for has_a_hole in [false, true, false] {
            drops.store(has_a_hole, Relaxed);
            let began = Instant::now();
            while peers[0].call(read) != Some(!has_a_hole) {
                assert!(
                    began.elapsed() < 30 * LOST_AFTER,
                    "no read in the right packets; a hole: {has_a_hole}"
                );
                thread::sleep(CALL_AGAIN_AFTER);
            }
        }
    }

    #[test]
    fn a_silent_read_finds_a_hole_though_the_roll_has_just_been_called() {
        let address = sender_behind(Arc::new(BlackHole(Arc::new(true.into()))));
        let sharing = Sharing::new(&[address], None, Arc::new(Unguarded));
        let (peer, began) = (sharing.peers(&Hello::new(None)).remove(0), Instant::now());
        sharing.roll.0.lock().unwrap().called_at = Some(began + 60 * LOST_AFTER);
        while peer.packets() == Packets::Large {
            assert!(peer.is_worth_waiting_for(CALL_THE_ROLL_AFTER) && began.elapsed() < 30 * LOST_AFTER);
            thread::sleep(LOOK_EVERY);
        }
    }

    /// They take calls and say nothing, as paused processes do.
    fn silent_senders() -> (Vec<TcpListener>, Sharing, Vec<Arc<Peer>>) {
        let listeners = Vec::from_iter((0..8).map(|_| TcpListener::bind("127.0.0.1:0").unwrap()));
        let addresses = Vec::from_iter(listeners.iter().map(|it| it.local_addr().unwrap().to_string()));
        let sharing = Sharing::new(&addresses, None, Arc::new(Unguarded));
        let peers = sharing.peers(&Hello::new(None));
        (listeners, sharing, peers)
    }

    fn await_the_loss_of(peers: &[Arc<Peer>]) {
        let began = Instant::now();
        while !peers.iter().all(|peer| peer.is_lost()) {
            assert!(began.elapsed() < 30 * LOST_AFTER, "some are not lost");
            thread::sleep(CALL_AGAIN_AFTER);
        }
    }

    #[test]
    fn senders_that_the_master_misses_are_lost_before_any_read_waits_and_back_once_it_hears_them() {
        let (_listeners, sharing, peers) = silent_senders();
        sharing.follow_the_master(vec![0], LOST_AFTER);
        await_the_loss_of(&peers[1..]);
        sharing.follow_the_master(vec![0, 1], Duration::ZERO);
        assert_eq!([0, 1, 2].map(|number| peers[number].is_lost()), [false, false, true]);
    }

    #[test]
    fn the_wait_for_one_silent_sender_finds_all_the_others() {
        let (_listeners, _, peers) = silent_senders();
        assert_eq!(peers[0].call(|_| Ok(())), None);
        await_the_loss_of(&peers);
    }
}
