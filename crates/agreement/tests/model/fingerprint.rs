//! A state's hash. Two states have the same if they differ only by a renaming of the workers, of their folders and
//! processes, or of the ballots in a way that keeps their order.

use reshuffle_agreement::{BallotNumber, Seat};

use crate::state::{FIRST_LEDGER, PLACES, Place, State};

#[derive(Default)]
struct Hash {
    value: u64,
    /// The folders and processes so far. Each is hashed as its position here.
    marks: [u64; 32],
    mark_count: usize,
}

impl Hash {
    /// SplitMix64's finalizer.
    fn add(&mut self, word: u64) {
        let mut x = (self.value ^ word).wrapping_add(0x9e37_79b9_7f4a_7c15);
        x = (x ^ x >> 30).wrapping_mul(0xbf58_476d_1ce4_e5b9);
        x = (x ^ x >> 27).wrapping_mul(0x94d0_49bb_1331_11eb);
        self.value = x ^ x >> 31;
    }

    fn add_seat(&mut self, seat: Option<Seat>) {
        let word = match seat {
            None => 0,
            Some(Seat::UNRECORDED) => 1,
            Some(it) => self.label(it.folder.0) << 16 | self.label(!u64::from(it.process.0)) << 8 | 2,
        };
        self.add(word);
    }

    fn label(&mut self, mark: u64) -> u64 {
        self.marks[self.mark_count] = mark;
        let position = self.marks.iter().position(|&it| it == mark).expect("it was just put there");
        self.mark_count = self.mark_count.max(position + 1);
        position as u64
    }
}

pub fn fingerprint(state: &State) -> u64 {
    let numbers = state.numbers();
    let rank =
        |number: BallotNumber| number.generation.0 << 8 | numbers.partition_point(|&it| it <= number) as u64;
    let add_place = |hash: &mut Hash, place: Place| {
        let Some(node) = &state.nodes[place] else { return };
        let record = node.holder.record().map_or(0, |record| record.payload as u64 + 1);
        hash.add_seat(Some(node.seat));
        hash.add(u64::from(node.backups) << 32 | record << 16 | rank(node.holder.promised()));
        for attempt in state.attempts.iter().flatten() {
            hash.add_seat(attempt.answers[place].map(|(seat, _)| seat));
            let is_latecomer = !attempt.ballot.is_proposed() && attempt.began_before(node.seat);
            hash.add(attempt.answers[place].map_or(is_latecomer.into(), |(_, progress)| progress as u64));
        }
    };
    let of_name = |name: usize| {
        let mut hash = Hash::default();
        (2 * name..2 * name + 2).for_each(|place| add_place(&mut hash, place));
        state.records.iter().flat_map(|it| &it.lists).for_each(|list| hash.add_seat(list[name]));
        hash.value
    };
    let names = (0..FIRST_LEDGER / 2).filter(|name| state.nodes[2 * name].is_some());
    let mut hash = Hash::default();
    hash.add(names.map(of_name).fold(0, u64::wrapping_add));
    (FIRST_LEDGER..PLACES).for_each(|place| add_place(&mut hash, place));
    for it in state.records.iter() {
        hash.add(
            (it.record.ancestors.len() as u64) << 40
                | u64::from(it.record.is_committed) << 32
                | u64::from(it.line) << 16
                | rank(it.record.number),
        );
    }
    for attempt in &state.attempts {
        hash.add(attempt.as_ref().map_or(0, |it| {
            u64::from(it.saw_blank_ledger) << 32 | it.latest.map_or(0, rank) << 16 | rank(it.ballot.number())
        }));
    }
    for (copy, attempt) in state.copies.iter().zip(&state.attempts) {
        let seen = attempt
            .as_ref()
            .map_or(0, |it| it.latest_copy.map_or(0, rank) << 1 | u64::from(it.has_heard_standby));
        hash.add(seen << 32 | copy.record().map_or(0, |it| rank(it.number)) << 16 | rank(copy.promised()));
    }
    hash.add(state.faults_left.iter().fold(state.ballots_left.into(), |word, &it| word << 8 | u64::from(it)));
    hash.add(state.all_faults_left.into());
    hash.value
}
