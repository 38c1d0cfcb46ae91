"""A `Stream` on one rank."""

import gzip
import io
import json
import tarfile
from collections import Counter
from itertools import islice

import numpy as np
import pytest
import torch
from torch.utils.data import DataLoader

import reshuffle
from reshuffle.torch import Dataset, EpochLoader, Stream
from reshuffle.torch._stream import epochs
from streams import (
    BUCKET,
    PACK,
    decode,
    flat,
    keeping,
    open_stream,
    slice_keys,
    tokens_of,
    train,
    write_documents,
)
from wrappers import ahead


@pytest.fixture
def corpus(tmp_path):
    return write_documents(tmp_path / "corpus", 41)


@pytest.fixture
def socket(up):
    return up(1).socket("w0")


def in_twos(pairs):
    for (first, _), (second, mark) in zip(pairs, pairs, strict=False):
        yield np.concatenate([first, second])[:150], mark


ODD = keeping(lambda it: len(it) % 2)
PIPELINES = {
    "pack": [PACK],
    "bucket": [BUCKET],
    "group": [reshuffle.group(lambda it: len(it) // 10, 4, buffer=12)],
    "filter and pack": [ODD, PACK, keeping(lambda it: it[0, 0] % 3)],
    "filter, merge and bucket": [ODD, in_twos, BUCKET],
    "buffer of three epochs": [reshuffle.bucket(budget=160, buffer=130)],
    "prefetchers": [reshuffle.one_for_one(ahead(3)), PACK, reshuffle.one_for_one(ahead(2))],
}


@pytest.mark.parametrize("num_workers", [0, 2])
def test_packed_batches_are_the_epochs_tokens_in_order(up, corpus, num_workers):
    cluster = up(1)
    tokens = flat(train(open_stream(cluster.socket("w0"), PACK, num_workers=num_workers), 40)[0])
    expected = flat(corpus[key] for epoch in range(5) for key in slice_keys(cluster, "w0", epoch))
    assert tokens == expected[: 40 * 64]


@pytest.mark.parametrize("name", PIPELINES)
def test_a_resume_gives_the_same_batches_and_states_from_every_step(socket, name):
    batches, states = train(open_stream(socket, *PIPELINES[name]), 20)
    for step in range(1, 16):
        resumed = open_stream(socket, *PIPELINES[name], state=states[step - 1], num_workers=step % 5 == 0)
        assert train(resumed, 5) == (batches[step : step + 5], states[step : step + 5]), step


def test_tensors_stay_tensors_and_workers_leave_the_global_generator_alone(socket):
    before = torch.get_rng_state()
    stream = open_stream(socket, PACK, transform=lambda *it: torch.tensor(decode(*it)), num_workers=1)
    batch = next(iter(stream))
    assert (batch.dtype, batch.shape) == (torch.int32, (2, 32))
    assert torch.equal(torch.get_rng_state(), before)


def test_each_iterator_begins_at_the_last_commit(socket):
    batches, states = train(open_stream(socket, BUCKET), 30)
    stream = open_stream(socket, BUCKET)
    for first in range(0, 30, 5):
        assert tokens_of(next(iter(stream))) == batches[first]
        for count, batch in enumerate(islice(ahead(9)(stream), 5), 1):
            assert tokens_of(batch) == batches[first + count - 1]
            stream.commit(count, ahead=True)
        assert stream.state_dict() == states[first + 4]


def test_an_iterator_that_goes_far_back_names_the_way_there(socket, monkeypatch):
    monkeypatch.setattr(epochs, "RECENT_BYTES", 0)
    stream = open_stream(socket, PACK)
    stream.commit(0)
    first, *_ = islice(stream, 30)
    with pytest.raises(reshuffle.Error, match=r"load_state_dict\(stream.state_dict"):
        next(iter(stream))
    stream.load_state_dict(stream.state_dict())
    assert tokens_of(next(iter(stream))) == tokens_of(first)


def test_a_loop_that_never_commits_is_told(socket):
    stream = open_stream(socket, PACK)
    *_, sixth = islice(stream, 6)
    assert len(list(islice(stream, 5))) == 5
    with pytest.warns(UserWarning, match="stream.commit"):
        state = stream.state_dict()
    with pytest.raises(reshuffle.EpochRepeated, match="a third time"):
        next(iter(stream))
    with pytest.raises(reshuffle.PositionUnknown, match="5 batches"):
        stream.load_state_dict(state)
    stream.load_state_dict(state, untrained=0)
    assert tokens_of(next(iter(stream))) == tokens_of(sixth)


def test_false_commits_are_refused(socket):
    stream = open_stream(socket, PACK)
    pairs = stream.marked()
    (_, first), (_, second) = islice(pairs, 2)
    for count in (1, 3):
        with pytest.raises(reshuffle.Error, match="has handed out 2"):
            stream.commit(count)
    stream.commit(second)
    with pytest.raises(reshuffle.EpochRepeated, match="goes back"):
        stream.commit(first)
    stream.load_state_dict(stream.state_dict())
    with pytest.raises(reshuffle.Error, match="before a load"):
        stream.commit(second)
    with pytest.raises(reshuffle.Error, match="overtaken"):
        next(pairs)


def test_stages_that_would_make_marks_false_are_refused(socket):
    def halves(pairs):
        return ((half, mark) for item, mark in pairs for half in np.array_split(item, 2))

    for stages, message in [
        ([halves], "repeated a mark"),
        ([halves, PACK], "repeated a mark"),
        ([PACK, BUCKET], "not several"),
        ([lambda pairs: islice(pairs, 2)], "endless"),
        ([lambda pairs: (item for item, _ in pairs)], "must yield .item, mark. pairs"),
        ([reshuffle.bucket(budget=149)], "7.doc has length 150"),
    ]:
        with pytest.raises((reshuffle.Error, TypeError), match=message):
            list(islice(open_stream(socket, *stages), 10))
    loader = EpochLoader(DataLoader(Dataset(socket, tail="drop"), 1))
    with pytest.raises(reshuffle.Error, match=r"use reshuffle\.torch\.Stream"):
        next(iter(loader.through(PACK)))


def test_bad_arguments_and_states_are_refused(up, socket):
    dataset = Dataset(socket, tail="drop")
    for options in ({"laggards": "wait"}, {"num_workers": -1}, {"spill_dir": "/no/such/folder"}):
        with pytest.raises(ValueError, match=next(iter(options))):
            Stream(dataset, **options)
    for arguments in ([DataLoader(dataset)], [dataset, 8]):
        with pytest.raises(TypeError):
            Stream(*arguments)
    state = open_stream(up(1, "--seed", "5").socket("w0")).state_dict()
    for bad, message in [
        (state, "saved with job"),
        (dataset.state_dict(0), "not a Stream's"),
        (state | {"stream_version": 2}, "version 2"),
        (state | {"stream": state["stream"][:-9]}, "damaged"),
    ]:
        with pytest.raises(reshuffle.StateMismatch, match=message):
            Stream(dataset).load_state_dict(bad)


def test_no_stage_gives_each_sample_once_an_epoch(socket, corpus):
    stream = open_stream(socket, transform=lambda key, _: key)
    assert Counter(islice(stream, 3 * len(corpus))) == dict.fromkeys(corpus, 3)
    assert stream.epoch == 2


@pytest.mark.parametrize("kind", ["files", "jsonl", "tar.gz"])
def test_sizes_are_the_lengths_of_the_samples(up, folder, kind):
    texts = [b"again and " * count for count in range(0, 400, 20)]
    if kind == "jsonl":
        lines = "".join(json.dumps({"text": it.decode()}) + "\n" for it in texts)
        (folder / "a.jsonl.gz").write_bytes(gzip.compress(lines.encode()))
    elif kind == "files":
        for number, text in enumerate(texts):
            (folder / f"{number}.doc").write_bytes(text)
    else:
        with tarfile.open(folder / "a.tar.gz", "w:gz") as shard:
            for number, text in enumerate(texts):
                entry = tarfile.TarInfo(f"{number}.txt")
                entry.size = len(text)
                shard.addfile(entry, io.BytesIO(text))
    part = up(1, corpus=folder).epoch(0)["w0"]
    assert part.sizes == [len(it) for it in part]
    assert (len(part.sizes), part.sizes[-1]) == (20, len(part[19]))
    with pytest.raises(IndexError):
        part.sizes[20]
