//! A corpus in an object store or on a web server, through `object_store`.

mod client;
mod failure;

mod requests;
mod source;
mod truncation;

pub use source::Objects;
