"""Reading that would leave samples out or repeat an epoch raises, and no proper use of a loader does."""

import copy
import gc
import itertools
import multiprocessing
import random
import subprocess
import sys
import traceback
import weakref
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

import pytest
import torch
from accelerate import skip_first_batches
from torch.utils.data import (
    BatchSampler,
    ConcatDataset,
    DataLoader,
    DistributedSampler,
    IterableDataset,
    RandomSampler,
    Subset,
    SubsetRandomSampler,
    get_worker_info,
)
from torchdata.stateful_dataloader import StatefulDataLoader

import reshuffle
from cluster import PATIENCE_S, in_parallel, run_group, wait_until, write_corpus
from open_bugs import bug_shows
from reshuffle.torch import Dataset, EpochLoader, load_loader_state

BATCH = 4
SAMPLES = 101
MANY_SAMPLES = 400

FORK = {"num_workers": 2, "multiprocessing_context": "fork"}
PROCESSES = {
    "inline": {},
    "fork": FORK,
    "fork-persistent": FORK | {"persistent_workers": True},
    "spawn-persistent": {"num_workers": 2, "multiprocessing_context": "spawn", "persistent_workers": True},
}
in_any_processes = pytest.mark.parametrize("processes", PROCESSES.values(), ids=PROCESSES)
inline_or_forked = pytest.mark.parametrize("processes", [{}, FORK], ids=["inline", "fork"])
in_any_order = pytest.mark.parametrize(
    "order", [{}, {"shuffle": True, "drop_last": True}], ids=["in-order", "shuffle-drop-last"]
)


class Wrapper:
    """Hides the dataset from the loader: it has its own length, and reads one sample at a time."""

    def __init__(self, dataset):
        self.read = dataset.__getitem__

    def __len__(self):
        return SAMPLES

    def __getitem__(self, index):
        return self.read(index)


class ThreadedWrapper(Wrapper):
    def __getitems__(self, indices):
        with ThreadPoolExecutor(2) as threads:
            return list(threads.map(self.read, indices))


class MixingWrapper(Wrapper):
    """Reads four samples for each item, as mosaic augmentation does."""

    def __getitem__(self, index):
        for offset in 7, 31, 64:
            self.read((index + offset) % SAMPLES)
        return self.read(index)


class IterableWrapper(IterableDataset):
    """Reads the indices that iterating `source` gives, which the loader's processes take in turn."""

    def __init__(self, dataset, source):
        self.dataset, self.source = dataset, source

    def __iter__(self):
        process = get_worker_info()
        turns = (process.id, None, process.num_workers) if process else (None,)
        return (self.dataset[index] for index in itertools.islice(self.source, *turns))


class Batches:
    """A batch sampler with no length, and none of the usual attributes."""

    def __init__(self, source):
        self.source = source

    def __iter__(self):
        return iter(BatchSampler(self.source, BATCH, drop_last=False))


class SizedBatches(Batches):
    def __len__(self):
        return len(BatchSampler(self.source, BATCH, drop_last=False))


class MadeOnDemand:
    """Indices from a sampler that nothing holds on to."""

    def __init__(self, make):
        self.make = make

    def __iter__(self):
        return iter(self.make())


def shuffled(samples):
    return random.Random(0).sample(range(samples), samples)


def key_only(key, _sample):
    return key


def open_dataset(cluster, worker="w0", **options):
    dataset = Dataset(cluster.socket(worker), tail="drop", transform=key_only, timeout=PATIENCE_S, **options)
    dataset.set_epoch(0)
    return dataset


@pytest.fixture
def dataset(up):
    return open_dataset(up(1))


@pytest.fixture
def large_corpus(tmp_path):
    write_corpus(tmp_path / "large", MANY_SAMPLES, 100)
    return tmp_path / "large"


@pytest.fixture
def large_dataset(up, large_corpus):
    return open_dataset(up(1, corpus=large_corpus))


def read(loader, batches=None):
    try:
        return [key for batch in itertools.islice(loader, batches) for key in batch]
    except reshuffle.Error as error:
        # Frees the loader's iterator. PyTorch leaves it in a reference cycle with an error from one of its
        # processes, and collecting that cycle can take seconds.
        traceback.clear_frames(error.__traceback__)
        raise


def assert_one_pass(keys, order):
    assert len(set(keys)) == len(keys) == SAMPLES - (SAMPLES % BATCH if order.get("drop_last") else 0)


@in_any_processes
@pytest.mark.parametrize("wrap", [lambda dataset: dataset, Wrapper], ids=["bare", "wrapped"])
def test_a_distributed_sampler_raises_at_the_first_batch(dataset, wrap, processes):
    loader = DataLoader(wrap(dataset), BATCH, sampler=DistributedSampler(range(SAMPLES), 2, 0), **processes)
    with pytest.raises(reshuffle.DividedTwice, match=r"DistributedSampler divides it again.*no sampler"):
        read(loader, 1)


