//! A job record as its difference from one that the receiver holds. A record lists every worker and every worker
//! holds it, so whole records would make each release cost the square of their number.

use reshuffle_agreement::{BallotNumber, Term};
use serde::{Deserialize, Serialize};
use zstd::zstd_safe::{CCtx, CParameter, DCtx, compress_bound, get_frame_content_size};

use crate::{
    message::{MAX_MESSAGE_BYTES, read_compact, write_compact},
    record::JobRecord,
};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Patch {
    /// The number of the record that it applies to. Absent if it needs none.
    base: Option<BallotNumber>,
    number: BallotNumber,
    /// The record, compressed with its base as the dictionary.
    delta: Vec<u8>,
}

impl Patch {
    /// From `base`, or from nothing, to `record`.
    pub fn between(base: Option<&JobRecord>, record: &JobRecord) -> Self {
        // No ballot made a record of term 0. It was converted from an earlier format, and its copies may differ.
        let base = base.filter(|base| base.run == record.run && base.number.term > Term(0));
        let (dictionary, mut bytes) = (dictionary(base), Vec::new());
        write_compact(record, &mut bytes);
        let (mut context, mut delta) = (CCtx::create(), Vec::with_capacity(compress_bound(bytes.len())));
        (context.set_parameter(CParameter::EnableLongDistanceMatching(true)))
            .and_then(|_| context.ref_prefix(&dictionary))
            .and_then(|_| context.compress2(&mut delta, &bytes))
            .expect("there is room for it");
        Self { base: base.map(|base| base.number), number: record.number, delta }
    }

    /// Of the record that it yields.
    pub fn number(&self) -> BallotNumber {
        self.number
    }

    /// Absent if it is for another record than `held`, or makes no sense.
    pub fn apply(&self, held: Option<&JobRecord>) -> Option<JobRecord> {
        let dictionary = dictionary(match self.base {
            Some(number) => Some(held.filter(|held| held.number == number)?),
            None => None,
        });
        let length = get_frame_content_size(&self.delta).ok()??.min(MAX_MESSAGE_BYTES as u64);
        let (mut context, mut bytes) = (DCtx::create(), Vec::with_capacity(length as usize));
        context.ref_prefix(&dictionary).and_then(|_| context.decompress(&mut bytes, &self.delta)).ok()?;
        let (record, _): (JobRecord, _) = read_compact(&bytes).ok()?;
        let makes_sense = record.payload.spec.is_valid() && record.payload.serial() < u64::MAX / 2;
        (makes_sense && record.number == self.number).then_some(record)
    }
}

/// What all copies of a record share, whether or not they are known to be committed.
fn dictionary(base: Option<&JobRecord>) -> Vec<u8> {
    let mut bytes = Vec::new();
    base.into_iter().for_each(|base| write_compact(&base.clone().committed(), &mut bytes));
    bytes
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use proptest::prelude::*;
    use reshuffle_agreement::{FolderMark, ProcessMark, RunId, Seat};
    use reshuffle_plan::{JobSpec, Membership, SchemeKind, SizeProfile};

    use super::*;
    use crate::{
        job_state::Release,
        message::{read_control, write_control},
        record::Decisions,
    };

    fn record(count: u64, members: Membership, released: Option<Membership>, process: u32) -> JobRecord {
        let spec = JobSpec::of_sizes(SchemeKind::Ring, 2.0, SizeProfile::of(4, |_| 10));
        let seats = |process| {
            let seat = Seat { folder: FolderMark(7), process: ProcessMark(process) };
            Arc::new(members.names().iter().map(|name| (name.clone(), seat)).collect())
        };
        let release = released.map(|members| Release { serial: count, epoch: 3, checkpoint: None, members });
        JobRecord {
            number: BallotNumber { term: Term(1), count, ..BallotNumber::default() },
            voters: seats(process),
            earlier_voters: (0..process).map(seats).collect(),
            ..JobRecord::origin(
                RunId(1),
                Decisions { release, ..Decisions::first(None, spec, members.clone()) },
            )
        }
    }

    fn records() -> impl Strategy<Value = JobRecord> {
        let members =
            || prop::collection::btree_set("w[0-4]", 1..4).prop_map(|it| Membership::new(it).unwrap());
        (0..3u64, members(), prop::option::of(members()), 0..3u32)
            .prop_map(|(count, members, released, process)| record(count, members, released, process))
    }

    fn encoded(patch: &Patch) -> Vec<u8> {
        let mut bytes = Vec::new();
        write_control(patch, &mut bytes);
        bytes
    }

    proptest! {
        #[test]
        fn a_patch_yields_its_record_from_its_base_and_from_no_other(base in records(), new in records(), other in records()) {
            let (patch, _): (Patch, _) = read_control(&encoded(&Patch::between(Some(&base), &new))).unwrap();
            prop_assert_eq!(patch.apply(Some(&base)), Some(new.clone()));
            prop_assert!(other.number == base.number || patch.apply(Some(&other)).is_none());
            prop_assert_eq!(Patch::between(None, &new).apply(Some(&other)), Some(new));
        }
    }

    #[test]
    fn a_release_costs_each_of_4000_workers_as_much_as_each_of_two() {
        let bytes = [2, 4000].map(|workers| {
            let members = Membership::numbered(workers).unwrap();
            let [base, new] = [1, 2].map(|count| record(count, members.clone(), Some(members.clone()), 0));
            encoded(&Patch::between(Some(&base), &new)).len()
        });
        assert_eq!(bytes[0], bytes[1]);
    }
}
