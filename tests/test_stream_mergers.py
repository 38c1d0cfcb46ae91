"""A `Stream` resumes within an item that a stage has merged, also once some of its samples are dropped."""

import json
import random
import weakref
from contextlib import suppress
from functools import partial
from itertools import chain, cycle, islice

import pytest

import reshuffle
from open_bugs import bug_shows
from reshuffle.torch import Dataset, Stream
from test_stamps import drop, number_of, read, start

SEPARATOR = -1


def tokens_of(number):
    return list(range(10 * number, 10 * number + 10))


def open_stream(job, *stages, **options):
    def transform(key, _):
        return tokens_of(number_of(key))

    return Stream(Dataset(job.socket("w0"), tail="uneven", transform=transform, **options), *stages)


def by_count(pairs, before=(), after=(), step=1):
    while True:
        items, marks = zip(*islice(pairs, 3), strict=True)
        yield [token for it in items[::step] for token in (*before, *it, *after)], marks[-1]


def by_length(pairs):
    held, last = next(pairs)
    for item, mark in pairs:
        if len(held) + len(item) > 30:
            yield held, last
            held = []
        held += item
        last = mark


def in_place(pairs):
    while True:
        (first, _), (second, _), (last, mark) = islice(pairs, 3)
        last[:0] = first + second
        yield last, mark


def state_after_a_batch(job, *stages, **options):
    (stream := open_stream(job, *stages, **options)).commit(next(stream.marked())[1])
    stream.close()
    return stream.state_dict()


def tokens_after(state, job, *stages, **options):
    """Of four batches, with a resume before each."""
    tokens = []
    for _ in range(4):
        (stream := open_stream(job, *stages)).load_state_dict(state, **options)
        batch, mark = next(stream.marked())
        stream.commit(mark)
        stream.close()
        tokens, state, options = tokens + batch[0].tolist(), stream.state_dict(), {}
    return [it for it in tokens if it != SEPARATOR]


