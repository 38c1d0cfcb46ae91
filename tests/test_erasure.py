"""By the release after a drop's first, its samples have left the staging folders of the job's machines."""

import fcntl
import gzip
import json
import os
import random
import resource
import shutil
from concurrent.futures import ThreadPoolExecutor

import pytest

from cluster import Cluster, wait_until
from faults.device import Device
from launches import finish, train
from open_bugs import bug_shows
from recipes import command, read
from test_bad_files import tar_of
from test_corpus_changes import change, holders
from web_store import serving

DROPPED = 5


def write_shard(folder, name="all.tar.gz"):
    """Returns the members of its samples."""
    folder.mkdir(exist_ok=True)
    members = [random.Random(f"{name}{number}").randbytes(3000) for number in range(20)]
    shard = tar_of({f"{number}.bin": member for number, member in enumerate(members)})
    (folder / name).write_bytes(gzip.compress(shard))
    return members


def keys_to_drop(tmp_path, shard="all.tar.gz"):
    (tmp_path / "keys").write_text("".join(f"{shard}/{number}\n" for number in range(DROPPED)))
    return "drop", "--keys", tmp_path / "keys"


@pytest.fixture
def staging(tmp_path):
    return tmp_path / "staging"


@pytest.fixture
def gone(folder):
    return write_shard(folder)[:DROPPED]


@pytest.fixture
def job(tmp_path, folder, staging, gone):
    with Cluster(folder, tmp_path / "run", 2, "--readers", "2", "--staging", str(staging)) as job:
        assert len(read(job, 0)) == 20
        assert holders(staging, gone)
        yield job


