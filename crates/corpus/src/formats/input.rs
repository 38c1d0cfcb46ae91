//! One file of the corpus, read by range or from end to end, and decompressed within a limit.

use std::{
    io::{self, BufRead, BufReader, Read},
    ops::Range,
    sync::atomic::{AtomicBool, Ordering::Relaxed},
};

use super::{error::FormatError, gzip::GzipMembers, ranges::Ranges};
use crate::{
    CorpusError,
    file_kind::split_compression,
    progress::ProgressMeter,
    source::{File, RemoteSource, Source},
};

/// A file may unpack to so many times its size, plus the largest sample. Text reaches about 10, and gzip's
/// limit, which only a run of one byte reaches, is 1,032.
const MAX_EXPANSION: u64 = 500;
/// The most that the format allows, which `zstd --long=31` uses.
const ZSTD_WINDOW_LOG: u32 = 31;
const DECOMPRESSED_BUFFER_BYTES: usize = 256 << 10;

/// Takes an offset, and the bytes that were read there.
type OnRead<'a> = &'a (dyn Fn(u64, &[u8]) + Sync);

#[derive(Clone, Copy)]
pub struct Input<'a> {
    pub source: &'a dyn Source,
    pub file: &'a File,
    /// Is told of all bytes that are read from the storage.
    pub meter: &'a ProgressMeter<'a>,
    /// Is set by a read that may have been of another version than was listed.
    pub is_in_question: Option<&'a AtomicBool>,
    pub on_read: Option<OnRead<'a>>,
    pub reads_ahead: bool,
    /// Its bytes go on to other machines, so they should come one after another, and not all at the end.
    pub is_passed_on: bool,
}

impl<'a> Input<'a> {
    pub fn new(source: &'a dyn Source, file: &'a File, meter: &'a ProgressMeter<'a>) -> Self {
        Self {
            source,
            file,
            meter,
            is_in_question: None,
            on_read: None,
            reads_ahead: true,
            is_passed_on: false,
        }
    }

    /// For a reader that may stop early. It asks a store for nothing before that is needed.
    pub fn on_demand(self) -> Self {
        Self { reads_ahead: false, ..self }
    }

    /// The store from which to read ahead, if there is one.
    pub(super) fn store(self) -> Option<&'a dyn RemoteSource> {
        self.source.remote().filter(|_| self.reads_ahead)
    }

    pub fn size(self) -> u64 {
        self.file.stamp.bytes
    }

    /// The range may come from the file itself, and so lie outside it.
    pub fn read(self, range: Range<u64>) -> Result<Vec<u8>, FormatError> {
        if range.start > range.end || range.end > self.size() {
            return Err(FormatError::Truncated);
        }
        let mut bytes = vec![0; (range.end - range.start) as usize];
        self.read_into(range.start, &mut bytes)?;
        Ok(bytes)
    }

    /// The last `bytes` before `end`.
    pub fn read_before(self, end: u64, bytes: u64) -> Result<Vec<u8>, FormatError> {
        self.read(end.checked_sub(bytes).ok_or(FormatError::Truncated)?..end)
    }

    pub fn reader(self) -> Box<dyn BufRead + 'a> {
        if self.store().is_some() {
            return Box::new(Ranges::new(self, std::iter::once(0..self.size())));
        }
        let capacity = self.size().min(self.source.scan_bytes() as u64) as usize;
        Box::new(BufReader::with_capacity(capacity, Sequential { input: self, position: 0 }))
    }

    /// Like [`reader`](Self::reader), through gzip or zstd if the file starts as they do.
    pub fn decompressed(self) -> Result<Box<dyn BufRead + 'a>, FormatError> {
        self.decompress(self.reader())
    }

    /// `reader` must give the file's bytes.
    pub fn decompress<'r>(self, reader: impl BufRead + 'r) -> Result<Box<dyn BufRead + 'r>, FormatError>
    where
        'a: 'r,
    {
        let decoder = match (decompressor(reader)?, split_compression(&self.file.path).1) {
            (Ok(decoder), _) => decoder,
            (Err(reader), None) => return Ok(Box::new(reader)),
            (_, Some(ending @ ("gz" | "gzip" | "tgz" | "tzst" | "zst" | "zstd"))) => {
                return Err(FormatError::damaged(format!("it does not start as a .{ending} file does")));
            }
            (_, Some(ending)) => {
                let problem = format!("is compressed as .{ending}, which reshuffle does not read");
                return Err(FormatError::refused(problem, "compress it with zstd or gzip instead"));
            }
        };
        Ok(Box::new(BufReader::with_capacity(
            DECOMPRESSED_BUFFER_BYTES,
            Limited { input: self, decoder, bytes: 0 },
        )))
    }

    /// Refuses the file if it unpacks to `bytes`, and that is more than real data does.
    pub fn check_expansion(self, bytes: u64) -> Result<(), CorpusError> {
        let largest_sample = reshuffle_compression::MAX_SAMPLE_BYTES as u64;
        if bytes <= self.size().saturating_mul(MAX_EXPANSION).saturating_add(largest_sample) {
            return Ok(());
        }
        Err(CorpusError::unusable(
            self.source.name(&self.file.path),
            format!("unpacks to over {MAX_EXPANSION} times its size, and may be a decompression bomb"),
            "leave it out with --exclude, or write it again with no compression",
        ))
    }

    pub(super) fn read_into(self, offset: u64, into: &mut [u8]) -> Result<(), CorpusError> {
        let is_as_listed = self.source.read_at(self.file, offset, into)?;
        self.note_read(offset, into, is_as_listed);
        self.meter.add(0, into.len() as u64);
        Ok(())
    }

    /// Passes on bytes that have come from the storage. The meter is the caller's to tell.
    pub(super) fn note_read(self, offset: u64, bytes: &[u8], is_as_listed: bool) {
        if !is_as_listed && let Some(is_in_question) = self.is_in_question {
            is_in_question.store(true, Relaxed);
        }
        if let Some(on_read) = self.on_read {
            on_read(offset, bytes);
        }
    }
}

