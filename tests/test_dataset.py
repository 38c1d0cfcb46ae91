"""reshuffle.torch against real workers and real DataLoaders."""

import atexit
import copy
import itertools
import os
import pickle
import signal
import tracemalloc
from collections import Counter
from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import suppress
from functools import partial

import pytest
import torch.distributed as dist
import torch.multiprocessing
from torch.distributed.elastic.multiprocessing import DefaultLogsSpecs
from torch.utils.data import DataLoader
from torchdata.stateful_dataloader import StatefulDataLoader

import reshuffle
from cluster import PATIENCE_S, gloo_threads, in_parallel, run_group, wait_until, write_corpus
from open_bugs import bug_shows
from reshuffle.torch import Dataset, EpochLoader, ValidationDataset, load_loader_state
from reshuffle.torch._ranks import Ranks
from reshuffle.torch._shared import SharedText

BATCH = 8


def dataset_on(cluster, worker="w0", tail="uneven", **options):
    return Dataset(cluster.socket(worker), tail=tail, timeout=PATIENCE_S, **options)


def keys_of(batches):
    return [key for keys, _ in batches for key in keys]


def key_and_size(key, sample):
    return key, len(sample)


@pytest.mark.parametrize(
    "options",
    [
        {},
        {"num_workers": 2, "multiprocessing_context": "fork"},
        {"num_workers": 2, "multiprocessing_context": "fork", "persistent_workers": True},
        {"num_workers": 1, "multiprocessing_context": "spawn", "persistent_workers": True},
        {"num_workers": 1, "multiprocessing_context": "forkserver", "persistent_workers": True},
    ],
    ids=["inline", "fork", "fork-persistent", "spawn-persistent", "forkserver-persistent"],
)
def test_a_loader_follows_set_epoch(up, corpus, options):
    dataset = dataset_on(up(1), transform=key_and_size)
    loader = DataLoader(dataset, BATCH, **options)
    orders = set()
    for epoch in range(3):
        dataset.set_epoch(epoch)
        got = [item for keys, sizes in loader for item in zip(keys, sizes.tolist(), strict=True)]
        assert got == [(key, len(corpus[key])) for key in dataset.part.keys]
        orders.add(tuple(got))
        # An abandoned pass leaves reads in flight when the slice is given up.
        next(iter(loader))
    assert len(orders) == 3


@pytest.mark.parametrize(("tail", "lengths"), [("drop", {16}), ("pad", {17}), ("uneven", {16, 17})])
def test_local_ranks_share_a_slice_and_account_for_the_tail(up, corpus, tail, lengths):
    cluster = up(2)
    ranks = [
        dataset_on(cluster, worker, tail, local=(rank, 3), discard=True)
        for worker in cluster.workers
        for rank in range(3)
    ]
    if tail != "uneven":
        assert {len(dataset) for dataset in ranks} == lengths
    for epoch in range(2):
        in_parallel(lambda dataset, epoch=epoch: dataset.set_epoch(epoch), ranks)
        assert {len(dataset) for dataset in ranks} == lengths
        read = [item for dataset in ranks for item in dataset]
        assert all(sample == corpus[key] for key, sample in read)
        dropped = [key for dataset in ranks for key in dataset.dropped_keys]
        repeated = [key for dataset in ranks for key in dataset.repeated_keys]
        assert Counter([key for key, _ in read] + dropped) == Counter(list(corpus) + repeated)
        assert (len(dropped), len(repeated)) == {"drop": (5, 0), "pad": (0, 1), "uneven": (0, 0)}[tail]


def test_a_stock_loader_resumes_at_the_exact_sample_again_and_again(up):
    cluster = up(1)
    state, got = None, []
    for batch, steps, loaders in (BATCH, 3, 2), (5, 2, 0), (7, None, 1):
        dataset = dataset_on(cluster)
        if state:
            dataset.load_state_dict(state)
        dataset.set_epoch(0)
        keys = keys_of(itertools.islice(DataLoader(dataset, batch, num_workers=loaders), steps))
        got += keys
        state = dataset.state_dict(consumed=len(keys))
    assert got == dataset.part.keys
    dataset.set_epoch(1)
    assert len(dataset) == 101


