//! Standby masters: etcd elects one, and keeps the job record for the next.
//!
//! ```text
//! /reshuffle/JOB/leader     the leader's name, for as long as its lease lasts
//! /reshuffle/JOB/record/*   the job record, written only on condition that the writer holds that lease,
//!                           and that the record is as it left it
//! /reshuffle/JOB/folder     under `reshuffle up`, where the job's folder was when it last started
//! /reshuffle/JOB/masters    under `reshuffle run`, the launch that led last, and its masters' addresses
//! ```

mod election;
mod gateway;
mod lease;
mod mirror;
mod parts;
mod resolver;

use std::{net::SocketAddr, sync::Arc, time::Duration};

use reshuffle_master::{Ledger, Record};
use reshuffle_plan::JobId;
use reshuffle_wire::control::LaunchId;
use serde_json::{Value, json};

pub use self::{
    election::{Candidate, Leadership},
    gateway::member_url,
    lease::{Lease, WhileLeading},
    mirror::Mirror,
};
use self::{
    gateway::{Gateway, from_base64, parse_u64, to_base64},
    parts::Parts,
};
use super::format;

const ROOT: &str = "/reshuffle/";
const ANSWER_WITHIN: Duration = Duration::from_secs(2);
/// etcd's default limit is 128.
const CHANGES_A_TRANSACTION: usize = 120;
/// In the value of the leader's key, between its name and its launch.
const OF_LAUNCH: &str = " of launch ";

struct Leader {
    lease: u64,
    launch: Option<LaunchId>,
}

/// One job's keys in one etcd.
#[derive(Clone)]
pub struct Etcd {
    gateway: Arc<Gateway>,
    leader_key: String,
    record_prefix: String,
    folder_key: String,
    masters_key: String,
}

impl Etcd {
    pub fn new(members: Vec<String>, job: &str) -> Result<Self, String> {
        Ok(Self {
            gateway: Arc::new(Gateway::new(members)?),
            leader_key: format!("{ROOT}{job}/leader"),
            record_prefix: format!("{ROOT}{job}/record/"),
            folder_key: format!("{ROOT}{job}/folder"),
            masters_key: format!("{ROOT}{job}/masters"),
        })
    }

    /// The name of a job that is given none.
    pub fn default_name(job: JobId) -> String {
        format!("{:032x}", u128::from_be_bytes(job.0))
    }

    fn has_the_default_name(&self, job: JobId) -> bool {
        self.leader_key == format!("{ROOT}{}/leader", Self::default_name(job))
    }

    /// Gives each member a turn at what may be repeated. A call that fails only moves on to the next.
    pub fn at_any_member<T>(&self, attempt: impl Fn(&Self) -> Result<T, String>) -> Result<T, String> {
        (1..self.gateway.member_count()).fold(attempt(self), |outcome, _| outcome.or_else(|_| attempt(self)))
    }

    /// Succeeds if etcd answers, and lets us read the job's keys.
    pub fn check(&self) -> Result<(), String> {
        self.leading_lease(ANSWER_WITHIN).map(drop)
    }

    /// Notes that the job's folder is at `path`, unless it `is_still_at` the one that is noted, which is then returned.
    /// `unnoted` stands in where none is, as after 0.1.0.
    pub fn claim_for_folder(
        &self,
        path: &str,
        unnoted: Option<&str>,
        is_still_at: impl Fn(&str) -> bool,
    ) -> Result<Option<String>, String> {
        let key = to_base64(&self.folder_key);
        loop {
            let answer = self.gateway.call("kv/range", &json!({ "key": key }), ANSWER_WITHIN)?;
            let value = answer["kvs"].get(0).map(|pair| &pair["value"]);
            let noted = value.map(|value| String::from_utf8_lossy(&from_base64(value)).into_owned());
            match noted.or(unnoted.map(Into::into)) {
                Some(noted) if value.is_some() && noted == path => return Ok(None),
                Some(noted) if is_still_at(&noted) => return Ok(Some(noted)),
                _ => {}
            }
            let is_unchanged = value.map_or_else(
                || is_absent(&key),
                |value| json!({ "key": key, "target": "VALUE", "value": value }),
            );
            let put = json!({ "request_put": { "key": key, "value": to_base64(path) } });
            if self.transact(&[is_unchanged], vec![put])? {
                return Ok(None);
            }
        }
    }

