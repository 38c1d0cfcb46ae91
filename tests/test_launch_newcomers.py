"""An elastic torchrun takes in a new machine, though it has forgotten the agents that are training."""

import subprocess

import pytest

import rendezvous
from cluster import TORCHRUN, free_port, wait_until
from open_bugs import bug_shows

pytestmark = pytest.mark.usefixtures("corpus")

# Its epoch never ends.
TRAINER = """
import time, torch.distributed as dist, reshuffle.torch
dist.init_process_group("gloo")
dataset = reshuffle.torch.Dataset(tail="pad", elastic=True)
dataset.set_epoch(dist.get_world_size())
print("trains on", *dataset.group_workers, end=".\\n", flush=True)
time.sleep(3600)
"""


def torchrun_on(machines, port):
    flags = (
        f"--nnodes {machines} --max-restarts 3 --rdzv-backend c10d --rdzv-endpoint 127.0.0.1:{port} "
        f"--rdzv-conf last_call_timeout=1,{rendezvous.NO_EXPIRY}"
    )
    return [*TORCHRUN, *flags.split(), "train.py"]


def await_training(machines):
    line = f"trains on {' '.join(f'w{number}' for number in range(len(machines)))}."
    wait_until(lambda: all(line in it.log.read_text() for it in machines), f"each {line}")


@pytest.mark.parametrize("hosts", ["ab", "a"], ids=["it waits for others", "it begins alone"])
def test_a_newcomer_is_taken_in_though_all_heartbeats_had_expired(site, tmp_path, hosts):
    (tmp_path / "train.py").write_text(TRAINER)
    command = torchrun_on(f"{len(hosts)}:{len(hosts) + 1}", port := free_port())
    await_training(machines := [site.start(host, command=command) for host in hosts])
    rendezvous.expire_all(port)
    await_training([*machines, site.start("c", command=command)])


# The thread looks as if the job had a member too many, until it has done so three times.
OWN_PORT = """
import os, threading, torch.distributed as dist, reshuffle.torch
from reshuffle.torch import _newcomers, _rendezvous
os.environ["MASTER_PORT"] = "12355"
dist.init_process_group("gloo", store=dist.HashStore(), rank=0, world_size=1)
join, entries, done = _rendezvous.Rendezvous.join_the_wait_list, [], threading.Event()
def note(*args, **options):
    entries.append(join(*args, **options))
    len(entries) == 3 and done.set()
    return 0
_rendezvous.Rendezvous.join_the_wait_list, _newcomers.ASK_EVERY_S = note, 0.01
os.environ["GROUP_WORLD_SIZE"] = "0"
reshuffle.torch.Dataset(tail="pad", elastic=True)
done.wait()
print(f"has added {sum(entries)} entries", flush=True)
"""


def test_ranks_that_set_their_own_master_port_are_not_restarted(site, tmp_path):
    (tmp_path / "train.py").write_text(OWN_PORT)
    machine = site.start("a", command=torchrun_on("1:2", free_port()))
    machine.await_line("has added")
    assert "has added 0 entries" in machine.log.read_text()


@pytest.mark.slow
def test_a_replacement_is_taken_in_though_all_heartbeats_had_expired(site, tmp_path):
    (tmp_path / "train.py").write_text(TRAINER)
    command = torchrun_on("3:4", port := free_port())
    machines = [site.start(host, "--machine-rank", at, command=command) for at, host in enumerate("abc")]
    await_training(machines)
    rendezvous.expire_all(port)
    machines[2].cut_power()
    site.start("d", "--machine-rank", 2, command=command).await_line("trains on w0 w1 w2.")


@pytest.mark.slow
def test_a_machine_that_joins_as_training_ends_holds_up_no_other(site):
    torchrun = (
        f"--nnodes 2:3 --rdzv-backend c10d --rdzv-endpoint 127.0.0.1:{free_port()} "
        f"--rdzv-conf last_call_timeout=1,{rendezvous.NO_EXPIRY} --no-python"
    )
    command = [*TORCHRUN, *torchrun.split(), "sh", "-c", "echo trains; until [ -e stop ]; do sleep 0.1; done"]
    machines = [
        site.start(host, command=["sh", "-c", '"$@" && touch $0', f"{host}-done", *command]) for host in "ab"
    ]
    for machine in machines:
        machine.await_line("trains")
    too_late = 'touch stop; until [ -e a-done -a -e b-done ]; do sleep 0.1; done; echo begins; exec "$@"'
    site.start("c", command=["sh", "-c", too_late, "sh", *command]).await_line("begins")
    with bug_shows(subprocess.TimeoutExpired):
        assert [machine.exit_code() for machine in machines] == [0, 0]
