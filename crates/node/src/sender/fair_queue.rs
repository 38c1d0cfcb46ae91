//! A queue in which urgent items overtake the others, but take only every second turn.
//!
//! With strict priority, a worker whose every read waits for an urgent fetch would starve the ordinary fetches,
//! and other workers' reads soon wait for those.

use std::collections::VecDeque;

pub struct FairQueue<T> {
    urgent: VecDeque<T>,
    ordinary: VecDeque<T>,
    urgent_went_last: bool,
}

impl<T> FairQueue<T> {
    pub fn new() -> Self {
        Self { urgent: VecDeque::new(), ordinary: VecDeque::new(), urgent_went_last: false }
    }

    pub fn push(&mut self, item: T, is_urgent: bool) {
        if is_urgent { &mut self.urgent } else { &mut self.ordinary }.push_back(item);
    }

    /// What [`Self::pop`] will return.
    pub fn peek(&self) -> Option<&T> {
        if self.urgent_is_next() { &self.urgent } else { &self.ordinary }.front()
    }

    pub fn pop(&mut self) -> Option<T> {
        self.urgent_went_last = self.urgent_is_next();
        if self.urgent_went_last { &mut self.urgent } else { &mut self.ordinary }.pop_front()
    }

    pub fn iter(&self) -> impl Iterator<Item = &T> {
        self.urgent.iter().chain(&self.ordinary)
    }

    fn urgent_is_next(&self) -> bool {
        !self.urgent.is_empty() && (!self.urgent_went_last || self.ordinary.is_empty())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn urgent_items_go_first_and_then_take_turns_with_the_others() {
        let mut queue = FairQueue::new();
        for letter in "abXYZW".chars() {
            queue.push(letter, letter.is_uppercase());
        }
        let order = std::iter::from_fn(|| {
            let next = queue.peek().copied();
            assert_eq!(queue.pop(), next);
            next
        });
        assert_eq!(String::from_iter(order), "XaYbZW");
    }
}
