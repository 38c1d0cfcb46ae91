//! A queue in which urgent items overtake the others, but only so many in a row. Urgent items go round-robin by flow, so a
//! short flow does not wait for all of a long one.

use std::collections::VecDeque;

pub struct FairQueue<T> {
    /// By flow. None is empty.
    urgent: VecDeque<VecDeque<T>>,
    ordinary: VecDeque<T>,
    is_same_flow: fn(&T, &T) -> bool,
    most_in_a_row: usize,
    urgent_in_a_row: usize,
}

impl<T> FairQueue<T> {
    /// All items are of one flow.
    pub fn new(most_in_a_row: usize) -> Self {
        Self::with_flows(most_in_a_row, |_, _| true)
    }

    pub fn with_flows(most_in_a_row: usize, is_same_flow: fn(&T, &T) -> bool) -> Self {
        let (urgent, ordinary) = Default::default();
        Self { urgent, ordinary, is_same_flow, most_in_a_row, urgent_in_a_row: 0 }
    }

    pub fn push(&mut self, item: T, is_urgent: bool) {
        if !is_urgent {
            self.ordinary.push_back(item);
        } else if let Some(flow) = self.urgent.iter_mut().rfind(|flow| (self.is_same_flow)(&flow[0], &item)) {
            flow.push_back(item);
        } else {
            self.urgent.push_back([item].into());
        }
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
        if self.urgent_is_next() { &self.urgent[0] } else { &self.ordinary }.front()
    }

    pub fn pop(&mut self) -> Option<T> {
        if !self.urgent_is_next() {
            self.urgent_in_a_row = 0;
            return self.ordinary.pop_front();
        }
        self.urgent_in_a_row += 1;
        let mut flow = self.urgent.pop_front()?;
        let item = flow.pop_front();
        self.urgent.extend((!flow.is_empty()).then_some(flow));
        item
    }

    /// Takes the first ordinary item, or the first of the last or the next flow, if it passes the test. That uses no turn.
    pub fn pop_free(&mut self, is_free: impl Fn(&T) -> bool) -> Option<T> {
        let mut flows = [self.urgent.len().wrapping_sub(1), 0].into_iter();
        let Some(at) = flows.find(|&at| self.urgent.get(at).is_some_and(|flow| is_free(&flow[0]))) else {
            return self.ordinary.pop_front_if(|item| is_free(item));
        };
        let item = self.urgent[at].pop_front();
        if self.urgent[at].is_empty() {
            self.urgent.remove(at);
        }
        item
    }

    pub fn clear(&mut self) {
        *self = Self::with_flows(self.most_in_a_row, self.is_same_flow);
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

    #[test]
    fn urgent_flows_take_turns() {
        let mut queue = FairQueue::with_flows(9, |one: &u32, other| one / 10 == other / 10);
        [10, 11, 12, 20, 30, 31].into_iter().for_each(|item| queue.push(item, true));
        assert_eq!((queue.pop(), queue.pop_free(|&it| it == 11)), (Some(10), Some(11)));
        assert_eq!(Vec::from_iter(std::iter::from_fn(|| queue.pop())), [20, 30, 12, 31]);
    }
}
