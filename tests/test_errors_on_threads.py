"""Errors that a pass meets on another thread, where the loop may or may not get to see them."""

import multiprocessing
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from itertools import count, islice
from unittest.mock import patch

import pytest
import torch
import torch.distributed as dist
from torch.utils.data import DataLoader

import reshuffle
from cluster import PATIENCE_S, run_group
from framework_runs import Linear
from loop_judge import new_loader, places_in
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


def test_a_timeout_on_a_thread_fails_the_exit_until_the_loop_gives_the_pass_up(job):
    (loader := new_loader(job.socket("w0"))).set_epoch(0)
    with patch.object(loader.dataset, "set_epoch", side_effect=reshuffle.Timeout("late")):
        assert isinstance(error_on_a_thread(list, loader), reshuffle.Timeout)
    assert "call loader.set_epoch(0)" in str(_exit._owed)
    loader.set_epoch(0)
    assert not fails_at_exit()


def test_a_repeated_epoch_on_a_prefetchers_thread_stands_until_the_loop_names_that_epoch(job):
    (loader := new_loader(job.socket("w0"))).set_epoch(0)
    list(islice(loader, 12))
    assert isinstance(error_on_a_thread(list, loader), reshuffle.EpochRepeated)
    with pytest.raises(reshuffle.PositionUnknown, match="ended in EpochRepeated"):
        loader.set_epoch(1)
    loader.set_epoch(0)
    loader.set_epoch(1)
    assert train(loader) == ORDER[101:]


def test_a_whole_loop_on_a_thread_sees_its_own_errors(job):
    def loop():
        loader = failing_at(job, 100)
        list(islice(loader, 12))
        with pytest.raises(reshuffle.EpochRepeated):
            list(loader)
        loader.set_epoch(0)
        with pytest.raises(ValueError, match="cannot decode"):
            list(loader)
        loader.set_epoch(1)

    assert (error_on_a_thread(loop), fails_at_exit()) == (None, False)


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


@pytest.mark.parametrize("place", [20, 100])
def test_a_transforms_error_that_a_prefetcher_swallows_skips_no_batch(job, place):
    loader, batches = failing_at(job, place), []
    assert isinstance(error_on_a_thread(batches.extend, loader), ValueError)
    loader.commit(len(batches), ahead=True)
    next(iter(loader))  # a look does not go on with the pass
    for call in partial(loader.set_epoch, 1), loader.end_epoch:
        with pytest.raises(reshuffle.PositionUnknown, match="ended in ValueError"):
            call()
    assert (loader.next_epoch, fails_at_exit()) == (0, True), f"after {len(flat(batches))} samples"


def test_a_new_loader_excuses_a_swallowed_error_only_if_it_names_that_epoch(job):
    failed = failing_at(job, 20)
    assert isinstance(error_on_a_thread(list, failed), ValueError)
    failed.commit(1, ahead=True)
    for state in None, failed.state_dict():
        new_loader(job.socket("w0"), state).set_epoch(1)
        assert fails_at_exit()
    new_loader(job.socket("w0")).set_epoch(0)
    assert not fails_at_exit()


ENDS_BESIDE_A_PREFETCHER = """
import atexit, sys, threading, time
import reshuffle
go, done = threading.Event(), threading.Event()
atexit.register(lambda: go.set() or done.wait(60))
import torch.distributed as dist
from torch.utils.data import DataLoader
from reshuffle.torch import Dataset, EpochLoader

def transform(key, _):
    if go.is_set():
        raise OSError("what it needs is gone")
    return key

def prefetch():
    go.wait()
    try:
        next(batches)
    except OSError as error:
        print(error, file=sys.stderr)
    done.set()

loader = EpochLoader(DataLoader(Dataset(sys.argv[1], tail="pad", transform=transform), 8))
next(batches := iter(loader))
loader.commit(1)
threading.Thread(target=prefetch, daemon=True).start()
if sys.argv[2] == "in the loop":
    go.set()
    done.wait()
"""


@pytest.mark.parametrize(("when", "status"), [("in the loop", 1), ("as the process ends", 0)])
def test_a_prefetchers_error_fails_the_exit_only_if_the_loop_could_have_missed_it(job, when, status):
    argv = [sys.executable, "-c", ENDS_BESIDE_A_PREFETCHER, job.socket("w0"), when]
    ended = subprocess.run(argv, capture_output=True, text=True, timeout=PATIENCE_S)
    assert (ended.returncode, "what it needs is gone" in ended.stderr) == (status, True), ended.stderr


