"""States among several ranks: one rank's serves for all, or the others refuse it."""

import os
import signal
import sys
from contextlib import nullcontext
from functools import partial
from itertools import islice
from subprocess import PIPE
from unittest.mock import patch

import pytest
import torch.distributed as dist
import torch.distributed.checkpoint as dcp
from torch.utils.data import DataLoader

import reshuffle
from cluster import Process, run_group
from loop_judge import AHEAD, COUNTS, MARKS, Places, judge, named, new_loader, places_in
from open_bugs import bug_shows
from reshuffle.torch import EpochLoader, _counts, _store
from test_epoch_loader import passing_over_errors, raising_at, train
from test_loops import ENDINGS, WRAPPERS, accumulating, counts_its_epochs, epochs, scheduled
from wrappers import ahead, pipe, without


def of_rank_0(state):
    dist.broadcast_object_list(states := [state], src=0)
    return states[0]


def on_two_machines(up, tmp_path, check):
    cluster = up(2)
    run_group(tmp_path, check, [cluster.socket(name) for name in cluster.workers])


def judge_programs(rank, socket):
    # Two ranks' batches of 4 have the numbers of one rank's batches of 8.
    check = partial(judge, socket, batch_size=4)
    for ending in ENDINGS:
        check(partial(scheduled, train_an_epoch=ending, wrap=WRAPPERS["copied before"]), AHEAD)
    check(counts_its_epochs, COUNTS)
    # The ranks' threads are ahead by different amounts.
    check(partial(epochs, wrap=WRAPPERS["queue" if rank else "thread in step"], skips=[4]), AHEAD)
    # Each rank drops other batches, so that one ends the epoch and the other owes its last.
    check(partial(epochs, wrap=pipe(without(12 if rank else 2), ahead(1)), names_them=True), MARKS)
    check(partial(epochs, work=accumulating), MARKS)


def test_rank_0s_state_resumes_all_ranks_from_every_save_point(up, tmp_path):
    run_group(tmp_path, judge_programs, [up(1).socket("w0")] * 2)


def commit_other_marks(rank, socket):
    def resumed(state, **options):
        loader = EpochLoader(DataLoader(Places(socket, elastic=True, **options), 4))
        loader.load_state_dict(state)
        loader.set_epoch(loader.next_epoch)
        return places_in(loader)

    loader = new_loader(socket, batch_size=4)
    whole = places_in(loader.peek(13))
    loader.commit(list(islice(loader.marked(), 2 + rank))[-1][1])
    own, rest = loader.state_dict(), whole[4 * (2 + rank) :]
    with pytest.raises(reshuffle.PositionUnknown, match=r"loader\.gather\(\)") if rank else nullcontext():
        new_loader(socket, of_rank_0(own))
    loader.gather()
    assert resumed(own) == resumed(of_rank_0(loader.state_dict())) == rest
    with pytest.raises(reshuffle.PositionUnknown, match="cannot be divided among other ranks"):
        resumed(loader.state_dict(), tail="drop")


def test_a_state_of_marks_serves_other_ranks_only_after_gather(up, tmp_path):
    on_two_machines(up, tmp_path, commit_other_marks)


def count_past_a_bad_batch(rank, socket):
    def train_on(state, batches=None):
        loader, trained = named(new_loader(socket, state, 4, collate_fn=raising_at(17))), []
        for number, batch in enumerate(islice(passing_over_errors(loader), batches), 1):
            trained += places_in([batch])
            loader.commit(number)
        dist.barrier()
        return loader, trained

    state, trained = None, []
    for _ in range(2):  # the second time, the ranks have resumed apart
        loader, more = train_on(state, 4)
        with pytest.warns(UserWarning, match=r"loader\.gather\(\)"):
            own = of_rank_0(loader.state_dict())
        with pytest.raises(reshuffle.PositionUnknown) if rank else nullcontext():
            new_loader(socket, own)
        loader.gather()
        state, trained = of_rank_0(loader.state_dict()), trained + more
    assert trained + train_on(state)[1] == [
        it % 101 for it in range(rank, 102, 2) if it not in range(17, 24, 2)
    ]


def test_a_count_is_one_ranks_once_a_batch_has_raised_on_another(up, tmp_path):
    run_group(tmp_path, count_past_a_bad_batch, [up(1).socket("w0")] * 2)


