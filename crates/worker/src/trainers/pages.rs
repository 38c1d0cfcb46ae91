//! Sending a slice's entries a page at a time, as the trainer asks for them. So neither a message nor what waits
//! to be sent grows with the slice.

use std::{collections::BTreeMap, sync::Arc};

use reshuffle_node::{LinkId, Outbox};
use reshuffle_plan::SampleId;
use reshuffle_wire::local::{Entry, Response, SliceHeader};

const PAGE_ENTRIES: usize = 8192;
const PAGE_BYTES: usize = 2 << 20;

/// What a request is answered with.
pub enum Answer {
    Message(Response),
    /// A slice, and its samples in order.
    Slice(SliceHeader, Arc<[SampleId]>),
}

/// The listings that have begun, and how far each has got.
#[derive(Default)]
pub struct Pages(BTreeMap<LinkId, (Arc<[SampleId]>, usize)>);

#[derive(Clone, Copy, PartialEq)]
pub enum Sent {
    /// No listing is under way on that link.
    Nothing,
    Page,
    LastPage,
}

impl Pages {
    /// Sends the answer, and of a slice the first page.
    pub fn answer(
        &mut self,
        link: LinkId,
        answer: Answer,
        entry: impl Fn(SampleId) -> Option<Entry>,
        out: &mut Outbox,
    ) -> Sent {
        self.0.remove(&link);
        match answer {
            Answer::Message(response) => _ = out.send(link, &response),
            Answer::Slice(header, samples) => {
                out.send(link, &Response::Slice(header));
                self.0.insert(link, (samples, 0));
            }
        }
        self.send_next(link, entry, out)
    }

    pub fn send_next(
        &mut self,
        link: LinkId,
        entry: impl Fn(SampleId) -> Option<Entry>,
        out: &mut Outbox,
    ) -> Sent {
        let Some((samples, position)) = self.0.get_mut(&link) else { return Sent::Nothing };
        let page = one_page(samples[*position..].iter().copied().map(entry));
        *position += page.len();
        if !page.is_empty() {
            out.send(link, &Response::Entries(page));
        }
        if *position < samples.len() {
            return Sent::Page;
        }
        self.0.remove(&link);
        Sent::LastPage
    }

    pub fn hung_up(&mut self, link: LinkId) {
        self.0.remove(&link);
    }
}

/// As many of the first entries as make a page.
pub fn one_page(entries: impl Iterator<Item = Option<Entry>>) -> Vec<Option<Entry>> {
    let (mut page, mut bytes) = (Vec::new(), 0);
    for entry in entries {
        if let Some(Entry { key, extents, .. }) = &entry {
            bytes += key.len() + extents.as_deref().map_or(0, size_of_val);
        }
        page.push(entry);
        if page.len() == PAGE_ENTRIES || bytes >= PAGE_BYTES {
            break;
        }
    }
    page
}
