"""Trainers that ask again for the epoch in which samples were dropped, while others read on."""

import json
import random
import shutil
import subprocess
import sys
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import nullcontext
from itertools import chain, islice, product

import pytest
from torch.utils.data import DataLoader

import reshuffle
from cluster import PATIENCE_S, in_parallel, wait_until, write_corpus
from faults.tap import Tap
from grid_runs import read as read_in_order
from recipes import TRANSPORTS, command, over
from reshuffle._step_table import StepTable
from reshuffle.torch import Dataset, EpochLoader, Stream
from reshuffle.torch._by_steps import BatchShare, EqualShare, GlobalBatches, UnevenShare
from reshuffle.torch._ranks import Ranks


@pytest.fixture
def corpus(tmp_path):
    """With 8 readers it has three holes."""
    return write_corpus(tmp_path / "corpus", 237, 200)


def drop(job, keys):
    (job.run / "keys").write_text("\n".join(keys))
    return json.loads(job.command("corpus", "drop", "--keys", job.run / "keys", "--json"))["from_epoch"]


def contents(part):
    return list(zip(part.steps, part.keys, part.sizes, part, strict=True))


def without(keys, samples):
    return [it for it in samples if it[1] not in keys]


@pytest.mark.parametrize("transport", TRANSPORTS)
def test_a_trainer_that_asks_again_gets_no_dropped_sample_and_waits_for_nobody(up, corpus, transport):
    job, keys = up(2, "--readers", 8, *over(transport)), list(corpus)
    held = job.epoch(0)["w0"]
    whole, editions = contents(held), [held]
    for dropped in [keys[::7], keys[::5]]:
        assert drop(job, dropped) == 1
        editions.append(job.epoch(0, ["w0"])["w0"])
    job.kill("w0")
    job.restart("w0")
    expected = [whole, without(keys[::7], whole), without(keys[::7] + keys[::5], whole)]
    assert list(map(contents, editions)) == expected
    assert [contents(reshuffle.Slice.reopen(job.socket("w0"), it.lease)) for it in editions] == expected
    listed = job.command("slice", "--epoch", 0, "--worker", "w0").splitlines()
    assert editions[-1].keys == list(map(json.loads, listed))


def test_trainers_may_ask_early_and_late_while_the_whole_job_restarts_after_a_drop(up, corpus):
    job, dropped = up(2, "--readers", 8), set(list(corpus)[::7])
    whole = {name: contents(part) for name, part in job.epoch(0).items()}
    drop(job, dropped)
    for name in job.nodes:
        job.kill(name)
    with ThreadPoolExecutor() as pool:
        job.restart("w0")
        early = pool.submit(job.epoch, 0, ["w0"])
        for name in job.nodes.keys() - {"w0"}:
            job.restart(name)
        assert contents(early.result()["w0"]) == without(dropped, whole["w0"])
    assert contents(job.epoch(0, ["w1"])["w1"]) == without(dropped, whole["w1"])
    assert {key for part in job.epoch(1).values() for key in part.keys} == corpus.keys() - dropped


class Cuttable(Tap):
    is_cut = False

    def _count(self, chunk):
        if self.is_cut:
            raise ConnectionResetError


def restarted_trainer(job, worker, timeout):
    program = "import reshuffle, sys; print(*reshuffle.connect(sys.argv[1]).epoch(0, timeout=%s).keys)"
    argv = [sys.executable, "-c", program % timeout, job.socket(worker)]
    return subprocess.run(argv, capture_output=True, text=True)


def test_a_worker_that_is_cut_off_during_a_drop_gives_a_new_trainer_nothing_until_it_is_back(up, corpus):
    job, dropped = up(3, "--readers", 9), set(list(corpus)[::7])
    argv = job.nodes["w0"]["argv"]
    at = argv.index("--master") + 1
    line = Cuttable(("127.0.0.1", 0), tuple(argv[at].split(":")))
    job.kill("w0")
    argv[at] = line.address
    job.restart("w0")
    whole = list(job.epoch(0)["w0"].keys)
    line.is_cut = True
    wait_until(lambda: job.worker_status("w0")["presence"] != "live", "it is cut off")
    (job.run / "keys").write_text("\n".join(dropped))
    done = command("corpus", job.run, "drop", "--keys", job.run / "keys")
    assert (done.returncode, "out of reach: w0" in done.stderr) == (0, True)
    refused = restarted_trainer(job, "w0", 2)
    assert (refused.stdout, "Timeout" in refused.stderr) == ("", True)
    assert job.epoch(0, ["w0"])["w0"].keys == whole, "a trainer that runs on keeps what it has"
    line.is_cut = False
    assert restarted_trainer(job, "w0", PATIENCE_S).stdout.split() == [
        it for it in whole if it not in dropped
    ]
    line.close()


