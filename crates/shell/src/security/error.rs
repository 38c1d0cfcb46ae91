//! Why a peer is not accepted, and how it is told.

use std::{io, net::SocketAddr};

use bytes::Bytes;
use reshuffle_wire::{
    access::{Forbidden, Role},
    control::{FromMaster, Order},
    message,
};

/// A link failed because of how its ends are set up, which trying again does not cure.
#[derive(Debug, thiserror::Error)]
pub enum SecurityError {
    #[error(
        "{0} is beyond loopback; give --credentials DIR (make them with `reshuffle credentials DIR`), \
         or --insecure to let in anyone who can reach the job"
    )]
    BeyondLoopback(SocketAddr),
    #[error("{0} has other credentials than these; give every node its part of the same --credentials")]
    OtherCredentials(String),
    #[error("{0} runs without credentials; give --credentials to every node, or to none")]
    NoCredentials(String),
    #[error("{address} has credentials of this job, but not the {expected}'s; check what listens there")]
    WrongRole { address: String, expected: Role },
    #[error(
        "another user's process listens at {0}; use another port, or run this as that user, \
         or give both the same --credentials"
    )]
    OtherUser(String),
    #[error(
        "refused a caller of another user; run it as the job's user, or give both the same --credentials"
    )]
    CallerOfOtherUser,
    #[error("refused a caller: {0}")]
    Forbidden(Forbidden),
}

impl SecurityError {
    /// Finds one inside an I/O error.
    pub fn within(error: &io::Error) -> Option<&Self> {
        error.get_ref()?.downcast_ref()
    }

    /// The address that was dialled, if the cause may be this node's own flags as well as whoever listens there.
    pub(crate) fn mismatch_at(&self) -> Option<&str> {
        match self {
            Self::OtherCredentials(address) | Self::NoCredentials(address) | Self::OtherUser(address) => {
                Some(address)
            }
            Self::BeyondLoopback(_)
            | Self::WrongRole { .. }
            | Self::CallerOfOtherUser
            | Self::Forbidden(_) => None,
        }
    }
}

impl From<SecurityError> for io::Error {
    fn from(error: SecurityError) -> Self {
        Self::other(error)
    }
}

/// The message that tells a caller why it is turned away before any state machine has heard from it.
pub(crate) fn refusal(line: String) -> Bytes {
    message::encode(&FromMaster { term: Default::default(), order: Order::Refused(line) })
}
