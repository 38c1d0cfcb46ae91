//! A WebDataset tar shard, in which consecutive entries with one stem make one sample.
//!
//! A sample's bytes are those entries as they lie in the shard, headers and padding included. So one ranged read
//! fetches it, and any tar reader splits it into fields.

use std::io::BufRead;

use rustc_hash::FxHashSet;
use tar::{EntryType, Header};

use super::{
    Context, Encoding, Found,
    entry_edges::EntryEdges,
    error::FormatError,
    input::read_pieces,
    sink::Sink,
    tar_end::{EndWatch, Padding},
};
use crate::{
    error::REPLACE_OR_REPACK,
    file_kind::file_name,
    key::{self, SampleName, printable},
};

const BLOCK_BYTES: u64 = 512;
/// All the headers of one entry are held in memory until its name says which sample they belong to.
const MAX_HEADER_BYTES: u64 = 1 << 20;

/// A tar file ends in two blocks of zeros, and most writers then fill its last record, which by default is this long.
const END_MARKER_BYTES: u64 = 2 * BLOCK_BYTES;
const RECORD_BYTES: u64 = 20 * BLOCK_BYTES;
/// What `tar --blocking-factor` is usually set to. They pass only at a shard's end: elsewhere, a lost part of a download
/// looks the same.
const USUAL_FACTORS: [u64; 7] = [32, 64, 128, 256, 512, 1024, 2048];
/// Each one more lets some cut downloads pass, and with all factors a third of them would.
const RARE_FACTORS: [u64; 8] = [40, 100, 126, 200, 500, 1000, 4096, 8192];
const PAGE_BYTES: u64 = 4096;

/// The type of the header that `tar --label` writes.
const VOLUME_LABEL: u8 = b'V';

const REPACK: &str = "repack it from inside its folder with `tar --sort=name --dereference \
                      --hard-dereference`, or make each tar one sample with --format files";

pub fn divide(reader: impl BufRead, context: Context, sink: &mut dyn Sink) -> Result<Found, FormatError> {
    let Context { encoding, is_indexed, .. } = context;
    let mut shard = Shard { reader, is_indexed, position: 0, archive_start: 0, zeros: 0, last_nonzero: 0 };
    let (mut current, mut stems) = (None::<Sample>, FxHashSet::<Box<[u8]>>::default());
    let (mut fields, mut left_out, mut watch) = (FxHashSet::default(), 0, EndWatch::default());
    while let Some(member) = shard.next_file()? {
        if encoding > Encoding::V1 && is_junk(&member.name) {
            left_out += 1;
            let fits = |sample: &&mut Sample| {
                sample.next() == member.offset
                    && member.bytes.saturating_add(sample.junk.len() as u64) <= MAX_HEADER_BYTES
            };
            match current.as_mut().filter(fits) {
                Some(Sample { junk, .. }) => {
                    junk.extend(&member.headers);
                    shard.append_blocks(member.bytes, junk)?;
                }
                None => shard.read_blocks(member.bytes, |_| Ok(()))?,
            }
            continue;
        }
        let stem = stem(&member.name);
        if let Some(ended) = current.take_if(|sample| *sample.stem != *stem || sample.next() != member.offset)
        {
            sink.end_sample(SampleName::Stem(ended.stem), ended.start)?;
            fields.clear();
        }
        if current.is_none() && !stems.insert(stem.into()) {
            let problem = format!("has the files of sample {} apart from each other", printable(stem));
            return Err(FormatError::refused(problem, REPACK));
        }
        if !is_indexed && !fields.insert(member.name[stem.len()..].to_ascii_lowercase()) {
            let problem = format!("has two entries named {}", printable(&member.name));
            return Err(FormatError::refused(problem, "write it again, with another key for each sample"));
        }
        if let Some(sample) = &current {
            sink.write(&sample.junk)?;
        }
        sink.write(&member.headers)?;
        let (mut edges, mut unread) = (EntryEdges::default(), member.bytes);
        shard.read_blocks(member.bytes, |piece| {
            let contents = &piece[..unread.min(piece.len() as u64) as usize];
            edges.add(contents);
            unread -= contents.len() as u64;
            sink.write(piece)
        })?;
        watch.entry(&member.name[stem.len()..], current.is_none(), &edges);
        let start = current.map_or(member.offset, |sample| sample.start);
        current = Some(Sample { stem: stem.into(), start, end: shard.position, junk: Vec::new() });
    }
    let end = watch.finish(shard.end_padding()?);
    match current {
        Some(last) => sink.end_sample(SampleName::Stem(last.stem), last.start)?,
        None if left_out > 0 => {
            let remedy = "give its entries an extension, or leave it out with --exclude";
            return Err(FormatError::refused("has only entries that WebDataset passes over", remedy));
        }
        None => {}
    }
    Ok(Found { left_out, end, ..Found::default() })
}

