//! Refuses a line that would leave the job's `--manifest`, where the master could not, or would be too late.

use std::{thread, time::Duration};

use anyhow::{Error, Result, anyhow, bail};
use reshuffle_corpus::Manifest;
use reshuffle_master::{Departure, LookFailure};
use reshuffle_program::{
    course::Course,
    departure::{Move, failure_of},
    moves::{ChangesOfJob, objection_to_line},
    pinning::ManifestPlace,
    side_files::VIEW,
    takedowns::Takedowns,
};
use reshuffle_wire::{access::Role, control::JoiningId, status::CorpusPaths};

use crate::{
    Launch, LaunchFlags,
    masters::Asker,
    rendezvous::protocol::{LastLaunch, Start},
};

const ASK_THE_FORMER_PLACE_EVERY: Duration = Duration::from_secs(1);

impl LaunchFlags {
    /// Fails if this line leaves the `--manifest` of an `earlier` launch of its job.
    pub(crate) fn rule_out_a_move(&self, earlier: &LastLaunch) -> Result<()> {
        self.rule_out_leaving(self.home_of(earlier))
    }

    fn home_of<'a>(&self, earlier: &'a LastLaunch) -> &'a str {
        let typed = earlier.pinned.as_deref().unwrap_or_default();
        let whole = self.selection.view().and_then(|name| typed.strip_suffix(&format!(".{VIEW}{name}")));
        whole.unwrap_or(typed)
    }

    /// As [`Self::check_nothing_stays`], for the job of a `running` launch. Its masters say which changes that has.
    pub(crate) fn check_nothing_stays_of(&self, running: &LastLaunch, manifest: &Manifest) -> Result<()> {
        let asker = Asker { joining: Some(JoiningId(0)), ..Asker::default() };
        let reports = running.ask_masters(&self.security.load(&[Role::Worker])?, asker);
        let Some(report) = reports.into_iter().find(|it| it.leads) else { return Ok(()) };
        let spec =
            report.changed.unwrap_or_else(|| self.job.resuming(Some(running.job.scheme)).spec(manifest));
        let job = Departure {
            home: self.home_of(running).into(),
            trail: report.trail,
            name: running.name().cloned(),
            spec,
            is_recorded: true,
        };
        self.check_nothing_stays(&job, manifest)
    }

    /// Fails if this line's master would refuse to move the `job`, since takedowns or changes would stay behind. The
    /// master waits out a store that does not answer, so that is no failure here.
    pub(crate) fn check_nothing_stays(&self, job: &Departure, manifest: &Manifest) -> Result<()> {
        let (place, paths) = (self.manifest.as_ref(), CorpusPaths::default());
        let stays = place.and_then(|it| it.absolute().ok()).is_some_and(|it| it.to_string() == job.home);
        let Some(home) = ManifestPlace::recorded_as(&job.home).filter(|_| !stays) else { return Ok(()) };
        let former = Course::of_job(&home, &job.trail, &manifest.path().to_string_lossy(), job.spec.corpus);
        let moving = Move::new(self.moved_from.moved_from.clone(), paths);
        let drops_of = |takedowns: &Takedowns| {
            let first = takedowns.drops(manifest);
            first
                .and_then(|first| takedowns.with_added(first, manifest.path(), &job.spec.named_additions()))
                .map_err(|error| failure_of(&error))
        };
        let drops_at = |place: &ManifestPlace| {
            let mut takedowns = Takedowns::beside(former.leading_to(place));
            let read = takedowns.catch_up().and_then(|()| ChangesOfJob::beside(place, job).catch_up());
            read.map_err(|error| failure_of(&error)).and_then(|()| drops_of(&takedowns))
        };
        let drops = place.map(drops_at).transpose().map(Option::unwrap_or_default);
        loop {
            match drops
                .clone()
                .and_then(|drops| moving.check_nothing_stays(&former, place, job, &drops, drops_of))
            {
                Err(LookFailure::Refused(line) | LookFailure::Unusable(line)) => bail!(line),
                Err(_) if moving.is_withheld() => thread::sleep(ASK_THE_FORMER_PLACE_EVERY),
                _ => return Ok(()),
            }
        }
    }

    fn rule_out_leaving(&self, home: &str) -> Result<()> {
        let Some(home) = ManifestPlace::recorded_as(home) else { return Ok(()) };
        let objection =
            objection_to_line(&home, self.manifest.as_ref(), self.moved_from.moved_from.as_ref())?;
        objection.map_or(Ok(()), |line| Err(anyhow!(line)))
    }
}

impl Launch {
    /// Puts the job's home in the place of a `refusal`, if this line is for that job and has no `--manifest`. Other advice,
    /// such as `--new-job`, would lead to a job without the takedowns.
    pub(crate) fn naming_the_home_first(&self, refusal: Error) -> Error {
        let is_meant = |last: &&LastLaunch| self.args.request().is_for(last.evidence());
        let has_forgotten = self.args.manifest.is_none() && !self.args.new_job;
        let Some(last) = self.folder.last_launch().filter(is_meant).filter(|_| has_forgotten) else {
            return refusal;
        };
        let check = match self.folder.job_record().and_then(|it| it.payload.home.as_deref()) {
            Some(home) => self.args.rule_out_leaving(home),
            None => self.args.rule_out_a_move(last),
        };
        check.err().unwrap_or(refusal)
    }

    /// A record that 0.4.0 made of a job without readers has no place, so a new head cannot hold the line to one. This
    /// machine's note of that launch has it.
    pub(crate) fn keep_an_old_job_at_home(&self, start: &Start) -> Result<()> {
        let Some((last, own)) = self.folder.last_launch().zip(self.folder.job_record()) else {
            return Ok(());
        };
        let is_homeless = own.payload.roster.launch.id == last.id && own.payload.home.is_none();
        match last.job == start.job && is_homeless && !start.is_late() {
            true => self.args.rule_out_a_move(last),
            false => Ok(()),
        }
    }
}
