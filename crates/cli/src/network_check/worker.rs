//! A worker's side of the test: it joins its groups, and counts what arrives.

use std::{
    collections::BTreeSet,
    io,
    net::{TcpStream, ToSocketAddrs},
    sync::{
        Mutex,
        atomic::{AtomicBool, Ordering},
    },
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, anyhow, bail};
use reshuffle_multicast::{datagram::Opener, groups::GroupIx};
use reshuffle_shell::{
    multicast::{IP_UDP_HEADER_BYTES, Interface, MulticastReceiver, receive_buffer_overflows},
    security::Security,
};

use super::{
    choose_interface,
    control::{ANSWER_WITHIN, Answer, Counts, Hello, Invitation, Joined, Link, Order, VERSION},
    cpu_time,
    probe::Probe,
};

const REDIAL_AFTER: Duration = Duration::from_millis(200);
const CHECK_STOP_EVERY: Duration = Duration::from_millis(200);
/// Beyond the stream's own time. The sender may be waiting for a worker that has died.
const ORDER_WITHIN: Duration = ANSWER_WITHIN.saturating_mul(10);
/// A duplicate is recognised if it comes within so many of the sender's datagrams.
const RECENT_DATAGRAMS: usize = 1 << 16;

pub struct Settings {
    pub sender: String,
    pub name: String,
    pub interface: Option<String>,
    pub wait: Duration,
    pub security: Security,
}

/// Returns the problems that the sender found with this worker or with the whole network.
pub fn run(settings: &Settings) -> Result<Vec<String>> {
    let sender = &settings.sender;
    let lost = || format!("cannot go on with the sender at {sender}");
    let mut link = Link::dialled(dial(settings)?, sender, &settings.security).with_context(lost)?;
    link.send(&Hello { version: VERSION, name: settings.name.clone() }).with_context(lost)?;
    let invitation = match link.receive(settings.wait + ANSWER_WITHIN).with_context(lost)? {
        Order::Join(invitation) => invitation,
        Order::Refused(line) => bail!("the sender at {sender} refused: {line}"),
        Order::Count | Order::Finish { .. } => bail!("the sender at {sender} spoke out of turn"),
    };
    let (interface, receiver, joined) = match join(settings, &link, &invitation) {
        Ok(ready) => ready,
        Err(error) => {
            _ = link.send(&Answer::<Joined>::Err(format!("{error:#}")));
            return Err(error);
        }
    };
    link.send(&Answer::Ok(joined)).with_context(lost)?;

    let tally = Mutex::new(Tally::new(&invitation, &settings.name));
    let stop = AtomicBool::new(false);
    thread::scope(|scope| {
        let receiving = scope.spawn(|| receive(receiver, &tally, &stop));
        let problems = obey(&mut link, &interface, &tally, invitation.duration).with_context(lost);
        stop.store(true, Ordering::Relaxed);
        receiving.join().expect("receiving does not panic").context("cannot receive multicast")?;
        problems
    })
}

/// The sender may start later than we do.
fn dial(Settings { sender, wait, security, .. }: &Settings) -> Result<TcpStream> {
    let address = sender.to_socket_addrs().ok().and_then(|mut found| found.find(|it| it.is_ipv4()));
    let address = address.with_context(|| format!("{sender} has no IPv4 address; check --sender"))?;
    security.permit(address)?;
    let deadline = Instant::now() + *wait;
    loop {
        match TcpStream::connect_timeout(&address, ANSWER_WITHIN) {
            Ok(socket) => return Ok(socket),
            Err(_) if Instant::now() < deadline => thread::sleep(REDIAL_AFTER),
            Err(error) => {
                bail!("cannot reach {sender}: {error}; run `reshuffle check-network --listen` there")
            }
        }
    }
}

fn join(
    settings: &Settings,
    link: &Link,
    &Invitation { groups, port, receiver, .. }: &Invitation,
) -> Result<(Interface, MulticastReceiver, Joined)> {
    let interface = choose_interface(settings.interface.as_deref(), link.local.ip(), &settings.security)?;
    let addresses: Vec<_> =
        groups.joined_by(&settings.name).into_iter().map(|it| groups.address(it)).collect();
    let receiver = MulticastReceiver::join(&interface, &addresses, port, receiver).map_err(|error| {
        anyhow!("cannot join {} groups on UDP port {port} of {}: {error}", addresses.len(), interface.name)
    })?;
    let joined = Joined { interface: interface.name.clone(), buffer_bytes: receiver.buffer_bytes()? as u64 };
    Ok((interface, receiver, joined))
}

