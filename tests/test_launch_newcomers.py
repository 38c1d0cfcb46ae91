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


@pytest.mark.parametrize("hosts", ["ab", "a"], ids=["it waits for others", "it begins alone"])
def test_a_newcomer_is_taken_in_though_all_heartbeats_had_expired(site, tmp_path, hosts):
    (tmp_path / "train.py").write_text(TRAINER)
    port, least = free_port(), len(hosts)
    torchrun = (
        f"--nnodes {least}:{least + 1} --max-restarts 3 --rdzv-backend c10d --rdzv-endpoint 127.0.0.1:{port} "
        f"--rdzv-conf last_call_timeout=1,{rendezvous.NO_EXPIRY}"
    )
    command = [*TORCHRUN, *torchrun.split(), "train.py"]

    def await_training(machines):
        line = f"trains on {' '.join(f'w{number}' for number in range(len(machines)))}."
        wait_until(lambda: all(line in it.log.read_text() for it in machines), f"each {line}")

    await_training(machines := [site.start(host, command=command) for host in hosts])
    rendezvous.expire_all(port)
    await_training([*machines, site.start("c", command=command)])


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
