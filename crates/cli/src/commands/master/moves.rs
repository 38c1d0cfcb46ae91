//! Whether a job may go from the place that its record names to this master's `--manifest`.
//!
//! Nothing at either place can show that a manifest has moved, since a stale copy has the same files. So the two names
//! must lead to one place, or the user says `--moved-from`.

use std::{sync::Mutex, time::Instant};

use reshuffle_master::{LEASE, LookFailure};
use reshuffle_plan::grid::TakenDrops;
use reshuffle_program::{pinning::ManifestPlace, takedowns::Takedowns};

use super::takedown_looks::{Outcome, failure_of, locked};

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
        for named in self.moved_from.iter().chain(place) {
            if is_one_place(named, home)? {
                return Ok(());
            }
        }
        let given = place.map_or("no --manifest".into(), |place| format!("--manifest {place}"));
        Err(LookFailure::Refused(format!(
            "this job keeps its takedowns and changes beside {home}, and the line has {given}; give --manifest {home}. \
             If that has moved, with the files beside it, give its new place and --moved-from {home}"
        )))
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

/// Whether links, and the name of a manifest that was set aside, lead both to one file. It need not exist.
fn is_one_place(one: &ManifestPlace, other: &ManifestPlace) -> Result<bool, LookFailure> {
    let resolved = |place: &ManifestPlace| {
        Ok(match place.home().map_err(|error| failure_of(&error))? {
            ManifestPlace::Path(path) => {
                let folder = path.parent().and_then(|it| it.canonicalize().ok());
                folder
                    .zip(path.file_name())
                    .map_or(path.clone(), |(folder, name)| folder.join(name))
                    .into_os_string()
            }
            url @ ManifestPlace::Url(_) => url.to_string().into(),
        })
    };
    Ok(one.to_string() == other.to_string() || resolved(one)? == resolved(other)?)
}
