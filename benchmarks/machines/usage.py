"""How hard a machine works, as its kernel counts it."""

import contextlib
import os
import re
from collections import Counter
from itertools import pairwise
from pathlib import Path
from typing import Any

TICK_S = 1 / os.sysconf("SC_CLK_TCK")
# The kernel's threads that write files back, reclaim pages and serve devices.
KERNEL_THREADS = re.compile(r"kworker|kswapd|kcompactd|jbd2|xfs|loop")


def counters() -> dict[str, float]:
    """Totals since the machine started."""
    times = [int(ticks) * TICK_S for ticks in Path("/proc/stat").read_text().split()[1:9]]
    idle_s, io_wait_s, stolen_s = times[3], times[4], times[7]
    pages = dict(line.split() for line in Path("/proc/vmstat").read_text().splitlines())
    rows = [line.replace(":", " ").split() for line in Path("/proc/net/dev").read_text().splitlines()[2:]]
    # Bytes that pass through a tunnel or a bond show on two interfaces, so only the busiest counts.
    received, sent = (max((int(row[i]) for row in rows if row[0] != "lo"), default=0) for i in (1, 9))
    disks = [line.split() for line in Path("/proc/diskstats").read_text().splitlines()]
    totals = {
        "core_s": sum(times),
        "busy_s": sum(times) - idle_s - io_wait_s - stolen_s,
        "io_wait_s": io_wait_s,
        "idle_s": idle_s,
        "stolen_s": stolen_s,
        "received_bytes": received,
        "sent_bytes": sent,
        "read_bytes": int(pages["pgpgin"]) * 1024,
        "written_bytes": int(pages["pgpgout"]) * 1024,
        "disk_busy_s": max((int(row[12]) for row in disks), default=0) / 1000,
    }
    for resource in ("cpu", "io", "memory"):
        with contextlib.suppress(OSError):
            some = Path("/proc/pressure", resource).read_text().splitlines()[0]
            totals[f"{resource}_pressure_s"] = int(some.rpartition("=")[2]) / 1e6
    return {name: round(total, 3) for name, total in totals.items()}


class CpuAccounts:
    """CPU seconds by who spent them. The totals outlast the processes and threads."""

    def __init__(self) -> None:
        self._last: dict[Path, tuple[int, int]] = {}
        self._ticks: Counter[str] = Counter()

    def totals(self, roles: dict[int, str]) -> dict[str, float]:
        """`roles` names our processes. Each has `ROLE user` and `ROLE kernel`, and a worker `thread NAME`."""
        before, self._last = self._last, {}
        for pid in map(int, filter(str.isdigit, os.listdir("/proc"))):
            name, user, kernel = self._spent(Path(f"/proc/{pid}"), before)
            if pid in roles:
                self._ticks.update({f"{roles[pid]} user": user, f"{roles[pid]} kernel": kernel})
            elif KERNEL_THREADS.match(name):
                self._ticks["kernel threads"] += user + kernel
            for thread in Path(f"/proc/{pid}/task").glob("*") if roles.get(pid) == "worker" else []:
                name, user, kernel = self._spent(thread, before)
                self._ticks[f"thread {'event loop' if thread.name == str(pid) else name}"] += user + kernel
        return {name: round(ticks * TICK_S, 2) for name, ticks in self._ticks.items() if ticks}

    def _spent(self, task: Path, before: dict[Path, tuple[int, int]]) -> tuple[str, int, int]:
        """Its name, and its ticks in user space and in the kernel since the last look."""
        try:
            head, _, tail = (task / "stat").read_text(errors="replace").rpartition(")")
        except OSError:
            return "", 0, 0
        user, kernel = self._last[task] = int(tail.split()[11]), int(tail.split()[12])
        user_before, kernel_before = before.get(task, (0, 0))
        return head.partition("(")[2], max(user - user_before, 0), max(kernel - kernel_before, 0)


def peak_memory_bytes(pids: list[int]) -> int:
    """Of the largest of these processes."""
    texts = [Path(f"/proc/{pid}/status").read_text() for pid in pids]
    return 1024 * max((int(it.split("VmHWM:")[1].split()[0]) for it in texts if "VmHWM:" in it), default=0)


def growth(lines: list[dict[str, Any]], start: float, end: float) -> Counter[str]:
    """What one machine's counters gained between two times. `seconds` is how much of that its lines cover."""
    totals: Counter[str] = Counter()
    for before, after in pairwise(lines):
        overlap_s = min(after["t"], end) - max(before["t"], start)
        if overlap_s > 0 and before["life"] == after["life"]:
            totals["seconds"] += overlap_s
            share = overlap_s / (after["t"] - before["t"])
            for name, total in after["counters"].items():
                totals[name] += (total - before["counters"].get(name, 0)) * share
    return totals


def rates(lines: list[dict[str, Any]], start: float, end: float) -> dict[str, float] | None:
    """What one machine did between two times, from its `usage` lines. None if they do not tell."""
    totals = growth(lines, start, end)
    if not totals["core_s"]:
        return None
    seconds = totals["seconds"]
    return {
        "busy, %": 100 * totals["busy_s"] / totals["core_s"],
        "stolen, %": 100 * totals["stolen_s"] / totals["core_s"],
        "disk wait, %": 100 * totals["io_wait_s"] / totals["core_s"],
        "in, MB/s": totals["received_bytes"] * 1e-6 / seconds,
        "out, MB/s": totals["sent_bytes"] * 1e-6 / seconds,
        "read, MB/s": totals["read_bytes"] * 1e-6 / seconds,
        "written, MB/s": totals["written_bytes"] * 1e-6 / seconds,
        "a node's peak, MB": max(line["peak_memory_bytes"] for line in lines) * 1e-6,
    }
