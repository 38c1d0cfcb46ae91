"""A state says what its count is of, so a resume is exact or raises, whatever has changed since."""

import json
import pickle
import random
from collections import Counter
from functools import partial
from itertools import chain, islice
from pathlib import Path

import numpy as np
import pytest
import torch
import torch.distributed as dist
from torch.utils.data import DataLoader
from torchdata.stateful_dataloader import StatefulDataLoader
from torchdata.stateful_dataloader.sampler import RandomSampler

import reshuffle
from as_saved import only_as_saved
from cluster import in_parallel, output_of, wait_until, write_corpus
from pages import ROOT, code_blocks
from reshuffle.torch import Dataset, EpochLoader, Stream, load_loader_state
from test_stream_ranks import on_ranks

SAMPLES = 240

pytestmark = pytest.mark.filterwarnings("ignore")


def start(up, tmp_path, *flags):
    """Each call starts the same job, on machines that know nothing of the others' changes."""
    if not (tmp_path / "web").exists():
        write_corpus(tmp_path / "web", SAMPLES, 200)
    manifest = tmp_path / f"{len(list(tmp_path.glob('*.manifest')))}.manifest"
    source = "--source", f"web={tmp_path}/web", "--manifest", manifest
    output_of("index", *source)
    return up(1, *source, "--job", "changing", "--readers", 8, *flags, corpus=tmp_path)


def drop(job, numbers):
    (job.run / "keys").write_text("".join(f"web/class{it % 7}/{it}.bin\n" for it in numbers))
    job.command("corpus", "drop", "--keys", job.run / "keys")


def add(job):
    if not (folder := job.run.parent / "news").exists():
        write_corpus(folder, SAMPLES, 100)
    job.command("corpus", "add", f"news={folder}")


def number_of(key, _=None):
    return int(Path(key).stem) + 1000 * key.startswith("news")


def open_dataset(job, tail="pad", **options):
    return Dataset(job.socket("w0"), tail=tail, transform=number_of, **options)


def read(job, kind, state=None, stop=None, *, tail="pad", global_batch=None, epoch=0, local=None, **options):
    """The samples of `stop` batches, and the state after them."""
    dataset = open_dataset(job, tail, local=local)
    if tail == "uneven" and options.get("shuffle"):
        dataset.set_epoch(epoch)  # the sampler needs a length
    options |= {"batch_sampler": dataset.batch_sampler(global_batch)} if global_batch else {"batch_size": 8}
    loader = (StatefulDataLoader if "stateful" in kind else DataLoader)(dataset, collate_fn=list, **options)
    if kind in ("loader", "stream"):
        loader = EpochLoader(loader) if kind == "loader" else Stream(dataset)
    saver = dataset if "dataset" in kind else loader
    load = partial(load_loader_state, loader) if kind.endswith("stateful") else saver.load_state_dict
    calls = [lambda: state and load(state), lambda: kind == "stream" or dataset.set_epoch(epoch)]
    for call in reversed(calls) if kind.startswith("late") else calls:
        call()
    batches = [[it] if kind == "stream" else it for it in islice(loader, stop)]
    samples = list(chain(*batches))
    if kind in ("loader", "stream"):
        loader.commit(len(batches))
    saved = dataset.state_dict(len(samples)) if saver is dataset else saver.state_dict()
    return samples, pickle.loads(pickle.dumps(saved))


def assert_each_once(samples, without=(), padding=0):
    counts = Counter(it for it in samples if it not in without)
    assert counts.keys() == set(range(SAMPLES)) - set(without)
    assert counts.total() - len(counts) <= padding


SPAWNED = {"num_workers": 1, "multiprocessing_context": "spawn"}


@pytest.mark.parametrize(
    ("kind", "stop", "options"),
    [
        ("late dataset", 5, {}),
        ("stateful", None, {}),
        ("stateful", None, {"shuffle": True}),
        ("late stateful", 5, {}),
        ("stateful", 5, SPAWNED),
    ],
)
def test_a_job_that_has_lost_a_drop_refuses_a_state_however_it_is_loaded(up, tmp_path, kind, stop, options):
    drop(first := start(up, tmp_path), range(3))
    state = read(first, kind, stop=stop, **options)[1]
    with pytest.raises(reshuffle.StateMismatch, match="3 samples had been added or dropped"):
        read(start(up, tmp_path), kind, state, **options)