@pytest.mark.parametrize(
    "options", [{}, {"num_workers": 2}, {"num_workers": 2, "persistent_workers": True}], ids=str
)
@pytest.mark.parametrize("steps", [3, None], ids=["mid-epoch", "after-the-epoch"])
def test_a_stateful_loader_resumes_at_the_exact_sample(up, options, steps):
    cluster = up(1)
    dataset = dataset_on(cluster)
    loader = StatefulDataLoader(dataset, BATCH, **options)
    dataset.set_epoch(0)
    got = keys_of(itertools.islice(loader, steps))
    expected = list(dataset.part.keys)
    state = copy.deepcopy(loader.state_dict())

    dataset = dataset_on(cluster)
    loader = StatefulDataLoader(dataset, BATCH, **options)
    loader.load_state_dict(state)
    if steps:
        dataset.set_epoch(0)
        got += keys_of(loader)
    assert got == expected
    dataset.set_epoch(1)
    assert keys_of(loader) == dataset.part.keys != expected
    assert dataset.part.epoch == 1


class Beside(torch.utils.data.Dataset):
    """Has samples of its own before the dataset's, and keeps that one's state within its own."""

    def __init__(self, dataset):
        self.dataset = dataset

    def __len__(self):
        return 3 * BATCH + len(self.dataset)

    def __getitem__(self, index):
        return (f"own{index}", b"") if index < 3 * BATCH else self.dataset[index - 3 * BATCH]

    def state_dict(self):
        return {"inner": self.dataset.state_dict()}

    def load_state_dict(self, state):
        self.dataset.load_state_dict(state["inner"])


@pytest.mark.parametrize("batches", [0, 2])
@pytest.mark.parametrize("way", ["plain", "unchecked", "shuffled", "wrapped", "unchecked and wrapped"])
def test_a_stateful_loaders_state_may_follow_set_epoch_after_a_pass_that_saw_no_end(up, way, batches):
    def open_loader():
        dataset = dataset_on(cluster, tail="pad", check_reads="unchecked" not in way)
        read = Beside(dataset) if "wrapped" in way else dataset
        return dataset, StatefulDataLoader(read, BATCH, shuffle=way == "shuffled")

    cluster = up(1)
    dataset, loader = open_loader()
    dataset.set_epoch(0)
    first = keys_of(itertools.islice(loader, len(loader)))
    dataset.set_epoch(1)
    got = keys_of(itertools.islice(loader, batches)) if batches else []
    state = copy.deepcopy(loader.state_dict())

    dataset, loader = open_loader()
    load_loader_state(loader, state)
    dataset.set_epoch(1)
    assert sorted(got + keys_of(loader)) == sorted(first)


@pytest.mark.parametrize("processes", [0, 2])
@pytest.mark.parametrize("way", ["shuffled", "wrapped"])
def test_a_stateful_loaders_count_holds_only_for_its_own_epoch(up, way, processes):
    def open_loader():
        dataset = dataset_on(cluster, tail="pad")
        read = Beside(dataset) if way == "wrapped" else dataset
        return dataset, StatefulDataLoader(read, BATCH, shuffle=way == "shuffled", num_workers=processes)

    cluster = up(1)
    dataset, loader = open_loader()
    dataset.set_epoch(0)
    first = keys_of(itertools.islice(loader, len(loader)))
    state = copy.deepcopy(loader.state_dict())

    for epoch, expected in (0, []), (1, first):
        dataset, loader = open_loader()
        load_loader_state(loader, state)
        dataset.set_epoch(epoch)
        assert sorted(keys_of(loader)) == sorted(expected)

    # Also if the program has set an epoch before, and asks for the state again.
    dataset, loader = open_loader()
    dataset.set_epoch(0)
    load_loader_state(loader, state)
    loader.state_dict()
    dataset.set_epoch(1)
    assert sorted(keys_of(loader)) == sorted(first)