/// Gives the reader back if it does not start as gzip or zstd do.
pub fn decompressor<'a, R: BufRead + 'a>(mut reader: R) -> io::Result<Result<Box<dyn Read + 'a>, R>> {
    Ok(match reader.fill_buf()? {
        [0x1f, 0x8b, 8, ..] => Ok(Box::new(GzipMembers::new(reader))),
        // Parallel compressors start with a frame that is to be skipped.
        [0x28, 0xb5, 0x2f, 0xfd, ..] | [0x50..=0x5f, 0x2a, 0x4d, 0x18, ..] => {
            let mut decoder = zstd::Decoder::with_buffer(reader)?;
            decoder.window_log_max(ZSTD_WINDOW_LOG)?;
            Ok(Box::new(decoder))
        }
        _ => Err(reader),
    })
}

/// Hands the next `bytes` to `take` in pieces.
pub fn read_pieces(
    reader: &mut impl BufRead,
    mut bytes: u64,
    mut take: impl FnMut(&[u8]) -> Result<(), FormatError>,
) -> Result<(), FormatError> {
    while bytes > 0 {
        let buffer = reader.fill_buf()?;
        let length = bytes.min(buffer.len() as u64) as usize;
        if length == 0 {
            return Err(FormatError::Truncated);
        }
        take(&buffer[..length])?;
        reader.consume(length);
        bytes -= length as u64;
    }
    Ok(())
}

/// The next `bytes`. Memory is taken as they come, since the number may be a damaged file's.
pub fn read_vec(reader: &mut impl BufRead, bytes: u64) -> Result<Vec<u8>, FormatError> {
    let mut read = Vec::new();
    read_pieces(reader, bytes, |piece| {
        read.extend_from_slice(piece);
        Ok(())
    })?;
    Ok(read)
}

pub fn read_u32(reader: &mut impl Read) -> Result<u32, FormatError> {
    let mut bytes = [0; 4];
    reader.read_exact(&mut bytes)?;
    Ok(u32::from_le_bytes(bytes))
}

struct Sequential<'a> {
    input: Input<'a>,
    position: u64,
}

impl Read for Sequential<'_> {
    fn read(&mut self, into: &mut [u8]) -> io::Result<usize> {
        let length = (self.input.size() - self.position).min(into.len() as u64) as usize;
        if length > 0 {
            self.input.read_into(self.position, &mut into[..length]).map_err(io::Error::other)?;
            self.position += length as u64;
        }
        Ok(length)
    }
}

struct Limited<'a> {
    input: Input<'a>,
    decoder: Box<dyn Read + 'a>,
    bytes: u64,
}

impl Read for Limited<'_> {
    fn read(&mut self, into: &mut [u8]) -> io::Result<usize> {
        let length = self.decoder.read(into)?;
        self.bytes += length as u64;
        self.input.check_expansion(self.bytes).map_err(io::Error::other)?;
        Ok(length)
    }
}
