//! Where a job keeps its changes, as its record has it.

use serde::{Deserialize, Deserializer, Serialize, Serializer};

/// The `--manifest` of a job with readers, so that a master which is given another, or none, can tell. Absent if the
/// job has none, and in records up to 0.3.0.
///
/// Like the [`Frontier`](crate::frontier::Frontier), it takes no bytes in a binary format, and goes in the trailer.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Home(pub Option<String>);

impl Home {
    pub fn is_absent(&self) -> bool {
        self.0.is_none()
    }
}

impl Serialize for Home {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        if serializer.is_human_readable() {
            self.0.serialize(serializer)
        } else {
            serializer.serialize_unit()
        }
    }
}

impl<'de> Deserialize<'de> for Home {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        match deserializer.is_human_readable() {
            true => Option::deserialize(deserializer).map(Self),
            false => <()>::deserialize(deserializer).map(|()| Self(None)),
        }
    }
}
