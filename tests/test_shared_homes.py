"""A home folder that is read-only, or shared with poor locks, ends no launch."""

import errno
import gzip
import os
import subprocess
import sys

import pytest

from cluster import PATIENCE_S, in_parallel
from poor_locks import answering_flock
from test_corpus_lists import write

COUNT = "import reshuffle; print(len(reshuffle.connect().epoch(0)))"


@pytest.mark.parametrize("code", [0, errno.ENOLCK, errno.ENOSYS], ids=["local", "nolock", "noflock"])
@pytest.mark.parametrize(
    "manifests", [["same"] * 4, list("abcd")], ids=["one manifest", "one staging folder"]
)
def test_machines_that_share_a_cache_take_turns_without_locks(tmp_path, folder, code, manifests):
    for shard in range(16):
        rows = b"".join(b'{"id": [%d, %d]}\n' % (shard, it) for it in range(2000))
        write(folder, {f"{shard}.jsonl.gz": gzip.compress(rows)})

    def index(name):
        argv = ["reshuffle", "index", folder, "--manifest", tmp_path / name]
        return subprocess.run(
            argv, capture_output=True, text=True, preexec_fn=answering_flock(code), timeout=PATIENCE_S
        )

    for done in in_parallel(index, manifests):
        assert done.stdout.startswith("32000 samples"), done.stderr
    assert len(list((tmp_path / "cache").rglob("*.samples"))) == 16
    assert not [*tmp_path.rglob("*.lease"), *tmp_path.rglob("*.unfinished")]


@pytest.mark.parametrize(
    "line",
    [
        "run --corpus {corpus} -- true",
        "up --workers 1 --corpus {corpus}",
        "master --workers 1 --listen 127.0.0.1:0 --corpus {corpus}",
        "worker --name w0 --master 127.0.0.1:1",
    ],
    ids=lambda line: line.split()[0],
)
def test_a_dir_without_locks_is_refused_for_that(tmp_path, folder, line):
    write(folder, {"a.jsonl": b"{}\n" * 8})
    name, *flags = line.format(corpus=folder).split()
    argv, no_locks = ["reshuffle", name, "--dir", tmp_path / "disk", *flags], answering_flock(errno.ENOSYS)
    done = subprocess.run(argv, capture_output=True, text=True, preexec_fn=no_locks, timeout=PATIENCE_S)
    assert done.returncode != 0
    assert "gives no locks" in done.stderr
    assert "on a local disk" in done.stderr


def test_a_copy_that_another_machine_may_be_writing_is_left_until_it_is_old(tmp_path, folder):
    def index(name):
        write(folder, {name: b"{}"})
        subprocess.run(["reshuffle", "index", folder], check=True, preexec_fn=answering_flock(0))

    index("a.jsonl")
    (staged,) = (tmp_path / "cache/reshuffle/staged").iterdir()
    for name in "0", "1":
        (staged / f"{name * 16}.unfinished").touch()
    os.utime(staged / f"{'0' * 16}.unfinished", (0, 0))
    index("b.jsonl")
    assert [it.stem for it in staged.glob("*.unfinished")] == ["1" * 16]


@pytest.mark.root
@pytest.mark.parametrize("temporary", ["tmp", "cache"], ids=["writable /tmp", "read-only /tmp"])
def test_a_read_only_home_ends_no_launch(tmp_path, folder, monkeypatch, temporary):
    write(folder, {"a.jsonl": b"{}\n" * 8})
    for name in "tmp", "cache":
        (tmp_path / name).mkdir(exist_ok=True)
    monkeypatch.setenv("TMPDIR", str(tmp_path / temporary))
    subprocess.run(["mount", "-t", "tmpfs", "-o", "ro", "home", tmp_path / "cache"], check=True)
    try:
        flags = ["--corpus", folder, "--dir", tmp_path / "disk"]
        flags += ["--staging", tmp_path / "staged"] * (temporary == "cache")
        argv = ["reshuffle", "run", *flags, "--", sys.executable, "-c", COUNT]
        done = subprocess.run(argv, capture_output=True, text=True, timeout=PATIENCE_S)
        assert (done.returncode, done.stdout) == (0, "8\n"), done.stderr
        if temporary == "cache":
            assert (
                "XDG_CACHE_HOME"
                in subprocess.run(["reshuffle", "index", folder], capture_output=True, text=True).stderr
            )
    finally:
        subprocess.run(["umount", "--lazy", tmp_path / "cache"], check=True)
