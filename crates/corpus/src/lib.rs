//! The samples of a job: where they are, what they hash to, and how to read them.
//!
//! [`index()`] reads a [`Location`] once and leaves a [`Manifest`] of keys, sizes and hashes. [`open`] joins
//! the two into a [`Corpus`] for a sender. Calls block, and nothing here writes into a corpus.
//!
//! Whole files, entries of plain tar shards and token windows are read *in place*, by range. Rows, and entries
//! of compressed shards, are *staged*: unpacked once into a local folder, each sample compressed by itself.
//!
//! Each module imports only from those above it:
//!
//! | module | holds |
//! |---|---|
//! | `key`, `seal`, `cache`, `error`, `doubt`, `mount`, `lock`, `progress`, `parallel` | keys, checksummed records, the user's cache, errors, file systems, locks, progress, threads |
//! | `selection`, `file_kind`, `filter` | the settings that say which samples a corpus holds, and what they make of a file |
//! | `synthetic`, `object_url`, `location`, `source` | where files are, and how to list and read them |
//! | `formats` | one module a format, each dividing a file into samples |
//! | `manifest` | the record of all samples |
//! | `staging` | the folder of staged files, and of mirrors of a store's objects |
//! | `hashing` | reading one file for its samples' hashes, and the log of those |
//! | `reader` | reading samples by a manifest |
//! | `mixture` | several named sources as one corpus |
//! | `sharing` | dividing the files among senders, which ask each other for parts of the manifest and for samples |
//! | `index`, `serving` | the entry points: making or checking a manifest; staging and opening a corpus |
//! | `in_store`, `share_sizes` | what reading a store costs, and what has no mirror; the room that shares take |
//! | `key_list`, `view` | the lists of keys that users give; choosing a view's samples by them, and reading those |
//! | `inspect` | reading samples by key, with no job |
//! | [`vet`] | the traits through which indexing has a corpus vetted, and what the vetting may use |

mod cache;
mod doubt;
mod error;
mod file_kind;
mod filter;
mod formats;
mod hashing;
mod in_store;
mod index;
mod inspect;
mod key;
mod key_list;
mod location;
mod lock;
mod manifest;
mod mixture;
mod mount;
mod object_url;
mod open_files;
mod parallel;
mod progress;
mod reader;
mod seal;
mod selection;
mod serving;
mod share_sizes;
mod sharing;
mod source;
mod staging;
mod synthetic;
pub mod vet;
mod view;

pub use cache::{default_staging_root, keep_cache_under_at_worst, manifest_cache};
pub use doubt::Waiver;
pub use error::{Change, CorpusError};
pub use in_store::{SamplesInFiles, StoreContents, Unmirrored};
pub use index::{
    Adding, IndexOptions, JobSource, NewFiles, Strays, check_files, check_files_among, check_files_privately,
    globs_for_own_files, index, index_the_oldest, index_with_a_draft, is_a_bare_folder, remake,
    set_aside_extension, take_back,
};
pub use inspect::{Cursor, Inspector, private_copy, private_manifest_path};
pub use key::quoted;
pub use key_list::{KeyList, Listed};
pub use location::{Location, NamedSource, Sources};
pub use manifest::{
    Edition, MAX_BAD_ROWS, Manifest, SharedManifest, Takedown, TakenSamples, default_manifest_path,
    earlier_manifest_paths, key_under, locate, staging_path,
};
pub use mixture::{Joined, Member};
pub use object_url::ObjectUrl;
pub use parallel::{on_threads, start_the_pool};
pub use progress::{IndexProgress, IndexStage};
pub use selection::{Format, Selection, TokenWindow};
pub use serving::{open, open_among, stage, take_up_share};
pub use share_sizes::{ShareSize, ShareSizes};
pub use sharing::{Activity, Duplex, Guard, ShareServer, Sharing};
pub use source::{
    Content, Patience, Stamp, StorePace, StoreRequest, abandon_store_reads, awaited_request, pace_downloads,
    stop_pacing_downloads, store_bytes, store_pace, store_requests,
};
pub use staging::{
    Erasure, RoomKeeper, StagingDisk, WorkerRoom, claim_copies, delete_outdated_copies, delete_unused_copies,
    mirror_beside, needed_work, needed_write, note_staging_root, room_beside_staged_copies, room_for_copies,
    unstage_for_the_worker,
};
pub use synthetic::Synthetic;
pub use view::{Lists, ViewDraft};
