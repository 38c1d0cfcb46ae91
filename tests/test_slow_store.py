"""Reading a store may take longer than any timeout on its path, and still takes one pass."""

import pytest

from counted_bucket import Port
from launches import finish
from test_shares import small_disk  # noqa: F401
from test_store_passes import PEERS, RELAY, is_from, job  # noqa: F401

pytestmark = [pytest.mark.root, pytest.mark.slow]

# The longest timeouts are of 60 s: for a holder or an automatic sender that stands still, and for a mirror.
PASS_TAKES_S = 80


@pytest.mark.parametrize("slow", ["indexing", "mirrors", "a pass in file order"])
def test_a_slow_store_is_read_once(job, slow):  # noqa: F811
    # Each sender has one request, which ends only with the pass.
    job.use_shards("tar", [15] * 4)
    flags = [] if slow == "indexing" else job.manifest()
    port = Port(job.bytes / PASS_TAKES_S)
    job.store.pace = lambda _: port
    transport = RELAY if slow == "mirrors" else PEERS
    job.launch("--senders", "auto", *transport, *flags, "--launch-timeout", "30s", "--evict-after", "10s")
    job.train(0, 1)
    assert all("sender" in machine.nodes() for machine in job.machines)
    finish(job.machines)
    job.assert_read_once()


@pytest.mark.parametrize("has_a_manifest", [False, True], ids=["indexing", "staging"])
def test_a_launch_does_not_wait_for_an_automatic_sender_that_is_far_slower(job, has_a_manifest):  # noqa: F811
    job.use_shards("parquet")
    flags, ports = job.manifest() if has_a_manifest else [], [Port(8e6), Port(job.slice_bytes / 600)]
    job.store.pace = lambda request: ports[is_from("c", request)]
    job.launch("--senders", "auto", *flags, slices=9)
    job.train(0, 1)
    assert ["sender" in machine.nodes() for machine in job.machines] == [True, True, False, True]
    job.assert_read_once(shares_more=1)
