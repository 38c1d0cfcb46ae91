"""Processes by their ids, which wrap within seconds while many tests run."""

import contextlib
import os
import signal
from collections.abc import Sequence
from pathlib import Path

from .waiting import wait_until

# Among the kernel's flags of a process.
_EXITING = 0x4


class Pid(int):
    """The id of the process that has it now. Ids wrap within seconds, so it may soon be another test's."""

    def __init__(self, pid: int) -> None:
        self._start_time = start_time(pid)

    def is_reaped(self) -> bool:
        return self._start_time is None or start_time(self) != self._start_time

    def send_signal(self, number: int) -> None:
        """Reaches that process, or raises `ProcessLookupError`."""
        try:
            handle = os.open(f"/proc/{self}", os.O_DIRECTORY)
        except FileNotFoundError:
            raise ProcessLookupError(self) from None
        try:
            # The handle stays with whoever had the id before this look.
            if self.is_reaped():
                raise ProcessLookupError(self)
            signal.pidfd_send_signal(handle, number)
        finally:
            os.close(handle)


def start_time(pid: int) -> str | None:
    """Tells apart the processes that have had an id. None if none has it now."""
    with contextlib.suppress(FileNotFoundError, ProcessLookupError):
        return Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[19]
    return None


def is_running(pid: int) -> bool:
    """Whether any thread of the process runs.

    It shows as a zombie once its first thread ends, but holds its ports until its last does.
    """
    if isinstance(pid, Pid) and pid.is_reaped():
        return False
    try:
        state = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[0]
        return state != "Z" or len(os.listdir(f"/proc/{pid}/task")) > 1
    except (FileNotFoundError, ProcessLookupError):
        return False


def command_line(pid: int) -> list[str]:
    """Empty once the process ends. The kernel shows none within an `exec` either, so this waits that out."""

    def look() -> list[list[str]]:
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            if line := Path(f"/proc/{pid}/cmdline").read_text():
                return [line.removesuffix("\0").split("\0")]
            if not int(Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[6]) & _EXITING:
                return []
        return [[]]

    return wait_until(look, f"process {pid} has begun its program")[0]


def await_end(pids: Sequence[int]) -> None:
    wait_until(lambda: not any(map(is_running, pids)), "the processes have ended")


def family(pid: int) -> list[Pid]:
    """A process and its descendants. Torchrun puts each rank in a session of its own."""
    pid = pid if isinstance(pid, Pid) else Pid(pid)
    found = [Pid(child) for child in children_of(pid)]
    # An id may have passed on between the listing and the look at its process.
    still_listed = children_of(pid)
    if pid.is_reaped():
        return []
    return [pid] + [descendant for child in found if child in still_listed for descendant in family(child)]


def children_of(pid: int) -> list[int]:
    children, threads = [], []
    with contextlib.suppress(OSError):
        threads = list(Path(f"/proc/{pid}/task").iterdir())
    for thread in threads:
        with contextlib.suppress(OSError):
            children += map(int, (thread / "children").read_text().split())
    return children


def longest_wait_for_a_core_s(pid: int) -> float:
    """The most that any thread of the process has waited for a core, in all. It is 0 once that has ended."""
    waits = [0]
    with contextlib.suppress(FileNotFoundError, ProcessLookupError):
        for thread in os.listdir(f"/proc/{pid}/task"):
            with contextlib.suppress(FileNotFoundError, ProcessLookupError):
                waits.append(int(Path(f"/proc/{pid}/task/{thread}/schedstat").read_text().split()[1]))
    return max(waits) / 1e9


def peak_memory_bytes(pid: int) -> int:
    return 1024 * int(Path(f"/proc/{pid}/status").read_text().split("VmHWM:")[1].split()[0])
