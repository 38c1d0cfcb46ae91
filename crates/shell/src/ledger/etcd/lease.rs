//! A master's lease on the leader's key. It only picks the master that takes callers: safety rests on ballots.

use std::{
    sync::{Arc, Mutex},
    thread,
    time::{Duration, Instant},
};

use crossbeam_channel::{Sender, bounded};
use reshuffle_wire::{claim::LaunchClaim, control::LaunchId};
use serde_json::{Value, json};

use super::{
    ANSWER_WITHIN, Etcd, Leader,
    claim::claim_in,
    gateway::{parse_u64, to_base64},
};
use crate::uptime::{Uptime, uptime};

/// How long a lease lasts. Shorter than nodes wait for a silent master, so that a successor is
/// ready when they look for one.
pub const LEASE: Duration = Duration::from_secs(3);
const RENEW_EVERY: Duration = Duration::from_millis(400);
/// Leaves time to try another of etcd's members before the lease ends.
const RENEW_WITHIN: Duration = Duration::from_secs(1);
/// A master that should make way leaves the leader's key vacant for several of a standby's looks, this often.
const OFFER_FOR: Duration = Duration::from_millis(500);
const OFFER_EVERY: Duration = Duration::from_secs(10);

/// A lease in etcd, renewed by a thread of its own. Dropping it gives up the lead, so that a successor need
/// not wait.
pub struct LeaderLease {
    /// Random, because a wiped etcd counts its own numbers from the start again.
    pub id: u64,
    validity: Arc<Mutex<Validity>>,
    /// Renewals are asked for by the master's own loop, so a master that hangs is replaced too. Each says
    /// whether the master should make way.
    renew: Sender<bool>,
}

struct Validity {
    /// Counted from before the request, so never later than etcd's own idea of it.
    until: Uptime,
    last_failure: Option<String>,
    /// The last one, until the master has seen it.
    renewal: Option<Renewal>,
}

/// What a renewal has read in etcd beside the leader's key.
pub struct Renewal {
    pub claim: Option<LaunchClaim>,
}

impl LeaderLease {
    /// Makes `name` the leader, if `predecessor` still is, or there still is none.
    pub(super) fn claim(
        etcd: &Etcd,
        name: &str,
        launch: Option<LaunchId>,
        predecessor: Option<Leader>,
    ) -> Result<Option<Self>, String> {
        let id = getrandom::u64().map_err(|error| error.to_string())? >> 1 | 1;
        let validity =
            Arc::new(Mutex::new(Validity { until: uptime() + LEASE, last_failure: None, renewal: None }));
        let request = json!({ "ID": id.to_string(), "TTL": LEASE.as_secs() });
        etcd.gateway.call("lease/grant", &request, ANSWER_WITHIN)?;

        let ((renew, requests), shared) = (bounded(1), validity.clone());
        let (own_etcd, own_name) = (etcd.clone(), name.to_owned());
        reshuffle_threads::spawn(move || {
            let (etcd, mut offer_at) = (own_etcd, Instant::now());
            for should_make_way in requests {
                // The renewal that follows finds out how the offer has ended.
                if should_make_way && Instant::now() >= offer_at {
                    _ = offer_the_lead(&etcd, id)
                        .and_then(|_| etcd.take_the_lead(&own_name, launch, id, None));
                    offer_at = Instant::now() + OFFER_EVERY;
                }
                let asked_at = uptime();
                let outcome = keep_alive(&etcd, id);
                shared.lock().expect("nothing panics under this lock").note(asked_at, outcome);
                thread::sleep(RENEW_EVERY.saturating_sub(uptime() - asked_at));
            }
            _ = etcd.gateway.call("lease/revoke", &json!({ "ID": id.to_string() }), ANSWER_WITHIN);
        });
        let lease = Self { id, validity, renew };
        let has_won = etcd.take_the_lead(name, launch, id, predecessor)?;
        Ok(has_won.then_some(lease).inspect(|lease| lease.renew_soon(false)))
    }

    /// Asks the thread for a renewal, and does not wait for it. Call it at least every 400 ms.
    ///
    /// A master that `should_make_way` loses the lead if a standby takes it. With no standby it goes on undisturbed.
    pub fn renew_soon(&self, should_make_way: bool) {
        _ = self.renew.try_send(should_make_way);
    }

    /// Returns the last renewal if that is new, or says why the lease is over.
    pub fn check(&self) -> Result<Option<Renewal>, String> {
        let mut validity = self.validity.lock().expect("nothing panics under this lock");
        if uptime() < validity.until {
            return Ok(validity.renewal.take());
        }
        let last_failure = validity.last_failure.as_deref().unwrap_or("it was not renewed in time");
        Err(format!("the lease on the lead is over: {last_failure}"))
    }
}

impl Validity {
    fn note(&mut self, asked_at: Uptime, outcome: Result<Option<Renewal>, String>) {
        match outcome {
            Ok(renewal @ Some(_)) => *self = Self { until: asked_at + LEASE, last_failure: None, renewal },
            Ok(None) => {
                (self.until, self.last_failure) =
                    (asked_at, Some("etcd has ended it, or another master has taken the lead".into()))
            }
            Err(line) => self.last_failure = Some(line),
        }
    }
}

/// Renews the lease. Returns nothing unless it lives and still holds the leader's key.
fn keep_alive(etcd: &Etcd, id: u64) -> Result<Option<Renewal>, String> {
    let answer = etcd.gateway.call("lease/keepalive", &json!({ "ID": id.to_string() }), RENEW_WITHIN)?;
    if parse_u64(&answer["result"]["TTL"]) == 0 {
        return Ok(None);
    }
    // The two keys are neighbours. A transaction that only reads crashes etcd 3.5.0 to 3.5.4 if its client hangs up.
    let both = json!({ "key": to_base64(&etcd.launch_key), "range_end": to_base64(format!("{}\0", etcd.leader_key)) });
    let answer = etcd.gateway.call("kv/range", &both, RENEW_WITHIN)?;
    let [leader, launch] = [&etcd.leader_key, &etcd.launch_key].map(|key| {
        let mut pairs = answer["kvs"].as_array().into_iter().flatten();
        pairs.find(|it| it["key"] == to_base64(key)).unwrap_or(&Value::Null)
    });
    Ok((parse_u64(&leader["lease"]) == id).then(|| Renewal { claim: claim_in(&launch["value"]) }))
}

fn offer_the_lead(etcd: &Etcd, id: u64) -> Result<bool, String> {
    let deletion = json!({ "request_delete_range": { "key": to_base64(&etcd.leader_key) } });
    etcd.transact(&[etcd.is_led_by(id)], vec![deletion]).inspect(|_| thread::sleep(OFFER_FOR))
}
