"""A corpus of documents in which every token names its document and its place, and streams of it."""

import json
import random
from functools import partial
from itertools import islice

import numpy as np
import torch
import torch.distributed as dist

import reshuffle
from cluster import PATIENCE_S
from reshuffle.torch import Dataset, Stream

PLACES = 1000
PACK = reshuffle.pack(length=32, batch_size=2)
BUCKET = reshuffle.bucket(length=len, budget=160, buffer=12)


def write_documents(folder, count=149):
    """Returns {key: tokens}. A few documents are longer than two batches of `PACK`."""
    rng = random.Random(count)
    lengths = [150 if number % 50 == 7 else rng.randint(1, 30) for number in range(count)]
    documents = {f"{at}.doc": list(range(at * PLACES, at * PLACES + it)) for at, it in enumerate(lengths)}
    folder.mkdir()
    for key, tokens in documents.items():
        (folder / key).write_bytes(np.array(tokens, np.int32).tobytes())
    return documents


def decode(_key, sample):
    return np.frombuffer(sample, np.int32)


def open_stream(
    socket, *stages, state=None, tail="drop", elastic=False, transform=decode, local=None, **options
):
    dataset = Dataset(
        socket, tail=tail, transform=transform, elastic=elastic, local=local, timeout=PATIENCE_S
    )
    stream = Stream(dataset, *stages, **options)
    if state:
        stream.load_state_dict(json.loads(json.dumps(state)))
    return stream


def tokens_of(batch):
    return np.concatenate(list(batch)).tolist()


def train(stream, steps, *, gathers=True, after_step=lambda step: None):
    """Takes steps with a collective call in each, and returns their tokens and the state after each."""
    batches, states = [], []
    for step, batch in enumerate(islice(stream, steps), 1):
        if dist.is_initialized():
            dist.all_reduce(torch.zeros(1))
        stream.commit(step)
        if gathers:
            stream.gather()
        batches.append(tokens_of(batch))
        states.append(stream.state_dict())
        after_step(step)
    return batches, states


def flat(batches):
    return [token for batch in batches for token in batch]


def slice_keys(cluster, worker, epoch):
    lines = cluster.command("slice", "--epoch", epoch, "--worker", worker).splitlines()
    return list(map(json.loads, lines))


def keeping(test):
    return partial(filter, lambda pair: test(pair[0]))
