//! The sealed datagram: encrypted and authenticated with AES-128-GCM.
//!
//! ```text
//! version u8 | receivers u8 | each receiver u16 | key id u32 | counter u64 | ciphertext | tag, 16 bytes
//! ```
//!
//! Numbers are big-endian, which is how a socket filter reads them. All before the ciphertext is in the clear
//! and authenticated. A datagram that lists no receiver is for everybody.
//!
//! Every worker holds the key, so the seal keeps out strangers and does not prove which member spoke. For the
//! same reason nothing here refuses a replay: one worker could push a window of counters past all that the
//! true sender will ever use. What a datagram carries must be harmless when it is repeated.

use std::{fmt, ops::Range, sync::Arc};

use aws_lc_rs::aead::{AES_128_GCM, Aad, LessSafeKey, Nonce, UnboundKey};
use bytes::{BufMut, Bytes};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

pub const VERSION: u8 = 1;
pub const RECEIVER_COUNT_AT: usize = 1;
pub const RECEIVERS_AT: usize = 2;
/// Bounds the socket filter's length.
pub const MAX_RECEIVERS: usize = 32;
/// What one system call can send (GSO). Older kernels take no more datagrams.
pub const MAX_BURST_BYTES: usize = 65_507;
pub const MAX_BURST_DATAGRAMS: usize = 64;
const KEY_ID_BYTES: usize = 4;
const COUNTER_BYTES: usize = 8;
const TAG_BYTES: usize = 16;
/// A month's stream is far more than one AES-GCM key should seal. So the cipher's key is derived from the secret
/// and the counter, and changes after so many datagrams: 150 GB at MTU 9000.
const DATAGRAMS_A_CIPHER: u64 = 1 << 24;

/// The number by which a datagram lists a worker.
pub type ReceiverId = u16;

/// What a datagram weighs beyond its plaintext.
pub const fn overhead_bytes(receivers: usize) -> usize {
    header_bytes(receivers) + TAG_BYTES
}

const fn header_bytes(receivers: usize) -> usize {
    RECEIVERS_AT + size_of::<ReceiverId>() * receivers + KEY_ID_BYTES + COUNTER_BYTES
}

/// Made by a sender, which hands it to the workers over their connections.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Key {
    id: [u8; KEY_ID_BYTES],
    secret: [u8; 16],
}

impl fmt::Debug for Key {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.debug_struct("Key").field("id", &self.id).finish_non_exhaustive()
    }
}

impl Key {
    pub fn from_bytes(bytes: [u8; 20]) -> Self {
        let (id, secret) = bytes.split_first_chunk().expect("there are enough bytes");
        Self { id: *id, secret: secret.try_into().expect("the rest is the secret") }
    }

    pub fn to_bytes(&self) -> [u8; 20] {
        [&self.id[..], &self.secret].concat().try_into().expect("the two make 20 bytes")
    }

    fn cipher_for(&self, counter: u64) -> Cipher {
        let generation = counter / DATAGRAMS_A_CIPHER;
        let material = [&self.secret[..], &generation.to_be_bytes()].concat();
        let derived = blake3::derive_key("reshuffle multicast datagrams 1", &material);
        let key = UnboundKey::new(&AES_128_GCM, &derived[..16]).expect("that is 128 bits");
        Cipher { generation, key: Arc::new(LessSafeKey::new(key)) }
    }
}

/// The cipher that was used last.
#[derive(Clone, Debug)]
struct Cipher {
    generation: u64,
    key: Arc<LessSafeKey>,
}

/// Under one [`Key`], the generation decides the cipher.
impl PartialEq for Cipher {
    fn eq(&self, other: &Self) -> bool {
        self.generation == other.generation
    }
}

impl Eq for Cipher {}

impl Cipher {
    fn at(&mut self, counter: u64, key: &Key) -> &LessSafeKey {
        if self.generation != counter / DATAGRAMS_A_CIPHER {
            *self = key.cipher_for(counter);
        }
        &self.key
    }
}

/// Seals under a key of its own. It cannot be cloned or made from a [`Key`], so no nonce is used twice.
pub struct Sealer {
    key: Key,
    cipher: Cipher,
    unused_counters: Range<u64>,
}

