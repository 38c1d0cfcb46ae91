//! Files of random bytes, which a job reads as token windows of any size.
//!
//! A job's corpus has each under many names. So its epochs are long, and each read still comes from main memory.

use std::{
    fs::{self, File},
    io,
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
    thread,
};

use anyhow::{Context, Result, ensure};

pub const TOKEN_BYTES: usize = 2;
const SHARD_BYTES: usize = 100_000_000;

pub struct Corpus {
    paths: Vec<PathBuf>,
}

/// Each thread should have its own, since threads that share a descriptor contend for its count of references.
pub struct CorpusReader {
    shards: Vec<File>,
    random: u64,
}

impl Corpus {
    pub fn create(folder: &Path, bytes: usize) -> Result<Self> {
        fs::create_dir(folder)?;
        let paths = Vec::from_iter((0..bytes.div_ceil(SHARD_BYTES)).map(|it| folder.join(it.to_string())));
        thread::scope(|scope| {
            let writers = Vec::from_iter(paths.iter().map(|path| scope.spawn(|| write_shard(path))));
            writers.into_iter().try_for_each(|writer| writer.join().expect("writers do not panic"))
        })
        .context("cannot keep the corpus in memory; give a smaller --corpus")?;
        Ok(Self { paths })
    }

    pub fn bytes(&self) -> usize {
        self.paths.len() * SHARD_BYTES
    }

    /// Makes a folder with at least so many samples, and returns the flags that cut it into those.
    pub fn link_into(&self, folder: &Path, sample_bytes: usize, samples: usize) -> Result<String> {
        ensure!(sample_bytes <= SHARD_BYTES, "a sample may have {SHARD_BYTES} bytes at most");
        fs::create_dir(folder)?;
        for (number, path) in (0..samples.div_ceil(SHARD_BYTES / sample_bytes)).zip(self.paths.iter().cycle())
        {
            fs::hard_link(path, folder.join(format!("{number:05}.bin")))?;
        }
        Ok(format!("--format tokens --token-bytes {TOKEN_BYTES} --window {}", sample_bytes / TOKEN_BYTES))
    }

    pub fn reader(&self, seed: usize) -> Result<CorpusReader> {
        let shards = self.paths.iter().map(File::open).collect::<io::Result<_>>()?;
        Ok(CorpusReader { shards, random: (seed as u64 + 1).wrapping_mul(0x9e37_79b9_7f4a_7c15) })
    }
}

impl CorpusReader {
    /// Reads part of the sample that a job knows by this key.
    pub fn read(&self, key: &[u8], sample_bytes: u64, offset: u64, into: &mut [u8]) -> Result<()> {
        let (file, row) = str::from_utf8(key)?.split_once(".bin#").context("a key is not the corpus's")?;
        let shard = &self.shards[file.parse::<usize>()? % self.shards.len()];
        Ok(shard.read_exact_at(into, row.parse::<u64>()? * sample_bytes + offset)?)
    }

    /// Draws a sample, and returns where it starts in all shards end to end.
    pub fn draw(&mut self, sample_bytes: usize) -> usize {
        // Marsaglia's xorshift.
        self.random ^= self.random << 13;
        self.random ^= self.random >> 7;
        self.random ^= self.random << 17;
        let (shard, row) = ((self.random >> 40) as usize, self.random as u32 as usize);
        shard % self.shards.len() * SHARD_BYTES + row % (SHARD_BYTES / sample_bytes) * sample_bytes
    }

    pub fn read_at(&self, at: usize, into: &mut [u8]) -> io::Result<()> {
        self.shards[at / SHARD_BYTES].read_exact_at(into, (at % SHARD_BYTES) as u64)
    }
}

fn write_shard(path: &Path) -> io::Result<()> {
    let (file, mut piece) = (File::create(path)?, vec![0; SHARD_BYTES / 100]);
    let mut random = blake3::Hasher::new().update(path.as_os_str().as_encoded_bytes()).finalize_xof();
    (0..SHARD_BYTES).step_by(piece.len()).try_for_each(|at| {
        random.fill(&mut piece);
        file.write_all_at(&piece, at as u64)
    })
}
