"""`mark.keys` names the samples in a batch, behind any stages."""

import io
import pickle
import shutil
from itertools import islice

import numpy as np
import pytest
import torch
from PIL import Image
from torch.utils.data import DataLoader

import reshuffle
from reshuffle.torch import Dataset, EpochLoader
from streams import BUCKET, PACK, PLACES, flat, keeping, open_stream, slice_keys, write_documents
from wrappers import ahead


@pytest.fixture
def corpus(tmp_path):
    return write_documents(tmp_path / "corpus", 61)


def in_twos(pairs, join=np.concatenate):
    for (first, _), (second, mark) in zip(pairs, pairs, strict=False):
        yield join([first, second]), mark


def keys_in(batch):
    """Read off its tokens, each of which names its document and its place."""
    tokens = np.hstack(list(batch) if np.ndim(batch[0]) else [batch]).tolist()
    return [f"{it // PLACES}.doc" for at, it in enumerate(tokens) if at == 0 or it % PLACES == 0]


ODD = keeping(lambda it: len(it) % 2)
PIPELINES = {
    "none": [],
    "pack": [PACK],
    "bucket": [BUCKET],
    "group": [reshuffle.group(lambda it: len(it) % 3, 4, buffer=9)],
    "filters": [ODD, PACK, keeping(lambda it: it[0, 0] % 3)],
    "merger": [ODD, in_twos],
    "lists": [lambda pairs: in_twos(ODD(pairs), list)],
    "merger and bucket": [in_twos, reshuffle.bucket(budget=400, buffer=5)],
    "hidden pack": [lambda pairs: PACK(ODD(pairs))],
    "hidden merger and bucket": [lambda pairs: reshuffle.bucket(budget=400, buffer=5)(in_twos(pairs))],
    "prefetchers": [reshuffle.one_for_one(ahead(3)), PACK, ahead(2)],
}


@pytest.mark.parametrize("name", PIPELINES)
def test_a_streams_marks(up, name):
    socket = up(1).socket("w0")
    stream = open_stream(socket, *PIPELINES[name])
    for _ in range(3):
        pairs = list(islice(stream.marked(), 20))
        assert [mark.keys for _, mark in pairs] == [keys_in(batch) for batch, _ in pairs]
        stream.commit(pairs[-1][1])
        stream = open_stream(socket, *PIPELINES[name], state=stream.state_dict())


@pytest.mark.parametrize("tail", ["drop", "pad"])
@pytest.mark.parametrize("flags", [[], ["--readers", 4]])
def test_a_loaders_marks_also_once_their_epoch_is_over(up, tail, flags):
    dataset = Dataset(up(1, *flags).socket("w0"), tail=tail, transform=lambda key, _: key)
    how = {"batch_sampler": dataset.batch_sampler(8)} if flags else {"batch_size": 8}
    loader, pairs = EpochLoader(DataLoader(dataset, num_workers=1, **how)), []
    behind_stages = loader.through(keeping(lambda it: it[0] < "4"), lambda it: in_twos(it, flat), ahead(2))
    for epoch, source in enumerate([loader, behind_stages, loader, loader]):
        loader.set_epoch(epoch)
        pairs += source.marked()
    assert len(pairs) > 21
    assert [mark.keys for _, mark in pairs] == [batch for batch, _ in pairs]
    assert pickle.loads(pickle.dumps(pairs[0][1])).keys == pairs[0][0]


@pytest.mark.parametrize("has_sampler", [False, True])
def test_a_loaders_marks_when_a_sample_is_dropped_while_its_read_waits(up, tmp_path, has_sampler):
    job = up(1, "--readers", 4, "--spare", 0)
    gone = slice_keys(job, "w0", 0)[50]
    job.epoch(0)
    job.kill("w0")
    (tmp_path / "corpus" / gone).unlink()
    job.kill("s0")  # which may have read the file already
    job.restart("s0")
    shutil.rmtree(job.nodes["w0"]["dir"])
    job.restart("w0")
    dataset = Dataset(job.socket("w0"), tail="pad", early_start=True, transform=lambda key, _: key)
    how = {"batch_sampler": dataset.batch_sampler(8)} if has_sampler else {"batch_size": 8}
    batches = EpochLoader(DataLoader(dataset, **how)).marked()
    pairs = [next(batches)]
    (tmp_path / "keys").write_text(gone)
    job.command("corpus", "drop", "--keys", tmp_path / "keys")
    pairs += batches
    assert [mark.keys for _, mark in pairs] == [batch for batch, _ in pairs]
    assert gone not in flat(batch for batch, _ in pairs)


@pytest.mark.parametrize("kind", [np.array, torch.tensor, list, lambda it: {"x": np.array(it)}])
def test_a_stage_may_merge_into_its_last_item_in_place(up, kind):
    def mix_up(pairs):
        for (first, _), (second, mark) in zip(pairs, pairs, strict=False):
            values(second)[1] = values(first)[0]
            yield second, mark

    def values(item):
        return item["x"] if isinstance(item, dict) else item

    stream = open_stream(up(1).socket("w0"), mix_up, transform=lambda key, _: kind([int(key[:-4]), -1]))
    for item, mark in islice(stream.marked(), 20):
        assert mark.keys == [f"{int(it)}.doc" for it in values(item)][::-1]


def test_a_filter_that_decodes_an_image_adds_no_rejected_sample_to_its_keys(up):
    def open_image(key, _):
        Image.new("L", (1, 1), int(key[:-4]) % 2).save(file := io.BytesIO(), "PNG")
        return Image.open(file)

    def drop_black(pairs):
        return ((image, mark) for image, mark in pairs if image.getextrema()[1])

    stream = open_stream(up(1).socket("w0"), drop_black, transform=open_image)
    assert [[int(it[:-4]) % 2 for it in mark.keys] for _, mark in islice(stream.marked(), 20)] == [[1]] * 20
