//! What senders must supply between peers, who keep what they have read for as long as there is room.
//!
//! A full disk gives up the source that is read least, and of that the lowest ids. Each pass has a fresh order, so a
//! round reads equal shares of what each round of the pass before has read. Amounts here are shares of one source.

use std::{cmp::Reverse, mem, ops::Range};

use reshuffle_plan::{Epoch, SLACK_DIVISOR};

use crate::{disk::keeps_older_copies, job::Job};

/// Earlier rounds are taken as one, which bounds the time for a source that is hardly read.
const MOST_ROUNDS_BEFORE: u64 = 256;

/// The supply of one source in one epoch.
#[derive(Clone, Copy, Default)]
pub(super) struct Supply {
    pub by_senders: f64,
    pub by_workers: f64,
}

/// For each of these epochs, each source's supply.
pub(super) fn supplies(job: &Job, budget_bytes: f64, epochs: Range<Epoch>) -> Vec<Vec<Supply>> {
    let (rounds, workers) = (job.spec.rounds(), f64::from(job.members.count()));
    let first = epochs.start.saturating_sub(MOST_ROUNDS_BEFORE.div_ceil(rounds.into()));
    let listed = job.spec.grid.as_ref().expect("the job has readers").sources_of(&job.spec.sizes);
    let mut sources = Vec::from_iter(listed.into_iter().enumerate().map(|(number, (source, ids))| {
        let on_disks = OnDisks::after(source.weight.as_f64() * first as f64);
        (number, source.weight, job.spec.sizes.estimate_range(ids).max(1) as f64, on_disks)
    }));
    sources.sort_by_key(|&(_, weight, ..)| Reverse(weight));

    let mut all = vec![vec![Supply::default(); sources.len()]; (epochs.end - first) as usize];
    for (epoch, supplies) in (first..).zip(&mut all) {
        for round in 0..rounds {
            let mut room_bytes = budget_bytes;
            for (number, weight, bytes, on_disks) in &mut sources {
                let read = on_disks.read(weight.as_f64() / f64::from(rounds), workers);
                let sent = if (epoch, round) == (0, 0) {
                    read.missing
                } else {
                    read.missing * read.copies / read.distinct
                };
                supplies[*number].by_senders += sent;
                supplies[*number].by_workers += (read.copies - sent) * copied_share(job, budget_bytes, epoch);
                room_bytes -= read.copies * *bytes * (1.0 + 1.0 / SLACK_DIVISOR as f64);
            }
            for (.., bytes, on_disks) in &mut sources {
                room_bytes -= on_disks.shrink_to(room_bytes / *bytes) * *bytes;
            }
        }
    }
    all.split_off((epochs.start - first) as usize)
}

/// The share of a slice that its worker does not hold already. If each epoch is one pass, a disk has the last slice, as
/// much of the one before as fits, and a third if it keeps that for refills.
fn copied_share(job: &Job, budget_bytes: f64, epoch: Epoch) -> f64 {
    let (spec, own_share) = (&job.spec, 1.0 / f64::from(job.members.count()));
    let keeps_a_third = keeps_older_copies(job, (spec.epoch_samples() as f64 * own_share) as usize);
    let earlier_slices = if spec.has_plain_epochs() { 1 + u64::from(keeps_a_third) } else { 0 };
    let (mut lacked, mut room) = (1.0 - own_share, budget_bytes / spec.epoch_bytes().max(1) as f64 - 1.0);
    for age in 0..earlier_slices.min(epoch.saturating_sub(1)) {
        // What such a slice adds to the newer ones is the same share that is lacked so far.
        let kept = (room / lacked.max(f64::EPSILON)).clamp(0.0, 1.0);
        if age == 0 || kept >= 1.0 - 1.0 / SLACK_DIVISOR as f64 {
            (room, lacked) = (room - kept * lacked, lacked * (1.0 - kept * own_share));
        }
    }
    lacked
}

/// The samples that were last read in one round.
#[derive(Clone, Copy)]
struct Generation {
    amount: f64,
    /// Of that amount.
    kept_share: f64,
}

