"""The list of a slice, which a machine's trainer processes share."""

import gzip
import io
import json
import os
import pickle
import resource
import shutil
import signal
import tarfile
from contextlib import suppress
from pathlib import Path

import pytest


def open_lists():
    """The inode of each list that this process has open."""
    inodes = []
    for descriptor in Path("/proc/self/fd").iterdir():
        with suppress(FileNotFoundError):
            if os.readlink(descriptor).startswith("/memfd:reshuffle-list"):
                inodes.append(descriptor.stat().st_ino)
    return inodes


def write_compressible(folder, kind):
    """Some samples shrink and some do not. The last two entries of a shard come in stripes."""
    folder.mkdir()
    texts = [b"word " * (40 * number) if number % 2 else os.urandom(9).hex().encode() for number in range(30)]
    if kind == "rows":
        lines = "".join(json.dumps({"text": it.decode()}) + "\n" for it in texts)
        (folder / "a.jsonl.gz").write_bytes(gzip.compress(lines.encode()))
        return
    with tarfile.open(folder / "a.tar.gz", "w:gz", compresslevel=1) as shard:
        for number, text in enumerate([*texts, os.urandom(5 << 20), os.urandom(5 << 20) + bytes(1 << 20)]):
            entry = tarfile.TarInfo(f"{number}.bin")
            entry.size = len(text)
            shard.addfile(entry, io.BytesIO(text))


@pytest.mark.parametrize(("kind", "flags"), [("rows", []), ("rows", ["--readers", 4]), ("shard", [])])
def test_sizes_need_neither_the_samples_nor_the_worker(up, tmp_path, kind, flags):
    write_compressible(tmp_path / "compressible", kind)
    cluster = up(2, *flags, corpus=tmp_path / "compressible")
    part = [cluster.epoch(epoch) for epoch in range(3)][-1]["w0"]
    lengths = [len(sample) for sample in part]
    cluster.kill("w0")
    shutil.rmtree(cluster.nodes["w0"]["dir"])
    assert part.sizes == lengths


def test_copies_of_a_slice_share_one_list_which_goes_with_the_last(up):
    before, cluster = open_lists(), up(1)
    part = cluster.epoch(0)["w0"]
    copies = [pickle.loads(pickle.dumps(part)) for _ in range(3)]
    ours = [inode for inode in open_lists() if inode not in before]
    assert ours == [ours[0]] * 4
    del part, copies
    assert ours[0] not in open_lists()


def test_after_a_wipe_a_slice_keeps_its_keys_and_is_read_directly_again(up, corpus):
    cluster = up(1)
    part = cluster.epoch(0)["w0"]
    cluster.kill("w0")
    shutil.rmtree(cluster.nodes["w0"]["dir"])
    assert sorted(part.keys) == sorted(corpus)

    cluster.restart("w0")
    assert dict(zip(part.keys, part, strict=True)) == corpus
    cluster.epoch(0)
    cluster.signal("w0", signal.SIGSTOP)
    try:
        assert dict(zip(part.keys, part, strict=True)) == corpus
    finally:
        cluster.signal("w0", signal.SIGCONT)


@pytest.mark.parametrize("limit", [0, 10], ids=["no table", "no records"])
def test_a_worker_that_cannot_share_a_list_still_serves(up, tmp_path, limit):
    for name in ("train/a", "val/b"):
        (path := tmp_path / "split" / name).parent.mkdir(parents=True)
        path.write_text(name)
    cluster = up(1, "--validation", "val/*", corpus=tmp_path / "split")
    cluster.epoch(0)
    resource.prlimit(cluster.nodes["w0"]["pid"], resource.RLIMIT_FSIZE, (limit, limit))
    part = cluster.connect("w0").validation(timeout=60)
    assert (part.keys, part.sizes, list(part)) == (["val/b"], [5], [b"val/b"])


def test_a_long_slice_is_right_though_it_is_handed_over_before_the_next_is_planned(up):
    cluster = up(2, "--transport", "peers", "--spare", 0, corpus="synthetic:samples=80000,size=40")
    for epoch in range(3):
        parts = cluster.epoch(epoch)
        for part in parts.values():
            part.discard(range(1000))
        for name, part in parts.items():
            printed = cluster.command("slice", "--epoch", epoch, "--worker", name)
            assert part.keys == [json.loads(line) for line in printed.splitlines()]
            assert {len(sample) for sample in part[::97]} == {40}
