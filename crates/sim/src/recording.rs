//! The form in which a run's inputs to one machine are recorded, as examples for the fuzzer.

use serde::{Deserialize, Serialize};

/// One input of a fuzz target, cut into the parts that are fed one by one.
pub type Pieces = Vec<Vec<u8>>;

/// A piece is the microseconds since the last one, then this, then any message. Links are counted among
/// those that are open.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub enum Step {
    Poll,
    Accept,
    Receive { link: u8 },
    Close { link: u8 },
    ReceiveFromPeer { link: u8 },
}

/// A value in postcard's encoding, which steps, files and a relay's messages use.
pub fn compact(value: &impl serde::Serialize) -> Vec<u8> {
    postcard::to_stdvec(value).expect("writing to a Vec cannot fail")
}
