"""What an object store's delays do to indexing, the first epoch, the period and a wiped worker's catch-up.

make develop && cargo build --release --bins --examples
TMPDIR=/dev/shm target/venv/bin/python benchmarks/slow_store.py target/release/reshuffle

The rows with no delay show what the store and the machine can do.
"""

import argparse
import contextlib
import io
import itertools
import os
import shutil
import statistics
import subprocess
import sys
import tarfile
import tempfile
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parents[1] / "tests"))

from cluster import Cluster, in_parallel, peak_memory_bytes

STORE = Path(__file__).parents[1] / "target/release/examples/distant_store"
CORPUS = "s3://bucket"
WORKERS = 32
SHARDS = 32
# By a sample's bytes: how many, and the link's Mbit/s. A pass takes about five seconds.
JOBS = {16_000: (16_000, 400), 110_000: (6_000, 1000), 1_000_000: (1_280, 2000)}


def write_corpus(folder, layout, samples, sample_bytes):
    folder.mkdir()
    if layout == "loose":
        for number in range(samples):
            (folder / f"{number}.bin").write_bytes(os.urandom(sample_bytes))
        return
    for first in range(SHARDS):
        with tarfile.open(folder / f"{first}.tar", "w") as shard:
            for number in range(first, samples, SHARDS):
                entry = tarfile.TarInfo(f"{number}.bin")
                entry.size = sample_bytes
                shard.addfile(entry, io.BytesIO(os.urandom(sample_bytes)))


@contextlib.contextmanager
def serving(*arguments):
    """Yields the environment for clients, and a call for (requests so far, most in flight since the last)."""
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "text": True}
    with subprocess.Popen([STORE, *map(str, arguments)], **pipes) as store:

        def counts():
            print(file=store.stdin, flush=True)
            return [int(count) for count in store.stdout.readline().split()]

        yield dict(setting.split("=") for setting in store.stdout.readline().split()), counts


def seconds(call, *arguments, **options):
    began = time.monotonic()
    call(*arguments, **options)
    return time.monotonic() - began


def ask_for(cluster, epoch):
    """Reads nothing, since only delivery is timed."""
    in_parallel(lambda name: cluster.connect(name).epoch(epoch, progress=False), cluster.workers)


def catch_up(cluster, epoch):
    cluster.kill("w0")
    shutil.rmtree(cluster.nodes["w0"]["dir"])
    cluster.restart("w0")
    cluster.connect("w0").epoch(epoch, progress=False)


def cpu_s(pid):
    user, system = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[11:13]
    return (int(user) + int(system)) / os.sysconf("SC_CLK_TCK")


def measure(args, folder, mbit, delay_ms):
    with (
        tempfile.TemporaryDirectory() as scratch,
        serving(folder, delay_ms, args.slow_share, args.requests_per_s) as (environment, counts),
    ):
        environment["XDG_CACHE_HOME"] = scratch
        quietly = {"env": os.environ | environment, "check": True, "capture_output": True}
        index_s = seconds(subprocess.run, [args.program, "index", CORPUS, "--no-staging"], **quietly)
        requests_before, _ = counts()
        job = (CORPUS, Path(scratch, "run"), WORKERS, "--rate", f"{mbit}Mbit", "--spare", 2)
        began = time.monotonic()
        with Cluster(*job, program=args.program, environment=environment) as cluster:
            ask_for(cluster, 0)
            first_s = time.monotonic() - began
            for epoch in range(1, args.epochs):
                ask_for(cluster, epoch)
            epochs = cluster.status()["epochs"]
            requests, most_in_flight = counts()
            sender = cluster.nodes["s0"]["pid"]
            costs = f"{cpu_s(sender):.1f} | {peak_memory_bytes(sender) / 1e6:.0f}"
            wiped_s = seconds(catch_up, cluster, args.epochs - 1)
    bytes_s = [epoch["link_bytes"] * 8 / (mbit * 1e6) for epoch in epochs]
    period_s = statistics.mean(epoch["period_s"] for epoch in epochs[1:])
    later_bytes_s = statistics.mean(bytes_s[1:])
    return (
        f"{index_s:.1f} | {first_s:.1f} ({bytes_s[0]:.1f}) | {period_s:.2f} ({later_bytes_s:.2f}) | "
        f"{wiped_s:.1f} | {requests - requests_before} | {most_in_flight} | {costs}"
    )


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("program", type=Path)
    parser.add_argument("--layouts", nargs="+", choices=["shards", "loose"], default=["shards", "loose"])
    parser.add_argument("--sample-bytes", nargs="+", type=int, choices=JOBS, default=list(JOBS))
    parser.add_argument("--delays-ms", nargs="+", type=int, default=[0, 30, 100])
    parser.add_argument("--slow-share", type=float, default=0, help="of requests, which take 0.5 to 2 s")
    parser.add_argument("--requests-per-s", type=int, default=1_000_000, help="more get a 503 SlowDown")
    parser.add_argument("--epochs", type=int, default=5)
    args = parser.parse_args()
    print(
        "layout | sample | delay ms | index s | first epoch s (its bytes) | period s (its bytes) | ", end=""
    )
    print("wiped s | requests | most in flight | sender's CPU s | sender's MB")
    for sample_bytes, layout in itertools.product(args.sample_bytes, args.layouts):
        samples, mbit = JOBS[sample_bytes]
        with tempfile.TemporaryDirectory() as scratch:
            write_corpus(folder := Path(scratch, "corpus"), layout, samples, sample_bytes)
            for delay_ms in args.delays_ms:
                row = measure(args, folder, mbit, delay_ms)
                print(f"{layout} | {sample_bytes} | {delay_ms} | {row}", flush=True)


if __name__ == "__main__":
    main()
