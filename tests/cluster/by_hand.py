"""A job whose nodes are started one by one, as docs/operating.md says."""

import json
import shutil
import subprocess
from pathlib import Path
from typing import Any

import reshuffle

from .patience import PATIENCE_S
from .ports import free_port
from .processes import Processes, run_reshuffle
from .waiting import in_parallel, wait_until


class Nodes:
    """They run in `folder`, and each logs to NAME.log there. `address` is for their master."""

    def __init__(self, folder: Path) -> None:
        self.folder, self.address = folder, f"127.0.0.1:{free_port()}"
        self.processes = Processes(cwd=folder)
        self._job_flags: tuple[object, ...] = ()

    def master_flags(self, workers: int, transport: str = "peers") -> list[object]:
        """For a master in the folder `m0`."""
        place = ["--dir", self.folder / "m0", "--listen", self.address]
        return [*place, "--workers", workers, "--transport", transport]

    def start(self, role: str, name: str, *flags: object, **variables: object) -> None:
        """Replaces any node of that name. A new worker's `--job` defaults to the last master's."""
        if role == "master" and "--job" in flags:
            self._job_flags = flags[flags.index("--job") :][:2]
        if role == "worker" and "--job" not in flags and not (self.folder / name).exists():
            flags += self._job_flags
        if name in self.processes:
            self.stop(name)
        argv = ["reshuffle", role, "--name", name, *flags]
        self.processes.start(name, argv, variables=variables, log=self.folder / f"{name}.log")

    def stop(self, *names: str, wiped: bool = False) -> None:
        for name in names:
            self.processes.kill(name)
            if wiped:
                shutil.rmtree(self.folder / name)

    def command(self, verb: str, *arguments: object) -> subprocess.CompletedProcess[str]:
        return run_reshuffle(verb, self.address, *arguments)

    def status(self) -> dict[str, Any]:
        return json.loads(wait_until(lambda: self.command("status", "--json").stdout, "the master answers"))

    def await_log(self, name: str, words: str) -> None:
        self.processes[name].await_line(words)

    def epoch(self, epoch: int, timeout: float = PATIENCE_S) -> dict[str, reshuffle.Slice]:
        """Asks for the epoch on every worker, whose `--dir` must be its name."""

        def ask(name: str) -> reshuffle.Slice:
            worker = reshuffle.connect(self.folder / name / "worker.sock", timeout=PATIENCE_S)
            return worker.epoch(epoch, timeout)

        workers = [name for name, process in self.processes.items() if process.args[1] == "worker"]
        return dict(zip(workers, in_parallel(ask, workers), strict=True))

    def close(self) -> None:
        self.processes.close()
        for log in self.folder.glob("*.log"):
            print(log.name, log.read_text()[-3000:])
