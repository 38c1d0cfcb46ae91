"""What `run` and `up` accept, show in their help, and hand to their nodes."""

import pytest

from cluster import assert_whole, flag, output_of
from test_bad_input import assert_refused

OF_MULTICAST = [
    "--mtu=9000",
    "--ttl=2",
    "--max-groups=9",
    "--multicast-port=9",
    "--multicast-range=239.1.0.0/16",
]
COMMANDS = {
    "up": "--workers 2",
    "bench": "--workers 2 --epochs 1",
    "master": "--workers 2 --job j --listen 127.0.0.1:0",
    "run": "-- true",
}


@pytest.mark.usefixtures("corpus")
@pytest.mark.parametrize("command", COMMANDS)
def test_a_flag_of_another_transport_is_refused_before_anything_is_written(command, tmp_path):
    mismatches = [("peers", it) for it in OF_MULTICAST] + [("relay", "--mtu=1500")]
    mismatches += [(transport, "--peer-rate=1Gbit") for transport in ("relay", "multicast")]
    for transport, stray in mismatches:
        line = [
            command,
            "--corpus",
            tmp_path / "corpus",
            "--dir",
            tmp_path / "job",
            "--transport",
            transport,
            stray,
        ]
        assert_refused([*line, *COMMANDS[command].split()], stray.partition("=")[0], transport)
    assert not (tmp_path / "job").exists()


def test_help_offers_flags_for_tests_and_the_baseline_only_where_they_are_of_use():
    helps = {it: output_of(it, "--help") for it in ("run", "up", "master", "plan", "bench")}
    assert [it for it in helps if "structured" in helps[it]] == ["plan", "bench"]
    assert [it for it in helps if "--loss" not in helps[it]] == ["run"]


@pytest.mark.usefixtures("corpus")
def test_run_takes_what_its_help_leaves_out(site):
    hidden = ["--scheme", "structured", "--loss", 0.01, "--loss-burst", 2, "--loss-for", "w0=0.02"]
    machine = site.start("a", "--transport", "relay", *hidden, command=["true"])
    assert machine.exit_code() == 0
    assert machine.status()["spec"]["scheme"].lower() == "structured"


def test_up_hands_a_workers_flags_on_in_a_line_that_restarts_it(up, corpus):
    cluster = up(3, "--own-spare", 1.5, "--trust-hashes-for", "1m")
    assert [flag(cluster, "w1", it) for it in ("--own-spare", "--trust-hashes-for")] == ["1.5", "60"]
    cluster.kill("w1")
    cluster.restart("w1")
    assert_whole(cluster.epoch(0), corpus)
