//! Folders that are held open: a job's, a master's and a worker's.

mod bad_sectors;
mod claim;
mod compare;
mod handle;
mod owner;
mod shell_word;
mod swap;

pub use self::{
    claim::{ClaimError, NoLocks, Parents},
    compare::have_the_same_bytes,
    handle::Folder,
    owner::{
        belongs_to_another_user, copy, create_anew, create_folder, create_parents, no_follow, open_input,
        open_or_create, open_output, read_input, refuse_planted, refuse_taken_name, withhold, write_output,
    },
    shell_word::shell_word,
    swap::overwrite,
};
pub use bad_sectors::{avoiding_bad_sectors, is_bad_sector};