def test_the_release_waits_for_a_slow_erasure_and_an_addition_does_not(tmp_path, job, staging, gone):
    (own,) = staging.iterdir()
    write_shard(tmp_path / "news", "new.tar.gz")

    def lacks_nothing_else():
        asking = [it for it in job.status()["workers"] if it["ready"] and it["asking"] == 2]
        return sum(worker["slice_samples"] for worker in asking) == 35

    with ThreadPoolExecutor() as pool, open(own / "erased", "w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        change(job, *keys_to_drop(tmp_path))
        assert len(read(job, 1)) == 15
        change(job, "add", f"news={tmp_path}/news")
        epoch = pool.submit(read, job, 2)
        wait_until(lambda: epoch.done() or lacks_nothing_else(), "the workers have the added samples")
        with pytest.raises(TimeoutError):
            epoch.result(1)
        assert "s0 to erase dropped samples" in job.status()["next"]["waiting_for"]
    assert len(epoch.result()) == 35
    assert not holders(staging, gone)


def test_a_copy_that_cannot_be_erased_is_named_and_shields_no_other(tmp_path, job, staging, gone):
    (copy,) = holders(staging, gone)
    for name in "0z":
        shutil.copytree(copy.parent, staging / name)
    (staging / "bad" / copy.name).mkdir(parents=True)
    change(job, *keys_to_drop(tmp_path))
    assert len(read(job, 1)) == len(read(job, 2)) == 15
    assert not holders(staging, gone)
    assert f"bad/{copy.name}" in job.command("status")
    shutil.rmtree(staging / "bad")
    wait_until(lambda: "cannot erase" not in job.command("status"), "the sender has tried again")


def test_a_sender_with_no_descriptor_left_reports_no_erasure_as_done(tmp_path, job, staging, gone):
    change(job, *keys_to_drop(tmp_path))
    assert len(read(job, 1)) == len(read(job, 2)) == 15
    roomy = resource.prlimit(pid := job.nodes["s0"]["pid"], resource.RLIMIT_NOFILE)
    resource.prlimit(pid, resource.RLIMIT_NOFILE, (0, roomy[1]))
    wait_until(lambda: "cannot erase" in job.command("status"), "the sender says that it cannot look")
    resource.prlimit(pid, resource.RLIMIT_NOFILE, roomy)
    wait_until(lambda: "cannot erase" not in job.command("status"), "the sender has tried again")


def test_a_source_that_was_indexed_before_it_was_added_leaves_both_folders(tmp_path, job, staging):
    gone = write_shard(tmp_path / "news", "new.tar.gz")[:DROPPED]
    command("index", tmp_path / "news")
    change(job, "add", f"news={tmp_path}/news")
    assert len(read(job, 1)) == 40
    assert holders(tmp_path / "cache", gone)
    change(job, *keys_to_drop(tmp_path, "news/new.tar.gz"))
    assert len(read(job, 2)) == len(read(job, 3)) == 35
    assert not holders(tmp_path / "cache", gone) + holders(staging, gone)


def test_another_job_reads_erased_samples_and_puts_none_back(tmp_path, folder, job, staging, gone):
    whole = read(job, 0)
    change(job, *keys_to_drop(tmp_path))
    assert len(read(job, 1)) == len(read(job, 2)) == 15
    with Cluster(folder, tmp_path / "trial", 2, "--staging", str(staging)) as trial:
        assert read(trial, 0) == whole
        assert not holders(staging, gone)


def test_a_copy_that_is_made_again_is_erased_again(tmp_path, job, staging, gone):
    (copy,) = holders(staging, gone)
    shutil.copy(copy, tmp_path / "whole")
    change(job, *keys_to_drop(tmp_path))
    assert len(read(job, 1)) == len(read(job, 2)) == 15
    wait_until(lambda: all(worker["ready"] for worker in job.status()["workers"]), "the job is idle")
    (tmp_path / "whole").rename(copy)
    wait_until(lambda: not holders(staging, gone), "the new copy is erased")


@pytest.mark.parametrize("name", [f"{'a' * digits}.unfinished" for digits in (16, 32)])
def test_an_unfinished_copy_goes_once_nobody_writes_it(tmp_path, job, staging, gone, name):
    (copy,) = holders(staging, gone)
    (other := staging / "other").mkdir()
    with open(other / "lock", "w") as lock:
        fcntl.flock(lock, fcntl.LOCK_SH)
        shutil.copy(copy, other / name)
        change(job, *keys_to_drop(tmp_path))
        assert len(read(job, 1)) == len(read(job, 2)) == 15
        assert (other / name).exists()
    wait_until(lambda: not (other / name).exists(), "the abandoned copy is gone")
    assert not holders(staging, gone)


def test_the_users_own_unfinished_files_beside_the_staging_folder_stay(tmp_path, job, staging):
    own = [staging / it for it in ["a/step-900.unfinished", "a/lock", "b/0123456789abcdef.unfinished"]]
    for path in own:
        path.parent.mkdir(exist_ok=True)
        path.write_text("mine")
    change(job, *keys_to_drop(tmp_path))
    assert len(read(job, 1)) == len(read(job, 2)) == 15
    assert set(staging.glob("[ab]/*")) == set(own)


def drop_a_row_that_was_indexed_with_other_columns(tmp_path, folder, *flags, is_old=False, touch=False):
    texts = [random.Random(number).randbytes(16).hex() for number in range(20)]
    (folder / "x.jsonl").write_text("".join(json.dumps({"id": 0, "text": it}) + "\n" for it in texts))
    (tmp_path / "keys").write_text("x.jsonl#3")
    command("index", folder, "--columns", "text", *flags)
    if is_old:
        (listed,) = tmp_path.glob("cache/**/*.contents")
        listed.unlink()
    if touch:
        os.utime(folder / "x.jsonl", (1e9, 1e9))
    with Cluster(folder, tmp_path / "run", 2, "--readers", "2") as job:
        read(job, 0)
        change(job, "drop", "--keys", tmp_path / "keys")
        assert len(read(job, 1)) == len(read(job, 2)) == 19
        gone = texts if is_old and flags else [texts[3]]  # nothing says where that copy has the row
        assert [it for it in texts if not holders(tmp_path / "cache", [it.encode()])] == gone


@pytest.mark.parametrize("is_old", [False, True])
def test_a_copy_with_other_columns_is_erased_though_its_file_was_touched(tmp_path, folder, is_old):
    drop_a_row_that_was_indexed_with_other_columns(tmp_path, folder, is_old=is_old, touch=True)


def test_a_copy_of_0_3_0_with_other_columns_is_erased_though_its_manifest_lies_elsewhere(tmp_path, folder):
    drop_a_row_that_was_indexed_with_other_columns(
        tmp_path, folder, "--manifest", tmp_path / "manifest", is_old=True
    )


def test_another_corpus_whose_shards_have_the_same_names_and_sizes_is_left_alone(tmp_path, folder, *flags):
    for name in "ab":
        (tmp_path / name).mkdir()
        (tmp_path / name / "x.jsonl").write_text(
            "".join(f'{{"id": 0, "text": "{name}{it}."}}\n' for it in range(9))
        )
    (tmp_path / "keys").write_text("x.jsonl#3")
    command("index", tmp_path / "b", *flags)
    with Cluster(tmp_path / "a", tmp_path / "run", 2, "--readers", "2") as job:
        read(job, 0)
        change(job, "drop", "--keys", tmp_path / "keys")
        assert len(read(job, 1)) == len(read(job, 2)) == 8
        staged = b"".join(it.read_bytes() for it in tmp_path.rglob("*.samples"))
        with bug_shows():
            assert [it in staged for it in (b'"a2."', b'"a3."', b'"b3."')] == [True, False, True]


def test_such_a_corpus_is_left_alone_though_it_has_other_columns(tmp_path, folder):
    test_another_corpus_whose_shards_have_the_same_names_and_sizes_is_left_alone(
        tmp_path, folder, "--columns", "text"
    )


def test_a_copy_with_other_columns_is_erased(tmp_path, folder):
    drop_a_row_that_was_indexed_with_other_columns(tmp_path, folder)


def test_a_copy_with_other_columns_is_erased_though_its_manifest_lies_elsewhere(tmp_path, folder):
    drop_a_row_that_was_indexed_with_other_columns(tmp_path, folder, "--manifest", tmp_path / "manifest")


def test_a_machine_that_no_longer_runs_the_sender_erases_its_copies(tmp_path, site, folder, job, gone):
    def launch(hosts):
        place = {"NNODES": 2, "MASTER_ADDR": "127.0.0.1", "RESHUFFLE_CORPUS": folder}
        return [
            site.start(
                host, "--readers", 2, NODE_RANK=rank, XDG_CACHE_HOME=tmp_path / "caches" / host, **place
            )
            for rank, host in enumerate(hosts)
        ]

    samples = dict(read(job, 0))
    machines = launch("ab")
    train(machines, 0, samples)
    finish(machines)
    machines = launch("ba")
    train(machines, 1, samples)
    assert holders(tmp_path / "caches/a", gone)
    command("corpus", f"127.0.0.1:{site.port}", *keys_to_drop(tmp_path))
    for number in range(DROPPED):
        del samples[f"all.tar.gz/{number}"]
    for epoch in (2, 3):
        train(machines, epoch, samples)
    assert not holders(tmp_path / "caches", gone)
    finish(machines)


def drop_and_go_on(tmp_path, job, shard="all.tar.gz"):
    before = len(read(job, 0))
    change(job, *keys_to_drop(tmp_path, shard))
    assert len(read(job, 1)) == len(read(job, 2)) == before - DROPPED


@pytest.mark.parametrize("is_given", [False, True])
def test_up_leaves_nothing_in_its_own_folder_when_it_could_stage_elsewhere(
    tmp_path, folder, staging, gone, is_given
):
    with Cluster(folder, tmp_path / "run", 2, "--readers", "2") as job:
        read(job, 0)
    assert holders(tmp_path / "run/staged", gone)
    command("index", folder)
    with Cluster(
        folder, tmp_path / "run", 2, "--readers", "2", *["--staging", str(staging)] * is_given
    ) as job:
        drop_and_go_on(tmp_path, job)
        assert not any(holders(tmp_path / it, gone) for it in ("run/staged", "cache", "staging"))


def test_a_mirror_is_erased_though_its_object_has_a_new_etag(tmp_path, folder):
    members = [random.Random(number).randbytes(1 << 20) for number in range(9)]
    (folder / "all.tar").write_bytes(tar_of({f"{number}.bin": it for number, it in enumerate(members)}))
    with serving(folder) as web, Cluster(f"{web.url}/all.tar", tmp_path / "run", 2, "--readers", "2") as job:
        read(job, 0)
        os.utime(folder / "all.tar", (1e9, 1e9))
        assert command("index", f"{web.url}/all.tar", "--manifest", tmp_path / "manifest").returncode == 0
        drop_and_go_on(tmp_path, job, "all.tar")
        assert [bool(holders(tmp_path / "cache", [it[:32]])) for it in members] == [False] * DROPPED + [
            True
        ] * 4


def test_a_copy_that_lacks_some_of_a_shards_samples_is_erased(tmp_path, folder):
    members, other = write_shard(folder), tmp_path / "other"
    shutil.copytree(folder, other)
    (other / ".nv-meta").mkdir()
    (other / ".nv-meta/split.yaml").write_text("split_parts: {train: [all.tar.gz]}\nexclude: [all.tar.gz/1]")
    assert command("index", other, "--manifest", tmp_path / "manifest").stdout.startswith("19 ")
    with Cluster(folder, tmp_path / "run", 2, "--readers", "2") as job:
        drop_and_go_on(tmp_path, job)
        assert [it for it in members if holders(tmp_path / "cache", [it])] == members[DROPPED:]


@pytest.mark.root
def test_zeros_that_a_disk_has_failed_to_take_are_written_again(tmp_path, folder, staging, gone):
    flags = ("--readers", "2", "--staging", str(staging))
    with Device(staging) as device, Cluster(folder, tmp_path / "run", 2, *flags) as job:
        read(job, 0)
        (copy,) = staging.glob("*/*.samples")
        block = device.spoil(copy, 0)
        device.bad[block], device.unwritable[block] = 0, 1
        drop_and_go_on(tmp_path, job)
        assert device.image.find(gone[0][:32], 0) >= 0
        device.unwritable[block] = 0
        wait_until(lambda: device.image.find(gone[0][:32], 0) < 0, "the sample has left the device")


@pytest.mark.parametrize("is_pinned", [False, True])
def test_a_machine_that_has_only_indexed_erases_its_copies(
    tmp_path, site, folder, job, gone, is_pinned, monkeypatch
):
    samples, pin = dict(read(job, 0)), ("--manifest", tmp_path / "manifest") * is_pinned
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path / "caches/b"))
    assert command("index", folder, *pin).returncode == 0
    place = {"NNODES": 2, "MASTER_ADDR": "127.0.0.1", "RESHUFFLE_CORPUS": folder}
    for rank, host in enumerate("ab"):
        site.start(
            host, "--readers", 2, *pin, NODE_RANK=rank, XDG_CACHE_HOME=tmp_path / "caches" / host, **place
        )
    train(site.machines, 0, samples)
    assert holders(tmp_path / "caches/b", gone)
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path / "caches/a"))
    command("corpus", f"127.0.0.1:{site.port}", *keys_to_drop(tmp_path))
    for number in range(DROPPED):
        del samples[f"all.tar.gz/{number}"]
    for epoch in (1, 2):
        train(site.machines, epoch, samples)
    assert not holders(tmp_path / "caches", gone)
    finish(site.machines)


