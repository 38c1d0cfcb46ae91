"""Workers with unlike disks, each with a budget that follows its slice."""

import subprocess
from pathlib import Path

from cluster import assert_whole, wait_until


def test_each_worker_keeps_to_its_own_spare_as_its_slice_changes(up, corpus):
    cluster, spares = up(6), {"w0": 0.25, "w1": 3, "w2": 2}
    for worker in ["w0", "w1"]:
        cluster.kill(worker)
        cluster.nodes[worker]["argv"] += ["--own-spare", str(spares[worker])]
        cluster.restart(worker)

    def spare_of(worker, members):
        """What its data file has beyond an average slice, in slices."""
        file_bytes = Path(cluster.nodes[worker]["dir"], "reshuffle.data").stat().st_size
        return file_bytes / (sum(map(len, corpus.values())) / members) - 1

    def budgets_follow(members):
        # Slices differ from the average by a tenth or so.
        return all(abs(spare_of(worker, members) - spare) < 0.25 for worker, spare in spares.items())

    for epoch in range(3):
        assert_whole(cluster.epoch(epoch), corpus)
    wait_until(lambda: budgets_follow(6), "each has reserved its own budget")
    cluster.command("members", "remove", "w5")
    for epoch in range(3, 6):
        assert_whole(cluster.epoch(epoch, cluster.workers[:5]), corpus)
    wait_until(lambda: budgets_follow(5), "the budgets have grown with the slices")


def test_a_worker_takes_only_one_kind_of_budget(tmp_path):
    argv = ["reshuffle", "worker", "--name", "w0", "--dir", tmp_path, "--master", "127.0.0.1:1"]
    for flags in (["--own-spare", "1", "--disk", "1GB"], ["--own-spare", "-1"]):
        refusal = subprocess.run([*argv, *flags], capture_output=True, text=True, timeout=60)
        assert refusal.returncode == 2
        assert "--own-spare" in refusal.stderr
