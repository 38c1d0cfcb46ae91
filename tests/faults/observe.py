"""What an operator sees of a job, as lines for checker.py."""

import os
import re
import time

DATA_FILE = "reshuffle.data"


class StatusRecorder:
    """Writes a `status` line for each answer of a master, and an `evicted` line for each new eviction."""

    def __init__(self, record):
        self._record, self._evictions = record, set()

    def write(self, began, status):
        lag_s = master_lag_s(status, began, time.time())
        self._record.write(
            "status",
            began=began,
            **{name: status[name] for name in ("epoch", "term", "leads", "members", "stragglers")},
            ready=[worker["name"] for worker in status["workers"] if worker["ready"]],
            reporting=[worker["name"] for worker in status["workers"] if worker["slice_samples"]],
            waiting_for=status["next"]["waiting_for"],
        )
        for event in status["events"]:
            evicted = re.fullmatch("--evict-after removed (.*)", event["text"])
            if evicted and event["unix_s"] not in self._evictions:
                self._evictions.add(event["unix_s"])
                for worker in evicted[1].split(", "):
                    self._record.write("evicted", t=event["unix_s"] + lag_s, worker=worker)


def master_lag_s(status, asked_at, answered_at):
    """The least that the master's clock must be behind ours. It does not follow a step of the system's."""
    if not status["epochs"]:
        return 0.0
    master_now = status["epochs"][-1]["released_unix_s"] + status["next"]["elapsed_s"]
    return min(max(master_now, asked_at), answered_at) - master_now


def disk_usage(folder):
    """The fields of a `disk` line. Raises FileNotFoundError during a fault, or while a header is replaced."""
    sizes = {entry.name: entry.stat().st_size for entry in os.scandir(folder)}
    return {"sample_bytes": sizes.get(DATA_FILE, 0), "total_bytes": sum(sizes.values())}
