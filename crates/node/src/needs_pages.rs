//! Passing workers' needs on, from a worker to the master and from there to senders.
//!
//! Needs can list millions of samples. So a link carries a page's worth, and then waits until that has been taken.

use std::{collections::VecDeque, sync::Arc};

use reshuffle_plan::{Needs, RecordId, Wanted};
use reshuffle_wire::control::NeedsPage;

/// About a megabyte.
const PAGE_SAMPLES: usize = 1 << 18;

/// The needs that one link has yet to carry. The key says whose they are, or for which goal.
pub struct NeedsQueue<K> {
    waiting: VecDeque<(K, Arc<Needs>)>,
    /// How many samples of the first have gone.
    sent: usize,
    /// How many more may go before the other end must answer. Absent while that answer is awaited.
    room: Option<usize>,
}

pub enum Piece {
    Whole(Needs),
    Page(NeedsPage),
}

impl<K> Default for NeedsQueue<K> {
    fn default() -> Self {
        Self { waiting: VecDeque::new(), sent: 0, room: Some(PAGE_SAMPLES) }
    }
}

impl<K: Copy + PartialEq> NeedsQueue<K> {
    /// The new needs take the place of any with the same key that have not begun to go.
    pub fn push(&mut self, key: K, needs: Arc<Needs>) {
        let begun = usize::from(self.sent > 0);
        match self.waiting.iter_mut().skip(begun).find(|(other, _)| *other == key) {
            Some((_, outdated)) => *outdated = needs,
            None => self.waiting.push_back((key, needs)),
        }
    }

    pub fn is_empty(&self) -> bool {
        self.waiting.is_empty()
    }

    pub fn page_was_taken(&mut self) {
        self.room = Some(PAGE_SAMPLES);
    }

    /// What may be sent now.
    pub fn pop(&mut self) -> Option<(K, Piece)> {
        let (room, (key, needs)) = (self.room?, self.waiting.front()?.clone());
        let (first, left) = (self.sent, samples_in(&needs) - self.sent);
        let is_last = left <= room;
        self.room = room.checked_sub(left);
        self.sent = if is_last { 0 } else { first + room };
        if is_last {
            self.waiting.pop_front();
        }
        if is_last && first == 0 {
            return Some((key, Piece::Whole(Arc::unwrap_or_clone(needs))));
        }
        let needs = part_of(&needs, first, first + left.min(room));
        Some((key, Piece::Page(NeedsPage { first: first as u64, needs, is_last })))
    }
}

/// The pages that one link has brought of the needs that it is carrying.
#[derive(Default)]
pub struct PartialNeeds(Option<Needs>);

impl PartialNeeds {
    /// Returns the needs once they are whole. Drops those that lack a page, or list over `most_samples`.
    pub fn add(&mut self, page: NeedsPage, most_samples: u64) -> Option<Needs> {
        let NeedsPage { first, needs: more, is_last } = page;
        let so_far = self.0.take().filter(|needs| samples_in(needs) as u64 == first);
        let mut needs = if first == 0 {
            more
        } else {
            let mut needs = so_far?;
            let (Wanted::AllBut(listed) | Wanted::Only(listed)) = &mut needs.wanted;
            listed.extend(listed_in(&more));
            needs.lacks.extend(more.lacks);
            needs.resends.extend(more.resends);
            needs
        };
        if samples_in(&needs) as u64 > most_samples {
            return None;
        }
        if !is_last {
            self.0 = Some(needs);
            return None;
        }
        // A sender goes by the memory that they take.
        let (Wanted::AllBut(listed) | Wanted::Only(listed)) = &mut needs.wanted;
        listed.shrink_to_fit();
        needs.lacks.shrink_to_fit();
        needs.resends.shrink_to_fit();
        Some(needs)
    }
}

fn listed_in(needs: &Needs) -> &[RecordId] {
    let (Wanted::AllBut(listed) | Wanted::Only(listed)) = &needs.wanted;
    listed
}

fn samples_in(needs: &Needs) -> usize {
    listed_in(needs).len() + needs.lacks.len() + needs.resends.len()
}

/// Counts through the lists, one after the other.
fn part_of(needs: &Needs, start: usize, end: usize) -> Needs {
    let mut before = 0;
    let [listed, lacks, resends] = [listed_in(needs), &needs.lacks, &needs.resends].map(|list| {
        let [start, end] = [start, end].map(|at| at.saturating_sub(before).min(list.len()));
        before += list.len();
        list[start..end].to_vec()
    });
    let wanted = match needs.wanted {
        Wanted::AllBut(_) => Wanted::AllBut(listed),
        Wanted::Only(_) => Wanted::Only(listed),
    };
    let skipped_segments = if start == 0 { needs.skipped_segments.clone() } else { Vec::new() };
    Needs { wanted, lacks, resends, skipped_segments }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn needs(wanted: usize, lacks: usize) -> Arc<Needs> {
        let list = |count: usize| (0..count as u64).map(RecordId::from).collect();
        Arc::new(Needs {
            wanted: Wanted::AllBut(list(wanted)),
            lacks: list(lacks),
            resends: list(lacks / 2),
            skipped_segments: vec![7],
        })
    }

    #[test]
    fn needs_of_any_lengths_arrive_whole_and_a_page_at_a_time() {
        let lengths = [(3, 0), (0, 0), (PAGE_SAMPLES - 3, 0), (5, 5), (0, PAGE_SAMPLES), (700_000, 900_000)];
        let all = lengths.map(|(wanted, lacks)| needs(wanted, lacks));
        let (mut queue, mut partial, mut arrived) = (NeedsQueue::default(), PartialNeeds::default(), vec![]);
        for (key, needs) in all.iter().enumerate() {
            queue.push(key, needs.clone());
        }
        while !queue.is_empty() {
            let (mut unanswered, mut is_answered) = (0, false);
            while let Some((_, piece)) = queue.pop() {
                let (Piece::Whole(needs) | Piece::Page(NeedsPage { needs, .. })) = &piece;
                unanswered += samples_in(needs);
                arrived.extend(match piece {
                    Piece::Whole(needs) => Some(needs),
                    Piece::Page(page) => {
                        is_answered = !page.is_last;
                        partial.add(page, u64::MAX)
                    }
                });
            }
            assert!(unanswered <= PAGE_SAMPLES && (is_answered || queue.is_empty()));
            queue.page_was_taken();
        }
        assert!(arrived.iter().eq(all.iter().map(|needs| &**needs)));
    }

    #[test]
    fn needs_that_lack_a_page_or_are_too_long_are_dropped() {
        let page = |first, is_last| NeedsPage { first, needs: (*needs(2, 0)).clone(), is_last };
        for (last, most_samples, arrives) in [(2, 4, true), (4, 9, false), (2, 3, false)] {
            let mut partial = PartialNeeds::default();
            assert_eq!(partial.add(page(0, false), most_samples), None);
            assert_eq!(partial.add(page(last, true), most_samples).is_some(), arrives);
        }
    }
}