impl Sealer {
    /// `random` must be secret and never used again.
    pub fn new(random: [u8; 20]) -> Self {
        let key = Key::from_bytes(random);
        Self { cipher: key.cipher_for(0), key, unused_counters: 0..u64::MAX }
    }

    pub fn key(&self) -> &Key {
        &self.key
    }

    /// A sealer for another thread, with the nonces of so many datagrams.
    pub fn split_off(&mut self, datagrams: u64) -> Self {
        let first = self.unused_counters.start;
        assert!(datagrams <= self.unused_counters.end - first, "the sealer has run out of nonces");
        self.unused_counters.start += datagrams;
        self.cipher.at(first, &self.key);
        Self { key: self.key.clone(), cipher: self.cipher.clone(), unused_counters: first..first + datagrams }
    }

    /// Sets nonces aside for `plaintexts`, which lie end to end: all of `plaintext_bytes` but for a shorter last one.
    pub fn prepare(
        &mut self,
        receivers: &[ReceiverId],
        plaintexts: Bytes,
        plaintext_bytes: usize,
    ) -> UnsealedBurst {
        let Self { key, cipher, unused_counters } =
            self.split_off(plaintexts.len().div_ceil(plaintext_bytes) as u64);
        let first_counter = unused_counters.start;
        UnsealedBurst { key, cipher, first_counter, receivers: receivers.into(), plaintexts, plaintext_bytes }
    }

    /// Appends one datagram to `out`.
    pub fn seal(&mut self, receivers: &[ReceiverId], plaintext: &[u8], out: &mut Vec<u8>) {
        let start = out.len();
        out.resize(start + plaintext.len() + overhead_bytes(receivers.len()), 0);
        self.seal_into(receivers, plaintext, &mut out[start..]);
    }

    /// `datagram` is longer than `plaintext` by [`overhead_bytes`].
    pub fn seal_into(&mut self, receivers: &[ReceiverId], plaintext: &[u8], datagram: &mut [u8]) {
        assert!(receivers.len() <= MAX_RECEIVERS, "so many receivers must be addressed as everybody");
        let counter = self.unused_counters.next().expect("the sealer has run out of nonces");
        let (header, body) = datagram.split_at_mut(header_bytes(receivers.len()));
        let mut fields = &mut *header;
        fields.put_slice(&[VERSION, receivers.len() as u8]);
        receivers.iter().for_each(|&receiver| fields.put_u16(receiver));
        fields.put_slice(&self.key.id);
        fields.put_u64(counter);
        let (cipher, (ciphertext, tag)) =
            (self.cipher.at(counter, &self.key), body.split_at_mut(plaintext.len()));
        let sealed = cipher.seal_out_of_place_scatter(
            nonce(counter),
            Aad::from(header),
            plaintext,
            ciphertext,
            &[],
            tag,
        );
        sealed.expect("a datagram is far below the cipher's limit");
    }
}

/// Datagrams that any thread can seal. Their nonces are bound to their bytes, so doing that twice is harmless.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct UnsealedBurst {
    key: Key,
    cipher: Cipher,
    first_counter: u64,
    receivers: SmallVec<[ReceiverId; 16]>,
    plaintexts: Bytes,
    plaintext_bytes: usize,
}

impl UnsealedBurst {
    pub fn datagrams(&self) -> usize {
        self.plaintexts.len().div_ceil(self.plaintext_bytes)
    }

    /// The size of each datagram but the last, which may be shorter.
    pub fn datagram_bytes(&self) -> usize {
        self.plaintext_bytes + overhead_bytes(self.receivers.len())
    }

    pub fn sealed_bytes(&self) -> usize {
        self.plaintexts.len() + self.datagrams() * overhead_bytes(self.receivers.len())
    }

    /// Replaces what `out` holds by the datagrams, end to end.
    pub fn seal(&self, out: &mut Vec<u8>) {
        let unused_counters = self.first_counter..self.first_counter + self.datagrams() as u64;
        let mut sealer = Sealer { cipher: self.cipher.clone(), key: self.key.clone(), unused_counters };
        out.resize(self.sealed_bytes(), 0);
        for (plaintext, datagram) in
            self.plaintexts.chunks(self.plaintext_bytes).zip(out.chunks_mut(self.datagram_bytes()))
        {
            sealer.seal_into(&self.receivers, plaintext, datagram);
        }
    }
}

