//! How a worker knows that the label on a peer's sample is the manifest's, with no sender reading the manifest.
//!
//! A *voucher* is a message authentication code of a label, under a key that only senders have. It is made when a sender
//! has the label at hand, and then travels with the sample. Each new owner shows both to a sender, which looks the label
//! up only if they do not match. Nobody else can try a guess, so 64 bits are enough.

use std::{ops::Range, sync::Arc};

use reshuffle_plan::{Fingerprint, JobSpec, Label, SampleId};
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

/// One key for each range of ids that a manifest describes, in the order of the ids. The default has none, so it takes
/// no voucher for true.
///
/// Credentials outlive jobs, and the same id is another sample in another job. So each key is derived from all that
/// decides its labels, and a voucher from elsewhere holds only where it says the same thing.
#[derive(Clone, Default)]
pub struct VoucherKey(Arc<[RangeKey]>);

struct RangeKey {
    ids: Range<u64>,
    key: [u8; 32],
}

impl Claim {
    pub fn new(label: &Label, voucher: Voucher) -> Self {
        Self { sample: label.sample, fingerprint: label.fingerprint(), voucher }
    }
}

impl VoucherKey {
    /// `secret` is one that all senders of the job have, and nobody else. An addition leaves earlier vouchers valid.
    pub fn new(secret: &[u8; 32], spec: &JobSpec) -> Self {
        let derive = |ids: Range<u64>, manifest_digest: &[u8; 32], source: &str| {
            let mut hasher = blake3::Hasher::new_keyed(secret);
            hasher.update(&spec.id().0).update(manifest_digest).update(&ids.start.to_le_bytes());
            RangeKey { ids, key: hasher.update(source.as_bytes()).finalize().into() }
        };
        let mut end = spec.first_samples();
        let mut keys = vec![derive(0..end, &spec.corpus, "")];
        for (source, addition) in spec.grid.iter().flat_map(|grid| grid.added()) {
            let ids = end..end.saturating_add(addition.samples);
            end = ids.end;
            keys.push(derive(ids, &addition.digest, &source.name));
        }
        keys.push(derive(spec.validation_ids(), &spec.corpus, ""));
        Self(keys.into())
    }

    pub fn vouch_for(&self, label: &Label) -> Voucher {
        self.voucher_of(&Claim::new(label, Voucher::default())).unwrap_or_default()
    }

    /// Absent for an id that the job does not have.
    fn voucher_of(&self, Claim { sample, fingerprint, .. }: &Claim) -> Option<Voucher> {
        let range = self.0.get(self.0.partition_point(|range| range.ids.end <= sample.0));
        let RangeKey { key, .. } = range.filter(|range| range.ids.contains(&sample.0))?;
        let mut vouched = [0; size_of::<SampleId>() + size_of::<Fingerprint>()];
        let (id, rest) = vouched.split_at_mut(size_of::<SampleId>());
        id.copy_from_slice(&sample.0.to_le_bytes());
        rest.copy_from_slice(fingerprint);
        blake3::keyed_hash(key, &vouched).as_bytes().first_chunk().copied().map(Voucher)
    }

    /// A label that `look_up` cannot give counts as wrong.
    pub fn judge(&self, claims: &[Claim], mut look_up: impl FnMut(SampleId) -> Option<Label>) -> Verdict {
        let mut verdict = Verdict::default();
        for (place, claim) in (0..).zip(claims) {
            let voucher = self.voucher_of(claim);
            // Whole words are compared in constant time.
            if voucher.is_some_and(|it| u64::from_ne_bytes(it.0) == u64::from_ne_bytes(claim.voucher.0)) {
                continue;
            }
            if look_up(claim.sample).is_some_and(|label| label.fingerprint() == claim.fingerprint) {
                verdict.new_vouchers.push((place, voucher.unwrap_or_default()));
            } else {
                verdict.wrong_labels.push(place);
            }
        }
        verdict
    }
}

#[cfg(test)]
mod tests {
    use reshuffle_plan::{
        SchemeKind, SizeProfile,
        grid::{Addition, CorpusChange, GridSpec, Weight},
    };

    use super::*;

    /// A job on ten samples, which has added ten more for each name and digest.
    fn job(additions: &[(&str, u8)]) -> JobSpec {
        let sizes = SizeProfile::of(10, |_| 5);
        let first = JobSpec::of_sizes(SchemeKind::Grid, 1.0, sizes.clone());
        let mut spec = JobSpec { corpus: [2; 32], grid: Some(GridSpec::new(1, 0)), ..first };
        for (sources_before, &(name, digest)) in (1..).zip(additions) {
            let addition = Addition {
                digest: [digest; 32],
                samples: 10,
                flags: Vec::new(),
                extends: Vec::new(),
                read_as: None,
            };
            let (name, sizes) = (name.into(), sizes.clone());
            let change = CorpusChange::Add {
                name,
                weight: Weight::ONE,
                sizes,
                addition,
                sources_before,
                not_before: 0,
            };
            spec = spec.changed(&change, None).unwrap();
        }
        spec
    }

    #[test]
    fn a_voucher_holds_only_where_its_id_is_the_same_sample() {
        let holds = |sample, made_in: &[_], shown_in: &[_]| {
            let label = Label::of(SampleId(sample), "key", b"bytes");
            let claim = Claim::new(&label, VoucherKey::new(&[1; 32], &job(made_in)).vouch_for(&label));
            VoucherKey::new(&[1; 32], &job(shown_in)).judge(&[claim], |_| None) == Verdict::default()
        };
        assert!(holds(9, &[], &[("a", 1)]));
        assert!(holds(19, &[("a", 1)], &[("a", 1), ("b", 2)]));
        assert!(!holds(10, &[("a", 1)], &[("a", 2)]));
        assert!(!holds(10, &[("a", 1)], &[("b", 1)]));
        assert!(!holds(10, &[("a", 1)], &[]));
        assert!(!holds(20, &[("a", 1), ("b", 2)], &[("a", 1), ("b", 3)]));
    }

    #[test]
    fn only_a_label_with_its_own_voucher_passes_without_a_lookup() {
        let key = VoucherKey::new(&[1; 32], &job(&[]));
        let other_job = JobSpec { corpus: [0; 32], ..job(&[]) };
        let label = |sample| Label::of(sample, "key", b"bytes");
        let (voucher, forged) = (key.vouch_for(&label(SampleId(0))), Label::of(SampleId(0), "key", b"other"));
        let claims = [
            Claim::new(&label(SampleId(0)), voucher),
            Claim::new(&forged, voucher),
            Claim { sample: SampleId(1), ..Claim::new(&label(SampleId(0)), voucher) },
            Claim::new(&forged, VoucherKey::new(&[0; 32], &job(&[])).vouch_for(&forged)),
            Claim::new(&forged, VoucherKey::new(&[1; 32], &other_job).vouch_for(&forged)),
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