@pytest.mark.parametrize(("tail", "after_the_end"), [("drop", 1), ("pad", 1), ("uneven", 0)])
def test_a_state_resumes_past_an_epoch_that_is_over_for_every_rank(up, tail, after_the_end):
    cluster = up(1)
    dataset = dataset_on(cluster, tail=tail)
    dataset.set_epoch(0)
    states = [dataset.state_dict(consumed) for consumed in (0, 100, 101, 13 * BATCH)]
    assert [state["resume_at"] for state in states] == [0, 0, after_the_end, after_the_end]

    dataset = dataset_on(cluster, tail=tail)
    dataset.load_state_dict(states[-1])
    dataset.set_epoch(states[-1]["resume_at"])
    assert len(dataset) == 101 * after_the_end


@pytest.mark.parametrize("options", [{}, {"num_workers": 2, "persistent_workers": True}], ids=str)
def test_under_drop_last_the_last_full_batch_ends_an_epoch(up, options):
    dataset = dataset_on(up(1), tail="drop")
    loader = DataLoader(dataset, BATCH, drop_last=True, **options)
    dataset.set_epoch(0)
    next(iter(DataLoader(dataset, 64, drop_last=True, num_workers=1)))
    states = [dataset.state_dict(number * BATCH) for number, _ in enumerate(loader, 1)]
    assert [it["resume_at"] for it in states] == [0] * 11 + [1]
    assert dataset.state_dict(len(dataset))["resume_at"] == 1
    dataset.load_state_dict(states[-1])
    dataset.set_epoch(0)
    assert keys_of(loader) == []


@pytest.mark.parametrize(("consumed", "processes"), [(96, 0), (72, 2)])
def test_a_resumed_rest_holds_until_an_empty_state_is_loaded(up, consumed, processes):
    dataset = dataset_on(up(1))
    dataset.set_epoch(0)
    dataset.load_state_dict(dataset.state_dict(consumed))
    loader = DataLoader(dataset, BATCH, num_workers=processes)
    for _ in range(2):
        dataset.set_epoch(0)
        next(iter(loader))
        dataset.set_epoch(0)
        assert keys_of(loader) == dataset.part.keys[consumed:]
    dataset.load_state_dict({})
    dataset.set_epoch(0)
    assert keys_of(loader) == dataset.part.keys


def test_a_stateful_loader_does_not_save_the_last_epochs_count_after_a_look_at_this_one(up):
    dataset = dataset_on(up(1))
    loader = StatefulDataLoader(dataset, BATCH)
    dataset.set_epoch(0)
    keys_of(itertools.islice(loader, 5))
    dataset.set_epoch(1)
    assert dataset[0]
    with pytest.raises(reshuffle.Error, match="cannot say which epoch"):
        loader.state_dict()


def resumed_after_its_full_batches(cluster):
    """A new dataset, and the state that it has loaded from the end of epoch 0's pass under `drop_last`."""
    dataset, resumed = dataset_on(cluster, tail="drop"), dataset_on(cluster, tail="drop")
    dataset.set_epoch(0)
    state = dataset.state_dict(len(keys_of(DataLoader(dataset, BATCH, drop_last=True))))
    resumed.load_state_dict(state)
    return resumed, state


@pytest.mark.parametrize("batches", [11, 12])
def test_a_loop_may_read_by_hand_what_drop_last_has_left_unless_a_state_has_given_that_up(up, batches):
    dataset = dataset_on(up(1), tail="drop")
    dataset.set_epoch(0)
    read = keys_of(DataLoader(dataset, BATCH, drop_last=True))
    dataset.state_dict(batches * BATCH)
    if batches == 12:
        with pytest.raises(reshuffle.PositionUnknown, match="save only once they are trained on"):
            dataset[len(read)]
    else:
        assert read + [dataset[index][0] for index in range(len(read), len(dataset))] == dataset.part.keys


def test_a_loop_from_the_saved_epoch_may_make_a_loader_that_shuffles_under_drop_last(up):
    dataset, state = resumed_after_its_full_batches(up(1))
    read = []
    for epoch in range(state["epoch"], 2):
        dataset.set_epoch(epoch)
        try:
            loader = DataLoader(dataset, BATCH, shuffle=True, drop_last=True)
        except ValueError as error:
            raise AssertionError("the resume was refused") from error
        read += keys_of(loader)
    assert len(read) == 12 * BATCH


