"""No machine keeps a copy of a file that the corpus no longer has: no takedown could reach its samples."""

# ruff: noqa: F811

import fcntl
from pathlib import Path

import pytest

from cluster import output_of, wait_until
from counted_bucket import SHARD_OF, random_rows, tar_of
from launches import finish
from test_lasting_shares import ROOMY, await_workers
from test_shares import small_disk  # noqa: F401
from test_store_passes import RELAY, Job, job  # noqa: F401

pytestmark = pytest.mark.root

FLAGS = ("--job", "j", "--readers", 4, *RELAY)


def copies(job: Job) -> set[Path]:
    return {*job.mirrors(), *job.site.folder.glob("*/cache/reshuffle/staged/*/*.samples")}


def copy_each_shard(job: Job, ending: str) -> set[Path]:
    """Runs a job on four senders, and returns their copies."""
    job.objects.clear()
    job.objects |= {f"{it}.{ending}": SHARD_OF[ending](random_rows(it, 1.2)) for it in range(8)}
    job.launch("--senders", 4, *FLAGS, *job.manifest(), **ROOMY)
    for machine in job.machines:
        machine.tell(0)
    for machine in job.machines:
        machine.answer()
    wait_until(lambda: len(copies(job)) == 8, "each shard has its copy")
    finish(job.machines)
    return copies(job)


def await_deletion(job: Job, former: set[Path], kept: int) -> None:
    wait_until(lambda: len(former & copies(job)) <= kept, "the former copies are gone")
    await_workers(job.machines)
    finish(job.machines)
    assert len(former & copies(job)) == kept


@pytest.mark.parametrize("senders", [4, 1])
@pytest.mark.parametrize("ending", ["tar", "jsonl"])
def test_a_new_job_under_a_manifest_leaves_no_copy_of_a_rewritten_shard(
    job: Job, ending: str, senders: int
) -> None:
    former = copy_each_shard(job, ending)
    for number in range(2, 8):
        job.objects[f"{number}.{ending}"] = SHARD_OF[ending](random_rows(number, 1.2)[:-number])
    job.launch("--senders", senders, *FLAGS, *job.manifest(), "--new-job")
    await_deletion(job, former, kept=2)


def test_nor_of_a_shard_that_has_another_name_though_the_folder_is_locked(job: Job) -> None:
    former = copy_each_shard(job, "tar")
    for number in range(2, 8):
        job.objects[f"{'cdefgh'[number - 2]}.tar"] = job.objects.pop(f"{number}.tar")
    locks = [(folder / "lock").open() for folder in {it.parent for it in former}]
    try:
        for lock in locks:
            fcntl.flock(lock, fcntl.LOCK_SH)
        job.launch("--senders", 4, *FLAGS, *job.manifest(), "--new-job")
        await_deletion(job, former, kept=2)
    finally:
        for lock in locks:
            lock.close()


def test_an_older_job_leaves_the_mirrors_of_a_later_one(job: Job) -> None:
    job.objects.clear()
    job.objects |= {f"{it}.tar": tar_of(random_rows(it, 5)) for it in range(2)}
    flags = ("--senders", 1, *FLAGS, *job.manifest())
    job.launch(*flags, hosts="a", **ROOMY)
    await_workers(job.machines)
    finish(job.machines)
    job.objects |= {f"{it}.tar": tar_of(random_rows(it, 1)) for it in (2, 3)}
    staging, earlier = job.site.folder / "a/cache/reshuffle/staged", copies(job)
    output_of("index", "s3://bucket", "--manifest", job.site.folder / "later", "--staging", staging)
    later = {it for it in copies(job) - earlier if it.stat().st_size < 2e6}
    assert len(later) == 2
    del job.objects["3.tar"]
    job.launch(*flags, hosts="a")
    await_deletion(job, later, kept=1)