/// The entries with one stem that have been read so far.
struct Sample {
    stem: Box<[u8]>,
    start: u64,
    end: u64,
    /// The entries after `end` that are no data. If the sample goes on after them, as it does after the `._0.jpg`
    /// of macOS, they lie inside its range, and `fields` passes over them.
    junk: Vec<u8>,
}

impl Sample {
    /// Where its next entry would start.
    fn next(&self) -> u64 {
        self.end + self.junk.len() as u64
    }
}

/// Whether an entry is hidden, or is one that WebDataset passes over: with no extension, or under a `__name__`.
fn is_junk(path: &[u8]) -> bool {
    let (name, top) = (file_name(path), path.split(|&byte| byte == b'/').next().unwrap_or(path));
    name.starts_with(b".")
        || !name.contains(&b'.')
        || top.strip_prefix(b"__").is_some_and(|it| it.ends_with(b"__"))
}

/// The path up to the first dot of the file's name, as in WebDataset. A leading dot is part of the stem.
pub fn stem(path: &[u8]) -> &[u8] {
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
    /// As in [`Context`].
    is_indexed: bool,
    position: u64,
    /// Where the last of the tar files that were joined to make it starts.
    archive_start: u64,
    /// How many bytes of zeros have just been read where a header was due.
    zeros: u64,
    /// Where the last byte that is not zero was.
    last_nonzero: u64,
}

impl<R: BufRead> Shard<R> {
    /// Reads on past an end marker, so that shards joined with `cat` lose nothing.
    fn next_file(&mut self) -> Result<Option<Member>, FormatError> {
        while self.zeros == 0 || !self.reader.fill_buf()?.is_empty() {
            if let Some(member) = self.next_entry()? {
                return Ok(Some(member));
            }
        }
        Ok(None)
    }

    /// Judges the zeros that end the shard, and refuses more than any usual record has.
    fn end_padding(&self) -> Result<Padding, FormatError> {
        let rare = if self.looks_cut() { &[][..] } else { &RARE_FACTORS };
        let long_records = USUAL_FACTORS.iter().chain(rare).map(|it| it * BLOCK_BYTES);
        if self.zeros >= END_MARKER_BYTES + RECORD_BYTES {
            self.check_zeros(self.position, long_records)?;
        }
        let mut factors = (1..RECORD_BYTES / BLOCK_BYTES).chain(USUAL_FACTORS).chain(RARE_FACTORS);
        Ok(match self.zeros {
            _ if self.ends_in_a_record(self.position, RECORD_BYTES) => Padding::Default,
            ..=END_MARKER_BYTES => Padding::Absent,
            _ if factors.any(|it| self.ends_in_a_record(self.position, it * BLOCK_BYTES)) => {
                Padding::OtherRecord
            }
            _ => Padding::Unexplained,
        })
    }

    fn ends_in_a_record(&self, end: u64, record_bytes: u64) -> bool {
        (end - self.archive_start).is_multiple_of(record_bytes)
            && (END_MARKER_BYTES..END_MARKER_BYTES + record_bytes).contains(&self.zeros)
    }

