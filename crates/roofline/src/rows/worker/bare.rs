//! The bare loops of a worker and of its disk.
//!
//! Each thread has a connection and a file of its own, and works in pieces that stay in its core's cache. It does all
//! that a worker must do with the bytes, and writes an index. It has no plan, no requests and no table of samples.

use std::{
    fs::File,
    hint::black_box,
    io::{self, Read, Write},
    net::{TcpListener, TcpStream},
    os::unix::fs::{FileExt, OpenOptionsExt},
    path::Path,
    sync::mpsc,
    thread,
};

use anyhow::{Context, Result};
use reshuffle_plan::hash::hash_each;
use reshuffle_store::Checksum;

use crate::{
    bare::{self, Cipher, Rate},
    bench::{Bench, Medium},
};

/// A worker leaves the other cores to its trainers.
const MOST_THREADS: usize = 8;
const TLS_RECORD_BYTES: usize = 16 << 10;
/// A piece has as many whole samples as fit in this, or else so much of one.
const PIECE_BYTES: usize = 256 << 10;
/// So many pieces are on their way between peers.
const PIECES_AHEAD: usize = 8;
/// About the length of a sample's record in the index.
const RECORD_BYTES: usize = 64;
/// Under `ring`, four samples in five are read back before their epoch.
const CODED_READ_BACK: f64 = 0.8;
const DIRECT_BYTES: usize = 1 << 20;
const DIRECT_DEPTH: usize = 16;
const ALIGNMENT: usize = 4096;
/// A prime, so that steps of so many places visit all places of a file.
const STRIDE: usize = 1_000_003;

/// What a worker does besides receiving, opening, hashing, writing, indexing and syncing its samples.
#[derive(Clone, Copy)]
pub enum Duties {
    None,
    /// The loop XORs each two packets with a sample that it reads, and reads samples back.
    Decoding,
    /// The loop reads, seals and sends as much as it receives, and reads back so many bytes for each of those.
    Serving {
        read_back: f64,
    },
}

struct Lane {
    link: TcpStream,
    cipher: Cipher,
    data: File,
    /// The data file again, past the page cache where there is a device.
    device: File,
    index: File,
    /// The length of a sample, or of a piece if that is less.
    part_bytes: usize,
    piece: Vec<u8>,
    spare: Vec<u8>,
    /// The file has room for so many pieces.
    places: usize,
    steps: usize,
    /// In pieces.
    owed_read_back: f64,
}

pub fn worker(bench: &Bench, sample_bytes: usize, duties: Duties, medium: Medium) -> Result<Rate> {
    let (folder, threads) = (bench.folder(medium)?, bench.near.cores.len().min(MOST_THREADS));
    bare::rate(&bench.near, threads, bench.duration, |number| {
        let link = connect(bench, if matches!(duties, Duties::Serving { .. }) { echo } else { feed })?;
        let (path, file_bytes) = (folder.path().join(number.to_string()), bench.corpus.bytes() / threads);
        let mut lane = Lane::new(link, Cipher::new(bench.has_tls), &path, medium, file_bytes, sample_bytes)?;
        if matches!(duties, Duties::Serving { .. }) {
            (0..PIECES_AHEAD).try_for_each(|_| lane.serve())?;
        }
        Ok(move || Ok(lane.step(duties)?))
    })
}

impl Lane {
    fn new(
        link: TcpStream,
        cipher: Cipher,
        path: &Path,
        medium: Medium,
        file_bytes: usize,
        sample_bytes: usize,
    ) -> Result<Self> {
        let part_bytes = sample_bytes.min(PIECE_BYTES);
        let piece = vec![7; PIECE_BYTES / part_bytes * part_bytes];
        let (mut data, places) = (File::create_new(path)?, file_bytes.div_ceil(piece.len()));
        // The last is there so that a read of whole blocks never meets the file's end.
        (0..=places).try_for_each(|_| data.write_all(&piece))?;
        data.sync_data()?;
        let device = match medium {
            Medium::Memory => File::open(path)?,
            Medium::Disk => open_direct(path)?,
        };
        let (index, spare) =
            (File::create_new(path.with_extension("index"))?, vec![0; PIECE_BYTES + 2 * ALIGNMENT]);
        Ok(Self {
            link,
            cipher,
            data,
            device,
            index,
            part_bytes,
            piece,
            spare,
            places,
            steps: 0,
            owed_read_back: 0.0,
        })
    }

    /// Takes one piece from the link to the disk, and returns its length.
    fn step(&mut self, duties: Duties) -> io::Result<usize> {
        self.link.read_exact(&mut self.piece)?;
        self.piece.chunks_mut(TLS_RECORD_BYTES).for_each(|record| self.cipher.seal(record));
        if matches!(duties, Duties::Decoding) {
            self.decode()?;
        }
        self.store()?;
        match duties {
            Duties::None => {}
            Duties::Decoding => self.read_back(CODED_READ_BACK)?,
            Duties::Serving { read_back } => self.serve().and_then(|()| self.read_back(read_back))?,
        }
        Ok(self.piece.len())
    }

