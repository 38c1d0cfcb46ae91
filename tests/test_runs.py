"""A run of indices is handled at once, with the same outcome as one by one."""

import random
from types import SimpleNamespace

import pytest

import reshuffle
from reshuffle._step_table import StepTable
from reshuffle.torch._by_steps import BatchShare, EqualShare, GlobalBatches
from reshuffle.torch._checks.passes import Pass
from reshuffle.torch._positions import RankPositions, as_run


def any_share(rng, kind):
    """A rank's positions, and the index at which it starts."""
    local_ranks, width, steps = rng.randint(1, 3), rng.randint(1, 5), rng.randint(8, 20)
    ranks = SimpleNamespace(local_rank=rng.randrange(local_ranks), local_ranks=local_ranks)
    holes = sorted(rng.sample(range(steps * width), rng.randrange(4)))
    table = StepTable(width, range(width), rng.randrange(3), steps, holes, len(holes), len(holes))
    tail, start = rng.choice(["drop", "pad"]), rng.randrange(3)
    if kind is RankPositions:
        length = rng.choice([None, rng.randint(1, 25)])
        return RankPositions(ranks.local_rank, local_ranks, steps, length, rng.random() < 0.1), 0
    if kind is EqualShare:
        return EqualShare(table, ranks, tail), 0
    return BatchShare(table, ranks, GlobalBatches(rng.randint(2, 7), tail), start), start


@pytest.mark.parametrize("kind", [RankPositions, EqualShare, BatchShare])
def test_a_run_has_the_positions_of_its_indices(kind):
    rng, runs = random.Random(0), 0
    for _ in range(300):
        try:
            own, start = any_share(rng, kind)
        except reshuffle.Error:
            continue  # a batch has fewer samples than there are ranks
        for first in range(start, len(own)):
            run = range(first, min(first + rng.randint(1, 9), len(own)))
            positions = own.positions(run)
            assert list(positions) == list(map(own.position, run))
            assert list(own.read_once(positions)) == list(filter(own.is_read_once, positions))
            runs += isinstance(positions, range)
    assert runs > 1000


def test_a_pass_counts_a_run_as_its_indices():
    rng = random.Random(0)
    for _ in range(300):
        at_once, singly = Pass(200, 1, 1), Pass(200, 1, 1)
        for first in rng.choices(range(100), k=5):
            run = range(first, first + rng.choice([1, 2, 5, 64]))
            at_once._add_run(run)
            for index in run:
                singly._add_index(index)
            assert vars(at_once) == vars(singly)


def test_only_consecutive_indices_within_the_dataset_are_a_run():
    assert as_run([3, 4, 5], 6) == range(3, 6)
    assert not any(as_run(indices, 6) for indices in ([], [4, 5, 6], [-1, 0], [3, 5, 5], [3.0, 4.0]))