@in_any_processes
def test_a_distributed_sampler_raises_through_a_wrapper_that_reads_on_threads(dataset, processes):
    sampler = DistributedSampler(range(SAMPLES), 2, 0)
    with pytest.raises(reshuffle.DividedTwice, match="DistributedSampler divides it again"):
        read(DataLoader(ThreadedWrapper(dataset), BATCH, sampler=sampler, **processes), 1)


def test_a_peek_on_a_thread_is_not_blamed_on_the_loader_of_another_dataset(dataset):
    peeks = []

    def peek_and_collate(batch):
        peeks.extend(in_parallel(dataset.__getitem__, [0]))
        return batch

    other = range(10)
    read(DataLoader(other, sampler=DistributedSampler(other, 2, 0), collate_fn=peek_and_collate))
    assert peeks == [dataset.part.keys[0]] * 5


HIDING_PLACES = {
    "batch sampler": lambda data, source, **more: DataLoader(data, batch_sampler=Batches(source), **more),
    "iterable": lambda data, source, **more: DataLoader(IterableWrapper(data, source), BATCH, **more),
}
in_any_hiding_place = pytest.mark.parametrize("hide", HIDING_PLACES.values(), ids=HIDING_PLACES)


@inline_or_forked
@in_any_hiding_place
def test_a_hidden_distributed_sampler_raises_at_the_first_batch(dataset, hide, processes):
    held = DistributedSampler(range(SAMPLES), 2, 0)
    for source in held, MadeOnDemand(lambda: DistributedSampler(dataset, 2, 0)):
        with pytest.raises(reshuffle.DividedTwice, match="DistributedSampler divides it again"):
            read(hide(dataset, source, **processes), 1)


def test_a_distributed_sampler_raises_with_no_loader_but_only_once_it_is_used(dataset):
    sampler = DistributedSampler(dataset, 2, 0)
    assert_one_pass(read(DataLoader(dataset, BATCH)), {})
    with pytest.raises(reshuffle.DividedTwice, match="DistributedSampler divides it again"):
        iter(sampler)


@inline_or_forked
@in_any_hiding_place
def test_a_hidden_stride_raises_in_the_first_pass(large_dataset, hide, processes):
    with pytest.raises(reshuffle.DividedTwice, match="only one sample in every"):
        read(hide(large_dataset, range(1, MANY_SAMPLES, 2), **processes))
    for source in range(MANY_SAMPLES), shuffled(MANY_SAMPLES):
        large_dataset.set_epoch(0)
        assert len(set(read(hide(large_dataset, source, **processes)))) == MANY_SAMPLES


@inline_or_forked
def test_a_batch_sampler_that_runs_out_after_a_shuffled_half_raises_in_the_first_pass(dataset, processes):
    with pytest.raises(reshuffle.DividedTwice, match="a whole pass reads half"):
        read(DataLoader(dataset, batch_sampler=SizedBatches(shuffled(SAMPLES)[::2]), **processes))
    dataset.set_epoch(0)
    assert_one_pass(read(DataLoader(dataset, batch_sampler=SizedBatches(shuffled(SAMPLES)), **processes)), {})


def test_a_shuffled_share_of_hidden_origin_raises_at_its_end_or_the_next_epoch(up, large_corpus):
    cluster = up(2, corpus=large_corpus)
    dataset, _ = in_parallel(lambda worker: open_dataset(cluster, worker), cluster.workers)
    order = shuffled(len(dataset))
    loaders = [hide(dataset, order[::2], **more) for hide in HIDING_PLACES.values() for more in ({}, FORK)]
    for loader in loaders:
        with pytest.raises(reshuffle.DividedTwice, match="read only 1 in 2"):
            read(loader)
        dataset.set_epoch(0)
    read([dataset[index]] for index in order[::2])
    with pytest.raises(reshuffle.DividedTwice, match="read only 1 in 2"):
        dataset.set_epoch(0)
    dataset.set_epoch(0)

    # Stopping early is allowed anywhere else, and just there if it leaves no gaps or the sampler is known.
    half = len(dataset) // 2 // BATCH
    hidden = [hide(dataset, order) for hide in HIDING_PLACES.values()]
    for loader, batches in (
        *itertools.product(hidden, (8, half - 1, half, half + 1)),
        (DataLoader(dataset, batch_sampler=Batches(range(len(dataset)))), half),
        (DataLoader(dataset, batch_sampler=SizedBatches(order)), half),
        (DataLoader(dataset, BATCH, shuffle=True), half),
        (DataLoader(dataset, BATCH, sampler=RandomSampler(dataset, num_samples=half * BATCH)), half),
    ):
        assert len(set(read(loader, batches))) == batches * BATCH
        dataset.set_epoch(0)


@in_any_order
def test_accelerate_may_skip_most_batches_to_resume(dataset, order):
    assert len(read(skip_first_batches(DataLoader(dataset, BATCH, **order), 15))) >= 10 * BATCH
    dataset.set_epoch(1)


