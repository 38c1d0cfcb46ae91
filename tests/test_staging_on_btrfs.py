"""A drop reaches the device, also where the staging folder's file system would copy on write."""

import gzip
import os
import shutil

import pytest

from cluster import Cluster
from faults.device import mounted
from open_bugs import bug_shows
from recipes import command
from test_additions import samples
from test_bad_files import tar_of
from test_corpus_changes import change
from test_corpus_lists import write

pytestmark = pytest.mark.root


def check_a_drop(folder, tmp_path, is_old):
    def is_on_the_device(name):
        for path in filter(os.path.isfile, disk.rglob("*")):
            with path.open("rb") as file:
                os.fsync(file)
        return entries[name][3000:3016] in image.read_bytes()

    entries = {f"{it}.bin": os.urandom(20_000) for it in range(16)}
    write(folder, {"a.tar.gz": gzip.compress(tar_of(entries))})
    image, disk = tmp_path / "image", tmp_path / "disk"
    image.touch()
    os.truncate(image, 200 << 20)
    flags = ["--readers", 2, "--source", f"web={folder}", "--staging", disk / "staging"]
    with mounted(image, disk, "mkfs.btrfs", "-q"):
        if is_old:
            # A plain copy lacks the mark against copy on write, as the files of earlier releases do.
            command("index", "--source", f"web={folder}", "--staging", tmp_path / "old").check_returncode()
            shutil.copytree(tmp_path / "old", disk / "staging")
        with Cluster(None, tmp_path / "run", 1, *flags) as job:
            job.epoch(0)
            assert is_on_the_device("3.bin")
            (tmp_path / "keys").write_text("web/a.tar.gz/3")
            first = change(job, "drop", "--keys", tmp_path / "keys")
            assert [len(samples(job, first + it)) for it in range(3)] == [15] * 3
            with bug_shows():
                assert (is_on_the_device("3.bin"), is_on_the_device("4.bin")) == (False, True)


def test_a_dropped_sample_is_overwritten_in_place_in_a_staged_copy(folder, tmp_path):
    check_a_drop(folder, tmp_path, is_old=False)


def test_a_dropped_sample_is_overwritten_in_place_in_an_earlier_releases_copy(folder, tmp_path):
    check_a_drop(folder, tmp_path, is_old=True)
