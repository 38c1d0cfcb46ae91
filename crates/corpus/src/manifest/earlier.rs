//! Converts the summaries of manifests that 0.1.0 (version 5) and 0.2.0 (version 6) wrote.
//!
//! The types here are those layouts, and must not change. Version 6 is version 5 followed by [`Additions`].

use std::{collections::BTreeSet, num::NonZeroU32};

use reshuffle_plan::{Classes, SizeProfile};
use serde::Deserialize;

use super::format::{FIRST_VERSION, FileNote, Files, Findings, Origin, StagedFile, Summary};
use crate::{
    Format, Selection, Synthetic, TokenWindow,
    formats::{Conversions, Encoding},
    seal::unseal,
    source::File,
};

#[derive(Deserialize)]
struct StoredSummary {
    digest: [u8; 32],
    sizes: SizeProfile,
    slot_bytes: usize,
    salt: u64,
    origin: StoredOrigin,
}

#[derive(Deserialize)]
enum StoredOrigin {
    Synthetic { samples: u64, mean_bytes: u64, sigma: f64, seed: u64 },
    Files(Box<StoredFiles>),
}

#[derive(Deserialize)]
struct StoredFiles {
    format: Format,
    exclude: BTreeSet<String>,
    validation: BTreeSet<String>,
    columns: BTreeSet<String>,
    /// A window's tokens, and the bytes of each.
    window: Option<(NonZeroU32, NonZeroU32)>,
    skips_metadata: bool,
    fingerprint: u128,
    without_samples: Vec<File>,
    staged: Vec<StagedFile>,
    compressor: String,
    _schema: Option<String>,
    classes: Classes,
}

#[derive(Default, Deserialize)]
struct Additions {
    train_on: BTreeSet<String>,
    ending: Vec<u8>,
    by_stored_size: bool,
    is_relabelled: bool,
    notices: Vec<String>,
    notes: Vec<StoredNote>,
}

#[derive(Deserialize)]
struct StoredNote {
    path: Vec<u8>,
    left_out: u64,
    context: u64,
}

pub fn summary(sealed: &[u8], version: u8) -> Option<Summary> {
    let ((stored, additions), encoding) = match version {
        FIRST_VERSION => ((unseal(sealed, 0)?, Additions::default()), Encoding::V1),
        _ => (unseal(sealed, 0)?, Encoding::V2),
    };
    let StoredSummary { digest, sizes, slot_bytes, salt, origin } = stored;
    let origin = match origin {
        StoredOrigin::Synthetic { samples, mean_bytes, sigma, seed } => {
            Origin::Synthetic(Synthetic::new(samples, mean_bytes, sigma, seed))
        }
        StoredOrigin::Files(stored) => Origin::Files(files(*stored, additions, encoding)),
    };
    Some(Summary { digest, sizes, slot_bytes, salt, origin })
}

fn files(stored: StoredFiles, additions: Additions, encoding: Encoding) -> Files {
    let selection = Selection {
        format: stored.format,
        exclude: stored.exclude,
        validation: stored.validation,
        columns: stored.columns,
        window: stored
            .window
            .map(|(tokens, token_bytes)| TokenWindow { tokens, token_bytes: Some(token_bytes) }),
        train_on: additions.train_on,
    };
    let note = |StoredNote { path, left_out, context }| {
        (path, FileNote { left_out, context, ..FileNote::default() })
    };
    let findings = Findings {
        ending: additions.ending,
        by_stored_size: additions.by_stored_size,
        is_relabelled: additions.is_relabelled,
        notices: additions.notices,
        notes: additions.notes.into_iter().map(note).collect(),
        ..Findings::default()
    };
    Files {
        selection,
        skips_metadata: stored.skips_metadata,
        fingerprint: stored.fingerprint,
        without_samples: stored.without_samples,
        staged: stored.staged,
        tallies: Vec::new(),
        compressor: stored.compressor,
        schemas: Vec::new(),
        conversions: Conversions::new(),
        classes: stored.classes,
        encoding,
        findings,
    }
}
