"""Each seed draws a stream's stages and bad samples, and resumes it at random while its worker restarts."""

import random
from functools import partial
from itertools import islice

import numpy as np
import pytest

import reshuffle
from cluster import PATIENCE_S
from reshuffle.torch import Dataset, Stream
from streams import decode, keeping, slice_keys, tokens_of, write_documents

STEPS = 60


def decode_unless(bad, key, sample):
    if key in bad:
        raise UnicodeError("undecodable")
    return decode(key, sample)


def in_twos(pairs):
    for (first, _), (second, mark) in zip(pairs, pairs, strict=False):
        yield np.concatenate([first, second]), mark


@pytest.mark.parametrize("seed", range(12))
def test_the_batches_are_those_of_the_good_samples_with_no_stop(up, tmp_path, seed):
    rng, documents = random.Random(seed), write_documents(tmp_path / "documents", 53)
    job = up(1, *rng.choice([[], ["--readers", 4]]), corpus=tmp_path / "documents")
    bad, buffer = set(rng.sample(sorted(documents), rng.choice([1, 8, 25]))), rng.choice([1, 7, 70])
    stages = rng.choice([[], [], [keeping(lambda it: len(it) % 4)], [in_twos]])
    last = [
        reshuffle.group(lambda it: len(it) % 3, rng.randint(1, 5), buffer),
        reshuffle.pack(rng.randint(5, 25), 2),
        reshuffle.bucket(budget=300, buffer=buffer),
    ][seed % 3]
    pairs = (
        (documents[key], None) for it in range(99) for key in slice_keys(job, "w0", it) if key not in bad
    )
    items = (item for item, _ in (stages[0](pairs) if stages else pairs))
    expected, batches, state = list(map(tokens_of, islice(last(items), STEPS))), [], None
    restart_at = rng.randrange(STEPS)
    while len(batches) < STEPS:
        options = {"on_error": rng.choice(["skip", "replace"]), "max_errors": len(bad), "timeout": PATIENCE_S}
        options["threads"] = random.Random(f"threads {seed} {len(batches)}").choice([0, 1, 3])
        dataset = Dataset(job.socket("w0"), tail="uneven", transform=partial(decode_unless, bad), **options)
        stream = Stream(dataset, *stages, last, num_workers=int(rng.random() < 0.1))
        if state:
            stream.load_state_dict(state)
        for batch, mark in islice(stream.marked(), rng.randint(1, 9)):
            if len(batches) == restart_at:
                job.kill("w0")
                job.restart("w0")
            batches.append(tokens_of(batch))
            stream.commit(mark)
            assert bad.isdisjoint(mark.keys)
        state = stream.state_dict()
        stream.close()
        assert bad.issuperset(dataset.failed_keys)
    assert batches[:STEPS] == expected
