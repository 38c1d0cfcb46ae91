"""Every rank hears that one has skipped a batch, so that a state is right with no store and no group."""

import copy
import gc
import os
import signal
import threading
import time
from datetime import timedelta
from functools import partial
from itertools import islice
from unittest.mock import Mock, patch

import pytest
import torch.distributed as dist

import reshuffle
from cluster import run_group, wait_until
from loop_judge import new_loader
from reshuffle.torch import _listener
from reshuffle.torch._group import from_all_ranks
from test_epoch_loader import passing_over_errors, raising_at

pytestmark = pytest.mark.filterwarnings("ignore")


def take_steps(loader):
    loader.set_epoch(0)
    for number, _ in enumerate(islice(passing_over_errors(loader), 4), 1):
        dist.barrier()
        loader.commit(number)


def is_for_one_rank(loader):
    return "ranks" in loader.state_dict()["dataset"].replace("local_ranks", "")


def save_as_survivors(folder, skipper, rank, socket):
    loader = new_loader(socket, batch_size=4, collate_fn=raising_at(*[16 + skipper] * (rank == skipper)))
    if skipper == 0:  # a copy hears too, once the original is gone
        loader = copy.deepcopy(loader)
    take_steps(loader)
    dist.barrier()
    dist.destroy_process_group()
    with_no_group = loader.state_dict()
    dist.init_process_group("gloo", f"file://{folder}/again", rank=rank, world_size=2)
    assert loader.state_dict() == with_no_group
    others = from_all_ranks(with_no_group)[1 - rank]
    if skipper < 0:
        new_loader(socket, others)
    else:
        with pytest.raises(reshuffle.PositionUnknown, match="a batch that raised"):
            new_loader(socket, others)


@pytest.mark.parametrize("skipper", [-1, 0, 1])
def test_a_state_serves_other_ranks_only_if_none_had_skipped_though_the_group_is_gone(up, tmp_path, skipper):
    run_group(tmp_path, partial(save_as_survivors, tmp_path, skipper), [up(1).socket("w0")] * 2)


def skip_while_the_other_is_paused(rank, socket):
    """The paused rank's listener also wakes later than its loop."""
    _listener.PATIENCE_S, hear = 2, _listener.Listener._hear
    pids = from_all_ranks(os.getpid())

    def collate(items):
        if rank and items[0]["x"] == 25:
            os.kill(pids[0], signal.SIGSTOP)
            threading.Timer(3, os.kill, (pids[0], signal.SIGCONT)).start()
            raise OSError("a bad sample")
        return items

    with patch.object(_listener.Listener, "_hear", lambda self: time.sleep(0.3) or hear(self)):
        take_steps(loader := new_loader(socket, batch_size=4, collate_fn=collate))
        assert is_for_one_rank(loader)


def test_a_rank_that_was_paused_during_a_skip_hears_of_it_by_its_next_commit(up, tmp_path):
    run_group(tmp_path, skip_while_the_other_is_paused, [up(1).socket("w0")] * 2)


def skip_while_the_other_has_no_threads(rank, socket):
    loader = new_loader(socket, batch_size=4, collate_fn=raising_at(17))
    loader.set_epoch(0)
    loader.next_pass_length()
    if rank == 0:
        listener, start, refusals = (
            _listener.Listener.of(loader.dataset._known_group),
            threading.Thread.start,
            [],
        )

        def start_unless_listening(thread):
            if threading.current_thread() is listener._thread:
                refusals.append(thread)
                raise RuntimeError("can't start new thread")
            start(thread)

        with patch.object(threading.Thread, "start", start_unless_listening):
            wait_until(lambda: refusals, "the listener to look")
    dist.barrier()
    take_steps(loader)
    assert is_for_one_rank(loader)


def test_a_rank_that_was_short_of_threads_still_hears_of_a_skip(up, tmp_path):
    run_group(tmp_path, skip_while_the_other_has_no_threads, [up(1).socket("w0")] * 2)


def restart_on_one_store(folder, rank, socket):
    store = dist.FileStore(str(folder / "store"), 2)
    for attempt, bad in enumerate([[17], []]):
        dist.barrier()
        dist.destroy_process_group()
        dist.init_process_group("gloo", f"file://{folder}/group{attempt}", rank=rank, world_size=2)
        with patch.object(dist.distributed_c10d, "_get_default_store", lambda: store):
            take_steps(loader := new_loader(socket, batch_size=4, collate_fn=raising_at(*bad)))
            assert is_for_one_rank(loader) == bool(bad)


def test_a_new_group_hears_nothing_of_an_earlier_one_in_the_same_store(up, tmp_path):
    run_group(tmp_path, partial(restart_on_one_store, tmp_path), [up(1).socket("w0")] * 2)


def skip_with_a_loader_from_before_the_group(folder, rank, socket):
    dist.barrier()
    dist.destroy_process_group()
    os.environ.update(LOCAL_RANK=str(rank), LOCAL_WORLD_SIZE="2")
    loader = new_loader(socket, batch_size=4, collate_fn=raising_at(17))
    dist.init_process_group("gloo", f"file://{folder}/again", rank=rank, world_size=2)
    take_steps(loader)
    assert is_for_one_rank(loader)


def test_a_loader_from_before_the_process_group_hears_of_a_skip_too(up, tmp_path):
    run_group(tmp_path, partial(skip_with_a_loader_from_before_the_group, tmp_path), [up(1).socket("w0")] * 2)


def rest_with_no_loader(_rank, socket):
    take_steps(loader := new_loader(socket, batch_size=4))
    listener = _listener.Listener.of(loader.dataset._known_group)
    del loader
    gc.collect()
    time.sleep(2 * listener.pause_s)
    with patch.object(listener, "_hear") as hear:
        time.sleep(3 * listener.pause_s)
    assert not hear.called


def test_a_rank_with_no_loader_left_makes_no_call_to_a_store_that_may_have_gone(up, tmp_path):
    run_group(tmp_path, rest_with_no_loader, [up(1).socket("w0")] * 2)


def skip_while_the_store_is_silent(rank, socket):
    loader, woken = new_loader(socket, batch_size=4, collate_fn=raising_at(1)), threading.Event()
    loader.set_epoch(0)
    loader.next_pass_length()
    silent = Mock(timeout=timedelta(seconds=30), add=lambda *_: woken.wait(60), check=lambda _: False)
    if rank:
        board = _listener.Listener.of(loader.dataset._known_group).board
        dist.distributed_c10d._set_pg_timeout(timedelta(seconds=1))
        with pytest.raises(OSError, match="a bad sample"):
            next(batches := iter(loader))
        with patch.object(board, "own_connection", silent), pytest.raises(RuntimeError, match="for 1 s"):
            next(batches)
        dist.distributed_c10d._set_pg_timeout(timedelta(seconds=60))
        woken.set()


def test_a_skip_fails_like_a_collective_call_if_the_store_is_silent(up, tmp_path):
    run_group(tmp_path, skip_while_the_store_is_silent, [up(1).socket("w0")] * 2)