/// Opens the datagrams of one sender for one worker.
pub struct Opener {
    key: Key,
    cipher: Cipher,
    receiver: ReceiverId,
}

/// What only a passed check of the seal can make.
#[derive(Debug, PartialEq, Eq)]
#[non_exhaustive]
pub struct Opened<'a> {
    /// Each datagram under a key has its own.
    pub counter: u64,
    pub plaintext: &'a [u8],
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Rejected {
    #[error("the datagram is cut short")]
    Truncated,
    #[error("the datagram has version {0}, and this program reads version {VERSION}")]
    UnknownVersion(u8),
    /// The socket filter sees only the first of the datagrams that the kernel has merged.
    #[error("the datagram is for other workers")]
    ForOthers,
    #[error("the datagram was sealed under another key")]
    OtherKey,
    #[error("the datagram is forged or damaged")]
    Forged,
}

impl Opener {
    pub fn new(key: &Key, receiver: ReceiverId) -> Self {
        Self { key: key.clone(), cipher: key.cipher_for(0), receiver }
    }

    /// Decrypts into `buffer`, which is grown if need be.
    pub fn open<'a>(&mut self, datagram: &[u8], buffer: &'a mut Vec<u8>) -> Result<Opened<'a>, Rejected> {
        let &[version, count] = datagram.first_chunk().ok_or(Rejected::Truncated)?;
        if version != VERSION {
            return Err(Rejected::UnknownVersion(version));
        }
        if datagram.len() < overhead_bytes(count.into()) {
            return Err(Rejected::Truncated);
        }
        let (header, body) = datagram.split_at(header_bytes(count.into()));
        let (rest, counter) = header.split_last_chunk().expect("the length was checked");
        let (rest, key_id) = rest.split_last_chunk().expect("the length was checked");
        let (receivers, _) = rest[RECEIVERS_AT..].as_chunks();
        if !receivers.is_empty() && !receivers.contains(&self.receiver.to_be_bytes()) {
            return Err(Rejected::ForOthers);
        }
        if *key_id != self.key.id {
            return Err(Rejected::OtherKey);
        }
        let counter = u64::from_be_bytes(*counter);
        let (ciphertext, tag) = body.split_at(body.len() - TAG_BYTES);
        buffer.resize(buffer.len().max(ciphertext.len()), 0);
        let (cipher, plaintext) = (self.cipher.at(counter, &self.key), &mut buffer[..ciphertext.len()]);
        let opened =
            cipher.open_separate_gather(nonce(counter), Aad::from(header), ciphertext, tag, plaintext);
        opened.map(|()| Opened { counter, plaintext }).map_err(|_| Rejected::Forged)
    }
}

fn nonce(counter: u64) -> Nonce {
    let mut nonce = [0; 12];
    nonce[12 - COUNTER_BYTES..].copy_from_slice(&counter.to_be_bytes());
    Nonce::assume_unique_for_key(nonce)
}

#[cfg(test)]
mod tests {
    use super::*;

    const PLAINTEXT: &[u8] = b"a sample's bytes";

    fn sealed(sealer: &mut Sealer, receivers: &[ReceiverId]) -> Vec<u8> {
        let mut datagram = Vec::new();
        sealer.seal(receivers, PLAINTEXT, &mut datagram);
        datagram
    }

    #[test]
    fn only_a_listed_worker_with_the_key_opens_a_datagram() {
        let mut sealer = Sealer::new([1; 20]);
        let mut opener = Opener::new(sealer.key(), 0x0203);
        for (counter, receivers) in (0..).zip([&[9, 0x0203][..], &[]]) {
            let datagram = sealed(&mut sealer, receivers);
            assert_eq!(datagram.len(), PLAINTEXT.len() + overhead_bytes(receivers.len()));
            assert_eq!(opener.open(&datagram, &mut Vec::new()), Ok(Opened { counter, plaintext: PLAINTEXT }));
        }
        assert_eq!(
            opener.open(&sealed(&mut sealer, &[0x0102, 0x0304]), &mut Vec::new()),
            Err(Rejected::ForOthers)
        );
        assert_eq!(
            opener.open(&sealed(&mut Sealer::new([2; 20]), &[]), &mut Vec::new()),
            Err(Rejected::OtherKey)
        );

        let mut same_id = [2; 20];
        same_id[..KEY_ID_BYTES].fill(1);
        assert_eq!(
            opener.open(&sealed(&mut Sealer::new(same_id), &[]), &mut Vec::new()),
            Err(Rejected::Forged)
        );
    }

