"""Peeks on one rank, while the other ranks do something else."""

import os
import subprocess
import sys
import time
from functools import partial

import pytest
import torch.distributed as dist
from torch.utils.data import DataLoader

import reshuffle
from cluster import PATIENCE_S, free_port, in_parallel, run_group
from open_bugs import bug_shows
from reshuffle.torch import Dataset, EpochLoader
from test_replicas import goes_on_alone, key_of, sockets_of, split_loader, train


def new_loader(socket, elastic=False):
    return EpochLoader(
        DataLoader(Dataset(socket, tail="pad", transform=key_of, elastic=elastic, timeout=20), 4)
    )


def peek_alone(loader):
    assert dist.get_rank() or loader.peek()
    dist.barrier()


def peek_and_go_on(elastic, _rank, socket):
    loader = new_loader(socket, elastic)
    start, keys = loader.state_dict(), train(loader)
    # The peek takes every rank to the next epoch, and they come back by name or by a state.
    peek_alone(loader)
    assert train(loader) == keys
    peek_alone(loader)
    loader.load_state_dict(start)
    assert train(loader) == keys

    # A state that owes batches, with the next epoch named on the dataset.
    loader.set_epoch(0)
    list(loader)
    loader.commit(10, ahead=True)
    loader.set_epoch(1)
    state, loader = loader.state_dict(), new_loader(socket, elastic)
    loader.load_state_dict(state)
    loader.dataset.set_epoch(1)
    peek_alone(loader)
    assert next(iter(loader)) == keys[40:44]

    other = EpochLoader(DataLoader(loader.dataset, 4))
    loader.set_epoch(2)
    peek_alone(loader)
    assert (len(train(loader, epoch=2)), other.next_epoch) == (51, 0)


@pytest.mark.parametrize("elastic", [False, True])
def test_every_rank_reads_the_right_epoch_after_a_lone_peek(up, tmp_path, elastic):
    run_group(tmp_path, partial(peek_and_go_on, elastic), sockets_of(up(2)))


def peek_while_the_other_reads_on(rank, socket):
    keys = train(loader := new_loader(socket))
    dist.barrier()
    if rank:
        time.sleep(1.5)
        assert loader.dataset[0] == keys[0]
    peek_alone(loader)


def test_a_rank_keeps_its_slice_after_a_pass_until_it_waits_for_the_peek(up, tmp_path):
    run_group(tmp_path, peek_while_the_other_reads_on, sockets_of(up(2)))


def peek_at_another_epoch(rank, socket):
    keys = train(loader := new_loader(socket))
    loader.set_epoch(1 - rank)
    if rank == 0:
        with pytest.raises(reshuffle.Error, match="rank 1 is in another epoch"):
            loader.peek()
    dist.barrier()
    assert rank == 0 or loader.peek() == [keys[:4]]


def test_a_peek_that_a_waiting_rank_will_never_ask_for_raises(up, tmp_path):
    run_group(tmp_path, peek_at_another_epoch, sockets_of(up(2)))


def peek_from_different_checkpoints(states, rank, socket):
    (loader := new_loader(socket, elastic=True)).load_state_dict(states[rank])
    with pytest.raises(reshuffle.StateMismatch, match="from different points"):
        loader.peek()


def test_elastic_ranks_that_peek_from_different_checkpoints_raise(up, tmp_path):
    loader, states = new_loader(socket := up(1).socket("w0")), []
    for batches in 2, 4:
        train(loader, batches)
        states.append(loader.state_dict())
    run_group(tmp_path, partial(peek_from_different_checkpoints, states), [socket] * 2)


ENDS_WITH_NO_WORD = """
import sys, time, torch.distributed as dist
from torch.utils.data import DataLoader
from reshuffle.torch import Dataset, EpochLoader
dist.init_process_group("gloo")
batches = iter(loader := EpochLoader(DataLoader(Dataset(sys.argv[1], tail="pad"), 4)))
list(zip(range(int(sys.argv[2])), batches))
dist.barrier()
if dist.get_rank():
    sys.stdin.read()
    time.sleep(1.5)
"""


def outlive_rank_0(socket, program, batches):
    """The ranks' exit statuses, and their logs."""
    group = os.environ | {"MASTER_ADDR": "127.0.0.1", "MASTER_PORT": str(free_port()), "WORLD_SIZE": "2"}
    command = [sys.executable, "-c", program, socket, batches]
    pipes = {"stdin": subprocess.PIPE, "stderr": subprocess.PIPE, "text": True}
    ranks = [subprocess.Popen(command, env=group | {"RANK": rank}, **pipes) for rank in "01"]
    try:
        logs = [it.communicate(timeout=PATIENCE_S)[1] for it in ranks]
    finally:
        for it in ranks:
            it.kill()
    return [it.returncode for it in ranks], logs


