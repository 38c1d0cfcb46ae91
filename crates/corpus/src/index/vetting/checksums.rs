//! Holds each plain tar shard to the checksum file beside it. That takes a pass of its own, since readers skip padding.

use super::{Verdict, Vetting, if_readable};
use crate::{
    doubt::{Doubt, DoubtKind},
    file_kind::Sidecar,
    formats::{NamedHash, read_pieces},
    parallel::on_threads,
    source::File,
};

const MOST_BYTES: u64 = 8192;

impl Vetting<'_> {
    pub fn find_wrong_checksum(&self) -> Verdict {
        let is_heeded = |it: &&File| {
            matches!(Sidecar::of(&it.path), Some((Sidecar::Checksum, _))) && !self.exclude.matches(&it.path)
        };
        let sums = self.records.iter().filter(is_heeded).collect();
        Ok(on_threads(self.source.useful_concurrency(), sums, |sum| self.hold_to(sum))?
            .into_iter()
            .flatten()
            .next())
    }

    fn hold_to(&self, sum: &File) -> Verdict {
        let dot = sum.path.iter().rposition(|&byte| byte == b'.').expect("it is known by its ending");
        let shard = self.file(&sum.path[..dot]).filter(|it| !self.is_waived(&it.path));
        let (Some(shard), Some(mut hash)) =
            (shard, NamedHash::new(&String::from_utf8_lossy(&sum.path[dot + 1..])))
        else {
            return Ok(None);
        };
        let text = if_readable(self.input(sum).read(0..sum.stamp.bytes.min(MOST_BYTES)))?.unwrap_or_default();
        let read = read_pieces(&mut self.input(shard).reader(), shard.stamp.bytes, |piece| {
            hash.update(piece);
            Ok(())
        });
        let found = hash.finish();
        // GNU's tools write the hash before the name, and BSD's after it.
        let stated =
            Vec::from_iter(text.split(|it| !it.is_ascii_hexdigit()).filter(|it| it.len() == found.len()));
        let differs =
            !stated.is_empty() && !stated.iter().any(|it| it.eq_ignore_ascii_case(found.as_bytes()));
        Ok(if_readable(read)?.filter(|()| differs).map(|()| {
            let problem = format!("does not have the checksum that {} gives", self.source.name(&sum.path));
            Doubt::new(DoubtKind::ShortShard, self.source.name(&shard.path), problem)
        }))
    }
}
