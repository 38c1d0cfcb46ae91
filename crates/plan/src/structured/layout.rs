//! Who holds each sample: its owner and a few helpers, and how that changes from epoch to epoch.

use crate::{
    Epoch, Holding, JobSpec, Membership, NarrowId, Permutation, RandomKey, SizeProfile, WorkerIx,
    independent::IndependentShuffle,
};

/// Helpers are dealt afresh this often, which costs that one epoch up to a pass. It bounds the cost of
/// reaching an epoch, since each layout follows from the one before and so must be replayed.
pub(super) const ERA_EPOCHS: Epoch = 1024;

const VACANT: u16 = u16::MAX;

/// What is the same in all of a job's layouts.
pub(super) struct Rules {
    pub shuffle: IndependentShuffle,
    worker_in_seat: Vec<u16>,
    helper_key: RandomKey,
    pub sizes: SizeProfile,
    workers: u32,
    /// What each worker's helper copies may weigh.
    spare_bytes: u64,
    /// Helpers a sample, on average.
    helpers: f64,
}

impl Rules {
    pub fn new(spec: &JobSpec, members: &Membership) -> Self {
        let workers = members.count();
        let spare_bytes = spec.spare_bytes(workers);
        let shuffle = IndependentShuffle::new(spec, members);
        Self {
            worker_in_seat: shuffle.seat_table(),
            shuffle,
            helper_key: RandomKey::new(spec.seed, "helpers"),
            sizes: spec.sizes.clone(),
            workers,
            spare_bytes,
            helpers: spec.spare.min(f64::from(workers - 1)),
        }
    }

    fn owners(&self, epoch: Epoch) -> Vec<u16> {
        self.deal(self.shuffle.seating(epoch))
    }

    /// Each sample's `rank`-th choice of helper. Every rank divides the corpus evenly among the workers.
    fn helper_choices(&self, rank: usize) -> Vec<u16> {
        self.deal(Permutation::new(self.helper_key.with(rank as u64), self.sizes.narrow_samples()))
    }

    fn deal(&self, seating: Permutation) -> Vec<u16> {
        seating.all().into_iter().map(|seat| self.worker_in_seat[seat as usize]).collect()
    }

    /// How many helpers the sample should have. A fraction of one is spread evenly over the ids and sizes.
    fn helpers_of(&self, sample: NarrowId) -> usize {
        let before = |sample: NarrowId| (f64::from(sample) * self.helpers.fract()) as usize;
        self.helpers as usize + before(sample + 1) - before(sample)
    }
}

/// The holders of every sample at one epoch.
#[derive(Clone)]
pub(super) struct Layout {
    pub epoch: Epoch,
    /// A row for each sample: the owner, the helpers, then vacant places.
    rows: Vec<u16>,
    width: usize,
    /// The bytes of each worker's helper copies.
    helper_bytes: Vec<u64>,
}

impl Layout {
    /// The layout that opens the era of `epoch`. Helpers are seats, so they move with the membership
    /// as little as owners do.
    pub fn opening(rules: &Rules, epoch: Epoch) -> Self {
        let epoch = epoch - epoch % ERA_EPOCHS;
        let (samples, width) = (rules.sizes.narrow_samples(), 1 + rules.helpers.ceil() as usize);
        let rows = vec![VACANT; samples as usize * width];
        let mut layout = Self { epoch, rows, width, helper_bytes: vec![0; rules.workers as usize] };
        for (sample, owner) in (0..).zip(rules.owners(epoch)) {
            layout.row_mut(sample)[0] = owner;
        }

        // Everyone's first choices come before any second choice, since they alone are balanced.
        for place in 1..width {
            let choices = rules.helper_choices(place);
            for sample in (0..samples).rev().filter(|&sample| place <= rules.helpers_of(sample)) {
                layout.offer(rules, sample, choices[sample as usize].into());
            }
        }
        let choices = rules.helper_choices(0);
        for sample in (0..samples).rev() {
            if layout.lacks_helper(rules, sample) {
                let first = u32::from(choices[sample as usize]);
                for next in 0..rules.workers.min(4 * width as u32) {
                    layout.offer(rules, sample, (first + next) % rules.workers);
                }
            }
        }
        layout
    }

