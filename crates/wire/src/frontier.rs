//! How far a job with readers has come, where its last release does not tell.

use reshuffle_plan::Epoch;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

/// The epoch after the highest that the job has released in its present order. Absent if that is the one after its
/// last release, as it is until the job goes back or changes its order.
///
/// It takes no bytes in a binary format, so that the records and seals of 0.3.0 stay valid. Whoever writes a record in
/// one appends [`Decisions::trailer`](crate::record::Decisions::trailer).
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Frontier(pub Option<Epoch>);

impl Frontier {
    pub fn is_implied(&self) -> bool {
        self.0.is_none()
    }
}

impl Serialize for Frontier {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        if serializer.is_human_readable() {
            self.0.serialize(serializer)
        } else {
            serializer.serialize_unit()
        }
    }
}

impl<'de> Deserialize<'de> for Frontier {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        match deserializer.is_human_readable() {
            true => Option::deserialize(deserializer).map(Self),
            false => <()>::deserialize(deserializer).map(|()| Self(None)),
        }
    }
}
