//! `/metrics` for Prometheus and `/health` for schedulers. A master's metrics cover the whole job.

mod http;
mod metrics;
mod totals;

use std::{
    io,
    net::TcpListener,
    sync::{Mutex, PoisonError},
    thread,
    time::Duration,
};

use anyhow::{Result, anyhow};
use reshuffle_node::{Follower, Vitals};
use reshuffle_program::{flags::MetricsFlag, host};
use reshuffle_shell::{
    Network,
    inspector::{Inspector, LoopState, Snapshot},
    security::Security,
};

use self::{http::Response, totals::JobTotals};

const MASTER_DEFAULT: &str = "127.0.0.1:7401";
/// A node whose loop does not answer for so long is unhealthy. The master counts it as gone by then.
const STUCK_AFTER: Duration = Duration::from_secs(3);
const OPEN_METRICS: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";

struct Monitor {
    role: &'static str,
    name: String,
    inspector: Inspector,
    totals: Mutex<JobTotals>,
}

/// Serves the two pages on a thread of their own, if the node has an address for them.
pub fn serve(flag: &MetricsFlag, role: &'static str, name: &str, network: &Network) -> Result<()> {
    let listener = match &flag.metrics {
        Some(address) => listen(address)?,
        // Nobody asked for this port, so its being taken must not stop the job.
        None if role == "master" => match TcpListener::bind(MASTER_DEFAULT) {
            Ok(listener) => listener,
            Err(error) => {
                tracing::warn!("no metrics on {MASTER_DEFAULT}: {error}; give --metrics another address");
                return Ok(());
            }
        },
        None => return Ok(()),
    };
    let address = listener.local_addr()?;
    network.security().permit(address)?;
    // On loopback it stays plain HTTP, for probes that have no credentials and run as any user. It can change
    // nothing.
    let security = if address.ip().is_loopback() { Security::Insecure } else { network.security().clone() };
    tracing::info!(%address, "serving /metrics and /health");
    let totals = Mutex::new(JobTotals::since(network.now().as_secs_f64()));
    let monitor = Monitor { role, name: name.into(), inspector: network.inspector(), totals };
    let serve = move || http::serve(&listener, &security, move |path| monitor.respond(path));
    thread::Builder::new().name("metrics".into()).spawn(serve)?;
    Ok(())
}

fn listen(address: &str) -> Result<TcpListener> {
    let is_busy = |error: &io::Error| error.kind() == io::ErrorKind::AddrInUse;
    host::retry_while_busy(|| TcpListener::bind(address), is_busy).map_err(|error| {
        anyhow!("cannot serve metrics on {address}: {error}; give --metrics another address")
    })
}

impl Monitor {
    fn respond(&self, path: &str) -> Response {
        match path {
            "/health" => match self.health(&self.inspector.ask(STUCK_AFTER)) {
                Ok(state) => Response::text("200 OK", state),
                Err(problem) => Response::text("503 Service Unavailable", problem),
            },
            "/metrics" => {
                // Held while asking, so that the totals see readings in order.
                let mut totals = self.totals.lock().unwrap_or_else(PoisonError::into_inner);
                let answer = self.inspector.ask(STUCK_AFTER);
                let is_healthy = self.health(&answer).is_ok();
                let body = metrics::page(self.role, &self.name, is_healthy, &answer, &mut totals);
                Response { status: "200 OK", content_type: OPEN_METRICS, body }
            }
            _ => Response::text("404 Not Found", "GET /metrics or /health"),
        }
    }

    /// The health of this node alone: restarting a master would not cure a worker.
    fn health<'a>(&self, answer: &'a LoopState) -> Result<&'static str, &'a str> {
        match answer {
            LoopState::Idle if self.role == "master" => Ok("ok, not leading"),
            LoopState::Idle => Err("starting"),
            LoopState::Stuck => Err("not responding"),
            LoopState::Running(Snapshot { vitals: Some(Vitals::Follower(follower)), .. }) => match follower {
                Follower { problem: Some(problem), .. } => Err(problem),
                Follower { has_master: false, .. } => Err("no master answers"),
                _ => Ok("ok"),
            },
            LoopState::Running(Snapshot { vitals: Some(Vitals::Leader(status)), .. }) => {
                let blocked = status.next.as_ref().and_then(|next| next.blocked.as_ref());
                match &status.unread_takedowns {
                    Some(problem) if blocked.is_some() => Err(problem),
                    _ => Ok(if status.leads { "ok" } else { "ok, not leading" }),
                }
            }
            LoopState::Running(_) => Ok("ok"),
        }
    }
}
