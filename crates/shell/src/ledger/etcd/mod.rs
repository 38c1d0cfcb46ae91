//! Standby masters: etcd's lease picks the one that takes callers, and etcd is the ledger of them all.
//!
//! ```text
//! /reshuffle/JOB/leader     the leader's name, for as long as its lease lasts
//! /reshuffle/JOB/RUN/record/*
//!                           the job record, written only on condition that the writer holds that lease,
//!                           and that the record is as it left it
//! /reshuffle/JOB/folder     under `reshuffle up`, the folder that these keys belong to
//! /reshuffle/JOB/launch     under `reshuffle run`, the launch whose commands may run
//! /reshuffle/JOB/masters    that launch, and its masters' addresses
//! ```

mod claim;
mod election;
mod folder_copy;
mod gateway;
mod lease;
mod owner;
mod parts;
mod relatives;
mod resolver;
mod runs;

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use reshuffle_plan::JobId;
use reshuffle_wire::control::LaunchId;
use serde_json::{Value, json};

use self::gateway::{Gateway, from_base64, parse_u64, to_base64};
pub use self::{
    election::{Candidate, Leadership},
    folder_copy::FolderCopy,
    gateway::member_url,
    lease::{LeaderLease, Renewal},
    owner::Owner,
    relatives::FormerName,
    runs::EtcdLedger,
};

const ROOT: &str = "/reshuffle/";
const ANSWER_WITHIN: Duration = Duration::from_secs(2);
const OUTLAST_TIMEOUTS_FOR: Duration = Duration::from_secs(8);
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
    /// The prefix of all its keys.
    root: String,
    folder_key: String,
    launch_key: String,
    masters_key: String,
}

impl Etcd {
    pub fn new(members: Vec<String>, job: &str) -> Result<Self, String> {
        Ok(Self::through(Arc::new(Gateway::new(members)?), job))
    }

    /// Another job's keys in the same etcd.
    fn of_job(&self, job: &str) -> Self {
        Self::through(self.gateway.clone(), job)
    }

    fn through(gateway: Arc<Gateway>, job: &str) -> Self {
        let root = format!("{ROOT}{job}/");
        let [leader_key, folder_key, launch_key, masters_key] =
            ["leader", "folder", "launch", "masters"].map(|it| format!("{root}{it}"));
        Self { gateway, leader_key, root, folder_key, launch_key, masters_key }
    }

    /// The name of a job that is given none.
    pub fn default_name(job: JobId) -> String {
        format!("{:032x}", u128::from_be_bytes(job.0))
    }

    /// Gives each member a turn at what may be repeated. A call that fails only moves on to the next.
    ///
    /// A refusal comes at once. A failure that took long is a timeout, as on a busy machine, and earns another round.
    pub fn at_any_member<T>(&self, attempt: impl Fn(&Self) -> Result<T, String>) -> Result<T, String> {
        let give_up_at = Instant::now() + OUTLAST_TIMEOUTS_FOR;
        loop {
            let (began, others) = (Instant::now(), 1..self.gateway.member_count());
            let outcome = others.fold(attempt(self), |outcome, _| outcome.or_else(|_| attempt(self)));
            if outcome.is_ok() || began.elapsed() < gateway::CONNECT_WITHIN || Instant::now() >= give_up_at {
                return outcome;
            }
        }
    }

    /// Succeeds if etcd answers, and lets us read the job's keys.
    pub fn check(&self) -> Result<(), String> {
        self.leader().map(drop)
    }

    /// In base64.
    fn value_of(&self, key: &str) -> Result<Option<Value>, String> {
        let answer = self.gateway.call("kv/range", &json!({ "key": to_base64(key) }), ANSWER_WITHIN)?;
        Ok(answer["kvs"].get(0).map(|pair| pair["value"].clone()))
    }

    fn leader(&self) -> Result<Option<Leader>, String> {
        let answer =
            self.gateway.call("kv/range", &json!({ "key": to_base64(&self.leader_key) }), ANSWER_WITHIN)?;
        Ok(answer["kvs"].get(0).map(|pair| {
            let value = String::from_utf8_lossy(&from_base64(&pair["value"])).into_owned();
            let launch = value.split_once(OF_LAUNCH).and_then(|(_, id)| id.parse().ok());
            Leader { lease: parse_u64(&pair["lease"]), launch }
        }))
    }

    /// Makes `name` the leader, if `predecessor` still is, or there still is none.
    fn take_the_lead(
        &self,
        name: &str,
        launch: Option<LaunchId>,
        lease: u64,
        predecessor: Option<Leader>,
    ) -> Result<bool, String> {
        let key = to_base64(&self.leader_key);
        let name = launch.map_or(name.to_owned(), |id| format!("{name}{OF_LAUNCH}{id}"));
        self.transact(
            &[predecessor.map_or_else(|| is_absent(&key), |leader| self.is_led_by(leader.lease))],
            vec![json!({ "request_put": { "key": key, "value": to_base64(name), "lease": lease.to_string() } })],
        )
    }

    /// The launch of the master that leads, if one does. It is zero for one that was started by hand.
    pub fn leading_launch(&self) -> Result<Option<LaunchId>, String> {
        Ok(self.leader()?.map(|leader| leader.launch.unwrap_or_default()))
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

fn is_absent(key: &str) -> Value {
    json!({ "key": key, "target": "CREATE", "create_revision": "0" })
}

/// The comparison that holds while the key is as [`Etcd::value_of`] found it.
fn has_value(key: &str, value: Option<&Value>) -> Value {
    value.map_or_else(|| is_absent(key), |value| json!({ "key": key, "target": "VALUE", "value": value }))
}
