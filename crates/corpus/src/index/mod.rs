//! Makes a manifest, or checks that the one already there still describes the corpus.

pub(crate) mod addition;
mod bad_rows;
mod between_sources;
mod classes;
mod files;
mod given;
pub(crate) mod listing;
mod make;
mod options;
mod other_flags;
mod outline;
mod ranking;
pub(crate) mod records;
mod recover;
mod schemas;
mod sorter;
pub(crate) mod split_names;
mod synthetic;
pub(crate) mod tar_indexes;
mod validation;
pub(crate) mod vetter;

pub use addition::{Adding, JobSource, NewFiles, globs_for_own_files};
pub use given::{Strays, check_files, check_files_among, check_files_privately, is_a_bare_folder};
pub use make::{index, index_with_a_draft, remake, set_aside_extension, take_back};
pub use options::IndexOptions;
pub(crate) use outline::Outline;
pub use recover::index_the_oldest;
pub(crate) use sorter::{Rank, Sorter};
