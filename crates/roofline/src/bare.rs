//! The parts that bare loops are made of. They use the product's own libraries for hashing and sealing.

use std::{
    hint::black_box,
    mem,
    sync::Barrier,
    thread,
    time::{Duration, Instant},
};

use anyhow::Result;
use reshuffle_plan::hash::hash;
use reshuffle_shell::security;
use reshuffle_wire::xor::xor_of;
use rustix::time::{ClockId, clock_gettime};

use crate::{corpus::CorpusReader, host::Host};

const WARM_UP: Duration = Duration::from_millis(200);
/// A bare loop has no epochs, so its rate is soon known.
const LONGEST_RUN: Duration = Duration::from_secs(2);
/// A long sample is worked through in pieces that stay in the core's cache.
const PIECE_BYTES: usize = 256 << 10;
const CACHE_LINE_BYTES: usize = 64;

#[derive(Clone, Copy, Default)]
pub struct Rate {
    pub bytes_per_s: f64,
    /// The CPU seconds a second of the loop's own threads.
    cores: f64,
}

impl Rate {
    pub fn cpu_s_per_gb(self) -> f64 {
        self.cores * 1e9 / self.bytes_per_s
    }
}

/// Repeats a step on so many threads, and adds up their rates. `make` gets the thread's number, and each step
/// returns its bytes.
pub fn rate<Step: FnMut() -> Result<usize>>(
    host: &Host,
    threads: usize,
    duration: Duration,
    make: impl Fn(usize) -> Result<Step> + Sync,
) -> Result<Rate> {
    let gate = Barrier::new(threads);
    let run = |number| {
        let step = make(number);
        gate.wait();
        let mut step = step?;
        repeat(&mut step, WARM_UP)?;
        repeat(&mut step, duration.min(LONGEST_RUN))
    };
    host.run(|| {
        thread::scope(|scope| {
            let all = Vec::from_iter((0..threads).map(|number| scope.spawn(move || run(number))));
            all.into_iter().try_fold(Rate::default(), |sum, thread| {
                let rate = thread.join().expect("bare loops do not panic")?;
                Ok(Rate { bytes_per_s: sum.bytes_per_s + rate.bytes_per_s, cores: sum.cores + rate.cores })
            })
        })
    })
}

fn repeat(step: &mut impl FnMut() -> Result<usize>, duration: Duration) -> Result<Rate> {
    let cpu_time = || Duration::try_from(clock_gettime(ClockId::ThreadCPUTime));
    let (start, cpu_before, mut bytes) = (Instant::now(), cpu_time()?, 0);
    while start.elapsed() < duration {
        bytes += step()?;
    }
    let (seconds, cpu_s) = (start.elapsed().as_secs_f64(), (cpu_time()? - cpu_before).as_secs_f64());
    Ok(Rate { bytes_per_s: bytes as f64 / seconds, cores: cpu_s / seconds })
}

/// AES-128-GCM with a fixed key and nonce, which serves only to take its time. Opening costs the same.
pub struct Cipher(Option<security::Cipher>);

impl Cipher {
    /// A cipher that is off does nothing.
    pub fn new(is_on: bool) -> Self {
        Self(is_on.then(|| security::Cipher::new(&[1; 16]).expect("that is 128 bits")))
    }

    pub fn seal(&self, bytes: &mut [u8]) {
        black_box(self.0.as_ref().map(|cipher| cipher.seal_in_place([0; 12], &[0; 26], bytes)));
    }
}

/// The least that a sender does: it reads and hashes samples, XORs them straight into records, and seals those.
pub struct BareSender {
    reader: CorpusReader,
    sample_bytes: usize,
    /// Room for a piece of each of three samples.
    pieces: Vec<u8>,
    cipher: Cipher,
    record_bytes: usize,
    burst: Vec<u8>,
    filled: usize,
}

impl BareSender {
    /// A record is a datagram, or one of TLS. So many are sent with each call.
    pub fn new(
        reader: CorpusReader,
        cipher: Cipher,
        sample_bytes: usize,
        record_bytes: usize,
        records: usize,
    ) -> Self {
        let (pieces, burst) = (vec![0; 3 * PIECE_BYTES + CACHE_LINE_BYTES], vec![0; records * record_bytes]);
        Self { reader, sample_bytes, pieces, cipher, record_bytes, burst, filled: 0 }
    }

    /// Makes two packets of a ring of three samples, or one of a single sample. Returns their bytes.
    pub fn send_group(
        &mut self,
        samples: usize,
        mut send: impl FnMut(&mut [u8]) -> Result<()>,
    ) -> Result<usize> {
        let (starts, packets) = ([(); 3].map(|()| self.reader.draw(self.sample_bytes)), (samples - 1).max(1));
        let hashers = if self.sample_bytes > PIECE_BYTES { samples } else { 0 };
        let mut hashers = Vec::from_iter((0..hashers).map(|_| blake3::Hasher::new()));
        let mut room = mem::take(&mut self.pieces);
        let (aligned_at, stride) = (
            room.as_ptr().align_offset(CACHE_LINE_BYTES),
            self.sample_bytes.min(PIECE_BYTES).next_multiple_of(CACHE_LINE_BYTES),
        );
        let pieces = &mut room[aligned_at..];
        for offset in (0..self.sample_bytes).step_by(PIECE_BYTES) {
            let bytes = PIECE_BYTES.min(self.sample_bytes - offset);
            for (sample, piece) in pieces.chunks_mut(stride).enumerate().take(samples) {
                self.reader.read_at(starts[sample] + offset, &mut piece[..bytes])?;
                match hashers.get_mut(sample) {
                    Some(hasher) => _ = hasher.update(&piece[..bytes]),
                    None => _ = black_box(hash(&piece[..bytes])),
                }
            }
            let piece = |sample| if sample < samples { &pieces[sample * stride..][..bytes] } else { &[] };
            for packet in 0..packets {
                self.send_packet(piece(packet), piece(packet + 1), &mut send)?;
            }
        }
        self.pieces = room;
        hashers.iter().for_each(|hasher| _ = black_box(hasher.finalize()));
        Ok(packets * self.sample_bytes)
    }

    /// Sends the records that wait for a full burst, of which the last may be short.
    pub fn flush(&mut self, send: impl FnOnce(&mut [u8]) -> Result<()>) -> Result<()> {
        let filled = mem::take(&mut self.filled);
        if !filled.is_multiple_of(self.record_bytes) {
            self.cipher.seal(&mut self.burst[filled - filled % self.record_bytes..filled]);
        }
        if filled == 0 { Ok(()) } else { send(&mut self.burst[..filled]) }
    }

    /// `second` is empty if the packet is not coded.
    fn send_packet(
        &mut self,
        first: &[u8],
        second: &[u8],
        send: &mut impl FnMut(&mut [u8]) -> Result<()>,
    ) -> Result<()> {
        let mut done = 0;
        while done < first.len() {
            let part = (self.record_bytes - self.filled % self.record_bytes).min(first.len() - done);
            let into = &mut self.burst[self.filled..][..part];
            xor_of(into, &first[done..][..part], second.get(done..).unwrap_or_default());
            (self.filled, done) = (self.filled + part, done + part);
            if self.filled.is_multiple_of(self.record_bytes) {
                self.cipher.seal(&mut self.burst[self.filled - self.record_bytes..self.filled]);
            }
            if self.filled == self.burst.len() {
                self.filled = 0;
                send(&mut self.burst)?;
            }
        }
        Ok(())
    }
}
