"""A run's records, put in order by epoch, worker and machine."""

import math
from collections import Counter, defaultdict
from collections.abc import Iterable
from dataclasses import dataclass, field
from typing import Any

from . import usage

Line = dict[str, Any]
# The order in which a worker comes to hold its slice.
STEPS = ("planned", "copied", "ready")


def quantile(values: Iterable[float], share: float) -> float:
    ordered = sorted(values)
    return ordered[max(math.ceil(share * len(ordered)) - 1, 0)] if ordered else math.nan


@dataclass
class Epoch:
    """The time from one release, or from the start, to the next release."""

    number: int
    began: float
    released: float
    figures: Line
    """The master's."""
    times: defaultdict[str, dict[str, float]] = field(default_factory=lambda: defaultdict(dict))
    """When each worker reached each milestone. It is `done` once it is `ready` and has `asked`."""

    def time_of(self, milestone: str, share: float) -> float:
        return quantile(self.times[milestone].values(), share)

    def fill_in(self, workers: Iterable[str]) -> None:
        """The last steps before a release can fall between two looks at the master."""
        for worker in workers:
            latest = self.released
            for step in reversed(STEPS):
                latest = self.times[step][worker] = min(self.times[step].get(worker, latest), latest)
            asked = self.times["asked"][worker] = min(
                self.times["asked"].get(worker, math.inf), self.released
            )
            self.times["done"][worker] = max(asked, self.times["ready"][worker])


class History:
    def __init__(self, status: Line, lines: list[Line]) -> None:
        self.lines: defaultdict[str, list[Line]] = defaultdict(list)
        for line in lines:
            self.lines[line["kind"]].append(line)
        (start,) = self.lines["start"]
        self.corpus, self.hosts = start["corpus"], start["hosts"]
        self.cap: int | None = status["link"]["bits_per_second"]
        self.bare = {it["machine"]: it for it in self.lines["bare"] if it["loops"]}
        self.usage, self.logs = self._by("usage", "machine"), self._by("log", "worker")
        self.slices = {(it["epoch"], it["worker"]): it for it in self.lines["summed"]}
        self.epochs: list[Epoch] = []
        for figures in status["epochs"]:
            began = self.epochs[-1].released if self.epochs else start["t"]
            self.epochs.append(Epoch(figures["epoch"], began, figures["released_unix_s"], figures))
        by_number = {epoch.number: epoch for epoch in self.epochs}
        for line in self.lines["milestones"]:
            for number, milestone, worker in line["reached"]:
                if number in by_number:
                    by_number[number].times[milestone][worker] = line["t"]
        for line in self.lines["summed"] + self.lines["got"]:
            if line["epoch"] in by_number:
                by_number[line["epoch"]].times["got"].setdefault(
                    line["worker"], line.get("got_at", line["t"])
                )
        for epoch in self.epochs:
            epoch.fill_in(epoch.times["got"] or self.hosts)

    def growth(self, worker: str, start: float, end: float) -> Counter[str]:
        """Of the counters of that worker's machine."""
        return usage.growth(self.usage[self.hosts[worker]], start, end)

    def logged(self, worker: str, name: str, start: float, end: float) -> Counter[str]:
        total: Counter[str] = Counter()
        for line in self.logs[worker]:
            if start < line["t"] <= end:
                total.update(line.get(name, {}))
        return total

    def _by(self, kind: str, name: str) -> defaultdict[str, list[Line]]:
        groups = defaultdict(list)
        for line in self.lines[kind]:
            groups[line[name]].append(line)
        return groups
