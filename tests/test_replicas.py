"""Loaders with a `dp_rank`, in a loop of the program's own."""

import json
import logging
import os
import random
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from itertools import chain, islice
from unittest.mock import patch

import numpy as np
import pytest
import torch
import torch.distributed as dist
from torch.utils.data import DataLoader

import reshuffle
from as_saved import switched_on
from cluster import PATIENCE_S, free_port, run_group, write_corpus
from cluster.ranks import gloo_threads, let_gloo_finish
from open_bugs import bug_shows
from reshuffle.torch import Dataset, EpochLoader, ValidationDataset, ValidationLoader, _listener
from reshuffle.torch._group import from_all_ranks
from reshuffle.torch._waits import wait_until

STAGES = 2


def key_of(key, _sample):
    return key


def split_loader(socket, dp_rank=0, state=None, batch_size=4, tail="pad", **options):
    dataset = Dataset(socket, tail=tail, transform=key_of, timeout=PATIENCE_S)
    loader = EpochLoader(DataLoader(dataset, batch_size, **options), dp_rank=dp_rank)
    if state:
        loader.load_state_dict(state)
    return loader


def train(loader, stop=None, epoch=0):
    loader.set_epoch(epoch)
    keys = []
    for number, batch in enumerate(islice(loader, stop), 1):
        keys += batch
        loader.commit(number)
    return keys


def sockets_of(job):
    return [job.socket(name) for name in job.workers]


