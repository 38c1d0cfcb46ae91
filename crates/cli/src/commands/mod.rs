//! One module for each subcommand, with its flags and its `run`.

mod added_source;
pub mod bench;
mod changing_corpus;
pub mod check_network;
pub mod corpus;
mod corpus_keeping;
pub mod credentials;
pub mod demo;
pub mod index;
pub mod init;
pub mod master;
pub mod members;
mod missed_changes;
pub mod node;
pub mod open;
pub mod plan;
pub mod relay;
pub mod report;
pub mod run;
pub mod sender;
mod sender_corpus;
pub mod show;
pub mod slice;
pub mod status;
pub mod up;
pub mod worker;
mod worker_folder;
