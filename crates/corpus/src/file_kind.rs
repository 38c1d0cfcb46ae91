//! What a file holds, going by its name and by `--format`.

use std::{fmt, sync::LazyLock};

use regex::bytes::Regex;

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
    FileKind::by_name(path) != FileKind::Whole || matches!(extension(path), b"bin" | b"ds" | b"json" | b"npy")
}

/// Whether a file is a table, an array or an archive, any of which may be one sample or hold many.
pub fn is_container(path: &[u8]) -> bool {
    const ENDINGS: [&str; 12] =
        ["csv", "h5", "hdf5", "msgpack", "npy", "npz", "pkl", "pt", "pth", "safetensors", "tsv", "zip"];
    has_ending(path, &ENDINGS)
}

/// Whether a file is a table or an archive whose records can be counted.
pub fn is_countable(path: &[u8]) -> bool {
    has_ending(path, &["csv", "json", "tsv", "zip"])
}

/// In either case of letters, and also before the ending of a compression.
pub fn has_ending(path: &[u8], endings: &[&str]) -> bool {
    let own = [path, split_compression(path).0].map(extension);
    endings.iter().any(|ending| own.iter().any(|it| it.eq_ignore_ascii_case(ending.as_bytes())))
}

/// The starts of `path` that mark the file as no data: a name or a folder that starts with a dot.
///
/// Among rows and tokens, files that describe them count too. As for pyarrow and Spark, that includes all whose name
/// or folder starts with an underscore.
pub fn marks(path: &[u8], among_rows: bool) -> impl Iterator<Item = &[u8]> {
    let slashes = (0..path.len()).filter(|&at| path[at] == b'/');
    let parts = slashes.chain([path.len()]).map(|end| &path[..end]);
    parts.filter(move |part| {
        let name = file_name(part);
        let describes = || name.starts_with(b"_") || (part.len() == path.len() && describes_rows(name));
        name.starts_with(b".") || (among_rows && describes())
    })
}

fn describes_rows(name: &[u8]) -> bool {
    // `datasets` keeps the results of `map` beside the data. They would repeat its rows.
    let is_map_cache = name.starts_with(b"cache-") && name.ends_with(b".arrow");
    METADATA_NAMES.iter().any(|known| known.as_bytes() == name) || name.starts_with(b"README") || is_map_cache
}

/// The ending of a token file, and that of the file which gives its type and length.
pub const TOKEN_INDEXES: [(&str, &str); 2] = [(".bin", ".idx"), (".ds", ".ds.metadata")];

/// A file in which a format says what the files beside it hold, or which of them count.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Sidecar {
    /// The `index.json` of MDS or LitData.
    Index,
    DatasetState,
    DatasetDict,
    DatasetCard,
    EnergonSplits,
    EnergonCounts,
    /// The shard index of wids, timm or open_clip.
    ShardIndex,
    /// The held-out list of Speech Commands.
    HeldOutList,
    TokenIndex,
    /// The checksum of one plain tar shard, or of a folder of them. A compressed one has its own inside.
    Checksum,
    ParquetSummary,
    SparkLog,
    /// The commit mark of Databricks.
    CommitMark,
    ZarrArray,
    DeltaLog,
    HudiLog,
    IcebergLog,
}

impl Sidecar {
    /// Where a table keeps its log, and the files to ask for if that folder may not be listed. Delta deletes its first
    /// version only after a checkpoint.
    pub const LOG_FOLDERS: [(&str, &[&str]); 3] = [
        ("_delta_log", &["00000000000000000000.json", "_last_checkpoint"]),
        (".hoodie", &["hoodie.properties"]),
        ("metadata", &["v1.metadata.json"]),
    ];

    /// Also returns the folder that it speaks for, which is empty or ends in a slash.
    pub fn of(path: &[u8]) -> Option<(Self, &[u8])> {
        let (name, folder) = (file_name(path), folder_of(path));
        let parent = folder.strip_suffix(b"/").unwrap_or(folder);
        match (file_name(parent), name) {
            (b"_delta_log", _) => Some((Self::DeltaLog, folder_of(parent))),
            (b".hoodie", _) => Some((Self::HudiLog, folder_of(parent))),
            (b"metadata", [b'0'..=b'9', ..] | [b'v', b'0'..=b'9', ..])
                if split_compression(name).0.ends_with(b".metadata.json") =>
            {
                Some((Self::IcebergLog, folder_of(parent)))
            }
            (b".nv-meta", b"split.yaml" | b"split.json") => Some((Self::EnergonSplits, folder_of(parent))),
            (b".nv-meta", b".info.yaml" | b".info.json") => Some((Self::EnergonCounts, folder_of(parent))),
            (b"_spark_metadata", [b'0'..=b'9', ..]) => Some((Self::SparkLog, folder_of(parent))),
            (_, b"index.json") => Some((Self::Index, folder)),
            (_, b"state.json") => Some((Self::DatasetState, folder)),
            (_, b"dataset_dict.json") => Some((Self::DatasetDict, folder)),
            (_, b"README.md") => Some((Self::DatasetCard, folder)),
            (_, b"shardindex.json" | b"wids-meta.json" | b"_info.json" | b"sizes.json") => {
                Some((Self::ShardIndex, folder))
            }
            (_, b"validation_list.txt" | b"testing_list.txt") => Some((Self::HeldOutList, folder)),
            (_, b"_metadata") => Some((Self::ParquetSummary, folder)),
            (_, b".zarray" | b"zarr.json") => Some((Self::ZarrArray, folder)),
            _ if hash_of_checksums(name).is_some() => Some((Self::Checksum, folder)),
            _ if name.starts_with(b"_started_") || name.starts_with(b"_committed_") => {
                Some((Self::CommitMark, folder))
            }
            _ if TOKEN_INDEXES.iter().any(|(_, index)| name.ends_with(index.as_bytes())) => {
                Some((Self::TokenIndex, folder))
            }
            _ => None,
        }
    }