def in_a_pipeline(sockets, order, state=None):
    """The loader of a (stages, replicas) mesh, on machines of two ranks in this order."""
    rank = dist.get_rank()
    return split_loader(sockets[order[rank // 2]], rank % (dist.get_world_size() // STAGES), state)


def of_all_replicas(keys):
    everyone = from_all_ranks(keys)
    replicas = everyone[: len(everyone) // STAGES]
    assert everyone == replicas * STAGES
    return sorted(chain(*replicas))


def as_of_0_3_0(state):
    workers = [["w0", "w1"], ["w0", "w2"], ["w1", "w2"]]
    return state | {"layout": json.dumps({"batch_size": 4, "workers": workers})}


def resume_in_other_orders(keys, orders, _rank, sockets):
    state, trained = None, []
    for order, stop in zip(orders, (3, 1, 1, None), strict=True):
        loader = in_a_pipeline(sockets, order, state)
        peeked, more = list(chain(*loader.peek(5))), train(loader, stop)
        assert more[:20] == peeked[: len(more)]
        state, trained = from_all_ranks(loader.state_dict())[0], trained + of_all_replicas(more)
    assert sorted(trained) == keys


@pytest.mark.parametrize("order", [[2, 1, 0], [0, 2, 1, 3]])
def test_a_split_model_resumes_on_its_machines_in_another_order(up, tmp_path, order):
    keys = sorted(write_corpus(tmp_path / "even", 192, 200))
    check = partial(resume_in_other_orders, keys, [sorted(order), order, order, sorted(order)])
    run_group(tmp_path, check, [sockets_of(up(len(order), corpus=tmp_path / "even"))] * 2 * len(order))


RANK_THAT_ENDS_ALONE = """
import json, pathlib, sys, time, torch.distributed as dist
from torch.utils.data import DataLoader
from reshuffle.torch import Dataset, EpochLoader
out, socket, delay = pathlib.Path(sys.argv[1]), sys.argv[2], float(sys.argv[3])
resumes = (out / "state").exists()
dist.init_process_group("gloo")
rank = dist.get_rank()
def collate(keys):
    time.sleep(delay)
    return keys
dataset = Dataset(socket, tail="pad", transform=lambda key, _: key, timeout=60)
loader, keys = EpochLoader(DataLoader(dataset, 4, collate_fn=collate), dp_rank=rank // 2), []
if resumes:
    loader.load_state_dict(json.loads((out / "state").read_text()))
loader.set_epoch(0)
for number, batch in enumerate(loader, 1):
    keys += batch
    loader.commit(number)
    if number == 3 and not resumes:
        break
if not resumes:
    state = loader.state_dict()
    if rank == 0:
        (out / "state").write_text(json.dumps(state))
    dist.barrier()
if rank % 2 == 0:
    (out / f"keys-{resumes}-{rank}").write_text(json.dumps(keys))
dist.destroy_process_group()
"""


def test_a_slow_replica_resumes_in_another_order_though_rank_0_ends_first(up, tmp_path):
    """Rank 0 hosts the store, and the replicas never meet, as in a pass that computes embeddings."""

    def launch(order, delay):
        group = {"MASTER_ADDR": "127.0.0.1", "MASTER_PORT": str(free_port()), "WORLD_SIZE": "6"}
        argv = ["timeout", "70", sys.executable, "-c", RANK_THAT_ENDS_ALONE, tmp_path]
        ranks = [
            subprocess.Popen(
                [*argv, job.socket(f"w{machine}"), str(delay * (rank == 5))],
                env=os.environ | group | {"RANK": str(rank), "GLOO_SOCKET_IFNAME": "lo"},
            )
            for rank, machine in enumerate(order)
        ]
        return [it.wait() for it in ranks]

    keys = sorted(write_corpus(tmp_path / "even", 48, 200))
    job = up(6, corpus=tmp_path / "even")
    launch("012345", 0)
    assert launch("012435", 8) == [0] * 6
    assert sorted(key for it in tmp_path.glob("keys-*") for key in json.loads(it.read_text())) == keys


def regroup_twice_in_a_round(keys, rank, socket):
    state, trained = None, []
    for dp_ranks, stop in ([0, 0, 0, 1, 1, 1], 1), ([0, 1, 0, 0, 1, 1], 1), ([0, 1, 0, 1, 1, 0], None):
        more = train(loader := split_loader(socket, dp_ranks[rank], state), stop)
        state, trained = from_all_ranks(loader.state_dict())[0], [*trained, *chain(*from_all_ranks(more))]
    assert sorted(trained) == sorted(keys * 3)


def test_a_state_from_a_round_that_other_replicas_began_resumes_too(up, tmp_path):
    check = partial(regroup_twice_in_a_round, list(write_corpus(tmp_path / "even", 96, 200)))
    run_group(tmp_path, check, sockets_of(up(6, corpus=tmp_path / "even")))


def resume_a_state_of_0_3_0(folder, order, rank, sockets):
    trained = train(loader := in_a_pipeline(sockets, [0, 1, 2]), 3)
    old = as_of_0_3_0(loader.state_dict())
    with pytest.raises(reshuffle.StateMismatch, match="does not say which ranks"):
        in_a_pipeline(sockets, order, old)
    with switched_on():
        trained += train(in_a_pipeline(sockets, [0, 1, 2], old))
    (folder / f"{rank}.json").write_text(json.dumps(of_all_replicas(trained)))


def check_a_state_of_0_3_0(up, folder, order):
    keys, check = write_corpus(folder / "even", 96, 200), partial(resume_a_state_of_0_3_0, folder, order)
    run_group(folder, check, [sockets_of(up(3, corpus=folder / "even"))] * 6)
    assert json.loads((folder / "0.json").read_text()) == sorted(keys)


def test_a_split_models_state_of_0_3_0_resumes_in_the_same_order(up, tmp_path):
    check_a_state_of_0_3_0(up, tmp_path, [0, 1, 2])


def test_a_split_models_state_of_0_3_0_resumes_in_another_order(up, tmp_path):
    check_a_state_of_0_3_0(up, tmp_path, [2, 1, 0])


def resume_apart(folder, rank, sockets):
    loader = in_a_pipeline(sockets, [0, 1, 2, 3])
    batches, marks = zip(*islice(loader.marked(), 2 + 2 * (rank // 2 % 2)), strict=True)
    loader.commit(marks[-1])
    loader.gather()
    outcomes = []
    for order in [0, 1, 2, 3], [0, 2, 1, 3]:
        try:
            rest = train(in_a_pipeline(sockets, order, loader.state_dict()))
            outcomes.append(of_all_replicas([*chain(*batches), *rest]))
        except reshuffle.PositionUnknown as error:
            outcomes.append(str(error))
    (folder / f"{rank}.json").write_text(json.dumps(outcomes))


def resumed_apart(up, folder):
    """All keys, and what comes of a resume in the same order and in another."""
    keys = sorted(write_corpus(folder / "even", 192, 200))
    run_group(folder, partial(resume_apart, folder), [sockets_of(up(4, corpus=folder / "even"))] * 8)
    return keys, *json.loads((folder / "0.json").read_text())


def test_replicas_that_stood_apart_resume_exactly_or_raise(up, tmp_path):
    keys, same, other = resumed_apart(up, tmp_path)
    assert same == keys
    assert other == keys or "in the order that they had" in other


def test_replicas_that_stood_apart_resume_in_another_order(up, tmp_path):
    keys, _, other = resumed_apart(up, tmp_path)
    with bug_shows():
        assert other == keys


def save_in_the_first_round(folder, epoch, _rank, socket):
    trained = train(loader := split_loader(socket, batch_size=32, tail="drop"), 1, epoch)
    (folder / "saved.json").write_text(json.dumps([trained, loader.state_dict()]))


def resume_after_a_drop(keys, trained, state, _rank, socket):
    rest = train(loader := split_loader(socket, 0, state, 32, "drop"))
    assert sorted(chain(trained, rest, *from_all_ranks(loader.dataset.dropped_keys))) == keys


def saved_in_the_first_round(job, folder, epoch=0):
    folder.mkdir()
    run_group(folder, partial(save_in_the_first_round, folder, epoch), sockets_of(job))
    return json.loads((folder / "saved.json").read_text())


def drop(job, keys):
    (job.run / "keys").write_text("\n".join(keys))
    job.command("corpus", "drop", "--keys", job.run / "keys", "--on-disks-only")
    job.epoch(1)


@pytest.mark.parametrize("rounds", [1, 2])
def test_a_drop_moves_no_other_sample_of_a_state_from_the_first_round(up, tmp_path, rounds):
    keys = sorted(write_corpus(tmp_path / "web", 321, 200))
    job = up(2, "--readers", 8, "--rounds", rounds, corpus=tmp_path / "web")
    trained, state = saved_in_the_first_round(job, tmp_path / "first")
    drop(job, trained[:8])
    run_group(tmp_path, partial(resume_after_a_drop, keys, trained, state), sockets_of(job))


def refuse_another_order(state, _rank, socket):
    with pytest.raises(reshuffle.StateMismatch, match="another order"):
        train(split_loader(socket, 0, state, 32, "drop"), epoch=1)


def test_an_addition_to_its_epoch_refuses_a_state_from_the_first_round(up, tmp_path):
    for name, size in ("web", 200), ("news", 100):
        write_corpus(tmp_path / name, 240, size)
    flags = "--source", f"web={tmp_path}/web", "--job", "changing", "--readers", 8
    first, second = (up(2, *flags, corpus=tmp_path) for _ in range(2))
    first.epoch(0)
    for job in first, second:
        job.command("corpus", "add", f"news={tmp_path}/news", "--on-disks-only")
    _, state = saved_in_the_first_round(first, tmp_path / "first", epoch=1)
    run_group(tmp_path, partial(refuse_another_order, state), sockets_of(second))


def test_dropped_keys_names_the_neighbour_of_a_filler_that_was_dropped(up, tmp_path):
    keys = sorted(write_corpus(tmp_path / "web", 321, 200))
    job = up(1, "--readers", 8, "--rounds", 2, corpus=tmp_path / "web")
    trained = train(loader := split_loader(job.socket("w0"), None, None, 32, "drop"), 6)
    state = loader.state_dict()
    drop(job, trained)
    rest = train(loader := split_loader(job.socket("w0"), None, state, 32, "drop"))
    assert sorted(trained + rest + loader.dataset.dropped_keys) == keys


def with_validation(up, folder):
    for name, samples, size in ("train", 64, 200), ("val", 16, 100):
        write_corpus(folder / "both" / name, samples, size)
    return up(1, "--validation", "val", corpus=folder / "both").socket("w0")


def make_loaders_before_the_group(rank, folder, socket):
    os.environ.update(LOCAL_RANK=str(rank), LOCAL_WORLD_SIZE="2")
    own, shared = (
        [split_loader(socket, it), ValidationLoader(DataLoader(ValidationDataset(socket), 4), dp_rank=it)]
        for it in (rank, 0)
    )
    dist.init_process_group("gloo", f"file://{folder}/rendezvous", rank=rank, world_size=2)
    assert [len(list(it)) for it in own] == [8, 2]
    shared[0].dataset.set_epoch(0)
    errors = []
    for loader in shared if rank else ():
        try:
            next(iter(loader))
        except reshuffle.Error as error:
            errors.append(str(error))
    dist.barrier()
    assert ["both have dp_rank=0" in it for it in errors] == [True, True] * rank
    let_gloo_finish()


def test_loaders_from_before_the_process_group_raise_only_if_ranks_share_a_dp_rank(up, tmp_path):
    torch.multiprocessing.spawn(make_loaders_before_the_group, (tmp_path, with_validation(up, tmp_path)), 2)


def draw_in_the_loop(_rank, socket):
    torch.manual_seed(0)
    persistent = {"num_workers": 1, "persistent_workers": True, "multiprocessing_context": "fork"}
    for options in {}, persistent:
        loader = split_loader(socket, **options)
        for epoch in range(2):
            loader.set_epoch(epoch)
            first, second = from_all_ranks([torch.rand(1).item() for _ in loader])
            assert first == second


def test_a_replicas_ranks_with_one_seed_draw_the_same_numbers(up, tmp_path):
    run_group(tmp_path, draw_in_the_loop, [up(1).socket("w0")] * 2)


def validate_often(_rank, socket):
    training, validation = split_loader(socket), DataLoader(ValidationDataset(socket), 4)
    threads = len(gloo_threads())
    for _ in training:
        assert len(list(ValidationLoader(validation, dp_rank=0))) == 4
    assert len(gloo_threads()) <= threads + 4


def test_each_new_validation_loader_frees_the_process_group_of_the_last(up, tmp_path):
    run_group(tmp_path, validate_often, [with_validation(up, tmp_path)] * 2)


def resume_with_no_batch_left(rank, socket):
    train(loader := split_loader(socket, drop_last=True), 24)
    loader = split_loader(socket, 0, loader.state_dict(), 8, drop_last=True)
    time.sleep(2 * rank)
    assert (train(loader), len(train(loader, epoch=1))) == ([], 96)


def test_a_late_rank_does_not_take_its_replica_back_to_an_empty_rest(up, tmp_path):
    run_group(tmp_path, resume_with_no_batch_left, [up(1).socket("w0")] * 2)


def skip_a_bad_batch(rank, socket):
    faults = [OSError("a bad image")] * rank

    def collate(keys):
        if faults:
            raise faults.pop()
        return keys

    whole = train(split_loader(socket))
    (loader := split_loader(socket, collate_fn=collate)).set_epoch(0)
    next(batches := iter(loader))
    with pytest.raises(OSError, match="a bad image"):
        next(batches)
    next(batches)
    loader.commit(2)
    assert train(split_loader(socket, 0, from_all_ranks(loader.state_dict())[0])) == whole[12:]


def test_any_ranks_state_serves_the_only_replica_after_a_batch_has_raised(up, tmp_path):
    run_group(tmp_path, skip_a_bad_batch, sockets_of(up(2)))


def goes_on_alone(folder, rank, call):
    """Notes whether rank 0 gets through the call while rank 1 waits for it. Rank 1 then makes it too."""
    if rank and wait_until((folder / "called").exists, 3):
        (folder / "alone").touch()
    call()
    (folder / "called").touch()


def fetch_stage_by_stage(folder, rank, socket):
    batches = iter(split_loader(socket))
    list(islice(batches, 3))
    goes_on_alone(folder, rank, partial(next, batches))


def test_a_rank_may_fetch_a_batch_before_the_rest_of_its_replica(up, tmp_path):
    run_group(tmp_path, partial(fetch_stage_by_stage, tmp_path), sockets_of(up(2)))
    with bug_shows():
        assert (tmp_path / "alone").exists()


def peek_past_an_owed_batch(folder, rank, socket):
    list(loader := split_loader(socket))
    loader.commit(len(loader) - 1, ahead=True)
    (loader := split_loader(socket, 0, loader.state_dict())).set_epoch(1)
    loader.next_pass_length()
    goes_on_alone(folder, rank, partial(loader.peek, 2))


def test_one_rank_may_peek_past_the_batches_that_a_resume_owes(up, tmp_path):
    run_group(tmp_path, partial(peek_past_an_owed_batch, tmp_path), [up(1).socket("w0")] * 2)
    assert (tmp_path / "alone").exists()


def draw_beside_a_random_transform(folder, rank, socket):
    def draw(*_):
        return torch.rand(1, dtype=torch.float64).item(), random.random(), np.random.rand()

    for seed in torch.manual_seed, random.seed, np.random.seed:
        seed(0)
    loader = EpochLoader(
        DataLoader(Dataset(socket, tail="pad", transform=draw), 4, collate_fn=list), dp_rank=0
    )
    steps = [(batch, draw()) for _ in range(2) for batch in loader]
    (folder / f"{rank}.json").write_text(json.dumps(steps))
    in_transform = [it for batch, _ in steps for sample in batch for it in sample]
    assert len(set(in_transform)) == 2 * 101 * 3, "each sample of each epoch has other draws"


def test_a_replicas_ranks_draw_the_same_numbers_beside_a_random_transform(up, tmp_path):
    run_group(tmp_path, partial(draw_beside_a_random_transform, tmp_path), [up(1).socket("w0")] * 2)
    assert (tmp_path / "0.json").read_text() == (tmp_path / "1.json").read_text()


def make_a_loader_between_groups(folder, rank, socket):
    dataset = Dataset(socket, tail="pad", transform=key_of)
    dist.barrier()
    dist.destroy_process_group()
    with pytest.raises(reshuffle.MembershipMismatch, match="make a new dataset"):
        EpochLoader(DataLoader(dataset, 4), dp_rank=0)
    dist.init_process_group("gloo", f"file://{folder}/second-group", world_size=2, rank=rank)
    (folder / f"{rank}.json").write_text(json.dumps(train(split_loader(socket))))


def test_a_loader_from_between_two_process_groups_follows_its_dp_rank(up, tmp_path):
    run_group(tmp_path, partial(make_a_loader_between_groups, tmp_path), sockets_of(up(2)))
    assert (tmp_path / "0.json").read_text() == (tmp_path / "1.json").read_text()


def read_a_bare_iterator(_rank, socket):
    class Bare(DataLoader):
        def __iter__(self):
            return type("Iterator", (), {"__next__": super().__iter__().__next__})()

    loader = EpochLoader(Bare(Dataset(socket, tail="pad", transform=key_of), 4), dp_rank=0)
    assert train(loader) == train(split_loader(socket))


def test_a_split_models_loader_may_have_an_iterator_with_only_next(up, tmp_path):
    run_group(tmp_path, read_a_bare_iterator, [up(1).socket("w0")] * 2)


def regroup_with_large_batches(keys, rank, socket):
    trained = train(first := split_loader(socket, rank // 2), 1)
    loader = split_loader(socket, rank % 2, first.state_dict(), collate_fn=lambda it: (it, bytes(5 << 20)))
    with patch.object(dist, "new_group", side_effect=AssertionError("a pass has made a group")):
        trained += chain(*train(loader)[::2])
    assert sorted(chain(*from_all_ranks(trained))) == sorted(keys * 2)


def test_a_regrouped_pass_makes_no_group_since_it_may_run_on_a_thread(up, tmp_path):
    check = partial(regroup_with_large_batches, list(write_corpus(tmp_path / "even", 48, 200)))
    run_group(tmp_path, check, sockets_of(up(4, corpus=tmp_path / "even")))


def three_draws(*_):
    return torch.rand(1, dtype=torch.float64).item(), random.random(), np.random.rand()


def draw_on_several_readers(rank, socket):
    def draws(dp_rank, seeds=(0, 0, 0), **options):
        for seed, value in zip((torch.manual_seed, random.seed, np.random.seed), seeds, strict=True):
            seed(value)
        dataset = Dataset(socket, tail="pad", transform=three_draws)
        loader = EpochLoader(DataLoader(dataset, 4, collate_fn=list, **options), dp_rank=dp_rank)
        loader.set_epoch(0)
        return list(zip(*chain(*loader), strict=True))

    for options in {}, {"num_workers": 1, "multiprocessing_context": "fork"}:
        for dp_rank, replicas in (0, 1), (rank // 2, 2):
            everyone = from_all_ranks(list(chain(*draws(dp_rank, **options))))
            assert len(set(chain(*everyone))) == replicas * len(everyone[0]) == 3 * 102
    first = draws(0)
    assert draws(0) == first
    assert [new == old for new, old in zip(draws(0, (0, 1, 0)), first, strict=True)] == [True, False, True]
    assert [new == old for new, old in zip(draws(0, (0, 0, 1)), first, strict=True)] == [True, True, False]


def test_no_two_readers_share_a_transforms_draws_and_each_seed_counts(up, tmp_path):
    run_group(tmp_path, draw_on_several_readers, sorted(sockets_of(up(2)) * 2))


def draws_after_a_pass(socket, prefetcher, transform=three_draws, **options):
    torch.manual_seed(0)
    loader = EpochLoader(
        DataLoader(Dataset(socket, tail="pad", transform=transform), 4, **options), dp_rank=0
    )
    loader.set_epoch(0)
    assert len(prefetcher.submit(list, loader).result() if prefetcher else list(loader)) == 26
    return set(from_all_ranks(torch.rand(1).item()))


def draw_beside_a_prefetchers_thread(_rank, socket):
    with ThreadPoolExecutor(1) as thread:
        assert len(thread.submit(draws_after_a_pass, socket, None).result()) == 1, "the whole loop is there"
        with pytest.raises(reshuffle.Error, match="give the DataLoader num_workers=1"):
            draws_after_a_pass(socket, thread)
        dist.barrier()
        for options in {"transform": key_of}, {"num_workers": 1, "multiprocessing_context": "fork"}:
            assert len(draws_after_a_pass(socket, thread, **options)) == 1


def test_a_replicas_ranks_draw_the_same_numbers_on_any_thread_or_raise(up, tmp_path):
    run_group(tmp_path, draw_beside_a_prefetchers_thread, [up(1).socket("w0")] * 2)


def wait_for_a_stage(folder, rank, socket):
    _listener.WARN_EVERY_S, log = 1, folder / "log0"
    logging.getLogger("reshuffle").addHandler(logging.FileHandler(folder / f"log{rank}"))
    list(islice(batches := iter(split_loader(socket)), 3))
    assert not rank or wait_until(lambda: "microbatches" in log.read_text(), PATIENCE_S)
    next(batches)


def test_a_long_wait_for_the_rest_of_a_replica_is_logged_with_its_way_on(up, tmp_path):
    run_group(tmp_path, partial(wait_for_a_stage, tmp_path), sockets_of(up(2)))
