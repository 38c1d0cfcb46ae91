"""A slow name server must not stall a node. With crates/test-names preloaded, a name says how slow it is."""

import shutil
import time
from pathlib import Path

import pytest

from cluster import PATIENCE_S, assert_whole, wait_until
from etcd_server import Etcd

NEVER_RESOLVES = "after-86400-s.test"


@pytest.fixture
def slow_names():
    library = Path(shutil.which("reshuffle")).with_name("libreshuffle_test_names.so")
    assert library.exists()
    return {"LD_PRELOAD": str(library)}


@pytest.fixture
def cluster(up, slow_names):
    return up(2, "--job", "a", "--relays", 2, environment=slow_names)


def restart_with_masters(cluster, names, *hosts):
    port = cluster.nodes["m0"]["address"].split(":")[1]
    for name in names:
        argv = cluster.nodes[name]["argv"]
        argv[argv.index("--master") + 1] = ",".join(f"{host}:{port}" for host in hosts)
        cluster.kill(name)
        cluster.restart(name)


def test_nodes_pass_over_a_master_whose_name_never_resolves(cluster, corpus):
    restart_with_masters(cluster, ["r0", "r1", "s0", "w1"], NEVER_RESOLVES, "127.0.0.1")
    assert_whole(cluster.epoch(0), corpus)


def test_a_name_that_takes_longer_than_a_node_waits_for_a_master_is_still_reached(cluster, corpus):
    # A node gives each master 4 s, so the answer comes while it is trying the other.
    restart_with_masters(cluster, ["r0", "r1", "s0", "w1"], "after-5-s.test", NEVER_RESOLVES)
    assert_whole(cluster.epoch(0), corpus)


def test_a_worker_serves_its_slice_while_it_waits_for_a_name(cluster, corpus):
    restart_with_masters(cluster, ["w1"], "127.0.0.1", NEVER_RESOLVES)
    keys = list(cluster.epoch(0)["w1"].keys)
    cluster.kill("m0")
    # The worker turns to the other name a tenth of a second later, and gives it 4 s.
    for _ in range(10):
        part = cluster.connect("w1", timeout=PATIENCE_S).epoch(0, PATIENCE_S)
        assert list(part) == [corpus[key] for key in keys]
        time.sleep(0.2)


def test_a_relay_whose_name_never_resolves_holds_nobody_up(cluster, corpus):
    argv = cluster.nodes["r1"]["argv"]
    argv += ["--advertise", NEVER_RESOLVES]
    cluster.kill("r1")
    cluster.restart("r1")
    wait_until(lambda: len(cluster.status()["nodes"]) == 3, "the master lists it")
    for epoch in range(3):
        assert_whole(cluster.epoch(epoch), corpus)


def test_a_master_is_elected_through_an_etcd_whose_name_is_slow(up, slow_names, corpus, tmp_path):
    etcd = Etcd(tmp_path / "etcd")
    try:
        cluster = up(2, "--etcd", etcd.url, environment=slow_names)
        argv = cluster.nodes["m0"]["argv"]
        argv[argv.index("--etcd") + 1] = etcd.url.replace("127.0.0.1", "after-2-s.test")
        cluster.kill("m0")
        cluster.restart("m0")
        assert_whole(cluster.epoch(0), corpus)
    finally:
        etcd.kill()
