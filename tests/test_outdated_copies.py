"""Copies that an earlier job has left on a machine keep no sample from a takedown."""

# ruff: noqa: F811

import fcntl
from contextlib import ExitStack
from pathlib import Path

import pytest

from cluster import Cluster, output_of, wait_until
from counted_bucket import SHARD_OF, random_rows, tar_of
from launches import finish
from open_bugs import bug_shows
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


def test_a_running_job_keeps_its_last_copy_of_a_shard_until_it_has_ended(tmp_path: Path) -> None:
    (corpus := tmp_path / "corpus").mkdir()
    for name in "ab":
        (corpus / f"{name}.jsonl").write_bytes(SHARD_OF["jsonl"](random_rows(ord(name), 0.4)))

    def start(name: str) -> Cluster:
        output_of(
            "index", corpus, "--no-staging", *(manifest := ("--manifest", tmp_path / f"{name}.manifest"))
        )
        return Cluster(corpus, tmp_path / name, 1, "--staging", tmp_path / "staging", *manifest)

    with ExitStack() as later:
        with start("first") as first:
            keys = sorted(first.epoch(0)["w0"].keys)
            (corpus / "a.jsonl").unlink()
            second = later.enter_context(start("second"))
            for epoch in range(3):
                second.epoch(epoch)
            assert len(list(tmp_path.glob("staging/*/*.samples"))) == 2
            assert sorted(first.epoch(1)["w0"].keys) == keys
        wait_until(lambda: len(list(tmp_path.glob("staging/*/*.samples"))) == 1, "the former copy is gone")


def files_with(folder: Path, data: bytes) -> list[Path]:
    return [it for it in folder.rglob("*") if it.is_file() and data in it.read_bytes()]


def take_down_and_block(folder: Path, corpus: object, keys: list[str]) -> tuple[object, ...]:
    """Returns the flags of a job on the other samples."""
    (folder / "keys").write_text("".join(f"{key}\n" for key in keys))
    manifest = ("--manifest", folder / "manifest")
    output_of("takedown", *manifest, "--keys", folder / "keys", "--no-wait")
    output_of("index", corpus, "--no-staging", *manifest, "--view", "clean", "--block", folder / "keys")
    return (*manifest, "--view", "clean")


def test_a_former_sender_erases_a_takedown_that_lies_outside_the_view(job: Job) -> None:
    job.objects.clear()
    job.objects["a.tar"] = tar_of(rows := random_rows(0, 9))
    flags, cache = ("--job", "j", "--senders", 1, *RELAY), job.site.folder / "a/cache"
    job.launch(*flags, *job.manifest(), hosts="ab", **ROOMY)
    wait_until(lambda: job.mirrors("a"), "the shard is mirrored")
    finish(job.machines)
    assert files_with(cache, rows[7])
    job.launch(
        *flags, *take_down_and_block(job.site.folder, job.corpus, ["a.tar/7"]), "--new-job", hosts="ba"
    )
    wait_until(lambda: rows[7] not in job.mirrors("a")[0].read_bytes(), "the sample is erased")
    assert rows[8] in job.mirrors("a")[0].read_bytes()
    assert "sender" not in job.machines[1].nodes()


def test_a_relaunch_erases_a_takedown_in_the_folders_of_workers_that_it_does_without(tmp_path: Path) -> None:
    (corpus := tmp_path / "corpus").mkdir()
    (corpus / "a.tar").write_bytes(tar_of(rows := random_rows(0, 0.4)))
    output_of("index", corpus, *(manifest := ("--manifest", tmp_path / "manifest")))
    with Cluster(corpus, run := tmp_path / "run", 4, "--readers", 4, *manifest) as job:
        key = min(job.epoch(0)["w3"].keys)
    assert files_with(run / "workers/w3", row := rows[int(key.partition("/")[2])])
    (tmp_path / "keys").write_text(key)
    output_of("takedown", *manifest, "--keys", tmp_path / "keys", "--no-wait")
    with Cluster(corpus, run, 2, "--readers", 4, *manifest) as job:
        for epoch in (1, 2, 3):
            job.epoch(epoch)
        with bug_shows():
            assert not files_with(run / "workers/w3", row)
