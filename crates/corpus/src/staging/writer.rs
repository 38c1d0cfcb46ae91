//! Makes the staged copy of one file: compresses, hashes and writes its samples.

use std::{
    fs,
    io::{self, BufWriter, Write},
    mem,
};

use rayon::prelude::*;
use reshuffle_compression::{MAX_SAMPLE_BYTES, compress, compressor, may_be_compressed};
use reshuffle_folder::create_anew;

use super::{
    contents,
    erasure::make_erasable,
    folder::LockedFolder,
    shortage::{NeededFile, needed_write},
};
use crate::{
    CorpusError,
    formats::{self, Context, Extent, FormatError, Found, Input, OnSample, Sink},
    key::SampleName,
    manifest::StagedCopy,
};

/// Each may hold a whole row group in memory. Compression, which is most of the work, uses all cores anyway.
pub const FILES_AT_ONCE: usize = 8;
/// So much is gathered before it is compressed on all cores.
const BATCH_BYTES: u64 = 4 << 20;
/// About what indexing writes to the disk for each sample. Counting it catches a bomb made of tiny rows.
const BYTES_A_SAMPLE: u64 = 128;

pub struct Staged {
    pub copy: StagedCopy,
    pub found: Found,
}

/// With no folder nothing is written, which is all that a master needs to make the manifest. Nor is a copy kept
/// unless it `is_wanted`.
pub fn stage_file(
    input: Input,
    context: Context,
    folder: Option<&LockedFolder>,
    is_wanted: impl Fn(&StagedCopy) -> bool,
    on_sample: OnSample,
) -> Result<Staged, CorpusError> {
    let Some(folder) = folder else { return write_copy(input, context, &mut |_| Ok(()), on_sample) };
    let (name, unfinished) = (input.source.name(&input.file.path), folder.unfinished_path());
    let failed = |cause: io::Error| folder.write_error(&name, cause);
    let mut write_and_rename = || {
        let file = needed_write(&unfinished, || create_anew(&unfinished, 0o600))
            .inspect(make_erasable)
            .map_err(failed)?;
        let mut file = BufWriter::with_capacity(1 << 20, NeededFile(&file, &unfinished));
        let mut list = contents::List::new(contents::Reading::of(input.file, context, &compressor()));
        let on_sample = &mut |sample| {
            list.add(&sample);
            on_sample(sample)
        };
        let staged =
            write_copy(input, context, &mut |bytes| file.write_all(bytes).map_err(failed), on_sample)?;
        if is_wanted(&staged.copy) {
            let (path, draft) = (folder.folder.path_of(&staged.copy), folder.unfinished_path());
            needed_write(&draft, || create_anew(&draft, 0o600)?.write_all(&list.bytes))
                .and_then(|()| fs::rename(&draft, contents::path_beside(&path, input.file)))
                .inspect_err(|_| _ = fs::remove_file(&draft))
                .and_then(|()| file.flush())
                .and_then(|()| folder.put_in_place(&unfinished, &path))
                .map_err(failed)?;
        }
        Ok(staged)
    };
    let staged = write_and_rename();
    _ = fs::remove_file(&unfinished);
    staged
}

type Output<'a> = &'a mut dyn FnMut(&[u8]) -> Result<(), CorpusError>;

/// The `output` gets one whole sample at a time.
pub(super) fn write_copy<'a>(
    input: Input<'a>,
    context: Context,
    output: Output<'a>,
    on_sample: OnSample<'a>,
) -> Result<Staged, CorpusError> {
    let (current, batch, hasher, mut hash): (_, _, _, [u8; 16]) = Default::default();
    let mut writer = Writer {
        input,
        output,
        on_sample,
        current,
        batch,
        hasher,
        bytes: 0,
        unpacked_bytes: 0,
        flushed_at: 0,
    };
    let found = formats::divide(input, context, &mut writer)?;
    writer.flush()?;
    writer.hasher.finalize_xof().fill(&mut hash);
    Ok(Staged { copy: StagedCopy { bytes: writer.bytes, hash }, found })
}

struct Writer<'a> {
    input: Input<'a>,
    output: Output<'a>,
    on_sample: OnSample<'a>,
    current: Vec<u8>,
    /// Samples that have ended, and are not yet compressed.
    batch: Vec<(SampleName, Vec<u8>)>,
    /// The hasher of the samples' hashes.
    hasher: blake3::Hasher,
    /// The bytes of the copy so far.
    bytes: u64,
    unpacked_bytes: u64,
    /// What `unpacked_bytes` was when the batch began.
    flushed_at: u64,
}

impl Writer<'_> {
    fn flush(&mut self) -> Result<(), CorpusError> {
        let path = &self.input.file.path;
        let store = |(name, sample): (SampleName, Vec<u8>)| {
            let uncompressed_size = sample.len() as u64;
            let key = name.key(path);
            debug_assert!(may_be_compressed(&key), "a trainer would take the stored size for the sample's");
            let uncompressed_hash = blake3::hash(&sample).as_bytes().first_chunk().copied();
            let stored = compress(&key, &sample).unwrap_or(sample);
            let (size, hash) = (stored.len() as u64, blake3::hash(&stored).into());
            (Extent { name, offset: 0, size, uncompressed_size, hash, uncompressed_hash }, stored)
        };
        // Rayon tries only once to start its pool, and panics ever after. The caller would blame the file for that.
        if std::panic::catch_unwind(rayon::current_num_threads).is_err() {
            std::process::abort();
        }
        for (extent, stored) in self.batch.par_drain(..).map(store).collect::<Vec<_>>() {
            (self.output)(&stored)?;
            self.hasher.update(&extent.hash);
            (self.on_sample)(Extent { offset: self.bytes, ..extent })?;
            self.bytes += stored.len() as u64;
        }
        self.flushed_at = self.unpacked_bytes;
        Ok(())
    }
}

impl Sink for Writer<'_> {
    fn write(&mut self, bytes: &[u8]) -> Result<(), FormatError> {
        if self.current.len() + bytes.len() > MAX_SAMPLE_BYTES {
            return Err(FormatError::sample_too_large());
        }
        self.current.extend_from_slice(bytes);
        Ok(())
    }

    fn end_sample(&mut self, name: SampleName, _: u64) -> Result<(), FormatError> {
        self.unpacked_bytes += self.current.len() as u64 + BYTES_A_SAMPLE;
        self.input.check_expansion(self.unpacked_bytes)?;
        self.batch.push((name, mem::take(&mut self.current)));
        if self.unpacked_bytes - self.flushed_at >= BATCH_BYTES {
            self.flush()?;
        }
        Ok(())
    }
}
