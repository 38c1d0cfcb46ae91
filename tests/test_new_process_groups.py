"""Datasets that outlive the process group among which they divide their samples."""

import copy
import multiprocessing
import os
import pickle
from functools import partial
from itertools import chain, islice, product
from unittest.mock import patch

import pytest
import torch.distributed as dist
from torch.utils.data import DataLoader

import reshuffle
from cluster import PATIENCE_S, run_group, write_corpus
from open_bugs import bug_shows
from reshuffle.torch import Dataset, EpochLoader, Stream, ValidationDataset, ValidationLoader, _apart, _counts
from reshuffle.torch._group import from_all_ranks
from test_replicas import key_of, sockets_of, train, with_validation
from test_validation import write_split

FORK = {"num_workers": 1, "multiprocessing_context": "fork"}


def dataset_at(socket):
    return Dataset(socket, tail="pad", transform=key_of, elastic=True, timeout=PATIENCE_S)


def leave_group():
    dist.barrier()
    dist.destroy_process_group()


def join(folder, name, rank, ranks):
    dist.init_process_group("gloo", f"file://{folder}/{name}", rank=rank, world_size=ranks)


def assert_refused(*calls):
    for call in calls:
        with pytest.raises(reshuffle.MembershipMismatch, match="make a new dataset"):
            call()


def go_on_with_fewer_ranks(folder, keys, rank, socket):
    trained = train(old := EpochLoader(DataLoader(dataset_at(socket), 4)), 2)
    trained = list(chain(*from_all_ranks(trained)))
    leave_group()
    if rank < 2:
        join(folder, "survivors", rank, 2)
        state = old.state_dict()
        assert_refused(partial(old.load_state_dict, state), partial(train, old), partial(list, old))
        (new := EpochLoader(DataLoader(dataset_at(socket), 4))).load_state_dict(state)
        assert sorted(chain(trained, *from_all_ranks(train(new)))) == keys
        leave_group()
    join(folder, "last", rank, 3)


def test_survivors_are_refused_their_old_loader_and_go_on_exactly_with_a_new_one(up, tmp_path):
    keys = sorted(write_corpus(tmp_path / "even", 96, 200))
    socket = up(1, corpus=tmp_path / "even").socket("w0")
    run_group(tmp_path, partial(go_on_with_fewer_ranks, tmp_path, keys), [socket] * 3)


def save_before_and_after_a_restart(folder, rank, socket):
    """Rank 1 is stopped as it waits in the first save. The store outlasts the group, as torchrun's does."""
    store = dist.FileStore(str(folder / "store"), 2)
    _counts.PATIENCE_S = _counts.GLANCE_S = PATIENCE_S / 2
    for attempt, consumed in enumerate([12, 8]):
        leave_group()
        join(folder, f"attempt{attempt}", rank, 2)
        with patch.object(dist.distributed_c10d, "_get_default_store", lambda: store):
            (dataset := dataset_at(socket)).set_epoch(0)
            list(islice(DataLoader(dataset, 4), 3))
            if attempt:
                state = dataset.state_dict(consumed=consumed)
            elif rank:
                with patch.object(_counts, "wait_until", side_effect=SystemExit), pytest.raises(SystemExit):
                    dataset.state_dict(consumed=consumed)
    assert from_all_ranks(state) == [state] * 2
    (resumed := dataset_at(socket)).load_state_dict(state)
    resumed.set_epoch(0)
    assert len(resumed) == len(dataset) - 8


def test_a_save_takes_no_count_from_before_a_restart(up, tmp_path):
    run_group(tmp_path, partial(save_before_and_after_a_restart, tmp_path), [up(1).socket("w0")] * 2)


def learn_the_ranks_late(folder, keys, load, batches, rank, socket):
    """No variable names the local ranks, as under `mp.spawn`. Rank 0 gets further than rank 1."""
    leave_group()
    first, second = (EpochLoader(DataLoader(dataset_at(socket), 4)) for _ in range(2))
    join(folder, "late", rank, 2)
    assert len(first) == 12
    first.set_epoch(0)
    trained = []
    for batch, mark in islice(first.marked(), batches - 2 * rank):
        trained += batch
        first.commit(mark)
    state = first.state_dict()
    if not load.startswith("each its own"):
        first.gather()
        state = from_all_ranks(first.state_dict())[0]
    leave_group()
    if load.startswith("before the group"):
        second.load_state_dict(state)
        assert second.state_dict() == state
        second = copy.deepcopy(second) if load.endswith("and copy it") else second
    join(folder, "later", rank, 2)
    for turn in range(2):
        if (load, turn) in {("in turn", rank), ("each its own", rank), ("each its own, at once", 0)}:
            second.load_state_dict(state)
        dist.barrier()
    if load.endswith("and save again"):
        second.gather()
        state = from_all_ranks(second.state_dict())[0]
        (second := EpochLoader(DataLoader(dataset_at(socket), 4))).load_state_dict(state)
    assert second.next_epoch == 0
    second.set_epoch(0)
    for batch, mark in second.marked():
        trained += batch
        second.commit(mark)
    assert sorted(chain(*from_all_ranks(trained))) == keys


