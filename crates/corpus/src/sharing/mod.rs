//! Divides a corpus's files among a job's senders, so that each file is read from the storage by one of them.
//!
//! A file's *holder* indexes it, and keeps its staged copy or its mirror. The others ask the holder for the file's part
//! of the manifest, and later for its samples, which they check against the manifest like any that they read. Any
//! sender does for any file what it is asked, so senders need not agree on who is lost: a disagreement costs a second
//! copy, and nothing else.
//!
//! | module | holds |
//! |---|---|
//! | `deal` | which sender holds which file |
//! | `link`, `peers` | the messages, and calling the other senders until they count as lost |
//! | `server` | answering them |
//! | `parts` | indexing: making a file's part, and gathering all |
//! | `shelf`, `reader` | samples: the copies that this sender holds, and reading from all |

mod deal;
mod link;
mod parts;
mod peers;
mod reader;
mod server;
mod shelf;

use std::{fmt, sync::Arc};

pub use deal::Deal;
pub use link::{Duplex, Guard};
pub use parts::Gathering;
pub use server::ShareServer;

/// A process's view of the senders that share a corpus.
#[derive(Clone)]
pub struct Sharing {
    /// As `HOST:PORT`, in the same order on every machine.
    senders: Arc<[String]>,
    /// Its own number among those, unless it only asks.
    own: Option<(usize, Arc<server::Holder>)>,
    guard: Arc<dyn Guard>,
}

impl Sharing {
    /// `own` is the number of the sender for which this process answers, and the server by which it does.
    pub fn new(senders: &[String], own: Option<(usize, &ShareServer)>, guard: Arc<dyn Guard>) -> Self {
        Self { senders: senders.into(), own: own.map(|(number, server)| (number, server.holder())), guard }
    }

    pub fn is_a_sender(&self) -> bool {
        self.own.is_some()
    }

    /// Whether this sender holds the file while none is lost.
    pub(crate) fn is_own(&self, deal: &Deal, path: &[u8]) -> bool {
        self.own
            .as_ref()
            .is_some_and(|(own, _)| deal.holder(path, self.senders.len(), |_| true) == Some(*own))
    }

    /// Meanwhile, callers that want a copy which is missing are told to come back.
    pub(crate) fn while_staging<T>(&self, stage: impl FnOnce() -> T) -> T {
        match &self.own {
            Some((_, holder)) => holder.while_staging(stage),
            None => stage(),
        }
    }
}

impl fmt::Debug for Sharing {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.senders.fmt(f)
    }
}