    /// Notes where a launch that leads has its masters, so that it can be found while it has no leader.
    pub fn note_masters(&self, launch: LaunchId, masters: &[SocketAddr]) -> Result<(), String> {
        let value = to_base64(json!([launch, masters]).to_string());
        let request = json!({ "key": to_base64(&self.masters_key), "value": value });
        self.gateway.call("kv/put", &request, ANSWER_WITHIN).map(drop)
    }

    /// Empty unless the last note is of this launch.
    pub fn masters_of(&self, launch: LaunchId) -> Result<Vec<SocketAddr>, String> {
        let request = json!({ "key": to_base64(&self.masters_key) });
        let answer = self.gateway.call("kv/range", &request, ANSWER_WITHIN)?;
        let noted: Option<(LaunchId, _)> =
            serde_json::from_slice(&from_base64(&answer["kvs"][0]["value"])).ok();
        Ok(noted.filter(|(id, _)| *id == launch).map_or(Vec::new(), |(_, masters)| masters))
    }

    /// The id of the lease that holds the leader's key, if any does.
    fn leading_lease(&self, timeout: Duration) -> Result<Option<u64>, String> {
        Ok(self.leader(timeout)?.map(|leader| leader.lease))
    }

    fn leader(&self, timeout: Duration) -> Result<Option<Leader>, String> {
        let answer =
            self.gateway.call("kv/range", &json!({ "key": to_base64(&self.leader_key) }), timeout)?;
        Ok(answer["kvs"].get(0).map(|pair| {
            let value = String::from_utf8_lossy(&from_base64(&pair["value"])).into_owned();
            let launch = value.split_once(OF_LAUNCH).and_then(|(_, id)| id.parse().ok());
            Leader { lease: parse_u64(&pair["lease"]), launch }
        }))
    }

    /// Makes `name` the leader, if `predecessor` still is, or there still is none.
    fn claim(
        &self,
        name: &str,
        launch: Option<LaunchId>,
        lease: &Lease,
        predecessor: Option<Leader>,
    ) -> Result<bool, String> {
        let key = to_base64(&self.leader_key);
        let name = launch.map_or(name.to_owned(), |id| format!("{name}{OF_LAUNCH}{id}"));
        self.transact(
            &[predecessor.map_or_else(|| is_absent(&key), |leader| self.is_led_by(leader.lease))],
            vec![json!({ "request_put": { "key": key, "value": to_base64(name), "lease": lease.id.to_string() } })],
        )
    }

    /// Absent also if it cannot be used, which is for a master to report.
    pub fn record(&self) -> Result<Option<Record>, String> {
        Ok(parts::join(&self.read()?).ok().flatten())
    }

    /// The records of all jobs that were given no name, without their releases. A user whom etcd lets see only
    /// some keys gets none.
    fn unnamed_jobs(&self) -> Result<Vec<Record>, String> {
        let (mut records, mut from) = (Vec::new(), ROOT.as_bytes().to_vec());
        loop {
            let (key, range_end) = (to_base64(&from), to_base64(end_of(ROOT)));
            let request = json!({ "key": key, "range_end": range_end, "limit": 1, "keys_only": true });
            let answer = match self.gateway.call("kv/range", &request, ANSWER_WITHIN) {
                Err(line) if line.contains("permission denied") => return Ok(records),
                answer => answer?,
            };
            let Some(key) = answer["kvs"].get(0).map(|pair| from_base64(&pair["key"])) else {
                return Ok(records);
            };
            let name = key.get(ROOT.len()..).and_then(|rest| str::from_utf8(rest.get(..33)?).ok());
            if let Some(name) = name.and_then(|name| name.strip_suffix('/'))
                && name.bytes().all(|byte| byte.is_ascii_hexdigit())
            {
                let request = json!({ "key": to_base64(format!("{ROOT}{name}/record/{}", parts::JOB)) });
                let answer = self.gateway.call("kv/range", &request, ANSWER_WITHIN)?;
                records.extend(format::decode(&from_base64(&answer["kvs"][0]["value"])).ok());
            }
            // On to the next name, past this one's thousands of keys.
            from = match key.iter().skip(ROOT.len()).position(|&byte| byte == b'/') {
                Some(length) => [&key[..ROOT.len() + length], b"0"].concat(),
                None => [&key[..], b"\0"].concat(),
            };
        }
    }

