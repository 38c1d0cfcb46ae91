//! Keeps requests away from a sender that cannot read the corpus. It ends them at once, so it always looks idle.

use twox_hash::XxHash3_64;

/// How many requests pass such a sender over before it gets another try.
const PASSED_OVER_FOR: u64 = 32;

/// The asker's count of requests when this sender last answered one with nothing.
#[derive(Clone, Copy, Default)]
pub struct Fruitless(Option<u64>);

impl Fruitless {
    pub fn at(requests: u64) -> Self {
        Self(Some(requests))
    }

    /// The sender with the least is asked. If all have failed lately it is drawn by lot: were they to take turns, two
    /// workers that ask in turn could each meet for ever the one that cannot read its sample.
    pub fn rank(self, requests: u64) -> Option<u64> {
        let at = self.0.filter(|&at| requests <= at + PASSED_OVER_FOR)?;
        Some(XxHash3_64::oneshot_with_seed(requests, &at.to_le_bytes()))
    }
}
