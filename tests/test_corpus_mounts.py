"""A corpus on a file system whose times or inode numbers mislead."""

import os
import subprocess

import pytest

from faults.device import mounted
from test_corpus_lists import write
from test_formats import received
from test_selection import indexed, plan_of

pytestmark = pytest.mark.root


def test_an_image_that_was_rebuilt_with_the_same_times_gives_its_new_rows(up, tmp_path, monkeypatch):
    image, data = tmp_path / "image", tmp_path / "data"
    write(tmp_path / "files", {"rows.jsonl": b'{"label": 0}\n' * 8})
    image.touch()
    os.truncate(image, 2 << 20)
    # Inodes of this size have times in whole seconds.
    with mounted(image, data, "mkfs.ext4", "-q", "-I", "128", "-d", tmp_path / "files"):
        assert "RESHUFFLE_TRUST_FILE_TIMES" in indexed(data)[1]
    data.rmdir()
    (tmp_path / "second").write_bytes(image.read_bytes().replace(b'"label": 0', b'"label": 1'))
    with mounted(tmp_path / "second", data, "true"):
        done = subprocess.run(["reshuffle", *map(str, plan_of(data))], capture_output=True, text=True)
        assert (done.returncode, "rows.jsonl changed" in done.stderr) == (2, True), done.stderr
        indexed(data)
        assert set(received(up(1, corpus=data), decode=bytes).values()) == {b'{"label": 1}'}
        monkeypatch.setenv("RESHUFFLE_TRUST_FILE_TIMES", "1")
        assert indexed(data) == (8, "")


def test_a_folder_that_is_mounted_inside_itself_counts_once(folder):
    write(folder, {"a.jpg": b"a", "again/.keep": b""})
    subprocess.run(["mount", "--bind", folder, folder / "again"], check=True)
    try:
        assert indexed(folder)[0] == 1
    finally:
        subprocess.run(["umount", "--lazy", folder / "again"], check=True)
