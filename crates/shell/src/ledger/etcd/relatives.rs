//! Finds a job's record under a name that it had before: the default one, or that of a folder which was restored.

use std::{cell::RefCell, collections::BTreeSet};

use reshuffle_master::Saved;
use reshuffle_wire::control::LaunchId;
use serde_json::json;

use super::{Etcd, ROOT, gateway::from_base64, runs::range_of};

/// Where the record is of a job that is being given its first name.
pub enum FormerName {
    Known(String),
    /// Under the default name of the one job that passes this test, that was started by hand, has stopped, and that no
    /// name has taken over yet. Only 0.4.0 and earlier began such jobs, and on new disks they must be given a name.
    OfUpgradedJob {
        is_meant: Box<dyn Fn(&Saved) -> bool + Send>,
        /// To find that a job runs takes longer than a lease lasts, so that is done once.
        running: RefCell<BTreeSet<String>>,
    },
}

impl FormerName {
    /// Each name that it may be.
    pub(super) fn find(&self, etcd: &Etcd) -> Result<Vec<String>, String> {
        let (is_meant, mut running) = match self {
            Self::Known(name) => return Ok(vec![name.clone()]),
            Self::OfUpgradedJob { is_meant, running } => (is_meant, running.borrow_mut()),
        };
        let (keys, mut found) = (etcd.keys_of_all_jobs()?, Vec::new());
        for name in names_in(&keys).filter(|name| name.len() == 32 && u128::from_str_radix(name, 16).is_ok())
        {
            let job = etcd.of_job(name);
            let saved = job.record()?.filter(|it| is_meant(it));
            let Some(record) = saved.as_ref().and_then(|it| it.holder.record()) else { continue };
            let (run, own) = (format!("/{}/", record.run), format!("{name}/"));
            let is_taken = keys.iter().any(|key| key.contains(&run) && !key.starts_with(&own));
            if record.payload.roster.launch.id != LaunchId::default() || is_taken {
                continue;
            }
            if running.contains(name) || job.stays_led()? {
                running.insert(name.to_owned());
            } else {
                found.push(name.to_owned());
            }
        }
        Ok(found)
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
        let answer = empty_if_denied(self.gateway.read_many(&request))?;
        let keys = answer["kvs"].as_array().into_iter().flatten().map(|pair| from_base64(&pair["key"]));
        Ok(keys
            .filter_map(|key| Some(String::from_utf8_lossy(&key).strip_prefix(ROOT)?.to_owned()))
            .collect())
    }
}

fn names_in(keys: &[String]) -> impl Iterator<Item = &str> {
    BTreeSet::from_iter(keys.iter().filter_map(|key| Some(key.split_once('/')?.0))).into_iter()
}

pub(super) fn empty_if_denied<T: Default>(answer: Result<T, String>) -> Result<T, String> {
    answer.or_else(|line| if line.contains("permission denied") { Ok(T::default()) } else { Err(line) })
}
