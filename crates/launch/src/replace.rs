//! `--replace`: which line may stop a launch that is running.

use std::path::Path;

use anyhow::{Context, Result};
use reshuffle_corpus::{Manifest, Strays};
use reshuffle_program::pinning;
use reshuffle_shell::security::Security;
use reshuffle_wire::access::Role;

use crate::{LaunchFlags, job::Request, rendezvous::protocol::LastLaunch};

/// Ends the line with which each machine of the earlier launch exits.
pub const REPLACED: &str = "a later launch of this job has replaced this one";

impl LaunchFlags {
    /// The credentials with which this machine is to stop the `earlier` launch, if any.
    pub(crate) fn operator_to_replace(
        &self,
        earlier: &LastLaunch,
        manifest: &Path,
    ) -> Result<Option<Security>> {
        let may_stop =
            self.replace && self.security.has(Role::Operator)? && self.may_replace(earlier, manifest)?;
        may_stop.then(|| self.security.load(&[Role::Operator])).transpose()
    }

    /// A line that would then be refused must stop nothing, so one that names other files is first held to the job's
    /// `manifest`. A machine that lacks the manifest leaves the stop to one that has it.
    pub(crate) fn may_replace(&self, earlier: &LastLaunch, manifest: &Path) -> Result<bool> {
        if !self.replace {
            return Ok(false);
        }
        let request = Request::of(self);
        request.check_settings(&[earlier.as_earlier_job(1)])?;
        let theirs = earlier.origin.as_ref().filter(|it| it.corpus.is_some() && !self.new_job);
        if let Some(theirs) =
            theirs.filter(|it| it.corpus != request.origin.corpus && it.typed != request.origin.typed)
        {
            let Ok(manifest) = Manifest::open(manifest) else { return Ok(false) };
            let may_grow = earlier.name().is_some() || self.manifest.is_some();
            let strays = if may_grow && theirs.has_the_place_of(&request.origin) {
                Strays::Ignore
            } else {
                Strays::Refuse
            };
            pinning::hold_to(&self.selection.of(&self.location()), &manifest, strays).context(
                "--replace has not stopped the earlier launch, since this line may not give its samples",
            )?;
        }
        Ok(true)
    }
}