def stand_at_one_batch(_rank, socket):
    for stage, options in (reshuffle.one_for_one(ahead(1)), {}), (iter, {"untrained": 0}):
        loader, resumed = (new_loader(socket, batch_size=4) for _ in range(2))
        loader.set_epoch(0)
        whole = places_in(loader.peek(13))
        trained = train(loader.through(stage), 6)
        resumed.load_state_dict(of_rank_0(loader.state_dict()), **options)
        resumed.set_epoch(resumed.next_epoch)
        assert trained + places_in(resumed) == whole


def test_a_count_behind_stages_serves_all_ranks_if_they_are_one_for_one_or_the_load_says_so(up, tmp_path):
    run_group(tmp_path, stand_at_one_batch, [up(1).socket("w0")] * 2)


def split_a_model(rank, socket):
    def replica(**options):
        return EpochLoader(DataLoader(Places(socket), 8, **options), dp_rank=0)

    loader = replica()
    loader.next_pass_length()
    first = places_in(loader.peek(3)) if rank else []
    trained, saves = [], []
    for number, batch in enumerate(loader, 1):
        trained += places_in([batch])
        loader.commit(number)
        saves.append((len(trained), of_rank_0(loader.state_dict())))
    assert (trained[: len(first)], trained) == (first, of_rank_0(trained))
    for count, state in saves[:-1]:
        (loader := replica()).load_state_dict(state)
        loader.set_epoch(loader.next_epoch)
        assert train(loader) == trained[count:]

    (loader := replica(collate_fn=raising_at(7 if rank else None))).set_epoch(0)
    assert len(list(passing_over_errors(loader))) == len(loader) - 1


def test_a_split_model_peeks_on_one_rank_resumes_and_passes_over_a_bad_batch(up, tmp_path):
    on_two_machines(up, tmp_path, split_a_model)


def rest_of(socket, state, **options):
    dataset = Places(socket, **options)
    dataset.load_state_dict(state)
    dataset.set_epoch(0)
    return [it["x"] for it in dataset]


def save_unequal_counts(folder, rank, socket):
    whole = rest_of(socket, {})
    for case, counts in enumerate([(20, 20), (20, 35), (len(whole), 8)]):
        (dataset := Places(socket)).set_epoch(0)
        state = {"data": dataset.state_dict(consumed=len(list(islice(dataset, counts[rank]))))}
        dcp.save(state, checkpoint_id=folder / f"saved{case}")
        state = {"data": Places(socket).state_dict(0)}
        dcp.load(state, checkpoint_id=folder / f"saved{case}")
        assert state["data"]["resume_at"] == 0
        for elastic in False, True:
            assert rest_of(socket, state["data"], elastic=elastic) == whole[counts[rank] :]
    with pytest.raises(reshuffle.PositionUnknown, match="finish it on the same number of machines"):
        rest_of(socket, state["data"], elastic=True, tail="drop")


def test_ranks_with_unequal_counts_of_samples_share_one_state(up, tmp_path):
    on_two_machines(up, tmp_path, partial(save_unequal_counts, tmp_path))


def save_alone_between_common_saves(rank, socket):
    _counts.PATIENCE_S = _counts.GLANCE_S = 3600
    whole = rest_of(socket, {})
    (dataset := Places(socket)).set_epoch(0)
    list(islice(DataLoader(dataset, 4), 5))
    alone = of_rank_0(None if rank else dataset.state_dict(consumed=8, alone=True))
    common = of_rank_0(dataset.state_dict(consumed=17 + rank))
    assert (rest_of(socket, alone), rest_of(socket, common)) == (whole[8:], whole[17 + rank :])


def test_a_rank_that_says_it_saves_alone_waits_for_no_other(up, tmp_path):
    on_two_machines(up, tmp_path, save_alone_between_common_saves)


