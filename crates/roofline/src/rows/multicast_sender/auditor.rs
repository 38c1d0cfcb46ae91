//! Hears all groups and opens every datagram. It finds the announced blocks that have gaps, and compares some of the whole
//! ones with the XOR of the corpus's samples.

use std::{
    fmt,
    io::{ErrorKind, IoSliceMut},
    mem,
    net::{Ipv4Addr, SocketAddrV4},
    sync::{
        Mutex, OnceLock,
        atomic::{AtomicBool, Ordering},
    },
    thread,
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use libc::{BPF_ABS, BPF_ALU, BPF_JEQ, BPF_JMP, BPF_K, BPF_LD, BPF_MOD, BPF_RET, BPF_W, SKF_NET_OFF};
use quinn_udp::{RecvMeta, UdpSocketState};
use reshuffle_multicast::{
    datagram::{Key, Opener, RECEIVERS_AT, ReceiverId},
    groups::Groups,
};
use reshuffle_plan::bits;
use reshuffle_shell::multicast::receive_buffer_overflows;
use reshuffle_wire::{
    block::Header,
    frame::{Frame, Incarnation, frames},
    multicast::SHORT_DATAGRAM,
    relay::FromRelay,
};
use rustc_hash::{FxHashMap, FxHashSet};
use socket2::{Domain, SockFilter, Socket, Type};

use crate::{bare::Cipher, bench::Bench, corpus::CorpusReader};

const RANGE: &str = "239.192.0.0/16";
const MAX_GROUPS: u32 = 2048;
pub const PORT: u16 = 20_000;
const THREADS: u32 = 12;
const CHECK_ONE_BLOCK_IN: u32 = 20;
/// Linux's default for `net.ipv4.igmp_max_memberships`.
const GROUPS_A_SOCKET: usize = 20;
const BUFFER_BYTES: usize = 256 << 20;
const BURSTS_A_CALL: usize = 8;
const MAX_BURST_BYTES: usize = 64 << 10;

pub struct Auditor {
    pub groups: Groups,
    /// Each hears a part of the groups.
    sockets: Vec<Socket>,
    _members: Vec<Socket>,
    sender: OnceLock<(Incarnation, Key)>,
    expects_blocks: AtomicBool,
    announced: Mutex<FxHashSet<u32>>,
}

pub struct Audit {
    announced: usize,
    with_gaps: usize,
    checked: usize,
    /// The overflows of the far host's sockets. Gaps are then no fault of the sender's.
    overflows: u64,
}

impl Auditor {
    /// The flags make a job send where the auditor listens.
    pub fn master_flags() -> String {
        format!("--multicast-range {RANGE} --max-groups {MAX_GROUPS} --multicast-port {PORT}")
    }

    pub fn join(bench: &Bench) -> Result<Self> {
        let groups = Groups::within(RANGE.parse()?, MAX_GROUPS)?;
        let addresses = Vec::from_iter((0..groups.count()).map(|group| groups.address(group)));
        let join = |addresses: &[Ipv4Addr]| {
            let member = Socket::new(Domain::IPV4, Type::DGRAM, None)?;
            addresses.iter().try_for_each(|it| member.join_multicast_v4(it, &bench.far.address))?;
            Ok(member)
        };
        bench.far.run(|| {
            let sockets = (0..THREADS).map(listen).collect::<Result<_>>()?;
            let _members = addresses.chunks(GROUPS_A_SOCKET).map(join).collect::<Result<_>>()?;
            let (sender, expects_blocks, announced) = Default::default();
            Ok(Self { groups, sockets, _members, sender, expects_blocks, announced })
        })
    }

    /// Takes a sender's message to a worker. Returns the sender, once that is known.
    pub fn overhear(&self, message: &FromRelay) -> Option<Incarnation> {
        match message {
            FromRelay::Key { sender, key, .. } => _ = self.sender.set((*sender, Key::from_bytes(*key))),
            FromRelay::Announced(blocks) if self.expects_blocks.load(Ordering::Relaxed) => {
                self.announced.lock().expect("no holder panics").extend(blocks.iter().map(|it| it.number));
            }
            _ => {}
        }
        Some(self.sender.get()?.0)
    }

    pub fn expect_announced_blocks(&self, expects: bool) {
        self.expects_blocks.store(expects, Ordering::Relaxed);
    }

    /// Listens until `stop` is set, and sets it on finding something wrong.
    pub fn run(&self, bench: &Bench, stop: &AtomicBool) -> Result<Audit> {
        let hear = |socket| {
            let mut blocks = Blocks::new(bench.corpus.reader(0)?);
            self.audit(socket, &mut blocks, stop).inspect_err(|_| stop.store(true, Ordering::Relaxed))?;
            Ok(blocks)
        };
        let overflows = || bench.far.run(|| Ok(receive_buffer_overflows()?));
        let overflows_before = overflows()?;
        let parts = self.on_each_socket(bench, hear)?;
        let announced = self.announced.lock().expect("no holder panics");
        let with_gaps =
            announced.iter().filter(|it| !parts.iter().any(|part| part.whole.contains(it))).count();
        Ok(Audit {
            overflows: overflows()? - overflows_before,
            announced: announced.len(),
            with_gaps,
            checked: parts.iter().map(|it| it.checked).sum(),
        })
    }

    /// Takes datagrams through a cipher and drops them, until `stop` is set.
    pub fn drain(&self, bench: &Bench, stop: &AtomicBool) -> Result<()> {
        let cipher = Cipher::new(true);
        let take = |datagram: &mut [u8]| {
            cipher.seal(datagram);
            Ok(())
        };
        self.on_each_socket(bench, |socket| hear(socket, stop, take)).map(drop)
    }

    fn on_each_socket<'a, T: Send>(
        &'a self,
        bench: &Bench,
        work: impl Fn(&'a Socket) -> Result<T> + Sync,
    ) -> Result<Vec<T>> {
        bench.far.run(|| {
            thread::scope(|scope| {
                let all = Vec::from_iter(self.sockets.iter().map(|socket| scope.spawn(|| work(socket))));
                all.into_iter().map(|it| it.join().expect("the auditor does not panic")).collect()
            })
        })
    }

    fn audit(&self, socket: &Socket, blocks: &mut Blocks, stop: &AtomicBool) -> Result<()> {
        let (mut openers, mut opened) = (FxHashMap::default(), Vec::new());
        hear(socket, stop, |datagram| {
            let Some((_, key)) = self.sender.get() else { return Ok(()) };
            let listed = datagram.get(RECEIVERS_AT..).and_then(<[u8]>::first_chunk);
            let receiver = ReceiverId::from_be_bytes(*listed.context("a datagram is cut short")?);
            let opener = openers.entry(receiver).or_insert_with(|| Opener::new(key, receiver));
            match opener.open(datagram, &mut opened)?.plaintext {
                SHORT_DATAGRAM => Ok(()),
                plaintext => blocks.accept(frames(plaintext).next().context("a datagram is empty")??),
            }
        })
    }
}

fn hear(socket: &Socket, stop: &AtomicBool, mut take: impl FnMut(&mut [u8]) -> Result<()>) -> Result<()> {
    let offload = UdpSocketState::new(socket.into())?;
    let mut memory = vec![0; BURSTS_A_CALL * MAX_BURST_BYTES];
    // What was sent before the stop may still wait in the socket.
    let mut bytes_since_stop = 0;
    while bytes_since_stop < 2 * BUFFER_BYTES {
        let is_stopped = stop.load(Ordering::Relaxed);
        let mut bursts = Vec::from_iter(memory.chunks_mut(MAX_BURST_BYTES).map(IoSliceMut::new));
        let mut lengths = [RecvMeta::default(); BURSTS_A_CALL];
        let count = match offload.recv(socket.into(), &mut bursts, &mut lengths) {
            Err(error) if error.kind() == ErrorKind::WouldBlock && is_stopped => break,
            Err(error) if error.kind() == ErrorKind::WouldBlock => 0,
            outcome => outcome?,
        };
        for (burst, RecvMeta { len, stride, .. }) in bursts.iter_mut().zip(lengths).take(count) {
            bytes_since_stop += if is_stopped { len } else { 0 };
            burst[..len].chunks_mut(stride.max(1)).try_for_each(&mut take)?;
        }
        if count < BURSTS_A_CALL {
            thread::sleep(Duration::from_micros(300));
        }
    }
    Ok(())
}

impl fmt::Display for Audit {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let Self { announced, with_gaps, checked, overflows } = self;
        write!(f, "{overflows} overflows, gaps in {with_gaps} of {announced} blocks, {checked} checked")
    }
}

