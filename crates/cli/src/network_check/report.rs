//! The figures of one test. Field names are those of `--json`, and bytes are counted on the wire, with their
//! Ethernet headers.

use std::{collections::BTreeMap, fmt};

use reshuffle_program::units::{show_bytes, show_rate};
use serde::Serialize;

#[derive(Serialize)]
pub struct Report {
    #[serde(flatten)]
    measurements: Measurements,
    delivered_bits_per_second: u64,
    pub problems: Vec<Problem>,
}

#[derive(Default, Serialize)]
pub struct Measurements {
    /// The sender's, and the largest packet that it tried.
    pub interface: String,
    pub mtu: usize,
    pub groups: u16,
    /// From the workers' joins until the last group that arrived at all did so.
    pub groups_took_s: f64,
    /// What was asked for.
    pub bits_per_second: u64,
    pub stream_mtu: usize,
    pub stream_bytes: u64,
    pub stream_s: f64,
    pub sender_cpu_s: f64,
    /// The stream and the probes.
    pub link_bytes: u64,
    pub absent_workers: usize,
    /// The workers that called and did not finish, and why.
    pub failed_workers: BTreeMap<String, String>,
    pub workers: Vec<WorkerFigures>,
}

#[derive(Default, Serialize)]
pub struct WorkerFigures {
    pub name: String,
    pub interface: String,
    pub groups_joined: u32,
    pub groups_heard: u32,
    /// The largest packet that arrived, or 0.
    pub mtu: usize,
    /// What of the stream was for this worker.
    pub sent_datagrams: u64,
    pub sent_bytes: u64,
    pub lost_datagrams: u64,
    pub duplicates: u64,
    /// From the first of those that arrived to the last.
    pub span_s: f64,
    /// The share of the stream: what went to the groups that its machine has joined.
    pub joined_share: f64,
    /// The share of the stream: what its interface received meanwhile. Absent on the sender's own machine.
    pub port_share: Option<f64>,
    pub buffer_bytes: u64,
    pub overflows: u64,
    pub cpu_s: f64,
}

#[derive(Serialize)]
pub struct Problem {
    pub kind: ProblemKind,
    /// Empty if it is the whole network's.
    pub workers: Vec<String>,
    /// What was seen, the likely cause, and the remedy.
    pub text: String,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum ProblemKind {
    Absent,
    Failed,
    Unreached,
    MissingGroups,
    Mtu,
    Flooding,
    Buffer,
    Loss,
    Rate,
}

impl Problem {
    pub fn concerns(&self, worker: &str) -> bool {
        self.workers.is_empty() || self.workers.iter().any(|name| name == worker)
    }
}

impl Report {
    pub fn new(measurements: Measurements, problems: Vec<Problem>) -> Self {
        Self { delivered_bits_per_second: measurements.delivered_bits_per_second(), measurements, problems }
    }
}

impl WorkerFigures {
    pub fn hears_all_groups(&self) -> bool {
        self.groups_heard >= self.groups_joined
    }

    pub fn loss(&self) -> f64 {
        self.lost_datagrams as f64 / self.sent_datagrams.max(1) as f64
    }
}

impl Measurements {
    /// Only these say anything about loss and rate.
    pub fn reached_workers(&self) -> impl Iterator<Item = &WorkerFigures> {
        self.workers.iter().filter(|worker| worker.hears_all_groups())
    }

    /// What most workers lose is lost on the way that they share.
    pub fn common_loss(&self) -> f64 {
        median(self.reached_workers().map(WorkerFigures::loss)).unwrap_or(1.0)
    }

    pub fn sent_bits_per_second(&self) -> u64 {
        (self.stream_bytes as f64 * 8.0 / self.stream_s) as u64
    }

    /// Queues on the way may go on delivering after the sender has stopped, and that time counts.
    pub fn delivered_bits_per_second(&self) -> u64 {
        let span_s = median(self.reached_workers().map(|worker| worker.span_s)).unwrap_or(0.0);
        (self.stream_bytes as f64 * 8.0 * (1.0 - self.common_loss()) / span_s.max(self.stream_s)) as u64
    }
}

/// The lower of the two in the middle, so that one bad worker of two is not taken for the rule.
fn median(values: impl Iterator<Item = f64>) -> Option<f64> {
    let mut values: Vec<_> = values.collect();
    values.sort_by(f64::total_cmp);
    values.get(values.len().checked_sub(1)? / 2).copied()
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        if !self.measurements.workers.is_empty() {
            writeln!(f, "{}", self.measurements)?;
        }
        for problem in &self.problems {
            writeln!(f, "{problem}")?;
        }
        if self.problems.is_empty() {
            writeln!(f, "no problem found")?;
        }
        Ok(())
    }
}

impl fmt::Display for Measurements {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let Self { workers, interface, mtu, groups, groups_took_s, stream_mtu, .. } = self;
        let (reached, all) = (self.reached_workers().count(), workers.len());
        writeln!(
            f,
            "reach    {reached} of {all} workers hear all their groups, of {groups} in all, after {groups_took_s:.1} s"
        )?;
        if reached == 0 {
            return Ok(());
        }
        writeln!(f, "MTU      {stream_mtu} for all; {mtu} was tried, from {interface}")?;

        let [asked, sent, delivered] =
            [self.bits_per_second, self.sent_bits_per_second(), self.delivered_bits_per_second()]
                .map(|rate| show_rate(Some(rate)));
        writeln!(f, "rate     {delivered} delivered, {sent} sent, {asked} asked for")?;
        let worst_loss = self.reached_workers().map(WorkerFigures::loss).fold(0.0, f64::max);
        let duplicates: u64 = workers.iter().map(|worker| worker.duplicates).sum();
        let (common, worst) = (100.0 * self.common_loss(), 100.0 * worst_loss);
        writeln!(
            f,
            "loss     {common:.2}% at the median worker, {worst:.2}% at the worst; {duplicates} duplicates"
        )?;

        let ports: Vec<_> = workers.iter().filter_map(|it| Some((it.port_share?, it.joined_share))).collect();
        if !ports.is_empty() {
            let carried = 100.0 * ports.iter().map(|port| port.0).sum::<f64>() / ports.len() as f64;
            let joined = 100.0 * ports.iter().map(|port| port.1).sum::<f64>() / ports.len() as f64;
            writeln!(
                f,
                "ports    carry {carried:.0}% of the stream on average; their groups hold {joined:.0}%"
            )?;
        }
        let buffer = show_bytes(workers.iter().map(|worker| worker.buffer_bytes).min().unwrap_or(0));
        let overflowed = workers.iter().filter(|worker| worker.overflows > 0).count();
        writeln!(f, "buffers  {buffer} or more; {overflowed} overflowed")?;
        let busiest_s = workers.iter().map(|worker| worker.cpu_s).fold(0.0, f64::max);
        let (sender, worker) = (self.sender_cpu_s / self.stream_s, busiest_s / self.stream_s);
        writeln!(f, "cores    {sender:.2} to send, {worker:.2} at the busiest worker")
    }
}

impl fmt::Display for Problem {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        const NAMED: usize = 8;
        match self.workers.len() {
            0 => write!(f, "problem: {}", self.text),
            1..=NAMED => write!(f, "problem at {}: {}", self.workers.join(", "), self.text),
            all => {
                write!(
                    f,
                    "problem at {} and {} more: {}",
                    self.workers[..NAMED].join(", "),
                    all - NAMED,
                    self.text
                )
            }
        }
    }
}
