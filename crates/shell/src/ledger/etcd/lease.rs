//! A master's lease on the leader's key, and stopping the master when it runs out.

use std::{
    sync::{Arc, Mutex},
    thread,
    time::{Duration, Instant},
};

use bytes::Bytes;
use crossbeam_channel::{Sender, bounded};
use reshuffle_node::{Action, Exit, LinkId, Machine, Outbox, Time, Vitals};
use serde_json::json;

use super::{ANSWER_WITHIN, Etcd, gateway::parse_u64};

/// How long a lease lasts. Shorter than nodes wait for a silent master, so that a successor is
/// ready when they look for one.
pub const LEASE: Duration = Duration::from_secs(3);
const RENEW_EVERY: Duration = Duration::from_millis(400);
/// Leaves time to try another of etcd's members before the lease ends.
const RENEW_WITHIN: Duration = Duration::from_secs(1);

/// A lease in etcd, renewed by a thread of its own. Dropping it gives up the lead, so that a successor need
/// not wait.
pub struct Lease {
    /// Random, because a wiped etcd counts its own numbers from the start again.
    pub id: u64,
    validity: Arc<Mutex<Validity>>,
    /// Renewals are asked for by the master's own loop, so a master that hangs is replaced too.
    renew: Sender<()>,
}

struct Validity {
    /// Counted from before the request, so never later than etcd's own idea of it.
    until: Instant,
    last_failure: Option<String>,
}

impl Lease {
    pub fn grant(etcd: &Etcd) -> Result<Self, String> {
        let id = getrandom::u64().map_err(|error| error.to_string())? >> 1 | 1;
        let validity = Arc::new(Mutex::new(Validity { until: Instant::now() + LEASE, last_failure: None }));
        let request = json!({ "ID": id.to_string(), "TTL": LEASE.as_secs() });
        etcd.gateway.call("lease/grant", &request, ANSWER_WITHIN)?;

        let ((renew, requests), etcd, shared) = (bounded(1), etcd.clone(), validity.clone());
        thread::spawn(move || {
            for () in requests {
                let asked_at = Instant::now();
                let outcome = keep_alive(&etcd, id);
                shared.lock().expect("nothing panics under this lock").note(asked_at, outcome);
                thread::sleep(RENEW_EVERY.saturating_sub(asked_at.elapsed()));
            }
            _ = etcd.gateway.call("lease/revoke", &json!({ "ID": id.to_string() }), ANSWER_WITHIN);
        });
        Ok(Self { id, validity, renew })
    }

    /// Asks the thread for a renewal, and does not wait for it.
    pub fn renew_soon(&self) {
        _ = self.renew.try_send(());
    }

    /// Why the lease is over, if it is.
    fn why_expired(&self) -> Option<String> {
        let validity = self.validity.lock().expect("nothing panics under this lock");
        let last_failure = validity.last_failure.as_deref().unwrap_or("it was not renewed in time");
        (Instant::now() >= validity.until).then(|| format!("the lease on the lead is over: {last_failure}"))
    }
}

impl Validity {
    fn note(&mut self, asked_at: Instant, still_leads: Result<bool, String>) {
        match still_leads {
            Ok(true) => (self.until, self.last_failure) = (asked_at + LEASE, None),
            Ok(false) => (self.until, self.last_failure) = (asked_at, Some("etcd no longer knows it".into())),
            Err(line) => self.last_failure = Some(line),
        }
    }
}

/// Renews the lease. Returns whether it lives and still holds the leader's key.
fn keep_alive(etcd: &Etcd, id: u64) -> Result<bool, String> {
    let answer = etcd.gateway.call("lease/keepalive", &json!({ "ID": id.to_string() }), RENEW_WITHIN)?;
    Ok(parse_u64(&answer["result"]["TTL"]) > 0 && etcd.leading_lease(RENEW_WITHIN)? == Some(id))
}

/// Wraps a master so that it hears nothing more, and exits, once its lease is over. That only makes way for
/// its successor sooner: safety rests on the condition of each save, and on terms.
pub struct WhileLeading<'a, M> {
    pub lease: &'a Lease,
    pub master: M,
}

impl<M> WhileLeading<'_, M> {
    fn leads(&self, out: &mut Outbox) -> bool {
        let Some(cause) = self.lease.why_expired() else { return true };
        out.actions.push(Action::Exit(Exit::Deposed(cause)));
        false
    }
}

impl<M: Machine> Machine for WhileLeading<'_, M> {
    fn receive(&mut self, now: Time, link: LinkId, body: Bytes, out: &mut Outbox) {
        if self.leads(out) {
            self.master.receive(now, link, body, out);
        }
    }

    fn closed(&mut self, now: Time, link: LinkId, out: &mut Outbox) {
        self.master.closed(now, link, out);
    }

    fn poll(&mut self, now: Time, out: &mut Outbox) -> Time {
        self.lease.renew_soon();
        if self.leads(out) { self.master.poll(now, out).min(now + RENEW_EVERY) } else { now }
    }

    fn vitals(&self, now: Time) -> Option<Vitals> {
        self.master.vitals(now)
    }
}
