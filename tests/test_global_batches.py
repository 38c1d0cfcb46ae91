"""What trainers see of a job with readers: steps, and global batches that are the same on any machines."""

import json
from collections import Counter
from functools import partial
from itertools import chain, islice

import pytest
from torch.utils.data import DataLoader

import reshuffle
from cluster import PATIENCE_S, in_parallel, write_corpus
from reshuffle.torch import Dataset, EpochLoader, Stream
from test_stream_ranks import on_ranks

READERS, STEPS = 12, 19
JOB = ("--readers", READERS)


@pytest.fixture
def corpus(tmp_path):
    """It has seven holes."""
    return write_corpus(tmp_path / "corpus", READERS * STEPS - 7, 200)


def keys_by_step(parts):
    steps = [[] for _ in range(STEPS)]
    for part in parts.values():
        assert part.steps == sorted(part.steps)
        for key, step in zip(part.keys, part.steps, strict=True):
            steps[step].append(key)
    return list(map(sorted, steps))


def merged(steps, size):
    return [sorted(chain(*steps[first : first + size])) for first in range(0, len(steps), size)]


def train(cluster, ranks, tail, *, state=None, stop=None, is_plain=False, global_batch=24, **options):
    """One pass with so many ranks on each worker: its global batches, the last state, and the datasets."""

    def run(place):
        worker, local = place
        dataset = Dataset(
            cluster.socket(worker), tail=tail, local=local, timeout=PATIENCE_S, transform=lambda key, _: key
        )
        batching = (
            {"batch_size": global_batch // sum(ranks)}
            if is_plain
            else {"batch_sampler": dataset.batch_sampler(global_batch=global_batch)}
        )
        loader, batches = EpochLoader(DataLoader(dataset, collate_fn=list, **batching, **options)), []
        if state:
            loader.load_state_dict(json.loads(json.dumps(state)))
        loader.set_epoch(loader.next_epoch)
        for n, batch in enumerate(islice(loader, stop), 1):
            batches.append(batch)
            loader.commit(n)
        assert state or stop or len(loader) == len(batches)
        return batches, loader.state_dict(), dataset

    places = [(f"w{at}", (rank, count)) for at, count in enumerate(ranks) for rank in range(count)]
    batches, states, datasets = zip(*in_parallel(run, places), strict=True)
    assert all(it == states[0] for it in states)
    return [sorted(chain(*parts)) for parts in zip(*batches, strict=True)], states[0], datasets


def assert_accounted_for(corpus, batches, datasets):
    dropped = Counter(key for it in datasets for key in it.dropped_keys)
    repeated = Counter(key for it in datasets for key in it.repeated_keys)
    assert Counter(chain(*batches)) + dropped == Counter(list(corpus)) + repeated
    assert (bool(dropped), bool(repeated)) == (datasets[0].tail == "drop", datasets[0].tail == "pad")


@pytest.mark.parametrize("transport", ["relay", "multicast", "peers"])
def test_other_members_go_on_from_a_step_with_the_same_samples(up, corpus, transport):
    cluster = up(5, *JOB, "--transport", transport)
    cluster.epoch(0)
    steps, left = keys_by_step(cluster.epoch(1)), ["w0", "w3"]
    assert sorted(chain(*steps)) == sorted(corpus)
    assert max(map(len, steps)) == READERS
    cluster.command("members", "remove", "w1", "w2", "w4")
    for first in (7, STEPS + 5, 0, 11):
        parts = cluster.epoch(1, left, from_step=first, members=left, early_start=first == 11)
        assert keys_by_step(parts) == [keys * (step >= first) for step, keys in enumerate(steps)]
        assert all(list(part) == [corpus[key] for key in part.keys] for part in parts.values())
    assert sorted(chain(*keys_by_step(cluster.epoch(2, left)))) == sorted(corpus)


def test_a_checkpoint_of_the_wrong_kind_is_refused_and_takes_no_slice_away(up):
    with_readers, without = up(1, *JOB).connect("w0"), up(1).connect("w0")
    parts = with_readers.epoch(0), without.epoch(0)
    with pytest.raises(reshuffle.Refused, match="from_step="):
        with_readers.epoch(0, checkpoint=reshuffle.checkpoint(parts[0].members, 5))
    with pytest.raises(reshuffle.Refused, match="--readers"):
        without.epoch(0, from_step=5)
    with pytest.raises(ValueError, match="from_step"):
        with_readers.epoch(0, from_step=-1)
    with pytest.raises(reshuffle.Error, match="--readers"):
        parts[1].steps[0]
    with pytest.raises(reshuffle.Error, match="--readers"):
        Dataset(without.socket, tail="pad").batch_sampler(global_batch=12)
    assert all(part[0] for part in parts)


@pytest.mark.parametrize("tail", ["drop", "pad", "uneven"])
def test_a_batch_sampler_resumes_on_any_machines_and_ranks_with_the_same_global_batches(up, corpus, tail):
    five, one, two = (up(workers, *JOB) for workers in (5, 1, 2))
    *whole, last = merged(keys_by_step(one.epoch(0)), 2)
    expected = whole + {"drop": [], "pad": [sorted(last * 2)], "uneven": [last]}[tail]
    batches, _, datasets = train(two, [3, 1], tail)
    assert batches == expected
    assert_accounted_for(corpus, batches, datasets)

    trained, state = [], None
    for cluster, ranks, stop in [(five, [1] * 5, 2), (two, [1, 2], 1), (two, [2, 2], 3), (one, [1], None)]:
        batches, state, _ = train(cluster, ranks, tail, state=state, stop=stop, num_workers=2 * (not stop))
        trained += batches
    assert trained == expected


@pytest.mark.parametrize("tail", ["drop", "pad"])
def test_a_plain_loader_has_full_batches_that_are_the_same_where_the_ranks_divide_the_readers(
    up, corpus, tail
):
    three, one, two = (up(workers, *JOB) for workers in (3, 1, 2))
    expected, _, datasets = train(one, [4], tail, is_plain=True)
    assert {len(batch) for batch in expected[:-1]} == {24}
    assert_accounted_for(corpus, expected, datasets)

    trained, state = [], None
    for cluster, ranks, stop in [(three, [1] * 3, 2), (two, [2, 2], 1), (two, [2, 2], 2), (one, [3], None)]:
        batches, state, _ = train(cluster, ranks, tail, state=state, stop=stop, is_plain=True)
        trained += batches
    assert trained == expected


@pytest.mark.parametrize(("tail", "is_plain"), [("uneven", False), ("drop", True), ("pad", True)])
def test_a_mixture_in_rounds_resumes_with_the_same_global_batches(up, corpus, tmp_path, tail, is_plain):
    write_corpus(tmp_path / "other", 100, 200)
    job = (*JOB, "--rounds", 6, "--spare", 0.1, "--repeat=a=0.7", "--repeat=b=2.5")
    job += ("--source", f"a={tmp_path}/corpus", "--source", f"b={tmp_path}/other")
    one, two, two_again, three = (up(workers, *job) for workers in (1, 2, 2, 3))
    expected, trained, state = train(one, [2], tail, is_plain=is_plain)[0], [], None
    for cluster, ranks, stop in [
        (two, [2, 2], 4),
        (two, [2, 2], 4),
        (two_again, [2, 2], 2),
        (three, [1] * 3, None),
    ]:
        batches, state, datasets = train(cluster, ranks, tail, state=state, stop=stop, is_plain=is_plain)
        assert cluster is not three or datasets[0].part.steps[0] == 2 * len(trained)
        trained += batches
    assert trained == expected


def four_batches(state, _rank, socket):
    """The slice's first step, and the state after them."""
    dataset = Dataset(socket, tail="uneven", timeout=PATIENCE_S)
    loader = EpochLoader(DataLoader(dataset, batch_sampler=dataset.batch_sampler(24), collate_fn=list))
    if state:
        loader.load_state_dict(state)
    loader.set_epoch(0)
    for n, _ in enumerate(islice(loader, 4), 1):
        loader.commit(n)
    return dataset.part.steps[0], loader.state_dict()


def test_in_rounds_a_process_group_asks_only_for_the_rest(up, corpus):
    state = None
    for first_step in (0, 8):
        cluster = up(2, *JOB, "--rounds", 6, "--spare", 0.1)
        steps, states = zip(*on_ranks(cluster, ["w0", "w1"], partial(four_batches, state)), strict=True)
        assert set(steps) == {first_step}
        state = states[0]


def test_in_rounds_ranks_with_no_process_group_ask_only_for_the_rest(up, corpus):
    first, second = (up(2, *JOB, "--rounds", 6, "--spare", 0.1) for _ in range(2))
    state = train(first, [2, 2], "uneven", stop=4)[1]
    assert train(second, [2, 2], "uneven", state=state, stop=1)[2][0].part.steps[0] == 8
    # One machine's ranks restart, while the other's read on.
    assert train(second, [2], "uneven", state=state, stop=1)[2][0].part.steps[0] == 8


def test_the_datasets_own_state_counts_global_batches_which_may_change_in_size(up):
    cluster = up(1, *JOB)
    steps = keys_by_step(cluster.epoch(0))

    def begin(state, global_batch):
        dataset = Dataset(cluster.socket("w0"), tail="uneven", transform=lambda key, _: key)
        dataset.load_state_dict(state)
        dataset.set_epoch(0)
        return dataset, DataLoader(
            dataset, batch_sampler=dataset.batch_sampler(global_batch), collate_fn=sorted
        )

    dataset, loader = begin({}, 36)
    consumed = sum(map(len, islice(loader, 3)))
    with pytest.raises(ValueError, match="none of this rank's batches ends"):
        dataset.state_dict(consumed + 1)
    assert list(begin(dataset.state_dict(consumed), 48)[1]) == merged(steps[9:], 4)


def drop(cluster, keys):
    (cluster.run / "keys").write_text("\n".join(keys))
    cluster.command("corpus", "drop", "--keys", cluster.run / "keys")
    cluster.epoch(1)


def test_a_resume_after_a_drop_leaves_out_just_the_dropped_samples(up, corpus):
    cluster, dropped = up(1, *JOB), set(list(corpus)[::9])
    batches, state = train(cluster, [2], "uneven")[0], train(cluster, [2], "uneven", stop=4)[1]
    stream = Stream(Dataset(cluster.socket("w0"), tail="uneven", transform=lambda key, _: key))
    streamed = list(islice(stream, len(corpus) - 1))
    stream.commit(100, ahead=True)
    stream.close()
    dataset = Dataset(cluster.socket("w0"), tail="uneven", transform=lambda *item: item)
    dataset.set_epoch(0)
    by_samples = dataset.state_dict(consumed=100)

    drop(cluster, dropped)
    assert train(cluster, [2], "uneven", state=state)[0] == [sorted(set(it) - dropped) for it in batches[4:]]
    stream.load_state_dict(stream.state_dict())
    rest = [key for key in streamed[100:] if key not in dropped]
    assert list(islice(stream, len(rest))) == rest
    dataset.set_epoch(0)
    dataset.load_state_dict(by_samples)
    assert [dataset[index][0] for index in range(len(rest))] == rest


def test_a_loader_follows_a_corpus_that_grows_and_its_state_stays_valid(up, corpus, tmp_path):
    cluster, added = up(1, *JOB, "--source", f"a={tmp_path}/corpus"), write_corpus(tmp_path / "new", 100, 200)
    dataset = Dataset(cluster.socket("w0"), tail="uneven", transform=lambda key, _: key)
    loader = EpochLoader(DataLoader(dataset, batch_sampler=dataset.batch_sampler(24), collate_fn=sorted))
    state = train(cluster, [1], "uneven", stop=4)[1]
    first = list(loader)
    cluster.command("corpus", "add", f"b={tmp_path}/new")
    second = list(loader)
    assert (len({*chain(*second)}), len(second)) == (len(corpus) + len(added), len(loader))
    assert train(cluster, [3], "uneven", state=state)[0] == first[4:]


def test_what_would_train_on_other_samples_is_refused(up):
    one, five = up(1, *JOB), up(5, *JOB)
    with pytest.raises(reshuffle.Error, match="batch_sampler"):
        train(five, [1] * 5, "drop", is_plain=True)
    with pytest.raises(ValueError, match="multiple of the 12 readers"):
        train(one, [1], "drop", global_batch=18)
    with pytest.raises(reshuffle.Error, match="13 ranks, but only"):
        train(one, [13], "drop", global_batch=12)

    state = train(one, [1], "pad", stop=1)[1]
    for flag in ("--order-seed", "--epoch-offset"):
        with pytest.raises(reshuffle.StateMismatch, match=flag):
            train(up(1, *JOB, flag, 3), [1], "pad", state=state)
    within_a_step = train(one, [1], "pad", is_plain=True, global_batch=5, stop=1)[1]
    with pytest.raises(reshuffle.StateMismatch, match="not saved between two steps"):
        train(one, [2], "pad", is_plain=True, state=within_a_step)
    dataset = Dataset(one.socket("w0"), tail="uneven")
    dataset.set_epoch(0)
    past_holes = dataset.state_dict(consumed=10 * READERS)
    dataset.batch_sampler(READERS)
    with pytest.raises(reshuffle.StateMismatch, match="not saved between two steps"):
        dataset.load_state_dict(past_holes)