    fn decode(&mut self) -> io::Result<()> {
        let (parts, side) = (self.piece.len() / self.part_bytes, &mut self.spare[..self.part_bytes]);
        for (number, packet) in (self.steps * parts..).zip(self.piece.chunks_mut(self.part_bytes)) {
            if number % 2 == 0 {
                self.data.read_exact_at(
                    side,
                    (number * STRIDE % (self.places * parts) * self.part_bytes) as u64,
                )?;
            }
            packet.iter_mut().zip(&*side).for_each(|(byte, other)| *byte ^= other);
        }
        Ok(())
    }

    /// The file has room for two slices, and each is synced once it is whole.
    fn store(&mut self) -> io::Result<()> {
        let hashes = hash_each(&Vec::from_iter(self.piece.chunks(self.part_bytes)));
        self.piece.chunks(self.part_bytes).for_each(|part| _ = black_box(Checksum::of(part, &[0; 32])));
        let mut records = vec![0; hashes.len() * RECORD_BYTES];
        for (record, hash) in records.chunks_mut(RECORD_BYTES).zip(&hashes) {
            record[..hash.len()].copy_from_slice(hash);
        }
        self.data.write_all_at(&self.piece, self.offset_in(0))?;
        self.index.write_all_at(&records, (self.steps % self.places * records.len()) as u64)?;
        self.steps += 1;
        if self.steps.is_multiple_of(self.places.div_ceil(2)) {
            self.data.sync_data()?;
            self.index.sync_data()?;
        }
        Ok(())
    }

    fn serve(&mut self) -> io::Result<()> {
        let offset = self.offset_in(self.places / 2);
        self.data.read_exact_at(&mut self.piece, offset)?;
        self.piece.chunks_mut(TLS_RECORD_BYTES).for_each(|record| self.cipher.seal(record));
        self.link.write_all(&self.piece)
    }

    fn read_back(&mut self, pieces: f64) -> io::Result<()> {
        self.owed_read_back += pieces;
        while self.owed_read_back >= 1.0 {
            self.owed_read_back -= 1.0;
            let offset = self.offset_in(self.places / 4 + self.owed_read_back as usize * self.places / 8);
            let padding = self.spare.as_ptr().align_offset(ALIGNMENT);
            let blocks = &mut self.spare[padding..][..self.piece.len().next_multiple_of(ALIGNMENT)];
            self.device.read_exact_at(blocks, offset - offset % ALIGNMENT as u64)?;
            let parts = blocks[..self.piece.len()].chunks(self.part_bytes);
            black_box(hash_each(&Vec::from_iter(
                parts.filter(|it| black_box(Checksum::of(it, &[0; 32])).is_none()),
            )));
        }
        Ok(())
    }

    /// Where the piece of so many steps later will be written.
    fn offset_in(&self, steps: usize) -> u64 {
        ((self.steps + steps) % self.places * self.piece.len()) as u64
    }
}

/// Keeps many reads under way, past the page cache, and hashes nothing.
pub fn direct_reads(bench: &Bench, path: &Path) -> Result<Rate> {
    bare::rate(&bench.near, DIRECT_DEPTH, bench.duration, |thread| {
        let (file, mut memory) = (open_direct(path)?, vec![7; DIRECT_BYTES + ALIGNMENT]);
        let places = file.metadata()?.len() as usize / DIRECT_BYTES;
        let mut step = thread * places / DIRECT_DEPTH;
        Ok(move || {
            step += 1;
            let (padding, offset) =
                (memory.as_ptr().align_offset(ALIGNMENT), step * STRIDE % places * DIRECT_BYTES);
            file.read_exact_at(&mut memory[padding..][..DIRECT_BYTES], offset as u64)?;
            Ok(DIRECT_BYTES)
        })
    })
}

fn open_direct(path: &Path) -> Result<File> {
    let file = File::options().read(true).custom_flags(libc::O_DIRECT).open(path);
    file.context("this file system has no direct I/O; give another --dir")
}

/// A connection whose other end a thread on the far host tends until it is closed.
fn connect(bench: &Bench, tend: fn(TcpStream) -> io::Result<()>) -> Result<TcpStream> {
    let listener = TcpListener::bind((bench.near.address, 0))?;
    bench.far.run(|| {
        let link = TcpStream::connect(listener.local_addr()?)?;
        link.set_nodelay(true)?;
        Ok(thread::spawn(move || tend(link)))
    })?;
    let link = listener.accept()?.0;
    link.set_nodelay(true)?;
    Ok(link)
}

fn feed(mut link: TcpStream) -> io::Result<()> {
    let bytes = vec![7; 1 << 20];
    loop {
        link.write_all(&bytes)?;
    }
}

/// Sends as much as it receives. It reads on while a write waits, so neither end can block the other for good.
fn echo(mut link: TcpStream) -> io::Result<()> {
    let (mut back, (owed, lengths)) = (link.try_clone()?, mpsc::channel::<usize>());
    let (bytes, mut scratch) = (vec![7; PIECE_BYTES], vec![0; PIECE_BYTES]);
    thread::spawn(move || lengths.into_iter().try_for_each(|len| back.write_all(&bytes[..len])));
    while let len @ 1.. = link.read(&mut scratch)? {
        owed.send(len).map_err(io::Error::other)?;
    }
    Ok(())
}
