"""What docs/mixes.md promises, written without the product. It knows no permutation."""

from collections import Counter
from fractions import Fraction
from random import Random
from typing import NamedTuple

READERS, EPOCH_STEPS = 12, 12

Shares = dict[str, int]
# For each step, its samples' keys.
Steps = list[list[str]]


def rows_of(shares: Shares) -> Counter[str]:
    """Hands out an epoch's rows one by one, each to the source that is furthest below its share."""
    exact = {name: Fraction(it * EPOCH_STEPS, sum(shares.values())) for name, it in sorted(shares.items())}
    rows = Counter({name: int(it) for name, it in exact.items()})
    while rows.total() < EPOCH_STEPS:
        rows[max(exact, key=lambda name: exact[name] - rows[name])] += 1
    return +rows


def typed(epoch: int, shares: Shares) -> str:
    return ",".join(f"{name}={it}" for name, it in shares.items()) + f"@{epoch}ep" * (epoch > 0)


class Line(NamedTuple):
    """A launch's mixes, by their first epochs."""

    mixes: dict[int, Shares]

    @classmethod
    def of_flags(cls, flags: str) -> "Line":
        length, *mixes = flags.split(" --mix ")
        assert length == f"--epoch-samples {READERS * EPOCH_STEPS}"
        parts = (it.removesuffix("ep").partition("@") for it in mixes)
        named = {int(epoch or 0): (it.split("=") for it in shares.split(",")) for shares, _, epoch in parts}
        return cls({epoch: {name: int(it) for name, it in pairs} for epoch, pairs in named.items()})

    def as_rows(self) -> dict[int, Counter[str]]:
        """Of each mix that changes something."""
        return {
            it: self.rows_in(it) for it in self.mixes if not it or self.rows_in(it) != self.rows_in(it - 1)
        }

    def shares_in(self, epoch: int) -> Shares:
        return self.mixes[max(it for it in self.mixes if it <= epoch)]

    def rows_in(self, epoch: int) -> Counter[str]:
        return rows_of(self.shares_in(epoch))

    def rows_through(self, epoch: int) -> list[Counter[str]]:
        return [self.rows_in(it) for it in range(epoch + 1)]

    def flags(self, random: Random) -> list[str]:
        mixes = []
        for epoch, shares in self.mixes.items():
            ended = {name: 0 for name in self.rows_in(max(epoch - 1, 0)) if name not in shares}
            mixes.append(f"--mix={typed(epoch, shares | ended)}")
        return [f"--epoch-samples={READERS * EPOCH_STEPS}", *random.sample(mixes, len(mixes))]

    def loads(self, saved: "Line", begun: int) -> bool:
        lacks_one = any(
            it not in self.mixes and self.rows_in(it) != rows for it, rows in saved.as_rows().items()
        )
        return self.rows_through(begun - 1) == saved.rows_through(begun - 1) and not lacks_one


def check_order(line: Line, steps: Steps, sources: dict[str, list[str]]) -> None:
    """Judges a job's first epochs, with the samples that were bad or have been taken down."""
    assert len(steps) % EPOCH_STEPS == 0, "an epoch has another length"
    assert max(map(len, steps)) <= READERS, "a reader has two samples in a step"
    assert {it for step in steps for it in step} <= {it for keys in sources.values() for it in keys}
    for name, keys in sources.items():
        uses, pass_rows, rows = dict.fromkeys(keys, 0), -(-len(keys) // READERS), 0
        for number, step in enumerate(steps, 1):
            for key in filter(uses.__contains__, step):
                uses[key] += 1
            assert max(uses.values()) - min(uses.values()) <= 1, f"{name} repeats early, in step {number - 1}"
            if number % EPOCH_STEPS == 0:
                rows += line.rows_in(epoch := number // EPOCH_STEPS - 1)[name]
                passes, rows_beyond = divmod(rows, pass_rows)
                beyond, holes = sum(uses.values()) - passes * len(keys), pass_rows * READERS - len(keys)
                is_due = max(rows_beyond * READERS - holes, 0) <= beyond <= rows_beyond * READERS
                assert is_due, f"{name} is off its share after epoch {epoch}"
