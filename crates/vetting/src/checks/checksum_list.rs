//! Reads a file of checksums, such as `SHA256SUMS`, and finds the shards that its lines speak of.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::LazyLock,
};

use regex::bytes::Regex;
use reshuffle_corpus::vet::{File, file_name};

pub struct Line<'t> {
    /// Empty if the line has only a checksum.
    pub name: &'t [u8],
    pub digits: &'t [u8],
}

/// Returns the lines that give a checksum of so many digits, and what is wrong with the first line that does not.
pub fn parse(text: &[u8], digits: usize) -> (Vec<Line<'_>>, Option<String>) {
    // GNU's tools write the hash before the name, and BSD's after it.
    static LINE: LazyLock<Regex> = LazyLock::new(|| {
        let (gnu, bsd) = (r"([[:xdigit:]]+)[ \t]*\*?(.*)", r"[\w-]+ ?\((.*)\) ?= ?([[:xdigit:]]+)");
        Regex::new(&format!(r"(?-u)^\\?(?:{bsd}|{gnu})$")).unwrap()
    });
    if text.starts_with(b"\xff\xfe") || text.starts_with(b"\xfe\xff") {
        return (Vec::new(), Some("is saved as UTF-8, and not as UTF-16".into()));
    }
    let (mut lines, mut flaw) = (Vec::new(), None);
    for (number, text) in (1..).zip(text.split(|&byte| byte == b'\n')) {
        for text in text.split(|&byte| byte == b'\r') {
            // Lists that were joined have a byte-order mark each.
            let text = text.strip_prefix(b"\xef\xbb\xbf").unwrap_or(text).trim_ascii();
            let line = LINE.captures(text).and_then(|it| {
                let (name, digits) = (it.get(1).or(it.get(4))?, it.get(2).or(it.get(3))?);
                Some(Line { name: name.as_bytes(), digits: digits.as_bytes() })
            });
            match line.filter(|it| it.digits.len() == digits) {
                Some(line) => lines.push(line),
                None if text.is_empty() || text.starts_with(b"#") => {}
                None => {
                    _ = flaw
                        .get_or_insert_with(|| format!("has a checksum of {digits} digits in line {number}"))
                }
            }
        }
    }
    (lines, flaw)
}

/// Groups the lines by the shard that they name. `shards` are those under the list's `folder`, sorted by path.
///
/// A list often has the paths of the machine that made it. So a shard that no line names exactly gets the lines that end
/// in its path, and must match one of them. If that places no line at all, file names that only one shard has are used.
pub fn place<'s, 't>(
    lines: &'t [Line<'t>],
    folder: &[u8],
    shards: &[&'s File],
    is_left_out: impl Fn(&[u8]) -> bool,
) -> Vec<(&'s File, Vec<&'t Line<'t>>)> {
    let find = |path: &[u8]| shards.binary_search_by(|it| it.path[..].cmp(path)).ok();
    let (mut exact, mut loose, mut unplaced) = (BTreeSet::new(), BTreeMap::<_, Vec<_>>::new(), Vec::new());
    let mut placed = Vec::new();
    for line in lines {
        let mut parts = Vec::from_iter(line.name.split(|byte| b"/\\".contains(byte)));
        parts.retain(|part| !matches!(part, [] | [b'.']));
        let tail = |skipped: usize| [folder, &parts[skipped..].join(&b'/')].concat();
        if let Some(shard) = find(&[folder, line.name].concat()).or_else(|| find(&tail(0))) {
            exact.insert(shard);
            placed.push((shards[shard], vec![line]));
        } else if !is_left_out(&tail(0)) {
            match (1..parts.len()).find_map(|skipped| find(&tail(skipped))) {
                Some(shard) => loose.entry(shard).or_default().push(line),
                None => unplaced.extend(parts.last().map(|&name| (name, line))),
            }
        }
    }
    if placed.is_empty() && loose.is_empty() {
        let (names, mut by_name) = (BTreeSet::from_iter(unplaced.iter().map(|it| it.0)), BTreeMap::new());
        for (shard, file) in shards.iter().enumerate().filter(|(_, it)| names.contains(file_name(&it.path))) {
            by_name.entry(file_name(&file.path)).and_modify(|it| *it = None).or_insert(Some(shard));
        }
        for (name, line) in unplaced {
            if let Some(&Some(shard)) = by_name.get(name) {
                loose.entry(shard).or_default().push(line);
            }
        }
    }
    loose.retain(|shard, _| !exact.contains(shard));
    placed.extend(loose.into_iter().map(|(shard, lines)| (shards[shard], lines)));
    placed
}
