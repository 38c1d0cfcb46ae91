//! What a launch needs of etcd before it starts: the job's last members, and that no other launch or job is in its way.

use std::{env, time::Instant};

use anyhow::{Result, bail};
use reshuffle_corpus::Manifest;
use reshuffle_master::Departure;
use reshuffle_plan::JobId;
use reshuffle_program::{moves::objection_to_line, pinning::ManifestPlace};
use reshuffle_shell::ledger::etcd::Etcd;
use reshuffle_wire::{control::LaunchId, record::Decisions};

use super::{
    Launch,
    earlier::{Earlier, GONE_AFTER},
    fence::{Claimant, rules},
    masters::{self, Asker, Reply},
    rendezvous::protocol::{Job, LastLaunch, Predecessor, Preparation, Recorded, Start},
};

/// By this variable a `run` that starts over says which launch of its own has lost the claim. The winner may have the same
/// id, so that id in the machines' folders does not show that they answer for it.
pub const LOST_LAUNCH: &str = "_RESHUFFLE_LOST_LAUNCH";

impl Launch {
    /// What etcd has recorded of the job, or else what to wait for.
    pub(super) fn look_in_etcd(
        &self,
        job: Job,
        manifest: &Manifest,
        Preparation { known_launches, earlier_jobs, .. }: &Preparation,
        stranger: &mut Stranger,
    ) -> Result<Result<(Option<Decisions>, Predecessor), String>> {
        let (etcd, former_name) = (self.args.etcd_of(job.id)?, self.args.former_name_in_etcd(job.id));
        let former_keys = former_name.as_ref().map(|name| self.args.etcd_under(name)).transpose()?;
        let mut held = earlier_jobs.iter().filter(|it| it.job == job).peekable();
        let (is_held, is_held_by_name) =
            (held.peek().is_some(), held.any(|it| self.args.request().names(it.evidence())));
        let mut would_lose_changes = false;
        let lost = env::var(LOST_LAUNCH).ok().and_then(|it| it.parse().ok()).map(LaunchId);
        let is_known = |id| known_launches.contains(&id) && Some(id) != lost;
        let is_strange = |id| !self.args.replace && !is_known(id);
        // While etcd is away every job loses its leader, so what was seen before an outage does not count.
        let seen = std::mem::take(stranger);
        let look = || {
            // First, so that any launch which begins after this look began has changed it.
            let claim = etcd.at_any_member(Etcd::launch_claim)?;
            let record = decisions_in(&etcd)?;
            *stranger = seen;
            let (mut etcd, mut record) = (&etcd, record);
            if let Some(keys) = former_keys.as_ref().filter(|_| record.is_none() && !is_held_by_name) {
                let former = keys.at_any_member(Etcd::record_if_allowed)?;
                let former = former.and_then(|saved| Some(saved.holder.record()?.payload.clone()));
                // Only folders tie a new name to an unnamed job. Its record outlasts it, and would fit every name.
                match former {
                    Some(former) if is_held => (etcd, record) = (keys, Some(former)),
                    former => would_lose_changes = former.is_some_and(|it| it.spec.has_changed_corpus()),
                }
            }
            // Another job that has the name is [waited for](Self::free_name) as such.
            let of_another_job = record.take_if(|it| it.spec.id() != job.id).map(|it| it.roster.launch.id);
            let writer = record.as_ref().map(|it| it.roster.launch.id);
            let predecessor = Predecessor { claim, writer };
            let unended = predecessor.latest().filter(|&id| {
                Some(id) != of_another_job && rules::must_wait(predecessor.claim.as_ref(), writer)
            });
            if let Some(awaited) =
                stranger.objection(self, etcd, unended.map(|id| (job.id, id)), is_strange)?
            {
                return Ok(Err(awaited));
            }
            Ok(Ok((record, predecessor)))
        };
        let found = look().unwrap_or_else(|line: String| Err(format!("etcd; {line}")));
        if would_lose_changes && !self.args.new_job {
            bail!(
                "etcd has an unnamed job with this corpus and these settings, which has added or dropped samples; to \
                 go on with it, launch once without --job, and then name it; for a job without those changes, give \
                 --new-job, which leaves the unnamed job as it is"
            );
        }
        // The folders of a later launch may have a later record.
        let record = found.as_ref().ok().and_then(|(record, _)| record.as_ref());
        record
            .filter(|it| !is_known(it.roster.launch.id))
            .map_or(Ok(()), |it| self.check_may_take_over(it, manifest))?;
        Ok(found)
    }

    /// Claims the job, on a machine that is to run one of its first masters. Returns what to wait for, if anything.
    pub(super) fn claim_the_job(&self, claimant: &Claimant, start: &Start) -> Result<Option<String>> {
        let awaited = claimant.take_over(start.claims_from)?;
        let former_name = self.args.former_name_in_etcd(start.job.id).filter(|_| start.was_unnamed);
        let (None, Some(name)) = (&awaited, former_name) else { return Ok(awaited) };
        // The launch that has the job under its former name looks only there.
        let (own, former) = (self.args.etcd_of(start.job.id)?, self.args.etcd_under(&name)?);
        let outcome = decisions_in(&own).and_then(|record| {
            let is_over = |id| start.follows.contains(&id) || record.is_none() && id < start.launch;
            former.at_any_member(|etcd| etcd.void_claim(is_over))
        });
        Ok(outcome.err().map(|line| format!("etcd; {line}")))
    }

