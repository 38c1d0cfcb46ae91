//! The interface of the vetting: the traits that indexing calls, and the parts of this crate that their implementations
//! need to read a corpus. Only the crate `reshuffle-vetting` should import from here.

pub use crate::{
    doubt::{Doubt, DoubtKind},
    file_kind::{
        FileKind, Sidecar, TOKEN_INDEXES, extension, file_name, folder_of, has_ending, hash_of_checksums,
        is_container, is_countable, is_litdata_chunk, split_compression,
    },
    filter::Filter,
    formats::{
        Columns, Contents, Context, Excluded, Exclusions, Extent, FormatError, Input, ListedFile, MdsIndex,
        NamedHash, Partitioning, TokenHeader, TokenIndex, TokenType, UsualEnds, no_width, parquet_summary,
        read_pieces,
    },
    hashing::{ByPath, IndexedFile},
    index::{
        addition::{AdditionVetter, Offer, root_of, training_files},
        listing::names,
        records::{Saved, under},
        split_names::{
            HELD_OUT, SplitName, TESTS, is_held_out, is_training, names_a_split, names_training, split_of,
        },
        tar_indexes::{counted_by, find_orphan},
        vetter::{
            ByHolders, HashesOf, LaterChecks, ListedCorpus, NewVetter, Outside, ReadCorpus, Verdict, Vetted,
            Vetter,
        },
    },
    key::printable,
    manifest::{Files, Origin, scan},
    parallel::on_threads,
    progress::ProgressMeter,
    seal::seal,
    source::{Companion, File, Renamed, Source, Stamp, Storage, connect},
    staging::FILES_AT_ONCE,
};
