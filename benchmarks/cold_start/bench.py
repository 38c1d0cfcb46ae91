"""Launches one loader's trainers on the machines, and times a cold start."""

import argparse
import contextlib
import json
import os
import shlex
import subprocess
import sys
import time
import urllib.request
from pathlib import Path
from typing import Any

from ..compare.offline import forget_clouds
from .machines import STORE_HOST, SUBNET, Machine, machine, running
from .store import COUNTS

HERE = Path(__file__).resolve().parent
STORE_PORT = 9000
STORE = f"http://{STORE_HOST}:{STORE_PORT}"
# `client` is reshuffle with no PyTorch.
OURS = "reshuffle", "client"
BUCKETS = dict.fromkeys(OURS, "tar") | {"webdataset": "tar", "litdata": "chunks", "streaming": "mds"}
BATCH = 64

Figures = dict[str, Any]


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
    def __init__(self, args: argparse.Namespace, samples: int) -> None:
        self.args, self.root, self.samples = args, args.scratch, samples
        # The last launch's times of each figure of the indexing's progress, and its host's most threads.
        self.shown_at: dict[int | None, list[float]] = {}
        self.most_threads = 0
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
        for kind in {BUCKETS[loader] for loader in args.loaders}:
            shape = [self.samples, args.shards, args.sigma, args.sample_bytes]
            self.call(args.rivals_python, HERE / "corpus.py", kind, self.root / "store" / kind, *shape)
        if set(OURS) & set(args.loaders):
            self.call("reshuffle", "credentials", self.root / "keys")
            if args.manifest:
                self.call(
                    "reshuffle", "index", "s3://tar", "--no-staging", "--manifest", self.root / "manifest"
                )

    def counts(self) -> dict[str, float]:
        return json.load(urllib.request.build_opener(urllib.request.ProxyHandler({})).open(STORE + COUNTS))

    def corpus_bytes(self, loader: str) -> int:
        return sum(path.stat().st_size for path in (self.root / "store" / BUCKETS[loader]).iterdir())

    def machine(self, loader: str, number: int) -> contextlib.AbstractContextManager[Machine]:
        disk_bytes = int(self.args.disk_slices * self.corpus_bytes(loader) / self.args.machines)
        # Each sees its own disk at the same path, which LitData's checkpoints need.
        return machine(number, self.args.machines, self.root / "disk", disk_bytes, self.args.port_mbit)

    def result(self, rank: int) -> Path:
        return self.root / f"{rank}.json"

    def command(
        self, loader: str, rank: int, machines: list[Machine], changes: dict[str, Any]
    ) -> list[object]:
        args = self.args
        job = {
            "loader": loader,
            "bucket": BUCKETS[loader],
            "shards": args.shards,
            "batch": BATCH,
            "epochs": args.epochs,
            "early_start": args.early_start,
            "train_s_a_sample": args.train_s * args.machines / self.samples,
            "rendezvous": f"tcp://{SUBNET}.1:29500",
            "result": str(self.result(rank)),
            **changes,
        }
        trainer = [HERE / "trainer.py", json.dumps(job)]
        if loader not in OURS:
            return [args.rivals_python, *trainer]
        place = ["--machines", len(machines), "--machine-rank", rank, "--head", f"{SUBNET}.1"]
        own = [
            "--corpus",
            "s3://tar",
            "--dir",
            machines[rank].disk / "job",
            "--credentials",
            self.root / "keys",
        ]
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

    def launch(self, loader: str, machines: list[Machine], **changes: Any) -> list[Figures]:
        """Returns what each trainer has noted. Trainers with a `stop_step` are killed once all are there."""
        ranks, self.shown_at, self.most_threads = range(len(machines)), {}, 0
        for rank in ranks:
            self.result(rank).unlink(missing_ok=True)
        with contextlib.ExitStack() as stack:
            enter, processes, deadline = stack.enter_context, [], time.time() + self.args.timeout_s
            for rank, it in enumerate(machines):
                own = {"RANK": rank, "GLOBAL_RANK": rank, "WORLD_SIZE": len(ranks), "NNODES": len(ranks)}
                own |= {"XDG_CACHE_HOME": it.disk / "cache", "TMPDIR": it.disk}
                env = self.env | {name: str(value) for name, value in own.items()}
                log = enter((self.root / f"{rank}.log").open("w"))
                command = [*it.inside, *self.command(loader, rank, machines, changes)]
                processes.append(enter(running(command, env=env, stdout=log, stderr=log)))
            while None in (codes := [process.poll() for process in processes]) or any(codes):
                if any(codes) or time.time() > deadline:
                    logs = [(self.root / f"{rank}.log").read_text()[-2000:] for rank in ranks]
                    sys.exit("\n".join([*logs, f"{loader} did not finish; its exit codes are {codes}"]))
                if "stop_step" in changes and all(self.result(rank).exists() for rank in ranks):
                    break
                self.most_threads = max(self.most_threads, threads_of_the_host())
                if self.args.watch and loader in OURS:
                    self.shown_at.setdefault(indexed_bytes(machines[0]), []).append(time.time())
                time.sleep(0.2)
        return [json.loads(self.result(rank).read_text()) for rank in ranks]

    def cold_start(self, loader: str) -> Figures:
        args, corpus_bytes = self.args, self.corpus_bytes(loader)
        with contextlib.ExitStack() as stack:
            machines = [stack.enter_context(self.machine(loader, it)) for it in range(args.machines)]
            self.counts()
            began = time.time()
            trainers = self.launch(loader, machines)
        store = self.counts()
        ends = [max(each) - began for each in zip(*(it["ends"] for it in trainers), strict=True)]
        read = sum(len(it["samples"][0]) for it in trainers)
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
            "still_s": max((at[-1] - at[0] for it, at in self.shown_at.items() if it is not None), default=0),
            "most_threads": self.most_threads,
            "passes": store["bytes"] / corpus_bytes,
            "requests_per_mb": store["requests"] / corpus_bytes * 1e6,
        }
