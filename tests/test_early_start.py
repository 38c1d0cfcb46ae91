"""Epochs that are released while their slices still arrive. faults/ has more of the faults meanwhile."""

import contextlib
import itertools
import json
import pickle
import shutil
import signal
from functools import partial

import pytest
from torch.utils.data import DataLoader

import reshuffle
from cluster import PATIENCE_S, assert_whole, in_parallel, wait_until, write_corpus
from reshuffle.torch import Dataset

SAMPLES, SAMPLE_BYTES = 1201, 8000
# A pass would take over two minutes, longer than any wait here. So what a test reads has not waited for one.
ENDLESS = ["--rate", "500kbit"]


@pytest.fixture
def corpus(tmp_path):
    return write_corpus(tmp_path / "corpus", SAMPLES, SAMPLE_BYTES)


def keys_of(cluster, epoch, worker):
    lines = cluster.command("slice", "--epoch", epoch, "--worker", worker).splitlines()
    return [json.loads(line) for line in lines]


def await_whole(cluster, epoch):
    wait_until(lambda: epoch in [it["epoch"] for it in cluster.status()["epochs"]], f"epoch {epoch} is whole")


def assert_reads(cluster, corpus, parts, positions):
    """These positions of {worker: slice} are as in a normal start, and come before most of the stream."""
    for worker, part in parts.items():
        keys = keys_of(cluster, part.epoch, worker)
        got = [(part.keys[position], part[position]) for position in positions]
        assert got == [(keys[position], corpus[keys[position]]) for position in positions]
    status = cluster.status()
    assert status["epoch"] == status["next"]["epoch"] == part.epoch
    assert sum(worker["held_samples"] for worker in status["workers"]) < SAMPLES / 2


@pytest.mark.parametrize(
    ("scheme", "transport"),
    [("ring", "relay"), ("lookahead", "multicast"), ("structured", "relay"), ("uncoded", "multicast")],
)
def test_slices_and_bytes_are_those_of_a_normal_start(up, corpus, scheme, transport):
    flags = ["--scheme", scheme, "--transport", transport, "--senders", 2, "--rate", "60Mbit"]
    early, normal = up(5, *flags), up(5, *flags)
    for epoch in (0, 1, 9):
        parts, expected = early.epoch(epoch, early_start=True), normal.epoch(epoch)
        assert_whole(parts, corpus)
        assert all(parts[worker].keys == expected[worker].keys for worker in parts)
        for cluster in (early, normal):
            await_whole(cluster, epoch)
    figures, expected = (cluster.status()["epochs"] for cluster in (early, normal))
    assert [it["epoch"] for it in figures] == [0, 1, 9]
    for ours, theirs in zip(figures[:2], expected, strict=False):
        assert ours["payload_bytes"] - ours["fetch_bytes"] <= theirs["payload_bytes"] * 1.01
        assert ours["link_bytes"] <= theirs["link_bytes"] * 1.05
    assert [it["uncoded_bytes"] for it in figures] == [it["uncoded_bytes"] for it in expected]
    assert figures[0]["period_s"] >= SAMPLES * SAMPLE_BYTES * 8 / 60e6 * 0.9
    assert figures[1]["filling_s"] == 0


def test_an_epoch_is_released_with_no_sample_there_and_a_read_waits_for_its_own(up, corpus):
    cluster = up(4, *ENDLESS)
    cluster.signal("s0", signal.SIGSTOP)
    parts = cluster.epoch(0, early_start=True)
    assert sum(map(len, parts.values())) == SAMPLES
    assert cluster.status()["epochs"] == []
    cluster.signal("s0", signal.SIGCONT)
    assert_reads(cluster, corpus, parts, range(4))
    # The stream goes to wherever a read waits, also one from another process.
    assert_reads(cluster, corpus, {"w1": pickle.loads(pickle.dumps(parts["w1"]))}, [250, 120])


