//! Finds a shard that lies beside a copy of itself: `a.jsonl` and `a.jsonl.gz`, or `a.tar` and `a (1).tar`.

use std::{collections::BTreeMap, io::Read, sync::LazyLock};

use regex::bytes::Regex;
use reshuffle_corpus::vet::{Doubt, DoubtKind, FormatError, Input, Verdict, split_compression};

use super::{Vetting, if_readable};

/// Two files with such names are copies if they agree so far. Names alone prove nothing.
const COMPARED_BYTES: u64 = 1 << 20;

/// What browsers and file managers add to the name of a second copy.
static COPY_MARK: LazyLock<Regex> =
    LazyLock::new(|| Regex::new(r"(?-u)( ?\(\d+\)| copy| - Copy)(\.[^/]*)?$").unwrap());

pub fn find(corpus: &Vetting) -> Verdict {
    let mut namesakes = BTreeMap::<_, Vec<_>>::new();
    for file in corpus.shards().filter(|file| !corpus.is_waived(&file.path)) {
        namesakes
            .entry((corpus.validation.matches(&file.path), original_name(&file.path)))
            .or_default()
            .push(file);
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