def test_a_state_from_another_job_is_refused(up):
    first, second = dataset_on(up(1)), dataset_on(up(1, "--seed", 1))
    first.set_epoch(0)
    second.load_state_dict(first.state_dict(consumed=5))
    with pytest.raises(reshuffle.StateMismatch, match=r"saved with job.* --seed"):
        second.set_epoch(0)


@pytest.mark.filterwarnings("ignore")
@pytest.mark.parametrize("processes", [None, 0, 2], ids=["dataset", "loader", "loader-processes"])
def test_a_state_resumes_through_a_distributed_checkpoint(up, tmp_path, processes):
    """That loads only the keys which the state of a new dataset has."""
    import torch.distributed.checkpoint as dcp

    def state_of(loader, consumed):
        return {"data": loader.dataset.state_dict(consumed) if processes is None else loader.state_dict()}

    cluster = up(1)
    datasets = [dataset_on(cluster, tail="pad") for _ in range(2)]
    saver, loader = (StatefulDataLoader(it, BATCH, num_workers=processes or 0) for it in datasets)
    saver.dataset.set_epoch(0)
    keys = keys_of(itertools.islice(saver, 5))
    dcp.save(state_of(saver, len(keys)), checkpoint_id=tmp_path / "saved")

    state = state_of(loader, 0)
    dcp.load(state, checkpoint_id=tmp_path / "saved")
    if processes is None:
        loader.dataset.load_state_dict(state["data"])
    else:
        load_loader_state(loader, state["data"])
    loader.dataset.set_epoch(0)
    assert keys + keys_of(loader) == saver.dataset.part.keys


def test_a_state_of_an_unknown_version_is_refused(up):
    dataset = dataset_on(up(1))
    dataset.set_epoch(0)
    state = dataset.state_dict(consumed=5)
    with pytest.raises(reshuffle.StateMismatch, match=r"has version 3, and .* only up to version 2"):
        dataset.load_state_dict({"version": state["version"] + 1})

    for added_since_the_first in ("version", "checkpoint", "trained"):
        del state[added_since_the_first]
    dataset.load_state_dict(state)
    assert len(dataset) == 96


def test_a_forgotten_set_epoch_is_an_error(up):
    with pytest.raises(reshuffle.Error, match="call set_epoch"):
        next(iter(DataLoader(dataset_on(up(1), tail="drop"))))


def test_a_subclass_may_override_getitem(up):
    class Keys(Dataset):
        def __getitem__(self, index):
            return super().__getitem__(index)[0]

    dataset = Keys(up(1).socket("w0"), tail="drop")
    dataset.set_epoch(0)
    assert list(next(iter(DataLoader(dataset, BATCH)))) == dataset.part.keys[:BATCH]


def keep_a_split_models_loader(rank, socket):
    global loader
    loader = EpochLoader(DataLoader(Dataset(socket, tail="pad", timeout=PATIENCE_S), BATCH), dp_rank=0)
    assert len(set(keys_of(loader))) == 101


def test_a_split_models_loader_keeps_no_threads_once_the_process_group_is_destroyed(up, tmp_path):
    cluster = up(2)
    run_group(tmp_path, keep_a_split_models_loader, [cluster.socket(name) for name in cluster.workers])


def exit_with_the_group_alive(rank, rendezvous, socket):
    @atexit.register  # first, so that it runs after the package's
    def judge():
        with suppress(AssertionError):
            wait_until(lambda: gloo_threads().keys() == threads.keys(), "only the default group has threads")
        os._exit(gloo_threads().keys() != threads.keys())

    dist.init_process_group("gloo", rendezvous, rank=rank, world_size=2)
    threads = wait_until(lambda: len(found := gloo_threads()) == 2 and found, "Gloo's threads have names")
    keep_a_split_models_loader(rank, socket)
    dist.barrier()


def test_a_split_models_loader_ends_its_threads_before_the_interpreter_ends(up, tmp_path):
    arguments = (f"file://{tmp_path}/rendezvous", up(1).socket("w0"))
    torch.multiprocessing.spawn(exit_with_the_group_alive, arguments, nprocs=2)