/// A socket for the groups whose address leaves this remainder.
fn listen(remainder: u32) -> Result<Socket> {
    const DESTINATION_AT: i32 = 16;
    let step = |code: u32, skip_if_false, value| SockFilter::new(code as u16, 0, skip_if_false, value);
    let socket = Socket::new(Domain::IPV4, Type::DGRAM, None)?;
    socket.set_reuse_address(true)?;
    // Only root may go beyond `net.core.rmem_max`.
    if rustix::net::sockopt::set_socket_recv_buffer_size_force(&socket, BUFFER_BYTES).is_err() {
        socket.set_recv_buffer_size(BUFFER_BYTES)?;
    }
    socket.attach_filter(&[
        step(BPF_LD | BPF_W | BPF_ABS, 0, (SKF_NET_OFF + DESTINATION_AT) as u32),
        step(BPF_ALU | BPF_MOD | BPF_K, 0, THREADS),
        step(BPF_JMP | BPF_JEQ | BPF_K, 1, remainder),
        step(BPF_RET | BPF_K, 0, u32::MAX),
        step(BPF_RET | BPF_K, 0, 0),
    ])?;
    socket.bind(&SocketAddrV4::new(Ipv4Addr::UNSPECIFIED, PORT).into())?;
    Ok(socket)
}

