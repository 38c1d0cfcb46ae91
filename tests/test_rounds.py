"""Epochs that take several streams: those that come in rounds, and those of weighted sources."""

import json
import random
import re
import time
from concurrent.futures import ThreadPoolExecutor
from itertools import chain, islice, pairwise

import pytest
from torch.utils.data import DataLoader

from cluster import in_parallel, run_reshuffle, wait_until, write_corpus
from grid_runs import data_file, passes, planned, read, train, wipe
from open_bugs import bug_shows
from reshuffle.errors import Refused
from reshuffle.torch import Dataset, Stream

SMALL_DISKS = ["--readers", 8, "--rounds", 8, "--spare", 0.25]


@pytest.fixture
def corpus(tmp_path):
    return write_corpus(tmp_path / "corpus", samples=2399, sample_bytes=6000)


@pytest.mark.parametrize(("transport", "most"), [("relay", 0.85), ("multicast", 0.88), ("peers", 0.72)])
def test_a_corpus_larger_than_the_disks_is_read_whole(up, corpus, transport, most):
    cluster = up(4, *SMALL_DISKS, "--transport", transport)
    train(cluster, corpus, range(3))
    assert max(passes(cluster, corpus, range(1, 3))) < most
    on_disks = sum(data_file(cluster, worker).stat().st_size for worker in cluster.workers)
    assert on_disks <= sum(map(len, corpus.values())) / 2


def test_a_rank_that_runs_ahead_of_a_full_disk_gets_its_samples(up, corpus):
    cluster = up(4, *SMALL_DISKS)
    for part in cluster.epoch(3).values():
        assert read(part) == planned(cluster, corpus, part)
    train(cluster, corpus, range(4, 5))


@pytest.mark.parametrize("transport", ["relay", "multicast", "peers"])
def test_keys_and_sizes_come_without_their_samples(up, corpus, transport):
    cluster = up(2, *SMALL_DISKS, "--transport", transport)
    parts = cluster.epoch(0).values()
    listed = [list(zip(part.keys, part.sizes, strict=True)) for part in parts]
    assert listed == [[(key, len(it)) for key, it in samples] for samples in in_parallel(read, parts)]
    assert passes(cluster, corpus, range(1))[0] < 1.08


@pytest.mark.parametrize("transport", ["relay", "multicast", "peers"])
def test_the_sizes_of_compressed_rows_come_without_them(up, tmp_path, transport):
    (folder := tmp_path / "rows").mkdir()
    lines = [json.dumps({"text": f"row {row} " * (20 + row % 97)}) + "\n" for row in range(2399)]
    (folder / "rows.jsonl").write_text("".join(lines))
    source = ["--source", f"text={folder}"] * (transport == "multicast")
    cluster = up(2, *SMALL_DISKS, "--transport", transport, *source, corpus=folder)
    parts = cluster.epoch(0).values()
    sizes = [list(part.sizes) for part in parts]
    assert sizes == [[len(it) for _, it in samples] for samples in in_parallel(read, parts)]


def test_a_plain_data_loader_does_not_see_the_rounds(up, corpus):
    cluster = up(1, *SMALL_DISKS, "--validation", "class6/*")
    dataset = Dataset(cluster.socket("w0"), tail="uneven", transform=lambda key, sample: (key, sample))
    training = {key: sample for key, sample in corpus.items() if not key.startswith("class6/")}
    for epoch in range(2):
        dataset.set_epoch(epoch)
        loader = DataLoader(dataset, batch_size=16, num_workers=3, collate_fn=list)
        assert sorted(item for batch in loader for item in batch) == sorted(training.items())
    assert passes(cluster, training, range(1, 2))[0] < 0.85


@pytest.mark.parametrize("processes", [0, 4])
def test_batches_may_be_larger_than_the_disk(up, tmp_path, processes):
    corpus = write_corpus(tmp_path / "few", samples=397)
    cluster = up(1, "--readers", 2, "--rounds", 16, "--spare", 0, corpus=tmp_path / "few")
    dataset = Dataset(cluster.socket("w0"), tail="uneven")
    for epoch in range(2):
        dataset.set_epoch(epoch)
        loader = DataLoader(dataset, batch_size=100, num_workers=processes, collate_fn=list)
        assert sorted(item for batch in loader for item in batch) == sorted(corpus.items())