def test_a_spare_keeps_no_sample_of_an_earlier_launch(site, tmp_path, folder):
    texts = [json.dumps({"text": random.Random(it).randbytes(24).hex()}).encode() for it in range(20)]
    (folder / "x.jsonl").write_bytes(b"\n".join(texts))
    corpus = {f"x.jsonl#{number}": text for number, text in enumerate(texts)}

    def start(host, machines="1:2"):
        line = ["--corpus", folder, "--readers", 2, "--machines", machines, "--head", "127.0.0.1"]
        return site.start(host, *line, XDG_CACHE_HOME=tmp_path / f"{host}-home")

    train([first := start("b", 1)], 0, corpus)
    finish([first])
    assert all(holders(tmp_path / it, texts) for it in ("b", "b-home"))
    train([start("a"), start("c")], 0, corpus)
    start("b").await_line("is a spare")
    wait_until(lambda: not any(holders(tmp_path / it, texts) for it in ("b", "b-home")), "they are gone")


def test_a_taken_down_row_is_erased_though_its_shard_is_newer_than_the_job(tmp_path, folder):
    texts = [json.dumps({"text": random.Random(it).randbytes(24).hex()}).encode() for it in range(4)]
    manifest = ["--manifest", tmp_path / "manifest"]
    (folder / "old.jsonl").write_bytes(b"\n".join(texts[:2]))
    command("index", folder, *manifest)
    with Cluster(folder, tmp_path / "run", 1, "--readers", 1, *manifest) as job:
        read(job, 0)
        (folder / "new.jsonl").write_bytes(b"\n".join(texts[2:]))
        command("index", folder, *manifest)
        (tmp_path / "keys").write_text("new.jsonl#1")
        assert holders(tmp_path / "cache", texts[3:])
        command("takedown", *manifest, "--keys", tmp_path / "keys")
        job.kill("s0")  # it looks at its start, and then only twice a minute
        job.restart("s0")
        wait_until(lambda: not holders(tmp_path / "cache", texts[3:]), "it is erased")
        assert holders(tmp_path / "cache", texts[2:3])
