//! A WebDataset tar shard, in which consecutive entries with one stem make one sample.
//!
//! A sample's bytes are those entries as they lie in the shard, headers and padding included. So one ranged read
//! fetches it, and any tar reader splits it into fields.

use std::io::BufRead;

use rustc_hash::FxHashSet;
use tar::{EntryType, Header, PaxExtensions};

use super::{error::FormatError, input::read_pieces, sink::Sink};
use crate::key::{self, SampleName, printable};

const BLOCK_BYTES: u64 = 512;
/// All the headers of one entry are held in memory until its name says which sample they belong to.
const MAX_HEADER_BYTES: u64 = 1 << 20;

const REPACK: &str = "repack it from inside its folder with `tar --sort=name --dereference \
                      --hard-dereference`, or make each tar one sample with --format files";

pub fn divide(reader: impl BufRead, sink: &mut dyn Sink) -> Result<(), FormatError> {
    let mut shard = Shard { reader, position: 0, at_end_marker: false };
    let (mut current, mut stems) = (None::<Sample>, FxHashSet::<Box<[u8]>>::default());
    while let Some(member) = shard.next_file()? {
        let stem = stem(&member.name);
        if let Some(ended) = current.take_if(|sample| *sample.stem != *stem || sample.end != member.offset) {
            sink.end_sample(SampleName::Stem(ended.stem), ended.start)?;
        }
        if current.is_none() && !stems.insert(stem.into()) {
            let problem = format!("has the files of sample {} apart from each other", printable(stem));
            return Err(FormatError::refused(problem, REPACK));
        }
        sink.write(&member.headers)?;
        shard.read_blocks(member.bytes, |piece| sink.write(piece))?;
        let start = current.map_or(member.offset, |sample| sample.start);
        current = Some(Sample { stem: stem.into(), start, end: shard.position });
    }
    current.map_or(Ok(()), |last| sink.end_sample(SampleName::Stem(last.stem), last.start))
}

/// The entries with one stem that have been read so far.
struct Sample {
    stem: Box<[u8]>,
    start: u64,
    end: u64,
}

/// The path up to the first dot of the file's name, as in WebDataset. A leading dot is part of the stem.
fn stem(path: &[u8]) -> &[u8] {
    let name = path.iter().rposition(|&byte| byte == b'/').map_or(0, |slash| slash + 1);
    let letters = name + path[name..].iter().take_while(|&&byte| byte == b'.').count();
    path[letters..].iter().position(|&byte| byte == b'.').map_or(path, |dot| &path[..letters + dot])
}

/// A file in the shard, whose contents come next in the scan.
struct Member {
    /// Where its first header starts.
    offset: u64,
    headers: Vec<u8>,
    name: Vec<u8>,
    bytes: u64,
}

/// What GNU and pax headers say about the entry that follows them.
#[derive(Default)]
struct Overrides {
    name: Option<Vec<u8>>,
    bytes: Option<u64>,
    sparse: bool,
}

struct Shard<R> {
    reader: R,
    position: u64,
    at_end_marker: bool,
}

impl<R: BufRead> Shard<R> {
    /// Reads on past an end marker, so that shards joined with `cat` lose nothing.
    fn next_file(&mut self) -> Result<Option<Member>, FormatError> {
        while !(self.at_end_marker && self.reader.fill_buf()?.is_empty()) {
            if let Some(member) = self.next_entry()? {
                return Ok(Some(member));
            }
        }
        Ok(None)
    }

    /// `None` for an entry that holds no data: a folder, a global header or an end marker.
    fn next_entry(&mut self) -> Result<Option<Member>, FormatError> {
        let (offset, mut headers, mut overrides) = (self.position, Vec::new(), Overrides::default());
        let header = loop {
            let start = headers.len();
            self.append_blocks(BLOCK_BYTES, &mut headers)?;
            self.at_end_marker = headers.iter().all(|&byte| byte == 0);
            if self.at_end_marker {
                return Ok(None);
            }
            let header = Header::from_byte_slice(&headers[start..]).clone();
            let bytes = header.entry_size().ok().filter(|_| has_good_checksum(&header));
            let bytes = bytes.ok_or_else(|| damaged_at(offset))?;
            let kind = header.entry_type();
            if !(kind.is_gnu_longname() || kind.is_gnu_longlink() || kind.is_pax_local_extensions()) {
                overrides.bytes.get_or_insert(bytes);
                break header;
            }
            let start = headers.len();
            if bytes.saturating_add(start as u64) > MAX_HEADER_BYTES {
                return Err(damaged_at(offset));
            }
            self.append_blocks(bytes, &mut headers)?;
            overrides.add(kind, &headers[start..][..bytes as usize]).ok_or_else(|| damaged_at(offset))?;
        };

        let (written, bytes) =
            (overrides.name.unwrap_or_else(|| header.path_bytes().into()), overrides.bytes.unwrap_or(0));
        let refuse = |what| {
            Err(FormatError::refused(format!("has an entry {} that {what}", printable(&written)), REPACK))
        };
        match header.entry_type() {
            EntryType::Directory => Ok(None),
            EntryType::XGlobalHeader => self.read_blocks(bytes, |_| Ok(())).map(|()| None),
            EntryType::Regular | EntryType::Continuous if !overrides.sparse => match relative(&written) {
                Some(name) => Ok(Some(Member { offset, headers, name, bytes })),
                None => refuse("is not a path inside the shard"),
            },
            EntryType::Link | EntryType::Symlink => refuse("is a link"),
            _ => refuse("is not a plain file"),
        }
    }

    /// Reads `bytes` and the padding that fills their last block.
    fn read_blocks(
        &mut self,
        bytes: u64,
        take: impl FnMut(&[u8]) -> Result<(), FormatError>,
    ) -> Result<(), FormatError> {
        let padded = bytes.checked_next_multiple_of(BLOCK_BYTES).ok_or(FormatError::Truncated)?;
        read_pieces(&mut self.reader, padded, take)?;
        self.position += padded;
        Ok(())
    }

    fn append_blocks(&mut self, bytes: u64, to: &mut Vec<u8>) -> Result<(), FormatError> {
        self.read_blocks(bytes, |piece| {
            to.extend_from_slice(piece);
            Ok(())
        })
    }
}

fn damaged_at(offset: u64) -> FormatError {
    FormatError::damaged(format!("byte {offset} starts no valid header"))
}

impl Overrides {
    fn add(&mut self, kind: EntryType, body: &[u8]) -> Option<()> {
        if kind.is_gnu_longname() {
            self.name = body.split(|&byte| byte == 0).next().map(Vec::from);
        } else if kind.is_pax_local_extensions() {
            for record in PaxExtensions::new(body) {
                let record = record.ok()?;
                match record.key_bytes() {
                    b"path" => self.name = Some(record.value_bytes().into()),
                    b"size" => self.bytes = Some(record.value().ok()?.parse().ok()?),
                    key => self.sparse |= key.starts_with(b"GNU.sparse."),
                }
            }
        }
        Some(())
    }
}

fn has_good_checksum(header: &Header) -> bool {
    let mut recomputed = header.clone();
    recomputed.set_cksum();
    header.cksum().ok() == recomputed.cksum().ok()
}

/// Drops the `./` that `tar -C folder .` puts in front of every name.
fn relative(mut name: &[u8]) -> Option<Vec<u8>> {
    while let Some(rest) = name.strip_prefix(b"./") {
        name = rest;
    }
    key::is_contained(name).then(|| name.into())
}
