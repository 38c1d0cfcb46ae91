//! How long a message from a worker, a sender or a relay may be. A node keeps what its callers say, and nothing limits how
//! many they are. So every message is short, whatever fields it gains, unless this file says what bounds it instead.
//! A raw tail of samples does not count: windows and queues go by its bytes.

use reshuffle_plan::Membership;

use crate::{
    control::{RoleInfo, ToMaster},
    message::{DecodeError, Malformed},
    peer::{FromPeer, ToPeer},
    relay::{FromRelay, ToRelay},
    voucher::Claim,
};

/// About what a link costs anyway.
pub const SHORT_BYTES: usize = 64 << 10;

pub trait Bounded: Sized {
    /// How many of the message's `bytes` something else bounds.
    fn exempt_bytes(&self, _bytes: usize) -> usize {
        0
    }
}

/// Passes on what was `read` from this body, unless it is too long.
pub fn check<'a, M: Bounded>(body: &[u8], read: (M, &'a [u8])) -> Result<(M, &'a [u8]), DecodeError> {
    let bytes = body.len() - read.1.len();
    let is_short = bytes <= read.0.exempt_bytes(bytes) + SHORT_BYTES;
    Ok(is_short.then_some(read).ok_or(Malformed("message: it is too long"))?)
}

impl Bounded for ToPeer {}
impl Bounded for FromPeer {}

/// The most that a claim takes on a link, and so a voucher or a verdict too. Their lists are counted as they are read.
const CLAIM_BYTES: usize = size_of::<Claim>() + 2;

impl Bounded for ToRelay {
    fn exempt_bytes(&self, _: usize) -> usize {
        match self {
            Self::CheckLabels { claims, .. } => claims.len() * CLAIM_BYTES,
            Self::Burst(envelope) if envelope.to.listed() <= Membership::MAX_WORKERS => {
                envelope.to.link_bytes()
            }
            _ => 0,
        }
    }
}

impl Bounded for FromRelay {
    fn exempt_bytes(&self, _: usize) -> usize {
        CLAIM_BYTES
            * match self {
                Self::LabelsChecked { verdict: Some(it), .. } => {
                    it.wrong_labels.len() + it.new_vouchers.len()
                }
                Self::Vouchers(vouchers) => vouchers.len(),
                _ => 0,
            }
    }
}

impl Bounded for ToMaster {
    fn exempt_bytes(&self, bytes: usize) -> usize {
        match self {
            // The master keeps only so many bytes of checkpoints for all who are no members.
            Self::Checkpoint(checkpoint) => checkpoint.text_bytes(),
            Self::Hello { role, .. } => match &**role {
                RoleInfo::Worker(info) => info.course.checkpoint().map_or(0, |it| it.text_bytes()),
                RoleInfo::Sender { .. } | RoleInfo::Relay { .. } => 0,
            },
            // Kept only for members.
            Self::Needs { .. } | Self::NeedsPage { .. } => bytes,
            // A record is asked for, and kept only in place of another.
            Self::Vote(_) => bytes,
            // Only its drops are kept, and only if a master has sealed them.
            Self::ShowDrops { .. } => bytes,
            // It is only compared.
            Self::AskCorpus { selection, .. } => selection.len(),
            // From operators and masters, who are trusted.
            Self::ChangeMembers { .. }
            | Self::ChangeCorpus(_)
            | Self::TakeIn { .. }
            | Self::LetGo(_)
            | Self::Ballot(_) => bytes,
            _ => 0,
        }
    }
}
