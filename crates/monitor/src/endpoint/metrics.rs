//! Every metric, made afresh for each scrape from what the node says of itself.

use std::sync::atomic::AtomicU64;

use prometheus_client::{
    encoding::text,
    metrics::{
        counter::ConstCounter,
        family::Family,
        gauge::{ConstGauge, Gauge},
        info::Info,
    },
    registry::Registry,
};
use reshuffle_node::{Follower, Vitals};
use reshuffle_shell::inspector::{LoopState, Snapshot};
use reshuffle_wire::status::{Presence, Status, WorkerStatus};

use super::totals::JobTotals;

pub fn page(role: &str, name: &str, is_healthy: bool, answer: &LoopState, totals: &mut JobTotals) -> String {
    let mut page = Page(Registry::with_prefix("reshuffle"));
    let labels = [("role", role), ("name", name), ("version", env!("CARGO_PKG_VERSION"))];
    page.0.register(
        "node",
        "Which node this is",
        Info::new(labels.map(|(key, value)| (key, value.to_owned()))),
    );
    page.gauge("node_healthy", "1 if /health answers 200", is_healthy.into());
    let mut leads = false;
    if let LoopState::Running(Snapshot { vitals, traffic, connections }) = answer {
        page.counter("node_received_bytes", "Messages that this node took in", traffic.received_bytes as f64);
        page.counter("node_sent_bytes", "Messages that this node gave out", traffic.sent_bytes as f64);
        page.gauge("node_connections", "Open connections", *connections as f64);
        match vitals {
            Some(Vitals::Leader(status)) if stands_by(status) => {}
            Some(Vitals::Leader(status)) => {
                leads = status.leads;
                page.job(status);
                page.costs(status, totals);
                page.workers(status);
            }
            Some(Vitals::Follower(follower)) => page.follower(follower),
            None => {}
        }
    }
    if role == "master" {
        page.gauge("node_leads", "1 on the master that leads, while it hears a quorum", leads.into());
    }
    let mut body = String::new();
    text::encode(&mut body, &page.0).expect("writing to a String cannot fail");
    body
}

/// A master that hears no node knows nothing of the job, and would show all of it as lost while another leads.
fn stands_by(status: &Status) -> bool {
    let workers = status.workers.iter().map(|worker| worker.presence);
    let mut presences = status.nodes.iter().map(|node| node.presence).chain(workers);
    !status.leads && !presences.any(|presence| presence == Presence::Live)
}

struct Page(Registry);

impl Page {
    fn gauge(&mut self, name: &str, help: &str, value: f64) {
        self.0.register(name, help, ConstGauge::new(value));
    }

    fn counter(&mut self, name: &str, help: &str, value: f64) {
        self.0.register(name, help, ConstCounter::new(value));
    }

    /// One gauge for each value of `label`. Those are names of nodes and roles, which hold nothing that would
    /// need escaping.
    fn gauges<'a>(
        &mut self,
        name: &str,
        help: &str,
        label: &'static str,
        values: impl Iterator<Item = (&'a str, u64)>,
    ) {
        let family = Family::<[(&str, String); 1], Gauge>::default();
        for (labelled, value) in values {
            family.get_or_create(&[(label, labelled.to_owned())]).set(value.try_into().unwrap_or(i64::MAX));
        }
        self.0.register(name, help, family);
    }

    fn job(&mut self, status: &Status) {
        self.gauge("term", "Rises each time a master takes over", status.term.0 as f64);
        self.gauge("members", "Workers in the membership", status.members.count().into());
        self.gauge("stragglers", "Members that hold the others up", status.stragglers.len() as f64);
        let workers = status.workers.iter().map(|worker| ("worker", worker.presence));
        let nodes = status.nodes.iter().map(|node| (&node.role[..], node.presence)).chain(workers);
        let live = |role| (role, nodes.clone().filter(|&node| node == (role, Presence::Live)).count() as u64);
        let is_needed = |&role: &&str| role != "relay" || status.link.uses_relays();
        self.gauges(
            "live_nodes",
            "Nodes heard from lately",
            "role",
            ["sender", "relay", "worker"].into_iter().filter(is_needed).map(live),
        );
        if let Some(epoch) = status.epoch {
            self.gauge("epoch", "The last epoch released", epoch as f64);
        }
        if let Some(next) = &status.next {
            self.gauge(
                "next_epoch_sent_ratio",
                "The fraction of the next epoch's stream that is sent",
                next.sent,
            );
            self.gauge("blocked", "1 while the job waits for somebody to act", next.blocked.is_some().into());
            let is_unread = status.unread_takedowns.is_some();
            self.gauge("unread_takedowns", "1 while the master cannot read the takedowns", is_unread.into());
        }
        if let Some(rate) = status.link.bits_per_second {
            self.gauge("link_cap_bytes_per_second", "The cap on the shared link", rate as f64 / 8.0);
        }
    }

