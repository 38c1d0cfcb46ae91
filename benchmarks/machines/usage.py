"""How hard a machine works, as its kernel counts it."""

import os
from itertools import pairwise
from pathlib import Path


def counters(pids):
    """Totals since the machine started. `node_cpu_s` is that of these processes alone."""
    tick_s = 1 / os.sysconf("SC_CLK_TCK")
    times = [int(ticks) * tick_s for ticks in Path("/proc/stat").read_text().split()[1:9]]
    idle_s, io_wait_s = times[3:5]
    pages = dict(line.split() for line in Path("/proc/vmstat").read_text().splitlines())
    rows = [line.replace(":", " ").split() for line in Path("/proc/net/dev").read_text().splitlines()[2:]]
    # Bytes that pass through a tunnel or a bond show on two interfaces, so only the busiest counts.
    received, sent = (max((int(row[i]) for row in rows if row[0] != "lo"), default=0) for i in (1, 9))
    # User and system time are the 12th and 13th fields after the program's name.
    stats = [Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split() for pid in pids]
    return {
        "core_s": sum(times),
        "busy_s": sum(times) - idle_s - io_wait_s,
        "io_wait_s": io_wait_s,
        "node_cpu_s": sum(int(stat[11]) + int(stat[12]) for stat in stats) * tick_s,
        "received_bytes": received,
        "sent_bytes": sent,
        "read_bytes": int(pages["pgpgin"]) * 1024,
        "written_bytes": int(pages["pgpgout"]) * 1024,
    }


def peak_memory_bytes(pids):
    """Of the largest of these processes."""
    texts = [Path(f"/proc/{pid}/status").read_text() for pid in pids]
    return 1024 * max((int(it.split("VmHWM:")[1].split()[0]) for it in texts if "VmHWM:" in it), default=0)


def rates(lines, start, end):
    """What one machine did between two times, from its `usage` lines. None if they do not tell."""
    totals, seconds = dict.fromkeys(lines[0]["counters"], 0.0), 0.0
    for before, after in pairwise(lines):
        overlap_s = min(after["t"], end) - max(before["t"], start)
        if overlap_s > 0 and before["life"] == after["life"]:
            seconds += overlap_s
            for name in totals:
                grown = after["counters"][name] - before["counters"][name]
                totals[name] += grown * overlap_s / (after["t"] - before["t"])
    if not totals["core_s"]:
        return None
    return {
        "busy, %": 100 * totals["busy_s"] / totals["core_s"],
        "by nodes, %": 100 * totals["node_cpu_s"] / totals["core_s"],
        "disk wait, %": 100 * totals["io_wait_s"] / totals["core_s"],
        "in, Mbit/s": totals["received_bytes"] * 8e-6 / seconds,
        "out, Mbit/s": totals["sent_bytes"] * 8e-6 / seconds,
        "read, MB/s": totals["read_bytes"] * 1e-6 / seconds,
        "written, MB/s": totals["written_bytes"] * 1e-6 / seconds,
        "a node's peak, MB": max(line["peak_memory_bytes"] for line in lines) * 1e-6,
    }
