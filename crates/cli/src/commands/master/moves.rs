//! Whether a job may go from the place that its record names to this master's `--manifest`.

use std::{sync::Mutex, time::Instant};

use anyhow::{Result, bail};
use reshuffle_master::{LEASE, LookFailure, Saved};
use reshuffle_plan::grid::TakenDrops;
use reshuffle_program::{moves::objection_to_line, pinning::ManifestPlace, takedowns::Takedowns};

use super::takedown_looks::{Outcome, failure_of, locked};

/// The nodes' protocol of 0.5.0. Up to that, a job could be given another place without its record taking that.
const LAST_WITH_TWO_PLACES: u8 = 24;

/// For a master with no `--manifest`. Fails if the last one in its folder had another than the record.
pub fn rule_out_two_places(saved: &Saved) -> Result<()> {
    let (home, last) =
        (saved.holder.record().and_then(|it| it.payload.home.as_ref()), &saved.logbook.corpus.pinned);
    let is_old = saved.logbook.protocol.is_none_or(|it| it <= LAST_WITH_TWO_PLACES);
    let Some(home) = home.filter(|&it| is_old && !last.is_empty() && it != last) else { return Ok(()) };
    bail!(
        "the job's record names {home}, and its last master here had --manifest {last}; give --manifest {home} or, if \
         it has moved, --manifest {last} --moved-from {home}"
    )
}

pub struct Move {
    moved_from: Option<ManifestPlace>,
    /// Since when the former place has been asked in vain.
    asked_since: Mutex<Option<Instant>>,
}

impl Move {
    pub fn new(moved_from: Option<ManifestPlace>) -> Self {
        Self { moved_from, asked_since: Mutex::default() }
    }

    /// Fails unless the line leads from the record's `home` to this `place`, or to none.
    pub fn check_the_line(
        &self,
        home: &ManifestPlace,
        place: Option<&ManifestPlace>,
    ) -> Result<(), LookFailure> {
        let objection =
            objection_to_line(home, place, self.moved_from.as_ref()).map_err(|it| failure_of(&it))?;
        objection.map_or(Ok(()), |line| Err(LookFailure::Refused(line)))
    }

    /// Fails unless all that is down at `home` is among `ours`, which are down at the new place. A home that fails is
    /// tried for the lease, and then counts as gone.
    pub fn check_the_takedowns(
        &self,
        home: &ManifestPlace,
        ours: &TakenDrops,
        drops_of: impl FnOnce(&Takedowns) -> Outcome,
    ) -> Result<(), LookFailure> {
        if locked(&self.asked_since).get_or_insert_with(Instant::now).elapsed() >= LEASE {
            tracing::warn!(
                "{home} does not answer, so nothing has checked that its takedowns have moved too"
            );
            return Ok(());
        }
        let mut former = Takedowns::beside(home);
        let failure = former.catch_up().err().filter(|_| !home.is_shown_absent()).map(|it| failure_of(&it));
        let verdict = match failure {
            None => Ok(()),
            Some(LookFailure::Unreachable(cause)) => Err(LookFailure::Unreachable(format!(
                "the job first asks its former place, for up to {} s: {cause}",
                LEASE.as_secs()
            ))),
            Some(LookFailure::Unusable(cause) | LookFailure::Refused(cause)) => {
                Err(LookFailure::Refused(format!(
                    "this job had --manifest {home}, whose takedowns cannot be read: {cause}. If all of them have moved, \
                 delete {home} too"
                )))
            }
        };
        if !matches!(verdict, Err(LookFailure::Unreachable(_))) {
            *locked(&self.asked_since) = None;
        }
        if !former.is_empty() && !ours.has_all_of(&drops_of(&former)?) {
            *locked(&self.asked_since) = None;
            return Err(LookFailure::Refused(format!(
                "samples of this job are taken down from {home}, and this line would not heed that; give --manifest \
                 {home} or, if the manifest has moved, bring the files beside it along"
            )));
        }
        verdict
    }
}
