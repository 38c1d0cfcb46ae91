//! What a file holds, going by its name and by `--format`.

use std::fmt;

use crate::Format;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FileKind {
    /// One sample.
    Whole,
    Tar,
    CompressedTar,
    Parquet,
    Arrow,
    Jsonl,
    Mds,
    Tokens,
}

const COMPRESSIONS: [&str; 11] =
    ["gz", "gzip", "zst", "zstd", "br", "bz2", "lz4", "lzma", "snappy", "xz", "zip"];
/// Each stands for `.tar` and a compression.
const COMPRESSED_TARS: [&str; 6] = ["tgz", "tzst", "tbz", "tbz2", "tlz", "txz"];

/// What Hugging Face's tools and Streaming leave beside the data.
const METADATA_NAMES: [&str; 6] =
    ["dataset_dict.json", "dataset_info.json", "dataset_infos.json", "index.json", "state.json", "LICENSE"];

impl FileKind {
    pub fn of(path: &[u8], format: Format) -> Self {
        match format {
            Format::Auto | Format::Tar => Self::by_name(path),
            Format::Files => Self::Whole,
            Format::Parquet => Self::Parquet,
            Format::Arrow => Self::Arrow,
            Format::Jsonl => Self::Jsonl,
            Format::Mds => Self::Mds,
            Format::Tokens => Self::Tokens,
        }
    }

    pub fn by_name(path: &[u8]) -> Self {
        let (inner, compression) = split_compression(path);
        match (&extension(inner).to_ascii_lowercase()[..], compression) {
            (b"parquet" | b"pq", _) => Self::Parquet,
            (b"arrow" | b"arrows" | b"feather" | b"ipc", _) => Self::Arrow,
            (b"jsonl" | b"ndjson", _) | (b"json", Some(_)) => Self::Jsonl,
            (b"mds", _) => Self::Mds,
            (b"tar", None) => Self::Tar,
            (b"tar", Some(_)) => Self::CompressedTar,
            (_, Some(ending)) if COMPRESSED_TARS.contains(&ending) => Self::CompressedTar,
            _ => Self::Whole,
        }
    }

    /// Whether its samples have columns.
    pub fn has_rows(self) -> bool {
        matches!(self, Self::Parquet | Self::Arrow | Self::Jsonl | Self::Mds)
    }

    pub fn is_shard(self) -> bool {
        matches!(self, Self::Tar | Self::CompressedTar)
    }

    /// Whether senders read its samples from a staged copy, and not in place.
    pub fn is_staged(self) -> bool {
        self.has_rows() || self == Self::CompressedTar
    }
}

impl fmt::Display for FileKind {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::Whole => "a plain file",
            Self::Tar => "a tar file",
            Self::CompressedTar => "a compressed tar shard",
            Self::Parquet => "Parquet",
            Self::Arrow => "Arrow",
            Self::Jsonl => "JSONL",
            Self::Mds => "MDS",
            Self::Tokens => "a token file",
        })
    }
}

/// Whether a file may be a corpus by itself. Token files have no ending of their own, so the usual ones count.
pub fn may_hold_many_samples(path: &[u8]) -> bool {
    FileKind::by_name(path) != FileKind::Whole || matches!(extension(path), b"bin" | b"json" | b"npy")
}

/// Whether a file that lies among rows or tokens describes them, and holds none. As for pyarrow and Spark,
/// that includes all whose name or folder starts with a dot or an underscore.
pub fn is_metadata(path: &[u8]) -> bool {
    let name = file_name(path);
    // `datasets` keeps the results of `map` beside the data. They would repeat its rows.
    let is_map_cache = name.starts_with(b"cache-") && name.ends_with(b".arrow");
    path.split(|&byte| byte == b'/').any(|part| part.starts_with(b".") || part.starts_with(b"_"))
        || METADATA_NAMES.iter().any(|known| known.as_bytes() == name)
        || name.starts_with(b"README")
        || is_map_cache
}

/// The path without an ending such as `.gz`, and that ending without its dot.
pub fn split_compression(path: &[u8]) -> (&[u8], Option<&'static str>) {
    match COMPRESSIONS
        .into_iter()
        .chain(COMPRESSED_TARS)
        .find(|known| known.as_bytes().eq_ignore_ascii_case(extension(path)))
    {
        Some(ending) => (&path[..path.len() - ending.len() - 1], Some(ending)),
        None => (path, None),
    }
}

pub fn file_name(path: &[u8]) -> &[u8] {
    &path[path.iter().rposition(|&byte| byte == b'/').map_or(0, |slash| slash + 1)..]
}

/// What follows the last dot of the file's name. Empty if it has none.
pub fn extension(path: &[u8]) -> &[u8] {
    let name = file_name(path);
    name.iter().rposition(|&byte| byte == b'.').map_or(&[], |dot| &name[dot + 1..])
}
