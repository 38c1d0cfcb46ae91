"""A launch with so many automatic senders that each link carries several files while they index."""

import signal
import string
import threading
import time

import pytest

from cluster import PATIENCE_S, wait_until
from launches import finish
from test_shares import small_disk  # noqa: F401
from test_store_lives import read
from test_store_passes import PEERS, RELAY, is_from, job  # noqa: F401

pytestmark = [pytest.mark.root, pytest.mark.slow]

HOSTS = string.ascii_lowercase[:20]


def count_senders(job):  # noqa: F811
    return sum("sender" in machine.nodes() for machine in job.machines)


@pytest.mark.parametrize(("transport", "senders"), [(PEERS, 20), (RELAY, 16)], ids=["peers", "relay"])
def test_they_read_the_store_once_and_keep_their_shares(job, transport, senders):  # noqa: F811
    job.use_shards("tar", [0.5, 1, 1.5] * 30)
    for epoch, hosts in enumerate([HOSTS, HOSTS[0] + HOSTS[:0:-1]]):
        job.launch("--job", "j", *transport, hosts=hosts)
        job.train(epoch)
        assert count_senders(job) == senders
        finish(job.machines)
    assert job.store.bytes <= 1.05 * job.bytes


@pytest.mark.parametrize("ending", ["tar", "parquet"])
def test_one_that_is_lost_while_it_indexes_adds_only_its_share(job, ending):  # noqa: F811
    def hold(request, size):
        if size > 1 and is_from("k", request):
            is_reading.set()
            is_lost.wait(PATIENCE_S)
        return 0

    job.use_shards(ending, [0.5, 1, 1.5] * 30)
    is_reading, is_lost, job.store.delay = threading.Event(), threading.Event(), hold
    elastic = {"PET_RDZV_CONF": "last_call_timeout=30"}
    job.machines = [job.start(host, rank, "19:20", **elastic) for rank, host in enumerate(HOSTS)]
    wait_until(is_reading.is_set, "it reads")
    job.machines.pop(HOSTS.index("k")).cut_power()
    is_lost.set()
    job.train(0, 1)
    assert count_senders(job) == len(HOSTS) - 1
    finish(job.machines)
    assert job.store.bytes <= (1.05 + 1 / len(HOSTS)) * job.bytes


def test_they_serve_one_another_the_scattered_samples_of_a_mix(job):  # noqa: F811
    job.use_shards("tar", [0.5, 1, 1.5] * 30)
    job.corpus, job.samples = None, {f"all/{key}": sample for key, sample in job.samples.items()}
    mix = "--readers", 20, "--epoch-samples", len(job.samples) // 80 * 20, "--mix", "all=1"
    job.launch("--source", "all=s3://bucket", *mix, hosts=HOSTS)
    assert len(set(read(job, *range(5)))) == len(job.samples)
    assert count_senders(job) == len(HOSTS)
    finish(job.machines)
    assert job.store.bytes <= 1.05 * job.bytes


def test_several_silent_senders_cost_a_refill_only_one_wait(job):  # noqa: F811
    """A sender gives silent ones 10 s, all at the same time."""
    flags = ("--job", "j", "--spare", 0)
    job.use_shards("tar", [0.25] * 120)
    job.machines = [job.start(host, rank, 12, *flags) for rank, host in enumerate(HOSTS[:12])]
    job.train(0, 1)
    for machine in job.machines[1:6]:
        machine.nodes()["sender"].send_signal(signal.SIGSTOP)
    job.machines[11].cut_power()
    job.machines[11], began = job.start("x", 11, 12, *flags), time.monotonic()
    job.train(2)
    assert time.monotonic() - began < 20
