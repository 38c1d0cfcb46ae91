//! Finds a job's record under a name that it had before: the default one, or that of a folder which was restored.

use std::collections::BTreeSet;

use reshuffle_master::Saved;
use serde_json::json;

use super::{ANSWER_WITHIN, Etcd, ROOT, folder_copy::run_of, gateway::from_base64, runs::range_of};

/// Where the record is of a job that is being given its first name.
pub enum FormerName {
    Known(String),
    /// Under the default name of the one job that passes this test, that 0.1.0 or 0.2.0 ran last, and that no name has
    /// taken over yet. Such a job cannot be upgraded with its standbys unless it is given a name.
    OfUpgradedJob(Box<dyn Fn(&Saved) -> bool + Send>),
}

impl FormerName {
    pub(super) fn find(&self, etcd: &Etcd) -> Result<Option<String>, String> {
        let is_meant = match self {
            Self::Known(name) => return Ok(Some(name.clone())),
            Self::OfUpgradedJob(is_meant) => is_meant,
        };
        let (keys, mut found) = (etcd.keys_of_all_jobs()?, Vec::new());
        for name in names_in(&keys).filter(|name| name.len() == 32 && u128::from_str_radix(name, 16).is_ok())
        {
            let job = etcd.of_job(name);
            let stored = job.read_run(None)?;
            let saved =
                stored.saved().ok().flatten().filter(|it| stored.prefix == job.old_prefix() && is_meant(it));
            let Some(run) = saved.as_ref().and_then(run_of).map(|run| format!("/{run}/")) else { continue };
            if !keys.iter().any(|key| key.contains(&run)) {
                found.push(name.to_owned());
            }
        }
        Ok(found.pop().filter(|_| found.is_empty()))
    }
}

impl Etcd {
    /// As [`record`](Self::record), and absent also if this user of etcd is allowed only another name's keys.
    pub fn record_if_allowed(&self) -> Result<Option<Saved>, String> {
        empty_if_denied(self.record())
    }

    /// These keys, or those under which an earlier restore of the folder at `path` has gone on from them.
    pub fn latest_at(&self, path: &str, is_related: impl Fn(&str) -> bool) -> Result<Self, String> {
        let progress = |job: &Self| {
            let stored = job.read_run(None)?;
            let saved = stored.saved().ok().flatten().unwrap_or_default();
            Ok::<_, String>((
                saved.holder.record().map(|it| it.payload.spec.changed_samples()),
                stored.revision,
            ))
        };
        let mut latest = self.clone();
        for job in
            names_in(&self.keys_of_all_jobs()?).filter(|name| is_related(name)).map(|name| self.of_job(name))
        {
            if job.owner()?.is_some_and(|owner| owner.path == path) && progress(&job)? > progress(&latest)? {
                latest = job;
            }
        }
        Ok(latest)
    }

    /// Without their common prefix.
    fn keys_of_all_jobs(&self) -> Result<Vec<String>, String> {
        let mut request = range_of(ROOT);
        request["keys_only"] = json!(true);
        let answer = empty_if_denied(self.gateway.call("kv/range", &request, ANSWER_WITHIN))?;
        let keys = answer["kvs"].as_array().into_iter().flatten().map(|pair| from_base64(&pair["key"]));
        Ok(keys
            .filter_map(|key| Some(String::from_utf8_lossy(&key).strip_prefix(ROOT)?.to_owned()))
            .collect())
    }
}

fn names_in(keys: &[String]) -> impl Iterator<Item = &str> {
    BTreeSet::from_iter(keys.iter().filter_map(|key| Some(key.split_once('/')?.0))).into_iter()
}

fn empty_if_denied<T: Default>(answer: Result<T, String>) -> Result<T, String> {
    answer.or_else(|line| if line.contains("permission denied") { Ok(T::default()) } else { Err(line) })
}
