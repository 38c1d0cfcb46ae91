"""A StatefulDataLoader's own `load_state_dict`, over a wrapper that hides the dataset's state."""

import copy
from itertools import chain, islice

import pytest
from torch.utils.data import ConcatDataset
from torchdata.stateful_dataloader import StatefulDataLoader

import reshuffle
from as_saved import only_as_saved
from test_stamps import assert_each_once, drop, open_dataset, start

pytestmark = pytest.mark.filterwarnings("ignore")

FORK = {"num_workers": 2, "multiprocessing_context": "fork"}
LOADERS = {
    "inline": {},
    "shuffle": {"shuffle": True},
    "fork": FORK,
    "rare snapshots": FORK | {"snapshot_every_n_steps": 7, "persistent_workers": True},
}
of_any_loader = pytest.mark.parametrize("options", LOADERS.values(), ids=LOADERS)


class Hiding:
    def __init__(self, dataset):
        self.dataset, self.length = dataset, len(dataset)

    def __len__(self):
        return self.length

    def __getitem__(self, index):
        return self.dataset[index]


def read(job, state=None, stop=None, *, ranks=1, epoch=0, tail="pad", global_batch=None, **options):
    """The first rank's samples of `stop` batches, and the state after them."""
    checks = options.pop("check_reads", True)
    (dataset := open_dataset(job, tail, local=(0, ranks), timeout=30, check_reads=checks)).set_epoch(epoch)
    options |= {"batch_sampler": dataset.batch_sampler(global_batch)} if global_batch else {"batch_size": 8}
    loader = StatefulDataLoader(Hiding(dataset), collate_fn=list, **options)
    loader.load_state_dict(copy.deepcopy(state or {}))
    return list(chain(*islice(loader, stop))), copy.deepcopy(loader.state_dict())


@of_any_loader
@pytest.mark.parametrize("has_readers", [False, True])
def test_a_wrappers_count_resumes_only_on_the_same_ranks(up, tmp_path, options, has_readers):
    job = start(up, tmp_path) if has_readers else up(1)
    first, state = read(job, stop=2, **options)
    for saved in state, read(job, state, stop=0, **options)[1]:
        assert sorted(first + read(job, saved, **options)[0]) == sorted(read(job)[0])
        with pytest.raises(reshuffle.StateMismatch, match="finish it on those ranks"):
            read(job, saved, ranks=2, **options)


@of_any_loader
@pytest.mark.parametrize("epoch", [0, 1])
def test_a_wrappers_state_from_after_a_pass_serves_other_ranks(up, tmp_path, options, epoch):
    (job := start(up, tmp_path)).epoch(0)  # which one rank of two cannot have released
    state = read(job, ranks=2, **options)[1]
    assert_each_once(read(start(up, tmp_path), state, epoch=epoch, **options)[0])


def test_a_wrappers_count_of_global_batches_serves_other_ranks(up, tmp_path):
    (job := start(up, tmp_path)).epoch(0)
    state = read(job, stop=3, ranks=2, global_batch=16)[1]
    assert read(job, state, global_batch=16)[0] == read(job, global_batch=16)[0][48:]


@pytest.mark.parametrize("tail", ["pad", "drop", "uneven"])
@pytest.mark.parametrize("has_new_machines", [False, True])
def test_a_wrappers_count_is_refused_only_after_a_drop_that_moves_samples(
    up, tmp_path, tail, has_new_machines
):
    first, state = read(job := start(up, tmp_path), stop=5, tail=tail)
    drop(job := start(up, tmp_path) if has_new_machines else job, dropped := first[:16])
    if tail == "uneven" or (tail == "drop" and has_new_machines):
        with pytest.raises(reshuffle.StateMismatch, match="other samples dropped"):
            read(job, state, tail=tail)
    else:
        assert_each_once(first + read(job, state, tail=tail)[0], without=dropped)


def test_a_wrappers_count_of_0_3_0_skips_no_wrong_sample_on_other_ranks(up, tmp_path):
    first, state = read(job := start(up, tmp_path), stop=5)
    old = state | {"_IterableDataset_len_called": None}
    with pytest.raises(reshuffle.StateMismatch, match="does not say which samples it counts"):
        read(job, old, ranks=2)
    assert_each_once(first + only_as_saved(read, job, old)[0])


def test_a_wrappers_count_has_its_note_before_the_dataset_is_first_read(up, tmp_path):
    def batches(state, stop=None):
        (dataset := open_dataset(job)).set_epoch(0)
        loader = StatefulDataLoader(ConcatDataset([range(-16, 0), dataset]), 8, collate_fn=list)
        loader.load_state_dict(state)
        return list(islice(loader, stop)), loader.state_dict()

    job = start(up, tmp_path)
    first, state = batches({}, 1)
    assert first + batches(state)[0] == batches({})[0]


def test_check_reads_false_lets_a_wrappers_count_go_on(up, tmp_path):
    state = read(job := start(up, tmp_path), stop=5)[1]
    assert read(job, state, ranks=2, check_reads=False)[0] == read(job, ranks=2)[0][40:]


def test_a_wrappers_count_is_refused_on_other_machines_with_as_many_ranks(up):
    first, second = (up(machines, "--readers", 12) for machines in (1, 2))
    first.epoch(0), second.epoch(0)
    state = read(first, stop=2, ranks=2)[1]
    with pytest.raises(reshuffle.StateMismatch, match="finish it on those ranks"):
        read(second, state)


def test_a_wrappers_count_is_refused_though_the_first_process_has_no_batch_left(up):
    state = read(job := up(1), stop=3, **FORK)[1]
    with pytest.raises(reshuffle.StateMismatch, match="finish it on those ranks"):
        read(job, state, ranks=4, **FORK)


def test_a_wrappers_count_that_leaves_other_ranks_nothing_skips_no_wrong_sample(up, tmp_path):
    job = start(up, tmp_path)
    for stop in 15, 28, 30:
        first, state = read(job, stop=stop)
        with pytest.raises(reshuffle.StateMismatch, match="finish it on those ranks"):
            read(job, state, ranks=2)
        assert_each_once(first + read(job, state)[0])


def test_a_kept_iterator_says_what_it_counts_before_a_later_pass_comes_to_the_dataset(up):
    def new_loader(ranks=1):
        dataset = open_dataset(job, "pad", local=(0, ranks), timeout=30)
        mixture = ConcatDataset([["other"] * 64, dataset])
        return dataset, StatefulDataLoader(mixture, 8, collate_fn=list, persistent_workers=True, **FORK)

    def resumed(ranks):
        dataset, loader = new_loader(ranks)
        loader.load_state_dict(copy.deepcopy(state))
        dataset.set_epoch(1)
        return list(chain(*loader))

    job = up(1)
    dataset, loader = new_loader()
    dataset.set_epoch(0)
    list(loader)
    dataset.set_epoch(1)
    next(batches := iter(loader))
    state, rest = copy.deepcopy(loader.state_dict()), list(chain(*batches))
    assert resumed(1) == rest
    with pytest.raises(reshuffle.StateMismatch, match="finish it on those ranks"):
        resumed(2)
