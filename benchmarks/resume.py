"""How soon a replacement master has the stream moving again, with the reference job's number of samples.

make develop && cargo build --release
target/venv/bin/python benchmarks/resume.py target/release/reshuffle
"""

import argparse
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parents[1] / "tests"))

from cluster import Cluster, in_parallel, wait_until


def ask_for(cluster, epoch):
    """Reads nothing, since only the master is timed."""
    in_parallel(lambda name: cluster.connect(name).epoch(epoch, progress=False), cluster.named("worker"))


def wait_for(cluster, is_so):
    return wait_until(lambda: is_so(status := cluster.status()) and status, "the stream moves on")


def held_samples(status):
    return sum(worker["held_samples"] for worker in status["workers"])


def replace_master(cluster, epoch):
    """Returns the seconds until the workers get more of their slices by the new master's orders."""
    wait_for(cluster, lambda status: status["next"]["epoch"] == epoch and status["next"]["sent"] > 0.3)
    cluster.kill("m0")
    began = time.monotonic()
    cluster.restart("m0")
    ordered = wait_for(cluster, lambda status: status["next"] and status["next"]["sent"] > 0)
    wait_for(cluster, lambda status: held_samples(status) > held_samples(ordered))
    return time.monotonic() - began


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("program", type=Path)
    parser.add_argument("--workers", type=int, default=240)
    parser.add_argument("--samples", type=int, default=18_000_000)
    parser.add_argument("--repeats", type=int, default=3)
    args = parser.parse_args()
    corpus = f"synthetic:samples={args.samples},size=64"
    with (
        tempfile.TemporaryDirectory() as scratch,
        Cluster(corpus, Path(scratch, "run"), args.workers, program=args.program) as cluster,
        ThreadPoolExecutor(1) as thread,
    ):
        ask_for(cluster, 0)
        for epoch in range(1, args.repeats + 1):
            asking = thread.submit(ask_for, cluster, epoch)
            resumed_s = replace_master(cluster, epoch)
            asking.result()
            period_s = cluster.status()["epochs"][-1]["period_s"]
            print(f"epoch {epoch}: moving again after {resumed_s:.1f} s; period {period_s:.1f} s", flush=True)


if __name__ == "__main__":
    main()
