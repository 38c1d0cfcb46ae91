"""Ranks that wait for an epoch hear of a lost machine when a collective call would have, and no sooner."""

import json
import signal
import subprocess
import sys
import time

import pytest

from cluster import wait_until

# Each line of its input names a process group: a port, this rank, and the size. The link never fills a slice.
TRAINER = """
import datetime, sys
import torch.distributed as dist
import reshuffle.torch

for line in sys.stdin:
    port, rank, size = map(int, line.split())
    store = dist.TCPStore("a", port, size, rank == 0)
    dist.init_process_group("gloo", store=store, rank=rank, world_size=size)
    dataset = reshuffle.torch.Dataset(tail="pad", elastic=True)
    dist.barrier()
    dist.distributed_c10d._set_pg_timeout(datetime.timedelta(seconds=int(sys.argv[1])))
    try:
        print(f"group {port} waits", file=sys.stderr, flush=True)
        dataset.set_epoch(0)
    except dist.DistNetworkError as error:
        print(f"group {port} ends with {type(error).__name__}: {error}", file=sys.stderr, flush=True)
    dist.destroy_process_group()
"""


def start(network, host, group_timeout_s=1800, **variables):
    flags = (
        "--machines",
        "2:3",
        "--head",
        "a",
        "--machine-rank",
        min("abcd".index(host), 2),
        "--rate",
        "4kbit",
    )
    return network.start(host, *flags, command=[sys.executable, "-c", TRAINER, group_timeout_s], **variables)


def wait_in_a_group(network, machines, port):
    for rank, machine in enumerate(machines):
        machine.tell(f"{port} {rank} {len(machines)}")
    for machine in machines:
        machine.await_line(f"group {port} waits")

    def askers():
        command = [
            *network.prefix("a"),
            "reshuffle",
            "status",
            "./a",
            "--credentials",
            "credentials",
            "--json",
        ]
        return sum(it["asking"] == 0 for it in json.loads(subprocess.check_output(command))["workers"])

    # An elastic `set_epoch` begins with a collective call.
    wait_until(lambda: askers() >= len(machines), "all have asked")
    time.sleep(2)


def have_ended(machines, port):
    return [f"group {port} ends" in machine.log.read_text() for machine in machines]


@pytest.mark.parametrize("number", [signal.SIGTERM, signal.SIGKILL])
def test_waiting_ranks_hear_that_a_run_has_ended_and_the_job_goes_on_without_it(network, corpus, number):
    *others, lost = machines = [start(network, host) for host in "abc"]
    wait_in_a_group(network, machines, 29500)
    lost.process.send_signal(number)
    for machine in others:
        machine.await_line("group 29500 ends with MachineLost: the machine of worker w2 has left the launch")
    assert others[0].status()["members"] == ["w0", "w1", "w2"], "only the trainers' word evicts it"
    wait_in_a_group(network, others, 29501)
    wait_until(lambda: others[0].status()["members"] == ["w0", "w1"], "it is evicted")
    assert have_ended(others, 29501) == [False, False]


def test_a_loss_ends_the_wait_of_its_own_group_and_not_that_of_the_spare_which_has_its_name(network, corpus):
    *others, lost = machines = [start(network, host) for host in "abc"]
    wait_in_a_group(network, machines, 29500)
    spare = start(network, "d")
    lost.cut_power()
    spare.await_line("this machine is w2")
    for machine in others:
        machine.await_line("group 29500 ends with MachineLost")
    wait_in_a_group(network, [*others, spare], 29501)
    time.sleep(2)
    assert have_ended([*others, spare], 29501) == [False] * 3


def test_a_rank_waits_on_if_its_failure_would_end_torchrun(network, corpus):
    restarts = {"TORCHELASTIC_MAX_RESTARTS": 1}
    machines = [start(network, it, TORCHELASTIC_RESTART_COUNT=int(it == "a"), **restarts) for it in "abc"]
    wait_in_a_group(network, machines, 29500)
    machines[2].cut_power()
    machines[1].await_line("group 29500 ends with MachineLost")
    time.sleep(3)
    assert have_ended(machines[:1], 29500) == [False]


@pytest.mark.slow
def test_a_silence_ends_the_wait_at_the_groups_timeout_and_a_pause_of_half_a_minute_never(network, corpus):
    hasty, patient, lost = machines = [start(network, *it) for it in [("a", 5), ("b", 55), ("c", 5)]]
    wait_in_a_group(network, machines, 29500)
    lost.signal_all(signal.SIGSTOP)
    time.sleep(30)
    lost.signal_all(signal.SIGCONT)
    time.sleep(3)
    assert have_ended(machines, 29500) == [False] * 3
    network.sh(None, "ip link set to-c nomaster")
    cut_at = time.monotonic()
    for machine, earliest_s in (hasty, 44), (patient, 54):
        machine.await_line("group 29500 ends with MachineLost: the machine of worker w2 has been silent")
        assert time.monotonic() - cut_at >= earliest_s
