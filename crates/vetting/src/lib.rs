//! Refuses a corpus, or an addition to a job, that is probably not what the user means.
//!
//! The checks go by names, by the lists that other tools leave, and by counts, so they may err. Most therefore raise a
//! doubt that a flag settles. Indexing knows them only through the traits in [`reshuffle_corpus::vet`].
//!
//! | module | holds |
//! |---|---|
//! | `checks` | one module for each check of a corpus, and in `vetter` their order |
//! | `overlap` | which files and samples of a place a job has already, and what the user says of those in question |
//! | `addition` | which files join a job, or why none do |

mod addition;
mod checks;
mod overlap;

pub use checks::vetter;
pub use overlap::Verdicts;