@pytest.mark.parametrize("lost", [[0], [1], [2], [0, 2], [0, 1, 2]])
def test_a_drop_inside_a_merged_item_that_pack_has_cut_loses_and_repeats_no_token(up, tmp_path, lost):
    order, pack = read(job := start(up, tmp_path), "dataset", stop=2)[0], reshuffle.pack(15, 1)
    trained = {by_count: 15, by_length: 15, in_place: 15}
    trained |= {partial(by_count, before=[SEPARATOR]): 13, partial(by_count, after=[SEPARATOR]): 14}
    states = {merger: state_after_a_batch(job, merger, pack) for merger in trained}
    drop(job, dropped := [order[it] for it in lost])
    for merger, state in states.items():
        owed = [it for it in [*chain(*map(tokens_of, order))][trained[merger] :] if it // 10 not in dropped]
        assert tokens_after(state, job, merger, pack)[:50] == owed[:50], merger


@pytest.mark.parametrize("shift", [0, 10**6], ids=["whole", "rewritten"])
@pytest.mark.parametrize("samples", [1, 2])
def test_a_drop_just_after_a_cut_item_repeats_no_token(up, tmp_path, samples, shift):
    def merger(pairs):
        held, last = next(pairs)
        for item, mark in pairs:
            if len(held) == 30 or item == tokens_of(long_one):
                yield [it + shift for it in held], last
                held = []
            held, last = held + item, mark

    order, pack = read(job := start(up, tmp_path), "dataset", stop=1)[0], reshuffle.pack(7, 1)
    long_one = order.pop(samples)
    state = state_after_a_batch(job, merger, pack)
    drop(job, [long_one])
    assert (
        tokens_after(state, job, merger, pack) == [it + shift for it in chain(*map(tokens_of, order))][7:35]
    )


def test_a_cut_in_an_items_padding_loses_no_token_of_the_sample_that_takes_its_place(up, tmp_path):
    def merger(pairs):
        return ((item + [SEPARATOR] * 10, mark) for item, mark in by_count(pairs))

    order, pack = read(job := start(up, tmp_path), "dataset", stop=1)[0], reshuffle.pack(36, 1)
    state = state_after_a_batch(job, merger, pack)
    drop(job, order[:1])
    assert tokens_after(state, job, merger, pack)[:50] == [*chain(*map(tokens_of, order[3:]))]


def test_untrained_1_repeats_nothing_where_the_cut_is_found(up, tmp_path):
    job, stages = start(up, tmp_path), (by_count, reshuffle.pack(15, 1))
    state = state_after_a_batch(job, *stages)
    assert tokens_after(state, job, *stages, untrained=1) == tokens_after(state, job, *stages)


def test_a_stream_with_no_pack_keeps_no_item_that_its_stages_have_let_go(up, tmp_path):
    class Image:
        def __init__(self):
            alive.add(self)

    def decode(pairs):
        return ((Image(), mark) for _, mark in pairs)

    def count_at_each_batch(pairs):
        return ((len(alive), mark) for _, mark in islice(pairs, 50, None, 50))

    alive = weakref.WeakSet()
    assert max(islice(open_stream(start(up, tmp_path), decode, count_at_each_batch), 3)) <= 2


def tokens_unless_refused(*arguments, **options):
    with suppress(reshuffle.PositionUnknown):
        return tokens_after(*arguments, **options)
    return []


def check_a_filter_that_changes(job, change, **options):
    def stage(pairs):
        return ((change(item), mark) for item, mark in pairs if item[0] // 10 != order[0])

    order, pack = read(job, "dataset", stop=1)[0], reshuffle.pack(5, 1)
    state = state_after_a_batch(job, stage, pack)
    drop(job, [order[1]])
    resumed = tokens_unless_refused(state, job, stage, pack, **options)
    with bug_shows():
        assert resumed[:8] == change(tokens_of(order[2]))[:8]


def test_a_stage_that_filters_and_adds_a_separator_resumes_after_a_drop(up, tmp_path):
    check_a_filter_that_changes(start(up, tmp_path), lambda item: [*item, SEPARATOR])


REWRITES = [lambda item: item[:8], lambda item: [it + 10**6 for it in item]]


@pytest.mark.parametrize("change", REWRITES, ids=["shortens", "tokenises"])
def test_a_stage_that_filters_and_rewrites_resumes_after_a_drop(up, tmp_path, change):
    check_a_filter_that_changes(start(up, tmp_path), change)


@pytest.mark.parametrize("change", REWRITES, ids=["shortens", "tokenises"])
def test_untrained_1_takes_a_stage_that_filters_and_rewrites_past_a_drop(up, tmp_path, change):
    check_a_filter_that_changes(start(up, tmp_path), change, untrained=1)


def test_a_stage_that_filters_by_memory_and_shortens_resumes_after_a_drop(up, tmp_path):
    seen = set()

    def stage(pairs):
        for item, mark in pairs:
            if item[0] not in seen and item[0] // 10 != order[0]:
                seen.add(item[0])
                yield item[:8], mark

    order, pack = read(job := start(up, tmp_path), "dataset", stop=1)[0], reshuffle.pack(5, 1)
    state = state_after_a_batch(job, stage, pack)
    drop(job, [order[1]])
    seen.clear()
    with bug_shows():
        assert tokens_unless_refused(state, job, stage, pack)[:8] == tokens_of(order[2])[:8]


def test_a_stage_that_filters_and_adds_a_separator_may_come_before_a_merger(up, tmp_path):
    def stage(pairs):
        return (([*item, SEPARATOR], mark) for item, mark in pairs if item[0] // 10 != order[1])

    order = read(job := start(up, tmp_path), "dataset", stop=2)[0]
    state = state_after_a_batch(job, *(stages := (stage, by_count, reshuffle.pack(15, 1))))
    drop(job, order[:1])
    assert tokens_after(state, job, *stages)[:50] == [*chain(*map(tokens_of, order))][24:74]


def as_of_0_3_0(state):
    fields = json.loads(state["stream"])
    for name in "cuts_merged_item", "cut_digest", "cut_place":
        del fields["positions"]["w0/0"][name]
    return state | {"stream": json.dumps(fields)}


@pytest.mark.parametrize("lost", [0, 1, 2])
def test_a_state_of_0_3_0_within_a_merged_item_resumes_at_no_wrong_token(up, tmp_path, lost):
    order, pack = read(job := start(up, tmp_path), "dataset", stop=2)[0], reshuffle.pack(15, 1)
    states = {it: as_of_0_3_0(state_after_a_batch(job, it, pack)) for it in (by_count, by_length, in_place)}
    for merger, state in states.items():
        assert tokens_after(state, job, merger, pack) == [*chain(*map(tokens_of, order))][15:75]
    drop(job, [order.pop(lost)])
    for merger, state in states.items():
        with pytest.raises(reshuffle.PositionUnknown, match="untrained=1"):
            tokens_after(state, job, merger, pack)
        assert tokens_after(state, job, merger, pack, untrained=1) == [*chain(*map(tokens_of, order))][:60]


def test_a_state_of_0_3_0_within_a_merged_item_holds_across_a_hole_that_it_had(up, tmp_path):
    order, pack = read(start(up, tmp_path), "dataset", stop=2)[0], reshuffle.pack(15, 1)
    drop(job := start(up, tmp_path), [order.pop(1)])
    state = as_of_0_3_0(state_after_a_batch(job, by_count, pack))
    assert tokens_after(state, job, by_count, pack) == [*chain(*map(tokens_of, order))][15:75]


@pytest.mark.parametrize("lost", [0, 1])
def test_a_state_of_0_3_0_behind_a_filter_holds_across_a_drop(up, tmp_path, lost):
    def stage(pairs):
        return ((item, mark) for item, mark in pairs if item[0] // 10 not in (order[0], order[3]))

    order, pack = read(job := start(up, tmp_path), "dataset", stop=1)[0], reshuffle.pack(7, 1)
    state = as_of_0_3_0(state_after_a_batch(job, stage, pack))
    drop(job, [order[lost]])
    owed = [it for at in (1, 2, 4, 5) for it in tokens_of(order[at])][10 if lost else 7 :]
    assert tokens_after(state, job, stage, pack) == owed[:28]


def test_other_ranks_refuse_a_state_of_0_3_0_within_a_merged_item(up, tmp_path):
    order, pack = read(job := start(up, tmp_path), "dataset", stop=1)[0], reshuffle.pack(15, 1)
    state = as_of_0_3_0(state_after_a_batch(job, by_count, pack, elastic=True))
    (stream := open_stream(job, by_count, pack, elastic=True, local=(0, 2))).load_state_dict(state)
    with pytest.raises(reshuffle.PositionUnknown, match="untrained=1"):
        next(iter(stream))
    stream.load_state_dict(state, untrained=1)
    assert next(iter(stream))[0].tolist() == tokens_of(order[0]) + tokens_of(order[2])[:5]


def test_a_cut_that_a_drop_has_hidden_raises_with_advice_that_loses_no_token(up, tmp_path):
    order = read(job := start(up, tmp_path), "dataset", stop=1)[0]
    stages = partial(by_count, step=-1), reshuffle.pack(15, 1)
    state = state_after_a_batch(job, *stages)
    drop(job, [order[2]])
    with pytest.raises(reshuffle.PositionUnknown, match="untrained=1"):
        tokens_after(state, job, *stages)
    first_item = [*chain(*map(tokens_of, [order[3], order[1], order[0]]))]
    assert tokens_after(state, job, *stages, untrained=1)[:30] == first_item


@pytest.mark.parametrize("is_wrapped", [False, True])
def test_other_ranks_refuse_a_cut_in_an_item_that_was_merged_in_place(up, tmp_path, is_wrapped):
    job, pack = start(up, tmp_path), reshuffle.pack(15, 1)
    stages = in_place, partial(pack) if is_wrapped else pack
    state = state_after_a_batch(job, *stages, elastic=True)
    with pytest.raises(reshuffle.PositionUnknown, match="merged"):
        open_stream(job, *stages, elastic=True, local=(0, 2)).load_state_dict(state)


def test_other_ranks_refuse_a_cut_in_a_sample_that_a_merger_had_left_alone(up, tmp_path):
    def merge_the_first(pairs):
        return chain(islice(by_count(pairs), 1), pairs)

    job, stages = start(up, tmp_path), (merge_the_first, reshuffle.pack(35, 1))
    state = state_after_a_batch(job, *stages, elastic=True)
    with pytest.raises(reshuffle.PositionUnknown, match="merged"):
        open_stream(job, *stages, elastic=True, local=(0, 2)).load_state_dict(state)


def drawn_stages(rng):
    """A merger by length or by count, with any separators and padding; and whether it keeps samples whole."""
    kind, pads, shift = (
        rng.choice(["at most", "at least", "count", "turns"]),
        rng.random() < 0.3,
        rng.choice([0, 0, 10**6]),
    )
    before, after = rng.choice([([], []), ([SEPARATOR], []), ([], [SEPARATOR])])

    def joined(items):
        item = [token for it in items for token in (*before, *(own + shift for own in it), *after)]
        return item + [SEPARATOR] * (50 - len(item)) * pads

    def merger(pairs):
        held, last, counts = [], None, cycle([2, 4, 3] if kind == "turns" else [3])
        count = next(counts)
        for item, mark in pairs:
            if kind == "at most" and sum(map(len, [*held, item])) > 18:
                yield joined(held), last
                held = []
            held, last = [*held, item], mark
            if kind != "at most" and (sum(map(len, held)) > 12 if kind == "at least" else len(held) == count):
                yield joined(held), last
                held, count = [], next(counts)

    def uneven(pairs):
        return ((item[: 2 + item[0] // 10 % 9], mark) for item, mark in pairs)

    def most(pairs):
        return (pair for pair in pairs if pair[0][0] // 10 % 5)

    return [uneven, most, merger, reshuffle.pack(rng.randint(5, 20), 1)], not shift


@pytest.mark.parametrize("seed", range(2))
def test_any_merger_resumes_after_any_drop_with_each_token_once(up, tmp_path, seed):
    order, rng, saves = read(job := start(up, tmp_path), "dataset")[0], random.Random(seed), []
    for stages, is_whole in (drawn_stages(rng) for _ in range(40)):
        stream, steps = open_stream(job, *stages), rng.randint(1, 20)
        trained = [it for batch in islice(stream, steps) for it in batch[0]]
        stream.commit(steps)
        stream.close()
        saves.append((stages, is_whole, trained, stream.state_dict()))
    drop(job, dropped := rng.sample(order, 50))
    owed = [token for it in order if it % 5 and it not in dropped for token in tokens_of(it)[: 2 + it % 9]]
    for stages, is_whole, trained, state in saves:
        with suppress(*[] if is_whole else [reshuffle.PositionUnknown]):
            kept = [it for it in trained if it != SEPARATOR and it % 10**6 // 10 not in dropped]
            tokens = [it % 10**6 for it in kept + tokens_after(state, job, *stages)]
            assert tokens == owed[: len(tokens)]


def test_other_ranks_raise_if_they_merge_a_sample_that_was_cut(up, tmp_path):
    job, pack = start(up, tmp_path), reshuffle.pack(5, 1)
    state = state_after_a_batch(job, pack, elastic=True)  # as if the merger had yet to merge anything
    (stream := open_stream(job, by_count, pack, elastic=True, local=(0, 2))).load_state_dict(state)
    with pytest.raises(reshuffle.PositionUnknown, match="untrained=1"):
        next(iter(stream))
    stream.load_state_dict(state, untrained=1)
    assert next(iter(stream))[0, 0] % 10 == 0


def test_a_resume_takes_no_sample_from_a_merger_that_keeps_its_buffer_on_itself(up, tmp_path):
    class Merger:
        def __init__(self):
            self.held, self.last = [], None

        def __call__(self, pairs):
            for item, mark in pairs:
                self.held += item
                if len(self.held) > 30:
                    full, self.held = self.held[:30], self.held[30:]
                    yield [it + 10**6 for it in full], self.last
                self.last = mark

    order, pack = read(job := start(up, tmp_path), "dataset", stop=2)[0], reshuffle.pack(15, 1)
    state = state_after_a_batch(job, Merger(), pack)
    drop(job, order[:1])
    (stream := open_stream(job, Merger(), pack)).load_state_dict(state, untrained=1)
    tokens = [it - 10**6 for batch in islice(stream, 4) for it in batch[0].tolist()]
    assert tokens == [*chain(*map(tokens_of, order[1:7]))]