def test_samples_that_are_left_out_of_rounds_do_not_fill_the_disk(up, tmp_path):
    corpus = write_corpus(tmp_path / "large", 960)
    job = up(2, "--readers", 4, "--rounds", 16, "--spare", 0.25, corpus=tmp_path / "large")
    job.epoch(0)
    kept = dict(list(corpus.items())[::4])
    drop(job, corpus.keys() - kept.keys())
    assert sorted(chain(*in_parallel(read_in_order, job.epoch(0).values()))) == sorted(kept.items())


@pytest.mark.parametrize("transport", TRANSPORTS)
@pytest.mark.parametrize("way", ["wiped", "early start", "rounds"])
def test_dropping_files_that_have_gone_bad_frees_the_epoch_in_hand(up, tmp_path, transport, way):
    corpus, rounds = (
        write_corpus(tmp_path / "large", 480),
        ["--rounds", 8, "--spare", 0.25] * (way == "rounds"),
    )
    job = up(2, "--readers", 4, *rounds, *over(transport), corpus=tmp_path / "large")
    bad = list(map(json.loads, job.command("slice", "--epoch", 0, "--worker", "w1").splitlines()))[-40::8]
    if way == "wiped":
        job.epoch(0)
    for key in bad:
        (tmp_path / "large" / key).unlink()
        del corpus[key]
    if way == "wiped":
        for name in job.workers:
            job.wipe(name)
            wait_until(lambda name=name: job.worker_status(name)["presence"] == "live", "it is back")
    else:
        job.epoch(0, early_start=True)
    drop(job, bad)
    for epoch in (0, 1):
        assert sorted(chain(*in_parallel(read_in_order, job.epoch(epoch).values()))) == sorted(corpus.items())


def open_dataset(job, worker, tail, local=(0, 1)):
    options = {"local": local, "timeout": PATIENCE_S, "transform": lambda key, _: key}
    return Dataset(job.socket(worker), tail=tail, **options)


@pytest.mark.parametrize(
    ("transport", "rounds", "reader"),
    [("relay", 1, "pad"), ("multicast", 4, "stream"), ("peers", 4, "uneven"), ("peers", 1, "slice")],
)
def test_a_read_that_waits_for_a_bad_file_goes_on_once_that_is_dropped(
    up, tmp_path, corpus, transport, rounds, reader
):
    job = up(1, "--readers", 3, "--rounds", rounds, "--spare", 0, *over(transport))
    keys = list(map(json.loads, job.command("slice", "--epoch", 0, "--worker", "w0").splitlines()))
    job.epoch(0)
    job.kill("w0")
    bad = keys.pop(100)
    (tmp_path / "corpus" / bad).unlink()
    # A sender that has read the file already could still deliver it.
    job.kill("s0")
    job.restart("s0")
    shutil.rmtree(job.nodes["w0"]["dir"])
    job.restart("w0")
    tail, read = "pad" if reader == "pad" else "uneven", []
    dataset = Dataset(
        job.socket("w0"), tail=tail, early_start=True, transform=lambda key, _: read.append(key)
    )

    def train():
        if reader == "stream":
            stream = Stream(dataset)
            list(islice(stream, len(keys)))
            stream.close()
        elif reader == "slice":
            part = job.epoch(0, early_start=True)["w0"]
            for position in range(len(part)):
                with pytest.raises(reshuffle.SampleDropped) if position == 100 else nullcontext():
                    read.append(part[position] and part.keys[position])
        else:
            dataset.set_epoch(0)
            list(DataLoader(dataset, 8, collate_fn=list))

    def mend():
        wait_until(lambda: read, "the trainer has its slice")
        drop(job, [bad])

    in_parallel(lambda work: work(), [train, mend])
    assert (list(dict.fromkeys(read)), len(read)) == (keys, len(keys) + (reader == "pad"))


