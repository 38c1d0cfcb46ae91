"""`pack`, `bucket` and `group` on bare items, with no worker."""

import random
import subprocess
import sys

import numpy as np
import pytest
import torch

import reshuffle


@pytest.mark.parametrize("seed", range(20))
def test_pack_cuts_the_concatenation(seed):
    rng = random.Random(seed)
    length, rows = rng.randint(1, 9), rng.randint(1, 3)
    ends = np.cumsum([rng.choice([0, 1, length, rng.randint(0, 80)]) for _ in range(60)])
    tokens = np.arange(ends[-1], dtype=np.uint16)
    batches = list(reshuffle.pack(length=length, batch_size=rows)(np.split(tokens, ends)))
    assert {(it.shape, it.dtype) for it in batches} == {((rows, length), tokens.dtype)}
    assert np.ravel(batches).tolist() == list(range(len(tokens) - len(tokens) % (rows * length)))


@pytest.mark.parametrize("seed", range(20))
def test_bucket_yields_each_item_once_within_the_budget(seed):
    rng = random.Random(seed)
    budget, buffer = rng.randint(30, 300), rng.choice([1, 2, 50, 1000])
    items = [(number, rng.randint(0, 30)) for number in range(400)]
    batches = list(reshuffle.bucket(lambda it: it[1], budget=budget, buffer=buffer)(items))
    assert sorted(it for batch in batches for it in batch) == items
    assert all(len(batch) * max(length for _, length in batch) <= budget for batch in batches)
    oldest = [min(batch) for batch in batches]
    assert oldest == sorted(oldest)


@pytest.mark.parametrize("seed", range(20))
def test_group_yields_the_oldest_item_and_the_next_with_its_key(seed):
    rng = random.Random(seed)
    size, buffer = rng.randint(1, 9), rng.choice([1, 2, 50, 1000])
    items = [(number, (int(rng.paretovariate(1)), "wide")) for number in range(400)]
    expected, waiting, rest = [], [], list(items)
    while waiting or rest:
        while rest and len(waiting) < buffer:
            waiting.append(rest.pop(0))
        expected.append([it for it in waiting if it[1] == waiting[0][1]][:size])
        waiting = [it for it in waiting if it not in expected[-1]]
    assert list(reshuffle.group(lambda it: it[1], size, buffer)(items)) == expected


@pytest.mark.parametrize("key", [[1, 2], np.ones(2), torch.tensor(1), (1, torch.tensor(1)), float("nan")])
def test_group_names_an_item_whose_key_would_equal_no_other(key):
    with pytest.raises(reshuffle.Error, match="group's key for item 1 is"):
        list(reshuffle.group(lambda it: it, 2)([torch.Size([1]), key]))


def test_bucket_fills_its_budget_with_little_padding():
    lengths = np.random.default_rng(0).lognormal(6, 0.7, 20_000).clip(1, 4000).astype(int).tolist()
    batches = list(reshuffle.bucket(int, budget=16_000, buffer=1000)(lengths))
    assert sum(lengths) > 0.95 * sum(len(it) * max(it) for it in batches)
    assert sum(lengths) > 0.9 * 16_000 * len(batches)


@pytest.mark.parametrize("item", [b"abc", "abc", ("key", b"abc"), np.zeros((2, 2)), {"ids": [1]}, 7])
def test_pack_names_an_item_that_is_no_array_of_tokens(item):
    with pytest.raises(reshuffle.Error, match="1-D arrays of numbers, but item 1 gave"):
        list(reshuffle.pack(4, 1)([[1], item]))


@pytest.mark.parametrize("length", [11, -1, float("nan")])
def test_bucket_names_an_item_that_does_not_fit(length):
    with pytest.raises(reshuffle.Error, match=f"item 1 has length {length}"):
        list(reshuffle.bucket(lambda it: it, budget=10)([10, length]))


def test_bad_arguments_are_refused():
    for make in (
        lambda: reshuffle.pack(0, 1),
        lambda: reshuffle.pack(1, -1),
        lambda: reshuffle.bucket(budget=0),
        lambda: reshuffle.bucket(budget=1, buffer=0),
        lambda: reshuffle.group(len, 0),
        lambda: reshuffle.group(len, 1, buffer=0),
    ):
        with pytest.raises(ValueError, match="must be"):
            make()
    with pytest.raises(TypeError, match="a function of an item"):
        reshuffle.bucket(2048, budget=1)
    with pytest.raises(TypeError, match="a function of an item"):
        reshuffle.group("shape", 1)


def test_the_stages_import_no_framework():
    program = """import sys, reshuffle
assert list(reshuffle.bucket(budget=4)(["ab"])) == [["ab"]] and "numpy" not in sys.modules
assert len(list(reshuffle.pack(1, 1)([[1, 2]]))) == 2 and "torch" not in sys.modules"""
    subprocess.run([sys.executable, "-c", program], check=True)


@pytest.mark.parametrize(
    ("wide", "narrow", "token"), [("int32", "uint16", 10**5), ("uint64", "int8", 2**60 + 1)]
)
def test_pack_keeps_every_token_of_items_whose_types_differ(wide, narrow, token):
    items = [np.array([token], wide), np.array([1], narrow)]
    for given in items, map(torch.from_numpy, items):
        assert [it.tolist() for it in reshuffle.pack(2, 1)(given)] == [[[token, 1]]]
