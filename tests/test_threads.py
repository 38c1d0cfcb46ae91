"""`Dataset(threads=N)` gives what a dataset without threads gives, and has read it before it is asked."""

import gc
import json
import multiprocessing
import os
import pickle
import random
import signal
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from functools import partial
from itertools import chain, islice, pairwise
from pathlib import Path

import pytest
import torch
from torch.utils.data import DataLoader

import reshuffle
from cluster import PATIENCE_S, wait_until, write_corpus
from grid_runs import data_file
from reshuffle.torch import Dataset, Stream, collate_buffer


@pytest.fixture
def corpus(tmp_path):
    return write_corpus(tmp_path / "corpus", 701, 3000)


def dataset_at(cluster, epoch=0, **options):
    dataset = Dataset(cluster.socket("w0"), **{"tail": "uneven", "threads": 3} | options)
    dataset.set_epoch(epoch)
    return dataset


def batches(dataset, **options):
    return iter(DataLoader(dataset, **{"batch_size": 16, "collate_fn": list} | options))


def pairs_in(buffers):
    return [
        (key, bytes(data[start:end].numpy()))
        for data, offsets, keys in buffers
        for key, (start, end) in zip(keys, pairwise(offsets.tolist()), strict=True)
    ]


def batches_from_buffers(dataset, **options):
    return (pairs_in([it]) for it in batches(dataset, collate_fn=collate_buffer, **options))


either_way = pytest.mark.parametrize("batches", [batches, batches_from_buffers])


def planned(dataset, corpus):
    return [(key, corpus[key]) for key in dataset.part.keys]


def reading_threads():
    """{id: state}"""
    states = {}
    for task in Path("/proc/self/task").iterdir():
        with suppress(OSError):
            _, is_reading, rest = (task / "stat").read_text().partition("(reshuffle-read) ")
            states |= {task.name: rest[0]} if is_reading else {}
    return states


def bytes_read():
    return int(Path("/proc/self/io").read_text().split()[1])


def await_read_ahead(loader, corpus):
    """Returns the first batch, once the threads have read this small corpus to its end."""
    before, first = bytes_read(), next(loader)
    size = sum(map(len, corpus.values()))
    wait_until(lambda: bytes_read() - before >= size, "the threads have read ahead")
    # Lists and the lease count among those bytes, so the last run may still be under way.
    wait_until(lambda: set(reading_threads().values()) <= {"S"}, "the threads sleep")
    return first


def test_samples_are_read_before_they_are_asked_for_and_discarded_only_then(up, corpus):
    cluster, discarded = up(1), []
    dataset = dataset_at(cluster)
    dataset._discards.add = lambda part, positions, size: discarded.extend(positions)
    first = await_read_ahead(loader := batches(dataset), corpus)
    assert discarded == list(range(16))
    assert dataset.state_dict(16)["start"] == 16
    cluster.signal("w0", signal.SIGSTOP)
    data_file(cluster, "w0").write_bytes(b"")
    assert [*first, *chain(*loader)] == planned(dataset, corpus)
    assert discarded == list(range(len(corpus)))
    cluster.kill("w0")


def fail_on_some(key, sample):
    if len(sample) % 11 == 0:
        raise ValueError(key)
    return key, sample


