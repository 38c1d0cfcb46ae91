//! Whether a job may go from its former place to this master's `--manifest`.

use std::{sync::Mutex, time::Instant};

use anyhow::{Result, bail};
use reshuffle_master::{Departure, LEASE, LookFailure, Saved};
use reshuffle_plan::grid::TakenDrops;
use reshuffle_program::{
    moves::{ChangesOfJob, objection_to_line},
    pinning::ManifestPlace,
    takedowns::Takedowns,
};
use reshuffle_wire::status::CorpusPaths;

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
    paths: CorpusPaths,
    trying: Mutex<Option<Trying>>,
}

/// The former place has been asked in vain.
#[derive(Clone)]
struct Trying {
    since: Instant,
    /// Why the files beside its manifest could not be read, if that itself was found the last time.
    withheld: Option<String>,
}

impl Move {
    pub fn new(moved_from: Option<ManifestPlace>, paths: CorpusPaths) -> Self {
        Self { moved_from, paths, trying: Mutex::default() }
    }

    /// Fails unless the line leads from the job's `home` to this `place`, or to none.
    pub fn check_the_line(
        &self,
        home: &ManifestPlace,
        place: Option<&ManifestPlace>,
    ) -> Result<(), LookFailure> {
        let objection =
            objection_to_line(home, place, self.moved_from.as_ref()).map_err(|it| failure_of(&it))?;
        objection.map_or(Ok(()), |line| Err(LookFailure::Refused(line)))
    }

    /// Fails unless the job, at the new `place` with these `drops`, has all takedowns and changes that it would have at
    /// `home`. A home that fails is tried for the lease, and then counts as gone unless its manifest answers.
    pub fn check_nothing_stays(
        &self,
        home: &ManifestPlace,
        place: Option<&ManifestPlace>,
        job: &Departure,
        drops: &TakenDrops,
        drops_of: impl FnOnce(&Takedowns) -> Outcome,
    ) -> Result<(), LookFailure> {
        let unreadable = |cause: &str| {
            LookFailure::Refused(format!(
                "this job had --manifest {home}, whose takedowns or changes cannot be read: {cause}. If all of them have \
                 moved, delete {home} too"
            ))
        };
        let Trying { since, withheld } = locked(&self.trying)
            .get_or_insert_with(|| Trying { since: Instant::now(), withheld: None })
            .clone();
        if since.elapsed() >= LEASE {
            withheld.map_or(Ok(()), |cause| Err(unreadable(&cause)))?;
            tracing::warn!(
                "{home} does not answer, so nothing has checked that its takedowns and changes have moved too"
            );
            return Ok(());
        }
        let (mut takedowns, mut changes) = (Takedowns::beside(home), ChangesOfJob::beside(home, job));
        // What lies beside a manifest that is gone is read all the same.
        let failure = [takedowns.catch_up(), changes.catch_up()].into_iter().find_map(Result::err);
        let failure = failure.map(|it| (failure_of(&it), home.exists().ok()));
        let (verdict, trying) = match failure {
            None | Some((_, Some(false))) => (Ok(()), None),
            Some((LookFailure::Unreachable(cause), is_there)) => {
                let line =
                    format!("the job first asks its former place, for up to {} s: {cause}", LEASE.as_secs());
                (
                    Err(LookFailure::Unreachable(line)),
                    Some(Trying { since, withheld: is_there.and(Some(cause)) }),
                )
            }
            Some((LookFailure::Unusable(cause) | LookFailure::Refused(cause), _)) => {
                (Err(unreadable(&cause)), None)
            }
        };
        // Its time runs on only while nothing but the former place fails.
        *locked(&self.trying) = None;
        let left = if !takedowns.is_empty() && !drops.has_all_of(&drops_of(&takedowns)?) {
            format!("samples of this job are taken down from {home}")
        } else if changes.go_beyond(place, drops, &self.paths).map_err(|it| failure_of(&it))? {
            format!("this job has added or dropped samples beside {home}")
        } else {
            *locked(&self.trying) = trying;
            return verdict;
        };
        Err(LookFailure::Refused(format!(
            "{left}, and this line would not heed that; give --manifest {home} or, if the manifest has moved, bring the \
             files beside it along"
        )))
    }
}