def test_the_refusal_lasts_until_those_very_samples_are_dropped(up, tmp_path):
    drop(first := start(up, tmp_path), range(3))
    dataset = open_dataset(second := start(up, tmp_path))
    dataset.load_state_dict(read(first, "dataset", stop=5)[1])
    for numbers in [0, 1, 7], [8, 9], [2, 10]:
        with pytest.raises(reshuffle.StateMismatch, match="added or dropped"):
            dataset.set_epoch(0)
        drop(second, numbers)
    dataset.set_epoch(0)
    assert len(dataset) == SAMPLES - 40


@pytest.mark.parametrize("is_released", [False, True])
@pytest.mark.parametrize("tail", ["drop", "uneven"])
def test_drops_may_be_repeated_as_one(up, tmp_path, tail, is_released):
    first, second = start(up, tmp_path), start(up, tmp_path)
    drop(first, range(20))
    drop(first, range(20, 30))
    state = read(first, "dataset", stop=9, tail=tail)[1]
    if is_released:
        second.epoch(0)
    drop(second, range(30))
    assert read(second, "dataset", state, tail=tail)[0] == read(first, "dataset", state, tail=tail)[0]


@pytest.mark.parametrize("kind", ["dataset", "loader", "stateful", "stream"])
def test_an_addition_that_is_repeated_for_another_epoch_refuses_a_count(up, tmp_path, kind):
    first = start(up, tmp_path)
    second = up(1, "--source", f"web={tmp_path}/web", "--job", "changing", "--readers", 8, corpus=tmp_path)
    first.epoch(0)
    add(first)
    second.command("corpus", "add", f"news={tmp_path}/news", "--on-disks-only")
    state = read(first, kind, stop=SAMPLES + 5 if kind == "stream" else 5, epoch=1)[1]
    with pytest.raises(reshuffle.StateMismatch, match="another order"):
        read(second, kind, state, 1, epoch=1)
    if kind != "stream":
        assert len(set(read(second, kind, read(first, kind, epoch=1)[1], epoch=2)[0])) == 2 * SAMPLES


@pytest.mark.parametrize(
    ("kind", "tail", "options"),
    [
        ("dataset", "drop", {}),
        ("late dataset", "drop", {"num_workers": 1}),
        ("loader", "drop", {}),
        ("stateful", "drop", {"shuffle": True}),
        ("stateful", "drop", {"shuffle": True, "num_workers": 2}),
        ("stateful", "uneven", {"shuffle": True}),
    ],
)
def test_drops_between_resumes_move_no_other_sample(up, tmp_path, kind, tail, options):
    job, trained, state, dropped = start(up, tmp_path), [], None, []
    for stop in 9, 9, None:
        samples, state = read(job, kind, state, stop, tail=tail, **options)
        assert set(samples).isdisjoint(dropped)
        trained += samples
        job.epoch(1)
        drop(job, dropped := range(len(dropped) + 20))
    assert_each_once(trained, range(40), padding=40 * (tail == "drop"))


@pytest.mark.parametrize(
    ("kind", "tail", "options"),
    [
        ("dataset", "drop", SPAWNED),
        ("late dataset", "drop", {}),
        ("loader", "drop", {}),
        ("dataset", "uneven", {}),
        ("stateful", "uneven", {"shuffle": True}),
    ],
)
def test_drops_before_and_within_the_saved_epoch_may_be_repeated_as_one(up, tmp_path, kind, tail, options):
    drop(job := start(up, tmp_path), range(20))
    trained, state = read(job, kind, stop=6, tail=tail, shuffle=options.get("shuffle"))
    for end, stop in (30, 6), (40, None):
        drop(job := start(up, tmp_path), range(end))
        samples, state = read(job, kind, state, stop, tail=tail, **options)
        assert min(samples) >= end
        trained += samples
    drop(job := start(up, tmp_path), range(20))
    assert set(trained) - set(range(40)) == set(read(job, "dataset", tail=tail)[0]) - set(range(40))
    assert len(trained) - len(set(trained)) <= 20 * (tail == "drop")


