//! What the nodes cost the machine, as the kernel counts it.

use std::{collections::BTreeMap, fs, path::Path};

use reshuffle_program::{host::file_lengths, nodes::NodeEntry};
use serde::Serialize;

#[derive(Clone, Copy, Debug, Default, Serialize)]
pub struct Usage {
    /// The CPU time of all nodes of the role together.
    pub cpu_s: f64,
    /// The peak of the largest.
    pub peak_resident_bytes: u64,
}

pub fn by_role<'a>(nodes: impl Iterator<Item = &'a NodeEntry>) -> BTreeMap<&'static str, Usage> {
    let mut roles = BTreeMap::<_, Usage>::new();
    for node in nodes {
        let (usage, role) = (of_process(node.pid).unwrap_or_default(), roles.entry(node.role).or_default());
        role.cpu_s += usage.cpu_s;
        role.peak_resident_bytes = role.peak_resident_bytes.max(usage.peak_resident_bytes);
    }
    roles
}

fn of_process(pid: u32) -> Option<Usage> {
    let stat = fs::read_to_string(format!("/proc/{pid}/stat")).ok()?;
    // User and system time are the 12th and 13th fields after the program's name.
    let ticks = stat.rsplit_once(") ")?.1.split(' ').skip(11).take(2).map(|ticks| ticks.parse::<f64>().ok());
    let status = fs::read_to_string(format!("/proc/{pid}/status")).ok()?;
    let peak_kib = status.lines().find_map(|line| line.strip_prefix("VmHWM:"))?.split_whitespace().next()?;
    Some(Usage {
        cpu_s: ticks.sum::<Option<f64>>()? / rustix::param::clock_ticks_per_second() as f64,
        peak_resident_bytes: peak_kib.parse::<u64>().ok()? * 1024,
    })
}

/// The most files, and the most bytes, seen in any one folder.
#[derive(Default)]
pub struct FolderPeak {
    pub files: usize,
    pub bytes: u64,
}

impl FolderPeak {
    pub fn observe(&mut self, dir: &Path) {
        let (files, bytes) = file_lengths(dir).fold((0, 0), |(count, bytes), len| (count + 1, bytes + len));
        (self.files, self.bytes) = (self.files.max(files), self.bytes.max(bytes));
    }
}