/// One source on all workers' disks together. No generation has less kept than an older one.
struct OnDisks {
    /// What this pass has yet to read, oldest first.
    unread: Vec<Generation>,
    /// What it has read before the round in hand.
    read: Vec<Generation>,
    /// What that round has read, in this pass and only in the last.
    in_hand: f64,
    in_hand_of_last_pass: f64,
}

/// What one round reads.
#[derive(Default)]
struct Reading {
    distinct: f64,
    /// Of that, what was on no disk.
    missing: f64,
    /// Counting a sample once for each worker that reads it.
    copies: f64,
}

impl OnDisks {
    fn after(passes: f64) -> Self {
        let unread = Generation { amount: 1.0 - passes.fract(), kept_share: passes.floor().min(1.0) };
        let read = Generation { amount: passes.fract(), kept_share: 1.0 };
        Self { unread: vec![unread], read: vec![read], in_hand: 0.0, in_hand_of_last_pass: 0.0 }
    }

    fn read(&mut self, passes: f64, workers: f64) -> Reading {
        let whole = |amount: f64| (amount > 0.0).then_some(Generation { amount, kept_share: 1.0 });
        self.unread.extend(whole(mem::take(&mut self.in_hand_of_last_pass)));
        self.read.extend(whole(mem::take(&mut self.in_hand)));
        let (mut reading, mut left) = (Reading::default(), passes);
        while left > 0.0 {
            let unread = self.unread.iter().map(|it| it.amount).sum::<f64>() + self.in_hand_of_last_pass;
            let (share, amount) = ((left / unread).min(1.0), left.min(unread));
            let repeated = share * self.in_hand_of_last_pass;
            if repeated > 0.0 {
                reading.copies += repeated * (1.0 - reading.copies / reading.distinct / workers);
            }
            for generation in &mut self.unread {
                reading.missing += share * generation.amount * (1.0 - generation.kept_share);
                generation.amount *= 1.0 - share;
            }
            reading.distinct += amount - repeated;
            reading.copies += amount - repeated;
            self.in_hand_of_last_pass -= repeated;
            self.in_hand += amount;
            left -= amount;
            if share == 1.0 {
                (self.unread, self.in_hand_of_last_pass) =
                    (mem::take(&mut self.read), mem::take(&mut self.in_hand));
            }
        }
        reading
    }

    /// Lowers the greatest kept shares until all but the round in hand fits in `room`. Returns what that takes.
    fn shrink_to(&mut self, room: f64) -> f64 {
        let mut younger: f64 = self.unread.iter().chain(&self.read).map(|it| it.amount).sum();
        let mut taken = 0.0;
        for it in self.unread.iter_mut().chain(&mut self.read) {
            it.kept_share = it.kept_share.min((room - taken).max(0.0) / younger.max(it.amount));
            taken += it.kept_share * it.amount;
            younger -= it.amount;
        }
        taken
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use reshuffle_plan::RandomKey;

    use super::*;

    #[test]
    fn shares_agree_with_a_count_of_single_samples() {
        const SAMPLES: usize = 20_000;
        for (weight, room) in [(0.3, 0.0), (0.3, 0.4), (0.5, 0.45), (0.125, 0.3), (0.8, 0.1)] {
            let passes = (0..3).flat_map(|pass| {
                let mut order = Vec::from_iter(0..SAMPLES);
                RandomKey::new(pass, "a pass").shuffle(&mut order);
                order
            });
            let (mut on_disks, mut held) = (OnDisks::after(0.0), BTreeSet::new());
            for round in Vec::from_iter(passes).chunks_exact((weight * SAMPLES as f64) as usize) {
                let round = BTreeSet::from_iter(round.iter().copied());
                let missing = round.difference(&held).count() as f64 / SAMPLES as f64;
                assert!((on_disks.read(weight, 1.0).missing - missing).abs() < 0.01, "{weight} in {room}");
                on_disks.shrink_to(room);
                held = (&held - &round)
                    .into_iter()
                    .rev()
                    .take((room * SAMPLES as f64) as usize)
                    .chain(round)
                    .collect();
            }
        }
    }
}
