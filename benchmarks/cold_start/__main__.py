"""Seconds from a launch to the first batch and to the end of epoch 0, with the corpus in a store.

    make bench-cold-start ARGS='--sample-bytes 16000 --machines 8'

The loaders take turns. Each machine is a network namespace with a capped port and a small disk in memory.
The store answers after 30 ms, gives a connection 80 MB/s, and throttles above 5,500 requests a second.
Nothing outside the benchmark's own namespace can be reached. It needs unshare, nsenter, ip and tc.
"""

import argparse
import contextlib
import json
import os
import shlex
import statistics
import subprocess
import sys
import tempfile
import time
import urllib.request
from pathlib import Path

from ..compare.offline import forget_clouds
from .machines import STORE_HOST, SUBNET, Machine, machine, make_switch, running, sh
from .store import COUNTS

HERE = Path(__file__).resolve().parent
STORE_PORT = 9000
STORE = f"http://{STORE_HOST}:{STORE_PORT}"
BUCKETS = {"reshuffle": "tar", "webdataset": "tar", "litdata": "chunks", "streaming": "mds"}
# `client` is reshuffle with no PyTorch.
OURS = dict.fromkeys(["reshuffle", "client"], "tar")


def parse() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    add = parser.add_argument
    add("--loaders", nargs="+", choices=BUCKETS | OURS, default=list(BUCKETS))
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
    add("--watch", action="store_true", help="time how long the indexing's progress stands still")
    add("--flags", default="", help="more for `reshuffle run`, as in --flags='--senders 4'")
    add("--rivals-python", default=sys.executable, help="one that has the other loaders")
    add("--timeout-s", type=float, default=600)
    add("--json", action="store_true", help="print each run as a line of JSON")
    add("--scratch", type=Path, help=argparse.SUPPRESS)
    return parser.parse_args()


def bucket_of(loader: str) -> str:
    return (BUCKETS | OURS)[loader]


def indexed_bytes(head: Machine) -> int | None:
    """What `status` shows, while files are hashed."""
    command = [*head.inside, "reshuffle", "status", str(head.disk / "job"), "--json"]
    command += ["--credentials", str(head.disk.parent / "keys")]
    status = subprocess.run(command, capture_output=True, check=False).stdout or "{}"
    indexing = json.loads(status).get("indexing", {})
    return indexing["bytes"] if indexing.get("stage") == "hashing" else None


def threads_of_the_host() -> int:
    return int(Path("/proc/loadavg").read_text().split()[3].split("/")[1])