    /// The launch of the master that leads, if one does. It is zero for one that was started by hand.
    pub fn leading_launch(&self) -> Result<Option<LaunchId>, String> {
        Ok(self.leader(ANSWER_WITHIN)?.map(|leader| leader.launch.unwrap_or(0)))
    }

    /// Deletes the record, unless a master leads. Returns whether it did.
    pub fn delete_record(&self) -> Result<bool, String> {
        let deletion = json!({ "request_delete_range": self.record_range() });
        self.transact(&[is_absent(&to_base64(&self.leader_key))], vec![deletion])
    }

    fn record_range(&self) -> Value {
        json!({ "key": to_base64(&self.record_prefix), "range_end": to_base64(end_of(&self.record_prefix)) })
    }

    fn read(&self) -> Result<Parts, String> {
        let answer = self.gateway.call("kv/range", &self.record_range(), ANSWER_WITHIN)?;
        let part = |pair: &Value| {
            let key = String::from_utf8(from_base64(&pair["key"])).ok()?;
            Some((key.strip_prefix(&self.record_prefix)?.to_owned(), from_base64(&pair["value"])))
        };
        Ok(answer["kvs"].as_array().into_iter().flatten().filter_map(part).collect())
    }

    /// Puts or deletes parts of the record, if that lease still leads and the last save is still this one.
    /// A snapshot that etcd is put back from has the lease too. Returns whether it did.
    fn write(
        &self,
        lease: u64,
        last_save: Option<&Vec<u8>>,
        changes: &[(&str, Option<&[u8]>)],
    ) -> Result<bool, String> {
        let operations = changes.iter().map(|(name, value)| {
            let key = to_base64(format!("{}{name}", self.record_prefix));
            match value {
                Some(value) => json!({ "request_put": { "key": key, "value": to_base64(value) } }),
                None => json!({ "request_delete_range": { "key": key } }),
            }
        });
        let key = to_base64(format!("{}{}", self.record_prefix, parts::LAST_SAVE));
        let is_unchanged = match last_save {
            Some(value) => json!({ "key": key, "target": "VALUE", "value": to_base64(value) }),
            None => is_absent(&key),
        };
        self.transact(&[self.is_led_by(lease), is_unchanged], operations.collect())
    }

    /// The comparison that holds while this lease has the leader's key.
    fn is_led_by(&self, lease: u64) -> Value {
        json!({ "key": to_base64(&self.leader_key), "target": "LEASE", "lease": lease.to_string() })
    }

    /// Carries out the operations if the comparisons hold, and returns whether it did.
    fn transact(&self, equalities: &[Value], operations: Vec<Value>) -> Result<bool, String> {
        let request = json!({ "compare": equalities, "success": operations });
        Ok(self.gateway.call("kv/txn", &request, ANSWER_WITHIN)?["succeeded"] == true)
    }
}

/// '0' follows '/', so this comes after every key with the prefix.
fn end_of(prefix: &str) -> String {
    format!("{}0", prefix.trim_end_matches('/'))
}

fn is_absent(key: &str) -> Value {
    json!({ "key": key, "target": "CREATE", "create_revision": "0" })
}

/// The ledger of one election's winner.
pub struct EtcdLedger {
    etcd: Etcd,
    lease: Arc<Lease>,
    /// What etcd holds. Nobody else can write while we lead, and after a failed save we no longer do.
    stored: Parts,
    mirror: Mirror,
    was_found_behind: bool,
}

impl Ledger for EtcdLedger {
    fn save(&mut self, record: &Record) -> Result<(), String> {
        let mut parts = parts::split(record);
        let number = getrandom::u64().map_err(|error| error.to_string())?;
        parts.insert(parts::LAST_SAVE.into(), number.to_string().into_bytes());
        let changes = parts::changes(&self.stored, &parts);
        let (history, last) = changes.split_at(changes.len().saturating_sub(CHANGES_A_TRANSACTION));
        for batch in history.chunks(CHANGES_A_TRANSACTION).chain([last]) {
            self.lease.renew_soon();
            if !self.etcd.write(self.lease.id, self.stored.get(parts::LAST_SAVE), batch)? {
                return Err(
                    "etcd refused the job record, since this master no longer leads, or etcd has gone back"
                        .into(),
                );
            }
        }
        self.stored = parts;
        self.mirror.replace(record);
        Ok(())
    }

    fn is_shared(&self) -> bool {
        true
    }

    fn was_found_behind(&self) -> bool {
        self.was_found_behind
    }
}
