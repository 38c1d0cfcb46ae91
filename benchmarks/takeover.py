"""What losing the leading master, or etcd, costs an epoch. It uses the tests' cluster and their etcd.

make develop && cargo build --release
target/venv/bin/python benchmarks/takeover.py target/release/reshuffle
"""

import argparse
import random
import signal
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parents[1] / "tests"))

from cluster import Cluster, write_corpus
from etcd_server import Etcd

FAULTS = ["none", "leader killed", "leader paused", "etcd wiped"]


def strike(fault, cluster, etcd):
    """Returns what undoes the fault."""
    leader = etcd.value("/leader")
    if fault == "leader killed":
        cluster.kill(leader)
        return lambda: cluster.restart(leader)
    if fault == "leader paused":
        cluster.signal(leader, signal.SIGSTOP)
        return lambda: cluster.signal(leader, signal.SIGCONT)
    if fault == "etcd wiped":
        etcd.wipe()
        etcd.start()
    return lambda: None


def measure(cluster, etcd, faults):
    """Yields each fault with its epoch's seconds."""
    rng = random.Random(0)
    cluster.epoch(0)
    with ThreadPoolExecutor() as threads:
        for epoch, fault in enumerate(faults, start=1):
            began = time.monotonic()
            asking = threads.submit(cluster.epoch, epoch)
            time.sleep(rng.uniform(1, 2))
            undo = strike(fault, cluster, etcd)
            asking.result()
            yield fault, time.monotonic() - began
            undo()


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("program", type=Path)
    parser.add_argument("--masters", type=int, default=3)
    parser.add_argument("--repeats", type=int, default=6)
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as name:
        folder = Path(name)
        write_corpus(folder / "corpus", samples=11_520, sample_bytes=12_500)
        etcd = Etcd(folder / "etcd")
        flags = ("--rate", "48Mbit", "--masters", arguments.masters, "--etcd", etcd.url)
        try:
            with Cluster(folder / "corpus", folder / "run", 48, *flags, program=arguments.program) as cluster:
                timed = list(measure(cluster, etcd, FAULTS * arguments.repeats))
                # Read last, since a relay's count may reach a new master after the release.
                counted = [figures["link_bytes"] for figures in cluster.status()["epochs"][1:]]
                epochs = [(*timing, link_bytes) for timing, link_bytes in zip(timed, counted, strict=True)]
        finally:
            etcd.kill()
    for fault in FAULTS:
        seconds, link_bytes = zip(*(figures for name, *figures in epochs if name == fault), strict=True)
        times = " ".join(f"{time:.1f}" for time in sorted(seconds))
        print(f"{fault:14} {min(link_bytes) / 1e6:.1f} to {max(link_bytes) / 1e6:.1f} MB, seconds: {times}")


if __name__ == "__main__":
    main()
