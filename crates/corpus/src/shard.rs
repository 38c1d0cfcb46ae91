//! Finds and hashes the samples of a WebDataset tar shard in one pass. Nothing is ever extracted.

use rustc_hash::FxHashSet;
use tar::{EntryType, Header, PaxExtensions};

use crate::{
    CorpusError,
    index::Extent,
    key::{self, printable},
    source::Scan,
};

const BLOCK_BYTES: u64 = 512;
/// All the headers of one entry are held in memory until its name says which sample they belong to.
const MAX_HEADER_BYTES: u64 = 1 << 20;

const REPLACE: &str = "replace it with a whole copy, or leave it out with --exclude";
const REPACK: &str = "repack it from inside its folder with `tar --sort=name --dereference \
                      --hard-dereference`, or make each tar one sample with --format files";

pub fn is_shard(path: &[u8]) -> bool {
    path.ends_with(b".tar")
}

/// `name` is the shard's, for errors.
pub fn samples(scan: Scan, name: &str) -> Result<Vec<Extent>, CorpusError> {
    let mut shard = Shard { scan, name, at_end_marker: false };
    let (mut samples, mut stems) = (Vec::<Extent>::new(), FxHashSet::default());
    let mut hasher = blake3::Hasher::new();
    while let Some(member) = shard.next_file()? {
        let stem = stem(&member.name);
        let continues = |last: &Extent| last.stem == stem && last.offset + last.size == member.offset;
        if !samples.last().is_some_and(continues) {
            if !stems.insert(stem.to_vec()) {
                let problem = format!("has the files of sample {} apart from each other", printable(stem));
                return Err(shard.error(problem, REPACK));
            }
            finish(&mut samples, &mut hasher);
            samples.push(Extent { stem: stem.into(), offset: member.offset, size: 0, hash: [0; 32] });
        }
        hasher.update(&member.headers);
        shard.read_blocks(member.bytes, |piece| _ = hasher.update(piece))?;
        samples.last_mut().expect("pushed above").size = hasher.count();
    }
    finish(&mut samples, &mut hasher);
    Ok(samples)
}

fn finish(samples: &mut [Extent], hasher: &mut blake3::Hasher) {
    if let Some(last) = samples.last_mut() {
        last.hash = hasher.finalize().into();
        hasher.reset();
    }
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

struct Shard<'a> {
    scan: Scan<'a>,
    name: &'a str,
    at_end_marker: bool,
}

impl Shard<'_> {
    /// Reads on past an end marker, so that shards joined with `cat` lose nothing.
    fn next_file(&mut self) -> Result<Option<Member>, CorpusError> {
        while !(self.at_end_marker && self.scan.remaining() == 0) {
            if let Some(member) = self.next_entry()? {
                return Ok(Some(member));
            }
        }
        Ok(None)
    }

    /// `None` for an entry that holds no data: a folder, a global header or an end marker.
    fn next_entry(&mut self) -> Result<Option<Member>, CorpusError> {
        let (offset, mut headers, mut overrides) = (self.scan.position(), Vec::new(), Overrides::default());
        let header = loop {
            let start = headers.len();
            self.read_blocks(BLOCK_BYTES, |piece| headers.extend(piece))?;
            self.at_end_marker = headers.iter().all(|&byte| byte == 0);
            if self.at_end_marker {
                return Ok(None);
            }
            let header = Header::from_byte_slice(&headers[start..]).clone();
            let bytes = header.entry_size().ok().filter(|_| has_good_checksum(&header));
            let bytes = bytes.ok_or_else(|| self.damaged_at(offset))?;
            let kind = header.entry_type();
            if !(kind.is_gnu_longname() || kind.is_gnu_longlink() || kind.is_pax_local_extensions()) {
                overrides.bytes.get_or_insert(bytes);
                break header;
            }
            let start = headers.len();
            if bytes.saturating_add(start as u64) > MAX_HEADER_BYTES {
                return Err(self.damaged_at(offset));
            }
            self.read_blocks(bytes, |piece| headers.extend(piece))?;
            overrides
                .add(kind, &headers[start..][..bytes as usize])
                .ok_or_else(|| self.damaged_at(offset))?;
        };

        let (written, bytes) =
            (overrides.name.unwrap_or_else(|| header.path_bytes().into()), overrides.bytes.unwrap_or(0));
        let refuse =
            |what| Err(self.error(format!("has an entry {} that {what}", printable(&written)), REPACK));
        match header.entry_type() {
            EntryType::Directory => Ok(None),
            EntryType::XGlobalHeader => self.read_blocks(bytes, |_| ()).map(|()| None),
            EntryType::Regular | EntryType::Continuous if !overrides.sparse => match relative(&written) {
                Some(name) => Ok(Some(Member { offset, headers, name, bytes })),
                None => refuse("is not a path inside the shard"),
            },
            EntryType::Link | EntryType::Symlink => refuse("is a link"),
            _ => refuse("is not a plain file"),
        }
    }

    /// Reads `bytes` and the padding that fills their last block.
    fn read_blocks(&mut self, bytes: u64, take: impl FnMut(&[u8])) -> Result<(), CorpusError> {
        match bytes.checked_next_multiple_of(BLOCK_BYTES) {
            Some(padded) if padded <= self.scan.remaining() => self.scan.read(padded, take),
            _ => {
                let end = self.scan.position() + self.scan.remaining();
                Err(self.error(format!("is truncated: it stops at byte {end} with no end marker"), REPLACE))
            }
        }
    }

    fn damaged_at(&self, offset: u64) -> CorpusError {
        self.error(format!("is damaged or not a tar file: byte {offset} starts no valid header"), REPLACE)
    }

    fn error(&self, problem: String, remedy: &'static str) -> CorpusError {
        CorpusError::unusable(format!("shard {}", self.name), problem, remedy)
    }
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
