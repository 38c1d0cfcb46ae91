"""What a relaunch on the same machines costs the store."""

import pytest

from launches import finish
from test_shares import small_disk  # noqa: F401
from test_store_passes import job  # noqa: F401

pytestmark = pytest.mark.root


def relaunch(job, hosts):  # noqa: F811
    job.use_shards("parquet")
    job.launch("--senders", "auto", slices=8)
    job.train(0)
    finish(job.machines)
    job.store.clear()
    job.launch("--senders", "auto", hosts=hosts)
    job.train(1)


def test_machines_with_the_same_ranks_stage_nothing_again(job):  # noqa: F811
    relaunch(job, "abcd")
    assert job.store.bytes <= 0.05 * job.bytes


@pytest.mark.parametrize("hosts", ["adbc", "dcba"])
def test_machines_with_other_ranks_stage_nothing_again(job, hosts):  # noqa: F811
    relaunch(job, hosts)
    assert job.store.bytes <= 0.05 * job.bytes
