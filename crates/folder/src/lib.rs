//! Folders that are held open: a job's, a master's and a worker's.

mod claim;
mod handle;
mod swap;

pub use self::{
    claim::{ClaimError, Parents},
    handle::Folder,
    swap::overwrite,
};
