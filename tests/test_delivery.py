"""What arrives, and how many bytes cross the link for it."""

import contextlib
import hashlib
import itertools
import json
import os
import random
import re
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

import reshuffle
from cluster import PATIENCE_S, assert_whole, in_parallel, peak_memory_bytes, wait_until, write_corpus
from faults.run import SCHEMES
from test_metrics import get, restart_with_metrics

# What a sender keeps of its latest blocks once the link has lost a frame.
REPAIR_CACHE_BYTES = 128 << 20


@pytest.fixture(scope="module")
def larger(tmp_path_factory):
    """(folder, {key: bytes}, their bytes) of a corpus whose samples outweigh their headers."""
    folder = tmp_path_factory.mktemp("larger")
    corpus = write_corpus(folder, 997, 16_000)
    return folder, corpus, sum(map(len, corpus.values()))


def figures(cluster, name):
    return [epoch[name] for epoch in cluster.status()["epochs"]]


def at_rest(cluster, condition):
    """The status, once the condition holds and the link carries no more than the master's heartbeats."""

    def settled():
        before = cluster.status()
        time.sleep(0.5)  # relays send their counts every 0.2 s
        after = cluster.status()
        is_quiet = after["next"]["link_bytes"] - before["next"]["link_bytes"] < 2000
        return condition(before) and is_quiet and after

    return wait_until(settled, "the link is at rest")


def keys_of(parts):
    return {worker: list(part.keys) for worker, part in parts.items()}


def data_bytes(cluster, worker):
    return Path(cluster.nodes[worker]["dir"], "reshuffle.data").stat().st_size


@pytest.mark.parametrize("scheme", SCHEMES)
def test_odd_names_and_empty_and_identical_samples(up, tmp_path, scheme):
    names = [
        " ",
        "-n",
        "a\nb",
        'q"\\',
        "日本語",
        os.fsdecode(b"\xff\xfe"),
        "x" * 255,
        "d/" * 40 + "deep",
        "%41",
    ]
    corpus = {name: os.fsencode(name) for name in names}
    corpus |= {f"empty{number}": b"" for number in range(20)}
    corpus |= {f"same{number}": b"same" * 500 for number in range(20)}
    for key, sample in corpus.items():
        (tmp_path / "odd" / key).parent.mkdir(parents=True, exist_ok=True)
        (tmp_path / "odd" / key).write_bytes(sample)
    cluster = up(5, "--scheme", scheme, corpus=tmp_path / "odd")
    got = []
    for epoch in range(6):
        parts = cluster.epoch(epoch)
        assert_whole(parts, corpus)
        got.append(list(parts["w3"].keys))
    cluster.stop()
    for epoch, keys in enumerate(got):
        printed = cluster.command("slice", "--epoch", epoch, "--worker", "w3")
        assert list(map(json.loads, printed.splitlines())) == keys


@pytest.mark.parametrize("scheme", SCHEMES)
@pytest.mark.parametrize("samples", [1, 3])
def test_fewer_samples_than_workers(up, tmp_path, scheme, samples):
    corpus = write_corpus(tmp_path / "few", samples)
    cluster = up(5, "--scheme", scheme, corpus=tmp_path / "few")
    for epoch in range(6):
        assert_whole(cluster.epoch(epoch), corpus)


@pytest.mark.parametrize("loss", [0, 0.001])
def test_a_sample_of_300_mb_passes_through_bounded_memory(up, tmp_path, loss):
    folder = tmp_path / "huge"
    hashes = {key: hashlib.sha256(sample).digest() for key, sample in write_corpus(folder, 8).items()}
    block, digest = random.Random(0).randbytes(1_000_000), hashlib.sha256()
    with (folder / "huge").open("wb") as file:
        for number in range(300):
            file.write(chunk := block[number:] + block[:number])
            digest.update(chunk)
    hashes["huge"] = digest.digest()
    cluster, owners, epoch = up(3, "--loss", loss, corpus=folder), set(), 0
    while len(owners) < 2:
        got = {}
        for worker, part in cluster.epoch(epoch).items():
            got |= {key: hashlib.sha256(part[at]).digest() for at, key in enumerate(part.keys)}
            owners |= {worker} if "huge" in part.keys else set()
        assert got == hashes
        epoch += 1
    peaks = {name: peak_memory_bytes(node["pid"]) for name, node in cluster.nodes.items()}
    peaks["s0"] -= REPAIR_CACHE_BYTES if loss else 0
    assert max(peaks.values()) < 150_000_000, peaks
    cluster.stop()
    for path in [folder / "huge", *cluster.run.glob("workers/*/reshuffle.data")]:
        path.unlink()  # pytest keeps its folders


