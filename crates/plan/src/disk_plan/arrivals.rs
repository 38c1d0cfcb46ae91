//! The groups that a stream brings to one worker, in stream order. A long slice has millions, so each names its
//! records by their rows among the plan's entries, in one list for all.

use std::{num::NonZeroU32, ops::Range};

use super::record_map::Row;

/// The entries of so many are prefetched at once.
pub const PREFETCHED_ARRIVALS: usize = 128;

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct ArrivalId(NonZeroU32);

impl ArrivalId {
    pub fn nth(index: usize) -> Self {
        Self(NonZeroU32::MIN.saturating_add(index as u32))
    }

    fn index(self) -> usize {
        self.0.get() as usize - 1
    }
}

#[derive(Default)]
pub(super) struct Arrivals {
    heads: Vec<Head>,
    /// For each in turn, its wants and then its side information.
    rows: Vec<Row>,
}

struct Head {
    start: u32,
    segment: u16,
    wants: u16,
    uses: u16,
    /// How many of its wants are still awaited.
    to_come: u16,
}

#[derive(Clone, Copy)]
pub(super) struct Listed<'a> {
    pub segment: u32,
    pub wants: &'a [Row],
    pub uses: &'a [Row],
    /// The list has yet to bring something.
    pub is_awaited: bool,
}

impl Arrivals {
    pub fn push(&mut self, segment: u32, wants: &[Row], uses: &[Row], to_come: usize) {
        let short = |count: usize| u16::try_from(count).expect("groups and segments are few");
        let (start, segment) = (self.rows.len() as u32, short(segment as usize));
        self.heads.push(Head {
            start,
            segment,
            wants: short(wants.len()),
            uses: short(uses.len()),
            to_come: short(to_come),
        });
        self.rows.extend(wants.iter().chain(uses));
    }

    pub fn get(&self, id: ArrivalId) -> Listed<'_> {
        self.listed(&self.heads[id.index()])
    }

    pub fn iter(&self) -> impl Iterator<Item = Listed<'_>> {
        self.heads.iter().map(|head| self.listed(head))
    }

    pub fn awaited(&self) -> impl Iterator<Item = Listed<'_>> {
        self.iter().filter(|arrival| arrival.is_awaited)
    }

    /// The rows of those arrivals that are in this range, unless none of them is awaited.
    pub fn awaited_rows(&self, range: Range<usize>) -> &[Row] {
        let start_of =
            |index| self.heads.get(index).map_or(self.rows.len(), |head: &Head| head.start as usize);
        let is_awaited = self.heads[range.start..].iter().take(range.len()).any(|head| head.to_come > 0);
        if is_awaited { &self.rows[start_of(range.start)..start_of(range.end)] } else { &[] }
    }

    /// One of its wants is no longer awaited. If that was the last, returns its side information.
    pub fn count_down(&mut self, id: ArrivalId) -> &[Row] {
        self.heads[id.index()].to_come -= 1;
        Some(self.get(id)).filter(|arrival| !arrival.is_awaited).map_or(&[], |arrival| arrival.uses)
    }

    fn listed(&self, head: &Head) -> Listed<'_> {
        let (wants, rest) = self.rows[head.start as usize..].split_at(head.wants.into());
        Listed {
            segment: head.segment.into(),
            wants,
            uses: &rest[..head.uses.into()],
            is_awaited: head.to_come > 0,
        }
    }
}
