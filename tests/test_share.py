"""How ranks divide slices, for every small shape of job."""

import itertools
from collections import Counter

import pytest

from reshuffle.torch._share import Share, equal_length


@pytest.mark.parametrize("tail", ["drop", "pad", "uneven"])
def test_every_sample_is_read_or_accounted_for(tail):
    for samples, ranks in itertools.product(range(3, 40), itertools.product([1, 2, 5], repeat=3)):
        length = None if tail == "uneven" else equal_length(tail, samples, len(ranks), ranks)
        spoiled = 0
        for worker, local_ranks in enumerate(ranks):
            slice_samples = len(range(worker, samples, len(ranks)))
            shares = [Share(rank, local_ranks, slice_samples, length) for rank in range(local_ranks)]
            read = Counter(share.position(index) for share in shares for index in range(len(share)))
            dropped = Counter(position for share in shares for position in share.dropped())
            repeated = Counter(position for share in shares for position in share.repeated())

            assert read + dropped == Counter(range(slice_samples)) + repeated
            assert tail == "drop" or not dropped
            assert tail == "pad" or not repeated
            assert all(shares[0].is_read_once(position) == (count == 1) for position, count in read.items())
            spoiled += dropped.total() + repeated.total()
        if len(set(ranks)) == 1:
            assert spoiled < sum(ranks)
