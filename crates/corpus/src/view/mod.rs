//! Views: jobs on some of a corpus's samples. Their files are the module `manifest`'s. See journal/views.md.

mod choose;
mod corpus;
mod draft;
mod shards;

pub use choose::Lists;
pub(crate) use corpus::ViewCorpus;
pub use draft::ViewDraft;