def destroy_the_group_beside_a_prefetcher(folder, rank, socket):
    next(batches := iter(new_loader(socket)))
    dist.barrier()
    dist.destroy_process_group()
    assert isinstance(error_on_a_thread(next, batches), reshuffle.MembershipMismatch)
    assert not fails_at_exit()
    dist.init_process_group("gloo", f"file://{folder}/again", rank=rank, world_size=2)  # for the rig's end


def test_the_end_of_the_process_group_gives_a_prefetchers_pass_up(job, tmp_path):
    run_group(tmp_path, partial(destroy_the_group_beside_a_prefetcher, tmp_path), [job.socket("w0")] * 2)


class Swallowing:
    """A prefetcher that takes any error for the end."""

    def __init__(self, loader):
        self.loader = loader

    def __len__(self):
        return len(self.loader)

    def __iter__(self):
        error_on_a_thread((batches := []).extend, self.loader)
        yield from batches


def failing_once(dataset):
    transform, calls = dataset.transform, count(1)
    dataset.transform = lambda *pair: transform(*pair) | {"x": 1 // (next(calls) != 50)}
    return dataset


def under_lightning(dataset, _folder):
    import lightning

    from lightning_modules import Plain
    from reshuffle.lightning import DataModule

    class Module(Plain):
        def configure_optimizers(self):
            return torch.optim.SGD(self.parameters())

    class Data(DataModule):
        def train_dataloader(self):
            return Swallowing(super().train_dataloader())

    trainer = lightning.Trainer(accelerator="cpu", barebones=True, max_epochs=2)
    trainer.fit(Module(Linear()), datamodule=Data(DataLoader(dataset, 8)))


def under_the_trainer(dataset, folder):
    from transformers import TrainingArguments

    import reshuffle.transformers

    class Trainer(reshuffle.transformers.Trainer):
        def get_train_dataloader(self):
            return Swallowing(super().get_train_dataloader())

    arguments = TrainingArguments(folder, use_cpu=True, num_train_epochs=2, save_strategy="no")
    Trainer(Linear(), arguments, train_dataset=dataset).train()


def under_accelerate(dataset, _folder):
    from accelerate import Accelerator

    import reshuffle.accelerate

    loader = reshuffle.accelerate.prepare(Accelerator(cpu=True), DataLoader(dataset, 8))
    for epoch in range(2):
        loader.set_epoch(epoch)
        list(Swallowing(loader))


@pytest.mark.filterwarnings("ignore")
@pytest.mark.parametrize("train_with", [under_lightning, under_the_trainer, under_accelerate])
def test_no_framework_goes_on_to_the_next_epoch_after_a_swallowed_error(open_dataset, tmp_path, train_with):
    with pytest.raises(reshuffle.PositionUnknown, match="epoch 0 ended in ZeroDivisionError"):
        train_with(failing_once(open_dataset()), tmp_path)
    assert fails_at_exit()
    train_with(open_dataset(), tmp_path)
    assert not fails_at_exit(), "the program has begun again"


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


def test_a_loader_that_another_has_taken_over_from_fails_the_exit_only_if_it_commits_again(job):
    (old := new_loader(job.socket("w0"))).set_epoch(0)
    list(islice(abandoned := iter(old), 2))
    old.commit(1, ahead=True)
    (new := EpochLoader(DataLoader(old.dataset, 4))).load_state_dict(old.state_dict())
    new.set_epoch(0)
    next(iter(new))
    assert error_on_a_thread(next, abandoned)
    assert not fails_at_exit()
    old.commit(2, ahead=True)
    assert fails_at_exit()


def test_a_forked_rank_fails_its_exit_too(job):
    def swallow_an_error():
        error_on_a_thread(list, failing_at(job, 20))

    (rank := multiprocessing.get_context("fork").Process(target=swallow_an_error)).start()
    rank.join(PATIENCE_S)
    assert rank.exitcode == 1


def test_a_prefetchers_thread_that_ends_by_system_exit_skips_no_batch(job):
    (loader := new_loader(job.socket("w0"), collate_fn=sys.exit)).set_epoch(0)
    assert isinstance(error_on_a_thread(list, loader), SystemExit)
    with pytest.raises(reshuffle.PositionUnknown, match="ended in SystemExit"):
        loader.set_epoch(1)
