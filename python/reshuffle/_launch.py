"""`reshuffle run` as the child of a trainer, for schedulers that start the trainers themselves."""

import contextlib
import ctypes
import os
import shutil
import signal
import subprocess
import sys
import sysconfig
import threading
from collections import deque
from collections.abc import Callable, Sequence

from reshuffle._worker import SOCKET_VARIABLE
from reshuffle.errors import Error

# `reshuffle run` starts its command once the worker listens, and keeps the nodes for as long as that lasts.
COMMAND = ("sh", "-c", f'echo "${SOCKET_VARIABLE}"; exec sleep infinity')
PR_SET_PDEATHSIG = 1
LINES_IN_AN_ERROR = 5
RANK_VARIABLES = ("RANK", "WORLD_SIZE", "LOCAL_RANK", "LOCAL_WORLD_SIZE")


class MachineLaunch:
    """This machine's nodes. They end with `stop`, or with the thread that made this, however that ends.

    Making one waits until all machines have come and this one's worker listens on `socket`.

    Args:
        flags: Those of `reshuffle run`.
        on_failure: Called on another thread if the nodes end by themselves after that.
    """

    STOP_WITHIN_S = 30.0

    def __init__(self, flags: Sequence[str | os.PathLike[str]], on_failure: Callable[[], object]) -> None:
        prctl = ctypes.CDLL(None).prctl
        self._is_stopping = False
        self._last_lines: deque[str] = deque(maxlen=LINES_IN_AN_ERROR)
        self._process = subprocess.Popen(
            [installed_program(), "run", *flags, "--", *COMMAND],
            # Only one of the machine's ranks starts it, so it is to see no rank's variables.
            env={name: it for name, it in os.environ.items() if name not in RANK_VARIABLES},
            stdin=subprocess.DEVNULL,
            stdout=subprocess.PIPE,
            stderr=subprocess.PIPE,
            text=True,
            errors="replace",
            preexec_fn=lambda: prctl(PR_SET_PDEATHSIG, signal.SIGKILL),
        )
        self._log = threading.Thread(target=self._pass_on_log, daemon=True)
        self._log.start()
        assert self._process.stdout
        self.socket = self._process.stdout.readline().removesuffix("\n")
        if not self.socket:
            self._log.join()
            raise Error(f"`reshuffle run` exited with {self._process.wait()}:\n{''.join(self._last_lines)}")
        threading.Thread(target=self._watch, args=(on_failure,), daemon=True).start()

    def stop(self) -> None:
        self._is_stopping = True
        self._process.terminate()
        self._process.wait()

    def _pass_on_log(self) -> None:
        for line in self._process.stderr or ():
            self._last_lines.append(line)
            show_log_line(line)

    def _watch(self, on_failure: Callable[[], object]) -> None:
        code = self._process.wait()
        self._log.join()
        if not self._is_stopping:
            show_log_line(f"`reshuffle run` exited with {code} during training\n")
            on_failure()


def show_log_line(line: str) -> None:
    """Never raises, since a job must go on if this process's standard error is absent, closed or broken."""
    if (stream := sys.stderr) is not None:
        with contextlib.suppress(OSError, ValueError):
            stream.write(line)
            stream.flush()


def installed_program() -> str:
    """Prefers the one that was installed with this package, since a scheduler may not have it on the PATH."""
    program = shutil.which("reshuffle", path=sysconfig.get_path("scripts")) or shutil.which("reshuffle")
    if program is None:
        raise Error("the reshuffle program is not installed on this machine; `pip install` it on every one")
    return program