@pytest.mark.parametrize("transport", ["relay", "multicast"])
def test_what_a_fault_has_cost_does_not_wait_for_the_end_of_the_stream(up, corpus, transport):
    cluster = up(4, *ENDLESS, "--transport", transport, "--senders", 2, "--loss", 0.05)
    parts = cluster.epoch(0, early_start=True)
    assert_reads(cluster, corpus, parts, range(2))
    cluster.kill("w0")
    shutil.rmtree(cluster.nodes["w0"]["dir"])
    cluster.kill("s0")
    assert_reads(cluster, corpus, {"w1": parts["w1"]}, range(8))
    cluster.restart("w0")
    assert_reads(cluster, corpus, parts, range(8))
    cluster.kill("m0")
    cluster.restart("m0")
    assert_reads(cluster, corpus, parts, [20])


@pytest.mark.parametrize("spare", [0.1, 2])
def test_between_peers_a_jump_starts_early_and_still_needs_no_sender(up, corpus, spare):
    cluster = up(4, "--transport", "peers", "--spare", spare, "--peer-rate", "1500kbit")
    cluster.epoch(0)
    parts = cluster.epoch(7, early_start=True)
    assert 7 not in [it["epoch"] for it in cluster.status()["epochs"]]
    for worker, part in parts.items():
        assert part[200] == corpus[keys_of(cluster, 7, worker)[200]]
    assert 7 not in [it["epoch"] for it in cluster.status()["epochs"]], (
        "the reads waited for the whole exchange"
    )
    # Trainers that move on do not cut it short, since senders would have to make up for that.
    assert_whole(cluster.epoch(8, early_start=True), corpus)
    jump, following = cluster.status()["epochs"][1:]
    assert (jump["payload_bytes"], following["payload_bytes"]) == (0, 0)
    assert 0 < following["peer_bytes"] < jump["uncoded_bytes"] * 1.1
    assert jump["uncoded_bytes"] / 2 < jump["peer_bytes"] < jump["uncoded_bytes"] * 1.1


def test_between_peers_an_early_jump_to_a_lighter_slice_keeps_what_is_owed(up, tmp_path):
    """The spare holds any sample, but not the difference between two slices."""
    folder = tmp_path / "uneven"
    corpus = write_corpus(folder, 1200, 20)
    corpus |= {f"big/{key}": it for key, it in write_corpus(folder / "big", 120, 20_000).items()}
    cluster = up(4, "--transport", "peers", "--spare", 0.1, corpus=folder)
    cluster.epoch(0)
    for epoch in (7, 3, 12) * 3:
        assert_whole(cluster.epoch(epoch, early_start=True), corpus)
    cluster.epoch(13)
    assert [it["payload_bytes"] for it in cluster.status()["epochs"][1:]] == [0] * 10


def test_between_peers_the_rest_of_an_epoch_starts_early(up, corpus):
    cluster = up(4, "--transport", "peers", "--peer-rate", "100kbit")
    whole = cluster.epoch(0)
    counts = {"w0": 0, "w1": 0, "w2": 0, "w3": 301}
    saved = reshuffle.checkpoint(cluster.workers, counts, job=whole["w0"].job, epoch=0)
    parts = cluster.epoch(0, checkpoint=saved, early_start=True)
    assert parts["w0"].keys[0] == whole["w0"].keys[0]
    assert parts["w3"][0] == corpus[whole["w0"].keys[len(parts["w0"])]]
    assert len(cluster.status()["epochs"]) == 1, "the reads waited for the whole exchange"


def test_it_takes_every_trainers_wish(up, corpus):
    cluster = up(2, *ENDLESS)

    def ask(worker, rank, early_start, timeout):
        return cluster.connect(worker, local_rank=rank, local_ranks=2).epoch(
            0, timeout, early_start=early_start
        )

    for trainer in [("w0", 0, True), ("w0", 1, True), ("w1", 0, True), ("w1", 1, False)]:
        with pytest.raises(reshuffle.Timeout):
            ask(*trainer, 0.1)
    wait_until(
        lambda: "w1 to ask for an early start" in cluster.status()["next"]["waiting_for"], "it says so"
    )
    assert cluster.status()["epoch"] is None
    assert_reads(cluster, corpus, {"w1": ask("w1", 1, True, PATIENCE_S)}, range(2))
    # One that comes later and does not ask for it still waits for its whole slice.
    with pytest.raises(reshuffle.Timeout):
        ask("w0", 0, False, 0.5)


