"""A job under `reshuffle up`."""

import contextlib
import json
import os
import shutil
import signal
import subprocess
from pathlib import Path
from typing import Any

import reshuffle

from .errors import require
from .patience import PATIENCE_S
from .pids import Pid, is_running
from .ports import udp_overflows
from .processes import Process, Processes, output_of
from .waiting import in_parallel, wait_until


class Cluster:
    """A running `reshuffle up`. Nodes are named as in cluster.json: workers are w0, w1 and so on."""

    def __init__(
        self,
        corpus: object,
        run: Path | str,
        workers: int,
        *flags: object,
        program: Path | str = "reshuffle",
        environment: dict[str, str] | None = None,
    ) -> None:
        """`environment` adds to that of the nodes."""
        self.run = Path(run)
        self.program = str(program)
        self._earlier_overflows = udp_overflows()
        self.log = self.run.with_suffix(".log")
        options = {
            "variables": os.environ | (environment or {}),
            "log": self.log,
            "stdin": subprocess.DEVNULL,
        }
        self._restarted = Processes(**options)
        listing = self.run / "cluster.json"
        listing.unlink(missing_ok=True)
        given = [] if "--source" in flags else ["--corpus", corpus]
        self._up = Process([program, "up", *given, "--dir", run, "--workers", workers, *flags], **options)
        self.pid = Pid(self._up.pid)
        try:
            wait_until(lambda: listing.exists() or self._up.poll() is not None, "the cluster is up")
            require(self._up.poll() is None, self.log.read_text(errors="replace"))
            self.nodes = {node["name"]: node for node in json.loads(listing.read_text())["nodes"]}
        except BaseException:
            self.stop()
            raise
        for node in self.nodes.values():
            node["pid"] = Pid(node["pid"])
        self.workers = self.named("worker")

    def named(self, role: str) -> list[str]:
        return [name for name, node in self.nodes.items() if node["role"] == role]

    def socket(self, worker: str) -> str:
        return self.nodes[worker]["socket"]

    def connect(self, worker: str, **options: Any) -> reshuffle.Worker:
        return reshuffle.connect(self.socket(worker), **options)

    def epoch(
        self, epoch: int, workers: list[str] | None = None, **options: Any
    ) -> dict[str, reshuffle.Slice]:
        """Asks for the epoch on these workers, by default all, and returns {worker: slice}."""
        workers = workers or self.workers
        parts = in_parallel(lambda name: self.connect(name).epoch(epoch, PATIENCE_S, **options), workers)
        return dict(zip(workers, parts, strict=True))

    def await_added(self, *names: str) -> None:
        """A removed worker refuses its trainers until it has found the leader, and heard that it is back."""
        for worker in map(self.connect, names):
            wait_until(lambda it=worker: (job := it.job()) and it.name() in job.members, "it knows")

    def command(self, verb: str, *arguments: object) -> str:
        """The output of `reshuffle VERB RUN ARGUMENTS`, which must succeed."""
        return output_of(verb, self.run, *arguments, program=self.program)

    def await_address(self, master: str) -> None:
        """A master posts its address in place, so the file is empty for a moment."""
        posted = Path(self.nodes[master]["dir"], "master.address")
        wait_until(lambda: posted.exists() and posted.read_text(), f"{master} is up")

    def status(self) -> dict[str, Any]:
        return json.loads(self.command("status", "--json"))

    def worker_status(self, name: str) -> dict[str, Any]:
        """The worker's entry in `status`. Empty while no master knows of it."""
        return next((worker for worker in self.status()["workers"] if worker["name"] == name), {})

    def overflows(self) -> int:
        """Of the whole machine's UDP sockets, since the cluster began. A socket has no count of its own."""
        return udp_overflows() - self._earlier_overflows

    def is_running(self, name: str) -> bool:
        return is_running(self.nodes[name]["pid"])

    def signal(self, name: str, number: int) -> None:
        self.nodes[name]["pid"].send_signal(number)

    def kill(self, name: str) -> None:
        self.signal(name, signal.SIGKILL)
        wait_until(lambda: not self.is_running(name), f"{name} is dead")

    def restart(self, name: str) -> None:
        """Starts a node that was killed."""
        self.nodes[name]["pid"] = Pid(self._restarted.start(name, self.nodes[name]["argv"]).pid)

    def wipe(self, name: str) -> None:
        """Kills a node, and restarts it with no folder."""
        self.kill(name)
        shutil.rmtree(self.nodes[name]["dir"])
        self.restart(name)

    def exit_status(self, name: str) -> int | None:
        """How a restarted node ended: its exit code, or minus the signal. `up` logs those of its own."""
        return self._restarted.ended().get(name)

    def stop(self) -> None:
        for name, code in self._restarted.ended().items():
            with contextlib.suppress(OSError), self.log.open("a") as log:
                print(f"the restarted {name} had ended with {code}", file=log)
        self._restarted.close()
        self._up.stop()

    def __enter__(self) -> "Cluster":
        return self

    def __exit__(self, *exception: object) -> None:
        self.stop()
