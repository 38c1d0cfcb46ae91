"""After an exception, each of our iterators goes on or raises again. None ends in silence."""

from functools import partial
from itertools import islice
from threading import Thread

import numpy as np
import pytest
from torch.utils.data import DataLoader

import reshuffle
from reshuffle.torch import Dataset, EpochLoader, Stream, ValidationDataset, ValidationLoader


def failing_at(call):
    calls = iter(range(10**6))

    def transform(*_):
        if next(calls) == call:
            raise UnicodeError("undecodable")
        return np.arange(8)

    return transform


def assert_refuses_to_go_on(batches):
    with pytest.raises(UnicodeError):
        list(islice(batches, 100))
    for _ in range(2):
        with pytest.raises(reshuffle.Error, match=r"cannot go on after .*undecodable"):
            next(batches)


@pytest.mark.parametrize("num_workers", [0, 1])
@pytest.mark.parametrize("begin", [iter, Stream.marked])
def test_a_streams_iterator(up, begin, num_workers):
    dataset = Dataset(up(1).socket("w0"), tail="uneven", transform=failing_at(7))
    assert_refuses_to_go_on(begin(Stream(dataset, reshuffle.pack(8, 2), num_workers=num_workers)))


@pytest.mark.parametrize("stage", [reshuffle.pack(8, 2), reshuffle.bucket(budget=16, buffer=4)])
def test_a_stage_on_bare_items(stage):
    assert_refuses_to_go_on(stage(map(failing_at(7), range(50))))


def new_loader(job, call=20):
    return DataLoader(Dataset(job.socket("w0"), tail="pad", transform=failing_at(call)), 8)


def generator(pairs):
    yield from pairs


def test_a_loader_behind_a_stage_that_the_error_ends(up):
    job, hidden = up(1), lambda pairs: map(tuple, generator(pairs))
    for stage in generator, hidden, lambda it: islice(it, 50), reshuffle.one_for_one(generator):
        for begin in iter, lambda it: it.marked():
            (loader := EpochLoader(new_loader(job))).set_epoch(0)
            assert_refuses_to_go_on(begin(loader.through(stage)))


@pytest.mark.filterwarnings("ignore::pytest.PytestUnhandledThreadExceptionWarning")
def test_a_loader_behind_a_thread_that_the_error_ends(up):
    def on_a_thread(pairs):
        (thread := Thread(target=(fetched := []).extend, args=[pairs])).start()
        thread.join()
        return fetched

    with pytest.raises(reshuffle.Error, match=r"cannot go on after .*undecodable"):
        list(EpochLoader(new_loader(up(1))).through(on_a_thread))


@pytest.mark.parametrize("call", [20, 100])
def test_a_stage_that_outlasts_the_error_goes_on(up, call):
    batches = iter(EpochLoader(new_loader(up(1), call)).through(partial(map, tuple)))
    assert len(list(islice(batches, call // 8))) == call // 8
    with pytest.raises(UnicodeError):
        next(batches)
    assert len(list(batches)) == 12 - call // 8


def test_a_prepared_loader_behind_a_stage(up):
    from accelerate import Accelerator

    from reshuffle.accelerate import prepare

    assert_refuses_to_go_on(iter(prepare(Accelerator(cpu=True), new_loader(up(1))).through(generator)))


def test_the_trainers_validation_batches(up):
    from reshuffle.transformers import _CountedBatches

    dataset = ValidationDataset(up(1, "--validation", "class1/*").socket("w0"), transform=failing_at(5))
    assert_refuses_to_go_on(iter(_CountedBatches(ValidationLoader(DataLoader(dataset, 2)))))


def test_a_batch_sampler_with_no_epoch(up):
    batches = iter(Dataset(up(1, "--readers", 4).socket("w0"), tail="pad").batch_sampler(8))
    for _ in range(2):
        with pytest.raises(reshuffle.Error, match="no epoch yet"):
            next(batches)
