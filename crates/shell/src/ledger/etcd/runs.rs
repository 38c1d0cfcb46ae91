//! Reading and saving records in etcd. Each run of a job has keys of its own, so that a snapshot which brings an
//! earlier run back leaves the present one blank, and no more.

use std::collections::BTreeMap;

use reshuffle_master::Saved;
use reshuffle_wire::{control::RunId, record::JobRecord};
use serde_json::{Value, json};

use super::{
    Etcd,
    folder_copy::{FolderCopy, run_of},
    gateway::{from_base64, parse_u64, to_base64},
    is_absent,
    parts::{self, Parts},
};
use crate::ledger::{
    Storage,
    format::{self, RecordError},
};

const RECORD: &str = "record/";
/// In place of a run's id, for what is saved before there is a record.
const NO_RUN: &str = "blank";
/// etcd's default limit is 128.
const CHANGES_A_TRANSACTION: usize = 120;

/// The keys of one run.
#[derive(Default)]
pub(super) struct RunKeys {
    pub prefix: String,
    parts: Parts,
    /// etcd's revision when one of them was last written.
    pub revision: u64,
}

impl RunKeys {
    fn empty(prefix: String) -> Self {
        Self { prefix, ..Self::default() }
    }

    pub fn saved(&self) -> Result<Option<Saved>, RecordError> {
        parts::join(&self.parts)
    }

    fn deletion(&self) -> Value {
        json!({ "request_delete_range": range_of(&self.prefix) })
    }
}

impl Etcd {
    /// What was saved last under the job's name. Absent also if it cannot be used, which is for a master to report.
    pub fn record(&self) -> Result<Option<Saved>, String> {
        Ok(self.read_run(None)?.saved().ok().flatten())
    }

    /// The records of all runs under the job's name that can be used.
    pub(super) fn records(&self) -> Result<Vec<JobRecord>, String> {
        let runs = self.read_runs()?;
        Ok(runs.iter().filter_map(|it| it.saved().ok()??.holder.record().cloned()).collect())
    }

    /// Deletes the records of all runs, unless a master leads. Returns whether it did.
    pub fn delete_record(&self) -> Result<bool, String> {
        let deletions = self.read_runs()?.iter().map(RunKeys::deletion).collect();
        self.transact(&[is_absent(&to_base64(&self.leader_key))], deletions)
    }

    /// The keys of this run or, if none is given, of the one that was saved last.
    pub(super) fn read_run(&self, run: Option<RunId>) -> Result<RunKeys, String> {
        let (mut runs, no_run) = (self.read_runs()?, self.prefix_of(None));
        let is_wanted = |keys: &RunKeys| match run {
            None => keys.prefix != no_run && keys.saved() != Ok(None),
            Some(_) if keys.prefix == self.old_prefix() => {
                keys.saved().is_ok_and(|saved| saved.as_ref().and_then(run_of) == run)
            }
            Some(_) => keys.prefix == self.prefix_of(run),
        };
        let at = runs.iter().rposition(is_wanted).or_else(|| runs.iter().position(|it| it.prefix == no_run));
        Ok(at.map_or_else(|| RunKeys::empty(no_run.clone()), |at| runs.swap_remove(at)))
    }

    /// The one that was written last comes last.
    fn read_runs(&self) -> Result<Vec<RunKeys>, String> {
        let answer = self.gateway.read_many(&range_of(&self.root))?;
        let mut runs = BTreeMap::new();
        for pair in answer["kvs"].as_array().into_iter().flatten() {
            let key = String::from_utf8_lossy(&from_base64(&pair["key"])).into_owned();
            let Some((run, name)) = key.strip_prefix(&self.root).and_then(|rest| rest.split_once(RECORD))
            else {
                continue;
            };
            let prefix = format!("{}{run}{RECORD}", self.root);
            let keys = runs.entry(prefix.clone()).or_insert_with(|| RunKeys::empty(prefix));
            keys.parts.insert(name.into(), from_base64(&pair["value"]));
            keys.revision = keys.revision.max(parse_u64(&pair["mod_revision"]));
        }
        let mut runs: Vec<_> = runs.into_values().collect();
        runs.sort_by_key(|keys| keys.revision);
        Ok(runs)
    }

