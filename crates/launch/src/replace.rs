//! `--replace`: which line may stop a launch that is running.

use std::{env, net::SocketAddr, path::Path};

use anyhow::{Context, Result, bail, ensure};
use reshuffle_corpus::{CorpusError, Manifest, Patience, Strays, is_a_bare_folder};
use reshuffle_master::identity::{Samples, Verdict};
use reshuffle_program::{corpus::CorpusSpec, kept_changes, pinning, takedowns::Takedowns};
use reshuffle_shell::{addresses, security::Security};
use reshuffle_wire::{
    access::Role,
    control::{EndWhen, JoiningId},
};

use crate::{
    LaunchFlags,
    job::check_settings,
    masters::{Asker, Reply},
    place::Place,
    rendezvous::protocol::LastLaunch,
};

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
        let request = self.request();
        check_settings(&request, &[earlier.as_earlier_job(1)], None)?;
        let given = self.check_given_manifest(earlier)?;
        let is_new = earlier.pinned.as_ref().is_some_and(|it| *it != self.typed_manifest());
        // Other machines need not have the manifest, nor keys for it.
        if is_new && self.manifest.is_some() && given.is_none() {
            return Ok(false);
        }
        let is_the_job = match &given {
            Some(given) => self.job.gives(earlier.job, given),
            None => request.judge(earlier.evidence(), Samples::Unexplained) != Verdict::Another,
        };
        if is_new && is_the_job {
            let kept = Manifest::open(manifest).ok().filter(|it| self.job.gives(earlier.job, it));
            let at_hand = given.as_ref().or(kept.as_ref());
            self.rule_out_a_move(earlier)
                .and_then(|()| at_hand.map_or(Ok(()), |it| self.check_nothing_stays_of(earlier, it)))
                .context("--replace has not stopped the earlier launch")?;
        }
        self.has_a_sound_corpus(earlier, manifest, given)
    }

    fn has_a_sound_corpus(
        &self,
        earlier: &LastLaunch,
        manifest: &Path,
        given: Option<Manifest>,
    ) -> Result<bool> {
        let request = self.request();
        let was = earlier.origin.as_ref().and_then(|it| it.corpus.as_ref());
        if self.new_job
            && (self.senders.needed() > 0 || self.manifest.is_none())
            && (was != request.origin.corpus.as_ref() || given.is_some())
        {
            return self.may_begin_anew(earlier, given);
        }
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
            Takedowns::allow_for(self.manifest.as_ref(), &manifest);
            pinning::hold_to(&self.corpus(), &manifest, strays).context(
                "--replace has not stopped the earlier launch, since this line may not give its samples",
            )?;
        } else if theirs.is_some() && request.is_for(earlier.evidence()) {
            // A machine that has kept no manifest need not have the corpus.
            return self.has_the_jobs_files(earlier, Manifest::open(manifest).ok(), given);
        }
        Ok(true)
    }

    /// `--new-job` gives the job up only for a corpus that is there, and that has the files of any `given` manifest.
    fn may_begin_anew(&self, earlier: &LastLaunch, given: Option<Manifest>) -> Result<bool> {
        if !self.security.has(Role::Master)? {
            return Ok(!self.security.has(Role::Operator)?);
        }
        let corpus = self.corpus();
        let outcome = match given {
            Some(given) => {
                let asker = Asker { joining: Some(JoiningId(0)), ..Asker::default() };
                let reports = earlier.ask_masters(&self.security.load(&[Role::Worker])?, asker);
                if reports.is_empty() {
                    return Ok(true);
                }
                Takedowns::allow_for(self.manifest.as_ref(), &given);
                kept_changes::allow_for(&given, &self.job, reports.iter().flat_map(|it| &it.changed))?;
                let may_be_away = self.job.gives(earlier.job, &given)
                    && earlier.origin.as_ref().is_some_and(|it| it.has_the_place_of(&self.request().origin));
                if may_be_away {
                    check_sources_in_reach(&corpus, &given, Strays::Ignore, true)
                } else {
                    let has_moved = self.job.gives(earlier.job, &given);
                    pinning::hold_to(&corpus, &given, if has_moved { Strays::Refuse } else { Strays::Ignore })
                }
            }
            None => corpus.location.check_has_files(&corpus.selection),
        };
        match outcome {
            // Other machines need not have the corpus.
            Err(_) if !self.is_on_the_head() => Ok(false),
            Err(error @ CorpusError::Changed { .. }) if corpus.view.is_some() => bail!(
                "--replace has not stopped the earlier launch, since {}",
                error.naming_the_view(corpus.view.as_ref().map(|name| name.as_str()))
            ),
            Err(CorpusError::Changed { name, change, .. }) => bail!(
                "--replace has not stopped the earlier launch, since {name} {change} after --manifest was made; undo \
                 that, or run `reshuffle index` on the corpus with that --manifest"
            ),
            outcome => outcome.map(|()| true).context("--replace has not stopped the earlier launch"),
        }
    }

    /// Fails if the launch would be refused over `--manifest`. Returns that, if this machine has it.
    fn check_given_manifest(&self, earlier: &LastLaunch) -> Result<Option<Manifest>> {
        let given = match &self.manifest {
            // Other machines need not have it.
            Some(place) if self.is_on_the_head() && self.security.has(Role::Master)? => {
                Some(place.open_as(self.selection.view())?)
            }
            place => place.as_ref().and_then(|it| it.open_as(self.selection.view()).ok()),
        };
        let is_meant = self.request().judge(earlier.evidence(), Samples::Unexplained) != Verdict::Another;
        ensure!(
            !is_meant || given.as_ref().is_none_or(|it| self.job.gives(earlier.job, it)),
            "--manifest is not that of the job in --dir; give that job's, or --new-job to delete it and begin anew"
        );
        Ok(given)
    }

    /// On a master's machine of the `running` launch, for a machine that would replace it and lacks the manifest.
    pub(crate) fn make_way_if_sound(&self, running: &LastLaunch, manifest: &Path) -> Result<()> {
        let kept = Manifest::open(manifest).ok();
        if kept.is_none() || self.has_the_jobs_files(running, kept, None)? {
            running.ask_to_end_if(&self.security.load(&[Role::Operator])?, EndWhen::IfAskedAgain);
        }
        Ok(())
    }

    /// For the job's own line. Fails if a file has changed under a launch that is still at work.
    fn has_the_jobs_files(
        &self,
        earlier: &LastLaunch,
        kept: Option<Manifest>,
        given: Option<Manifest>,
    ) -> Result<bool> {
        // A machine that joins is told of the job's changes.
        let asker = Asker { joining: Some(JoiningId(0)), ..Asker::default() };
        let replies = earlier.call_masters(&self.security.load(&[Role::Worker])?, asker);
        let Some(report) = replies.iter().filter_map(Reply::report).find(|it| it.leads) else {
            return Ok(true);
        };
        let kept = kept.filter(|it| self.job.gives(earlier.job, it));
        if kept.is_none() && !self.is_on_the_head() {
            let mut live = earlier.masters.iter().zip(&replies).filter(|(_, reply)| reply.report().is_some());
            let head = self.find_place().map_or(Vec::new(), |it| it.head_addresses());
            if live.any(|(master, _)| head.iter().any(|it| it.ip() == master.ip())) {
                return Ok(false);
            }
        }
        let corpus = self.corpus();
        let mut at_hand = kept.into_iter().chain(given).chain(pinning::in_the_cache(&corpus));
        let Some(manifest) = at_hand.find(|it| self.job.gives(earlier.job, it)) else {
            // A master's machine has it, unless its `run` is among the silent.
            if report.silent.is_empty() && self.security.has(Role::Operator)? {
                earlier.ask_to_end_if(&self.security.load(&[Role::Operator])?, EndWhen::IfChecked);
            }
            return Ok(!report.silent.is_empty());
        };
        Takedowns::allow_for(self.manifest.as_ref(), &manifest);
        kept_changes::allow_for(&manifest, &self.job, &report.changed)?;
        let may_grow = earlier.name().is_some() || self.manifest.is_some();
        let strays = if may_grow { Strays::Ignore } else { Strays::Refuse };
        match check_sources_in_reach(&corpus, &manifest, strays, self.manifest.is_some()) {
            Err(CorpusError::Changed { name, change, .. }) => bail!(
                "--replace has not stopped the earlier launch, since {name} {change} after the job began; {}, or \
                 give --new-job to delete the job and train on what is there",
                change.remedy()
            ),
            _ => Ok(true),
        }
    }

    fn find_place(&self) -> Option<Place> {
        Place::find(&self.place, &self.command, &|name| env::var_os(name)).ok()
    }

    fn is_on_the_head(&self) -> bool {
        let is_own = |address: &SocketAddr| addresses::is_own(address.ip());
        self.find_place().is_some_and(|it| it.is_host || it.head_addresses().iter().any(is_own))
    }
}

/// Fails only if a file has changed, since a job may resume while its corpus is out of reach. A job that `is_pinned`
/// by `--manifest` may also resume beside a bare mount point. One such source excuses no change in another.
fn check_sources_in_reach(
    corpus: &CorpusSpec,
    manifest: &Manifest,
    strays: Strays,
    is_pinned: bool,
) -> Result<(), CorpusError> {
    corpus.by_source(manifest).iter().try_for_each(|(source, part)| {
        let is_unmounted = || is_pinned && is_a_bare_folder(&source.location, &source.selection, part);
        match pinning::hold_to_with(Patience::Reports, source, part, strays) {
            Err(error @ CorpusError::Changed { .. }) if !is_unmounted() => Err(error),
            _ => Ok(()),
        }
    })
}
