"""Starts, watches and ends child processes. The rest of the rig starts all of its own here."""

import contextlib
import json
import math
import os
import signal
import subprocess
import time
from collections.abc import Iterable, Iterator, Mapping
from pathlib import Path
from typing import Any

from .errors import require
from .patience import PATIENCE_S
from .pids import Pid, await_end, family
from .waiting import wait_until


def run_reshuffle(*arguments: object, program: object = "reshuffle") -> subprocess.CompletedProcess[str]:
    """Runs one command to its end, whether it succeeds or not."""
    argv = list(map(str, [program, *arguments]))
    return subprocess.run(argv, capture_output=True, text=True, timeout=PATIENCE_S)


def output_of(*arguments: object, program: object = "reshuffle") -> str:
    """What a command of `reshuffle` prints. It must succeed."""
    done = run_reshuffle(*arguments, program=program)
    require(done.returncode == 0, done.stderr)
    return done.stdout


def status_at(run: object) -> dict[str, Any]:
    """The status of the job in that folder, or at that address."""
    return json.loads(output_of("status", run, "--json"))


class Process(subprocess.Popen):
    """A child that is killed, with all its descendants, at the end of its `with` block.

    `variables` add to our environment. Output that `options` send nowhere else is added to `log`.
    """

    def __init__(
        self,
        argv: Iterable[object],
        *,
        variables: Mapping[str, object] | None = None,
        log: Path | None = None,
        **options: Any,
    ) -> None:
        self.log = log
        added = {name: str(value) for name, value in (variables or {}).items() if value is not None}
        with log.open("ab") if log else contextlib.nullcontext() as output:
            options = {"stdout": output, "stderr": output} | options
            super().__init__(list(map(str, argv)), env=os.environ | added, **options)

    def await_line(self, text: str) -> None:
        wait_until(lambda: text in self.log.read_text() or self.poll() is not None, text)
        require(text in (log := self.log.read_text()), f"it ended without saying {text!r}:\n{log}")

    def exit_code(self) -> int:
        return self.wait(PATIENCE_S)

    def family(self) -> list[Pid]:
        """It and its descendants. Empty once it has been reaped, since its id may then be another test's."""
        return family(self.pid) if self.returncode is None else []

    def signal_family(self, number: int) -> list[Pid]:
        pids = self.family()
        for pid in pids:
            with contextlib.suppress(ProcessLookupError):
                pid.send_signal(number)
        return pids

    def kill_family(self) -> None:
        """All are stopped first, so that none sees another end."""
        if self.poll() is None:
            self.signal_family(signal.SIGSTOP)
            killed = self.signal_family(signal.SIGKILL)
            self.wait()
            await_end(killed)

    def stop(self, grace_s: float = 10) -> None:
        """Asks it to end, and kills it if it does not."""
        self.terminate()
        with contextlib.suppress(subprocess.TimeoutExpired):
            self.wait(grace_s)
        self.kill_family()

    def __exit__(self, *exception: Any) -> None:
        self.kill_family()
        with contextlib.suppress(BrokenPipeError):
            super().__exit__(*exception)


class Processes(Mapping[Any, Process]):
    """The last process that was started under each name. `close` ends the earlier ones too."""

    def __init__(self, **options: Any) -> None:
        """`options` go to each `Process`."""
        self._options = options
        self._latest: dict[Any, Process] = {}
        self._all: list[Process] = []

    def __getitem__(self, name: Any) -> Process:
        return self._latest[name]

    def __iter__(self) -> Iterator[Any]:
        return iter(list(self._latest))

    def __len__(self) -> int:
        return len(self._latest)

    def start(self, name: Any, argv: Iterable[object], **options: Any) -> Process:
        self._latest[name] = process = Process(argv, **self._options | options)
        self._all.append(process)
        return process

    def ended(self) -> dict[Any, int]:
        """{name: exit code} of those that no longer run."""
        return {name: code for name, process in self.items() if (code := process.poll()) is not None}

    def kill(self, name: Any) -> list[str]:
        """Ends and forgets it. Returns its command line, with which `start` restarts it."""
        with self._latest.pop(name) as process:
            return process.args

    def close(self) -> None:
        with contextlib.ExitStack() as stack:
            for process in self._all:
                stack.enter_context(process).signal_family(signal.SIGSTOP)
        self._latest.clear()


def has_ended(child: subprocess.Popen) -> bool:
    """Does not reap it, so that its id and that of its group stay its own."""
    return os.waitid(os.P_PID, child.pid, os.WEXITED | os.WNOHANG | os.WNOWAIT) is not None


def wait_and_kill_group(leader: subprocess.Popen, timeout_s: float = math.inf) -> int:
    """The exit code of a child that leads a group. What is left of the group is killed in any case."""
    deadline = time.monotonic() + timeout_s
    try:
        while not has_ended(leader):
            if time.monotonic() > deadline:
                raise subprocess.TimeoutExpired(leader.args, timeout_s)
            time.sleep(0.02)
    finally:
        os.killpg(leader.pid, signal.SIGKILL)
        leader.wait()
    return leader.returncode
