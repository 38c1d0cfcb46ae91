//! The latest values by their numbers. They lie in a ring, so adding and dropping them touches memory in order.

use std::collections::VecDeque;

use rustc_hash::FxHashMap;

pub struct Recent<T> {
    oldest_first: VecDeque<(u32, T)>,
    /// How many were added before each. Like `dropped`, it wraps.
    places: FxHashMap<u32, u32>,
    dropped: u32,
    max_values: usize,
}

impl<T> Recent<T> {
    pub fn new(max_values: usize) -> Self {
        Self { oldest_first: VecDeque::new(), places: FxHashMap::default(), dropped: 0, max_values }
    }

    pub fn insert(&mut self, number: u32, value: T) {
        if self.oldest_first.len() == self.max_values
            && let Some((oldest, _)) = self.oldest_first.pop_front()
        {
            self.places.remove(&oldest);
            self.dropped = self.dropped.wrapping_add(1);
        }
        self.places.insert(number, self.dropped.wrapping_add(self.oldest_first.len() as u32));
        self.oldest_first.push_back((number, value));
    }

    pub fn get_mut(&mut self, number: u32) -> Option<&mut T> {
        let place = self.places.get(&number)?.wrapping_sub(self.dropped);
        Some(&mut self.oldest_first[place as usize].1)
    }
}
