//! A cluster's workers share one file system, which may be too small for the saving that is forecast.

use reshuffle_plan::DiskLimit;
use reshuffle_program::{
    flags::{JobFlags, NodeFlags},
    host::{file_lengths, free_bytes},
    logging,
    units::show_bytes,
};

use super::Cluster;

/// What a worker's bookkeeping may add to its budget.
const BYTES_A_SAMPLE: u64 = 128;
const BYTES_A_MEMBER: u64 = 100;
const BYTES_A_WORKER: u64 = 256 << 10;

impl Cluster {
    /// Warns if the workers' budgets do not all fit. It is no error, since the scheme may not use them up.
    pub fn warn_of_small_disk(&self, job: &JobFlags, nodes: &NodeFlags) {
        let Some(free) = free_bytes(&self.folder.path) else { return };
        let workers = self.nodes().filter(|node| node.role == "worker");
        let taken: u64 = workers.filter_map(|worker| worker.dir.as_deref()).flat_map(file_lengths).sum();
        let (sizes, count) = (self.manifest.sizes(), u64::from(nodes.workers.count()));
        let limit = nodes.worker.disk_limit();
        let spare = if let DiskLimit::OwnSpare(own) = limit { own } else { job.spare };
        let slices = (1.0 + spare) * job.spec(&self.manifest).epoch_bytes() as f64;
        let by_default = (slices + sizes.validation_bytes() as f64) / count as f64;
        let budget = limit.fixed_bytes().unwrap_or(by_default as u64).min(sizes.all_bytes());
        let mean_sample_bytes = sizes.bytes() as f64 / sizes.samples() as f64;
        if let Some(warning) = shortage(count, budget, mean_sample_bytes, free.saturating_add(taken)) {
            logging::warning(&warning);
        }
    }
}

fn shortage(workers: u64, budget: u64, mean_sample_bytes: f64, room: u64) -> Option<String> {
    let with_records = 1.0 + BYTES_A_SAMPLE as f64 / mean_sample_bytes.max(1.0);
    let each = (budget as f64 * with_records) as u64 + BYTES_A_WORKER + BYTES_A_MEMBER * workers;
    let most = each.saturating_mul(workers);
    (room < most).then(|| {
        format!(
            "the workers may take {} of disk and have {}, so they may give up side information, and \
             epochs would cost more bytes; make room to avoid that",
            show_bytes(most),
            show_bytes(room)
        )
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn budgets_must_fit_with_their_bookkeeping() {
        assert!(shortage(4, (2 << 20) + 1, 128.0, (17 << 20) + 4 * 400).is_some());
        assert_eq!(shortage(4, 2 << 20, 128.0, (17 << 20) + 4 * 400), None);
    }
}
