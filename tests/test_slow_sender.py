"""One of two senders has a store that no longer answers. A replacement must not wait for it."""

import os
import random
import threading

import pytest

from cluster import assert_whole, wait_until
from memory_bucket import bucket


def is_sending(cluster, sender):
    nodes = cluster.status()["nodes"]
    return any((it["name"], it["presence"], it.get("problem")) == (sender, "live", None) for it in nodes)


@pytest.mark.parametrize("transport", ["relay", "multicast", "peers"])
def test_a_refill_does_not_wait_for_a_sender_whose_store_hangs(up, monkeypatch, transport):
    corpus = {f"{number}.bin": random.Random(number).randbytes(400_000) for number in range(60)}
    objects = {f"data/{key}": sample for key, sample in corpus.items()}
    hangs, is_over, held_up = threading.Event(), threading.Event(), []

    def interfere(request):
        if hangs.is_set():
            held_up.append(request.path)
            is_over.wait()

    def let_the_other_ask_first(_request):
        wait_until(lambda: held_up or not hangs.is_set(), "the other sender has asked")

    with bucket(monkeypatch, objects, interfere=interfere):
        bad_store = os.environ["AWS_ENDPOINT_URL"]
        with bucket(monkeypatch, objects, interfere=let_the_other_ask_first):
            # With so little spare, peers have next to nothing of the lost slice.
            flags = ["--transport", transport, "--senders", 2, "--spare", 0.1]
            cluster = up(3, *flags, corpus="s3://bucket/data")
            cluster.kill("s1")
            cluster.nodes["s1"]["argv"][:0] = ["env", f"AWS_ENDPOINT_URL={bad_store}"]
            cluster.restart("s1")
            cluster.epoch(0)
            cluster.epoch(1)
            wait_until(lambda: is_sending(cluster, "s1"), "both senders run")
            hangs.set()
            try:
                cluster.wipe("w1")
                parts = cluster.epoch(1)
                assert_whole(parts, corpus)
                assert held_up
            finally:
                is_over.set()
