//! The record protocol of TLS 1.3 with AES-128-GCM (RFC 8446, sections 5.2 to 5.5), and its key updates (4.6.3).

use std::{
    io::{self, IoSlice, Read, Write},
    sync::{
        Mutex,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
};

use rustls::{
    ConnectionTrafficSecrets, ExtractedSecrets,
    crypto::cipher::{self, Iv},
    kernel::KernelConnection,
};

use super::{
    cipher::{Cipher, Nonce, TAG_BYTES},
    ciphertext::{BUFFER_BYTES, Ciphertext},
};
use crate::lock;

pub const HEADER_BYTES: usize = 5;
pub const MAX_PLAINTEXT_BYTES: usize = 16 << 10;
/// The content type and the tag.
const TRAILER_BYTES: usize = 1 + TAG_BYTES;
const MAX_BODY_BYTES: usize = MAX_PLAINTEXT_BYTES + TRAILER_BYTES;
/// How much is sealed for one system call. It just fits in four of the kernel's packets, of 62 to 65 KB. A round
/// number would spill a few bytes into a fifth, which costs as much as a full one.
const RECORDS_PER_WRITE: usize = 15;
const _: () = assert!(RECORDS_PER_WRITE * (HEADER_BYTES + MAX_BODY_BYTES) + 64 <= BUFFER_BYTES);
/// AES-GCM is safe for 2^24.5 records. Updates are cheap, and at every 256 MiB no job of any size goes without them.
const RECORDS_PER_KEY: u64 = 1 << 14;

const ALERT: u8 = 21;
const HANDSHAKE: u8 = 22;
const APPLICATION_DATA: u8 = 23;
const CLOSE_NOTIFY: u8 = 0;
const NEW_SESSION_TICKET: u8 = 4;
const KEY_UPDATE: u8 = 24;

/// Both directions of a link whose handshake is over. One thread may read while another writes.
pub struct Records {
    opener: Mutex<Opener>,
    sealer: Mutex<Sealer>,
    schedule: Mutex<KeySchedule>,
    /// The peer has asked us to update our key.
    owes_update: AtomicBool,
}

/// Derives a direction's next key.
type KeySchedule = Box<dyn FnMut(Direction) -> io::Result<Key> + Send>;

enum Direction {
    Receive,
    Transmit,
}

struct Key {
    cipher: Cipher,
    iv: Iv,
    sequence: u64,
}

struct Opener {
    key: Key,
    received: Ciphertext,
    /// A record that the reader has no room for is opened in place. Then `received` begins with so many bytes of
    /// plaintext, and so many of padding and trailer follow them.
    plaintext_bytes: usize,
    trailing_bytes: usize,
}

struct Sealer {
    key: Key,
    unsent: Ciphertext,
}

/// The length of what follows a record's header.
pub fn body_bytes(&[.., high, low]: &[u8; HEADER_BYTES]) -> usize {
    u16::from_be_bytes([high, low]).into()
}

impl Records {
    /// `unsent` is what is left to write of the handshake.
    pub fn new<Data: Send + 'static>(
        secrets: ExtractedSecrets,
        mut schedule: KernelConnection<Data>,
        unsent: Vec<u8>,
    ) -> io::Result<Self> {
        let next_key = move |direction| {
            let secrets = match direction {
                Direction::Receive => schedule.update_rx_secret(),
                Direction::Transmit => schedule.update_tx_secret(),
            };
            Key::new(secrets.map_err(io::Error::other)?)
        };
        let (received, plaintext_bytes, trailing_bytes) = Default::default();
        Ok(Self {
            opener: Mutex::new(Opener {
                key: Key::new(secrets.rx)?,
                received,
                plaintext_bytes,
                trailing_bytes,
            }),
            sealer: Mutex::new(Sealer { key: Key::new(secrets.tx)?, unsent: unsent.into() }),
            schedule: Mutex::new(Box::new(next_key)),
            owes_update: AtomicBool::new(false),
        })
    }

    /// A stream that ends without TLS's `close_notify` counts as ended: messages carry their lengths, and any link
    /// may break at any moment. All of `into` may be overwritten.
    pub fn read(&self, socket: &mut impl Read, into: &mut [u8]) -> io::Result<usize> {
        let opener = &mut *lock(&self.opener);
        if opener.plaintext_bytes == 0 {
            let Some(header) = opener.await_record(socket)? else { return Ok(0) };
            let (nonce, length) = (opener.key.next_nonce(), body_bytes(&header));
            opener.received.consume(HEADER_BYTES);
            opener.trailing_bytes = length;
            let direct = into.get_mut(..length - TAG_BYTES);
            let is_direct = direct.is_some();
            let opened =
                opener.key.cipher.open(nonce, &header, &mut opener.received.waiting()[..length], direct);
            let opened = opened.ok_or_else(|| io::Error::other(rustls::Error::DecryptError))?;
            let bytes = opened.iter().rposition(|&byte| byte != 0).ok_or_else(unexpected_record)?;
            match (opened[bytes], &opened[..bytes]) {
                (APPLICATION_DATA, []) | (HANDSHAKE, [NEW_SESSION_TICKET, ..]) => {}
                (APPLICATION_DATA, _) if is_direct => return Ok(bytes),
                (APPLICATION_DATA, _) => {
                    (opener.plaintext_bytes, opener.trailing_bytes) = (bytes, length - bytes);
                }
                (HANDSHAKE, &[KEY_UPDATE, 0, 0, 1, is_requested @ (0 | 1)]) => {
                    opener.key = lock(&self.schedule)(Direction::Receive)?;
                    self.owes_update.fetch_or(is_requested == 1, Relaxed);
                }
                (ALERT, [_, CLOSE_NOTIFY]) => return Ok(0),
                (ALERT, &[_, alert]) => {
                    return Err(io::Error::other(rustls::Error::AlertReceived(alert.into())));
                }
                _ => return Err(unexpected_record()),
            }
            // The caller gets its turn, or a peer could keep it here with records that bring no data.
            if opener.plaintext_bytes == 0 {
                return Err(io::ErrorKind::Interrupted.into());
            }
        }
        let bytes = opener.plaintext_bytes.min(into.len());
        into[..bytes].copy_from_slice(&opener.received.waiting()[..bytes]);
        opener.received.consume(bytes);
        opener.plaintext_bytes -= bytes;
        Ok(bytes)
    }

    /// Writes what was sealed before, and then seals the start of `pieces`. Returns how many of their bytes that was.
    pub fn write(&self, socket: &mut impl Write, pieces: &[IoSlice]) -> io::Result<usize> {
        let sealer = &mut *lock(&self.sealer);
        sealer.unsent.write_to(socket)?;
        if self.owes_update.swap(false, Relaxed) || sealer.key.sequence >= RECORDS_PER_KEY {
            sealer.seal(HANDSHAKE, &[KEY_UPDATE, 0, 0, 1, 0]);
            sealer.key = lock(&self.schedule)(Direction::Transmit)?;
        }
        let (mut taken_bytes, mut room_bytes) = (0, RECORDS_PER_WRITE * (HEADER_BYTES + MAX_BODY_BYTES));
        for content in pieces.iter().flat_map(|piece| piece.chunks(MAX_PLAINTEXT_BYTES)) {
            let Some(left) = room_bytes.checked_sub(HEADER_BYTES + content.len() + TRAILER_BYTES) else {
                break;
            };
            sealer.seal(APPLICATION_DATA, content);
            (room_bytes, taken_bytes) = (left, taken_bytes + content.len());
        }
        Ok(taken_bytes)
    }

    pub fn flush(&self, socket: &mut impl Write) -> io::Result<()> {
        lock(&self.sealer).unsent.write_to(socket)
    }
}

