//! One worker's part in one stream.

use crate::{
    Arrival, Epoch, Holding, LastUse, RecordId, SampleId, Scheme, SizeProfile, Stream, WorkerIx,
    grid::Weight, scheme::merge_holdings,
};

#[derive(Clone, Debug)]
pub struct Share {
    pub stream: Stream,
    /// The one that the stream leads to, if that lays a layout.
    pub epoch: Epoch,
    /// What the worker should hold at the end.
    pub holdings: Vec<Holding>,
    /// Empty unless the stream is a step; the other streams offer every holding.
    pub arrivals: Vec<Arrival>,
    /// Whether heavy samples stay beyond the holdings, as far as there is room.
    pub has_keepsakes: bool,
    /// Whether senders send the same packets whatever the worker lacks. Its arrivals then follow from what it holds.
    pub has_fixed_packets: bool,
    pub last_uses: Vec<LastUse>,
    /// The [tile](super::Departure::tile_at) of each sample of the slice, or empty. Only speed depends on it.
    pub tiles: Vec<(SampleId, u16)>,
    /// For an exchange: its last slice. What the coming one lacks of that is kept for its next owners.
    /// A sample is listed once for each of those, in a row.
    pub owed: Vec<SampleId>,
    /// What other workers will come for in later exchanges. It stays as far as there is room.
    pub kept: Vec<SampleId>,
    /// Whether those make way for the coming slice at once. Otherwise it waits for trainers' discards, to spare them.
    pub gives_up_kept: bool,
    /// Samples that a peer may ask for if it has to refill its disk. They stay until their room is wanted.
    pub copies: Vec<SampleId>,
    /// Likewise, from the epoch before the last. They stay only if the budget has room for nearly all. Sorted.
    pub older_copies: Vec<SampleId>,
    /// With readers: for each source, the number after its last id, and how often it is read.
    pub weights: Vec<(u64, Weight)>,
    /// Whether the slice is only one round of what trainers read.
    pub has_rounds: bool,
    /// Whether that is a [round of steps](crate::grid::Grid::has_rounds_of_steps), whose samples only the worker knows.
    pub is_round_of_steps: bool,
    /// Whether the rest of the slice comes with [`Leg::REPEATS`](crate::Leg::REPEATS).
    pub precedes_repeats: bool,
    /// The worker's samples of the validation split. No stream brings them, and they come on top of the spare.
    pub validation: Vec<SampleId>,
}

impl Share {
    /// For a worker that is no member.
    pub const NONE: Self = Self {
        stream: Stream::Step,
        epoch: 0,
        holdings: Vec::new(),
        arrivals: Vec::new(),
        has_keepsakes: false,
        has_fixed_packets: false,
        last_uses: Vec::new(),
        tiles: Vec::new(),
        owed: Vec::new(),
        kept: Vec::new(),
        gives_up_kept: false,
        copies: Vec::new(),
        older_copies: Vec::new(),
        weights: Vec::new(),
        has_rounds: false,
        is_round_of_steps: false,
        precedes_repeats: false,
        validation: Vec::new(),
    };

    /// For a worker that cannot take part: it wants nothing, and keeps what it has for when it can.
    pub fn keeping(held: Vec<RecordId>) -> Self {
        Self {
            holdings: held.into_iter().map(|record| Holding { record, due: None }).collect(),
            ..Self::NONE
        }
    }

    /// For a stream that lays no layout, such as the rest of an epoch.
    pub fn of_slice(stream: Stream, slice: impl Iterator<Item = SampleId>) -> Self {
        Self { stream, holdings: slice.map(|sample| Holding::of(sample, Some(0))).collect(), ..Self::NONE }
    }

    /// This share, and what else is `held` stays for as long as there is room.
    pub fn also_keeping(mut self, held: Vec<RecordId>) -> Self {
        self.holdings.extend(Self::keeping(held).holdings);
        Self { holdings: merge_holdings(self.holdings), ..self }
    }

    /// This share, and all other samples too.
    pub(crate) fn with_whole_corpus(self, samples: u64) -> Self {
        let mut all = Vec::from_iter((0..samples).map(|sample| Holding::of(SampleId(sample), None)));
        self.holdings.iter().for_each(|&holding| all[holding.record.greatest_sample().0 as usize] = holding);
        Self { holdings: all, ..self }
    }

    /// Takes out of `held`, which is in ascending order, most of what a plan for this share would free at once. The plan
    /// then needs no entries for those. `pinned` is what trainers may read.
    pub fn take_useless(
        &self,
        held: &mut Vec<(RecordId, u64)>,
        pinned: impl Iterator<Item = SampleId>,
        sizes: &SizeProfile,
    ) -> Vec<RecordId> {
        let mut is_needed = vec![false; held.len()];
        let mut mark = |mut needed: Vec<RecordId>| {
            if needed.is_empty() {
                return;
            }
            needed.sort_unstable();
            let mut needed = needed.into_iter().peekable();
            for (&(record, _), is_needed) in held.iter().zip(&mut is_needed) {
                while needed.next_if(|&next| next < record).is_some() {}
                *is_needed |= needed.peek() == Some(&record);
            }
        };
        // One list at a time, which spares memory. Most are sorted already.
        for samples in [&self.owed, &self.kept, &self.copies, &self.older_copies, &self.validation] {
            mark(samples.iter().map(|&sample| sample.into()).collect());
        }
        mark(pinned.map(RecordId::from).collect());
        mark(self.holdings.iter().map(|holding| holding.record).collect());
        mark(self.arrivals.iter().flat_map(|it| it.uses.iter().chain(&it.wants)).copied().collect());
        let (mut is_needed, mean_bytes) = (is_needed.into_iter(), sizes.bytes() / sizes.samples().max(1));
        let is_useless = |&mut (_, size): &mut (RecordId, u64)| {
            is_needed.next() == Some(false) && !(self.has_keepsakes && size > mean_bytes)
        };
        let useless = held.extract_if(.., is_useless).map(|(record, _)| record).collect();
        held.shrink_to_fit();
        useless
    }

    pub fn slice(&self) -> impl Iterator<Item = SampleId> {
        self.holdings
            .iter()
            .filter(|holding| holding.due == Some(0))
            .filter_map(|holding| holding.record.sample())
    }

    pub fn new(
        scheme: &mut dyn Scheme,
        stream: Stream,
        epoch: Epoch,
        worker: WorkerIx,
        samples: u64,
    ) -> Self {
        if let Stream::Owners | Stream::Exchange = stream {
            let holdings = scheme.slice(epoch, worker).into_iter().map(|sample| Holding::of(sample, Some(0)));
            return Self { stream, holdings: holdings.collect(), ..Self::NONE };
        }
        let arrivals = if stream == Stream::Step { scheme.arrivals(epoch, worker) } else { Vec::new() };
        let holdings = scheme.holdings(epoch, worker);
        let (has_keepsakes, last_uses) =
            (stream == Stream::Step && scheme.has_keepsakes(), scheme.last_uses(stream, epoch, worker));
        let share = Self { stream, epoch, holdings, arrivals, has_keepsakes, last_uses, ..Self::NONE };
        if stream == Stream::Everything { share.with_whole_corpus(samples) } else { share }
    }
}
