//! Recognises files that hold many records in a format that is not read here, and files that only stand for data.
//!
//! Real shards have all kinds of names, so these go by a file's bytes wherever its format has a signature. Each
//! signature is long enough, or is checked against the file's size, so that no image, sound or text has it by chance.

use std::{cell::LazyCell, io::Read};

use crc_fast::CrcAlgorithm;

use super::{error::FormatError, input::decompressor};
use crate::file_kind::{extension, is_litdata_chunk, split_compression};

/// Git LFS sets this limit for its pointers, and the others are smaller.
pub const MAX_POINTER_BYTES: u64 = 1024;
/// So much of a file's end holds any signature there.
pub const END_BYTES: usize = 8;

/// What browsers, aria2, rclone, gsutil, WinSCP, Hadoop and `huggingface_hub` add to a name until the file is whole.
const UNFINISHED: [&str; 8] =
    ["part", "crdownload", "aria2", "partial", "gstmp", "filepart", "_COPYING_", "incomplete"];

/// The format of a file of many records, by its name and its first bytes.
pub fn records_by_start(path: &[u8], start: &[u8], file_bytes: u64) -> Option<&'static str> {
    let has = |offset: usize, magic: &[u8]| start.get(offset..).is_some_and(|rest| rest.starts_with(magic));
    let unpacked = LazyCell::new(|| unpacked_start(start));
    Some(match extension(split_compression(path).0) {
        b"tfrecord" | b"tfrecords" | b"tfrec" => "TFRecord",
        b"avro" => "Avro",
        b"orc" => "ORC",
        b"array_record" | b"arrayrecord" | b"riegeli" => "ArrayRecord",
        b"bagz" => "Bagz",
        b"beton" => "FFCV",
        b"lance" => "Lance",
        // TFDS puts a shard's number after the ending.
        ending if ending.starts_with(b"tfrecord-") => "TFRecord",
        ending if ending.starts_with(b"array_record-") => "ArrayRecord",
        b"db" | b"sqlite" | b"sqlite3" if has(0, b"SQLite format 3\0") => "SQLite",
        _ if is_tfrecord(start) || is_tfrecord(&unpacked) => "TFRecord",
        _ if has(0, b"\x83\xaf\x70\xd1\x0d\x88\x4a\x3f") => "ArrayRecord",
        _ if has(0, b"Obj\x01") && start.windows(11).any(|word| word == b"avro.schema") => "Avro",
        _ if is_recordio(start, file_bytes) => "RecordIO",
        _ if has(16, b"\xde\xc0\xef\xbe\x01\0\0\0") => "LMDB",
        _ if has(0, b"SEQ\x06") && has(5, b"org.") => "SequenceFile",
        _ if has(8, b"DUCK") && has(13, &[0; 7]) => "DuckDB",
        _ if [start, &unpacked].iter().any(|it| it.starts_with(b"WARC/1.")) => "WARC",
        _ if is_litdata(path, start, file_bytes) => "LitData",
        _ => return None,
    })
}

/// The name of the format, for the formats that are signed in their last [`END_BYTES`].
pub fn records_by_end(end: &[u8]) -> Option<&'static str> {
    match end {
        [0x82, 0xf4, 0x03, 0x03, b'O', b'R', b'C', _] => Some("ORC"),
        [_, 0, _, 0, b'L', b'A', b'N', b'C'] => Some("Lance"),
        b"\x57\xfb\x80\x8b\x24\x75\x47\xdb" => Some("LevelDB"),
        b"\xf7\xcf\xf4\x85\xb7\x41\xe2\x88" => Some("RocksDB"),
        _ => None,
    }
}

/// Refuses a pointer to data that was never fetched, and a download that has not ended.
pub fn refuse_stand_in(path: &[u8], start: &[u8], file_bytes: u64) -> Result<(), FormatError> {
    const REMEDY: &str =
        "fetch the data, leave it out with --exclude, or give --format files if such files are the samples";
    let ending = extension(path);
    // `wheel.part` is a file in its own right, and `wheel.jpg.part` is not.
    let is_second_ending = || !extension(&path[..path.len() - ending.len() - 1]).is_empty();
    if UNFINISHED.iter().any(|known| known.as_bytes() == ending) && is_second_ending() {
        return Err(FormatError::refused("is left from a download or a copy that did not finish", REMEDY));
    }
    let is_annexed = || {
        let target = &start[start.iter().take_while(|byte| b"./".contains(byte)).count()..];
        start.starts_with(b"/annex/objects/") || target.starts_with(b"git/annex/objects/")
    };
    let tool = match start {
        _ if file_bytes > MAX_POINTER_BYTES => return Ok(()),
        _ if start.starts_with(b"version https://git-lfs.github.com/spec/") => "Git LFS",
        _ if start.starts_with(b"# xet version ") => "Xet",
        _ if ending == b"dvc" && start.windows(5).any(|word| word == b"outs:") => "DVC",
        _ if is_annexed() => "git-annex",
        _ => return Ok(()),
    };
    Err(FormatError::refused(format!("is a {tool} pointer, and not the data that it stands for"), REMEDY))
}

fn u32_at(bytes: &[u8], offset: u64) -> Option<u32> {
    bytes.get(offset as usize..)?.first_chunk().copied().map(u32::from_le_bytes)
}

/// A record starts with its length, and a masked CRC-32C of that.
fn is_tfrecord(start: &[u8]) -> bool {
    let Some(length @ [.., 0, 0, 0]) = start.first_chunk::<8>() else { return false };
    let crc = crc_fast::checksum(CrcAlgorithm::Crc32Iscsi, length) as u32;
    u32_at(start, 8) == Some(crc.rotate_right(15).wrapping_add(0xa282_ead8))
}

/// MXNet's magic, and then a length below three bits of flags.
fn is_recordio(start: &[u8], file_bytes: u64) -> bool {
    u32_at(start, 0) == Some(0xced7_230a)
        && u32_at(start, 4).is_some_and(|word| u64::from(word & 0x1fff_ffff) < file_bytes)
}

/// A chunk is a count, one more offset than that, and the items. A compressed one is `chunk-0-0.zstd.bin`.
fn is_litdata(path: &[u8], start: &[u8], file_bytes: u64) -> bool {
    let word = |index: u64| u32_at(start, 4 * index).map(u64::from);
    let items = word(0).filter(|&items| items > 0 && word(1) == Some(4 * (items + 2)));
    if is_litdata_chunk(path) {
        items.is_some() || path.windows(5).any(|part| part == b".zstd")
    } else {
        items.is_some_and(|items| items > 1 && word(items + 1) == Some(file_bytes))
    }
}

/// The first bytes inside gzip, zstd or zlib. Empty for any other file.
fn unpacked_start(start: &[u8]) -> Vec<u8> {
    let decoder: Box<dyn Read> = match decompressor(start) {
        Ok(Ok(decoder)) => decoder,
        _ if matches!(start, [0x78, 0x01 | 0x5e | 0x9c | 0xda, ..]) => {
            Box::new(flate2::bufread::ZlibDecoder::new(start))
        }
        _ => return Vec::new(),
    };
    let mut unpacked = Vec::new();
    _ = decoder.take(12).read_to_end(&mut unpacked);
    unpacked
}