fn unexpected_record() -> io::Error {
    io::Error::other("the peer sent a TLS record that has no place here")
}

impl Key {
    fn new((sequence, secrets): (u64, ConnectionTrafficSecrets)) -> io::Result<Self> {
        let ConnectionTrafficSecrets::Aes128Gcm { key, iv } = secrets else {
            return Err(io::Error::other("a cipher was agreed that was not offered"));
        };
        Ok(Self { cipher: Cipher::new(key.as_ref())?, iv, sequence })
    }

    fn next_nonce(&mut self) -> Nonce {
        let nonce = cipher::Nonce::new(&self.iv, self.sequence);
        self.sequence += 1;
        nonce.0
    }
}

impl Opener {
    /// Reads until `received` begins with a whole record, and returns its header. Absent at the end of the stream.
    fn await_record(&mut self, socket: &mut impl Read) -> io::Result<Option<[u8; HEADER_BYTES]>> {
        self.received.consume(std::mem::take(&mut self.trailing_bytes));
        loop {
            if let Some((header, rest)) = self.received.waiting().split_first_chunk() {
                let length = body_bytes(header);
                if header[0] != APPLICATION_DATA || !(TRAILER_BYTES..=MAX_BODY_BYTES).contains(&length) {
                    return Err(unexpected_record());
                }
                if rest.len() >= length {
                    return Ok(Some(*header));
                }
            }
            let outcome = socket.read(self.received.room(BUFFER_BYTES / 2));
            match outcome.inspect_err(|_| self.received.shrink())? {
                0 => return Ok(None),
                bytes => self.received.fill(bytes),
            }
        }
    }
}

impl Sealer {
    fn seal(&mut self, content_type: u8, content: &[u8]) {
        let length = content.len() + TRAILER_BYTES;
        let [high, low] = (length as u16).to_be_bytes();
        let (header, nonce) = ([APPLICATION_DATA, 3, 3, high, low], self.key.next_nonce());
        let record = &mut self.unsent.room(HEADER_BYTES + length)[..HEADER_BYTES + length];
        record[..HEADER_BYTES].copy_from_slice(&header);
        self.key.cipher.seal(nonce, &header, content, content_type, &mut record[HEADER_BYTES..]);
        self.unsent.fill(HEADER_BYTES + length);
    }
}
