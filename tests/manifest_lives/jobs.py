"""A job's lines and machines, and one launch of it."""

import contextlib
import re
import subprocess
import time
from dataclasses import dataclass, field

from cluster import GaveUp, RigError, launch_port
from cluster.machines import TRAINER

from .oracle import Known
from .rows import id_in


@dataclass(frozen=True)
class Line:
    job: str
    manifest: str | None
    view: str | None = None
    has_readers: bool = True
    moved_from: str | None = None
    is_new_job: bool = False

    def flags(self):
        named = {"job": self.job, "manifest": self.manifest, "view": self.view, "moved-from": self.moved_from}
        flags = [word for name, value in named.items() if value for word in (f"--{name}", value)]
        return flags + ["--readers", "2"] * self.has_readers + ["--new-job"] * self.is_new_job


@dataclass(eq=False)
class Disks:
    """Those of some machines. `homes` are the names that the job has had there since it last moved."""

    hosts: list
    base: frozenset | None = None
    homes: list = field(default_factory=list)
    known: Known = field(default_factory=Known)
    # The lines that were refused here. One may have founded the job all the same.
    tried: list = field(default_factory=list)
    led_to: set = field(default_factory=set)


@dataclass(eq=False)
class Job:
    """Its trainer resumes in its last epoch or the next, but never before `last_addition`."""

    lines: list = field(default_factory=list)
    disks: list = field(default_factory=list)
    places: set = field(default_factory=set)
    next_epoch: int = 0
    highest_epoch: int = 0
    last_addition: int = 0
    port: int = field(default_factory=launch_port)

    def go_back(self):
        self.next_epoch = max(self.highest_epoch, self.last_addition)


class Launch:
    def __init__(self, site, job, line, disks, flags, variables):
        self.job, self.line, self.disks, self._is_asked = job, line, disks, False
        # That of the places at its first slice.
        self.generation, self.has_crashed = None, False
        site.port = job.port
        self.machines = site.launch(disks.hosts, *flags, command=["python", TRAINER[-1]], **variables)

    def read(self, patience_s):
        """The ids of the job's next epoch, or None if the launch has ended or waits."""
        deadline = time.monotonic() + patience_s
        try:
            if not self._is_asked:
                self._is_asked, self._parts = True, []
                for machine in self.machines:
                    machine.tell(self.job.next_epoch)
            for machine in self.machines[len(self._parts) :]:
                self._parts.append(machine.answer(max(deadline - time.monotonic(), 0)))
        except GaveUp:
            return None
        except (RigError, BrokenPipeError):
            with contextlib.suppress(subprocess.TimeoutExpired):
                self.machines[0].process.wait(10)
            return None
        self._is_asked = False
        self.job.highest_epoch = self.job.next_epoch
        self.job.next_epoch += 1
        return [id_in(bytes.fromhex(sample)) for part in self._parts for _, sample in part["samples"]]

    def has_ended(self):
        return any(machine.process.poll() is not None for machine in self.machines)

    def has_failed_to_look(self):
        """By its master's log. On a busy machine a look may take too long, though the store is sound."""
        logs = [log for it in self.machines for log in (it.dir / self.line.job / "logs").glob("m*")]
        return any(re.search("WARN.*takedown", log.read_text(), re.IGNORECASE) for log in logs)

    def said(self):
        return "".join(machine.log.read_text() for machine in self.machines)

    def end(self, is_killed):
        if not is_killed and not self._is_asked:
            with contextlib.suppress(BrokenPipeError, subprocess.TimeoutExpired):
                for machine in self.machines:
                    machine.tell("exit 0")
                for machine in self.machines:
                    machine.process.wait(10)
        for machine in self.machines:
            with machine.process:
                pass