    fn costs(&mut self, status: &Status, job: &mut JobTotals) {
        let (faults, totals) = (job.of_faults(&status.events), job.of_epochs(&status.epochs));
        if let Some(inherited) = status.next.as_ref().and_then(|next| next.inherited) {
            job.leave_out(inherited, &status.epochs);
        }
        let link_bytes = job.of_link(totals, status.next.as_ref().map_or(0, |next| next.link_bytes));
        let waits = job.of_waits(totals, status.open_waits);
        self.counter("link_bytes", "All that crossed the shared link towards the workers", link_bytes as f64);
        self.counter(
            "repair_bytes",
            "Link bytes of released epochs that were repair",
            totals.repair_bytes as f64,
        );
        self.counter(
            "uncoded_bytes",
            "Samples that changed owner in released epochs",
            totals.uncoded_bytes as f64,
        );
        self.counter(
            "peer_bytes",
            "What workers sent each other for released epochs",
            totals.peer_bytes as f64,
        );
        self.counter("wait_seconds", "Time from the last trainer's request to the release", totals.wait_s);
        self.counter(
            "barrier_wait_seconds",
            "Time from a worker's own request to the release; the mean",
            waits.barrier_wait_s,
        );
        self.counter(
            "read_wait_seconds",
            "Time that a worker's trainers waited for samples; the mean",
            waits.read_wait_s,
        );
        self.counter("faults", "Nodes lost, disks failed or swapped, and masters replaced", faults as f64);
        let Some(last) = status.epochs.last() else { return };
        self.counter("releases", "Epochs released, repeats included", last.serial as f64);
        self.gauge(
            "last_release_timestamp_seconds",
            "When the last epoch was released",
            last.released_unix_s,
        );
        if let Some(gain) = last.gain() {
            self.gauge("last_epoch_gain", "Its uncoded bytes over its link bytes", gain);
        }
        self.gauge("last_epoch_period_seconds", "From the release before to its own", last.period_s);
        self.gauge("last_epoch_wait_seconds", "From the last request for it to its release", last.wait_s);
        self.gauge(
            "last_epoch_worst_read_wait_seconds",
            "The longest that one worker's trainers waited for samples before it",
            last.worst_read_wait_s,
        );
    }

    fn workers(&mut self, status: &Status) {
        let mut each = |name, help, value: &dyn Fn(&WorkerStatus) -> u64| {
            self.gauges(
                name,
                help,
                "worker",
                status.workers.iter().map(|worker| (&worker.name[..], value(worker))),
            );
        };
        each("worker_live", "1 if heard from lately", &|worker| (worker.presence == Presence::Live).into());
        each("worker_straggling", "1 if it holds the others up", &|worker| {
            status.stragglers.contains(&worker.name).into()
        });
        each("worker_missing_samples", "What it lacks of its next slice", &|worker| {
            worker.slice_samples.saturating_sub(worker.held_samples).into()
        });
        each("worker_disk_used_bytes", "Sample bytes on its disk", &|worker| worker.disk_used_bytes);
        each("worker_damaged_samples", "Samples that failed their hash since it started", &|worker| {
            worker.damaged_samples
        });
        let mut each = |name: &str, help: &str, value: &dyn Fn(&WorkerStatus) -> Option<f64>| {
            let family = Family::<[(&str, String); 1], Gauge<f64, AtomicU64>>::default();
            for worker in &status.workers {
                family.get_or_create(&[("worker", worker.name.clone())]).set(value(worker).unwrap_or(0.0));
            }
            self.0.register(name, help, family);
        };
        each("worker_samples_per_second", "What its trainers read, over the last ten seconds", &|worker| {
            Some(worker.reading?.samples_per_s.into())
        });
        each("worker_epoch_read_ratio", "How far through its slice its trainers are", &|worker| {
            worker.reading.map(|it| f64::from(it.position) / f64::from(it.slice_samples.max(1)))
        });
        each(
            "worker_read_wait_seconds",
            "Time that they have waited for samples since the last release",
            &|worker| Some(worker.read_wait_s),
        );
    }

    fn follower(&mut self, Follower { has_master, term, worker, .. }: &Follower) {
        self.gauge("node_has_master", "1 while a master answers", (*has_master).into());
        self.gauge("node_term", "The newest term that this node has seen", term.0 as f64);
        let Some(report) = worker else { return };
        self.gauge(
            "node_disk_used_bytes",
            "Sample bytes on this worker's disk",
            report.disk_used_bytes as f64,
        );
        self.gauge(
            "node_read_wait_seconds",
            "Time that its trainers have waited for samples since the last release",
            report.read_wait.as_secs_f64(),
        );
        self.counter("node_damaged_samples", "Samples that failed their hash", report.damaged_samples as f64);
        if let Some(progress) = report.progress {
            let missing = progress.slice_samples.saturating_sub(progress.held_samples);
            self.gauge("node_missing_samples", "What this worker lacks of its next slice", missing.into());
        }
    }
}
