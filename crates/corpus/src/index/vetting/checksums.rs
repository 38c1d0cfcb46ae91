//! Holds each plain tar shard to the checksum files that name it. That takes a pass of its own, since readers skip
//! padding. They count even if they are excluded, since that is how they are kept from being samples.

use std::{collections::BTreeMap, sync::LazyLock};

use regex::bytes::Regex;

use super::{Verdict, Vetting, if_readable};
use crate::{
    CorpusError,
    doubt::{Doubt, DoubtKind},
    file_kind::{FileKind, extension, file_name, folder_of, hash_of_checksums},
    formats::{NamedHash, read_pieces},
    parallel::on_threads,
    source::File,
};

/// Enough for half a million shards.
const MOST_BYTES: u64 = 64 << 20;

/// What a checksum file says of one shard.
struct Claim<'a> {
    list: &'a File,
    shard: &'a File,
    hash: String,
    digits: Vec<u8>,
}

impl Vetting<'_> {
    pub fn find_wrong_checksum(&self) -> Verdict {
        if !self.files.iter().any(|it| self.needs_a_checksum(it)) {
            return Ok(None);
        }
        let threads = self.source.useful_concurrency();
        let claims = on_threads(threads, self.records.iter().collect(), |list| self.claims_in(list))?;
        // One hash of a shard is enough.
        let by_shard = BTreeMap::from_iter(claims.into_iter().flatten().map(|it| (&it.shard.path, it)));
        Ok(on_threads(threads, by_shard.into_values().collect(), |it| self.hold_to(&it))?
            .into_iter()
            .flatten()
            .next())
    }

    fn needs_a_checksum(&self, file: &File) -> bool {
        self.kind(&file.path) == FileKind::Tar && !self.is_waived(&file.path)
    }

    fn claims_in<'a>(&'a self, list: &'a File) -> Result<Vec<Claim<'a>>, CorpusError> {
        // GNU's tools write the hash before the name, and BSD's after it.
        static LINE: LazyLock<Regex> = LazyLock::new(|| {
            let (gnu, bsd) =
                (r"([[:xdigit:]]+)[ \t]*\*?(?:\./)?(.*)", r"[\w-]+ ?\((?:\./)?(.*)\) ?= ([[:xdigit:]]+)");
            Regex::new(&format!(r"(?mR-u)^(?:\xef\xbb\xbf)?(?:{bsd}|{gnu})$")).unwrap()
        });
        let Some(hash) = hash_of_checksums(file_name(&list.path)) else { return Ok(Vec::new()) };
        let length = NamedHash::new(&hash).map(|it| it.finish().len());
        let namesake = self.file(&list.path[..list.path.len() - extension(&list.path).len() - 1]);
        let text =
            if_readable(self.input(list).read(0..list.stamp.bytes.min(MOST_BYTES)))?.unwrap_or_default();
        let claims = LINE.captures_iter(&text).filter_map(|line| {
            let (name, digits) =
                (line.get(1).or(line.get(4))?.as_bytes(), line.get(2).or(line.get(3))?.as_bytes());
            let shard = namesake.or_else(|| self.file(&[folder_of(&list.path), name].concat()))?;
            (Some(digits.len()) == length && self.needs_a_checksum(shard)).then(|| Claim {
                list,
                shard,
                hash: hash.clone(),
                digits: digits.into(),
            })
        });
        Ok(claims.collect())
    }

    fn hold_to(&self, Claim { list, shard, hash, digits }: &Claim) -> Verdict {
        let mut hash = NamedHash::new(hash).expect("a claim has a known hash");
        let read = read_pieces(&mut self.input(shard).reader(), shard.stamp.bytes, |piece| {
            hash.update(piece);
            Ok(())
        });
        let differs = !digits.eq_ignore_ascii_case(hash.finish().as_bytes());
        Ok(if_readable(read)?.filter(|()| differs).map(|()| {
            let problem = format!("does not have the checksum that {} gives", self.source.name(&list.path));
            Doubt::new(DoubtKind::ShortShard, self.source.name(&shard.path), problem)
        }))
    }
}
