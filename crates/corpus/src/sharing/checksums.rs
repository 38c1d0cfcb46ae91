//! Computes a file's checksums from the bytes that indexing reads anyway.

use std::{iter::once, sync::Mutex};

use crate::{
    CorpusError,
    file_kind::FileKind,
    formats::{Input, NamedHash, Ranges},
};

const PIECE_BYTES: u64 = 4 << 20;

/// The file's checksum under each of these `hashes`. Only what `read` has not read in order is read for them.
pub fn while_reading<T>(
    input: Input,
    hashes: &[String],
    read: impl FnOnce(Input) -> T,
) -> Result<(T, Vec<String>), CorpusError> {
    let state = Mutex::new((0, Vec::from_iter(hashes.iter().flat_map(|name| NamedHash::new(name)))));
    let on_read = |offset: u64, bytes: &[u8]| {
        input.on_read.inspect(|on_read| on_read(offset, bytes));
        let (position, hashes) = &mut *state.lock().unwrap();
        if let Some(new) = u64::checked_sub(*position, offset).and_then(|old| bytes.get(old as usize..)) {
            hashes.iter_mut().for_each(|it| it.update(new));
            *position += new.len() as u64;
        }
    };
    let outcome = read(Input { on_read: Some(&on_read), ..input });
    let (position, mut hashes) = state.into_inner().unwrap();
    let mut rest = Ranges::new(input, once(position..input.size()));
    for start in (position..input.size()).step_by(PIECE_BYTES as usize) {
        let piece = rest.read(start..input.size().min(start + PIECE_BYTES));
        let piece = piece.map_err(|it| it.about(input.source.name(&input.file.path), FileKind::Whole))?;
        hashes.iter_mut().for_each(|it| it.update(&piece));
    }
    Ok((outcome, hashes.into_iter().map(NamedHash::finish).collect()))
}