class Bench:
    def __init__(self, args: argparse.Namespace) -> None:
        self.args, self.root = args, args.scratch
        self.samples = args.mb * 10**6 // args.sample_bytes
        forget_clouds(self.root)
        self.env = os.environ | {
            **dict.fromkeys(["no_proxy", "NO_PROXY"], f"{os.environ['no_proxy']},{STORE_HOST}"),
            **dict.fromkeys(["AWS_ENDPOINT_URL", "S3_ENDPOINT_URL"], STORE),
            "AWS_DEFAULT_REGION": "us-east-1",
            "GLOO_SOCKET_IFNAME": "eth0",
            "LOCAL_RANK": "0",
            "LOCAL_WORLD_SIZE": "1",
            "XDG_CACHE_HOME": str(self.root / "cache"),
        }

    def call(self, *command: object) -> None:
        subprocess.run([*map(str, command)], env=self.env, check=True, stdout=subprocess.DEVNULL)

    def prepare(self) -> None:
        args = self.args
        for kind in {bucket_of(loader) for loader in args.loaders}:
            shape = [self.samples, args.shards, args.sigma, args.sample_bytes]
            self.call(args.rivals_python, HERE / "corpus.py", kind, self.root / "store" / kind, *shape)
        if OURS.keys() & args.loaders:
            self.call("reshuffle", "credentials", self.root / "keys")
            if args.manifest:
                self.call(
                    "reshuffle", "index", "s3://tar", "--no-staging", "--manifest", self.root / "manifest"
                )

    def counts(self) -> dict[str, float]:
        return json.load(urllib.request.build_opener(urllib.request.ProxyHandler({})).open(STORE + COUNTS))

    def command(self, loader: str, rank: int, disk: Path) -> list[object]:
        args = self.args
        job = {
            "loader": loader,
            "bucket": bucket_of(loader),
            "shards": args.shards,
            "epochs": args.epochs,
            "early_start": args.early_start,
            "train_s_a_sample": args.train_s * args.machines / self.samples,
            "rendezvous": f"tcp://{SUBNET}.1:29500",
            "result": str(self.root / f"{rank}.json"),
        }
        trainer = [HERE / "trainer.py", json.dumps(job)]
        if loader not in OURS:
            return [args.rivals_python, *trainer]
        place = ["--machines", args.machines, "--machine-rank", rank, "--head", f"{SUBNET}.1"]
        own = ["--corpus", "s3://tar", "--dir", disk / "job", "--credentials", self.root / "keys"]
        manifest = ["--manifest", self.root / "manifest"] * args.manifest
        return [
            "reshuffle",
            "run",
            *place,
            *own,
            *manifest,
            *shlex.split(args.flags),
            "--",
            sys.executable,
            *trainer,
        ]

    def run(self, loader: str) -> dict[str, object]:
        args, ranks = self.args, range(self.args.machines)
        corpus_bytes = sum(
            path.stat().st_size for path in (self.root / "store" / bucket_of(loader)).iterdir()
        )
        disk_bytes = int(args.disk_slices * corpus_bytes / args.machines)
        with contextlib.ExitStack() as stack:
            enter, processes = stack.enter_context, []
            machines = [
                enter(machine(it, args.machines, self.root / f"disk{it}", disk_bytes, args.port_mbit))
                for it in ranks
            ]
            self.counts()
            began = time.time()
            for rank, it in enumerate(machines):
                own = {
                    "RANK": rank,
                    "GLOBAL_RANK": rank,
                    "XDG_CACHE_HOME": it.disk / "cache",
                    "TMPDIR": it.disk,
                }
                own |= {"WORLD_SIZE": args.machines, "NNODES": args.machines}
                env = self.env | {name: str(value) for name, value in own.items()}
                log = enter((self.root / f"{rank}.log").open("w"))
                command = [*it.inside, *self.command(loader, rank, it.disk)]
                processes.append(enter(running(command, env=env, stdout=log, stderr=log)))
            shown_at: dict[int | None, list[float]] = {}
            most_threads = 0
            while None in (codes := [process.poll() for process in processes]) or any(codes):
                if any(codes) or time.time() > began + args.timeout_s:
                    logs = [(self.root / f"{rank}.log").read_text()[-2000:] for rank in ranks]
                    sys.exit("\n".join([*logs, f"{loader} did not finish; its exit codes are {codes}"]))
                most_threads = max(most_threads, threads_of_the_host())
                if args.watch and loader in OURS:
                    shown_at.setdefault(indexed_bytes(machines[0]), []).append(time.time())
                time.sleep(0.2)
        store, trainers = self.counts(), [json.loads((self.root / f"{it}.json").read_text()) for it in ranks]
        ends = [max(each) - began for each in zip(*(it["ends"] for it in trainers), strict=True)]
        read = sum(it["samples"][0] for it in trainers)
        # Streaming repeats a few samples, to give all ranks as many.
        assert self.samples <= read < self.samples + args.machines, f"{loader} gave {read} of {self.samples}"
        return {
            "loader": loader,
            "command_s": max(it["started"] for it in trainers) - began,
            "imported_s": max(it["imported"] for it in trainers) - began,
            "met_s": max(it["met"] for it in trainers) - began,
            "store_began_s": store["first_byte_at"] - began,
            "store_ended_s": store["last_byte_at"] - began,
            "first_batch_s": max(it["first_batch"] for it in trainers) - began,
            "epoch_0_s": ends[0],
            "idle_s": ends[0] - args.train_s,
            "last_epoch_s": ends[-1],
            "still_s": max((at[-1] - at[0] for it, at in shown_at.items() if it is not None), default=0),
            "most_threads": most_threads,
            "passes": store["bytes"] / corpus_bytes,
            "requests_per_mb": store["requests"] / corpus_bytes * 1e6,
        }


def print_table(runs: list[dict[str, object]], trains: bool) -> None:
    """Each cell has the median, and the least and the most."""
    columns = {"first_batch_s": "first batch, s", "epoch_0_s": "end of epoch 0, s"}
    columns |= {"idle_s": "idle in epoch 0, s"} if trains else {}
    columns |= {"passes": "passes over the store", "requests_per_mb": "requests a MB"}
    print("| loader |", " | ".join(columns.values()), "|\n" + "|---" * (len(columns) + 1) + "|")
    for loader in dict.fromkeys(run["loader"] for run in runs):
        cells = [[run[name] for run in runs if run["loader"] == loader] for name in columns]
        texts = [f"{statistics.median(it):.2f} ({min(it):.2f} to {max(it):.2f})" for it in cells]
        print(f"| {loader} |", " | ".join(texts), "|")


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
    bench, runs = Bench(args), []
    store = [sys.executable, HERE / "store.py", args.scratch / "store", STORE_HOST, STORE_PORT]
    with running(store, stdout=subprocess.PIPE) as process:
        process.stdout.readline()
        bench.prepare()
        for loader in args.loaders * args.runs:
            runs.append(bench.run(loader))
            print(json.dumps(runs[-1]), file=sys.stdout if args.json else sys.stderr, flush=True)
    if not args.json:
        print_table(runs, trains=args.train_s > 0)


main()
