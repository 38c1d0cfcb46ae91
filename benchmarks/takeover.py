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
    """Yields each fault, the seconds until the last takeover after it, and the seconds of its epoch."""
    rng = random.Random(0)
    cluster.epoch(0)
    with ThreadPoolExecutor() as threads:
        for epoch, fault in enumerate(faults, start=1):
            began = time.time()
            asking = threads.submit(cluster.epoch, epoch)
            time.sleep(rng.uniform(1, 2))
            struck = time.time()
            undo = strike(fault, cluster, etcd)
            asking.result()
            epoch_s = time.time() - began
            takeovers = [
                event["unix_s"] for event in cluster.status()["events"] if "took over" in event["text"]
            ]
            yield fault, max([struck, *takeovers]) - struck, epoch_s
            undo()


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("program", type=Path)
    parser.add_argument("--masters", type=int, default=3)
    parser.add_argument("--repeats", type=int, default=8)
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
                counted = [figures["link_bytes"] / 1e6 for figures in cluster.status()["epochs"][1:]]
                epochs = [(*timing, megabytes) for timing, megabytes in zip(timed, counted, strict=True)]
        finally:
            etcd.kill()
    print(f"{'fault':14} {'takeover s':>14} {'epoch s':>14} {'link MB':>14}")
    for fault in FAULTS:
        columns = zip(*(figures for name, *figures in epochs if name == fault), strict=True)
        print(f"{fault:14}", *(f"{min(column):5.1f} to {max(column):5.1f}" for column in columns))


if __name__ == "__main__":
    main()