DIVIDED_BY_HAND = {
    "every other sample": lambda data: DataLoader(
        data, sampler=DistributedSampler(range(SAMPLES), 2, 0, shuffle=False)
    ),
    "every other batch": lambda data: DataLoader(data, batch_sampler=[[0, 1], [4, 5]]),
    "in loader processes": lambda data: DataLoader(data, batch_sampler=[[0, 1], [4, 5], [8, 9]], **FORK),
    "a range": lambda data: DataLoader(data, BATCH, sampler=range(0, SAMPLES, 2)),
    "a shuffled range": lambda data: DataLoader(data, sampler=SubsetRandomSampler(range(0, SAMPLES, 2))),
    "a subset": lambda data: DataLoader(Subset(data, range(1, SAMPLES, 2)), BATCH, shuffle=True),
}


@pytest.mark.parametrize("divide", DIVIDED_BY_HAND.values(), ids=DIVIDED_BY_HAND)
def test_other_divisions_raise_in_the_first_pass(dataset, divide):
    with pytest.raises(reshuffle.DividedTwice, match="no sampler"):
        read(divide(dataset))


def test_a_sampler_that_divides_nothing_is_allowed(dataset):
    assert_one_pass(read(DataLoader(dataset, BATCH, sampler=DistributedSampler(dataset, 1, 0))), {})
    for loader in (
        DataLoader(dataset, BATCH, sampler=range(20)),
        DataLoader(dataset, BATCH, sampler=RandomSampler(dataset, num_samples=20)),
        DataLoader(Subset(dataset, range(20)), BATCH, shuffle=True),
    ):
        dataset.set_epoch(0)
        assert len(set(read(loader))) == 20


@in_any_processes
@in_any_order
@pytest.mark.parametrize("wrap", [lambda dataset: dataset, Wrapper], ids=["bare", "wrapped"])
def test_each_set_epoch_allows_one_pass_and_any_number_of_peeks(dataset, wrap, order, processes):
    loader = DataLoader(wrap(dataset), BATCH, **order, **processes)
    for epoch in 0, 1, 1:
        dataset.set_epoch(epoch)
        for _ in range(5):
            assert dataset[70] == dataset.part.keys[70]
            read(loader, 3)
        assert_one_pass(read(loader), order)
        read(loader, 3)
        with pytest.raises(reshuffle.EpochRepeated, match=rf"epoch {epoch} .*call dataset.set_epoch"):
            read(loader, 10)


@in_any_processes
@in_any_order
def test_an_epoch_may_stop_early(dataset, order, processes):
    loader = DataLoader(dataset, BATCH, **order, **processes)
    for epoch, batches in enumerate([1, 8, 20, 15]):
        dataset.set_epoch(epoch)
        assert len(set(read(loader, batches))) == batches * BATCH
    dataset.set_epoch(4)
    assert_one_pass(read(loader), order)


def test_passes_that_stop_early_add_up_to_a_repeat(dataset):
    loader = DataLoader(dataset, BATCH)
    read(loader, 8)
    read(loader, 8)
    with pytest.raises(reshuffle.EpochRepeated):
        read(loader, 8)


@pytest.mark.parametrize(("batch", "processes"), [(64, 0), (16, 2), (8, 4)])
def test_a_repeat_of_an_epoch_of_few_batches_raises(dataset, batch, processes):
    loader = DataLoader(dataset, batch, num_workers=processes)
    read(loader, 1)
    assert_one_pass(read(loader), {})
    read(loader, 1)
    with pytest.raises(reshuffle.EpochRepeated):
        read(loader)


@pytest.mark.parametrize(("batch", "processes"), [(SAMPLES, 0), (32, 2)])
def test_an_epoch_that_a_peek_reads_whole_raises_in_the_third_pass(dataset, batch, processes):
    loader = DataLoader(dataset, batch, num_workers=processes)
    for epoch in range(2):
        dataset.set_epoch(epoch)
        read(loader, 1)
        assert_one_pass(read(loader), {})
    with pytest.raises(reshuffle.EpochRepeated):
        read(loader)


WRAPPING_ROUND = {
    "cycle": lambda data, **more: DataLoader(data, BATCH, sampler=itertools.cycle(range(SAMPLES)), **more),
    "random": lambda data, **more: DataLoader(
        Wrapper(data), BATCH, sampler=RandomSampler(data, num_samples=4 * SAMPLES), **more
    ),
    **{
        name: lambda data, hide=hide, **more: hide(data, itertools.cycle(range(SAMPLES)), **more)
        for name, hide in HIDING_PLACES.items()
    },
}


