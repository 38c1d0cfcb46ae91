//! Reading what a machine's folder holds, while no node runs in it.

use std::path::Path;

use reshuffle_folder::belongs_to_another_user;
use reshuffle_master::Saved;
use reshuffle_plan::{JobId, JobSpec};
use reshuffle_program::host;
use reshuffle_shell::ledger::FileLedger;
use reshuffle_store::{FolderDisk, Header, OpenError};
use reshuffle_wire::{
    access::Role,
    control::LaunchId,
    frame::Incarnation,
    record::{JobKey, JobRecord, RecordLabel, seat_of},
};
use reshuffle_worker::WorkerRecord;

use super::note::read_last_launch;
use crate::{
    job::corpus_of,
    rendezvous::protocol::{Job, LastLaunch, Origin, Recipe, Released, Vote},
};

#[derive(Clone, Default)]
pub struct Contents {
    pub last: Option<LastLaunch>,
    pub released: Option<Released>,
    /// Absent unless the last launch may go on, and has left its record with the worker.
    pub vote: Option<Vote>,
    /// The job that the worker's samples were handed on to, if it has yet to begin.
    pub heir: Option<JobId>,
    /// The job's settings, if samples have been added to it or dropped.
    pub changed: Option<JobSpec>,
    /// The later of the worker's and the master's.
    pub record: Option<JobRecord>,
    /// The latest launch that either node has voted in. They join no earlier one.
    pub promised: LaunchId,
}

impl Contents {
    /// The contents of a folder that this process has claimed.
    pub fn read(path: &Path) -> Self {
        // Another `run` may be reading the disk, as it chooses a folder.
        let is_busy = |error: &OpenError| matches!(error, OpenError::InUse(_));
        Self::of(path, host::retry_while_busy(|| open_workers_disk(path), is_busy).ok().flatten())
    }

    /// The contents of any folder. If its worker runs, that one's record is left out.
    pub fn peek(path: &Path) -> Self {
        Self::of(path, open_workers_disk(path).ok().flatten())
    }

    /// Leaves the worker's folder alone, since to lock it might turn a worker away.
    pub fn without_the_workers(path: &Path) -> Self {
        Self::of(path, None)
    }

    fn of(path: &Path, disk: Option<FolderDisk>) -> Self {
        let header = disk.as_ref().and_then(|disk| Header::read(disk).ok()?);
        let kept = disk.and_then(|disk| WorkerRecord::read(&disk).ok()?);
        let record = kept.as_ref().and_then(|kept| kept.holder.record());
        let counted = record.map(|record| Recipe::counting(&record.payload.spec));
        let saved = FileLedger::read(&path.join(Role::Master.name())).ok().flatten();
        let last = recall(path, header.as_ref(), record, saved.as_ref())
            .map(|last| LastLaunch { recipe: last.recipe.clone().or(counted), ..last });
        let is_open =
            |it: &&JobRecord| last.as_ref().is_some_and(|last| last.may_go_on && last.id == it.number.launch);
        let is_inherited = record.is_none() && kept.as_ref().is_some_and(|kept| kept.heritage.is_some());
        let heir = header.as_ref().filter(|_| is_inherited).map(|header| header.job);
        let holders = || kept.iter().map(|it| &it.holder).chain(saved.iter().map(|it| &it.holder));
        let latest = holders().filter_map(|it| it.record()).max_by_key(|it| it.number).cloned();
        let promised = holders().map(|it| it.promised().launch).max().unwrap_or_default();
        let changed =
            latest.as_ref().map(|it| &it.payload.spec).filter(|spec| spec.has_changed_corpus()).cloned();
        let vote = record.filter(is_open).zip(header).map(|(record, header)| Vote {
            folder: seat_of(header.identity, Incarnation(0)).folder,
            rank: RecordLabel::of(record).rank(),
            voters: record.open_lists().cloned().collect(),
        });
        Self { released: record.and_then(last_release), vote, last, heir, changed, record: latest, promised }
    }
}

fn last_release(record: &JobRecord) -> Option<Released> {
    let (release, launch) = (record.payload.release.as_ref()?, record.payload.roster.launch);
    Some(Released {
        launch: (release.serial > launch.after_serial).then_some(launch.id),
        serial: release.serial,
        epoch: release.epoch,
        members: release.members.clone(),
    })
}

/// The last launch. The nodes' own records say most of it too, and stand in where its file is damaged, or is of
/// 0.1.0 and has no origin.
fn recall(
    path: &Path,
    header: Option<&Header>,
    workers: Option<&JobRecord>,
    saved: Option<&Saved>,
) -> Option<LastLaunch> {
    let written = read_last_launch(path);
    if written.as_ref().is_some_and(|last| last.origin.is_some()) {
        return written;
    }
    let masters = saved.and_then(|saved| Some((saved.holder.record()?, &saved.logbook.corpus)));
    let Some(record) = masters.map(|(record, _)| record).or(workers) else { return written };
    let (roster, corpus) = (&record.payload.roster, masters.map(|(_, paths)| corpus_of(paths)));
    let last = written.unwrap_or_else(|| {
        let worker = header.map_or(&roster.members.names()[0], |header| &header.worker);
        LastLaunch::new(
            roster.launch.id,
            Job::of(&record.payload.spec),
            worker.clone(),
            roster.members.clone(),
        )
    });
    let origin = Origin::of(record.payload.name.as_ref(), &JobKey::of(&record.payload.spec));
    Some(LastLaunch { origin: Some(Origin { corpus, ..origin }), ..last })
}

fn open_workers_disk(path: &Path) -> Result<Option<FolderDisk>, OpenError> {
    let dir = path.join(Role::Worker.name());
    (dir.exists() && !belongs_to_another_user(path)).then(|| FolderDisk::open(&dir)).transpose()
}