@pytest.mark.parametrize("seed", range(8))
def test_any_way_of_reading_gives_what_it_gives_without_threads(up, tmp_path, seed):
    rng = random.Random(seed)
    write_corpus(tmp_path / "drawn", *rng.choice([(9001, 20), (901, 3000), (61, 400_000)]))
    cluster = up(1, "--readers", 4, corpus=tmp_path / "drawn")
    for _ in range(6):
        on_error = rng.choice(["raise", "skip", "replace"])
        options = {"tail": rng.choice(["drop", "pad", "uneven"]), "on_error": on_error, "max_errors": 9001}
        options |= {"transform": None if on_error == "raise" else fail_on_some, "discard": False}
        way = rng.choice(["batches", "sampler", "shuffled", "processes", "singly", "two at once"])
        size, threads = rng.choice([1, 3, 16, 300]), rng.choice([1, 2, 5])

        def read(threads, options=options, way=way, size=size):
            dataset = dataset_at(cluster, threads=threads, check_reads=False, **options)
            if way == "singly":
                return [dataset[it] for it in range(len(dataset))]
            if way == "sampler":
                return list(
                    batches(dataset, batch_size=1, batch_sampler=dataset.batch_sampler(4 * min(size, 15)))
                )
            if way == "two at once":
                with ThreadPoolExecutor() as pool:
                    return list(pool.map(list, [batches(dataset, batch_size=size + it) for it in range(2)]))
            order = {"shuffle": way == "shuffled", "generator": torch.Generator().manual_seed(seed)}
            return list(batches(dataset, batch_size=size + 7, num_workers=2 * (way == "processes"), **order))

        assert read(threads) == read(0) != [], (options, way, size)


@either_way
def test_damaged_samples_are_repaired(up, corpus, batches):
    dataset = dataset_at(cluster := up(1))
    with data_file(cluster, "w0").open("r+b") as file:
        contents = file.read()
        for position in [0, 17, 18, 300, 700]:
            os.pwrite(file.fileno(), bytes(32), contents.index(corpus[dataset.part.keys[position]][:32]))
    assert list(chain(*batches(dataset))) == planned(dataset, corpus)


@either_way
def test_compressed_rows_come_whole(up, tmp_path, batches):
    (folder := tmp_path / "rows").mkdir()
    lines = [json.dumps({"text": f"row {row} " * (20 + row % 97)}) + "\n" for row in range(900)]
    (folder / "rows.jsonl").write_text("".join(lines))
    dataset = dataset_at(up(1, corpus=folder))
    assert list(chain(*batches(dataset))) == list(zip(dataset.part.keys, dataset.part, strict=True))


@either_way
def test_an_early_start_and_rounds_on_a_small_disk_give_every_sample(up, corpus, batches):
    for flags in [["--rate", "16Mbit"], ["--readers", 2, "--rounds", 16, "--spare", 0]]:
        dataset = dataset_at(up(1, *flags), early_start=True)
        assert list(chain(*batches(dataset, batch_size=100))) == planned(dataset, corpus)
        dataset.set_epoch(1)
        assert list(chain(*batches(dataset, batch_size=100))) == planned(dataset, corpus)


@either_way
def test_a_worker_may_lose_its_disk_in_mid_epoch(up, tmp_path, batches):
    corpus = write_corpus(tmp_path / "large", 200, 100_000)
    dataset = dataset_at(cluster := up(1, corpus=tmp_path / "large"), threads=1)
    first = next(loader := batches(dataset))
    cluster.wipe("w0")
    assert [*first, *chain(*loader)] == planned(dataset, corpus)


def test_nothing_that_was_read_ahead_is_handed_over_once_the_slice_has_expired(up, corpus):
    dataset = dataset_at(cluster := up(1))
    await_read_ahead(loader := batches(dataset), corpus)
    cluster.epoch(1)
    with pytest.raises(reshuffle.SliceExpired):
        next(loader)


def test_a_fork_goes_on_from_where_the_threads_were_reading(up, corpus):
    dataset = dataset_at(up(1), check_reads=False)
    expected = planned(dataset, corpus)
    assert next(loader := batches(dataset)) == expected[:16]

    def go_on():
        assert list(chain(*loader)) == expected[16:]

    child = multiprocessing.get_context("fork").Process(target=go_on)
    child.start()
    go_on()
    child.join(PATIENCE_S)
    assert child.exitcode == 0
    assert pickle.loads(pickle.dumps(dataset))[5] == expected[5]


