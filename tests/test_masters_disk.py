"""A job goes on though its master's disk is full, or has a bad sector."""

from pathlib import Path

import pytest

from cluster import assert_whole, flag, wait_until
from faults.device import Device


def test_figures_make_way_for_the_record_on_a_full_disk(up, disks, corpus):
    with up(2, environment=disks.environment) as cluster:
        cluster.epoch(0)
        disks.set_capacity(Path(flag(cluster, "m0", "--dir")).resolve(), 0)
        for epoch in range(1, 100):
            cluster.epoch(epoch)
        assert cluster.status()["epochs"][0]["epoch"] == 0
        cluster.kill("m0")
        cluster.restart("m0")
        assert_whole(cluster.epoch(100), corpus)
        assert 0 < cluster.status()["epochs"][0]["epoch"] < 99


@pytest.mark.root
@pytest.mark.parametrize("file", ["job.json", "job.json.next", "master.address"])
def test_a_master_restarts_over_a_bad_sector(up, corpus, tmp_path, file):
    folder = tmp_path / "disk/m0"
    with Device(tmp_path / "disk") as device, up(3) as cluster:
        cluster.kill("m0")
        argv = cluster.nodes["m0"]["argv"]
        argv[argv.index("--dir") + 1] = folder
        cluster.restart("m0")
        cluster.epoch(0)
        wait_until((folder / file).exists, "the master has its files")
        cluster.kill("m0")
        device.spoil(folder / file, 0)
        cluster.restart("m0")
        for epoch in (1, 2):
            assert_whole(cluster.epoch(epoch), corpus)
