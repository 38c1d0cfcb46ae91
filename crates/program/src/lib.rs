//! What the program's commands share: flags and settings, logs, indexing, and nodes as child processes.

pub mod advice;
mod change_files;
pub mod corpus;
pub mod course;
pub mod departure;
pub mod eraser;
pub mod flags;
pub mod host;
pub mod huge_pages;
pub mod indexing;
pub mod job_corpus;
pub mod kept_changes;
pub mod logging;
pub mod mix_report;
pub mod moves;
pub mod namesakes;
pub mod nodes;
pub mod other_jobs;
pub mod pinning;
pub mod ports;
pub mod progress;
pub mod publishing;
pub mod reached;
pub mod readers;
pub mod security;
pub mod settings;
pub mod sharing;
pub mod side_files;
pub mod takedowns;
mod takedowns_found;
pub mod unchosen_eraser;
pub mod units;
pub mod views;

/// The exit code for bad input, which restarting would not cure.
pub const REFUSED: u8 = 2;
