//! The parts that bare loops are made of. They use the product's own libraries for hashing and sealing.

use std::{
    hint::black_box,
    sync::Barrier,
    thread,
    time::{Duration, Instant},
};

use anyhow::Result;
use aws_lc_rs::aead::{AES_128_GCM, Aad, LessSafeKey, Nonce, UnboundKey};
use reshuffle_wire::xor::xor_of;

use crate::{corpus::CorpusReader, host::Host};

const WARM_UP: Duration = Duration::from_millis(200);
/// A bare loop has no epochs, so its rate is soon known.
const LONGEST_RUN: Duration = Duration::from_secs(2);
/// A long sample is worked through in pieces that stay in the core's cache.
const PIECE_BYTES: usize = 256 << 10;

/// Repeats a step on so many threads, and returns their bytes a second. `make` gets the thread's number, and each step
/// returns its bytes.
pub fn rate<Step: FnMut() -> Result<usize>>(
    host: &Host,
    threads: usize,
    duration: Duration,
    make: impl Fn(usize) -> Result<Step> + Sync,
) -> Result<f64> {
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
            all.into_iter().map(|it| it.join().expect("bare loops do not panic")).sum()
        })
    })
}

fn repeat(step: &mut impl FnMut() -> Result<usize>, duration: Duration) -> Result<f64> {
    let (start, mut bytes) = (Instant::now(), 0);
    while start.elapsed() < duration {
        bytes += step()?;
    }
    Ok(bytes as f64 / start.elapsed().as_secs_f64())
}

/// AES-128-GCM with a fixed key and nonce, which serves only to take its time. Opening costs the same.
pub struct Cipher(LessSafeKey);

impl Cipher {
    pub fn new() -> Self {
        Self(LessSafeKey::new(UnboundKey::new(&AES_128_GCM, &[1; 16]).expect("that is 128 bits")))
    }

    pub fn seal(&self, bytes: &mut [u8]) {
        let nonce = Nonce::assume_unique_for_key([0; 12]);
        _ = black_box(self.0.seal_in_place_separate_tag(nonce, Aad::from([0; 26]), bytes));
    }
}

/// The least that a sender does: it reads and hashes samples, XORs them straight into records, and seals those.
pub struct BareSender {
    reader: CorpusReader,
    sample_bytes: usize,
    pieces: [Vec<u8>; 3],
    cipher: Cipher,
    record_bytes: usize,
    burst: Vec<u8>,
    filled: usize,
    frames: Vec<u8>,
    at: usize,
}

impl BareSender {
    /// A record is a datagram, or one of TLS. So many are sent with each call.
    pub fn new(reader: CorpusReader, sample_bytes: usize, record_bytes: usize, records: usize) -> Self {
        let (pieces, burst) = ([(); 3].map(|()| vec![0; PIECE_BYTES]), vec![0; records * record_bytes]);
        Self {
            reader,
            sample_bytes,
            pieces,
            cipher: Cipher::new(),
            record_bytes,
            burst,
            filled: 0,
            frames: vec![1; if reshuffle_plan::trying(b'2') { 128 * records * record_bytes } else { 0 }],
            at: 0,
        }
    }

    /// Makes two packets of a ring of three samples, or one of a single sample. Returns their bytes.
    pub fn send_group(&mut self, samples: usize, mut send: impl FnMut(&[u8]) -> Result<()>) -> Result<usize> {
        let (starts, packets) = ([(); 3].map(|()| self.reader.draw(self.sample_bytes)), (samples - 1).max(1));
        let hashers = if self.sample_bytes > PIECE_BYTES { samples } else { 0 };
        let mut hashers = Vec::from_iter((0..hashers).map(|_| blake3::Hasher::new()));
        for offset in (0..self.sample_bytes).step_by(PIECE_BYTES) {
            let bytes = PIECE_BYTES.min(self.sample_bytes - offset);
            for (sample, piece) in self.pieces.iter_mut().enumerate().take(samples) {
                self.reader.read_at(starts[sample] + offset, &mut piece[..bytes])?;
                match hashers.get_mut(sample) {
                    Some(hasher) => _ = hasher.update(&piece[..bytes]),
                    None => _ = black_box(blake3::hash(&piece[..bytes])),
                }
            }
            for packet in 0..packets {
                self.send_packet(packet, samples > 1, bytes, &mut send)?;
            }
        }
        hashers.iter().for_each(|hasher| _ = black_box(hasher.finalize()));
        Ok(packets * self.sample_bytes)
    }

    fn send_packet(
        &mut self,
        packet: usize,
        is_coded: bool,
        bytes: usize,
        send: &mut impl FnMut(&[u8]) -> Result<()>,
    ) -> Result<()> {
        let mut done = 0;
        while done < bytes {
            let part = (self.record_bytes - self.filled % self.record_bytes).min(bytes - done);
            if !self.frames.is_empty() {
                let part = (self.burst.len() - self.filled).min(bytes - done);
                let terms = [&self.pieces[packet][done..], &self.pieces[packet + 1][done..]];
                reshuffle_wire::xor::UncachedWriter::new(&mut self.frames[self.at + self.filled..])
                    .write_xor(part, &terms);
                (self.filled, done) = (self.filled + part, done + part);
                if self.filled == self.burst.len() {
                    (self.filled, self.at) = (0, (self.at + self.burst.len()) % self.frames.len());
                    for (from, to) in self.frames[self.at..]
                        .chunks(self.record_bytes)
                        .zip(self.burst.chunks_mut(self.record_bytes))
                    {
                        let nonce = Nonce::assume_unique_for_key([0; 12]);
                        _ = self.cipher.0.seal_out_of_place_scatter(
                            nonce,
                            Aad::from([0; 26]),
                            from,
                            to,
                            &[],
                            &mut [0; 16],
                        );
                    }
                    send(&self.burst)?;
                }
                continue;
            }
            let (into, first) =
                (&mut self.burst[self.filled..][..part], &self.pieces[packet][done..][..part]);
            xor_of(into, first, if is_coded { &self.pieces[packet + 1][done..] } else { &[] });
            (self.filled, done) = (self.filled + part, done + part);
            if self.filled.is_multiple_of(self.record_bytes) {
                self.cipher.seal(&mut self.burst[self.filled - self.record_bytes..self.filled]);
            }
            if self.filled == self.burst.len() {
                self.filled = 0;
                send(&self.burst)?;
            }
        }
        Ok(())
    }
}
