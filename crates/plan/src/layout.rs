//! All that a node asks of a job's plan, whether or not the job has readers.

use smallvec::SmallVec;

use crate::{
    Broadcast, Budget, DiskLimit, Epoch, JobSpec, Leg, Membership, ReadingOrder, RecordId, SampleId, Scheme,
    Share, StorageMap, Stream, WorkerIx, grid_layout::GridLayout,
};

/// One stream, and where it leads.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Route {
    pub stream: Stream,
    pub epoch: Epoch,
    pub leg: Leg,
}

/// The order in which a plain stream goes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SendingOrder {
    Any,
    /// Segment `k` carries the `k`-th part of every slice, so that trainers can begin meanwhile.
    /// With readers, it leaves out what is read only before this step.
    Reading(crate::grid::Step),
}

/// Who trains on, holds and is sent what, under one membership. Methods take `&mut self` only to keep caches.
pub trait Layout: Send {
    /// What `worker` trains on in `epoch`, in training order.
    fn slice(&mut self, epoch: Epoch, worker: WorkerIx) -> Vec<SampleId>;

    /// Says that [`Self::keepers`] will be asked about a few epochs many times, so that it keeps what it works out for each.
    fn expect_many_batches(&mut self) {}

    /// Who is the last to have been given each of `samples` to train on, once a leg has been delivered.
    fn keepers(&mut self, epoch: Epoch, leg: Leg, samples: &[SampleId]) -> Vec<Option<WorkerIx>>;

    /// The workers whose slices have the sample in a leg's round, each once.
    fn owners(&mut self, epoch: Epoch, leg: Leg, sample: SampleId) -> SmallVec<[WorkerIx; 8]>;

    /// The part of `worker` in a stream. `held` is what its disk has, sorted.
    fn share(&mut self, route: Route, worker: WorkerIx, held: &[RecordId]) -> Share;

    fn budget(&self, limit: DiskLimit, worker: WorkerIx) -> Budget;

    /// One segment of a stream, for those workers that want it.
    fn broadcasts(
        &mut self,
        map: &StorageMap,
        route: Route,
        order: SendingOrder,
        segment: u32,
        emit: &mut dyn FnMut(Broadcast),
    );

    /// What [`Stream::Owners`] carries of these samples, in their order, for those workers that want it.
    fn to_owners(&mut self, map: &StorageMap, route: Route, samples: &[SampleId]) -> Vec<Broadcast>;
}

/// `spec` must be [valid](JobSpec::is_valid).
pub fn layout(spec: &JobSpec, members: &Membership) -> Box<dyn Layout> {
    if spec.grid.is_some() {
        return Box::new(GridLayout::new(spec, members));
    }
    let scheme = crate::scheme(spec, members);
    Box::new(SchemeLayout { spec: spec.clone(), members: members.clone(), scheme, reading_order: None })
}

/// The layout of a job without readers. Each of its epochs is one leg.
struct SchemeLayout {
    spec: JobSpec,
    members: Membership,
    scheme: Box<dyn Scheme>,
    /// The reading order of this epoch, while its stream goes in that order.
    reading_order: Option<(Epoch, ReadingOrder)>,
}

impl Layout for SchemeLayout {
    fn slice(&mut self, epoch: Epoch, worker: WorkerIx) -> Vec<SampleId> {
        crate::slice(&mut *self.scheme, &self.spec, &self.members, epoch, worker)
    }

    fn keepers(&mut self, epoch: Epoch, _: Leg, samples: &[SampleId]) -> Vec<Option<WorkerIx>> {
        self.scheme.owners(epoch, samples).into_iter().map(Some).collect()
    }

    fn owners(&mut self, epoch: Epoch, _: Leg, sample: SampleId) -> SmallVec<[WorkerIx; 8]> {
        self.scheme.owners(epoch, &[sample]).into()
    }

    fn share(&mut self, route: Route, worker: WorkerIx, _: &[RecordId]) -> Share {
        Share::new(&mut *self.scheme, route.stream, route.epoch, worker, self.spec.sizes.samples())
    }

    fn budget(&self, limit: DiskLimit, _: WorkerIx) -> Budget {
        Budget::new(limit, &self.spec, self.members.count())
    }

    fn broadcasts(
        &mut self,
        map: &StorageMap,
        Route { stream, epoch, .. }: Route,
        order: SendingOrder,
        segment: u32,
        emit: &mut dyn FnMut(Broadcast),
    ) {
        self.reading_order.take_if(|(of, _)| order == SendingOrder::Any || *of != epoch);
        if order == SendingOrder::Any {
            return map.broadcasts(&mut *self.scheme, stream, epoch, segment, emit);
        }
        let new = || (epoch, ReadingOrder::new(&self.spec, &self.members, epoch));
        map.broadcasts_in(&self.reading_order.get_or_insert_with(new).1, stream, segment, emit);
    }

    fn to_owners(&mut self, map: &StorageMap, route: Route, samples: &[SampleId]) -> Vec<Broadcast> {
        let owned = samples.iter().zip(self.scheme.owners(route.epoch, samples));
        owned.filter_map(|(&sample, owner)| map.plain(sample, [owner].into_iter())).collect()
    }
}
