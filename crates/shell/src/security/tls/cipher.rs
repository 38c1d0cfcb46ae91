//! AES-128-GCM, by the library that is faster on this processor.
//!
//! AWS-LC has a kernel for AVX-512, and otherwise takes one block for each instruction. `ring` has one for AVX2 with vector
//! AES, which is what AMD's Zen 3 has. See `journal/warm-lanes.md`.

use std::io;

use aws_lc_rs::aead as aws_lc;

pub const TAG_BYTES: usize = 16;
pub type Nonce = [u8; 12];

pub struct Cipher(Library);

enum Library {
    AwsLc(aws_lc::LessSafeKey),
    /// Ring works only in place, so the bytes are copied while they are in the core's cache.
    Ring(Box<ring::aead::LessSafeKey>),
}

impl Cipher {
    pub fn new(key: &[u8]) -> io::Result<Self> {
        Self::of_library(key, is_ring_faster()).ok_or_else(|| io::Error::other("the key is not of 128 bits"))
    }

    fn of_library(key: &[u8], is_ring: bool) -> Option<Self> {
        Some(Self(if is_ring {
            let key = ring::aead::UnboundKey::new(&ring::aead::AES_128_GCM, key).ok()?;
            Library::Ring(Box::new(ring::aead::LessSafeKey::new(key)))
        } else {
            Library::AwsLc(aws_lc::LessSafeKey::new(aws_lc::UnboundKey::new(&aws_lc::AES_128_GCM, key).ok()?))
        }))
    }

    /// Seals the content and one byte more, and adds the tag. `into` has just the room for that.
    pub(super) fn seal(&self, nonce: Nonce, header: &[u8], content: &[u8], last_byte: u8, into: &mut [u8]) {
        if let Library::AwsLc(key) = &self.0 {
            let (nonce, (sealed, trailer)) =
                (aws_lc::Nonce::assume_unique_for_key(nonce), into.split_at_mut(content.len()));
            let outcome = key.seal_out_of_place_scatter(
                nonce,
                aws_lc::Aad::from(header),
                content,
                sealed,
                &[last_byte],
                trailer,
            );
            return outcome.expect("the lengths fit");
        }
        let (sealed, tag) = into.split_at_mut(content.len() + 1);
        sealed[..content.len()].copy_from_slice(content);
        sealed[content.len()] = last_byte;
        tag.copy_from_slice(&self.seal_in_place(nonce, header, sealed));
    }

    /// Returns the tag.
    pub fn seal_in_place(&self, nonce: Nonce, header: &[u8], bytes: &mut [u8]) -> [u8; TAG_BYTES] {
        let tag = match &self.0 {
            Library::AwsLc(key) => key
                .seal_in_place_separate_tag(
                    aws_lc::Nonce::assume_unique_for_key(nonce),
                    aws_lc::Aad::from(header),
                    bytes,
                )
                .ok()
                .and_then(|tag| tag.as_ref().try_into().ok()),
            Library::Ring(key) => key
                .seal_in_place_separate_tag(
                    ring::aead::Nonce::assume_unique_for_key(nonce),
                    ring::aead::Aad::from(header),
                    bytes,
                )
                .ok()
                .and_then(|tag| tag.as_ref().try_into().ok()),
        };
        tag.expect("a record is far shorter than the cipher's limit")
    }

    /// Opens a body, which ends in its tag. Returns the plaintext, which lies in `into` if that is given, and else in the body.
    /// Absent if the body is not authentic.
    pub(super) fn open<'a>(
        &self,
        nonce: Nonce,
        header: &[u8],
        body: &'a mut [u8],
        into: Option<&'a mut [u8]>,
    ) -> Option<&'a mut [u8]> {
        match &self.0 {
            Library::AwsLc(key) => {
                let (nonce, header) =
                    (aws_lc::Nonce::assume_unique_for_key(nonce), aws_lc::Aad::from(header));
                let (sealed, tag) = body.split_at_mut(body.len() - TAG_BYTES);
                match into {
                    Some(into) => {
                        key.open_separate_gather(nonce, header, sealed, tag, into).ok().map(|()| into)
                    }
                    None => key.open_in_place_separate_tag(nonce, header, tag, sealed).ok(),
                }
            }
            Library::Ring(key) => {
                let nonce = ring::aead::Nonce::assume_unique_for_key(nonce);
                let opened = key.open_in_place(nonce, ring::aead::Aad::from(header), body).ok()?;
                let Some(into) = into else { return Some(opened) };
                into.copy_from_slice(opened);
                Some(into)
            }
        }
    }
}

fn is_ring_faster() -> bool {
    #[cfg(target_arch = "x86_64")]
    return is_x86_feature_detected!("vaes")
        && is_x86_feature_detected!("vpclmulqdq")
        && !is_x86_feature_detected!("avx512f");
    #[cfg(not(target_arch = "x86_64"))]
    false
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_library_opens_what_the_other_has_sealed_and_refuses_a_changed_byte() {
        let ciphers = [false, true].map(|is_ring| Cipher::of_library(&[3; 16], is_ring).unwrap());
        for len in [0, 1, 15, 255, 4099, 16 << 10] {
            let plain = Vec::from_iter((0..len).map(|at| at as u8).chain([23]));
            let [body, other] = ciphers.each_ref().map(|cipher| {
                let mut body = vec![0; len + 1 + TAG_BYTES];
                cipher.seal([5; 12], b"head", &plain[..len], 23, &mut body);
                body
            });
            assert_eq!(body, other);
            for (cipher, is_in_place) in ciphers.iter().flat_map(|it| [(it, false), (it, true)]) {
                let open = |header: &[u8], mut body: Vec<u8>| {
                    let mut into = vec![0; len + 1];
                    cipher
                        .open([5; 12], header, &mut body, (!is_in_place).then_some(&mut into))
                        .map(|it| it.to_vec())
                };
                let mut changed = body.clone();
                changed[len] ^= 1;
                assert_eq!(open(b"head", body.clone()).as_ref(), Some(&plain));
                assert_eq!([open(b"head", changed), open(b"tail", body.clone())], [None, None]);
            }
        }
    }
}