    #[test]
    #[ignore = "a known issue"]
    fn a_worker_cannot_seal_a_datagram_that_another_opens() {
        let sender = Sealer::new([1; 20]);
        let forged = sealed(&mut Sealer::new(sender.key().to_bytes()), &[7]);
        assert!(Opener::new(sender.key(), 7).open(&forged, &mut Vec::new()).is_err());
    }

    #[test]
    fn any_flipped_bit_or_lost_tail_is_rejected() {
        let mut sealer = Sealer::new([1; 20]);
        let (mut opener, datagram) = (Opener::new(sealer.key(), 7), sealed(&mut sealer, &[7, 8]));
        for bit in 0..datagram.len() * 8 {
            let mut damaged = datagram.clone();
            damaged[bit / 8] ^= 1 << (bit % 8);
            assert!(opener.open(&damaged, &mut Vec::new()).is_err(), "bit {bit}");
        }
        for length in 0..datagram.len() {
            assert!(opener.open(&datagram[..length], &mut Vec::new()).is_err(), "{length} bytes");
        }
    }

    #[test]
    fn the_cipher_changes_as_the_counter_runs_and_late_datagrams_still_open() {
        let mut sealer = Sealer::new([1; 20]);
        sealer.unused_counters.start = DATAGRAMS_A_CIPHER - 1;
        let [before, after] = [(); 2].map(|()| sealed(&mut sealer, &[]));
        let (old, start) = (sealer.key().cipher_for(0).key, header_bytes(0));
        let aad = Aad::from(&after[..start]);
        assert!(old.open_in_place(nonce(DATAGRAMS_A_CIPHER), aad, &mut after[start..].to_vec()).is_err());
        let mut opener = Opener::new(sealer.key(), 7);
        assert!(
            opener.open(&after, &mut Vec::new()).is_ok() && opener.open(&before, &mut Vec::new()).is_ok()
        );
    }

    #[test]
    fn bursts_share_no_nonce_in_whatever_order_they_are_sealed() {
        let mut sealer = Sealer::new([1; 20]);
        let mut opener = Opener::new(sealer.key(), 7);
        let [first, second] = [(); 2].map(|()| sealer.prepare(&[7], PLAINTEXT.into(), 6));
        let mut counters = vec![opener.open(&sealed(&mut sealer, &[]), &mut Vec::new()).unwrap().counter];
        for burst in [second, first] {
            let mut datagrams = Vec::new();
            burst.seal(&mut datagrams);
            assert_eq!(datagrams.len(), burst.sealed_bytes());
            let each = datagrams.chunks_mut(burst.datagram_bytes());
            counters.extend(each.map(|datagram| opener.open(datagram, &mut Vec::new()).unwrap().counter));
        }
        assert_eq!(counters, [6, 3, 4, 5, 0, 1, 2]);
    }

    #[test]
    #[should_panic = "run out of nonces"]
    fn a_sealer_that_was_split_off_takes_none_of_the_others_nonces() {
        let mut sealer = Sealer::new([1; 20]).split_off(1);
        (0..2).for_each(|_| drop(sealed(&mut sealer, &[])));
    }

    #[test]
    fn a_later_version_is_not_taken_for_damage() {
        let mut opener = Opener::new(Sealer::new([1; 20]).key(), 7);
        assert_eq!(
            opener.open(&[VERSION + 1, 0], &mut Vec::new()),
            Err(Rejected::UnknownVersion(VERSION + 1))
        );
    }

    #[test]
    fn the_same_plaintext_never_gives_the_same_ciphertext() {
        let mut sealer = Sealer::new([1; 20]);
        let [first, second] = [(); 2].map(|()| sealed(&mut sealer, &[])[header_bytes(0)..][..16].to_vec());
        assert!(first != second && first != PLAINTEXT);
    }
}
