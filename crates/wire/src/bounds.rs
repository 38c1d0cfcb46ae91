//! How long a message to the master may be. The master keeps what its callers say of themselves, and nothing limits how
//! many they are. So every message is short, whatever fields it gains, unless this file says what bounds it instead.

use crate::control::{RoleInfo, ToMaster};

/// About what a link costs anyway.
const SHORT_BYTES: usize = 64 << 10;

pub fn is_within_bounds(message: &ToMaster, bytes: usize) -> bool {
    let exempt_bytes = match message {
        // The master keeps only so many bytes of checkpoints for all who are no members.
        ToMaster::Checkpoint(checkpoint) => checkpoint.text_bytes(),
        ToMaster::Hello { role, .. } => match &**role {
            RoleInfo::Worker(info) => info.course.checkpoint().map_or(0, |it| it.text_bytes()),
            RoleInfo::Sender { .. } | RoleInfo::Relay { .. } => 0,
        },
        // Kept only for members.
        ToMaster::Needs { .. } | ToMaster::NeedsPage { .. } => bytes,
        // A record is asked for, and kept only in place of another.
        ToMaster::Vote(_) => bytes,
        // It is only compared.
        ToMaster::AskCorpus { selection, .. } => selection.len(),
        // From operators and masters, who are trusted.
        ToMaster::ChangeMembers { .. }
        | ToMaster::ChangeCorpus(_)
        | ToMaster::TakeIn { .. }
        | ToMaster::Ballot(_) => bytes,
        _ => 0,
    };
    bytes <= exempt_bytes + SHORT_BYTES
}
