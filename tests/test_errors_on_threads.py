"""Errors that a pass meets on another thread, where the loop may or may not get to see them."""

from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from functools import partial
from itertools import islice
from unittest.mock import patch

import pytest
from torch.utils.data import DataLoader

import reshuffle
from loop_judge import new_loader, places_in
from open_bugs import bug_shows
from reshuffle import _exit
from reshuffle.torch import Dataset, EpochLoader
from streams import flat, slice_keys
from test_bad_samples import key_unless
from test_epoch_loader import ORDER, train


@pytest.fixture
def job(up):
    with patch.dict(_exit._owed, clear=True):
        yield up(1)


def error_on_a_thread(call, *arguments):
    with ThreadPoolExecutor(1) as pool:
        return pool.submit(call, *arguments).exception()


def fails_at_exit():
    return any(_exit._owed.values())


def failing_at(job, place, **options):
    transform = partial(key_unless, {slice_keys(job, "w0", 0)[place]})
    loader = EpochLoader(DataLoader(Dataset(job.socket("w0"), tail="pad", transform=transform, **options), 8))
    loader.set_epoch(0)
    return loader


def test_the_datasets_set_epoch_gives_up_a_pass_that_a_thread_still_reads(job):
    (loader := new_loader(job.socket("w0"))).dataset.set_epoch(0)
    next(abandoned := iter(loader))
    loader.commit(1)
    loader.dataset.set_epoch(1)
    assert "in the middle of this pass" in str(error_on_a_thread(list, abandoned))
    assert train(loader) == ORDER[101:]


def test_a_timeout_on_a_thread_leaves_the_exit_status_to_the_program(job):
    (loader := new_loader(job.socket("w0"))).set_epoch(0)
    with patch.object(loader.dataset, "set_epoch", side_effect=reshuffle.Timeout("late")):
        assert isinstance(error_on_a_thread(list, loader), reshuffle.Timeout)
    assert not fails_at_exit()


def test_the_remedy_for_a_repeated_epoch_works_on_any_thread(job):
    (loader := new_loader(job.socket("w0"))).set_epoch(0)
    list(islice(loader, 12))
    assert isinstance(error_on_a_thread(list, loader), reshuffle.EpochRepeated)
    loader.set_epoch(1)
    assert train(loader) == ORDER[101:]


@pytest.mark.parametrize("place", [20, 100])
def test_too_many_errors_stands_though_a_prefetcher_swallows_it(job, place):
    batches = iter(loader := failing_at(job, place, on_error="skip", max_errors=0))
    assert isinstance(error_on_a_thread(list, batches), reshuffle.TooManyErrors)
    assert fails_at_exit()
    for call in partial(loader.set_epoch, 1), loader.end_epoch:
        with pytest.raises(reshuffle.PositionUnknown, match="ended in TooManyErrors"):
            call()
    list(batches)  # a loop that goes on has seen the error
    assert not fails_at_exit()
    loader.set_epoch(1)


def test_a_transforms_error_that_a_prefetcher_swallows_skips_no_batch(job):
    loader, batches = failing_at(job, 20), []
    assert isinstance(error_on_a_thread(batches.extend, loader), ValueError)
    with suppress(reshuffle.PositionUnknown):
        loader.set_epoch(1)
    with bug_shows():
        assert loader.next_epoch == 0, f"the loop went on after {len(flat(batches))} samples"


@pytest.mark.parametrize("gives_up", [False, True])
def test_the_advice_after_an_error_is_exact(job, gives_up):
    (loader := new_loader(job.socket("w0"))).set_epoch(0)
    trained = places_in(islice(batches := iter(loader), 5))
    loader.commit(5)
    next(batches)
    with patch.object(loader.dataset, "_check_group", side_effect=RuntimeError("a process has died")):
        assert error_on_a_thread(list, batches)
    advice = r"loader.load_state_dict\(loader.state_dict\(\)\) and loader.set_epoch\(0\)"
    with pytest.raises(reshuffle.PositionUnknown, match=advice):
        loader.set_epoch(1)
    if not gives_up:
        loader.load_state_dict(loader.state_dict())
    loader.set_epoch(0)
    if not gives_up:
        trained += train(loader)
    loader.set_epoch(1)
    assert trained + train(loader) == (ORDER[:40] + ORDER[101:] if gives_up else ORDER)
