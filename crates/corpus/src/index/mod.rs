//! Makes a manifest, or checks that the one already there still describes the corpus.

mod addition;
mod bad_rows;
mod classes;
mod files;
mod given;
mod held_out;
mod listing;
mod make;
mod options;
mod other_flags;
mod outline;
mod overlap;
mod ranking;
mod records;
mod recover;
mod schemas;
mod sorter;
mod synthetic;
mod tar_indexes;
mod validation;
mod vetting;

pub use addition::{Adding, NewFiles, globs_for_own_files};
pub use given::{Strays, check_files, is_a_bare_folder};
pub use make::{index, remake, set_aside_from, take_back};
pub use options::IndexOptions;
pub(crate) use outline::Outline;
pub use overlap::{JobSource, Verdicts};
pub use recover::index_the_oldest;
pub(crate) use sorter::{Rank, Sorter};