@pytest.mark.parametrize(
    ("load", "batches"),
    [
        ("in turn", 5),
        ("each its own", 5),
        ("each its own, at once", 12),
        ("before the group", 5),
        ("before the group, and save again", 5),
        ("before the group, and copy it", 12),
    ],
)
def test_a_loader_from_before_the_process_group_takes_its_rank_from_that(up, tmp_path, load, batches):
    keys = sorted(write_corpus(tmp_path / "even", 96, 200))
    socket = up(1, corpus=tmp_path / "even").socket("w0")
    run_group(tmp_path, partial(learn_the_ranks_late, tmp_path, keys, load, batches), [socket] * 2)


def notes_of_ranks(folder, name):
    return [(folder / f"{name}{rank}").read_text() for rank in range(2)]


def own_state_after(socket, batches):
    (loader := EpochLoader(DataLoader(dataset_at(socket), 4))).set_epoch(0)
    for _, mark in islice(loader.marked(), batches):
        loader.commit(mark)
    return loader.state_dict()


def load_finished_epochs_in_turn(folder, is_early, rank, socket):
    """A wait for a rank that stands at the barrier would last for all of its patience."""
    state = own_state_after(socket, None)
    leave_group()
    early = EpochLoader(DataLoader(dataset_at(socket), 4))
    join(folder, "late", rank, 2)
    loader, in_vain = early if is_early else EpochLoader(DataLoader(dataset_at(socket), 4)), []
    with patch.object(_apart, "wait_until", lambda is_done, _: is_done() or in_vain.append(True)):
        for turn in range(2):
            if turn == rank:
                loader.load_state_dict(state)
            dist.barrier()
    (folder / f"waits{rank}").write_text(str(len(in_vain)))


@pytest.mark.parametrize("is_early", [False, True])
def test_ranks_may_load_their_own_states_of_a_finished_epoch_in_turn(up, tmp_path, is_early):
    run_group(tmp_path, partial(load_finished_epochs_in_turn, tmp_path, is_early), [up(1).socket("w0")] * 2)
    with bug_shows():
        assert notes_of_ranks(tmp_path, "waits") == ["0", "0"]


def load_states_from_both_sides_of_an_epochs_end(folder, rank, socket):
    state = own_state_after(socket, 5 if rank else None)
    leave_group()
    os.environ.update(LOCAL_RANK=str(rank), LOCAL_WORLD_SIZE="2")
    loader = EpochLoader(DataLoader(dataset_at(socket), 4))
    join(folder, "late", rank, 2)
    loader.load_state_dict(state)
    (folder / f"epoch{rank}").write_text(str(loader.next_epoch))


def test_early_loaders_under_torchrun_resume_their_own_states_in_one_epoch(up, tmp_path):
    check, sockets = partial(load_states_from_both_sides_of_an_epochs_end, tmp_path), [up(1).socket("w0")] * 2
    run_group(tmp_path, check, sockets)
    with bug_shows():
        assert notes_of_ranks(tmp_path, "epoch") == ["0", "0"]


def save_own_states_after_a_resume(folder, gathers_first, rank, socket):
    """Rank 0 is through with the epoch at the first save, so it commits nothing before the second."""

    def resumed_from(state):
        (loader := EpochLoader(DataLoader(dataset_at(socket), 4))).load_state_dict(state)
        return loader

    loader = resumed_from(own_state_after(socket, 5 if rank else None))
    if gathers_first:
        loader.gather()
        loader, _apart.PATIENCE_S = resumed_from(loader.state_dict()), 0
    loader.set_epoch(loader.next_epoch)
    for _, mark in loader.marked():
        loader.commit(mark)
    (folder / f"epoch{rank}").write_text(str(resumed_from(loader.state_dict()).next_epoch))