    /// Whether the zeros that end the shard start inside an entry, or where a page starts in a shard of default records.
    fn looks_cut(&self) -> bool {
        let start = self.position - self.zeros;
        start - self.last_nonzero > BLOCK_BYTES
            || (start.is_multiple_of(PAGE_BYTES) && self.position.is_multiple_of(RECORD_BYTES))
    }

    /// Refuses the zeros before `end` unless they end a tar file with records of one of these lengths. A download that
    /// reserved its room and stopped leaves others.
    fn check_zeros(&self, end: u64, records: impl IntoIterator<Item = u64>) -> Result<(), FormatError> {
        if self.is_indexed || records.into_iter().any(|record| self.ends_in_a_record(end, record)) {
            return Ok(());
        }
        let (zeros, start) = (self.zeros, end - self.zeros);
        Err(FormatError::refused(
            format!("is damaged: from byte {start} it has {zeros} bytes of zeros in place of entries"),
            REPLACE_OR_REPACK,
        ))
    }

    /// `None` for an entry that holds no data: a folder, a label, a global header or an end marker.
    fn next_entry(&mut self) -> Result<Option<Member>, FormatError> {
        let (offset, mut headers, mut overrides) = (self.position, Vec::new(), Overrides::default());
        let header = loop {
            let start = headers.len();
            self.append_blocks(BLOCK_BYTES, &mut headers)?;
            if headers.iter().all(|&byte| byte == 0) {
                self.zeros += BLOCK_BYTES;
                return Ok(None);
            }
            if self.zeros > 0 {
                self.check_zeros(offset, [BLOCK_BYTES, RECORD_BYTES])?;
                (self.zeros, self.archive_start) = (0, offset);
            }
            let header = Header::from_byte_slice(&headers[start..]).clone();
            let is_label = header.entry_type().as_byte() == VOLUME_LABEL;
            // GNU tar leaves a label's size empty.
            let bytes =
                header.entry_size().ok().or(is_label.then_some(0)).filter(|_| has_good_checksum(&header));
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
            kind if kind.is_pax_global_extensions() || kind.as_byte() == VOLUME_LABEL => {
                self.read_blocks(bytes, |_| Ok(())).map(|()| None)
            }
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
        mut take: impl FnMut(&[u8]) -> Result<(), FormatError>,
    ) -> Result<(), FormatError> {
        let padded = bytes.checked_next_multiple_of(BLOCK_BYTES).ok_or(FormatError::Truncated)?;
        read_pieces(&mut self.reader, padded, |piece| {
            if let Some(at) = piece.iter().rposition(|&byte| byte != 0) {
                self.last_nonzero = self.position + at as u64;
            }
            self.position += piece.len() as u64;
            take(piece)
        })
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
            let mut rest = body;
            while !rest.is_empty() {
                let (key, value) = take_pax_record(&mut rest)?;
                match key {
                    b"path" => self.name = Some(value.into()),
                    b"size" => self.bytes = Some(str::from_utf8(value).ok()?.parse().ok()?),
                    key => self.sparse |= key.starts_with(b"GNU.sparse."),
                }
            }
        }
        Some(())
    }
}

/// A record is `LENGTH KEY=VALUE\n`. Only its length says where it ends, since a value may hold newlines.
fn take_pax_record<'a>(records: &mut &'a [u8]) -> Option<(&'a [u8], &'a [u8])> {
    let digits = records.iter().position(|&byte| byte == b' ')?;
    let length: usize = str::from_utf8(&records[..digits]).ok()?.parse().ok()?;
    let record = records.split_off(..length)?.get(digits + 1..)?.strip_suffix(b"\n")?;
    let equals = record.iter().position(|&byte| byte == b'=')?;
    Some((&record[..equals], &record[equals + 1..]))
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