/// The blocks that one socket has heard of, by their numbers.
struct Blocks {
    corpus: CorpusReader,
    partial: FxHashMap<u32, PartialBlock>,
    whole: FxHashSet<u32>,
    checked: usize,
}

struct PartialBlock {
    present: Vec<bool>,
    missing: u16,
    /// Empty unless the block is to be checked.
    bytes: Vec<u8>,
}

impl Blocks {
    fn new(corpus: CorpusReader) -> Self {
        Self { corpus, partial: Default::default(), whole: Default::default(), checked: 0 }
    }

    fn accept(&mut self, frame: Frame<'_>) -> Result<()> {
        let (number, sharding, shard) = (frame.block.number, frame.sharding, usize::from(frame.shard));
        if frame.shard >= sharding.originals {
            return Ok(());
        }
        let is_checked = number % CHECK_ONE_BLOCK_IN == 0;
        let block = self.partial.entry(number).or_insert_with(|| PartialBlock {
            present: vec![false; sharding.originals.into()],
            missing: sharding.originals,
            bytes: vec![0; if is_checked { sharding.block_bytes } else { 0 }],
        });
        ensure!(!mem::replace(&mut block.present[shard], true), "a frame of block {number} was sent twice");
        block.missing -= 1;
        if is_checked {
            block.bytes[shard * sharding.shard_bytes..][..frame.content().len()]
                .copy_from_slice(frame.content());
        }
        if block.missing == 0 {
            ensure!(self.whole.insert(number), "block {number} was sent twice");
            if let Some(block) = self.partial.remove(&number).filter(|_| is_checked) {
                self.check(block.bytes).with_context(|| format!("block {number} is wrong"))?;
            }
        }
        Ok(())
    }

    /// XORs each packet with the samples that it names, which must leave zeros.
    fn check(&mut self, mut block: Vec<u8>) -> Result<()> {
        let (header, start) = Header::parse(&block)?;
        let (mut at, mut stripe) = (start, Vec::new());
        for &packet in &header.packets {
            let mut packet_bytes = 0;
            for sample in bits(packet) {
                let (label, span) = (&header.labels[sample], header.span(sample));
                stripe.resize((span.end - span.start) as usize, 0);
                self.corpus.read(&label.key, label.size, span.start, &mut stripe)?;
                ensure!(header.stripes() > 1 || label.matches(&stripe), "a label is not the corpus's");
                block[at..].iter_mut().zip(&stripe).for_each(|(byte, other)| *byte ^= other);
                packet_bytes = packet_bytes.max(stripe.len());
            }
            at += packet_bytes;
        }
        ensure!(
            block[start..].iter().fold(0, |all, byte| all | byte) == 0,
            "a packet is not its samples' XOR"
        );
        self.checked += 1;
        Ok(())
    }
}