def test_own_states_from_after_a_resume_agree_on_the_epoch(up, tmp_path):
    run_group(tmp_path, partial(save_own_states_after_a_resume, tmp_path, False), [up(1).socket("w0")] * 2)
    assert notes_of_ranks(tmp_path, "epoch") == ["1", "1"]


def test_own_states_from_after_a_gathered_one_agree_on_the_epoch(up, tmp_path):
    run_group(tmp_path, partial(save_own_states_after_a_resume, tmp_path, True), [up(1).socket("w0")] * 2)
    with bug_shows():
        assert notes_of_ranks(tmp_path, "epoch") == ["1", "1"]


def load_global_batches_before_the_group(folder, rank, socket):
    def new_loader():
        dataset = dataset_at(socket)
        return EpochLoader(DataLoader(dataset, batch_sampler=dataset.batch_sampler(8)))

    (loader := new_loader()).set_epoch(0)
    for _, mark in islice(loader.marked(), 3 + rank):
        loader.commit(mark)
    loader.gather()
    leave_group()
    os.environ.update(LOCAL_RANK="0", LOCAL_WORLD_SIZE="1")
    try:
        new_loader().load_state_dict(loader.state_dict())
    except reshuffle.PositionUnknown:
        (folder / "refused").touch()
    join(folder, "late", rank, 2)


def test_a_gathered_state_of_global_batches_loads_before_the_process_group(up, tmp_path):
    job = up(2, "--readers", 8)
    run_group(tmp_path, partial(load_global_batches_before_the_group, tmp_path), sockets_of(job))
    with bug_shows():
        assert not (tmp_path / "refused").exists()


def ask_before_the_group(folder, keys, rank, socket):
    """No variable names the local ranks, as under `mp.spawn`."""
    questions = [EpochLoader.next_pass_length, EpochLoader.peek, lambda it: next(iter(it))]
    sequels = [lambda it: it.set_epoch(0), EpochLoader.gather, lambda _: None]
    for number, (ask, then) in enumerate(product(questions, sequels)):
        leave_group()
        (loader := EpochLoader(DataLoader(dataset_at(socket), 4))).set_epoch(0)
        ask(loader)
        join(folder, f"late{number}", rank, 2)
        then(loader)
        trained = []
        for count, batch in enumerate(loader, 1):
            trained += batch
            loader.commit(count)
        assert sorted(chain(*from_all_ranks(trained))) == keys


def test_a_loader_that_was_asked_before_the_process_group_divides_its_first_epoch(up, tmp_path):
    keys = sorted(write_corpus(tmp_path / "even", 96, 200))
    socket = up(1, corpus=tmp_path / "even").socket("w0")
    run_group(tmp_path, partial(ask_before_the_group, tmp_path, keys), [socket] * 2)


def read_on_after_the_group(folder, inherited, rank, socket):
    leave_group()
    os.environ.update(inherited)
    (dataset := dataset_at(socket)).set_epoch(0)
    begun = [iter(EpochLoader(DataLoader(dataset_at(socket), 4))), iter(Stream(dataset_at(socket)))]
    list(map(next, begun))
    join(folder, "late", rank, 2)
    assert next(iter(DataLoader(dataset, 4))) == [dataset[it] for it in range(4)]
    for reader in DataLoader(dataset, 4), DataLoader(dataset, 4, **FORK), dataset, *begun:
        with pytest.raises(reshuffle.Error, match=r"init_process_group\(\)"):
            list(islice(reader, 20))
    dataset.set_epoch(0)
    assert len(list(DataLoader(dataset, 4))) == 12


@pytest.mark.parametrize("inherited", [{}, {"LOCAL_RANK": "0", "LOCAL_WORLD_SIZE": "1"}])
def test_an_epoch_from_before_the_process_group_is_not_read_whole_by_every_rank(up, tmp_path, inherited):
    write_corpus(tmp_path / "even", 96, 200)
    socket = up(1, corpus=tmp_path / "even").socket("w0")
    run_group(tmp_path, partial(read_on_after_the_group, tmp_path, inherited), [socket] * 2)