def test_trainers_that_move_on_cut_the_stream_short_and_start_early_again(up, corpus):
    cluster = up(4, *ENDLESS)
    old = cluster.epoch(0, early_start=True)
    # While one still reads, the stream goes on for it.
    for worker in cluster.workers[1:]:
        with pytest.raises(reshuffle.Timeout):
            cluster.connect(worker).epoch(1, 0.1, early_start=True)
    assert_reads(cluster, corpus, {"w0": old["w0"]}, range(12))
    assert_reads(cluster, corpus, cluster.epoch(1, early_start=True), range(2))
    assert cluster.status()["epochs"][0]["missing_share"] > 0.5
    with pytest.raises(reshuffle.SliceExpired):
        old["w0"][200]


def test_reads_go_on_when_the_members_change(up, corpus):
    cluster = up(3, *ENDLESS)
    parts, keys = cluster.epoch(0, early_start=True), keys_of(cluster, 0, "w0")
    cluster.command("members", "remove", "w2")
    wait_until(lambda: cluster.status()["epochs"], "the stream is cut short")
    assert parts["w0"][300] == corpus[keys[300]]


def test_what_lies_before_the_saved_position_makes_room_for_the_next_epoch(up, corpus):
    cluster = up(2, "--scheme", "uncoded", "--spare", 0)
    cluster.signal("s0", signal.SIGSTOP)
    for part in cluster.epoch(0, early_start=True, first_position=590).values():
        part.discard(range(590))
    cluster.signal("s0", signal.SIGCONT)
    await_whole(cluster, 0)
    wait_until(lambda: cluster.status()["next"]["sent"] > 0.5, "epoch 1 arrives before anyone asks for it")


@pytest.mark.parametrize("options", [{}, {"early_start": False}])
def test_by_default_only_a_resume_of_the_released_epoch_starts_early(up, corpus, options):
    cluster = up(3, "--spare", 0)

    def datasets(workers, timeout):
        made = partial(Dataset, tail="pad", local=(0, 1), elastic=True, timeout=timeout, **options)
        return [made(cluster.socket(worker)) for worker in workers]

    before = datasets(cluster.workers, PATIENCE_S)
    in_parallel(lambda dataset: dataset.set_epoch(0), before)
    assert cluster.status()["epochs"][0]["filling_s"] == 0
    cluster.signal("s0", signal.SIGSTOP)
    cluster.command("members", "remove", "w2")
    survivors = ["w0", "w1"]
    after = datasets(survivors, 2 if options else PATIENCE_S)
    for dataset in after:
        dataset.load_state_dict(before[0].state_dict(consumed=8))
    with pytest.raises(reshuffle.Timeout) if options else contextlib.nullcontext():
        in_parallel(lambda dataset: dataset.set_epoch(0, members=survivors), after)
    cluster.signal("s0", signal.SIGCONT)
    if not options:
        assert all(corpus[key] == data for dataset in after for key, data in (dataset[0], dataset[-1]))


def test_a_dataset_resumes_at_its_saved_position_on_ranks_with_loader_processes(up, corpus):
    def datasets(cluster, **options):
        return [
            Dataset(cluster.socket(worker), tail="drop", local=(rank, 2), timeout=PATIENCE_S, **options)
            for worker in cluster.workers
            for rank in range(2)
        ]

    before = datasets(up(2))
    in_parallel(lambda dataset: dataset.set_epoch(3), before)
    expected = [[dataset[index] for index in range(200, 206)] for dataset in before]

    cluster = up(2, *ENDLESS)
    after = datasets(cluster, early_start=True)
    for dataset in after:
        dataset.load_state_dict(before[0].state_dict(consumed=200))
    in_parallel(lambda dataset: dataset.set_epoch(3), after)
    # Before any read shows the way, the stream has begun at the saved position.
    wait_until(lambda: cluster.worker_status("w0")["held_samples"] > 2, "some samples have come")
    cluster.signal("r0", signal.SIGSTOP)
    assert after[0].part.keys[400] == expected[0][0][0]
    cluster.signal("r0", signal.SIGCONT)
    for dataset, samples in zip(after, expected, strict=True):
        loader = DataLoader(dataset, 2, num_workers=2, multiprocessing_context="fork", collate_fn=list)
        assert [sample for batch in itertools.islice(loader, 3) for sample in batch] == samples
    assert cluster.status()["epochs"] == []
