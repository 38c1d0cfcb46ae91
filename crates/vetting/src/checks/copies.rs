//! Finds a shard that lies beside a copy of itself: `a.jsonl` and `a.jsonl.gz`, or `a.tar` and `a (1).tar`. And a
//! file that links lead to twice.

use std::{collections::BTreeMap, ffi::OsStr, io::Read, os::unix::ffi::OsStrExt, path::Path, sync::LazyLock};

use regex::bytes::Regex;
use reshuffle_corpus::vet::{
    Doubt, DoubtKind, File, FileKind, FormatError, Input, Verdict, file_name, folder_of, root_of,
    split_compression,
};
use rustc_hash::FxHashMap;

use super::{Vetting, if_readable};

/// Two files with such names are copies if they agree so far. Names alone prove nothing.
const COMPARED_BYTES: u64 = 1 << 20;

/// What browsers and file managers add to the name of a second copy.
static COPY_MARK: LazyLock<Regex> =
    LazyLock::new(|| Regex::new(r"(?-u)( ?\(\d+\)| copy| - Copy)(\.[^/]*)?$").unwrap());

/// Links to plain files count only if they are links to their folders, since stores of blobs give all equal labels one target.
pub fn find_linked(corpus: &Vetting) -> Option<Doubt> {
    let root = root_of(corpus.source.location()).filter(|it| it.starts_with(b"/"))?;
    let real = |path: &[u8]| Path::new(OsStr::from_bytes(&[&root, path].concat())).canonicalize().ok();
    let mut folders = FxHashMap::default();
    for file in corpus.files {
        folders.entry(folder_of(&file.path)).or_insert_with_key(|it| real(it));
    }
    let mut names = FxHashMap::<_, u32>::default();
    folders.values().flatten().for_each(|it| *names.entry(it).or_default() += 1);
    let mut first_at = FxHashMap::<_, &File>::default();
    corpus.files.iter().filter(|it| it.stamp.bytes > 0 && !corpus.is_waived(&it.path)).find_map(|file| {
        let target = match corpus.kind(&file.path) {
            FileKind::Whole => {
                let folder = folders[folder_of(&file.path)].as_ref().filter(|it| names[it] > 1)?;
                folder.join(OsStr::from_bytes(file_name(&file.path)))
            }
            _ => real(&file.path)?,
        };
        // An addition leaves out links to the job's own files.
        let first = first_at
            .insert(target, file)
            .filter(|it| ![it, &file].iter().any(|it| corpus.accepted.contains(&it.path)))?;
        let problem = format!(
            "is {} again, by a link, so each of its samples would come twice",
            corpus.source.name(&first.path)
        );
        Some(Doubt::new(DoubtKind::Doubled, corpus.source.name(&file.path), problem))
    })
}

pub fn find(corpus: &Vetting) -> Verdict {
    let mut namesakes = BTreeMap::<_, Vec<_>>::new();
    for file in corpus.shards().filter(|file| !corpus.is_waived(&file.path)) {
        namesakes.entry(original_name(&file.path)).or_default().push(file);
    }
    for files in namesakes.values().filter(|files| files.len() > 1) {
        if files.iter().all(|file| corpus.accepted.contains(&file.path)) {
            continue;
        }
        let mut by_start = BTreeMap::new();
        for file in files {
            let start = if_readable(corpus.source, unpacked_start(corpus.input(file)))?
                .filter(|start| !start.is_empty());
            let Some(start) = start else { continue };
            if let Some(first) = by_start.insert(*blake3::hash(&start).as_bytes(), file) {
                let first = corpus.source.name(&first.path);
                let problem = format!("is a copy of {first}, so each of its samples would come twice");
                return Ok(Some(Doubt::new(DoubtKind::Doubled, corpus.source.name(&file.path), problem)));
            }
        }
    }
    Ok(None)
}

fn original_name(path: &[u8]) -> Vec<u8> {
    // `.tgz` stands for two endings, `a.json.gz` is unpacked to `a.jsonl`, and wget adds `.1` to a second download.
    static ENDING: LazyLock<Regex> =
        LazyLock::new(|| Regex::new(r"(?-u)\.(tar|jsonl?|ndjson|parquet)(\.(gz|zst))?(\.\d)?$").unwrap());
    ENDING.replace(&COPY_MARK.replace(split_compression(path).0, &b"$2"[..]), &b""[..]).into()
}

fn unpacked_start(input: Input) -> Result<Vec<u8>, FormatError> {
    let mut start = Vec::new();
    input.on_demand().decompressed()?.take(COMPARED_BYTES).read_to_end(&mut start)?;
    Ok(start)
}