def start_processes_before_the_group(folder, keys, method, rank, socket):
    leave_group()
    options = {"num_workers": 1, "multiprocessing_context": method, "persistent_workers": True}
    training = DataLoader(dataset_at(socket), 4, **options)
    training.dataset.set_epoch(0)
    plain, wrapped = (DataLoader(ValidationDataset(socket, transform=key_of), 4, **options) for _ in range(2))
    held_out, wrapped = sorted(plain.dataset.part.keys), ValidationLoader(wrapped)
    for loader in training, plain, wrapped:
        next(iter(loader))
    join(folder, "late", rank, 2)
    with pytest.raises(reshuffle.Error, match="made before the process group"):
        list(wrapped)
    training.dataset.set_epoch(0)
    for loader, whole in (training, keys), (plain, held_out), (wrapped, held_out):
        assert sorted(chain(*from_all_ranks(list(chain(*loader))))) == whole
    split = EpochLoader(training, dp_rank=0)
    split.set_epoch(0)
    assert sorted(train(split)) == keys


@pytest.mark.parametrize("method", ["fork", "spawn"])
def test_persistent_processes_follow_the_ranks_that_their_dataset_learns_later(up, tmp_path, method):
    keys = sorted(write_corpus(tmp_path / "even", 96, 200))
    write_split(tmp_path / "even", 16)
    socket = up(1, "--validation", "val", corpus=tmp_path / "even").socket("w0")
    run_group(tmp_path, partial(start_processes_before_the_group, tmp_path, keys, method), [socket] * 2)


def give_copies_other_ranks(_rank, socket):
    split = ValidationDataset(socket, transform=key_of)
    loader = ValidationLoader(DataLoader(split, 4, persistent_workers=True, **FORK))
    batches = list(loader)
    for make_copy in copy.deepcopy, lambda it: pickle.loads(pickle.dumps(it)), copy.copy:
        whole = ValidationLoader(DataLoader(make_copy(split), 4), dp_rank=0)
        assert len(list(chain(*whole))) == 24
        assert list(loader) == batches, make_copy


def test_persistent_processes_do_not_follow_the_ranks_of_their_datasets_copy(up, corpus, tmp_path):
    write_split(tmp_path / "corpus", 24)
    run_group(tmp_path, give_copies_other_ranks, [up(1, "--validation", "val").socket("w0")] * 2)


def swap_the_dp_ranks_in_a_restart(folder, read, rank, socket):
    """The store outlasts the group, as torchrun's does."""
    store = dist.FileStore(str(folder / "store"), 2)
    os.environ.update(LOCAL_RANK=str(rank), LOCAL_WORLD_SIZE="2")
    for attempt, dp_rank in enumerate([rank, 1 - rank]):
        leave_group()
        loader = read(socket, dp_rank)
        join(folder, f"attempt{attempt}", rank, 2)
        with patch.object(dist.distributed_c10d, "_get_default_store", lambda: store):
            try:
                outcome = "read" * bool(list(loader))
            except reshuffle.Error as error:
                if not (attempt and "both have dp_rank" in str(error)):
                    raise
                outcome = "refused"
    (folder / f"outcome{rank}").write_text(outcome)


def training_as(socket, dp_rank):
    (loader := EpochLoader(DataLoader(dataset_at(socket), 4), dp_rank=dp_rank)).set_epoch(0)
    return loader


def validation_as(socket, dp_rank):
    return ValidationLoader(DataLoader(ValidationDataset(socket), 4), dp_rank=dp_rank)


def test_an_early_loader_is_not_refused_for_a_dp_rank_from_before_a_restart(up, tmp_path):
    check = partial(swap_the_dp_ranks_in_a_restart, tmp_path, training_as)
    run_group(tmp_path, check, [up(1).socket("w0")] * 2)
    assert notes_of_ranks(tmp_path, "outcome") == ["read", "read"]


def test_an_early_validation_is_not_refused_for_a_dp_rank_from_before_a_restart(up, corpus, tmp_path):
    write_split(tmp_path / "corpus", 16)
    check = partial(swap_the_dp_ranks_in_a_restart, tmp_path, validation_as)
    run_group(tmp_path, check, [up(1, "--validation", "val").socket("w0")] * 2)
    with bug_shows():
        assert notes_of_ranks(tmp_path, "outcome") == ["read", "read"]


def pickle_the_split(folder, rank, socket):
    """A process that the rank spawns may read its share."""
    dataset = ValidationDataset(socket, transform=key_of)
    (folder / f"split{rank}").write_bytes(pickle.dumps(dataset))
    if not rank:
        with multiprocessing.get_context("spawn").Pool(1) as pool:
            assert pool.apply(list, [dataset]) == list(dataset)


def test_a_dataset_from_a_checkpoint_does_not_keep_one_ranks_share(up, corpus, tmp_path):
    write_split(tmp_path / "corpus", 16)
    run_group(tmp_path, partial(pickle_the_split, tmp_path), [up(1, "--validation", "val").socket("w0")] * 2)
    assert_refused(partial(list, pickle.loads((tmp_path / "split0").read_bytes())))


