//! A socket that does the work of TLS's cipher and nothing else: no handshake, no headers and no copies.
//! It is only for timing, and protects nothing. Each read must ask for just what one write was given.

use std::{
    io::{self, Read, Write},
    net::TcpStream,
};

use aws_lc_rs::aead::{AES_128_GCM, Aad, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};

const RECORD_BYTES: usize = 16 << 10;
const TAG_BYTES: usize = 16;
/// As much as a node seals at a time.
const TURN_BYTES: usize = 120 << 10;

pub struct Sealed {
    socket: TcpStream,
    key: LessSafeKey,
    records: Vec<u8>,
}

impl Sealed {
    pub fn new(socket: TcpStream) -> Self {
        let key = UnboundKey::new(&AES_128_GCM, &[0; 16]).expect("the key has the right length");
        Self { socket, key: LessSafeKey::new(key), records: vec![0; sealed_bytes(TURN_BYTES)] }
    }
}

fn sealed_bytes(plain_bytes: usize) -> usize {
    plain_bytes + plain_bytes.div_ceil(RECORD_BYTES) * TAG_BYTES
}

fn nonce() -> Nonce {
    Nonce::assume_unique_for_key([0; NONCE_LEN])
}

impl Write for Sealed {
    fn write(&mut self, plain: &[u8]) -> io::Result<usize> {
        let bytes = plain.len().min(TURN_BYTES);
        let records = &mut self.records[..sealed_bytes(bytes)];
        for (record, plain) in
            records.chunks_mut(RECORD_BYTES + TAG_BYTES).zip(plain[..bytes].chunks(RECORD_BYTES))
        {
            let (body, tag) = record.split_at_mut(plain.len());
            self.key
                .seal_out_of_place_scatter(nonce(), Aad::empty(), plain, body, &[], tag)
                .map_err(io::Error::other)?;
        }
        self.socket.write_all(records).map(|()| bytes)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

impl Read for Sealed {
    fn read(&mut self, plain: &mut [u8]) -> io::Result<usize> {
        let bytes = plain.len().min(TURN_BYTES);
        let records = &mut self.records[..sealed_bytes(bytes)];
        self.socket.read_exact(records)?;
        for (record, plain) in
            records.chunks(RECORD_BYTES + TAG_BYTES).zip(plain[..bytes].chunks_mut(RECORD_BYTES))
        {
            let (body, tag) = record.split_at(plain.len());
            self.key
                .open_separate_gather(nonce(), Aad::empty(), body, tag, plain)
                .map_err(io::Error::other)?;
        }
        Ok(bytes)
    }
}
