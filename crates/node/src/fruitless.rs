//! Keeps requests away from a sender that cannot read the corpus. It ends them at once, so it always looks idle.

/// How many requests pass such a sender over before it gets another try.
const PASSED_OVER_FOR: u64 = 32;

/// The asker's count of requests when this sender last answered one with nothing.
#[derive(Clone, Copy, Default)]
pub(crate) struct Fruitless(Option<u64>);

impl Fruitless {
    pub fn at(requests: u64) -> Self {
        Self(Some(requests))
    }

    /// The sender with the least is asked. Those that have all failed lately thus take turns.
    pub fn rank(self, requests: u64) -> Option<u64> {
        self.0.filter(|&at| requests <= at + PASSED_OVER_FOR)
    }
}