@pytest.mark.parametrize("batches", ["99", "5"], ids=["after a pass", "within one"])
def test_a_rank_that_outlives_rank_0_prints_no_stack_trace(up, batches):
    statuses, logs = outlive_rank_0(up(1).socket("w0"), ENDS_WITH_NO_WORD, batches)
    assert (statuses, "TCPStore" in logs[1]) == ([0, 0], False), logs


@pytest.mark.slow
def test_a_rank_prints_no_stack_trace_if_rank_0_destroys_its_group_first(up):
    """It shows only if the listener looks at the store before its own rank ends."""
    program = ENDS_WITH_NO_WORD + "dist.destroy_process_group()"
    statuses, logs = outlive_rank_0(up(1).socket("w0"), program, "5")
    assert statuses == [0, 0], logs
    with bug_shows():
        assert "TCPStore" not in logs[1], logs[1]


def peek_in_a_split_model(folder, rank, socket):
    goes_on_alone(folder, rank, split_loader(socket).peek)


def test_one_rank_of_a_split_model_may_peek_before_the_others_have_come_to_the_epoch(up, tmp_path):
    run_group(tmp_path, partial(peek_in_a_split_model, tmp_path), [up(1).socket("w0")] * 2)
    with bug_shows():
        assert (tmp_path / "alone").exists()


PEEKS_AFTER_THE_OTHER_HAS_LEFT = """
import atexit, sys, threading, torch.distributed as dist, reshuffle
from torch.utils.data import DataLoader
from reshuffle.torch import Dataset, EpochLoader

def main():
    dist.init_process_group("gloo")
    list(loader := EpochLoader(DataLoader(Dataset(sys.argv[1], tail="pad", timeout=30), 4)))
    dist.barrier()
    if dist.get_rank() == int(sys.argv[2]):
        try:
            loader.peek()
        except reshuffle.Error as error:
            print(error)
    elif sys.argv[3] == "destroy":
        dist.destroy_process_group()

def refuse(_thread):
    raise RuntimeError("can't create new thread at interpreter shutdown")

main()
atexit.register(setattr, threading.Thread, "start", refuse)  # as Python 3.12.2 does
"""


@pytest.mark.parametrize(("peeker", "way"), [(0, "exit"), (1, "exit"), (0, "destroy")])
def test_a_lone_peek_raises_once_another_rank_has_left(up, peeker, way):
    """A destroyed group leaves a note only in torchrun's own store, which this test then hosts."""
    group = {"MASTER_ADDR": "127.0.0.1", "MASTER_PORT": str(port := free_port()), "WORLD_SIZE": "2"}
    agents_store = dist.TCPStore("127.0.0.1", port, is_master=True) if way == "destroy" else None
    group |= {"TORCHELASTIC_USE_AGENT_STORE": str(bool(agents_store)), "GLOO_SOCKET_IFNAME": "lo"}

    def run(place):
        rank, socket = place
        argv = [sys.executable, "-c", PEEKS_AFTER_THE_OTHER_HAS_LEFT, socket, str(peeker), way]
        variables = os.environ | group | {"RANK": str(rank)}
        return subprocess.run(argv, env=variables, capture_output=True, text=True, timeout=2 * PATIENCE_S)

    ranks = in_parallel(run, list(enumerate(sockets_of(up(2)))))
    assert f"rank {1 - peeker} has left without asking" in ranks[peeker].stdout, ranks
    assert [(it.returncode, "TCPStore" in it.stderr) for it in ranks] == [(0, False)] * 2, ranks


def peek_slowly_beside_an_unused_loader(rank, socket):
    train(loader := new_loader(socket))
    unused = new_loader(socket)
    ask = loader.dataset._ask

    def ask_slowly(*arguments):
        for _ in range(30):
            arguments[-1](reshuffle.Progress(1, 0, 0, 0, "the link"))
            time.sleep(0.1)
        return ask(*arguments)

    loader.dataset._ask = ask_slowly
    peek_alone(loader)
    assert unused.next_epoch == 0


def test_an_unused_loader_does_not_object_to_a_slow_peek(up, tmp_path):
    run_group(tmp_path, peek_slowly_beside_an_unused_loader, sockets_of(up(2)))


def peek_after_the_other_has_left(folder, rank, socket):
    train(loader := new_loader(socket))
    dist.barrier()
    if not rank:
        loader.dataset._timeout = 3
        try:
            loader.peek()
        except reshuffle.Error as error:
            (folder / type(error).__name__).touch()
    dist.destroy_process_group()
    dist.init_process_group("gloo", f"file://{folder}/again", rank=rank, world_size=2)  # for the rig's end


def test_a_lone_peek_does_not_wait_for_a_rank_that_has_destroyed_its_group(up, tmp_path):
    run_group(tmp_path, partial(peek_after_the_other_has_left, tmp_path), sockets_of(up(2)))
    with bug_shows():
        assert not (tmp_path / "Timeout").exists()
