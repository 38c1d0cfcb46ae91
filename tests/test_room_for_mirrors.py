"""Mirrors keep to the limits that a disk's free bytes do not show, and give way to whatever a job needs."""

# ruff: noqa: F811

import contextlib
import os
import shutil
import subprocess
import time
from collections.abc import Iterator
from pathlib import Path

import pytest

from cluster import output_of, wait_until
from counted_bucket import random_rows, tar_of
from faults.device import mounted
from launches import finish, train
from open_bugs import bug_shows
from test_shares import small_disk  # noqa: F401
from test_store_passes import PEERS, RELAY, Job, job  # noqa: F401

pytestmark = pytest.mark.root

QUOTA_BYTES = 50 << 20


def with_a_mount(script: str, *arguments: object) -> list[object]:
    """A prefix under which only that command sees what the shell's `script` mounts."""
    return ["unshare", "--mount", "sh", "-c", f'{script} && exec "$@"', *(arguments or ["sh"])]


def mirrored_bytes(folder: Path) -> int:
    return sum(it.stat().st_size for it in folder.rglob("*.mirror"))


@pytest.fixture
def home(tmp_path: Path) -> Iterator[Path]:
    """A large disk with a small quota."""
    (image := tmp_path / "image").touch()
    os.truncate(image, 2 << 30)
    with mounted(image, home := tmp_path / "home", "mkfs.btrfs", "-q"):
        subprocess.run(["btrfs", "quota", "enable", home], check=True)
        subprocess.run(["btrfs", "qgroup", "limit", str(QUOTA_BYTES), home], check=True)
        yield home


def save_a_checkpoint(folder: Path, size: int = 2_000_000) -> None:
    with (folder / "checkpoint").open("wb") as checkpoint:
        checkpoint.write(os.urandom(size))
        os.fsync(checkpoint)


@pytest.mark.parametrize("has_a_manifest", [False, True])
@pytest.mark.parametrize("transport", [RELAY, PEERS], ids=["relay", "peers"])
def test_mirrors_leave_room_for_a_checkpoint_under_a_quota(
    job: Job, home: Path, transport: tuple[str, str], has_a_manifest: bool
) -> None:
    job.use_shards("tar", [0.8] * 80)
    flags = (*transport, *(job.manifest() if has_a_manifest else ()))
    machine = job.start("a", 0, 1, "--staging", home / "staging", *flags)
    try:
        train([machine], 0, job.samples)
        assert list(home.rglob("*.mirror"))
        save_a_checkpoint(home)
    finally:
        machine.cut_power()


def test_mirrors_leave_a_part_of_a_quota_that_they_would_not_reach(job: Job, home: Path) -> None:
    job.use_shards("tar", [3.9] * 12)
    assert 0.94 * QUOTA_BYTES < job.bytes < 0.96 * QUOTA_BYTES
    train([machine := job.start("a", 0, 1, "--staging", home / "staging", *RELAY)], 0, job.samples)
    finish([machine])
    assert mirrored_bytes(home)
    save_a_checkpoint(home, 4_000_000)


@contextlib.contextmanager
def filling_a_quota(job: Job, home: Path, prefix: list[object]) -> Iterator[None]:
    """A job mirrors a third of it, and another file then takes nearly all of the rest."""
    job.use_shards("tar", [1] * 16)
    machine = job.start("a", 0, 1, "--staging", home / "staging", *RELAY, prefix=prefix)
    try:
        train([machine], 0, job.samples)
        assert mirrored_bytes(home) == job.bytes
        subprocess.run(["sync", "--file-system", home], check=True)
        with (home / "other").open("wb") as other:
            os.posix_fallocate(other.fileno(), 0, QUOTA_BYTES - job.bytes - 700_000)
        yield
    finally:
        machine.cut_power()


