//! How a worker knows that the label on a peer's sample is the manifest's, with no sender reading the manifest.
//!
//! A *voucher* is a message authentication code of a label, under a key that only senders have. It is made when a sender
//! has the label at hand, and then travels with the sample. Each new owner shows both to a sender, which looks the label
//! up only if they do not match. Nobody else can try a guess, so 64 bits are enough.

use reshuffle_plan::{Fingerprint, Label, SampleId};
use serde::{Deserialize, Serialize};

use crate::message::at_most;

/// In one message.
pub const MAX_CLAIMS: usize = 16_384;

/// The default stands for none.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Voucher([u8; 8]);

/// What a peer has said of a sample.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Claim {
    pub sample: SampleId,
    pub fingerprint: Fingerprint,
    pub voucher: Voucher,
}

/// A sender's answer to a list of claims. Those that it does not name by their places are true, vouchers included.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Verdict {
    #[serde(deserialize_with = "at_most::<_, _, MAX_CLAIMS>")]
    pub wrong_labels: Vec<u16>,
    /// For true labels that came without a true voucher.
    #[serde(deserialize_with = "at_most::<_, _, MAX_CLAIMS>")]
    pub new_vouchers: Vec<(u16, Voucher)>,
}

#[derive(Clone, Copy)]
pub struct VoucherKey([u8; 32]);

impl Claim {
    pub fn new(label: &Label, voucher: Voucher) -> Self {
        Self { sample: label.sample, fingerprint: label.fingerprint(), voucher }
    }
}

impl VoucherKey {
    /// `secret` is one that all senders of the job have, and nobody else. Vouchers hold only for this manifest.
    pub fn new(secret: &[u8; 32], manifest_digest: &[u8; 32]) -> Self {
        Self(blake3::keyed_hash(secret, manifest_digest).into())
    }

    pub fn vouch_for(&self, label: &Label) -> Voucher {
        self.voucher_of(&Claim::new(label, Voucher::default()))
    }

    fn voucher_of(&self, Claim { sample, fingerprint, .. }: &Claim) -> Voucher {
        let mut vouched = [0; size_of::<SampleId>() + size_of::<Fingerprint>()];
        let (id, rest) = vouched.split_at_mut(size_of::<SampleId>());
        id.copy_from_slice(&sample.0.to_le_bytes());
        rest.copy_from_slice(fingerprint);
        Voucher(*blake3::keyed_hash(&self.0, &vouched).as_bytes().first_chunk().expect("a hash is longer"))
    }

    /// A label that `look_up` cannot give counts as wrong.
    pub fn judge(&self, claims: &[Claim], mut look_up: impl FnMut(SampleId) -> Option<Label>) -> Verdict {
        let mut verdict = Verdict::default();
        for (place, claim) in (0..).zip(claims) {
            let voucher = self.voucher_of(claim);
            // Whole words are compared in constant time.
            if u64::from_ne_bytes(voucher.0) == u64::from_ne_bytes(claim.voucher.0) {
                continue;
            }
            if look_up(claim.sample).is_some_and(|label| label.fingerprint() == claim.fingerprint) {
                verdict.new_vouchers.push((place, voucher));
            } else {
                verdict.wrong_labels.push(place);
            }
        }
        verdict
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_label_with_its_own_voucher_passes_without_a_lookup() {
        let key = VoucherKey::new(&[1; 32], &[2; 32]);
        let label = |sample| Label::of(sample, "key", b"bytes");
        let (voucher, forged) = (key.vouch_for(&label(SampleId(0))), Label::of(SampleId(0), "key", b"other"));
        let claims = [
            Claim::new(&label(SampleId(0)), voucher),
            Claim::new(&forged, voucher),
            Claim { sample: SampleId(1), ..Claim::new(&label(SampleId(0)), voucher) },
            Claim::new(&forged, VoucherKey::new(&[0; 32], &[2; 32]).vouch_for(&forged)),
            Claim::new(&forged, VoucherKey::new(&[1; 32], &[0; 32]).vouch_for(&forged)),
            Claim::new(&label(SampleId(0)), Voucher::default()),
        ];
        let mut lookups = 0;
        let verdict = key.judge(&claims, |sample| {
            lookups += 1;
            Some(label(sample))
        });
        assert_eq!(verdict, Verdict { wrong_labels: vec![1, 2, 3, 4], new_vouchers: vec![(5, voucher)] });
        assert_eq!(lookups, 5);
    }
}
