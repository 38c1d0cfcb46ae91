//! What a job with rounds or weights may send, if it has no faults. Its epochs have several legs, and unequal bytes.

use std::collections::{BTreeMap, BTreeSet};

use reshuffle_plan::{
    Epoch, Leg, Membership, Needs, Route, SEGMENTS, SampleId, SendingOrder, StorageMap, bits, grid::Weight,
};
use reshuffle_wire::control::{Goal, Release};

use super::{Verdict, ensure, slices::Slices};

/// A disk that a heavy round fills gives up a few records, and a rank that runs ahead fetches a few samples.
const FETCHED_DIVISOR: u64 = 20;

#[derive(Default)]
pub struct LegWatch {
    /// The packets' bytes of each leg that senders were given, if every worker wants them all.
    planned: BTreeMap<(Epoch, Leg), u64>,
    /// In the epochs so far.
    read: BTreeSet<SampleId>,
    /// Of those draws, the ones that no peer need have had.
    unkept_bytes: u64,
}

impl LegWatch {
    pub fn began(&mut self, Goal { stream, epoch, leg, .. }: Goal, members: &Membership, slices: &Slices) {
        self.planned.entry((epoch, leg)).or_insert_with(|| {
            let mut map = StorageMap::new(members.count(), slices.spec.sizes.clone());
            (0..members.count()).for_each(|worker| map.set(worker, Needs::NO_EXCEPTIONS));
            let (mut layout, mut bytes) = (reshuffle_plan::layout(&slices.spec, members), 0);
            for segment in 0..SEGMENTS {
                layout.broadcasts(
                    &map,
                    Route { stream, epoch, leg },
                    SendingOrder::Any,
                    segment,
                    &mut |block| {
                        let size = |at: usize| slices.corpus.label_of(block.samples[at]).size;
                        bytes += block.packets.iter().filter_map(|&it| bits(it).map(size).max()).sum::<u64>();
                    },
                );
            }
            bytes
        });
    }

    /// `sent_bytes` are those of all packets so far, now that the release's slices are whole.
    pub fn check(
        &mut self,
        release: &Release,
        sent_bytes: u64,
        most_bytes_fetched_early: u64,
        has_peers: bool,
        slices: &mut Slices,
    ) -> Verdict {
        let drawn = slices.dealt(&release.portion(), &release.members)?.slices.concat();
        let (spec, corpus, epoch) = (&slices.spec, &slices.corpus, release.epoch);
        let grid = spec.grid.as_ref().expect("the job has readers");
        let disk_bytes = (grid.unread_slices() + spec.spare) * spec.epoch_bytes() as f64;
        // What a thinned source does not read must fit beside the slice.
        let is_thinned =
            (0..=epoch).any(|at| grid.sources.iter().any(|it| grid.weight_in(at, it) < Weight::ONE));
        let idle_bytes = spec.spare * spec.epoch_bytes() as f64;
        let corpus_bytes = spec.sizes.bytes() as f64;
        let has_room = disk_bytes >= 1.5 * corpus_bytes && (!is_thinned || idle_bytes >= corpus_bytes);
        let is_kept = |sample: &SampleId| has_room && self.read.contains(sample);
        self.unkept_bytes += corpus.bytes_of(drawn.iter().filter(|it| !is_kept(it)));
        self.read.extend(drawn);

        let least_bytes = corpus.bytes_of(&self.read) + spec.sizes.validation_bytes();
        let due_bytes = if has_peers {
            self.unkept_bytes
        } else {
            self.planned.range(..=(epoch, Leg::END)).map(|it| it.1).sum()
        };
        let most_bytes = due_bytes + due_bytes / FETCHED_DIVISOR + spec.sizes.validation_bytes();
        let most_bytes = most_bytes + most_bytes_fetched_early;
        ensure!(
            (least_bytes..=most_bytes).contains(&sent_bytes),
            "legs: up to epoch {epoch} senders sent {sent_bytes} bytes of packets, not {least_bytes} to {most_bytes}"
        );
        Ok(())
    }
}