def test_a_state_lists_a_long_drop_only_near_another(up, tmp_path):
    def drop_rows(job, rows):
        (job.run / "keys").write_text("".join(f"web/rows.jsonl#{it}\n" for it in rows))
        job.command("corpus", "drop", "--keys", job.run / "keys")

    def resumed(job, state):
        (dataset := Dataset(job.socket("w0"), tail="drop")).load_state_dict(state)
        dataset.set_epoch(2)
        return dataset

    (tmp_path / "web").mkdir()
    (tmp_path / "web/rows.jsonl").write_text("".join(f'{{"id": {it}}}\n' for it in range(100_000)))
    rows = random.Random(0).sample(range(100_000), 40_000)
    drop_rows(first := start(up, tmp_path), rows[1000:])
    dataset = resumed(first, {})
    assert len(json.dumps(dataset.state_dict(5000))) < 2000
    drop_rows(first, rows[:1000])
    drop_rows(second := start(up, tmp_path), rows)
    wait_until(lambda: len(dataset.state_dict(5000)["job"]) > 2**14, "the state has both drops")
    loaders = (
        DataLoader(resumed(it, dataset.state_dict(5000)), 500, num_workers=1) for it in (first, second)
    )
    expected, batch = (next(iter(it)) for it in loaders)
    assert batch == expected


def test_a_drop_may_be_repeated_once_the_rest_of_its_epoch_has_been_refused(up, tmp_path):
    first, second = (start(up, tmp_path) for _ in range(2))
    drop(first, range(30))
    state = read(first, "dataset", stop=12, tail="drop")[1]
    with pytest.raises(reshuffle.StateMismatch, match="added or dropped"):
        read(second, "dataset", state)
    drop(second, range(30))
    assert read(second, "dataset", state)[0] == read(first, "dataset", state)[0]


def test_a_state_is_refused_if_one_of_many_drops_was_not_repeated(up, tmp_path):
    drop(first := start(up, tmp_path), range(200))
    state = read(first, "dataset", stop=1)[1]
    for forgotten in range(6):
        drop(second := start(up, tmp_path), set(range(210)) - {forgotten})
        with pytest.raises(reshuffle.StateMismatch, match="dropped"):
            read(second, "dataset", state, 1)
    second = start(up, tmp_path)
    for numbers in range(100, 200), [205], range(100):
        drop(second, numbers)
    read(second, "dataset", state, 1)


def test_a_state_of_0_3_0_from_after_a_drop_in_its_epoch_loses_nothing(up, tmp_path):
    dropped = read(job := start(up, tmp_path), "dataset", stop=3, tail="drop")[0]
    drop(job, dropped)
    trained, state = read(job, "dataset", stop=15, tail="drop")
    job.epoch(1)
    old = state | {"tail": "drop in 30", "job": state["job"].partition("+")[0] + "+24"}
    assert_each_once([*set(trained), *only_as_saved(read, job, "dataset", old, tail="drop")[0]], dropped)


@pytest.mark.parametrize("options", [{}, {"num_workers": 2}, {"num_workers": 2, "snapshot_every_n_steps": 7}])
def test_a_shuffling_loaders_finished_pass_resumes_in_a_shorter_epoch(up, tmp_path, options):
    state = read(job := start(up, tmp_path), "stateful", tail="drop", shuffle=True, **options)[1]
    drop(job, range(30))
    samples = read(job, "stateful", state, tail="drop", shuffle=True, epoch=1, **options)[0]
    assert sorted(samples) == sorted(read(job, "dataset", tail="drop", epoch=1)[0])


def test_a_finished_pass_keeps_the_generator_of_a_sampler_with_replacement(up, tmp_path):
    def open_loader():
        (dataset := open_dataset(job)).set_epoch(0)
        sampler = RandomSampler(dataset, replacement=True, generator=torch.Generator().manual_seed(1))
        return StatefulDataLoader(dataset, 8, sampler=sampler, collate_fn=list)

    job = start(up, tmp_path)
    list(unbroken := open_loader())
    load_loader_state(resumed := open_loader(), unbroken.state_dict())
    for loader in unbroken, resumed:
        loader.dataset.set_epoch(1)
    assert list(resumed) == list(unbroken)


def test_the_guides_place_without_pytorch_holds_across_a_drop(up, tmp_path):
    [code], guide = code_blocks(ROOT / "docs/readers.md", "python", "Without PyTorch"), {}
    exec(code, guide)
    part = (job := start(up, tmp_path)).epoch(0)["w0"]
    keys, place = list(part.keys), guide["place_after"](part, 85)
    drop(job, map(number_of, [*keys[:30], keys[81], keys[84], keys[85]]))
    part = job.epoch(0)["w0"]
    assert list(part.keys)[guide["start_at"](part, *place) :] == keys[86:]
    parts = up(2, "--readers", 8).epoch(0)
    with pytest.raises(ValueError, match="each machine's own"):
        guide["start_at"](parts["w1"], *guide["place_after"](parts["w0"], 5))


