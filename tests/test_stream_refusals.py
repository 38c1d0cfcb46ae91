"""A `Stream` is exact or raises, also under a wrapper, a merger or a prefetcher that is overtaken."""

import json
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import nullcontext
from itertools import islice

import numpy as np
import pytest
from torch.utils.data import DataLoader, IterableDataset

import reshuffle
from reshuffle.torch import Dataset, Stream


def open_stream(job, *stages, transform=lambda *_: np.arange(7), **options):
    return Stream(Dataset(job.socket("w0"), tail="uneven", transform=transform, **options), *stages)


class Wrapper(IterableDataset):
    def __init__(self, stream):
        self.stream = stream

    def __iter__(self):
        return iter(self.stream)


def test_a_stream_that_is_copied_or_divided_raises(up):
    from accelerate.data_loader import IterableDatasetShard

    wrapper = Wrapper(open_stream(up(1)))
    for processes in 2, 1:
        with pytest.raises(reshuffle.EpochRepeated, match="give num_workers to the Stream"):
            next(iter(DataLoader(wrapper, num_workers=processes)))
    with pytest.raises(reshuffle.DividedTwice):
        next(iter(DataLoader(IterableDatasetShard(wrapper, num_processes=2))))
    assert next(iter(DataLoader(wrapper))).tolist() == [list(range(7))]


def merge(pairs):
    while some := list(islice(pairs, 3)):
        yield np.concatenate([item for item, _ in some]), some[-1][1]


def thin(pairs):
    return islice(pairs, 2, None, 3)


def change(pairs):
    return ((item + 1, mark) for item, mark in pairs)


@pytest.mark.parametrize("stages", [[merge], [merge, change], [thin, change]])
def test_other_ranks_refuse_a_state_from_within_a_merged_item(up, stages):
    job, stages = up(1), [*stages, reshuffle.pack(5, 2)]
    stream = open_stream(job, *stages, elastic=True)
    stream.commit(next(stream.marked())[1])
    same, other = (open_stream(job, *stages, elastic=True, local=(0, it)) for it in (1, 2))
    same.load_state_dict(stream.state_dict())
    assert next(iter(same))[0, 0] == 3 + (change in stages)
    if merge in stages:
        with pytest.raises(reshuffle.PositionUnknown, match="merged"):
            other.load_state_dict(stream.state_dict())
    else:
        other.load_state_dict(stream.state_dict())


@pytest.mark.parametrize("first", [merge, thin, change])
def test_a_merger_is_noticed_in_a_stage_that_calls_pack_itself(up, first):
    def packed(pairs):
        return reshuffle.pack(5, 1)(first(pairs))

    stream, other = (
        open_stream(job, packed, elastic=True, local=(0, it)) for job in [up(1)] for it in (1, 2)
    )
    stream.commit(next(stream.marked())[1])
    with pytest.raises(reshuffle.PositionUnknown, match="merged") if first is merge else nullcontext():
        other.load_state_dict(stream.state_dict())


@pytest.mark.parametrize("first", [merge, thin])
def test_stages_before_one_that_calls_pack_itself_are_judged_one_by_one(up, first):
    def lengthen(pairs):
        return (([*item, 0], mark) for item, mark in pairs)

    def packed(pairs):
        yield from reshuffle.pack(5, 1)(pairs)

    job = up(1)
    stream, other = (open_stream(job, first, lengthen, packed, elastic=True, local=(0, it)) for it in (1, 2))
    for _, mark in islice(stream.marked(), 12):
        stream.commit(mark)
        if first is thin:
            other.load_state_dict(stream.state_dict())
        elif mark._used_tokens:
            with pytest.raises(reshuffle.PositionUnknown, match="merged"):
                other.load_state_dict(stream.state_dict())


def test_a_batch_of_an_overtaken_iterator_does_not_count(up):
    has_begun, may_end = threading.Event(), threading.Event()

    def slow_at_first(key, _):
        if not has_begun.is_set():
            has_begun.set()
            may_end.wait()
        return key

    stream = open_stream(up(1), transform=slow_at_first)
    with ThreadPoolExecutor() as pool:
        overtaken = pool.submit(next, stream.marked())
        has_begun.wait()
        next(later := stream.marked())
        may_end.set()
    stream.commit(next(later)[1])
    assert json.loads(stream.state_dict()["stream"])["positions"]["w0/0"]["batches"] == 2
    assert "overtaken" in str(overtaken.exception())