def test_the_threads_end_with_their_epoch_or_dataset(up):
    def own_threads():
        return len(reading_threads().keys() - of_earlier_tests)

    of_earlier_tests, dataset = reading_threads().keys(), dataset_at(up(1))
    for epoch in range(1, 4):
        next(batches(dataset))
        wait_until(lambda: own_threads() == 3, "only this epoch's threads run")
        dataset.set_epoch(epoch)
    next(batches(dataset))
    del dataset
    gc.collect()
    wait_until(lambda: own_threads() == 0, "the threads have ended")


def test_a_stream_reads_ahead_in_a_private_job(tmp_path, corpus):
    dataset = Dataset(corpus=tmp_path / "corpus", tail="uneven", threads=2)
    first = await_read_ahead(samples := iter(stream := Stream(dataset)), corpus)
    assert sorted([first, *islice(samples, len(corpus) - 1)]) == sorted(corpus.items())
    assert sorted(islice(samples, len(corpus))) == sorted(corpus.items())
    stream.close()


@pytest.mark.parametrize("threads", [-1, 1.5, "4", True, None, 10**6])
def test_a_bad_count_is_refused(threads):
    with pytest.raises(ValueError, match="threads is a whole number"):
        Dataset("no socket", tail="pad", threads=threads)


@pytest.mark.parametrize("processes", [0, 2])
def test_a_batch_comes_as_one_buffer(up, corpus, processes):
    dataset, found = dataset_at(up(1)), []
    for data, offsets, keys in batches(dataset, collate_fn=collate_buffer, num_workers=processes):
        assert (data.dtype, offsets[0], offsets[-1]) == (torch.uint8, 0, len(data))
        found += [(key, bytes(data[offsets[at] : offsets[at + 1]].numpy())) for at, key in enumerate(keys)]
    assert found == planned(dataset, corpus)


def test_a_buffer_takes_bare_and_empty_samples_and_refuses_other_items():
    data, offsets, keys = collate_buffer([b"", b"ab", b""])
    assert (data.tolist(), offsets.tolist(), keys) == ([97, 98], [0, 0, 2, 2], [])
    assert collate_buffer([b""]).offsets.tolist() == [0, 0]
    for items in [[("key", 3)], [b"a", ("key", b"a")], [(b"a", 3)], [torch.zeros(2)]]:
        with pytest.raises(TypeError, match="collate_buffer takes bytes"):
            collate_buffer(items)


def test_a_buffer_is_made_in_pinned_memory_but_not_in_a_loaders_process(monkeypatch):
    pinned = partial(collate_buffer, pin_memory=True)
    with pytest.raises(ValueError, match="cannot hand over pinned memory"):
        next(iter(DataLoader([b"a"], collate_fn=pinned, num_workers=1)))
    if not torch.cuda.is_available():
        asked, empty = [], torch.empty
        monkeypatch.setattr(
            torch, "empty", lambda *a, pin_memory, **k: asked.append(pin_memory) or empty(*a, **k)
        )
        monkeypatch.setattr(torch.Tensor, "pin_memory", lambda it: asked.append(True) or it)
    batch = pinned([b"ab"])
    assert batch.data.tolist() == [97, 98]
    assert (
        batch.data.is_pinned() and batch.offsets.is_pinned()
        if torch.cuda.is_available()
        else asked == [True] * 2
    )


def test_long_samples_that_the_cache_lacks_are_read_whole_and_a_damaged_one_is_repaired(up, tmp_path):
    corpus = write_corpus(tmp_path / "long", 300, 200_000)
    cluster = up(1, corpus=tmp_path / "long")
    dataset = dataset_at(cluster, discard=False)
    expected = planned(dataset, corpus)
    with data_file(cluster, "w0").open("r+b") as file:
        os.pwrite(file.fileno(), bytes(32), file.read().index(expected[250][1][:32]))
        os.fsync(file.fileno())
        os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
    assert list(chain(*batches(dataset))) == expected
    wait_until(lambda: cluster.worker_status("w0")["damaged_samples"] == 1, "the damage has been counted")
