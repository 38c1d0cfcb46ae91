//! The release after a drop's first waits until the staging folders are rid of its samples.

use reshuffle_wire::erasure::{self, ErasureReport};

use super::Director;
use crate::wording::clipped;

impl Director {
    /// The nodes that are still erasing. One that is gone, or has tried and failed, holds nothing up.
    pub(super) fn still_erasing(&self) -> Vec<&String> {
        let serial = self.state.serial() + 1;
        if self.state.open_serial() != serial
            || !self.job.as_ref().is_some_and(|job| erasure::is_due_by(&job.spec, serial))
        {
            return Vec::new();
        }
        // The link runs on only if the next release has the same drops due.
        let sent_for = self.sending().map(|delivery| delivery.serial);
        let is_behind = |report: &ErasureReport| report.serial != serial && Some(report.serial) != sent_for;
        let senders = self.senders().filter(|(_, report)| report.erasure.as_ref().is_none_or(is_behind));
        let workers =
            self.members().filter(|(_, slot)| slot.report.iter().flat_map(|it| &it.erasure).any(is_behind));
        senders.map(|(name, _)| name).chain(workers.map(|(name, _)| name)).collect()
    }
}

pub(super) fn problem_of(report: Option<&ErasureReport>) -> Option<String> {
    report?.problem.clone()
}

pub(super) fn clip(report: Option<ErasureReport>) -> Option<ErasureReport> {
    report.map(|it| ErasureReport { problem: it.problem.map(clipped), ..it })
}