def test_a_dataset_from_a_checkpoint_reads_from_a_later_launchs_worker(up, monkeypatch):
    monkeypatch.setenv("RESHUFFLE_SOCKET", str((first := up(1)).socket("w0")))
    pickled = pickle.dumps(Dataset(tail="pad"))
    monkeypatch.setenv("RESHUFFLE_SOCKET", str((second := up(1)).socket("w0")))
    with bug_shows():
        assert str(pickle.loads(pickled)._socket) == str(second.socket("w0")) != str(first.socket("w0"))


def training_calls(socket):
    loader = EpochLoader(DataLoader(dataset := dataset_at(socket), 4, **FORK))
    loader.commit(0)
    passes = [iter(loader)]
    next(passes[0])
    next(plain := iter(DataLoader(dataset, 4, **FORK)))
    return [
        *(partial(next, it) for it in (*passes, plain)),
        loader.peek,
        loader.gather,
        loader.next_pass_length,
        partial(loader.set_epoch, 0),
        partial(loader.load_state_dict, loader.state_dict()),
        partial(dataset.set_epoch, 0),
        partial(dataset.load_state_dict, {}),
        partial(dataset.__getitem__, 0),
        partial(EpochLoader, DataLoader(dataset, 4)),
    ]


def validation_calls(socket):
    loader = ValidationLoader(DataLoader(dataset := ValidationDataset(socket), 2, **FORK))
    next(batches := iter(loader))
    return [
        partial(next, batches),
        partial(list, loader),
        partial(list, DataLoader(dataset, 2)),
        partial(ValidationLoader, DataLoader(dataset, 2)),
    ]


def stream_calls(socket):
    stream = Stream(dataset := dataset_at(socket))
    list(islice(batches := iter(stream), 2))
    stream.commit(2)
    return [
        partial(next, batches),
        partial(next, iter(stream)),
        stream.gather,
        partial(stream.load_state_dict, stream.state_dict()),
        partial(Stream, dataset),
    ]


def call_with_the_ranks_swapped(folder, make_calls, rank, socket):
    calls = make_calls(socket)
    leave_group()
    join(folder, "swapped", 1 - rank, 2)
    assert_refused(*calls)


@pytest.mark.parametrize("make_calls", [training_calls, validation_calls, stream_calls])
def test_a_new_group_of_the_same_size_is_refused_even_in_the_middle_of_a_pass(up, tmp_path, make_calls):
    check = partial(call_with_the_ranks_swapped, tmp_path, make_calls)
    run_group(tmp_path, check, [with_validation(up, tmp_path)] * 2)


def go_on_with_no_group(folder, rank, socket):
    train(loader := EpochLoader(DataLoader(dataset_at(socket), 4)), 2)
    leave_group()
    assert_refused(partial(loader.load_state_dict, loader.state_dict()), partial(train, loader))
    join(folder, "last", rank, 2)


def test_a_survivor_with_no_process_group_is_refused_its_old_loader(up, tmp_path):
    run_group(tmp_path, partial(go_on_with_no_group, tmp_path), [up(1).socket("w0")] * 2)


def stay_alone(folder, keys, _rank, socket):
    loader = EpochLoader(DataLoader(dataset_at(socket), 4))
    leave_group()
    join(folder, "again", 0, 1)
    assert sorted(train(loader)) == keys


def test_an_only_rank_keeps_its_loader_in_a_new_group_of_one(up, tmp_path, corpus):
    run_group(tmp_path, partial(stay_alone, tmp_path, sorted(corpus)), [up(1).socket("w0")])


def go_on_in_a_smaller_subgroup(_rank, socket):
    group = dist.new_group([0, 1, 2])
    dataset, other = (Dataset(socket, tail="pad", group=group, timeout=PATIENCE_S) for _ in range(2))
    stream = Stream(other)
    dataset.set_epoch(0)
    state = dataset.state_dict(consumed=0)
    dist.barrier(group)
    dist.destroy_process_group(group)
    dist.new_group([0, 1])
    assert_refused(
        partial(dataset.load_state_dict, state),
        partial(dataset.set_epoch, 0),
        partial(dataset.__getitem__, 0),
        stream.gather,
    )


def test_a_dataset_whose_subgroup_was_destroyed_is_refused(up, tmp_path):
    run_group(tmp_path, go_on_in_a_smaller_subgroup, [up(1).socket("w0")] * 3)
