"""A loader with `collate_buffer` reads straight into its tensors, and gives what the copy would give."""

import gc
import multiprocessing
from functools import partial
from itertools import islice, pairwise, product

import pytest
import torch
from torch.utils.data import DataLoader, Subset

import reshuffle
from cluster import PATIENCE_S, write_corpus
from reshuffle import _native
from reshuffle.torch import Dataset, EpochLoader, _in_place, collate_buffer
from test_threads import dataset_at, pairs_in, planned


@pytest.fixture
def corpus(tmp_path):
    return write_corpus(tmp_path / "corpus", 701, 3000)


@pytest.fixture
def copies(monkeypatch):
    """The sizes of the batches that were copied. Even small tensors use the memory of earlier ones."""
    sizes, join_into = [], _native.join_into
    monkeypatch.setattr(_native, "join_into", lambda it, *to: sizes.append(len(it)) or join_into(it, *to))
    monkeypatch.setattr(_in_place, "LEAST_KEPT_BYTES", 1)
    return sizes


def buffers(dataset, batch_size=16, **options):
    return iter(DataLoader(dataset, batch_size, collate_fn=collate_buffer, **options))


@pytest.mark.parametrize("threads", [0, 3])
def test_no_batch_is_copied_also_after_a_peek_or_on_a_resume(up, corpus, copies, threads):
    dataset = dataset_at(cluster := up(1), tail="pad", threads=threads)
    next(buffers(dataset))
    first = pairs_in(islice(buffers(dataset), 5))
    resumed = Dataset(cluster.socket("w0"), tail="pad", threads=threads)
    resumed.load_state_dict(dataset.state_dict(80))
    (loader := EpochLoader(DataLoader(resumed, 16, collate_fn=collate_buffer))).set_epoch(0)
    assert (first + pairs_in(loader), copies) == (planned(dataset, corpus), [])


def test_memory_is_used_again_but_never_while_a_view_of_it_lives(up, corpus, copies):
    dataset, kept, addresses = dataset_at(up(1), threads=1), [], set()
    for number, (data, _, _) in enumerate(buffers(dataset, 4)):
        addresses.add(data.data_ptr())
        if number % 20 == 0:
            kept.append((data[1:].numpy(), data[1:].clone()))
    del dataset, data
    gc.collect()
    assert all(torch.equal(torch.from_numpy(view), copy) for view, copy in kept)
    assert len(addresses) < number / 2


def test_two_batches_of_large_samples_are_read_ahead(up, monkeypatch):
    sizes, allocate = [], _in_place._allocate
    monkeypatch.setattr(_in_place, "_allocate", lambda *given: sizes.append(given[-1]) or allocate(*given))
    next(buffers(dataset_at(up(1, corpus="synthetic:samples=40,size=600000"), threads=1), 8))
    assert sizes == [8 * 600_000] * 3


def test_batches_of_other_sizes_than_expected_are_right(up, corpus, copies):
    dataset = dataset_at(up(1))
    sampler = [list(range(*it)) for it in pairwise([0, 16, 32, 40, 41, 100, 701])]
    assert pairs_in(buffers(dataset, 1, batch_sampler=sampler)) == planned(dataset, corpus)


def test_a_wrapper_a_subclass_and_a_transform_see_ordinary_items(up, corpus, copies):
    class Reversing(Dataset):
        def __getitems__(self, indices):
            (items := super().__getitems__(indices)).reverse()
            return items

    dataset = dataset_at(cluster := up(1), discard=False)
    (reversing := Reversing(cluster.socket("w0"), tail="uneven", threads=3)).set_epoch(0)
    cut = dataset_at(cluster, transform=lambda key, sample: (key, sample[:1]))
    first = planned(dataset, corpus)[:16]
    assert pairs_in([next(buffers(Subset(dataset, range(32))))]) == first
    assert pairs_in([next(buffers(reversing))]) == first[::-1]
    assert pairs_in([next(buffers(cut))]) == [(key, sample[:1]) for key, sample in first]
    assert copies == [16] * 3


def test_a_batch_is_read_into_pinned_memory(up, corpus, copies, monkeypatch):
    asked, empty = [], torch.empty

    def noting_empty(*size, pin_memory=False, **options):
        asked.extend([True] * pin_memory)
        return empty(*size, **options)

    monkeypatch.setattr(torch, "empty", noting_empty)
    monkeypatch.setattr(torch.Tensor, "pin_memory", lambda it: it)
    loader = DataLoader(dataset := dataset_at(up(1)), 16, collate_fn=partial(collate_buffer, pin_memory=True))
    assert (pairs_in(loader), copies, len(asked)) == (planned(dataset, corpus), [], len(loader))


def test_no_batch_is_handed_over_once_the_slice_has_expired(up, corpus):
    next(batches := buffers(dataset_at(cluster := up(1))))
    cluster.epoch(1)
    with pytest.raises(reshuffle.SliceExpired):
        next(batches)


def test_a_fork_goes_on_from_where_the_threads_were_reading(up, corpus):
    next(batches := buffers(dataset := dataset_at(up(1), discard=False)))

    def go_on():
        assert pairs_in(batches) == planned(dataset, corpus)[16:]

    (child := multiprocessing.get_context("fork").Process(target=go_on)).start()
    child.join(PATIENCE_S)
    assert child.exitcode == 0
    go_on()


@pytest.mark.parametrize(
    ("way", "tail"),
    [
        *product(["batch_size", "batch_sampler"], ["drop", "pad", "uneven"]),
        ("sampler after batch_size", "drop"),
    ],
)
def test_threads_read_to_the_end_of_any_kind_of_share_in_a_job_with_readers(up, corpus, tail, way):
    def read(threads, **options):
        state = dataset_at(cluster, tail=tail, discard=False).state_dict(16) if "after" in way else {}
        dataset = Dataset(cluster.socket("w0"), tail=tail, discard=False, threads=threads)
        sizes = {"batch_size": 16} if way == "batch_size" else {"batch_sampler": dataset.batch_sampler(16)}
        dataset.load_state_dict(state)
        dataset.set_epoch(0)
        return DataLoader(dataset, **sizes, **options)

    cluster = up(1, "--readers", 4)
    (keys := cluster.run / "keys").write_text("\n".join(sorted(corpus)[:3]))
    cluster.command("corpus", "drop", "--keys", keys)
    expected = [pair for batch in read(threads=0, collate_fn=list) for pair in batch]
    assert pairs_in(read(threads=3, collate_fn=collate_buffer)) == expected != []