def test_a_stream_reads_from_a_disk_of_a_few_samples(up, tmp_path):
    corpus = write_corpus(tmp_path / "few", samples=97)
    cluster = up(1, "--readers", 2, "--rounds", 8, "--spare", 0, corpus=tmp_path / "few")
    stream = Stream(Dataset(cluster.socket("w0"), tail="uneven", transform=lambda key, sample: (key, sample)))
    assert sorted(islice(stream, len(corpus))) == sorted(corpus.items())
    stream.close()


def after_a_drop(up, corpus, tmp_path, tail):
    cluster = up(1, *SMALL_DISKS)
    dataset = Dataset(cluster.socket("w0"), tail=tail)
    dataset.set_epoch(0)
    (tmp_path / "keys").write_text("".join(f"{key}\n" for key in list(corpus)[::10]))
    cluster.command("corpus", "drop", "--keys", tmp_path / "keys", "--on-disks-only")
    dataset.set_epoch(1)
    return dataset


def test_samples_that_fill_holes_do_not_wait_for_their_round(up, corpus, tmp_path):
    times = [time.monotonic() for _ in DataLoader(after_a_drop(up, corpus, tmp_path, "drop"), batch_size=8)]
    assert sum(end - start > 1.4 for start, end in pairwise(times)) < 5


def test_samples_that_pad_holes_are_discarded(up, corpus, tmp_path, monkeypatch):
    dataset, discarded = after_a_drop(up, corpus, tmp_path, "pad"), set()

    def note(part, positions, size, add=dataset._discards.add):
        discarded.update(positions := list(positions))
        add(part, positions, size)

    monkeypatch.setattr(dataset._discards, "add", note)
    assert len({key for keys, _ in DataLoader(dataset, batch_size=8) for key in keys}) == len(dataset.part)
    assert discarded == set(range(len(dataset.part)))


def test_trainers_that_never_discard_are_told_to(up, corpus):
    part = up(4, *SMALL_DISKS).epoch(0)["w0"]
    with pytest.raises(Refused, match="never discarded"):
        list(part)


def test_trainers_may_leave_an_epoch_unread(up, corpus):
    cluster = up(4, *SMALL_DISKS)
    cluster.epoch(0)
    train(cluster, corpus, range(1, 2))
    assert passes(cluster, corpus, range(1, 2))[0] < 0.85


@pytest.mark.parametrize("transport", ["relay", "peers"])
def test_a_wipe_and_a_new_master_in_mid_epoch_go_on_from_there(up, corpus, transport):
    cluster = up(4, *SMALL_DISKS, "--transport", transport)
    train(cluster, corpus, range(1))
    parts = list(cluster.epoch(1).values())
    before = in_parallel(lambda part: read(part, range(400)), parts)
    wipe(cluster, "w1")
    [master] = cluster.named("master")
    cluster.kill(master)
    cluster.restart(master)
    after = in_parallel(lambda part: read(part, range(400, len(part))), parts)
    for part, first, rest in zip(parts, before, after, strict=True):
        assert first + rest == planned(cluster, corpus, part)
    train(cluster, corpus, range(2, 3))
    assert max(passes(cluster, corpus, range(1, 3))) < 1.3


def test_other_members_resume_in_mid_epoch(up, corpus):
    cluster = up(4, *SMALL_DISKS)
    in_parallel(lambda part: read(part, range(300)), cluster.epoch(0).values())
    cluster.command("members", "remove", "w3")
    members = cluster.workers[:3]
    parts = cluster.epoch(0, members, members=members, from_step=140).values()
    assert in_parallel(read, parts) == [planned(cluster, corpus, part, "--from-step", 140) for part in parts]
    train(cluster, corpus, range(1, 2), workers=members)