def test_a_drop_moves_no_sample_of_a_state_of_0_3_0(up, tmp_path):
    trained, state = read(job := start(up, tmp_path), "dataset", stop=15, tail="drop")
    job.epoch(1)
    drop(job, trained[:30])
    assert_each_once(trained + read(job, "dataset", state | {"tail": "drop in 30"}, tail="drop")[0])


@pytest.mark.parametrize("kind", ["dataset", "stateful"])
def test_under_uneven_one_ranks_state_serves_all_across_any_drops(up, tmp_path, kind):
    job, trained, state = start(up, tmp_path), [], None
    for stop in 2, 2, 2, None:
        on_rank = partial(read, job, kind, state, stop, tail="uneven")
        runs = in_parallel(lambda rank, on_rank=on_rank: on_rank(local=(rank, 3)), range(3))
        trained, state = trained + [it for samples, _ in runs for it in samples], runs[0][1]
        drop(job, runs[0][0][:5] + runs[1][0][:1])
    assert_each_once(trained)


@pytest.mark.parametrize(
    ("before", "after", "padding"),
    [
        ({"tail": "drop"}, {"tail": "uneven", "global_batch": 16}, 0),
        ({"tail": "drop"}, {"tail": "pad"}, 0),
        ({"tail": "drop"}, {"tail": "uneven"}, 0),
        ({"tail": "uneven", "global_batch": 8}, {"tail": "drop"}, 30),
    ],
)
def test_an_epoch_keeps_its_fillers_under_another_tail_or_sampler(up, tmp_path, before, after, padding):
    drop(job := start(up, tmp_path), range(30))
    whole, (trained, state) = read(job, "dataset", **before)[0], read(job, "dataset", stop=12, **before)
    for stop in 2, None:
        samples, state = read(job, "dataset", state, stop, **after)
        trained += samples
    assert set(trained) == set(whole)
    assert len(trained) - len(whole) <= padding


@pytest.mark.parametrize(("before", "after", "processes"), [(16, 32, 0), (32, 16, 2)])
def test_a_stateful_loader_resumes_with_another_global_batch(up, tmp_path, before, after, processes):
    job = start(up, tmp_path)
    trained, state = read(job, "stateful", stop=3, tail="uneven", global_batch=before, num_workers=processes)
    assert_each_once(trained + read(job, "stateful", state, tail="uneven", global_batch=after)[0])


def test_a_stateful_loaders_own_load_raises_unless_its_count_still_holds(up, tmp_path):
    job, own = start(up, tmp_path), "stateful, by its own method"
    with pytest.raises(reshuffle.StateMismatch, match="load_loader_state"):
        read(job, own, read(job, own, stop=3, global_batch=16)[1], global_batch=32)

    loader = StatefulDataLoader(dataset := open_dataset(job), 8)
    dataset.set_epoch(0)
    list(islice(loader, len(loader)))
    dataset.set_epoch(1)
    with pytest.raises(reshuffle.StateMismatch, match="load_loader_state"):
        read(job, own, loader.state_dict(), epoch=1)

    state = read(job, own, stop=3, tail="drop", shuffle=True)[1]
    with pytest.raises(reshuffle.StateMismatch, match="shuffle=True"):
        read(job, "stateful", state, tail="drop")
    job.epoch(1)
    drop(job, [0])
    with pytest.raises(reshuffle.StateMismatch, match="load_loader_state"):
        read(job, own, state, tail="drop", shuffle=True)


@pytest.mark.parametrize(("has_sampler", "processes"), [(False, 0), (True, 2)])
def test_a_count_holds_though_samples_were_dropped_while_their_reads_waited(
    up, tmp_path, has_sampler, processes
):
    write_corpus(tmp_path / "web", SAMPLES, 60_000)
    job = start(up, tmp_path, "--rounds", 6, "--spare", 0.25)
    bad = list(map(json.loads, job.command("slice", "--epoch", 0, "--worker", "w0").splitlines()))[200:203]
    dataset = open_dataset(job, "uneven")
    batches = {"batch_sampler": dataset.batch_sampler(8)} if has_sampler else {"batch_size": 8}
    dataset.set_epoch(0)
    for key in bad:
        (tmp_path / key).unlink()
    drop(job, dropped := list(map(number_of, bad)))
    trained = list(chain(*islice(DataLoader(dataset, collate_fn=list, num_workers=processes, **batches), 27)))
    assert len(trained) == 27 * 8 - 3
    state = dataset.state_dict(len(trained))
    assert has_sampler or state == dataset.state_dict(27 * 8)
    assert_each_once(
        trained + read(job, "dataset", state, tail="uneven", global_batch=8 * has_sampler)[0], dropped
    )


