//! The bare loops of a worker and of its disk.

use std::{
    fs::File,
    hint::black_box,
    io::{BufReader, Read, Write},
    net::{TcpListener, TcpStream},
    os::unix::fs::{FileExt, OpenOptionsExt},
    path::Path,
    thread,
};

use anyhow::{Context, Result};

use crate::{
    bare::{self, Cipher, Rate},
    bench::{Bench, Medium},
};

/// A worker leaves the other cores to its trainers.
const MOST_THREADS: usize = 8;
const TLS_RECORD_BYTES: usize = 16 << 10;
/// Under `ring`, four samples in five are read back before their epoch.
const READ_BACK_ALL_BUT_ONE_IN: usize = 5;
const DIRECT_BYTES: usize = 1 << 20;
const DIRECT_DEPTH: usize = 16;
const ALIGNMENT: usize = 4096;
/// A prime, so that steps of so many places visit all places of a file.
const STRIDE: usize = 1_000_003;

/// Each thread receives a packet, opens it, and hashes and writes the sample, in a file of its own on tmpfs. If
/// packets are coded, it XORs each two with a sample that it reads, and it reads samples back.
pub fn worker(bench: &Bench, sample_bytes: usize, is_coded: bool) -> Result<Rate> {
    let (folder, threads) = (bench.folder(Medium::Memory)?, bench.near.cores.len().min(MOST_THREADS));
    let places = (bench.corpus.bytes() / threads).div_ceil(sample_bytes);
    bare::rate(&bench.near, threads, bench.duration, |_| {
        let (file, mut link, cipher) =
            (tempfile::tempfile_in(&folder)?, endless_link(bench)?, Cipher::new(bench.has_tls));
        let (mut packet, mut side) = (vec![7; sample_bytes], vec![0; sample_bytes]);
        (0..places).try_for_each(|place| file.write_all_at(&packet, (place * sample_bytes) as u64))?;
        let (mut next_offset, mut steps) = (scattered(places, sample_bytes, 0), 0);
        Ok(move || {
            steps += 1;
            link.read_exact(&mut packet)?;
            packet.chunks_mut(TLS_RECORD_BYTES).for_each(|record| cipher.seal(record));
            if is_coded {
                if steps % 2 == 0 {
                    file.read_exact_at(&mut side, next_offset())?;
                }
                packet.iter_mut().zip(&side).for_each(|(byte, other)| *byte ^= other);
            }
            black_box(blake3::hash(&packet));
            file.write_all_at(&packet, next_offset())?;
            if is_coded && steps % READ_BACK_ALL_BUT_ONE_IN != 0 {
                file.read_exact_at(&mut packet, next_offset())?;
                black_box(blake3::hash(&packet));
            }
            Ok(sample_bytes)
        })
    })
}

pub fn direct_reads(bench: &Bench, path: &Path) -> Result<Rate> {
    direct(bench, path, |file, buffer, offset| file.read_exact_at(buffer, offset))
}

pub fn direct_writes(bench: &Bench) -> Result<Rate> {
    let (folder, piece) = (bench.folder(Medium::Disk)?, vec![7; DIRECT_BYTES]);
    let path = folder.path().join("bare");
    let mut file = File::create(&path)?;
    (0..bench.corpus.bytes() / 2 / DIRECT_BYTES).try_for_each(|_| file.write_all(&piece))?;
    file.sync_data()?;
    direct(bench, &path, |file, buffer, offset| file.write_all_at(buffer, offset))
}

/// Keeps many requests under way, past the page cache, and hashes nothing.
fn direct(
    bench: &Bench,
    path: &Path,
    request: fn(&File, &mut [u8], u64) -> std::io::Result<()>,
) -> Result<Rate> {
    bare::rate(&bench.near, DIRECT_DEPTH, bench.duration, |thread| {
        let file = File::options().read(true).write(true).custom_flags(libc::O_DIRECT).open(path);
        let file = file.context("this file system has no direct I/O; give another --dir")?;
        let places = file.metadata()?.len() as usize / DIRECT_BYTES;
        let mut next_offset = scattered(places, DIRECT_BYTES, thread * places / DIRECT_DEPTH);
        let mut memory = vec![7; DIRECT_BYTES + ALIGNMENT];
        Ok(move || {
            let padding = memory.as_ptr().align_offset(ALIGNMENT);
            request(&file, &mut memory[padding..][..DIRECT_BYTES], next_offset())?;
            Ok(DIRECT_BYTES)
        })
    })
}

/// The offsets of so many places of `bytes` each, from this step of a tour through all of them.
fn scattered(places: usize, bytes: usize, mut step: usize) -> impl FnMut() -> u64 {
    move || {
        step += 1;
        (step * STRIDE % places * bytes) as u64
    }
}

/// A connection that a thread on the far host fills until it is closed.
fn endless_link(bench: &Bench) -> Result<BufReader<TcpStream>> {
    let listener = TcpListener::bind((bench.near.address, 0))?;
    bench.far.run(|| {
        let (mut link, bytes) = (TcpStream::connect(listener.local_addr()?)?, vec![7; 1 << 20]);
        Ok(thread::spawn(move || while link.write_all(&bytes).is_ok() {}))
    })?;
    Ok(BufReader::with_capacity(128 << 10, listener.accept()?.0))
}