@pytest.mark.parametrize(
    ("flags", "most"),
    [("", 0.25), ("--transport multicast", 0.26), ("--transport peers", 0.01), ("--rounds 2", 0.27)],
)
def test_weighted_sources_are_coded_too(up, tmp_path, flags, most):
    corpus, sources = {}, []
    for name, samples, weight in [("web", 1801, 0.3), ("code", 907, 1), ("books", 307, 2.5)]:
        corpus |= {f"{name}/{key}": it for key, it in write_corpus(tmp_path / name, samples, 6000).items()}
        sources += ["--source", f"{name}={tmp_path / name}", "--repeat", f"{name}={weight}"]
    cluster = up(5, "--readers", 5, *sources, *flags.split(), corpus=tmp_path)
    train(cluster, corpus, range(6), early_start=True)
    assert max(passes(cluster, corpus, range(4, 6))) < most


@pytest.mark.parametrize("transport", ["relay", "multicast", "peers"])
def test_many_small_sources_fit_two_mean_rounds_of_disk(up, transport):
    """A row of each source would weigh four mean rounds."""
    sources = [("--source", f"s{it}=synthetic:samples=16,size=20000,seed={it}") for it in range(16)]
    flags = ["--readers", 4, "--rounds", 16, "--spare", 0, "--disk", 2 * 8 * 20_000]
    cluster = up(2, *chain(*sources), *flags, "--transport", transport)
    for epoch, step in [(0, 0), (1, 0), (2, 0), (5, 22)]:
        parts = cluster.epoch(epoch, from_step=step).values()
        keys = [key for samples in in_parallel(read, parts) for key, _ in samples]
        assert len(keys) == len(set(keys)) == 256 - 4 * step
    for figures in cluster.status()["epochs"][:2] * (transport != "multicast"):
        assert figures["link_bytes"] <= 1.05 * 256 * 20_000


def passes_with_shuffled_reads(cluster, corpus):
    """Of two epochs together, since the next one's figures begin while trainers still fetch."""

    def read_shuffled(part):
        return read(part, random.Random(part.epoch).sample(range(len(part)), len(part)))

    for epoch in range(2):
        parts = in_parallel(read_shuffled, cluster.epoch(epoch).values())
        assert sorted(sample for samples in parts for sample in samples) == sorted(corpus.items())
    return sum(passes(cluster, corpus, range(2)))


def test_reads_in_a_shuffled_order_cost_one_pass(up, tmp_path):
    corpus = write_corpus(tmp_path / "few", samples=800, sample_bytes=8000)
    assert passes_with_shuffled_reads(up(2, *SMALL_DISKS, corpus=tmp_path / "few"), corpus) < 2 * 1.05


def up_with_a_repeated_source(up, tmp_path, *flags, workers=4):
    corpus, sources = {}, []
    for name, samples in [("web", 80), ("books", 240)]:
        corpus |= {f"{name}/{key}": it for key, it in write_corpus(tmp_path / name, samples, 20_000).items()}
        sources += ["--source", f"{name}={tmp_path / name}"]
    return up(workers, "--readers", 8, *sources, "--repeat", "books=4", *flags, corpus=tmp_path), corpus


@pytest.mark.parametrize("transport", ["relay", "multicast", "peers"])
def test_the_rest_of_an_epoch_sends_a_repeated_source_once(up, tmp_path, transport):
    cluster, corpus = up_with_a_repeated_source(up, tmp_path, "--transport", transport)
    for part in cluster.epoch(3, from_step=10, members=cluster.workers).values():
        assert read(part) == planned(cluster, corpus, part)[2 * 10 :]
    assert passes(cluster, corpus, range(3, 4))[0] < 1.05
    train(cluster, corpus, range(4, 5))


@pytest.mark.parametrize(("transport", "step"), [("relay", 10), ("relay", 71), ("peers", 10)])
def test_a_rest_that_starts_early_sends_a_repeated_source_once(up, tmp_path, transport, step):
    cluster, corpus = up_with_a_repeated_source(up, tmp_path, "--transport", transport, "--rate", "20Mbit")
    parts = cluster.epoch(3, from_step=step, members=cluster.workers, early_start=True).values()
    assert in_parallel(read, parts) == [planned(cluster, corpus, part)[2 * step :] for part in parts]
    assert passes(cluster, corpus, range(3, 4))[0] < 1.05
    train(cluster, corpus, range(4, 5))


