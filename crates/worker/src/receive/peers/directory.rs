//! What is known of the other workers from one exchange to the next. The master's word replaces all of it, or time does.

use std::{collections::BTreeMap, time::Duration};

use reshuffle_node::Time;
use reshuffle_plan::Membership;

#[derive(Default)]
pub struct Directory {
    addresses: BTreeMap<String, String>,
    /// When the master last heard each worker that it has called silent, unless either of us has heard it since.
    silent_since: BTreeMap<String, Time>,
    /// When each owner was last given up, unless it has answered since. That counts for less as time goes by.
    given_up_at: BTreeMap<String, Time>,
}

impl Directory {
    pub fn address(&self, name: &str) -> Option<&String> {
        self.addresses.get(name)
    }

    pub fn silent_since(&self, name: &str) -> Option<Time> {
        self.silent_since.get(name).copied()
    }

    pub fn given_up_ago(&self, now: Time, name: &str) -> Option<Duration> {
        self.given_up_at.get(name).map(|&at| now.saturating_sub(at))
    }

    /// The master hears this worker. Returns whether it has moved.
    pub fn set_address(&mut self, name: &str, address: String) -> bool {
        self.note_heard(name);
        let has_moved = self.addresses.get(name).is_some_and(|was| *was != address);
        if has_moved {
            self.given_up_at.remove(name);
        }
        insert_within_bounds(&mut self.addresses, name.into(), address);
        has_moved
    }

    pub fn note_silent(&mut self, name: String, since: Time) {
        insert_within_bounds(&mut self.silent_since, name, since);
    }

    pub fn note_heard(&mut self, name: &str) {
        self.silent_since.remove(name);
    }

    /// A master names all silent workers anew on each link.
    pub fn forget_silences(&mut self) {
        self.silent_since.clear();
    }

    pub fn note_given_up(&mut self, now: Time, name: String) {
        self.given_up_at.insert(name, now);
    }

    /// Returns whether the owner had been given up.
    pub fn note_answer(&mut self, name: &str) -> bool {
        self.given_up_at.remove(name).is_some()
    }
}

fn insert_within_bounds<T>(by_name: &mut BTreeMap<String, T>, name: String, value: T) {
    by_name.insert(name, value);
    if by_name.len() > Membership::MAX_WORKERS {
        by_name.pop_last();
    }
}
