//! A corpus in an object store or on a web server, through `object_store`.

mod awaited;
mod client;
mod connections;
mod download_pace;
mod failure;
mod login;
mod lone_object;
mod lone_requests;
mod markers;
mod passing_errors;
mod probe;
mod range;
mod raw_pages;
mod redact;
mod requests;
mod retry;
mod source;
mod throttle;
mod tolerant;
mod traffic;
mod versions;

pub use awaited::{StoreRequest, awaited_request};
pub use download_pace::{pace_downloads, stop_pacing_downloads};
pub use lone_object::{Content, LoneObject};
pub use source::Objects;
pub use traffic::{StorePace, abandon_store_reads, store_bytes, store_pace, store_requests};
