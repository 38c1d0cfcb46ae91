"""Jobs over IP multicast: on loopback, and on real bridges in network namespaces. No speed is judged."""

import itertools
import json
import socket
import subprocess
import sys
import time
from pathlib import Path

import pytest

from cluster import Cluster, assert_whole, wait_until, write_corpus
from launches import train

FABRIC_JOB = Path(__file__).parents[1] / "benchmarks" / "fabric_job.py"
JOB = ["--workers", "12", "--samples", "720", "--sample-size", "30000"]


def on_fabric(flags):
    """Returns the report. The script itself checks every sample of every epoch."""
    command = [
        sys.executable,
        FABRIC_JOB,
        *JOB,
        "--link",
        "40Mbit",
        "--epochs",
        "3",
        "--json",
        *flags.split(),
    ]
    return json.loads(subprocess.run(command, stdout=subprocess.PIPE, check=True).stdout)


def planned(*flags):
    command = ["reshuffle", "plan", *JOB, "--transport", "multicast", "--rate", "40Mbit", "--json", *flags]
    return json.loads(subprocess.run(command, stdout=subprocess.PIPE, check=True).stdout)


@pytest.mark.parametrize("mtu", [9000, 1500])
def test_the_kernel_counts_the_saving_and_no_relay_runs(mtu):
    report = on_fabric(f"--mtu {mtu} --senders 2")

    assert (report["roles"], report["unicast"]) == (["sender"], {})
    assert report["gain_by_tc"] > 4
    assert report["port_share"] < 0.9
    forecast = planned("--mtu", str(mtu))["link_bytes"]
    for figures in report["epochs"]:
        # Repairs depend on how busy this machine is.
        assert figures["link_bytes"] - figures["repair_bytes"] == pytest.approx(forecast, rel=0.05)


def test_datagrams_that_the_ports_drop_are_repaired():
    report = on_fabric("--mtu 1500 --port-loss all=0.01")

    assert report["repair_share"] > 0.01
    assert report["gain_by_tc"] > 4


def test_senders_back_off_when_a_switch_carries_a_quarter_of_their_rate():
    report = on_fabric("--samples 2880 --link 400Mbit --switch-rate 100Mbit --senders 2")

    assert report["gain_by_tc"] > 3


def test_workers_that_multicast_does_not_reach_are_served_and_named():
    faults = "--block w3=224.0.0.0/4 --host-mtu w5=1500 --block w7=239.192.2.0/23 --port-mtu w9=1500"
    unicast = on_fabric(faults)["unicast"]

    assert sorted(unicast) == ["w3", "w5", "w7", "w9"]
    assert "no multicast arrives" in unicast["w3"]
    assert "its MTU is 1500" in unicast["w5"]
    assert "table of groups" in unicast["w7"]
    assert "a switch's MTU is below 9000" in unicast["w9"]


def test_status_names_a_worker_that_cannot_join(tmp_path):
    corpus = write_corpus(tmp_path / "corpus", 90, 20_000)
    with Cluster(tmp_path / "corpus", tmp_path / "run", 3, "--transport", "multicast") as cluster:
        cluster.kill("w1")
        cluster.nodes["w1"]["argv"] += ["--interface", "absent0"]
        cluster.restart("w1")
        for epoch in range(2):
            assert_whole(cluster.epoch(epoch), corpus)
        wait_until(lambda: cluster.worker_status("w1")["unicast_cause"], "w1 is named")
        assert "w1  it cannot join the groups (no interface named absent0" in cluster.command("status")


def test_workers_join_by_themselves_once_they_can(tmp_path):
    corpus = write_corpus(tmp_path / "corpus", 90, 20_000)
    with socket.socket(type=socket.SOCK_DGRAM) as in_the_way:
        in_the_way.bind(("", 0))
        flags = ["--transport", "multicast", "--multicast-port", in_the_way.getsockname()[1]]
        with Cluster(tmp_path / "corpus", tmp_path / "run", 3, *flags) as cluster:

            def causes():
                return [worker["unicast_cause"] for worker in cluster.status()["workers"]]

            assert_whole(cluster.epoch(0), corpus)
            wait_until(lambda: all("cannot join" in (cause or "") for cause in causes()), "all are named")
            in_the_way.close()
            wait_until(lambda: not any(causes()), "all have joined")
            assert_whole(cluster.epoch(10), corpus)
            assert not any(causes())


def test_running_nodes_follow_a_new_master_to_other_settings(tmp_path):
    corpus = write_corpus(tmp_path / "corpus", 90, 20_000)
    with Cluster(tmp_path / "corpus", tmp_path / "run", 3, "--senders", 2) as cluster:
        assert_whole(cluster.epoch(0), corpus)
        argv = cluster.nodes["m0"]["argv"]
        multicast = ["--transport", "multicast"]
        for epoch, flags in enumerate(
            [multicast, [*multicast, "--mtu", "1500", "--max-groups", "1"], []], start=1
        ):
            cluster.kill("m0")
            cluster.nodes["m0"]["argv"] = argv + flags
            cluster.restart("m0")
            # The next epoch's stream may be over already, so this is a jump.
            assert_whole(cluster.epoch(10 * epoch), corpus)
            assert bool(cluster.status()["link"]["multicast"]) == bool(flags)


@pytest.mark.parametrize("host", ["a", "b"], ids=["the sender's", "a worker's"])
def test_multicast_returns_after_an_interface_is_made_anew(network, corpus, host):
    def datagrams_read_by_b():
        table = Path(f"/proc/{network.holders['b'].pid}/net/snmp").read_text()
        return int(table.rsplit("\nUdp: ", 1)[1].split()[0])

    def a_jump_comes_by_multicast():
        before = datagrams_read_by_b()
        train(machines, next(epochs), corpus)
        return datagrams_read_by_b() > before

    epochs = itertools.count(0, 10)
    machines = network.launch("ab", "--transport", "multicast", "--senders", 1, "--spare", 0)
    assert a_jump_comes_by_multicast()
    network.sh(host, "ip link delete eth0")
    network.plug_in(host)
    train(machines, next(epochs), corpus)
    wait_until(a_jump_comes_by_multicast, "multicast is back")


def test_multicast_goes_on_after_the_senders_mtu_is_lowered(network, corpus):
    machines = network.launch("ab", "--transport", "multicast", "--senders", 1, "--spare", 0)
    train(machines, 0, corpus)
    network.sh("a", "ip link set eth0 mtu 1200")
    for epoch in (10, 20, 30):
        time.sleep(3)
        train(machines, epoch, corpus)
    last = machines[0].status()["epochs"][-1]
    assert last["repair_bytes"] < last["payload_bytes"] / 2


def test_the_master_warns_by_the_mtu_that_senders_use():
    command = [sys.executable, FABRIC_JOB, *JOB, "--link", "40Mbit", "--epochs", "3", "--mtu", "1500"]
    assert "a jump costs" in subprocess.run(command, capture_output=True, check=True, text=True).stderr
