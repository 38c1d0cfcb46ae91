//! Compresses single samples when a corpus is staged, and restores them in the trainer's process.
//!
//! ```text
//! four bytes of a hash of the sample's key | one zstd frame
//! ```
//!
//! Nodes treat this as the sample, so it stays compressed on the link and on disk. A trainer knows it by its
//! first eight bytes, which depend on the key so that a user's own zstd files are left alone. Indexing makes
//! sure that no other sample starts with them. See journal/rows-that-stay-compressed.md.
//!
//! The encoder is frozen. A sender that has lost its staged copies must make the same bytes again, under any later
//! version, so zstd's release is pinned and a test holds it to its output.

use std::{cell::RefCell, io};

use zstd::bulk::{Compressor, Decompressor};

/// No larger sample is compressed, since it is held in memory whole at both ends.
pub const MAX_SAMPLE_BYTES: usize = 256 << 20;
/// How much of a sample [`is_compressed`] looks at.
pub const MARK_BYTES: usize = TAG_BYTES + ZSTD_MAGIC.len();

const TAG_BYTES: usize = 4;
const ZSTD_MAGIC: [u8; 4] = [0x28, 0xb5, 0x2f, 0xfd];
const LEVEL: i32 = 3;
/// Saving less than one byte in so many is not worth a trainer's time.
const LEAST_SAVING_DIVISOR: usize = 32;

thread_local! {
    // Making a context takes longer than using it on a row of text.
    static COMPRESSOR: RefCell<Compressor<'static>> =
        RefCell::new(Compressor::new(LEVEL).expect("zstd has this level"));
    static DECOMPRESSOR: RefCell<Decompressor<'static>> = RefCell::default();
}

/// Names the compressor. Another may turn the same sample into other bytes.
pub fn compressor() -> String {
    format!("zstd {} at level {LEVEL}", zstd::zstd_safe::version_string())
}

/// The sample's compressed form, or `None` if it is better stored as it is.
pub fn compress(key: &[u8], sample: &[u8]) -> Option<Vec<u8>> {
    assert!(sample.len() <= MAX_SAMPLE_BYTES, "a sample of {} bytes could not be restored", sample.len());
    let frame = COMPRESSOR.with_borrow_mut(|zstd| zstd.compress(sample)).expect("zstd takes any bytes");
    let is_worthwhile = TAG_BYTES + frame.len() < sample.len() - sample.len() / LEAST_SAVING_DIVISOR;
    (is_worthwhile || is_compressed(key, sample)).then(|| [&tag(key)[..], &frame].concat())
}

/// What [`compress`] gives for this key, from what it gave for another.
pub fn under_another_key(key: &[u8], stored: &[u8]) -> Vec<u8> {
    [&tag(key)[..], &stored[TAG_BYTES..]].concat()
}

/// False for keys that are neither a row's (`a.jsonl#7`) nor a compressed shard's entry's (`a.tar.gz/7`).
pub fn may_be_compressed(key: &[u8]) -> bool {
    let mut folders = key.rsplit(|&byte| byte == b'/').skip(1);
    key.contains(&b'#') || folders.any(|name| name.contains(&b'.') && !name.ends_with(b".tar"))
}

/// In a mixture a key begins with its source's name, which the sample was compressed without.
pub fn is_compressed(key: &[u8], stored: &[u8]) -> bool {
    let within_its_source = || key.splitn(2, |&byte| byte == b'/').last().unwrap_or(key);
    stored.get(TAG_BYTES..MARK_BYTES) == Some(&ZSTD_MAGIC)
        && [key, within_its_source()].iter().any(|key| stored[..TAG_BYTES] == tag(key))
}

/// The original of a stored sample, or `None` if it is stored as it is.
pub fn decompress(key: &[u8], stored: &[u8]) -> io::Result<Option<Vec<u8>>> {
    let Some(bytes) = original_size(key, stored)? else { return Ok(None) };
    DECOMPRESSOR.with_borrow_mut(|zstd| zstd.decompress(&stored[TAG_BYTES..], bytes)).map(Some)
}

/// The length of a stored sample's original, or `None` if it is stored as it is. This reads only its header.
pub fn original_size(key: &[u8], stored: &[u8]) -> io::Result<Option<usize>> {
    if !is_compressed(key, stored) {
        return Ok(None);
    }
    match zstd::zstd_safe::get_frame_content_size(&stored[TAG_BYTES..]) {
        Ok(Some(bytes)) if bytes <= MAX_SAMPLE_BYTES as u64 => Ok(Some(bytes as usize)),
        _ => Err(io::Error::other("its compressed form gives no size, or too large a one")),
    }
}

fn tag(key: &[u8]) -> [u8; TAG_BYTES] {
    (twox_hash::XxHash3_64::oneshot(key) as u32).to_le_bytes()
}

#[cfg(test)]
mod tests {
    use super::*;

    /// If this fails, every running job on rows would be stranded. Mend the build, and not the digests. To take a newer
    /// zstd for decoding, keep this one beside it for encoding.
    #[test]
    fn the_encoder_gives_the_same_bytes_as_ever() {
        // zstd has other parameters for each of these sizes.
        let digests = [200, 5000, 16_000, 100_000, 200_000, 3_000_000].map(|bytes: usize| {
            let mut noise = vec![0; bytes];
            blake3::Hasher::new().finalize_xof().fill(&mut noise);
            let text = String::from_iter(noise.iter().map(|byte| format!("w{} ", byte / 4 * (byte % 4))));
            let numbers = noise.iter().flat_map(|&byte| u32::from(byte).pow(2).to_le_bytes());
            let samples = [text.into_bytes(), numbers.collect(), noise[..bytes / 3].repeat(4)];
            let stored = samples.map(|sample| compress(b"a#0", &sample[..bytes]).unwrap_or_default());
            blake3::hash(&stored.concat()).to_hex()[..16].to_owned()
        });
        assert_eq!(
            digests,
            [
                "c22806c55ee434fa",
                "33965ede04af8a9f",
                "9293770b8e881c5a",
                "041230bd99444590",
                "0c57157e22b7b4da",
                "d0c6392d632ed419"
            ]
        );
    }

    #[test]
    fn a_compressed_sample_is_restored_only_under_its_own_key() {
        let sample = b"the same words again, ".repeat(50);
        let stored = compress(b"a#0", &sample).unwrap();
        assert!(stored.len() < 100);
        assert_eq!(decompress(b"a#0", &stored).unwrap().unwrap(), sample);
        assert_eq!(decompress(b"a#1", &stored).unwrap(), None);
    }

    #[test]
    fn what_does_not_shrink_is_left_alone_unless_it_looks_compressed() {
        assert_eq!(compress(b"a#0", b""), None);
        let lookalike = compress(b"a#0", &[7; 1000]).unwrap();
        assert_eq!(compress(b"a#1", &lookalike), None);
        let stored = compress(b"a#0", &lookalike).unwrap();
        assert_eq!(decompress(b"a#0", &stored).unwrap().unwrap(), lookalike);
    }

    #[test]
    fn a_frame_that_is_cut_short_or_claims_a_terabyte_is_an_error() {
        let stored = compress(b"a#0", &[7; 1000]).unwrap();
        assert!(decompress(b"a#0", &stored[..stored.len() - 1]).is_err());
        let huge = [&stored[..MARK_BYTES], &[0xe0], &(1u64 << 40).to_le_bytes(), &[1, 0, 0]].concat();
        assert!(decompress(b"a#0", &huge).is_err());
    }
}
