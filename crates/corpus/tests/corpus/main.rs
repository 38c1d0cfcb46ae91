//! The crate from outside. One program, so that it is linked once.

mod conformance;
mod folders;
mod large;
mod pinning;
mod s3;
mod shards;
mod sharing;
mod staging;
mod support;
mod synthetic;
mod views;
