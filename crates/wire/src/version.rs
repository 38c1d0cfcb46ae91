//! The versions of what is spoken, and how a message names its own.
//!
//! A versioned message begins with a zero byte and then its version. That much never changes, so any release
//! can tell a peer of another version from a broken one before it decodes anything else.

use std::fmt;

/// A set of messages that change together.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Protocol {
    name: &'static str,
    pub version: u8,
}

/// Control messages, a relay's links, and those between workers.
///
/// A new field of a control message needs no new version if both ends can do without it: see
/// [`crate::control`]. Any other change to a message or its meaning does.
pub const NODES: Protocol = Protocol { name: "the nodes' protocol", version: 25 };

/// Between trainers and their worker. It has its own version, since the Python package is often installed
/// apart from the nodes.
pub const TRAINERS: Protocol = Protocol { name: "the trainers' protocol", version: 9 };

/// Frames, and the blocks in them. Each frame names it, since a frame needs no link.
pub const FRAMES: Protocol = Protocol { name: "the frame format", version: 1 };

pub const HEADER_MARK: u8 = 0;
pub const HEADER_BYTES: usize = 2;

impl Protocol {
    pub fn header(self) -> [u8; HEADER_BYTES] {
        [HEADER_MARK, self.version]
    }

    /// Checks the header at the start of a message's body, and returns what follows it.
    pub fn strip_header(self, body: &[u8]) -> Result<&[u8], OtherVersion> {
        match body {
            [HEADER_MARK, version, rest @ ..] => self.check(*version).map(|()| rest),
            _ => Err(OtherVersion { ours: self, theirs: None }),
        }
    }

    pub fn check(self, version: u8) -> Result<(), OtherVersion> {
        if version == self.version { Ok(()) } else { Err(OtherVersion { ours: self, theirs: Some(version) }) }
    }
}

/// The peer speaks a version that this program does not. Displays as one line with the remedy.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub struct OtherVersion {
    pub ours: Protocol,
    /// Absent if the message has no header.
    pub theirs: Option<u8>,
}

impl fmt::Display for OtherVersion {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let Protocol { name, version: ours } = self.ours;
        match self.theirs {
            Some(theirs) => write!(
                f,
                "the peer speaks version {theirs} of {name}, and this program version {ours}; \
                 install one version of reshuffle everywhere"
            ),
            None => write!(
                f,
                "the peer names no version of {name}, and this program speaks version {ours}; \
                 check the address, and install one version of reshuffle everywhere"
            ),
        }
    }
}