def test_the_independent_schemes_deal_the_same_slices(up):
    clusters = [up(4, "--scheme", scheme, "--seed", 7) for scheme in ("uncoded", "structured", "lookahead")]
    other_seed = up(4, "--scheme", "uncoded", "--seed", 8)
    for epoch in range(4):
        uncoded, structured, lookahead = (keys_of(cluster.epoch(epoch)) for cluster in clusters)
        assert uncoded == structured == lookahead != keys_of(other_seed.epoch(epoch))


@pytest.mark.parametrize("workers", [2, 3, 4, 8, 16])
def test_the_default_scheme_halves_the_bytes_in_every_epoch(up, larger, workers):
    folder, corpus, _ = larger
    cluster, owners, moved = up(workers, corpus=folder), {}, []
    for epoch in range(10):
        now = {key: worker for worker, part in cluster.epoch(epoch).items() for key in part.keys}
        moved.append(sum(len(corpus[key]) for key in corpus if owners.get(key) != now[key]))
        owners = now
    assert figures(cluster, "uncoded_bytes") == moved
    link = figures(cluster, "link_bytes")
    assert all(link[epoch] <= moved[epoch] / 2 for epoch in range(1, 10)), (link, moved)


@pytest.mark.parametrize("scheme", SCHEMES)
def test_a_small_disk_changes_no_slice_and_is_never_exceeded(up, larger, scheme):
    folder, corpus, corpus_bytes = larger
    disk = corpus_bytes // 6 * 12 // 10
    small, roomy = (up(6, "--scheme", scheme, *flags, corpus=folder) for flags in (["--disk", disk], []))
    for epoch in range(6):
        parts = small.epoch(epoch)
        assert_whole(parts, corpus)
        assert keys_of(parts) == keys_of(roomy.epoch(epoch))
        assert max(data_bytes(small, worker) for worker in small.workers) <= disk


