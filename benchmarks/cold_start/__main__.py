"""Seconds from a launch to the first batch and to the end of epoch 0, with the corpus in a store.

    make bench-cold-start ARGS='--sample-bytes 16000 --machines 8'

With --restarts it times a relaunch in mid-epoch instead, and counts the samples that are repeated or missed.

The loaders take turns. Each machine is a network namespace with a capped port and a small disk in memory.
The store answers after 30 ms, gives a connection 80 MB/s, and throttles above 5,500 requests a second.
Nothing outside the benchmark's own namespace can be reached. It needs unshare, nsenter, ip and tc.
"""

import argparse
import json
import os
import statistics
import subprocess
import sys
import tempfile
from itertools import product
from pathlib import Path

from . import restart
from .bench import BUCKETS, HERE, STORE_PORT, Bench, Figures
from .machines import STORE_HOST, make_switch, running, sh


def parse() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    add = parser.add_argument
    add("--loaders", nargs="+", choices=BUCKETS, default=[it for it in BUCKETS if it != "client"])
    add("--runs", type=int, default=3)
    add("--mb", type=int, default=1000, help="the size of the corpus")
    add("--sample-bytes", type=int, default=110_000)
    add("--shards", type=int, default=64)
    add("--sigma", type=float, default=0.7, help="the spread of the tar shards' log-normal sizes")
    add("--machines", type=int, default=4)
    add("--port-mbit", type=int, default=500, help="0 for no cap")
    add("--store-mbit", type=int, default=0, help="a cap on all that the store sends")
    add("--disk-slices", type=float, default=4.9, help="each machine's disk, for everything")
    add("--epochs", type=int, default=1)
    add("--train-s", type=float, default=0, help="how long an epoch's training takes")
    add("--manifest", action="store_true", help="index the corpus before the clock starts")
    add("--early-start", action="store_true")
    add("--restarts", nargs="+", choices=restart.KINDS, help="the machines on which a killed job resumes")
    add("--watch", action="store_true", help="time how long the indexing's progress stands still")
    add("--flags", default="", help="more for `reshuffle run`, as in --flags='--senders 4'")
    add("--rivals-python", default=sys.executable, help="one that has the other loaders")
    add("--timeout-s", type=float, default=600)
    add("--json", action="store_true", help="print each run as a line of JSON")
    add("--scratch", type=Path, help=argparse.SUPPRESS)
    return parser.parse_args()


def cold_start_columns(trains: bool) -> dict[str, str]:
    columns = {"first_batch_s": "first batch, s", "epoch_0_s": "end of epoch 0, s"}
    columns |= {"idle_s": "idle in epoch 0, s"} if trains else {}
    return columns | {"passes": "passes over the store", "requests_per_mb": "requests a MB"}


def print_table(runs: list[Figures], columns: dict[str, str]) -> None:
    """Each cell has the median, and the least and the most."""

    def text(values: list[float]) -> str:
        spread = [round(it, 2) for it in (statistics.median(values), min(values), max(values))]
        return "{:g} ({:g} to {:g})".format(*spread) if len(set(spread)) > 1 else f"{spread[0]:g}"

    print("| loader |", " | ".join(columns.values()), "|\n" + "|---" * (len(columns) + 1) + "|")
    for loader in dict.fromkeys(run["loader"] for run in runs):
        cells = [[run[name] for run in runs if run["loader"] == loader] for name in columns]
        print(f"| {loader} |", " | ".join(map(text, cells)), "|")


def main() -> None:
    args = parse()
    if not args.scratch:
        as_root = ["--map-root-user"] * (os.getuid() != 0)
        apart = ["unshare", "--net", "--mount", "--pid", "--mount-proc", "--kill-child", *as_root]
        # Each machine has a /dev/shm of its own, which would hide a folder there.
        with tempfile.TemporaryDirectory(prefix="cold-start-", dir="/tmp") as scratch:
            sys.exit(
                subprocess.call(
                    [*apart, sys.executable, "-m", __package__, *sys.argv[1:], "--scratch", scratch]
                )
            )
    sh(f"mount -t tmpfs -o mode=755 none {args.scratch}")
    make_switch(args.store_mbit)
    samples = args.mb * 10**6 // args.sample_bytes
    bench, runs = Bench(args, restart.even_samples(samples, args.machines) if args.restarts else samples), []
    store = [sys.executable, HERE / "store.py", args.scratch / "store", STORE_HOST, STORE_PORT]
    with running(store, stdout=subprocess.PIPE) as process:
        process.stdout.readline()
        bench.prepare()
        for _, kind, loader in product(range(args.runs), args.restarts or [None], args.loaders):
            runs.append(restart.measure(bench, loader, kind) if kind else bench.cold_start(loader))
            print(json.dumps(runs[-1]), file=sys.stdout if args.json else sys.stderr, flush=True)
    if not args.json:
        print_table(runs, restart.COLUMNS if args.restarts else cold_start_columns(args.train_s > 0))


main()
