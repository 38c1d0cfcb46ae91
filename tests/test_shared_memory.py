"""Loader processes see what the trainer writes, under each start method and sharing strategy."""

import copy
import multiprocessing
import pickle
from itertools import islice
from multiprocessing.reduction import ForkingPickler

import pytest
import torch
from torch.utils.data import ConcatDataset, DataLoader

from reshuffle.torch import Dataset, EpochLoader
from reshuffle.torch._shared import Cursor, Shared, SharedLog, SharedText

METHODS = ["fork", "spawn", "forkserver"]


@pytest.fixture
def set_strategy():
    before = torch.multiprocessing.get_sharing_strategy()
    yield torch.multiprocessing.set_sharing_strategy
    torch.multiprocessing.set_sharing_strategy(before)


def key_of(key, _):
    return key


@pytest.mark.parametrize("method", METHODS)
def test_persistent_processes_follow_a_load_and_an_epoch_under_file_system(up, set_strategy, method):
    socket = up(1).socket("w0")
    set_strategy("file_system")
    plain = EpochLoader(DataLoader(Dataset(socket, tail="pad", transform=key_of), 8))
    first = plain.peek(13)
    list(islice(plain, 7))
    plain.commit(7)
    state = plain.state_dict()
    plain.set_epoch(1)
    second = list(plain)
    options = {"num_workers": 1, "persistent_workers": True, "multiprocessing_context": method}
    loader = EpochLoader(DataLoader(Dataset(socket, tail="pad", transform=key_of), 8, **options))
    loader.set_epoch(0)
    assert loader.peek() == first[:1]
    loader.load_state_dict(state)
    loader.set_epoch(0)
    assert list(loader) == first[7:]
    loader.set_epoch(1)
    assert list(loader) == second


def answer(pipe, cursor, text, log):
    pipe.send("started")
    pipe.recv()
    log.append([3])
    pipe.send((cursor.get(), text.get()))


@pytest.mark.parametrize("method", METHODS)
def test_a_process_keeps_in_touch_when_a_later_one_starts_under_another_strategy(set_strategy, method):
    context, shared = multiprocessing.get_context(method), (Shared(Cursor()), SharedText(), SharedLog())
    (cursor, text, log), (pipe, other_end) = shared, context.Pipe()
    process = context.Process(target=answer, args=(other_end, *shared), daemon=True)
    process.start()
    other_end.close()
    pipe.recv()
    set_strategy("file_system")
    pickle.loads(ForkingPickler.dumps(shared))
    cursor.set(Cursor(start=5))
    text.set(b"x" * 50_000)
    pipe.send("written")
    assert pipe.recv() == (Cursor(start=5), b"x" * 50_000)
    process.join()
    log.follow((entries := []).append)
    assert entries == [3]


def test_a_fork_server_can_pass_on_sixty_datasets(up):
    socket = up(1).socket("w0")
    datasets = [Dataset(socket, tail="pad", transform=key_of, discard=False) for _ in range(60)]
    for dataset in datasets:
        dataset.set_epoch(0)
    loader = DataLoader(ConcatDataset(datasets), 8, num_workers=1, multiprocessing_context="forkserver")
    assert len(next(iter(loader))) == 8


@pytest.mark.parametrize("duplicate", [copy.deepcopy, lambda it: pickle.loads(pickle.dumps(it))])
def test_a_copy_has_memory_of_its_own(duplicate):
    cursor, text = Shared(Cursor(start=1)), SharedText()
    text.set(b"a longer text")
    copies = duplicate((cursor, text))
    cursor.set(Cursor(start=2))
    text.set(b"short")
    assert [it.get() for it in (*copies, text)] == [Cursor(start=1), b"a longer text", b"short"]