@pytest.mark.parametrize(("tail", "is_plain"), [("drop", True), ("pad", True), ("uneven", False)])
def test_a_rank_that_restarts_alone_after_a_drop_stays_in_step(up, corpus, tail, is_plain):
    job, dropped = up(2, "--readers", 8), set(list(corpus)[::5])
    places = list(product(["w0", "w1"], [(0, 2), (1, 2)]))

    def train(place, state=None):
        dataset = open_dataset(job, place[0], tail, place[1])
        batching = {"batch_size": 6} if is_plain else {"batch_sampler": dataset.batch_sampler(24)}
        workers = {"num_workers": 1} if state else {}
        loader, batches = EpochLoader(DataLoader(dataset, collate_fn=list, **batching, **workers)), []
        if state:
            loader.load_state_dict(state)
        loader.set_epoch(loader.next_epoch)
        for count, batch in enumerate(loader, 1):
            batches.append(batch)
            loader.commit(count)
            state = loader.state_dict() if count == 2 else state
        return batches, state, dataset.repeated_keys

    batches, state, _ = in_parallel(train, places)[1]
    drop(job, dropped)
    resumed, _, repeated = train(places[1], state)
    assert dropped.intersection(chain(*batches[2:]))
    assert len(resumed) == len(batches[2:])
    for old, new in zip(batches[2:], resumed, strict=True):
        assert not dropped.intersection(new)
        assert set(old) - dropped <= set(new) <= {*old, *repeated}
        assert len(new) == (len(old) if is_plain else len(set(old) - dropped))


def test_a_stream_that_restarts_after_a_drop_goes_on_without_those_samples(up, corpus):
    job, dropped = up(1, "--readers", 8), set(list(corpus)[::5])
    stream = Stream(open_dataset(job, "w0", "uneven"))
    streamed = list(islice(stream, len(corpus) - 1))
    stream.commit(100, ahead=True)
    stream.close()
    drop(job, dropped)
    resumed, rest = (
        Stream(open_dataset(job, "w0", "uneven")),
        [it for it in streamed[100:] if it not in dropped],
    )
    resumed.load_state_dict(stream.state_dict())
    assert list(islice(resumed, len(rest))) == rest
    resumed.close()


def test_an_uneven_count_of_samples_stays_valid_through_drops_and_releases(up, corpus):
    job, keys = up(1, "--readers", 8), list(corpus)

    def begin(rank, state):
        dataset = open_dataset(job, "w0", "uneven", (rank, 2))
        dataset.load_state_dict(state or {})
        dataset.set_epoch(0)
        return dataset

    datasets = in_parallel(lambda rank: begin(rank, None), range(2))
    owed = [it.__getitems__(list(range(len(it)))) for it in datasets]
    for dropped, is_released_anew in [(keys[::7], False), (keys[::5], True), (keys[::3], False)]:
        states = [it.state_dict(consumed=20) for it in datasets]
        drop(job, dropped)
        if is_released_anew:
            job.epoch(1)
        datasets = in_parallel(lambda it: begin(*it), list(enumerate(states)))
        owed = [[key for key in own[20:] if key not in dropped] for own in owed]
        assert [it.__getitems__(list(range(len(it)))) for it in datasets] == owed


@pytest.mark.parametrize("seed", range(60))
def test_no_later_drop_moves_a_sample_to_another_rank_or_changes_the_steps(seed):
    rng = random.Random(seed)
    first, cells = rng.choice([0, 0, 3]), rng.sample(range(4 * 23), rng.randint(8, 40))
    fillers, earlier, later = cells[:2], sorted(cells[2:5]), sorted(it for it in cells[5:] if it >= 4 * first)
    holes = sorted(fillers + earlier)
    most = max(Counter(it % 4 for it in holes).values())
    released = StepTable(4, range(4), first, 23, holes, most, len(holes), [earlier])
    shares = [lambda table, ranks: UnevenShare(table, ranks)]
    shares += [lambda table, ranks, tail=tail: EqualShare(table, ranks, tail) for tail in ("drop", "pad")]
    for batches in [GlobalBatches(2, "drop"), GlobalBatches(3, "pad"), GlobalBatches(4, "uneven")]:
        shares.append(lambda table, ranks, batches=batches: BatchShare(table, ranks, batches, 0))

    def read(table, share):
        """The cells that a rank trains on, but for its padding."""
        filled, positions = [it for it in table.cells if it not in table.holes], range(len(share))
        assert list(share.positions(positions)) == list(map(share.position, positions))
        return Counter(filled[share.position(it)] for it in positions) - Counter(
            filled[it] for it in share.repeated()
        )

    for make, rank in product(shares, range(2)):
        tables = released, released.after([later])
        old, new = (make(table, Ranks(rank, 2)) for table in tables)
        assert read(tables[1], new) == read(released, old) - Counter(later)
        if isinstance(old, BatchShare):
            sizes = [new.samples_before(it + 1) - new.samples_before(it) for it in range(new.batches)]
            assert (len(sizes), min(sizes) > 0) == (old.batches, True)
        elif isinstance(old, EqualShare):
            assert len(new) == len(old)
