//! Working out the next slice of short samples while the coming one is copied. After the release, the links would be idle
//! for as long as that takes. If the job goes another way the work is lost, and no plan ever waits for it.

use reshuffle_plan::{Epoch, JobSpec, Layout, Membership, WorkerIx};

use super::{
    plan::{ComingSlice, SlicePlan},
    tiles::Tiling,
};

pub struct ForeseeTask {
    pub(super) spec: JobSpec,
    pub(super) epoch: Epoch,
    pub(super) members: Membership,
    pub(super) us: WorkerIx,
    pub(super) tiling: Tiling,
    /// The last such task's, if that was for the same job and members.
    pub(super) layout: Option<Box<dyn Layout>>,
}

pub struct Foreseen {
    pub(super) slice: ComingSlice,
    /// As [`Tiling::tiles`].
    pub(super) tiles: Vec<u16>,
    pub(super) layout: Box<dyn Layout>,
}

impl ForeseeTask {
    pub fn run(self) -> Foreseen {
        let Self { spec, epoch, members, us, tiling, layout } = self;
        let (mut layout, portion) =
            (layout.unwrap_or_else(|| reshuffle_plan::layout(&spec, &members)), epoch.into());
        let plan = match spec.grid {
            Some(_) => SlicePlan::of_readers(&spec, &portion, &members, us),
            None => SlicePlan::plain(layout.slice(epoch, us)),
        };
        let slice = ComingSlice { spec, portion, members, plan };
        Foreseen { tiles: slice.tiles(tiling, us, &mut *layout), slice, layout }
    }
}
