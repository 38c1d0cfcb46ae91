//! Whether a job may go from its former place to the line's `--manifest`. Its master asks before the first ballot, and
//! `run` before it ends an earlier launch.

use std::{
    sync::{Mutex, MutexGuard, mpsc},
    time::Instant,
};

use anyhow::anyhow;
use reshuffle_corpus::CorpusError;
use reshuffle_master::{Departure, LEASE, LookFailure};
use reshuffle_plan::grid::TakenDrops;
use reshuffle_wire::status::CorpusPaths;

use crate::{
    course::Course,
    moves::{ChangesOfJob, objection_to_line},
    pinning::ManifestPlace,
    reached::Reached,
    takedowns::Takedowns,
};

pub fn failure_of(error: &CorpusError) -> LookFailure {
    match error.is_transient() || error.is_denied() {
        true => LookFailure::Unreachable(error.to_string()),
        false => LookFailure::Unusable(error.to_string()),
    }
}

/// Notes beside the new `place` how far the job has come at its `former` ones, as far as that answers. A job need not be
/// able to write there.
pub fn carry_the_highest_epoch(
    former: &Course,
    place: &ManifestPlace,
    job: &Departure,
) -> Result<(), LookFailure> {
    if job.spec.grid.is_none() {
        return Ok(());
    }
    let [old, new] = [&former.given, place].map(|it| Reached::of(it, job.name.as_ref(), &job.spec));
    let (former, (done, outcome)) = (former.clone(), mpsc::channel());
    let carry = move || new.take_over_from(&old.along(&former.places()?));
    reshuffle_threads::spawn(move || _ = done.send(carry()));
    let silence = |_| Err(anyhow!("the job's highest epoch is not noted beside {place} yet"));
    let Err(error) = outcome.recv_timeout(LEASE).unwrap_or_else(silence) else { return Ok(()) };
    match error.downcast_ref::<CorpusError>() {
        Some(error) if error.is_transient() && !error.awaits_other_keys() => return Err(failure_of(error)),
        _ => tracing::warn!("{error:#}; so give the job's next `corpus add` its --highest-epoch"),
    }
    Ok(())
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

    fn trying(&self) -> MutexGuard<'_, Option<Trying>> {
        self.trying.lock().expect("no holder panics")
    }

    /// Whether the former manifest has answered, and the files beside it have not. If that lasts, the move is refused.
    pub fn is_withheld(&self) -> bool {
        self.trying().as_ref().is_some_and(|it| it.withheld.is_some())
    }

    /// Whether the former place has been given up.
    pub fn is_from_a_silent_place(&self) -> bool {
        self.trying().is_some()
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

    /// Fails unless the job, at the new `place` with these `drops`, has all takedowns and changes that it would have at its
    /// `former` ones. A home that fails is tried for the lease, and then counts as gone unless its manifest answers.
    pub fn check_nothing_stays(
        &self,
        former: &Course,
        place: Option<&ManifestPlace>,
        job: &Departure,
        drops: &TakenDrops,
        drops_of: impl FnOnce(&Takedowns) -> Result<TakenDrops, LookFailure>,
    ) -> Result<(), LookFailure> {
        let (home, exists) = (&former.given, || former.places().and_then(|it| it.has_the_manifest()).ok());
        let unreadable = |cause: &str| {
            LookFailure::Refused(format!(
                "this job had --manifest {home}, whose takedowns or changes cannot be read: {cause}. If all of them have \
                 moved, delete {home} too"
            ))
        };
        let Trying { since, withheld } =
            self.trying().get_or_insert_with(|| Trying { since: Instant::now(), withheld: None }).clone();
        if since.elapsed() >= LEASE {
            withheld.map_or(Ok(()), |cause| Err(unreadable(&cause)))?;
            tracing::warn!(
                "{home} does not answer, so nothing has checked that its takedowns and changes have moved too"
            );
            return Ok(());
        }
        // The manifest is asked first, since the files beside it may never answer.
        let is_there = exists();
        if let Some(trying) = self.trying().as_mut() {
            trying.withheld = is_there.filter(|&it| it).map(|_| "they do not answer".into());
        }
        let (mut takedowns, mut changes) =
            (Takedowns::beside(former.clone()).moved_to(place), ChangesOfJob::beside(former.clone(), job));
        // What lies beside a manifest that is gone is read all the same.
        let failure = [takedowns.catch_up(), changes.catch_up()].into_iter().find_map(Result::err);
        let failure = failure.map(|it| (failure_of(&it), exists()));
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
        *self.trying() = None;
        let left = if !takedowns.is_empty() && !drops.has_all_of(&drops_of(&takedowns)?) {
            format!("samples of this job are taken down from {}", takedowns.whereabouts())
        } else if changes.go_beyond(place, drops, &self.paths).map_err(|it| failure_of(&it))? {
            format!("this job has added or dropped samples beside {}", changes.files.whereabouts())
        } else if changes.may_be_meant(place).map_err(|it| failure_of(&it))? {
            return Err(LookFailure::Refused(format!(
                "a job with this name or these settings has added or dropped samples beside {home}, and this line would \
                 not continue it; give that job's corpus, name and settings or, to begin without its changes, leave \
                 --moved-from out"
            )));
        } else {
            *self.trying() = trying;
            return verdict;
        };
        Err(LookFailure::Refused(format!(
            "{left}, and this line would not heed that; give --manifest {home} or, if the manifest has moved, bring the \
             files beside it along"
        )))
    }
}