@pytest.mark.parametrize("repeat", [1.5, 2.3])
def test_a_fractional_repeat_costs_one_pass_on_new_disks(up, tmp_path, repeat):
    corpus = {f"b/{key}": it for key, it in write_corpus(tmp_path / "b", 400, 20_000).items()}
    flags = ["--source", f"b={tmp_path / 'b'}", "--repeat", f"b={repeat}", "--transport", "peers"]
    cluster = up(4, "--readers", 8, *flags, corpus=tmp_path)
    train(cluster, corpus, range(5, 7))
    first, second = passes(cluster, corpus, range(5, 7))
    assert first < 1.05
    assert second < 0.05


@pytest.mark.parametrize(("transport", "spare"), [("relay", 1), ("peers", 2)])
@pytest.mark.parametrize("resumes", [True, False])
def test_a_repeated_source_comes_once_to_new_disks_under_the_old_master(
    up, tmp_path, transport, spare, resumes
):
    cluster, corpus = up_with_a_repeated_source(
        up, tmp_path, "--transport", transport, "--spare", spare, workers=8
    )
    train(cluster, corpus, range(2))
    # So that no worker fetches anything before the master has seen them all.
    cluster.kill("s0")
    for worker in cluster.workers:
        wipe(cluster, worker)
    wait_until(lambda: str(cluster.status()).count("with another disk") == 8, "all workers are back")
    lost_bytes = cluster.status()["next"]["link_bytes"]
    cluster.restart("s0")
    if resumes:
        in_parallel(read, cluster.epoch(1, from_step=10, members=cluster.workers).values())
    train(cluster, corpus, range(2, 3))
    first, *later = passes(cluster, corpus, range(2 - resumes, 3))
    assert max([first - lost_bytes / sum(map(len, corpus.values())), *later]) < 1.05


@pytest.mark.parametrize("scheme", ["uncoded", "grid"])
def test_a_repeated_source_that_is_not_coded_costs_one_pass(up, tmp_path, scheme):
    flags = ["--scheme", scheme, "--spare", 0]
    cluster, corpus = up_with_a_repeated_source(up, tmp_path, *flags)
    train(cluster, corpus, range(3))
    [_, real] = later = passes(cluster, corpus, range(1, 3))
    assert max(later) < 1.05
    sources = [f"--source={name}={tmp_path / name}" for name in ["web", "books"]]
    plan = run_reshuffle("plan", *sources, "--repeat=books=4", "--workers=4", "--readers=8", *flags, "--json")
    assert json.loads(plan.stdout)["link_bytes"] / sum(map(len, corpus.values())) == pytest.approx(
        real, rel=0.1
    )


def test_a_dead_worker_does_not_stop_the_others_reads_of_repeats(up, tmp_path):
    cluster, corpus = up_with_a_repeated_source(
        up, tmp_path, "--transport", "peers", "--rate", "20Mbit", workers=2
    )
    part = cluster.epoch(0, early_start=True)["w0"]
    cluster.kill("w1")
    assert all(corpus[key] == sample for key, sample in read(part))


def test_a_rest_that_started_early_is_read_to_its_end_with_no_master(up, tmp_path):
    cluster, corpus = up_with_a_repeated_source(up, tmp_path, "--rate", "20Mbit", workers=2)
    part = cluster.epoch(3, from_step=10, members=cluster.workers, early_start=True)["w0"]
    cluster.kill("m0")
    assert all(corpus[key] == sample for key, sample in read(part))


def test_between_peers_a_repeated_source_starts_early(up, tmp_path):
    """At this rate a pass takes over four minutes."""
    cluster, corpus = up_with_a_repeated_source(up, tmp_path, "--transport", "peers", "--rate", "200kbit")
    for part in cluster.epoch(0, early_start=True).values():
        assert part[0] == corpus[part.keys[0]]


