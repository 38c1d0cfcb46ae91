//! A corpus in an object store or on a web server, through `object_store`.

mod client;
mod failure;

mod source;
mod traffic;

pub use source::Objects;
