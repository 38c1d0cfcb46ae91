"""What each failure costs an elastic launch of four machines, under real torchrun and default settings.

    make develop && target/venv/bin/python -m benchmarks.failures [--transport T] [ROW...]

A row takes about two minutes, most of which torchrun spends waiting. It needs user namespaces.
"""

import argparse
import json
import os
import signal
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.path.append(str(Path(__file__).parents[2] / "tests"))

from benchmarks.failures.launch import HOSTS, LONG_FILL_S, Cost, Launch

from cluster import Process

EXAMPLES = Path(__file__).parents[2] / "examples"
VICTIM, NEWCOMER = "d", "e"
# A machine that is cut off closes no connection. Only this timeout of the process group tells the others.
SHORT_GROUP_TIMEOUT_S = 60
PAUSE_S = 30
STANDBYS = ["--masters", 3, "--senders", 3]


def strike(launch: Launch, fail: Callable[[], object], *, regroups: bool = True) -> Cost:
    if not launch.machines:
        launch.start(HOSTS)
    launch.await_time_to_fail()
    failed_at = time.monotonic()
    fail()
    return launch.cost_since(failed_at, regroups=regroups)


def die(launch: Launch, host: str) -> None:
    """The machine's connections are reset, and then it answers nothing."""
    launch.machines[host].cut_power()
    time.sleep(0.3)
    launch.network.lose(launch.machines[host])


def death(launch: Launch) -> Cost:
    return strike(launch, lambda: die(launch, VICTIM))


def cut(launch: Launch) -> Cost:
    launch.group_timeout_s = SHORT_GROUP_TIMEOUT_S
    return strike(launch, lambda: launch.network.sh(None, f"ip link set to-{VICTIM} nomaster"))


def cut_and_spare(launch: Launch) -> Cost:
    launch.group_timeout_s = SHORT_GROUP_TIMEOUT_S
    launch.start(HOSTS)
    launch.await_time_to_fail()
    launch.start(NEWCOMER)
    return cut(launch)


def sigterm(launch: Launch) -> Cost:
    return strike(launch, lambda: launch.machines[VICTIM].process.terminate())


def leader(launch: Launch) -> Cost:
    """The lost machine has the leading master, a sender and perhaps a relay, and is not the head."""
    launch.flags += STANDBYS
    launch.start(HOSTS)
    launch.await_time_to_fail()
    masters = {host: it.nodes()["master"] for host, it in launch.machines.items() if "master" in it.nodes()}

    def leads(host: str) -> bool:
        status = [
            "reshuffle",
            "status",
            f"{host}:{launch.site.port}",
            "--credentials",
            "credentials",
            "--json",
        ]
        answer = subprocess.run([*launch.network.prefix(host), *status], capture_output=True, check=False)
        return answer.returncode == 0 and json.loads(answer.stdout)["leads"]

    masters.pop(launch.head).send_signal(signal.SIGSTOP)
    while not (host := next(filter(leads, masters), None)):
        time.sleep(0.5)
    launch.machines[launch.head].nodes()["master"].send_signal(signal.SIGCONT)
    return strike(launch, lambda: die(launch, host))


def replacement(launch: Launch) -> Cost:
    return strike(launch, lambda: (die(launch, VICTIM), launch.start(NEWCOMER)))


def spare(launch: Launch) -> Cost:
    launch.start(HOSTS)
    launch.await_time_to_fail()
    launch.start(NEWCOMER)
    return death(launch)


def pause(launch: Launch) -> Cost:
    def freeze() -> None:
        launch.machines[VICTIM].signal_all(signal.SIGSTOP)
        time.sleep(PAUSE_S)
        launch.machines[VICTIM].signal_all(signal.SIGCONT)

    return strike(launch, freeze, regroups=False)


def dead_disk(launch: Launch) -> Cost:
    """Every write of the worker fails. This needs strace."""

    def fail_writes() -> None:
        calls, worker = "pwrite64,pwritev,fsync,fdatasync", launch.machines[VICTIM].nodes()["worker"]
        inject = ["-e", f"trace={calls}", "-e", f"inject={calls}:error=EIO"]
        Process(["strace", "-qq", "-f", "-o", os.devnull, *inject, "-p", int(worker)])  # ends with the worker

    return strike(launch, fail_writes)


def survivors(launch: Launch) -> Cost:
    """The example that goes on in the same processes. All of its time counts as the wait for a batch."""
    digits, hosts = launch.folder / "digits", HOSTS[:3]
    subprocess.run([sys.executable, EXAMPLES / "digits.py", digits], check=True, capture_output=True)
    flags = [*launch.flags, "--corpus", digits / "train", "--readers", 12, "--masters", 2]
    command = [sys.executable, EXAMPLES / "train_survivors.py", digits, "--step-s", 0.1]
    place = {"WORLD_SIZE": len(hosts), "MASTER_ADDR": hosts[0], "MASTER_PORT": 29500}
    for rank, host in enumerate(hosts):
        launch.machines[host] = launch.network.start(host, *flags, command=command, RANK=rank, **place)
    launch.machines[hosts[0]].await_line("step 45:")
    failed_at = time.monotonic()
    die(launch, hosts[-1])
    launch.machines[hosts[0]].await_line("on 2 ranks")
    return Cost(0, time.monotonic() - failed_at, 0)


def head(launch: Launch) -> Cost:
    """As a scheduler would, this stops what is left, and launches again with a new machine."""

    def relaunch() -> None:
        die(launch, launch.head)
        for machine in launch.machines.values():
            machine.process.terminate()
        for machine in launch.machines.values():
            machine.process.wait()
        launch.head = HOSTS[1]
        launch.start(HOSTS[1:] + NEWCOMER)

    return strike(launch, relaunch)


ROWS = {
    it.__name__: it
    for it in (
        death,
        cut,
        cut_and_spare,
        sigterm,
        leader,
        replacement,
        spare,
        pause,
        dead_disk,
        survivors,
        head,
    )
}


def measure(row: str, transport: str, *, in_the_fill: bool) -> str:
    with tempfile.TemporaryDirectory(prefix="failures") as folder:
        launch = Launch(Path(folder), transport, fails_in_the_fill=in_the_fill)
        try:
            figures = " | ".join(f"{seconds:.1f}" for seconds in vars(ROWS[row](launch)).values())
        except RuntimeError as error:
            figures = f"failed: {error}"
        finally:
            launch.close()
    return f"{row} | {transport} | {figures}"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("rows", nargs="*", metavar="ROW", help=f"of {', '.join(ROWS)}; by default all")
    parser.add_argument("--transport", nargs="+", choices=["peers", "relay", "multicast"], default=["peers"])
    parser.add_argument("--at-once", type=int, default=1, help="how many rows run side by side")
    parser.add_argument(
        "--in-the-fill",
        action="store_true",
        help=f"fail while all ranks wait for a first fill of {LONG_FILL_S} s, whose rest delays the batch",
    )
    args = parser.parse_args()
    if unknown := set(args.rows) - set(ROWS):
        parser.error(f"no such row: {', '.join(unknown)}")
    runs = [(row, transport) for row in args.rows or ROWS for transport in args.transport]
    print("failure | transport | until the process group is up, s | then until a batch, s | later stalls, s")
    with ThreadPoolExecutor(args.at_once) as pool:
        for line in pool.map(lambda run: measure(*run, in_the_fill=args.in_the_fill), runs):
            print(line, flush=True)


if __name__ == "__main__":
    main()