def save_while_the_store_is_frozen(rank, socket):
    _store.SAVE_PATIENCE_S = 0.2
    trained = train(loader := new_loader(socket, batch_size=4), 3)
    serve = "import torch; print((s := torch.distributed.TCPStore('127.0.0.1', 0, 1, True)).port); input()"
    with Process([sys.executable, "-uc", serve], stdin=PIPE, stdout=PIPE) as server:
        store = dist.TCPStore("127.0.0.1", int(server.stdout.readline()))
        server.send_signal(signal.SIGSTOP)
        os.waitpid(server.pid, os.WUNTRACED)
        with patch.object(dist.distributed_c10d, "_get_default_store", lambda: store):
            assert loader.dataset.state_dict(consumed=12)["start"] == 12
            state = loader.state_dict()
    state = of_rank_0(state)
    assert trained + places_in(named(new_loader(socket, state))) == [it % 101 for it in range(rank, 102, 2)]


def test_a_save_ends_though_the_groups_store_is_frozen(up, tmp_path):
    run_group(tmp_path, save_while_the_store_is_frozen, [up(1).socket("w0")] * 2)


def checkpoint_while_the_store_is_paused(folder, rank, socket):
    _store.SAVE_PATIENCE_S = 0.2
    whole = rest_of(socket, {})
    (dataset := Places(socket)).set_epoch(0)
    serve = "import torch; print((s := torch.distributed.TCPStore('127.0.0.1', 0, 1, True)).port); input()"
    with Process([sys.executable, "-uc", serve], stdin=PIPE, stdout=PIPE) as server:
        store = dist.TCPStore("127.0.0.1", int(server.stdout.readline()))
        server.send_signal(signal.SIGSTOP)
        os.waitpid(server.pid, os.WUNTRACED)
        with patch.object(dist.distributed_c10d, "_get_default_store", lambda: store):
            state = {"data": dataset.state_dict(consumed=len(list(islice(dataset, 17))))}
    dcp.save(state, checkpoint_id=folder / "saved")
    dcp.load(state := {"data": Places(socket).state_dict(0)}, checkpoint_id=folder / "saved")
    try:
        assert rest_of(socket, state["data"]) == whole[17:]
    except reshuffle.PositionUnknown:
        (folder / "refused").touch()


def test_one_count_of_samples_serves_all_though_the_store_was_paused_in_the_save(up, tmp_path):
    run_group(tmp_path, partial(checkpoint_while_the_store_is_paused, tmp_path), [up(1).socket("w0")] * 2)
    with bug_shows():
        assert not (tmp_path / "refused").exists()


def save_on_one_rank(rank, socket):
    _counts.PATIENCE_S = _counts.GLANCE_S = 0.05
    whole = rest_of(socket, {})
    (dataset := Places(socket)).set_epoch(0)
    list(islice(DataLoader(dataset, 4), 5))
    by_steps = of_rank_0(None if rank else dataset.state_dict(consumed=16))
    if rank:  # comes too late, and with another count
        with pytest.raises(reshuffle.PositionUnknown, match="do not resume from that state"):
            dataset.state_dict(consumed=20)
    dist.barrier()
    with nullcontext() if rank else pytest.warns(UserWarning, match="only this rank"):
        packed = of_rank_0(None if rank else dataset.state_dict(consumed=17))

    assert rest_of(socket, by_steps) == whole[16:]
    with pytest.raises(reshuffle.PositionUnknown, match="on all ranks at once") if rank else nullcontext():
        assert rest_of(socket, packed) == whole[17:]


def test_one_ranks_count_serves_for_all_only_if_it_is_of_whole_batches(up, tmp_path):
    on_two_machines(up, tmp_path, save_on_one_rank)


def save_once_the_group_is_gone(folder, rank, socket):
    (dataset := Places(socket)).set_epoch(0)
    list(islice(DataLoader(dataset, 4), 5))
    dist.barrier()
    dist.destroy_process_group()
    with pytest.warns(UserWarning, match="only this rank"):
        packed = dataset.state_dict(consumed=17 + rank)
    by_steps = dataset.state_dict(consumed=16)
    dist.init_process_group("gloo", f"file://{folder}/again", rank=rank, world_size=2)
    whole = rest_of(socket, {})
    assert (rest_of(socket, of_rank_0(by_steps)), rest_of(socket, packed)) == (whole[16:], whole[17 + rank :])
    with pytest.raises(reshuffle.PositionUnknown) if rank else nullcontext():
        rest_of(socket, of_rank_0(packed))


def test_a_count_from_after_the_groups_end_serves_all_only_if_it_is_of_whole_batches(up, tmp_path):
    on_two_machines(up, tmp_path, partial(save_once_the_group_is_gone, tmp_path))