def test_an_early_start_sends_a_repeated_source_once(up, tmp_path):
    cluster, corpus = up_with_a_repeated_source(up, tmp_path, "--transport", "peers", "--rate", "20Mbit")
    train(cluster, corpus, range(2), early_start=True)
    assert passes(cluster, corpus, range(1))[0] < 1.05


def test_many_reads_of_repeats_leave_the_link_to_an_early_starts_stream(up, tmp_path):
    flags = ["--transport", "peers", "--rate", "4Mbit"]
    cluster, corpus = up_with_a_repeated_source(up, tmp_path, *flags)

    def read_in_threads(part):
        with ThreadPoolExecutor(32) as threads:
            assert list(threads.map(part.__getitem__, range(len(part)))) == [corpus[it] for it in part.keys]

    in_parallel(read_in_threads, cluster.epoch(0, early_start=True).values())
    train(cluster, corpus, range(1, 2))
    with bug_shows():
        assert passes(cluster, corpus, range(1))[0] < 1.2


def test_many_loaders_get_their_repeats_long_before_an_early_starts_stream_ends(up):
    sources = [
        "--source",
        "a=synthetic:samples=60000,size=2500",
        "--source",
        "b=synthetic:samples=1280,size=2500,seed=1",
    ]
    flags = ["--repeat=b=30", "--readers", 32, "--transport", "peers", "--rate", "8Mbit", "--spare", 0]
    parts = up(4, *sources, *flags, corpus=None).epoch(0, early_start=True)
    deadline = time.monotonic() + 90

    def load_in_threads(part):
        def load(batch):
            for position in range(16 * batch, 16 * batch + 16):
                assert len(part[position]) == 2500
                assert time.monotonic() < deadline

        with ThreadPoolExecutor(32) as threads:
            list(threads.map(load, range(96)))

    in_parallel(load_in_threads, parts.values())


def test_plan_holds_on_small_disks_if_each_sample_is_discarded_at_once(up, tmp_path):
    corpus = write_corpus(tmp_path / "many", 1600, 5000)
    flags = ["--readers", 16, "--rounds", 2, "--disk", 1_250_000, "--transport", "relay"]
    train(cluster := up(8, *flags, corpus=tmp_path / "many"), corpus, range(6))
    sent = sum(passes(cluster, corpus, range(1, 5))) / 4 * sum(map(len, corpus.values()))
    plan = run_reshuffle("plan", "--corpus", tmp_path / "many", "--workers=8", *flags, "--epochs=4", "--json")
    assert json.loads(plan.stdout)["link_bytes"] == pytest.approx(sent, rel=0.02)


def test_an_uncoded_repeat_in_rounds_costs_no_more_than_the_job_says(up, tmp_path):
    flags = ["--scheme", "uncoded", "--rounds", 4, "--spare", 0.25]
    cluster, corpus = up_with_a_repeated_source(up, tmp_path, *flags)
    train(cluster, corpus, range(3))
    foretold = re.findall(r"a jump costs up to about ([\d.]+) passes", cluster.log.read_text())
    assert max(passes(cluster, corpus, range(2))) <= 1.05 * max(map(float, foretold), default=1)


def test_a_small_mixture_with_no_spare_costs_no_more_than_the_job_says(up, tmp_path):
    corpus, sources, draw = {}, [], random.Random(1)
    for name, samples, weight in [("a", 60, 1), ("b", 30, 0.7), ("c", 12, 7)]:
        (tmp_path / name).mkdir()
        for key in (f"{name}/{number}" for number in range(samples)):
            corpus[key] = draw.randbytes(int(40_000 * draw.lognormvariate(-0.125, 0.5)))
            (tmp_path / key).write_bytes(corpus[key])
        sources += ["--source", f"{name}={tmp_path / name}", "--repeat", f"{name}={weight}"]
    cluster = up(3, "--readers", 6, "--rounds", 16, "--spare", 0, *sources, corpus=tmp_path)
    train(cluster, corpus, range(2))
    foretold = re.findall(r"a jump costs up to (?:about )?([\d.]+) passes", cluster.log.read_text())
    with bug_shows():
        assert passes(cluster, corpus, range(1))[0] <= 1.05 * max(map(float, foretold), default=1)