def lose_a_batchs_worth(up, tmp_path):
    write_corpus(tmp_path / "web", SAMPLES, 60_000)
    job = start(up, tmp_path, "--rounds", 6, "--spare", 0.25)
    bad = list(map(json.loads, job.command("slice", "--epoch", 0, "--worker", "w0").splitlines()))[202:206]
    (dataset := open_dataset(job, "uneven")).set_epoch(0)
    for key in bad:
        (tmp_path / key).unlink()
    drop(job, map(number_of, bad))
    return dataset


@pytest.mark.parametrize("workers", [2, 1])
def test_with_rounds_trainers_with_no_group_resume_from_unequal_counts(up, workers):
    job = up(workers, "--readers", 4, "--rounds", 2)

    def resume(rank):
        local = rank // workers, 2 // workers
        dataset = Dataset(job.socket(f"w{rank % workers}"), tail="pad", timeout=20, local=local)
        dataset.set_epoch(0)
        whole, state = len(dataset), dataset.state_dict(8 if rank else 4)
        dataset.set_epoch(1)
        dataset.load_state_dict(state)
        dataset.set_epoch(0)
        return whole - len(dataset)

    assert in_parallel(resume, range(2)) == [4, 8]


@pytest.mark.parametrize("kind", ["dataset", "loader", "stateful"])
@pytest.mark.parametrize("global_batch", [None, 16])
def test_with_rounds_trainers_resume_though_only_one_has_saved_since_a_resume(
    up, tmp_path, kind, global_batch
):
    write_corpus(tmp_path / "web", SAMPLES, 200)

    def launch(states, stop):
        job = start(up, tmp_path, "--rounds", 3)
        on_rank = partial(read, job, kind, stop=stop, global_batch=global_batch)
        return zip(*in_parallel(lambda rank: on_rank(states[rank], local=(rank, 2)), range(2)), strict=True)

    first, older = launch([None, None], 3)
    second, newer = launch(older, 2)
    third, _ = launch([older[0], newer[1]], None)
    assert_each_once(chain(*first, second[1], *third))


def test_with_readers_a_slices_checkpoint_is_refused_in_another_epoch(up, tmp_path):
    rest = (job := start(up, tmp_path)).connect("w0").epoch(0, from_step=12)
    saved = json.loads(json.dumps(rest.checkpoint))
    assert len(job.connect("w0").epoch(0, checkpoint=saved)) == len(rest)
    with pytest.raises(reshuffle.StateMismatch, match="only for epoch 0"):
        job.connect("w0").epoch(1, checkpoint=saved)


@pytest.mark.parametrize("readers", [(), ("--readers", 12)])
def test_the_jax_guides_resumes_on_other_machines_and_then_on_the_same(up, tmp_path, readers):
    write_corpus(tmp_path / "web", SAMPLES, 200)
    batch, trained = 6, []

    def launch(machines, steps, **rest):
        parts = list(up(machines, *readers, corpus=tmp_path / "web").epoch(0, **rest).values())
        trained.extend(it for part in parts for it in part.keys[batch * steps.start : batch * steps.stop])
        return parts

    part, _ = parts = launch(2, range(5))
    if readers:
        rest = {"from_step": min(it.steps[5 * batch] for it in parts)}
    else:
        rest = {
            "checkpoint": reshuffle.checkpoint(part.members, 5 * batch, after=part.checkpoint, job=part.job)
        }
    part, *_ = launch(3, range(4), **rest)
    checkpoint, *same = json.loads(json.dumps([part.checkpoint, part.job, part.members]))
    part, *_ = launch(3, range(4, 10), checkpoint=checkpoint)
    assert [part.job, part.members] == same
    assert_each_once(map(number_of, trained))
    assert "the steps done in it, `part.checkpoint`" in (ROOT / "docs/jax.md").read_text()


