//! Refuses a line that would leave the job's `--manifest`, where the master could not, or would be too late.

use anyhow::{Error, Result, anyhow};
use reshuffle_program::{moves::objection_to_line, pinning::ManifestPlace, side_files::VIEW};

use crate::{
    Launch, LaunchFlags,
    rendezvous::protocol::{LastLaunch, Start},
};

impl LaunchFlags {
    /// Fails if this line leaves the `--manifest` of an `earlier` launch of its job.
    pub(crate) fn rule_out_a_move(&self, earlier: &LastLaunch) -> Result<()> {
        let typed = earlier.pinned.as_deref().unwrap_or_default();
        let whole = self.selection.view().and_then(|name| typed.strip_suffix(&format!(".{VIEW}{name}")));
        self.rule_out_leaving(whole.unwrap_or(typed))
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