def expect_its_turns(rank, socket):
    for tail in "drop", "pad":
        with pytest.raises(reshuffle.Error, match=r"w1 has 1 and w0 has 2.*each equal group of ranks"):
            Dataset(socket, tail=tail, timeout=PATIENCE_S).set_epoch(0)
    dataset = Dataset(socket, tail="uneven", timeout=PATIENCE_S)
    dataset.set_epoch(0)
    keys = dataset.part.keys
    assert [key for key, _ in dataset] == (keys if rank == 1 else keys[rank // 2 :: 2])


def test_machines_with_unequal_ranks_divide_their_slices_only_under_uneven(up, tmp_path):
    cluster = up(2)
    run_group(tmp_path, expect_its_turns, [cluster.socket(name) for name in ("w0", "w1", "w0")])


def expect_two_jobs(_rank, socket):
    for make in partial(Dataset, tail="pad"), ValidationDataset:
        with pytest.raises(reshuffle.MembershipMismatch, match="slices would overlap"):
            make(socket, timeout=PATIENCE_S)


def test_ranks_whose_workers_are_of_two_jobs_raise(up, tmp_path):
    run_group(tmp_path, expect_two_jobs, [up(2).socket("w0"), up(2, "--seed", 1).socket("w1")])


def read_as_one_of_two(rank, rendezvous, dataset):
    dist.init_process_group("gloo", rendezvous, rank=rank, world_size=2)
    for epoch in range(2):
        dataset.set_epoch(epoch)
        for turn in range(2):
            dist.barrier()
            if turn == rank:
                assert keys_of(DataLoader(dataset, BATCH)) == dataset.part.keys[rank::2]
    dist.barrier()
    dist.destroy_process_group()


def test_ranks_that_are_spawned_with_one_dataset_do_not_count_each_others_reads(up, tmp_path):
    arguments = f"file://{tmp_path}/rendezvous", dataset_on(up(1))
    torch.multiprocessing.spawn(read_as_one_of_two, arguments, nprocs=2)


def expect_mismatch(_rank, socket):
    with pytest.raises(reshuffle.MembershipMismatch, match="no rank reads from w2"):
        Dataset(socket, tail="drop", timeout=PATIENCE_S).set_epoch(0)


@pytest.mark.parametrize("released", [False, True])
def test_a_member_that_no_rank_reads_from_is_an_error_not_a_hang(up, tmp_path, released):
    cluster = up(3)
    if released:
        cluster.epoch(0)
    run_group(tmp_path, expect_mismatch, [cluster.socket("w0"), cluster.socket("w1")])


def wait_for_a_rank_that_is_lost(rank, socket):
    dataset = Dataset(socket, tail="pad", timeout=PATIENCE_S)
    if rank == 0:
        with pytest.raises(reshuffle.MembershipMismatch, match="w1, which the membership lacks"):
            dataset.set_epoch(0, members=dataset.group_workers)


def test_a_named_member_that_goes_during_the_wait_is_an_error_not_a_hang(up, tmp_path):
    cluster = up(2)

    def remove():
        wait_until(lambda: cluster.worker_status("w0").get("barrier_wait_s", 0) > 4, "rank 0 has waited")
        cluster.command("members", "remove", "w1")

    sockets = [cluster.socket(name) for name in cluster.workers]
    in_parallel(
        lambda step: step(), [remove, lambda: run_group(tmp_path, wait_for_a_rank_that_is_lost, sockets)]
    )


def test_a_batch_holds_only_one_untransformed_sample_at_a_time(up, tmp_path):
    sample_bytes = 100_000
    corpus = write_corpus(tmp_path / "larger", 32, sample_bytes)
    dataset = dataset_on(up(1, corpus=tmp_path / "larger"), transform=key_and_size)
    dataset.set_epoch(0)
    tracemalloc.start()
    try:
        items = dataset.__getitems__(range(len(corpus)))
        _, peak_bytes = tracemalloc.get_traced_memory()
    finally:
        tracemalloc.stop()
    assert dict(items) == {key: len(sample) for key, sample in corpus.items()}
    assert peak_bytes < 4 * sample_bytes


@pytest.mark.parametrize("fault", ["pause", "restart"])
def test_a_dataset_waits_for_its_worker_at_any_point_of_a_run(up, monkeypatch, fault):
    cluster = up(1)
    dataset, resumed = dataset_on(cluster, tail="pad"), dataset_on(cluster, tail="pad")
    impatient = Dataset(cluster.socket("w0"), tail="pad", timeout=0)
    dataset.set_epoch(0)
    resumed.load_state_dict(dataset.state_dict(consumed=BATCH))
    monkeypatch.setattr("reshuffle.torch._base.STARTUP_TIMEOUT_S", 0.1)
    if fault == "pause":
        cluster.signal("w0", signal.SIGSTOP)
    else:
        cluster.kill("w0")
    with ThreadPoolExecutor() as pool:
        try:
            with pytest.raises(reshuffle.Timeout):
                len(impatient)
            calls = [
                pool.submit(resumed.set_epoch, 0),
                pool.submit(lambda: EpochLoader(DataLoader(dataset_on(cluster, tail="pad"), BATCH))),
            ]
            assert not wait(calls, timeout=3).done
        finally:
            if fault == "pause":
                cluster.signal("w0", signal.SIGCONT)
            else:
                cluster.restart("w0")
    assert (len(resumed), len(calls[1].result())) == (101 - BATCH, 13)


def test_a_long_layout_takes_one_descriptor_and_its_copy_outlives_it():
    shared, text = SharedText(), b"x" * 20_000
    shared.set(text)
    files = len(os.listdir("/proc/self/fd"))
    for _ in range(50):
        shared.set(text)
    assert len(os.listdir("/proc/self/fd")) < files + 25
    pickled = pickle.dumps(shared)
    del shared
    assert pickle.loads(pickled).get() == text


def test_ranks_with_no_group_differ_under_torchruns_virtual_local_rank(up, corpus, monkeypatch):
    job, datasets = up(1), []
    place = {"LOCAL_RANK": 0, "LOCAL_WORLD_SIZE": 2, "WORLD_SIZE": 2, "GROUP_WORLD_SIZE": 1}
    for rank in range(2):
        for name, value in (place | {"RANK": rank}).items():
            monkeypatch.setenv(name, str(value))
        datasets.append(Dataset(job.socket("w0"), tail="uneven", timeout=10))
    in_parallel(lambda it: it.set_epoch(0), datasets)
    assert sorted(key for dataset in datasets for key, _ in dataset) == sorted(corpus)


def local_ranks_by_torchrun(monkeypatch, log_dir, machines, *, is_virtual):
    """For each machine, as its ranks take them from the variables that torchrun gives them."""
    first, found = 0, []
    for ranks in machines:
        variables = {it: {"TORCHELASTIC_RUN_ID": "job"} for it in range(ranks)}
        DefaultLogsSpecs(log_dir=str(log_dir)).reify(variables)
        found.append([])
        for it in range(ranks):
            place = {"RANK": first + it, "WORLD_SIZE": sum(machines), "GROUP_WORLD_SIZE": len(machines)}
            place |= {"LOCAL_RANK": 0 if is_virtual else it, "LOCAL_WORLD_SIZE": ranks}
            for name, value in (place | variables[it]).items():
                monkeypatch.setenv(name, str(value))
            found[-1].append(Ranks.from_environment().local_rank)
        first += ranks
    return found


@pytest.mark.parametrize("is_virtual", [False, True])
@pytest.mark.parametrize("machines", [(2, 2), (1, 2), (1, 2, 3)], ids=str)
def test_ranks_with_no_group_have_torchruns_numbers_on_any_machines(
    tmp_path, monkeypatch, machines, is_virtual
):
    found = local_ranks_by_torchrun(monkeypatch, tmp_path, machines, is_virtual=is_virtual)
    assert found == [list(range(it)) for it in machines]


def test_virtual_ranks_with_no_group_and_no_log_folder_differ_on_unequal_machines(monkeypatch):
    found = local_ranks_by_torchrun(monkeypatch, os.devnull, (1, 2), is_virtual=True)
    with bug_shows():
        assert sorted(found[1]) == [0, 1]


def test_a_state_with_no_count_warns_though_torchdata_is_imported(up):
    import torchdata.stateful_dataloader  # noqa: F401

    (dataset := Dataset(up(1).socket("w0"), tail="pad")).set_epoch(0)
    with pytest.warns(UserWarning, match="resumes from where set_epoch"):
        dataset.state_dict()
