//! Tells the user, before a launch begins, if its later epochs will go back to the store.

use reshuffle_corpus::{Manifest, Unmirrored, default_staging_root};
use reshuffle_plan::{Budget, JobSpec};
use reshuffle_program::{flags::Transport, logging, units::show_bytes};

use super::{
    Launch,
    rendezvous::protocol::{NodeKind, Start},
};

impl Launch {
    /// Each sender's machine speaks for its own share, since only it knows its disk.
    pub(super) fn warn_of_reads_from_the_store(&self, start: &Start, manifest: &Manifest, spec: &JobSpec) {
        if !start.roles.has(NodeKind::Sender) {
            return;
        }
        let has_peers = self.args.job.transport == Transport::Peers;
        let holds_all =
            Budget::holds_whole_corpus(self.args.worker.disk_limit(), spec, start.members.count());
        if holds_all || has_peers && spec.delivers_all_at_once() {
            return;
        }
        let corpus = self.args.corpus().selecting_as(manifest).staged_by_default_in(default_staging_root());
        let place = start.share.map_or((0, 1), |it| (it.number, it.of));
        let Unmirrored { in_shards, loose } =
            Unmirrored::of(&corpus.location, manifest, &corpus.staging_path(), place);
        let other_way = match (has_peers, spec.rounds()) {
            (true, 1) => "use epochs that read every source whole",
            (true, _) => "leave out --rounds",
            (false, 1) => "use --transport peers",
            (false, _) => "use --transport peers without --rounds",
        };
        let warn = |samples: u64, cause: &str, remedy: String| {
            logging::warning(&format!(
                "later epochs will go back to the store, with a request for each sample that they send, since {samples} \
                 samples of this machine's share {cause}; {remedy}, or {other_way}. `reshuffle plan` gives the cost"
            ))
        };
        if in_shards.samples > 0 && manifest.is_too_sparse_for_mirrors() {
            warn(
                in_shards.samples,
                "get no mirrors for so sparse a view",
                "index the corpus on the senders' machines".into(),
            );
        } else if in_shards.samples > 0 {
            let remedy = format!(
                "give more --senders or a --staging with {} more room",
                show_bytes(in_shards.file_bytes)
            );
            warn(in_shards.samples, "have no room for mirrors", remedy);
        }
        if loose.samples > 0 {
            let bytes = show_bytes(loose.file_bytes);
            let remedy =
                format!("pack them into shards, or index here with {bytes} more room and no --manifest");
            warn(loose.samples, "are loose objects with no mirrors", remedy);
        }
    }
}
