//! A corpus in an object store or on a web server, through `object_store`.

mod client;
mod failure;

mod markers;
mod raw_pages;
mod requests;
mod source;

pub use source::Objects;