    /// Fails if this line's master would refuse the `record`. By then the claim would have ended the launch that wrote it.
    fn check_may_take_over(&self, record: &Decisions, manifest: &Manifest) -> Result<()> {
        if let Some(name) =
            record.name.as_ref().filter(|&it| self.args.job_name.name().is_some_and(|own| own != it))
        {
            bail!(
                "the job record belongs to another job (it has --job {name}); give that, or another --etcd-job"
            );
        }
        let Some(home) = record.home.as_deref().and_then(ManifestPlace::recorded_as) else { return Ok(()) };
        // The master waits out a store that does not answer.
        match objection_to_line(&home, self.args.manifest.as_ref(), self.args.moved_from.moved_from.as_ref())
        {
            Ok(Some(line)) => bail!(line),
            _ => {
                let (name, spec) = (record.name.clone(), record.spec.clone());
                self.args.check_nothing_stays(
                    &Departure {
                        home: home.to_string(),
                        trail: record.trail.clone(),
                        name,
                        spec,
                        is_recorded: true,
                    },
                    manifest,
                )
            }
        }
    }

    /// What to wait for, if etcd has another job under the name. The job that this folder is about to give up goes
    /// there too, if this machine knows that its launch is over, and so does one that `--new-job` gives up.
    pub(super) fn free_name(
        &self,
        name: &str,
        etcd: &Etcd,
        start: &Start,
        earlier: &mut Earlier,
        stranger: &mut Stranger,
    ) -> Result<Option<String>, String> {
        let other = decisions_in(etcd)?.filter(|state| state.spec.id() != start.job.id);
        let Some(other) = other else { return Ok(None) };
        let (writer, has_leader) = (other.roster.launch.id, etcd.leading_launch()?.is_some());
        let has_ended_here = |last: &LastLaunch| {
            last.job.id == other.spec.id()
                && (last.id == writer || last.follows.contains(&writer))
                && earlier.is_over(self, last, has_leader)
        };
        let has_ended = self.folder.last_launch().is_some_and(has_ended_here);
        // A snapshot of etcd may bring back a job that was given up long ago.
        let is_given_up =
            self.args.new_job && other.name.is_some() && other.name.as_ref() == self.args.job_name.name()
                || !start.follows.is_empty() && start.given_up.contains(&writer);
        let launch = Some((other.spec.id(), writer));
        if is_given_up
            && !has_ended
            && let Some(line) = stranger.objection(self, etcd, launch, |_| true)?
        {
            return Ok(Some(line));
        }
        let is_free = (has_ended || is_given_up) && etcd.delete_record()?;
        Ok((!is_free).then(|| {
            let flag = if self.args.job_name.name().is_some_and(|it| it.as_str() == name) { "--job" } else { "--etcd-job" };
            format!(
                "{flag} {name} to be free, which another job has; give another name, or once that job is over \
                 run `etcdctl del --prefix /reshuffle/{name}/`"
            )
        }))
    }
}

/// A launch of this job that is in etcd, and that none of the machines answers for. Our master would take the lead from
/// it, and so end it.
#[derive(Default)]
pub struct Stranger {
    /// Since when it has given no sign of life. For a while it may merely be between two leaders.
    quiet_since: Option<Instant>,
}

impl Stranger {
    /// What to wait for, if anything. Fails if etcd does not answer. `record` is the last launch that etcd knows of.
    pub fn objection(
        &mut self,
        launch: &Launch,
        etcd: &Etcd,
        record: Option<(JobId, LaunchId)>,
        is_strange: impl Fn(LaunchId) -> bool,
    ) -> Result<Option<String>, String> {
        let since = self.quiet_since.take().unwrap_or_else(Instant::now);
        let leads = etcd.at_any_member(Etcd::leading_launch)?.is_some_and(&is_strange);
        if !leads {
            let Some((job, id)) = record.filter(|(_, id)| is_strange(*id)) else { return Ok(None) };
            let masters = etcd.at_any_member(|etcd| etcd.masters_of(id))?;
            if !masters::call(&masters, (job, id), Asker::default(), &launch.security)
                .iter()
                .any(Reply::shows_life)
            {
                self.quiet_since = Some(since);
            }
        }
        Ok(self.quiet_since.is_none_or(|since| since.elapsed() < GONE_AFTER).then(|| {
            "an earlier launch of this job to end, which is in etcd; stop it, or give --replace; for a trial beside \
             it, give another --job"
                .into()
        }))
    }
}

pub fn decisions_in(etcd: &Etcd) -> Result<Option<Decisions>, String> {
    Ok(etcd.at_any_member(Etcd::record)?.and_then(|saved| Some(saved.holder.record()?.payload.clone())))
}

impl Recorded {
    pub fn of(state: &Decisions, machines: usize) -> Option<Self> {
        let released = state.release.as_ref().map(|release| &release.members);
        let members =
            released.into_iter().chain([&state.roster.members]).find(|it| it.names().len() == machines)?;
        Some(Self { launch: state.roster.launch.id, members: members.clone() })
    }
}
