"""How ranks divide slices, for every small shape of job."""

import itertools
from collections import Counter

import pytest

from reshuffle.torch._positions import RankPositions, samples_per_rank


@pytest.mark.parametrize("tail", ["drop", "pad", "uneven"])
def test_every_sample_is_read_or_accounted_for(tail):
    for samples, ranks in itertools.product(range(3, 40), itertools.product([1, 2, 5], repeat=3)):
        length = None if tail == "uneven" else samples_per_rank(tail, samples, len(ranks), ranks)
        dropped_or_repeated = 0
        for worker, local_ranks in enumerate(ranks):
            slice_samples = len(range(worker, samples, len(ranks)))
            by_rank = [RankPositions(rank, local_ranks, slice_samples, length) for rank in range(local_ranks)]
            read = Counter(own.position(index) for own in by_rank for index in range(len(own)))
            dropped = Counter(position for own in by_rank for position in own.dropped())
            repeated = Counter(position for own in by_rank for position in own.repeated())

            assert read + dropped == Counter(range(slice_samples)) + repeated
            assert tail == "drop" or not dropped
            assert tail == "pad" or not repeated
            assert all(by_rank[0].is_read_once(position) == (count == 1) for position, count in read.items())
            dropped_or_repeated += dropped.total() + repeated.total()
        if len(set(ranks)) == 1:
            assert dropped_or_repeated < sum(ranks)
