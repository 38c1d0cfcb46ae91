"""Reads from a run's record whether each sample was committed once an epoch, and what each resume cost."""

import re
from collections import Counter, defaultdict
from collections.abc import Iterator
from dataclasses import dataclass
from itertools import pairwise
from math import ceil, floor
from typing import Any

Event = dict[str, Any]


@dataclass
class Mixes:
    readers: int
    places: dict[int, dict[str, int]]
    """From each epoch on, how many samples or holes of each source an epoch has."""


def committed_steps(events: list[Event]) -> list[Event]:
    """The last step, and those that its checkpoint builds on. A step that was never saved is left out."""
    steps = {event["id"]: event for event in events if event["kind"] == "step"}
    line, last = [], next(reversed(steps), None)
    while last:
        line.append(steps[last])
        last = steps[last]["parent"]
    return line[::-1]


def breaches(events: list[Event], checksums: dict[str, int], mixes: Mixes | None = None) -> Iterator[str]:
    """Only the padding of the group that ends an epoch may come twice. The last epoch may be short."""
    for event in events:
        for key, checksum in event.get("samples", []):
            if checksums.get(key) != checksum:
                yield f"{key} had wrong bytes in epoch {event['epoch']}"
    steps = committed_steps(events)
    for earlier, later in pairwise([{"epoch": 0}, *steps]):
        if later["epoch"] - earlier["epoch"] not in (0, 1):
            yield f"epoch {later['epoch']} followed epoch {earlier['epoch']}"
    seen: dict[int, Counter[str]] = defaultdict(Counter)
    for step in steps:
        seen[step["epoch"]].update(key for key, _ in step["samples"])
    last_groups = {step["epoch"]: step["group"] for step in steps}
    ranks = {event["group"]: event["ranks"] for event in events if event["kind"] == "group"}
    for event in events:
        if event["kind"] == "padding" and last_groups.get(epoch := event["epoch"]) == event["group"]:
            if not mixes and len(event["keys"]) >= ranks[event["group"]]:
                yield f"epoch {epoch} was padded with {len(event['keys'])} samples"
            # Padding excuses only a second use.
            seen[epoch] -= Counter(event["keys"]) & (seen[epoch] - Counter(seen[epoch].keys()))
    if mixes:
        yield from breaches_of_mixes(list(seen.values())[:-1], checksums, mixes)
        return
    for epoch, keys in seen.items():
        if repeated := keys - Counter(checksums.keys()):
            yield f"epoch {epoch} repeated {len(repeated)} samples, such as {min(repeated)}"
        if epoch != steps[-1]["epoch"] and (missing := checksums.keys() - keys.keys()):
            yield f"epoch {epoch} lacks {len(missing)} samples, such as {min(missing)}"


def breaches_of_mixes(epochs: list[Counter[str]], checksums: dict[str, int], mixes: Mixes) -> Iterator[str]:
    """Each source gives what its shares come to, less its holes, and each sample once in a pass."""
    uses: Counter[str] = Counter()
    places: Counter[str] = Counter()
    for epoch, keys in enumerate(epochs):
        uses += keys
        places.update(mixes.places[max(first for first in mixes.places if first <= epoch)])
        for source, due in places.items():
            counts = [uses[key] for key in checksums if key.startswith(f"{source}/")]
            holes = -len(counts) % mixes.readers
            passes = due / (len(counts) + holes)
            if max(counts) > ceil(passes):
                yield f"up to epoch {epoch}, {source} repeated a sample too early"
            if min(counts) < floor(passes):
                yield f"up to epoch {epoch}, a pass over {source} lacks a sample"
            if not holes * floor(passes) <= due - sum(counts) <= holes * ceil(passes):
                yield f"up to epoch {epoch}, {source} gave {sum(counts)} samples for {due} places"


def overlaps(beats: list[Event]) -> Iterator[str]:
    """No rank of a launch runs once a later launch's has."""
    spans: dict[str, tuple[float, float]] = {}
    for beat in sorted(beats, key=lambda it: it["t"]):
        spans[beat["launch"]] = spans.get(beat["launch"], (beat["t"],))[0], beat["t"]
    for (_, ended_at), (began_at, _) in pairwise(spans.values()):
        if ended_at > began_at:
            yield f"a rank ran {ended_at - began_at:.1f} s after the next launch's had begun"


def standstills(events: list[Event], faults: list[tuple[float, str]]) -> Iterator[tuple[float, str]]:
    """The time between each two steps of a group that no cut or pause explains, and the last fault.

    A cut explains twice its length, since TCP doubles its wait after each try. A displaced machine is
    frozen for no set time, and its old group may take a step when it wakes.
    """
    spans = []
    for at, name in faults:
        if found := re.match(r"(cut|pause)(?:_a_master)?:([\d.]+)", name):
            spans.append((at, at + float(found[2]) * (2 if found[1] == "cut" else 1)))
    for before, step in pairwise(event for event in events if event["kind"] == "step"):
        is_displaced = any(before["t"] <= at < step["t"] for at, name in faults if "displace" in name)
        if before["group"] == step["group"] and not is_displaced:
            explained = sum(max(0, min(end, step["t"]) - max(start, before["t"])) for start, end in spans)
            yield step["t"] - before["t"] - explained, max(it for it in faults if it[0] <= step["t"])[1]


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
