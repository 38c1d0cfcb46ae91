"""Reading that would leave samples out or repeat an epoch raises, and no proper use of a loader does."""

import copy
import itertools
import traceback

import pytest
from torch.utils.data import DataLoader, DistributedSampler, RandomSampler, Subset, SubsetRandomSampler
from torchdata.stateful_dataloader import StatefulDataLoader

import reshuffle
from cluster import PATIENCE_S
from reshuffle.torch import Dataset

BATCH = 4
SAMPLES = 101

FORK = {"num_workers": 2, "multiprocessing_context": "fork"}
PROCESSES = {
    "inline": {},
    "fork": FORK,
    "fork-persistent": FORK | {"persistent_workers": True},
    "spawn-persistent": {"num_workers": 2, "multiprocessing_context": "spawn", "persistent_workers": True},
}
in_any_processes = pytest.mark.parametrize("processes", PROCESSES.values(), ids=PROCESSES)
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


def key_only(key, _sample):
    return key


def open_dataset(cluster, **options):
    dataset = Dataset(cluster.socket("w0"), tail="drop", transform=key_only, timeout=PATIENCE_S, **options)
    dataset.set_epoch(0)
    return dataset


@pytest.fixture
def dataset(up):
    return open_dataset(up(1))


def read(loader, batches=None):
    try:
        return [key for batch in itertools.islice(loader, batches) for key in batch]
    except reshuffle.Error as error:
        # Frees the loader's iterator. PyTorch leaves it in a reference cycle with an error from one of its
        # processes, and a later fork that collects the cycle can crash.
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
    with pytest.raises(reshuffle.Error, match="remove shuffle=True"):
        dataset.state_dict(consumed=10)
    assert dataset.state_dict(consumed=10 + len(read(batches)))["start"] == 100


def test_the_checks_can_be_turned_off(up):
    dataset = open_dataset(up(1), check_reads=False)
    loader = DataLoader(dataset, BATCH, sampler=DistributedSampler(dataset, 2, 0), **FORK)
    assert [len(read(loader)) for _ in range(3)] == [51] * 3
    assert dataset.state_dict(consumed=BATCH)["start"] == BATCH
