"""`reshuffle check-network` on real bridges, each in network namespaces of its own. No speed is judged."""

import json
import subprocess
import sys
from pathlib import Path

import pytest

FABRIC = Path(__file__).parents[1] / "benchmarks" / "fabric.py"
WORKERS = [f"w{number}" for number in range(6)]


def on_fabric(flags):
    """Returns the report. The rate is so low that no buffer overflows, however long a process stalls."""
    command = [sys.executable, FABRIC, "--workers", "6", "--link", "8Mbit", "--duration", "3s", "--json"]
    done = subprocess.run([*command, *flags.split()], stdout=subprocess.PIPE)
    report = json.loads(done.stdout)
    assert done.returncode == (1 if report["problems"] else 0)
    for worker, code in report["worker_exits"].items():
        assert code == any(worker in (problem["workers"] or WORKERS) for problem in report["problems"])
    return report


def problems(report):
    """A busy machine may fall short of any rate, so that one problem is left out."""
    return {it["kind"]: it["workers"] for it in report["problems"] if it["kind"] != "rate"}


def in_own_namespace(script, cwd):
    """Runs a shell script where loopback is the only network, and every port is free."""
    namespaces = ["unshare", "--map-root-user", "--net", "--pid", "--kill-child"]
    script = f"""
        PATH=$PATH:/usr/sbin:/sbin
        ip link set lo up
        sender() {{ reshuffle check-network --listen 127.0.0.1:7400 --rate 8Mbit --duration 1s "$@"; }}
        worker() {{ reshuffle check-network --sender 127.0.0.1:7400 "$@" >>workers 2>&1; echo $? >>codes; }}
        {script}
    """
    return subprocess.run([*namespaces, "sh", "-c", script], cwd=cwd, capture_output=True, text=True)


@pytest.mark.parametrize("mtu", [9000, 1500])
def test_a_sound_fabric_delivers_all_and_prunes_the_rest(mtu):
    report = on_fabric(f"--mtu {mtu}")

    assert problems(report) == {}
    assert (report["groups"], report["stream_mtu"]) == (1093, mtu)
    assert [worker["name"] for worker in report["workers"]] == WORKERS
    for worker in report["workers"]:
        assert (worker["groups_heard"], worker["mtu"]) == (365, mtu)
        assert worker["lost_datagrams"] == worker["duplicates"] == 0
    # The kernel counts the connections too, and those of a port count a burst's headers once.
    assert report["link_bytes"] <= report["tc_link_bytes"] <= report["link_bytes"] + 10_000 * len(WORKERS)
    for worker in report["workers"]:
        carried, joined = (report["stream_bytes"] * worker[it] for it in ["port_share", "joined_share"])
        assert 0.96 * joined <= carried <= joined + 20_000
        assert worker["sent_bytes"] <= joined + 1
    assert sum(worker["sent_bytes"] for worker in report["workers"]) == 3 * report["stream_bytes"]


def test_each_worker_that_multicast_does_not_reach_is_named_with_its_own_cause():
    report = on_fabric("--block w1=224.0.0.0/4 --block w2=239.192.2.0/24 --port-mtu w4=1500")

    assert problems(report) == {"unreached": ["w1"], "missing_groups": ["w2"], "mtu": ["w4"]}
    assert [worker["mtu"] for worker in report["workers"]] == [9000, 0, 9000, 9000, 1500, 9000]
    assert report["stream_mtu"] == 1500
    assert report["workers"][4]["lost_datagrams"] == 0


@pytest.mark.parametrize("fault", ["--no-querier", "--switch-groups 512"])
def test_a_switch_that_floods_is_found_out(fault):
    assert list(problems(on_fabric(fault))) == ["flooding"]


def test_fewer_groups_cure_a_switch_with_a_small_table():
    report = on_fabric("--switch-groups 512 --max-groups 512")
    assert (report["groups"], problems(report)) == (127, {})


def test_a_link_that_is_slower_than_the_rate_is_measured():
    report = on_fabric("--rate 16Mbit")
    assert [problem["kind"] for problem in report["problems"]] == ["rate"]
    assert report["delivered_bits_per_second"] < 12e6


def test_workers_may_share_a_machine_and_those_that_fail_do_not_stop_the_test(tmp_path):
    script = """
        worker --name a & worker --name a & worker --name b & worker --name c --interface nosuch0 &
        sender --workers 4 --wait 15s --json
        wait
    """
    report = json.loads(in_own_namespace(script, tmp_path).stdout)

    assert problems(report) == {"absent": [], "failed": ["c"]}
    assert "no interface named nosuch0" in report["failed_workers"]["c"]
    figures = [(it["name"], it["groups_heard"], it["lost_datagrams"]) for it in report["workers"]]
    assert figures == [("a", 365, 0), ("b", 365, 0)]
    assert "another worker is named a" in (tmp_path / "workers").read_text()


def test_only_a_worker_of_the_job_is_let_in(tmp_path):
    script = """
        reshuffle credentials ours 2>/dev/null; reshuffle credentials theirs 2>/dev/null
        sender --workers 1 --credentials ours &
        worker --name stranger --credentials theirs; worker --name plain; worker --name w0 --credentials ours
        wait
    """
    sender = in_own_namespace(script, tmp_path)

    assert "reach    1 of 1 workers hear all their groups" in sender.stdout
    assert sender.stderr.count("turned away") == 2
    assert "has other credentials than these" in (tmp_path / "workers").read_text()
    *strangers, ours = (tmp_path / "codes").read_text().split()
    assert strangers == ["2", "2"]
    assert ours != "2"


@pytest.mark.parametrize(
    ("flags", "line"),
    [
        ("--workers 2", "give --listen, --workers and --rate"),
        ("--listen 0.0.0.0:7400 --workers 2 --rate 1Mbit", "is beyond loopback"),
        (
            "--listen 127.0.0.1:7400 --workers 2 --rate 1Mbit --multicast-range 10.0.0.0/8",
            "no multicast range",
        ),
        ("--listen 127.0.0.1:7400 --workers 2 --rate 1Mbit --wait 0", "no worker called"),
        ("--sender 127.0.0.1:7400 --wait 0", "cannot reach 127.0.0.1:7400"),
    ],
)
def test_a_test_that_cannot_run_says_why(flags, line, tmp_path):
    done = in_own_namespace(f"reshuffle check-network {flags}", tmp_path)
    assert done.returncode == 2
    assert line in done.stderr
