"""Machines that each type `reshuffle run`, on loopback."""

import json
import select
import subprocess
import sys
from collections.abc import Sequence
from pathlib import Path
from typing import Any

from .errors import GaveUp, RigError
from .patience import PATIENCE_S
from .pids import Pid, command_line
from .ports import launch_port
from .processes import Process, status_at
from .ranks import TORCH_VARIABLES

TRAINER = [sys.executable, str(Path(__file__).with_name("trainer.py"))]


class Machine:
    """One `reshuffle run`. Its `dir` stands for a disk, which outlasts it."""

    def __init__(self, folder: Path, process: Process) -> None:
        self.dir, self.process, self.log = folder, process, process.log

    def tell(self, line: object) -> None:
        """Gives an order to the trainer of trainer.py."""
        print(line, file=self.process.stdin, flush=True)

    def answer(self, patience_s: float = PATIENCE_S) -> dict[str, Any]:
        if not select.select([self.process.stdout], [], [], patience_s)[0]:
            raise GaveUp("the trainer does not answer")
        line = self.process.stdout.readline()
        if not line:
            raise RigError(self.log.read_text())
        return json.loads(line)

    def await_line(self, text: str) -> None:
        self.process.await_line(text)

    def exit_code(self) -> int:
        return self.process.exit_code()

    def processes(self) -> list[Pid]:
        return self.process.family()

    def nodes(self) -> dict[str, Pid]:
        """{role: pid} of its nodes and its keeper."""
        nodes = {}
        for pid in self.processes()[1:]:
            if (argv := command_line(pid)) and argv[0].endswith("/reshuffle"):
                nodes[argv[1]] = pid
        return nodes

    def signal_all(self, number: int) -> list[Pid]:
        return self.process.signal_family(number)

    def cut_power(self) -> None:
        self.process.kill_family()

    def status(self) -> dict[str, Any]:
        """By the record of the master that ran here."""
        return status_at(self.dir)


class Site:
    """Starts machines, and ends those that are left."""

    def __init__(self, folder: Path) -> None:
        self.folder = folder
        self.machines = []
        self.new_port()

    def new_port(self) -> None:
        """As another head would have."""
        self.port = launch_port()

    def start(
        self,
        host: str,
        *flags: object,
        command: Sequence[object] = TRAINER,
        prefix: Sequence[object] = (),
        stdin: Any = subprocess.PIPE,
        **variables: object,
    ) -> Machine:
        usual = {
            "RESHUFFLE_CORPUS": self.folder / "corpus",
            "RESHUFFLE_PORT": self.port,
            "XDG_CACHE_HOME": self.folder / "cache",
        }
        answers = {"stdout": subprocess.PIPE} if TRAINER[-1] in command[-1:] else {}
        process = Process(
            [*prefix, "reshuffle", "run", "--dir", self.folder / host, *flags, "--", *command],
            variables=TORCH_VARIABLES | usual | variables,
            log=self.folder / f"{host}-{len(list(self.folder.glob(f'{host}-*.log')))}.log",
            stdin=stdin,
            cwd=self.folder,
            text=True,
            **answers,
        )
        self.machines.append(machine := Machine(self.folder / host, process))
        return machine

    def launch(self, hosts: str, *flags: object, **options: Any) -> list[Machine]:
        """One machine for each letter of `hosts`, ranked in that order."""
        place = {"NNODES": len(hosts), "MASTER_ADDR": "127.0.0.1"}
        return [
            self.start(host, *flags, NODE_RANK=rank, **place, **options) for rank, host in enumerate(hosts)
        ]

    def close(self) -> None:
        for machine in self.machines:
            machine.cut_power()
            machine.process.communicate()
            print(f"--- {machine.log.name}, exit code {machine.process.returncode}")
            print(machine.log.read_text()[-3000:])
