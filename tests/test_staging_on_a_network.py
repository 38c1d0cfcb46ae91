"""Copies in a staging folder whose locks no other machine sees, as on NFS."""

import os
import subprocess
import sys
import threading
from pathlib import Path

import pytest

from cluster import PATIENCE_S, Cluster, output_of, wait_until
from test_shares import small_disk  # noqa: F401
from test_store_passes import HOSTS, MEGABYTES, is_from, job  # noqa: F401

pytestmark = pytest.mark.root

WITH_NO_LOCKS = [sys.executable, Path(__file__).with_name("poor_locks.py")]


@pytest.fixture
def share(site):
    """A file system that is no disk's."""
    (path := site.folder / "share").mkdir()
    subprocess.run(["mount", "-t", "ramfs", "-o", "mode=755", "none", path], check=True)
    yield path
    subprocess.run(["umount", "--lazy", path], check=True)


def copies(staging):
    return set(staging.glob("*/*.samples"))


def start(job, host, staging, *flags, **options):  # noqa: F811
    return job.start(
        host, HOSTS.index(host), len(HOSTS), "--readers", 4, "--staging", staging, *flags, **options
    )


def is_for_a_share_of_c(request):
    return is_from("c", request) and request.path.endswith("/2.jsonl") and "Range" in request.headers


@pytest.fixture
def rows(job):  # noqa: F811
    job.use_shards("jsonl", [size / 20 for size in MEGABYTES])
    return job


@pytest.mark.parametrize("case", ["no locks", "a manifest that only the head has"])
def test_a_machine_that_was_killed_while_it_indexed_keeps_no_copy_that_a_drop_would_miss(rows, share, case):
    def hold_one_file(request):
        if is_for_a_share_of_c(request):
            is_killed.wait(PATIENCE_S)

    is_killed, rows.store.answer = threading.Event(), hold_one_file
    options = {host: {"prefix": WITH_NO_LOCKS * (host == "c" and case == "no locks")} for host in HOSTS}
    machines = [start(rows, host, share / host, "--senders", 4, **options[host]) for host in HOSTS]
    wait_until(lambda: len(copies(share / "c")) >= 2, "some of its files are staged")
    for at in 2, 3, 1, 0:
        machines[at].cut_power()
    is_killed.set()
    stagings = dict.fromkeys(HOSTS, rows.site.folder / "new") | {"c": share / "c"}
    flags = dict.fromkeys(HOSTS, ())
    if case != "no locks":
        # One path leads each machine to another folder, as where a share is not mounted.
        manifest = rows.manifest()[-1]
        flags = dict.fromkeys(HOSTS, ("--manifest", f"/proc/self/cwd/{manifest.name}"))
        (elsewhere := rows.site.folder / "elsewhere").mkdir()
        options = {it: {"prefix": ["env", "-C", manifest.parent if it == "a" else elsewhere]} for it in HOSTS}
    machines = [start(rows, it, stagings[it], "--senders", 1, *flags[it], **options[it]) for it in HOSTS]
    wait_until(lambda: "worker" in machines[2].nodes(), "it is back")
    wait_until(lambda: not copies(share / "c"), "its copies are deleted")
    assert len(copies(stagings["a"])) == len(MEGABYTES)


def test_a_sender_that_withdraws_leaves_the_copies_in_a_folder_that_others_use(rows, share):
    def fail_once_the_rest_are_staged(request):
        if is_for_a_share_of_c(request):
            wait_until(lambda: before or len(copies(share)) >= len(MEGABYTES) - 1, "the rest are staged")
            before.update(copies(share))
            return 403, b"", {}
        return None

    before, rows.store.answer = set(), fail_once_the_rest_are_staged
    machines = [start(rows, host, share, prefix=WITH_NO_LOCKS) for host in HOSTS]
    wait_until(lambda: before, "its file fails")
    left = "which others use too"
    wait_until(lambda: left in machines[2].log.read_text() or before - copies(share), "it has withdrawn")
    assert before <= copies(share)


def test_a_former_shards_copy_stays_while_another_machine_reads_under_another_manifest(share, tmp_path):
    """That machine shows only by its lease."""
    (corpus := tmp_path / "rows").mkdir()
    for name in "ab":
        (corpus / f"{name}.jsonl").write_text(f'{{"name": "{name}"}}\n' * 9)
    with Cluster(corpus, tmp_path / "first", 1, "--staging", share) as first:
        first.epoch(0)
    lease, has_ended = min(copies(share)).with_name(f"{0:024}.reader"), threading.Event()

    def renew():
        while not has_ended.wait(0.1):
            lease.write_bytes(os.urandom(8))
        lease.unlink()

    lease.touch()
    (corpus / "a.jsonl").unlink()
    output_of("index", corpus, "--no-staging", *(manifest := ("--manifest", tmp_path / "manifest")))
    threading.Thread(target=renew, daemon=True).start()
    with Cluster(corpus, tmp_path / "second", 1, "--staging", share, *manifest) as second:
        for epoch in range(3):
            second.epoch(epoch)
        left = len(copies(share))
        has_ended.set()
        assert left == 2
        wait_until(lambda: len(copies(share)) == 1, "the former copy is gone")
