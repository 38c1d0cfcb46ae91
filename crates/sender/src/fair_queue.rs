//! A queue in which urgent items overtake the others, but only so many in a row.

use std::collections::VecDeque;

pub struct FairQueue<T> {
    urgent: VecDeque<T>,
    ordinary: VecDeque<T>,
    most_in_a_row: usize,
    urgent_in_a_row: usize,
}

impl<T> FairQueue<T> {
    pub fn new(most_in_a_row: usize) -> Self {
        Self { urgent: VecDeque::new(), ordinary: VecDeque::new(), most_in_a_row, urgent_in_a_row: 0 }
    }

    pub fn push(&mut self, item: T, is_urgent: bool) {
        if is_urgent { &mut self.urgent } else { &mut self.ordinary }.push_back(item);
    }

    /// Makes the chosen items urgent, in their order.
    pub fn hurry(&mut self, is_chosen: impl Fn(&T) -> bool) {
        for item in std::mem::take(&mut self.ordinary) {
            let is_urgent = is_chosen(&item);
            self.push(item, is_urgent);
        }
    }

    /// What [`Self::pop`] will return.
    pub fn peek(&self) -> Option<&T> {
        if self.urgent_is_next() { &self.urgent } else { &self.ordinary }.front()
    }

    pub fn pop(&mut self) -> Option<T> {
        let is_urgent = self.urgent_is_next();
        self.urgent_in_a_row = if is_urgent { self.urgent_in_a_row + 1 } else { 0 };
        if is_urgent { &mut self.urgent } else { &mut self.ordinary }.pop_front()
    }

    pub fn clear(&mut self) {
        *self = Self::new(self.most_in_a_row);
    }

    pub fn urgent_is_next(&self) -> bool {
        !self.urgent.is_empty() && (self.urgent_in_a_row < self.most_in_a_row || self.ordinary.is_empty())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn urgent_items_go_first_and_then_take_turns_with_the_others() {
        let mut queue = FairQueue::new(2);
        for letter in "abcUVWXYZ".chars() {
            queue.push(letter, letter.is_uppercase());
        }
        let order = std::iter::from_fn(|| {
            let next = queue.peek().copied();
            assert_eq!(queue.pop(), next);
            next
        });
        assert_eq!(String::from_iter(order), "UVaWXbYZc");
    }
}