@inline_or_forked
@pytest.mark.parametrize("loader_of", WRAPPING_ROUND.values(), ids=WRAPPING_ROUND)
def test_a_sampler_that_wraps_round_raises_in_its_second_round(dataset, loader_of, processes):
    batches = iter(loader_of(dataset, **processes))
    assert len(read(batches, SAMPLES // BATCH + 1)) > SAMPLES
    with pytest.raises(reshuffle.EpochRepeated, match=r"end each pass after len\(dataset\)"):
        read(batches, SAMPLES // BATCH - 1)


@inline_or_forked
def test_a_wrapper_may_read_several_samples_for_each_item(dataset, processes):
    assert read(DataLoader(MixingWrapper(dataset), BATCH, **processes)) == dataset.part.keys


@inline_or_forked
def test_a_wrapper_that_reads_on_threads_gets_one_pass(dataset, processes):
    loader = DataLoader(ThreadedWrapper(dataset), BATCH, **processes)
    assert read(loader) == dataset.part.keys
    with pytest.raises(reshuffle.EpochRepeated):
        read(loader, 10)


def test_an_iterable_may_read_on_a_thread_both_in_and_between_fetches(large_dataset):
    ready = []

    def read_next_on_a_thread():
        ready.extend(in_parallel(large_dataset.__getitem__, [len(ready)]))

    class Prefetching(IterableDataset):
        def __iter__(self):
            while len(ready) < MANY_SAMPLES:
                read_next_on_a_thread()
                yield None

    iterable = Prefetching()
    iterable.dataset = large_dataset
    for _ in DataLoader(iterable, batch_size=None):
        read_next_on_a_thread()
    assert ready == large_dataset.part.keys


def test_the_same_samples_may_be_peeked_at_in_every_step(dataset):
    keys = dataset.part.keys
    for step, batch in enumerate(DataLoader(dataset)):
        assert [*batch, dataset[0], dataset[50], dataset[-1]] == [keys[step], keys[0], keys[50], keys[-1]]
    assert dataset[0] == keys[0]
    dataset.set_epoch(1)


def test_a_peek_in_the_middle_of_a_pass_does_not_end_it(dataset):
    loader, keys = DataLoader(dataset, BATCH), []
    for batch in loader:
        keys += batch
        assert dataset[0] == read(loader, 1)[0] == keys[0]
    assert keys == dataset.part.keys


def test_a_second_pass_with_no_loader_raises(dataset):
    assert [dataset[0], *dataset][1:] == dataset.part.keys
    assert dataset[0] == dataset.part.keys[0]
    with pytest.raises(reshuffle.EpochRepeated):
        list(dataset)


@in_any_processes
def test_loading_a_state_allows_the_rest_of_the_epoch_again(dataset, processes):
    loader = DataLoader(dataset, BATCH, drop_last=True, **processes)
    keys = read(loader, 20)
    dataset.load_state_dict(dataset.state_dict(consumed=40))
    assert keys[:40] + read(loader) == dataset.part.keys[:100]
    with pytest.raises(reshuffle.EpochRepeated):
        read(loader)


@pytest.mark.parametrize("processes", ["inline", "fork", "fork-persistent"])
def test_a_stateful_loader_that_shuffles_resumes(up, processes):
    cluster, order = up(1), {"shuffle": True, "drop_last": True}
    loader = StatefulDataLoader(open_dataset(cluster), BATCH, **order, **PROCESSES[processes])
    keys = read(loader, 15)
    state = copy.deepcopy(loader.state_dict())

    loader = StatefulDataLoader(open_dataset(cluster), BATCH, **order, **PROCESSES[processes])
    loader.load_state_dict(state)
    assert_one_pass(keys + read(loader), order)


@pytest.mark.parametrize("processes", ["inline", "fork"])
def test_a_count_of_shuffled_samples_is_saved_only_at_the_end_of_an_epoch(dataset, processes):
    batches = iter(DataLoader(dataset, 10, shuffle=True, drop_last=True, **PROCESSES[processes]))
    next(batches)
    with pytest.raises(reshuffle.Error, match="no shuffle=True"):
        dataset.state_dict(consumed=10)
    assert dataset.state_dict(consumed=10 + len(read(batches)))["start"] == 100


class ReplacingWrapper(Wrapper):
    """Knows one sample to be bad, and finds that another is."""

    def __getitem__(self, index):
        item = self.read(1 if index == 6 else index)
        return self.read(2) if index == 9 else item


@inline_or_forked
@pytest.mark.parametrize("wrap", [ReplacingWrapper, MixingWrapper])
def test_a_count_holds_for_a_dataset_that_reads_other_samples_besides(dataset, wrap, processes):
    for step, _ in enumerate(DataLoader(wrap(dataset), BATCH, **processes), 1):
        if step * BATCH < SAMPLES:
            assert dataset.state_dict(consumed=step * BATCH)["start"] == step * BATCH


@inline_or_forked
@pytest.mark.parametrize("steps", [1, 2, 10])
def test_a_count_is_refused_if_a_wrapper_changes_the_order(dataset, steps, processes):
    read(DataLoader(Subset(dataset, range(SAMPLES)[::-1]), BATCH, **processes), steps)
    with pytest.raises(reshuffle.Error, match="out of order"):
        dataset.state_dict(consumed=steps * BATCH)


def test_the_checks_can_be_turned_off(up):
    dataset = open_dataset(up(1), check_reads=False)
    loader = DataLoader(dataset, BATCH, sampler=DistributedSampler(dataset, 2, 0), **FORK)
    assert [len(read(loader)) for _ in range(3)] == [51] * 3
    with pytest.raises(reshuffle.Error, match="out of order"):
        dataset.state_dict(consumed=BATCH)


@pytest.mark.parametrize("check_reads", [False, True])
@pytest.mark.parametrize("reader", ["inline", "fork", "by hand"])
@pytest.mark.parametrize("batches", [1, 5])
def test_a_count_of_bucketed_batches_is_refused(up, check_reads, reader, batches):
    dataset = open_dataset(up(1), check_reads=check_reads, discard=False)
    if not check_reads:
        list(dataset)  # for the samples' lengths
    buckets = [sorted(it) for it in BatchSampler(shuffled(SAMPLES), BATCH, drop_last=False)]
    if reader == "by hand":
        read(map(dataset.__getitems__, buckets), batches)
    else:
        read(DataLoader(dataset, batch_sampler=buckets, **PROCESSES[reader]), batches)
    with pytest.raises(reshuffle.Error, match="out of order") as refusal:
        dataset.state_dict(consumed=batches * BATCH)
    assert "check_reads" not in str(refusal.value)


class Counted:
    """Counts its reads in all processes, so that a test can wait for a loader to have read ahead."""

    def __init__(self, dataset):
        self.dataset, self.reads = dataset, multiprocessing.Value("i", 0)

    def __len__(self):
        return len(self.dataset)

    def __getitem__(self, index):
        item = self.dataset[index]
        with self.reads.get_lock():
            self.reads.value += 1
        return item


@pytest.mark.parametrize("is_endless", [False, True])
def test_a_pass_that_has_read_ahead_raises_after_set_epoch(dataset, is_endless):
    counted = Counted(dataset)
    sampler = itertools.cycle(range(SAMPLES)) if is_endless else None
    batches = iter(DataLoader(counted, BATCH, sampler=sampler, **FORK))
    wait_until(lambda: counted.reads.value == 4 * BATCH, "the loader has read ahead")
    dataset.set_epoch(1)
    with pytest.raises(reshuffle.EpochRepeated, match="make a new iterator"):
        read(batches, 5)
    del batches  # see `read`


def test_a_loaders_process_frees_no_iterator_that_has_raised_in_the_trainer(dataset):
    def collect_garbage(_):
        gc.collect()
        assert failed() is not None

    def fail(_):
        raise ValueError

    failed = weakref.ref(batches := iter(DataLoader(dataset, BATCH, collate_fn=fail, **FORK)))
    gc.disable()
    try:
        with suppress(ValueError):
            next(batches)
        del batches
        assert len(read(DataLoader(dataset, BATCH, worker_init_fn=collect_garbage, **FORK))) == SAMPLES
    finally:
        gc.enable()


def test_a_count_of_batches_that_may_overtake_each_other_is_refused(dataset):
    batches = iter(DataLoader(dataset, BATCH, in_order=False, **FORK))
    # Only the first process keeps count, and the second may be faster.
    while dataset.part.keys[0] not in next(batches):
        pass
    with pytest.raises(reshuffle.Error, match="in_order=False"):
        dataset.state_dict(consumed=BATCH)
    del batches  # see `read`


class Noting(Wrapper):
    def __init__(self, dataset):
        super().__init__(dataset)
        self.length = len(dataset)

    def __len__(self):
        return self.length


@inline_or_forked
@pytest.mark.parametrize("wrap", [Noting, lambda it: ConcatDataset([it, ["other"] * 200])])
def test_a_wrapper_that_keeps_a_resumed_length_raises_in_the_next_epoch(dataset, wrap, processes):
    dataset.load_state_dict(dataset.state_dict(consumed=70))
    loader = DataLoader(wrap(dataset), BATCH, **processes)
    read(loader)
    dataset.set_epoch(1)
    with pytest.raises(reshuffle.Error, match="70 samples would never"):
        read(loader, 1)
    assert read(DataLoader(wrap(dataset), BATCH, **processes))[:SAMPLES] == dataset.part.keys


@inline_or_forked
def test_subsets_that_hold_out_the_first_samples_raise_in_the_second_epoch(dataset, processes):
    held_out, training = (
        DataLoader(Subset(dataset, part), BATCH, **processes) for part in (range(8), range(8, SAMPLES))
    )
    # One alone only leaves samples out.
    for epoch in range(2):
        dataset.set_epoch(epoch)
        read(training)
    read(held_out)
    dataset.set_epoch(2)
    with pytest.raises(reshuffle.DividedTwice, match="--validation"):
        read(training, 1)


@pytest.mark.parametrize("error", [StopIteration, IndexError])
def test_an_error_in_a_transform_does_not_pass_for_the_end(dataset, error):
    def fail(*_):
        raise error

    with pytest.raises((reshuffle.Error, IndexError)):
        read(EpochLoader(DataLoader(dataset, BATCH, collate_fn=fail)))
    dataset.transform = fail
    for items in (dataset, DataLoader(dataset, BATCH)):
        with pytest.raises(reshuffle.Error, match=f"transform raised {error.__name__}"):
            list(items)


@inline_or_forked
def test_a_bare_count_of_a_wrappers_batches_is_refused(dataset, processes):
    class Forwarding(Counted):
        def state_dict(self):
            return self.dataset.state_dict()

        def load_state_dict(self, state):
            self.dataset.load_state_dict(state)

    def stop_and_resume(wrap):
        dataset.set_epoch(0)
        first, second = (StatefulDataLoader(wrap(dataset), BATCH, **processes) for _ in range(2))
        keys = read(first, 5)
        load_loader_state(second, copy.deepcopy(first.state_dict()))
        return keys + read(second)

    assert stop_and_resume(Forwarding) == dataset.part.keys
    with pytest.raises(reshuffle.StateMismatch, match="only a count of batches"):
        stop_and_resume(Counted)


class Views(IterableDataset):
    def __init__(self, dataset, group):
        self.dataset, self.group = dataset, group

    def __iter__(self):
        for index in IterableWrapper(range(SAMPLES), range(SAMPLES)):
            yield from self.group([self.dataset[index], self.dataset[index]])


@inline_or_forked
@pytest.mark.parametrize("group", [lambda views: views[:1], list], ids=["one-item", "two-items"])
def test_an_iterable_may_make_several_views_of_each_sample(dataset, group, processes):
    assert set(read(DataLoader(Views(dataset, group), BATCH, **processes))) == set(dataset.part.keys)


def test_an_iterable_that_packs_samples_raises_when_it_wraps_round(dataset):
    class Packed(IterableDataset):
        def __iter__(self):
            indices = itertools.cycle(range(SAMPLES))
            while True:
                yield [dataset[next(indices)] for _ in range(5)][-1]

    with pytest.raises(reshuffle.EpochRepeated):
        read(DataLoader(Packed(), 2), 2 * SAMPLES // 10)


def test_a_shuffled_half_from_a_list_raises_in_the_first_pass(dataset):
    with pytest.raises(reshuffle.DividedTwice, match="a whole pass reads half"):
        read(DataLoader(dataset, BATCH, sampler=MadeOnDemand(lambda: shuffled(SAMPLES)[::2])))
    dataset.set_epoch(0)
    assert_one_pass(read(DataLoader(dataset, BATCH, sampler=MadeOnDemand(lambda: shuffled(SAMPLES)))), {})


def test_a_shuffled_half_raises_where_batches_are_made_as_in_pytorch_2_4(dataset, monkeypatch):
    def batches(self):
        batch = []
        for index in self.sampler:
            batch.append(index)
            if len(batch) == self.batch_size:
                yield batch
                batch = []
        if batch:
            yield batch

    monkeypatch.setattr(BatchSampler, "__iter__", batches)
    test_a_shuffled_half_from_a_list_raises_in_the_first_pass(dataset)


def test_a_division_by_hand_raises_in_a_jobs_only_epoch(up):
    socket = up(1).socket("w0")

    def is_refused(rank):
        dataset = Dataset(socket, tail="drop", transform=key_only, timeout=PATIENCE_S, local=(rank, 2))
        dataset.set_epoch(0)
        share = (index for index in shuffled(len(dataset))[rank::2])
        try:
            read(DataLoader(dataset, BATCH, sampler=share))
        except reshuffle.DividedTwice:
            return True
        return False

    assert any(in_parallel(is_refused, range(2)))


def divide_or_stop_half_way(rank, socket):
    dataset = Dataset(socket, tail="drop", transform=key_only, timeout=PATIENCE_S)
    dataset.set_epoch(0)
    length, epochs = len(dataset), itertools.count(1)
    half = length // 2

    def read_and_go_on(indices, processes, batches=None):
        read(DataLoader(IterableWrapper(dataset, indices), BATCH, **processes), batches)
        dataset.set_epoch(next(epochs))

    for processes in ({}, FORK):
        for share in shuffled(length)[rank::2], range(rank * half, (rank + 1) * half):
            with pytest.raises(reshuffle.DividedTwice, match="read only 1 in 2"):
                read(DataLoader(IterableWrapper(dataset, share), BATCH, **processes))
            dataset.set_epoch(next(epochs))
        for order in range(length), shuffled(length):
            read_and_go_on(order[:half], processes)
        # Loader processes read up to four batches ahead.
        for batches in range(half // BATCH - 4, half // BATCH + 1):
            read_and_go_on(random.Random(rank).sample(range(length), length), processes, batches)


def test_ranks_tell_a_division_from_an_early_stop_by_asking_each_other(up, large_corpus, tmp_path):
    run_group(tmp_path, divide_or_stop_half_way, [up(1, corpus=large_corpus).socket("w0")] * 2)


def divide_with_a_seed_for_each_rank(rank, socket):
    dataset = Dataset(socket, tail="drop", transform=key_only, timeout=PATIENCE_S)
    dataset.set_epoch(0)
    share = random.Random(rank).sample(range(len(dataset)), len(dataset))[rank::2]
    loaders = [
        hide(dataset, share, **PROCESSES[processes])
        for hide in HIDING_PLACES.values()
        for processes in ("inline", "fork", "fork-persistent")
    ]
    for epoch, loader in enumerate(loaders, 1):
        with pytest.raises(reshuffle.DividedTwice, match="read only 1 in 2"):
            read(loader)
        dataset.set_epoch(epoch)
    read([dataset[index]] for index in share)
    with pytest.raises(reshuffle.DividedTwice, match="read only 1 in 2"):
        dataset.set_epoch(epoch + 1)


def test_a_division_raises_though_each_rank_shuffles_by_its_own_seed(up, large_corpus, tmp_path):
    run_group(tmp_path, divide_with_a_seed_for_each_rank, [up(1, corpus=large_corpus).socket("w0")] * 2)


def test_one_endless_iterator_does_not_deepen_the_stack_with_each_epoch(dataset):
    class Endless(IterableDataset):
        def __iter__(self):
            for epoch in itertools.count(1):
                dataset.set_epoch(epoch)
                yield dataset[0], len(traceback.extract_stack())

    depths = [depth for _, depth in itertools.islice(DataLoader(Endless(), None), 6)]
    assert len(set(depths[1:])) == 1


def assert_two_ranks_go_on(cluster, folder, loop):
    socket = cluster.socket("w0")
    run_group(folder, loop, [socket] * 2)
    with bug_shows():
        assert Path(socket).with_name("went_on").exists()


def stop_a_sampler_half_way(rank, socket):
    dataset = Dataset(socket, tail="drop", transform=key_only, timeout=PATIENCE_S)
    dataset.set_epoch(0)
    order = random.Random(rank).sample(range(len(dataset)), len(dataset))
    read(DataLoader(dataset, batch_sampler=Batches(order)), len(order) // 2 // BATCH)
    with suppress(reshuffle.DividedTwice):
        dataset.set_epoch(1)
        Path(socket).with_name("went_on").touch()


def test_a_sampler_with_no_length_and_a_seed_for_each_rank_may_stop_half_way(up, large_corpus, tmp_path):
    assert_two_ranks_go_on(up(1, corpus=large_corpus), tmp_path, stop_a_sampler_half_way)


def end_an_iterable_half_way(rank, socket):
    dataset = Dataset(socket, tail="drop", transform=key_only, timeout=PATIENCE_S)
    dataset.set_epoch(0)
    order = random.Random(rank).sample(range(len(dataset)), len(dataset))
    with suppress(reshuffle.DividedTwice):
        read(DataLoader(IterableWrapper(dataset, order[: len(order) // 2]), BATCH))
        dataset.set_epoch(1)
        Path(socket).with_name("went_on").touch()


def test_an_iterable_with_a_seed_for_each_rank_may_end_half_way(up, large_corpus, tmp_path):
    assert_two_ranks_go_on(up(1, corpus=large_corpus), tmp_path, end_an_iterable_half_way)


@in_any_processes
def test_one_short_pass_may_precede_training_and_a_third_raises(large_dataset, processes):
    loader = DataLoader(large_dataset, 1, **processes)
    read(loader, 20)
    assert read(loader) == large_dataset.part.keys

    large_dataset.set_epoch(1)
    read(loader, 20)
    read(loader, 20)
    with pytest.raises(reshuffle.EpochRepeated):
        read(loader, 20)


@pytest.mark.parametrize("processes", [{}, {"persistent_workers": True}], ids=["fork", "fork-persistent"])
def test_a_second_pass_raises_though_processes_read_the_whole_epoch_ahead(dataset, processes):
    """The case trainers/blind_second_pass_of_a_short_epoch."""
    loader = DataLoader(dataset, 13, num_workers=4, **processes)
    for epoch in range(2):
        dataset.set_epoch(epoch)
        assert_one_pass(read(loader), {})
    with pytest.raises(reshuffle.EpochRepeated):
        read(loader)


def test_a_loader_that_only_holds_the_dataset_may_be_read_again(dataset):
    class Holding(list):
        held = None

    other = Holding([["key"]] * SAMPLES)
    other.held = dataset
    read(DataLoader(dataset, BATCH))
    for _ in range(4):
        read(DataLoader(other, BATCH, **FORK))


class ThroughAGlobal(IterableDataset):
    dataset = None

    def __iter__(self):
        return iter(IterableWrapper(ThroughAGlobal.dataset, range(SAMPLES)))


@inline_or_forked
def test_a_second_pass_raises_though_the_loader_does_not_hold_the_dataset(dataset, processes, monkeypatch):
    monkeypatch.setattr(ThroughAGlobal, "dataset", dataset)
    loader = DataLoader(ThroughAGlobal(), BATCH, **processes)
    assert_one_pass(read(loader), {})
    with pytest.raises(reshuffle.EpochRepeated):
        read(loader)


@inline_or_forked
def test_a_loader_of_other_data_may_look_at_a_sample_in_each_pass(dataset, processes):
    class Others(list):
        def __getitem__(self, index):
            return dataset[0] if index == 0 else "other"

    read(DataLoader(dataset, BATCH))
    for _ in range(3):
        assert len(read(DataLoader(Others(range(40)), BATCH, **processes))) == 40


def test_a_look_at_three_batches_is_free_however_far_processes_read_ahead(dataset):
    loader = DataLoader(dataset, 20, **FORK)
    for _ in range(3):
        read(loader, 3)
    assert_one_pass(read(loader), {})


def stop_a_loop_half_way(rank, socket):
    dataset = Dataset(socket, tail="drop", transform=key_only, timeout=PATIENCE_S)
    dataset.set_epoch(0)
    for index in random.Random(rank).sample(range(len(dataset)), len(dataset))[: len(dataset) // 2]:
        dataset[index]
    with suppress(reshuffle.DividedTwice):
        dataset.set_epoch(1)
        Path(socket).with_name("went_on").touch()


def test_a_loop_with_no_loader_and_a_seed_for_each_rank_may_stop_half_way(up, large_corpus, tmp_path):
    assert_two_ranks_go_on(up(1, corpus=large_corpus), tmp_path, stop_a_loop_half_way)


SHARES = {
    "stride": lambda rank, length: range(rank, length, 2),
    "block": lambda rank, length: range(rank * length // 2, (rank + 1) * length // 2),
    "shuffled": lambda rank, length: shuffled(length)[rank::2],
    "shuffled, less a last batch": lambda rank, length: shuffled(length)[rank:-14:2],
}
WHOLE_PASSES = {
    "in order": lambda _, length: range(length),
    "backwards": lambda _, length: range(length)[::-1],
    "one seed": lambda _, length: shuffled(length),
    "own seed": lambda rank, length: random.Random(rank).sample(range(length), length),
}


def refused_by_hand(dataset, rank):
    """The ways of reading that raise within their own epoch."""
    refused = set()
    for epoch, (name, indices) in enumerate((WHOLE_PASSES | SHARES).items()):
        for _ in range(2):
            with suppress(reshuffle.DividedTwice):  # of the epoch before
                dataset.set_epoch(epoch)
        try:
            read([dataset[index]] for index in indices(rank, len(dataset)))
        except reshuffle.DividedTwice:
            refused.add(name)
    return refused


def test_a_division_with_no_loader_raises_in_a_jobs_only_epoch(up, large_corpus):
    socket = up(1, corpus=large_corpus).socket("w0")
    datasets = [Dataset(socket, tail="drop", timeout=PATIENCE_S, local=(rank, 2)) for rank in range(2)]
    assert set.union(*in_parallel(lambda rank: refused_by_hand(datasets[rank], rank), range(2))) == set(
        SHARES
    )


def divide_by_hand_in_a_group(rank, socket):
    refused = refused_by_hand(Dataset(socket, tail="drop", timeout=PATIENCE_S), rank)
    torch.distributed.all_gather_object(by_rank := [None] * 2, refused)
    assert set.union(*by_rank) == set(SHARES)


def test_a_division_with_no_loader_raises_across_machines(up, large_corpus, tmp_path):
    cluster = up(2, corpus=large_corpus)
    run_group(tmp_path, divide_by_hand_in_a_group, [cluster.socket(name) for name in cluster.workers])


ONE_EPOCH = """
import atexit, random, sys
atexit.register(print, "cleaned up")
import reshuffle.torch

def train():
    dataset = reshuffle.torch.Dataset(sys.argv[1], tail="drop", discard=False)
    dataset.set_epoch(0)
    for index in random.Random(0).sample(range(len(dataset)), len(dataset))[:: int(sys.argv[2])]:
        dataset[index]
    return dataset
"""


@pytest.mark.parametrize(("call", "stride"), [("train()", 2), ("kept = train()", 2), ("train()", 1)])
def test_a_division_that_only_its_end_shows_fails_a_job_of_one_epoch(up, large_corpus, call, stride):
    cluster = up(2, corpus=large_corpus)
    cluster.epoch(0)
    command = [sys.executable, "-c", ONE_EPOCH + call, cluster.socket("w0"), str(stride)]
    ended = subprocess.run(command, capture_output=True, text=True, check=False)
    assert (ended.returncode, "read only 1 in 2" in ended.stderr) == (stride - 1, stride == 2)
    assert ended.stdout == "cleaned up\n"


def test_a_peek_and_a_pass_make_the_same_calls_if_processes_read_the_whole_epoch_ahead(dataset):
    """So only the trainer's process can let a peek and a pass through, and yet refuse two passes."""
    counted = Counted(dataset)
    batches = iter(DataLoader(counted, 32, **FORK))
    wait_until(lambda: counted.reads.value == SAMPLES, "all is read, with no batch taken")
    assert len(read(batches)) == SAMPLES
    assert counted.reads.value == SAMPLES


def test_sharding_by_hand_in_another_fraction_is_noticed(dataset):
    """To the dataset it is an early stop."""
    dataset.set_epoch(0)
    with suppress(reshuffle.DividedTwice):
        read = [it for batch in DataLoader(dataset, 4, sampler=range(len(dataset) * 2 // 5)) for it in batch]
        dataset.set_epoch(1)
        with bug_shows():
            assert len(read) == len(dataset)
