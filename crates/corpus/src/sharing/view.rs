//! Who shares a corpus, as one process sees it.

use std::{fmt, sync::Arc, time::SystemTime};

use super::{
    deal::Deal,
    link::Guard,
    peers::Roll,
    server::{self, ShareServer},
};
use crate::{Manifest, manifest::Origin};

/// A process's view of the senders that share a corpus.
#[derive(Clone)]
pub struct Sharing {
    /// As `HOST:PORT`, in the same order on every machine.
    pub(super) senders: Arc<[String]>,
    /// This sender's own number among those, unless it only asks.
    pub(super) own: Option<(usize, Arc<server::Holder>)>,
    pub(super) guard: Arc<dyn Guard>,
    /// The bytes that each sender holds of the sources before this one.
    loads: Arc<[u64]>,
    pub(super) roll: Arc<Roll>,
}

impl Sharing {
    /// `own` is the number of the sender for which this process answers, and the server by which it does.
    pub fn new(senders: &[String], own: Option<(usize, &ShareServer)>, guard: Arc<dyn Guard>) -> Self {
        let own = own.map(|(number, server)| (number, server.holder()));
        Self {
            senders: senders.into(),
            own,
            guard,
            roll: Arc::default(),
            loads: vec![0; senders.len()].into(),
        }
    }

    pub fn own_number(&self) -> Option<u32> {
        self.own.as_ref().map(|(number, _)| *number as u32)
    }

    pub fn is_a_sender(&self) -> bool {
        self.own.is_some()
    }

    pub(crate) fn loads(&self) -> &[u64] {
        &self.loads
    }

    /// For the source that follows all of this manifest's. Small sources would otherwise all go to the first sender.
    #[must_use]
    pub fn after(&self, manifest: &Manifest) -> Self {
        match manifest.whole().origin() {
            Origin::Files(files) => {
                Self { loads: Deal::of_indexed(files, &self.loads).loads().into(), ..self.clone() }
            }
            _ => manifest.whole().parts().iter().fold(self.clone(), |it, part| it.after(&part.manifest)),
        }
    }

    /// Returns the view for this source, and moves `sharing` on to the next.
    pub fn next_for(sharing: &mut Option<Self>, source: &Manifest) -> Option<Self> {
        sharing.as_mut().map(|it| std::mem::replace(it, it.after(source)))
    }

    /// Whether this sender holds the file while none is lost.
    pub(crate) fn is_own(&self, deal: &Deal, path: &[u8]) -> bool {
        self.own.as_ref().is_some_and(|(own, _)| deal.holder(path, |_| true) == Some(*own))
    }

    /// Meanwhile, callers that want a copy which is missing are told to come back, for as long as progress is noted.
    pub(crate) fn while_staging<T>(&self, stage: impl FnOnce() -> T) -> T {
        match &self.own {
            Some((_, holder)) => holder.staging.during(stage),
            None => stage(),
        }
    }

    pub(crate) fn note_staging_progress(&self) {
        self.own.iter().for_each(|(_, holder)| holder.staging.note_progress());
    }

    /// Whether this sender has read any file for the others.
    pub(crate) fn has_read(&self) -> bool {
        self.own.as_ref().is_some_and(|(_, holder)| holder.parts.has_read())
    }

    /// Why this sender could not read or keep a file that it was asked for, and whose path `matters`.
    pub(crate) fn failure(&self, matters: impl Fn(&[u8]) -> bool) -> Option<String> {
        self.own.as_ref()?.1.parts.failure(matters)
    }

    /// When this sender began to answer the others.
    pub(crate) fn started_at(&self) -> Option<SystemTime> {
        self.own.as_ref().map(|(_, holder)| holder.started_at)
    }
}

impl fmt::Debug for Sharing {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.senders.fmt(f)
    }
}
