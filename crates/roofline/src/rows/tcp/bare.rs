//! Bare loops over TCP: a thread on each core, with a connection of its own to a thread that reads and decrypts.

use std::{
    io::{Read, Write},
    net::{TcpListener, TcpStream},
    thread,
};

use anyhow::Result;

use crate::{
    bare::{self, BareSender, Cipher, Rate},
    bench::Bench,
};

const RECORD_BYTES: usize = 16 << 10;
const RECORDS_PER_WRITE: usize = 15;
const WRITE_BYTES: usize = RECORDS_PER_WRITE * RECORD_BYTES;
/// Under `ring`, so many workers hear each block.
const RECEIVERS: usize = 6;

/// Each group has so many samples.
pub fn sender(bench: &Bench, sample_bytes: usize, samples: usize) -> Result<Rate> {
    bare::rate(&bench.near, bench.near.cores.len(), bench.duration, |number| {
        let mut out = connect(bench, drain)?;
        let (reader, cipher) = (bench.corpus.reader(number)?, Cipher::new(bench.has_tls));
        let mut sender = BareSender::new(reader, cipher, sample_bytes, RECORD_BYTES, RECORDS_PER_WRITE);
        Ok(move || sender.send_group(samples, |records| Ok(out.write_all(records)?)))
    })
}

/// Opens what comes, and seals and sends it for each receiver.
pub fn relay(bench: &Bench) -> Result<Rate> {
    bare::rate(&bench.near, bench.near.cores.len(), bench.duration, |_| {
        let (mut source, mut out) = (connect(bench, feed)?, connect(bench, drain)?);
        let (cipher, mut plain, mut sealed) =
            (Cipher::new(bench.has_tls), vec![0; WRITE_BYTES], vec![0; WRITE_BYTES]);
        Ok(move || {
            source.read_exact(&mut plain)?;
            seal_records(&cipher, &mut plain);
            for _ in 0..RECEIVERS {
                sealed.copy_from_slice(&plain);
                seal_records(&cipher, &mut sealed);
                out.write_all(&sealed)?;
            }
            Ok(RECEIVERS * WRITE_BYTES)
        })
    })
}

/// Connects to a thread on the far host, which ends when the connection is dropped.
fn connect(bench: &Bench, far_end: fn(TcpStream, Cipher)) -> Result<TcpStream> {
    let cipher = Cipher::new(bench.has_tls);
    let address = bench.far.run(|| {
        let listener = TcpListener::bind((bench.far.address, 0))?;
        let address = listener.local_addr()?;
        thread::spawn(move || listener.accept().map(|(socket, _)| far_end(socket, cipher)));
        Ok(address)
    })?;
    let socket = TcpStream::connect(address)?;
    socket.set_nodelay(true)?;
    Ok(socket)
}

fn drain(mut socket: TcpStream, cipher: Cipher) {
    let mut buffer = vec![0; WRITE_BYTES];
    while let Ok(bytes @ 1..) = socket.read(&mut buffer) {
        seal_records(&cipher, &mut buffer[..bytes]);
    }
}

fn feed(mut socket: TcpStream, _: Cipher) {
    let buffer = vec![1; WRITE_BYTES];
    while socket.write_all(&buffer).is_ok() {}
}

fn seal_records(cipher: &Cipher, bytes: &mut [u8]) {
    bytes.chunks_mut(RECORD_BYTES).for_each(|record| cipher.seal(record));
}
