//! The latest values by their numbers. They come in runs, and each run stays in the memory that it came in. So adding one
//! touches none of its values.

use std::collections::{BTreeMap, VecDeque};

pub struct Recent<T, Note> {
    /// By the number of its first value. Numbers wrap.
    runs: BTreeMap<u32, (Vec<T>, Note)>,
    oldest_first: VecDeque<u32>,
    values: usize,
    max_values: usize,
}

impl<T, Note: Copy> Recent<T, Note> {
    pub fn new(max_values: usize) -> Self {
        Self { runs: BTreeMap::new(), oldest_first: VecDeque::new(), values: 0, max_values }
    }

    /// The run's values have the numbers from `first` on, and share the `note`.
    pub fn insert(&mut self, first: u32, run: Vec<T>, note: Note) {
        while self.values + run.len() > self.max_values
            && let Some(oldest) = self.oldest_first.pop_front()
        {
            self.values -= self.runs.remove(&oldest).map_or(0, |(run, _)| run.len());
        }
        self.values += run.len();
        self.values -= self.runs.insert(first, (run, note)).map_or(0, |(run, _)| run.len());
        self.oldest_first.push_back(first);
    }

    pub fn get_mut(&mut self, number: u32) -> Option<(&mut T, Note)> {
        let (&first, _) = self.runs.range(..=number).next_back().or(self.runs.last_key_value())?;
        let (run, note) = self.runs.get_mut(&first)?;
        Some((run.get_mut(number.wrapping_sub(first) as usize)?, *note))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn runs_come_in_any_order_may_wrap_and_go_oldest_first() {
        let mut recent = Recent::new(6);
        for (first, run) in [(5, "ab"), (u32::MAX, "cde"), (3, "f"), (9, "g")] {
            recent.insert(first, run.chars().collect(), ());
        }
        let found = (0..12).map(|at| recent.get_mut(u32::MAX.wrapping_add(at)).map_or('.', |(it, ())| *it));
        assert_eq!(String::from_iter(found), "cde.f.....g.");
    }
}
