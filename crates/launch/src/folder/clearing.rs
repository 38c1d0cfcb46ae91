//! The only place where `run` deletes a job's data.
//!
//! Every machine asks [`MachineFolder::clearing_for`] about its own folder, also one that comes after the start.

use std::fs;

use anyhow::{Context, Result, bail, ensure};
use reshuffle_folder::{Folder, copy, create_folder, overwrite};
use reshuffle_master::identity::{Request, Samples, Verdict};
use reshuffle_plan::JobSpec;
use reshuffle_program::logging;
use reshuffle_shell::ledger::FileLedger;
use reshuffle_store::FolderDisk;
use reshuffle_wire::access::Role;
use reshuffle_worker::bequeath;

use super::{LAST_LAUNCH, LOCK, LOGS, MANIFEST, MachineFolder, link_or_copy, unless_missing};
use crate::{
    job::check_settings,
    rendezvous::protocol::{LastLaunch, Start},
};

/// What becomes of a folder's data as a launch begins there.
#[derive(Clone, Copy, PartialEq)]
pub enum Clearing {
    Keep,
    /// The user has given its job up.
    Delete,
    /// The folder is of this very job, which the machine ran by itself while it was away from the launch. The
    /// launch's master must [have its changes](MachineFolder::check_changes_are_in).
    DeleteTrial,
    /// Nobody has given its job up, but the launch goes on with one that more machines hold.
    SetAside,
}

impl MachineFolder {
    /// Fails if this machine may hold the job that the user means, and the launch is not going on with that.
    pub(crate) fn clearing_for(&self, request: &Request, start: &Start) -> Result<Clearing> {
        let shown = self.path.display();
        let is_bequeathed = self.contents.heir.is_some_and(|heir| heir != start.job.id);
        let unless_bequeathed = if is_bequeathed { Clearing::Delete } else { Clearing::Keep };
        let Some(last) = self.last_launch() else { return Ok(unless_bequeathed) };
        if last.job.id == start.job.id {
            if self.contents.promised <= start.launch || self.may_adopt() && start.is_late() {
                return Ok(unless_bequeathed);
            }
            ensure!(
                start.is_late(),
                "{shown} is of a launch that is later than this one by the head's clock; set the clocks, or delete \
                 that folder if it is left from a trial"
            );
            return Ok(Clearing::DeleteTrial);
        }
        if self.may_adopt() {
            return Ok(Clearing::Keep);
        }
        let digests = [&last.recipe, &start.recipe].map(|recipe| recipe.as_ref().and_then(|it| it.digest));
        let samples = match self.changed_job() {
            _ if digests[0].is_some() && digests[0] == digests[1] => Samples::Same,
            Some(_) if start.is_late() => Samples::Unchecked,
            _ => Samples::Unexplained,
        };
        if start.given_up.contains(&last.id) || request.judge(last.evidence(), samples) == Verdict::Another {
            return Ok(Clearing::Delete);
        }
        // The job of a machine that comes late has not been weighed against the launch's.
        if start.is_late() {
            check_settings(request, &[last.as_earlier_job(1)], self.job_record().map(|it| &it.payload.spec))?;
        }
        let is_outnumbered = !start.is_late() || last.members.count() == 1 && start.members.count() > 1;
        if !is_outnumbered || self.changed_job().is_some() {
            bail!(
                "the launch has begun another job than the one in {shown}, which nobody has given up; to resume that \
                 one, stop the launch, delete the folder of the job that it began, and launch with this machine from \
                 the start; to join the launch, delete {shown}"
            );
        }
        Ok(Clearing::SetAside)
    }

    /// Fails if this folder has added or dropped samples, and the settings of the `running` job have not.
    pub(crate) fn check_changes_are_in(&self, running: Option<&JobSpec>) -> Result<()> {
        ensure!(
            self.changed_job().is_none_or(|own| own.changes_beyond(running).is_none()),
            "the job in {} has added or dropped samples while it was away from the launch that is running; launch \
             again on all machines, which keeps those changes, or delete that folder to join without them",
            self.path.display()
        );
        Ok(())
    }

    /// Samples that are deleted stay if the `heir` can use them.
    pub(super) fn clear(&self, clearing: Clearing, heir: Option<&LastLaunch>) -> Result<()> {
        match clearing {
            Clearing::Keep => return Ok(()),
            Clearing::Delete | Clearing::DeleteTrial => self.remove_data(heir)?,
            Clearing::SetAside => self.set_aside()?,
        }
        Ok(self.claims().own.handle.sync()?)
    }

    /// Removes only what the nodes have written. Each one's own lock refuses a folder that holds anything else.
    fn remove_data(&self, heir: Option<&LastLaunch>) -> Result<()> {
        let (master, worker) = (self.node_dir(Role::Master), self.node_dir(Role::Worker));
        let had_a_worker = worker.exists();
        let (_lock, disk) = (FileLedger::lock(&master)?, FolderDisk::open(&worker)?);
        fs::remove_dir_all(master)?;
        let heir = heir.and_then(|launch| Some((launch.job.id, launch.recipe.as_ref()?.digest?)));
        let is_inherited = heir.is_some_and(|(job, corpus)| matches!(bequeath(&disk, job, corpus), Ok(true)));
        if had_a_worker {
            let but = if is_inherited { ", but for its samples" } else { "" };
            logging::notice(&format!("replacing the data of an earlier job in {}{but}", self.path.display()));
        }
        if !is_inherited {
            fs::remove_dir_all(worker)?;
        }
        let logs = fs::read_dir(self.path.join(LOGS)).into_iter().flatten().flatten();
        for log in logs.filter(|entry| entry.file_name().to_str().is_some_and(is_a_nodes_log)) {
            fs::remove_file(log.path())?;
        }
        Ok(())
    }

    /// Moves the job under a folder inside this one, which can be given as `--dir`. A crash leaves the note of the
    /// last launch in place, so the next launch moves the rest.
    fn set_aside(&self) -> Result<()> {
        let root = self.path.join(format!("aside-{}", self.last_launch().context("it holds no job")?.id));
        let aside = root.join(self.path.file_name().context("it has no name")?);
        create_folder(&aside, 0o700)?;
        overwrite(&aside.join(LOCK), &[])?;
        unless_missing(
            copy(&self.path.join(LAST_LAUNCH), &aside.join(LAST_LAUNCH)).and_then(|it| it.sync_all()),
        )?;
        for entry in fs::read_dir(&self.path)? {
            let name = entry?.file_name().to_string_lossy().into_owned();
            if name == MANIFEST {
                // The next job may be of the same corpus, and have no other copy.
                link_or_copy(&self.manifest(), &aside.join(&name))?;
            } else if [Role::Master.name(), Role::Worker.name(), LOGS].contains(&&*name)
                || name.starts_with(MANIFEST)
            {
                fs::rename(self.path.join(&name), aside.join(&name))?;
            }
        }
        [&aside, &root].into_iter().try_for_each(|folder| Folder::open(folder)?.sync())?;
        logging::warning(&format!(
            "this machine held another job than the others, which is now under {}; delete that folder if the job was \
             a trial, or give it as --dir to resume the job",
            root.display()
        ));
        Ok(())
    }
}

/// Such as `m0.log` or `w12.log`.
fn is_a_nodes_log(name: &str) -> bool {
    let number = name.strip_prefix(['m', 's', 'r', 'w']).and_then(|rest| rest.strip_suffix(".log"));
    number.is_some_and(|number| number.parse::<u32>().is_ok())
}
