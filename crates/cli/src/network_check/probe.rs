//! What the test's datagrams carry: a kind, and then zeroes up to the size that is wanted.

use reshuffle_multicast::groups::GroupIx;

#[derive(Clone, Copy)]
pub enum Probe {
    /// Shows that this group reaches its members.
    Reach(GroupIx),
    /// Shows that a packet of its size gets through.
    Size,
    /// Stands for a job's frame.
    Stream,
}

impl Probe {
    pub const MIN_BYTES: usize = 3;

    pub fn plaintext(self, bytes: usize) -> Vec<u8> {
        let (kind, group) = match self {
            Self::Reach(group) => (0, group),
            Self::Size => (1, 0),
            Self::Stream => (2, 0),
        };
        let mut plaintext = vec![kind];
        plaintext.extend(group.to_be_bytes());
        plaintext.resize(bytes, 0);
        plaintext
    }

    pub fn read(plaintext: &[u8]) -> Option<Self> {
        match *plaintext {
            [0, high, low, ..] => Some(Self::Reach(GroupIx::from_be_bytes([high, low]))),
            [1, ..] => Some(Self::Size),
            [2, ..] => Some(Self::Stream),
            _ => None,
        }
    }
}
