//! What grows with the job is in no greeting. A machine names such a *parcel* by its hash, and the head asks one of the
//! machines that name it. So the bytes to the head go by how many different ones there are, and not by the machines.

use std::fmt;

use bytes::Bytes;
use reshuffle_agreement::{BallotNumber, RunId, Voters};
use reshuffle_plan::{JobId, Membership};
use reshuffle_wire::{
    control::{JoiningId, LaunchId},
    message::{read_control, write_control},
    record::JobRecord,
};
use serde::{Deserialize, Deserializer, Serialize, Serializer, de};

use super::protocol::{Arrival, Rival};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ParcelId {
    hash: [u64; 4],
    pub bytes: usize,
}

/// A job's record or a machine's [`Lists`], encoded. It is passed on as it is.
#[derive(Clone, Debug, PartialEq)]
pub struct Parcel(Bytes);

impl Parcel {
    pub fn of(contents: &impl Serialize) -> Self {
        let mut bytes = Vec::new();
        write_control(contents, &mut bytes);
        Self(bytes.into())
    }

    pub fn id(&self) -> ParcelId {
        let hash = blake3::hash(&self.0);
        let words = hash.as_bytes().as_chunks().0;
        ParcelId { hash: std::array::from_fn(|at| u64::from_le_bytes(words[at])), bytes: self.0.len() }
    }

    /// A drop list takes up to 64 times its bytes once it is opened.
    pub fn open<T: de::DeserializeOwned>(&self) -> Option<T> {
        Some(read_control(&self.0).ok()?.0)
    }
}

impl Serialize for Parcel {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_bytes(&self.0)
    }
}

impl<'de> Deserialize<'de> for Parcel {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        struct Visitor;

        impl de::Visitor<'_> for Visitor {
            type Value = Parcel;

            fn expecting(&self, f: &mut fmt::Formatter) -> fmt::Result {
                f.write_str("bytes")
            }

            fn visit_bytes<E>(self, bytes: &[u8]) -> Result<Parcel, E> {
                Ok(Parcel(Bytes::copy_from_slice(bytes)))
            }
        }

        deserializer.deserialize_bytes(Visitor)
    }
}

/// What the head must know of a machine's copy of its job's record.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct HeldRecord {
    pub parcel: ParcelId,
    pub run: RunId,
    pub number: BallotNumber,
    pub job: JobId,
    /// The digest of the job's manifest.
    pub corpus: [u8; 32],
    /// As [`JobSpec::changes_mark`](reshuffle_plan::JobSpec::changes_mark).
    pub changes: u64,
    pub has_drops: bool,
    /// The joining that it has for this machine's worker.
    pub joining: Option<JoiningId>,
}

impl HeldRecord {
    pub fn of(record: &JobRecord, worker: Option<&str>) -> (Self, Parcel) {
        let (parcel, spec) = (Parcel::of(record), &record.payload.spec);
        let held = Self {
            parcel: parcel.id(),
            run: record.run,
            number: record.number,
            job: spec.id(),
            corpus: spec.corpus,
            changes: spec.changes_mark(),
            has_drops: !spec.removals().is_empty(),
            joining: worker.and_then(|it| record.payload.roster.joining_of(it)),
        };
        (held, parcel)
    }
}

/// The lists of workers and of launches in an [`Arrival`]. The machines of one launch have the same.
#[derive(Default, Serialize, Deserialize)]
pub struct Lists {
    members: Option<Membership>,
    follows: Vec<LaunchId>,
    given_up: Vec<LaunchId>,
    released: Option<Membership>,
    voters: Vec<Voters>,
    rivals: Vec<Rival>,
}

impl Lists {
    /// Leaves a placeholder for each. Absent if the machine has been in no launch.
    pub fn take_from(arrival: &mut Arrival) -> Option<Parcel> {
        use std::mem::{replace, take};

        let placeholder = || Membership::numbered(1).expect("one worker is enough");
        let mut lists = Self { rivals: take(&mut arrival.rivals), ..Self::default() };
        if let Some(last) = &mut arrival.last {
            lists.members = Some(replace(&mut last.members, placeholder()));
            (lists.follows, lists.given_up) = (take(&mut last.follows), take(&mut last.given_up));
        }
        lists.released = arrival.released.as_mut().map(|it| replace(&mut it.members, placeholder()));
        lists.voters = arrival.vote.as_mut().map(|it| take(&mut it.voters)).unwrap_or_default();
        let parcel = lists.members.is_some().then(|| Parcel::of(&lists));
        arrival.lists = parcel.as_ref().map(Parcel::id);
        parcel
    }

    /// The lists of workers are shared, and not copied.
    pub fn restore_to(&self, arrival: &mut Arrival) {
        if let Some((last, members)) = arrival.last.as_mut().zip(self.members.clone()) {
            (last.members, last.follows, last.given_up) =
                (members, self.follows.clone(), self.given_up.clone());
        }
        if let Some((released, members)) = arrival.released.as_mut().zip(self.released.clone()) {
            released.members = members;
        }
        arrival.vote.iter_mut().for_each(|it| it.voters.clone_from(&self.voters));
        (arrival.rivals, arrival.lists) = (self.rivals.clone(), None);
    }
}
