"""Reads from a run's record whether each sample was committed once an epoch, and what each resume cost."""

from collections import Counter, defaultdict
from collections.abc import Iterator
from dataclasses import dataclass
from itertools import pairwise
from typing import Any

Event = dict[str, Any]


def committed_steps(events: list[Event]) -> list[Event]:
    """The last step, and those that its checkpoint builds on. A step that was never saved is left out."""
    steps = {event["id"]: event for event in events if event["kind"] == "step"}
    line, last = [], next(reversed(steps), None)
    while last:
        line.append(steps[last])
        last = steps[last]["parent"]
    return line[::-1]


def breaches(events: list[Event], checksums: dict[str, int]) -> Iterator[str]:
    """A sample may come twice only as padding that a group has announced. The last epoch may be short."""
    for event in events:
        for key, checksum in event.get("samples", []):
            if checksums.get(key) != checksum:
                yield f"{key} had wrong bytes in epoch {event['epoch']}"
    steps = committed_steps(events)
    for earlier, later in pairwise([{"epoch": 0}, *steps]):
        if later["epoch"] - earlier["epoch"] not in (0, 1):
            yield f"epoch {later['epoch']} followed epoch {earlier['epoch']}"
    seen, padding = defaultdict(Counter), defaultdict(Counter)
    for step in steps:
        seen[step["epoch"]].update(key for key, _ in step["samples"])
    parts = {(step["group"], step["epoch"]) for step in steps}
    for event in events:
        if event["kind"] == "padding" and (event["group"], event["epoch"]) in parts:
            padding[event["epoch"]].update(event["keys"])
    for epoch, keys in seen.items():
        if repeated := keys - padding[epoch] - Counter(checksums.keys()):
            yield f"epoch {epoch} repeated {len(repeated)} samples, such as {min(repeated)}"
        if epoch != steps[-1]["epoch"] and (missing := checksums.keys() - keys.keys()):
            yield f"epoch {epoch} lacks {len(missing)} samples, such as {min(missing)}"


@dataclass
class Resume:
    """One process group. Times are in seconds."""

    began_at: float
    ranks: int
    cause: str
    since_the_cause: float
    has_trained: bool
    until_a_batch: float
    """Or, if it had none, until it ended or the next fault came."""
    later_stalls: float
    """Until the next epoch had begun, or the next fault came."""

    @property
    def stall(self) -> float:
        return self.until_a_batch + self.later_stalls


def resumes(events: list[Event], faults: list[tuple[float, str]], step_s: float) -> Iterator[Resume]:
    for group in (event for event in events if event["kind"] == "group"):
        began_at = group["t"]
        caused_at, cause = max(fault for fault in faults if fault[0] <= began_at)
        until = min((at for at, _ in faults if at > began_at), default=float("inf"))
        own = [event for event in events if event["group"] == group["group"] and event["t"] < until]
        steps = [event for event in own if event["kind"] == "step"]
        later = sum(
            max(0, step["t"] - before["t"] - step_s)
            for before, step in pairwise(steps)
            if before["epoch"] == steps[0]["epoch"]
        )
        first = (steps[0] if steps else own[-1])["t"] - began_at
        yield Resume(began_at, group["ranks"], cause, began_at - caused_at, bool(steps), first, later)
