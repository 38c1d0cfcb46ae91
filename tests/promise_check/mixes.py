"""Jobs under `--mix`: their lines, and the rule on what their epochs draw.

A line is a list of [first epoch, {source: rows}]. A row is one sample for each reader, and a mix's rows add
up to an epoch's steps, so no share is rounded.
"""

import collections
import itertools
import math
import random
from collections.abc import Collection, Iterator

from draws import source_of

Line = list[tuple[int, dict[str, int]]]
SOURCES = ("train", "web", "books")
EPOCH_STEPS = 24
BATCH_STEPS = [2, 3, 4, 8]  # A global batch must divide an epoch.
LONGEST_STRETCH = 12  # Of the epochs that are judged together.


def draw_rows(rng: random.Random) -> dict[str, int]:
    """One source or two may have none."""
    ends = sorted(rng.choice([0, EPOCH_STEPS, *rng.sample(range(1, EPOCH_STEPS), 6)]) for _ in SOURCES[1:])
    bounds = itertools.pairwise([0, *ends, EPOCH_STEPS])
    return {source: end - start for source, (start, end) in zip(SOURCES, bounds, strict=True)}


def settings_for(base: dict) -> dict:
    rng = random.Random(f"mixes {base['seed']}")
    line = [(epoch, draw_rows(rng)) for epoch in [0, *sorted(rng.sample(range(1, 120), 10))]]
    weights = dict.fromkeys(SOURCES, 1)
    return {"mixes": line, "weights": weights, "scheme": "uncoded", "validation": False, "disk": None}


def flags(settings: dict, line: Line | None = None) -> list[str]:
    """Those that say how much of each source an epoch reads, with mixes or without."""
    if not settings["mixes"]:
        return [f"--repeat={source}={weight}" for source, weight in (settings["weights"] or {}).items()]
    return [f"--epoch-samples={EPOCH_STEPS * settings['readers']}"] + [
        "--mix=" + ",".join(f"{source}={it}" for source, it in rows.items()) + f"@{epoch}ep" * (epoch > 0)
        for epoch, rows in line or settings["mixes"]
    ]


def rows_before(line: Line, source: str, epoch: int) -> int:
    ends = [first for first, _ in line[1:]] + [epoch]
    spans = zip(line, ends, strict=True)
    return sum(rows[source] * max(0, min(end, epoch) - first) for (first, rows), end in spans)


def breaches(
    line: Line, readers: int, epochs: dict[int, collections.Counter], keys: Collection[str], dropped: set[str]
) -> Iterator[tuple[int, str]]:
    """Yields an epoch and a text. A stretch of epochs has its rows of each source, but for holes. It has a
    sample once for each pass that lies within it, and at most once for each that it reaches into.
    """
    for source in {source_of(key) for key in keys}:
        own = [key for key in keys if source_of(key) == source]
        kept, pass_rows = set(own) - dropped, math.ceil(len(own) / readers)
        for first in epochs:
            counts, start = collections.Counter(), rows_before(line, source, first)
            for last in itertools.takewhile(epochs.__contains__, range(first, first + LONGEST_STRETCH)):
                counts.update({key: epochs[last][key] for key in own})
                end = rows_before(line, source, last + 1)
                least = end // pass_rows - math.ceil(start / pass_rows)
                most = (math.ceil(end / pass_rows) - start // pass_rows) * (end > start)
                holes = (end - start) * readers - counts.total()
                where = f"epochs {first} to {last} have rows {start} to {end} of {source}"
                if not 0 <= holes <= most * (pass_rows * readers - len(kept)):
                    yield last, f"{where}, and {counts.total()} of its samples"
                elif odd := [key for key in own if not least * (key in kept) <= counts[key] <= most]:
                    yield last, f"{where}, and {odd[0]} {counts[odd[0]]} times"


class MixedDraws:
    """Takes the place of those rules of `draws.Draws` that assume fixed weights."""

    def __init__(self, events: list[dict]) -> None:
        super().__init__(events)
        # The other rules are bounds, which go by the most passes that any mix gives a source.
        for source, count in collections.Counter(map(source_of, self.first_keys)).items():
            most_rows = max(rows[source] for _, rows in self.settings["mixes"])
            self.weights[source] = most_rows * self.readers / count

    def times_an_epoch(self, key: str) -> tuple[int, int]:
        return 0, math.ceil(self.weights[source_of(key)]) + 1

    def most_of_uncoded(self) -> None:
        return None

    def check_weights(self) -> Iterator[tuple[str, float, str]]:
        whole = {name[0]: name for name in self.seen if not int(name[1] or 0) and self.is_all_read(name)}
        counts = {epoch: self.counts(name) for epoch, name in whole.items()}
        line = self.settings["mixes"]
        for epoch, text in breaches(line, self.readers, counts, self.first_keys, self.dropped()):
            yield "by_mix", self.seen[whole[epoch]], text
