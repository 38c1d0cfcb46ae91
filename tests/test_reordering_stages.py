"""A stage that reorders items is refused, since a resume would lose some. Other stages are not."""

import gc
import random
import weakref
from collections import defaultdict, deque
from contextlib import suppress
from functools import cache, partial
from itertools import islice, pairwise

import numpy as np
import pytest
from torch.utils.data import DataLoader

import reshuffle
from open_bugs import bug_shows
from reshuffle.torch import Dataset, EpochLoader
from streams import BUCKET, PACK, decode, keeping, open_stream, write_documents
from wrappers import ahead, through_a_queue


@pytest.fixture
def corpus(tmp_path):
    return write_documents(tmp_path / "corpus")


@pytest.fixture
def socket(up):
    return up(1).socket("w0")


def shuffled(things):
    rng, held = random.Random(0), list(islice(things, 40))
    for thing in things:
        held.append(thing)
        yield held.pop(rng.randrange(len(held)))


def shuffled_under_the_newest_mark(pairs):
    rng, held = random.Random(0), []
    for item, mark in pairs:
        held.append(item)
        if len(held) > 4:
            yield held.pop(rng.randrange(len(held))), mark


def sorted_into_lists(pairs):
    while True:
        items, marks = zip(*islice(pairs, 40), strict=True)
        for end in range(8, 41, 8):
            yield sorted(items, key=len)[end - 8 : end], marks[end - 1]


def one_late(pairs):
    return ((item, mark) for (item, _), (_, mark) in pairwise(pairs))


def in_lists(pairs, size=50):
    while True:
        items, marks = zip(*islice(pairs, size), strict=True)
        yield list(items), marks[-1]


def copied(pairs):
    return ((item[:], mark) for item, mark in pairs)


ITEMS = {
    "arrays": decode,
    "texts": lambda key, _: key,
    "dicts": lambda key, sample: {"key": key, "sample": sample},
}
REORDERING = [
    [shuffled, in_lists],
    [lambda pairs: in_lists(shuffled(pairs))],
    [shuffled_under_the_newest_mark],
    [reshuffle.one_for_one(shuffled)],
    [one_late],
]


@pytest.mark.parametrize("kind", ITEMS)
def test_a_stream_refuses_a_shuffle_buffer_within_its_first_batches(socket, kind):
    for stages in REORDERING:
        with pytest.raises(reshuffle.Error, match=r"not split or reorder.*reshuffle\.bucket"):
            list(islice(open_stream(socket, *stages, transform=ITEMS[kind]), 6))


def test_a_stream_refuses_reordering_at_any_place_among_its_stages(socket):
    stage = shuffled_under_the_newest_mark
    for stages in [stage, PACK], [PACK, stage], [stage, BUCKET], [BUCKET, stage], [copied, sorted_into_lists]:
        with pytest.raises(reshuffle.Error, match=r"the stage s\w+ has yielded an item after"):
            list(islice(open_stream(socket, *stages), 4))


def test_a_resume_misses_no_sample_that_a_stage_had_copied_and_held(socket, corpus):
    def copied_and_one_late(pairs):
        return one_late((item.copy(), mark) for item, mark in pairs)

    with suppress(reshuffle.Error):
        stream = open_stream(socket, copied_and_one_late)
        items = list(islice(stream, 3))
        stream.commit(3)
        items += islice(open_stream(socket, copied_and_one_late, state=stream.state_dict()), len(corpus) - 3)
        with bug_shows():
            assert sorted(it.tolist() for it in items) == sorted(corpus.values())


def test_an_epoch_loader_refuses_it_too(socket):
    for stage in shuffled_under_the_newest_mark, one_late, reshuffle.one_for_one(lambda it: [*it][::-1]):
        (loader := EpochLoader(DataLoader(Dataset(socket, tail="pad"), 4))).set_epoch(0)
        with pytest.raises(reshuffle.Error, match="not split or reorder"):
            list(loader.through(stage))


def with_a_memory_bank(pairs):
    bank = deque(maxlen=5)
    for item, mark in pairs:
        yield [item[:1], *bank], mark
        bank.append(item)


def with_the_next(pairs):
    return (([item, following], mark) for (item, mark), (following, _) in pairwise(pairs))


def repeating_the_last_long_one(pairs):
    last = None
    for item, mark in pairs:
        yield (last := item if last is None or len(item) > 15 else last), mark


def longest_of_three(pairs):
    return ((max(items, key=len), mark) for items, mark in in_lists(pairs, 3))


def sorted_within_a_list(pairs):
    return ((sorted(items, key=len), mark) for items, mark in in_lists(pairs, 5))


