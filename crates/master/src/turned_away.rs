//! The members whose folders this master will not take. To bring them back would not help, so `status` says why.

use std::{collections::BTreeMap, time::Duration};

use reshuffle_node::{Time, machine::ms, names::some_of};

/// A worker that is turned away calls again sooner than this, even if other addresses are silent.
pub const CALLS_AGAIN_WITHIN: Duration = ms(10_000);

/// The line that each was last told, and when.
#[derive(Default)]
pub struct TurnedAway(BTreeMap<String, (String, Time)>);

impl TurnedAway {
    pub fn note(&mut self, now: Time, member: String, line: String) {
        self.0.insert(member, (line, now));
    }

    /// Names those that still call, unless another process is heard under their name.
    pub fn advice(&self, now: Time, is_missed: impl Fn(&str) -> bool) -> Option<String> {
        let calling =
            self.0.iter().filter(|(name, (_, at))| now < *at + CALLS_AGAIN_WITHIN && is_missed(name));
        let (names, lines): (Vec<_>, Vec<_>) = calling.unzip();
        Some(format!("the master turns away {}: {}", some_of(names.into_iter()), lines.first()?.0))
    }
}