def test_mirrors_give_way_as_a_quota_fills(job: Job, home: Path) -> None:
    with filling_a_quota(job, home, []):
        wait_until(lambda: len(list(home.rglob("*.mirror"))) <= 14, "some mirrors have gone")
        subprocess.run(["sync", "--file-system", home], check=True)
        save_a_checkpoint(home, 1_500_000)
        assert list(home.rglob("*.mirror"))


def test_mirrors_give_way_as_a_quota_fills_that_the_system_does_not_tell(job: Job, home: Path) -> None:
    with filling_a_quota(job, home, with_a_mount("mount -t tmpfs tmpfs /sys/fs/btrfs")):
        time.sleep(2)
        with bug_shows(OSError, saying="quota"):
            save_a_checkpoint(home, 1_500_000)


def test_mirrors_in_an_empty_dir_leave_the_kubelet_no_reason_to_evict(job: Job, tmp_path: Path) -> None:
    job.use_shards("tar", [1] * 24)
    job.mount(node := tmp_path / "node", 40e6)
    (node / "images").write_bytes(bytes(20_000_000))
    (volume := node / "pods/0/volumes/kubernetes.io~empty-dir/disk").mkdir(parents=True)
    (staging := tmp_path / "staging").mkdir()
    prefix = with_a_mount(f'mount --bind "{volume}" "$0"', staging)
    train([machine := job.start("a", 0, 1, "--staging", staging, *RELAY, prefix=prefix)], 0, job.samples)
    finish([machine])
    assert mirrored_bytes(volume) > 8e6
    assert shutil.disk_usage(node).free > 0.15 * 40e6


def test_no_mirror_is_made_in_memory_that_the_machine_lacks(job: Job, tmp_path: Path) -> None:
    job.use_shards("tar", [1] * 10 + [5])
    job.mount(staging := tmp_path / "staging", 100e6)
    (meminfo := tmp_path / "meminfo").write_text("MemAvailable: 4000 kB\n")
    prefix = with_a_mount('mount --bind "$0" /proc/meminfo', meminfo)
    train([machine := job.start("a", 0, 1, "--staging", staging, *RELAY, prefix=prefix)], 0, job.samples)
    finish([machine])
    assert 0 < max(it.stat().st_size for it in staging.rglob("*.mirror")) < 4e6


def fill_with_a_mirror(cache: Path, bytes_left: int) -> Path:
    (mirror := cache / f"reshuffle/staged/other/{'0' * 32}.mirror").parent.mkdir(parents=True, mode=0o700)
    mirror.write_bytes(bytes(shutil.disk_usage(cache).free - bytes_left))
    return mirror


def test_mirrors_give_way_to_a_view(job: Job, tmp_path: Path) -> None:
    job.objects.clear()
    job.objects["a.tar"] = tar_of(random_rows(0, 0.1, 100))
    job.mount(disk := tmp_path / "disk", 4 << 20)
    index = ("index", "s3://bucket", "--manifest", disk / "manifest", "--staging", disk / "reshuffle/staged")
    output_of(*index)
    mirror = fill_with_a_mirror(disk, 16 << 10)
    (keys := tmp_path / "keys").write_text("a.tar/7\n")
    assert "the view v has 1 samples" in output_of(*index, "--select", keys, "--view", "v")
    assert not mirror.exists()


def test_mirrors_give_way_to_a_mixtures_manifest(job: Job, tmp_path: Path) -> None:
    job.objects.clear()
    job.objects |= {f"{name}/a.tar": tar_of(random_rows(name, 0.1, 100)) for name in "stuvwxyz"}
    job.mount(disk := tmp_path / "disk", 4 << 20)
    sources = [word for name in "stuvwxyz" for word in ("--source", f"{name}=s3://bucket/{name}")]
    index = ("index", *sources, "--manifest", disk / "manifest", "--staging", disk / "reshuffle/staged")
    output_of(*index)
    # The sources' own manifests stay, and there is room to write each of them again.
    half = (disk / "manifest").stat().st_size // 2
    (disk / "manifest").unlink()
    mirror = fill_with_a_mirror(disk, half)
    assert "8000 samples" in output_of(*index)
    assert not mirror.exists()