def renewed_after_a_drop(pairs):
    """A new array may take the address of one that was dropped."""
    return ((np.array(item), mark) for item, mark in pairs if len(item) % 2)


def test_stages_that_lose_nothing_are_not_refused(socket):
    right = [with_a_memory_bank, with_the_next, repeating_the_last_long_one, longest_of_three]
    right += [sorted_within_a_list, renewed_after_a_drop, lambda it: BUCKET(it), ahead(7)]
    for stage in [*right, reshuffle.one_for_one(ahead(3))]:
        assert len(list(islice(open_stream(socket, stage), 200))) == 200
    plus_one = partial(map, lambda pair: (pair[0] + 1, pair[1]))
    assert len(list(islice(open_stream(socket, plus_one, transform=lambda _, it: len(it) // 4), 200))) == 200
    loader = EpochLoader(DataLoader(Dataset(socket, tail="pad"), 4))
    assert len(list(loader.through(through_a_queue, with_a_memory_bank))) == 38


def by_length(wrap, pairs):
    buckets = defaultdict(list)
    for item, mark in pairs:
        buckets[len(item) % 3].append(item)
        if len(buckets[len(item) % 3]) == 4:
            yield wrap(buckets.pop(len(item) % 3)), mark


def delayed(pairs):
    held = deque()
    for item, mark in pairs:
        held.append(item)
        if len(held) > 200:
            yield held.popleft(), mark


def test_held_items_are_seen_in_any_plain_container_and_after_a_long_delay(socket):
    wraps = list, tuple, lambda it: {"items": it}, lambda it: (it[:2], it[2:])
    for stage in *(partial(by_length, it) for it in wraps), delayed:
        with pytest.raises(reshuffle.Error, match="after a mark that had passed it"):
            list(islice(open_stream(socket, stage), 12))


def each(change):
    return lambda pairs: ((change(item), mark) for item, mark in pairs)


def drawn_right_stage(rng):
    """Reads ahead, drops, changes or merges. Each item's first use comes no later than its own mark."""
    size, wrap = rng.randint(1, 9), rng.choice([list, tuple, lambda it: dict(enumerate(it))])
    rates = [rng.choice([0, 1, 5]) for _ in range(6)]

    def stage(pairs):
        used, coming = deque(maxlen=3), deque(islice(pairs, size))
        for pair in pairs:
            coming.append(pair)
            item, mark = coming.popleft()
            last = coming[-1][0]
            forms = [item, [len(item), 0], wrap([*used, item]), wrap([item, last]), last, wrap([item, *used])]
            if (form := rng.choices([*forms, item, None], [*rates, 1, 1])[0]) is not None:
                yield form, mark
                used.extend([item] * (form is not last))

    return stage


@pytest.mark.parametrize("is_shared", [False, True])
def test_drawn_stages_that_lose_nothing_are_not_refused(socket, is_shared):
    shared = cache(np.arange)

    def transform(key, sample):
        item = decode(key, sample)
        return shared(len(item)) if is_shared and len(item) % 3 == 0 else item

    for seed in range(40):
        rng = random.Random(seed)
        stages = [reshuffle.one_for_one(ahead(rng.randint(1, 30))), drawn_right_stage(rng)]
        stream = open_stream(socket, *stages, transform=transform)
        assert len(list(islice(stream, 150))) == 150
        stream.close()


class Fields(dict):
    def __init__(self, **fields):
        super().__init__(**fields)
        self.__dict__ = self


@pytest.mark.parametrize(
    ("make", "stages"),
    [
        (lambda it: Fields(tokens=it), [each(lambda it: it.tokens + 1)]),
        (lambda it: Fields(tokens=it), [keeping(lambda it: len(it.tokens) % 2)]),
        (np.asarray, [each(lambda it: (it, 1)), each(lambda it: it[0]), each(np.copy)]),
    ],
)
def test_the_check_keeps_few_items_alive(socket, make, stages):
    made = []

    def transform(key, sample):
        made.append(weakref.ref(tokens := decode(key, sample).copy()))
        return make(tokens)

    items = iter(open_stream(socket, *stages, transform=transform))
    assert sum(1 for _ in islice(items, 600)) == 600
    gc.collect()
    assert sum(it() is not None for it in made) < 150
    next(items)


def test_a_refusal_stands_if_the_loop_catches_it(socket):
    (loader := EpochLoader(DataLoader(Dataset(socket, tail="pad"), 4))).set_epoch(0)
    pairs = loader.through(shuffled_under_the_newest_mark).marked()
    for _ in range(15):
        with pytest.raises(reshuffle.Error, match="not split or reorder"):
            list(pairs)
        with pytest.raises(reshuffle.Error, match="not split or reorder"):
            next(pairs)