    /// Moves on by one epoch of the same era. The new owner keeps the sample and the helpers stay. The
    /// old owner drops it, unless a helper's place is vacant (as when the new owner was a helper) and
    /// it has room to take that place. So no helper copy is ever sent.
    pub fn advance(&mut self, rules: &Rules) {
        self.epoch += 1;
        let mut candidates = Vec::new();
        for (sample, owner) in (0..).zip(rules.owners(self.epoch)) {
            let row = self.row_mut(sample);
            let old_owner = std::mem::replace(&mut row[0], owner);
            if let Some(place) = (1..row.len()).find(|&place| row[place] == owner) {
                row[place] = VACANT;
                row[place..].rotate_left(1);
                self.helper_bytes[usize::from(owner)] -= rules.sizes.estimate(u64::from(sample));
            }
            if self.lacks_helper(rules, sample) {
                candidates.push((sample, old_owner));
            }
        }
        // Largest first, so that the places which stay vacant are those that cost least.
        for &(sample, old_owner) in candidates.iter().rev() {
            self.offer(rules, sample, old_owner.into());
        }
    }

    fn lacks_helper(&self, rules: &Rules, sample: NarrowId) -> bool {
        self.holders(sample).len() <= rules.helpers_of(sample)
    }

    /// Makes `worker` a helper if the sample lacks one and the worker has room.
    fn offer(&mut self, rules: &Rules, sample: NarrowId, worker: WorkerIx) {
        if !self.lacks_helper(rules, sample) || self.holds(worker, sample) {
            return;
        }
        let bytes = self.helper_bytes[worker as usize] + rules.sizes.estimate(u64::from(sample));
        if bytes <= rules.spare_bytes {
            self.helper_bytes[worker as usize] = bytes;
            let place = self.holders(sample).len();
            self.row_mut(sample)[place] = worker as u16;
        }
    }

    fn row_mut(&mut self, sample: NarrowId) -> &mut [u16] {
        &mut self.rows[sample as usize * self.width..][..self.width]
    }

    fn row(&self, sample: NarrowId) -> &[u16] {
        &self.rows[sample as usize * self.width..][..self.width]
    }

    pub fn samples(&self) -> u32 {
        (self.rows.len() / self.width) as u32
    }

    pub fn workers(&self) -> u32 {
        self.helper_bytes.len() as u32
    }

    /// The owner comes first.
    pub fn holders(&self, sample: NarrowId) -> impl ExactSizeIterator<Item = WorkerIx> {
        let row = self.row(sample);
        let vacant = row.iter().rev().take_while(|&&place| place == VACANT).count();
        row[..row.len() - vacant].iter().map(|&worker| worker.into())
    }

    pub fn holds(&self, worker: WorkerIx, sample: NarrowId) -> bool {
        self.row(sample).iter().fold(false, |held, &holder| held | (holder == worker as u16))
    }

    pub fn owner(&self, sample: NarrowId) -> WorkerIx {
        self.holders(sample).next().expect("the owner is the first holder")
    }

    pub fn holdings(&self, worker: WorkerIx) -> Vec<Holding> {
        let places = self.rows.iter().enumerate().filter(|&(_, &holder)| holder == worker as u16);
        let holding = |place: usize| Holding {
            record: ((place / self.width) as u64).into(),
            due: place.is_multiple_of(self.width).then_some(0),
        };
        places.map(|(place, _)| holding(place)).collect()
    }

    /// The workers that hold `sample` here and did not in `before`.
    pub fn new_holders(&self, before: &Self, sample: NarrowId) -> impl Iterator<Item = WorkerIx> {
        self.holders(sample).filter(move |&worker| !before.holds(worker, sample))
    }
}