fn receive(receiver: MulticastReceiver, tally: &Mutex<Tally>, stop: &AtomicBool) -> io::Result<()> {
    while !stop.load(Ordering::Relaxed) {
        receiver.receive(CHECK_STOP_EVERY, |datagram| {
            tally.lock().expect("counting does not panic").add(datagram)
        })?;
    }
    Ok(())
}

fn obey(
    link: &mut Link,
    interface: &Interface,
    tally: &Mutex<Tally>,
    duration: Duration,
) -> Result<Vec<String>> {
    loop {
        match link.receive(duration.saturating_add(ORDER_WITHIN))? {
            Order::Count => {
                let counted = tally.lock().expect("counting does not panic").counts;
                let (interface_bytes, overflows) = (interface.received_bytes()?, receive_buffer_overflows()?);
                link.send(&Answer::Ok(Counts { interface_bytes, overflows, cpu: cpu_time(), ..counted }))?;
            }
            Order::Finish { problems } => return Ok(problems),
            Order::Join(_) | Order::Refused(_) => bail!("it spoke out of turn"),
        }
    }
}

struct Tally {
    opener: Opener,
    plaintext: Vec<u8>,
    unheard_groups: BTreeSet<GroupIx>,
    /// The counters of recent datagrams, each at its remainder.
    recent: Vec<Option<u64>>,
    stream_began: Option<Instant>,
    counts: Counts,
}

impl Tally {
    fn new(invitation: &Invitation, name: &str) -> Self {
        Self {
            opener: Opener::new(&invitation.key, invitation.receiver),
            plaintext: Vec::new(),
            unheard_groups: invitation.groups.joined_by(name).into_iter().collect(),
            recent: vec![None; RECENT_DATAGRAMS],
            stream_began: None,
            counts: Counts::default(),
        }
    }

    /// A datagram that is rejected counts as lost, if it was ours.
    fn add(&mut self, datagram: &[u8]) {
        let packet_bytes = (datagram.len() + IP_UDP_HEADER_BYTES) as u32;
        let Ok(opened) = self.opener.open(datagram, &mut self.plaintext) else { return };
        match Probe::read(opened.plaintext) {
            Some(Probe::Reach(group)) => {
                self.counts.groups_heard += u32::from(self.unheard_groups.remove(&group))
            }
            Some(Probe::Size) => self.counts.mtu = self.counts.mtu.max(packet_bytes),
            Some(Probe::Stream) => {
                let slot = &mut self.recent[opened.counter as usize % RECENT_DATAGRAMS];
                if slot.replace(opened.counter) == Some(opened.counter) {
                    self.counts.duplicates += 1;
                } else {
                    self.counts.datagrams += 1;
                }
                self.counts.span = self.stream_began.get_or_insert_with(Instant::now).elapsed();
            }
            None => {}
        }
    }
}

#[cfg(test)]
mod tests {
    use reshuffle_multicast::{datagram::Sealer, groups::Groups};

    use super::*;

    #[test]
    fn repeated_and_damaged_datagrams_do_not_hide_a_loss() {
        let mut sealer = Sealer::new([1; 20]);
        let groups = Groups::within("239.192.0.0/16".parse().unwrap(), 1).unwrap();
        let invitation =
            Invitation { groups, port: 1, key: sealer.key().clone(), receiver: 3, duration: Duration::ZERO };
        let mut tally = Tally::new(&invitation, "w3");
        let [first, second, mut damaged] = [(); 3].map(|()| {
            let mut datagram = Vec::new();
            sealer.seal(&[3], &Probe::Stream.plaintext(100), &mut datagram);
            datagram
        });
        damaged[50] ^= 1;
        for datagram in [second.clone(), first, second, damaged] {
            tally.add(&datagram);
        }
        assert_eq!((tally.counts.datagrams, tally.counts.duplicates), (2, 1));
    }
}