def test_the_jax_guides_whole_steps_repeat_nothing_in_an_epoch_with_holes(up, tmp_path):
    write_corpus(tmp_path / "web", SAMPLES + 5, 200)
    guide, trained, first = {"np": np}, [], 0
    exec(*code_blocks(ROOT / "docs/jax.md", "py"), guide)
    for machines, batches in (2, 3), (3, 2), (5, None):
        parts = up(machines, "--readers", 12, corpus=tmp_path / "web").epoch(0, from_step=first).values()
        end = 1 + max(part.steps[-1] for part in parts)
        for part in parts:
            taken = list(islice(guide["whole_steps"](part, first, end, 2), batches))
            trained += [part.keys[it] for positions, _ in taken for it in positions]
        first = taken[-1][1]
    assert sorted(map(number_of, trained)) == list(range(SAMPLES + 5))


def open_apart(socket, global_batch, state=None, tail="uneven"):
    dataset = Dataset(socket, tail=tail, transform=number_of, elastic=True, timeout=30)
    loader = EpochLoader(
        DataLoader(dataset, batch_sampler=dataset.batch_sampler(global_batch), collate_fn=list)
    )
    if state:
        loader.load_state_dict(state)
    loader.set_epoch(loader.next_epoch)
    return loader


def take(loader, batches=None):
    samples = []
    for batch, mark in islice(loader.marked(), batches):
        samples += batch
        loader.commit(mark)
    return samples


def resume_apart(rank, socket):
    """Returns the samples of each epoch that was resumed, and a gathered state."""
    loader = open_apart(socket, 16)
    trained = take(loader, 3 + 2 * rank)
    loader.gather()
    gathered = loader.state_dict()
    with pytest.raises(reshuffle.PositionUnknown, match="same global batch"):
        open_apart(socket, 24, gathered)
    epochs = [trained + take(open_apart(socket, 16, gathered))]

    # Each rank's own state: at the same batch, and with one rank at the epoch's end.
    for batches, global_batch in (3, 24), (15 - rank, 16):
        trained = take(loader := open_apart(socket, 16), batches)
        epochs.append(trained + take(open_apart(socket, global_batch, loader.state_dict())))

    loader = open_apart(socket, 16)
    loader.commit(len(list(islice(loader, 3 + rank))))
    with pytest.raises(reshuffle.StateMismatch, match="different points"):
        take(open_apart(socket, 16, loader.state_dict()))
    dist.barrier()
    return epochs, gathered


def test_ranks_that_stood_apart_resume_exactly_or_raise(up, tmp_path):
    job = start(up, tmp_path)
    (first, gathered), (second, _) = on_ranks(job, ["w0"] * 2, resume_apart)
    for samples in zip(first, second, strict=True):
        assert_each_once(chain(*samples))
    with pytest.raises(reshuffle.PositionUnknown, match="same number of machines and ranks"):
        open_apart(job.socket("w0"), 16, gathered)


def gather_with_no_mark(rank, socket):
    """Rank 0 saves. It has committed nothing, or ended its epoch in either way."""
    epochs = []
    for way in "nothing", "count", "end_epoch":
        loader, trained = open_apart(socket, 16), []
        loader.commit(0)
        loader.next_pass_length()
        if rank:
            trained = take(loader, 3)
        elif way != "nothing":
            trained = list(chain(*loader))
            loader.commit(15) if way == "count" else loader.end_epoch()
        loader.gather()
        dist.broadcast_object_list(states := [loader.state_dict()])
        epochs.append(trained + take(open_apart(socket, 16, states[0])))
    return epochs


def test_a_gathered_state_serves_all_though_its_rank_has_committed_no_mark(up, tmp_path):
    for samples in zip(*on_ranks(start(up, tmp_path), ["w0"] * 2, gather_with_no_mark), strict=True):
        assert_each_once(chain(*samples))


def test_trainers_with_no_group_notice_that_each_machine_has_a_job_of_its_own(up, monkeypatch):
    job = up(1)
    monkeypatch.setenv("RESHUFFLE_MACHINES", "1")
    monkeypatch.setenv("GROUP_WORLD_SIZE", "2")
    with pytest.raises(reshuffle.MembershipMismatch, match="--machines N"):
        open_dataset(job).set_epoch(0)
    open_dataset(job, local=(0, 1)).set_epoch(0)