    fn prefix_of(&self, run: Option<RunId>) -> String {
        format!("{}{}/{RECORD}", self.root, run.map_or(NO_RUN.into(), |run| run.to_string()))
    }

    /// Where 0.1.0 and 0.2.0 kept the record.
    pub(super) fn old_prefix(&self) -> String {
        format!("{}{RECORD}", self.root)
    }
}

/// All keys with a prefix that ends in '/'. '0' is the next character.
pub(super) fn range_of(prefix: &str) -> Value {
    json!({ "key": to_base64(prefix), "range_end": to_base64(format!("{}0", prefix.trim_end_matches('/'))) })
}

fn put_or_delete(prefix: &str, name: &str, value: Option<&[u8]>) -> Value {
    let key = to_base64(format!("{prefix}{name}"));
    match value {
        Some(value) => json!({ "request_put": { "key": key, "value": to_base64(value) } }),
        None => json!({ "request_delete_range": { "key": key } }),
    }
}

/// The ledger of the master that holds the lease.
pub struct EtcdLedger {
    etcd: Etcd,
    lease: u64,
    /// What etcd holds. After a failed save the master stops, and reads it again.
    stored: RunKeys,
    copy: FolderCopy,
}

impl EtcdLedger {
    pub(super) fn new(etcd: Etcd, lease: u64, stored: RunKeys, copy: FolderCopy) -> Self {
        Self { etcd, lease, stored, copy }
    }

    /// Turns to the keys of this run, which must not exist yet. Returns the operations that give up the former ones.
    fn move_to(&mut self, run: RunId) -> Vec<Value> {
        let prefix = self.etcd.prefix_of(Some(run));
        if prefix == self.stored.prefix {
            return Vec::new();
        }
        // If they do exist, this save fails, and the master's next start reads them.
        self.copy.turn_to(run);
        let former = std::mem::replace(&mut self.stored, RunKeys::empty(prefix));
        if former.prefix == self.etcd.old_prefix() {
            // A master of 0.2.0 would put a deleted record back from its folder. This makes it exit instead.
            return vec![put_or_delete(&former.prefix, parts::JOB, Some(&format::only_the_version()))];
        }
        vec![former.deletion()]
    }

    /// Carries out the operations if the lease still leads, and the last save is still ours. A snapshot that etcd is
    /// put back from has the lease too.
    fn write(&self, operations: Vec<Value>) -> Result<(), String> {
        let key = to_base64(format!("{}{}", self.stored.prefix, parts::LAST_SAVE));
        let is_unchanged = match self.stored.parts.get(parts::LAST_SAVE) {
            Some(value) => json!({ "key": key, "target": "VALUE", "value": to_base64(value) }),
            None => is_absent(&key),
        };
        match self.etcd.transact(&[self.etcd.is_led_by(self.lease), is_unchanged], operations)? {
            true => Ok(()),
            false => {
                Err("etcd refused the job record, since this master no longer leads, or etcd has gone back"
                    .into())
            }
        }
    }
}

impl Storage for EtcdLedger {
    const IS_ETCD: bool = true;

    fn save(&mut self, saved: Saved) -> Result<(), String> {
        let giving_up = run_of(&saved).map_or(Vec::new(), |run| self.move_to(run));
        let mut parts = parts::split(&saved);
        let number = getrandom::u64().map_err(|error| error.to_string())?;
        parts.insert(parts::LAST_SAVE.into(), number.to_string().into_bytes());
        let changes = parts::changes(&self.stored.parts, &parts).into_iter();
        let operations: Vec<_> = changes
            .map(|(name, value)| put_or_delete(&self.stored.prefix, name, value))
            .chain(giving_up)
            .collect();
        // All that is decided shares the last transaction.
        for batch in operations.rchunks(CHANGES_A_TRANSACTION).rev() {
            self.write(batch.to_vec())?;
        }
        self.stored.parts = parts;
        self.copy.replace(saved);
        Ok(())
    }
}