    /// The record that `path` is, or may hold if it is a folder.
    pub fn at_or_under(path: &[u8]) -> Option<Self> {
        match file_name(path) {
            b"_delta_log" => Some(Self::DeltaLog),
            b".hoodie" => Some(Self::HudiLog),
            b"metadata" => Some(Self::IcebergLog),
            b".nv-meta" => Some(Self::EnergonSplits),
            b"_spark_metadata" => Some(Self::SparkLog),
            _ => Self::of(path).map(|(record, _)| record),
        }
    }

    pub fn is_log(self) -> bool {
        matches!(self, Self::DeltaLog | Self::HudiLog | Self::IcebergLog)
    }

    /// What to give `--exclude` for it not to be heeded. `None` if that is its file's own name.
    pub fn name(self) -> Option<&'static str> {
        match self {
            Self::EnergonSplits | Self::EnergonCounts => Some(".nv-meta"),
            Self::SparkLog => Some("_spark_metadata"),
            Self::DeltaLog => Some("_delta_log"),
            Self::HudiLog => Some(".hoodie"),
            Self::IcebergLog => Some("*.metadata.json"),
            _ => None,
        }
    }
}

/// The hash in a file that is named as `0.tar.md5`, `SHA256SUMS`, `md5sum.txt` or `dataset.sha256sum` is.
pub fn hash_of_checksums(name: &[u8]) -> Option<String> {
    static NAME: LazyLock<Regex> = LazyLock::new(|| {
        let hash = "(md5|sha(?:1|224|256|384|512))";
        Regex::new(&format!(r"(?i-u)(?:^{hash}sums?(?:\.txt)?|\.{hash}(?:sums?)?)$")).unwrap()
    });
    let (_, [hash]) = NAME.is_match(name).then(|| NAME.captures(name))??.extract();
    Some(String::from_utf8_lossy(hash).to_lowercase())
}

/// Hadoop and EMR write such an object for each folder, and a copy of the bucket has it as a file.
pub fn is_folder_marker(path: &[u8]) -> bool {
    path.ends_with(b"_$folder$")
}

/// Whether a file is named as `chunk-0-12.bin` and `chunk-0-12.zstd.bin` are.
pub fn is_litdata_chunk(path: &[u8]) -> bool {
    static NAME: LazyLock<Regex> =
        LazyLock::new(|| Regex::new(r"(?-u)^chunk-\d+-\d+(\.[\w:]+)?\.bin$").unwrap());
    path.ends_with(b".bin") && NAME.is_match(file_name(path))
}

/// The path without an ending such as `.gz`, and that ending without its dot.
pub fn split_compression(path: &[u8]) -> (&[u8], Option<&'static str>) {
    let last = extension(path);
    match COMPRESSIONS
        .into_iter()
        .chain(COMPRESSED_TARS)
        .find(|known| known.as_bytes().eq_ignore_ascii_case(last))
    {
        Some(ending) => (&path[..path.len() - ending.len() - 1], Some(ending)),
        None => (path, None),
    }
}

pub fn file_name(path: &[u8]) -> &[u8] {
    &path[path.iter().rposition(|&byte| byte == b'/').map_or(0, |slash| slash + 1)..]
}

/// All before the file's name: empty, or ending in a slash.
pub fn folder_of(path: &[u8]) -> &[u8] {
    &path[..path.len() - file_name(path).len()]
}

/// img2dataset counts each shard's samples in such a file.
pub const STATS_ENDING: &str = "_stats.json";

/// Whether a listing may give this path though `--exclude` matches it.
pub fn may_be_a_record(path: &[u8]) -> bool {
    Sidecar::at_or_under(path).is_some() || path.ends_with(STATS_ENDING.as_bytes())
}

/// What follows the last dot of the file's name. Empty if it has none.
pub fn extension(path: &[u8]) -> &[u8] {
    let name = file_name(path);
    name.iter().rposition(|&byte| byte == b'.').map_or(&[], |dot| &name[dot + 1..])
}
