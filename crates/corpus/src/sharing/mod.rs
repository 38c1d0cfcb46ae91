//! Divides a corpus's files among a job's senders, so that each file is read from the storage by one of them.
//!
//! A file's *holder* indexes it, and keeps its staged copy or its mirror. The others ask the holder for the file's part
//! of the manifest, and later for its samples, which they check against the manifest like any that they read. Any
//! sender does for any file what it is asked, so senders need not agree on who is lost: a disagreement costs a second
//! copy, and nothing else.
//!
//! | module | holds |
//! |---|---|
//! | `view`, `deal` | who the senders are, and which sender holds which file |
//! | `link`, `peers` | the messages, and calling the other senders until they count as lost |
//! | `black_holes` | the size of packets on a link |
//! | `server`, `activity` | answering them, unless this sender's own work is stuck |
//! | `task`, `parts`, `checksums`, `gathering` | indexing and checking: asking for a file's part, making it, and gathering all |
//! | `stripes` | passing the parts of a large file to their holders as it is read |
//! | `manifests` | passing the finished manifest on |
//! | `shelf`, `single_reads`, `reader` | samples: the copies that this sender holds, and reading from all |

mod activity;
mod black_holes;
mod checksums;
mod deal;
mod gathering;
mod link;
mod manifests;
mod parts;
mod peers;
mod reader;
mod server;
mod shelf;
mod single_reads;
mod stripes;
mod task;
mod view;

pub use activity::Activity;
pub use deal::{Deal, Stripe};
pub use gathering::Gathering;
pub use link::{Duplex, Guard};
pub use reader::{SharedCorpus, read_alone};
pub use server::ShareServer;
pub use task::{Part, Purpose};
pub use view::Sharing;