def test_one_small_disk_costs_only_its_own_slice(up, larger):
    folder, _, corpus_bytes = larger
    mixed, roomy = up(12, corpus=folder), up(12, corpus=folder)
    mixed.kill("w1")
    mixed.nodes["w1"]["argv"] += ["--disk", corpus_bytes // 12 * 13 // 10]
    mixed.restart("w1")
    for epoch in range(9):
        assert keys_of(mixed.epoch(epoch)) == keys_of(roomy.epoch(epoch))
    extra = sum(figures(mixed, "link_bytes")[1:]) - sum(figures(roomy, "link_bytes")[1:])
    assert extra / 8 <= 1.1 * corpus_bytes / 12


@pytest.mark.parametrize("scheme", SCHEMES)
def test_disks_that_hold_the_corpus_get_no_payload_after_the_first_epoch(up, larger, scheme):
    folder, corpus, corpus_bytes = larger
    whole, usual = (
        up(6, "--scheme", scheme, *flags, corpus=folder) for flags in (["--disk", corpus_bytes], [])
    )
    for epoch in [0, 1, 2, 50, 3]:
        parts = whole.epoch(epoch)
        assert keys_of(parts) == keys_of(usual.epoch(epoch))
    assert_whole(parts, corpus)
    assert figures(whole, "payload_bytes")[1:] == [0] * 4
    assert figures(whole, "link_bytes")[0] <= 1.05 * corpus_bytes


@pytest.mark.parametrize("scheme", SCHEMES)
def test_starting_jumping_and_going_back_cost_one_pass(up, larger, scheme):
    """Counted from the request. Until then the link fetches the next epoch, as far as disks have room."""
    folder, corpus, corpus_bytes = larger
    cluster, fetched_in_vain = up(12, "--scheme", scheme, corpus=folder), 0
    for epoch in [1000, 5, 4, 2**40, 0]:
        parts = cluster.epoch(epoch)
        assert_whole(parts, corpus)
        printed = cluster.command("slice", "--epoch", epoch, "--worker", "w1")
        assert parts["w1"].keys == list(map(json.loads, printed.splitlines()))
        # With room made, all of the next epoch comes, so that what is abandoned is known from outside.
        for part in parts.values():
            part.discard(range(len(part)))
        status = at_rest(cluster, lambda status: all(worker["ready"] for worker in status["workers"]))
        jump = status["epochs"][-1]
        assert 0.98 * fetched_in_vain <= jump["abandoned_bytes"] <= fetched_in_vain
        assert jump["link_bytes"] - jump["abandoned_bytes"] <= 1.05 * corpus_bytes
        fetched_in_vain = status["next"]["link_bytes"]
    assert "that was skipped" in cluster.command("status")
    cluster.epoch(1)
    assert figures(cluster, "abandoned_bytes")[-1] == 0
    assert "for skipped epochs" in cluster.command("report", "--output", "-")


def test_the_link_rests_once_a_trainer_asks_for_a_jump(up, larger):
    folder, corpus, corpus_bytes = larger
    cluster = up(12, "--scheme", "uncoded", corpus=folder)
    cluster.epoch(0)
    at_rest(cluster, lambda status: all(worker["ready"] for worker in status["workers"]))
    cluster.kill("s0")
    cluster.epoch(1)
    with pytest.raises(reshuffle.Timeout):
        cluster.connect("w0").epoch(9, 0)
    wait_until(lambda: cluster.worker_status("w0")["asking"] == 9, "the master knows")
    cluster.restart("s0")
    at_rest(cluster, lambda status: len(status["nodes"]) == 2)
    assert_whole(cluster.epoch(9), corpus)
    assert figures(cluster, "link_bytes")[-1] <= 1.05 * corpus_bytes


@pytest.mark.parametrize("mbit", [20, 100])
def test_the_first_request_for_a_jump_stops_a_sender_in_the_middle_of_its_work(up, larger, mbit):
    """The jump is counted from the first trainer's request, though the others ask only much later."""
    folder, corpus, corpus_bytes = larger
    cluster = up(12, "--scheme", "uncoded", "--rate", f"{mbit}Mbit", corpus=folder)
    epochs = itertools.count(10, 10)
    cluster.epoch(0)

    def jump_stops_a_stream():
        epoch = next(epochs)
        wait_until(lambda: cluster.status()["next"]["sent"] > 0, "the stream is under way")
        with pytest.raises(reshuffle.Timeout):
            cluster.connect("w0").epoch(epoch, 0)
        wait_until(lambda: cluster.worker_status("w0")["asking"] == epoch, "the master knows")
        at_the_request = cluster.status()["next"]
        at_rest(cluster, bool)
        assert_whole(cluster.epoch(epoch), corpus)
        assert figures(cluster, "link_bytes")[-1] - at_the_request["link_bytes"] <= 1.05 * corpus_bytes
        return at_the_request["link_bytes"] < corpus_bytes / 2

    wait_until(jump_stops_a_stream, "a request comes early in a stream")


@pytest.mark.parametrize(
    ("mbit", "under_way", "can_aim"), [(25, 1001, True), (100, 1001, False), (100, 2000, True)]
)
def test_a_jump_abandons_the_stream_that_is_under_way(up, larger, mbit, under_way, can_aim):
    """The relay has 0.1 s of the link queued, which at the higher rate is 8% of a pass.

    Every jump must keep the limit, and they go on until one is seen to have met such a queue. At the higher
    rate the next epoch's stream is too short to aim at, so it gets one jump, and more cut into another jump.
    Only at that rate does a queue that was met and not dropped break the limit, and so end the test at once.
    """
    folder, corpus, corpus_bytes = larger
    cluster = up(12, "--rate", f"{mbit}Mbit", "--disk", corpus_bytes * 5 // 12, corpus=folder)
    relay_metrics = restart_with_metrics(cluster, "r0")

    def ask_and_leave(worker):
        def leave(_):
            raise InterruptedError

        with contextlib.suppress(InterruptedError):
            cluster.connect(worker).epoch(under_way, PATIENCE_S, on_wait=leave)

    def dropped_bytes():
        """What has entered the relay and never crossed the link."""
        status = at_rest(cluster, lambda status: all(worker["ready"] for worker in status["workers"]))
        received = re.search(
            r"^reshuffle_node_received_bytes\S* (\S+)", get(relay_metrics, "/metrics")[1], re.M
        )
        return float(received[1]) - sum(it["link_bytes"] for it in [*status["epochs"], status["next"]])

    def is_under_way():
        status = cluster.status()
        return status["epoch"] == under_way or (
            status["next"]["epoch"] == under_way and status["next"]["sent"] > 0
        )

    def jump_meets_a_queue():
        cluster.epoch(5)
        before = dropped_bytes()
        cluster.epoch(1000)
        if under_way != 1001:
            at_rest(cluster, lambda status: all(worker["ready"] for worker in status["workers"]))
            in_parallel(ask_and_leave, cluster.workers)
        wait_until(is_under_way, "the stream is under way")
        with ThreadPoolExecutor() as threads:
            parts = threads.submit(cluster.epoch, 5)
            turned = wait_until(
                lambda: (it := cluster.status()["next"])["epoch"] == 5 and it, "the link turns"
            )
        assert_whole(parts.result(), corpus)
        dropped, jump = dropped_bytes() - before, cluster.status()["epochs"][-1]
        assert jump["link_bytes"] - jump["abandoned_bytes"] <= 1.05 * corpus_bytes
        # The job's own word for what it abandoned could hide any excess.
        assert jump["link_bytes"] - turned["link_bytes"] <= 1.05 * corpus_bytes
        return not can_aim or dropped >= 0.9 * 0.1 * mbit * 1e6 / 8

    wait_until(jump_meets_a_queue, "a jump meets a full queue")


def test_what_a_dead_relay_carried_for_a_skipped_epoch_is_abandoned_too(up, larger):
    folder, _, corpus_bytes = larger
    cluster = up(12, "--disk", corpus_bytes * 5 // 12, corpus=folder)
    cluster.epoch(1000)
    status = at_rest(cluster, lambda status: all(worker["ready"] for worker in status["workers"]))
    assert status["next"]["link_bytes"] > corpus_bytes / 10
    cluster.kill("r0")
    cluster.restart("r0")
    cluster.epoch(5)
    assert figures(cluster, "abandoned_bytes")[-1] == pytest.approx(status["next"]["link_bytes"], rel=0.02)


@pytest.mark.parametrize(("slices", "discard"), [(4.3, False), (3.1, True)])
def test_the_next_epoch_arrives_while_trainers_train(up, larger, slices, discard):
    folder, corpus, corpus_bytes = larger
    cluster = up(8, "--disk", int(slices * corpus_bytes / 8), corpus=folder)
    for epoch in range(6):
        parts = cluster.epoch(epoch)
        if discard:
            assert_whole(parts, corpus)
            for part in parts.values():
                part.discard(range(len(part)))
        wait_until(lambda: all(worker["ready"] for worker in cluster.status()["workers"]), "all is fetched")
        if not discard:
            assert_whole(parts, corpus)
    assert max(figures(cluster, "link_bytes")[1:]) <= corpus_bytes / 4


def test_a_discarded_sample_can_still_be_read_at_the_cost_of_a_resend(up, larger):
    folder, corpus, _ = larger
    cluster = up(8, corpus=folder)
    parts = cluster.epoch(0)
    for part in parts.values():
        part.discard(range(len(part)))
    wait_until(lambda: all(worker["ready"] for worker in cluster.status()["workers"]), "all is fetched")
    parts["w0"] = cluster.connect("w0").epoch(0, PATIENCE_S)
    assert_whole(parts, corpus)
    assert_whole(cluster.epoch(1), corpus)


@pytest.mark.parametrize("workers_die", [False, True])
def test_trainers_that_all_go_back_spoil_no_later_epoch(up, larger, workers_die):
    """The old slices come back plain. What made way for them comes back by broadcast, before the release."""
    folder, corpus, corpus_bytes = larger
    cluster = up(12, corpus=folder)
    for part in cluster.epoch(0).values():
        part.discard(range(len(part)))
    at_rest(cluster, lambda status: all(worker["ready"] for worker in status["workers"]))
    for name in cluster.workers if workers_die else []:
        cluster.kill(name)
        cluster.restart(name)
    for epoch in range(5):
        assert_whole(cluster.epoch(epoch), corpus)
    assert sum(figures(cluster, "fetch_bytes")[2:]) <= 0.1 * corpus_bytes
    assert sum(figures(cluster, "link_bytes")[1:]) <= 1.9 * corpus_bytes
