//! How simulated trainers come by a slice's list, and read it.

use std::{
    collections::BTreeMap,
    sync::{Arc, Mutex},
};

use reshuffle_list::List;
use reshuffle_node::LinkId;
use reshuffle_wire::local::Entry;

use crate::network::Host;

type ByLink = BTreeMap<(Host, LinkId), Arc<List>>;

/// The descriptors that are on their way to one machine's trainers.
#[derive(Clone, Default)]
pub struct Attachments(Arc<Mutex<ByLink>>);

impl Attachments {
    pub fn put(&self, trainer: Host, link: LinkId, list: Arc<List>) {
        self.0.lock().unwrap().insert((trainer, link), list);
    }

    pub fn take(&self, trainer: Host, link: LinkId) -> Option<Arc<List>> {
        self.0.lock().unwrap().remove(&(trainer, link))
    }
}

/// The lists that a trainer has been handed for one slice: one from each of its worker's lives.
#[derive(Default)]
pub struct Lists(Vec<Arc<List>>);

impl Lists {
    pub fn add(&mut self, list: Option<Arc<List>>) {
        self.0.extend(list);
        self.0.dedup();
    }

    pub fn entry(&self, position: usize) -> Option<Entry> {
        self.0.iter().rev().find_map(|list| entry_in(list, position))
    }
}

pub fn entry_in(list: &List, position: usize) -> Option<Entry> {
    list.with_entry(position, |it| Entry {
        key: it.key.into(),
        hash: *it.hash,
        size: it.extents.iter().map(|&(_, len)| len).sum(),
        original_size: it.original_size,
        extents: it.is_readable.then_some(it.extents),
    })
}
