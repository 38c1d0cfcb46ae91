"""The lines that an operator may type at a relaunch, right and wrong."""

from random import Random

from .model import Line, Shares, rows_of
from .plan import FIRST_SOURCES

KINDS = ["same", "retyped", "appended", "appended", "too early", "lacking", "cancelled", "moved", "swapped"]


def drawn_shares(random: Random, sources: list[str]) -> Shares:
    while True:
        shares = {name: random.choice([0, 1, 2, 3, 7, 10]) for name in sources}
        if any(shares.values()) and rows_of(shares).keys() == {name for name in sources if shares[name]}:
            return shares


def first_line(random: Random) -> Line:
    epochs = [0, *random.sample(range(1, 9), random.randint(0, 2))]
    return Line({it: drawn_shares(random, FIRST_SOURCES) for it in epochs})


def next_line(random: Random, kind: str, saved: Line, begun: int, sources: list[str]) -> Line:
    """The first mix keeps its rows, since another would be another job."""
    mixes, later = dict(saved.mixes), sorted(saved.mixes)[1:]
    if kind == "retyped":
        for epoch, shares in saved.mixes.items():
            mixes[epoch] = {name: 5 * shares[name] for name in random.sample(list(shares), len(shares))}
    elif kind == "too early":
        mixes[max(begun - 1, 1)] = drawn_shares(random, sources)
    elif kind == "lacking" and later:
        del mixes[random.choice(later)]
    elif kind == "cancelled" and later:
        mixes[later[-1]] = saved.shares_in(later[-1] - 1)
    elif kind == "moved" and later:
        mixes[max(later[-1] + random.choice([-1, 1]), 1)] = mixes.pop(later[-1])
    elif kind == "swapped" and len(later) > 1:
        one, other = random.sample(later, 2)
        mixes[one], mixes[other] = mixes[other], mixes[one]
    elif kind != "same":
        mixes[max(begun, 1) + random.choice([0, 0, 1, 3])] = drawn_shares(random, sources)
    return Line(mixes)
