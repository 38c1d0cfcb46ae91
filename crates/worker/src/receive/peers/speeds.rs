//! How fast each last owner has been in one exchange, to tell one that is far slower than most.
//!
//! The measure is relative, so a job that is evenly slow, or capped, has no slow owner. It also errs towards the
//! owner: the usual speed counts the waits for our own cap and disk, and the suspect's does not.

use std::{collections::BTreeMap, time::Duration};

use reshuffle_node::machine::ms;

/// An owner is slow while we have waited for it so many times as long as the median owner takes for the same bytes.
/// Healthy owners differ severalfold, by how many callers each has just then.
const SLOWER_BY: f64 = 8.0;
/// A shorter wait says little, and costs little.
const JUDGED_AFTER: Duration = ms(8000);

#[derive(Default)]
pub struct Speeds(BTreeMap<String, Speed>);

#[derive(Default)]
pub struct Speed {
    pub bytes: u64,
    /// The time for which it was its turn to speak.
    pub awaited: Duration,
    /// That, and the time for which it was ours to ask for more, and we had room.
    pub visited: Duration,
    was_slow: bool,
}

impl Speeds {
    pub fn of(&mut self, owner: &str) -> &mut Speed {
        if !self.0.contains_key(owner) {
            self.0.insert(owner.to_owned(), Speed::default());
        }
        self.0.get_mut(owner).expect("it is there now")
    }

    pub fn is_slow(&mut self, owner: &str) -> bool {
        let &mut Speed { bytes, awaited, .. } = self.of(owner);
        let is_behind = |usual_s: f64| awaited.as_secs_f64() > SLOWER_BY * usual_s * bytes as f64;
        let is_slow = awaited > JUDGED_AFTER && self.median_seconds_a_byte().is_some_and(is_behind);
        if is_slow && !std::mem::replace(&mut self.of(owner).was_slow, true) {
            tracing::warn!(
                "worker {owner} is far slower than the others; senders will help with its samples"
            );
        }
        is_slow
    }

    /// Of two in the middle, the quicker.
    fn median_seconds_a_byte(&self) -> Option<f64> {
        let heard = self.0.values().filter(|speed| speed.bytes > 0);
        let mut all = Vec::from_iter(heard.map(|speed| speed.visited.as_secs_f64() / speed.bytes as f64));
        let middle = all.len().checked_sub(1)? / 2;
        Some(*all.select_nth_unstable_by(middle, f64::total_cmp).1)
    }
}
